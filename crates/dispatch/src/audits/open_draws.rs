//! The draws that a volunteer may have learnt of. A cheater that could make one vanish would have another try.
//!
//! Invariant: such a draw stays open until each of its hops has passed, or every gateway has acted on a
//! report against that volunteer. Meanwhile nothing that ended after it settles for anybody on its route,
//! and the log has it, so that any leader can hand it to another gateway if this one goes.

use std::collections::{BTreeMap, VecDeque};

use hearthmesh_protocol::{DrawNews, OpenDraw, Report, RequestId, StageSet};
use rustc_hash::FxHashSet;

use crate::{
    clock::ORPHANS_PER_GATEWAY_MAX,
    outbox::Outbox,
    settlement::{Asked, QUICKEST_PACE_MS},
};

/// How long the auditors have to vouch for the draw of a gateway that has gone, or to be back for one that
/// is cut off from them: if requests wait, and if none does.
const VOUCH_WITHIN_MS: [u64; 2] = [1_000, 10_000];
/// A decided draw waits this long for a new one to share its entry of the log. If its gateway dies meanwhile, an
/// auditor has to vouch for it.
const CLOSE_WITHIN_MS: u64 = 100;
/// Some seconds of a large pool's audits.
const PASSES_KEPT: usize = 1 << 16;

#[derive(Debug, Default)]
pub(crate) struct OpenDraws {
    /// By the serials of their attempts.
    own: BTreeMap<u64, Entry>,
    adopted: Vec<Entry>,
    /// How many of its own there have been.
    pub(crate) count: u64,
    /// How far the log has them, and how far it will once the news that is under way is committed.
    pub(crate) logged: Logged,
    under_way: Option<Logged>,
    /// What the log has yet to be sent, and when that is due.
    news: DrawNews,
    news_due_ms: Option<u64>,
    news_sent_ms: Option<u64>,
    /// Since when this gateway has had no auditor, while by the leader's last word another has one.
    pub(crate) cut_off_ms: Option<u64>,
}

/// A point up to which the log has a gateway's draws.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Logged {
    pub(crate) count: u64,
    /// The attempts below this had ended by then.
    pub(crate) attempts_below: u64,
}

#[derive(Debug)]
struct Entry {
    draw: OpenDraw,
    /// From 1, if it is the gateway's own.
    number: u64,
    since_ms: u64,
    /// The leader still offers it, and will until the log has it closed.
    is_offered: bool,
    /// Once its outcome is known, the batch that tells of it; 0 if none need.
    closed_by: Option<u64>,
    /// Whether its closing is among the news, if it is adopted.
    is_told: bool,
    takeover: Takeover,
}

/// How far this gateway is with auditing a draw that it has adopted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Takeover {
    /// No auditor has come up with its job, so it has only a short time to be vouched for.
    NotBegun,
    /// It takes as long as an audit of the gateway's own would.
    UnderWay,
    Ended,
}

impl Entry {
    fn new(draw: OpenDraw) -> Self {
        let takeover = Takeover::NotBegun;
        Self {
            draw,
            number: 0,
            since_ms: 0,
            is_offered: false,
            closed_by: None,
            is_told: false,
            takeover,
        }
    }

    fn is_unvouched(&self) -> bool {
        self.closed_by.is_none() && self.takeover == Takeover::NotBegun
    }
}

impl OpenDraws {
    /// Gives its number, from 1.
    pub(crate) fn open(&mut self, serial: u64, draw: OpenDraw) -> u64 {
        self.count += 1;
        let number = self.count;
        self.own.insert(serial, Entry { number, ..Entry::new(draw) });
        self.news.opened.push(draw);
        self.news_due_ms = Some(0);
        number
    }

    /// When the next news is due. Only one is under way at a time.
    pub(crate) fn next_news_ms(&self) -> Option<u64> {
        let earliest_ms = self.news_sent_ms.map_or(0, |it| it + u64::from(QUICKEST_PACE_MS));
        Some(self.news_due_ms.filter(|_| self.under_way.is_none())?.max(earliest_ms))
    }

    /// What the log lacks, now that the attempts below this number have ended.
    pub(crate) fn take_news(&mut self, now_ms: u64, attempts_below: u64) -> DrawNews {
        self.under_way = Some(Logged { count: self.count, attempts_below });
        (self.news_due_ms, self.news_sent_ms) = (None, Some(now_ms));
        std::mem::take(&mut self.news)
    }

    /// That is committed. Gives the attempts whose draws it opened.
    pub(crate) fn handle_committed(&mut self) -> Vec<u64> {
        let Some(now) = self.under_way.take() else { return Vec::new() };
        let news = self.logged.count + 1..=now.count;
        self.logged =
            Logged { attempts_below: now.attempts_below.max(self.logged.attempts_below), ..now };
        self.own.iter().filter(|(_, it)| news.contains(&it.number)).map(|(at, _)| *at).collect()
    }

    /// A progress report was answered. Attempts that are not drawn need no entry in the log.
    pub(crate) fn handle_progress(&mut self, asked: &Asked) {
        if asked.draws <= self.logged.count {
            self.logged.attempts_below = self.logged.attempts_below.max(asked.cut);
        }
    }

    pub(crate) fn has_own(&self) -> bool {
        !self.own.is_empty()
    }

    pub(crate) fn is_unlogged(&self, serial: u64) -> bool {
        self.own.get(&serial).is_some_and(|it| it.number > self.logged.count)
    }

    pub(crate) fn close(&mut self, serial: u64, batch: u64) {
        self.own.entry(serial).and_modify(|it| it.closed_by = it.closed_by.max(Some(batch)));
    }

    /// The attempts whose audits have yet to end.
    pub(crate) fn serials(&self) -> impl Iterator<Item = u64> {
        self.own.iter().filter(|(_, it)| it.closed_by.is_none()).map(|(serial, _)| *serial)
    }

    /// Takes over those of a gateway that has gone, as far as there is room: a thief can make up any number.
    pub(crate) fn adopt(&mut self, now_ms: u64, orphans: &[OpenDraw]) {
        let offered = FxHashSet::from_iter(orphans.iter().map(|it| it.request));
        for it in &mut self.adopted {
            it.is_offered = offered.contains(&it.draw.request);
        }
        // Another gateway has decided these, or their own is back and answers for them.
        self.adopted.retain(|it| it.is_offered || it.closed_by.is_some());
        let mut known = FxHashSet::from_iter(self.all().map(|it| it.request));
        let room = ORPHANS_PER_GATEWAY_MAX - self.adopted.len();
        for &draw in orphans.iter().filter(|it| known.insert(it.request)).take(room) {
            self.adopted.push(Entry { since_ms: now_ms, is_offered: true, ..Entry::new(draw) });
        }
    }

    pub(crate) fn unvouched(&self) -> impl Iterator<Item = RequestId> {
        self.adopted.iter().filter(|it| it.is_unvouched()).map(|it| it.draw.request)
    }

    pub(crate) fn begin_takeover(&mut self, request: RequestId) -> Option<StageSet> {
        let mut open = self.adopted.iter_mut().filter(|it| it.is_unvouched());
        let entry = open.find(|it| it.draw.request == request && !it.draw.hops.is_empty())?;
        entry.takeover = Takeover::UnderWay;
        Some(entry.draw.hops)
    }

    pub(crate) fn end_takeover(&mut self, request: RequestId, passed: StageSet) {
        for it in self.adopted.iter_mut().filter(|it| it.draw.request == request) {
            (it.draw.hops, it.takeover) = (it.draw.hops.without(passed), Takeover::Ended);
        }
    }

    pub(crate) fn handle_passed(&mut self, request: RequestId, passed: StageSet) {
        for it in self.adopted.iter_mut().filter(|it| it.draw.request == request) {
            it.draw.hops = it.draw.hops.without(passed);
        }
    }

    /// Reports the hops that nobody could vouch for in time, and drops all that is closed.
    pub(crate) fn review(
        &mut self,
        now_ms: u64,
        is_anyone_waiting: bool,
        has_lease: bool,
        outbox: &mut Outbox,
    ) {
        let limit_ms = VOUCH_WITHIN_MS[usize::from(!is_anyone_waiting)];
        // Without a lease it may not hear who waits, though its reports still hold the others.
        let own_until_ms = self.cut_off_ms.map(|it| if has_lease { it + limit_ms } else { it });
        let own = self.own.values_mut().filter_map(|it| Some((own_until_ms?, it)));
        let adopted = self.adopted.iter_mut().map(|it| (it.since_ms + limit_ms, it));
        for (until_ms, it) in own.chain(adopted).filter(|(_, it)| it.closed_by.is_none()) {
            let OpenDraw { route, hops, .. } = it.draw;
            let is_over = match it.takeover {
                Takeover::NotBegun => now_ms >= until_ms,
                Takeover::UnderWay => false,
                Takeover::Ended => true,
            };
            if hops.is_empty() || is_over {
                let erased = hops.iter().filter_map(|stage| route.get(stage.position()));
                let erased = erased.copied().map(Report::Erased);
                it.closed_by = Some(erased.fold(0, |_, report| outbox.push(now_ms, report)));
            }
        }
        let is_open = |it: &Entry| it.closed_by.is_none_or(|batch| batch > outbox.acted_on());
        for (_, it) in self.own.extract_if(.., |_, it| !is_open(it)) {
            self.news.closed.push(it.draw.request);
            self.news_due_ms.get_or_insert(now_ms + CLOSE_WITHIN_MS);
        }
        // These hold every gateway's marks until the log has them closed.
        for it in self.adopted.iter_mut().filter(|it| !is_open(it) && !it.is_told) {
            it.is_told = true;
            self.news.closed.push(it.draw.request);
            self.news_due_ms = Some(0);
        }
        self.adopted.retain(|it| is_open(it) || it.is_offered);
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &OpenDraw> {
        self.own.values().chain(&self.adopted).map(|it| &it.draw)
    }
}

/// The hops that have lately passed a due audit at one auditor, by which it vouches for open draws.
#[derive(Debug, Default)]
pub struct Passes(VecDeque<(RequestId, StageSet)>);

impl Passes {
    /// These `hops` of an attempt have passed.
    pub fn note(&mut self, request: RequestId, hops: StageSet) {
        self.0.drain(..self.0.len().saturating_sub(PASSES_KEPT - 1));
        self.0.push_back((request, hops));
    }

    /// Those that are about one of `requests`.
    pub fn of(&self, requests: &[RequestId]) -> Vec<(RequestId, StageSet)> {
        let requests = FxHashSet::from_iter(requests);
        self.0.iter().filter(|(request, _)| requests.contains(request)).copied().collect()
    }
}
