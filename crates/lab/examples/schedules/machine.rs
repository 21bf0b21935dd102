//! What the replicas run: the verifiers' real court, and beside it a counter that makes a verdict of
//! every command. That shows readers each command's place, and gives promise 3 more to lose.

use std::{collections::BTreeMap, error::Error};

use hearthmesh_ledger::{Draft, Hash, Machine, Record};
use hearthmesh_node::verifier::{Court, Decision};
use hearthmesh_protocol::{Batch, Outcome, Report, decode, encode};

use crate::{
    Bug,
    history::{Command, Subject},
    stock::{SECRET, STOCK},
};

/// A command is a [`Command`], and then what a gateway would submit.
pub struct Replicated {
    /// For each writer: its last number, and how many of its commands have counted.
    writers: BTreeMap<u8, (u32, u32)>,
    court: Option<Court>,
    ballast_bytes: usize,
    bug: Option<Bug>,
    /// For a known bug: the court as it was before the last command.
    stale_court: Option<Vec<u8>>,
}

impl Replicated {
    pub fn new(has_judge: bool, ballast_bytes: usize, bug: Option<Bug>) -> Self {
        let court = has_judge.then(|| Court::new(SECRET.authority(), Default::default()));
        Self { writers: BTreeMap::new(), court, ballast_bytes, bug, stale_court: None }
    }

    /// How many commands have counted, and the hash of all that the judge knows after them.
    pub fn judge(&self) -> Option<(usize, Hash)> {
        let commands = self.writers.values().map(|(_, counted)| *counted as usize).sum();
        Some((commands, blake3::hash(&self.court.as_ref()?.snapshot()).into()))
    }

    fn count(&mut self, command: Command) -> Option<Draft> {
        let (last, counted) = self.writers.entry(command.writer).or_default();
        if command.number <= *last && self.bug != Some(Bug::DoubleCount) {
            return None;
        }
        (*last, *counted) = (command.number, *counted + 1);
        let body = encode(&(command, *counted));
        Some(Draft { evidence: evidence_for(&body).into(), body })
    }

    /// The court gets every command, and has to tell the repeats for itself.
    fn try_case(&mut self, batches: &[u8]) -> Vec<Draft> {
        let Some(court) = &mut self.court else { return Vec::new() };
        let Some(bug) = self.bug else { return court.apply(batches) };
        let mut batches: Vec<Batch> = decode(batches).expect("batches");
        match bug {
            Bug::BatchCountsTwice => {
                let unheard_of = court.judge.tally().clean_hops << 16;
                batches.iter_mut().for_each(|batch| batch.id.incarnation += unheard_of);
            }
            Bug::BlameById => batches.iter_mut().for_each(trust_ids),
            Bug::StaleSnapshot => self.stale_court = Some(court.snapshot()),
            _ => {}
        }
        court.apply(&encode(&batches))
    }
}

impl Machine for Replicated {
    fn apply(&mut self, command: &[u8]) -> Vec<Draft> {
        let (command, batches) = postcard::take_from_bytes(command).expect("a command");
        self.try_case(batches).into_iter().chain(self.count(command)).collect()
    }

    fn snapshot(&self) -> Vec<u8> {
        let court = self.stale_court.clone().or_else(|| self.court.as_ref().map(Court::snapshot));
        [vec![0; self.ballast_bytes], encode(&self.writers).into(), court.unwrap_or_default()]
            .concat()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>> {
        let (writers, rest) = postcard::take_from_bytes(&snapshot[self.ballast_bytes..])?;
        (self.writers, self.stale_court) = (writers, None);
        self.court.as_mut().map_or(Ok(()), |court| court.restore(rest))
    }
}

/// What a verdict is about. The court writes JSON.
pub fn subject(record: &Record) -> Subject {
    match serde_json::from_slice::<Decision>(&record.body) {
        Ok(decision) => Subject::Flagged(decision.volunteer, record.evidence_hash),
        Err(_) => {
            let (command, counted) = decode(&record.body).expect("a body");
            Subject::Counted(command, counted)
        }
    }
}

/// The evidence of one of the counter's verdicts.
pub fn evidence_for(body: &[u8]) -> Vec<u8> {
    body.repeat(20)
}

/// Makes each hit pass for one of whoever has its place in the route.
fn trust_ids(batch: &mut Batch) {
    for report in &mut batch.reports {
        let Report::Audit(audit) = report else { continue };
        for (id, hop) in audit.route.iter().zip(&mut audit.findings.hops) {
            if let Outcome::Beyond { exhibit, .. } = &mut hop.outcome {
                exhibit.hop.volunteer = STOCK[id.0 as usize].enrolment.key;
            }
        }
    }
}
