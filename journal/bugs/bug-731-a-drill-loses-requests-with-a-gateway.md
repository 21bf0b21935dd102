# Bug 731: a drill at 1,000 requests a second loses some in its faults (partly fixed)

**How it showed.** `scenarios/canaries/short-faults.toml` broke `answers_through_faults` both times that it was run, on a busy machine. At eaa631d, 711 requests failed while one of two gateways was killed for 3 s.
Each had a clear error, and no answer was wrong. The drill's other checks held.

**Cause.** A burst is 3,000 requests, and one gateway has about 2,100 sessions. A request waited for every other kind of room, but was refused at once if no session was free.

**Fix.** It waits for a session too. Cut to 40 s, with each gateway killed once, the drill lost 1,629 requests without the fix and none with it.

**Cost.** In a lasting overload, a 503 comes after that wait and not at once.

**What is left.** The whole drill then ran once, on four cores that it shared with a compiler. All 379,966 requests were answered, and none failed while a gateway was down.
But it still broke that check: 474 were refused as overloaded, the first in a burst while all auditors were down, before the other gateway answered them. The cause is not confirmed: cut to 28 s with that fault alone, and without the compiler, none was refused.

**Tests.** `a_burst_of_more_users_than_sessions_waits_…` in `gateway/api/admission.rs`.
`test_a_gateways_death_in_a_burst_costs_no_request` in `tests/test_canaries.py` is the whole drill. It takes seven minutes, is marked as expected to fail, and runs only with `--runxfail`.

**Checked independently.** With volunteers paused for 2 s, three bursts of 4,000 were all answered rightly, where 1,341 to 1,932 had been refused. Bursts of 7,200 with a pause of 8 s got right answers or 503s within 12 s, in under 350 MiB. The whole drill was not run.

**The cause of what was left.** A request that waits over 2 s for the gateway's own CPU is refused. A burst is 1.5 s of work, and the gateway had one thread.
Beside a compiler the old programs refused one 2.3 s after it was due, which no other limit explains.

A gateway now [uses all its cores](../gateway-throughput.md). On 16 idle ones, the drill's first 200 s, with a gateway's death and that of all auditors, answered all 199,436 requests.
Cut to 30 s on four cores beside a compiler, none was refused. The whole drill has not run again, and a gateway that is short of CPU still refuses the end of a burst.

**Taken back on a wrong guess.** b2115697 refused late requests only once they had kept coming for 4 s, which spares a burst. Then `an_overloaded_pool_refuses_what_is_too_much_…` failed, with its client out of files,
and I blamed that change and took it back. The test failed just the same: the lab's own limit on open requests had been raised above the limit on files. The change has not been tried again, and is the next thing to try.
It still applies cleanly. But it puts off the first refusals by 4 s, and that test needs some within its 15 s, so run it many times before taking the change.
