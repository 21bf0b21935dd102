# Bug 2843: a flagged machine's former name seems to be away

**Found by** an independent test of the operator's tools. **Open.**

**How it shows.** The pool moves a machine, and it is flagged under its new name. The old name's page then says that it is away and gets work when it returns, and it is back on the map. Its answers are rightly `tainted`.

**Cause.** `moved_to` is given only while the other name is serving. A machine's further stages, with `--stages`, are shown as away too.

**A fix might be** to let `moves` in `crates/gateway/src/api/pool.rs` take flagged names as well. That was written, and not tested in time.

**Test.** `known_issue_2843_…` in that file.
