# Bug 2702: machines with several stages fill no gap after a power cut

**Found by** an independent test of 2073's fix. **Open, and not tried.** It is the rest of [2246](bug-2246-returning-runs-pile-up.md).

**How it showed.** Of three machines with `--stages 2`, the two that had stages 1 and 2 came back from `kill -9`. Stages 3 and 4 stayed empty. So they did if the gateway restarted within 10 s of a clean return.

**Cause.** Such a machine is looked at only if its names had left, and only the gateway's memory holds that it is due.

**A fix might be** to let a rescue move a whole machine, if each stage that it leaves has another.

**Test.** `known_issue_2702_…` in `crates/dispatch/tests/placer.rs` is expected to fail.
