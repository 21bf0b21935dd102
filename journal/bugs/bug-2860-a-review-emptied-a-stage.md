# Bug 2860: a returning machine was moved out of a stage that it alone served

**Found by** an independent test of the operator's tools. The fixes of [2073](bug-2073-same-command-another-name.md) caused it.

**How it showed.** All machines of a pool left. One with `--stages 2` came back 25 s before most others. It was moved to their stages, and its own stayed empty: every request got a 503, with everybody up.

**Cause.** The look at a returning machine let it leave a stage with nobody else, if any other stage was empty at that moment. Nothing moved it back.

**Fix.** That look moves it only if each of its stages has another machine online. Lasting gaps are [the rescue's](bug-2702-a-gap-stays-after-a-power-cut.md) job.

**Tests.** `a_machine_with_several_stages_that_is_back_before_…` and `moves_fill_every_gap_…` in `crates/dispatch/tests/placer.rs`.

**Cost.** A gap that such a machine can fill only by shifting stays open for up to 10 minutes, by the size of its stages, where a clean return closed it in 10 s.
