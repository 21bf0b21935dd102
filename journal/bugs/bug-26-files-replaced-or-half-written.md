# Bug 26: `init` replaced a model, and a full disk left an empty key

**How it showed.** `init` wrote a stand-in over a `model.safetensors` that was in its folder. A volunteer whose disk was full at its first start could never start again.

**Cause.** `init` looked only for a pool file and a root key. A key was written under its own name.

**Fix.** `init` refuses if any file of the model would replace something else, and removes its keys if it fails. A key is written aside, synced, and then linked to its name. `init`, `backup`, `rotate` and the issuer's list sync their folders.

**Test.** `test_init_replaces_no_file` and the two `…_once_a_full_disk_has_room` in `tests/test_saved.py`. No test cuts the power to show the folders' syncs.

**Cost.** None.

**Checked independently.** `init`, `rotate`, `backup` and `restore` were read for files that they replace or leave half written. Nothing was found that a second try does not mend. A second check found [bug 303](bug-303-backup-replaced-any-file.md).
