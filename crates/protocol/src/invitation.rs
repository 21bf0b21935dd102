//! The operator's leave to join. The ledger binds each invitation to the first key that uses it,
//! so a flagged volunteer cannot come back under a new key.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Identity, PublicKey, Signature, Stage, decode, digest_of, encode};

const CONTEXT: &str = "hearthmesh invitation";

/// What an invitation allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Tells invitations apart, for binding and revoking.
    pub serial: u64,
    /// The stage to serve.
    pub stage: Stage,
    /// The index wanted in the name; the next free one if none is given or it is taken.
    pub index: Option<u32>,
    /// The index of a volunteer of this stage that was flagged on drift alone, and comes back by this
    /// invitation: once, and in `exact` only.
    pub formerly: Option<u32>,
}

/// [`Terms`] signed by the pool's authority. One word of hexadecimal as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// Not to be believed before [`Invitation::check`].
    pub terms: Terms,
    signature: Signature,
}

/// Why an invitation is of no use.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum BadInvitation {
    /// It does not parse.
    #[error("this is not an invitation; paste the whole word that the operator sent")]
    Garbled,
    /// Another key signed it.
    #[error("this invitation is not from this pool; ask its operator for one")]
    Foreign,
}

impl Invitation {
    /// Signs `terms`.
    pub fn issue(authority: &Identity, terms: Terms) -> Self {
        Self { terms, signature: authority.sign(&digest_of(CONTEXT, &terms)) }
    }

    /// The terms, if `authority` signed them.
    pub fn check(&self, authority: PublicKey) -> Result<Terms, BadInvitation> {
        let signed = authority.verify(&digest_of(CONTEXT, &self.terms), &self.signature);
        signed.map(|()| self.terms).map_err(|_| BadInvitation::Foreign)
    }
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(encode(self)))
    }
}

impl FromStr for Invitation {
    type Err = BadInvitation;

    fn from_str(text: &str) -> Result<Self, BadInvitation> {
        let bytes = hex::decode(text.trim()).map_err(|_| BadInvitation::Garbled)?;
        decode(&bytes).map_err(|_| BadInvitation::Garbled)
    }
}
