//! Steps that travel in one frame.
//!
//! Hops that were signed together have the same signature, and neighbours in a tree have most of their paths in common.
//! So each hop is sent as what differs from the same stage's in the step before: 115 bytes on average, of up to 305.
//!
//! Invariant: the steps come out as they went in, whichever trees they were signed in.

use hearthmesh_model::{STAGES_MAX, Tensor};
use serde::{Deserialize, Serialize};

use crate::{CONVOY_MAX, Digest, HopSignature, Signature, SignedHop, at_most};

/// Steps for one receiver. Each has a `Head` that says whose it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Convoy<Head> {
    #[serde(deserialize_with = "at_most::<CONVOY_MAX, _, _>")]
    #[serde(bound(deserialize = "Head: Deserialize<'de>"))]
    steps: Vec<(Head, Tensor)>,
    /// For each step, the number of its hops and then those.
    hops: bytes::Bytes,
}

impl<Head> Convoy<Head> {
    /// Of at most [`CONVOY_MAX`] `steps`, each with its signed hops.
    pub fn new<'a>(
        steps: impl IntoIterator<Item = (Head, &'a [SignedHop], Tensor), IntoIter: ExactSizeIterator>,
    ) -> Self {
        let steps = steps.into_iter();
        let (count, mut hops, mut before) = (steps.len(), Vec::new(), &[][..]);
        let pack = |(head, own, tensor): (Head, &'a [SignedHop], Tensor)| {
            if before.is_empty() {
                hops.reserve((count + 2) * (1 + 128 * own.len()));
            }
            hops.push(own.len() as u8);
            for (stage, hop) in own.iter().enumerate() {
                write(hop, before.get(stage), &mut hops);
            }
            before = own;
            (head, tensor)
        };
        Self { steps: steps.map(pack).collect(), hops: hops.into() }
    }

    /// The rows of each step.
    pub fn tensors(&self) -> impl Iterator<Item = &Tensor> {
        self.steps.iter().map(|(_, tensor)| tensor)
    }

    /// None if it is malformed.
    pub(crate) fn unpack<T>(
        self,
        make: impl Fn(Head, Vec<SignedHop>, Tensor) -> T,
    ) -> Option<Vec<T>> {
        let (mut bytes, mut all) = (&self.hops[..], Vec::<Vec<_>>::with_capacity(self.steps.len()));
        for _ in &self.steps {
            let count =
                Some(usize::from(*bytes.split_off_first()?)).filter(|it| *it <= STAGES_MAX)?;
            // With room for the receiver's.
            let mut own = Vec::with_capacity(count + 1);
            for stage in 0..count {
                own.push(read(all.last().and_then(|it| it.get(stage)), &mut bytes)?);
            }
            all.push(own);
        }
        let steps = self.steps.into_iter().zip(all);
        bytes.is_empty().then(|| steps.map(|((head, rows), hops)| make(head, hops, rows)).collect())
    }
}

/// After its output and its MAC come two counts of words of 32 bytes: those that follow, and those that are left out.
/// Its words are its path and then its signature, and it leaves out the last, as far as the hop `before` has them too.
fn write(hop: &SignedHop, before: Option<&SignedHop>, out: &mut Vec<u8>) {
    let HopSignature { on_root, path } = &hop.signature;
    let before = before.map(|it| &it.signature).filter(|it| it.on_root == *on_root);
    let in_common = |it: &HopSignature| {
        path.iter().rev().zip(it.path.iter().rev()).take_while(|(own, other)| own == other).count()
    };
    let (new_path, new_signature) = match before.map(in_common) {
        Some(count) => (&path[..path.len() - count], &[][..]),
        None => (&path[..], &on_root.0[..]),
    };
    let sent = new_path.len() + new_signature.len();
    postcard::to_io(&hop.output.element, &mut *out).expect("it is one byte");
    out.extend_from_slice(&hop.output.hash);
    out.extend_from_slice(&hop.mac);
    out.extend_from_slice(&[sent as u8, (path.len() + on_root.0.len() - sent) as u8]);
    out.extend_from_slice(new_path.as_flattened());
    out.extend_from_slice(new_signature.as_flattened());
}

fn read(before: Option<&SignedHop>, bytes: &mut &[u8]) -> Option<SignedHop> {
    let (element, rest) = postcard::take_from_bytes(bytes).ok()?;
    let (hash, rest) = rest.split_first_chunk()?;
    let (mac, rest) = rest.split_first_chunk()?;
    let (&[sent, left_out], rest) = rest.split_first_chunk()?;
    let (words, rest) = rest.split_at_checked(32 * usize::from(sent))?;
    *bytes = rest;
    let (new_path, old_path, on_root) = match (words.as_chunks().0, usize::from(left_out)) {
        ([path @ .., r, s], 0) => (path, &[][..], Signature([*r, *s])),
        (new_path, left_out) => {
            let HopSignature { on_root, path } = &before?.signature;
            let kept_from = path.len().checked_sub(left_out.checked_sub(on_root.0.len())?)?;
            (new_path, &path[kept_from..], *on_root)
        }
    };
    let mut signature = HopSignature { on_root, path: new_path.try_into().ok()? };
    for node in old_path {
        signature.path.try_push(*node).is_none().then_some(())?;
    }
    Some(SignedHop { output: Digest { element, hash: *hash }, signature, mac: *mac })
}

#[cfg(test)]
mod tests {
    use hearthmesh_model::{Element, Matrix};
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;
    use crate::{Identity, RequestId, decode, encode, message::Return};

    /// Each stage signs all `steps` in trees of the size that is given for it.
    fn returns(steps: usize, trees: &[usize], rng: &mut StdRng) -> Vec<Return> {
        let output = Tensor::pack(&Matrix::zeros(1, 1));
        let new = |_| Return {
            request: RequestId(rng.random()),
            signed_hops: Vec::new(),
            output: output.clone(),
        };
        let mut all = Vec::from_iter((0..steps).map(new));
        for size in trees {
            for tree in all.chunks_mut(*size) {
                let digests = Vec::from_iter(tree.iter().map(|_| rng.random()));
                let signed = HopSignature::sign_all(&Identity::from_seed(rng.random()), &digests);
                for (step, signature) in tree.iter_mut().zip(signed) {
                    let output = Digest { element: Element::Int8, hash: rng.random() };
                    step.signed_hops.push(SignedHop { output, signature, mac: rng.random() });
                }
            }
        }
        all
    }

    fn pack(steps: &[Return]) -> bytes::Bytes {
        encode(&Convoy::new(
            steps.iter().map(|it| (it.request, &*it.signed_hops, it.output.clone())),
        ))
    }

    fn unpack(bytes: &[u8]) -> Option<Vec<Return>> {
        decode::<Convoy<RequestId>>(bytes).ok()?.into_returns()
    }

    #[test]
    fn steps_come_out_as_they_went_in_whatever_their_trees_order_and_lengths() {
        for seed in 0..200 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let trees = [(); 4].map(|()| rng.random_range(1..=CONVOY_MAX));
            let mut steps = returns(rng.random_range(0..=CONVOY_MAX), &trees, rng);
            steps.retain(|_| rng.random_ratio(9, 10));
            if rng.random() {
                steps.shuffle(rng);
                steps.iter_mut().for_each(|it| it.signed_hops.truncate(rng.random_range(0..6)));
            }
            assert_eq!(encode(&unpack(&pack(&steps)).unwrap()), encode(&steps), "seed {seed}");
        }
    }

    #[test]
    fn a_hop_in_a_full_convoy_takes_hardly_more_than_one_that_was_signed_alone() {
        let rng = &mut StdRng::seed_from_u64(1);
        let alone = encode(&returns(CONVOY_MAX, &[1; 8], rng)).len();
        let together = pack(&returns(CONVOY_MAX, &[CONVOY_MAX; 8], rng)).len();
        assert!(together < alone * 21 / 20, "{together} bytes against {alone}");
    }

    #[test]
    fn a_damaged_one_is_refused_or_read_and_too_many_steps_are_refused() {
        let rng = &mut StdRng::seed_from_u64(2);
        let sound = pack(&returns(9, &[9, 2], rng));
        for (at, byte) in (0..sound.len()).flat_map(|at| [0, 1, 2, 7, 9, 255].map(|it| (at, it))) {
            let mut damaged = sound.to_vec();
            damaged[at] = byte;
            assert!(unpack(&damaged).is_none_or(|it| it.len() <= CONVOY_MAX));
            assert!(unpack(&sound[..at]).is_none());
        }
        assert!(unpack(&pack(&returns(CONVOY_MAX + 1, &[], rng))).is_none());
    }
}
