# Bug 2053: Ctrl-C breaks streams when the rest of the stage is short of cache

**Who found it.** An independent test of stress.

**How it showed.** Two volunteers of a stage were each two thirds full. One left, all its sessions moved, and streams broke off at the other.

**Cause.** A session moved once another route had room, and room counted sessions, whatever their length.

**Fix.** That of [bug 2052](bug-2052-full-caches-break-streams.md). A session moves only where its rows fit, and otherwise ends at the leaver. After a crash it waits for rows.

**Tests.** `a_leaver_finishes_the_streams_for_which_nobody_else_has_rows` and `the_streams_of_a_lost_volunteer_wait_for_rows_…` in `dispatch/tests/gateway/sessions/caches.rs`.

**Cost.** A volunteer in a full stage takes longer to leave.
