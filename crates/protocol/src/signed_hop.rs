//! Tickets, which order work, and signed hops, which own up to it.
//!
//! Invariant: a signed hop does not repeat its input's digest. That is taken from the signed hop before
//! it, or from the ticket, so a trail whose signatures hold has no gap between its hops.
//!
//! A session goes through a route in steps, each with a ticket of its own. Digests run over all rows
//! so far, so the last step's signed hops cover the whole session, and a KV cache needs no commitment.
//!
//! A signed hop is made out twice. Its signature convinces anyone. A gateway checks that at every step,
//! since the next stage may be an accomplice: so no token comes of a hop that could not be evidence. Its
//! MAC convinces only gateways, and also covers every signed hop before it. So whoever spoils an earlier
//! one is next to the last MAC that fails. A gateway looks at MACs only to find out who that was.

mod bytes;

use std::cell::RefCell;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use hearthmesh_model::{Class, Element, Rewinds, STAGES_MAX, Tensor};
use serde::{Deserialize, Serialize};

use crate::{
    BadSignature, HopSignature, Identity, PerStage, PublicKey, RequestId, SignedRoot, Signer,
    Stage, Waypoint, Waypoints, digest_of, hop_signature::Branch,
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

/// The most rows that a gateway guesses, behind a token's own row in its step.
pub const GUESSES_MAX: usize = 8;
/// The most rewinds in one attempt. Each ticket lists them all.
pub const REWINDS_MAX: usize = 1024;

/// A volunteer keeps a hop until its gateway has begun so many more with it since the hop's last step,
/// or has said in a ticket that the hop is no longer needed. It goes by [`Ticket::begun`], and not by the
/// tickets that arrive, since the stage before it chooses when those do.
pub const HOPS_KEPT: usize = 512;

/// A gateway's order to run one step through one route. A canary's looks like any other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The attempt's name, the same at each of its steps.
    pub request: RequestId,
    /// The attempt that began its KV caches, if that was an earlier turn.
    pub first: Option<RequestId>,
    /// The gateway's index in the pool file; the answer goes back there.
    pub gateway: u16,
    /// By the gateway's clock. Volunteers compare it only with that gateway's other tickets, to
    /// refuse old ones, so their own clocks do not matter.
    pub issued_ms: u64,
    /// No audit will ask for a hop whose last ticket was issued before this.
    pub needed_ms: u64,
    /// How many attempts the gateway has begun with each volunteer of the route.
    pub begun: PerStage<u64>,
    /// The rows of the steps before this one.
    pub position: u32,
    /// The rows so far, this step's among them.
    pub rows: u32,
    /// Where the session has gone back so far. Both counts above take in the rows that it forgot.
    pub rewinds: Rewinds,
    /// Whether no step comes before or after, so that there is no KV cache to keep.
    pub is_only_step: bool,
    /// Its user waits in mid-answer, so its rows go ahead of new prompts' on an uplink.
    pub is_replay: bool,
    /// The values in each row.
    pub width: u32,
    /// What the first stage has been given so far; none when verification is off.
    pub input: Option<Digest>,
    /// Who serves each stage.
    pub route: Waypoints,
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

    /// Authenticates it as the gateway, which knows the `keys` of everyone on its route.
    pub fn mac(self, keys: &[MacKey]) -> MacTicket {
        let mut macs: PerStage<_> = self.route.iter().map(|_| [0; _]).collect();
        let digest = self.digest();
        for position in (0..macs.len()).rev() {
            macs[position] = keys[position].mac_ticket(&digest, &macs[position + 1..]);
        }
        MacTicket { ticket: self, macs }
    }

    /// The digest of what `stage` is given, by `signed_hops`. None if they stop short of it.
    pub fn input_of(&self, stage: Stage, signed_hops: &[SignedHop]) -> Option<Digest> {
        match stage.previous() {
            Some(previous) => Some(signed_hops.get(previous.position())?.output),
            None => self.input,
        }
    }

    /// What `stage` states by passing on `output`, after the stages that signed `signed_hops`.
    pub fn hop(
        &self,
        model: [u8; 32],
        stage: Stage,
        signed_hops: &[SignedHop],
        output: Digest,
    ) -> Option<Hop> {
        let input = self.input_of(stage, signed_hops)?;
        let Waypoint { key, class, .. } = **self.route.get(stage.position())?;
        let Self { request, rows, width, .. } = *self;
        let rewinds = Hop::digest_of_rewinds(&self.rewinds);
        Some(Hop {
            request,
            first: self.first.unwrap_or(request),
            model,
            stage,
            volunteer: key,
            class,
            rows,
            rewinds,
            width,
            input,
            output,
        })
    }

    /// Checks the signed hop of `stage` among `signed_hops`.
    pub fn check(
        &self,
        model: [u8; 32],
        stage: Stage,
        signed_hops: &[SignedHop],
    ) -> Result<CheckedHop, BadSignature> {
        let (hop, signed_hop) = self.claim(model, stage, signed_hops).ok_or(BadSignature)?;
        hop.check(signed_hop.signature)
    }

    /// What the signed hop of `stage` among `signed_hops` says, unchecked.
    pub fn claim(
        &self,
        model: [u8; 32],
        stage: Stage,
        signed_hops: &[SignedHop],
    ) -> Option<(Hop, SignedHop)> {
        let signed_hop = *signed_hops.get(stage.position())?;
        Some((self.hop(model, stage, signed_hops, signed_hop.output)?, signed_hop))
    }

    /// Checks a trail as a gateway does: every signature. If one is wrong, it fails with the last stage whose signature
    /// or MAC does not hold: the next one authenticated what it saw, so one of those two is at fault.
    pub fn check_trail<'a>(
        &self,
        model: [u8; 32],
        volunteers: impl IntoIterator<Item = (&'a MacKey, &'a Signer), IntoIter: Clone>,
        signed_hops: &[SignedHop],
    ) -> Result<(), Stage> {
        // One thread checks a convoy's steps, one after another.
        thread_local!(static BRANCHES: RefCell<[Branch; STAGES_MAX]> = RefCell::default());
        let count = signed_hops.len().min(self.route.len());
        let (volunteers, mut unchecked) = (Stage::all(count).zip(volunteers), Vec::new());
        let hop_of = |stage: Stage| {
            let signed_hop = &signed_hops[stage.position()];
            Some((self.hop(model, stage, signed_hops, signed_hop.output)?, signed_hop))
        };
        for (stage, (_, signer)) in volunteers.clone() {
            let (hop, signed_hop) = hop_of(stage).ok_or(stage)?;
            let signature = &signed_hop.signature;
            let root =
                BRANCHES.with_borrow_mut(|it| it[stage.position()].root(signature, hop.digest()));
            let root = SignedRoot { root, signature: signature.on_root, volunteer: hop.volunteer };
            unchecked.extend((!signer.has_signed_lately(&root)).then_some((signer, root)));
        }
        if Signer::have_all_signed(unchecked) {
            return Ok(());
        }
        let holds = |stage: Stage, key: &MacKey| {
            hop_of(stage).is_some_and(|(hop, own)| {
                let mac = key.mac(&hop, own, &signed_hops[..stage.position()]);
                verify_slices_are_equal(&mac, &own.mac).is_ok() && hop.check(own.signature).is_ok()
            })
        };
        let failed = volunteers.filter(|(stage, (key, _))| !holds(*stage, key)).last();
        Err(failed.map_or(Stage::FIRST, |(stage, _)| stage))
    }

    fn digest(&self) -> [u8; 32] {
        let rest = Self { route: Waypoints::default(), rewinds: Rewinds::default(), ..*self };
        digest_of("hearthmesh ticket", &(rest, &self.rewinds, self.route.digest()))
    }
}

/// A ticket with a MAC for each stage. It is never evidence, so it needs no signature.
///
/// Each MAC covers those of the later stages. So whoever spoils one is found out by the very next
/// stage, and cannot make two honest volunteers fall out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MacTicket {
    /// Not to be believed before [`MacTicket::verify`].
    pub ticket: Ticket,
    macs: PerStage<[u8; 16]>,
}

impl MacTicket {
    /// What `stage` needs of it, if that has had the ticket of the step before. A token's step is mostly
    /// ticket otherwise, on a small model.
    pub fn abridged_for(&self, stage: Stage) -> Self {
        let ticket = &self.ticket;
        let macs = self.macs.iter().rev().take(ticket.route.len() - stage.position()).rev();
        let new = ticket.rewinds.0.iter().filter(|rewind| rewind.row >= ticket.position);
        let rewinds = Rewinds(new.copied().collect());
        let ticket = Ticket { first: None, route: Waypoints::default(), rewinds, ..*ticket };
        Self { ticket, macs: macs.copied().collect() }
    }

    /// Whether it has to be [restored](Self::restore).
    pub fn is_abridged(&self) -> bool {
        self.ticket.route.is_empty()
    }

    /// Takes what was left out from the ticket `before`. The MACs cover all of it.
    pub fn restore(&mut self, before: &Ticket) {
        let ticket = &mut self.ticket;
        (ticket.first, ticket.route) = (before.first, before.route.clone());
        ticket.rewinds.0.splice(..0, before.rewinds.0.iter().copied());
    }

    /// Checks that a gateway issued it, as the volunteer at `stage` with its own `key`.
    pub fn verify(&self, stage: Stage, key: &MacKey) -> Result<(), BadSignature> {
        let own = (self.macs.len() + stage.position()).checked_sub(self.ticket.route.len());
        let own_and_later = own.and_then(|at| self.macs.get(at..)?.split_first());
        let (own, later) = own_and_later.ok_or(BadSignature)?;
        verify_slices_are_equal(&key.mac_ticket(&self.ticket.digest(), later), own)
            .map_err(|_| BadSignature)
    }
}

/// What a volunteer signs: "given this input, my arithmetic of this class gave this output".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    /// The attempt.
    pub request: RequestId,
    /// The attempt that began its KV cache. Later turns sign the same rows again, and one hit counts for all.
    pub first: RequestId,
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
    /// The digest of its rewinds, if it had any. They say which rows each row attended to.
    pub rewinds: Option<[u8; 32]>,
    /// Values in each row.
    pub width: u32,
    /// What it was given.
    pub input: Digest,
    /// What it passed on.
    pub output: Digest,
}

impl Hop {
    pub(crate) fn digest_of_rewinds(rewinds: &Rewinds) -> Option<[u8; 32]> {
        (!rewinds.0.is_empty()).then(|| digest_of("hearthmesh rewinds", rewinds))
    }

    /// Signs it as the volunteer. The signed hop's MAC is left blank, for [`MacKey::mac`].
    pub fn sign(&self, volunteer: &Identity) -> SignedHop {
        Self::sign_all(&[*self], volunteer)[0]
    }

    /// The same for many `hops`, at little more than the cost of one. Neighbours in the list share a signature.
    pub fn sign_all(hops: &[Self], volunteer: &Identity) -> Vec<SignedHop> {
        let digests = Vec::from_iter(hops.iter().map(Self::digest));
        let signed = hops.iter().zip(HopSignature::sign_all(volunteer, &digests));
        signed
            .map(|(hop, signature)| SignedHop { output: hop.output, signature, mac: [0; _] })
            .collect()
    }

    /// What the volunteer must have signed, if this `signature` holds.
    pub fn signed_root(&self, signature: &HopSignature) -> SignedRoot {
        signature.signed_root(self.volunteer, self.digest())
    }

    /// Checks that the volunteer signed it.
    pub fn check(self, signature: HopSignature) -> Result<CheckedHop, BadSignature> {
        self.signed_root(&signature).verify()?;
        Ok(CheckedHop { hop: self, signature })
    }

    fn digest(&self) -> [u8; 32] {
        digest_of("hearthmesh receipt", self)
    }
}

/// The part of a signed [`Hop`] that cannot be read off the ticket and the signed hops before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedHop {
    /// What the volunteer passed on.
    pub output: Digest,
    /// Its signature on the whole hop.
    pub signature: HopSignature,
    /// A keyed hash of the same, which shows a gateway who spoilt a trail; see [`MacKey::mac`].
    pub mac: [u8; 16],
}

/// The secret that authenticates a volunteer's signed hops and its tickets. Each gateway is told its own.
#[derive(Clone, Copy, Serialize, Deserialize, derive_more::Debug)]
pub struct MacKey(#[debug(skip)] [u8; 32]);

impl MacKey {
    /// The same at every start of `volunteer`. It is of no use once the `gateway` has a new key.
    pub fn of(volunteer: &Identity, gateway: PublicKey) -> Self {
        Self(blake3::keyed_hash(&volunteer.seed(), &gateway.0).into())
    }

    /// The MAC for `signed_hop`, which is about `hop` and follows `earlier` signed hops.
    pub fn mac(&self, hop: &Hop, signed_hop: &SignedHop, earlier: &[SignedHop]) -> [u8; 16] {
        thread_local!(static COVERED: RefCell<Vec<u8>> = RefCell::default());
        // Hashing it in one piece takes half as long.
        COVERED.with_borrow_mut(|covered| {
            covered.clear();
            covered.extend_from_slice(&hop.digest());
            for it in earlier {
                covered.push(it.signature.path.len() as u8);
                it.write(|piece| covered.extend_from_slice(piece));
                covered.extend_from_slice(&it.mac);
            }
            covered.push(signed_hop.signature.path.len() as u8);
            signed_hop.write(|piece| covered.extend_from_slice(piece));
            self.tag(covered)
        })
    }

    /// The seed of the volunteer's dither in one attempt, and in those that take over its KV cache. Its
    /// neighbours cannot foresee it, and an auditor can be told it, so that shadows run on the very
    /// input that its kernel saw.
    pub fn dither(&self, request: RequestId) -> u64 {
        // Shorter than anything that has a MAC, so it gives none away.
        u128::from_le_bytes(self.tag(&request.0)) as u64
    }

    /// Cannot pass for a signed hop's MAC, since the two kinds of digest have different contexts.
    fn mac_ticket(&self, digest: &[u8; 32], later: &[[u8; 16]]) -> [u8; 16] {
        let mut covered = [0; 32 + 16 * STAGES_MAX];
        covered[..32].copy_from_slice(digest);
        covered[32..][..size_of_val(later)].copy_from_slice(later.as_flattened());
        self.tag(&covered[..32 + size_of_val(later)])
    }

    fn tag(&self, bytes: &[u8]) -> [u8; 16] {
        *blake3::keyed_hash(&self.0, bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

/// A hop whose signature was checked. Only this can become evidence.
#[derive(Clone, Copy, Debug)]
pub struct CheckedHop {
    pub(crate) hop: Hop,
    pub(crate) signature: HopSignature,
}

/// The record of an attempt that came back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// What was ordered.
    pub ticket: Ticket,
    /// One for each stage that ran, in order.
    pub signed_hops: Vec<SignedHop>,
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::Address;

    fn ticket() -> (Ticket, [Identity; 8], [MacKey; 8]) {
        let volunteers: [_; 8] = std::array::from_fn(|_| Identity::generate());
        let route = volunteers.each_ref().map(|it| {
            let address = Address::Tcp(String::new());
            Arc::new(Waypoint { key: it.public_key(), class: Class::Bf16, address, link: 0 })
        });
        let ticket = Ticket {
            request: RequestId([1; _]),
            first: None,
            gateway: 0,
            issued_ms: 0,
            needed_ms: 0,
            begun: PerStage::default(),
            position: 0,
            rows: 1,
            rewinds: Rewinds::default(),
            is_only_step: true,
            is_replay: false,
            width: 1,
            input: Some(Digest { element: Element::F32, hash: [0; _] }),
            route: route.into_iter().collect(),
        };
        let keys = volunteers.each_ref().map(|it| MacKey::of(it, PublicKey::default()));
        (ticket, volunteers, keys)
    }

    fn check_trail(
        ticket: &Ticket,
        keys: &[MacKey],
        signed_hops: &[SignedHop],
    ) -> Result<(), Stage> {
        let signers = Vec::from_iter(ticket.route.iter().map(|it| Signer::new(it.key)));
        ticket.check_trail([0; _], keys.iter().zip(&signers), signed_hops)
    }

    /// The gateway parts the stage that fails from the next, so the culprit has to be one of those.
    #[test]
    fn whoever_spoils_an_earlier_signed_hop_is_one_of_the_pair_that_fails() {
        let (ticket, volunteers, keys) = ticket();
        let spoilers: [fn(&mut SignedHop); 5] = [
            |it| it.signature.path.push([0; _]),
            |it| {
                (it.mac[0], it.signature.on_root.0[0][0]) =
                    (!it.mac[0], !it.signature.on_root.0[0][0])
            },
            |it| it.signature.on_root.0[1][0] ^= 1,
            |it| it.output.hash[0] ^= 1,
            |it| it.output.element = Element::F16,
        ];
        for (culprit, victim) in (1..8).flat_map(|late| (0..late).map(move |early| (late, early))) {
            for (spoil, before_its_mac) in spoilers.iter().flat_map(|it| [(it, true), (it, false)])
            {
                let mut signed_hops = Vec::new();
                for (at, stage) in Stage::all(8).enumerate() {
                    if at == culprit && before_its_mac {
                        spoil(&mut signed_hops[victim]);
                    }
                    let output = Digest { element: Element::F32, hash: [at as u8; _] };
                    let hop = ticket.hop([0; _], stage, &signed_hops, output).unwrap();
                    let signed_hop = hop.sign(&volunteers[at]);
                    signed_hops.push(SignedHop {
                        mac: keys[at].mac(&hop, &signed_hop, &signed_hops),
                        ..signed_hop
                    });
                    if at == culprit && !before_its_mac {
                        spoil(&mut signed_hops[victim]);
                    }
                }
                let failed = check_trail(&ticket, &keys, &signed_hops).unwrap_err().position();
                assert!(
                    [failed, failed + 1].contains(&culprit),
                    "{culprit} spoilt {victim}: {failed}"
                );
            }
        }
    }

    /// It spoils no evidence. And if it spoils the signature of `victim` too, it cannot shift the blame.
    #[test]
    fn a_spoilt_mac_fails_no_trail_by_itself_and_parts_no_honest_pair() {
        let (ticket, volunteers, keys) = ticket();
        let victims = |culprit| (0..culprit).map(Some).chain([None]);
        for (culprit, victim) in (1..8).flat_map(|it| victims(it).map(move |victim| (it, victim))) {
            for other in 0..culprit {
                let mut signed_hops = Vec::<SignedHop>::new();
                for (at, stage) in Stage::all(8).enumerate() {
                    if at == culprit {
                        signed_hops[other].mac[0] ^= 1;
                        victim.inspect(|it| signed_hops[*it].signature.on_root.0[1][0] ^= 1);
                    }
                    let hop = ticket.hop([0; _], stage, &signed_hops, ticket.input.unwrap());
                    let (hop, own) = (hop.unwrap(), hop.unwrap().sign(&volunteers[at]));
                    let mac = keys[at].mac(&hop, &own, &signed_hops);
                    signed_hops.push(SignedHop { mac, ..own });
                }
                let failed = check_trail(&ticket, &keys, &signed_hops).err();
                assert_eq!(failed.map(|it| it.position()), victim.map(|_| culprit - 1));
            }
        }
    }

    /// Its hop would be no evidence. The next stage is an accomplice, and lets it pass.
    #[test]
    fn a_bad_signature_under_a_good_mac_fails_at_its_own_stage() {
        let (ticket, volunteers, keys) = ticket();
        for cheater in (0..8).map(Some).chain([None]) {
            let mut signed_hops = Vec::new();
            for (at, stage) in Stage::all(8).enumerate() {
                let hop = ticket.hop([0; _], stage, &signed_hops, ticket.input.unwrap()).unwrap();
                let mut signed_hop = hop.sign(&volunteers[at]);
                signed_hop.signature.on_root.0[1][0] ^= u8::from(cheater == Some(at));
                signed_hop.mac = keys[at].mac(&hop, &signed_hop, &signed_hops);
                signed_hops.push(signed_hop);
            }
            let failed = check_trail(&ticket, &keys, &signed_hops).err();
            assert_eq!(failed.map(|stage| stage.position()), cheater);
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
    fn an_abridged_ticket_holds_at_each_stage_only_after_the_ticket_that_it_follows() {
        let (mut before, _, keys) = ticket();
        before.first = Some(RequestId([2; _]));
        before.rewinds.0.push(hearthmesh_model::Rewind { row: 5, back: 1 });
        let mut later = Ticket { position: 9, rows: 10, ..before.clone() };
        later.rewinds.0.push(hearthmesh_model::Rewind { row: 9, back: 2 });
        let mut passed_on = later.clone().mac(&keys);
        for (stage, key) in Stage::all(8).zip(&keys) {
            passed_on = passed_on.abridged_for(stage);
            assert!(crate::encode(&passed_on).len() < 200 && passed_on.is_abridged());
            let mut misled = passed_on.clone();
            misled.restore(&Ticket { rewinds: Rewinds::default(), ..before.clone() });
            assert!(passed_on.verify(stage, key).is_err() && misled.verify(stage, key).is_err());
            passed_on.restore(&before);
            assert!(passed_on.verify(stage, key).is_ok() && passed_on.ticket == later);
        }
    }

    #[test]
    fn a_spoiled_mac_fails_at_every_stage_up_to_its_own() {
        let (ticket, _, keys) = ticket();
        let holds_at = |covered: &MacTicket| {
            let holds = |stage: &Stage| covered.verify(*stage, &keys[stage.position()]).is_ok();
            Stage::all(8).filter(holds).map(|stage| stage.position()).collect::<Vec<_>>()
        };
        let mut covered = ticket.mac(&keys);
        assert_eq!(holds_at(&covered).len(), 8);
        covered.macs[5][0] ^= 1;
        assert_eq!(holds_at(&covered), [6, 7]);
        covered.ticket.rows += 1;
        assert!(holds_at(&covered).is_empty());
    }
}
