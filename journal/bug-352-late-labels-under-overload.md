# Bug 352: an overloaded gateway handed over `audited` answers 3 s into an outage

**How it showed.** `python tests/promises/record.py --seed 201 --duration 300` at 32fa79f, on four cores that were 5% idle. Three verifiers were killed. A gateway then answered nothing for 2 s,
and 2.9 to 3.2 s after the kill it handed over six answers as `audited`, among others that were `unverified`. O3 allows 2 s.

**Cause.** Not established. They may have settled before the lease ran out and been handed over late, in which case their labels were true. The gateway lost its disk a second later, so their receipts cannot say.

**Open, with no test.** It could not be repeated: a gateway that was frozen through such an outage called all 95 open answers `unverified`, in four tries.
