//! The ledger's latest news of the roster, for gateways that an outage has kept from hearing it.

use std::collections::VecDeque;

use hearthmesh_protocol::{RosterUpdate, Settled, SignedUpdate, encode};

/// Of changes: some thousands of newcomers. The latest update is kept whatever its size.
const BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Updates {
    /// Oldest first, each with its size.
    kept: VecDeque<(SignedUpdate, usize)>,
    bytes: usize,
    /// The judge's time, as the ledger last told it.
    pub heard_ms: u64,
}

impl Updates {
    /// Takes the leader's answer to a gateway whose roster has this `version`.
    pub(crate) fn note(&mut self, version: u64, settled: &Settled) {
        self.heard_ms = settled.judge_ms;
        let Some(new) = settled.signed_update(version) else { return };
        // They came twice, or are from before a restore.
        while let Some((_, bytes)) = self.kept.pop_back_if(|it| it.0.leads_to() > version) {
            self.bytes -= bytes;
        }
        let bytes = if matches!(settled.roster, RosterUpdate::Whole(_)) {
            // It stands for all before it, and has to last as long as a change would, whatever its size.
            (self.kept, self.bytes) = Default::default();
            0
        } else {
            encode(&new).len()
        };
        self.bytes += bytes;
        while let Some((_, bytes)) = self.kept.pop_front_if(|_| self.bytes > BYTES_MAX) {
            self.bytes -= bytes;
        }
        self.kept.push_back((new, bytes));
    }

    /// Those that lead beyond `version`.
    pub fn after(&self, version: u64) -> Vec<SignedUpdate> {
        self.kept.iter().map(|it| &it.0).filter(|it| it.leads_to() > version).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::{Change, Identity, Roster, VolunteerId};

    use super::*;

    #[test]
    fn a_whole_roster_outlasts_the_next_change_however_large_it_is() {
        let pairs =
            (0..BYTES_MAX as u32).map(|it| (VolunteerId(it as _), VolunteerId((it >> 10) as _)));
        let whole = Roster { version: 5, separated: pairs.collect(), ..Roster::default() };
        let change = RosterUpdate::Changes(vec![Change::Forget(VolunteerId(0))]);
        let mut updates = Updates::default();
        for (version, roster) in [(3, RosterUpdate::Whole(whole.into())), (5, change)] {
            let (stamp, marks, waiting, share) = Default::default();
            let (everyone_has, pace_ms, quota, judge_ms) = Default::default();
            let (has_auditor, orphans, early_turns, ledger, signature) = Default::default();
            let mut settled = Settled {
                majority_age_ms: 0,
                stamp,
                marks,
                everyone_has,
                pace_ms,
                waiting,
                has_auditor,
                orphans,
                early_turns,
                quota,
                share,
                judge_ms,
                ledger,
                roster,
                signature,
            };
            settled.sign(&Identity::generate(), version);
            updates.note(version, &settled);
        }
        assert_eq!(Vec::from_iter(updates.after(1).iter().map(SignedUpdate::leads_to)), [5, 6]);
    }
}
