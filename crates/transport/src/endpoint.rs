//! A node's door: listens, dials, and keeps count of its links.
//!
//! Invariants:
//! - No link reaches the handler or a dialler before its peer has proved its key.
//! - `connect` has at most one dial in flight for each key and address.
//! - One key holds at most [`LINKS_PER_KEY`] of the links that others dialled.

use std::{
    collections::HashMap,
    future::poll_fn,
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use hearthmesh_protocol::{Address, PublicKey};
use parking_lot::Mutex;
use tokio::{
    net::TcpListener,
    runtime::Handle,
    sync::OnceCell,
    task::AbortHandle,
    time::{sleep, timeout},
};

use crate::{
    Admission, Config, DialError, Handler, Lane, Link, Listen, Reply, Traffic,
    keys::Keys,
    link::Counters,
    lobby::{Lobby, Seat},
    pump, quic, tcp,
    wire::Path,
};

/// A restarted peer's old links may linger, and a node may have more than one endpoint.
const LINKS_PER_KEY: usize = 4;
/// Links from `connect` that carry nothing for one to two of these are closed.
const IDLE: Duration = Duration::from_secs(120);
/// A handshake or two for each round of the node's other tasks.
const STRANGERS_SLICE: Duration = Duration::from_micros(500);
const ACCEPTED_PER_TURN: usize = 64;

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
    keys: Keys,
    /// Bound at the start for a QUIC listener, and otherwise by the first dial that needs it.
    quic: OnceCell<Arc<quic::Carrier>>,
    address: Option<Address>,
    counters: Arc<Counters>,
    lobby: Arc<Lobby>,
    /// Where handshakes and strangers' links run. All are one party, so that new connections are
    /// taken no faster than earlier ones are served.
    strangers: Lane,
    state: Mutex<State>,
}

type Dial = Shared<BoxFuture<'static, Result<Link, DialError>>>;

enum Listener {
    Tcp(TcpListener),
    Quic(Arc<quic::Carrier>),
}

struct State {
    handler: Arc<dyn Handler>,
    listener: Option<Listener>,
    tasks: Vec<AbortHandle>,
    dialled: Vec<Link>,
    answered: HashMap<PublicKey, Vec<Link>>,
    /// What `connect` shares: the latest dial to each key.
    cache: HashMap<PublicKey, (Address, Dial)>,
    shut_down: bool,
}

impl Endpoint {
    /// Binds the listening socket. Connections wait there until [`Self::serve`].
    pub async fn bind(config: Config) -> io::Result<Self> {
        let keys = Keys::new(&config.identity).map_err(io::Error::other)?;
        let mut quic = None;
        let (listener, address) = match &config.listen {
            Listen::Nowhere => (None, None),
            Listen::Tcp(address) => {
                let listener = tcp::listen(*address)?;
                let address = Address::Tcp(listener.local_addr()?.to_string());
                (Some(Listener::Tcp(listener)), Some(address))
            }
            Listen::Quic(local) => {
                let carrier = quic::Carrier::bind(&config.identity, *local, config.relay.as_ref());
                let carrier = quic.insert(Arc::new(carrier.await?));
                let address =
                    Address::Quic { direct: carrier.direct_addresses(), start: rand::random() };
                (Some(Listener::Quic(carrier.clone())), Some(address))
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
        let (counters, quic) = (Arc::default(), OnceCell::new_with(quic));
        let (strangers, state) = (Lane::new(STRANGERS_SLICE), state.into());
        let inner =
            Arc::new(Inner { config, keys, quic, address, counters, lobby, strangers, state });
        let sweeper = tokio::spawn(close_idle_links(Arc::downgrade(&inner)));
        inner.state.lock().tasks.push(sweeper.abort_handle());
        Ok(Self(inner))
    }

    /// Gives `handler` all links made from now on, and starts to answer dials.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        let mut state = self.0.state.lock();
        state.handler = handler;
        let task = match state.listener.take() {
            Some(Listener::Tcp(listener)) => tokio::spawn(self.clone().answer_tcp(listener)),
            Some(Listener::Quic(carrier)) => tokio::spawn(self.clone().answer_quic(carrier)),
            None => return,
        };
        state.tasks.push(task.abort_handle());
    }

    /// Waits until others can dial it, which through a relay is not at once.
    pub async fn reachable(&self) {
        if let Some(carrier) = self.0.quic.get() {
            carrier.reachable().await;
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
    /// The dial begins at once, and goes on even if nobody waits for it.
    pub fn connect(
        &self,
        peer: PublicKey,
        address: &Address,
    ) -> impl Future<Output = Result<Link, DialError>> + use<> {
        let mut state = self.0.state.lock();
        if let Some((at, dial)) = state.cache.get(&peer)
            && at == address
            && !is_spent(dial)
        {
            return dial.clone();
        }
        let (this, at) = (self.clone(), address.clone());
        let dial = async move { this.dial(peer, &at).await }.boxed().shared();
        tokio::spawn(dial.clone());
        if let Some((_, moved)) = state.cache.insert(peer, (address.clone(), dial.clone())) {
            tokio::spawn(moved.map(|link| link.map(|link| link.close())));
        }
        dial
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
                Address::Quic { direct, .. } => {
                    let (source, sink) =
                        Box::pin(self.quic(direct).await?.dial(peer, direct)).await?;
                    let link = self.link(peer, None, self.0.config.frame_limit_bytes);
                    self.keep_dialled(link, source, sink)
                }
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
        if let (Some(carrier), Ok(runtime)) = (self.0.quic.get().cloned(), Handle::try_current()) {
            runtime.spawn(async move { carrier.close().await });
        }
    }

    /// Shuts down and waits until peers have been told, as a process should before it ends.
    pub async fn close(&self) {
        if let Some(carrier) = self.0.quic.get() {
            carrier.close().await;
        }
        self.shut_down();
    }

    /// The QUIC carrier. If there is none yet, binds one on the interface that leads to the relay,
    /// or else on that of the TCP listener, or else on that which leads `towards` the peer.
    async fn quic(&self, towards: &[SocketAddr]) -> io::Result<&Arc<quic::Carrier>> {
        let Config { identity, listen, relay, .. } = &self.0.config;
        let bind = async || {
            let ip = match (relay, listen, towards.first()) {
                (Some(pass), ..) => quic::local_ip_towards(&pass.relay.address).await?,
                (None, Listen::Tcp(own), _) if !own.ip().is_unspecified() => own.ip(),
                (None, _, Some(peer)) => quic::local_ip_towards(&peer.to_string()).await?,
                (None, _, None) => return Err(io::ErrorKind::HostUnreachable.into()),
            };
            quic::Carrier::bind(identity, (ip, 0).into(), relay.as_ref()).await.map(Arc::new)
        };
        self.0.quic.get_or_try_init(|| Box::pin(bind())).await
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
        for count in 1.. {
            if count % ACCEPTED_PER_TURN == 0 {
                self.0.strangers.place(0).spawn(async {}).await;
            }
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
            self.spawn_for_stranger(async move {
                let handshake = tcp::answer(&this.0.keys, socket);
                let Some((peer, stream)) = seat.wait_for(handshake).await else { return };
                let reader = tcp::Reader::new(stream.clone());
                this.keep_answered(peer, Some(stream.clone()), seat, reader, stream);
            });
        }
    }

    async fn answer_quic(self, carrier: Arc<quic::Carrier>) {
        while let Some((incoming, from)) = carrier.incoming().await {
            let (this, mut seat) = (self.clone(), self.0.lobby.enter(from));
            self.spawn_for_stranger(async move {
                if let Some((peer, (source, sink))) = seat.wait_for(quic::answer(incoming)).await {
                    this.keep_answered(peer, None, seat, source, sink);
                }
            });
        }
    }

    fn spawn_for_stranger(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.0.strangers.place(0).spawn(work).detach();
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
                link.mark_as_stranger();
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
        let (this, watched) = (self.clone(), link.clone());
        let mut serve = Box::pin(async move {
            pump::run(&link, source, sink, handler).await;
            let answered = &mut this.0.state.lock().answered;
            let links = answered.entry(peer).or_default();
            links.retain(|other| *other != link);
            if links.is_empty() {
                answered.remove(&peer);
            }
        });
        if !watched.is_stranger() {
            return drop(tokio::spawn(serve));
        }
        self.spawn_for_stranger(async move {
            let has_ended = poll_fn(|cx| match watched.is_stranger() {
                true => serve.as_mut().poll(cx).map(|()| true),
                false => Poll::Ready(false),
            });
            if !has_ended.await {
                tokio::spawn(serve);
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
