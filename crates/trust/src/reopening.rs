//! Answers that are looked at again after they have settled: by a full check, a look-back or a recheck.
//!
//! A settled answer stays `audited` when its gateway goes silent. So before a run looks at one again, the ledger has to
//! know. It then treats the answer as unsettled, and doubts it if that run is lost.
//!
//! Invariant: an answer counts as reopened only if every list of its run that the ledger may yet take has it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AnswerId, Numbers, RunId};

/// All the answers that one run has reopened. Those of other runs stand on caches that it has given away.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reopened {
    /// A higher one replaces it. 0 says nothing.
    pub(crate) version: u64,
    /// None of them expires after this.
    pub(crate) expires_ms: u64,
    pub(crate) answers: BTreeMap<RunId, Numbers>,
}

impl Reopened {
    pub(crate) fn has(&self, id: AnswerId) -> bool {
        self.answers.get(&id.run).is_some_and(|numbers| numbers.contains(id.number))
    }
}

/// A run's own side of that.
#[derive(Debug, Default)]
pub(crate) struct Reopenings {
    answers: BTreeMap<(RunId, u64), Since>,
    version: u64,
    committed_version: u64,
}

#[derive(Clone, Copy, Debug)]
struct Since {
    version: u64,
    expires_ms: u64,
}

impl Reopenings {
    /// Says whether the ledger has it as reopened.
    pub fn add(&mut self, AnswerId { run, number, expires_ms }: AnswerId) -> bool {
        let since = self.answers.entry((run, number)).or_insert_with(|| {
            self.version += 1;
            Since { version: self.version, expires_ms }
        });
        since.version <= self.committed_version
    }

    /// Closes all but those that are to `stay`, and says whether there were any.
    pub fn retain(&mut self, stay: impl Fn(AnswerId) -> bool) -> bool {
        let before = self.answers.len();
        self.answers
            .retain(|&(run, number), it| stay(AnswerId { run, number, expires_ms: it.expires_ms }));
        let has_closed = self.answers.len() < before;
        self.version += u64::from(has_closed);
        has_closed
    }

    /// What the next record has to say.
    pub fn news(&self) -> Reopened {
        let mut news = Reopened::default();
        if self.version > self.committed_version {
            news.version = self.version;
            for ((run, number), since) in &self.answers {
                news.answers.entry(*run).or_default().insert(*number);
                news.expires_ms = news.expires_ms.max(since.expires_ms);
            }
        }
        news
    }

    pub fn handle_committed(&mut self, news: &Reopened) {
        self.committed_version = self.committed_version.max(news.version);
    }
}
