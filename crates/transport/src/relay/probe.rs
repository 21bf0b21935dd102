//! Asks a relay whether it is up, as a volunteer does before it picks one.

use std::{io, sync::Arc};

use hearthmesh_protocol::PublicKey;
use iroh_relay::http::RELAY_PROBE_PATH;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;

use crate::{keys::demanding_key, quic::resolve};

/// Succeeds if the holder of `key` answers at this `host:port`. It sets no time limit.
pub async fn probe_relay(key: PublicKey, address: &str) -> io::Result<()> {
    let (address, tls) =
        (resolve(address).await?, demanding_key(vec![key]).map_err(io::Error::other)?);
    let socket = TcpStream::connect(address).await?;
    let mut stream = TlsConnector::from(Arc::new(tls)).connect(address.ip().into(), socket).await?;
    stream.write_all(format!("GET {RELAY_PROBE_PATH} HTTP/1.1\r\n\r\n").as_bytes()).await?;
    stream.read_u8().await.map(drop)
}
