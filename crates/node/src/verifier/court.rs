//! The judge, as the ledger's state machine: a command is some batches, and evidence is signed with
//! the authority's key. Ed25519 is deterministic, so every replica writes the same file.

use std::error::Error;

use hearthmesh_judge::{Budget, Judge, Verdict};
use hearthmesh_ledger::{Draft, Machine};
use hearthmesh_protocol::{Batch, Identity, decode, encode};

use super::Decision;

/// What every verifier replicates.
pub struct Court {
    /// All of its state.
    pub judge: Judge,
    authority: Identity,
}

impl Court {
    /// With an empty pool.
    pub fn new(authority: Identity, budget: Budget) -> Self {
        Self { judge: Judge::new(budget), authority }
    }
}

impl Machine for Court {
    fn apply(&mut self, command: &[u8]) -> Vec<Draft> {
        // The leader read it before proposing it, so this replica runs another version. To skip it
        // would leave this judge quietly different from the others.
        let batches: Vec<Batch> = decode(command).expect("every verifier runs the same version");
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
        encode(&self.judge).into()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>> {
        self.judge = decode(snapshot)?;
        Ok(())
    }
}
