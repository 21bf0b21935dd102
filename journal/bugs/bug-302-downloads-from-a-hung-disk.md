# Bug 302: downloads from a hung disk stopped a gateway

**How it showed.** After 800 abandoned downloads of a stage from a hung disk, no completion was answered.

**Cause.** As in [bug 24](bug-24-hung-disk-stopped-the-gateway.md): each took one of the 512 blocking threads, and kept it after its caller had gone.

**Fix.** Eight read at once, and a turn lasts as long as its read. A download that has waited 5 s gets a 503 or breaks off, and its volunteer asks for the rest.

**Test.** `test_downloads_from_a_hung_disk_stop_no_completion` in `tests/test_hangs.py`.

**Cost.** One more task for each piece of a download.

**Checked independently.** By reading, no fault was found.
