//! How `checked` outlives a disk, although no other node's word vouches for an answer. No I/O.
//!
//! Invariant: only a copy that the present key made counts, since a thief may have any other. So a new key makes
//! new copies of what its disk has, and a disk takes back from the copies what their key can still check.

use hearthmesh_protocol::{Identity, PassedCheck, encode};

use super::{
    answer::{Answer, Trust},
    receipt_id::Stub,
};

/// Comes of the gateway's own node key, since all gateways share its role's secret.
pub struct CheckKey([u8; 32]);

impl CheckKey {
    pub fn new(identity: &Identity) -> Self {
        Self(blake3::derive_key("hearthmesh passed checks", &identity.seed()))
    }

    /// The news that a whole `answer` is `checked`, unless it is not, or this key has told that.
    pub fn news_of(&self, stub: &Stub, answer: &Answer) -> Option<Answer> {
        let is_due = answer.trust == Trust::Checked
            && answer.passed.len() < PassedCheck::KEPT_MAX
            && self.own_among(stub, answer).is_none();
        let (ended_ms, &Answer { is_exact, by_gateway, .. }) = (answer.ended_ms?, answer);
        let mut passed =
            is_due.then_some(PassedCheck { ended_ms, is_exact, by_gateway, mac: [0; 32] })?;
        passed.mac = self.mac(stub, answer, &passed).into();
        let later = answer.later.clone();
        Some(Answer { later, passed: vec![passed], ..Answer::default() })
    }

    /// Makes `answer` `checked` again, if it has such news from this gateway, and the route that was checked.
    /// Says whether that raised it.
    pub fn restore(&self, stub: &Stub, answer: &mut Answer) -> bool {
        let before = answer.trust;
        if let Some(PassedCheck { ended_ms, is_exact, by_gateway, .. }) =
            self.own_among(stub, answer)
        {
            let (stub, ended_ms, trust) = (Some(*stub), Some(ended_ms), Trust::Checked);
            answer.merge(&Answer {
                stub,
                ended_ms,
                trust,
                is_exact,
                by_gateway,
                ..Answer::default()
            });
        }
        answer.trust > before
    }

    fn own_among(&self, stub: &Stub, answer: &Answer) -> Option<PassedCheck> {
        answer.passed.iter().find(|it| self.mac(stub, answer, it) == it.mac).copied()
    }

    fn mac(&self, stub: &Stub, answer: &Answer, passed: &PassedCheck) -> blake3::Hash {
        let mut later = answer.later.clone();
        later.sort();
        let said = (stub, later, passed.ended_ms, passed.is_exact, passed.by_gateway);
        blake3::keyed_hash(&self.0, &encode(&said))
    }
}
