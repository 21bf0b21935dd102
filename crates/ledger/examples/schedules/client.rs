//! A machine that makes a verdict of every command, and clients that write down what they are told.

use std::{collections::BTreeMap, error::Error};

use hearthmesh_ledger::{Draft, Machine, Record, Seat};

use crate::{
    Bug,
    history::{Command, Event, Verdict},
    pool::Pool,
};

/// Counts each writer's commands, as the judge counts observations.
#[derive(Default)]
pub struct Counter {
    /// For each writer: its last number, and how many of its commands have counted.
    pub writers: BTreeMap<u8, (u32, u32)>,
    pub ballast_bytes: usize,
    /// The known bug.
    pub counts_repeats: bool,
}

impl Machine for Counter {
    fn apply(&mut self, command: &[u8]) -> Vec<Draft> {
        let command: Command = postcard::from_bytes(command).expect("a command");
        let (last, counted) = self.writers.entry(command.writer).or_default();
        if command.number <= *last && !self.counts_repeats {
            return Vec::new();
        }
        (*last, *counted) = (command.number, *counted + 1);
        let body = postcard::to_stdvec(&(command, *counted)).expect("a body");
        vec![Draft { evidence: evidence_for(&body).into(), body: body.into() }]
    }

    fn snapshot(&self) -> Vec<u8> {
        let mut snapshot = vec![0; self.ballast_bytes];
        snapshot.extend(postcard::to_stdvec(&self.writers).expect("a snapshot"));
        snapshot
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>> {
        self.writers = postcard::from_bytes(&snapshot[self.ballast_bytes..])?;
        Ok(())
    }
}

fn evidence_for(body: &[u8]) -> Vec<u8> {
    body.repeat(20)
}

impl Pool {
    /// Proposes `command` to the replica at `seat`. True if it said that the command is saved.
    pub async fn write(&self, seat: Seat, command: Command) -> bool {
        let Some((ledger, process)) = self.running(seat) else { return false };
        let bytes = postcard::to_stdvec(&command).expect("a command");
        let saved = ledger.propose(bytes.into(), |_| ()).await.is_ok() && process.is_alive();
        if saved {
            self.history.lock().push(Event::Saved(command));
        }
        saved
    }

    /// Proposes `command` to every replica, until one takes it.
    pub async fn write_anywhere(&self, command: Command) -> bool {
        let attempts = (0..self.seats).map(|seat| {
            Box::pin(async move { self.write(seat, command).await.then_some(()).ok_or(()) })
        });
        futures::future::select_ok(attempts).await.is_ok()
    }

    /// Reads all verdicts from the replica at `seat`. Returns how many, unless it refused.
    pub async fn read(&self, seat: Seat) -> Option<usize> {
        let (ledger, process) = self.running(seat)?;
        let began = self.history.lock().len();
        let verdict = |record: &Record| {
            let (command, counted) = postcard::from_bytes(&record.body).expect("a body");
            Verdict { command, counted, hash: record.hash }
        };
        let list = |_: &Counter, records: &[Record]| records.iter().map(verdict).collect();
        let verdicts: Vec<_> = match self.bug {
            Some(Bug::StaleRead) => ledger.peek(list).ok()?,
            _ => ledger.read(list).await.ok()?,
        };
        let count = process.is_alive().then_some(verdicts.len())?;
        self.history.lock().push(Event::Read { seat, began, verdicts });
        Some(count)
    }

    /// Fetches the evidence of a verdict that was read before. False if the replica refused.
    pub async fn fetch_evidence(&self, seat: Seat, index: usize) -> bool {
        let Some((ledger, process)) = self.running(seat) else { return false };
        let Ok(evidence) = ledger.evidence(index as u64).await else { return false };
        let expected = ledger.peek(|_, all| all.get(index - 1).map(|v| evidence_for(&v.body)));
        let is_lost = match (evidence, expected) {
            (None, _) => true,
            (Some(evidence), Ok(Some(expected))) => evidence != expected,
            // The replica has started again since it answered.
            _ => false,
        };
        if is_lost && process.is_alive() {
            self.history.lock().push(Event::NoEvidence { seat, index });
        }
        true
    }
}
