//! Who gets through the pool's relay. Real NATs are in the command line's tests.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hearthmesh_protocol::{Invitation, Pool, Register, Relay, Stage, Terms, message::Refusal};
use hearthmesh_transport::{RelayPass, RelayServer, Scope};
use tokio::time::timeout;

use super::*;

async fn behind(relay: &Relay, authority: &Identity, serial: u64) -> Node {
    Node::start(relayed(relay, authority, serial), MEMBER).await
}

fn relayed(relay: &Relay, authority: &Identity, serial: u64) -> Config {
    let terms = Terms { serial, stage: Stage::FIRST, index: None, formerly: None };
    let pass = RelayPass {
        relay: relay.clone(),
        invitation: Invitation::issue(authority, Default::default(), terms, u64::MAX),
    };
    Config { relay: Some(pass), ..quic() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_relay_serves_each_invitation_once_and_must_prove_its_key() {
    let (authority, identity) = (Identity::generate(), Identity::generate());
    let pool = Pool { issuer: authority.public_key(), ..Pool::default() };
    let door = move |it: &_, key| Register::default().admit(&pool, (it, Some(key)), 0).map(drop);
    let server = RelayServer::start(&identity, ([127, 0, 0, 1], 0).into(), Box::new(door));
    let server = server.await.unwrap();
    let relay = Relay::new(identity.public_key(), &server.address().to_string());

    let (a, b) = (behind(&relay, &authority, 1).await, behind(&relay, &authority, 2).await);
    timeout(LONG, b.endpoint.reachable()).await.unwrap();
    assert!(matches!(b.address(), Address::Quic { direct, .. } if direct.is_empty()));
    assert_eq!(a.dial(&b).await.call("ping".into(), LONG).await.unwrap(), "ping");
    assert!(server.carried_bytes() > 0);

    let impostor = Relay { key: authority.public_key(), ..relay.clone() };
    let outsiders = [
        behind(&relay, &Identity::generate(), 3).await,
        behind(&relay, &authority, 2).await,
        behind(&impostor, &authority, 4).await,
    ];
    let address = b.address();
    let dials = outsiders.iter().map(|node| Box::pin(node.endpoint.dial(b.key, &address)));
    let first = timeout(Duration::from_secs(4), futures::future::select_ok(dials)).await;
    assert!(!matches!(first, Ok(Ok(_))), "an outsider got through");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_relay_puts_out_one_whose_invitation_is_revoked_while_it_is_there() {
    static REVOKED: AtomicU64 = AtomicU64::new(0);
    let door = |it: &Invitation, _| {
        (it.terms.serial != REVOKED.load(Relaxed)).then_some(()).ok_or(Refusal::Revoked)
    };
    let key = Identity::generate();
    let server = RelayServer::start(&key, ([127, 0, 0, 1], 0).into(), Box::new(door));
    let server = server.await.unwrap();
    let relay = Relay::new(key.public_key(), &server.address().to_string());
    let (stays, goes) = (behind(&relay, &key, 1).await, behind(&relay, &key, 2).await);
    for node in [&stays, &goes] {
        timeout(LONG, node.endpoint.reachable()).await.unwrap();
    }
    REVOKED.store(2, Relaxed);
    server.review();

    let caller = behind(&relay, &key, 3).await;
    assert_eq!(caller.dial(&stays).await.call("ping".into(), LONG).await.unwrap(), "ping");
    assert!(caller.endpoint.dial(goes.key, &goes.address()).await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_volunteers_handshakes_through_the_relay_displace_no_others() {
    let key = Identity::generate();
    let server = RelayServer::start(&key, ([127, 0, 0, 1], 0).into(), Box::new(|_, _| Ok(())));
    let server = server.await.unwrap();
    let relay = Relay::new(key.public_key(), &server.address().to_string());
    let (honest, hostile) = (behind(&relay, &key, 1).await, behind(&relay, &key, 2).await);
    let victim =
        Node::start(Config { stranger_seats: 16, ..relayed(&relay, &key, 3) }, MEMBER).await;
    for node in [&honest, &hostile, &victim] {
        timeout(LONG, node.endpoint.reachable()).await.unwrap();
    }
    // A link has a seat until its first frame.
    let (link, address) = (honest.dial(&victim).await, victim.address());
    let _flood =
        futures::future::join_all((0..64).map(|_| hostile.endpoint.dial(victim.key, &address)))
            .await;
    assert_eq!(link.call("ping".into(), LONG).await.unwrap(), "ping");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_cannot_have_probes_sent_to_a_private_address() {
    let victim = Node::start(Config { scope: Scope::Public, ..quic() }, Admission::Refuse).await;
    let Address::Quic { direct, .. } = victim.address() else { unreachable!() };
    let printer = tokio::net::UdpSocket::bind("127.0.0.9:0").await.unwrap();
    let stranger = iroh::Endpoint::builder(iroh::endpoint::presets::Minimal).clear_ip_transports();
    let stranger =
        stranger.bind_addr("127.0.0.1:0").unwrap().external_addr(printer.local_addr().unwrap());
    let stranger = stranger.bind().await.unwrap();
    let at = iroh::EndpointAddr::new(iroh::PublicKey::from_bytes(&victim.key.0).unwrap());
    let name = format!("hearthmesh/v{}", hearthmesh_protocol::VERSIONS.end());
    let _held = stranger.connect(at.with_ip_addr(direct[0]), name.as_bytes()).await.unwrap();
    let probe = timeout(LONG, printer.recv_from(&mut [0; 2_000])).await;
    assert!(!probe.is_ok_and(|it| it.unwrap().1 == direct[0]), "a probe came");
}
