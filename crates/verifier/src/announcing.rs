//! Hands the ledger's pool file to the gateways. Once every verifier has moved, they have nobody to ask for it.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use hearthmesh_host::{Keyring, http::put};
use hearthmesh_ledger::{Ledger, Seat};
use tokio::{task::spawn_blocking, time::sleep};

use crate::StateMachine;

const TRY_EVERY: Duration = Duration::from_secs(3);

/// While this `seat` leads, offers each later edition to each gateway until that has taken it. Runs for ever.
pub async fn keep_announcing(keyring: &Keyring, ledger: &Ledger<StateMachine>, seat: Seat) -> ! {
    let mut told = BTreeSet::new();
    loop {
        sleep(TRY_EVERY).await;
        let pool = keyring.pool();
        let is_saved = keyring.register().pool.as_ref().is_some_and(|it| it.text == pool.text);
        if pool.edition == 1 || !is_saved || ledger.leader() != Some(seat) {
            continue;
        }
        let due = pool.gateways.iter().filter(|it| !told.contains(&(pool.edition, it.key)));
        let offers = due.map(|gateway| {
            let url = format!("{}/v1/pool.toml", gateway.url.trim_end_matches('/'));
            let (pool, key) = (pool.clone(), gateway.key);
            spawn_blocking(move || put(&url, pool.text.as_bytes()).map(|_| (pool.edition, key)))
        });
        let taken = join_all(offers).await;
        told.extend(taken.into_iter().flatten().flatten());
    }
}
