//! An answer that was once called `tainted` is never called good. If the ledger said so, it says so for good. A
//! restored ledger has to be given its grounds again, which `saved_taints_are_shown`, `saved_bans_return` and
//! `flags_taint` require.

use hearthmesh_trust::Label;

use crate::history::{History, Source, is_good};

pub fn check(history: &History) -> Result<(), String> {
    for (earlier, later, at) in history.successive_labels() {
        if earlier.label != Label::Tainted || later.label == Label::Tainted {
            continue;
        }
        let may_be_lost =
            earlier.source == Source::Response || history.has_restore_between(earlier.asked, at);
        require!(may_be_lost && !is_good(later.label), "{earlier:?}, and then {later:?}");
    }
    Ok(())
}
