# K89: a coarse volunteer exceeded `--upload-kbit` while it showed tensors

**Found by** the author of the cap.

**How it showed.** A volunteer in `q8` with a cap of 500 kbit/s sent 1,410 kbit in 40 ms, when an answer of 1,000 tokens was checked.

**Cause.** Openings went past the pacer, since a late one puts an honest pair in quarantine.

**Fix.** Under a cap, answers to auditors go through the pacer, in pieces and in order. So that this costs no quarantine, a volunteer that is slower than the 8 Mbit/s which an audit allows asks to serve in `exact`, where nothing is shown. Any volunteer could choose that before, so a cheater gains nothing.

**Tests.** `test_its_cap_holds_while_it_shows_tensors_to_an_auditor` in `tests/test_home_lines.py`, `a_long_reply_keeps_to_the_speed_is_seen_to_come_and_is_not_overtaken` in `crates/transport`, and `a_route_through_a_line_that_is_too_slow_to_show_tensors_is_in_exact` in `crates/dispatch`.

**Cost.** `--class` gives way on such a line. In a pool that is not converted, `exact` would spare no openings, so a capped pair there can be in quarantine until its recheck passes.
