//! Bugs that can be planted in the simulated shells, to prove that the checks can fail.

use strum::{EnumIter, EnumString};

/// One way in which a shell could misuse the code that decides.
#[derive(Clone, Copy, Debug, PartialEq, EnumIter, EnumString)]
pub enum Bug {
    /// A look-up says `tainted` of a taint that is not committed.
    EarlyTaint,
    /// A look-up reads one replica's own state, without asking the leader.
    StaleRead,
    /// The leader doubts nothing that a lost run has left unsettled.
    NoLeadersDoubt,
    /// A gateway comes back as the same run, as from a snapshot of its memory, and gives its numbers out again.
    MemorySnapshot,
    /// A restored ledger keeps its epoch.
    NoEpochs,
    /// A restored ledger takes the epoch after its backup's.
    CountedEpochs,
    /// An audit begins before its draw is committed.
    DrawNotCommitted,
    /// A check or a look-back begins before the ledger has reopened its answer.
    NoReopening,
    /// A look-up says `audited` of an unsettled or reopened answer without asking the run that may have tainted it.
    RunNotAsked,
    /// `revoke` confirms after one poll.
    PollOnce,
    /// A gateway that starts serves on the word of its own disk.
    StartFromDisk,
    /// A gateway that starts serves once it has a lease, which a leader gives for a moment after its majority is gone.
    StartFromLease,
}

impl Bug {
    /// Whether it takes a hundred schedules or more to catch, so that only `scripts/plant-bugs` tries.
    pub fn is_seldom_seen(self) -> bool {
        matches!(self, Self::CountedEpochs | Self::PollOnce)
    }

    /// The invariant that has to catch it.
    pub fn breaks(self) -> &'static str {
        match self {
            Self::EarlyTaint | Self::StaleRead => "no_label_is_guessed",
            Self::NoLeadersDoubt => "audits_are_not_cut_short",
            Self::MemorySnapshot | Self::NoEpochs | Self::CountedEpochs => "unverified_never_rises",
            Self::DrawNotCommitted => "draws_hold_settlement",
            Self::NoReopening | Self::RunNotAsked => "warnings_stand",
            Self::PollOnce => "revocations_hold",
            Self::StartFromDisk | Self::StartFromLease => "starts_catch_up",
        }
    }
}
