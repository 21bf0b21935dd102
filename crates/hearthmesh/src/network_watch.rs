//! Notices that a volunteer's sockets no longer fit its network, as after a new lease or a change from Wi-Fi to cable.

use std::{
    collections::HashSet,
    net::{IpAddr, SocketAddr, UdpSocket},
    time::Duration,
};

use futures::future::join_all;
use hearthmesh_protocol::{Pool, Relay};
use hearthmesh_transport::local_ip_towards;
use tokio::{net::lookup_host, time::sleep};

pub const LOOK_EVERY: Duration = Duration::from_secs(5);

/// The `host:port` that says through which interface `pool` is reached.
pub fn way_to(pool: &Pool) -> &str {
    pool.relay.as_ref().map_or_else(|| &pool.gateways[0].address, |relay| &relay.address)
}

/// Whether this machine no longer has the `address`.
pub fn is_lost(address: IpAddr) -> bool {
    UdpSocket::bind((address, 0)).is_err()
}

/// Says what has changed, once something has. Its sockets are `bound` to that address, unless its owner chose one.
/// Gateways and auditors are looked up at each dial, and a network that is only down is waited for.
pub async fn until_changed(pool: &Pool, bound: Option<IpAddr>) -> String {
    let look_up =
        async |address| Some(HashSet::<SocketAddr>::from_iter(lookup_host(address).await.ok()?));
    let relays = || join_all(pool.relay.iter().flat_map(Relay::addresses).map(look_up));
    let relays_at_first = relays().await;
    loop {
        sleep(LOOK_EVERY).await;
        if let Some((bound, now)) = bound.zip(local_ip_towards(way_to(pool)).await.ok())
            && now != bound
        {
            return format!("This machine's address has changed to {now}");
        }
        let mut pairs = relays_at_first.iter().zip(relays().await);
        if pairs
            .any(|(first, now)| first.as_ref().zip(now).is_some_and(|it| it.0.is_disjoint(&it.1)))
        {
            return "The pool's relay has a new address".into();
        }
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::Identity;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_sockets_on_an_address_that_no_longer_leads_to_the_pool_are_given_up() {
        let relay = Relay::new(Identity::generate().public_key(), "127.0.0.1:7400");
        let pool = Pool { relay: Some(relay), ..Pool::default() };
        for (bound, has_changed) in
            [(None, false), (Some([127, 0, 0, 1]), false), (Some([127, 0, 0, 9]), true)]
        {
            let change =
                timeout(10 * LOOK_EVERY, until_changed(&pool, bound.map(IpAddr::from))).await;
            assert_eq!(change.is_ok(), has_changed);
        }
    }
}
