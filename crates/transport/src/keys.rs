//! TLS 1.3 in which each side shows its bare ed25519 key (RFC 7250) and proves that it holds it.
//!
//! Invariant: a link's handshake checks only that proof. Whether the key is the right one is decided
//! afterwards, by the dialler or the handler, before any of the node's own bytes are sent.

use std::{ops::RangeInclusive, sync::Arc};

use hearthmesh_protocol::{Identity, PublicKey};
use parking_lot::Mutex;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, ServerConfig,
    SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

use crate::versions;

/// The DER before an ed25519 public key, and before a secret one (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// One node's TLS settings, for both ends of a handshake.
#[derive(Clone)]
pub(crate) struct Keys {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
}

impl Keys {
    pub fn new(identity: &Identity, known: &RangeInclusive<u32>) -> Result<Self, Error> {
        let provider = provider();
        let key = own_key(identity, &provider)?;
        let verifier = Arc::new(Verifier::Any);

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.resumption = Resumption::disabled();
        client.enable_sni = false;
        client.alpn_protocols = versions::offered(known);

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.alpn_protocols = versions::taken(known);
        Ok(Self { client: Arc::new(client), server: Arc::new(server) })
    }
}

/// For a server that proves its key in the same way, and asks for no client's: the relay, or a node's HTTP API.
pub fn proving_key(identity: &Identity) -> Result<ServerConfig, Error> {
    let provider = provider();
    let key = own_key(identity, &provider)?;
    Ok(ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key))))
}

/// For a client of such a server, which has to hold one of the `keys`.
pub fn demanding_key(keys: Vec<PublicKey>) -> Result<ClientConfig, Error> {
    Ok(ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier::OneOf(keys)))
        .with_no_client_auth())
}

/// Lets a handshake end only with the holder of `key`.
pub(crate) fn only(key: PinnedKey) -> Arc<dyn ServerCertVerifier> {
    Arc::new(Verifier::Only(key))
}

/// The key that a server has to prove, which can be replaced while its client runs. With none, no server will do.
#[derive(Clone, Debug)]
pub(crate) struct PinnedKey(Arc<Mutex<Pin>>);

#[derive(Debug)]
struct Pin {
    key: Option<PublicKey>,
    was_proved: bool,
}

impl PinnedKey {
    pub fn new(key: Option<PublicKey>) -> Self {
        Self(Arc::new(Mutex::new(Pin { key, was_proved: false })))
    }

    pub fn replace(&self, key: PublicKey) {
        *self.0.lock() = Pin { key: Some(key), was_proved: false };
    }

    /// Whether a server has proved that it holds the present key.
    pub fn was_proved(&self) -> bool {
        self.0.lock().was_proved
    }

    fn is(&self, key: PublicKey) -> bool {
        self.0.lock().key == Some(key)
    }

    fn note_proof(&self, proved: Option<PublicKey>) {
        let mut pin = self.0.lock();
        pin.was_proved |= pin.key == proved;
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

/// The secret of this `identity`, as TLS libraries read one.
pub fn secret_der(identity: &Identity) -> PrivatePkcs8KeyDer<'static> {
    [SECRET_PREFIX, &identity.seed()].concat().into()
}

fn own_key(identity: &Identity, provider: &CryptoProvider) -> Result<Arc<CertifiedKey>, Error> {
    let secret = secret_der(identity);
    let public = CertificateDer::from([PUBLIC_PREFIX, &identity.public_key().0].concat());
    let secret = provider.key_provider.load_private_key(secret.into())?;
    Ok(Arc::new(CertifiedKey::new(vec![public], secret)))
}

/// The key that the peer showed, if it is an ed25519 key and nothing else.
pub(crate) fn shown_key(shown: &[CertificateDer]) -> Option<PublicKey> {
    let [key] = shown else { return None };
    key.strip_prefix(PUBLIC_PREFIX)?.try_into().ok().map(PublicKey)
}

#[derive(Debug)]
enum Verifier {
    Any,
    Only(PinnedKey),
    OneOf(Vec<PublicKey>),
}

/// rustls asks the same of both verifiers, through two traits.
macro_rules! proof_of_key {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let (shown, key) = (shown_key(std::slice::from_ref(key)), key.as_ref().into());
            let known = aws_lc_rs::default_provider().signature_verification_algorithms;
            let valid = rustls::crypto::verify_tls13_signature_with_raw_key(
                message, &key, signature, &known,
            )?;
            if let Self::Only(pinned) = self {
                pinned.note_proof(shown);
            }
            Ok(valid)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match (self, shown_key(std::slice::from_ref(shown))) {
            (Self::Any, _) => Ok(ServerCertVerified::assertion()),
            (Self::Only(key), Some(shown)) if key.is(shown) => Ok(ServerCertVerified::assertion()),
            (Self::OneOf(keys), Some(shown)) if keys.contains(&shown) => {
                Ok(ServerCertVerified::assertion())
            }
            (Self::Only(_) | Self::OneOf(_), _) => {
                Err(rustls::CertificateError::UnknownIssuer.into())
            }
        }
    }

    proof_of_key!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    proof_of_key!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn to_show_a_pinned_key_is_no_proof_of_holding_it() {
        let key = Identity::generate().public_key();
        let pinned = PinnedKey::new(Some(key));
        let shown = CertificateDer::from([PUBLIC_PREFIX, &key.0].concat());
        let name = ServerName::from(std::net::Ipv4Addr::LOCALHOST);
        let verified =
            only(pinned.clone()).verify_server_cert(&shown, &[], &name, &[], UnixTime::now());
        assert!(verified.is_ok() && !pinned.was_proved());
    }
}
