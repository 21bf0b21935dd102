# Bug 2843: a flagged machine's former name seems to be away

**Found by** an independent test of the operator's tools.

**How it shows.** The pool moves a machine, and it is flagged under its new name. The old name's page then says that it is away and gets work when it returns, and it is back on the map. Its answers are rightly `tainted`.

**Cause.** `moved_to` is given only while the other name is serving. A machine's further stages, with `--stages`, are shown as away too.

**Fix.** Each name that is away while its machine is flagged is shown as `flagged`, with the verdict's name in `flagged_as`. The names come from the register's bindings of that machine, as those of a signed flag do. Letting `moved_to` lead to flagged names would have missed `--stages`, whose names are of different uses of a link.

**Tests.** `the_former_name_of_a_machine_…` in `crates/gateway/src/api/pool.rs`, and `test_every_name_of_a_flagged_machine_is_shown_as_flagged`.
