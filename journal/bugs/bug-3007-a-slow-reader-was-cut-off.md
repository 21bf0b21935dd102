# 3007: a steady slow reader was cut off, with no error

**Cause.** A connection was dropped once a write had been blocked for 20 s. But a client's kernel makes room only after tens of kilobytes have been read, and the gateway's takes more only once a third of its buffer is free.
At five tokens a second the two take minutes.

**Fix.** A connection for which the pool has worked has ten minutes, counted from the last byte that the client's kernel took, which the socket's queue shows. It also stays open until its last byte is taken,
since the kernel gives up on a closed socket sooner. Strangers still have 20 s. A smaller buffer at the gateway would not do, since the client's own hides its reading for longer than 20 s.
An answer that nobody reads now holds its user's share of memory for ten minutes, as one that is read very slowly always could.

**Tests.** `test_a_steady_slow_reader_gets_its_whole_answer`, and those in `crates/host/src/http/server/patience.rs`, in virtual time.
