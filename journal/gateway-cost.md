# What a gateway's time goes to

Under `scenarios/benchmark.toml` the gateways had over half of the trusted CPU: 0.32 to 0.43 ms a request, by how busy the machine was. This
is 30 s of both at 5febbdc, from `perf record -F 4000 -g -p PID,PID` beside `hearthmesh drill scenarios/benchmark.toml`:

| | share | |
| --- | --- | --- |
| the kernel | 26% | half of it is waking up, and waking others |
| checking the last stage's signature | 15% | one for each trip |
| `malloc` and `free` | 11% | |
| hyper and axum | 7% | |
| tokio | 6% | |
| serde | 5% | mostly the ticket, which is written three times |
| TLS | 4% | |
| BLAKE3 | 4% | the two end tensors, and the seals |
| signing the ticket | 4% | |
| copying | 3% | |
| the gateway's own code, the dispatcher and the answer book | 8% | no function has over 1% |
| the rest | 7% | |

I had expected waste in system calls, the lock or the answer book, and found none. `strace -c -f` counts, for each request, 2.3 reads, 2.2
writes and 1.5 waits, where two reads and two writes are the least. There is one thread, so nobody waits for the lock. The answer book makes
four writes a second.

## What was changed

Two rounds of three drills side by side on a machine that was full of other work, so that each round's three had the same noise. CPU in µs for
each answer, from the reports' `cpu_s`. On a quiet machine, use `scripts/compare scenarios/benchmark.toml OLD_BINARY same`.

| | gateways | auditors | volunteers |
| --- | --- | --- | --- |
| before (5febbdc) | 322, 341 | 207, 221 | 4,471, 4,787 |
| tickets sealed, not signed | 306, 338 | 207, 223 | 4,146, 4,594 |
| and small audits on the links' thread, and frames not copied (a105767) | 308, 322 | 194, 206 | 4,154, 4,418 |

**Tickets are sealed.** A ticket is never evidence, and each volunteer already shares a seal key with the gateways. Eight keyed hashes replace
one signature at the gateway, and one replaces a 40 µs check at each of seven stages, on the path that users wait for. Plain seals would let
stage 1 spoil that of stage 5, which would then hang up on an honest stage 4. So each seal covers the later ones.

**Small audits stay on the thread that gathered them,** as long as it spends at most half its time on them. That saves two wake-ups, and the
tensors stay in one core's cache: 7% of the auditor.

**A frame that came in one read is not copied.** Its gain is below what these runs can show.

## What was not

- *Checking the last signature only when the hop is drawn* would save 13%. But a last stage could then send a good seal and a bad signature
  with whatever it alters, and would never be convicted. Promise 2 comes first.
- *Another library for that check.* aws-lc took 40 µs; ed25519-dalek 3 with its AVX-512 backend took 43, or 38 with the key parsed beforehand
  (medians of 1,000 calls in a scratch program). I had guessed 25.
- *Checking signatures in batches, or waking less often,* holds answers back, and p99 has no room for that.
- *Our own TLS records* could take about half of TLS and copying, some 3%. That is too little for writing one's own cryptography.
- *Another allocator.* With mimalloc in the whole program (at e547cea), a volunteer's own memory went from 4.7 to 13.6 MiB at the median, and
  from 7.2 to 17.3 at most, where 15 is allowed. That was one pair of drills side by side, on a machine so full that both broke down, so its
  CPU figures say little: gateways 306 to 279 µs, auditors 192 to 217.
