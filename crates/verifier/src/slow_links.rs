//! A leader whose links are slow makes way for another. Its followers hear it often enough not to replace it, but it
//! hears them too late to renew leases. So gateways would go without, though a majority is well.

use std::{collections::VecDeque, time::Duration};

use hearthmesh_dispatch::MAJORITY_LEASE_MS;
use hearthmesh_ledger::Ledger;
use tokio::time::{Instant, sleep};

use crate::state_machine::StateMachine;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// So often within [`LATELY`] the majority has to answer late. A pause or an outage is only once.
const LATE_ANSWERS_MAX: usize = 3;
const LATELY: Duration = Duration::from_secs(10);
/// If all links are slow, no other leader does better.
const REST: Duration = Duration::from_secs(60);

/// For ever.
pub async fn keep_making_way(ledger: &Ledger<StateMachine>) -> ! {
    let (mut late_answers, mut age) = (VecDeque::<Instant>::new(), None);
    loop {
        sleep(LOOK_EVERY).await;
        let before = std::mem::replace(&mut age, ledger.majority_age());
        if let Some((before, now)) = before.zip(age)
            && now < before
            && before > Duration::from_millis(MAJORITY_LEASE_MS)
        {
            late_answers.push_back(Instant::now());
        }
        late_answers.retain(|it| it.elapsed() < LATELY);
        if late_answers.len() >= LATE_ANSWERS_MAX {
            late_answers.pop_front();
            if let Some(heir) = ledger.step_aside().await {
                tracing::warn!(
                    heir,
                    "the other verifiers answer this one late, so another leads now"
                );
                sleep(REST).await;
            }
        }
    }
}
