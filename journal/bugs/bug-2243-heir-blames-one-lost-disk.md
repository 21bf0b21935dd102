# Bug 2243: after a gateway's restart, one lost disk tainted an answer and stopped its volunteer

**Found by** an independent test of the fix of K7.

**How it showed.** A first stage had lost its hops. Its neighbour showed the tensor between them, and it was published as `stopped`.

**Cause.** The other holder of the first and the last tensor is the gateway. The heir has neither, and took that for withholding. The taint was bug 2242.

**Fix.** An heir stops no first or last stage whose neighbour has shown its hop in the same try.

**Tests.** `an_heir_stops_no_first_stage_…` in `crates/dispatch/tests/gateway/power_cuts.rs`.

**Cost.** Such a volunteer cannot be cleared, so it serves its term, and its past is doubted after ten minutes.
