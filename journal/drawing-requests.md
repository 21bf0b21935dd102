# Drawing whole requests, not hops

Promise 2 needs each hop to be checked with a probability of 15.5%. It does not need the eight hops of a request to be drawn independently: the proof
follows one volunteer. The arithmetic is the same either way, so the choice is about everything else. These figures are counted, not measured.

| for each request | a draw for each hop | one draw for the request |
| --- | --- | --- |
| requests that need an audit, and so a call to an auditor and a report | 74% | 15.5% |
| openings | about 1.2 | 0.62 |
| tensors that volunteers upload | about 2 | 1.08 |
| spans of hops that can be compared | rare | all, in every audit |

The deciding reason was secrecy. An injected canary is checked at all eight hops. With a draw for each hop, a coalition that holds two stages and is asked
to open at both learns that it is as likely a canary as not (2% against 2.4% of requests), and with three stages the odds are five to one. It learns that after signing, but
can then train on it. With one draw, a drawn request and an injected canary are opened in just the same way.

The price is that a coalition sees one draw where it would have seen several, which changes nothing, since the draw comes after all eight have signed. And the
auditors' work comes in pieces eight times as large, which is the better size for a stage this small.

Only this design was built.
