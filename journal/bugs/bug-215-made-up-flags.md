# Bug 215: flags that a stolen gateway made up stayed for good

**How it showed.** By an independent reading of the fix of [bug 6](bug-06-serving-on-an-old-roster.md).

**Cause.** Without a majority, a gateway took its peers' word for who is flagged, and its book only ever gains flags. It also kept a peer's roster afterwards, since the ledger sent only the changes since that version.

**Fix.** The verifiers sign each flag, with the evidence key. A gateway keeps that signature, and ignores a peer that cannot show one for each flag. A true flag so outlives a restore.
After a start, or once it has taken a peer's roster, it asks the ledger for the whole roster. Taints for a span of time, which no verdict made, are deleted with their test.

**Test.** `a_stolen_gateway_plants_no_flag_…` in `crates/lab/tests/pools/thieves.rs`.

**Cost.** The roster, the book and gateways' questions have changed. Each start of a gateway fetches the whole roster.

**What a thief can still do.** Lie about the rest of the roster until the ledger is back, and have any one answer called `tainted`. Neither names anybody as flagged.

**Checked independently.** By reading. No way was found to plant a flag, but a thief could raise a label: bug [380](bug-380-a-stolen-gateways-copies-raised-labels.md).
