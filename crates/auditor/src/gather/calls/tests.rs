//! One volunteer behind a slow line, on loopback.

use std::sync::Arc;

use bytes::Bytes;
use hearthmesh_model::{Element, Matrix, Tensor};
use hearthmesh_protocol::{Address, Identity, Invitation, RequestId, Stage, Terms};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Listen, Reply};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    time::sleep,
};

use super::*;
use crate::gather::OPEN_TIMEOUT;

const WIDTH: usize = 256;
const FRAME_LIMIT_BYTES: usize = 64 << 20;
/// The line carries so many bytes after each such pause: 13 Mbit/s at most.
const LINE: (usize, Duration) = (32 << 10, Duration::from_millis(20));
/// So many take over two and a half times the limit.
const MANY_ROWS: u32 = 4_200;
const LIMIT: Duration = Duration::from_secs(1);

/// Shows any input, and never answers a call for an output.
#[derive(Default)]
struct Holder {
    unanswered: Mutex<Vec<Reply>>,
}

impl Handler for Holder {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Member { frame_limit_bytes: FRAME_LIMIT_BYTES }
    }

    fn on_message(&self, _: &Link, body: Bytes, reply: Option<Reply>) {
        let reply = reply.unwrap();
        match decode(&body).unwrap() {
            ToVolunteer::Open(Open { output: true, .. }) => self.unanswered.lock().push(reply),
            ToVolunteer::Open(Open { rows, .. }) => {
                let input = Tensor::round(&Matrix::zeros(rows as usize, WIDTH), Element::F32);
                reply.send(encode(&Opening { input: Some(input), output: None }));
            }
            _ => reply.send(Bytes::new()),
        }
    }
}

struct Rig {
    volunteers: Volunteers,
    key: PublicKey,
    _endpoints: [Endpoint; 2],
}

impl Rig {
    /// Its volunteer has begun to send a long opening, for which nobody waits any more.
    async fn with_busy_line() -> Self {
        let (identity, listen) = (Identity::generate(), Listen::Tcp(([127, 0, 0, 1], 0).into()));
        let key = identity.public_key();
        let volunteer = Endpoint::bind(Config::new(identity.clone(), listen)).await.unwrap();
        volunteer.serve(Arc::new(Holder::default()));
        let config = Config::new(Identity::generate(), Listen::Nowhere);
        let config = Config { frame_limit_bytes: FRAME_LIMIT_BYTES, ..config };
        let auditor = Endpoint::bind(config).await.unwrap();
        let address = slow_line_from(volunteer.address().unwrap()).await;
        let link = auditor.dial(key, &address).await.unwrap();

        let terms = Terms { serial: 1, stage: Stage::FIRST, index: None, formerly: None };
        let volunteers = Volunteers::default();
        volunteers.add(&link, Invitation::issue(&identity, key, terms, u64::MAX));
        assert!(open_within(&volunteers, key, input_of(MANY_ROWS), LIMIT / 10).await.is_none());
        while link.pieces_received() == 0 {
            sleep(LINE.1).await;
        }
        Self { volunteers, key, _endpoints: [volunteer, auditor] }
    }
}

async fn slow_line_from(sender: Address) -> Address {
    let Address::Tcp(sender) = sender else { panic!("it listens on TCP") };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::Tcp(listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        let (mut from_near, mut to_near) = listener.accept().await.unwrap().0.into_split();
        let (mut from_far, mut to_far) = TcpStream::connect(sender).await.unwrap().into_split();
        tokio::spawn(async move { copy(&mut from_near, &mut to_far).await });
        let mut buffer = vec![0; LINE.0];
        while let Ok(count @ 1..) = from_far.read(&mut buffer).await
            && to_near.write_all(&buffer[..count]).await.is_ok()
        {
            sleep(LINE.1).await;
        }
    });
    address
}

fn input_of(rows: u32) -> Open {
    Open { request: RequestId::default(), rows, input: true, output: false }
}

#[tokio::test]
async fn a_recheck_waits_for_a_volunteer_that_is_still_sending_an_earlier_opening() {
    let rig = Rig::with_busy_line().await;
    let opening = open_patiently(&rig.volunteers, rig.key, input_of(3), LIMIT).await;
    assert_eq!(opening.and_then(|it| it.input).map(|it| it.rows()), Some(3));
}

/// The line's pauses are on the same thread as the limit, so no host carries the opening in time.
#[tokio::test]
#[should_panic(expected = "it counts as silent")]
async fn known_issue_2039_a_first_audit_does_not_wait_for_it() {
    let rig = Rig::with_busy_line().await;
    let opening = open_within(&rig.volunteers, rig.key, input_of(3), OPEN_TIMEOUT).await;
    assert!(opening.is_some(), "it counts as silent");
}

#[tokio::test]
async fn other_openings_gain_a_withholder_no_more_time_than_they_take() {
    let rig = Rig::with_busy_line().await;
    let withheld = Open { output: true, ..input_of(3) };
    let others = async {
        for _ in 0..100 {
            open(&rig.volunteers, rig.key, input_of(MANY_ROWS / 10)).await;
        }
    };
    tokio::select! {
        opening = open_patiently(&rig.volunteers, rig.key, withheld, LIMIT) => {
            assert!(opening.unwrap_or_default().output.is_none());
        }
        () = others => panic!("it is still waited for"),
    }
}

#[tokio::test]
async fn an_auditor_whose_pings_wait_behind_openings_is_not_cut_off() {
    assert!(reaches_any(&Rig::with_busy_line().await.volunteers).await);
}
