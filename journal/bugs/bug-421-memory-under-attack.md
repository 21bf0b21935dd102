# Bug 421: memory did not level off under all attacks

This is fixed for gateways and auditors. Volunteers' caches can still fill late.

**How it showed.** In ten minutes of [all attacks together](../all-attacks-together.md), the gateway's medians by thirds were 282, 384 and 419 MiB. Auditors went from about 100 to 125.

**Causes.** The gateway's allocations were sampled with their stacks, and no leak was seen.

- **Free pages were kept.** Of the gateway's 434 MiB at the end, 207 were in use. An auditor had 128, with 2 to 37 in use. Their heaps were on huge pages and gave nothing back, so each new peak stayed.
- **Parked turns filled slowly.** A gateway kept the outputs of ended sessions up to 131,072 rows: 64 MiB here, and 2 GiB at a width of 4,096. It kept them, and volunteers their caches,
  long after a later turn could have followed them.

**Fix.** Trusted nodes give free pages back every 2 s. A parked turn's tensors and caches are freed as soon as it is too old for a later turn; not sooner if it is tainted, which would tell a cheater of its hit. The limit in rows is as it was.

**Test.** `test_a_gateway_gives_back_the_memory_of_conversations_that_are_too_old_to_go_on`, in `tests/test_http_limits.py`. It fails on `9d2a8b1`, and if only the pages are given back.

**Cost.** [Huge pages](../trusted-cpu.md) had saved about 4% of a gateway's processor time, and 7 to 16% of an auditor's. What it costs to map blocks over 2 MiB anew was not measured.

## Still open

What a volunteer has in use goes up and down between 10 and 66 MiB, as long streams come its way, and its 64 MiB of caches bound that. If its fullest time comes in the last third, it fails the check.
Giving back its free pages would not help, since what is in use differs as much from third to third. Only taking all its caches' memory at the start would, which is worse for its owner.

**Test.** `cd tests && python -m manual.all_attacks FOLDER`. It is too long for CI, so `tests/test_all_attacks.py` is marked as expected to fail, and runs only with `--runxfail`.

**Checked independently.** In one such run, on busy cores, each of the 16 volunteers was patched to log its heap and its KV caches every 2 s. In every third, each had 3 to 4 MiB in use beside its caches, so nothing else grows.
Its resident memory followed the most that it had had in use, and stayed under 50 MiB. Three gave their free pages back, and those still moved from third to third with their caches: one from 23 to 33 MiB. That run held, and lost none of 6,000 requests.
Parked turns had no limit in bytes, which is [bug 651](bug-651-parked-bytes.md).
