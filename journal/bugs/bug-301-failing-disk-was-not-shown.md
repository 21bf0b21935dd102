# Bug 301: a gateway that could save nothing said that it was ready

**How it showed.** With its spool or its answer book on a hung or full disk, only a metric said so. `/readyz` gave 200.

**Fix.** `/readyz` gives 503 and says why, and `/v1/status` has `disk_failing`. The gateway goes on answering whoever asks.

**Tests.** `test_a_gateway_whose_spool_hangs_…` in `tests/test_outage.py`, and `test_a_gateway_answers_through_900_…` in `tests/test_hangs.py`.

**Cost.** A balancer that goes by `/readyz` sends it nobody. If all gateways' disks fail together, have it go by `/healthz` meanwhile.

**Checked independently.** By reading, no fault was found.
