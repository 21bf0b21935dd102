//! Checks the signatures of a whole trail at once.
//!
//! A gateway checks one for each stage and token, which would be most of its work. So it passes over the roots that
//! it has checked before, and tests the others in one equation: the sum of theirs, each times a secret random number.
//!
//! Invariant: signatures pass together only if each passes [alone](SignedRoot::verify), as it must in evidence, but
//! for a chance of 2^-128. That is so because both follow ZIP 215, which multiplies the equation by the curve's
//! cofactor. Under the usual rule a volunteer could make a signature that often passes in company and never alone.

use std::collections::VecDeque;

use aws_lc_rs::digest::{SHA512, digest};
use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use ed25519_zebra::VerificationKey;
use parking_lot::Mutex;

use crate::{BadSignature, PublicKey, Signature};

/// The hops of one root come back together, but several threads check them, each at its own place.
const ROOTS_REMEMBERED: usize = 16;

/// What a [hop's signature](crate::HopSignature) comes down to. Hops that were signed together have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedRoot {
    pub(crate) root: [u8; 32],
    pub(crate) signature: Signature,
    pub(crate) volunteer: PublicKey,
}

impl SignedRoot {
    /// Checks that the volunteer signed it.
    pub fn verify(&self) -> Result<(), BadSignature> {
        let Signature([r, s]) = self.signature;
        let signature = ed25519_zebra::Signature::from_components(r, s);
        let key = VerificationKey::try_from(self.volunteer.0);
        key.and_then(|key| key.verify(&signature, &self.root)).map_err(|_| BadSignature)
    }
}

/// What a gateway keeps in order to check one volunteer's signatures.
#[derive(Debug)]
pub struct Signer {
    key: PublicKey,
    /// The key, decoded. None if no signature can hold under it.
    point: Option<EdwardsPoint>,
    /// The latest that have passed, newest first.
    checked: Mutex<VecDeque<SignedRoot>>,
}

impl Signer {
    /// For the volunteer with this `key`.
    pub fn new(key: PublicKey) -> Self {
        Self { key, point: CompressedEdwardsY(key.0).decompress(), checked: Mutex::default() }
    }

    /// Whether this very signature is among the latest that have passed.
    pub(crate) fn has_signed_lately(&self, root: &SignedRoot) -> bool {
        self.checked.lock().iter().any(|it| it == root)
    }

    /// Whether each signer has signed its root.
    pub(crate) fn have_all_signed(claims: Vec<(&Self, SignedRoot)>) -> bool {
        let all_hold =
            claims.is_empty() || sum_of_equations(&claims).is_some_and(|it| it.is_small_order());
        for (signer, root) in claims.into_iter().filter(|_| all_hold) {
            let mut checked = signer.checked.lock();
            checked.truncate(ROOTS_REMEMBERED - 1);
            checked.push_front(root);
        }
        all_hold
    }
}

/// In the names of RFC 8032, each signature gives `R + k A - s B`. None if one is malformed.
fn sum_of_equations(claims: &[(&Signer, SignedRoot)]) -> Option<EdwardsPoint> {
    let (mut factors, mut points) = (vec![Scalar::ZERO], vec![ED25519_BASEPOINT_POINT]);
    for (signer, SignedRoot { root, signature: Signature([r, s]), volunteer }) in claims {
        let key = signer.point.filter(|_| signer.key == *volunteer)?;
        let hash = digest(&SHA512, [*r, volunteer.0, *root].as_flattened());
        let k = Scalar::from_bytes_mod_order_wide(hash.as_ref().first_chunk()?);
        let secret = Scalar::from(rand::random::<u128>());
        factors[0] -= secret * Scalar::from_canonical_bytes(*s).into_option()?;
        factors.extend([secret, secret * k]);
        points.extend([CompressedEdwardsY(*r).decompress()?, key]);
    }
    Some(EdwardsPoint::vartime_multiscalar_mul(factors, points))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::Identity;

    fn honest(rng: &mut StdRng) -> SignedRoot {
        let (identity, root) = (Identity::from_seed(rng.random()), rng.random());
        SignedRoot { root, signature: identity.sign(&root), volunteer: identity.public_key() }
    }

    /// Its key and its `R` each have a part of small order, on which the rules for Ed25519 disagree.
    fn crooked(rng: &mut StdRng) -> SignedRoot {
        let [(secret, key), (nonce, r)] = [(); 2].map(|()| {
            let scalar = Scalar::from_bytes_mod_order(rng.random());
            let point = EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[rng.random_range(0..8)];
            (scalar, point.compress().0)
        });
        let root = rng.random();
        let hash = digest(&SHA512, [r, key, root].as_flattened());
        let k = Scalar::from_bytes_mod_order_wide(hash.as_ref().first_chunk().unwrap());
        let signature = Signature([r, (nonce + k * secret).to_bytes()]);
        SignedRoot { root, signature, volunteer: PublicKey(key) }
    }

    fn spoil(claim: &mut SignedRoot, rng: &mut StdRng) {
        let SignedRoot { root, signature: Signature([r, s]), volunteer: PublicKey(key) } = claim;
        [root, r, s, key][rng.random_range(0..4)][rng.random_range(0..32)] ^=
            1 << rng.random_range(0..8);
    }

    #[test]
    fn signatures_pass_together_just_when_each_would_pass_as_evidence() {
        let rng = &mut StdRng::seed_from_u64(1);
        for round in 0..400 {
            let make = |_| if rng.random() { honest(rng) } else { crooked(rng) };
            let mut roots = Vec::from_iter((0..1 + round % 8).map(make));
            let signers = Vec::from_iter(roots.iter().map(|it| Signer::new(it.volunteer)));
            let pass = |roots: &[SignedRoot]| {
                let claims = signers.iter().zip(roots.iter().copied());
                let unchecked = claims.filter(|(signer, root)| !signer.has_signed_lately(root));
                Signer::have_all_signed(unchecked.collect())
            };
            assert!(roots.iter().all(|it| it.verify().is_ok()));
            // A root that is remembered must not vouch for another signature on it.
            assert!(rng.random() || pass(&roots));
            let spoilt = rng.random_range(0..roots.len());
            spoil(&mut roots[spoilt], rng);
            assert!(roots[spoilt].verify().is_err());
            assert!(!pass(&roots) && !pass(&roots), "round {round}");
        }
    }

    #[test]
    fn accomplices_cannot_make_their_errors_cancel() {
        let rng = &mut StdRng::seed_from_u64(2);
        let mut roots = [honest(rng), honest(rng)];
        for (root, error) in roots.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let s = &mut root.signature.0[1];
            *s = (Scalar::from_bytes_mod_order(*s) + error).to_bytes();
        }
        let signers = roots.map(|it| Signer::new(it.volunteer));
        assert!(!Signer::have_all_signed(signers.iter().zip(roots).collect()));
    }
}
