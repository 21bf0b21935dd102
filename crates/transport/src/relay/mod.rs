//! The pool's own relay. It tells volunteers their public addresses so that they can punch holes,
//! and carries their packets where that fails. It cannot read them.
//!
//! It speaks iroh's protocol. iroh's own server is not used, since that bounds nothing that a stranger
//! holds, and lets any member have another put out.
//!
//! Invariants:
//! - It serves only those whom its [`Door`] admits, on one connection for each invitation.
//! - Until then a connection has a seat in the admission queue, as has each that asks for its address.
//! - Nothing that one member sends ends another's connection.

mod arrival;
mod inbox;
mod probe;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, SinkExt, StreamExt, TryStreamExt, stream};
use hearthmesh_protocol::{Identity, Invitation, PublicKey, message::Refusal};
use iroh_relay::{
    MAX_PACKET_SIZE, protos::common::FrameType, quic::ALPN_QUIC_ADDR_DISC, server::Access,
};
use noq::crypto::rustls::QuicServerConfig;
use parking_lot::{Mutex, RwLock};
use rustls::ServerConfig;
use tokio::{
    sync::Notify,
    task::{JoinSet, coop::consume_budget},
    time::{Instant, sleep_until, timeout},
};

pub use self::probe::probe_relay;
use self::{arrival::Socket, inbox::Inbox};
use crate::{
    Lane, admit, keys, party_at,
    queue::{HELLO_TIMEOUT, STRANGERS_SLICE},
    tcp,
};

/// For TCP and for UDP each. A volunteer that loses its seat on UDP has its address, and asks again later.
const SEATS: usize = 1_024;
/// QUIC sends ten at most. Each costs the receiver as much as a whole frame does.
const PACKETS_PER_FRAME_MAX: usize = 16;
/// Each member may send so often, and is sent no more: 20,000 packets a second, or some 200 Mbit/s. A
/// receiver that gets more than it can read drops everybody's alike.
const PACKET_EVERY: Duration = Duration::from_micros(50);
/// A larger packet counts as several. QUIC sends none.
const PACKET_BYTES_MAX: usize = 1_500;
/// Of the packets that a member was sent, it may still answer so many beyond its rate.
const ANSWERS_MAX: usize = 4_096;
const BURST: Duration = Duration::from_millis(10);
/// An invitation that is not bound yet fits any key, and each new one costs the volunteers that it dials.
const NEW_KEY_EVERY: Duration = Duration::from_secs(1);
/// They never forget a key, so that wait doubles after each so many: under a hundred keys in a year.
const KEYS_PER_DOUBLING: u32 = 4;
/// For a port that the system picks, which it does for TCP alone.
const PORT_TRIES: usize = 16;

const PACKET: u8 = FrameType::ClientToRelayDatagram as u8;
const PACKETS: u8 = FrameType::ClientToRelayDatagramBatch as u8;
const PING: u8 = FrameType::Ping as u8;

/// What a volunteer needs to use the relay.
#[derive(Clone, Debug)]
pub struct RelayPass {
    /// Where it is, and the key that it must prove.
    pub relay: hearthmesh_protocol::Relay,
    /// Shows that the volunteer belongs to the pool.
    pub invitation: Invitation,
}

/// Says whether a key may use an invitation.
pub type Door = Box<dyn Fn(&Invitation, PublicKey) -> Result<(), Refusal> + Send + Sync>;

/// A running relay. Dropping it stops it.
pub struct RelayServer {
    address: SocketAddr,
    members: Arc<Members>,
    _listeners: JoinSet<()>,
}

struct Members {
    door: Door,
    present: RwLock<Present>,
    carried_bytes: AtomicU64,
}

#[derive(Default)]
struct Present {
    by_key: HashMap<PublicKey, Arc<Member>>,
    /// Each invitation's latest key, which may have left, when that first entered, and how many came before.
    by_serial: HashMap<u64, (PublicKey, Instant, u32)>,
}

/// One connection that was admitted.
struct Member {
    key: PublicKey,
    invitation: Invitation,
    inbox: Inbox,
    put_out: Notify,
}

impl RelayServer {
    /// Listens on one port number, for both TCP and UDP.
    pub async fn start(identity: &Identity, listen: SocketAddr, door: Door) -> io::Result<Self> {
        let tls = keys::proving_key(identity).map_err(io::Error::other)?;
        let lane = Lane::new(STRANGERS_SLICE);
        let bind = || {
            let listener = tcp::listen(listen)?;
            let address = listener.local_addr()?;
            io::Result::Ok((listener, address, tell_addresses(tls.clone(), address, lane.clone())?))
        };
        let tries = if listen.port() == 0 { PORT_TRIES } else { 1 };
        let (listener, address, telling) =
            (1..tries).fold(bind(), |it, _| it.or_else(|_| bind()))?;
        let (present, carried_bytes) = Default::default();
        let (members, mut listeners) =
            (Arc::new(Members { door, present, carried_bytes }), JoinSet::new());
        listeners.spawn(telling);

        let arrivals = stream::poll_fn(move |cx| listener.poll_accept(cx).map(Some));
        let arrivals = arrivals.map_ok(|(socket, from)| (Some(party_at(from.ip())), socket));
        let (tls, door) = (Arc::new(tls), members.clone());
        let answer = move |socket, _| {
            timeout(HELLO_TIMEOUT, door.clone().answer(tls.clone(), socket)).map(drop)
        };
        listeners.spawn(admit((SEATS, lane), arrivals, answer));
        Ok(Self { address, members, _listeners: listeners })
    }

    /// Puts out those whom its door no longer admits.
    pub fn review(&self) {
        let present: Vec<_> = self.members.present.read().by_key.values().cloned().collect();
        for member in present {
            if (self.members.door)(&member.invitation, member.key).is_err() {
                self.members.present.write().remove(&member);
            }
        }
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// How many volunteers are connected.
    pub fn volunteers(&self) -> usize {
        self.members.present.read().by_key.len()
    }

    /// The bytes that it has carried between volunteers.
    pub fn carried_bytes(&self) -> u64 {
        self.members.carried_bytes.load(Relaxed)
    }
}

impl Drop for RelayServer {
    fn drop(&mut self) {
        self.members.present.read().by_key.values().for_each(|it| it.put_out.notify_one());
    }
}

/// Holds QUIC connections that carry nothing but the address from which they come.
fn tell_addresses(
    mut tls: ServerConfig,
    address: SocketAddr,
    lane: Lane,
) -> io::Result<impl Future<Output = ()>> {
    tls.alpn_protocols = vec![ALPN_QUIC_ADDR_DISC.to_vec()];
    let tls = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
    let (mut config, mut transport) =
        (noq::ServerConfig::with_crypto(Arc::new(tls)), noq::TransportConfig::default());
    transport
        .max_concurrent_uni_streams(0u8.into())
        .max_concurrent_bidi_streams(0u8.into())
        .datagram_receive_buffer_size(None)
        .send_observed_address_reports(true);
    config.transport_config(transport.into()).max_incoming(8 * SEATS).incoming_buffer_size(4 << 10);
    let arrivals = stream::unfold(noq::Endpoint::server(config, address)?, async |endpoint| {
        let incoming = endpoint.accept().await?;
        Some((Ok((Some(party_at(incoming.remote_address().ip())), incoming)), endpoint))
    });
    let hold = |incoming: noq::Incoming, _| async {
        if let Ok(connection) = incoming.await {
            connection.closed().await;
        }
    };
    Ok(admit((SEATS, lane), arrivals.boxed(), hold))
}

impl Members {
    /// Runs in a seat, and is dropped if that is needed.
    async fn answer(
        self: Arc<Self>,
        tls: Arc<ServerConfig>,
        socket: tokio::net::TcpStream,
    ) -> Option<()> {
        let (mut socket, invitation, proof) = arrival::greet(tls, socket).await?;
        let entry = self.enter(invitation, PublicKey(*proof.client_key.as_bytes()));
        let member = match entry {
            Ok(member) => member,
            Err(reason) => {
                let refusal = Access::Deny { reason: Some(reason) };
                return proof.authorize_if(refusal, &mut socket).await.ok().map(drop);
            }
        };
        let members = self.clone();
        let member = scopeguard::guard(member, move |it| members.present.write().remove(&it));
        // A review that came just before it entered has missed it.
        (self.door)(&member.invitation, member.key).ok()?;
        proof.authorize_if(Access::Allow, &mut socket).await.ok()?;
        socket.allow_frames_of(MAX_PACKET_SIZE);
        tokio::spawn(async move { self.serve(&member, socket).await });
        Some(())
    }

    /// In the place of the key's earlier connection, which may be dead.
    fn enter(&self, invitation: Option<Invitation>, key: PublicKey) -> Result<Arc<Member>, String> {
        let invitation = invitation.ok_or("this relay is for one pool's volunteers")?;
        (self.door)(&invitation, key).map_err(|refusal| refusal.to_string())?;
        let (mut present, serial) = (self.present.write(), invitation.terms.ration());
        match present.by_serial.get(&serial).copied() {
            Some((latest, ..)) if latest == key => {}
            Some((other, since, earlier))
                if since.elapsed()
                    < NEW_KEY_EVERY * 2u32.saturating_pow(earlier / KEYS_PER_DOUBLING)
                    || present.by_key.get(&other).is_some_and(|it| it.serial() == serial) =>
            {
                return Err("another key is using this invitation".into());
            }
            latest => {
                let earlier = latest.map_or(0, |it| it.2 + 1);
                present.by_serial.insert(serial, (key, Instant::now(), earlier));
            }
        }
        if let Some(earlier) = present.by_key.get(&key).cloned() {
            present.remove(&earlier);
        }
        let (inbox, put_out) = Default::default();
        let member = Arc::new(Member { key, invitation, inbox, put_out });
        present.by_key.insert(key, member.clone());
        Ok(member)
    }

    /// TCP's own tests find a connection that is dead, so a member may be as slow as it likes.
    async fn serve(&self, member: &Member, socket: Socket) {
        let (mut sink, mut source) = socket.split();
        let answers = Answers::default();
        let read = async {
            let mut paid_until = Instant::now();
            while let Some(Ok(frame)) = source.next().await
                && let Some(packets) = self.take(member, &frame)
            {
                pay_for(answers.beyond(packets), &mut paid_until).await;
            }
        };
        let write = async {
            let mut paid_until = Instant::now();
            while let (frame, packets) = member.inbox.next().await
                && sink.send(frame).await.is_ok()
            {
                answers.allow(packets);
                pay_for(packets, &mut paid_until).await;
            }
        };
        tokio::select! {
            () = member.put_out.notified() => {}
            () = read => {}
            () = write => {}
        }
    }

    /// Gives the number of packets in `frame`, or none if no volunteer's program would send it.
    ///
    /// One with packets is its type, the receiver's key, a byte of flags, the size of each packet if there
    /// are several, and the packets. The receiver gets the same, with the sender's key.
    fn take(&self, sender: &Member, frame: &[u8]) -> Option<usize> {
        let (&kind, body) = frame.split_first()?;
        if (kind, body.len()) == (PING, 8) {
            let pong = [&[FrameType::Pong as u8], body].concat();
            sender.inbox.push(sender.serial(), (pong.into(), 1));
            return Some(1);
        }
        let (receiver, rest) = body.split_first_chunk()?;
        let (kind, packets) = match (kind, rest) {
            (PACKET, [_, _, ..]) => (FrameType::RelayToClientDatagram, 1),
            (PACKETS, [_, high, low, packets @ ..]) => {
                let size = usize::from(u16::from_be_bytes([*high, *low]));
                (1..=PACKETS_PER_FRAME_MAX * size).contains(&packets.len()).then_some(())?;
                (FrameType::RelayToClientDatagramBatch, packets.len().div_ceil(size))
            }
            _ => return None,
        };
        let packets = packets.max(rest.len().div_ceil(PACKET_BYTES_MAX));
        let receiver = self.present.read().by_key.get(&PublicKey(*receiver)).cloned();
        if let Some(receiver) = receiver {
            self.carried_bytes.fetch_add(rest.len() as u64, Relaxed);
            let frame = [&[kind as u8][..], &sender.key.0, rest].concat();
            receiver.inbox.push(sender.serial(), (frame.into(), packets));
        }
        Some(packets)
    }
}

/// The packets that a member may send for nothing. QUIC answers some kinds of junk packet for packet, so
/// whoever floods a member would otherwise use up its rate.
#[derive(Default)]
struct Answers(Mutex<usize>);

impl Answers {
    /// It has been sent so many `packets`.
    fn allow(&self, packets: usize) {
        let mut free = self.0.lock();
        *free = ANSWERS_MAX.min(*free + packets);
    }

    /// It sends so many `packets`. Gives those that count.
    fn beyond(&self, packets: usize) -> usize {
        let mut free = self.0.lock();
        let answers = packets.min(*free);
        *free -= answers;
        packets - answers
    }
}

/// Waits as long as it takes to keep one way of a connection to its rate.
async fn pay_for(packets: usize, paid_until: &mut Instant) {
    let now = Instant::now();
    *paid_until = now.max(*paid_until) + PACKET_EVERY * packets as u32;
    if *paid_until > now + BURST {
        sleep_until(*paid_until - BURST).await;
    }
    consume_budget().await;
}

impl Member {
    fn serial(&self) -> u64 {
        self.invitation.terms.ration()
    }
}

impl Present {
    fn remove(&mut self, member: &Arc<Member>) {
        member.put_out.notify_one();
        if self.by_key.get(&member.key).is_some_and(|it| Arc::ptr_eq(it, member)) {
            self.by_key.remove(&member.key);
        }
    }
}
