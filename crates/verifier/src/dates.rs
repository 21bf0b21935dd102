//! The date by which invitations and tokens expire: the median of the verifiers' dates.
//!
//! Invariant: while all are heard, no minority of wrong clocks moves it outside the right ones. With an even
//! number it is the later of the middle two, since to refuse a newcomer can be undone.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use hearthmesh_host::date_ms;
use hearthmesh_ledger::Seat;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout_at},
};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// Once a majority's dates are known, the rest hold a newcomer up for no longer.
const GRACE: Duration = Duration::from_millis(300);

/// What one verifier has heard of the others' clocks.
pub struct Dates(Mutex<Heard>);

struct Heard {
    asked_at: Option<Instant>,
    /// By seat, each with when it was heard. It is taken to have run on since.
    dates_ms: Vec<Option<(u64, Instant)>>,
}

impl Dates {
    pub fn new(verifiers: usize) -> Self {
        Self(Mutex::new(Heard { asked_at: None, dates_ms: vec![None; verifiers] }))
    }

    /// None unless the verifier at `seat` has heard the dates of a majority. `date_of` asks another.
    pub async fn median_ms<F: Future<Output = Option<u64>>>(
        &self,
        seat: Seat,
        date_of: impl Fn(Seat) -> F,
    ) -> Option<u64> {
        let heard = &mut *self.0.lock().await;
        heard.dates_ms[seat] = Some((date_ms(), Instant::now()));
        if heard.asked_at.is_none_or(|at| at.elapsed() > ASK_EVERY) || heard.median_ms().is_none() {
            let ask = async |other| (other, date_of(other).await);
            let others = (0..heard.dates_ms.len()).filter(|other| *other != seat);
            let (mut replies, began) =
                (FuturesUnordered::from_iter(others.map(ask)), Instant::now());
            loop {
                let next = match heard.median_ms() {
                    Some(_) => timeout_at(began + GRACE, replies.next()).await.unwrap_or(None),
                    None => replies.next().await,
                };
                let Some((other, reply)) = next else { break };
                if let Some(date_ms) = reply {
                    heard.dates_ms[other] = Some((date_ms, Instant::now()));
                }
            }
            heard.asked_at = Some(Instant::now());
        }
        heard.median_ms()
    }
}

impl Heard {
    fn median_ms(&self) -> Option<u64> {
        let now = |(ms, at): &(u64, Instant)| ms.saturating_add(at.elapsed().as_millis() as u64);
        let mut dates_ms = Vec::from_iter(self.dates_ms.iter().flatten().map(now));
        dates_ms.sort_unstable();
        (dates_ms.len() > self.dates_ms.len() / 2).then(|| dates_ms[dates_ms.len() / 2])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_minority_sets_the_date_and_what_was_heard_runs_on() {
        let heard = |dates_ms: &[Option<u64>]| Heard {
            asked_at: None,
            dates_ms: dates_ms.iter().map(|it| it.map(|ms| (ms, Instant::now()))).collect(),
        };
        let two_wrong = heard(&[Some(0), Some(501), Some(u64::MAX), Some(500), Some(502)]);
        assert_eq!(two_wrong.median_ms(), Some(501));
        assert_eq!(heard(&[Some(0), None, Some(500)]).median_ms(), Some(500));
        assert_eq!(heard(&[Some(500), None, None]).median_ms(), None);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(two_wrong.median_ms(), Some(1_501));
    }
}
