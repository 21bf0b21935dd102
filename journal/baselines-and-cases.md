# Baselines that cannot be taught, and cases that cannot be farmed

**A baseline that follows the drift can be led anywhere** by a ramp slower than its memory, and any memory has such a ramp. A frozen
one would keep every honest driver update on the watch list. So learning only lowers a baseline; it rises after a departure has been
looked into. A ramp from 0.2 to 0.9 of the bound is then noticed below 0.5, whether it takes a thousand hops or a hundred thousand.

The first version let it rise to whatever the volunteer now showed. That is poisoning with one more step: a volunteer at 0.9 of the
bound paid one look-back and was normal ever after. It now stops at the level of the class's noisiest machine. We measured those on
normal, outlier, scaled and sparse inputs at stages 1 and 8:

| drift, as a share of the bound | fp32 | tf32 | fp16 | fp16-acc16 | bf16 |
| --- | --- | --- | --- | --- | --- |
| machines drawn at random | 0.05–0.15 | 0.08–0.26 | 0.22–0.33 | 0.05–0.12 | 0.22–0.33 |
| the noisiest | 0.22 | 0.26 | 0.33 | 0.34 | 0.33 |

Machines of one class differ up to sevenfold, so starting from the class's *mean* would open a case on every noisy newcomer, and a
mean learned from the pool could be moved by whoever enrols most. Baselines start at the top, from constants, and learn downward.

**A departure never blames,** not even one from the whole class: users choose inputs, and crafted ones raise an honest drift.

**Every sign can be raised on an honest volunteer,** and a case costs an escort or a look-back. Without limits, one user with a
nearly repeated input could put the whole pool behind escorts. The limits are in `docs/statistics.md`, section 6. In the tests, a sign
that never stops opens 7 cases in 60,000 checked hops, and raising the drift of 200 volunteers at once buys at most 3 look-backs. We
considered ignoring all signs behind a known framer; but then discrediting the honest would give a colluder somewhere to hide, so
that excuse works only every other time.

**An honest pool opens next to none.** `cargo run --release -p hearthmesh-lab --example honest_cases` audits 160,000 really computed hops of 80
honest volunteers, for each of five kinds of input and for their mix. At `a7c3fb7` there was no departure, case or separation in any of the six, and
an escort's dither reached 0.39 of the bound at most.
