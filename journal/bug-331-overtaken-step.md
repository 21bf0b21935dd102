# Bug 331: a step that hundreds of attempts overtake outlives its session's hops

This is open. It is what is left of [bug 330](bug-330-slow-step.md).

**How it shows.** A volunteer keeps a hop until the gateway has begun 512 more attempts with it, and the gateway counts on 409. If so many begin within two steps of a session, its answer is `unverified`.
Cancelled requests count, so where a step takes many seconds one user can bring that about. If so many begin between the start of an audit and its last opening, honest volunteers cannot show the hop, and go into quarantine.
The first is shown by the test, and the second was found by reading.

**What was considered.** None of it was built.

| option | why not |
| --- | --- |
| Begin no attempt with a volunteer while one of its hops is about to lapse | One stalled step, or a flood of cancelled requests, then stops everybody. |
| Excuse silence once a hop has lapsed, even in mid-audit | A withholder can fail attempts until it has. |
| Volunteers keep an open session's hops, whatever their age | The likely fix. But the gateway must then know that the session stayed open at every stage, and a mistake there puts honest volunteers in quarantine. |

**Test.** `known_issue_a_step_that_hundreds_of_attempts_overtake_outlives_its_session_s_hops`, in `crates/dispatch/tests/gateway/look_backs.rs`.
