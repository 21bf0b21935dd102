# Bug 810: a cut download was stuck behind a proxy that ignores `Range`

**How it showed.** An independent check of bug 561 found it by reading. The volunteer ended with "does not take `Range` requests", and so did each later start, until its `.partial` file was deleted. This was left over from [bug 561](bug-561-the-stand-ins-download-did-not-resume.md).
The link need not even break: a volunteer itself cuts each request after 20 s, so behind such a proxy no download that took longer could ever end.

**Cause.** A whole file, in answer to a request for its rest, counted as an error.

**Fix.** The volunteer then asks for the whole file, with a limit on silence but none on time, and passes over the bytes that it has.

**Test.** `test_a_cut_download_ends_behind_a_proxy_that_ignores_range` in `tests/test_stage.py`, on a fast link and a slow one.

**Cost.** Behind such a proxy each try carries the file from its first byte, so the link has to hold for one whole download.

**Checked independently.** Downloads ended despite three cuts, a stall or no `Content-Length`, the stand-in's too.
