//! Clients that write down what they are told.

use bytes::Bytes;
use hearthmesh_judge::Evidence;
use hearthmesh_ledger::{Record, Seat};
use hearthmesh_protocol::encode;

use crate::{
    Bug,
    history::{Command, Event, Subject, Verdict},
    machine::{self, Replicated},
    pool::Pool,
    stock::{MODEL, SECRET},
};

impl Pool {
    /// Proposes `command` to the replica at `seat`. True if it said that the command is saved.
    #[cfg(test)]
    pub async fn write(&self, seat: Seat, command: Command) -> bool {
        self.submit(seat, command, self.batches(command)).await
    }

    /// What goes with `command`, each time that it is sent.
    fn batches(&self, command: Command) -> Bytes {
        let Some(docket) = &self.docket else { return Bytes::new() };
        let is_retry = self.last_sent.lock().insert(command.writer, command) == Some(command);
        let is_given_up = is_retry && self.bug == Some(Bug::BatchNotSentAgain);
        encode(&if is_given_up { Vec::new() } else { docket.call(command) })
    }

    async fn submit(&self, seat: Seat, command: Command, batches: Bytes) -> bool {
        let Some((ledger, process)) = self.running(seat) else { return false };
        let bytes = [encode(&command), batches].concat();
        let saved =
            ledger.propose(bytes::Bytes::from(bytes), |_| ()).await.is_ok() && process.is_alive();
        if saved {
            self.history.lock().push(Event::Saved(command));
        }
        saved
    }

    /// Proposes `command` to every replica, until one takes it.
    pub async fn write_anywhere(&self, command: Command) -> bool {
        let batches = &self.batches(command);
        let attempts = (0..self.seats).map(|seat| {
            Box::pin(async move {
                self.submit(seat, command, batches.clone()).await.then_some(()).ok_or(())
            })
        });
        futures::future::select_ok(attempts).await.is_ok()
    }

    /// Reads all verdicts from the replica at `seat`. Returns how many, unless it refused.
    pub async fn read(&self, seat: Seat) -> Option<usize> {
        let (ledger, process) = self.running(seat)?;
        let began = self.history.lock().len();
        let verdict =
            |record: &Record| Verdict { subject: machine::subject(record), hash: record.hash };
        let list = |state: &Replicated, records: &[Record]| {
            (records.iter().map(verdict).collect(), state.judge())
        };
        let (verdicts, judge): (Vec<_>, _) = match self.bug {
            Some(Bug::StaleRead) => ledger.peek(list).ok()?,
            _ => ledger.read(list).await.ok()?,
        };
        let count = process.is_alive().then_some(verdicts.len())?;
        self.history.lock().push(Event::Read { seat, began, verdicts, judge });
        Some(count)
    }

    /// Fetches the evidence of a verdict that was read before. False if the replica refused.
    pub async fn fetch_evidence(&self, seat: Seat, index: usize) -> bool {
        let Some((ledger, process)) = self.running(seat) else { return false };
        let Ok(evidence) = ledger.evidence(index as u64).await else { return false };
        let is_lost = match (evidence, ledger.peek(|_, all| all.get(index - 1).cloned())) {
            (None, _) => true,
            (Some(evidence), Ok(Some(record))) => !supports(&evidence, &record),
            // The replica has started again since it answered.
            _ => false,
        };
        if is_lost && process.is_alive() {
            self.history.lock().push(Event::NoEvidence { seat, index });
        }
        true
    }
}

/// The judge's evidence has to stand alone, as it does for anyone with the model.
fn supports(evidence: &[u8], record: &Record) -> bool {
    match machine::subject(record) {
        Subject::Counted(..) => evidence == machine::evidence_for(&record.body),
        Subject::Flagged(..) => {
            let opened = Evidence::open(evidence, SECRET.authority().public_key());
            record.covers(evidence) && opened.is_ok_and(|it| it.check(&MODEL).is_ok())
        }
    }
}
