# 2032. A folder's name changed the converted model

**Found by** an independent test of answers.

**Seen.** An auditor that was given the same files in a folder of another name stopped with "holds other weights".

**Cause.** The name went into `general.name`, and so into every file and the model's id.

**Fix.** It is only in the manifest, which marks it as the folder's, and the id leaves such a name out. Users still see it at `/v1/models`.
A pool of format 2 is still made again from a folder of its old name, at the cost of a second conversion.

**Tests.** `a_folders_name_is_shown_and_changes_neither_the_files_nor_the_id` and `the_model_of_a_pool_of_format_2_is_made_again_from_its_folder` in `crates/model/tests/convert/hub.rs`.
