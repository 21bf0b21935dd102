//! A node's door: listens, dials, and keeps count of its links.
//!
//! Invariants:
//! - No link reaches the handler or a dialler before its peer has proved its key.
//! - `connect` has at most one dial in flight for each key and address.
//! - One key holds at most [`LINKS_PER_KEY`] of the links that others dialled.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use hearthmesh_protocol::{Address, Identity, PublicKey};
use parking_lot::Mutex;
use tokio::{
    net::TcpListener,
    task::AbortHandle,
    time::{sleep, timeout},
};

use crate::{
    DialError, Link, Reply, Traffic, Wire,
    link::Counters,
    lobby::{Lobby, Seat},
    pump, tcp,
    wire::Path,
};

/// A restarted peer's old links may linger, and a node may have more than one endpoint.
const LINKS_PER_KEY: usize = 4;
/// Links from `connect` that carry nothing for one to two of these are closed.
const IDLE: Duration = Duration::from_secs(120);

/// How to set up an [`Endpoint`]. Start from [`Config::new`].
#[derive(Clone)]
pub struct Config {
    /// The key that this node proves to its peers.
    pub identity: Identity,
    /// Where others can dial it.
    pub listen: Listen,
    /// Delays and cuts, for tests.
    pub wire: Option<Arc<dyn Wire>>,
    /// The largest frame that a peer whom this node dialled may send.
    pub frame_limit_bytes: usize,
    /// What each link may queue before it refuses to send.
    pub queue_bytes: usize,
    /// How many handshakes and strangers may wait at once.
    pub lobby_seats: usize,
    /// How long a dial may take.
    pub dial_timeout: Duration,
}

/// Where an endpoint takes connections.
#[derive(Clone, Debug)]
pub enum Listen {
    /// It only dials.
    Nowhere,
    /// On this TCP address; port 0 picks a free one.
    Tcp(SocketAddr),
}

impl Config {
    /// Settings that suit a trusted role.
    pub fn new(identity: Identity, listen: Listen) -> Self {
        Self {
            identity,
            listen,
            wire: None,
            frame_limit_bytes: 64 << 20,
            queue_bytes: 32 << 20,
            lobby_seats: 2048,
            dial_timeout: Duration::from_secs(3),
        }
    }
}

/// What a node makes of a key that dialled it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The connection is closed at once.
    Refuse,
    /// Closed after a few seconds, or sooner under a flood, unless [`Link::accept`] is called.
    Stranger {
        /// The largest frame that it may send until then.
        frame_limit_bytes: usize,
    },
    /// It may stay.
    Member {
        /// The largest frame that it may send.
        frame_limit_bytes: usize,
    },
}

/// A node's side of its links, dialled and answered alike. Called on the link's own task, so one
/// link's messages come in order; it must not block.
pub trait Handler: Send + Sync + 'static {
    /// Decides about a peer that dialled this node and proved its key.
    fn admit(&self, peer: &PublicKey) -> Admission;

    /// Takes a message, or a call if there is a `reply`.
    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>);

    /// Called once for each link, after its last message.
    fn on_close(&self, _link: &Link) {}
}

/// The handler until there is another: enough for a node that only makes calls.
struct Deaf;

impl Handler for Deaf {
    fn admit(&self, _: &PublicKey) -> Admission {
        Admission::Refuse
    }

    fn on_message(&self, _: &Link, _: Bytes, _: Option<Reply>) {}
}

/// A handle to a node's endpoint. Cheap to clone.
#[derive(Clone)]
pub struct Endpoint(Arc<Inner>);

struct Inner {
    config: Config,
    keys: tcp::Keys,
    address: Option<Address>,
    counters: Arc<Counters>,
    lobby: Arc<Lobby>,
    state: Mutex<State>,
}

type Dial = Shared<BoxFuture<'static, Result<Link, DialError>>>;

struct State {
    handler: Arc<dyn Handler>,
    listener: Option<TcpListener>,
    tasks: Vec<AbortHandle>,
    dialled: Vec<Link>,
    answered: HashMap<PublicKey, Vec<Link>>,
    cache: HashMap<PublicKey, (Address, Dial)>,
    shut_down: bool,
}

impl Endpoint {
    /// Binds the listening socket. Connections wait there until [`Self::serve`].
    pub async fn bind(config: Config) -> io::Result<Self> {
        let keys = tcp::Keys::new(&config.identity).map_err(io::Error::other)?;
        let (listener, address) = match &config.listen {
            Listen::Nowhere => (None, None),
            Listen::Tcp(address) => {
                let listener = tcp::listen(*address)?;
                let address = Address::Tcp(listener.local_addr()?.to_string());
                (Some(listener), Some(address))
            }
        };
        let state = State {
            handler: Arc::new(Deaf),
            listener,
            tasks: Vec::new(),
            dialled: Vec::new(),
            answered: HashMap::new(),
            cache: HashMap::new(),
            shut_down: false,
        };
        let lobby = Lobby::new(config.lobby_seats);
        let counters = Arc::default();
        let inner = Arc::new(Inner { config, keys, address, counters, lobby, state: state.into() });
        let sweeper = tokio::spawn(close_idle_links(Arc::downgrade(&inner)));
        inner.state.lock().tasks.push(sweeper.abort_handle());
        Ok(Self(inner))
    }

    /// Gives `handler` all links made from now on, and starts to answer dials.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        let mut state = self.0.state.lock();
        state.handler = handler;
        if let Some(listener) = state.listener.take() {
            state.tasks.push(tokio::spawn(self.clone().answer_tcp(listener)).abort_handle());
        }
    }

    /// Where this endpoint listens, if it does.
    pub fn address(&self) -> Option<Address> {
        self.0.address.clone()
    }

    /// What all its links have carried so far.
    pub fn traffic(&self) -> Traffic {
        self.0.counters.read()
    }

    /// The open link that an earlier [`Self::connect`] made to `peer`, if any.
    pub fn connected(&self, peer: &PublicKey) -> Option<Link> {
        let state = self.0.state.lock();
        let link = state.cache.get(peer)?.1.peek()?.as_ref().ok()?;
        (!link.is_closed()).then(|| link.clone())
    }

    /// A link to `peer` that is shared between callers, and closed after some idle minutes.
    /// A peer that refuses this node shows it by closing the link.
    pub async fn connect(&self, peer: PublicKey, address: &Address) -> Result<Link, DialError> {
        let dial = {
            let mut state = self.0.state.lock();
            match state.cache.get(&peer) {
                Some((at, dial)) if at == address && !is_spent(dial) => dial.clone(),
                _ => {
                    let (this, at) = (self.clone(), address.clone());
                    let dial = async move { this.dial(peer, &at).await }.boxed().shared();
                    // A task of its own, so that a caller that gives up strands nobody.
                    tokio::spawn(dial.clone());
                    let old = state.cache.insert(peer, (address.clone(), dial.clone()));
                    if let Some(Ok(link)) = old.as_ref().and_then(|(_, old)| old.peek()) {
                        link.close();
                    }
                    dial
                }
            }
        };
        dial.await
    }

    /// A new link to `peer`, which stays open until one side closes it.
    pub async fn dial(&self, peer: PublicKey, address: &Address) -> Result<Link, DialError> {
        let dial = async {
            self.path(peer).carry_handshake().await;
            match address {
                Address::Tcp(address) => {
                    let (shown, stream) = tcp::dial(&self.0.keys, address).await?;
                    if shown != peer {
                        return Err(DialError::WrongKey);
                    }
                    let link =
                        self.link(peer, Some(stream.clone()), self.0.config.frame_limit_bytes);
                    self.keep_dialled(link, tcp::Reader::new(stream.clone()), stream)
                }
                Address::Quic(_) => Err(io::Error::from(io::ErrorKind::Unsupported).into()),
            }
        };
        timeout(self.0.config.dial_timeout, dial).await.map_err(|_| DialError::TimedOut)?
    }

    /// Stops listening, closes every link and lets go of the handler.
    pub fn shut_down(&self) {
        let mut state = self.0.state.lock();
        state.shut_down = true;
        state.listener = None;
        state.cache.clear();
        state.tasks.drain(..).for_each(|task| task.abort());
        state.dialled.iter().chain(state.answered.values().flatten()).for_each(Link::close);
        let _handler = std::mem::replace(&mut state.handler, Arc::new(Deaf));
        drop(state);
    }

    fn path(&self, peer: PublicKey) -> Path {
        Path { wire: self.0.config.wire.clone(), peer }
    }

    fn link(&self, peer: PublicKey, socket: Option<Arc<tcp::Stream>>, limit_bytes: usize) -> Link {
        let Inner { config, counters, .. } = &*self.0;
        Link::new(self.path(peer), socket, limit_bytes, config.queue_bytes, counters.clone())
    }

    fn keep_dialled(
        &self,
        link: Link,
        source: impl pump::Source + 'static,
        sink: impl pump::Sink + 'static,
    ) -> Result<Link, DialError> {
        let mut state = self.0.state.lock();
        if state.shut_down {
            return Err(DialError::ShutDown);
        }
        state.dialled.push(link.clone());
        let (this, kept, handler) = (self.clone(), link.clone(), state.handler.clone());
        tokio::spawn(async move {
            pump::run(&kept, source, sink, handler).await;
            this.0.state.lock().dialled.retain(|other| *other != kept);
        });
        Ok(link)
    }

    async fn answer_tcp(self, listener: TcpListener) {
        loop {
            let (socket, from) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    // Most likely out of file descriptors, which trying again at once won't mend.
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            let (this, mut seat) = (self.clone(), self.0.lobby.enter(Some(from.ip())));
            tokio::spawn(async move {
                let handshake = tcp::answer(&this.0.keys, socket);
                let Some((peer, stream)) = seat.wait_for(handshake).await else { return };
                let reader = tcp::Reader::new(stream.clone());
                this.keep_answered(peer, Some(stream.clone()), seat, reader, stream);
            });
        }
    }

    fn keep_answered(
        &self,
        peer: PublicKey,
        socket: Option<Arc<tcp::Stream>>,
        seat: Seat,
        source: impl pump::Source + 'static,
        sink: impl pump::Sink + 'static,
    ) {
        let handler = self.0.state.lock().handler.clone();
        let link = match handler.admit(&peer) {
            Admission::Refuse => return,
            Admission::Member { frame_limit_bytes } => self.link(peer, socket, frame_limit_bytes),
            Admission::Stranger { frame_limit_bytes } => {
                let link = self.link(peer, socket, frame_limit_bytes);
                tokio::spawn(probation(link.clone(), seat));
                link
            }
        };
        let mut state = self.0.state.lock();
        if state.shut_down {
            return link.close();
        }
        let links = state.answered.entry(peer).or_default();
        links.push(link.clone());
        if links.len() > LINKS_PER_KEY {
            links.remove(0).close();
        }
        let this = self.clone();
        tokio::spawn(async move {
            pump::run(&link, source, sink, handler).await;
            let answered = &mut this.0.state.lock().answered;
            let links = answered.entry(peer).or_default();
            links.retain(|other| *other != link);
            if links.is_empty() {
                answered.remove(&peer);
            }
        });
    }
}

/// Holds a stranger's seat until it is accepted, and closes its link if that does not happen.
async fn probation(link: Link, mut seat: Seat) {
    if seat.wait_for(link.accepted_or_closed().map(Ok)).await.is_none() {
        link.expel();
    }
}

/// Whether a dial has failed, or its link has closed since.
fn is_spent(dial: &Dial) -> bool {
    dial.peek().is_some_and(|done| done.as_ref().map_or(true, Link::is_closed))
}

async fn close_idle_links(inner: Weak<Inner>) {
    loop {
        sleep(IDLE).await;
        let Some(inner) = inner.upgrade() else { return };
        inner.state.lock().cache.retain(|_, (_, dial)| {
            if let Some(Ok(link)) = dial.peek()
                && !link.take_used()
            {
                link.close();
            }
            !is_spent(dial)
        });
    }
}
