//! For how long one volunteer has every hop checked, and for how long it serves in `exact`.
//!
//! Invariants:
//! - Only requests that were checked and clean shorten anything. Stalling or leaving never does.
//! - A cheater that behaves in `exact` can be convicted only in its own class. So a term in `exact`
//!   does not begin while hits come at the pace of promise 2, unless they have failed to convict.

use hearthmesh_protocol::{Audit, Cause, RequestId};
use serde::{Deserialize, Serialize};

use crate::{UNSETTLED_MAX, coverage::PROMISED_REQUESTS, watch::Users};

/// A first term, and a case after its last hit. Audits reach the ledger out of order, so it allows
/// for as many as can be unsettled on top of what promise 2 asks.
const TERM_REQUESTS: u32 = PROMISED_REQUESTS + UNSETTLED_MAX;
/// A crash leaves no more hops unopened than can be unsettled.
const UNSHOWN_MAX: usize = 2 * UNSETTLED_MAX as usize;
/// Each term is twice the last, up to this many times over: some 140 million requests.
const DOUBLINGS_MAX: u32 = 16;
/// So many clean checked hops between two terms, some 100,000 requests, undo one doubling.
const CLEAN_HOPS_PER_HALVING: u64 = 25_000;
/// The clean requests for which a case's first hit, and each later one, puts off `exact`. Hits on 5%
/// of requests use that up with a chance under one in a million.
const DELAY_FIRST: u32 = 400;
const DELAY_EACH: u32 = 40;

/// One volunteer's quarantine, past and present.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quarantine {
    /// Of its next term.
    doublings: u32,
    /// Its clean checked hops since its last term.
    clean_hops: u64,
    /// Of the term for failing to open, which is served in its own class: it may be hiding hits.
    unopened_left: u32,
    /// The hops that it has failed to open in that term, and has not shown since; none if too many.
    unshown: Option<Vec<RequestId>>,
    pub case: Option<Case>,
    pub term: Option<Term>,
}

/// Hits that lie less than a term apart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Case {
    /// Those on far inputs included.
    pub hits: u32,
    /// Those that are evidence.
    pub near_hits: u32,
    /// The hops that the volunteer had begun when it was opened.
    pub opened_at_hop: u64,
    pub users: Users,
    requests_left: u32,
    delay_left: u32,
}

/// A term in `exact`, running or waiting for a place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Term {
    pub claim: Claim,
    /// When it last joined the queue for places, in hops of the whole pool.
    pub queued_at: u64,
    /// Likewise when its turn began, while it has a place.
    pub placed_at: Option<u64>,
    /// Whether the ledger has said that hits led to it.
    pub is_published: bool,
    requests_left: u32,
}

/// What a term is for. The greater gets a place first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// It showed on the requests of several users, so no one user made it up.
    pub is_widely_seen: bool,
    /// Hits, and not only signs.
    pub has_hits: bool,
}

impl Quarantine {
    /// Starts a term for failing to open, or starts the running one over. One lost disk fails many
    /// openings, and is one offence.
    pub fn handle_unopened(&mut self, request: RequestId) {
        if self.unopened_left == 0 {
            self.unshown = Some(Vec::new());
        }
        self.unshown.take_if(|unshown| unshown.len() == UNSHOWN_MAX);
        self.unshown.iter_mut().for_each(|unshown| unshown.push(request));
        self.unopened_left = match self.unopened_left {
            0 => self.next_term(),
            left => left.max(TERM_REQUESTS << self.doublings.saturating_sub(1)),
        };
    }

    /// One of those hops has turned up, and passed. If all have, it hid nothing, and the term is undone.
    pub fn handle_shown(&mut self, request: RequestId) -> Option<()> {
        let unshown = self.unshown.as_mut().filter(|_| self.unopened_left > 0)?;
        unshown.swap_remove(unshown.iter().position(|it| *it == request)?);
        unshown.is_empty().then(|| {
            (self.unopened_left, self.doublings) = (0, self.doublings.saturating_sub(1));
        })
    }

    /// Opens a case, or keeps it open until every window of promise 2 that has begun is over. It is no
    /// longer for the hundredth hit than for the first, or stray hits would add up to a life in quarantine.
    pub fn handle_hit(&mut self, hops_begun: u64, is_near: bool) -> &mut Case {
        let case = self.case.get_or_insert(Case { opened_at_hop: hops_begun, ..Case::default() });
        (case.hits, case.near_hits) = (case.hits + 1, case.near_hits + u32::from(is_near));
        case.requests_left = TERM_REQUESTS;
        // Less with each term, or one hit before each would buy time for a push inside the bound.
        let earlier_terms = self.doublings.saturating_sub(self.term.is_some().into());
        case.delay_left += (if case.hits == 1 { DELAY_FIRST } else { DELAY_EACH }) >> earlier_terms;
        // Whoever has altered a hop in `exact` stays there until that is decided.
        if let Some(term) = self.term.as_mut().filter(|term| term.placed_at.is_some()) {
            (term.requests_left, case.delay_left) = (term.requests_left.max(TERM_REQUESTS), 0);
        }
        case
    }

    /// Puts off `exact` no longer.
    pub fn give_up_on_drift(&mut self) {
        self.case.iter_mut().for_each(|case| case.delay_left = 0);
    }

    /// Calls for a term in `exact`. Returns whether it is a new one.
    pub fn send_to_exact(&mut self, claim: Claim, now: u64) -> bool {
        if let Some(Term { claim: earlier, .. }) = &mut self.term {
            earlier.is_widely_seen |= claim.is_widely_seen;
            earlier.has_hits |= claim.has_hits;
            return false;
        }
        let requests_left = self.next_term();
        self.term = Some(Term {
            claim,
            queued_at: now,
            placed_at: None,
            is_published: false,
            requests_left,
        });
        true
    }

    fn next_term(&mut self) -> u32 {
        let halvings = std::mem::take(&mut self.clean_hops) / CLEAN_HOPS_PER_HALVING;
        let doublings = u64::from(self.doublings).saturating_sub(halvings) as u32;
        self.doublings = (doublings + 1).min(DOUBLINGS_MAX);
        TERM_REQUESTS << doublings
    }

    /// Counts a hop that was checked and is clean. Returns whether that ends anything.
    pub fn serve(&mut self, &Audit { cause, is_whole, .. }: &Audit, is_exact: bool) -> bool {
        // A user in league can cancel any number.
        if !is_whole {
            return false;
        }
        let before =
            (self.has_withheld(), self.holds_answers(), self.case.is_some(), self.term.is_some());
        self.clean_hops += u64::from(self.unopened_left == 0 && self.term.is_none());
        // Other causes may be about requests from before the term.
        let served = u32::from(cause == Cause::Escrow);
        self.unopened_left = self.unopened_left.saturating_sub(served);
        if let Some(case) = &mut self.case {
            case.requests_left -= served | u32::from(cause == Cause::Drawn && case.near_hits == 0);
            case.delay_left = case.delay_left.saturating_sub((cause != Cause::LookBack).into());
        }
        if let Some(term) = self.term.as_mut().filter(|_| is_exact) {
            term.requests_left -= served;
        }
        self.case.take_if(|case| case.requests_left == 0);
        self.term.take_if(|term| term.requests_left == 0);
        before
            != (self.has_withheld(), self.holds_answers(), self.case.is_some(), self.term.is_some())
    }

    /// Whether it is due a term in `exact`, and nothing puts that off.
    pub fn wants_place(&self) -> bool {
        self.term.is_some() && self.case.as_ref().is_none_or(|case| case.delay_left == 0)
    }

    pub fn has_withheld(&self) -> bool {
        self.unopened_left > 0
    }

    pub fn is_exact(&self) -> bool {
        self.term.as_ref().is_some_and(|term| term.placed_at.is_some())
    }

    /// Hits on far inputs alone hold none, since one user can bring those about everywhere.
    pub fn holds_answers(&self) -> bool {
        let has_evidence = self.case.as_ref().is_some_and(|case| case.near_hits > 0);
        self.unopened_left > 0 || has_evidence || self.is_exact()
    }

    /// Whether every hop is to be checked, though perhaps after its answer has gone.
    pub fn checks_all(&self) -> bool {
        self.case.is_some() || self.term.as_ref().is_some_and(|term| term.claim.has_hits)
    }

    pub fn requests_left(&self) -> u32 {
        let of_case = self.case.as_ref().map_or(0, |case| case.requests_left);
        self.unopened_left.max(of_case).max(self.term.as_ref().map_or(0, |it| it.requests_left))
    }

    /// Whether there is nothing to remember.
    pub fn is_spotless(&self) -> bool {
        self.doublings == 0 && self.case.is_none()
    }
}
