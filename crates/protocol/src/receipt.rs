//! Tickets, which order work, and receipts, which own up to it.
//!
//! Invariant: a receipt does not repeat its input's digest. That is taken from the receipt before
//! it, or from the ticket, so a trail whose signatures hold has no gap between its hops.
//!
//! A session goes through a route in steps, each with a ticket of its own. Digests run over all rows
//! so far, so the last step's receipts cover the whole session, and a KV cache needs no commitment.
//!
//! A receipt is made out twice. Its signature convinces anyone, and costs 30 µs to check: the next
//! stage checks it, and an auditor when the hop becomes evidence. Its seal, a MAC, convinces only
//! gateways, costs 1 µs, and is checked at every step. A seal also covers every receipt before it. So
//! whoever spoils an earlier one is next to the last seal that fails, and a trail whose seals hold can
//! have a bad signature only where two neighbours both broke the rules; those two could as well
//! withhold the tensor between them.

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

/// The [`Digest`] of all the rows of a session so far.
#[derive(Clone, Debug, Default)]
pub struct RunningDigest {
    element: Option<Element>,
    hasher: blake3::Hasher,
}

impl RunningDigest {
    /// Adds a step's rows. None if they are not stored like the earlier ones.
    pub fn add(&mut self, step: &Tensor) -> Option<Digest> {
        let element = *self.element.get_or_insert(step.element());
        let is_alike = element == step.element();
        is_alike
            .then(|| Digest { element, hash: self.hasher.update(step.bytes()).finalize().into() })
    }
}

/// The most rows in one step of a language model's session. A longer prompt goes in chunks.
pub const STEP_ROWS_MAX: u32 = 128;

/// A volunteer keeps a hop until its gateway has begun so many more with it since the hop's last step.
pub const HOPS_KEPT: usize = 512;

/// One volunteer of a route, as the others need to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waypoint {
    /// Its node key.
    pub key: PublicKey,
    /// The class that it is asked for: the one that it enrolled with, or `exact`.
    pub class: Class,
    /// Where the stage before it delivers.
    pub address: Address,
}

/// A gateway's order to run one step through one route. A canary's looks like any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The attempt's name, the same at each of its steps.
    pub request: RequestId,
    /// The gateway's index in the pool file; the answer goes back there.
    pub gateway: u16,
    /// By the gateway's clock. Volunteers compare it only with that gateway's other tickets, to
    /// refuse old ones, so their own clocks do not matter.
    pub issued_ms: u64,
    /// The rows of the steps before this one.
    pub position: u32,
    /// The rows so far, this step's among them.
    pub rows: u32,
    /// Whether no step comes before or after, so that there is no KV cache to keep.
    pub is_only_step: bool,
    /// The values in each row.
    pub width: u32,
    /// What the first stage has been given so far; none when verification is off.
    pub input: Option<Digest>,
    /// Who serves each stage.
    pub route: Vec<Arc<Waypoint>>,
}

impl Ticket {
    /// Whether `tensor` has the shape of this step.
    pub fn fits_step(&self, tensor: &Tensor) -> bool {
        let rows = self.position as usize + tensor.rows();
        rows == self.rows as usize && tensor.width() == self.width as usize
    }

    /// Whether `tensor` has the shape of all steps so far.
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
    /// checked. Fails with the last stage whose receipt does not hold: the next one sealed what it saw,
    /// so one of those two is at fault.
    pub fn check_seals(
        &self,
        model: [u8; 32],
        keys: &[SealKey],
        receipts: &[Receipt],
    ) -> Result<(), Stage> {
        let ran = receipts.len().min(keys.len());
        for stage in Stage::all(ran).rev() {
            let (hop, receipt) = self.claim(model, stage, receipts).ok_or(stage)?;
            let seal = keys[stage.position()].seal(&hop, &receipt, &receipts[..stage.position()]);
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
        let mut sealed = Vec::with_capacity((earlier.len() + 1) * size_of::<Receipt>());
        sealed.extend(hop.digest());
        sealed.extend(receipt.signature.0.as_flattened());
        for Receipt { output, signature, seal } in earlier {
            sealed.push(output.element as u8);
            sealed.extend(output.hash.iter().chain(signature.0.as_flattened()).chain(seal));
        }
        self.tag(&sealed)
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

    fn ticket() -> (Ticket, [Identity; 8], [SealKey; 8]) {
        let volunteers: [_; 8] = std::array::from_fn(|_| Identity::generate());
        let route = volunteers.each_ref().map(|it| {
            let address = Address::Tcp(String::new());
            Arc::new(Waypoint { key: it.public_key(), class: Class::Bf16, address })
        });
        let ticket = Ticket {
            request: RequestId([1; _]),
            gateway: 0,
            issued_ms: 0,
            position: 0,
            rows: 1,
            is_only_step: true,
            width: 1,
            input: Some(Digest { element: Element::F32, hash: [0; _] }),
            route: route.into(),
        };
        let keys = volunteers.each_ref().map(SealKey::of);
        (ticket, volunteers, keys)
    }

    /// The gateway parts the stage that fails from the next, so the culprit has to be one of those.
    #[test]
    fn whoever_spoils_an_earlier_receipt_is_one_of_the_pair_that_fails() {
        let (ticket, volunteers, keys) = ticket();
        let spoilers: [fn(&mut Receipt); 4] = [
            |it| it.seal[0] ^= 1,
            |it| it.signature.0[1][0] ^= 1,
            |it| it.output.hash[0] ^= 1,
            |it| it.output.element = Element::F16,
        ];
        for (culprit, victim) in (1..8).flat_map(|late| (0..late).map(move |early| (late, early))) {
            for (spoil, before_sealing) in spoilers.iter().flat_map(|it| [(it, true), (it, false)])
            {
                let mut receipts = Vec::new();
                for (at, stage) in Stage::all(8).enumerate() {
                    if at == culprit && before_sealing {
                        spoil(&mut receipts[victim]);
                    }
                    let output = Digest { element: Element::F32, hash: [at as u8; _] };
                    let hop = ticket.hop([0; _], stage, &receipts, output).unwrap();
                    let receipt = hop.sign(&volunteers[at]);
                    receipts.push(Receipt {
                        seal: keys[at].seal(&hop, &receipt, &receipts),
                        ..receipt
                    });
                    if at == culprit && !before_sealing {
                        spoil(&mut receipts[victim]);
                    }
                }
                let failed = ticket.check_seals([0; _], &keys, &receipts).unwrap_err().position();
                assert!(
                    [failed, failed + 1].contains(&culprit),
                    "{culprit} spoilt {victim}: {failed}"
                );
            }
        }
    }

    #[test]
    fn a_running_digest_is_that_of_all_rows_so_far() {
        let rows = |values: &[f32], element| {
            Tensor::round(&hearthmesh_model::Matrix::new(2, values.into()).unwrap(), element)
        };
        let (values, mut running) = ([1.0, 2.0, 3.0, 4.0, 5.0, 6.0], RunningDigest::default());
        running.add(&rows(&values[..4], Element::F32));
        let digest = running.add(&rows(&values[4..], Element::F32));
        assert_eq!(digest, Some(Digest::of(&rows(&values, Element::F32))));
        assert_eq!(running.add(&rows(&values, Element::F16)), None);
    }

    #[test]
    fn a_spoiled_seal_fails_at_every_stage_up_to_its_own() {
        let (ticket, _, keys) = ticket();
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
