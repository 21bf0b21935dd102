//! What a gateway holds of each trip, beside what its dispatcher knows.
//!
//! Invariants:
//! - There is one record for each trip that the dispatcher remembers, in the same order.
//! - A trip's two end tensors are held until it is finished and settled.
//! - A mark made before a trip's answer is entered in the book is applied when it is.

use std::collections::VecDeque;

use hearthmesh_dispatch::{AuditOrder, Conclusion, Departure, Dispatcher};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Receipt, RequestId, Roster, Route, Stage, Ticket, Trail, VolunteerId,
    message::{AuditJob, Failure, Return},
};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

use crate::{
    gateway::answers::{AnswerBook, Entry, Mark},
    operator::UserId,
};

/// What a request hears of one of its trips. Each trip has at most one of each.
pub(super) enum News {
    Returned(Stage, Return),
    Failed(Stage, Failure),
    /// A volunteer on its route can no longer be reached. The trip may be past it already.
    Stranded,
    /// The audit that its answer was waiting for has ended.
    Audited(Conclusion),
}

/// Bounded by the number of trips that a request may make.
pub(super) type Listener = mpsc::UnboundedSender<(u64, News)>;

struct Record {
    trail: Trail,
    route: Route,
    input: Option<Tensor>,
    output: Option<Tensor>,
    listener: Option<Listener>,
    stranded: bool,
    answer: Option<u64>,
    early_mark: Option<Mark>,
}

#[derive(Default)]
pub(super) struct Records {
    first: u64,
    kept: VecDeque<Record>,
    /// The trips that no volunteer has ended yet, though their requests may be over.
    out: FxHashMap<RequestId, u64>,
    holding_from: u64,
    /// The trip and the serial in the book of each answer that is not yet settled, in the book's
    /// order.
    unsettled_answers: VecDeque<(u64, u64)>,
}

impl Records {
    pub(super) fn open(
        &mut self,
        trip: &Departure,
        ticket: Ticket,
        input: Tensor,
        listener: Listener,
    ) {
        debug_assert_eq!(trip.serial, self.first + self.kept.len() as u64);
        self.out.insert(trip.request, trip.serial);
        self.kept.push_back(Record {
            trail: Trail { ticket, receipts: Vec::new() },
            route: trip.route,
            input: Some(input),
            output: None,
            listener: Some(listener),
            stranded: false,
            answer: None,
            early_mark: None,
        });
    }

    /// Passes on a volunteer's word that a trip is over, if it is on that trip's route. Gives the
    /// date on its ticket, if it has come all the way.
    pub(super) fn end(
        &mut self,
        request: RequestId,
        by: VolunteerId,
        news: impl FnOnce(Stage) -> News,
    ) -> Option<u64> {
        let serial = *self.out.get(&request)?;
        let route = self.get(serial)?.route;
        let stage = Stage::at(route.iter().position(|id| *id == by)?)?;
        self.out.remove(&request);
        self.tell(serial, news(stage));
        self.issued_ms(serial).filter(|_| stage.next(route.len()).is_none())
    }

    /// Tells the requests whose trips go through `volunteer` that it is gone. False if none does.
    pub(super) fn strand(&mut self, volunteer: VolunteerId) -> bool {
        let mut any = false;
        for serial in self.out.values() {
            let Some(record) = self.kept.get_mut((serial - self.first) as usize) else { continue };
            if record.route.contains(&volunteer)
                && !std::mem::replace(&mut record.stranded, true)
                && let Some(listener) = &record.listener
            {
                _ = listener.send((*serial, News::Stranded));
                any = true;
            }
        }
        any
    }

    pub(super) fn tell(&self, serial: u64, news: News) {
        if let Some(listener) = self.get(serial).and_then(|record| record.listener.as_ref()) {
            _ = listener.send((serial, news));
        }
    }

    pub(super) fn keep_return(&mut self, serial: u64, receipts: Vec<Receipt>, output: Tensor) {
        if let Some(record) = self.get_mut(serial) {
            (record.trail.receipts, record.output) = (receipts, Some(output));
        }
    }

    /// The trip's request no longer listens.
    pub(super) fn close(&mut self, serial: u64) {
        if let Some(record) = self.get_mut(serial) {
            record.listener = None;
        }
    }

    pub(super) fn job(&self, order: &AuditOrder) -> Option<AuditJob> {
        let Record { trail, input, output, .. } = self.get(order.serial)?;
        let last = Stage::at(trail.receipts.len().checked_sub(1)?)?;
        let if_needed = |tensor: &Option<Tensor>, stage| {
            tensor.as_ref().filter(|_| order.scope.hops.contains(stage)).cloned()
        };
        Some(AuditJob {
            trail: trail.clone(),
            scope: order.scope,
            input: if_needed(input, Stage::FIRST),
            output: if_needed(output, last),
        })
    }

    /// Enters the trip's output in the book as an answer.
    pub(super) fn enter(
        &mut self,
        serial: u64,
        user: UserId,
        audited: bool,
        roster: &Roster,
        book: &AnswerBook,
    ) -> Option<Entry> {
        let record = self.get_mut(serial)?;
        let names = record.route.iter().map(|id| Some(roster.members.get(id)?.name));
        let entry = book.open(user, &names.collect::<Option<Vec<_>>>()?);
        record.answer = Some(entry.stub.serial);
        if let Some(mark) = record.early_mark {
            book.mark(entry.stub.serial, mark);
        }
        book.close(entry.stub.serial, audited);
        self.unsettled_answers.push_back((serial, entry.stub.serial));
        Some(entry)
    }

    pub(super) fn mark(&mut self, serial: u64, mark: Mark, book: &AnswerBook) {
        let Some(record) = self.get_mut(serial) else { return };
        match record.answer {
            Some(answer) => book.mark(answer, mark),
            None if record.early_mark == Some(Mark::Tainted) => {}
            None => record.early_mark = Some(mark),
        }
    }

    /// Lets go of what the dispatcher no longer needs.
    pub(super) fn tidy(&mut self, dispatcher: &Dispatcher, book: &AnswerBook) {
        let finished_below = dispatcher.finished_below();
        for serial in std::mem::replace(&mut self.holding_from, finished_below)..finished_below {
            self.close(serial);
            if let Some(record) = self.get_mut(serial) {
                (record.input, record.output) = (None, None);
            }
        }
        for forgotten in self.kept.drain(..(dispatcher.forgotten_below() - self.first) as usize) {
            self.out.remove(&forgotten.trail.ticket.request);
        }
        self.first = dispatcher.forgotten_below();
        let answers = &mut self.unsettled_answers;
        let settled =
            std::iter::from_fn(|| answers.pop_front_if(|(trip, _)| *trip < finished_below));
        settled.for_each(|(_, answer)| book.settle(answer));
    }

    pub(super) fn trip_of(&self, answer: u64) -> Option<u64> {
        let at = self.kept.iter().rposition(|record| record.answer == Some(answer))?;
        Some(self.first + at as u64)
    }

    pub(super) fn issued_ms(&self, serial: u64) -> Option<u64> {
        Some(self.get(serial)?.trail.ticket.issued_ms)
    }

    fn get(&self, serial: u64) -> Option<&Record> {
        self.kept.get(serial.checked_sub(self.first)? as usize)
    }

    fn get_mut(&mut self, serial: u64) -> Option<&mut Record> {
        self.kept.get_mut(serial.checked_sub(self.first)? as usize)
    }
}
