//! How a verifier stops: if it leads, it hands that over first, so that no gateway loses its lease.

use std::time::Duration;

use hearthmesh_host::Stop;
use hearthmesh_ledger::Ledger;
use tokio::time::sleep;

use crate::state_machine::StateMachine;

/// So long it passes gateways' calls on to its heir, while they look for the direct way.
const RELAY_FOR: Duration = Duration::from_secs(1);

/// Returns once the verifier has been asked to `stop`, and can exit.
pub async fn handed_over(stop: &Stop, ledger: &Ledger<StateMachine>) {
    stop.asked().await;
    if let Some(heir) = ledger.hand_over().await {
        tracing::info!(heir, "another verifier leads now");
        sleep(RELAY_FOR).await;
    }
}
