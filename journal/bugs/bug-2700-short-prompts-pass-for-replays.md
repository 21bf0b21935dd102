# Bug 2700: over home lines a drill reports replays that did not happen

**Found by** an independent test of canaries. **Open, and not tried.** It is the lab's fault, and not a pool's.

**How it showed.** `scenarios/canaries/home.toml` fails `canary_secrecy` with "canaries were replayed". By the first stage's own rows, none of 8,680 canaries' prompts came twice.

**Cause.** On a slow uplink a prompt's first chunk has 8 rows. The tap names an attempt anew only at powers of two, so prompts of 9 to 15 tokens that begin alike share a name.

**A fix might be** to name an attempt by its whole prompt. The names also tell the scorer which attempts are canaries, so both sides must change together.
