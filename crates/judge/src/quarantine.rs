//! For how long one volunteer has every hop checked, and for how long it serves in `exact`.
//!
//! Invariants:
//! - Only requests that were checked and clean shorten anything. Stalling or leaving never does.
//! - A cheater that behaves in `exact` can be convicted only in its own class. So a term in `exact`
//!   does not begin while hits come at the pace of promise 2.
//! - While a term waits for a place, it is in `exact` for the users whose requests led to it, and for all if those are
//!   several. So filling the places shelters no push, and one user sends nobody's requests there but its own.

use hearthmesh_protocol::{Audit, Cause, Orders, RequestId, Rules, Whose};
use serde::{Deserialize, Serialize};

use crate::{UNSETTLED_MAX, coverage::PROMISED_REQUESTS, stops::Stops};

/// A first term, and a case after its last hit. Audits reach the ledger out of order, so it allows
/// for as many as can be unsettled on top of what promise 2 asks.
pub(crate) const TERM_REQUESTS: u32 = PROMISED_REQUESTS + UNSETTLED_MAX;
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
    pub look_backs: u32,
    /// Of the term for failing to open. Gateways have it served in `exact`, where nothing can be hidden.
    unopened_left: u32,
    /// The hops that it has failed to open in that term, and has not shown since; none if too many.
    unshown: Option<Vec<RequestId>>,
    silence: Silence,
    case: Option<Case>,
    term: Option<Term>,
    pub stops: Stops,
}

/// What has come of the hops that a volunteer failed to open. Format 1 stored the first two as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Silence {
    /// They may yet turn up.
    #[default]
    Open,
    /// It was there to be asked again, and one of them stayed away.
    Withheld,
    /// It has long been out of reach.
    Absent,
}

/// Hits that lie less than a term apart.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Case {
    requests_left: u32,
    delay_left: u32,
}

/// A term in `exact`, running or waiting for a place.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Term {
    /// The requests on which its signs showed.
    seen_on: Whose,
    /// When it last joined the queue for places, in hops of the whole pool.
    queued_at: u64,
    /// Likewise when its turn began, while it has a place.
    placed_at: Option<u64>,
    requests_left: u32,
}

/// What a term is for. The greater gets a place first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Claim {
    /// It showed on the requests of several users, so no one user made it up.
    pub is_widely_seen: bool,
}

impl Quarantine {
    /// Starts a term for failing to open, or starts the running one over. One lost disk fails many
    /// openings, and is one offence.
    pub fn handle_unopened(&mut self, request: RequestId, is_witnessed: bool, rules: Rules) {
        if self.unopened_left == 0 {
            self.stops.begin_term_for_silence(self.silence == Silence::Withheld, rules);
            (self.unshown, self.silence) = (Some(Vec::new()), Silence::Open);
        }
        self.stops.silence.is_witnessed |= is_witnessed;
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

    /// Whether its term for silence may yet be undone or published because of this hop.
    pub fn awaits(&self, request: RequestId) -> bool {
        self.unopened_left > 0
            && self.silence != Silence::Withheld
            && self.unshown.as_ref().is_none_or(|unshown| unshown.contains(&request))
    }

    /// One of them never will, and maybe its answer `is_spoilt`. Returns whether it is the term's first: the later
    /// hops are all checked.
    pub fn handle_withheld(&mut self, is_spoilt: bool) -> bool {
        let is_first = std::mem::replace(&mut self.silence, Silence::Withheld) != Silence::Withheld;
        self.look_backs += u32::from(is_first);
        if self.unopened_left > 0 {
            self.stops.handle_withheld(is_first, is_spoilt);
        }
        is_first
    }

    /// It has not come back to show them. Returns whether that is the term's first doubt on its past.
    pub fn handle_absent(&mut self) -> bool {
        let is_first = self.silence == Silence::Open;
        if is_first {
            self.silence = Silence::Absent;
            self.look_backs += 1;
        }
        is_first
    }

    /// Opens a case, or keeps it open until every window of promise 2 that has begun is over. It is no
    /// longer for the hundredth hit than for the first, or stray hits would add up to a life in quarantine.
    pub fn handle_hit(&mut self) {
        let was_exact = self.is_exact();
        self.look_backs += 1;
        let delay = if self.case.is_none() { DELAY_FIRST } else { DELAY_EACH };
        let case = self.case.get_or_insert_default();
        case.requests_left = TERM_REQUESTS;
        // Less with each term, or one hit before each would buy time for a push inside the bound.
        let earlier_terms = self.doublings.saturating_sub(self.term.is_some().into());
        case.delay_left += delay >> earlier_terms;
        // Whoever has altered a hop in `exact` stays there until that is decided.
        if let Some(term) = self.term.as_mut().filter(|_| was_exact) {
            (term.requests_left, case.delay_left) = (term.requests_left.max(TERM_REQUESTS), 0);
        }
    }

    /// Calls for a term in `exact`. Returns whether it is a new one.
    pub fn send_to_exact(&mut self, seen_on: Whose, now: u64) -> bool {
        let is_new = self.term.is_none();
        let requests_left = if is_new { self.next_term() } else { 0 };
        let term =
            self.term.get_or_insert(Term { queued_at: now, requests_left, ..Term::default() });
        term.seen_on = match seen_on {
            Whose::Everybodys => seen_on,
            _ => seen_on.few().iter().fold(term.seen_on, Whose::with),
        };
        self.look_backs += u32::from(is_new);
        if is_new {
            self.stops.begin_term_in_exact();
        }
        is_new
    }

    fn next_term(&mut self) -> u32 {
        let halvings = std::mem::take(&mut self.clean_hops) / CLEAN_HOPS_PER_HALVING;
        let doublings = u64::from(self.doublings).saturating_sub(halvings) as u32;
        self.doublings = (doublings + 1).min(DOUBLINGS_MAX);
        TERM_REQUESTS << doublings
    }

    /// Its time in the queue and its claim, if it is due a place and nothing puts that off. After a
    /// `turn` it goes to the back.
    pub fn queue(&mut self, now: u64, turn: u64) -> Option<(u64, Claim)> {
        let is_due = !self.is_delayed();
        let term = self.term.as_mut().filter(|_| is_due)?;
        if term.placed_at.is_some_and(|at| now - at >= turn) {
            (term.queued_at, term.placed_at) = (now, Some(now));
        }
        Some((term.queued_at, Claim { is_widely_seen: term.seen_on == Whose::Everybodys }))
    }

    pub fn handle_place(&mut self, has_place: bool, now: u64) {
        if let Some(term) = &mut self.term {
            term.placed_at = term.placed_at.or(Some(now)).filter(|_| has_place);
        }
    }

    /// An auditor has signed for a clean hop of it in `exact`.
    pub fn handle_witnessed(&mut self) {
        self.stops.exact.is_witnessed |=
            self.term.as_ref().is_some_and(|it| it.placed_at.is_some());
    }

    /// Whose requests it serves in `exact`.
    fn exact_on(&self) -> Whose {
        match &self.term {
            Some(term) if term.placed_at.is_some() => Whose::Everybodys,
            Some(term) if !self.is_delayed() => term.seen_on,
            _ => Whose::Nobodys,
        }
    }

    fn is_exact(&self) -> bool {
        self.exact_on() == Whose::Everybodys
    }

    fn is_delayed(&self) -> bool {
        self.case.as_ref().is_some_and(|case| case.delay_left > 0)
    }

    /// Counts a hop that was checked and is clean. An outage may yet write its request off, so a case
    /// also lasts while it `is_drawn` for want of settled ones.
    pub fn serve(
        &mut self,
        &Audit { cause, is_whole, .. }: &Audit,
        is_exact: bool,
        is_drawn: bool,
    ) {
        // A user in league can cancel any number.
        if !is_whole {
            return;
        }
        self.clean_hops += u64::from(self.unopened_left == 0 && self.term.is_none());
        // Other causes may be about requests from before the term.
        let served = u32::from(cause == Cause::Quarantine);
        self.unopened_left = self.unopened_left.saturating_sub(served);
        if let Some(case) = &mut self.case {
            case.requests_left = case.requests_left.saturating_sub(served);
            case.delay_left = case.delay_left.saturating_sub((cause != Cause::LookBack).into());
        }
        if let Some(term) = self.term.as_mut().filter(|_| is_exact) {
            term.requests_left -= served;
        }
        self.case.take_if(|case| case.requests_left == 0 && !is_drawn);
        self.term.take_if(|term| term.requests_left == 0);
    }

    pub fn orders(&self) -> Orders {
        let term = self.term.as_ref();
        let (withheld, has_place) =
            (self.unopened_left > 0, term.is_some_and(|it| it.placed_at.is_some()));
        Orders {
            quarantined: withheld || has_place || self.case.is_some(),
            withheld,
            exact: self.is_exact(),
            exact_for: self.exact_on().few(),
            drawn: self.case.is_some(),
            answers: false,
            hits: 0,
            look_backs: self.look_backs,
        }
    }

    pub fn requests_left(&self) -> u32 {
        let of_case = self.case.as_ref().map_or(0, |case| case.requests_left.max(1));
        self.unopened_left.max(of_case).max(self.term.as_ref().map_or(0, |it| it.requests_left))
    }

    pub fn has_term(&self) -> bool {
        self.term.is_some()
    }

    /// Whether there is anything to remember.
    pub fn has_past(&self) -> bool {
        self.doublings > 0 || self.case.is_some() || self.stops.has_past()
    }
}
