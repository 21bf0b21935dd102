# 310. The calibration and the rotary frequencies had no checksum in memory

**Seen** by reading, and then on real processes. Bugs [31](bug-31-damaged-auditor.md) and [32](bug-32-damaged-volunteer.md) sealed the weights, but not the numbers that are worked out beside them.
With one bit flipped in the frequencies a node computed a wrong reference, and with one in the calibration a wrong bound, and went on.

**Fix.** Each stage's calibration, the stand-in's too, and the numbers of the architecture (frequencies, scales, windows and shape) get a checksum when they are made. It is checked after each use, and a node whose sum is wrong stops.

**Test.** `test_a_bit_that_flips_in_the_calibration_or_the_rotary_frequencies_stops_that_node_alone` in `tests/test_damaged_weights.py`, for an auditor and a volunteer.

**Cost.** A checksum of some kilobytes for each step.

**Checked independently.** By reading only, which found no way round. The changed `flip_in_memory` damages every copy where it damaged the first of each mapping, and demands the same.
