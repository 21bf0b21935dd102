//! TLS to a node that has no certificate. It proves the key that the pool file lists, on its plain HTTP port.

use std::{
    fmt,
    io::{self, Read, Write},
};

use hearthmesh_protocol::PublicKey;
use hearthmesh_transport::demanding_key;
use tokio_rustls::rustls::{ClientConnection, StreamOwned, pki_types::ServerName};
use ureq::{
    Error,
    unversioned::transport::{
        Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport,
        TransportAdapter,
    },
};

/// Sends nothing to anybody but the holder of one of these keys.
#[derive(Debug)]
pub(super) struct KeyedConnector(pub Vec<PublicKey>);

pub(super) struct KeyedTransport {
    buffers: LazyBuffers,
    stream: StreamOwned<ClientConnection, TransportAdapter>,
}

impl<In: Transport> Connector<In> for KeyedConnector {
    type Out = KeyedTransport;

    fn connect(
        &self,
        details: &ConnectionDetails,
        plain: Option<In>,
    ) -> Result<Option<KeyedTransport>, Error> {
        let Some(plain) = plain else { return Ok(None) };
        // The key says who answers, so no name is sent or checked.
        let name = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
        let mut conn = ClientConnection::new(demanding_key(self.0.clone())?.into(), name)?;
        let mut sock = TransportAdapter::new(plain.boxed(), details.current_time.clone());
        sock.set_timeout(details.timeout);
        conn.complete_io(&mut sock).map_err(|why| {
            io::Error::other(format!("it has not proved the key that the pool file lists: {why}"))
        })?;
        let buffers = LazyBuffers::new(
            details.config.input_buffer_size(),
            details.config.output_buffer_size(),
        );
        Ok(Some(KeyedTransport { buffers, stream: StreamOwned { conn, sock } }))
    }
}

impl fmt::Debug for KeyedTransport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad("KeyedTransport")
    }
}

impl Transport for KeyedTransport {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.stream.sock.set_timeout(timeout);
        self.stream.write_all(&self.buffers.output()[..amount])?;
        Ok(self.stream.flush()?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.stream.sock.set_timeout(timeout);
        let read = self.stream.read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(read);
        Ok(read > 0)
    }

    fn is_open(&mut self) -> bool {
        self.stream.sock.get_mut().is_open()
    }
}
