//! How long a first stage holds tokens back, so that they travel with others. No I/O.
//!
//! A batch costs every stage one pass, one signature and one frame, however many tokens it has. Tokens that leave
//! together come back together, so each has to wait only once, for the batch behind it. The first stage knows when that
//! will come, since it knows when that left.
//!
//! Invariants:
//! - Nothing waits unless company is expected in time. So a stream that is alone never does.
//! - A stream waits for at most [`WAIT_SHARE`] of its time, beyond the [`SAVED_SHARE`] of one trip that it begins with.
//! - It goes by times and counts alone, which are the same for a canary.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Of each trip, what a stream may spend in waiting, then or later.
pub const WAIT_SHARE: f32 = 0.05;
/// The most that it saves up. So one that is new finds company among any few batches.
const SAVED_SHARE: f32 = 0.25;
/// Trips differ by about so much.
const JITTER_SHARE: f32 = 0.03;
/// A longer trip counts as this long.
const TRIP_MAX: Duration = Duration::from_millis(800);
/// Far more than are under way on a pipeline whose tokens find company.
const BATCHES_MAX: usize = 1_024;

/// What is known of a stream from its latest step.
#[derive(Clone, Copy)]
pub struct Traveller {
    batch: u64,
    left: Instant,
    /// How long it may wait.
    saved: Duration,
}

/// The batches that have left, and the tokens that are held.
#[derive(Default)]
pub struct Company {
    /// When each left, and how many of its steps have had no successor yet. Oldest first.
    batches: VecDeque<(Instant, usize)>,
    /// The number of the oldest.
    first: u64,
    held: Option<Held>,
}

struct Held {
    count: usize,
    /// When the first of them has spent what it had saved.
    deadline: Instant,
    /// The one that left last, and when that came back.
    latest: (Traveller, Instant),
}

impl Company {
    /// So many steps leave together. Gives what is then known of a stream that is new among them.
    pub fn handle_departure(&mut self, now: Instant, steps: usize) -> Traveller {
        if self.batches.len() == BATCHES_MAX {
            self.batches.pop_front();
            self.first += 1;
        }
        let batch = self.first + self.batches.len() as u64;
        self.batches.push_back((now, steps));
        Traveller { batch, left: now, saved: Duration::MAX }
    }

    /// A stream's next step has come. If it `is_token`, it is held from now on.
    pub fn handle_arrival(&mut self, at: Instant, stream: &mut Traveller, is_token: bool) {
        if let Some((_, out)) = self.place(stream.batch).and_then(|it| self.batches.get_mut(it)) {
            *out = out.saturating_sub(1);
        }
        if !is_token {
            return;
        }
        let trip = stream.trip(at);
        stream.saved =
            stream.saved.saturating_add(trip.mul_f32(WAIT_SHARE)).min(trip.mul_f32(SAVED_SHARE));
        let (deadline, latest) = (at + stream.saved, (*stream, at));
        let held = self.held.get_or_insert(Held { count: 0, deadline, latest });
        (held.count, held.deadline) = (held.count + 1, held.deadline.min(deadline));
        if stream.batch >= held.latest.0.batch {
            held.latest = latest;
        }
    }

    /// Until when the tokens are held, unless more come, if so many are `wanted` in a batch. None once they may go on.
    pub fn poll(&mut self, now: Instant, wanted: usize) -> Option<Instant> {
        let until = self.held_until(wanted).filter(|it| *it > now);
        self.held.take_if(|_| until.is_none());
        until
    }

    fn held_until(&self, wanted: usize) -> Option<Instant> {
        let Held { deadline, latest: (stream, came), .. } =
            *self.held.as_ref().filter(|it| it.count < wanted)?;
        let behind = self.batches.range(self.place(stream.batch)?..);
        // The rest of its own batch may have ended, so that is not waited for in place of the next.
        let expected = behind.filter(|(_, out)| *out > 0).take(2);
        let expected = expected.map(|(left, _)| came + (*left - stream.left));
        let last = expected.take_while(|it| *it <= deadline).last()?;
        Some(deadline.min(last + stream.trip(came).mul_f32(JITTER_SHARE)))
    }

    fn place(&self, batch: u64) -> Option<usize> {
        usize::try_from(batch.checked_sub(self.first)?).ok()
    }
}

impl Traveller {
    /// It was held for so long.
    pub fn spend(&mut self, waited: Duration) {
        self.saved = self.saved.saturating_sub(waited);
    }

    /// A stream that was known as `before` has left in the same batch.
    pub fn with_savings_of(self, before: Option<Self>) -> Self {
        Self { saved: before.map_or(self.saved, |it| it.saved), ..self }
    }

    fn trip(&self, back: Instant) -> Duration {
        back.saturating_duration_since(self.left).min(TRIP_MAX)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Streams with trips of so many milliseconds begin at random times, and each is replaced by a new one after about
    /// 200 tokens. Gives the mean batch, and the largest share of its time for which any of those places waited.
    fn run(trips_ms: &[u32], wanted: usize) -> (f32, f32) {
        let (rng, began, mut company) =
            (&mut StdRng::seed_from_u64(1), Instant::now(), Company::default());
        let first = |at| ((began + MS * rng.random_range(0..trips_ms[at]), at), None);
        let mut coming =
            BTreeMap::<_, Option<Traveller>>::from_iter((0..trips_ms.len()).map(first));
        let (mut held, mut until) = (Vec::<(usize, Instant, Option<Traveller>)>::new(), None);
        let (mut waits, mut tokens, mut batches) = (vec![Duration::ZERO; trips_ms.len()], 0, 0);
        let end = began + 300 * MS * trips_ms[0];
        loop {
            let next = coming.first_key_value().map(|((at, _), _)| *at);
            let now = next.into_iter().chain(until).min().unwrap();
            if now > end {
                let longest = waits.into_iter().max().unwrap();
                return (tokens as f32 / batches as f32, longest.div_duration_f32(end - began));
            }
            let mut leaving = Vec::new();
            while let Some(entry) = coming.first_entry().filter(|it| it.key().0 == now) {
                let ((_, at), mut stream) = entry.remove_entry();
                stream.iter_mut().for_each(|it| company.handle_arrival(now, it, true));
                if stream.is_some() { &mut held } else { &mut leaving }.push((at, now, stream));
            }
            until = company.poll(now, wanted);
            if until.is_none() && !held.is_empty() {
                (tokens, batches) = (tokens + held.len(), batches + 1);
                leaving.append(&mut held);
            }
            let Some(new) =
                (!leaving.is_empty()).then(|| company.handle_departure(now, leaving.len()))
            else {
                continue;
            };
            let jitter = rng.random_range(0..3);
            for (at, came, mut stream) in leaving {
                waits[at] += now - came;
                stream.iter_mut().for_each(|it| it.spend(now - came));
                let (goes_on, back) =
                    (rng.random_ratio(199, 200), now + MS * (trips_ms[at] + jitter));
                let later = if goes_on { 0 } else { rng.random_range(0..trips_ms[at]) };
                coming
                    .insert((back + MS * later, at), goes_on.then(|| new.with_savings_of(stream)));
            }
        }
    }

    #[test]
    fn a_stream_that_is_alone_never_waits() {
        assert_eq!(run(&[400], 32), (1.0, 0.0));
    }

    #[test]
    fn streams_of_one_route_find_company_and_then_hardly_wait() {
        for (streams, least) in [(27, 6.0), (220, 32.0)] {
            let (batch, waited) = run(&vec![400; streams], 32);
            assert!(batch >= least && waited < 0.025, "{streams}: {batch}, {waited}");
        }
    }

    /// As when gateways in several regions share a pipeline.
    #[test]
    fn streams_that_cannot_stay_together_wait_no_more_than_their_share() {
        let (batch, waited) = run(&Vec::from_iter((0..220).map(|it| 400 + 30 * (it % 4))), 32);
        assert!(batch >= 11.0 && waited <= WAIT_SHARE + 0.005, "{batch}, {waited}");
    }
}
