//! Tickets, which order work, and receipts, which own up to it.
//!
//! Invariant: a receipt does not repeat its input's digest. That is taken from the receipt before
//! it, or from the ticket, so a trail whose signatures hold has no gap between its hops.
//!
//! A receipt is made out twice. Its signature convinces anyone, and costs 30 µs to check: the next
//! stage checks it, and an auditor when the hop becomes evidence. Its seal convinces only gateways,
//! costs 1 µs, and is checked on every trip. A seal also covers the signature before it, so a trail
//! whose seals hold can have a bad signature only where two neighbours both broke the rules, and
//! those two could as well withhold the tensor between them.

use std::{fmt, sync::Arc};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use hearthmesh_model::{Class, Element, STAGES_MAX, Tensor};
use serde::{Deserialize, Serialize};

use crate::{
    Address, BadSignature, Identity, PerStage, PublicKey, RequestId, Signature, Stage, digest_of,
};

/// Pins down a tensor's values; the ticket gives its shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// How the hashed bytes are read.
    pub element: Element,
    /// Their BLAKE3 hash, a tree from which single rows can be proved.
    pub hash: [u8; 32],
}

impl Digest {
    /// Hashes `tensor`.
    pub fn of(tensor: &Tensor) -> Self {
        Self { element: tensor.element(), hash: blake3::hash(tensor.bytes()).into() }
    }
}

/// One volunteer of a route, as the others need to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waypoint {
    /// Its node key.
    pub key: PublicKey,
    /// The class that it enrolled with.
    pub class: Class,
    /// Where the stage before it delivers.
    pub address: Address,
}

/// A gateway's order to run one input through one route. A canary's looks like any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// This trip's name.
    pub request: RequestId,
    /// The gateway's index in the pool file; the answer goes back there.
    pub gateway: u16,
    /// By the gateway's clock. Volunteers compare it only with that gateway's other tickets, to
    /// refuse old ones, so their own clocks do not matter.
    pub issued_ms: u64,
    /// The rows of every tensor on this trip.
    pub rows: u32,
    /// The values in each row.
    pub width: u32,
    /// What the first stage is given; none when verification is off.
    pub input: Option<Digest>,
    /// Who serves each stage.
    pub route: Vec<Arc<Waypoint>>,
}

impl Ticket {
    /// Whether `tensor` has this trip's shape.
    pub fn fits(&self, tensor: &Tensor) -> bool {
        tensor.rows() == self.rows as usize && tensor.width() == self.width as usize
    }

    /// Seals it as the gateway, which knows the `keys` of everyone on its route.
    pub fn seal(self, keys: &[SealKey]) -> SealedTicket {
        let mut seals: PerStage<_> = self.route.iter().map(|_| [0; _]).collect();
        let digest = self.digest();
        for position in (0..seals.len()).rev() {
            seals[position] = keys[position].seal_ticket(&digest, &seals[position + 1..]);
        }
        SealedTicket { ticket: self, seals }
    }

    /// The digest of what `stage` is given, by `receipts`. None if they stop short of it.
    pub fn input_of(&self, stage: Stage, receipts: &[Receipt]) -> Option<Digest> {
        match stage.previous() {
            Some(previous) => Some(receipts.get(previous.position())?.output),
            None => self.input,
        }
    }

    /// What `stage` states by passing on `output`, after the stages that signed `receipts`.
    pub fn hop(
        &self,
        model: [u8; 32],
        stage: Stage,
        receipts: &[Receipt],
        output: Digest,
    ) -> Option<Hop> {
        let input = self.input_of(stage, receipts)?;
        let Waypoint { key, class, .. } = **self.route.get(stage.position())?;
        let Self { request, rows, width, .. } = *self;
        Some(Hop { request, model, stage, volunteer: key, class, rows, width, input, output })
    }

    /// Checks the receipt of `stage` among `receipts`.
    pub fn check(
        &self,
        model: [u8; 32],
        stage: Stage,
        receipts: &[Receipt],
    ) -> Result<CheckedReceipt, BadSignature> {
        let (hop, receipt) = self.claim(model, stage, receipts).ok_or(BadSignature)?;
        hop.check(receipt.signature)
    }

    /// What the receipt of `stage` among `receipts` says, unchecked.
    pub fn claim(
        &self,
        model: [u8; 32],
        stage: Stage,
        receipts: &[Receipt],
    ) -> Option<(Hop, Receipt)> {
        let receipt = *receipts.get(stage.position())?;
        Some((self.hop(model, stage, receipts, receipt.output)?, receipt))
    }

    /// Checks a trail as a gateway does: every seal, and the last signature, which no stage has
    /// checked. Fails with the first stage whose receipt does not hold.
    pub fn check_seals(
        &self,
        model: [u8; 32],
        keys: &[SealKey],
        receipts: &[Receipt],
    ) -> Result<(), Stage> {
        let ran = receipts.len().min(keys.len());
        for (stage, key) in Stage::all(ran).zip(keys) {
            let (hop, receipt) = self.claim(model, stage, receipts).ok_or(stage)?;
            let seal = key.seal(&hop, &receipt, &receipts[..stage.position()]);
            verify_slices_are_equal(&seal, &receipt.seal).map_err(|_| stage)?;
            if stage.position() + 1 == ran {
                hop.check(receipt.signature).map_err(|_| stage)?;
            }
        }
        Ok(())
    }

    fn digest(&self) -> [u8; 32] {
        digest_of("hearthmesh ticket", self)
    }
}

/// A ticket with a seal for each stage. It is never evidence, so it needs no signature.
///
/// Each seal covers those of the later stages. So whoever spoils one is found out by the very next
/// stage, and cannot make two honest volunteers fall out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedTicket {
    /// Not to be believed before [`SealedTicket::verify`].
    pub ticket: Ticket,
    seals: PerStage<[u8; 16]>,
}

impl SealedTicket {
    /// Checks that a gateway issued it, as the volunteer at `stage` with its own `key`.
    pub fn verify(&self, stage: Stage, key: &SealKey) -> Result<(), BadSignature> {
        let own_and_later = self.seals.get(stage.position()..).and_then(<[_]>::split_first);
        let (own, later) = own_and_later.ok_or(BadSignature)?;
        verify_slices_are_equal(&key.seal_ticket(&self.ticket.digest(), later), own)
            .map_err(|_| BadSignature)
    }
}

/// What a volunteer signs: "given this input, my arithmetic of this class gave this output".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    /// The trip.
    pub request: RequestId,
    /// The hash of the weights.
    pub model: [u8; 32],
    /// Which of them.
    pub stage: Stage,
    /// Who signs.
    pub volunteer: PublicKey,
    /// Whose noise bound applies.
    pub class: Class,
    /// Rows of both tensors.
    pub rows: u32,
    /// Values in each row.
    pub width: u32,
    /// What it was given.
    pub input: Digest,
    /// What it passed on.
    pub output: Digest,
}

impl Hop {
    /// Signs it as the volunteer. The receipt's seal is left blank, for [`SealKey::seal`].
    pub fn sign(&self, volunteer: &Identity) -> Receipt {
        Receipt { output: self.output, signature: volunteer.sign(&self.digest()), seal: [0; _] }
    }

    /// Checks that the volunteer signed it.
    pub fn check(self, signature: Signature) -> Result<CheckedReceipt, BadSignature> {
        self.volunteer.verify(&self.digest(), &signature)?;
        Ok(CheckedReceipt { hop: self, signature })
    }

    fn digest(&self) -> [u8; 32] {
        digest_of("hearthmesh receipt", self)
    }
}

/// The part of a signed [`Hop`] that cannot be read off the ticket and the receipts before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// What the volunteer passed on.
    pub output: Digest,
    /// Its signature on the whole hop.
    pub signature: Signature,
    /// A keyed hash of the same, which is all that a gateway checks; see [`SealKey::seal`].
    pub seal: [u8; 16],
}

/// The secret that seals a volunteer's receipts and its tickets. It tells only the gateways.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SealKey([u8; 32]);

impl SealKey {
    /// The same at every start of `volunteer`.
    pub fn of(volunteer: &Identity) -> Self {
        Self(blake3::derive_key("hearthmesh seal", &volunteer.seed()))
    }

    /// The seal for `receipt`, which is about `hop` and follows `earlier` receipts.
    pub fn seal(&self, hop: &Hop, receipt: &Receipt, earlier: &[Receipt]) -> [u8; 16] {
        let before = earlier.last().map(|before| before.signature).unwrap_or_default();
        let ([r, s], [r_before, s_before]) = (receipt.signature.0, before.0);
        self.tag([hop.digest(), r, s, r_before, s_before].as_flattened())
    }

    /// Cannot pass for a receipt's seal, since the two kinds of digest have different contexts.
    fn seal_ticket(&self, digest: &[u8; 32], later: &[[u8; 16]]) -> [u8; 16] {
        let mut sealed = [0; 32 + 16 * STAGES_MAX];
        sealed[..32].copy_from_slice(digest);
        sealed[32..][..size_of_val(later)].copy_from_slice(later.as_flattened());
        self.tag(&sealed[..32 + size_of_val(later)])
    }

    fn tag(&self, bytes: &[u8]) -> [u8; 16] {
        *blake3::keyed_hash(&self.0, bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

impl fmt::Debug for SealKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SealKey(..)")
    }
}

/// A hop whose signature was checked. Only this can become evidence.
#[derive(Clone, Copy, Debug)]
pub struct CheckedReceipt {
    pub(crate) hop: Hop,
    pub(crate) signature: Signature,
}

/// The record of a trip that came back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// What was ordered.
    pub ticket: Ticket,
    /// One for each stage that ran, in order.
    pub receipts: Vec<Receipt>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spoiled_seal_fails_at_every_stage_up_to_its_own() {
        let volunteers: [_; 8] = std::array::from_fn(|_| Identity::generate());
        let keys = volunteers.each_ref().map(SealKey::of);
        let route = volunteers.map(|it| {
            let address = Address::Tcp(String::new());
            Arc::new(Waypoint { key: it.public_key(), class: Class::Bf16, address })
        });
        let route = route.into();
        let request = RequestId([1; _]);
        let ticket =
            Ticket { request, gateway: 0, issued_ms: 0, rows: 1, width: 1, input: None, route };
        let holds_at = |sealed: &SealedTicket| {
            let holds = |stage: &Stage| sealed.verify(*stage, &keys[stage.position()]).is_ok();
            Stage::all(8).filter(holds).map(|stage| stage.position()).collect::<Vec<_>>()
        };
        let mut sealed = ticket.seal(&keys);
        assert_eq!(holds_at(&sealed).len(), 8);
        sealed.seals[5][0] ^= 1;
        assert_eq!(holds_at(&sealed), [6, 7]);
        sealed.ticket.rows += 1;
        assert!(holds_at(&sealed).is_empty());
    }
}
