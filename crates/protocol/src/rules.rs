//! Which version's rules the ledger goes by. An old log has to replay to the roster and the verdicts that it gave then.

/// It follows from the log's version, so it is neither stored nor sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rules {
    /// Those of versions 1 and 2.
    V2,
    /// Those of version 3.
    #[default]
    V3,
}

impl Rules {
    /// Those of a log that has reached this `version`.
    pub fn of(version: u32) -> Self {
        if version < 3 { Self::V2 } else { Self::V3 }
    }
}
