//! The draws that volunteers may have learnt of, as the ledger keeps them.
//!
//! A cheater that could make a draw vanish would have another try. So a draw is committed before any volunteer
//! hears of it, and stays in the log until every gateway has acted on its outcome.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{OpenDraw, RequestId};

/// More than the runs of one gateway have open, unless its key is stolen.
const DRAWS_PER_GATEWAY_MAX: usize = 1 << 14;

/// What has changed among the draws that one run of a gateway answers for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DrawNews {
    /// Draws whose audits wait for this to be committed.
    pub opened: Vec<OpenDraw>,
    /// The attempts whose draws are decided: its own, or those of a run that has gone.
    pub closed: Vec<RequestId>,
}

/// The open draws in the log, by gateway and run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoggedDraws(BTreeMap<(u16, u64), BTreeMap<RequestId, OpenDraw>>);

impl LoggedDraws {
    /// Takes the `news` of one `run` of a `gateway`.
    pub fn apply(&mut self, gateway: u16, run: u64, news: &DrawNews) {
        let held: usize = self.runs_of(gateway).map(|(_, draws)| draws.len()).sum();
        let room = DRAWS_PER_GATEWAY_MAX.saturating_sub(held);
        let mut own = self.0.remove(&(gateway, run)).unwrap_or_default();
        own.extend(news.opened.iter().take(room).map(|draw| (draw.request, *draw)));
        for request in &news.closed {
            if own.remove(request).is_none() {
                self.0.retain(|_, draws| {
                    draws.remove(request);
                    !draws.is_empty()
                });
            }
        }
        if !own.is_empty() {
            self.0.insert((gateway, run), own);
        }
    }

    /// The draws of `gateway` that nobody answers for: all but those of its `live_run`.
    pub fn orphans(&self, gateway: u16, live_run: Option<u64>) -> impl Iterator<Item = &OpenDraw> {
        let gone = self.runs_of(gateway).filter(move |(run, _)| Some(*run) != live_run);
        gone.flat_map(|(_, draws)| draws.values())
    }

    /// The gateway and the run that opened the draw of this `request`, if it is open.
    pub fn owner_of(&self, request: RequestId) -> Option<(u16, u64)> {
        self.0.iter().find(|(_, draws)| draws.contains_key(&request)).map(|(owner, _)| *owner)
    }

    /// How many are open in the whole pool.
    pub fn count(&self) -> usize {
        self.0.values().map(BTreeMap::len).sum()
    }

    fn runs_of(&self, gateway: u16) -> impl Iterator<Item = (u64, &BTreeMap<RequestId, OpenDraw>)> {
        self.0.range((gateway, 0)..=(gateway, u64::MAX)).map(|((_, run), draws)| (*run, draws))
    }
}
