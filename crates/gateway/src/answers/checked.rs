//! How `checked` outlives a gateway's disk and its key. No I/O.
//!
//! The gateway signs each passed check, and the ledger keeps that. It takes none from a key that has been replaced.
//! So a check counts if the ledger has it from the gateway's present key, or from one that was replaced as a routine.
//! One from a stolen key does not, since the thief could sign for any answer.

use aes_siv::{KeyInit, siv::Aes128Siv};
use hearthmesh_protocol::{Identity, PassedCheck, Pool, PublicKey, decode, digest_of, encode};

use super::{
    answer::{Answer, Trust},
    receipt_id::Stub,
};

/// A gateway's own node key, since all gateways share its role's secret.
pub struct CheckKey(pub Identity);

impl CheckKey {
    /// Adds this key's word to a whole `answer` that has passed a check.
    pub fn sign(&self, stub: &Stub, answer: &mut Answer) {
        let (Trust::Checked, Some(ended_ms)) = (answer.trust, answer.ended_ms) else { return };
        let number = answer.passed.iter().max().map_or(0, |it| it.number.saturating_add(1));
        let Answer { is_exact, by_gateway, .. } = *answer;
        let mut passed = PassedCheck { number, ended_ms, is_exact, by_gateway, stub: Vec::new() };
        let signature = self.0.sign(&digest(stub, answer, &passed));
        passed.stub = encode(&(self.0.public_key(), signature)).into();
        PassedCheck::unite(&mut answer.passed, &[passed]);
    }

    /// Makes `answer` `checked` again, if this very key made one of those `copies`.
    pub fn restore(&self, stub: &Stub, answer: &mut Answer, copies: &[PassedCheck]) {
        let is_own = |passed: &&PassedCheck| {
            signer(stub, answer, passed) == Some(self.0.public_key())
                || self.open_v1(answer, passed) == Some(*stub)
        };
        if let Some(passed) = copies.iter().find(is_own) {
            answer.merge(&as_checked(stub, passed));
        }
    }

    /// Format 1 had the stub under a MAC in the signature's place.
    fn open_v1(&self, answer: &Answer, passed: &PassedCheck) -> Option<Stub> {
        let key = blake3::derive_key("hearthmesh passed checks", &self.0.seed());
        let stub = Aes128Siv::new(&key.into()).decrypt([findings(answer, passed)], &passed.stub);
        decode(&stub.ok()?).ok()
    }
}

/// Makes `answer` `checked` if one of its checks counts, all of which must be from the ledger. Says whether one does.
pub fn believe(stub: &Stub, answer: &mut Answer, pool: &Pool) -> bool {
    let present = pool.gateways.get(usize::from(stub.gateway)).map(|it| it.key);
    let counts = |key| Some(key) == present || pool.routine_keys.contains(&key);
    let passed = answer.passed.iter().find(|it| signer(stub, answer, it).is_some_and(counts));
    passed.map(|it| as_checked(stub, it)).inspect(|it| answer.merge(it)).is_some()
}

fn as_checked(stub: &Stub, passed: &PassedCheck) -> Answer {
    let PassedCheck { ended_ms, is_exact, by_gateway, .. } = *passed;
    let (stub, ended_ms, trust) = (Some(*stub), Some(ended_ms), Trust::Checked);
    Answer { stub, ended_ms, trust, is_exact, by_gateway, ..Answer::default() }
}

/// Who signed that the answer passed, with just these routes.
fn signer(stub: &Stub, answer: &Answer, passed: &PassedCheck) -> Option<PublicKey> {
    let (key, signature) = passed.seal()?;
    key.verify(&digest(stub, answer, passed), &signature).ok().map(|()| key)
}

fn digest(stub: &Stub, answer: &Answer, passed: &PassedCheck) -> [u8; 32] {
    digest_of("hearthmesh passed check", &(stub, findings(answer, passed).as_ref()))
}

fn findings(answer: &Answer, passed: &PassedCheck) -> impl AsRef<[u8]> {
    let mut later = answer.later.clone();
    later.sort();
    encode(&(later, passed.number, passed.ended_ms, passed.is_exact, passed.by_gateway))
}
