# Bug K67: `change-model` broke the answers under way

**Found by** the author of draining, who wrote it down as a limit.

**How it showed.** Streams ended as soon as the new folder was there.

**Cause.** The process replaced itself at once.

**Fix.** It stops as at SIGTERM first. Auditors wait while a gateway of their cell drains, so those answers stay `audited`.

**Tests.** `test_a_gateway_finishes_its_streams_first_and_remembers_a_signal` in `tests/test_following_a_model.py`.

**Cost.** New requests get 503 for as long as the longest stream, up to `--drain-s`.
