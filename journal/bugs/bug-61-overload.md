# Bug 61: overload, strangers' floods, and downloads of evidence

These are the parts of bug 61 that come in over HTTP.

## Strangers grew a gateway to 1 GB

Each of 8,192 connections could make its buffers grow to 128 KiB and more: 1,000 took 287 MiB. They now hold 32 KiB, the size of the largest head. The list of verdicts is written as it is read, so
a slow reader holds no copy of it. A user's long response stays booked to that user until it has been read.

The test is `test_strangers_who_send_much_and_read_nothing_hold_little` in `tests/test_http_limits.py`. The cost is that large bodies take four times as many reads.

## Downloads of evidence filled the link of the lease

Each download fetched its own attachments from a verifier, all at once. Of 300 downloads, some broke off. Now one attachment is fetched at a time, for all who want it, and one is small enough to
hold up no lease. An accused volunteer may have four downloads under way.

The test is `test_a_crowd_that_downloads_large_evidence…` there. The cost is that downloads of different pieces take turns.

## An overload left requests with no reply for 30 s

- A language model's request could wait 60 s behind its user's own, though many clients give up after 30. It now gets its 429 after 25 s. The test is `in_an_overload_every_request…` in
  `admission.rs`. The cost is that a batch job is refused sooner.
- Connections that a gateway had no time even to refuse waited in the kernel, and were tried again unseen. They now wait in [a line of bounded length](bug-52-tls-hellos.md), whose oldest are closed.

The run on 37 machines in which 1.2% had no reply ([overload](../overload.md)) has not been repeated.

## A request that was let in late got its error after 48 s

Its wait to be admitted, its wait for a route and its first step each had a limit of their own. Until a step has come back they now share 29 s, of which the last two have at least 4.
The tests are `a_request_that_gets_no_step_back…` in `crates/dispatch/tests/gateway/sessions.rs`, and `test_a_request_that_waited_to_be_admitted…` in `tests/test_hostile_volunteers.py`.
The cost is that a request which waited long can be refused, though its first step was about to come back. A request whose steps do come back still has 24 s for each, and
each choice that has to wait for a sibling has its own 4 s.
