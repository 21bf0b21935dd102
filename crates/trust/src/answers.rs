//! The record by which the ledger learns what has become of answers.
//!
//! Invariant: whenever a run's own record mentions an answer, it says all that the run knows of it. So `Ended`
//! never arrives without the whole route, or without an earlier doubt or taint.

use std::collections::BTreeMap;

use hearthmesh_protocol::{AnswerUpdate, Identity, SignedAnswers, decode, digest_of, encode};
use serde::{Deserialize, Serialize};

use crate::{AnswerId, Fact, ReceiptV1, Reopened, Row, Rows, RunId, rows::RowsV2};

const CONTEXT: &str = "hearthmesh answers";
/// Format 1's copies do not say how long their gateway kept answers. A week is far above the default.
const KEPT_FROM_V1_MS: u64 = 7 * 24 * 3_600_000;

/// Some rows of one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answers {
    /// The run that gave them.
    pub run: RunId,
    /// None of them expires after this.
    pub expires_ms: u64,
    /// What is known of them.
    pub rows: Rows,
    /// What that run is looking at again, if it has changed.
    pub reopened: Reopened,
}

/// The same as format 3 signed it. Each format has added fields at the end, so no body decodes as two.
#[derive(Deserialize)]
struct AnswersV3 {
    run: RunId,
    expires_ms: u64,
    rows: Rows,
}

/// As format 2 did.
#[derive(Deserialize)]
struct AnswersV2 {
    run: RunId,
    expires_ms: u64,
    rows: RowsV2,
}

impl Answers {
    /// These `rows` of a `run`, of which none expires later.
    pub fn new(run: RunId, expires_ms: u64, rows: Rows) -> Self {
        Self { run, expires_ms, rows, reopened: Reopened::default() }
    }

    /// About one answer.
    pub fn of_one(AnswerId { run, number, expires_ms }: AnswerId, row: &Row) -> Self {
        let mut rows = Rows::default();
        rows.add(number, row);
        Self::new(run, expires_ms, rows)
    }

    /// The bad news among format 1's `updates`, in one record for each run.
    pub fn from_v1<'a>(updates: impl IntoIterator<Item = &'a AnswerUpdate>) -> Vec<Self> {
        let mut records = BTreeMap::new();
        for update in updates {
            let (number, run) = (update.answer.0, update.incarnation.unwrap_or(update.answer.1));
            let blank = Self::new(RunId(run), 0, Rows::default());
            let (record, mut row) = (records.entry(run).or_insert(blank), Row::default());
            row.later.clone_from(&update.joined);
            row.set(Fact::Tainted, update.is_tainted);
            row.set(Fact::Doubted, update.is_doubted);
            record.rows.add(number, &row);
            record.expires_ms = record.expires_ms.max(ReceiptV1::time_ms(number) + KEPT_FROM_V1_MS);
        }
        records.into_values().collect()
    }

    /// Whether it tells of any taint.
    pub fn has_taint(&self) -> bool {
        !self.rows.with(Fact::Tainted).is_empty()
    }

    /// Signs it with a node's own key. Good news counts only if that is the key of the run's gateway.
    pub fn sign(&self, node: &Identity) -> SignedAnswers {
        let body = encode(self);
        let signature = node.sign(&digest_of(CONTEXT, &body));
        SignedAnswers { key: node.public_key(), body, signature }
    }

    /// The record, if the key that it names signed it. That key may be anybody's.
    pub fn open(signed: &SignedAnswers) -> Option<Self> {
        signed.key.verify(&digest_of(CONTEXT, &signed.body), &signed.signature).ok()?;
        Self::unchecked(signed)
    }

    /// What the record says, whoever signed it.
    pub(crate) fn unchecked(signed: &SignedAnswers) -> Option<Self> {
        let of_v3 = |it: AnswersV3| Self::new(it.run, it.expires_ms, it.rows);
        let of_v2 = |it: AnswersV2| Self::new(it.run, it.expires_ms, it.rows.into());
        let body = &signed.body;
        decode(body).or_else(|_| decode(body).map(of_v3)).or_else(|_| decode(body).map(of_v2)).ok()
    }
}
