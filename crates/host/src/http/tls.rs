//! The certificate of a public API.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use hearthmesh_protocol::Identity;
use hearthmesh_transport::proving_key;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

/// A certificate chain with its key.
#[derive(Clone)]
pub struct Certificate {
    pub(super) acceptor: TlsAcceptor,
    /// Whether plain HTTP is served on the same port.
    pub(super) is_optional: bool,
}

impl Certificate {
    /// For a node that was given none: its own key, which the operator's commands find in the pool file.
    pub fn of_node(identity: &Identity) -> Result<Self> {
        Ok(Self { acceptor: Arc::new(proving_key(identity)?).into(), is_optional: true })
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
        let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .with_context(|| format!("{key_shown} must be the key of {chain_shown}"))?;
        Ok(Self { acceptor: Arc::new(config).into(), is_optional: false })
    }
}
