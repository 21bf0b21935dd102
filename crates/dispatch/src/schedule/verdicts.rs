//! What a request is told once it has waited for a second: no, or that its turn will come.
//!
//! A turn is promised if those that were promised before will have had theirs in time. After a refusal few are,
//! so in an overload a request begins within that second or is refused. A heavy user waits behind its own
//! requests, in a line with a patience of its own.
//!
//! Invariants:
//! - Of those that come together, the heaviest users' are refused first.
//! - Nothing that a heavy user does costs the others their patience.
//! - A batch keeps its place for as long as it moves and does not grow, unless the pool is overloaded.

use std::collections::VecDeque;

use super::{
    Account, Number, Request, SEVERAL_REQUESTS, Scheduler,
    books::Amounts,
    patience::{Patience, Rate, Usual},
    resources::{Lack, Needs, Refusal, Resource, Wants},
};
use crate::limits::{
    BATCH_WAIT_MAX_MS, BURST_MS, DUE_MS, HEAD_WAIT_MAX_MS, OWN_WAIT_MAX_MS, STAND_IN_WAIT_MAX_MS,
    VERDICT_MS, WAIT_MAX_MS,
};

/// What one user sends within so long is a batch.
const BATCH_COMES_IN_MS: u64 = 5_000;
/// A pool shows its speed only once a line has stood for so many milliseconds. At first it is taken to be so many
/// times as fast as it has been.
const YOUNG_LINE: (f32, f32) = (3_000.0, 4.0);
/// An overload is over once requests come at this share of the rate at which they can begin.
const OVER_AT: f32 = 0.85;
/// A batch may stand still for so many times what a session is likely to take.
const STILL_FOR_SESSIONS: f32 = 1.5;
/// Until sessions are seen to end, one is taken to have at most so many tokens.
const LIKELY_TOKENS: usize = 256;
/// A request that cannot be given its verdict, or that has a promise, is looked at again so often.
const LOOK_EVERY_MS: u64 = 250;

/// That of a request in its user's line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Status {
    Unjudged,
    /// In the line that all users share.
    Promised,
    /// Promised a turn behind its user's own requests.
    BehindOwn,
    /// It has its sessions, and may yet ask for more memory.
    Begun,
}

#[derive(Debug, Default)]
pub(super) struct Verdicts {
    /// When each request is to be looked at: for the first time, and again.
    looks: [VecDeque<(u64, Number)>; 2],
    /// How many have [that status](Status::Promised).
    pub(super) promised: usize,
    /// When none last had.
    stands_since_ms: u64,
    patience: Patience,
    /// Of all but heavy users.
    arrivals: Rate,
    ends: Rate,
    first_tokens: Rate,
    prompt_rows: Usual,
    tokens: Usual,
}

impl Verdicts {
    pub(super) fn handle_arrival(&mut self, now_ms: u64, number: Number, is_heavy: bool) {
        if !is_heavy {
            self.arrivals.note(now_ms);
        }
        self.looks[0].push_back((now_ms + VERDICT_MS, number));
    }

    /// Whether nobody but heavy users has been refused of late.
    pub(super) fn is_calm(&self, now_ms: u64) -> bool {
        self.patience.is_whole(now_ms, BURST_MS)
    }

    pub(super) fn handle_needs(&mut self, needs: &Needs) {
        if let Some(rows) = needs.rows {
            self.prompt_rows.note(rows.prompt);
            self.tokens.note(rows.most.saturating_sub(rows.prompt).min(LIKELY_TOKENS));
        }
    }

    pub(super) fn handle_release(&mut self, now_ms: u64, freed: &Amounts) {
        let rates =
            [(Resource::Sessions, &mut self.ends), (Resource::Work, &mut self.first_tokens)];
        rates.into_iter().filter(|(what, _)| freed[*what] > 0).for_each(|(_, it)| it.note(now_ms));
    }
}

impl Request {
    pub(super) fn is_due(&self, now_ms: u64) -> bool {
        self.status == Some(Status::Promised) && now_ms >= self.came_ms + DUE_MS
    }
}

impl Scheduler {
    pub(super) fn give_verdicts(&mut self, now_ms: u64) {
        if self.verdicts.promised == 0 {
            self.verdicts.stands_since_ms = now_ms;
        }
        let mut due = Vec::new();
        for looks in &mut self.verdicts.looks {
            while let Some((_, number)) = looks.pop_front_if(|(at_ms, _)| *at_ms <= now_ms) {
                let request = self.requests.get(&number).filter(|it| it.status.is_some());
                due.extend(request.map(|it| (self.accounts[&it.user].weight(), number)));
            }
        }
        due.sort_unstable();
        let mut refused = Vec::new();
        for (_, number) in due {
            match self.judge(now_ms, number) {
                Ok(()) => self.verdicts.looks[1].push_back((now_ms + LOOK_EVERY_MS, number)),
                Err(why) => refused.push((number, why)),
            }
        }
        // The first of a line goes last, or the next would be given a turn before its refusal.
        refused.sort_by_key(|(number, _)| self.requests[number].wants.is_some());
        refused.into_iter().for_each(|(number, why)| self.refuse(number, why));
    }

    /// Whether it may go on waiting.
    fn judge(&mut self, now_ms: u64, number: Number) -> Result<(), Refusal> {
        let request = &self.requests[&number];
        let account = &self.accounts[&request.user];
        if account.line.front() == Some(&number) && request.wants.is_none() {
            // It is being read.
            return Ok(());
        }
        let (why, is_heavy) = (account.refusal, self.is_heavy(account));
        // A line for private answers says nothing of the volunteers' load.
        let first = account.line.front().and_then(|it| self.requests[it].wants.as_ref());
        let is_private = first.is_some_and(Wants::is_private);
        let is_own = is_heavy || is_private || why == Some(Refusal::OverShare(Lack::Auditors));
        let lack = why.map_or(Lack::Turn, Refusal::lack);
        let per_s = self.turns_per_s(now_ms, lack);
        let Verdicts { promised, stands_since_ms, patience, arrivals, .. } = self.verdicts;
        let is_calm = self.verdicts.is_calm(now_ms);
        let status = match request.status.expect("it is in line") {
            // Nothing is measured of the stand-in, so a stall of its machine would pass for an overload.
            Status::Unjudged if !self.room.has_sessions => Some(Status::Promised),
            Status::Unjudged if is_own => {
                self.has_place_behind_own(now_ms, request, per_s).then_some(Status::BehindOwn)
            }
            Status::Unjudged => {
                let per_s = per_s.filter(|_| !is_calm || !self.windows.is_growing(lack));
                let is_over = per_s.is_some_and(|it| arrivals.per_s(now_ms) < OVER_AT * it);
                let patience = if is_over { Patience::default() } else { patience };
                let young = 1.0 - (now_ms - stands_since_ms) as f32 / YOUNG_LINE.0;
                let per_s = per_s
                    .map(|it| if is_calm { it * YOUNG_LINE.1.powf(young.max(0.0)) } else { it });
                patience.allows(now_ms, BURST_MS, promised + 1, per_s).then_some(Status::Promised)
            }
            status => (!self.is_out_of_time(now_ms, request, is_calm)).then_some(status),
        };
        let refusal = match why {
            Some(Refusal::Full(_)) if account.weight() < SEVERAL_REQUESTS => Refusal::Full(lack),
            _ => Refusal::OverShare(lack),
        };
        // One whose earlier request is slow to read shows no overload.
        let is_own = is_own || why.is_none() || request.status == Some(Status::BehindOwn);
        let account = self.find(number).1;
        if status.is_none() {
            account.patience.handle_refusal(now_ms);
            if !is_own {
                self.verdicts.patience.handle_refusal(now_ms);
            }
            return Err(refusal);
        }
        if now_ms <= account.since_ms + BATCH_COMES_IN_MS + VERDICT_MS {
            account.burst = account.burst.max(account.line.len());
        }
        self.set_status(number, status);
        Ok(())
    }

    fn has_place_behind_own(&self, now_ms: u64, request: &Request, per_s: Option<f32>) -> bool {
        let account @ Account { since_ms, burst, promised, patience, .. } =
            &self.accounts[&request.user];
        let is_of_batch = request.came_ms <= since_ms + BATCH_COMES_IN_MS || promised < burst;
        let part =
            account.held[Resource::Sessions] as f32 / self.used[Resource::Sessions].max(1) as f32;
        let per_s = per_s.map(|it| it * part);
        let patience = patience.least(self.verdicts.patience);
        is_of_batch && patience.is_whole(now_ms, OWN_WAIT_MAX_MS)
            || patience.allows(now_ms, OWN_WAIT_MAX_MS, promised + 1, per_s)
    }

    /// Whether a request that has a promise has to be refused after all.
    fn is_out_of_time(&self, now_ms: u64, request: &Request, is_calm: bool) -> bool {
        let (waited_ms, account) = (now_ms - request.came_ms, &self.accounts[&request.user]);
        match request.status {
            _ if !self.room.has_sessions => waited_ms >= STAND_IN_WAIT_MAX_MS,
            Some(Status::Begun) => now_ms >= request.began_ms + OWN_WAIT_MAX_MS,
            // This is the last moment for a status.
            Some(Status::BehindOwn) if waited_ms < HEAD_WAIT_MAX_MS => {
                !is_calm && waited_ms >= WAIT_MAX_MS
            }
            Some(Status::BehindOwn) => {
                // A window frees nothing before the first sessions end.
                let session_s = self.verdicts.tokens.get() * self.windows.token_s();
                let is_of_window = account.refusal.is_none_or(Refusal::is_of_window);
                let still_ms =
                    if is_of_window { (STILL_FOR_SESSIONS * 1e3 * session_s) as u64 } else { 0 };
                let moved_ms = account.moved_ms.max(request.came_ms);
                waited_ms >= if is_calm { BATCH_WAIT_MAX_MS } else { OWN_WAIT_MAX_MS }
                    || now_ms >= moved_ms + still_ms.max(OWN_WAIT_MAX_MS)
            }
            _ => waited_ms >= WAIT_MAX_MS,
        }
    }

    /// How fast a line moves that has this `lack`: as it was seen to, or as it is bound to. None if that is not known.
    fn turns_per_s(&self, now_ms: u64, lack: Lack) -> Option<f32> {
        let Verdicts { ends, first_tokens, prompt_rows, tokens, .. } = &self.verdicts;
        let is_calm = self.verdicts.is_calm(now_ms);
        let (seen, likely) = match lack {
            Lack::Turn => return None,
            Lack::Prompts => {
                (first_tokens, self.windows.prompt_rows_per_s(is_calm)? / prompt_rows.get())
            }
            // Those of the wave that has filled their backlog may be ending quickly.
            Lack::Auditors => return self.windows.audited_per_s(),
            _ => (ends, self.windows.tokens_per_s(self.used[Resource::Sessions])? / tokens.get()),
        };
        Some(seen.per_s(now_ms).max(likely))
    }
}
