//! Messages that leave through a pacer, in pieces.

use hearthmesh_transport::{Closed, Pacer, PeerMisbehaved, Priority};

use super::*;

fn pacer(bytes_per_s: f64) -> Arc<Pacer> {
    let pacer = Pacer::new(1 << 20);
    pacer.set_speed(bytes_per_s);
    tokio::spawn(pacer.clone().run());
    pacer
}

#[tokio::test]
async fn an_urgent_message_passes_between_the_pieces_of_a_long_one_that_keeps_to_the_speed() {
    for config in [tcp, quic] {
        let (sender, mut receiver) =
            (Node::start(config(), MEMBER).await, Node::start(config(), MEMBER).await);
        let (link, pacer) = (sender.dial(&receiver).await, pacer(1e6));
        let long = Bytes::from_iter((0..300_000u32).map(|it| (it % 251) as u8));
        let began = std::time::Instant::now();
        pacer.send(&link, long.clone(), [1; _], Priority::Bulk).unwrap();
        while sender.endpoint.traffic().sent_bytes == 0 {
            tokio::task::yield_now().await;
        }
        pacer.send(&link, "token".into(), [2; _], Priority::Urgent).unwrap();
        assert_eq!(receiver.hear().await.1, "token");
        assert!(receiver.hear().await.1 == long);
        assert!(began.elapsed() > Duration::from_millis(290));
    }
}

#[tokio::test]
async fn pieces_that_add_up_to_more_than_the_limit_end_the_link() {
    let small = Admission::Member { frame_limit_bytes: 20_000 };
    let (sender, mut receiver) =
        (Node::start(tcp(), MEMBER).await, Node::start(tcp(), small).await);
    let link = sender.dial(&receiver).await;
    link.send("first".into()).unwrap();
    pacer(1e6).send(&link, vec![0; 20_001].into(), [1; _], Priority::Bulk).unwrap();
    let (other_end, _) = receiver.hear().await;
    assert_eq!(other_end.closed().await, Closed::Misbehaved(PeerMisbehaved::FrameTooLarge));
}

#[tokio::test]
async fn tokens_leave_as_their_cork_is_dropped_and_need_no_task_of_the_pacer() {
    for config in [tcp, quic] {
        let (sender, mut receiver) =
            (Node::start(config(), MEMBER).await, Node::start(config(), MEMBER).await);
        let (link, pacer) = (sender.dial(&receiver).await, Pacer::new(1 << 20));
        pacer.set_speed(1e8);
        // The longer batch is left to the link's task, and the one after it must not overtake it.
        let batches = [10, 200, 10].map(|count| (0..count).map(|it| Bytes::from(vec![it; 500])));
        for batch in batches.clone() {
            let _cork = link.clone().cork();
            for token in batch {
                pacer.send(&link, token, [0; _], Priority::Urgent).unwrap();
            }
        }
        for token in batches.into_iter().flatten() {
            assert_eq!(receiver.hear().await.1, token);
        }
    }
}
