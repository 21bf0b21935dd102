//! Which version's rules the ledger goes by. An old log has to replay to the roster and the verdicts that it gave then.

/// It follows from the log's version, so it is neither stored nor sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Those of versions 1 and 2.
    V2,
    /// Those of version 3.
    V3,
    /// Those of version 4.
    #[default]
    V4,
}

impl Rules {
    /// Those of a log that has reached this `version`.
    pub fn of(version: u32) -> Self {
        match version {
            ..3 => Self::V2,
            3 => Self::V3,
            _ => Self::V4,
        }
    }
}
