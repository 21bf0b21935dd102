//! The attempts that volunteers may yet send word of, and the sessions that listen for it.
//!
//! Invariants:
//! - A session hears of an attempt at most one return for each step, one stranding between two steps,
//!   and one failure. So no volunteer can flood it.
//! - Word counts as heard only if a session was there to check it, and to penalise a failure.

use hearthmesh_dispatch::Event;
use hearthmesh_protocol::{
    PublicKey, RequestId, Route, Stage, VolunteerId,
    message::{Failure, Return},
};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

/// A step that was given up is listened for this long: if it was only slow, the timeouts learn that.
const LISTEN_MS: u64 = 30_000;
const SHARDS: usize = 32;

/// What a session hears.
pub(crate) enum News {
    /// Boxed, since each session's channel has room for dozens.
    Returned(Stage, Box<Return>, Option<Passage>),
    Failed(RequestId, Stage, Failure),
    Event(Event),
}

/// The times of a step that has come all the way back.
#[derive(Clone, Copy)]
pub(crate) struct Passage {
    pub(crate) sent_ms: u64,
    pub(crate) back_ms: u64,
}

pub(crate) type Listener = mpsc::UnboundedSender<News>;

struct Flight {
    route: Route,
    last: PublicKey,
    /// None once the attempt is closed.
    listener: Option<Listener>,
    steps_out: u32,
    /// The returns and failures that its session was told of.
    heard: u32,
    sent_ms: u64,
    is_stranded: bool,
}

/// They have locks of their own, so that a step can leave and return without the core's.
#[derive(Default)]
pub(crate) struct Flights([Mutex<FxHashMap<RequestId, Flight>>; SHARDS]);

impl Flights {
    /// The last volunteer of its `route` has the key `last`.
    pub(crate) fn open(
        &self,
        request: RequestId,
        route: Route,
        last: PublicKey,
        listener: Listener,
    ) {
        let listener = Some(listener);
        self.shard(request).insert(
            request,
            Flight {
                route,
                last,
                listener,
                steps_out: 0,
                heard: 0,
                sent_ms: 0,
                is_stranded: false,
            },
        );
    }

    pub(crate) fn note_step(&self, now_ms: u64, request: RequestId) {
        if let Some(flight) = self.shard(request).get_mut(&request) {
            (flight.sent_ms, flight.is_stranded) = (now_ms, false);
            flight.steps_out += 1;
        }
    }

    pub(crate) fn close(&self, request: RequestId) {
        let mut shard = self.shard(request);
        match shard.get_mut(&request) {
            Some(flight) if flight.steps_out > 0 => flight.listener = None,
            _ => drop(shard.remove(&request)),
        }
    }

    /// How often an attempt's session has heard of it. None once it is forgotten.
    pub(crate) fn heard(&self, request: RequestId) -> Option<u32> {
        self.shard(request).get(&request).map(|it| it.heard)
    }

    /// An attempt's volunteers, until it is forgotten.
    pub(crate) fn route(&self, request: RequestId) -> Option<Route> {
        self.shard(request).get(&request).map(|it| it.route)
    }

    /// The id of the volunteer with this `key`, if that is the last of an attempt's route.
    pub(crate) fn last_of(&self, request: RequestId, key: PublicKey) -> Option<VolunteerId> {
        self.shard(request).get(&request).filter(|it| it.last == key)?.route.last().copied()
    }

    /// Passes on a step that a volunteer of its route sent back. If it came all the way and no session is there to
    /// tell the dispatcher so, gives its passage.
    pub(crate) fn hand_in(
        &self,
        now_ms: u64,
        by: VolunteerId,
        returned: Return,
    ) -> Option<Passage> {
        let mut shard = self.shard(returned.request);
        let flight = shard.get_mut(&returned.request)?;
        let stage = flight.stage_of(by)?;
        flight.steps_out = flight.steps_out.checked_sub(1)?;
        flight.heard += u32::from(flight.listener.is_some());
        let passage = Passage { sent_ms: flight.sent_ms, back_ms: now_ms.max(flight.sent_ms) };
        let passage = (flight.route.last() == Some(&by)).then_some(passage);
        flight.tell(News::Returned(stage, returned.into(), passage));
        passage.filter(|_| flight.listener.is_none())
    }

    /// Passes on the word of a volunteer of its route that an attempt has failed.
    pub(crate) fn fail(&self, by: VolunteerId, request: RequestId, why: Failure) -> Option<()> {
        let mut shard = self.shard(request);
        let flight = shard.get_mut(&request)?;
        let stage = flight.stage_of(by)?;
        _ = flight.listener.take()?.send(News::Failed(request, stage, why));
        flight.heard += 1;
        Some(())
    }

    /// Tells the sessions that go through `volunteer` that it is gone. False if none does.
    pub(crate) fn strand(&self, volunteer: VolunteerId) -> bool {
        let mut any = false;
        for shard in &self.0 {
            for (request, flight) in &mut *shard.lock() {
                let is_hit = flight.listener.is_some() && flight.route.contains(&volunteer);
                if is_hit && !std::mem::replace(&mut flight.is_stranded, true) {
                    flight.tell(News::Event(Event::Stranded(*request)));
                    any = true;
                }
            }
        }
        any
    }

    pub(crate) fn tidy(&self, now_ms: u64) {
        for shard in &self.0 {
            shard.lock().retain(|_, it| {
                it.listener.is_some() || it.steps_out > 0 && now_ms < it.sent_ms + LISTEN_MS
            });
        }
    }

    /// The gateway draws each id at random.
    fn shard(&self, request: RequestId) -> MutexGuard<'_, FxHashMap<RequestId, Flight>> {
        self.0[usize::from(request.0[0]) % SHARDS].lock()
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
            let (flights, (listener, _news)) = (Flights::default(), mpsc::unbounded_channel());
            flights.open(
                request,
                [VolunteerId(0), last].into_iter().collect(),
                PublicKey::default(),
                listener,
            );
            flights.note_step(0, request);
            if is_closed {
                flights.close(request);
            }
            if is_failure {
                flights.fail(last, request, Failure::Unable);
            } else {
                let output = Tensor::pack(&Matrix::zeros(1, 1));
                flights.hand_in(0, last, Return { request, signed_hops: Vec::new(), output });
            }
            assert_eq!(flights.heard(request), Some(u32::from(!is_closed)));
        }
    }
}
