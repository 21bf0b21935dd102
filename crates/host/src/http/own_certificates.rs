//! X.509 certificates for nodes' own keys, since a scraper's TLS takes no bare key. No I/O.
//!
//! Each node is its own authority. A client that trusts the [`authorities`] of a pool file so talks only to the holders
//! of that file's keys, and nothing has to be issued, copied to a node, or renewed.

use anyhow::Result;
use hearthmesh_protocol::{Identity, Pool, PublicKey};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, PublicKeyData, SignatureAlgorithm, SigningKey,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};

/// Every node's, as `deploy/prometheus.yml` has it. It is the key that tells them apart.
const SERVER_NAME: &str = "hearthmesh.invalid";

/// A key whose secret is elsewhere. No client reads the signature on a certificate that it was told to trust.
struct Unheld(PublicKey);

impl PublicKeyData for Unheld {
    fn der_bytes(&self) -> &[u8] {
        &self.0.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ED25519
    }
}

impl SigningKey for Unheld {
    fn sign(&self, _: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(vec![0; 64])
    }
}

fn authority(key: PublicKey) -> CertificateParams {
    let mut terms = CertificateParams::default();
    terms.distinguished_name.push(DnType::CommonName, hex::encode(key.0));
    terms.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    terms.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    terms
}

/// One for the key of each node of this `pool` that serves HTTP, as PEM.
pub fn authorities(pool: &Pool) -> Result<String> {
    let peers = [&pool.gateways, &pool.auditors, &pool.verifiers].into_iter().flatten();
    let keys = peers.map(|it| it.key).chain(pool.relay.iter().map(|it| it.key));
    keys.map(|key| Ok(authority(key).self_signed(&Unheld(key))?.pem())).collect()
}

/// What the node with this `identity` shows, and its secret.
pub(super) fn of_node(
    identity: &Identity,
) -> Result<(CertificateDer<'static>, PrivatePkcs8KeyDer<'static>)> {
    let secret = hearthmesh_transport::secret_der(identity);
    let key = KeyPair::from_pkcs8_der_and_sign_algo(&secret, &PKCS_ED25519)?;
    let mut terms = CertificateParams::new([SERVER_NAME.into()])?;
    terms.distinguished_name.push(DnType::CommonName, SERVER_NAME);
    terms.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    terms.use_authority_key_identifier_extension = true;
    let issuer = Issuer::new(authority(identity.public_key()), &key);
    Ok((terms.signed_by(&key, &issuer)?.into(), secret))
}
