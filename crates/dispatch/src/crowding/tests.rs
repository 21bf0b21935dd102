use std::collections::VecDeque;

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

/// One pipeline, whose tokens take `trip_ms` until there are more than it computes, give or take a tenth.
struct Pipeline {
    crowding: Crowding,
    rng: StdRng,
    now_ms: u64,
    /// When it last had all the sessions that were wanted.
    satisfied_ms: u64,
    trip_ms: u64,
    tokens_per_s: u64,
    answer_tokens: u32,
    /// Each gets one session whatever the limit.
    users: usize,
    /// The tokens that each session has yet to get.
    sessions: VecDeque<u32>,
}

/// What a stretch of time was like.
#[derive(Default)]
struct Stretch {
    /// The longest that there were fewer sessions than wanted.
    held_back_ms: u64,
    token_ms: Vec<u64>,
}

impl Pipeline {
    fn new(trip_ms: u64, tokens_per_s: u64) -> Self {
        let (crowding, now_ms, satisfied_ms, sessions) = Default::default();
        let (rng, answer_tokens, users) = (StdRng::seed_from_u64(1), 1, 1);
        let mut new = Self {
            crowding,
            rng,
            now_ms,
            satisfied_ms,
            trip_ms,
            tokens_per_s,
            answer_tokens,
            users,
            sessions,
        };
        new.run(1, 1);
        new
    }

    fn limit(&self) -> Option<usize> {
        self.crowding.sessions_max(self.now_ms).map(|it| it.shared)
    }

    /// Runs as many of the `wanted` sessions as it admits, for so many `seconds`.
    fn run(&mut self, wanted: usize, seconds: u64) -> Stretch {
        let (end_ms, mut stretch) = (self.now_ms + 1_000 * seconds, Stretch::default());
        while self.now_ms < end_ms {
            let room = self.crowding.sessions_max(self.now_ms).map_or(wanted, |it| {
                let shared = it.shared * 4 * self.users / (4 * self.users + 1);
                shared.max(self.users.min(it.most))
            });
            while self.sessions.len() < room.min(wanted) {
                self.sessions.push_back(self.rng.random_range(1..2 * self.answer_tokens));
            }
            let sessions = self.sessions.len();
            let took_ms = self.trip_ms.max(1_000 * sessions as u64 / self.tokens_per_s);
            self.now_ms += took_ms;
            for _ in 0..sessions {
                let took = Duration::from_millis(took_ms).mul_f64(self.rng.random_range(0.9..1.1));
                self.crowding.handle_token(self.now_ms, &[VolunteerId(0)], took, sessions);
            }
            self.sessions.iter_mut().for_each(|left| *left -= 1);
            self.sessions.retain(|left| *left > 0);
            if sessions >= wanted {
                self.satisfied_ms = self.now_ms;
            }
            stretch.held_back_ms = stretch.held_back_ms.max(self.now_ms - self.satisfied_ms);
            stretch.token_ms.push(took_ms);
        }
        stretch
    }
}

#[test]
fn the_limit_follows_what_the_pool_computes_and_goes_with_the_overload() {
    let mut pipeline = Pipeline::new(20, 1_000);
    pipeline.run(200, 60);
    assert_eq!(pipeline.limit(), None);
    pipeline.run(5_000, 60);
    assert!((495..=505).contains(&pipeline.limit().unwrap()));
    pipeline.tokens_per_s = 800;
    pipeline.run(5_000, 20);
    assert!((395..=405).contains(&pipeline.limit().unwrap()));
    pipeline.run(100, 12);
    assert_eq!(pipeline.limit(), None);
}

#[test]
fn neither_long_links_nor_a_stall_set_a_limit() {
    let mut pipeline = Pipeline::new(900, 100_000);
    pipeline.run(5_000, 60);
    assert_eq!(pipeline.limit(), None);
    for trip_ms in [8_000, 900, 900, 900] {
        pipeline.trip_ms = trip_ms;
        pipeline.run(5_000, 1);
        assert_eq!(pipeline.limit(), None);
    }
}

#[test]
fn a_pool_whose_links_have_become_long_is_not_held_to_few_sessions_for_good() {
    let mut pipeline = Pipeline::new(20, 100_000);
    pipeline.trip_ms = 2_000;
    pipeline.run(5_000, 90);
    assert_eq!(pipeline.limit(), None);
}

/// A request is refused after 18 s.
#[test]
fn nor_does_it_hold_anybody_back_for_long_however_many_users_it_has() {
    for trip_ms in [300, 420, 480, 520, 820, 2_000] {
        for (users, answer_tokens) in [(1, 10), (1, 1_000), (80, 10), (80, 1_000), (2_000, 50)] {
            let mut pipeline = Pipeline { users, answer_tokens, ..Pipeline::new(20, 1_000_000) };
            let before = users.max(80);
            pipeline.run(before, 5);
            pipeline.trip_ms = trip_ms;
            pipeline.run(before, 30);
            let held_back_ms = pipeline.run(10 * before, 60).held_back_ms;
            assert!(held_back_ms <= 8_000, "{held_back_ms} ms: {trip_ms} {users} {answer_tokens}");
            assert_eq!(pipeline.limit(), None);
        }
    }
}

#[test]
fn nor_if_they_become_long_while_it_is_busy_and_then_longer_still() {
    let mut pipeline = Pipeline { users: 80, answer_tokens: 10, ..Pipeline::new(20, 1_000_000) };
    for trip_ms in [20, 420, 2_500] {
        pipeline.trip_ms = trip_ms;
        let held_back_ms = pipeline.run(800, 60).held_back_ms;
        assert!(held_back_ms <= 10_000, "{held_back_ms} ms at {trip_ms}");
    }
}

#[test]
fn nor_for_long_if_they_vary() {
    // A swing of over threefold can fail one trial.
    for (trips_ms, each_s, most_ms) in [
        ([700, 1_000], 3, 18_000),
        ([400, 1_200], 2, 18_000),
        ([700, 1_000], 15, 18_000),
        ([600, 2_000], 5, 30_000),
    ] {
        for (users, answer_tokens) in [(1, 10), (80, 4), (80, 40)] {
            let mut pipeline = Pipeline { users, answer_tokens, ..Pipeline::new(20, 1_000_000) };
            pipeline.run(80, 5);
            let mut held_back_ms = 0;
            for phase in 0..300 / each_s {
                pipeline.trip_ms = trips_ms[phase as usize % 2];
                held_back_ms = pipeline.run(400, each_s).held_back_ms.max(held_back_ms);
            }
            assert!(
                held_back_ms < most_ms,
                "{held_back_ms} ms: {trips_ms:?} {users} {answer_tokens}"
            );
        }
    }
}

#[test]
fn trials_do_not_wear_the_limit_of_a_lasting_overload_away() {
    for (users, answer_tokens) in [(1, 10), (40, 40), (40, 500), (700, 40)] {
        let mut pipeline = Pipeline { users, answer_tokens, ..Pipeline::new(20, 1_000) };
        (1..=7).for_each(|hundreds| drop(pipeline.run(100 * hundreds, 2)));
        let mut token_ms = pipeline.run(50_000, 3_600).token_ms;
        token_ms.sort_unstable();
        let (median, most) = (token_ms[token_ms.len() / 2], token_ms[token_ms.len() - 1]);
        assert!(median <= 700 && most <= 2_500, "{median}, {most} ms: {users} {answer_tokens}");
    }
}
