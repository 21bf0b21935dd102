# Bug 2038: after a restore a stranger got an honest machine's name

**How it showed.** In an independent test of restores, a machine joined by a shared link after the backup, and was off during the restore. The next stranger on that link got its name. The stranger's verdict then bore that name, and tainted the honest machine's `checked` answers.

**Cause.** A restored ledger gives the lowest free use out again. Both the name and the identity in receipts followed from link, use and stage alone.

**Fix.** Labels go [by key](../blame-follows-keys.md). A link's machine gets its name from the batch's entropy, which it cannot know. If the lost machine comes back while the stranger holds its use, a shared link now admits both; before, both were refused for good.

**Cost.** If a machine's binding is lost everywhere, it gets a new name.

**Tests.** `a_stranger_on_a_lost_use_gets_another_name_and_both_machines_serve` in `crates/judge/tests/judge/links_in_restores.rs`, and the second pair in `crates/trust/tests/labels/twins.rs`.
