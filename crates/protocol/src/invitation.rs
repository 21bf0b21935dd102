//! The operator's leave to join. The ledger binds each invitation to the first key that uses it,
//! so a flagged volunteer cannot come back under a new key.

mod concealed;

use std::str::FromStr;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    CELLS_MAX, Cell, Identity, Name, Pool, PublicKey, Signature, Stage, decode, digest_of, encode,
};

const PASS_CONTEXT: &str = "hearthmesh pass";

// Stored and signed `Terms` keep the shape of format 1, whose indices are all below 2^30. Outside the first
// cell, `index` is from the top bit down: the mark of a link (1), this mark (1), the cell (6) and the index (24).
const IN_CELL: u32 = 1 << 30;
/// An invitation to any cell but the first asks for an index below this.
const CELL_INDICES: u32 = 1 << 24;

/// What an invitation allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Tells invitations apart, for binding and revoking.
    pub serial: u64,
    /// The stage to serve.
    pub stage: Stage,
    /// The index wanted in the name. If it is taken, a large one follows from the serial. Only
    /// tests give none, and get the lowest that is free. It holds the [cell](Self::cell) too.
    pub index: Option<u32>,
    /// The index of a volunteer of this stage that was flagged on drift alone, and comes back by this
    /// invitation: once, and in `exact` only.
    pub formerly: Option<u32>,
}

/// [`Terms`] signed by the pool's issuer. One word of hexadecimal as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[display("{}", hex::encode(encode(self)))]
pub struct Invitation {
    /// The pool's. It is all that a newcomer knows the pool by.
    pub root: PublicKey,
    /// Not to be believed before [`Register::admit`](crate::Register::admit).
    pub terms: Terms,
    /// It has to be used first before this date, in seconds since 1970. Once bound it does not expire.
    pub expires_s: u64,
    signature: Signature,
    /// Whether its holder has only proved that it has that signature. No copy that is sent on says so.
    #[serde(skip)]
    is_concealed: bool,
}

/// An invitation in the hands of one key, for HTTP, where no link proves that key. One word too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, derive_more::Display)]
#[display("{}", hex::encode(encode(self)))]
pub struct Pass {
    /// What it shows.
    pub invitation: Invitation,
    holder: PublicKey,
    signature: Signature,
}

/// The word does not parse.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("this is not an invitation; paste the whole word that the operator sent")]
pub struct Garbled;

impl Terms {
    /// The terms for this `name` in `cell`. Outside the first, only the last 24 bits of its index are kept.
    pub fn named(serial: u64, name: Name, cell: Cell) -> Self {
        let index = match cell.is_first() {
            true => name.index,
            false => IN_CELL + cell.index() as u32 * CELL_INDICES + name.index % CELL_INDICES,
        };
        Self { serial, stage: name.stage, index: Some(index), formerly: None }
    }

    /// The cell that its holder works for.
    pub fn cell(&self) -> Cell {
        match (self.link_use(), self.index.and_then(|it| it.checked_sub(IN_CELL))) {
            (Some(own), _) => own.link.cell,
            (None, Some(packed)) => Cell::in_turn((packed / CELL_INDICES) as usize, CELLS_MAX),
            (None, None) => Cell::FIRST,
        }
    }

    /// The index that it asks for in its name, unless it comes from a link.
    pub fn name_index(&self) -> Option<u32> {
        let index = self.index.filter(|_| self.link_use().is_none())?;
        Some(if index < IN_CELL { index } else { index % CELL_INDICES })
    }
}

impl Invitation {
    /// Signs `terms` as the `issuer` of the pool that has this `root`.
    pub fn issue(issuer: &Identity, root: PublicKey, terms: Terms, expires_s: u64) -> Self {
        let blank = Self { root, expires_s, ..terms.into() };
        Self { signature: issuer.sign(&blank.digest()), ..blank }
    }

    /// A link's invitation, filled in with the `terms` of one of its uses.
    pub fn with_terms(self, terms: Terms) -> Self {
        Self { terms, ..self }
    }

    /// Whether the present issuer of `pool` signed it.
    pub fn is_from(&self, pool: &Pool) -> bool {
        self.root == pool.root && self.is_signed_by(pool.issuer)
    }

    pub(crate) fn is_signed_by(&self, key: PublicKey) -> bool {
        match self.is_concealed {
            true => self.conceals_signature_of(key),
            false => key.verify(&self.digest(), &self.signature).is_ok(),
        }
    }

    fn digest(&self) -> [u8; 32] {
        digest_of("hearthmesh invitation", &(self.root, self.terms.as_signed(), self.expires_s))
    }
}

/// One that nobody signed, for where no signature is checked.
impl From<Terms> for Invitation {
    fn from(terms: Terms) -> Self {
        let (root, signature) = Default::default();
        Self { root, terms, expires_s: u64::MAX, signature, is_concealed: false }
    }
}

impl Pass {
    /// Shows `invitation` as its `holder`.
    pub fn new(invitation: Invitation, holder: &Identity) -> Self {
        let signature = holder.sign(&digest_of(PASS_CONTEXT, &invitation));
        Self { invitation, holder: holder.public_key(), signature }
    }

    /// The key that made it, unless it is forged.
    pub fn holder(&self) -> Option<PublicKey> {
        let digest = digest_of(PASS_CONTEXT, &self.invitation);
        self.holder.verify(&digest, &self.signature).ok().map(|()| self.holder)
    }
}

impl FromStr for Invitation {
    type Err = Garbled;

    fn from_str(text: &str) -> Result<Self, Garbled> {
        // A whole link will do too.
        read_word(text.rsplit_once('#').map_or(text, |(_, word)| word))
    }
}

impl FromStr for Pass {
    type Err = Garbled;

    fn from_str(text: &str) -> Result<Self, Garbled> {
        read_word(text)
    }
}

fn read_word<T: DeserializeOwned>(text: &str) -> Result<T, Garbled> {
    decode(&hex::decode(text.trim()).map_err(|_| Garbled)?).map_err(|_| Garbled)
}
