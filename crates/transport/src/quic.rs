//! The carrier for volunteers behind a NAT: one QUIC stream for each link, through iroh, which
//! punches holes and falls back on the pool's relay.
//!
//! Invariants:
//! - Packets go only to peers and to the pool's own relay, from one local address. There is no port
//!   mapping, no public relay, no DNS and no candidate from any other interface.
//! - iroh never forgets a key, so it is told only of those that the relay has let in, or that we dial.

use std::{
    collections::HashMap,
    future::{pending, ready},
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, future::join_all, stream};
use hearthmesh_protocol::PublicKey;
use iroh::{
    EndpointAddr, RelayMap, RelayMode, RelayUrl, SecretKey, Watcher,
    dns::DnsResolver,
    endpoint::{
        ConnectOptions, Connection, Incoming, IncomingAddr, NetReportConfig, PortmapperConfig,
        QuicTransportConfig, RecvStream, SendStream, presets,
    },
};
use iroh_relay::{RelayConfig, RelayQuicConfig, tls::CaTlsConfig};
use parking_lot::Mutex;
use tokio::{
    net::{UdpSocket, lookup_host},
    time::{sleep, timeout},
};

use crate::{
    Config, DialError, Party, Traffic,
    carrier::{Carrier, Sink},
    frame::Frame,
    keys::{self, PinnedKey},
    meter::{Meter, Reading},
    queue::{party_at, party_of},
    screen, versions,
};

/// QUIC has no reset from a dead process's kernel, so only silence tells that a peer is gone.
const KEEP_ALIVE: Duration = Duration::from_secs(3);
/// A relayed link falls silent for up to 15 s while either end finds its way back to the relay.
const SILENCE_MS: u32 = 20_000;
/// From one party. For each new key that it is told of, iroh holds some 16 KB for a minute.
const HANDSHAKES_PER_S: usize = 32;
const LOOK_FOR_RELAY_EVERY: Duration = Duration::from_secs(1);
/// An honest relay stops within seconds of its key's replacement. But iroh takes up to 20 s to notice one that is unplugged.
const RELAY_STOPS_WITHIN: Duration = Duration::from_secs(25);

/// A UDP socket, and the ways to the relays.
#[derive(Clone)]
pub(crate) struct Socket {
    endpoint: iroh::Endpoint,
    relays: Vec<Arc<RelayConfig>>,
    relay_key: PinnedKey,
    /// Of the versions that it speaks, newest first.
    names: Vec<Vec<u8>>,
    /// Its endpoint's.
    traffic: Arc<Mutex<Traffic>>,
}

/// The local address from which packets to `host_and_port` would leave. Sends none.
pub async fn local_ip_towards(host_and_port: &str) -> io::Result<IpAddr> {
    let remote = resolve(host_and_port).await?;
    let any: IpAddr =
        if remote.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).await?;
    socket.connect(remote).await?;
    Ok(socket.local_addr()?.ip())
}

/// Prefers IPv4, so that all volunteers end up in one family.
pub(crate) async fn resolve(host_and_port: &str) -> io::Result<SocketAddr> {
    let address = lookup_host(host_and_port).await?.min_by_key(SocketAddr::is_ipv6);
    address.ok_or_else(|| io::Error::other(format!("`{host_and_port}` has no address")))
}

impl Socket {
    pub async fn bind(
        config: &Config,
        local: SocketAddr,
        traffic: Arc<Mutex<Traffic>>,
    ) -> io::Result<Self> {
        let (identity, names) = (&config.identity, versions::spoken(&config.versions));
        if local.ip().is_unspecified() {
            return Err(io::Error::other("QUIC takes one local address, not all of them"));
        }
        let one_stream = QuicTransportConfig::builder()
            .max_concurrent_bidi_streams(1u32.into())
            .max_concurrent_uni_streams(0u32.into())
            .datagram_receive_buffer_size(None)
            .keep_alive_interval(KEEP_ALIVE)
            .max_idle_timeout(Some(iroh::endpoint::VarInt::from_u32(SILENCE_MS).into()));
        // The HTTPS probe finds the relay even where UDP is blocked, and goes nowhere else.
        let mut probes = NetReportConfig::minimal();
        probes.https_probes = true;
        let mut builder = iroh::Endpoint::builder(presets::Minimal)
            .crypto_provider(screen::provider(screen::Bounds::new(config.scope, local.ip())).into())
            .secret_key(SecretKey::from_bytes(&identity.seed()))
            .alpns(names.clone())
            .transport_config(one_stream.build())
            .portmapper_config(PortmapperConfig::Disabled)
            .net_report_config(probes)
            .clear_address_lookup()
            .dns_resolver(DnsResolver::builder().disable_fallback().build())
            .relay_mode(RelayMode::Disabled)
            .clear_ip_transports()
            .bind_addr(local)
            .map_err(io::Error::other)?;

        let mut relays = Vec::new();
        if let Some(pass) = &config.relay {
            let found = join_all(pass.relay.addresses().map(|it| resolve(it))).await;
            // One whose name cannot be looked up is as good as down.
            let is_any_found = found.iter().any(Result::is_ok);
            for address in found.into_iter().filter(|it| it.is_ok() || !is_any_found) {
                let address = address?;
                let url: RelayUrl =
                    format!("https://{address}").parse().map_err(io::Error::other)?;
                let config = RelayConfig::new(url, Some(RelayQuicConfig::new(address.port())));
                relays.push(Arc::new(
                    config.with_auth_token(pass.invitation.conceal(identity.public_key())),
                ));
            }
            builder = builder.relay_mode(RelayMode::Custom(RelayMap::from_iter(relays.clone())));
        }
        let relay_key = PinnedKey::new(config.relay.as_ref().map(|it| it.relay.key));
        let verifier = keys::only(relay_key.clone());
        let pinned =
            CaTlsConfig::custom_server_cert_verifier(Arc::new(move |_| Ok(verifier.clone())));
        let endpoint = builder.ca_tls_config(pinned).bind().await.map_err(io::Error::other)?;
        Ok(Self { endpoint, relays, relay_key, names, traffic })
    }

    /// The addresses for others to try. With a relay there are none: a home's own addresses mean
    /// nothing outside it, and the relay tells each side where to punch.
    pub fn direct_addresses(&self) -> Vec<SocketAddr> {
        if self.relays.is_empty() { self.endpoint.bound_sockets() } else { Vec::new() }
    }

    pub async fn dial(&self, peer: PublicKey, direct: &[SocketAddr]) -> io::Result<Carrier> {
        let id = iroh::PublicKey::from_bytes(&peer.0).map_err(io::Error::other)?;
        let address =
            direct.iter().copied().fold(EndpointAddr::new(id), EndpointAddr::with_ip_addr);
        let address =
            self.relays.iter().map(|it| it.url.clone()).fold(address, EndpointAddr::with_relay_url);
        let older = ConnectOptions::new().with_additional_alpns(self.names[1..].to_vec());
        let dial = self.endpoint.connect_with_opts(address, &self.names[0], older).await;
        let connection = dial.map_err(io::Error::other)?.await.map_err(io::Error::other)?;
        Ok(self.punching(connection.open_bi().await?, connection))
    }

    /// Completes a handshake. The stream shows itself with the dialler's first frame.
    pub async fn answer(self, incoming: Incoming) -> io::Result<Carrier> {
        if let IncomingAddr::Relay { .. } = incoming.remote_addr() {
            let connection = incoming.await.map_err(io::Error::other)?;
            return Ok(self.punching(connection.accept_bi().await?, connection));
        }
        // In this form iroh has not been told of it. It needs no hole punched.
        let connection = incoming.accept()?.into_0rtt();
        let streams = connection.accept_bi().await?;
        if streams.1.is_0rtt() {
            return Err(io::Error::other("data came before the dialler had proved its key"));
        }
        let id = connection.remote_id().map_err(io::Error::other)?;
        if self.endpoint.remote_info(id).await.is_some() {
            let known = connection.handshake_completed().await.map_err(io::Error::other)?;
            return Ok(self.punching(streams, known));
        }
        let version = versions::agreed(&connection.alpn().unwrap_or_default());
        let read = move || Reading { stats: connection.stats(), is_relayed: false };
        Ok(carrier((id, version), streams, Meter::new(self.traffic.clone(), read)))
    }

    /// A carrier whose paths iroh looks after.
    fn punching(&self, streams: (SendStream, RecvStream), connection: Connection) -> Carrier {
        let peer = (connection.remote_id(), versions::agreed(connection.alpn()));
        let read = move || Reading {
            stats: connection.stats(),
            is_relayed: !connection.paths().iter().any(|it| it.is_selected() && it.is_ip()),
        };
        carrier(peer, streams, Meter::new(self.traffic.clone(), read))
    }

    /// The connections that others make, each with the address that it claims, or the key that the relay saw.
    pub fn incoming(&self) -> impl Stream<Item = (Option<Party>, Incoming)> + use<> {
        let all = stream::unfold(self.endpoint.clone(), async |endpoint| {
            Some((endpoint.accept().await?, endpoint))
        });
        let (mut since, mut counts) = (Instant::now(), HashMap::<_, usize>::new());
        all.filter_map(move |incoming| {
            let origin = match incoming.remote_addr() {
                IncomingAddr::Ip(address) => Some(party_at(address.ip())),
                IncomingAddr::Relay { endpoint_id, .. } => Some(party_of(endpoint_id)),
                _ => None,
            };
            if since.elapsed() >= Duration::from_secs(1) {
                (since, counts) = (Instant::now(), HashMap::new());
            }
            let count = counts.entry(origin).or_default();
            *count += 1;
            if *count > HANDSHAKES_PER_S {
                // Its dialler sends it again.
                incoming.ignore();
                return ready(None);
            }
            ready(Some((origin, incoming)))
        })
    }

    /// Waits until a relay, if there is any, can deliver to this node.
    pub async fn reachable(&self) {
        let Some(relay) = self.relays.first() else { return };
        while timeout(LOOK_FOR_RELAY_EVERY, self.endpoint.online()).await.is_err() {
            // By itself iroh looks again only after 20 s or more.
            self.endpoint.insert_relay(relay.url.clone(), relay.clone()).await;
        }
    }

    /// Whether it should have a relay, and is connected to none.
    pub fn lacks_relay(&self) -> bool {
        let is_connected =
            self.endpoint.home_relay_status().get().iter().any(|it| it.is_connected());
        !self.relays.is_empty() && !is_connected
    }

    /// From now on the relay has to prove `key`. Returns only if its old key holds on to a connection, which nothing but
    /// the socket's end can break.
    pub async fn replace_relay_key(&self, key: PublicKey) {
        self.relay_key.replace(key);
        sleep(RELAY_STOPS_WITHIN).await;
        loop {
            if self.relay_key.was_proved() {
                return pending().await;
            } else if !self.lacks_relay() {
                return;
            }
            sleep(LOOK_FOR_RELAY_EVERY).await;
        }
    }

    pub async fn close(self) {
        self.endpoint.close().await;
    }
}

/// The `meter` holds the connection.
fn carrier(
    (id, version): (iroh::PublicKey, Result<u32, DialError>),
    (send, receive): (SendStream, RecvStream),
    meter: Arc<Meter>,
) -> Carrier {
    let peer = PublicKey(*id.as_bytes());
    let source = stream::unfold((receive, meter.clone()), async |(mut receive, meter)| {
        let chunk = receive.read_chunk(usize::MAX).await.ok()??;
        meter.charge_excess();
        Some((Ok(chunk), (receive, meter)))
    });
    let sink = Box::new((send, meter));
    Carrier { peer, version, source: source.boxed(), sink, shortcut: None }
}

#[async_trait]
impl Sink for (SendStream, Arc<Meter>) {
    async fn write(&mut self, frames: &[Frame]) -> io::Result<()> {
        self.1.note_frames(frames);
        let pieces = frames.iter().map(|it| [Bytes::copy_from_slice(&it.head()), it.body.clone()]);
        Ok(self.0.write_all_chunks(&mut Vec::from_iter(pieces.flatten())).await?)
    }

    async fn finish(&mut self) {
        if self.0.finish().is_ok() {
            let _ = self.0.stopped().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::{Identity, Invitation, Pool, Relay, Stage, Terms};

    use super::*;
    use crate::{Listen, RelayPass, RelayServer, Scope};

    const LOCAL: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

    /// Two meet through a relay, and one names a printer's address as its own.
    async fn printer_is_probed(scope: Scope, victim_dials: bool, within: Duration) -> bool {
        let key = Identity::generate();
        let server = RelayServer::start(&key, LOCAL, Box::new(|_, _| Ok(()))).await.unwrap();
        let relay = Relay::new(key.public_key(), &server.address().to_string());
        let bind = async |serial, scope| {
            let terms = Terms { serial, stage: Stage::FIRST, index: None, formerly: None };
            let invitation = Invitation::issue(&key, Default::default(), terms, u64::MAX);
            let relay = Some(RelayPass { relay: relay.clone(), invitation });
            let usual = Config::new(Identity::generate(), Listen::Quic(LOCAL));
            let socket = Socket::bind(&Config { scope, relay, ..usual }, LOCAL, Arc::default())
                .await
                .unwrap();
            socket.reachable().await;
            socket
        };
        let (victim, hostile) = tokio::join!(bind(1, scope), bind(2, Scope::Machine));
        let printer = UdpSocket::bind("127.0.0.9:0").await.unwrap();
        hostile.endpoint.add_external_addr(printer.local_addr().unwrap()).await;
        let (from, to) = if victim_dials { (&victim, &hostile) } else { (&hostile, &victim) };
        let answer = async { to.endpoint.accept().await.unwrap().await.unwrap() };
        let (_dialled, _answered) =
            tokio::join!(from.dial(PublicKey(*to.endpoint.id().as_bytes()), &[]), answer);
        let victim_at = victim.endpoint.bound_sockets()[0];
        let probe =
            async { while printer.recv_from(&mut [0; 2_000]).await.unwrap().1 != victim_at {} };
        timeout(within, probe).await.is_ok()
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_neighbour_can_aim_probes_only_within_the_scope_whichever_of_the_two_dials() {
        for victim_dials in [false, true] {
            assert!(printer_is_probed(Scope::Machine, victim_dials, Duration::from_secs(60)).await);
            assert!(!printer_is_probed(Scope::Private, victim_dials, Duration::from_secs(2)).await);
        }
    }

    #[tokio::test]
    async fn the_relay_can_check_an_invitation_and_cannot_pass_it_on() {
        let (issuer, key, seen) =
            (Identity::generate(), Identity::generate(), Arc::new(Mutex::new(None)));
        let noted = seen.clone();
        let door = move |it: &Invitation, _| {
            *noted.lock() = Some(*it);
            Ok(())
        };
        let server = RelayServer::start(&key, LOCAL, Box::new(door)).await.unwrap();
        let relay = Relay::new(key.public_key(), &server.address().to_string());
        let pool = Pool { issuer: issuer.public_key(), ..Pool::default() };
        let terms = Terms { serial: 1, stage: Stage::FIRST, index: None, formerly: None };
        let relay = Some(RelayPass {
            relay,
            invitation: Invitation::issue(&issuer, pool.root, terms, u64::MAX),
        });
        let config = Config { relay, ..Config::new(Identity::generate(), Listen::Quic(LOCAL)) };
        Socket::bind(&config, LOCAL, Arc::default()).await.unwrap().reachable().await;

        let seen = seen.lock().unwrap();
        assert!(seen.is_from(&pool));
        assert!(!seen.to_string().parse::<Invitation>().unwrap().is_from(&pool));
    }

    #[tokio::test]
    async fn a_key_that_dials_directly_is_proved_and_leaves_no_entry() {
        let configs = [(); 2].map(|()| Config::new(Identity::generate(), Listen::Quic(LOCAL)));
        let bound = futures::future::try_join_all(
            configs.iter().map(|it| Socket::bind(it, LOCAL, Arc::default())),
        );
        let sockets = bound.await.unwrap();
        let (victim, stranger) = (&sockets[0], &sockets[1]);
        let mut arrivals = victim.incoming().boxed();
        let answer = async { victim.clone().answer(arrivals.next().await.unwrap().1).await };
        let at = EndpointAddr::new(victim.endpoint.id()).with_ip_addr(victim.direct_addresses()[0]);
        let dial = async {
            let connection = stranger.endpoint.connect(at, &stranger.names[0]).await.unwrap();
            let mut streams = connection.open_bi().await.unwrap();
            streams.0.write_all(b"hello").await.unwrap();
            (streams, connection)
        };
        let (_held, answered) = tokio::join!(dial, answer);
        assert_eq!(answered.as_ref().unwrap().peer, configs[1].identity.public_key());
        assert!(victim.endpoint.remote_info(stranger.endpoint.id()).await.is_none());
    }
}
