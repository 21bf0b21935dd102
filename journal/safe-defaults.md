# The default is the safe one

## The problem

A review of the open bugs found two groups that a note excused and a default caused.

- **Coarse classes.** On a coarse route an honest volunteer can be stopped (K14, K27), and a drawn test can be undone (K7, 2844). Every new pool took such volunteers.
- **Plain HTTP.** `init --gateways HOST` gave `http://` with no warning. Volunteers sent their invitation as a plain bearer token, and in two request bodies that the review had not listed: the offer of a place, every 4 s, and the count of what they have given.

Nothing here was chosen for speed, and no speed was measured.

## Coarse classes

A converted pool now takes only `exact`, unless `init` is given `--coarse`. One hop in `exact` already made its whole route so, and `exact` is what a stock volunteer declares, so such a pool loses little but `--backend`. The stand-in and `--weights original` stay as they were: there `exact` is several times slower, and runs on no GPU. `change-model` keeps a pool's setting, since members with a coarse class would else change under their owners.

The tests' harness and the lab ask for coarse pools, since every promise has to hold in those.

## Who may choose plain HTTP

| option | outcome |
| --- | --- |
| Check in `init` only | Misses `add-cell`, and the runbook's edits of the pool file. |
| A gateway refuses to start without a flag | Covers all, but every existing plain pool would stop at its upgrade, and the choice would be made on each machine. |
| A flag on each command that signs | A pool that has chosen would be asked again at each edit, and offline nothing shows what it had before. |
| `plain_http = true` in the pool file | Chosen. Whatever signs an edited file checks it, in one place. A running pool that is plain already is let through, and an unedited file always is, so replacing a stolen key never waits. |

## Our own programs

They do not rely on that choice. A call with a token could be written for any URL, and five were. Now the public `get` takes no token, and the only type that does, `Channel`, is always TLS: by the certificate if there is one, and otherwise by a key of the pool file, on the same port. A volunteer first fetches that public file, and checks it against the root in its invitation.

- **Loopback is not spared.** That would have kept three tests' plain proxies working, but a local port is often a tunnel's or a proxy's. Those proxies now have a certificate.
- **A token does not name its pool.** Checking that the fetched file's issuer signed the token looked enough, and is not: anybody can list that public key under a root of their own. So `evidence fetch --token` needs the pool file to trust a plain gateway off loopback.
- **A hub** in plain HTTP off loopback is not sent `HF_TOKEN`.
- **Auditors and verifiers** off loopback refuse any token but a scraper's in plain HTTP. That cannot save the token, but nobody builds on it. No backup is sent in plain HTTP at all.

## What is left

- A scraper's token and the metrics of auditors and verifiers are in the clear, unless those are given certificates.
- A newcomer who is shown an old pool file can be led to a gateway's key that was stolen since. A member goes by the later file that it holds.
- The lab's users speak plain HTTP, as stock clients would in a pool with `--plain-http`.
- A proxy that speaks only plain HTTP can no longer stand before a gateway that volunteers join through.
