//! An attempt as the dispatcher knows it: a [`Departure`] while it is out, and then an [`Ended`].

use std::ops::Range;

pub use hearthmesh_protocol::CheckError;
use hearthmesh_protocol::{
    PerStage, RequestId, Route, Stage, StageSet, Stamp, VolunteerId, digest_of,
};

use crate::{cache::Need, volunteers::Volunteers};

/// What an attempt carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Payload {
    /// Those of its prompt.
    pub rows: u32,
    /// The most that its answer may add to those.
    pub answer_rows: u32,
    /// A canary has taken the place of its user's input.
    pub canary: bool,
    /// The coin picked it in a burst, when no canary could take its place.
    pub is_drawn: bool,
    /// Every hop is to be in `exact`.
    pub exact: bool,
    /// Its user reads the tokens as they come.
    pub streams: bool,
    /// Stands for the user who sent it.
    pub user: Option<u64>,
    /// Stands for its `prompt_cache_key`. One user's requests with different keys share no cache.
    pub cache_key: u64,
    /// An earlier request had the same input, which the stand-in rounds alike.
    pub repeat: bool,
    /// The serial of an earlier turn's attempt, and how many first rows the two have in common. Those
    /// are fewer than the prompt's.
    pub follows: Option<(u64, u32)>,
    /// The rows of a declared prefix that its volunteers may hold. Those are fewer than the prompt's.
    pub prefix_rows: u32,
    /// A route that is likely to hold them.
    pub prefix_route: Option<Route>,
    /// So many of its first rows are the operator's, which auditors may keep for all users.
    pub shared_rows: u32,
}

impl Payload {
    /// Stands for its user and its cache key together.
    pub(crate) fn cache_owner(&self) -> Option<u64> {
        let digest = digest_of("hearthmesh owner of a cache", &(self.user?, self.cache_key));
        digest.first_chunk().copied().map(u64::from_le_bytes)
    }

    /// Somebody on `route` did not hold its prefix. The next attempt keeps to that route, so that nobody sheds
    /// work by denying one. It tries the prefix once more if no route was named for that, and is otherwise sent whole.
    pub(crate) fn handle_denied_prefix(&mut self, route: Route) {
        if self.prefix_route.replace(route).is_some() {
            self.prefix_rows = 0;
        }
    }

    /// The rows that an earlier turn's route lacks, counted from the end of its prefix. Any other lacks all up to their end.
    pub(crate) fn rows_to_send(&self) -> Range<u32> {
        let reused = self.follows.map_or(0, |(_, rows)| rows);
        reused.saturating_sub(self.prefix_rows)..self.rows.saturating_sub(self.prefix_rows)
    }
}

/// What a request has been through before its next attempt.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct History<'a> {
    /// The routes that have failed it, end to end.
    pub(crate) failed: &'a [VolunteerId],
    /// It has had to give up a route that did not fail.
    pub(crate) is_moved: bool,
    /// Some of its answer has gone to its user.
    pub(crate) is_replay: bool,
    /// The route of its latest attempt, if that cannot go on.
    pub(crate) latest: Option<Route>,
    /// For a route.
    pub(crate) waited_ms: u64,
    /// What it has come to need of KV caches, if its volunteers keep any.
    pub(crate) need: Option<Need>,
}

impl History<'_> {
    pub(crate) fn is_retry(&self) -> bool {
        self.is_moved || !self.failed.is_empty()
    }
}

/// An attempt that has begun.
#[derive(Clone, Copy, Debug)]
pub struct Departure {
    /// Its name on the wire.
    pub request: RequestId,
    /// Who serves it.
    pub route: Route,
    /// The stages that are asked for `exact`.
    pub exact: StageSet,
    /// The rows that its volunteers are to take over, and so are not sent: an earlier turn's, or a
    /// declared prefix's if it is itself the `first`.
    pub reused: u32,
    /// It has begun in mid-answer.
    pub is_replay: bool,
    /// The attempt that began its KV caches.
    pub first: RequestId,
    /// The most attempts that this gateway has begun with any of its volunteers since `first`.
    pub(crate) age: u64,
    /// Its volunteers may be told that they need no hop whose last step was sent before this.
    pub needed_ms: u64,
    /// When the last of its own was that has come back.
    pub(crate) stepped_ms: u64,
    /// Some token of it has gone to its user, so it is too late to hold it for an audit.
    pub(crate) has_released: bool,
    /// It has also ended while its request goes on, so it is drawn ahead of that request's place in the
    /// order that promise 2 counts in.
    pub(crate) is_early: bool,
    /// Its user had no room for another long audit, and it went since nothing settled.
    pub(crate) is_ahead: bool,
    pub(crate) payload: Payload,
    /// The judge's time, from before `first` began.
    pub(crate) begun_after_ms: u64,
    /// All that were sent, the prompt's and the answer's.
    pub(crate) rows: u32,
    pub(crate) retention: Retention,
}

/// Whether an attempt's hops can be counted on to be on its volunteers' disks.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Retention {
    /// Counted from when its latest step was sent that has come back, and each of them had begun so many attempts.
    Since(PerStage<u64>),
    /// Its first steps may be gone.
    Lapsed,
}

/// When a step was sent, and how many attempts each of its volunteers had begun then.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sent {
    pub(crate) at_ms: u64,
    pub(crate) begun: PerStage<u64>,
}

impl Departure {
    /// Stands for an earlier turn's, of which no volunteer has anything that could be used.
    pub fn bygone() -> Self {
        let request = RequestId(Default::default());
        Self {
            request,
            route: Route::default(),
            exact: StageSet::default(),
            reused: 0,
            is_replay: false,
            first: request,
            age: 0,
            needed_ms: 0,
            stepped_ms: 0,
            has_released: true,
            is_early: false,
            is_ahead: false,
            payload: Payload::default(),
            begun_after_ms: 0,
            rows: 0,
            retention: Retention::Lapsed,
        }
    }

    /// A step has come back, and so has kept its hops on every disk for longer. Until then, any stage
    /// could have held it back from those after it.
    pub(crate) fn handle_return(&mut self, volunteers: &Volunteers, Sent { at_ms, begun }: Sent) {
        self.age = self.age_at(begun);
        self.retention = match self.is_held(volunteers) {
            true => Retention::Since(begun),
            false => Retention::Lapsed,
        };
        self.stepped_ms = at_ms;
    }

    /// Whether a canary has taken the place of its user's input.
    pub fn is_canary(&self) -> bool {
        self.payload.canary
    }

    /// Whether every hop is in `exact`.
    pub(crate) fn is_exact(&self) -> bool {
        self.exact == StageSet::first(self.route.len())
    }

    /// Its `age`, counted up to the present.
    pub(crate) fn age_now(&self, volunteers: &Volunteers) -> u64 {
        self.age_at(volunteers.begun(&self.route))
    }

    fn age_at(&self, begun: PerStage<u64>) -> u64 {
        let Retention::Since(then) = self.retention else { return u64::MAX };
        let since = begun.into_iter().zip(then);
        self.age + since.map(|(now, then)| now.saturating_sub(then)).max().unwrap_or(0)
    }

    /// Whether all its volunteers must still hold it.
    pub(crate) fn is_held(&self, volunteers: &Volunteers) -> bool {
        matches!(&self.retention, Retention::Since(begun) if volunteers.hold(self.request, &self.route, begun))
            && self.stepped_ms >= volunteers.needed_ms
    }

    /// The hops of which a tensor may be missing after one fault or none. Those are the first and the last, if
    /// their volunteers are gone, since the gateway drops its copies early; and those of two neighbours that are
    /// both gone, if one is off duty.
    pub(crate) fn out_of_reach(&self, volunteers: &Volunteers) -> StageSet {
        let stages = self.route.len();
        let gone =
            StageSet::first(stages).without(volunteers.on(&self.route, |_, it| it.reachable));
        let serving = volunteers.on(&self.route, |_, it| it.serving);
        let is_excused = |stage: &Stage| {
            [stage.previous(), stage.next(stages)].into_iter().any(|other| {
                other.is_none_or(|it| {
                    gone.contains(it) && !(serving.contains(it) && serving.contains(*stage))
                })
            })
        };
        gone.iter().filter(is_excused).collect()
    }

    /// The count of the volunteer with this `id` from which its hop ages, if it has one that has not lapsed.
    pub(crate) fn kept_since(&self, volunteers: &Volunteers, id: VolunteerId) -> Option<u64> {
        let at = self.route.iter().position(|it| *it == id)?;
        let Retention::Since(begun) = self.retention else { return None };
        Some(volunteers.get(id)?.kept_since(self.request, begun[at]))
    }

    /// Whether it has to make way for another: somebody on its route may not even finish it, or has
    /// begun a term in `exact`, which a coarse KV cache is of no use for.
    pub(crate) fn is_outdated(&self, volunteers: &Volunteers) -> bool {
        volunteers.on(&self.route, |_, it| it.serving || it.is_away)
            != StageSet::first(self.route.len())
            || !volunteers.exact(&self.route, self.payload.user).without(self.exact).is_empty()
    }

    /// Whether somebody on its route would rather be rid of it.
    pub(crate) fn has_leaver(&self, volunteers: &Volunteers) -> bool {
        !volunteers.on(&self.route, |_, it| it.is_away).is_empty()
    }
}

/// How an attempt ends that has something to audit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With its answer's last token.
    Complete,
    /// It failed, was replaced or was cancelled. Its steps up to then came back signed.
    BrokenOff,
    /// With values that are not finite, or too large for the next stage.
    NotFinite {
        /// The stages that signed for its last step.
        ran: usize,
    },
}

/// How far an attempt is with the full check that its user may ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum FullCheck {
    #[default]
    NotAsked,
    Waiting,
    UnderWay {
        /// Whether its volunteers have had to hold the attempt throughout.
        was_held: bool,
        /// The hops that were [out of reach](Departure::out_of_reach) before anybody was asked.
        gone: StageSet,
    },
    /// The reason matters only if the attempt is neither checked nor tainted.
    Ended(CheckError),
}

/// An attempt that has ended. It is forgotten only after it and all before it are finished and settled.
#[derive(Debug)]
pub(crate) struct Ended {
    pub(crate) departure: Departure,
    pub(crate) ending: Ending,
    pub(crate) ended_ms: u64,
    /// A stamp from before it ended, and the judge's time then.
    pub(crate) ended_after: Stamp,
    pub(crate) ended_after_ms: u64,
    /// Whether it counts for promise 2. Once false, never true again.
    pub(crate) audited: bool,
    /// Its audit may hold others up. So it is drawn for sure, and gives way if it does.
    pub(crate) is_long: bool,
    /// It is long only beside other users' sessions, and gives way only to theirs.
    pub(crate) is_usual_here: bool,
    pub(crate) audits: Audits,
}

/// What has been audited of one attempt.
#[derive(Debug, Default)]
pub(crate) struct Audits {
    /// The hops that were recomputed, or are about to be.
    pub(crate) claimed: StageSet,
    /// The hops that were recomputed, and passed.
    pub(crate) cleared: StageSet,
    /// Those that were hits.
    pub(crate) hits: StageSet,
    /// Its effect on the answer was tested, and passed.
    pub(crate) answer_passed: bool,
    /// It was tested, and failed.
    pub(crate) answer_is_wrong: bool,
    pub(crate) is_tainted: bool,
    /// The volunteers that were reported for not opening it.
    pub(crate) unopened: StageSet,
    /// A later turn has taken its KV caches, so no other may.
    pub(crate) is_handed_on: bool,
    pub(crate) full_check: FullCheck,
    /// What its audit took, if it had that only for being a canary.
    pub(crate) extra_ms: u64,
    /// How many have to end before it is finished.
    pub(crate) open: u8,
    /// The batch that has to be acted on before it is finished.
    pub(crate) reported_in: u64,
}

impl Ended {
    /// The hops that came back signed.
    pub(crate) fn ran(&self) -> StageSet {
        match self.ending {
            Ending::NotFinite { ran } => StageSet::first(ran),
            _ => StageSet::first(self.departure.route.len()),
        }
    }

    /// Whether it is a request of the kind that promise 2 counts, and quarantines are measured in.
    pub(crate) fn is_whole(&self) -> bool {
        self.audited && self.ending == Ending::Complete
    }

    pub(crate) fn is_checked(&self) -> bool {
        self.audits.answer_passed
            && self.audits.cleared == StageSet::first(self.departure.route.len())
    }

    /// Whether a full check has nothing left to find out.
    pub(crate) fn is_decided(&self, volunteers: &Volunteers) -> bool {
        self.is_checked()
            || self.audits.is_tainted
            || !volunteers.flagged(&self.departure.route).is_empty()
    }

    /// `acted_on` is the last batch that every gateway has acted on.
    pub(crate) fn is_finished(&self, acted_on: u64) -> bool {
        self.audits.open == 0 && (!self.audited || self.audits.reported_in <= acted_on)
    }
}
