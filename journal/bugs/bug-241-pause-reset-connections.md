# Bug 241: a long pause reset connections on which a request was waiting

**How it showed.** In an independent record, a gateway was paused for over 30 s. Three requests that had arrived meanwhile got no answer and no error, only a reset.

**Cause.** On waking, the timer that closes silent connections was due before the process had looked at its sockets.

**Fix.** A wait that ends over half a second late is followed by another half second (`crates/node/src/http/timer.rs`). So is that for a TLS handshake.
A first version left out the handshake, and pauses that began late in the wait; an independent reading found both.

**Test.** `tests/test_paused_gateway.py`.

**Checked independently.** The second version still had a gap of half a second: [bug 378](bug-378-a-pause-that-ends-at-the-timeout.md).
