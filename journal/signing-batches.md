# Signing a batch, and checking a trail at once

A gateway checks each stage's signature before it picks a token, so that no volunteer can deny a token that a user has seen.
On the tiny model in eight stages that was 300 of the 454 µs that a token cost it (`perf`, under the load of [gateway-throughput](gateway-throughput.md)).
Each volunteer also made one signature and checked one for every row.

A batch signature alone would not do. At the target a volunteer's batch has about ten tokens, and if eight gateways share it, each gets about one.
So there are two changes: one for full batches, and one for batches of one.

## One signature for up to eight hops

Trees now have up to 64: see [convoys](convoys.md).

A volunteer sorts a batch by gateway, and signs the root of a Merkle tree over each eight hops. A hop takes its path along, so it is evidence by itself.
A gateway remembers each volunteer's last 16 roots *with their signatures*: a good signature on a root must not excuse a bad one in another trail, which might be the one that is drawn.
The next volunteer remembers one.

- **The path costs uplink.** A level is 32 bytes on every later link. On the tiny model a row's step went from 860 to 1,297 bytes on average. At a 70B's width that is about 5%, and prompts' chunks hardly notice.
  That is why trees stop at eight. Sixteen would save a gateway 8 µs a token [calculated], for a third more of those bytes.
- **Shorter hashes** were not taken. A neighbour chooses a volunteer's input, and so could search for a collision.
- **Format 1's evidence needs no migration.** A lone hop is its own root, and is stored as the same 64 bytes. That matters, since auditors and verifiers have signed those bytes.
  A signature with a path begins with a mark that is no point of the curve. My first idea was the three spare bits of `s`, but a thief's junk in an old log may have those set, and the log would no longer parse.

## One equation for a trail

In µs for each signature, the best of 301 on a busy Zen 5, from a scratch program. aws-lc took 37 in the profile.

| | alone | 8 at once | 64 | 256 |
| --- | --- | --- | --- | --- |
| `ed25519-zebra` | 42 | 19.7 | 19.7 | 15.4 |
| **`curve25519-dalek`, with each key decoded beforehand** | 37 | **15.5** | 15.6 | 10.8 |
| the same, with tables for the route | | 13.2 | | |
| dalek with decoded keys, on AVX-512 IFMA | 22 | 10.1 | 11.5 | 6.8 |

I had guessed 8 µs for the chosen one, and that larger batches would be far cheaper. They are not, until hundreds wait together. So a trail's eight are checked by themselves, and no token waits for another.
Tables would take some 90 KB for each route, for a seventh.

**The trap.** The usual rule for Ed25519 and the equation of a batch disagree on points of small order. A volunteer could sign so that the gateway often accepts and the evidence never checks.
So hops follow ZIP 215 everywhere. The batch is 12 lines of ours over dalek; evidence is checked by zebra; and a test holds the two together on such signatures. The rule accepts all that the old one did.

## What it gained

| 1,000 streams on two pipelines, a gateway on two busy cores, one run each | µs a token |
| --- | --- |
| before | 424 |
| both changes | 167 |

With no two hops signed together, signatures take 125 µs a token where they took 300 [from the table].

## Not done

- **Signing only now and then,** over the session's running hash. The tokens in between could be denied, by hanging up.
- **RSA or hash-based signatures** are quicker to check, and several times the bytes on every uplink. BLS needs a pairing for each message. None was measured.
- **IFMA** would save a further 40 µs where batches are of one, on processors that have it. dalek chooses it at run time only if built with `--cfg curve25519_dalek_backend="avx512"`, a flag for the whole build. The suite has not run with it.
- **Gateways that keep to their own pipelines.** [Cells](cells.md) with few gateways are that already.
- **Sending a batch's signature and shared nodes once for each link** would more than win back the bytes.
