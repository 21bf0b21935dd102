//! Where a node listens and dials, and keeps count of its links.
//!
//! Invariants:
//! - No link reaches the handler or a dialler before its peer has proved its key.
//! - `connect` has at most one dial in flight for each key and address.
//! - One key holds at most [`LINKS_PER_KEY`] of the links that others dialled.
//! - A handshake, and a stranger's link, has a seat in the admission queue until it is accepted.

use std::{collections::HashMap, io, net::SocketAddr, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, Shared, maybe_done, select},
    stream::{self, BoxStream},
};
use hearthmesh_protocol::{Address, PublicKey};
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::OnceCell, task::AbortHandle, time::timeout};

use crate::{
    Admission, Config, DialError, Handler, Lane, Link, Listen, Party, Scope, Traffic, admit,
    carrier::Carrier,
    keys::Keys,
    party_at, pump,
    queue::{HELLO_TIMEOUT, STRANGERS_SLICE},
    quic, tcp,
    wire::Path,
};

/// A restarted peer's old links may linger, and a node may have more than one endpoint.
const LINKS_PER_KEY: usize = 4;
/// Links from `connect` that carry nothing for one to two of these are closed.
const IDLE: Duration = Duration::from_secs(120);

/// A handle to a node's endpoint. Cheap to clone.
#[derive(Clone)]
pub struct Endpoint(Arc<Inner>);

struct Inner {
    config: Config,
    keys: Keys,
    /// Bound at the start for a QUIC listener, and otherwise by the first dial that needs it.
    quic: OnceCell<quic::Socket>,
    address: Option<Address>,
    traffic: Arc<Mutex<Traffic>>,
    state: Mutex<State>,
}

type Dialled = Result<Link, DialError>;
type Dial = Shared<BoxFuture<'static, Dialled>>;
type Handshake = BoxFuture<'static, io::Result<Carrier>>;
type Arrival = io::Result<(Option<Party>, Handshake)>;

#[derive(Default)]
struct State {
    /// A node that only makes calls needs none.
    handler: Option<Arc<dyn Handler>>,
    /// The connections that others make, and then the task that takes them.
    arrivals: Option<BoxStream<'static, Arrival>>,
    listening: Option<AbortHandle>,
    /// By peer, and by whether this node dialled.
    links: HashMap<(PublicKey, bool), Vec<Link>>,
    /// What `connect` shares: the latest dial to each key.
    cache: HashMap<PublicKey, (Address, Dial)>,
    is_shut_down: bool,
}

impl Endpoint {
    /// Binds the listening socket. Connections wait there until [`Self::serve`].
    pub async fn bind(config: Config) -> io::Result<Self> {
        let traffic = Arc::<Mutex<Traffic>>::default();
        let (keys, mut quic) =
            (Keys::new(&config.identity, &config.versions).map_err(io::Error::other)?, None);
        let (address, arrivals) = match config.listen {
            Listen::Nowhere => (None, None),
            Listen::Tcp(address) => {
                let (listener, keys) = (tcp::listen(address)?, keys.clone());
                let address = Address::Tcp(listener.local_addr()?.to_string());
                let arrivals = stream::poll_fn(move |cx| listener.poll_accept(cx).map(Some));
                let arrivals = arrivals.map_ok(move |(socket, from)| {
                    (Some(party_at(from.ip())), tcp::answer(keys.clone(), socket).boxed())
                });
                (Some(address), Some(arrivals.boxed()))
            }
            Listen::Quic(local) => {
                let socket =
                    quic.insert(quic::Socket::bind(&config, local, traffic.clone()).await?);
                let (direct, start) = (socket.direct_addresses(), rand::random());
                let (arrivals, socket) = (socket.incoming(), socket.clone());
                let arrivals =
                    arrivals.map(move |(from, it)| Ok((from, socket.clone().answer(it).boxed())));
                (Some(Address::Quic { direct, start }), Some(arrivals.boxed()))
            }
        };
        let (quic, state) =
            (OnceCell::new_with(quic), State { arrivals, ..State::default() }.into());
        Ok(Self(Arc::new(Inner { config, keys, quic, address, traffic, state })))
    }

    /// Gives `handler` all links made from now on, and starts to answer dials.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        let (mut state, this) = (self.0.state.lock(), self.clone());
        state.handler = Some(handler);
        if let Some(arrivals) = state.arrivals.take() {
            let seats = (self.0.config.stranger_seats, Lane::new(STRANGERS_SLICE));
            let answer = move |handshake, _| this.clone().answer(handshake).map(drop);
            state.listening = Some(tokio::spawn(admit(seats, arrivals, answer)).abort_handle());
        }
    }

    /// Waits until others can dial it, which through a relay is not at once.
    pub async fn reachable(&self) {
        if let Some(socket) = self.0.quic.get() {
            socket.reachable().await;
        }
    }

    /// Whether it needs a relay, and is connected to none.
    pub fn lacks_relay(&self) -> bool {
        self.0.quic.get().is_some_and(quic::Socket::lacks_relay)
    }

    /// From now on the relay has to prove `key`. Returns only if this endpoint cannot keep to that, and has to go.
    pub async fn replace_relay_key(&self, key: PublicKey) {
        if let Ok(socket) = self.quic(&[]).await {
            socket.replace_relay_key(key).await;
        }
    }

    /// Where this endpoint listens, if it does.
    pub fn address(&self) -> Option<Address> {
        self.0.address.clone()
    }

    /// What all its links have carried so far.
    pub fn traffic(&self) -> Traffic {
        *self.0.traffic.lock()
    }

    /// The open link that an earlier [`Self::connect`] made to `peer`, if any.
    pub fn connected(&self, peer: &PublicKey) -> Option<Link> {
        let link = self.0.state.lock().cache.get(peer)?.1.peek()?.clone();
        link.ok().filter(|link| !link.is_closed())
    }

    /// The links to `peer` that this node has dialled, and that have not ended.
    pub fn dialled(&self, peer: PublicKey) -> Vec<Link> {
        self.0.state.lock().links.get(&(peer, true)).cloned().unwrap_or_default()
    }

    /// A link to `peer` that is shared between callers, and closed after some idle minutes.
    /// A peer that refuses this node shows it by closing the link.
    /// The dial begins at once, and goes on even if nobody waits for it.
    pub fn connect(
        &self,
        peer: PublicKey,
        address: &Address,
    ) -> impl Future<Output = Dialled> + use<> {
        let mut state = self.0.state.lock();
        if let Some((_, dial)) =
            state.cache.get(&peer).filter(|it| it.0 == *address && !is_spent(&it.1))
        {
            return dial.clone();
        }
        let (this, at) = (self.clone(), address.clone());
        let dial =
            async move { this.dial_in(this.0.config.scope, peer, &at).await }.boxed().shared();
        tokio::spawn(self.clone().close_when_idle(peer, dial.clone()));
        if let Some((_, moved)) = state.cache.insert(peer, (address.clone(), dial.clone())) {
            tokio::spawn(moved.map(|link| link.map(|link| link.close())));
        }
        dial
    }

    async fn close_when_idle(self, peer: PublicKey, dial: Dial) {
        if let Ok(link) = dial.await {
            while link.take_used() && timeout(IDLE, link.closed()).await.is_err() {}
            link.close();
        }
        let cache = &mut self.0.state.lock().cache;
        if cache.get(&peer).is_some_and(|(_, latest)| is_spent(latest)) {
            cache.remove(&peer);
        }
    }

    /// A new link to `peer`, which stays open until one side closes it. The address is believed.
    pub async fn dial(&self, peer: PublicKey, address: &Address) -> Result<Link, DialError> {
        self.dial_in(Scope::Machine, peer, address).await
    }

    async fn dial_in(&self, scope: Scope, peer: PublicKey, at: &Address) -> Dialled {
        let dial = Box::pin(async {
            self.path(peer).carry_handshake().await;
            let sockets = scope.resolve(at).await?;
            Ok::<_, DialError>(match at {
                Address::Tcp(_) => tcp::dial(&self.0.keys, &sockets).await?,
                Address::Quic { .. } => self.quic(&sockets).await?.dial(peer, &sockets).await?,
            })
        });
        let carrier =
            timeout(self.0.config.dial_timeout, dial).await.or(Err(DialError::TimedOut))??;
        if carrier.peer != peer {
            return Err(DialError::WrongKey);
        }
        let (link, task) = self.keep(carrier, 0, true)?;
        link.accept(self.0.config.frame_limit_bytes);
        tokio::spawn(task);
        Ok(link)
    }

    /// Stops listening, closes every link and lets go of the handler.
    pub fn shut_down(&self) {
        let ended = State { is_shut_down: true, ..State::default() };
        let state = std::mem::replace(&mut *self.0.state.lock(), ended);
        state.listening.inspect(|task| task.abort());
        state.links.values().flatten().for_each(Link::close);
        if let (Some(socket), Ok(runtime)) = (self.0.quic.get(), Handle::try_current()) {
            runtime.spawn(socket.clone().close());
        }
    }

    /// Shuts down and waits until peers have been told, as a process should before it ends.
    pub async fn close(&self) {
        if let Some(socket) = self.0.quic.get() {
            socket.clone().close().await;
        }
        self.shut_down();
    }

    /// The QUIC socket. If there is none yet, binds one on the interface that leads to the relay,
    /// or else on that of the TCP listener, or else on that which leads `towards` the peer.
    async fn quic(&self, towards: &[SocketAddr]) -> io::Result<&quic::Socket> {
        let Config { listen, relay, .. } = &self.0.config;
        let bind = async || {
            let ip = match (relay, listen, towards.first()) {
                (Some(pass), ..) => quic::local_ip_towards(&pass.relay.address).await?,
                (None, Listen::Tcp(own), _) if !own.ip().is_unspecified() => own.ip(),
                (None, _, Some(peer)) => quic::local_ip_towards(&peer.to_string()).await?,
                (None, _, None) => return Err(io::ErrorKind::HostUnreachable.into()),
            };
            quic::Socket::bind(&self.0.config, (ip, 0).into(), self.0.traffic.clone()).await
        };
        self.0.quic.get_or_try_init(|| Box::pin(bind())).await
    }

    fn path(&self, peer: PublicKey) -> Path {
        Path { wire: self.0.config.wire.clone(), peer }
    }

    /// A stranger's link on `carrier`, and the task that serves it.
    fn keep(
        &self,
        carrier: Carrier,
        limit_bytes: usize,
        dialled: bool,
    ) -> Result<(Link, BoxFuture<'static, ()>), DialError> {
        let Carrier { peer, version, mut source, mut sink, shortcut } = carrier;
        let Inner { config, traffic, state, .. } = &*self.0;
        let state = Some(state.lock()).filter(|state| !state.is_shut_down);
        let (mut state, path) = (state.ok_or(DialError::ShutDown)?, self.path(peer));
        let link =
            Link::new(path, version?, shortcut, limit_bytes, config.queue_bytes, traffic.clone());
        let links = state.links.entry((peer, dialled)).or_default();
        links.push(link.clone());
        if !dialled && links.len() > LINKS_PER_KEY {
            links.remove(0).close();
        }
        let (this, kept, handler) = (self.clone(), link.clone(), state.handler.clone());
        let task = async move {
            pump::run(&kept, &mut source, &mut *sink, handler.as_deref()).await;
            let all = &mut this.0.state.lock().links;
            let mut links = all.remove(&(peer, dialled)).unwrap_or_default();
            links.retain(|other| *other != kept);
            all.extend((!links.is_empty()).then_some(((peer, dialled), links)));
        };
        Ok((link, task.boxed()))
    }

    /// Runs in a seat, and is dropped if that is needed.
    async fn answer(self, handshake: Handshake) -> Option<()> {
        let carrier = timeout(HELLO_TIMEOUT, handshake).await.ok()?.ok()?;
        let handler = self.0.state.lock().handler.clone()?;
        let (limit_bytes, is_member) = match handler.admit(&carrier.peer) {
            Admission::Refuse => return None,
            Admission::Stranger { frame_limit_bytes } => (frame_limit_bytes, false),
            Admission::Member { frame_limit_bytes } => (frame_limit_bytes, true),
        };
        let ((link, task), runtime) =
            (self.keep(carrier, limit_bytes, false).ok()?, Handle::current());
        if is_member {
            link.accept(limit_bytes);
        }
        // However its time in the seat ends, the link's task goes on: to serve it, or to close it.
        let mut task = scopeguard::guard(maybe_done(task), |task| {
            link.expel();
            runtime.spawn(task);
        });
        timeout(HELLO_TIMEOUT, select(link.accepted().boxed(), &mut *task)).await.ok().map(drop)
    }
}

/// Whether a dial has failed, or its link has closed since.
fn is_spent(dial: &Dial) -> bool {
    dial.peek().is_some_and(|done| done.as_ref().map_or(true, Link::is_closed))
}
