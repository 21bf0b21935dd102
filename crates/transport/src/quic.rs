//! The carrier for volunteers behind a NAT: one QUIC stream for each link, through iroh, which
//! punches holes and falls back on the pool's relay.
//!
//! Invariant: packets go only to peers and to the pool's own relay, from one local address. There
//! is no port mapping, no public relay, no DNS and no candidate from any other interface.

use std::{
    collections::HashMap,
    future::ready,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use hearthmesh_protocol::PublicKey;
use iroh::{
    EndpointAddr, RelayMode, RelayUrl, SecretKey,
    dns::DnsResolver,
    endpoint::{
        ConnectOptions, Connection, Incoming, IncomingAddr, NetReportConfig, PortmapperConfig,
        QuicTransportConfig, RecvStream, SendStream, presets,
    },
};
use iroh_relay::{RelayConfig, RelayQuicConfig, tls::CaTlsConfig};
use tokio::net::{UdpSocket, lookup_host};

use crate::{
    Config, Party,
    carrier::{Carrier, Sink},
    frame::Frame,
    keys,
    queue::{party_at, party_of},
    versions,
};

/// QUIC has no reset from a dead process's kernel, so only silence tells that a peer is gone.
const KEEP_ALIVE: Duration = Duration::from_secs(3);
const SILENCE_MS: u32 = 10_000;
/// From one party. iroh holds some 16 KB for a minute for each new key, before we can refuse it.
const HANDSHAKES_PER_S: usize = 32;

/// A UDP socket, and the way to the relay.
#[derive(Clone)]
pub(crate) struct Socket {
    endpoint: iroh::Endpoint,
    relay: Option<RelayUrl>,
    /// Of the versions that it speaks, newest first.
    names: Vec<Vec<u8>>,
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
async fn resolve(host_and_port: &str) -> io::Result<SocketAddr> {
    let address = lookup_host(host_and_port).await?.min_by_key(SocketAddr::is_ipv6);
    address.ok_or_else(|| io::Error::other(format!("`{host_and_port}` has no address")))
}

impl Socket {
    pub async fn bind(config: &Config, local: SocketAddr) -> io::Result<Self> {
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

        let mut relay = None;
        let mut relay_key = None;
        if let Some(pass) = &config.relay {
            let address = resolve(&pass.relay.address).await?;
            let url: RelayUrl = format!("https://{address}").parse().map_err(io::Error::other)?;
            let config = RelayConfig::new(url.clone(), Some(RelayQuicConfig::new(address.port())));
            let config = config.with_auth_token(pass.invitation.to_string());
            builder = builder.relay_mode(RelayMode::Custom(config.into()));
            (relay, relay_key) = (Some(url), Some(pass.relay.key));
        }
        let pinned =
            CaTlsConfig::custom_server_cert_verifier(Arc::new(move |_| Ok(keys::only(relay_key))));
        let endpoint = builder.ca_tls_config(pinned).bind().await.map_err(io::Error::other)?;
        Ok(Self { endpoint, relay, names })
    }

    /// The addresses for others to try. With a relay there are none: a home's own addresses mean
    /// nothing outside it, and the relay tells each side where to punch.
    pub fn direct_addresses(&self) -> Vec<SocketAddr> {
        if self.relay.is_some() { Vec::new() } else { self.endpoint.bound_sockets() }
    }

    pub async fn dial(&self, peer: PublicKey, direct: &[SocketAddr]) -> io::Result<Carrier> {
        let id = iroh::PublicKey::from_bytes(&peer.0).map_err(io::Error::other)?;
        let address =
            direct.iter().copied().fold(EndpointAddr::new(id), EndpointAddr::with_ip_addr);
        let address = self.relay.iter().cloned().fold(address, EndpointAddr::with_relay_url);
        let older = ConnectOptions::new().with_additional_alpns(self.names[1..].to_vec());
        let dial = self.endpoint.connect_with_opts(address, &self.names[0], older).await;
        let connection = dial.map_err(io::Error::other)?.await.map_err(io::Error::other)?;
        Ok(carrier(connection.open_bi().await?, connection))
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

    /// Waits until the relay, if there is one, can deliver to this node.
    pub async fn reachable(&self) {
        if self.relay.is_some() {
            self.endpoint.online().await;
        }
    }

    pub async fn close(self) {
        self.endpoint.close().await;
    }
}

/// Completes a handshake. The stream shows itself with the dialler's first frame.
pub(crate) async fn answer(incoming: Incoming) -> io::Result<Carrier> {
    let connection = incoming.await.map_err(io::Error::other)?;
    Ok(carrier(connection.accept_bi().await?, connection))
}

fn carrier((send, receive): (SendStream, RecvStream), connection: Connection) -> Carrier {
    let peer = PublicKey(*connection.remote_id().as_bytes());
    let source = stream::unfold(receive, async |mut receive| {
        Some((Ok(receive.read_chunk(usize::MAX).await.ok()??), receive))
    });
    let version = versions::agreed(connection.alpn());
    let sink = Box::new((send, connection));
    Carrier { peer, version, source: source.boxed(), sink, shortcut: None }
}

#[async_trait]
impl Sink for (SendStream, Connection) {
    async fn write(&mut self, frames: &[Frame]) -> io::Result<()> {
        let pieces = frames.iter().map(|it| [Bytes::copy_from_slice(&it.head()), it.body.clone()]);
        Ok(self.0.write_all_chunks(&mut Vec::from_iter(pieces.flatten())).await?)
    }

    async fn finish(&mut self) {
        if self.0.finish().is_ok() {
            let _ = self.0.stopped().await;
        }
    }
}
