# Bug 2216: `evidence fetch` overwrote a lost verdict's evidence

**Found by** an independent test of the operator's tools.

**How it showed.** A restore lost verdict 1, and the next verdict got that number. Fetching it replaced the only copy of the first.

**Cause.** The folder went by the number alone, and the file was emptied before the download.

**Fix.** The evidence is downloaded first, and goes to `verdict-1-2` if `verdict-1` holds another. It is written whole or not at all.

**Tests.** `test_fetching_evidence_spares_…` in `tests/test_backups.py`.

**Cost.** None.
