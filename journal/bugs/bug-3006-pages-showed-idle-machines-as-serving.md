# Bug 3006: the pages showed as serving what could not work

**Found by** an independent test of the pages.

**How it showed.** A machine behind a router with no forwarding got none of 40 answers. Eight minutes later its page, its log and `standing` said that it served. A stage's only volunteer was frozen: its cell turned grey at 17 s, but the banner and `/readyz` stayed good until 68 s.

**Cause.** "Serving" meant a link to the gateway, which the volunteer dials itself. And the map went by probes, while the banner went by the dispatcher, which finds out only through requests.

**Options for the first.**

| option | outcome |
| --- | --- |
| The gateway dials the address | Not built. A stranger would choose whom a trusted machine dials, and its view is not a neighbour's. |
| The volunteer dials itself | Not built. Many routers do not loop their own public address back. |
| Count neighbours' reports, which the gateway gets anyway | Chosen. Two in a row, with no step through the machine between them, show it as `unreachable`, and it is told. |

A report is only a neighbour's word, so it changes no route, and any step that comes through ends it. One about a machine that is silent at the gateway too is not counted.

**Fix for the second.** The banner, `/v1/status`, `/readyz` and the metric go by one count, which leaves out the silent and the unreachable. Asking for it probes one volunteer of each stage, so its cost does not grow with the pool. An unreachable one counts again after a minute with no report: only a request can clear it, and a balancer sends none to a gateway that is not ready.

**Also.** Traffic plots failures, and drops its plots with the token. A verdict's page sends an operator's token, and is tried again after an outage.

**What is left.** Nothing is known of a machine before requests have been tried through it, and each gateway knows only its own tries.

**Tests.** In `tests/test_volunteer_pages.py`, `test_traffic_is_plotted_only_while_there_is_an_operators_token` and `test_a_verdict_shows_an_operator_the_neighbours_and_comes_after_an_outage`.
