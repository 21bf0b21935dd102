//! How `checked` outlives a disk, although no other node's word vouches for an answer. No I/O.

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

    /// The news that a whole `answer` is `checked`, unless it is not, or that has been told.
    pub fn news_of(&self, stub: &Stub, answer: &Answer) -> Option<Answer> {
        let is_due = answer.trust == Trust::Checked && answer.passed.is_none();
        let (ended_ms, &Answer { is_exact, by_gateway, .. }) = (answer.ended_ms?, answer);
        let mut passed =
            is_due.then_some(PassedCheck { ended_ms, is_exact, by_gateway, mac: [0; 32] })?;
        passed.mac = self.mac(stub, answer, &passed).into();
        let later = answer.later.clone();
        Some(Answer { later, passed: Some(passed.into()), ..Answer::default() })
    }

    /// Makes `answer` `checked` again, if it has such news from this gateway, and the route that was checked.
    /// Says whether that raised it.
    pub fn restore(&self, stub: &Stub, answer: &mut Answer) -> bool {
        let before = answer.trust;
        let is_own = |it: &&PassedCheck| self.mac(stub, answer, it) == it.mac;
        if let Some(&PassedCheck { ended_ms, is_exact, by_gateway, .. }) =
            answer.passed.as_deref().filter(is_own)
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

    fn mac(&self, stub: &Stub, answer: &Answer, passed: &PassedCheck) -> blake3::Hash {
        let mut later = answer.later.clone();
        later.sort();
        let said = (stub, later, passed.ended_ms, passed.is_exact, passed.by_gateway);
        blake3::keyed_hash(&self.0, &encode(&said))
    }
}
