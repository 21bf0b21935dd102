# Bug 6: a gateway served on an old roster

**How it showed.** With an old disk and no majority, a gateway gave a flagged cheater work and took revoked tokens, though its peer was up and knew better.

**Cause.** It believed whatever roster was on its disk.

**Fix.** It takes no token until it has caught up (`api/catch_up.rs`): with the ledger; or with a peer that lacks no flag or revocation that its pin counts; or, once it has asked its peers, with a disk that is level with the pin.
Otherwise requests and `/readyz` get a 503 that says why. Without a majority it also heeds flags that it has read but that its roster does not yet show.

**Test.** `test_in_an_outage_a_gateway_serves_on_a_peers_roster_or_a_good_disk_and_else_refuses` in `tests/test_gateway_disks.py`.
The case `record_old_disk_revives_revoked_token` revokes by a call that is gone. `test_an_old_disk_in_an_outage_…` in `tests/test_old_and_flipped_disks.py` is its copy, with `hearthmesh revoke`.

**Cost.** The pin follows a flag or a revocation by some 100 ms, and a disk that is lost within that time is not known to lack it.
With an old or empty disk, no majority and no peer, it refuses. A start in an outage takes up to 2 s longer if a peer is silent.
A peer's roster is taken on its word, but for revocations and flags, so a stolen gateway key can give a false one to a gateway that starts in an outage, until the ledger is back.

**Checked independently.** By reading. No kill, cut or disk was found to break it. Flags that a stolen gateway makes up would stay in the asker's book after the ledger is back: that was bug 215.
