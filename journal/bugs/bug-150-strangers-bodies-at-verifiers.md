# Bug 150: strangers could fill a verifier's memory

**How it showed.** By reading. `PUT /v1/pool.toml` and `PUT /v1/register` take no token, since what they take is signed. Each kept up to 2 MB of a body for as long as its sender
held back the rest, on each of 8,192 connections: 16 GB.

**The cause.** They had the HTTP library's usual limit.

**The fix.** Such a body may be twice as long as the present pool file, and 16 KiB more.

**The test** is `test_a_call_that_takes_no_token_takes_no_large_body` in `tests/test_http_limits.py`.

**The cost.** A pool file that grows by more than that has to be published in steps.

**Checked independently.** The changed test in `tests/test_keys.py` is as strict: its smaller body is no valid TOML either, so it still shows that the signature is checked first.
