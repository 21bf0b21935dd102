//! The judge, as the ledger's state machine: a command is some batches, and evidence is signed with
//! the authority's key. Ed25519 is deterministic, so every replica writes the same file.

use std::{
    collections::{BTreeMap, VecDeque},
    error::Error,
};

use hearthmesh_judge::{Budget, Judge, Verdict};
use hearthmesh_ledger::{Draft, Machine};
use hearthmesh_protocol::{Batch, Identity, Report, Sequel, decode, encode};

use super::Decision;

/// Of each gateway: under a megabyte. Older ones are on that gateway's disk alone.
const SEQUELS_MAX: usize = 16_384;

/// What every verifier replicates.
pub struct Court {
    /// All that it decides by.
    pub judge: Judge,
    /// By gateway, oldest first.
    pub sequels: BTreeMap<u16, VecDeque<Sequel>>,
    authority: Identity,
}

impl Court {
    /// With an empty pool.
    pub fn new(authority: Identity, budget: Budget) -> Self {
        Self { judge: Judge::new(budget), sequels: BTreeMap::new(), authority }
    }

    /// A batch that comes twice is kept twice, which says nothing new.
    fn keep_sequels(&mut self, batch: &Batch) {
        for report in &batch.reports {
            let Report::Sequel(sequel) = report else { continue };
            let kept = self.sequels.entry(batch.id.gateway).or_default();
            if kept.len() == SEQUELS_MAX {
                kept.pop_front();
            }
            kept.push_back(sequel.clone());
        }
    }
}

impl Machine for Court {
    fn apply(&mut self, command: &[u8]) -> Vec<Draft> {
        // The leader read it before proposing it, so this replica runs another version. To skip it
        // would leave this judge quietly different from the others.
        let batches: Vec<Batch> = decode(command).expect("every verifier runs the same version");
        batches.iter().for_each(|batch| self.keep_sequels(batch));
        let draft = |Verdict { kind, name, formerly, time_ms, evidence, .. }| {
            let decision =
                Decision { kind, volunteer: name, time_ms, grounds: evidence.grounds(), formerly };
            Draft { body: decision.body(), evidence: evidence.sign(&self.authority) }
        };
        let verdicts = batches.into_iter().flat_map(|mut batch| {
            self.judge.set_aside_strays(&mut batch);
            self.judge.apply(&batch)
        });
        verdicts.map(draft).collect()
    }

    fn snapshot(&self) -> Vec<u8> {
        encode(&(&self.judge, &self.sequels)).into()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>> {
        (self.judge, self.sequels) = decode(snapshot)?;
        Ok(())
    }
}
