# Bug 2863: a long download gave a machine stages that were not adjacent

**Found by** the author of 2702's fix, by reading, and then shown on real processes.

**How it showed.** A machine with `--stages 2` took 11 minutes to fetch stage 2. It was then given stage 2 again, with the same use of its link, and fetched it twice before a refusal set that right.
By reading, a member that is being moved gets no such refusal, and keeps its old second stage. So the gap that it was sent to stays half open.

**Cause.** It asked for each further stage only once it had fetched the one before. A gateway forgets a silent machine after 10 minutes, and with it where the first stage is.

**Fix.** It asks for all its stages, and saves them, before it fetches any.

**Test.** `test_a_machine_has_all_its_stages_before_it_fetches_any` in `tests/test_joining.py`.

**Cost.** None.
