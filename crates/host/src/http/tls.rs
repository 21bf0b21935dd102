//! The certificate of a public API.

use std::{io, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use hearthmesh_protocol::Identity;
use hearthmesh_transport::proving_key;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{
    LazyConfigAcceptor, TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        server::{Acceptor, CertificateType},
    },
    server::TlsStream,
};

use super::own_certificates;

/// A certificate chain with its key.
#[derive(Clone)]
pub struct Certificate {
    pub(super) acceptor: TlsAcceptor,
    /// For clients that ask for the node's bare key, if it was given no certificate.
    pub(super) bare_key: Option<Arc<ServerConfig>>,
}

impl Certificate {
    /// For a node that was given none: its own key, which clients find in the pool file.
    pub fn of_node(identity: &Identity) -> Result<Self> {
        let (certificate, key) = own_certificates::of_node(identity)?;
        let acceptor = showing(vec![certificate], key.into())?;
        Ok(Self { acceptor, bare_key: Some(proving_key(identity)?.into()) })
    }

    /// Whether plain HTTP is served on the same port.
    pub(super) fn is_optional(&self) -> bool {
        self.bare_key.is_some()
    }

    /// The server's side of a handshake.
    pub(super) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<TlsStream<S>> {
        let Some(bare_key) = &self.bare_key else { return self.acceptor.accept(stream).await };
        let begun = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        // Some clients would take either, and can check only a certificate.
        let is_bare =
            begun.client_hello().server_cert_types() == Some(&[CertificateType::RawPublicKey]);
        begun.into_stream(if is_bare { bare_key } else { self.acceptor.config() }.clone()).await
    }

    /// Reads two PEM files.
    pub fn read(chain_file: &Path, key_file: &Path) -> Result<Self> {
        let (chain_shown, key_shown) = (chain_file.display(), key_file.display());
        let chain: Vec<_> =
            CertificateDer::pem_file_iter(chain_file)
                .and_then(Iterator::collect)
                .with_context(|| format!("cannot read a PEM certificate from {chain_shown}"))?;
        ensure!(!chain.is_empty(), "{chain_shown} holds no certificate; give the chain as PEM");
        let key = PrivateKeyDer::from_pem_file(key_file)
            .with_context(|| format!("cannot read a PEM private key from {key_shown}"))?;
        let acceptor = showing(chain, key)
            .with_context(|| format!("{key_shown} must be the key of {chain_shown}"))?;
        Ok(Self { acceptor, bare_key: None })
    }
}

fn showing(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<TlsAcceptor> {
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    Ok(Arc::new(config).into())
}
