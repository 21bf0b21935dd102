# The campaigns, after the fixes

Short runs of those in [figures.md](campaign-figures.md), once each, on 069e037 with the fixes of bugs 480 to 482. Each is `hearthmesh-lab campaign` with these arguments, and each exited with 0.

| arguments | result |
| --- | --- |
| `edge --cheaters 1000 --veteran-pools 0` | None of 1,024 cheaters was missed, and no honest volunteer was flagged. Requests to the verdict: median 42, 99% 423, most 943. A cheater spoilt 5.7 answers on average, and 48 at most. |
| `faults --count 12` | Under 251 faults all 14,644 requests were answered. All 48 cheaters were flagged, within 261 requests, and no honest volunteer. Answers were not compared with the reference, which takes `--real`. |
| `loose-budget --pools 100` | No pool blamed anyone on any of the six lines, nor at twice the rate. At four times, every pool did. |
| `honest-days --pools 2 --days 0.01` | All 2,070,420 requests were answered, and none of 8,074 volunteers was flagged. The least share of due work was 0.68, and at most 0.09% of honest hops were in quarantine. |

The last is the stand-in for a quarter of an hour, too short for any verifier to be restored.

All but `loose-budget` were run once more with the fixes of bugs 643 and 711. Each exited with 0: nobody honest was flagged, no cheater was missed, and the least share of due work was again 0.68.
