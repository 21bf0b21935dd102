# Bug 863: a full disk hid a token from `revoke`

**How it showed.** Found by an independent tester. `token` met a full disk, and left half a line in `issued.jsonl`. From then on `list` and `revoke` failed. With the damaged line deleted, as they asked, `revoke token eve` succeeded and one of her tokens still worked.

**Cause.** The next record was added to the half line.

**Fix.** A record begins on a fresh line. One that is cut short is passed over, since nothing was handed out for it. Any other damage is named by its line.

**Test.** `test_a_line_that_a_full_disk_cut_short_hides_no_token_from_revoke` in `tests/test_operators_folder.py`.

**Cost.** None.

**Checked independently.** After 248 writes that were cut short, `list` and `revoke` worked.
