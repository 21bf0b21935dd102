# A separation gives way when it leaves no neighbour

Promise 1 owes a healthy honest volunteer its share of work. In `scenarios/awkward/no-clean-pipeline.toml`, before the mend that is named in
[fault-campaign.md](fault-campaign.md), two of them got none.

## The cause

With that mend taken out of `1d524d1`, it happened at the first try: `s2-0` and `s4-0` each served 0 of their 1,023. The gateway's roster held four
separations along one pipeline, of honest volunteers; [slow-or-withheld.md](slow-or-withheld.md) says how they came about. Then `s3-1` was flagged. That left `s3-0`
alone in its stage, and the router went round its two separated neighbours, as it would have for 30 days. The gateway's own partings played no part: there were
two, of 2 s each.

## Its relatives

`crates/dispatch/tests/gateway/starving.rs` puts the judge's real membership behind a real dispatcher, with 1 to 24 pipelines. In up to 60 random steps, volunteers
join, leave, return, are flagged, fall out of the gateway's reach, are separated and fall out, and seats are dealt. Afterwards every trip has to find a route, and every worker
has to get a quarter of a pipeline's share, as in drills.

| router | histories that starve somebody |
| --- | --- |
| as it was | 276 of 1,000 |
| waives a separation that leaves no neighbour | 0 of those 1,000, and 25 of 19,000 more |
| and repays an old lost turn in any pipeline (`de694e8`) | 0 of 20,000 |

No trip ever lacked a route. The 25 had neighbours left, but a lost turn was repaid only within four pipelines of their own.

```sh
cargo test --release -p hearthmesh-dispatch --test gateway starving -- --include-ignored
```

## The options

| option | why, or why not |
| --- | --- |
| The judge counts "half of a stage" again whenever a stage shrinks | Not built. It cannot see who is out of one gateway's reach, or fails every trip. And a short absence would end a separation for good. |
| The router waives it at once | Not built. One missed ping would bring a colluding pair together. |
| **The router waives it once two looks, a second apart, find no other way** | Chosen. The roster keeps the separation, and it holds again within a second of another way. |

A neighbour that has failed after each of its rests, up to the longest, counts as no way. Looking costs a gateway one pass over the seats and the separations each second, and
nothing while there are no separations.

## What is left

- A pair that only a separation had stopped can push inside its bounds again while one of them is the last of its stage. Nothing tells the other from an honest
  neighbour, and we let promise 1 win.
- Partings and rests are not waived, or a staller next to the last of a stage would cost requests without end. They are over 34 s after the last failure, and the test waits that long.
- So a volunteer that is separated from half of a stage, while the other half fails its trips and no others, gets next to no work. A colluder that fails trips to get
  back to its partner looks just the same.
