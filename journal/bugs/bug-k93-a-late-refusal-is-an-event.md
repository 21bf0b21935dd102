# Bug K93: a stream that is refused after 14 s gets a 200 and an error event

**Found by** the project's own list of limits.

**How it shows.** SDKs try again after a 429 or a 503, but raise on an error event.

**Cause.** No stream may be silent for 15 s, and HTTP has the status come before any byte of the body. A request may wait 25 s for its turn, and longer for its first token.

**Still open.** These ways were weighed, and none was built.

| way | why not |
| --- | --- |
| Hold the head back until the outcome is known | The stream is silent for over 15 s. |
| Refuse at 14 s whatever has no token | Requests that are served today would be refused, and a long prompt for good. |
| Send `102 Processing` meanwhile | Our HTTP library cannot, and a client that waits for a first event still hears nothing. |
| Break the connection in place of the event | SDKs do not try again once a body has begun, and the error is no longer clear. |

The user does get one clear error, with the `status` and `retry_after` of the refusal.

**Test.** `test_a_stream_that_is_refused_late_gets_a_status_that_sdks_try_again` is expected to fail.
