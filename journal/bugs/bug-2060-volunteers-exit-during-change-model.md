# Bug 2060: volunteers exited during `change-model`

**Found by** an independent test of the operator's tools.

**How it showed.** One that started between the publication and the copying of the folder, or whose first gateway was down, exited with "holds other weights".

**Cause.** It tried one gateway once, and fell back on files that no longer matched its pool file. Gateways handed out the new pool file with the old manifest.

**Fix.** Such a gateway gives 503. A volunteer tries every gateway of its cell, falls back only on files that match, and otherwise waits.

**Tests.** `test_a_volunteer_waits_for_the_new_model_and_takes_it_from_any_gateway` in `tests/test_following_a_model.py`.

**Cost.** Until a gateway has the folder, nobody can join or fetch evidence through it.
