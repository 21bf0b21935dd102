# Histories that blame cannot tell apart

Each of these bugs was looked at again for another way out. The arguments are by reading, and each bug keeps its test that is expected to fail. An independent review upheld those for K14 and K35, and refuted parts of the others, as each says.

## K14: a neighbour that echoes an honest error

In one history the first of two neighbours runs a faithful kernel, and the second adds the same error again. In the other they are in league: the first signs that kernel's very bytes as its half of a push, and the second does as before.
Every tensor and signature is the same. The promise on colluders covers a push however it is split, and has the first flagged if it goes on in quarantine. So it has to be put there, in both histories.

| way | why not |
| --- | --- |
| Separate the two, and give only the second a term | The first of a pair that goes on pushing at an honest level is then never flagged, and today it is. |
| Have an auditor repeat the first's hop with the built-in engine, and spare it if the bits are the same | It then had no choice, so this is sound, and since [2643](bugs/bug-2643-the-built-in-engine-could-not-repeat-a-batched-hop.md) the bits would repeat. But it spares only that engine on the auditor's kind of processor, and promise 1 covers any faithful kernel. It would narrow the bug, at the price of every coarse class's weights at every auditor. |

## K31: a gentle push on few rows

A self-check keeps any row that drifts by up to 0.25. So for a push of that size there is a faithful, self-checked kernel that signs the same rows, and no test of a row can tell the two apart. From 0.25 to 0.5 the only honest rows are the rounded reference's and those of backends with no self-check.
A limit there was [tried and undone](bugs/bug-37-smaller-promises.md). What a push does to an answer is tested apart, at 0.3 nats.

So the histories are the same only below 0.25. Above it, which includes the test's 0.45, that attempt failed, and nothing is proved. Two ways are untried: to apply the limit only to volunteers that say that they check themselves, or to let such a row first have every hop audited in its own class.
A cheater would simply not say so. The second changes how terms begin, and needs the campaigns run again.

## K34: dilution

[The proof](../crates/judge/docs/statistics.md#dilution) covers any test of hits. A test that also counted failed attempts against a volunteer is no way out: its neighbours can fail them for it, so in the honest history they are the same too.
A flipped bit would not repeat if the hop were computed again, but a cheater can answer that with the right bits.

That holds for tests of hits, and not for the pool. It could route a suspect between fresh random neighbours, or demand `--guard` in quarantine, which makes an honest hit far rarer. Neither was tried.

## The rest of K35: silence behind a hit that no draw found

In one history two cheaters hide the tensor between them. In the other, one hides its output, and its honest successor has since restarted or is switched off. A look-back covers hundreds of old hops, so the first cheater could give a term to every such successor.
Nothing is gained for that price. The answer is tainted by the first hit, promise 2 counts only on drawn hops, and the next bad hop that the two hide is in the first one's quarantine, and stops both.
Since [silence is no proof](silence-is-no-proof.md) the price is lower, and such a term does start.

## The rest of 2037: answers from before version 3

Such an answer holds a name and 32 bits of an invitation. The name tells a chosen twin from its victim, and [now does](bugs/bug-2037-a-chosen-secret-took-anothers-identity.md).
Twins to which a restore gave one use can have one name too. An answer's time would tell them apart if the ledger knew when each had enrolled, but it does not keep that.
