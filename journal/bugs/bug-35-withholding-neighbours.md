# 35. Two neighbours that both withhold were only stopped

**Seen.** If both holders of a tensor showed nothing, neither hop was judged, even where the signed hashes said who had altered it.

**Fix, in `exact`.** There is only one right output, so its hash is enough. The auditor takes the hop's input from whoever shows it, from the hop before if that one's hash was right,
or from the reference's own run. If the signed hash of the output is not the reference's, that is a hit. Its row proof holds the whole input and no output, and is rechecked like any other.

**In a coarse class no judge can tell.** Let A's input and B's output be known, and be too far apart. Either A altered its output and B, which computed faithfully, lost its disk; or A was faithful and lost its disk,
and B altered. The one who is left withholds. A coarse output cannot be computed again bit for bit, so the hash between them says nothing, and the two cases have the same record.
To flag either breaks promise 1, which is why promise 2 asks only for a stop here.

**Test.** `signed_hashes_alone_show_who_altered_an_exact_route` in `crates/node/tests/auditor.rs`.

**Cost.** An auditor recomputes `exact` hops that nobody shows. On the stand-in such evidence publishes a request's every row at that stage, where other evidence has one.

**Checked independently.** Reading found no way to blame an honest volunteer by its hash, and in [24,000 hostile sessions](bug-28-framed-volunteers.md) `exact` gave the bits that an audit expects.
A pair can still avoid a flag, with [a bad signature](bug-221-a-bad-signature-between-accomplices.md).
