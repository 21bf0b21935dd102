//! How long to wait for a step, learned as TCP learns its retransmission timeout (RFC 6298), but
//! for each size of request apart: time may go to arithmetic or to links, in any proportion.
//!
//! Invariant: a pool that is merely slow is waited for. Attempts that were given up teach nothing about
//! their size, since any one volunteer could have held them back. But they count toward the median
//! of all attempts, or a pool that slowed down at once would have every attempt given up, for ever. One that
//! was overtaken counts for little, or a volunteer could save such attempts up and hand them in together.

use std::time::Duration;

use hearthmesh_protocol::STEP_ROWS_MAX;

/// Until any attempt has come back; and the most that is added for a size that is new. A large model
/// has more: see [`TimeoutEstimator::new`].
const UNKNOWN: Duration = Duration::from_secs(1);
/// Below this, a busy scheduler would look like a failure.
const SHORTEST: Duration = Duration::from_millis(30);
/// Taking a volunteer for gone is cheap: it costs an attempt or two, and its pong undoes it.
const SHORTEST_FOR_PING: Duration = Duration::from_millis(25);
/// A hedge doubles the work of a pool that may only be busy. By now TCP has sent one lost packet
/// again, after 200 ms, and its next try is twice as far off.
const SHORTEST_FOR_HEDGE: Duration = Duration::from_millis(250);
/// The same three for a session of many steps, where a wrong guess costs a replay of all its rows,
/// and a token may well wait behind a chunk of another's prompt at each stage. A volunteer that is
/// paused is still replaced within 2 s.
const SHORTEST_IN_SESSION: [Duration; 3] =
    [Duration::from_millis(400), Duration::from_millis(800), Duration::from_secs(3)];
/// A session's step is overdue no sooner than this, however quick those of its size have been.
const OVERDUE_IN_MEDIANS: f32 = 1.25;
/// Each attempt moves the median by this factor: a hundredfold in 50 attempts.
const MEDIAN_STEP: f32 = 1.1;
/// An attempt counts as at most this many times as slow as a later one that is back already.
const SLOWER_THAN_OVERTAKER_MAX: u32 = 4;
/// And as at most this many times the lower quartile of its size. Otherwise a volunteer that kept just
/// inside each wait would lengthen the next, until nothing that it did was late.
const SLOWER_THAN_QUARTILE_MAX: f32 = 3.0;
/// A session's step is slow if it takes this many times the lower quartile of its size, and is overdue
/// in any pool. A volunteer can raise the mean by itself, but not that quartile.
const SLOW_IN_QUARTILES: u32 = 4;
/// Less is borne where a quicker volunteer is known. Otherwise a slow one keeps as many streams as just stay.
const LAGGING_IN_QUARTILES: f32 = 1.5;
/// A step is suspicious if it takes so many times the quickest of its size, which no volunteer can raise.
const SLOW_IN_QUICKEST: u32 = 4;
/// But not before this: the stand-in's, and a session's.
const SHORTEST_FOR_PROBE: [Duration; 2] = [Duration::from_millis(500), SHORTEST_IN_SESSION[2]];
/// A request is given up after this, or after several tries if even its quickest attempts take seconds.
/// With its wait in line, that is still before the 30 s after which many clients stop listening.
pub(crate) const DEADLINE: Duration = Duration::from_millis(crate::limits::STEP_WAIT_MAX_MS);
const DEADLINE_IN_ATTEMPTS: u32 = 24;
/// A model is large if a slow pipeline takes longer than this for a whole chunk.
const LARGE: Duration = Duration::from_secs(5);
/// There a step may wait for so many chunks of others' prompts before it is late, and before it is lost.
const CHUNKS_AHEAD: [u32; 2] = [2, 8];

/// How a session's input is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Steps {
    /// All at once, for one output.
    One,
    /// The prompt in chunks, and then a row for each token.
    Many,
}

#[derive(Clone, Copy, Debug)]
struct Estimate {
    mean_s: f32,
    deviation_s: f32,
    quickest: Duration,
    /// About a quarter of the steps are quicker.
    quartile_s: f32,
}

#[derive(Debug, Default)]
pub(crate) struct TimeoutEstimator {
    /// One for each power of two of rows.
    estimates: [Option<Estimate>; u32::BITS as usize],
    /// Of the latest attempts that came back, waited for or not.
    median: Duration,
    /// Of those, the last to be sent: when, and how long it took.
    newest: (u64, Duration),
    /// Zero, unless the model is large.
    slow_row_time: Duration,
}

/// What to wait for, counted from an attempt's start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Waits {
    /// Then its volunteers are pinged.
    pub(crate) overdue: Duration,
    /// One that takes this long to answer is taken for gone.
    pub(crate) ping: Duration,
    /// Then another attempt starts, though all have answered.
    pub(crate) hedge: Duration,
    /// Then it may be traced and hedged at once, though the whole pool seems to be that slow.
    pub(crate) suspicious: Duration,
    /// Beyond this, a session's step adds to its attempt's lag.
    pub(crate) slow: Duration,
    /// The same for a token, if somebody on its route is seen to be slower than another of its stage.
    pub(crate) lagging: Duration,
    /// Then the request fails. An overload does not put this off.
    pub(crate) deadline: Duration,
    /// The least in which an answer can be expected from everybody on its route.
    farthest: Duration,
}

impl Waits {
    /// For a step that is known to spend so long on uplinks.
    pub(crate) fn longer_by(self, allowance: Duration) -> Self {
        Self {
            overdue: self.overdue + allowance,
            hedge: self.hedge + allowance,
            suspicious: self.suspicious + allowance,
            slow: self.slow + allowance,
            ..self
        }
    }

    /// For a route on which somebody's pongs take `round_trip`. What is learnt from nearer ones would have all its
    /// attempts given up, and those teach nothing. It can hold its pongs back, so that puts off no probe.
    pub(crate) fn as_far_as(self, round_trip: Duration) -> Self {
        let farthest = self.suspicious.min(2 * round_trip);
        Self { hedge: self.hedge.max(farthest), farthest, ..self }
    }

    /// How long a late attempt's volunteers have to say whether they passed it on.
    pub(crate) fn trace(&self) -> Duration {
        SHORTEST_FOR_HEDGE.max(self.hedge / 2).max(self.farthest)
    }
}

impl TimeoutEstimator {
    /// On a large model, a size that is new may take `slow_row_time` for each row.
    pub(crate) fn new(slow_row_time: Duration) -> Self {
        let slow_row_time = Some(slow_row_time).filter(|it| *it * STEP_ROWS_MAX > LARGE);
        Self { slow_row_time: slow_row_time.unwrap_or_default(), ..Self::default() }
    }

    /// Any attempt has come back.
    pub(crate) fn note_return(&mut self, sent_ms: u64, took: Duration) {
        if sent_ms >= self.newest.0 {
            self.newest = (sent_ms, took);
        }
        let took = took.min(SLOWER_THAN_OVERTAKER_MAX * self.newest.1);
        let step = if took > self.median { MEDIAN_STEP } else { MEDIAN_STEP.recip() };
        self.median = self.median.mul_f32(step).max(SHORTEST / 4);
    }

    /// An attempt that was waited for has come back in good order.
    pub(crate) fn learn(&mut self, rows: u32, steps: Steps, took: Duration) {
        let took_s = took.as_secs_f32();
        let first = Estimate {
            mean_s: took_s,
            deviation_s: took_s / 2.0,
            quickest: took,
            quartile_s: took_s,
        };
        let estimate = self.estimates[rows.ilog2() as usize].get_or_insert(first);
        let step =
            if took_s > estimate.quartile_s { MEDIAN_STEP.cbrt() } else { MEDIAN_STEP.recip() };
        estimate.quartile_s = (estimate.quartile_s * step).max(SHORTEST.as_secs_f32() / 4.0);
        // A session's steps queue behind whole prompts, and its timeout has to follow that at once.
        let least_s = if steps == Steps::Many { SHORTEST_IN_SESSION[2].as_secs_f32() } else { 0.0 };
        let took_s = took_s.min(least_s.max(SLOWER_THAN_QUARTILE_MAX * estimate.quartile_s));
        estimate.deviation_s += ((took_s - estimate.mean_s).abs() - estimate.deviation_s) / 8.0;
        estimate.mean_s += (took_s - estimate.mean_s) / 16.0;
        estimate.quickest = estimate.quickest.min(took);
    }

    pub(crate) fn waits(&self, rows: u32, steps: Steps) -> Waits {
        let [least_overdue, least_ping, least_hedge] = match steps {
            Steps::One => [SHORTEST, SHORTEST_FOR_PING, SHORTEST_FOR_HEDGE],
            Steps::Many => SHORTEST_IN_SESSION,
        };
        let longest_usual =
            |it: Estimate| Duration::from_secs_f32(it.mean_s + 4.0 * it.deviation_s);
        let unusual = self.time_for(rows, longest_usual).max(least_overdue);
        let overdue = unusual.max(2 * self.median);
        // An attempt crosses nine links and a ping two, of which one volunteer's may be the slowest.
        let ping = (overdue / 2).max(least_ping);
        let hedge = least_hedge.max(2 * (overdue + ping));
        // Pings cost little, and a session's are waited for long enough to move no stream that is only late.
        let overdue = match steps {
            Steps::One => overdue,
            Steps::Many => unusual.max(self.median.mul_f32(OVERDUE_IN_MEDIANS)),
        };
        let deadline = DEADLINE.max(DEADLINE_IN_ATTEMPTS * self.time_for(rows, |it| it.quickest));
        let chunk =
            self.time_for(STEP_ROWS_MAX, longest_usual).min(self.slow_row_time * STEP_ROWS_MAX);
        let [late, lost] = CHUNKS_AHEAD.map(|chunks| chunks * chunk);
        let slow = least_overdue.max(SLOW_IN_QUARTILES * self.usual(rows)) + late;
        let lagging = least_overdue.max(self.usual(rows).mul_f32(LAGGING_IN_QUARTILES)) + late;
        let suspicious = SLOW_IN_QUICKEST * self.time_for(rows, |it| it.quickest);
        let suspicious =
            suspicious.max(SHORTEST_FOR_PROBE[usize::from(steps == Steps::Many)]) + late;
        let (hedge, deadline) = (hedge + late, deadline + lost);
        Waits {
            overdue,
            ping,
            hedge,
            suspicious,
            slow,
            lagging,
            deadline,
            farthest: Duration::ZERO,
        }
    }

    /// The lag for which a session leaves its route: a late step's time, and that of a replay of so many
    /// `rows` and `tokens`.
    pub(crate) fn lag_max(&self, rows: u32, tokens: u32) -> Duration {
        let chunks = self.usual(rows.min(STEP_ROWS_MAX)) * rows.div_ceil(STEP_ROWS_MAX);
        SHORTEST_IN_SESSION[2] + chunks + self.usual(1) * tokens
    }

    /// What a step of so many `rows` takes when it waits for nothing.
    pub(crate) fn usual(&self, rows: u32) -> Duration {
        self.time_for(rows, |it| Duration::from_secs_f32(it.quartile_s))
    }

    /// A size that is new takes no longer than a larger one, nor more for each row than a smaller.
    fn time_for(&self, rows: u32, time: impl Fn(Estimate) -> Duration) -> Duration {
        let (size, unknown) = (rows.ilog2() as usize, UNKNOWN.max(self.slow_row_time * rows));
        let known = self.estimates.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?)));
        let own = self.estimates[size].map(|it| (size, it));
        own.or_else(|| known.min_by_key(|(at, _)| at.abs_diff(size))).map_or(
            unknown,
            |(nearest, estimate)| {
                (time(estimate) * (1 << size.saturating_sub(nearest))).min(time(estimate) + unknown)
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: Duration = Duration::from_millis(5);
    const SLOW: Duration = Duration::from_secs(8);

    fn used_to_quick_attempts() -> TimeoutEstimator {
        let mut timeouts = TimeoutEstimator::default();
        for sent_ms in 0..100 {
            timeouts.note_return(sent_ms, QUICK);
            timeouts.learn(1, Steps::One, QUICK);
        }
        timeouts
    }

    #[test]
    fn a_pool_that_slows_down_at_once_is_soon_waited_for_but_the_deadline_stays() {
        let mut timeouts = used_to_quick_attempts();
        (100..200).for_each(|sent_ms| timeouts.note_return(sent_ms, SLOW));
        assert!(timeouts.waits(1, Steps::One).overdue > SLOW);
        (0..100).for_each(|_| timeouts.learn(1, Steps::One, SLOW));
        assert_eq!(timeouts.waits(1, Steps::One).deadline, DEADLINE);
    }

    #[test]
    fn holding_back_a_third_of_all_attempts_lengthens_no_timeout() {
        let mut timeouts = used_to_quick_attempts();
        for (took, sent_ms) in [SLOW, QUICK, QUICK].repeat(1_000).into_iter().zip(100..) {
            timeouts.note_return(sent_ms, took);
            assert_eq!(timeouts.waits(1, Steps::One).hedge, SHORTEST_FOR_HEDGE);
        }
    }

    #[test]
    fn nor_does_keeping_a_tenth_of_them_just_inside_each_wait() {
        let mut timeouts = used_to_quick_attempts();
        for attempt in 0..10_000 {
            let hedge = timeouts.waits(1, Steps::One).hedge;
            assert_eq!(hedge, SHORTEST_FOR_HEDGE);
            timeouts.learn(1, Steps::One, if attempt % 10 == 0 { hedge - QUICK } else { QUICK });
        }
    }

    #[test]
    fn nor_does_saving_attempts_up_and_handing_them_in_together() {
        let mut timeouts = used_to_quick_attempts();
        (0..99).for_each(|sent_ms| timeouts.note_return(sent_ms, SLOW));
        assert_eq!(timeouts.waits(1, Steps::One).hedge, SHORTEST_FOR_HEDGE);
    }

    #[test]
    fn a_pool_that_has_slowed_down_is_waited_for_though_its_attempts_overtake_each_other() {
        let mut timeouts = used_to_quick_attempts();
        for turn in 1..100 {
            timeouts.note_return(100 * turn + 50, SLOW / 3);
            (0..2).for_each(|step| timeouts.note_return(100 * turn + step, SLOW));
        }
        assert!(timeouts.waits(1, Steps::One).overdue > SLOW);
    }

    #[test]
    fn a_large_model_s_first_chunk_is_waited_for_and_so_is_a_token_behind_it() {
        let (row, token) = (Duration::from_secs(2), Duration::from_secs(1));
        let mut timeouts = TimeoutEstimator::new(row);
        (0..100).for_each(|_| timeouts.learn(1, Steps::Many, token));
        assert!([1, 128].iter().all(|rows| timeouts.waits(*rows, Steps::Many).hedge > 128 * token));
        // Its volunteers turn out to have GPUs.
        (0..200).for_each(|turn| timeouts.learn([1, 128][turn % 2], Steps::Many, QUICK));
        assert!(timeouts.waits(1, Steps::Many).hedge < 4 * token);
    }

    #[test]
    fn a_session_asks_soon_after_a_steady_trip_but_hedges_no_sooner_for_that() {
        let mut timeouts = TimeoutEstimator::default();
        for turn in 0..500 {
            let took = Duration::from_millis(420 + turn * 7 % 60);
            timeouts.note_return(turn, took);
            timeouts.learn(1, Steps::Many, took);
        }
        let Waits { overdue, hedge, .. } = timeouts.waits(1, Steps::Many);
        assert!((500..650).contains(&overdue.as_millis()), "{overdue:?}");
        assert!(hedge >= Duration::from_millis(3_200), "{hedge:?}");
    }

    #[test]
    fn a_slow_model_has_time_for_several_attempts() {
        let mut timeouts = TimeoutEstimator::default();
        (0..100).for_each(|_| timeouts.learn(1, Steps::One, SLOW));
        assert!(timeouts.waits(1, Steps::One).deadline > 4 * timeouts.waits(1, Steps::One).hedge);
    }
}
