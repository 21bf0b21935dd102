# K89: a coarse volunteer exceeds `--upload-kbit` while it shows tensors (open)

**Found by** the author of the cap.

**How it shows.** A volunteer in `q8` with a cap of 500 kbit/s sent 1,410 kbit in 40 ms, when an answer of 1,000 tokens was checked.

**Cause.** Openings go past the pacer, and later work pays for them.

**Why it is open.** None of these was built.

| option | what speaks against it |
| --- | --- |
| Pace openings. | An audit allows 1.5 s and 1 MB/s, and cannot wait longer since it holds up settlement. Bug 2039 held openings to 5 Mbit/s with a proxy, and honest pairs went into quarantine. That trades a cap for promise 1. |
| Let a volunteer's declared speed lengthen its time. | The audited party would choose how it is judged. |
| Serve in `exact` whenever the cap is low, since that needs no openings. | It overrides `--class`. An owner who needs the cap at every moment can choose `exact` now, and it is the default. |

**Test.** `test_its_cap_holds_while_it_shows_tensors_to_an_auditor` in `tests/test_home_lines.py`, which is expected to fail; run it with `--runxfail`.
