//! The attempts that volunteers may yet send word of, and the sessions that listen for it.
//!
//! Invariants:
//! - A session hears of an attempt at most one return for each step, one stranding between two steps,
//!   and one failure. So no volunteer can flood it.
//! - Word counts as heard only if a session was there to check it, and to penalise a failure.

use hearthmesh_dispatch::Event;
use hearthmesh_protocol::{
    RequestId, Route, Stage, VolunteerId,
    message::{Failure, Return},
};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

/// A step that was given up is listened for this long: if it was only slow, the timeouts learn that.
const LISTEN_MS: u64 = 30_000;

/// What a session hears.
pub(super) enum News {
    Returned(Stage, Return),
    Failed(RequestId, Stage, Failure),
    Event(Event),
}

pub(super) type Listener = mpsc::UnboundedSender<News>;

struct Flight {
    route: Route,
    /// None once the attempt is closed.
    listener: Option<Listener>,
    steps_out: u32,
    /// The returns and failures that its session was told of.
    heard: u32,
    sent_ms: u64,
    is_stranded: bool,
}

#[derive(Default)]
pub(super) struct Flights(FxHashMap<RequestId, Flight>);

impl Flights {
    pub(super) fn open(&mut self, request: RequestId, route: Route, listener: Listener) {
        let listener = Some(listener);
        self.0.insert(
            request,
            Flight { route, listener, steps_out: 0, heard: 0, sent_ms: 0, is_stranded: false },
        );
    }

    pub(super) fn note_step(&mut self, now_ms: u64, request: RequestId) {
        if let Some(flight) = self.0.get_mut(&request) {
            (flight.sent_ms, flight.is_stranded) = (now_ms, false);
            flight.steps_out += 1;
        }
    }

    pub(super) fn close(&mut self, request: RequestId) {
        match self.0.get_mut(&request) {
            Some(flight) if flight.steps_out > 0 => flight.listener = None,
            _ => drop(self.0.remove(&request)),
        }
    }

    /// How often an attempt's session has heard of it. None once it is forgotten.
    pub(super) fn heard(&self, request: RequestId) -> Option<u32> {
        self.0.get(&request).map(|it| it.heard)
    }

    /// Passes on a step that a volunteer of its route sent back. If that is the last stage, gives the
    /// time at which the latest step was sent.
    pub(super) fn hand_in(&mut self, by: VolunteerId, returned: Return) -> Option<u64> {
        let flight = self.0.get_mut(&returned.request)?;
        let stage = flight.stage_of(by)?;
        flight.steps_out = flight.steps_out.checked_sub(1)?;
        flight.heard += u32::from(flight.listener.is_some());
        flight.tell(News::Returned(stage, returned));
        (flight.route.last() == Some(&by)).then_some(flight.sent_ms)
    }

    /// Passes on the word of a volunteer of its route that an attempt has failed.
    pub(super) fn fail(&mut self, by: VolunteerId, request: RequestId, why: Failure) -> Option<()> {
        let flight = self.0.get_mut(&request)?;
        let stage = flight.stage_of(by)?;
        _ = flight.listener.take()?.send(News::Failed(request, stage, why));
        flight.heard += 1;
        Some(())
    }

    /// Tells the sessions that go through `volunteer` that it is gone. False if none does.
    pub(super) fn strand(&mut self, volunteer: VolunteerId) -> bool {
        let mut any = false;
        for (request, flight) in &mut self.0 {
            let is_hit = flight.listener.is_some() && flight.route.contains(&volunteer);
            if is_hit && !std::mem::replace(&mut flight.is_stranded, true) {
                flight.tell(News::Event(Event::Stranded(*request)));
                any = true;
            }
        }
        any
    }

    pub(super) fn tidy(&mut self, now_ms: u64) {
        self.0.retain(|_, it| {
            it.listener.is_some() || it.steps_out > 0 && now_ms < it.sent_ms + LISTEN_MS
        });
    }
}

impl Flight {
    fn stage_of(&self, volunteer: VolunteerId) -> Option<Stage> {
        Stage::at(self.route.iter().position(|id| *id == volunteer)?)
    }

    fn tell(&self, news: News) {
        if let Some(listener) = &self.listener {
            _ = listener.send(news);
        }
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_model::{Matrix, Tensor};

    use super::*;

    /// A trace is dropped if word has come meanwhile, so word that costs nothing must not count.
    #[test]
    fn word_of_a_closed_attempt_is_not_heard() {
        let (request, last) = (RequestId::default(), VolunteerId(1));
        for (is_closed, is_failure) in [(false, false), (false, true), (true, false), (true, true)]
        {
            let (mut flights, (listener, _news)) = (Flights::default(), mpsc::unbounded_channel());
            flights.open(request, [VolunteerId(0), last].into_iter().collect(), listener);
            flights.note_step(0, request);
            if is_closed {
                flights.close(request);
            }
            if is_failure {
                flights.fail(last, request, Failure::Unable);
            } else {
                let output = Tensor::pack(&Matrix::zeros(1, 1));
                flights.hand_in(last, Return { request, signed_hops: Vec::new(), output });
            }
            assert_eq!(flights.heard(request), Some(u32::from(!is_closed)));
        }
    }
}
