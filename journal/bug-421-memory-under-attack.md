# Bug 421: memory has not been seen to level off under all attacks

This is open. No fix was tried.

**How it shows.** In ten minutes of [all attacks together](all-attacks-together.md), two volunteers grew by 17 and 19 MiB from the middle third to the last, where 16 are allowed.
They then stayed within 2 MiB for the last two minutes, at what the others had. So their 64 MiB of caches probably just filled late.

The gateway passed narrowly, and still grew: 272 MiB after 200 s, 304 after 400 s and 320 at the end. The cause was not found. A longer run would tell a leak from something that fills slowly.

**Test.** `cd tests && python -m manual.all_attacks FOLDER`. It is too long for CI, so `tests/test_all_attacks.py` is marked as expected to fail, and runs only with `--runxfail`.
