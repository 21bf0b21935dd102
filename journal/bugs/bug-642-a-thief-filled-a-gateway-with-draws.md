# 642. A stolen gateway could fill another with draws

**Seen** by reading, and then in a test of the dispatcher; not on real processes. A thief that claimed a new start with each report had thousands of made-up draws handed to the other gateways each time, and could keep them from ever closing.
Those kept them all, compared each with each under their lock, and listed them in every report.

**Fix.** A gateway takes over 2,048 draws at most, and looks them up in a set. The rest wait at the leader. The thief can still [stall the pool](../../crates/host/docs/keys.md#stolen-keys) until its key is replaced.

**Test.** `a_stolen_gateway_cannot_fill_another_with_draws` in `crates/dispatch/tests/gateway/open_draws.rs`.

**Checked independently.** By reading, the limit holds. A thief can still fill the leader's own list, which then drops the draws of another gateway that goes. That was not run.

**That remainder breaks no promise.** It takes a gateway that lies, and the promises assume that trusted nodes do not. Of a stolen gateway key they say only that it gets nobody flagged or stopped on invented hits (K7), and makes no token or the like (K6).
A dropped draw blames nobody. It gives a cheater another try, and [the limits](../../crates/host/docs/keys.md#stolen-keys) say that such a thief can shield cheaters.
