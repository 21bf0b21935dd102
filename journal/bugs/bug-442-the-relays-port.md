# Bug 442: a relay on port 0 failed to start now and then

**How it showed.** In one of twelve runs side by side, a test of the relay failed with "Address already in use".

**Cause.** The system picked a port that was free for TCP, and the relay needs the same number for UDP.

**Fix.** For port 0 it tries up to 16 ports.

**Test.** `a_relay_on_any_port_…` in `crates/transport/src/relay/tests.rs`.

**Cost.** None.

**Checked independently,** by reading only. No fault was found.
