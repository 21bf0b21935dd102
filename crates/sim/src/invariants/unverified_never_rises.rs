//! An answer that has ended and was called `unverified` is never called `audited`.

use hearthmesh_trust::Label;

use crate::history::History;

pub fn check(history: &History) -> Result<(), String> {
    for (earlier, later, _) in history.successive_labels() {
        let rises = earlier.label == Label::Unverified && later.label == Label::Audited;
        require!(!rises, "{earlier:?}, and then {later:?}");
    }
    Ok(())
}
