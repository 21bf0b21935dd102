//! The pace of every language session in a pool that has canaries: one that the reference
//! can keep whichever way the coins fall. Without it, a canary would be the session that waits for its
//! displaced answer.
//!
//! Each session takes a [`Place`] before its coin is tossed, and is allowed the time that the reference
//! would need for it. That time is counted on its user's clock, which runs slower the more sessions that
//! user has. Users' clocks are driven by a common one, which runs slower the more sessions there are.
//!
//! Invariants:
//! - Only sessions and probes change a clock's speed. No coin does, and no displaced answer.
//! - The displaced answers never ask for more than the reference can do, but for a chance of
//!   [`RISK`] at any moment. Those beyond that are [stretched](Pace::stretch), and are late.
//! - No one user makes the others' clocks more than half as slow again.
//! - Only a crowd is an [overload](Pace::is_overloaded). A busy machine and long prompts cost time alone.

mod choosers;
mod costs;
mod displacement;
mod floor;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(super) use self::costs::Costs;
pub(super) use self::floor::Floor;
use self::{choosers::Choosers, displacement::Displacement};

/// The chance that more answers are displaced at once than the number of sessions allows for.
const RISK: f64 = 0.001;
/// The reference is allowed so many times what it takes, and never over so many times its best.
const SLACK: f64 = 2.0;
const SLACK_MAX: f64 = 16.0;
/// What it usually takes is a mean over about so many probes.
const USUAL_PROBES: f64 = 16.0;
/// For threads to wake, and for a made-up prompt to be written first. It grows with the highest allowance,
/// of which so much is kept at each probe. The clock does not, or it would let fewer sessions through.
const MARGIN_S: f64 = 0.0125;
const PEAK_KEPT: f64 = 0.95;
/// A made-up prompt of at most so many rows may have to be listed on disk, which is allowed this long. Every
/// session of that size leaves so late, or a canary would leave later.
const LISTED_ROWS_MAX: usize = 16;
const LISTING_S: f64 = 0.01;
/// A prompt leaves at most so long before its first token is due, since volunteers drop a session that
/// idles for twice as long.
const LEAD_MAX_S: f64 = 30.0;
/// How soon a session that waits notices that the clock has become faster.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Sessions that make a clock over so many times as slow are an overload.
const OVERLOADED: f64 = 4.0;
/// It lasts so long after that, for the rest of a burst whose first sessions have [given way](Place::gives_way).
const OVERLOAD_KEPT: Duration = Duration::from_secs(5);
/// In one, a session's first token is due within this time of its request, or it is refused: many clients give up after 30 s.
pub(super) const WAIT_MAX: Duration = Duration::from_secs(25);
/// A prompt that would come near that all alone has so many times its wait, or it could never be served.
const WAIT_MAX_IN_LONE_WAITS: f64 = 2.5;
/// Outside an overload, a session that has waited this long to leave has all the usual time for its first step.
pub(super) const LONG_WAIT: Duration = Duration::from_secs(10);
/// A new session's wait may take this share of its time, or the second if a crowd makes it over so many
/// times as long. The rest is for the sessions that come after it, and for its volunteers.
const WAIT_SHARES: [f64; 2] = [0.8, 0.5];
const CROWDED: f64 = 2.0;
/// Among many users, one may have so many answers computed at once for each of them. At the usual share of
/// canaries that is half of the least that they ask for together.
const OWN_ANSWERS_PER_USER: f64 = 0.01;
/// All users' clocks are set anew when that allowance changes, so it follows their number only to one part in so many.
const USERS_STEP: usize = 64;
/// Less is an error of rounding.
const NOTHING: f64 = 1e-6;

/// One gateway's. Work is counted in the seconds that it takes the reference on an idle core.
pub(super) struct Pace {
    clock: Mutex<Clock>,
    /// As of the latest roll call.
    costs: Mutex<Option<Costs>>,
}

/// The common one.
struct Clock {
    /// What it read at that instant.
    read: (f64, Instant),
    /// How many answers the reference works on at the speed of one.
    at_once: usize,
    /// See [`Pace::of_streams`].
    own_answers_per_user: f64,
    /// At most the number of users, and within one part in [`USERS_STEP`] of it.
    counted_users: usize,
    /// What one user's displaced answers may ask for.
    own_at_once: f64,
    /// The answers that each of those places is taken to be shared by, at least 1.
    crowd: f64,
    /// When it was last overloaded, or would have been with a session that asked for room.
    overloaded: Option<Instant>,
    slack: f64,
    peak_slack: f64,
    /// How many times its best the last probe took, and one usually does.
    probed: f64,
    usual: f64,
    users: HashMap<u64, OwnClock>,
    displacement: Displacement,
    choosers: Choosers,
}

struct OwnClock {
    /// What it read at that reading of the common one.
    read: (f64, f64),
    sessions: f64,
    /// Places that have [given way](Place::gives_way) or whose prompts are due, and are not yet dropped.
    uncounted: usize,
    /// The reading at which the last of its prompts is due.
    last_due: Option<f64>,
    /// How many times slower it is. Each of its sessions weighs as many times less.
    crowd: f64,
    overloaded: Option<Instant>,
    is_choosing: bool,
}

/// One session's.
pub(super) struct Place {
    pace: Arc<Pace>,
    pub(super) user: u64,
    /// Its clock's reading when it was taken.
    pub(super) began: f64,
    is_uncounted: AtomicBool,
}

/// One session's, on the pace of prompts and on that of tokens.
#[derive(Clone)]
pub(super) struct Places {
    pub(super) prompt: Arc<Place>,
    pub(super) tokens: Arc<Place>,
}

impl Places {
    /// See [`Place::note_choosing`].
    pub(super) fn note_choosing(&self) {
        self.prompt.note_choosing();
        self.tokens.note_choosing();
    }
}

/// How long after its request a session's first token may be due in an overload, if its prompt is so much `work`.
pub(super) fn wait_max(work: f64) -> Duration {
    WAIT_MAX.max(Duration::from_secs_f64(WAIT_MAX_IN_LONE_WAITS * SLACK * work))
}

impl Pace {
    /// For a reference that works on so many answers `at_once`, and a coin that picks this `share`.
    pub(super) fn new(share: f64, at_once: usize) -> Arc<Self> {
        let (read, (overloaded, users, choosers)) = ((0.0, Instant::now()), Default::default());
        let (slack, peak_slack, [crowd, probed, usual]) = (SLACK, SLACK, [1.0; 3]);
        let clock = Clock {
            read,
            at_once,
            own_answers_per_user: 0.0,
            counted_users: 0,
            own_at_once: (at_once / 2) as f64,
            crowd,
            overloaded,
            slack,
            peak_slack,
            probed,
            usual,
            users,
            displacement: Displacement::new(share),
            choosers,
        }
        .into();
        Arc::new(Self { clock, costs: Mutex::default() })
    }

    /// The same, but what one user may ask for grows with the crowd. Streams stay for long, so there may be
    /// thousands, and a busy user's clock would be slowed by its own sessions times everybody's.
    pub(super) fn of_streams(share: f64, at_once: usize) -> Arc<Self> {
        let pace = Self::new(share, at_once);
        pace.clock.lock().own_answers_per_user = OWN_ANSWERS_PER_USER.min(share / 2.0);
        pace
    }

    /// How many times slower all the sessions make the common clock.
    pub(super) fn crowd(&self) -> f64 {
        self.clock.lock().crowd
    }

    /// How many times its work a session is allowed, if its user has few.
    pub(super) fn slowness(&self) -> f64 {
        self.clock.lock().slowness()
    }

    /// The reference now works on so many answers `at_once`.
    pub(super) fn set_at_once(&self, at_once: usize) {
        let clock = &mut *self.clock.lock();
        if std::mem::replace(&mut clock.at_once, at_once) != at_once {
            clock.set_all();
        }
    }

    /// So many `gateways` now share each auditor.
    pub(super) fn set_gateways(&self, gateways: f64) {
        let clock = &mut *self.clock.lock();
        if std::mem::replace(&mut clock.displacement.gateways, gateways) != gateways {
            clock.set_all();
        }
    }

    /// A roll call has shown these `costs`.
    pub(super) fn note_costs(&self, costs: Option<Costs>) {
        *self.costs.lock() = costs;
    }

    /// The latest costs, if a session's `own` were far too high: it may have begun in a slow moment.
    pub(super) fn costs_in_place_of(&self, own: Costs) -> Option<Costs> {
        self.costs.lock().filter(|latest| own.are_outdated_by(*latest))
    }

    /// Whether no session has a place.
    pub(super) fn is_idle(&self) -> bool {
        self.clock.lock().users.is_empty()
    }

    /// How many times slower the sessions would make the clock of `user`, with one more of its own.
    pub(super) fn crowding(&self, user: u64) -> f64 {
        self.crowding_on(&mut self.clock.lock(), user)
    }

    fn crowding_on(&self, clock: &mut Clock, user: u64) -> f64 {
        self.count(clock, user, 1.0);
        let crowding = clock.crowd * clock.users[&user].crowd;
        self.count(clock, user, -1.0);
        crowding
    }

    /// Call it before the coin is tossed.
    pub(super) fn enter(self: &Arc<Self>, user: u64) -> Arc<Place> {
        let began = self.count(&mut self.clock.lock(), user, 1.0);
        Arc::new(Place { pace: self.clone(), user, began, is_uncounted: false.into() })
    }

    /// Whether a new session of `user`, whose prompt is so much `work`, may begin. In an overload, its first token
    /// has to be likely to be due `within` that time.
    pub(super) fn has_room(&self, user: u64, work: f64, within: Duration) -> bool {
        let clock = &mut *self.clock.lock();
        let crowding = self.crowding_on(clock, user) * clock.lasting_share(user, work);
        let share = WAIT_SHARES[usize::from(crowding > CROWDED)];
        !clock.is_overloaded(user) || work * clock.slack * crowding <= share * within.as_secs_f64()
    }

    /// Whether there have lately been too many sessions: of many users together, or of this `user`.
    /// The machine's load has no part in it, since any one user can add to that.
    pub(super) fn is_overloaded(&self, user: u64) -> bool {
        self.clock.lock().is_overloaded(user)
    }

    /// A probe took so many `times` its best. One alone says little: the whole process may have paused.
    pub(super) fn note_probe(&self, times: f64) {
        let clock = &mut *self.clock.lock();
        clock.advance();
        let times = times.clamp(1.0, SLACK_MAX / SLACK);
        clock.usual += (times - clock.usual) / USUAL_PROBES;
        let lately = times.min(std::mem::replace(&mut clock.probed, times));
        clock.slack = SLACK * lately.max(clock.usual);
        clock.peak_slack = clock.slack.max(PEAK_KEPT * clock.peak_slack);
    }

    /// How many times its work is to be counted for the displaced answer `at` that place among all, whose
    /// `users` are given, newest first. Users who hang up until their answers are displaced make more of
    /// them than chance would. Each user's newest come first, and among those the ones whose users are not
    /// [choosing](Place::note_choosing). The rest share half of the slack.
    pub(super) fn stretch(&self, users: impl Iterator<Item = u64>, at: usize) -> f64 {
        let (clock, mut counts) = (self.clock.lock(), HashMap::<u64, f64>::new());
        let mut answers = Vec::from_iter(users.enumerate().map(|(place, user)| {
            let (own, count) = (&clock.users[&user], counts.entry(user).or_default());
            *count += 1.0;
            ((*count - 1.0) / own.crowd, own.is_choosing, own.crowd.recip(), place)
        }));
        answers.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        let (allowed, mut taken, mut excess, mut is_excess) =
            (clock.crowd * clock.at_once as f64, 0.0, 0.0, false);
        for (own, _, weight, place) in answers {
            if own + weight < clock.own_at_once + NOTHING && taken + weight < allowed + NOTHING {
                taken += weight;
            } else {
                (excess, is_excess) = (excess + weight, is_excess || place == at);
            }
        }
        if is_excess { f64::max(2.0 * excess / allowed, 1.0) } else { 1.0 }
    }

    /// Counts so many `more` sessions of `user`, and gives the reading of its clock.
    fn count(&self, clock: &mut Clock, user: u64, more: f64) -> f64 {
        let now = clock.advance();
        let is_choosing = clock.choosers.contains(user);
        let new = OwnClock {
            read: (now, now),
            sessions: 0.0,
            uncounted: 0,
            last_due: None,
            crowd: 1.0,
            overloaded: None,
            is_choosing,
        };
        let own = clock.users.entry(user).or_insert(new);
        own.is_choosing |= is_choosing;
        own.set(clock.read, more, clock.own_at_once, &mut clock.displacement);
        let reading = own.at(now);
        if own.sessions == 0.0 && own.uncounted == 0 {
            clock.users.remove(&user);
        }
        let users = clock.users.len();
        if !(users - users / USERS_STEP..=users).contains(&clock.counted_users) {
            clock.counted_users = users - users / USERS_STEP / 2;
        }
        if clock.own_at_once == clock.own_allowance() {
            clock.set_common()
        } else {
            clock.set_all()
        }
        reading
    }
}

impl Clock {
    fn advance(&mut self) -> f64 {
        let now = Instant::now();
        self.read = (self.read.0 + (now - self.read.1).as_secs_f64() / self.slowness(), now);
        self.read.0
    }

    /// What `own_at_once` should be by now.
    fn own_allowance(&self) -> f64 {
        ((self.at_once / 2) as f64).max(self.own_answers_per_user * self.counted_users as f64)
    }

    /// Sets the speed of every user's clock, and then its own.
    fn set_all(&mut self) {
        self.advance();
        self.own_at_once = self.own_allowance();
        for own in self.users.values_mut().filter(|own| own.sessions > 1.0) {
            own.set(self.read, 0.0, self.own_at_once, &mut self.displacement);
        }
        self.set_common();
    }

    /// Sets its speed. It has to have just been advanced.
    fn set_common(&mut self) {
        self.crowd =
            (self.displacement.most_in_all(self.own_at_once) / self.at_once as f64).max(1.0);
        self.overloaded = (self.crowd > OVERLOADED).then_some(self.read.1).or(self.overloaded);
    }

    /// How much of the present slowness of its own clock would last, on average, through new `work` of `user`.
    /// The many choices of a short prompt are gone long before a long prompt is due.
    fn lasting_share(&self, user: u64, work: f64) -> f64 {
        let Some(own @ OwnClock { last_due: Some(last_due), .. }) = self.users.get(&user) else {
            return 1.0;
        };
        let crowded = ((last_due - own.at(self.read.0)) / work).clamp(0.0, 1.0);
        crowded + (1.0 - crowded) / own.crowd
    }

    fn slowness(&self) -> f64 {
        self.slack * self.crowd
    }

    fn is_overloaded(&self, user: u64) -> bool {
        let own = self.users.get(&user).map(|it| (it.crowd, it.overloaded));
        own.into_iter().chain([(self.crowd, self.overloaded)]).any(|(crowd, overloaded)| {
            crowd > OVERLOADED || overloaded.is_some_and(|it| it.elapsed() < OVERLOAD_KEPT)
        })
    }
}

impl OwnClock {
    /// Counts so many `more` sessions, and sets its speed from this reading of the common clock on.
    fn set(
        &mut self,
        (common, instant): (f64, Instant),
        more: f64,
        at_once: f64,
        displacement: &mut Displacement,
    ) {
        let weight_before = self.sessions / self.crowd;
        self.read = (self.at(common), common);
        self.sessions += more;
        self.crowd = (displacement.most_among(self.sessions) / at_once).max(1.0);
        self.overloaded = (self.crowd > OVERLOADED).then_some(instant).or(self.overloaded);
        displacement.reweigh(weight_before, self.sessions / self.crowd);
    }

    /// Its reading, at this one of the `common` clock.
    fn at(&self, common: f64) -> f64 {
        self.read.0 + (common - self.read.1) / self.crowd
    }

    /// The reverse.
    fn common(&self, reading: f64) -> f64 {
        self.read.1 + (reading - self.read.0) * self.crowd
    }
}

impl Place {
    /// Its clock's reading.
    pub(super) fn now(&self) -> f64 {
        let clock = &mut *self.pace.clock.lock();
        let now = clock.advance();
        clock.users[&self.user].at(now)
    }

    pub(super) fn pace(&self) -> &Pace {
        &self.pace
    }

    /// Until that `reading` of its clock, at its present speed.
    pub(super) fn time_until(&self, reading: f64) -> Duration {
        let clock = &mut *self.pace.clock.lock();
        let left = clock.users[&self.user].common(reading) - clock.advance();
        Duration::from_secs_f64((left * clock.slowness()).max(0.0))
    }

    fn uncount(&self, clock: &mut Clock) {
        if !self.is_uncounted.swap(true, Relaxed) {
            clock.users.entry(self.user).and_modify(|own| own.uncounted += 1);
            self.pace.count(clock, self.user, -1.0);
        }
    }

    /// Its user has hung up, or gone on with a displaced conversation, and so may be choosing to keep
    /// only displaced answers.
    pub(super) fn note_choosing(&self) {
        let Clock { choosers, users, .. } = &mut *self.pace.clock.lock();
        users.entry(self.user).and_modify(|it| it.is_choosing = true);
        choosers.note(self.user);
    }

    /// Whether its session is to be refused now, in an overload, so that others are on time: even a much smaller
    /// crowd would keep its first `work` for longer than is `left` of the time that it had to end `within`.
    /// If so it counts no more from this moment, since a displaced answer's place is dropped later than another.
    pub(super) fn gives_way(&self, work: f64, (left, within): (Duration, Duration)) -> bool {
        let clock = &mut *self.pace.clock.lock();
        let (now, slack, crowd) = (clock.advance(), clock.slack, clock.crowd);
        let own = &clock.users[&self.user];
        let crowding = crowd * own.crowd;
        let needed_s = (self.began + work - own.at(now)) * slack * crowding.min(CROWDED);
        let spare = within.mul_f64(if crowding > CROWDED { 1.0 - WAIT_SHARES[0] } else { 0.0 });
        let gives_way = crowding > 1.0 && needed_s > left.saturating_sub(spare).as_secs_f64();
        if gives_way {
            self.uncount(clock);
        }
        gives_way
    }

    /// Waits until its clock reads so much.
    pub(super) async fn wait_until(&self, reading: f64) {
        self.wait_until_before(reading, 0.0).await;
    }

    /// Waits until it is so many seconds from that `reading`, at its present speed.
    async fn wait_until_before(&self, reading: f64, lead_s: f64) {
        while let left_s = self.time_until(reading).as_secs_f64() - lead_s
            && left_s > 0.0
        {
            sleep(Duration::from_secs_f64(left_s.max(1e-6)).min(LOOK_EVERY)).await;
        }
    }

    /// What a prompt of so many `rows` may take to be listed on disk, if it is made up.
    pub(super) fn listing_time(&self, rows: usize) -> Option<Duration> {
        let slack = self.pace.clock.lock().peak_slack;
        (rows <= LISTED_ROWS_MAX).then(|| Duration::from_secs_f64(slack * LISTING_S))
    }

    /// Waits until its first `work` is due soon enough for volunteers to wait for it.
    pub(super) async fn wait_to_leave(&self, work: f64) {
        self.wait_until_before(self.began + work, LEAD_MAX_S).await;
    }

    /// Waits until its first `work` is due, and for a margin. That work may have had to wait for a `probe`,
    /// and for the `step` of any other session. Once it is due, this session slows the clocks no longer.
    pub(super) async fn wait_for_prompt(&self, work: f64, probe: f64, step: f64) {
        let due = self.began + work;
        let note_due =
            |own: &mut OwnClock| own.last_due = Some(due.max(own.last_due.unwrap_or(due)));
        self.pace.clock.lock().users.entry(self.user).and_modify(note_due);
        self.wait_until(due).await;
        self.uncount(&mut self.pace.clock.lock());
        let margin_s = |it: &Clock| {
            let own = &it.users[&self.user];
            let is_alone = it.users.len() == 1 && own.sessions == 0.0 && own.uncounted == 1;
            it.peak_slack * MARGIN_S + it.slack * (probe + if is_alone { 0.0 } else { step })
        };
        let mut waited_s = 0.0;
        while let margin_s = { margin_s(&self.pace.clock.lock()) }
            && margin_s > waited_s
        {
            sleep(Duration::from_secs_f64(margin_s - waited_s)).await;
            waited_s = margin_s;
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (clock, is_uncounted) = (&mut *self.pace.clock.lock(), *self.is_uncounted.get_mut());
        clock.users.entry(self.user).and_modify(|it| it.uncounted -= usize::from(is_uncounted));
        self.pace.count(clock, self.user, if is_uncounted { 0.0 } else { -1.0 });
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn slowness(pace: &Pace) -> f64 {
        pace.clock.lock().slowness()
    }

    fn weight(place: &Place) -> f64 {
        place.pace.clock.lock().users[&place.user].crowd.recip()
    }

    #[tokio::test(start_paused = true)]
    async fn the_coins_seldom_displace_more_than_the_number_of_sessions_allows_for() {
        let mut rng = StdRng::seed_from_u64(1);
        for (share, sessions, users) in
            [(0.02, 9, 9), (0.02, 500, 500), (0.02, 500, 3), (0.3, 60, 5), (1.0, 16, 1)]
        {
            let pace = Pace::new(share, 2);
            let places = Vec::from_iter((0..sessions).map(|it| pace.enter(it % users)));
            let before = slowness(&pace);
            let tosses = (0..5_000).filter(|_| {
                let chosen = places[1..].iter().filter(|_| rng.random_bool(share));
                let weights = weight(&places[0]) + chosen.map(|it| weight(it)).sum::<f64>();
                SLACK * weights / before > 2.0 + 1e-9
            });
            assert!(tosses.count() <= 12, "{sessions} sessions at {share}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_users_sessions_slow_down_others_little_and_only_while_they_last() {
        let pools = [(0.02, 2), (0.02, 3), (0.02, 4), (0.3, 2), (1.0, 2)];
        let shared = [1.0, 1.5, 8.0].map(|gateways| pools.map(|pool| (pool, gateways)));
        for &((share, threads), gateways) in shared.as_flattened() {
            for (sessions, users) in [(1, 1), (3, 3), (9, 9), (300, 2), (300, 300)] {
                let pace = Pace::new(share, threads);
                pace.set_gateways(gateways);
                let others = Vec::from_iter((0..sessions).map(|it| pace.enter(1 + it % users)));
                let before = slowness(&pace);
                let flood = Vec::from_iter((0..2_048).map(|_| pace.enter(0)));
                assert!(slowness(&pace) <= before + SLACK / 2.0 + NOTHING, "{sessions} of {users}");
                // A prompt of any length is let in beside it.
                assert!(sessions > 1 || pace.has_room(7, 100.0, wait_max(100.0)));
                drop((flood, others));
                assert!(slowness(&pace) == SLACK && pace.clock.lock().users.is_empty());
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn in_a_crowd_of_streams_a_busy_user_keeps_up_and_a_flood_slows_the_others_by_half_at_most()
     {
        for (share, users) in [(0.005, 4_000), (0.02, 300), (0.02, 4_000), (0.3, 300)] {
            let pace = Pace::of_streams(share, 2);
            let _others = Vec::from_iter((1..=users).map(|user| pace.enter(user)));
            let before = pace.slowness();
            let mut own = Vec::from_iter((0..1_000).map(|_| pace.enter(0)));
            assert!(users < 4_000 || weight(&own[0]) > 0.7, "{}", weight(&own[0]));
            own.extend((0..4_000).map(|_| pace.enter(0)));
            assert!(pace.slowness() <= 1.5 * before, "{users} users at {share}");
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "floods add up")]
    async fn known_issue_k59_several_users_floods_slow_a_crowd_by_over_half() {
        let pace = Pace::of_streams(0.02, 2);
        let _others = Vec::from_iter((16..4_016).map(|user| pace.enter(user)));
        let before = pace.slowness();
        let _floods = Vec::from_iter((0..16 * 2_048).map(|it| pace.enter(it % 16)));
        assert!(pace.slowness() <= 1.5 * before, "floods add up");
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_users_displaced_answers_stay_on_time_when_its_allowance_shrinks() {
        for (others, at_once) in [(4_000, 2), (0, 64)] {
            let pace = Pace::of_streams(0.02, at_once);
            let crowd = Vec::from_iter((1..=others).map(|user| pace.enter(user)));
            let _own = Vec::from_iter((0..1_000).map(|_| pace.enter(0)));
            drop(crowd);
            pace.set_at_once(2);
            // Chance displaces so many on average.
            assert_eq!(pace.stretch([0; 20].into_iter(), 19), 1.0, "after {others} others");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn users_who_keep_only_displaced_answers_make_their_own_late_and_no_newcomers() {
        for (sessions, users) in [(64, 1), (40, 40), (200, 10)] {
            let pace = Pace::new(0.02, 2);
            let mut places = Vec::from_iter((0..sessions).map(|it| pace.enter(1 + it % users)));
            places.insert(0, pace.enter(0));
            let stretch = |at| pace.stretch(places.iter().map(|it| it.user), at);
            let asked: f64 =
                places.iter().enumerate().map(|(at, it)| weight(it) / stretch(at)).sum();
            assert_eq!(stretch(0), 1.0);
            assert!(asked / slowness(&pace) <= 1.5 + NOTHING, "{asked} for {users} users");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn in_an_overload_a_crowd_is_let_in_only_as_far_as_all_of_it_leaves_in_time() {
        for (share, users, work) in [(1.0, 1_000, 1.0), (0.02, 1_000, 3.0), (0.02, 1, 6.0)] {
            let (pace, began) = (Pace::new(share, 2), Instant::now());
            let users = (0..1_000).map(|it| it % users);
            let mut places = Vec::from_iter(users.clone().map(|user| pace.enter(user)));
            places.truncate(1);
            let users = users.filter(|user| pace.has_room(*user, work, wait_max(work)));
            places.extend(users.map(|user| pace.enter(user)));
            assert!((2..100).contains(&places.len()), "{}", places.len());
            places.last().unwrap().wait_for_prompt(work, 0.0, 0.0).await;
            assert!(began.elapsed() < wait_max(work));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_busy_machine_nor_one_users_flood_has_anothers_long_prompt_refused() {
        for (times, others, own) in [(1.0, 0, 8), (1.0, 50, 1), (2.5, 0, 1), (8.0, 50, 8)] {
            let pace = Pace::new(0.02, 2);
            // An overload that is over.
            drop(Vec::from_iter((0..500).map(|user| pace.enter(user))));
            sleep(Duration::from_secs(5)).await;
            (0..2).for_each(|_| pace.note_probe(times));
            let users = (0..2_048).map(|_| 0).chain(2..2 + others);
            let mut places = Vec::from_iter(users.map(|user| pace.enter(user)));
            for _ in 0..own {
                assert!(pace.has_room(1, 5.0, wait_max(5.0)), "{times} times, {others} others");
                places.push(pace.enter(1));
            }
            assert!(pace.is_overloaded(0) && !pace.is_overloaded(1));
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it had no reply")]
    async fn known_issue_461_a_prompt_that_is_slow_even_alone_waits_over_30_s() {
        let (pace, began, work) = (Pace::new(0.02, 2), Instant::now(), 16.0);
        if pace.has_room(1, work, wait_max(work)) {
            pace.enter(1).wait_for_prompt(work, 0.0, 0.0).await;
        }
        assert!(began.elapsed().as_secs() < 30, "it had no reply");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it had no reply")]
    async fn known_issue_461_outside_an_overload_a_prompt_on_a_busy_machine_waits_over_30_s() {
        let (pace, began, work) = (Pace::new(0.02, 2), Instant::now(), 4.0);
        (0..2).for_each(|_| pace.note_probe(4.0));
        if pace.has_room(1, work, wait_max(work)) {
            pace.enter(1).wait_for_prompt(work, 0.0, 0.0).await;
        }
        assert!(began.elapsed().as_secs() < 30 || pace.is_overloaded(1), "it had no reply");
    }

    /// How many of the `places` leave, in an overload. All are kept meanwhile, as a displaced answer's is
    /// until its step ends.
    async fn count_leavers(places: &[Arc<Place>], work: f64) -> usize {
        assert!(places.iter().all(|it| it.pace.is_overloaded(it.user)));
        let (within, deadline) = (wait_max(work), Instant::now() + wait_max(work));
        let leaves = async |place: &Arc<Place>| {
            let gives_way = async {
                while !place.gives_way(work, (deadline - Instant::now(), within)) {
                    sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                biased;
                () = gives_way => 0,
                () = place.wait_for_prompt(work, 0.0, 0.0) => 1,
            }
        };
        futures::future::join_all(places.iter().map(leaves)).await.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn so_much_of_a_sudden_crowd_gives_way_that_the_rest_leave_in_time() {
        for (share, users, work, times) in [
            (1.0, 1_000, 1.0, 1.0),
            (0.02, 1_000, 3.0, 1.0),
            (0.02, 1, 6.0, 1.0),
            (0.02, 1_000, 6.0, 1.0),
            (1.0, 1_000, 2.0, 2.0),
            (1.0, 1_000, 2.0, 5.0),
        ] {
            let (pace, began) = (Pace::new(share, 2), Instant::now());
            (0..2).for_each(|_| pace.note_probe(times));
            let users = (0..1_000).map(|it| it % users);
            let users = users.filter(|user| pace.has_room(*user, work, wait_max(work)));
            let places = Vec::from_iter(users.map(|user| pace.enter(user)));
            let leavers = count_leavers(&places, work).await;
            assert!(began.elapsed() < wait_max(work), "too many were let in");
            assert!((2..100).contains(&leavers), "{leavers} of {work} s at {share}");
            drop(places);
            assert!(pace.clock.lock().users.is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_users_many_choices_have_its_long_prompt_refused_only_if_they_are_long_too() {
        for (choice_work, is_served) in [(0.02, true), (2.0, false)] {
            let (pace, work) = (Pace::new(0.2, 2), 2.0);
            let choices = Vec::from_iter((0..16).map(|_| pace.enter(1)));
            let choices = choices.iter().map(|it| it.wait_for_prompt(choice_work, 0.0, 0.0));
            let long = async {
                assert_eq!(pace.has_room(1, work, wait_max(work)), is_served);
                let began = Instant::now();
                pace.enter(1).wait_for_prompt(work, 0.0, 0.0).await;
                assert_eq!(began.elapsed() < wait_max(work), is_served);
            };
            tokio::join!(biased; futures::future::join_all(choices), long);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_gives_way_to_a_crowd_that_is_soon_gone() {
        let pace = Pace::new(0.02, 2);
        let places = [1, 2].map(|user| pace.enter(user));
        let crowd = Vec::from_iter((3..1_000).map(|user| pace.enter(user)));
        let goes = async {
            sleep(Duration::from_secs(5)).await;
            drop(crowd);
        };
        assert_eq!(tokio::join!(count_leavers(&places, 3.0), goes).0, 2);
    }

    /// Of the oldest of forty users' displaced answers, if so many of them hung up before, its own user last.
    fn stretch_of_the_oldest(hung_up: u64) -> f64 {
        let pace = Pace::new(0.02, 2);
        (0..hung_up).for_each(|user| pace.enter(user).note_choosing());
        let places = Vec::from_iter((0..40).map(|user| pace.enter(user)));
        pace.stretch(places.iter().map(|it| it.user), 39)
    }

    #[tokio::test(start_paused = true)]
    async fn users_who_hang_up_until_they_are_displaced_make_no_canary_of_one_who_does_not_late() {
        assert_eq!(stretch_of_the_oldest(39), 1.0);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it is late")]
    async fn known_issue_532_they_make_an_older_canary_late_if_its_user_has_hung_up_too() {
        assert!(stretch_of_the_oldest(40) < SLACK, "it is late");
    }

    #[tokio::test(start_paused = true)]
    async fn it_follows_a_machine_that_becomes_slower_and_then_faster() {
        let pace = Pace::new(0.02, 2);
        for (times, wanted) in
            [(50.0, 2), (1.0, 2), (3.0, 3), (3.5, 6), (3.5, 7), (50.0, 7), (9.0, 16)]
        {
            pace.note_probe(times);
            assert_eq!(slowness(&pace) as u32, wanted);
        }
        (0..500).for_each(|_| pace.note_probe(1.0));
        assert!(pace.clock.lock().peak_slack < SLACK + NOTHING);
    }
}
