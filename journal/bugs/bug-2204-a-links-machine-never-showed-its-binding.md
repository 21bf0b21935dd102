# Bugs 2204, 2227 and 2229: a link's machine took a place before it showed its binding

**How it showed.** Independent tests of restores switched off a machine that had joined by a link since the backup.

- 2204: if the link had expired, or the issuer was new, it exited at its next start.
- 2229: if a stranger had taken its use, it was refused, or spent a second use under a new name.
- 2227: placed in another stage, it got a new name, and a later verdict missed its answers under the old one.

**Cause.** Only the hello carried the binding, and such a machine first asks for its place.

**Fix.** That question carries the binding too, and the gateway places nobody whose binding the ledger still lacks. Trusted nodes also [keep every binding](bug-k28-a-restore-gave-a-used-invitation-to-another-key.md), so a cheater gains nothing by deleting its own.

**Cost.** After a restore, that question can take up to 3 s.

**Test.** `test_a_links_machine_comes_back_by_its_own_binding_under_its_name` in `tests/test_admission.py`.
