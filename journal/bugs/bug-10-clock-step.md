# Bug 10: a step of a date gave a cheater a new name

**How it showed.** A gateway's date was two days behind for 3 s. A volunteer that was away came back under a new name, and its verdict did not taint its earlier answers.

**Cause.** The judge took the correction for two days that had passed, and forgot whoever was away. A forgotten member got a new name, as it also did after a real day away.

**Fix.** A member that was forgotten comes back under its old name, whatever the clocks did. And a clock that was behind and leaps is taken to have been set right.

**Test.** `an_invitation_and_its_key_are_bound_…` in `crates/judge/src/membership/tests.rs`, which used to ask for the new name, and `no_time_passes_when_…` in `crates/judge/src/clock.rs`.

**Cost.** None.

**Checked independently.** By reading only. No way was found to a second name, whichever way a date steps. The changed test asks for more than it did.
