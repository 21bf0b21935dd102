//! Strangers and volunteers who speak the relay's protocol by hand.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{SinkExt, StreamExt, future::join_all, stream};
use hearthmesh_protocol::{Identity, Invitation, Relay, Stage, Terms, message::Refusal};
use iroh::SecretKey;
use iroh_relay::{MAX_PACKET_SIZE, quic::QuicClient};
use rustls::{ClientConfig, crypto::aws_lc_rs};
use tokio::{
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use super::RelayServer;
use crate::keys;

const LONG: Duration = Duration::from_secs(60);
const CHALLENGE: &str = "iroh-relay handshake v1 challenge signature";

type Socket = WebSocketStream<TlsStream<TcpStream>>;

/// A relay, and the serial of the one invitation that it refuses.
async fn start() -> (RelayServer, Relay, Arc<AtomicU64>) {
    let (identity, revoked) = (Identity::generate(), Arc::new(AtomicU64::new(0)));
    let serial = revoked.clone();
    let door = move |it: &Invitation, _| {
        (it.terms.serial != serial.load(Relaxed)).then_some(()).ok_or(Refusal::Revoked)
    };
    let server = RelayServer::start(&identity, ([127, 0, 0, 1], 0).into(), Box::new(door));
    let server = server.await.unwrap();
    let relay = Relay::new(identity.public_key(), &server.address().to_string());
    (server, relay, revoked)
}

fn tls(relay: &Relay) -> ClientConfig {
    let tls = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().dangerous();
    tls.with_custom_certificate_verifier(keys::only(keys::PinnedKey::new(Some(relay.key))))
        .with_no_client_auth()
}

/// As far as anybody gets.
async fn knock(relay: &Relay, token: &str) -> Socket {
    let (address, socket) = (relay.address.parse::<SocketAddr>().unwrap(), TcpSocket::new_v4());
    let socket = socket.and_then(|it| it.set_recv_buffer_size(64 << 10).map(|()| it)).unwrap();
    let socket = socket.connect(address).await.unwrap();
    let socket = TlsConnector::from(Arc::new(tls(relay))).connect(address.ip().into(), socket);
    let mut client = ClientBuilder::new().uri("wss://relay/relay").unwrap();
    let bearer = format!("Bearer {token}");
    for (name, value) in [("sec-websocket-protocol", "iroh-relay-v2"), ("authorization", &bearer)] {
        client = client.add_header(name.parse().unwrap(), value.parse().unwrap()).unwrap();
    }
    client.connect_on(socket.await.unwrap()).await.unwrap().0
}

/// None if the relay refuses.
async fn enter_with(relay: &Relay, key: &SecretKey, invitation: &str) -> Option<Socket> {
    let holder = hearthmesh_protocol::PublicKey(*key.public().as_bytes());
    let word = invitation.parse().map_or(invitation.into(), |it: Invitation| it.conceal(holder));
    let mut socket = knock(relay, &word).await;
    let challenge = next(&mut socket).await?;
    let signed = blake3::derive_key(CHALLENGE, &challenge[1..]);
    let proof = [&[1][..], key.public().as_bytes(), &[64], &key.sign(&signed).to_bytes()].concat();
    socket.send(Message::binary(proof)).await.ok()?;
    (next(&mut socket).await?[0] == 2).then_some(socket)
}

fn invitation(serial: u64) -> String {
    let terms = Terms { serial, stage: Stage::FIRST, index: None, formerly: None };
    Invitation::issue(&Identity::generate(), Default::default(), terms, u64::MAX).to_string()
}

/// The relay knows it by the time that this returns.
async fn enter(relay: &Relay, serial: u64) -> Socket {
    let mut socket = enter_with(relay, &key_of(serial), &invitation(serial)).await.unwrap();
    ping(&mut socket).await;
    socket
}

/// Returns once the relay has read all that was sent before.
async fn ping(socket: &mut Socket) {
    socket.send(Message::binary(vec![9; 9])).await.unwrap();
    while next(socket).await.unwrap()[0] != 10 {}
}

fn key_of(serial: u64) -> SecretKey {
    SecretKey::from_bytes(&[serial as u8; 32])
}

fn packet(serial: u64, bytes: &[u8]) -> Message {
    Message::binary([&[4][..], key_of(serial).public().as_bytes(), &[0], bytes].concat())
}

async fn next(socket: &mut Socket) -> Option<Bytes> {
    let message = timeout(LONG, socket.next()).await.expect("the relay keeps it waiting")?.ok()?;
    message.is_binary().then(|| message.into_payload().into())
}

async fn is_put_out(mut socket: Socket) -> bool {
    let end = async { while next(&mut socket).await.is_some() {} };
    timeout(Duration::from_secs(15), end).await.is_ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_odd_packet_does_not_reach_its_receiver_or_put_it_out() {
    let (_server, relay, _) = start().await;
    let (mut victim, mut honest) = (enter(&relay, 1).await, enter(&relay, 2).await);
    let crumbs = [&[5][..], key_of(1).public().as_bytes(), &[0, 0, 1], &[0; 60_000]].concat();
    for odd in [packet(1, &[]), packet(1, &[0; MAX_PACKET_SIZE - 33]), Message::binary(crumbs)] {
        let mut hostile = enter(&relay, 3).await;
        // It is either answered or put out, and that may be before it has sent all.
        _ = hostile.send(odd).await;
        _ = hostile.send(Message::binary(vec![9; 9])).await;
        next(&mut hostile).await;
        honest.send(packet(1, b"after")).await.unwrap();
        let heard = next(&mut victim).await.expect("the receiver was put out");
        assert_eq!(heard, [&[6][..], key_of(2).public().as_bytes(), b"\0after"].concat());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_at_a_slow_receiver_loses_only_its_own_packets_and_is_overtaken() {
    let (_server, relay, _) = start().await;
    let (mut victim, mut honest) = (enter(&relay, 1).await, enter(&relay, 2).await);
    let (mut hostile, junk) = (enter(&relay, 3).await, packet(1, &[0; 60_000]));
    for _ in 0..1_000 {
        hostile.send(junk.clone()).await.unwrap();
    }
    ping(&mut hostile).await;
    for _ in 0..100 {
        honest.send(packet(1, &[1; 1_200])).await.unwrap();
    }
    ping(&mut honest).await;
    sleep(Duration::from_secs(3)).await;
    let (mut wanted, mut junk) = (100, 0);
    while wanted > 0 {
        match next(&mut victim).await.expect("the receiver was put out").last() {
            Some(1) => wanted -= 1,
            _ => junk += 1,
        }
        assert!(junk < 100, "{wanted} packets are lost, or behind the flood");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_packets_are_passed_on_no_faster_than_a_volunteer_can_read_them() {
    let (_server, relay, _) = start().await;
    let (mut hostile, began) = (enter(&relay, 3).await, Instant::now());
    let sixteen = [&[5][..], key_of(1).public().as_bytes(), &[0, 0, 1], &[0; 16]].concat();
    let mut flood = stream::repeat(Message::binary(sixteen)).take(2_500).map(Ok);
    hostile.send_all(&mut flood).await.unwrap();
    ping(&mut hostile).await;
    assert!(began.elapsed() > Duration::from_millis(1_900));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_giant_packet_counts_as_all_that_would_fit_in_it() {
    let (_server, relay, _) = start().await;
    let (mut hostile, began) = (enter(&relay, 3).await, Instant::now());
    let mut flood = stream::repeat(packet(1, &[0; 60_000])).take(1_000).map(Ok);
    hostile.send_all(&mut flood).await.unwrap();
    ping(&mut hostile).await;
    assert!(began.elapsed() > Duration::from_millis(1_900), "{:?}", began.elapsed());
}

/// In virtual time, so that only the relay's own waits count. No timer is set but those.
#[tokio::test]
async fn answers_to_a_flood_cost_a_volunteer_nothing_of_its_rate() {
    const FRAMES: usize = 250;
    let (_server, relay, _) = start().await;
    let (mut victim, mut hostile) = (enter(&relay, 1).await, enter(&relay, 3).await);
    let sixteen = |to| {
        let frame = [&[5][..], key_of(to).public().as_bytes(), &[0, 0, 1], &[0; 16]].concat();
        stream::repeat(Message::binary(frame)).take(FRAMES).map(Ok)
    };
    hostile.send_all(&mut sixteen(1)).await.unwrap();
    for _ in 0..FRAMES {
        next(&mut victim).await.unwrap();
    }
    tokio::time::pause();
    let mut took = Vec::new();
    for _ in 0..2 {
        let began = tokio::time::Instant::now();
        victim.send_all(&mut sixteen(4)).await.unwrap();
        victim.send(packet(3, b"done")).await.unwrap();
        hostile.next().await.unwrap().unwrap();
        took.push(began.elapsed().as_millis());
    }
    assert!(took[0] < 50 && took[1] > 150, "only as many are free as it was sent: {took:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_connection_does_not_hide_the_first_from_a_revocation() {
    let (server, relay, revoked) = start().await;
    let first = enter(&relay, 1).await;
    drop(enter(&relay, 1).await);
    sleep(Duration::from_millis(300)).await;
    revoked.store(1, Relaxed);
    server.review();
    assert!(is_put_out(first).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_invitation_holds_one_connection() {
    let (_server, relay, _) = start().await;
    let (first, mut second) = (enter(&relay, 1).await, enter(&relay, 1).await);
    assert!(is_put_out(first).await);
    enter(&relay, 2).await.send(packet(1, b"hello")).await.unwrap();
    assert!(next(&mut second).await.unwrap().ends_with(b"hello"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_that_proves_no_key_is_put_out() {
    let (_server, relay, _) = start().await;
    let mut stranger = knock(&relay, "").await;
    while next(&mut stranger).await.is_some() {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_can_pile_up_unread_pongs() {
    let (_server, relay, _) = start().await;
    for mut socket in [knock(&relay, "").await, enter(&relay, 1).await] {
        let mut pings = stream::repeat(Message::ping(vec![0; 125])).take(300_000).map(Ok);
        assert!(timeout(LONG, socket.send_all(&mut pings)).await.unwrap().is_err());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_that_ask_for_their_addresses_are_limited_and_displace_only_themselves() {
    const SEATS: usize = 1_024;
    let (server, relay, _) = start().await;
    let [honest, hostile] = [2, 3].map(|host| {
        QuicClient::new(noq::Endpoint::client(([127, 0, 0, host], 0).into()).unwrap(), tls(&relay))
    });
    let own = honest.create_conn(server.address(), "relay").await.unwrap();
    let flood = stream::iter(0..2 * SEATS).map(|_| hostile.create_conn(server.address(), "relay"));
    let flood: Vec<_> = flood.buffer_unordered(16).collect().await;
    let open = || flood.iter().flatten().filter(|it| it.close_reason().is_none()).count();
    let thinned = async {
        while open() > SEATS {
            sleep(Duration::from_millis(100)).await;
        }
    };
    assert!(timeout(Duration::from_secs(20), thinned).await.is_ok(), "{} are open", open());
    assert_eq!(own.close_reason(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_senders_together_reach_a_volunteer_no_faster_than_it_can_read() {
    let (_server, relay, _) = start().await;
    let (mut victim, mut honest) = (enter(&relay, 1).await, enter(&relay, 2).await);
    let all = join_all((3..11).map(|serial| enter(&relay, serial))).await;
    let (began, mut floods) = (Instant::now(), JoinSet::new());
    for mut hostile in all {
        let sixteen = [&[5][..], key_of(1).public().as_bytes(), &[0, 0, 1], &[0; 16]].concat();
        let mut flood = stream::repeat(Message::binary(sixteen)).map(Ok);
        floods.spawn(async move { hostile.send_all(&mut flood).await });
    }
    for _ in 0..2_500 {
        next(&mut victim).await.unwrap();
    }
    assert!(began.elapsed() > Duration::from_millis(1_900), "{:?}", began.elapsed());
    honest.send(packet(1, b"hello")).await.unwrap();
    let heard = async { while !next(&mut victim).await.unwrap().ends_with(b"hello") {} };
    timeout(LONG, heard).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unused_invitation_takes_a_new_key_only_now_and_then() {
    let (_server, relay, _) = start().await;
    let (began, invitation, mut keys) = (Instant::now(), invitation(1), 0);
    while keys < 3 {
        assert!(began.elapsed() < LONG, "a volunteer that lost its key is shut out");
        keys += u32::from(enter_with(&relay, &SecretKey::generate(), &invitation).await.is_some());
    }
    assert!(began.elapsed() >= Duration::from_secs(2), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_unused_invitation_brings_few_keys_however_long_it_lasts() {
    let (server, ..) = start().await;
    let (members, invitation) = (&server.members, invitation(1).parse::<Invitation>().unwrap());
    let mut keys = 0;
    for pause_s in [[1; 1_000], [9 * 3_600; 1_000]].concat() {
        tokio::time::advance(Duration::from_secs(pause_s)).await;
        let key = hearthmesh_protocol::PublicKey(rand::random());
        if let Ok(member) = members.enter(Some(invitation), key) {
            members.present.write().remove(&member);
            keys += 1;
        }
    }
    assert!((32..100).contains(&keys), "{keys} in a year");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_is_only_claimed_puts_nobody_out() {
    let (_server, relay, _) = start().await;
    let (mut victim, mut forger) = (enter(&relay, 1).await, knock(&relay, &invitation(2)).await);
    let signed = blake3::derive_key(CHALLENGE, &next(&mut forger).await.unwrap()[1..]);
    let signature = key_of(2).sign(&signed).to_bytes();
    let proof = [&[1][..], key_of(1).public().as_bytes(), &[64], &signature].concat();
    forger.send(Message::binary(proof)).await.unwrap();
    assert!(next(&mut forger).await.is_none_or(|reply| reply[0] != 2));
    assert!(enter_with(&relay, &key_of(2), &invitation(1)).await.is_none());
    ping(&mut victim).await;
}

#[tokio::test]
async fn a_relay_on_any_port_finds_one_that_is_free_for_udp_too() {
    let _taken = Vec::from_iter((0..500).map(|_| std::net::UdpSocket::bind("127.0.0.1:0")));
    for _ in 0..400 {
        start().await;
        tokio::task::yield_now().await;
    }
}
