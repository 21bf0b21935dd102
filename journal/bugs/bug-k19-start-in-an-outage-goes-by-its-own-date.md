# Bug K19: a gateway that started in an outage went by its own date

**Found by** the record of promises (seed 4502), and then shown on real processes by an independent test of known bugs.

**How it showed.** With its date three days ahead, a good token got a 401. With it behind, an answer that was seconds old read `expired`.

**Cause.** A serving peer's briefing had no date, and its time of the ledger was cut to the starter's own date.

**Fix.** The briefing has the verifiers' date as the peer knows it. The starter goes by that until it hears the ledger.

**Tests.** `test_a_gateway_that_starts_in_an_outage_takes_the_date_from_its_peer` in `tests/test_warnings.py`.

**Cost.** A thief with a gateway's key can give a false date to a gateway that starts in an outage, as it could a false roster. Tokens then expire wrongly there until the ledger is back.
