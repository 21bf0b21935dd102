//! What honest peers can count on.

use hearthmesh_transport::{Closed, DialError, LinkError};

use super::*;

fn numbered(number: usize) -> Bytes {
    let length = [4, 300, 20_000, 700_000][number % 4];
    (0..length).map(|i| (i * 31 + number) as u8).collect()
}

async fn delivers_both_ways(config: fn() -> Config) {
    let mut a = Node::start(config(), MEMBER).await;
    let mut b = Node::start(config(), MEMBER).await;
    let link = a.dial(&b).await;
    // More than the socket takes at once, so direct and queued writes are mixed.
    for number in 0..100 {
        let _cork = (number % 7 == 0).then(|| link.clone().cork());
        link.send(numbered(number)).unwrap();
    }
    for number in 0..100 {
        assert!(b.hear().await.1 == numbered(number), "message {number} differs");
    }
    assert_eq!(link.call("ping".into(), LONG).await.unwrap(), "ping");
    assert_eq!(link.call(Bytes::new(), LONG).await, Err(LinkError::Declined));

    link.send("who".into()).unwrap();
    let (back, _) = b.hear().await;
    assert_eq!(back.peer(), a.key);
    assert_eq!(back.call(numbered(3), LONG).await.unwrap(), numbered(3));
    assert_eq!(a.endpoint.traffic().sent_bytes, b.endpoint.traffic().received_bytes);

    back.send("last words".into()).unwrap();
    back.close();
    assert_eq!(a.hear().await.1, "last words");
    assert_eq!(link.closed().await, Closed::Remotely);
    assert_eq!(link.send("more".into()), Err(LinkError::Closed));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tcp_delivers_in_order_both_ways() {
    delivers_both_ways(tcp).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn quic_delivers_in_order_both_ways() {
    delivers_both_ways(quic).await;
}

#[tokio::test]
async fn a_node_with_an_open_port_can_dial_one_without() {
    let (a, b) = (Node::start(tcp(), MEMBER).await, Node::start(quic(), MEMBER).await);
    assert_eq!(a.dial(&b).await.call("ping".into(), LONG).await.unwrap(), "ping");
}

#[tokio::test]
async fn a_node_cannot_answer_for_another_key() {
    let (a, b) = (Node::start(tcp(), MEMBER).await, Node::start(tcp(), MEMBER).await);
    let dialled = a.endpoint.dial(Identity::generate().public_key(), &b.address()).await;
    assert!(matches!(dialled, Err(DialError::WrongKey)));
}

#[tokio::test]
async fn connect_shares_one_link_and_replaces_it_once_closed() {
    let (a, b) = (Node::start(tcp(), MEMBER).await, Node::start(tcp(), MEMBER).await);
    let address = b.address();
    let connect = async || a.endpoint.connect(b.key, &address).await.unwrap();
    let (first, second) = tokio::join!(connect(), connect());
    assert_eq!(first, second);
    assert_eq!(a.endpoint.connected(&b.key), Some(first.clone()));
    first.close();
    assert_eq!(a.endpoint.connected(&b.key), None);
    assert_eq!(connect().await.call("again".into(), LONG).await.unwrap(), "again");
}
