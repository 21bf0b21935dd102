# Bug 731: a drill at 1,000 requests a second loses some while a gateway is down (open)

**How it showed.** `scenarios/canaries/short-faults.toml` has broken `answers_through_faults` both times that it was run, on a busy machine. At eaa631d, 711 requests failed while one of two gateways was killed for 3 s.
Each had a clear error, and no answer was wrong. The drill's other checks held.

**Cause.** The first time, bursts overloaded the other gateway, which refused 886 requests. That is probably so again: the report shows only the first error, the dead gateway's refused connection.
Whether the pool had room was not measured, and no fix has been tried.

**Test.** `test_a_gateways_death_in_a_burst_costs_no_request` in `tests/test_canaries.py`. It takes seven minutes, so it is marked as expected to fail, and runs only with `--runxfail`.
