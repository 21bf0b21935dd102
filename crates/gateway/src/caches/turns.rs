//! The attempts whose volunteers have parked their KV caches, for the next turn of a conversation.
//! A client sends its whole conversation each time, so a later turn is known by its first tokens.
//!
//! Invariants:
//! - A prompt is compared only with its own user's earlier ones, so neither an answer nor its timing
//!   tells what another has sent. Among those who share a token, its [`Reach`] sees to that.
//! - A cache goes to one later turn. One that is given up here is closed at its volunteers.
//! - No tensors and no caches are kept for an attempt that is too old for a later turn. A tainted one's are
//!   kept as long, or a cheater would learn of its hit.
//! - A turn whose caches cannot be used is still followed, so that a canary's conversation goes on as a real one does.
//! - When room is short, the user who has most gives way, with its oldest.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_dialects::{
    common_start,
    reach::{Guard, Reach},
};
use hearthmesh_dispatch::{Dispatcher, canary::TURNS_MAX};
use hearthmesh_engine::{Booking, PAGE_ROWS};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::message::ToVolunteer;

use crate::{
    reference::{Kept, MOVED_FOR},
    shard::exchange::{Exchange, REUSED_ROWS_MIN},
};

/// A user may have so many attempts parked, however little room the volunteers have.
const OWN_MIN: usize = 32;
/// Of the memory that is spare at the start, for parked attempts.
const MEMORY_PART: usize = 16;
/// What an attempt takes beside its tensors and tokens. It also bounds their number.
const ATTEMPT_BYTES: usize = 16 << 10;
/// If the spare memory is not known.
const BYTES_MAX_DEFAULT: usize = 256 << 20;
/// All attempts are looked at once in so long for each of them, which takes a hundredth of a thread.
const TIDY_EVERY: Duration = Duration::from_micros(50);

/// A user, and the key of its caches.
pub(crate) type Owner = (u64, u128);

/// Stands for an owner and the first tokens of a prompt, the same at every gateway.
pub(super) type Fingerprint = u64;

/// An attempt that has ended.
pub(crate) struct Parked {
    pub(crate) user: Owner,
    /// The token of each row.
    pub(crate) tokens: Vec<u32>,
    pub(crate) guard: Guard,
    /// A prompt with fewer of those is another conversation's; see [`rows_to_match`].
    pub(crate) rows_to_match: usize,
    /// So many of them were a declared prefix when its conversation began, and so are a canary's too.
    pub(crate) prefix_rows: usize,
    /// If it was a canary: the tokens that were sent in place of those, and its first row, which may be
    /// no token's.
    pub(crate) made_up: Option<(Vec<u32>, Tensor)>,
    /// And the reference's caches of its user's answer, until it is too old.
    pub(crate) kept: Option<Arc<Kept>>,
    /// The turns of its conversation that came before it.
    pub(crate) turns: u32,
    /// Were it a canary, its user's caches might be gone: it came from another gateway some time ago, or an auditor has failed or run out of room since.
    pub(crate) is_unknown_to_auditors: bool,
    pub(crate) exchange: Box<Exchange>,
}

impl Drop for Parked {
    fn drop(&mut self) {
        self.exchange.tell(ToVolunteer::Close);
    }
}

impl Parked {
    /// The dispatcher's number for it, if a later turn may take over its caches.
    pub(super) fn serial_to_follow(&self) -> Option<u64> {
        self.exchange.serial.filter(|_| !self.exchange.transcript.taint.is_set())
    }

    /// Whether auditors have lost caches that its next turn's floor would count on.
    fn has_just_lost_caches(&self) -> bool {
        !self.is_unknown_to_auditors && self.kept.as_ref().is_some_and(|it| it.is_lost())
    }

    fn bytes(&self) -> usize {
        ATTEMPT_BYTES + 2 * size_of_val(&self.tokens[..]) + self.exchange.transcript.tensor_bytes()
    }
}

/// What a later turn has to share with a `prompt` of so many tokens: half of what follows its declared `prefix`.
pub(crate) fn rows_to_match(prompt: usize, prefix: usize) -> usize {
    prefix + REUSED_ROWS_MIN.max(prompt.saturating_sub(prefix) / 2)
}

/// Which of a prompt's fingerprints covers as many of its first `rows` as any.
pub(super) fn fingerprint_index(rows: usize) -> usize {
    (rows / REUSED_ROWS_MIN).saturating_sub(1)
}

pub(crate) struct Turns {
    /// By their numbers, so the oldest first.
    all: BTreeMap<u64, (Parked, Fingerprint)>,
    parkings: u64,
    /// Those that have lately come from other gateways, and when, with the oldest first.
    moved: VecDeque<(u64, tokio::time::Instant)>,
    auditors_failures: u64,
    auditors_losses: u64,
    by_fingerprint: BTreeSet<(Fingerprint, u64)>,
    users: HashMap<u64, Holding>,
    bytes: usize,
    bytes_max: usize,
    /// The rows of the volunteers' caches that one user may fill, since those give up the oldest of anybody's.
    own_rows_max: usize,
    booking: Booking,
    key: [u8; 32],
    tidied: Instant,
}

/// What one user has parked.
#[derive(Default)]
struct Holding {
    numbers: BTreeSet<u64>,
    bytes: usize,
    cache_rows: usize,
}

/// The parked attempt that a prompt follows.
pub(crate) struct Match<'a> {
    pub(crate) parked: &'a Parked,
    /// What the two have in common.
    pub(crate) rows: u32,
    number: u64,
}

impl Turns {
    /// The `key` is that of fingerprints.
    pub(crate) fn new(spare_bytes: Option<usize>, booking: Booking, key: [u8; 32]) -> Self {
        Self {
            all: BTreeMap::new(),
            parkings: 0,
            moved: VecDeque::new(),
            auditors_failures: 0,
            auditors_losses: 0,
            by_fingerprint: BTreeSet::new(),
            users: HashMap::new(),
            bytes: 0,
            bytes_max: spare_bytes.map_or(BYTES_MAX_DEFAULT, |spare| spare / MEMORY_PART),
            own_rows_max: 0,
            booking,
            key,
            tidied: Instant::now(),
        }
    }

    /// One for each [`REUSED_ROWS_MIN`] more of the first `tokens`.
    pub(crate) fn fingerprints(&self, owner: Owner, tokens: &[u32]) -> Vec<Fingerprint> {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(&owner.0.to_le_bytes()).update(&owner.1.to_le_bytes());
        let add = |block: &[u32; REUSED_ROWS_MIN]| {
            let hash = hasher.update(block.map(u32::to_le_bytes).as_flattened()).finalize();
            u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
        };
        tokens.as_chunks().0.iter().map(add).collect()
    }

    /// The attempt of `owner` that has the most rows in common with `prompt` and within its `reach`, if those are enough.
    pub(crate) fn find(&self, owner: Owner, prompt: &[u32], reach: &Reach) -> Option<Match<'_>> {
        // The last row has to be sent, for a token to come of it.
        let (_, prompt) = prompt.split_last()?;
        let with = |it| self.by_fingerprint.range((it, 0)..=(it, u64::MAX));
        let candidates = self.fingerprints(owner, prompt).into_iter().flat_map(with);
        let matches = candidates.filter_map(|&(_, number)| {
            let (parked, _) = &self.all[&number];
            let rows = common_start(&parked.tokens, prompt).min(reach.rows_of(&parked.guard));
            let found = Match { parked, rows: rows as u32, number };
            (parked.user == owner && rows >= parked.rows_to_match).then_some(found)
        });
        matches.max_by_key(|it| (it.rows, it.number))
    }

    /// Takes that attempt away, and gives those rows too.
    pub(crate) fn take(
        &mut self,
        owner: Owner,
        prompt: &[u32],
        reach: &Reach,
    ) -> Option<(Parked, u32)> {
        let Match { rows, number, .. } = self.find(owner, prompt, reach)?;
        let mut parked = self.remove(number)?;
        if parked.serial_to_follow().is_none() {
            (parked.exchange.serial, parked.kept) = (None, None);
        }
        Some((parked, rows))
    }

    /// Those rows, if the reference would have them too had that attempt been a canary.
    pub(crate) fn reusable_rows(&self, owner: Owner, prompt: &[u32], reach: &Reach) -> usize {
        let is_kept = |it: &Match| {
            it.parked.serial_to_follow().is_some() && !it.parked.is_unknown_to_auditors
        };
        self.find(owner, prompt, reach).filter(is_kept).map_or(0, |it| {
            // Auditors give a moved turn only the whole pages of its caches.
            let rows = it.rows as usize;
            if self.is_moved(it.number) { rows / PAGE_ROWS * PAGE_ROWS } else { rows }
        })
    }

    /// Auditors have failed so many times by now. Each failure costs all parked turns their lower floor, real ones
    /// too, so that displaced conversations can be computed again unnoticed.
    pub(crate) fn note_auditors_failures(&mut self, failures: u64) {
        if std::mem::replace(&mut self.auditors_failures, failures) != failures {
            self.all.values_mut().for_each(|(parked, _)| parked.is_unknown_to_auditors = true);
        }
    }

    /// [Takes](Self::take) the attempt that `prompt` follows, and gives its [reusable rows](Self::reusable_rows) too.
    /// Auditors have told of so many `losses` of caches by now.
    pub(crate) fn take_with_caches(
        &mut self,
        owner: Owner,
        (prompt, reach): (&[u32], &Reach),
        losses: u64,
    ) -> (Option<(Parked, u32)>, usize) {
        self.forget_moved_caches();
        if std::mem::replace(&mut self.auditors_losses, losses) != losses
            || self.find(owner, prompt, reach).is_some_and(|it| it.parked.has_just_lost_caches())
        {
            self.hide_lost_caches();
        }
        let (reusable, mut earlier) =
            (self.reusable_rows(owner, prompt, reach), self.take(owner, prompt, reach));
        earlier.iter_mut().for_each(|(it, _)| _ = it.kept.take_if(|it| it.is_lost()));
        (earlier, reusable)
    }

    /// A canary whose caches gave way goes on, at a first turn's floor. So that this does not mark it, so do the
    /// turns of all users who have parked as many rows as its user had at auditors: theirs could have given way instead.
    fn hide_lost_caches(&mut self) {
        let rows = |holding: &Holding, counts: fn(&Parked) -> bool| -> usize {
            let parked = holding.numbers.iter().map(|number| &self.all[number].0);
            parked.filter(|it| counts(it)).map(|it| it.tokens.len()).sum()
        };
        let losers = self.users.values().filter(|it| rows(it, Parked::has_just_lost_caches) > 0);
        let Some(least) = losers.map(|it| rows(it, |it| it.kept.is_some())).min() else { return };
        let alike = self.users.values().filter(|it| rows(it, |_| true) >= least);
        for number in Vec::from_iter(alike.flat_map(|it| &it.numbers)) {
            self.all.entry(*number).and_modify(|(it, _)| it.is_unknown_to_auditors = true);
        }
    }

    /// Another gateway keeps a displaced answer's caches only for a while. Real turns lose their lower floor then too.
    fn forget_moved_caches(&mut self) {
        while let Some((number, _)) = self.moved.pop_front_if(|it| it.1.elapsed() > MOVED_FOR) {
            if let Some((parked, _)) = self.all.get_mut(&number) {
                (parked.is_unknown_to_auditors, parked.kept) = (true, None);
            }
        }
    }

    /// Whether the attempt that `prompt` follows has lately come from another gateway.
    pub(super) fn has_moved(&self, owner: Owner, prompt: &[u32], reach: &Reach) -> bool {
        self.find(owner, prompt, reach).is_some_and(|it| self.is_moved(it.number))
    }

    fn is_moved(&self, number: u64) -> bool {
        self.moved.binary_search_by_key(&number, |it| it.0).is_ok()
    }

    /// Parks one that has just come from another gateway.
    pub(super) fn park_moved(&mut self, parked: Parked) {
        self.forget_moved_caches();
        let number = self.parkings;
        self.park(parked);
        if self.all.contains_key(&number) {
            self.moved.push_back((number, tokio::time::Instant::now()));
        }
    }

    pub(crate) fn park(&mut self, parked: Parked) {
        let fingerprints = self.fingerprints(parked.user, &parked.tokens);
        let fingerprint = fingerprints.get(fingerprint_index(parked.rows_to_match));
        let Some(&fingerprint) = fingerprint.filter(|_| parked.turns < TURNS_MAX - 1) else {
            return;
        };
        let (user, number) = (parked.user.0, self.parkings);
        let holding = self.users.entry(user).or_default();
        holding.numbers.insert(number);
        holding.bytes += parked.bytes();
        holding.cache_rows += self.booking.cache_rows(parked.tokens.len());
        self.bytes += parked.bytes();
        self.parkings += 1;
        self.by_fingerprint.insert((fingerprint, number));
        self.all.insert(number, (parked, fingerprint));
        while let Some(&oldest) = self.over_share(user).and_then(|it| it.numbers.first()) {
            self.remove(oldest);
        }
    }

    /// Whoever has to give way, now that `user` has parked one more.
    fn over_share(&self, user: u64) -> Option<&Holding> {
        if self.bytes > self.bytes_max {
            return self.users.values().max_by_key(|it| (it.bytes, Reverse(it.numbers.first())));
        }
        let own = self.users.get(&user);
        own.filter(|it| it.numbers.len() > OWN_MIN && it.cache_rows > self.own_rows_max)
    }

    fn remove(&mut self, number: u64) -> Option<Parked> {
        let (parked, fingerprint) = self.all.remove(&number)?;
        self.by_fingerprint.remove(&(fingerprint, number));
        self.bytes -= parked.bytes();
        let holding = self.users.get_mut(&parked.user.0)?;
        holding.numbers.remove(&number);
        holding.bytes -= parked.bytes();
        holding.cache_rows -= self.booking.cache_rows(parked.tokens.len());
        if holding.numbers.is_empty() {
            self.users.remove(&parked.user.0);
        }
        Some(parked)
    }

    /// Frees those that are too old. Their tokens stay, so that a canary's conversation still goes on as one.
    pub(crate) fn tidy(&mut self, dispatcher: &Dispatcher) {
        if self.tidied.elapsed() < TIDY_EVERY * self.all.len() as u32 {
            return;
        }
        self.tidied = Instant::now();
        let sessions = dispatcher.volunteers().sessions_max();
        self.own_rows_max = sessions.saturating_mul(self.booking.planned_rows());
        for (parked, _) in self.all.values_mut() {
            if parked.exchange.serial.take_if(|it| dispatcher.is_too_old_to_follow(*it)).is_some() {
                let freed = parked.exchange.transcript.tensor_bytes();
                self.bytes -= freed;
                self.users.entry(parked.user.0).and_modify(|it| it.bytes -= freed);
                parked.kept = None;
                parked.exchange.transcript.drop_tensors();
                parked.exchange.tell(ToVolunteer::Close);
            }
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use hearthmesh_dispatch::{Config, Departure, Payload};
    use hearthmesh_model::{Class, Element, Matrix};
    use hearthmesh_protocol::{
        Address, Change, Member, Name, PublicKey, Roster, Stage, Standing, VolunteerId,
    };

    use super::*;
    use crate::reference::tests::{open, overflow, seat};

    const MIB: usize = 1 << 20;

    /// With one volunteer in each of two stages. Both have the key of all zeros.
    pub(crate) fn dispatcher() -> Dispatcher {
        let mut roster = Roster::default();
        for (stage, id) in Stage::all(2).zip([0, 1].map(VolunteerId)) {
            let member = Member {
                name: Name { stage, index: 0 },
                key: PublicKey([0; 32]),
                invitation: id.0.into(),
                class: Class::Exact,
                address: Address::Tcp(String::new()),
                standing: Standing::Serving,
                orders: Default::default(),
            };
            roster.apply(Change::Member(id, member));
            roster.apply(Change::Seat(stage, Default::default(), Some(id)));
        }
        let (gateway, incarnation, budget, slow_row_time, seed) = Default::default();
        let (gateways, stages, verification) = (1, 2, false);
        let config = Config {
            gateway,
            gateways,
            stages,
            incarnation,
            verification,
            budget,
            slow_row_time,
            seed,
        };
        let mut dispatcher = Dispatcher::new(config, roster);
        (0..2).for_each(|id| dispatcher.handle_reachable(VolunteerId(id), true));
        dispatcher
    }

    fn departure() -> Departure {
        dispatcher().start(0, &mut Payload { rows: 1, ..Payload::default() }, &[]).unwrap()
    }

    /// With 4 MiB of tensors, however few of its rows can be reused. Gives the bytes of all that are parked.
    fn park(turns: &mut Turns, user: u64, token: u32) -> usize {
        let output = Tensor::round(&Matrix::zeros(256, 4_096), Element::F32);
        turns.park(Parked {
            user: (user, 0),
            tokens: vec![token; REUSED_ROWS_MIN],
            guard: Guard::default(),
            rows_to_match: REUSED_ROWS_MIN,
            prefix_rows: 0,
            made_up: None,
            kept: None,
            turns: 0,
            is_unknown_to_auditors: false,
            exchange: Exchange::new(departure(), Vec::new()).adopted(0, output, Vec::new()).into(),
        });
        turns.all.values().map(|(it, _)| it.exchange.transcript.tensor_bytes()).sum()
    }

    fn has(turns: &Turns, user: u64, token: u32) -> bool {
        turns.find((user, 0), &[token; 99], &Reach::All).is_some()
    }

    #[test]
    fn parked_tensors_are_limited_in_bytes_and_whoever_has_most_gives_way() {
        let mut turns = Turns::new(Some(MEMORY_PART * 65 * MIB), Booking::Paged, [0; 32]);
        park(&mut turns, 0, 0);
        assert_eq!((0..30).map(|token| park(&mut turns, 1, token)).max(), Some(64 * MIB));
        assert!(has(&turns, 0, 0) && has(&turns, 1, 29) && !has(&turns, 1, 0));
        assert_eq!((2..10).map(|user| park(&mut turns, user, 0)).max(), Some(64 * MIB));
        assert!(has(&turns, 0, 0) && (2..10).all(|user| has(&turns, user, 0)));
        assert_eq!((10..99).map(|user| park(&mut turns, user, 0)).max(), Some(64 * MIB));
        assert!(has(&turns, 98, 0) && !has(&turns, 2, 0));
    }

    #[test]
    fn one_user_may_park_as_many_conversations_as_the_volunteers_have_room_for() {
        let mut turns = Turns::new(Some(usize::MAX), Booking::Paged, [0; 32]);
        turns.own_rows_max = 40 * Booking::Paged.planned_rows();
        (0..50).for_each(|token| _ = park(&mut turns, 1, token));
        assert!((0..50).all(|token| has(&turns, 1, token) == (token >= 10)));
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_taint_a_canarys_conversation_is_sent_again_whole_as_a_real_one_is() {
        let (reference, _) = open(400, 0.02);
        let mut turns = Turns::new(Some(usize::MAX), Booking::Paged, [0; 32]);
        park(&mut turns, 0, 0);
        let (parked, _) = turns.all.get_mut(&0).unwrap();
        parked.made_up = Some((vec![1; REUSED_ROWS_MIN], Matrix::zeros(1, 32).into()));
        parked.kept = Some(seat(&reference, 0, 400).keep());
        parked.exchange.transcript.taint.set();
        let (earlier, reusable) =
            turns.take_with_caches((0, 0), (&[0; 99], &Reach::All), reference.losses());
        let (earlier, _) = earlier.expect("it begins anew, with another coin");
        assert!(earlier.made_up.is_some() && earlier.kept.is_none());
        assert_eq!((earlier.exchange.serial, reusable), (None, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_moved_turn_has_its_lower_floor_for_as_long_as_a_canarys_caches_would_be_kept() {
        let (reference, _) = open(400, 0.02);
        for (is_canary, is_late) in [(false, false), (true, false), (false, true), (true, true)] {
            let mut turns = Turns::new(Some(usize::MAX), Booking::Paged, [0; 32]);
            park(&mut turns, 0, 0);
            let mut parked = turns.remove(0).unwrap();
            parked.tokens = vec![0; PAGE_ROWS + 9];
            parked.kept = is_canary.then(|| seat(&reference, 0, 400).keep());
            turns.park_moved(parked);
            tokio::time::sleep(if is_late { 2 * MOVED_FOR } else { MOVED_FOR / 2 }).await;
            let (earlier, reusable) = turns.take_with_caches((0, 0), (&[0; 99], &Reach::All), 0);
            assert_eq!(reusable, if is_late { 0 } else { PAGE_ROWS });
            assert_eq!(earlier.unwrap().0.kept.is_some(), is_canary && !is_late);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_canary_whose_caches_gave_way_goes_on_at_the_same_floor_as_a_real_turn_like_it() {
        for order in [[0, 1, 2], [2, 1, 0]] {
            let (reference, echo) = open(400, 0.02);
            let mut turns = Turns::new(Some(usize::MAX), Booking::Paged, [0; 32]);
            // User 0 has two displaced conversations, user 1 two real ones, and user 2 one.
            (0..5).for_each(|count| _ = park(&mut turns, count / 2, count as u32 % 2));
            for (parked, _) in turns.all.values_mut().take(2) {
                parked.kept = Some(seat(&reference, 0, 400).keep());
            }
            overflow(&reference, &echo).await;
            for user in order {
                let (earlier, reusable) =
                    turns.take_with_caches((user, 0), (&[0; 99], &Reach::All), reference.losses());
                assert!(earlier.expect("it begins anew").0.kept.is_none());
                assert_eq!(reusable, if user == 2 { REUSED_ROWS_MIN } else { 0 }, "user {user}");
            }
        }
    }
}
