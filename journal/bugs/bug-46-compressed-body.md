# Bug 46: a compressed body froze the gateway

**How it showed.** One 4 MB body of empty deflate blocks stopped the gateway for 4 to 10 s. Six cost another user 43 of 111 requests.

**The cause.** The body was inflated in one call, on the thread that answers everybody. Its output was limited, but an empty block has none, and still
has its tables built.

**The fix** is `gateway/api/body.rs`. The decoder gets 256 bytes at a time, and the task gives way every half millisecond, so its user's
[lane](../sharing-a-thread.md) charges for it. A body that takes over 100 ms of a processor, and 150 ns for each byte that comes out, gets a 400. Since
bodies now inflate side by side, what comes out is booked to the user as it does.

**The tests** are `test_a_body_of_empty_blocks_is_refused` in `tests/test_http_limits.py`, and those in `body.rs`.

**The cost.** A valid body of very many tiny blocks is refused.

**Checked independently.** By reading only. No fault was found.
