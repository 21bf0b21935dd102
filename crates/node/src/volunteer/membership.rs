//! Keeps a volunteer's links to the gateways and auditors, which it dials because they cannot dial
//! into its home.
//!
//! Invariant: once it has asked to leave, it introduces itself to no gateway again.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Peer, Pool, Receipt, RequestId, Ticket, decode, encode,
    message::{Failure, Hello, Refusal, Return, ToAuditor, ToGateway, Welcome},
};
use hearthmesh_transport::Link;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Node,
    gate::{SeenTrips, Unwanted},
};

const FIRST_RETRY: Duration = Duration::from_millis(40);
/// Results must be audited again within 5 s of a trusted node's return, and that needs this link.
const LONGEST_RETRY: Duration = Duration::from_millis(800);
/// An auditor's refusal is not final, but neither is it likely to change soon.
const RETRY_AFTER_REFUSAL: Duration = Duration::from_secs(30);
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(20);

type Answer = Result<Welcome, Refusal>;

pub struct Membership {
    hello: Hello,
    /// In the order of the pool file.
    gateways: Vec<Mutex<Gateway>>,
    answer: watch::Sender<Option<Answer>>,
    leaving: AtomicBool,
}

#[derive(Default)]
struct Gateway {
    link: Option<Link>,
    seen: SeenTrips,
}

impl Gateway {
    fn relink(&mut self, link: Link) {
        self.link = Some(link);
        self.seen.forget_clock();
    }
}

impl Membership {
    pub fn new(hello: Hello, pool: &Pool) -> Self {
        Self {
            hello,
            gateways: pool.gateways.iter().map(|_| Mutex::default()).collect(),
            answer: watch::Sender::new(None),
            leaving: AtomicBool::new(false),
        }
    }

    /// Waits until the gateways' latest answer is one that is `wanted`.
    pub async fn answer(&self, wanted: fn(&Answer) -> bool) -> Answer {
        let mut answers = self.answer.subscribe();
        let answer = answers.wait_for(|answer| answer.as_ref().is_some_and(wanted)).await;
        answer.ok().and_then(|answer| *answer).expect("the sender is in `self`")
    }

    /// Takes note of a checked ticket, unless it was used before.
    pub fn note_trip(&self, ticket: &Ticket) -> Result<(), Unwanted> {
        let mut gateway = self.gateways[usize::from(ticket.gateway)].lock();
        gateway.seen.note(ticket.request, ticket.issued_ms)
    }

    /// Ends the trip of a checked ticket.
    pub fn report(&self, ticket: &Ticket, failure: Failure) {
        self.tell_gateway(ticket, &ToGateway::Failure(ticket.request, failure));
    }

    /// Refuses the first step of an attempt that its gateway has closed.
    pub fn refuse(&self, gateway: usize, request: RequestId) {
        self.gateways[gateway].lock().seen.refuse(request);
    }

    /// Returns a step to the gateway of its checked ticket.
    pub fn give_back(&self, ticket: &Ticket, receipts: Vec<Receipt>, output: Tensor) {
        let returned = Return { request: ticket.request, receipts, output };
        self.tell_gateway(ticket, &ToGateway::Return(returned));
    }

    /// Sends to the gateway of a checked ticket. With no link, the gateway's timeout has to do.
    pub fn tell_gateway(&self, ticket: &Ticket, message: &ToGateway) {
        let link = self.gateways[usize::from(ticket.gateway)].lock().link.clone();
        if let Some(link) = link {
            let _ = link.send(encode(message));
        }
    }

    /// Whether every gateway that it has a link to confirmed that no work or audit is left.
    pub async fn leave(&self) -> bool {
        self.leaving.store(true, Relaxed);
        let links = self.gateways.iter().filter_map(|gateway| gateway.lock().link.clone());
        let links: Vec<_> = links.filter(|link| !link.is_closed()).collect();
        let farewells = links.iter().map(|link| timeout(LEAVE_TIMEOUT, take_leave(link)));
        join_all(farewells).await.iter().all(|let_go| *let_go == Ok(true))
    }
}

/// Asks to leave until the gateway can do without it. False if the gateway confirms nothing.
async fn take_leave(link: &Link) -> bool {
    let mut retry = Retry::new();
    loop {
        match link.call(encode(&ToGateway::Leave), LEAVE_TIMEOUT).await {
            Ok(reply) if matches!(decode(&reply), Ok(Refusal::NotYet)) => retry.pause().await,
            reply => return reply.is_ok(),
        }
    }
}

/// Starts one task for each gateway and each auditor.
pub fn keep_links(node: &Arc<Node>) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    for index in 0..node.config.pool.gateways.len() {
        tasks.spawn(keep_gateway(node.clone(), index));
    }
    for auditor in &node.config.pool.auditors {
        tasks.spawn(keep_auditor(node.clone(), auditor.clone()));
    }
    tasks
}

async fn keep_gateway(node: Arc<Node>, index: usize) {
    let membership = &node.membership;
    if timeout(HELLO_TIMEOUT / 2, node.endpoint.reachable()).await.is_err() && index == 0 {
        tracing::warn!(
            "the pool's relay is down, or another key is using this invitation; still trying"
        );
    }
    node.endpoint.reachable().await;
    let mut retry = Retry::new();
    loop {
        let link = dial(&node, &node.config.pool.gateways[index], &mut retry).await;
        if membership.leaving.load(Relaxed) {
            return link.close();
        }
        membership.gateways[index].lock().relink(link.clone());
        let hello = ToGateway::Hello(membership.hello.clone());
        match introduce::<Welcome>(&link, &hello, membership).await {
            Some(Ok(welcome)) => {
                tracing::debug!(gateway = index, "joined as {}", welcome.name);
                membership.answer.send_if_modified(|answer| {
                    // The first welcome stands, and never hides another gateway's refusal.
                    let refused = matches!(answer, Some(Err(_)));
                    !refused && answer.replace(Ok(welcome)).is_none()
                });
                retry.hold(&link).await;
                // The gateway has moved those sessions elsewhere, or has died with them.
                node.queue.free(node.sessions.close_from(index as u16));
            }
            Some(Err(refusal)) => {
                membership.answer.send_replace(Some(Err(refusal)));
                return link.close();
            }
            None => link.close(),
        }
        retry.pause().await;
    }
}

async fn keep_auditor(node: Arc<Node>, auditor: Peer) {
    let mut retry = Retry::new();
    loop {
        let link = dial(&node, &auditor, &mut retry).await;
        let hello = ToAuditor::Hello(node.config.invitation);
        match introduce::<()>(&link, &hello, &node.membership).await {
            Some(Ok(())) => retry.hold(&link).await,
            Some(Err(refusal)) => {
                tracing::warn!("the auditor at {} says: {refusal}", auditor.address);
                link.close();
                sleep(RETRY_AFTER_REFUSAL).await;
            }
            None => link.close(),
        }
        retry.pause().await;
    }
}

async fn dial(node: &Node, peer: &Peer, retry: &mut Retry) -> Link {
    let mut warned = false;
    loop {
        match node.endpoint.dial(peer.key, &peer.link_address()).await {
            Ok(link) => return link,
            Err(error) if !warned && retry.longest == LONGEST_RETRY => {
                tracing::warn!("{}: {error}; still trying", peer.address);
                warned = true;
            }
            Err(_) => {}
        }
        retry.pause().await;
    }
}

/// Says hello until the answer is final. None if the link fails first.
async fn introduce<T: DeserializeOwned>(
    link: &Link,
    hello: &impl Serialize,
    membership: &Membership,
) -> Option<Result<T, Refusal>> {
    let mut retry = Retry::new();
    loop {
        match decode(&link.call(encode(hello), HELLO_TIMEOUT).await.ok()?).ok()? {
            Err(Refusal::NotYet) => retry.pause().await,
            answer => return Some(answer),
        }
        if membership.leaving.load(Relaxed) {
            return None;
        }
    }
}

/// Doubling pauses, scattered so that thousands of volunteers do not knock in step.
struct Retry {
    longest: Duration,
}

impl Retry {
    fn new() -> Self {
        Self { longest: FIRST_RETRY }
    }

    async fn pause(&mut self) {
        sleep(self.longest.mul_f64(rand::random_range(0.5..1.0))).await;
        self.longest = LONGEST_RETRY.min(self.longest * 2);
    }

    /// Waits for `link` to end. Only one that lasted earns a quick retry.
    async fn hold(&mut self, link: &Link) {
        let since = Instant::now();
        link.closed().await;
        if since.elapsed() > LONGEST_RETRY {
            *self = Self::new();
        }
    }
}
