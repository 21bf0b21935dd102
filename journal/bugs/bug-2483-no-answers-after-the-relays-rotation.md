# Bug 2483: `rotate relay` left the pool with no answers

**Found by** an independent test of the operator's tools.

**How it showed.** Requests failed for up to 24 s, though the relay was back with its new key within 3 s.

**Cause.** Every volunteer restarted at once, and could not join before it had reached the relay. That still had its old key, and iroh looks for a relay again only after 20 s or more. Any volunteer that started before its relay waited as long.

**Fix.**

- A running volunteer takes the new key without a restart, so its direct links go on.
- The relay starts afresh when its key is replaced. It goes on if it finds the new key file, and otherwise ends and says so.
- A volunteer that has yet to reach the relay looks for it every second.

iroh cannot be made to drop its connection to a relay. So a volunteer that is still connected after 25 s, and has not seen the new key, restarts as before. Only a thief's relay, or one that is cut off from the verifiers, holds on like that.

The wait was 4 s at first. An independent test showed that too short in two cases, in which all volunteers restarted as before. A relay that is unplugged looks connected for up to 20 s. And verifiers refuse the relay's old key, so it tried each of them before it asked over HTTP; now it asks as soon as one fails.

**Tests.** `tests/test_relay_keys.py`.

**Cost.** A thief's relay that keeps its address carries packets, which it cannot read, for 25 s more. Until a relay on a machine of its own has its new key file, neighbours with no direct link cannot pass hops, as with any relay that is down. After a long wait iroh can take as long again to reconnect, up to half a minute.
