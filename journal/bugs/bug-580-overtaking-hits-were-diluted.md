# Bug 580: hits that overtook a batch were diluted more with each

**How it showed.** By reading, and then in the judge. Each hit that [overtook](bug-304-hits-lived-on-one-disk.md) a missing batch brought all waiting hops along anew. So *k* hits lay among *k* times the hops,
where twice was documented. A keeper that has restarted gives copies back in any order, so this took no more than a lost disk.
On the stand-in's budget, a verdict first took a fourth hit when 2^38 hops had been overtaken. By the ratio of the tolerated rates, that is some 100,000 for a language model.

**Fix.** A volunteer's record remembers how many hops that start of the gateway has brought along, and only what goes beyond that is counted. A batch that is still missing was waiting when each later one was made,
so the largest count covers it. Hops that were counted before a hit was begun may lie outside its run, so they are brought again.

**Test.** `hits_that_overtake_the_same_hops_…` and the next in `crates/judge/tests/judge/replicas.rs`.

**Cost.** The judge's state has changed. A hop can still count twice, and more often if two starts' overtaking batches alternate. That only makes a run longer.

**Checked independently.** `a_verdicts_run_holds_all_hops_…` plays 10,000 random histories of up to three starts, whose batches come late, twice or never. No hit was lost or counted twice, and no verdict's run lacked a hop between its hits.
It fails if no hops are brought along, or if two starts share one count. It misses the loss of the rule on earlier hops, which has its own test.
