//! Sessions whose volunteers are short of KV caches.

use hearthmesh_dispatch::CacheSizes;

use super::*;

const PAGED: CacheSizes = CacheSizes { planned_rows: 256, page_rows: 64 };

/// Users, and a pool whose third stages refuse a step for which they have no pages.
struct Crowd {
    pool: Pool,
    users: Vec<User>,
    /// What each of those really has.
    cache_rows: BTreeMap<VolunteerId, u32>,
    refused_steps: usize,
}

impl Crowd {
    /// With a pipeline for each of these `cache_rows`.
    fn new(cache_rows: &[u32], seed: u8) -> Self {
        Self::with_gateways(1, cache_rows, seed)
    }

    fn with_gateways(gateways: usize, cache_rows: &[u32], seed: u8) -> Self {
        let pipelines = cache_rows.len() as u32;
        let mut pool = Pool::new(pipelines, gateways, seed);
        let cache_rows =
            BTreeMap::from_iter((0..).zip(cache_rows).map(|(at, rows)| (seat(3, at), *rows)));
        for gateway in &mut pool.gateways {
            gateway.count_caches_by(PAGED);
            for id in (0..8 * pipelines).map(VolunteerId) {
                let sessions = cache_rows.get(&id).map_or(9_000, |rows| rows / PAGED.planned_rows);
                gateway.handle_sessions_max(id, Some(sessions));
            }
        }
        Self { pool, users: Vec::new(), cache_rows, refused_steps: 0 }
    }

    fn ask(&mut self, rows: u32, answer_rows: u32) {
        self.ask_at(0, rows, answer_rows);
    }

    fn ask_at(&mut self, gateway: usize, rows: u32, answer_rows: u32) {
        let payload = Payload { rows, answer_rows, streams: true, ..REAL };
        self.users.push(User::at(&mut self.pool, gateway, payload, answer_rows as usize));
    }

    /// Lets `took_ms` pass, in which each attempt takes one step.
    fn round(&mut self, took_ms: u64) {
        self.pool.now_ms += took_ms;
        let Pool { now_ms, ref mut gateways, .. } = self.pool;
        for from in 0..gateways.len() {
            let claims = gateways[from].review_claims(now_ms);
            let others = gateways.iter_mut().enumerate().filter(|(to, _)| *to != from);
            others.for_each(|(_, it)| it.handle_claims(now_ms, from as u16, &claims));
        }
        (0..gateways.len()).for_each(|gateway| drop(self.pool.clear_audits(gateway)));
        self.pool.sync_all();
        for at in 0..self.users.len() {
            let open = self.users[at].open().last();
            match open {
                Some(request) if self.fits(at, request) => {
                    self.users[at].bring_back(&mut self.pool, request)
                }
                Some(request) => {
                    self.refused_steps += 1;
                    self.users[at].tell(&mut self.pool, Event::Full(request, stage(3)));
                }
                None if self.users[at].result.is_none() => {
                    self.users[at].tell(&mut self.pool, Event::Tick)
                }
                None => {}
            }
        }
    }

    /// Whether there are pages for the next step of an attempt of the user `at` that place.
    fn fits(&self, at: usize, request: RequestId) -> bool {
        let own = &self.users[at].attempts[&request];
        let all = self.users.iter().flat_map(|user| &user.attempts);
        let others =
            all.filter(|(id, it)| **id != request && !it.is_closed && it.route[2] == own.route[2]);
        let rows = others.map(|(_, it)| it.back_rows).chain([own.out[0]]);
        rows.map(|it| it.next_multiple_of(PAGED.page_rows)).sum::<u32>()
            <= self.cache_rows[&own.route[2]]
    }

    fn rounds(&mut self, count: usize, took_ms: u64) {
        (0..count).for_each(|_| self.round(took_ms));
    }

    /// Gives how each request has ended. None that had a token may fail.
    fn finish(&mut self, round_ms: u64) -> Vec<Result<(), SessionError>> {
        while self.users.iter().any(|it| it.result.is_none()) {
            self.round(round_ms);
        }
        for user in self.users.iter().filter(|it| it.released > 0) {
            assert_eq!(user.result, Some(Ok(())), "after {} tokens", user.released);
        }
        self.users.iter().flat_map(|it| it.result).collect()
    }

    fn attempts(&self) -> Vec<usize> {
        self.users.iter().map(|it| it.attempts.len()).collect()
    }
}

#[test]
fn a_long_prompt_waits_for_others_streams_or_is_refused_and_a_short_one_passes_it() {
    for (round_ms, expected) in [(10, Ok(())), (200, Err(SessionError::Overloaded))] {
        let mut crowd = Crowd::new(&[8_192], 1);
        (0..6).for_each(|_| crowd.ask(600, 350));
        crowd.rounds(10, round_ms);
        crowd.ask(3_700, 300);
        crowd.ask(20, 10);
        assert_eq!(crowd.attempts()[6..], [0, 1]);
        assert_eq!(crowd.finish(round_ms)[6], expected);
        assert_eq!((crowd.refused_steps, &crowd.attempts()[..6]), (0, &[1; 6][..]));
    }
}

#[test]
fn sessions_that_fit_the_pool_but_no_volunteer_together_take_turns() {
    let mut crowd = Crowd::new(&[4_800; 4], 1);
    (0..5).for_each(|_| crowd.ask(2_100, 900));
    assert_eq!(crowd.finish(10), [Ok(()); 5]);
    assert_eq!(crowd.attempts(), [1; 5]);
}

#[test]
fn a_flow_of_smaller_requests_does_not_starve_a_long_one() {
    let mut crowd = Crowd::new(&[4_096], 1);
    for number in 0..40 {
        crowd.ask(if number == 5 { 3_500 } else { 300 }, 100);
        crowd.rounds(20, 50);
    }
    assert_eq!(crowd.finish(50), [Ok(()); 40]);
}

#[test]
fn a_leaver_finishes_the_streams_for_which_nobody_else_has_rows() {
    let mut crowd = Crowd::new(&[12_288; 2], 1);
    (0..10).for_each(|_| crowd.ask(1_000, 500));
    crowd.rounds(20, 10);
    send_away(&mut crowd.pool, seat(3, 0));
    crowd.rounds(20, 10);
    assert_eq!(crowd.users.iter().filter(|it| it.third() == seat(3, 1)).count(), 8);
    assert_eq!((crowd.finish(10), crowd.refused_steps), (vec![Ok(()); 10], 0));
}

/// As when its owner presses Ctrl-C.
fn begin_to_leave(pool: &mut Pool, id: VolunteerId) {
    pool.gateways[0].handle_leaving(id, true);
    pool.gateways[0].handle_reachable(id, false);
    send_away(pool, id);
}

#[test]
fn a_leaver_keeps_a_stream_that_is_or_may_grow_too_long_for_the_others() {
    for (prompt_rows, answer_rows) in [(3_200, 800), (2_500, 1_500)] {
        let mut crowd = Crowd::new(&[50_000, 2_816], 1);
        crowd.pool.gateways[0].handle_reachable(seat(3, 1), false);
        crowd.ask(prompt_rows, answer_rows);
        crowd.pool.gateways[0].handle_reachable(seat(3, 1), true);
        crowd.rounds(100, 10);
        begin_to_leave(&mut crowd.pool, seat(3, 0));
        assert_eq!((crowd.finish(10), crowd.attempts()), (vec![Ok(())], vec![1]));
    }
}

#[test]
fn a_leaver_stays_for_a_stream_that_has_paused() {
    let (mut crowd, leaver) = (Crowd::new(&[8_192], 1), seat(3, 0));
    crowd.ask(1_000, 500);
    crowd.rounds(50, 10);
    begin_to_leave(&mut crowd.pool, leaver);
    crowd.cache_rows.insert(leaver, 500);
    for _ in 0..600 {
        crowd.round(100);
        assert!(crowd.pool.gateways[0].is_needed(leaver));
    }
    crowd.cache_rows.insert(leaver, 8_192);
    assert_eq!(crowd.finish(100), [Ok(())]);
    crowd.rounds(20, 100);
    assert!(!crowd.pool.gateways[0].is_needed(leaver));
}

#[test]
fn many_volunteers_that_other_gateways_have_filled_do_not_use_up_a_streams_attempts() {
    let mut crowd = Crowd::new(&[8_192; 16], 1);
    crowd.ask(1_000, 500);
    crowd.rounds(50, 10);
    crowd.cache_rows.values_mut().for_each(|rows| *rows = 500);
    crowd.rounds(3_000, 100);
    crowd.cache_rows.values_mut().for_each(|rows| *rows = 8_192);
    assert_eq!(crowd.finish(100), [Ok(())]);
}

#[test]
fn the_streams_of_a_lost_volunteer_wait_for_rows_for_longer_than_a_new_request_would() {
    let mut crowd = Crowd::new(&[8_192; 2], 1);
    (0..8).for_each(|_| crowd.ask(1_000, 500));
    crowd.rounds(20, 10);
    crowd.pool.gateways[0].handle_reachable(seat(3, 0), false);
    for user in crowd.users.iter_mut().filter(|it| it.third() == seat(3, 0)) {
        user.tell(&mut crowd.pool, Event::Failed(user.current(), None));
    }
    assert_eq!((crowd.finish(200), crowd.refused_steps), (vec![Ok(()); 8], 0));
}

#[test]
fn a_replay_does_not_wait_for_the_rows_of_its_own_stranded_attempt() {
    let mut crowd = Crowd::new(&[4_096, 2_048], 1);
    crowd.ask(3_000, 100);
    crowd.rounds(100, 10);
    let (user, pool) = (&mut crowd.users[0], &mut crowd.pool);
    let first = user.current();
    pool.gateways[0].handle_reachable(user.attempts[&first].route[4], false);
    user.tell(pool, Event::Stranded(first));
    user.tell(pool, Event::Tick);
    assert!(user.open().count() == 1 && user.current() != first);
}

#[test]
fn answers_that_outgrow_their_bookings_pause_and_cost_a_booked_one_nothing() {
    let mut crowd = Crowd::new(&[8_192], 1);
    (0..5).for_each(|_| crowd.ask(20, 4_000));
    crowd.rounds(900, 50);
    crowd.ask(300, 1_000);
    assert_eq!((crowd.finish(50), crowd.refused_steps), (vec![Ok(()); 6], 0));
    assert!(crowd.attempts()[..5].iter().any(|count| *count > 1) && crowd.attempts()[5] == 1);
}

#[test]
fn answers_that_do_not_fit_together_take_turns_however_long_they_are() {
    let mut crowd = Crowd::new(&[32_768], 1);
    (0..3).for_each(|_| crowd.ask(20, 30_000));
    let released = |crowd: &Crowd| crowd.users.iter().map(|it| it.released).sum::<usize>();
    let (mut paused_at, mut longest) = ([0; 3], 0);
    while crowd.users.iter().any(|it| it.result.is_none()) {
        crowd.round(250);
        for (user, paused_at) in crowd.users.iter().zip(&mut paused_at) {
            if user.result.is_some() || user.open().count() > 0 {
                *paused_at = released(&crowd);
            }
            longest = longest.max(released(&crowd) - *paused_at);
        }
    }
    assert_eq!(crowd.finish(250), [Ok(()); 3]);
    // A turn for each of the others, and one more beside a replay.
    assert!(longest <= 3 * (1_024 + 64), "others got {longest} tokens in one pause");
}

#[test]
fn a_stream_that_needs_more_than_its_gateways_share_gets_it_from_busy_others() {
    for (gateways, seed) in [(2, 1), (2, 2), (3, 1), (3, 2)] {
        let mut crowd = Crowd::with_gateways(gateways, &[8_192], seed);
        crowd.ask(4_000, 3_500);
        let (mut given, mut given_ms) = (0, 0);
        for round in 0.. {
            if round % 50 == 49 {
                (1..gateways).for_each(|gateway| crowd.ask_at(gateway, 600, 300));
            }
            crowd.round(100);
            let long = &crowd.users[0];
            if long.result.is_some() {
                break;
            } else if long.released > given {
                (given, given_ms) = (long.released, crowd.pool.now_ms);
            }
            assert!(crowd.pool.now_ms < given_ms + 120_000, "it pauses after {given} tokens");
        }
        assert_eq!(crowd.finish(100)[0], Ok(()));
        crowd.rounds(400, 100);
        crowd.ask_at(1, 1_000, 100);
        assert_eq!(crowd.attempts().last(), Some(&1), "a claim is left");
    }
}

#[test]
fn answers_at_several_gateways_that_do_not_fit_together_all_end() {
    for seed in 0..24 {
        let mut rng = StdRng::seed_from_u64(seed as u64);
        let (gateways, pipelines) = (rng.random_range(2..=4), rng.random_range(1..=2));
        let mut crowd = Crowd::with_gateways(gateways, &vec![8_192; pipelines], seed as u8);
        for user in 0..rng.random_range(gateways..=6) {
            crowd.ask_at(user % gateways, 20, rng.random_range(3_000..8_000));
        }
        let ends = crowd.finish([20, 100, 250][seed % 3]);
        assert!(ends.iter().filter(|it| it.is_ok()).count() >= gateways, "seed {seed}");
    }
}

#[test]
fn a_streams_attempts_last_while_its_volunteer_is_full_for_most_of_an_hour() {
    let mut crowd = Crowd::new(&[8_192], 1);
    crowd.ask(1_000, 500);
    crowd.rounds(50, 10);
    crowd.cache_rows.insert(seat(3, 0), 500);
    crowd.rounds(3_000, 1_000);
    crowd.cache_rows.insert(seat(3, 0), 8_192);
    crowd.finish(100);
}

#[test]
fn a_stream_outwaits_rows_that_its_gateway_cannot_see() {
    let mut crowd = Crowd::new(&[8_192], 1);
    crowd.ask(1_000, 500);
    crowd.rounds(50, 10);
    crowd.cache_rows.insert(seat(3, 0), 500);
    crowd.rounds(3_000, 100);
    assert!((5..20).contains(&crowd.refused_steps), "{} in five minutes", crowd.refused_steps);
    crowd.cache_rows.insert(seat(3, 0), 8_192);
    assert_eq!(crowd.finish(100), [Ok(())]);
}

#[test]
fn a_prompt_that_no_volunteer_can_hold_is_refused_with_that_reason() {
    let mut crowd = Crowd::new(&[2_048], 1);
    crowd.ask(3_000, 10);
    assert_eq!(crowd.finish(10), [Err(SessionError::TooLong)]);
}

#[test]
fn long_sessions_bear_a_large_cache_out_beside_a_small_one() {
    bear_a_large_cache_out(0);
}

#[test]
fn they_do_so_too_once_both_have_been_seen_to_serve() {
    bear_a_large_cache_out(20);
}

fn bear_a_large_cache_out(earlier_requests: usize) {
    let (mut crowd, rows) = (Crowd::new(&[200_000, 2_816], 1), 1_088);
    for _ in 0..earlier_requests {
        User::new(&mut crowd.pool, 4, 1).steps(&mut crowd.pool, 1);
    }
    for _ in 0..20 {
        // As one user's requests are admitted.
        let room = crowd.pool.gateways[0].volunteers().sessions_max() * 256 * 4 / 5;
        (crowd.users.len()..60.min(room / rows)).for_each(|_| crowd.ask(40, 1_000));
        crowd.round(10);
    }
    assert_eq!(crowd.users.iter().filter(|it| it.released > 0).count(), 60);
}

#[test]
fn no_crowd_breaks_a_stream_or_leaves_rows_booked() {
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed.into());
        let others =
            Vec::from_iter((0..rng.random_range(0..3)).map(|_| rng.random_range(2_048..9_000)));
        let mut crowd = Crowd::new(&[&[4_096][..], &others].concat(), seed);
        for _ in 0..rng.random_range(2..16) {
            let rows_max = [250, 1_500, 4_096][rng.random_range(0..3)];
            let prompt_rows = rng.random_range(1..rows_max);
            crowd.ask(prompt_rows, rng.random_range(1..=rows_max - prompt_rows));
            crowd.rounds(rng.random_range(0..200), 20);
        }
        let is_due = |it: &_| matches!(it, Ok(()) | Err(SessionError::Overloaded));
        assert!(crowd.finish(20).iter().all(is_due), "seed {seed}");
        crowd.rounds(200, 200);
        crowd.ask(4_000, 96);
        assert_eq!(crowd.attempts().last(), Some(&1), "seed {seed}");
    }
}
