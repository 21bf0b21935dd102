//! How `checked` outlives a disk, although no other node's word vouches for an answer. No I/O.
//!
//! Invariant: only a copy that the present key made counts, since a thief may have any other. So a new key makes
//! new copies of what its disk has, and a disk takes back from the copies what their key can still check.

use aes_siv::{KeyInit, siv::Aes128Siv};
use hearthmesh_protocol::{Identity, PassedCheck, decode, encode};

use super::{
    answer::{Answer, Trust},
    database::Key,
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
        let is_due = answer.trust == Trust::Checked && self.own_of(stub, answer).is_none();
        let (ended_ms, &Answer { is_exact, by_gateway, .. }) = (answer.ended_ms?, answer);
        let number = answer.passed.iter().max().map_or(0, |it| it.number.saturating_add(1));
        let mut passed = is_due.then_some(PassedCheck {
            number,
            ended_ms,
            is_exact,
            by_gateway,
            stub: vec![],
        })?;
        passed.stub = self.cipher().encrypt([header(answer, &passed)], &encode(stub)).ok()?;
        let later = answer.later.clone();
        Some(Answer { later, passed: vec![passed], ..Answer::default() })
    }

    /// Makes `answer` `checked` again, if it has such news from this gateway, and the route that was checked.
    /// Says whether that raised it.
    pub fn restore(&self, stub: &Stub, answer: &mut Answer) -> bool {
        let before = answer.trust;
        if let Some(&PassedCheck { ended_ms, is_exact, by_gateway, .. }) = self.own_of(stub, answer)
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

    /// The stub of the `answer` at `key`, if it has such news.
    pub fn stub_of(&self, key: Key, answer: &Answer) -> Option<Stub> {
        answer.passed.iter().filter_map(|it| self.open(answer, it)).find(|it| it.key() == key)
    }

    fn own_of<'a>(&self, stub: &Stub, answer: &'a Answer) -> Option<&'a PassedCheck> {
        answer.passed.iter().find(|it| self.open(answer, it) == Some(*stub))
    }

    fn open(&self, answer: &Answer, passed: &PassedCheck) -> Option<Stub> {
        decode(&self.cipher().decrypt([header(answer, passed)], &passed.stub).ok()?).ok()
    }

    fn cipher(&self) -> Aes128Siv {
        Aes128Siv::new(&self.0.into())
    }
}

/// What the MAC covers beside the stub.
fn header(answer: &Answer, passed: &PassedCheck) -> impl AsRef<[u8]> {
    let mut later = answer.later.clone();
    later.sort();
    encode(&(later, passed.number, passed.ended_ms, passed.is_exact, passed.by_gateway))
}
