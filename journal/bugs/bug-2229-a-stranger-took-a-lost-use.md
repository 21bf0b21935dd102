# Bug 2229: after a restore, a stranger took a member's use of a link

**Found by** an independent test of restores.

**How it showed.** The member was refused, or spent a second use under a new name.

**Cause, fix and cost** are those of [bug 2204](bug-2204-a-links-machine-never-showed-its-binding.md): it asked for a place before it had shown its binding.

**Test.** `test_a_links_machine_comes_back_by_its_own_binding_under_its_name[used up]` in `tests/test_admission.py`.
