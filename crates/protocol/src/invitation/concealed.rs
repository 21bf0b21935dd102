//! An invitation as the relay is shown it. The relay can check it, and its thief cannot join with it.
//!
//! An Ed25519 signature is a point `R` and a scalar `s`, where anybody can work out `sB` from `R`, the signer's key and
//! the message. So `s` is a secret key for the public key `sB`. The volunteer keeps `s` to itself, and signs its own key
//! with it. That is Galindo and Garcia's identity-based signature (AFRICACRYPT 2009).

use aws_lc_rs::digest::{SHA512, digest};
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};

use super::{Invitation, read_word};
use crate::{PublicKey, Signature, digest_of, encode};

const CONTEXT: &str = "hearthmesh concealed invitation";

impl Invitation {
    /// A word which proves that `holder` has it, and is good for nothing else.
    pub fn conceal(self, holder: PublicKey) -> String {
        let Signature([r, s]) = self.signature;
        let secret = Scalar::from_bytes_mod_order(s);
        let public = times_base(&secret);
        let shown = Self { signature: Signature([r, public]), ..self };
        let message = digest_of(CONTEXT, &(shown, holder));
        let nonce = hash([rand::random(), s, message]);
        let commitment = times_base(&nonce);
        let response = nonce + hash([commitment, public, message]) * secret;
        hex::encode(encode(&(shown, Signature([commitment, response.to_bytes()]))))
    }

    /// Reads such a `word`, if it was made for this `holder`. Who issued it has yet to be checked.
    pub fn from_concealed(word: &str, holder: PublicKey) -> Option<Self> {
        let (shown, proof): (Self, Signature) = read_word(word).ok()?;
        PublicKey(shown.signature.0[1])
            .verify(&digest_of(CONTEXT, &(shown, holder)), &proof)
            .ok()?;
        Some(Self { is_concealed: true, ..shown })
    }

    /// Whether the signature that it conceals is by `issuer`.
    pub(super) fn conceals_signature_of(&self, issuer: PublicKey) -> bool {
        let Signature([r, public]) = self.signature;
        let challenge = hash([r, issuer.0, self.digest()]);
        let points = [r, issuer.0, public].map(|it| CompressedEdwardsY(it).decompress());
        matches!(points, [Some(r), Some(issuer), Some(public)] if r + challenge * issuer == public)
    }
}

fn times_base(scalar: &Scalar) -> [u8; 32] {
    EdwardsPoint::mul_base(scalar).compress().0
}

/// As in RFC 8032.
fn hash(parts: [[u8; 32]; 3]) -> Scalar {
    let wide = digest(&SHA512, parts.as_flattened());
    Scalar::from_bytes_mod_order_wide(wide.as_ref().try_into().expect("it has 64 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Identity, Stage, Terms, decode};

    #[test]
    fn it_holds_for_one_holder_and_its_issuer_and_no_bit_of_it_can_change() {
        let [issuer, holder, thief] = [(); 3].map(|()| Identity::generate());
        let terms = Terms { serial: 7, stage: Stage::FIRST, index: None, formerly: None };
        let word =
            Invitation::issue(&issuer, PublicKey::default(), terms, 9).conceal(holder.public_key());
        let holds = |word: &str, holder: &Identity, issuer: &Identity| {
            Invitation::from_concealed(word, holder.public_key())
                .is_some_and(|it| it.is_signed_by(issuer.public_key()))
        };
        assert!(holds(&word, &holder, &issuer));
        assert!(!holds(&word, &thief, &issuer) && !holds(&word, &holder, &thief));

        let seen = Invitation::from_concealed(&word, holder.public_key()).unwrap();
        assert!(!decode::<Invitation>(&encode(&seen)).unwrap().is_signed_by(issuer.public_key()));
        assert!(!holds(&seen.conceal(thief.public_key()), &thief, &issuer));
        for bit in 0..4 * word.len() {
            let mut bytes = hex::decode(&word).unwrap();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(!holds(&hex::encode(bytes), &holder, &issuer), "bit {bit}");
        }
    }
}
