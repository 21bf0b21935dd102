# 402. A new finding hid one that was lost with its gateway

**Seen** by reading the fix of [bug 37](bug-37-smaller-promises.md), and then in a test of the auditor. It kept one finding for each volunteer and gateway. If the gateway came back and had another made before it asked for the lost one,
that was overwritten. A pair could bring this about with a clean hop that it withheld and then showed, which costs it nothing.

**Fix.** A finding for an older link is kept beside the new one.

**Test.** `a_new_finding_for_a_gateway_that_is_back_hides_none_that_it_lost` in `crates/node/tests/auditor.rs`.

**Checked independently.** By reading the change only, and nothing was found.
