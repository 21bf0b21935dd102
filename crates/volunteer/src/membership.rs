//! Keeps a volunteer's links to its cell's gateways and auditors, which it dials because they cannot
//! dial into its home.
//!
//! Invariants:
//! - Once it has asked to leave, it introduces itself to no gateway again.
//! - It shows its signed binding in each hello, so a ledger that has lost it in a restore takes it back.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use hearthmesh_host::{Keyring, ask_for_edition, disk, operator::Role};
use hearthmesh_protocol::{
    Binding, MacKey, Peer, Pool, RequestId, Stage, Ticket, decode, encode,
    message::{Failure, Hello, Refusal, ToAuditor, ToGateway, Welcome},
};
use hearthmesh_transport::{DialError, Link, LinkError};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    net::TcpStream,
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Config, Node,
    tickets::{Count, SeenAttempts, Unwanted},
    upload,
};

const FIRST_RETRY: Duration = Duration::from_millis(40);
/// Results must be audited again within 5 s of a trusted node's return, and that needs this link.
const LONGEST_RETRY: Duration = Duration::from_millis(800);
/// A refusal that is not final is still not likely to change soon.
const RETRY_AFTER_REFUSAL: Duration = Duration::from_secs(30);
/// While it has a link to no gateway, it asks so often for the pool file.
const EDITION_EVERY: Duration = Duration::from_secs(10);
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// A large model's sessions and audits take minutes.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(600);
/// A gateway says at once whether it still needs a leaver. One that is silent for so long hangs.
const LEAVE_REPLY_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const WAITING: &str =
    "waiting to join, which takes most of the verifiers, and all in a new pool";

/// How a volunteer stands whose neighbours cannot dial it, and what its owner can do.
pub const UNREACHABLE: &str = "unreachable: other volunteers cannot dial it, so it gets no work; \
    check --advertise, the router's forwarding and the firewall";

type Answer = Result<Welcome, Refusal>;

pub struct Membership {
    hello: Hello,
    binding: Mutex<Option<Binding>>,
    /// In the order of the pool file.
    gateways: Vec<Mutex<Gateway>>,
    answer: watch::Sender<Option<Answer>>,
    leaving: AtomicBool,
}

#[derive(Default)]
struct Gateway {
    link: Option<Link>,
    seen: SeenAttempts,
    count: Count,
    /// Why, as it has said on that link.
    quarantine: Option<String>,
    /// It has said there that neighbours cannot dial this volunteer.
    finds_unreachable: bool,
}

impl Gateway {
    fn is_linked(&self) -> bool {
        self.link.as_ref().is_some_and(|link| !link.is_closed())
    }

    /// Gives the link's name.
    fn relink(&mut self, link: Link) -> u32 {
        (self.link, self.quarantine, self.finds_unreachable) = (Some(link), None, false);
        self.seen.forget_clock();
        self.count.relink(rand::random());
        self.count.link
    }
}

impl Membership {
    pub fn new(hello: Hello, pool: &Pool, slack: Duration) -> Self {
        let unlinked = |_| Gateway { seen: SeenAttempts::new(slack), ..Gateway::default() }.into();
        Self {
            binding: hello.binding.as_deref().copied().into(),
            hello,
            gateways: pool.gateways.iter().map(unlinked).collect(),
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

    /// How it stands with the pool, in words.
    pub fn standing(&self, lacks_relay: bool) -> String {
        let linked = self.gateways.iter().map(Mutex::lock).filter(|it| it.is_linked());
        match linked.map(|it| it.quarantine.clone()).max() {
            None if lacks_relay => "the pool's relay cannot be reached".into(),
            None => "no gateway can be reached".into(),
            _ if self.answer.borrow().is_none() => WAITING.into(),
            _ if self.is_unreachable() => UNREACHABLE.into(),
            Some(Some(why)) => format!("in quarantine, which is no blame: {why}"),
            Some(None) if lacks_relay => "serving, but the pool's relay cannot be reached".into(),
            Some(None) => "serving".into(),
        }
    }

    /// Whether it has a link to any gateway.
    fn is_linked(&self) -> bool {
        self.gateways.iter().any(|it| it.lock().is_linked())
    }

    /// A gateway's refusal is final unless another keeps its link: one key may have been stolen.
    async fn heed(&self, refusal: Refusal) {
        sleep(2 * LONGEST_RETRY).await;
        if !self.is_linked() {
            self.answer.send_replace(Some(Err(refusal)));
        }
        tracing::warn!("a gateway says: {refusal}");
        sleep(RETRY_AFTER_REFUSAL).await;
    }

    pub fn note_quarantine(&self, gateway: usize, why: Option<String>) {
        self.gateways[gateway].lock().quarantine = why;
    }

    pub fn note_unreachable(&self, gateway: usize, is_so: bool) {
        let was_so = self.is_unreachable();
        self.gateways[gateway].lock().finds_unreachable = is_so;
        match (was_so, self.is_unreachable()) {
            (false, true) => tracing::warn!("this volunteer is {UNREACHABLE}"),
            (true, false) => tracing::warn!("other volunteers can dial this one again"),
            _ => {}
        }
    }

    fn is_unreachable(&self) -> bool {
        self.gateways.iter().map(Mutex::lock).any(|it| it.is_linked() && it.finds_unreachable)
    }

    /// Takes note of a checked ticket for `stage`. Only an attempt's first can be unwanted: any other
    /// needs an open session.
    pub fn note_ticket(&self, ticket: &Ticket, stage: Stage) -> Result<(), Unwanted> {
        let Gateway { seen, count, .. } = &mut *self.gateways[usize::from(ticket.gateway)].lock();
        let is_current = ticket.route[stage.position()].link == count.link;
        let counted = is_current.then(|| count.note(ticket.begun[stage.position()]));
        if ticket.position > 0 {
            return Ok(());
        }
        let counted = counted.ok_or(Unwanted::Replayed)?;
        seen.note(ticket.request, ticket.issued_ms).and(counted)
    }

    /// Takes a gateway's word, on its own link, that it has `begun` so many attempts.
    pub fn note_begun(&self, gateway: u16, begun: u64) {
        _ = self.gateways[usize::from(gateway)].lock().count.note(begun);
    }

    /// The count by which a gateway's hops age.
    pub fn begun(&self, gateway: u16) -> u64 {
        self.gateways[usize::from(gateway)].lock().count.total
    }

    /// Ends the attempt of a checked ticket.
    pub fn report(&self, ticket: &Ticket, failure: Failure) {
        self.tell_gateway(ticket, &ToGateway::Failure(ticket.request, failure));
    }

    /// Refuses the first step of an attempt that its gateway has closed.
    pub fn refuse(&self, gateway: usize, request: RequestId) {
        self.gateways[gateway].lock().seen.refuse(request);
    }

    /// The link to the gateway of a checked ticket.
    pub fn link(&self, ticket: &Ticket) -> Option<Link> {
        self.gateways[usize::from(ticket.gateway)].lock().link.clone()
    }

    /// Sends to the gateway of a checked ticket. With no link, the gateway's timeout has to do.
    pub fn tell_gateway(&self, ticket: &Ticket, message: &ToGateway) {
        if let Some(link) = self.link(ticket) {
            let _ = link.send(encode(message));
        }
    }
}

/// Whether every gateway that it has a link to confirmed that no work or audit is left, or is gone.
/// Logs why any other did not.
pub async fn leave(node: &Node) -> bool {
    node.membership.leaving.store(true, Relaxed);
    let is_done_with = async |(seat, gateway): (usize, &Mutex<Gateway>)| {
        let Some(link) = gateway.lock().link.clone() else { return true };
        if link.is_closed() {
            tracing::warn!("gateway {seat} is gone, and is not waited for");
            return true;
        }
        let why = match timeout(LEAVE_TIMEOUT, part_from(node, seat, link)).await {
            Ok(Ok(())) => return true,
            Ok(Err(LinkError::Declined)) => "it cannot reach the verifiers".into(),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it took too long".into(),
        };
        tracing::warn!("gateway {seat} has not confirmed that the work is done: {why}");
        false
    };
    let gateways = node.membership.gateways.iter().enumerate();
    join_all(gateways.map(is_done_with)).await.into_iter().all(|it| it)
}

/// Takes leave, on a new link if one ends. A gateway that is down, or whose key is withdrawn, has no
/// work left to give, like one that was so before.
async fn part_from(node: &Node, seat: usize, mut link: Link) -> Result<(), LinkError> {
    loop {
        match take_leave(&link).await {
            Err(LinkError::Closed) => sleep(LONGEST_RETRY).await,
            answer => return answer,
        }
        let peer = node.keyring.peer(Role::Gateway, seat).filter(|it| it.key == link.peer());
        let Some(peer) = peer else { return Ok(()) };
        let how = link.closed().await;
        tracing::warn!("the link to gateway {seat} has ended ({how:?}); asking it again");
        link = match dial_once(node, (Role::Gateway, seat), peer).await {
            Ok(link) => link,
            Err(error) => {
                tracing::warn!("gateway {seat} is gone, and is not waited for: {error}");
                return Ok(());
            }
        };
    }
}

/// Asks to leave until the gateway can do without it.
async fn take_leave(link: &Link) -> Result<(), LinkError> {
    let mut retry = Retry::new();
    loop {
        let reply = link.call(encode(&ToGateway::Leave), LEAVE_REPLY_TIMEOUT).await?;
        if !matches!(decode(&reply), Ok(Refusal::NotYet)) {
            return Ok(());
        }
        retry.pause().await;
    }
}

/// The binding that an earlier start kept. Blocks.
pub fn saved_binding(config: &Config) -> Option<Binding> {
    let binding = decode(&fs::read(config.binding_file.as_ref()?).ok()?).ok();
    binding.filter(|it: &Binding| it.key == config.identity.public_key())
}

/// Keeps the first true `binding` that it is given. Any of its own will do for a restored ledger.
/// Until then it keeps the latest, since its pool file may be older than the key that signed that.
fn keep_binding(node: &Node, binding: Binding) {
    let (mut kept, pool) = (node.membership.binding.lock(), node.keyring.pool());
    if binding.key == node.config.identity.public_key()
        && !kept.is_some_and(|it| pool.evidence_keys().any(|key| it.is_from(key)))
        && kept.replace(binding) != Some(binding)
        && let Some(path) = node.config.binding_file.clone()
    {
        tokio::task::spawn_blocking(move || {
            if let Err(error) = disk::replace(&path, &[&encode(&binding)]) {
                tracing::warn!("cannot save this volunteer's binding: {error}");
            }
        });
    }
}

/// Starts one task for each gateway and each auditor.
pub fn keep_links(node: &Arc<Node>) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    for (index, _) in node.config.pool.gateways_in(node.cell()) {
        tasks.spawn(keep_gateway(node.clone(), index));
    }
    tasks.spawn(keep_auditors(node.clone()));
    tasks.spawn(catch_up_on_editions(node.clone()));
    tasks
}

/// Editions come over links. A machine that slept while keys or addresses changed can make none.
async fn catch_up_on_editions(node: Arc<Node>) {
    loop {
        sleep(EDITION_EVERY.mul_f64(rand::random_range(0.5..1.0))).await;
        if !node.membership.is_linked() {
            let pool = node.keyring.pool();
            let urls = pool.gateways_in(node.cell()).map(|(_, it)| it.url.clone());
            let urls = urls.chain(node.config.join_url.clone()).collect();
            ask_for_edition(&node.keyring, urls).await;
        }
    }
}

/// Those of later editions too: to an auditor that it did not dial, it would seem to withhold its hops.
async fn keep_auditors(node: Arc<Node>) {
    let mut tasks = JoinSet::new();
    for index in 0.. {
        if node.keyring.seated(Role::Auditor, index).await.cell == node.cell() {
            tasks.spawn(keep_auditor(node.clone(), index));
        }
    }
}

async fn keep_gateway(node: Arc<Node>, index: usize) {
    let membership = &node.membership;
    let is_first = node.config.pool.gateways_in(node.cell()).all(|(other, _)| other >= index);
    if timeout(HELLO_TIMEOUT / 2, node.endpoint.reachable()).await.is_err() && is_first {
        tracing::warn!("the pool's relay is down, or refuses this invitation; still trying");
    }
    tokio::select! {
     biased;
     () = node.endpoint.reachable() => {}
     never = show_binding(&node, index) => never,
    }
    let mut retry = Retry::new();
    loop {
        let link = dial(&node, (Role::Gateway, index), &mut retry).await;
        if membership.leaving.load(Relaxed) {
            return link.close();
        }
        let name = membership.gateways[index].lock().relink(link.clone());
        let mac_key = MacKey::of(&node.config.identity, link.peer());
        // Another gateway's welcome may bring the binding between two tries.
        let hello = || {
            let binding = membership.binding.lock().map(Box::new);
            ToGateway::Hello(Hello { mac_key, link: name, binding, ..membership.hello.clone() })
        };
        match introduce::<Welcome, _>(&link, hello, membership).await {
            Some(Ok(welcome)) => {
                welcome.binding.inspect(|it| keep_binding(&node, *it));
                tracing::debug!(gateway = index, "joined as {}", welcome.name);
                // The first welcome stands, and never hides a final refusal.
                membership.answer.send_modify(|answer| _ = answer.get_or_insert(Ok(welcome)));
                tokio::select! {
                    () = retry.hold(&link) => {}
                    () = upload::keep_told(&node, &link) => {}
                }
                // The gateway has moved those sessions elsewhere, or has died with them.
                node.queue.free(node.sessions.close_from(index as u16));
            }
            Some(Err(refusal)) => {
                link.close();
                membership.heed(refusal).await;
            }
            None => link.close(),
        }
        retry.pause().await;
    }
}

/// Keeps showing its binding to a gateway. If a restore has lost that, the relay may not let it in until it is back.
async fn show_binding(node: &Node, index: usize) -> ! {
    let mut retry = Retry::new();
    loop {
        let binding = *node.membership.binding.lock();
        if let Some(binding) = binding {
            let link = dial(node, (Role::Gateway, index), &mut retry).await;
            let shown = Box::new((node.config.invitation, binding));
            _ = link.call(encode(&ToGateway::Binding(shown)), HELLO_TIMEOUT).await;
            link.close();
        }
        sleep(HELLO_TIMEOUT / 2).await;
    }
}

async fn keep_auditor(node: Arc<Node>, index: usize) {
    let (mut retry, mut said) = (Retry::new(), None);
    loop {
        let link = dial(&node, (Role::Auditor, index), &mut retry).await;
        // A hop that is to be computed again comes with its whole input.
        link.accept(node.config.pool.max_message_bytes(1).max(super::FRAME_BYTES_MIN));
        let hello = || ToAuditor::Hello(node.config.invitation);
        match introduce::<(), _>(&link, hello, &node.membership).await {
            Some(Ok(())) => {
                said = None;
                retry.hold(&link).await;
            }
            Some(Err(refusal)) => {
                if said.replace(refusal) != Some(refusal) {
                    tracing::warn!("auditor {index} says: {refusal}");
                }
                link.close();
                match refusal {
                    // Once a gateway has welcomed it, the auditor will soon hear of its binding.
                    // Until it is let in there, it would seem to withhold its hops.
                    Refusal::ForeignInvitation
                    | Refusal::Expired
                    | Refusal::SpentInvitation
                    | Refusal::Revoked => {
                        let welcomed = node.membership.answer(Result::is_ok);
                        _ = timeout(RETRY_AFTER_REFUSAL, welcomed).await;
                    }
                    _ => sleep(RETRY_AFTER_REFUSAL).await,
                }
            }
            None => link.close(),
        }
        retry.pause().await;
    }
}

/// A link to whoever has this seat, which is closed if another is given it.
async fn dial(node: &Node, (role, seat): (Role, usize), retry: &mut Retry) -> Link {
    let mut warned = false;
    loop {
        let peer = node.keyring.seated(role, seat).await;
        if peer.cell != node.cell() {
            // The seat was freed, and has gone to a node that would turn this volunteer away.
            node.keyring.unseated(role, seat, &peer).await;
            continue;
        }
        match dial_once(node, (role, seat), peer.clone()).await {
            Ok(link) => return link,
            Err(DialError::Outdated) if role == Role::Gateway => {
                node.membership.heed(Refusal::Outdated).await;
            }
            Err(error) if !warned && retry.longest == LONGEST_RETRY => {
                tracing::warn!("{}: {error}; still trying", peer.address);
                warned = true;
            }
            Err(_) => {}
        }
        retry.pause().await;
    }
}

async fn dial_once(
    node: &Node,
    (role, seat): (Role, usize),
    peer: Peer,
) -> Result<Link, DialError> {
    let link = node.endpoint.dial(peer.key, &peer.link_address()).await?;
    let (keyring, kept) = (node.keyring.clone(), link.clone());
    tokio::spawn(async move {
        tokio::select! {
            () = until_replaced(&keyring, (role, seat), &peer) => kept.close(),
            _ = kept.closed() => {}
        }
    });
    Ok(link)
}

/// Returns once the link to the `dialled` node has to go. One that moves first finishes its work on the old links, so
/// they stay until it listens only at its new address, or has had the time for that.
async fn until_replaced(keyring: &Keyring, (role, seat): (Role, usize), dialled: &Peer) {
    let is_same_node = |it: &Peer| (it.key, it.cell) == (dialled.key, dialled.cell);
    let mut retry = Retry::new();
    while let Some(listed) = keyring.peer(role, seat).filter(is_same_node) {
        let has_moved = async {
            while !is_listening(&listed).await {
                retry.pause().await;
            }
            let since = Instant::now();
            while is_listening(dialled).await && since.elapsed() < LEAVE_TIMEOUT {
                retry.pause().await;
            }
        };
        tokio::select! {
            () = keyring.unseated(role, seat, &listed) => {}
            () = has_moved, if listed.address != dialled.address => return,
        }
    }
}

async fn is_listening(peer: &Peer) -> bool {
    matches!(timeout(HELLO_TIMEOUT, TcpStream::connect(&peer.address)).await, Ok(Ok(_)))
}

/// Says hello until the answer is final. None if the link fails first.
async fn introduce<T: DeserializeOwned, H: Serialize>(
    link: &Link,
    hello: impl Fn() -> H,
    membership: &Membership,
) -> Option<Result<T, Refusal>> {
    let mut retry = Retry::new();
    loop {
        match decode(&link.call(encode(&hello()), HELLO_TIMEOUT).await.ok()?).ok()? {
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
