# Bug 2241: a gateway on a refused pool file never went back to the ledger's

**Found by** an independent test of the fixes to editions.

**How it showed.** It gave 503 for good, and its log did not say why.

**Cause.** Only the other roles gave such a file up. With another seat in it, a gateway gets no roster, and so never saw the ledger's.

**Fix.** It asks a verifier for that file, logs why its own is refused, and starts afresh if its seat differs.

**Tests.** `test_so_does_a_gateway_to_which_that_file_gave_another_seat` in `tests/test_editions.py`.

**Cost.** One more call over links.
