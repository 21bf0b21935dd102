# Histories that blame cannot tell apart

Each of these bugs was looked at again for another way out. None of the ways below was built: the arguments are by reading, and each bug keeps its test that is expected to fail.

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

## K34: dilution

[The proof](../crates/judge/docs/statistics.md#dilution) covers any test of hits. A test that also counted failed attempts against a volunteer is no way out: its neighbours can fail them for it, so in the honest history they are the same too.
A flipped bit would not repeat if the hop were computed again, but a cheater can answer that with the right bits.

## The rest of K35: silence behind a hit that no draw found

In one history two cheaters hide the tensor between them. In the other, one hides its output, and its honest successor has since restarted or is switched off. A look-back covers hundreds of old hops, so the first cheater could give a term to every such successor.
Nothing is gained for that price. The answer is tainted by the first hit, promise 2 counts only on drawn hops, and the next bad hop that the two hide is in the first one's quarantine, and stops both.

## The rest of 2037: answers from before version 3

Such an answer holds 32 bits of an invitation, and nothing else of its volunteer. An answer of the honest twin and one of the cheater are then the same bytes, and the cheater's must be tainted. They expire an hour after the upgrade, unless the operator keeps answers for longer.
