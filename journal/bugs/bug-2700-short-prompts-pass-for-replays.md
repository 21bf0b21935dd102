# Bug 2700: over home lines a drill reported replays that did not happen

**Found by** an independent test of canaries. It was the lab's fault, and not a pool's.

**How it showed.** `scenarios/canaries/home.toml` failed `canary_secrecy` with "canaries were replayed". By the first stage's own rows, none of 8,680 canaries' prompts came twice.

**Cause.** On a slow uplink a prompt's first chunk has 8 rows. The tap named an attempt anew only at powers of two, so prompts of 9 to 15 tokens that begin alike shared a name.

**Fix.** A short prompt's uneven last chunk names it too. The truth had that name already, since it is the one on fast lines.

**Test.** `a_short_prompt_in_chunks_is_known_by_all_its_rows_…` in `crates/lab/src/redteam/tap.rs`. That scenario for 130 s, with prompts of 14 tokens and uplinks of 15 Mbit/s, gave the alarm before and none after, in one run each. The whole scenario was not run again.

**What is left.** A last chunk of one row looks like a token, and one of eight like any other chunk. Prompts that differ only there still share a name.
