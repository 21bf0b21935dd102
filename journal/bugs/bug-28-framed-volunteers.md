# 28. Stock volunteers could be framed

**Seen.** At 83aca7f crafted rows got a stock `q8` volunteer flagged in 13 s, and one user alone did that to a `bf16` one on the stand-in. Later changes to the bound
closed those two inputs, as four earlier ones had closed theirs. Any kernel that erred on some input was still flagged for it.

**Cause.** The judge assumed that honest arithmetic seldom leaves the bound on any input. No tight bound gives that, and a cheater can sign a framed kernel's very bytes.

**Fix.** Every coarse volunteer, and every honest machine of the lab, holds each step against the reference before it signs (`crates/engine/src/checked.rs`).
Only `--backend` with `--skip-self-test` goes without, and says so. `--check-hops` is gone, and so are the parts of the self-test that decided who needed it.

- An output that is not finite is replaced too, and a replacement passes the same test as what it replaces.
- The log counts replaced steps, and failures apart. A drill of the stand-in's ordinary traffic fails if any is replaced (`signs_own_results`).
- The bound's tightness is still tested on kernels' own outputs.
- `--cache-mib` covers the reference's caches too.
- A volunteer of 83aca7f cannot read today's invitations or pool file, and shares no handshake with the pool. A ledger of that age is refused untouched; it used to be marked as version 1 and opened.

**Tests.** `test_a_kernel_that_passes_the_self_test_has_no_hit_where_it_goes_wrong` in `tests/test_framing.py`, on both models and in later turns; `crates/engine/tests/defences.rs`;
and `crates/engine/tests/language/exact.rs`, which covers rewinds.

**Cost.** A GPU is no faster than its processor. Ten lone streams of SmolLM2 through 8 stages, on a busy machine, took the volunteers so many seconds of CPU:

| `q8` before | `q8`, checked | `exact` |
| --- | --- | --- |
| 1.6, 1.8 | 4.7, 5.0 | 3.2 |

Their median time rose from 0.17 s to 0.59 s. In batches `exact` is as fast as `q8`, so there it should be twice the CPU; that was not measured again.

**Checked independently.** No way was found to get a stock volunteer a hit, by reading or with 24,000 hostile sessions in four families' tiny models, each coarse and in `exact`, with rows of every size, rewinds and cut-back turns
(`an_audit_agrees_with_the_self_check_on_hostile_sessions_of_every_family`, with `SESSIONS=6000`). The stand-in's check was only read.
