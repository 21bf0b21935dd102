# A demo that a visitor can break

**The problem.** The demo was a drill with its output showing: "Traffic 0%", then a list of names such as `evidence_stands_alone`. To ask a question one pasted a `curl`
command, and to learn whether to trust the answer one pasted a receipt and a token. A newcomer's trial at 78f843c found nothing broken, and nothing to show a friend.

## Where the controls live

| option | |
| --- | --- |
| routes on the gateway, behind a flag | Rejected unbuilt: a real gateway would ship code that kills processes. |
| a second address, called across origins | Rejected unbuilt: the dashboard's policy allows no other origin, and that is what keeps a token in its tab. |
| **the demo's own address, which passes the rest on to a gateway** | Chosen. One origin, and the gateway knows nothing of it. The chat page has one object, `setup`, that the demo's script fills in. |

## Which cheater

The question was "What is the capital of France?", greedy, on SmolLM2 in four stages of `q8`. One try each, on a shared machine.

| route | answer | flagged after |
| --- | --- | --- |
| honest | "L'Étoile, la Marseillaise, la femme, la femme, ..." | |
| 3-bit weights at stage 2 | "The capital of France is Paris." | 7 s |
| 3-bit weights at stage 4 | "L'Zéri Kouillou (Loir d'OCE, ..." | 8 s |
| stage 2 skipped | "the only part of theThe alternative of the is not too much, ..." | 5 s |

We had guessed that coarse weights would give a plausibly wrong answer. On so small a model they gave a better one. So the visitor's cheater skips its layers, which spoils every
answer and is the easiest to explain. The question became Japan's capital, which the model knows. Of 25 questions tried, "What is a ...?" did best; most others rambled or were wrong.

Held to two cores, the demo was up in 5 s, and four such cheaters in a row were flagged 5, 6, 7 and 13 s after they were turned.

## Getting the wrong answer to the visitor

- A user cannot choose a route, and a way to do so would be a gift to a framer. A receipt names the route from the first token, so the page hangs up and asks again.
- One hit puts a cheater in quarantine, and then its words never reach a user. So the pretend users pause until the visitor's answer is out. A canary can still get there first;
  the page then says so.
- The right answer is asked for first, and around the cheater. A verdict taints even a volunteer's earlier answers, so one that it had served honestly would turn red too.
- A human cannot click within an answer of a few seconds. So "kill" is one button, which asks, waits for ten tokens, and kills.

## No longer a drill

A drill sends at fixed times, and its scorer must know every cheater and fault beforehand. The demo's pretend users now wait for their answers, and its cheaters do not audit
their own hops for a scorer. It still fails on false blame, a crash or a failed request, and a test drills its scenario for the rest.

## Who may see traffic and drift

Public plots were the first plan. But a count of users' requests, set against what a stage saw, counts the canaries; and a volunteer's own drift, live, tells it when it is checked.
Both therefore take an operator's token, which the demo fills in. The plots are drawn from `/metrics`, so the gateway keeps no history for them.
