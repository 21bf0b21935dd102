//! How long to wait for a trip, learned as TCP learns its retransmission timeout (RFC 6298), but
//! for each size of request apart: time may go to arithmetic or to links, in any proportion.

use std::time::Duration;

/// Until any trip has come back; and the most that is added for a size that is new.
const UNKNOWN: Duration = Duration::from_secs(1);
/// Below this, a busy scheduler would look like a failure.
const SHORTEST: Duration = Duration::from_millis(30);
/// Taking a volunteer for gone is cheap: it costs a trip or two, and its pong undoes it.
const SHORTEST_FOR_PING: Duration = Duration::from_millis(25);
/// A hedge doubles the work of a pool that may only be busy. By now TCP has sent one lost packet
/// again, after 200 ms, and its next try is twice as far off.
const SHORTEST_FOR_HEDGE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct Estimate {
    mean_s: f32,
    deviation_s: f32,
}

/// One estimate for each power of two of rows.
#[derive(Default)]
pub(super) struct Patience([Option<Estimate>; u32::BITS as usize]);

/// What to wait for, counted from a trip's start.
#[derive(Clone, Copy)]
pub(super) struct Waits {
    /// Then its volunteers are pinged.
    pub(super) overdue: Duration,
    /// One that takes this long to answer is taken for gone.
    pub(super) ping: Duration,
    /// Then another trip starts, though all have answered.
    pub(super) hedge: Duration,
}

impl Waits {
    /// How long a late trip's volunteers have to say whether they passed it on.
    pub(super) fn trace(&self) -> Duration {
        SHORTEST_FOR_HEDGE.max(self.hedge / 2)
    }
}

impl Patience {
    pub(super) fn learn(&mut self, rows: u32, took: Duration) {
        let took_s = took.as_secs_f32();
        let first = Estimate { mean_s: took_s, deviation_s: took_s / 2.0 };
        let estimate = self.0[rows.ilog2() as usize].get_or_insert(first);
        estimate.deviation_s += ((took_s - estimate.mean_s).abs() - estimate.deviation_s) / 8.0;
        estimate.mean_s += (took_s - estimate.mean_s) / 16.0;
    }

    pub(super) fn waits(&self, rows: u32) -> Waits {
        let overdue = self.longest_usual(rows.ilog2() as usize).unwrap_or(UNKNOWN).max(SHORTEST);
        // A trip crosses nine links and a ping two, of which one volunteer's may be the slowest.
        let ping = (overdue / 2).max(SHORTEST_FOR_PING);
        Waits { overdue, ping, hedge: SHORTEST_FOR_HEDGE.max(2 * (overdue + ping)) }
    }

    /// A size that is new takes no longer than a larger one, nor more for each row than a smaller.
    fn longest_usual(&self, size: usize) -> Option<Duration> {
        let known = self.0.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?)));
        let (nearest, estimate) = known.min_by_key(|(at, _)| at.abs_diff(size))?;
        let usual = Duration::from_secs_f32(estimate.mean_s + 4.0 * estimate.deviation_s);
        Some((usual * (1 << size.saturating_sub(nearest))).min(usual + UNKNOWN))
    }
}
