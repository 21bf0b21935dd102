//! What a hostile peer can make an endpoint hold, and for how long.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use hearthmesh_transport::{Closed, Direction, LinkError, PeerMisbehaved, Wire};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::timeout,
};

use super::*;

const STRANGER: Admission = Admission::Stranger { frame_limit_bytes: 100 };

fn socket_address(node: &Node) -> SocketAddr {
    let Address::Tcp(address) = node.address() else { panic!("not a TCP node") };
    address.parse().unwrap()
}

/// The victim's end of `link`.
async fn far_end(link: &Link, victim: &mut Node) -> Link {
    link.send("who".into()).unwrap();
    victim.hear().await.0
}

async fn assert_closed_for(link: &Link, how: PeerMisbehaved) {
    assert_eq!(timeout(LONG, link.closed()).await, Ok(Closed::Misbehaved(how)));
}

async fn assert_hung_up(mut socket: TcpStream) {
    let _ = timeout(LONG, socket.read_to_end(&mut Vec::new())).await.expect("still connected");
}

/// Dials `victim` through a proxy that passes the first `clean_bytes`, and then `spoil`s the rest.
async fn dial_through_proxy(victim: &Node, clean_bytes: usize, spoil: fn(&mut Vec<u8>)) -> Link {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::Tcp(listener.local_addr().unwrap().to_string());
    let (mut back, mut onward) =
        TcpStream::connect(socket_address(victim)).await.unwrap().into_split();
    tokio::spawn(async move {
        let (mut from, mut to) = listener.accept().await.unwrap().0.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut back, &mut to).await });
        let _ = tokio::io::copy(&mut (&mut from).take(clean_bytes as u64), &mut onward).await;
        let mut bytes = Vec::new();
        while let Ok(1..) = from.read_buf(&mut bytes).await {
            spoil(&mut bytes);
            let _ = onward.write_all(&std::mem::take(&mut bytes)).await;
        }
    });
    Node::start(tcp(), MEMBER).await.endpoint.dial(victim.key, &address).await.unwrap()
}

#[tokio::test]
async fn a_frame_above_the_limit_ends_the_link_until_a_hello_raises_it() {
    for config in [tcp, quic] {
        let peer = Node::start(tcp(), MEMBER).await;
        let mut victim = Node::start(config(), STRANGER).await;
        let link = peer.dial(&victim).await;
        let far = far_end(&link, &mut victim).await;
        link.send(vec![0; 101].into()).unwrap();
        assert_closed_for(&far, PeerMisbehaved::FrameTooLarge).await;

        let link = peer.dial(&victim).await;
        link.send("hello".into()).unwrap();
        assert!(link.call(vec![0; 1 << 20].into(), LONG).await.is_ok());
        assert_eq!(link.call(vec![0; 2 << 20].into(), LONG).await, Err(LinkError::Closed));
    }
}

#[tokio::test]
async fn stalled_handshakes_frames_and_hellos_run_out_of_time() {
    let peer = Node::start(tcp(), MEMBER).await;
    let mut victim = Node::start(tcp(), STRANGER).await;
    let silent = TcpStream::connect(socket_address(&victim)).await.unwrap();
    let no_hello = far_end(&peer.dial(&victim).await, &mut victim).await;
    let member = peer.dial(&victim).await;
    member.call("hello".into(), LONG).await.unwrap();
    let endless = dial_through_proxy(&victim, 50_000, Vec::clear).await;
    endless.call("hello".into(), LONG).await.unwrap();
    let stalled = far_end(&endless, &mut victim).await;
    endless.send(vec![0; 100_000].into()).unwrap();

    assert_closed_for(&stalled, PeerMisbehaved::StalledFrame).await;
    assert_closed_for(&no_hello, PeerMisbehaved::NoHello).await;
    assert_hung_up(silent).await;
    assert!(member.call("idle but welcome".into(), LONG).await.is_ok());
}

#[tokio::test]
async fn a_changed_byte_is_never_delivered() {
    let mut victim = Node::start(tcp(), MEMBER).await;
    let link = dial_through_proxy(&victim, 5_000, |bytes| bytes[0] ^= 1).await;
    let far = far_end(&link, &mut victim).await;
    link.send(vec![0; 10_000].into()).unwrap();
    assert_closed_for(&far, PeerMisbehaved::BadRecord).await;
    assert!(victim.heard.is_empty());
}

#[tokio::test]
async fn a_flood_of_connections_displaces_only_itself() {
    let peer = Node::start(tcp(), MEMBER).await;
    let victim = Node::start(Config { stranger_seats: 8, ..tcp() }, STRANGER).await;
    let slow_to_greet = peer.dial(&victim).await;
    let mut flood = Vec::new();
    for _ in 0..200 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        flood.push(socket.connect(socket_address(&victim)).await.unwrap());
    }
    // Sooner than they would run out of time.
    let evicted = futures::future::join_all(flood.drain(..190).map(assert_hung_up));
    timeout(Duration::from_secs(5), evicted).await.unwrap();
    assert!(slow_to_greet.call("hello".into(), LONG).await.is_ok());
    assert!(peer.dial(&victim).await.call("hello".into(), LONG).await.is_ok());
}

#[tokio::test]
async fn one_key_cannot_pile_up_links() {
    let (peer, victim) = (Node::start(tcp(), MEMBER).await, Node::start(tcp(), MEMBER).await);
    let mut links = Vec::new();
    for _ in 0..10 {
        let link = peer.dial(&victim).await;
        link.call("ping".into(), LONG).await.unwrap();
        links.push(link);
    }
    timeout(LONG, futures::future::join_all(links[..6].iter().map(Link::closed))).await.unwrap();
    assert!(!links[9].is_closed());
}

/// Whether it is deaf yet.
struct Deaf(AtomicBool);

impl Wire for Deaf {
    fn delay(&self, _: &PublicKey) -> Duration {
        Duration::ZERO
    }

    fn passes(&self, _: &PublicKey, direction: Direction) -> bool {
        direction == Direction::Outbound || !self.0.load(Relaxed)
    }
}

/// A node with room for anything, its link to a peer that reads nothing, and that peer's link to it.
async fn dialled_by_the_deaf(admission: Admission) -> ([Node; 2], [Link; 2]) {
    let mut node = Node::start(Config { queue_bytes: usize::MAX, ..tcp() }, admission).await;
    let wire = Arc::new(Deaf(AtomicBool::new(false)));
    let deaf = Node::start(Config { wire: Some(wire.clone()), ..tcp() }, MEMBER).await;
    let theirs = deaf.dial(&node).await;
    wire.0.store(true, Relaxed);
    theirs.send("here".into()).unwrap();
    let ours = node.hear().await.0;
    ([node, deaf], [ours, theirs])
}

#[tokio::test]
async fn little_waits_for_a_stranger_or_a_confined_peer_however_large_the_node_s_queues() {
    for admission in [STRANGER, MEMBER] {
        let (_nodes, [link, _]) = dialled_by_the_deaf(admission).await;
        link.confine(if admission == MEMBER { 1 << 20 } else { usize::MAX });
        // The link's task has no turn meanwhile, so only the socket takes any.
        let taken = (0..10_000).take_while(|_| link.send(vec![0; 10_000].into()).is_ok()).count();
        assert!(taken < 5_000, "{taken}");
    }
}

#[tokio::test]
async fn a_confined_peer_that_calls_and_does_not_read_loses_its_link() {
    let (_nodes, [ours, theirs]) = dialled_by_the_deaf(MEMBER).await;
    ours.confine(usize::MAX);
    for _ in 0..20_000 {
        if !ours.is_closed() {
            futures::FutureExt::now_or_never(theirs.call(vec![0; 10_000].into(), LONG));
            tokio::task::yield_now().await;
        }
    }
    let why = timeout(LONG, ours.closed()).await;
    assert_eq!(why, Ok(PeerMisbehaved::UnreadReplies.into()));
}

#[tokio::test]
async fn a_peer_that_never_reads_fills_a_bounded_queue() {
    let sender = Node::start(Config { queue_bytes: 1 << 20, ..tcp() }, MEMBER).await;
    let deaf =
        Node::start(Config { wire: Some(Arc::new(Deaf(true.into()))), ..tcp() }, MEMBER).await;
    let link = sender.dial(&deaf).await;
    let mut taken_bytes = 0;
    for _ in 0..20_000 {
        match link.send(vec![0; 10_000].into()) {
            Ok(()) => taken_bytes += 10_000,
            Err(error) => assert_eq!(error, LinkError::Full),
        }
        tokio::task::yield_now().await;
    }
    assert!(taken_bytes < 100 << 20, "{taken_bytes} bytes were taken");
}

/// How many messages of one flooding link are served before any of another.
async fn longest_turn(admission: Admission) -> usize {
    let peer = Node::start(tcp(), MEMBER).await;
    let mut victim = Node::start(tcp(), admission).await;
    let links = [peer.dial(&victim).await, peer.dial(&victim).await];
    for link in &links {
        link.call("ping".into(), LONG).await.unwrap();
    }
    for link in &links {
        (0..1_000).for_each(|_| link.send(Bytes::new()).unwrap());
    }
    // Blocks the victim too, so that it finds all of both floods waiting.
    std::thread::sleep(Duration::from_millis(300));
    let (first, _) = victim.hear().await;
    let mut in_a_row = 1;
    while victim.hear().await.0 == first {
        in_a_row += 1;
    }
    in_a_row
}

/// A trusted node serves all its links on one thread, and a message may cost it a signature check.
#[tokio::test]
async fn a_flood_of_small_messages_leaves_other_links_their_turn() {
    let turns = [longest_turn(MEMBER).await, longest_turn(STRANGER).await];
    assert!(turns[0] < 200 && turns[1] <= 2, "{turns:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_address_gets_few_quic_handshakes_a_second() {
    let (victim, hostile) = (Node::start(quic(), MEMBER).await, Node::start(quic(), MEMBER).await);
    let began = std::time::Instant::now();
    futures::future::join_all((0..70).map(|_| hostile.dial(&victim))).await;
    assert!(began.elapsed() > Duration::from_secs(1));
}
