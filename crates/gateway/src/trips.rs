//! What one attempt's round trips take, from which its generator decides how many rows to guess.
//!
//! Invariant: it learns from the sizes and times of steps alone, so it is the same for a canary.

use std::time::Duration;

use hearthmesh_protocol::GUESSES_MAX;

/// The quickest of fewer steps of one size may well have waited behind another's prompt.
const STEPS_TO_TRUST: u32 = 3;
/// The latest step's weight in the smoothed time.
const SMOOTHING: f32 = 0.125;
/// A route is busy while its steps take so many times the quickest of their size.
const BUSY_ABOVE: f32 = 1.5;
/// It is idle while they take no more than so many times that.
const IDLE_UP_TO: f32 = 1.2;
/// A step that follows another at once comes back as much later as the slowest machine takes. That is about this share
/// of what a trip spends off the links, or at least that share of the whole.
const FOLLOWING_SHARES: [f32; 2] = [0.25, 0.1];
/// A wait is held against at least this, since on a quick route a late wake-up would look like a queue.
const YARDSTICK_MIN: Duration = Duration::from_millis(50);
/// One step counts as at most this slow, so that a single stall does not make a route busy.
const SLOWNESS_MAX: f32 = 3.0;

/// What a token's step is expected to take.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Trip {
    /// There and back, with no guesses.
    pub time: Duration,
    /// The part of that which the links' delays take.
    pub on_links: Duration,
    /// What each guess adds.
    pub row_time: Duration,
    /// How much later a step of guesses would be back if it followed. None unless the route is idle.
    pub following: Option<Duration>,
    /// Some hop is not in `exact`.
    pub is_coarse: bool,
}

/// The steps that an attempt has made since its prompt.
#[derive(Default)]
pub(super) struct Trips {
    /// By the number of their guesses: how many there were, and the quickest.
    sizes: [(u32, Duration); GUESSES_MAX + 1],
    /// Of the prompt's steps, which serves until there is another.
    quickest_chunk: Option<Duration>,
    /// By how much steps have lately exceeded the quickest of their size, as a share of that.
    queueing: f32,
}

impl Trips {
    /// Notes what a step of the prompt `took`.
    pub fn handle_chunk(&mut self, took: Duration) {
        self.quickest_chunk = Some(self.quickest_chunk.map_or(took, |it| it.min(took)));
    }

    /// Notes what a token's step with so many `guesses` took.
    pub fn handle_step(&mut self, guesses: usize, took: Duration) {
        let (count, quickest) = &mut self.sizes[guesses];
        *quickest = if *count == 0 { took } else { took.min(*quickest) };
        *count += 1;
        let waited = (took - *quickest).div_duration_f32(YARDSTICK_MIN.max(*quickest));
        let slowness = (1.0 + waited).min(SLOWNESS_MAX);
        self.queueing += SMOOTHING * (slowness - 1.0 - self.queueing);
    }

    /// The next step, on a route whose links have these `delays` and whose uplinks together take
    /// `sending` for a row. None while the route is busy, since guesses would then hold others up.
    pub fn next(&self, delays: Duration, sending: Duration) -> Option<Trip> {
        let sizes = || (0..).zip(self.sizes).filter(|(_, (count, _))| *count > 0);
        let smallest = sizes().next().map(|(guesses, (_, quickest))| (guesses, quickest));
        let (fewest, time) = smallest.or(self.quickest_chunk.map(|it| (0, it)))?;
        let larger = sizes().skip(1).filter(|(_, (count, _))| *count >= STEPS_TO_TRUST);
        let slopes = larger.map(|(guesses, (_, it))| it.saturating_sub(time) / (guesses - fewest));
        let row_time = slopes.min().unwrap_or_default().max(sending);
        let (on_links, [of_machines, of_all]) = (delays.min(time), FOLLOWING_SHARES);
        let following = (1.0 + self.queueing <= IDLE_UP_TO)
            .then(|| (time - on_links).mul_f32(of_machines).max(time.mul_f32(of_all)));
        let trip = Trip { time, on_links, row_time, following, is_coarse: false };
        (1.0 + self.queueing <= BUSY_ABOVE).then_some(trip)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_few_milliseconds_of_jitter_make_no_quick_route_busy() {
        let mut trips = Trips::default();
        trips.handle_step(0, MS);
        (0..50).for_each(|_| trips.handle_step(0, 10 * MS));
        assert!(trips.next(MS, MS).is_some());
        (0..50).for_each(|_| trips.handle_step(0, 40 * MS));
        assert!(trips.next(MS, MS).is_none());
    }

    #[test]
    fn a_rows_time_is_measured_once_a_size_has_come_a_few_times() {
        let mut trips = Trips::default();
        trips.handle_step(0, 200 * MS);
        trips.handle_step(4, 280 * MS);
        assert_eq!(trips.next(160 * MS, 2 * MS).unwrap().row_time, 2 * MS);
        (0..2).for_each(|_| trips.handle_step(4, 240 * MS));
        let Trip { time, on_links, row_time, is_coarse, .. } =
            trips.next(160 * MS, 2 * MS).unwrap();
        assert_eq!((time, on_links, row_time, is_coarse), (200 * MS, 160 * MS, 10 * MS, false));
    }

    #[test]
    fn guesses_stop_following_a_step_before_its_route_is_too_busy_for_any() {
        let mut trips = Trips::default();
        let mut may_follow_after = |took_ms| {
            (0..20).for_each(|_| trips.handle_step(0, took_ms * MS));
            trips.next(MS, MS).unwrap().following.is_some()
        };
        assert_eq!([200, 260, 210].map(&mut may_follow_after), [true, false, true]);
    }

    #[test]
    fn a_route_is_busy_while_its_steps_queue_and_not_after_one_stall() {
        let mut trips = Trips::default();
        let mut is_busy_after = |steps, took_ms| {
            (0..steps).for_each(|_| trips.handle_step(0, took_ms * MS));
            trips.next(MS, MS).is_none()
        };
        assert!(!is_busy_after(5, 200) && !is_busy_after(1, 5_000));
        assert!(is_busy_after(8, 400));
        assert!(!is_busy_after(8, 210));
    }
}
