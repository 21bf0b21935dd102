# Bug 2240: a volunteer leaves while a paused stream waits for it

**Who found it.** An independent test of the fix of [bug 2052](bug-2052-full-caches-break-streams.md).

**How it showed.** Three gateways' streams outgrew the cache of a volunteer that was leaving. One paused, the volunteer went, and that stream broke off.

**Cause.** A leaver was needed only for attempts and audits, and a paused session has neither.

**Fix.** A session that waits for a route keeps the volunteers of its latest one.
The same test saw, by reading, that many full volunteers would soon use up a session's attempts. So it now rests between them, from the fifth on.

**Tests.** `a_leaver_stays_for_a_stream_that_has_paused` and `many_volunteers_that_other_gateways_have_filled_…` in `dispatch/tests/gateway/sessions/caches.rs`.

**Cost.** A leaver may wait for a pause, within its ten minutes.
