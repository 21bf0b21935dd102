//! Tricks that aim at a trusted node's memory or its thread.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Address, Identity, Invitation, Pool, RequestId, StageSet, Ticket, Trail, Waypoint, encode,
    message::{AuditJob, Scope, ToAuditor, ToGateway},
};
use hearthmesh_transport::{Config, Endpoint, Link, Listen};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::Barrier,
    time::sleep,
};

use super::LONG;

/// As many as an auditor lets in on one invitation.
const KEYS: usize = 4;

/// Asks to leave over and over, and waits for no reply.
pub(super) async fn call_without_end(link: Link) {
    let leave = encode(&ToGateway::Leave);
    while !link.is_closed() {
        for _ in 0..1_000 {
            if link.call(leave.clone(), LONG).now_or_never().is_some() {
                sleep(Duration::from_millis(1)).await;
            }
        }
        tokio::task::yield_now().await;
    }
}

/// Each `hello` costs the peer a signature's check. Says how many were answered before the link closed.
pub(super) async fn greet_without_end(role: &str, link: Link, hello: Bytes) {
    let mut answered = usize::from(link.call(hello.clone(), LONG).await.is_ok());
    while !link.is_closed() {
        let replies = join_all((0..1_000).map(|_| link.call(hello.clone(), LONG))).await;
        answered += replies.iter().flatten().count();
    }
    println!("The {role} hung up after {answered} hellos.");
}

/// An address that leads to `gateway`, over a line that takes 50 KB a second from it.
pub(super) async fn slow_downlink(gateway: String) -> Result<String> {
    line_to(gateway, false, async |mut from, mut to| {
        let mut buffer = vec![0; 5_000];
        while let read @ 1.. = from.read(&mut buffer).await? {
            to.write_all(&buffer[..read]).await?;
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    })
    .await
}

/// Over and over, shows each auditor the invitation under several keys, and ends a frame that is dear to
/// decode on all those links at once.
pub(super) async fn send_large_frames(pool: &Pool, invitation: Invitation) -> Result<()> {
    let frame = encode(&ToAuditor::Audit(job_of_addresses(pool).into()));
    println!("Each frame has {} MB.", frame.len() / 1_000_000);
    // TLS adds 22 bytes to each record of 16 KiB.
    let most = (frame.len() + frame.len() / 16_384 * 22 - 2_000) as u64;
    loop {
        let together = Arc::new(Barrier::new(KEYS * pool.auditors.len()));
        let one = async |auditor: &hearthmesh_protocol::Peer| {
            let together = together.clone();
            let hold_the_end_back = move |mut from: OwnedReadHalf, mut to| async move {
                copy(&mut (&mut from).take(most), &mut to).await?;
                together.wait().await;
                sleep(Duration::from_millis(200)).await;
                Ok(copy(&mut from, &mut to).await.map(drop)?)
            };
            let address = line_to(auditor.address.clone(), true, hold_the_end_back).await?;
            let endpoint =
                Endpoint::bind(Config::new(Identity::generate(), Listen::Nowhere)).await?;
            let link = endpoint.dial(auditor.key, &Address::Tcp(address)).await?;
            _ = link.call(encode(&ToAuditor::Hello(invitation)), LONG).await;
            _ = link.call(frame.clone(), 3 * LONG).await;
            endpoint.shut_down();
            anyhow::Ok(())
        };
        join_all(pool.auditors.iter().flat_map(|it| [it; KEYS]).map(one)).await;
        println!("Knocked.");
        sleep(Duration::from_millis(100)).await;
    }
}

/// As large as two whole contexts.
fn job_of_addresses(pool: &Pool) -> AuditJob {
    let direct = vec![([127, 0, 0, 1], 1).into(); (pool.max_message_bytes(2) - 1_000) / 6];
    let address = Address::Quic { direct, start: 0 };
    let ticket = Ticket {
        request: RequestId::default(),
        first: None,
        gateway: 0,
        issued_ms: 0,
        needed_ms: 0,
        begun: Default::default(),
        position: 0,
        rows: 1,
        rewinds: Default::default(),
        is_only_step: true,
        is_replay: false,
        width: 1,
        input: None,
        route: vec![Waypoint { key: pool.root, class: Class::Exact, address, link: 0 }.into()]
            .into(),
    };
    AuditJob {
        trail: Trail { ticket, signed_hops: Vec::new() },
        dithers: Vec::new(),
        scope: Scope::new(StageSet::NONE, StageSet::NONE, false),
        part: Default::default(),
        answer_from: 0,
        input: None,
        output: None,
        stakes: Default::default(),
    }
}

/// An address that leads to `peer`, for one connection. `carry` has one direction: towards the peer, if `is_up`.
async fn line_to<F: Future<Output = Result<()>> + Send>(
    peer: String,
    is_up: bool,
    carry: impl FnOnce(OwnedReadHalf, OwnedWriteHalf) -> F + Send + 'static,
) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    tokio::spawn(async move {
        let (own, peer) = (listener.accept().await?.0, TcpStream::connect(peer).await?);
        let (source, sink) = if is_up { (own, peer) } else { (peer, own) };
        let ((from, mut back_to), (mut back_from, to)) = (source.into_split(), sink.into_split());
        tokio::spawn(async move { copy(&mut back_from, &mut back_to).await });
        carry(from, to).await
    });
    Ok(address)
}
