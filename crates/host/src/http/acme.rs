//! A certificate that an authority gives and renews by ACME, once it has been shown the challenge on port 443.

use std::{env, net::SocketAddr, path::Path, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use hearthmesh_transport::listen;
use tokio::{net::TcpListener, runtime::Builder, time::timeout};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, ServerName, pem::PemObject},
    },
};
use tokio_rustls_acme::{AcmeConfig, acme::ACME_TLS_ALPN_NAME, caches::DirCache};
use ureq::http::Uri;

use super::Certificate;

const HANDSHAKES_MAX: usize = 256;
const HANDSHAKE_WAIT: Duration = Duration::from_secs(10);

/// The name that a certificate for `url` would bear.
pub fn certified_name(url: &str) -> Result<String> {
    let host = url.parse::<Uri>().ok().and_then(|it| it.host().map(String::from));
    let is_name = |it: &String| matches!(ServerName::try_from(&**it), Ok(ServerName::DnsName(_)));
    let name = host.filter(is_name).filter(|_| url.starts_with("https:"));
    name.with_context(|| format!("ACME certifies only an https URL with a DNS name, and not {url}"))
}

impl Certificate {
    /// For `url`, from the authority with this `directory`, and kept in `folder`. Handshakes fail until the first one
    /// has come. The challenge is shown wherever this is served, and at `challenges`.
    pub fn by_acme(
        (url, directory): (&str, &str),
        folder: &Path,
        challenges: Option<SocketAddr>,
    ) -> Result<Self> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots()?)
            .with_no_client_auth();
        let name = certified_name(url)?;
        let config = AcmeConfig::new_with_client_tls_config([&name], client.into());
        let mut state = config.directory(directory).cache(DirCache::new(folder.to_owned())).state();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(state.resolver());
        server.alpn_protocols = vec![b"http/1.1".into(), ACME_TLS_ALPN_NAME.into()];
        let acceptor = TlsAcceptor::from(Arc::new(server));

        let runtime = Builder::new_current_thread().enable_all().build()?;
        if let Some(address) = challenges {
            let listener = runtime.block_on(async { listen(address) }).with_context(|| {
                format!(
                    "cannot show ACME's challenge at {address}; free that port and let this user \
                     take it, or forward it to --acme-listen"
                )
            })?;
            runtime.spawn(shake_hands(listener, acceptor.clone()));
        }
        let keep_fresh = async move {
            while let Some(event) = state.next().await {
                match event {
                    Ok(event) => tracing::info!(?event, "the certificate for {name}"),
                    Err(error) => tracing::warn!(
                        "no new certificate for {name}, which must lead here on port 443: {error}"
                    ),
                }
            }
        };
        thread::Builder::new().name("acme".into()).spawn(move || runtime.block_on(keep_fresh))?;
        Ok(Self { acceptor, bare_key: None })
    }
}

/// The handshake is all that an authority wants.
async fn shake_hands(listener: TcpListener, acceptor: TlsAcceptor) {
    let arrivals = stream::poll_fn(|cx| listener.poll_accept(cx).map(Some));
    let greet = async |arrival: std::io::Result<(_, SocketAddr)>| match arrival {
        Ok((stream, _)) => _ = timeout(HANDSHAKE_WAIT, acceptor.accept(stream)).await,
        Err(_) => tokio::time::sleep(HANDSHAKE_WAIT).await,
    };
    arrivals.for_each_concurrent(HANDSHAKES_MAX, greet).await;
}

/// The public authorities, unless `SSL_CERT_FILE` names others, as for every call of this program.
fn roots() -> Result<RootCertStore> {
    let Some(path) = env::var_os("SSL_CERT_FILE") else {
        return Ok(RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() });
    };
    let (mut roots, shown) = (RootCertStore::empty(), path.display());
    let found =
        CertificateDer::pem_file_iter(&path).with_context(|| format!("cannot read {shown}"))?;
    roots.add_parsable_certificates(found.flatten());
    ensure!(!roots.is_empty(), "{shown} holds no certificate");
    Ok(roots)
}
