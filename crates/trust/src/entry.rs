//! What the ledger's log holds.

use std::error::Error;

use hearthmesh_protocol::{
    Batch, Epoch, Record, SignedAnswers, VERSION, decode, encode, split_version,
};
use serde::{Deserialize, Serialize};

use crate::RunId;

/// One entry of the log: all that had been waiting when the leader made it. Its parts are applied in this order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// For the judge. They come first, since one may bring the pool file that lists the key of a record.
    pub batches: Vec<Batch>,
    /// Findings, counts and bans, from any trusted node's outbox.
    pub records: Vec<Record>,
    /// For the table of answers.
    pub answers: Vec<SignedAnswers>,
    /// The leader's own words.
    pub ticks: Vec<Tick>,
}

/// What only the leader can know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tick {
    /// A random one, for a ledger that has none.
    pub epoch: Epoch,
    /// The ledger's time has come so far.
    pub horizon_ms: u64,
    /// These runs hold no lease, so nothing will settle what they have left unsettled.
    pub lost_runs: Vec<RunId>,
    /// Whether some gateway has no auditor, or none is there to make a recheck.
    pub lacks_auditors: bool,
}

/// An [`Entry`] as format 2 logged it.
#[derive(Deserialize)]
struct EntryV2 {
    batches: Vec<Batch>,
    records: Vec<Record>,
    answers: Vec<SignedAnswers>,
    ticks: Vec<(Epoch, u64, Vec<RunId>)>,
}

impl From<EntryV2> for Entry {
    fn from(EntryV2 { batches, records, answers, ticks }: EntryV2) -> Self {
        let tick = |(epoch, horizon_ms, lost_runs)| Tick {
            epoch,
            horizon_ms,
            lost_runs,
            lacks_auditors: false,
        };
        Self { batches, records, answers, ticks: ticks.into_iter().map(tick).collect() }
    }
}

impl Entry {
    /// Takes in one that has come `later`.
    pub fn merge(&mut self, later: Self) {
        let Self { batches, records, answers, ticks } = later;
        self.batches.extend(batches);
        self.records.extend(records);
        self.answers.extend(answers);
        self.ticks.extend(ticks);
    }

    /// As the log holds it, after the format's version.
    pub fn encode(&self) -> Vec<u8> {
        encode(&(VERSION, self)).into()
    }

    /// Reads an entry of any known format, and gives that version too.
    pub fn decode(bytes: &[u8]) -> Result<(u32, Self), Box<dyn Error + Send + Sync>> {
        Ok(match split_version(bytes)? {
            (1, batches) => (1, Self { batches: decode(batches)?, ..Self::default() }),
            (2, entry) => (2, decode::<EntryV2>(entry)?.into()),
            (version, entry) => (version, decode(entry)?),
        })
    }
}
