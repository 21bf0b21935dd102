# Bug 2227: after a restore, a link's machine got a new name

**Found by** an independent test of restores.

**How it showed.** The machine was placed in another stage, and a later verdict missed its answers under the old name.

**Cause, fix and cost** are those of [bug 2204](bug-2204-a-links-machine-never-showed-its-binding.md): it asked for a place before it had shown its binding.

**Test.** `test_a_links_machine_comes_back_by_its_own_binding_under_its_name` in `tests/test_admission.py`.
