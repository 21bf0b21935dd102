//! Tells an overload from a burst, by how long requests have been late for their turns. No I/O.
//!
//! Refusing helps only where more comes than can be done. The last of a large burst are late too, but nothing
//! waits behind them.

use std::time::Duration;

use tokio::time::Instant;

/// A request that has waited longer for its turn is late.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Late requests that keep coming for so long are an overload.
const OVERLOAD_AFTER: Duration = Duration::from_secs(4);
/// It is over once none has been late for so long.
const OVER_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Overload {
    /// When the present run of late requests began, and when its latest had its turn.
    run: Option<(Instant, Instant)>,
}

impl Overload {
    /// A request that `came` then has its turn `now`. Gives whether it is late in an overload.
    pub fn handle_turn(&mut self, came: Instant, now: Instant) -> bool {
        if now - came <= WAIT_MAX {
            return false;
        }
        let run = self.run.filter(|(_, latest)| now - *latest < OVER_AFTER);
        let began = run.map_or(now, |(began, _)| began);
        self.run = Some((began, now));
        now - began >= OVERLOAD_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Serves requests that come at these times, in 1 ms each. Gives how many are refused, and the longest wait.
    fn serve(arrivals: impl Iterator<Item = Duration>) -> (usize, Duration) {
        let (zero, mut overload) = (Instant::now(), Overload::default());
        let (mut now, mut refused, mut longest) = (zero, 0, Duration::ZERO);
        for came in arrivals.map(|it| zero + it) {
            now = now.max(came);
            longest = longest.max(now - came);
            match overload.handle_turn(came, now) {
                true => refused += 1,
                false => now += MS,
            }
        }
        (refused, longest)
    }

    #[test]
    fn bursts_that_take_seconds_are_served_whole() {
        let bursts = (0..5).flat_map(|burst| [burst * 6_000 * MS; 5_000]);
        assert_eq!(serve(bursts), (0, 4_999 * MS));
    }

    #[test]
    fn a_lasting_overload_is_refused_its_excess_and_waits_stay_short() {
        let (refused, longest) = serve((0..120_000).map(|number| number * MS / 2));
        assert!((55_000..60_000).contains(&refused) && longest < 5_000 * MS);
    }
}
