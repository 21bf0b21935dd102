//! The delays and cuts that the lab puts on a node.

use std::time::Instant;

use hearthmesh_transport::{Direction, LinkError, Uplink, Wire};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::*;

const MOMENT: Duration = Duration::from_millis(300);

#[derive(Default)]
struct Line {
    delay: Duration,
    cut: Mutex<Vec<Direction>>,
    uplink: Option<Uplink>,
}

impl Wire for Line {
    fn delay(&self, _: &PublicKey) -> Duration {
        self.delay
    }

    fn passes(&self, _: &PublicKey, direction: Direction) -> bool {
        !self.cut.lock().contains(&direction)
    }

    fn uplink(&self) -> Option<&Uplink> {
        self.uplink.as_ref()
    }
}

async fn pair(line: &Arc<Line>) -> (Node, Node) {
    let near = Node::start(Config { wire: Some(line.clone()), ..tcp() }, MEMBER).await;
    (near, Node::start(tcp(), MEMBER).await)
}

#[tokio::test]
async fn a_delay_applies_each_way_and_does_not_add_up_over_messages() {
    let (a, b) = pair(&Arc::new(Line { delay: MOMENT, ..Line::default() })).await;
    let link = a.dial(&b).await;
    let began = Instant::now();
    let calls = (0..50).map(|_| link.call("ping".into(), LONG));
    futures::future::try_join_all(calls).await.unwrap();
    assert!((2 * MOMENT..25 * MOMENT).contains(&began.elapsed()), "{:?}", began.elapsed());
}

#[tokio::test]
async fn an_uplink_holds_each_frame_for_its_bytes_on_top_of_the_delay_and_keeps_the_order() {
    let uplink = Some(Uplink::new(1e6));
    let (a, mut b) = pair(&Arc::new(Line { delay: MOMENT / 3, uplink, ..Line::default() })).await;
    let link = a.dial(&b).await;
    let began = Instant::now();
    (0..100).for_each(|number| link.send(vec![number; 2_991].into()).unwrap());
    for number in 0..100 {
        assert_eq!(b.hear().await.1[0], number);
        assert!(began.elapsed() >= MOMENT / 3 + Duration::from_millis(3) * (u32::from(number) + 1));
    }
}

#[tokio::test]
async fn a_cut_is_silent_one_way_and_heals_without_a_gap() {
    let line = Arc::new(Line::default());
    let (mut a, mut b) = pair(&line).await;
    let link = a.dial(&b).await;
    link.send("before".into()).unwrap();
    let (back, _) = b.hear().await;

    *line.cut.lock() = vec![Direction::Outbound];
    link.send("one".into()).unwrap();
    back.send("still heard".into()).unwrap();
    assert_eq!(a.hear().await.1, "still heard");
    assert_eq!(back.call("ping".into(), MOMENT).await, Err(LinkError::TimedOut));
    assert!(timeout(MOMENT, a.endpoint.dial(b.key, &b.address())).await.is_err());
    assert!(b.heard.is_empty());

    *line.cut.lock() = vec![Direction::Inbound];
    link.send("two".into()).unwrap();
    assert_eq!([b.hear().await.1, b.hear().await.1], ["one", "two"]);
    back.send("last".into()).unwrap();
    back.close();
    sleep(MOMENT).await;
    assert!(a.heard.is_empty() && !link.is_closed());

    line.cut.lock().clear();
    assert_eq!(a.hear().await.1, "last");
    timeout(LONG, link.closed()).await.unwrap();
}
