# K25. A part of another model passes `init`

**Found by** the author of split files, and shown by an independent test of known faults.

**Seen.** The second of a model's three parts was swapped for that of its fine-tune, and `init` made a pool of the mixture in silence.

**Cause.** A later part holds only its number, the counts, and its tensors.

**No fix exists for files on a disk.** In one history the operator has mixed up two models' parts. In the other, somebody has published a merged model with just those layers of each, as is commonly done, and split it in the same way. All bytes are equal, and the second must be served.
Refusing a model that predicts text badly does not tell them apart either: it is the same model.

**What is done.** Parts from Hugging Face are held to the hashes of [one commit](bug-2221-downloads.md). For parts on a disk, `init` and `change-model` say that only their checksums can show it. This argument has not been attacked independently.

**Test.** `test_parts_from_a_disk_are_said_to_need_their_checksums_compared` in `tests/test_large_files.py`.
