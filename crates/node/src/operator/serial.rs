//! The numbers by which tokens and invitations are revoked.
//!
//! Both are made offline, so nobody has a list of them. Instead a serial ends in a check that is keyed
//! by the pool's secret. A mistyped serial, another pool's, or one of the other kind passes it once
//! in a million times, so an operator is not told that something is revoked while it goes on working.

use std::fmt;

use hearthmesh_protocol::PoolSecret;

/// The other 44 bits tell serials apart: among 30,000, two are equal once in 40,000 pools.
const CHECK_BITS: u32 = 20;

/// What has a serial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Credential {
    /// A user's or an operator's.
    Token,
    /// A volunteer's.
    Invitation,
}

/// Why a number cannot be revoked.
#[derive(Debug, thiserror::Error)]
#[error("this pool never issued {0} {1}; check the digits, or give the {0} itself")]
pub struct NeverIssued(Credential, u64);

impl Credential {
    /// A serial that no other has.
    pub fn fresh_serial(self, secret: &PoolSecret) -> u64 {
        self.serial(secret, rand::random())
    }

    /// The serial for whoever counts what it issues.
    pub fn serial(self, secret: &PoolSecret, number: u64) -> u64 {
        let body = number << CHECK_BITS;
        let named = [&[self as u8][..], &body.to_le_bytes()].concat();
        let hash = blake3::keyed_hash(&secret.derive("hearthmesh serials"), &named);
        body | u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) >> (u64::BITS - CHECK_BITS)
    }

    /// Refuses a number that is not one of this pool's serials of this kind.
    pub fn check_serial(self, secret: &PoolSecret, serial: u64) -> Result<(), NeverIssued> {
        let is_ours = self.serial(secret, serial >> CHECK_BITS) == serial;
        is_ours.then_some(()).ok_or(NeverIssued(self, serial))
    }
}

impl fmt::Display for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Token { "token" } else { "invitation" })
    }
}
