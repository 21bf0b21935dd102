# K89: a coarse volunteer exceeds `--upload-kbit` while it shows tensors (partly fixed)

**Found by** the author of the cap.

**How it shows.** A volunteer in `q8` with a cap of 500 kbit/s sent 1,410 kbit in 40 ms, when an answer of 1,000 tokens was checked.

**Cause.** Openings go past the pacer, and later work pays for them. An audit allows 1.5 s and 8 Mbit/s, and cannot wait longer since it holds up settlement.

**Fix, for converted pools.** A volunteer that is slower than 8 Mbit/s, or has any cap below its line's speed, asks to serve in `exact`, where a route is audited from its tokens. Any volunteer could choose that before, so a cheater gains nothing. The cost is that `--class` gives way on such a line, and to such a cap.

**Tried and undone.** Under a cap, or on a line under 1 Mbit/s, answers to auditors went through the pacer, in pieces and in order. An independent test of that change ran a pool that was not converted, with three honest `q8` volunteers capped at 1,000 kbit/s, prompts of 1,500 tokens and no fault. All three were in quarantine after some 20 s, in both of two runs. That breaks promise 1, which is worse than a burst, so the pacing was undone.

Letting a volunteer's declared speed lengthen its time was not tried, since the audited party would choose how it is judged.

**What is left.** Whoever is asked for tensors sends them past its cap. That is routine in a pool that is not converted, where `exact` spares no openings.

**Tests.** `test_its_cap_holds_while_it_shows_tensors_to_an_auditor` in `tests/test_home_lines.py` passes for `w8`, and is expected to fail for `original`. Its other volunteer cannot reach the auditor, so the capped one is always asked: it sent 4,300 kbit/s in each of ten runs. See also `test_under_a_high_cap_too_…` there, and `a_route_through_a_line_that_is_too_slow_to_show_tensors_is_in_exact` in `crates/dispatch`.
