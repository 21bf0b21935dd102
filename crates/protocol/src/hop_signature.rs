//! One signature for all the hops that a volunteer computes together.
//!
//! The volunteer signs the root of a Merkle tree of their digests, and each hop takes along its path to that root.
//! So each is evidence by itself, and whoever gets several of them checks one signature. A lone hop is its own root.
//!
//! Invariant: a node of the tree is no statement's digest, since nodes alone are hashed with a key. So a signature
//! holds for the hops that were signed, and for nothing else.

pub(crate) mod stored;

use serde::{Deserialize, Serialize};
use tinyvec::ArrayVec;

use crate::{Identity, PublicKey, Signature, SignedRoot};

/// The most hops under one signature, and the most steps in a [convoy](crate::Convoy).
pub const CONVOY_MAX: usize = 64;
pub(crate) const LEVELS_MAX: usize = CONVOY_MAX.ilog2() as usize;
const NODE_KEY: &[u8; 32] = b"hearthmesh: hops signed together";

/// Proves that a volunteer signed one hop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HopSignature {
    /// On the root of the hop's tree.
    pub on_root: Signature,
    /// The siblings on the way up. Each pair is hashed in sorted order, so sides need not be named.
    pub path: ArrayVec<[[u8; 32]; LEVELS_MAX]>,
}

impl HopSignature {
    /// One for each of the hops with these `digests`. Neighbours in the list share a tree.
    pub(crate) fn sign_all(volunteer: &Identity, digests: &[[u8; 32]]) -> Vec<Self> {
        let sign_tree = |leaves: &[[u8; 32]]| {
            let mut signatures = vec![Self::default(); leaves.len()];
            let on_root = volunteer.sign(&grow_tree(leaves, &mut signatures));
            signatures.into_iter().map(move |it| Self { on_root, ..it })
        };
        digests.chunks(CONVOY_MAX).flat_map(sign_tree).collect()
    }

    /// What `volunteer` must have signed, if this is for the hop with that `digest`.
    pub(crate) fn signed_root(&self, volunteer: PublicKey, digest: [u8; 32]) -> SignedRoot {
        let root = self.path.iter().copied().fold(digest, parent);
        SignedRoot { root, signature: self.on_root, volunteer }
    }
}

/// The nodes on the way from the latest hop to its root, each with its two children. The next hop of a convoy goes
/// through nearly all of them, so it takes one hash on average, where it would take six.
#[derive(Debug, Default)]
pub(crate) struct Branch([Option<Fork>; LEVELS_MAX]);

type Fork = ([[u8; 32]; 2], [u8; 32]);

impl Branch {
    /// The same as [`HopSignature::signed_root`] gives.
    pub(crate) fn root(&mut self, signature: &HopSignature, digest: [u8; 32]) -> [u8; 32] {
        let forks = self.0[..signature.path.len()].iter_mut().rev();
        signature.path.iter().zip(forks).fold(digest, |node, (sibling, fork)| {
            fork.take_if(|(children, _)| ![[node, *sibling], [*sibling, node]].contains(children));
            fork.get_or_insert_with(|| ([node, *sibling], parent(node, *sibling))).1
        })
    }
}

/// Gives the root over `leaves`, and adds the way there to the path of each in `signatures`.
fn grow_tree(leaves: &[[u8; 32]], signatures: &mut [HopSignature]) -> [u8; 32] {
    if let [leaf] = leaves {
        return *leaf;
    }
    let middle = leaves.len() / 2;
    let (on_left, on_right) = signatures.split_at_mut(middle);
    let left = grow_tree(&leaves[..middle], on_left);
    let right = grow_tree(&leaves[middle..], on_right);
    on_left.iter_mut().for_each(|it| it.path.push(right));
    on_right.iter_mut().for_each(|it| it.path.push(left));
    parent(left, right)
}

fn parent(one: [u8; 32], other: [u8; 32]) -> [u8; 32] {
    let sorted = if one <= other { [one, other] } else { [other, one] };
    blake3::keyed_hash(NODE_KEY, sorted.as_flattened()).into()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::edwards::CompressedEdwardsY;

    use super::*;
    use crate::{decode, encode};

    fn digests(count: u8) -> Vec<[u8; 32]> {
        (0..count).map(|it| blake3::hash(&[it]).into()).collect()
    }

    #[test]
    fn each_signature_of_a_batch_holds_for_its_own_hop_and_for_no_other() {
        let volunteer = Identity::from_seed([1; _]);
        for digests in (0..20).chain([63, 64, 65]).map(digests) {
            let signatures = HopSignature::sign_all(&volunteer, &digests);
            assert_eq!(signatures.len(), digests.len());
            for (signature, own) in signatures.iter().zip(&digests) {
                let holds = |digest: &&[u8; 32]| {
                    signature.signed_root(volunteer.public_key(), **digest).verify().is_ok()
                };
                assert_eq!(Vec::from_iter(digests.iter().filter(holds)), [own]);
            }
            let made = signatures.chunk_by(|a, b| a.on_root == b.on_root).count();
            assert_eq!(made, digests.len().div_ceil(CONVOY_MAX));
        }
    }

    #[test]
    fn a_remembered_branch_changes_no_root_whether_or_not_the_hop_is_the_one_signed() {
        let (volunteer, mut branch) = (Identity::from_seed([1; _]), Branch::default());
        for digests in [1, 2, 7, 37, 64].map(digests) {
            for (at, signature) in HopSignature::sign_all(&volunteer, &digests).iter().enumerate() {
                for digest in [digests[at], digests[0], [0; _], digests[at]] {
                    let root = signature.signed_root(volunteer.public_key(), digest).root;
                    assert_eq!(branch.root(signature, digest), root);
                }
            }
        }
    }

    #[test]
    fn a_lone_hops_is_stored_as_in_format_1_and_no_other_can_be_taken_for_one() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Stored(#[serde(with = "stored")] HopSignature, u8);

        let digests = digests(CONVOY_MAX as u8 + 1);
        for signature in HopSignature::sign_all(&Identity::from_seed([1; _]), &digests) {
            let bytes = encode(&Stored(signature, 7));
            assert_eq!(bytes == encode(&(signature.on_root, 7_u8)), signature.path.is_empty());
            assert_eq!(decode::<Stored>(&bytes).unwrap(), Stored(signature, 7));
        }
        assert!(CompressedEdwardsY(stored::MARK).decompress().is_none());
    }
}
