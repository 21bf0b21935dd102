# Bug 2048: after a new issuer, a link's machine that lost its folder was out

**How it showed.** In an independent test of the operator's tools, a volunteer kept its key, lost its folder, and was turned away for good after `rotate issuer`. One that had joined by a word came back.

**Cause.** `place` demanded the present issuer's signature before it looked for a binding. For the same reason such machines were never moved, which was part of K73.

**Fix.** A machine whose use is bound is placed and moved as before, if any issuer signed its link. `rotate issuer` lists the old key in `former_issuers` for that. Newcomers still need the present issuer.

**Cost.** The pool file has one more field. Format 2 kept no such list, so the machines of an issuer that it replaced come back only in a stage that they had.

**Tests.** `test_after_a_new_issuer_a_machine_returns_without_its_folder_and_the_link_admits_no_other` in `tests/test_admission.py`, and `a_former_issuers_link_moves_its_machines_and_admits_no_other` in `crates/judge/tests/judge/admission.rs`.
