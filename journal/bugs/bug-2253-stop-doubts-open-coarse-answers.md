# Bug 2253: a stop left open coarse answers `unverified`

**Found by** the record of promises (seed 7002).

**How it showed.** Streams that were under way through a stopped volunteer ended `unverified`, with everything up.

**Cause.** A stop doubts every answer that began before it, and only those in `exact` were let off.

**Fix.** An answer outlives a stop if all its attempts are unsettled at its end, and each hop of the stopped volunteer is being audited. Quarantine sees to that. The audit then decides the label.

**Tests.** `an_open_coarse_answer_outlives_a_stop_…` in `crates/trust/tests/labels/stops.rs`; `an_attempt_that_is_out_during_a_stop_…` in `crates/dispatch/tests/gateway/withholding.rs`.

**Cost.** None.
