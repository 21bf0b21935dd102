//! Catches up on editions of the pool file, and gives up one that the ledger will never take. With another seat in it, a
//! gateway would get no roster.

use std::{sync::Arc, time::Duration};

use axum::http::StatusCode;
use hearthmesh_host::{Keyring, ask_for_edition, operator::Role};
use hearthmesh_protocol::{Peer, PublicKey, SignedPool};
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use crate::core::Gateway;

const SAVED_POOL: &str = "/v1/saved-pool";
/// In an outage only gateways answer, and one of those is the asker.
const ASKED_OF_A_ROLE: usize = 3;
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Asks a verifier for the ledger's file whenever no roster shows that this gateway's own will do, for ever.
pub(crate) async fn keep_to_the_ledgers(gateway: Arc<Gateway>, keyring: Arc<Keyring>) {
    loop {
        sleep(LOOK_EVERY).await;
        if !gateway.has_lease() {
            // It may have been away while the verifiers got new keys or addresses.
            let pool = keyring.pool();
            let some_of = |nodes: &[Peer]| {
                Vec::from_iter(
                    nodes
                        .choose_multiple(&mut rand::rng(), ASKED_OF_A_ROLE)
                        .map(|it| it.url.clone()),
                )
            };
            let urls = [some_of(&pool.verifiers), some_of(&pool.gateways)].concat();
            _ = timeout(LOOK_EVERY, ask_for_edition(&keyring, urls)).await;
        }
        let own = keyring.pool();
        let will_do = |saved: &SignedPool| saved.text == own.text || own.succeeds(saved);
        if !keyring.register().pool.as_ref().is_some_and(will_do)
            && let Some(saved) = read_saved(&gateway).await
        {
            keyring.adopt_saved(&saved);
            keyring.yield_to(&saved);
        }
    }
}

/// Takes the ledger's file, if that is later. False if the ledger cannot be read, or has replaced the gateway's own `key`.
pub(crate) async fn catch_up(gateway: &Gateway, keyring: &Keyring, key: PublicKey) -> bool {
    let Ok(page) = gateway.ledger.read(SAVED_POOL.into()).await else { return false };
    // A new ledger has saved none.
    let is_answer = page.status == StatusCode::OK || page.status == StatusCode::NOT_FOUND;
    parse(page.body).inspect(|saved| keyring.adopt_saved(saved));
    is_answer && keyring.seat(Role::Gateway, key).is_some()
}

async fn read_saved(gateway: &Gateway) -> Option<SignedPool> {
    parse(gateway.ledger.read(SAVED_POOL.into()).await.ok()?.body)
}

fn parse(body: impl Into<Vec<u8>>) -> Option<SignedPool> {
    String::from_utf8(body.into()).ok()?.try_into().ok()
}
