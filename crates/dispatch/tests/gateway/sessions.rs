//! Sessions of many steps, through routes that fail, stall and fall under suspicion.

mod caches;
mod long_prompts;
mod mass_failure;
mod mending;
mod prefixes;
mod survivors;
mod uplinks;

use std::collections::{BTreeMap, VecDeque};

use hearthmesh_dispatch::{
    Action, Conclusion, Ending, Event, Payload, Session, SessionError, Steps,
};
use hearthmesh_judge::UNSETTLED_MAX;
use hearthmesh_protocol::{
    Cause, RequestId, Route, STEP_ROWS_MAX, StageSet, Standing, VolunteerId,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use crate::pool::{CANARY, Pool, REAL, seat, stage};

/// Drives a session as a gateway would, and holds it to its invariants as it goes.
struct User {
    session: Session,
    gateway: usize,
    prompt_rows: u32,
    tokens_wanted: usize,
    /// The attempt that each token came of.
    tokens: Vec<RequestId>,
    released: usize,
    attempts: BTreeMap<RequestId, Attempt>,
    result: Option<Result<(), SessionError>>,
}

#[derive(Default)]
struct Attempt {
    route: Route,
    exact: StageSet,
    sent_rows: u32,
    back_rows: u32,
    out: VecDeque<u32>,
    is_closed: bool,
    serial: Option<u64>,
}

impl User {
    fn new(pool: &mut Pool, prompt_rows: u32, tokens_wanted: usize) -> Self {
        Self::of(pool, Payload { rows: prompt_rows, streams: true, ..REAL }, tokens_wanted)
    }

    fn of(pool: &mut Pool, payload: Payload, tokens_wanted: usize) -> Self {
        Self::at(pool, 0, payload, tokens_wanted)
    }

    fn at(pool: &mut Pool, gateway: usize, payload: Payload, tokens_wanted: usize) -> Self {
        let prompt_rows = payload.rows;
        let session = Session::new(pool.now_ms, &pool.gateways[gateway], payload, Steps::Many);
        let (tokens, released, attempts, result) = Default::default();
        let mut user = Self {
            session,
            gateway,
            prompt_rows,
            tokens_wanted,
            tokens,
            released,
            attempts,
            result,
        };
        user.tell(pool, Event::Tick);
        user
    }

    fn tell(&mut self, pool: &mut Pool, event: Event) {
        self.session.handle(pool.now_ms, &mut pool.gateways[self.gateway], event);
        while let Some(action) = self.session.poll() {
            assert!(self.result.is_none(), "{action:?} came after the end");
            let rows = self.prompt_rows + self.tokens.len() as u32;
            match action {
                Action::Open(it) => {
                    assert_eq!(self.tokens.len(), self.released, "held tokens are replayed");
                    self.attempts.insert(
                        it.request,
                        Attempt {
                            route: it.route,
                            exact: it.exact,
                            sent_rows: it.reused,
                            ..Attempt::default()
                        },
                    );
                }
                Action::Send(request, step) => {
                    let attempt = self.attempts.get_mut(&request).unwrap();
                    assert!(
                        !attempt.is_closed && step.start == attempt.sent_rows && step.end <= rows
                    );
                    assert!((1..=STEP_ROWS_MAX).contains(&(step.end - step.start)));
                    attempt.sent_rows = step.end;
                    attempt.out.push_back(step.end);
                }
                Action::Pick(request) => {
                    assert_eq!(self.attempts[&request].back_rows, rows);
                    self.tokens.push(request);
                    let is_last = self.tokens.len() == self.tokens_wanted;
                    self.session.handle(
                        pool.now_ms,
                        &mut pool.gateways[self.gateway],
                        Event::Picked { is_last },
                    );
                }
                Action::Release(request, count) => {
                    let new = &self.tokens[self.released..count as usize];
                    assert!(!new.is_empty() && new.iter().all(|source| *source == request));
                    self.released = count as usize;
                    assert!(
                        self.released < self.tokens_wanted
                            || self.attempts[&request].serial.is_some()
                    );
                }
                Action::Rewind(count) => {
                    assert_eq!(count as usize, self.released);
                    self.tokens.truncate(self.released);
                }
                Action::Close(request) => self.attempts.get_mut(&request).unwrap().is_closed = true,
                Action::Ended(request, serial) => {
                    assert!(
                        self.attempts.get_mut(&request).unwrap().serial.replace(serial).is_none()
                    );
                }
                Action::Done(result) => {
                    assert!(self.attempts.values().all(|attempt| attempt.is_closed));
                    let is_drawn = |source| self.attempts[source].serial.is_some();
                    assert!(self.tokens[..self.released].iter().all(is_drawn));
                    assert_eq!(result.is_ok(), self.released == self.tokens_wanted);
                    self.result = Some(result);
                }
                Action::Ping(..) | Action::Trace(..) => {}
            }
        }
    }

    fn open(&self) -> impl Iterator<Item = RequestId> {
        self.attempts.iter().filter(|(_, it)| !it.is_closed).map(|(request, _)| *request)
    }

    fn current(&self) -> RequestId {
        self.open().next().expect("an attempt is open")
    }

    fn bring_back(&mut self, pool: &mut Pool, request: RequestId) {
        let attempt = self.attempts.get_mut(&request).unwrap();
        attempt.back_rows = attempt.out.pop_front().expect("a step is out");
        self.tell(pool, Event::Returned(request));
    }

    fn steps(&mut self, pool: &mut Pool, count: usize) {
        (0..count).for_each(|_| self.bring_back(pool, self.current()));
    }
}

/// One pipeline, whose volunteers have room for any number of sessions.
fn roomy_pool() -> Pool {
    let mut pool = Pool::new(1, 1, 1);
    (1..=8).for_each(|stage| pool.gateways[0].handle_sessions_max(seat(stage, 0), Some(1_000)));
    pool
}

#[test]
fn a_lost_volunteer_costs_one_replay_and_no_token() {
    let mut pool = Pool::new(2, 1, 1);
    let mut user = User::new(&mut pool, 300, 20);
    assert_eq!(user.attempts[&user.current()].out, [128, 256, 300]);
    user.steps(&mut pool, 3 + 9);
    let (first, lost) = (user.current(), user.attempts[&user.current()].route[4]);
    pool.gateways[0].handle_reachable(lost, false);
    user.tell(&mut pool, Event::Stranded(first));
    let second = user.open().find(|request| *request != first).unwrap();
    assert!(!user.attempts[&second].route.contains(&lost));
    assert_eq!((user.released, &user.attempts[&second].out), (10, &[128, 256, 310].into()));
    (0..3 + 9).for_each(|_| user.bring_back(&mut pool, second));
    assert_eq!((user.result, user.attempts.len()), (Some(Ok(())), 2));
}

/// The only volunteer of its stage fails ten attempts for each token, to bury its hits in hops.
#[test]
fn a_request_cannot_be_made_to_begin_hops_without_end() {
    let mut pool = roomy_pool();
    let mut user = User::new(&mut pool, 4, 100);
    while user.result.is_none() {
        if user.attempts.len().is_multiple_of(11) {
            user.steps(&mut pool, 1);
        }
        user.tell(&mut pool, Event::Failed(user.current(), None));
    }
    assert_eq!((user.result, user.attempts.len()), (Some(Err(SessionError::Failed)), 32));
}

#[test]
fn hanging_up_does_not_shorten_a_quarantine() {
    let mut pool = roomy_pool();
    pool.amend(seat(3, 0), |it| it.orders.quarantined = true);
    pool.sync_all();
    let mut causes = Vec::new();
    for _ in 0..20 {
        let mut user = User::new(&mut pool, 4, 9);
        user.steps(&mut pool, 1);
        user.tell(&mut pool, Event::Failed(user.current(), None));
        user.tell(&mut pool, Event::Cancelled);
        causes.extend(pool.clear_audits(0).iter().map(|order| order.cause));
        pool.sync_all();
    }
    assert!(
        causes.contains(&Cause::Unfinished) && !causes.contains(&Cause::Quarantine),
        "{causes:?}"
    );
}

#[test]
fn cancelled_sessions_are_drawn_as_often_as_whole_ones_and_broken_ones_always() {
    for ending in 0..3 {
        let (mut pool, mut drawn) = (Pool::new(2, 1, ending), 0);
        for _ in 0..3_000 {
            let mut user = User::new(&mut pool, 4, 3);
            user.steps(&mut pool, 2);
            match ending {
                0 => user.steps(&mut pool, 1),
                1 => user.tell(&mut pool, Event::Failed(user.current(), None)),
                _ => {}
            }
            user.tell(&mut pool, Event::Cancelled);
            drawn += pool.clear_audits(0).len();
            pool.sync_all();
        }
        let share = drawn as f64 / 3_000.0 / hearthmesh_judge::coverage(&Default::default(), 0);
        let holds = if ending == 1 { drawn == 3_000 } else { (0.85..1.15).contains(&share) };
        assert!(holds, "{ending}: {share}");
    }
}

#[test]
fn an_unstreamed_answer_through_quarantine_waits_for_its_audit_and_is_made_again_if_that_fails() {
    let mut pool = roomy_pool();
    pool.amend(seat(3, 0), |it| it.orders.quarantined = true);
    pool.sync_all();
    let mut user = User::of(&mut pool, Payload { rows: 4, ..REAL }, 30);
    for tainted in [true, false] {
        user.steps(&mut pool, 30);
        assert_eq!((user.released, user.result), (0, None));
        let order = pool.gateways[0].poll_audit().unwrap();
        assert_eq!(order.gate, StageSet::only(stage(3)));
        let conclusion = Conclusion { tainted, ..Conclusion::default() };
        user.tell(&mut pool, Event::Audited(order.serial, conclusion));
    }
    assert_eq!((user.result, user.attempts.len()), (Some(Ok(())), 2));
}

#[test]
fn a_stream_in_quarantine_is_never_held_and_its_hop_is_checked_once() {
    let mut pool = roomy_pool();
    pool.amend(seat(3, 0), |it| it.orders.quarantined = true);
    pool.sync_all();
    let mut user = User::new(&mut pool, 4, 200);
    for tokens in 1..=200 {
        assert!(pool.gateways[0].poll_audit().is_none());
        user.steps(&mut pool, 1);
        assert_eq!(user.released, tokens);
    }
    let order = pool.gateways[0].poll_audit().unwrap();
    let mut findings = crate::pool::clean(&order);
    let own = findings.hops.iter_mut().find(|hop| hop.stage == stage(3)).unwrap();
    own.outcome = crate::pool::hit(stage(3));
    assert!(pool.gateways[0].handle_findings(0, &order, Some(findings)).tainted);
}

#[test]
fn a_volunteer_that_is_flagged_in_mid_answer_gives_no_more_tokens() {
    let mut pool = Pool::new(2, 1, 1);
    let mut user = User::new(&mut pool, 4, 30);
    user.steps(&mut pool, 5);
    let cheater = user.attempts[&user.current()].route[2];
    pool.amend(cheater, |it| it.standing = Standing::Flagged);
    pool.sync_all();
    user.steps(&mut pool, 1);
    assert!(user.released == 5 && !user.attempts[&user.current()].route.contains(&cheater));
}

#[test]
fn streams_that_all_end_at_once_wait_their_turn_behind_an_undecided_one() {
    let mut pool = roomy_pool();
    let mut users: Vec<_> = (0..400).map(|_| User::new(&mut pool, 4, 2)).collect();
    users.iter_mut().for_each(|user| user.steps(&mut pool, 1));
    pool.attempt(0, CANARY).unwrap();
    let stalled = pool.gateways[0].poll_audit().unwrap();
    users.iter_mut().for_each(|user| user.steps(&mut pool, 1));
    let mut ended_after_a_while = |pool: &mut Pool| {
        for _ in 0..10 {
            pool.clear_audits(0);
            pool.sync_all();
            users.iter_mut().for_each(|user| user.tell(pool, Event::Tick));
        }
        users.iter().filter(|user| user.result == Some(Ok(()))).count()
    };
    assert_eq!(ended_after_a_while(&mut pool), UNSETTLED_MAX as usize - 1);
    pool.gateways[0].handle_findings(0, &stalled, Some(crate::pool::clean(&stalled)));
    assert_eq!(ended_after_a_while(&mut pool), 400);
}

#[test]
fn a_prolonged_stream_holds_nobody_up_and_is_looked_at_when_it_ends() {
    let mut pool = roomy_pool();
    let mut user = User::new(&mut pool, 4, 2);
    user.steps(&mut pool, 1);
    (0..3_000).for_each(|_| drop(pool.smooth_attempt(REAL)));
    assert!(pool.gateways[0].finished_below() > 2_900);
    pool.amend(seat(3, 0), |it| it.orders.quarantined = true);
    pool.sync_all();
    user.steps(&mut pool, 1);
    let order = pool.gateways[0].poll_audit().unwrap();
    assert!(order.scope.due && order.scope.hops.contains(stage(3)));
}

#[test]
fn new_sessions_leave_room_for_those_that_lose_a_volunteer() {
    let mut pool = Pool::new(1, 1, 1);
    pool.gateways[0].handle_sessions_max(seat(5, 0), Some(8));
    let mut users: Vec<_> = (0..7).map(|_| User::new(&mut pool, 4, 9)).collect();
    assert!(users[6].attempts.is_empty() && users[6].session.wants_room());
    let first = users[0].current();
    users[0].tell(&mut pool, Event::Stranded(first));
    assert_eq!(users[0].open().count(), 2);
}

/// Opens streams for as long as they fill under four fifths of the room, as one user may. Attempts that
/// meet a `refuser` fail there.
fn fill_share(pool: &mut Pool, refusers: &[VolunteerId]) -> Vec<User> {
    let mut users = Vec::new();
    while users.len() < pool.gateways[0].volunteers().sessions_max() * 4 / 5 {
        let mut user = User::new(pool, 4, 1_000);
        while let Some(request) = { user.open().next() } {
            match user.attempts[&request].route.iter().position(|id| refusers.contains(id)) {
                Some(at) => user.tell(pool, Event::Failed(request, Some(stage(at as u8 + 1)))),
                None => {
                    user.steps(pool, 1);
                    break;
                }
            }
        }
        users.push(user);
    }
    users
}

#[test]
fn caches_that_are_only_claimed_do_not_let_one_user_fill_the_real_ones() {
    for (liars, claim, served_before) in [(1, 1_024, 0), (1, 16, 0), (4, 1_024, 0), (2, 1_024, 50)]
    {
        let mut pool = Pool::new(3 + liars, 1, 1);
        let all = (0..8 * (3 + liars)).map(VolunteerId);
        let refusers = Vec::from_iter(all.clone().skip(8 * 3));
        all.for_each(|id| pool.gateways[0].handle_sessions_max(id, Some(16)));
        refusers.iter().for_each(|id| pool.gateways[0].handle_sessions_max(*id, Some(claim)));
        for _ in 0..served_before {
            User::new(&mut pool, 4, 1).steps(&mut pool, 1);
            pool.clear_audits(0);
            pool.sync_all();
        }
        let (streams, honest) = (fill_share(&mut pool, &refusers).len(), 3 * 12);
        // Those that fail only as a route's later stages are not found out, and count as usual ones.
        let believed = honest + liars as usize * if served_before > 0 { 12 } else { 1 };
        assert!(streams <= believed * 4 / 5, "{streams} streams, with {liars} that claim {claim}");
    }
}

#[test]
fn large_caches_count_once_they_are_borne_out_whatever_the_others_claim() {
    let mut pool = Pool::new(3, 1, 1);
    for id in 0..24 {
        pool.gateways[0].handle_sessions_max(VolunteerId(id), Some(if id < 8 { 200 } else { 2 }));
    }
    let unseen = pool.gateways[0].volunteers().sessions_max();
    assert!(unseen <= 3 * 2, "room for {unseen}, though the usual claim is 2");
    assert_eq!(fill_share(&mut pool, &[]).len(), (150 + 2 + 2) * 4 / 5);
}

/// [`User`] checks the invariants. This adds that every session ends, and leaves nothing behind.
#[test]
fn no_schedule_loses_a_token_or_leaves_an_attempt_open() {
    let mut results = BTreeMap::new();
    for seed in 0..1_500 {
        let (mut rng, mut pool) = (StdRng::seed_from_u64(seed), Pool::new(3, 1, seed as u8));
        let (prompt_rows, tokens) = (rng.random_range(1..1_500), rng.random_range(1..40));
        let payload = Payload { rows: prompt_rows, streams: seed % 2 == 0, ..REAL };
        let mut user = User::of(&mut pool, payload, tokens);
        let faults = rng.random_range(1..400);
        for turn in 0.. {
            assert!(turn < 100_000, "seed {seed} never ends");
            let request = user.open().choose(&mut rng);
            match (rng.random_ratio(faults, 1_000).then(|| rng.random_range(0..40)), request) {
                _ if user.result.is_some() => break,
                (Some(0), _) if rng.random() => user.tell(&mut pool, Event::Cancelled),
                (Some(1..6), Some(request)) => user.tell(&mut pool, Event::Failed(request, None)),
                (Some(6..12), Some(request)) => user.tell(&mut pool, Event::Stranded(request)),
                (Some(12..14), Some(request)) => user.tell(&mut pool, Event::NotFinite(request, 3)),
                (Some(14..20), _) => {
                    let id = seat(rng.random_range(1..=8), rng.random_range(0..3));
                    pool.amend(id, |it| it.orders.quarantined = !it.orders.quarantined);
                    pool.amend(id, |it| it.orders.exact = it.orders.quarantined && turn % 2 == 0);
                }
                (None, Some(request)) => user.bring_back(&mut pool, request),
                _ => {
                    let alarm_ms = user.session.next_alarm_ms().filter(|_| request.is_some());
                    pool.now_ms = pool.now_ms.max(alarm_ms.unwrap_or_default());
                    pool.sync_all();
                    user.tell(&mut pool, Event::Tick);
                }
            }
            for order in pool.clear_audits(0).into_iter().filter(|order| !order.gate.is_empty()) {
                let conclusion =
                    Conclusion { tainted: rng.random_ratio(1, 3), ..Conclusion::default() };
                user.tell(&mut pool, Event::Audited(order.serial, conclusion));
            }
            pool.sync_all();
        }
        pool.clear_audits(0);
        (0..4).for_each(|_| pool.sync_all());
        assert!(
            !pool.roster.members.keys().any(|id| pool.gateways[0].is_needed(*id)),
            "seed {seed}"
        );
        *results.entry(format!("{:?}", user.result.unwrap())).or_insert(0) += 1;
    }
    assert!(results.len() >= 3 && results["Ok(())"] > 500, "{results:?}");
}

#[test]
fn an_open_session_moves_to_exact_when_a_term_begins_but_not_for_a_coarse_hit() {
    let mut pool = roomy_pool();
    let mut user = User::new(&mut pool, 4, 30);
    let first = user.current();
    pool.amend(seat(3, 0), |it| (it.orders.quarantined, it.orders.look_backs) = (true, 1));
    pool.sync_all();
    user.steps(&mut pool, 3);
    assert_eq!((user.current(), user.attempts[&first].exact), (first, StageSet::NONE));
    pool.amend(seat(3, 0), |it| it.orders.exact = true);
    pool.sync_all();
    user.steps(&mut pool, 2);
    assert_eq!(user.attempts[&user.current()].exact, StageSet::only(stage(3)));
    assert!(user.attempts.len() == 2 && user.attempts[&first].serial.is_some());
}

/// Two pipelines. The third stage of the first has room for one session, and that of the second for
/// four, of which one is kept for retries. Gives as many streams as find a route, the small one's first.
fn busy_stage() -> (Pool, Vec<User>) {
    let mut pool = Pool::new(2, 1, 1);
    (0..16).for_each(|id| pool.gateways[0].handle_sessions_max(VolunteerId(id), Some(1_000)));
    pool.gateways[0].handle_sessions_max(seat(3, 0), Some(1));
    pool.gateways[0].handle_sessions_max(seat(3, 1), Some(4));
    let mut users = Vec::from_iter((0..4).map(|_| User::new(&mut pool, 4, 30)));
    users.iter_mut().for_each(|user| user.steps(&mut pool, 2));
    users.sort_by_key(User::third);
    (pool, users)
}

impl User {
    fn third(&self) -> VolunteerId {
        self.attempts[&self.current()].route[2]
    }
}

fn send_away(pool: &mut Pool, id: VolunteerId) {
    pool.amend(id, |it| it.standing = Standing::Away);
    pool.sync_all();
}

#[test]
fn a_leavers_session_may_take_the_room_that_is_kept_for_retries() {
    let (mut pool, mut users) = busy_stage();
    send_away(&mut pool, seat(3, 0));
    users[0].steps(&mut pool, 1);
    assert_eq!(users[0].third(), seat(3, 1));
    users[0].steps(&mut pool, 27);
    assert_eq!(users[0].result, Some(Ok(())));
}

#[test]
fn a_leaver_keeps_its_sessions_until_another_has_room_or_they_end() {
    let (mut pool, mut users) = busy_stage();
    send_away(&mut pool, seat(3, 1));
    users[1..].iter_mut().for_each(|user| user.steps(&mut pool, 5));
    users[0].steps(&mut pool, 28);
    users[1].steps(&mut pool, 1);
    assert_eq!(users[1].third(), seat(3, 0));
    send_away(&mut pool, seat(3, 0));
    users[1].steps(&mut pool, 22);
    users[2..].iter_mut().for_each(|user| user.steps(&mut pool, 23));
    assert!(users.iter().all(|user| user.result == Some(Ok(()))));
}

#[test]
fn a_leaver_that_comes_under_doubt_keeps_no_session() {
    let doubts: [fn(&mut hearthmesh_protocol::Member); 4] = [
        |it| it.standing = Standing::Flagged,
        |it| it.standing = Standing::Revoked,
        |it| it.orders.exact = true,
        |it| it.orders.look_backs += 1,
    ];
    for doubt in doubts {
        let mut pool = roomy_pool();
        let mut user = User::new(&mut pool, 4, 30);
        send_away(&mut pool, seat(3, 0));
        user.steps(&mut pool, 5);
        pool.amend(seat(3, 0), doubt);
        pool.sync_all();
        pool.amend(seat(3, 0), |it| it.orders.hits += 1);
        pool.sync_all();
        user.steps(&mut pool, 1);
        assert_eq!(user.open().count(), 0);
    }
}

#[test]
fn a_slow_stream_is_not_taken_from_the_last_leaver_for_want_of_speed() {
    let mut pool = quick_pool(2);
    let mut user = User::new(&mut pool, 8, 30);
    user.step_in(&mut pool, 20);
    (0..2).for_each(|pipeline| send_away(&mut pool, seat(3, pipeline)));
    (0..29).for_each(|_| user.step_in(&mut pool, 900));
    assert_eq!(user.result, Some(Ok(())));
}

#[test]
fn a_slow_leaver_loses_a_stream_only_once_another_has_room() {
    let mut pool = quick_pool(2);
    (0..2).for_each(|pipeline| pool.gateways[0].handle_sessions_max(seat(3, pipeline), Some(1)));
    let (mut user, mut other) = (User::new(&mut pool, 8, 60), User::new(&mut pool, 8, 1));
    user.step_in(&mut pool, 20);
    send_away(&mut pool, user.third());
    (0..40).for_each(|_| user.step_in(&mut pool, 900));
    assert_eq!((user.released, user.attempts.len()), (41, 1));
    let relief = other.third();
    other.steps(&mut pool, 1);
    // It does not take a token for that.
    pool.now_ms += 900;
    user.tell(&mut pool, Event::Tick);
    assert_eq!((user.open().count(), user.third()), (1, relief));
    user.steps(&mut pool, 19);
    assert_eq!(user.result, Some(Ok(())));
}

#[test]
fn a_move_to_exact_on_a_busy_stage_breaks_no_stream() {
    for is_other_full in [false, true] {
        let (mut pool, mut users) = busy_stage();
        pool.gateways[0].handle_sessions_max(seat(3, 1), Some(4 - u32::from(is_other_full)));
        pool.gateways[0].handle_exact_speed(seat(3, 0), 0.1);
        pool.amend(seat(3, 0), |it| (it.orders.quarantined, it.orders.exact) = (true, true));
        pool.sync_all();
        let user = &mut users[0];
        user.steps(&mut pool, 1);
        if is_other_full {
            pool.now_ms += 3_000;
            pool.sync_all();
            user.tell(&mut pool, Event::Tick);
            assert_eq!(user.attempts[&user.current()].exact, StageSet::only(stage(3)));
        }
        user.steps(&mut pool, 27);
        assert_eq!(user.result, Some(Ok(())));
    }
}

/// There its hashes convict it, whatever it withholds, so no stream has to wait.
#[test]
fn a_withholding_pair_that_cannot_be_kept_apart_serves_a_stream_only_in_exact() {
    let (mut pool, pair) = (roomy_pool(), StageSet::at(2..4));
    let mut user = User::new(&mut pool, 4, 9);
    user.steps(&mut pool, 2);
    for id in [seat(3, 0), seat(4, 0)] {
        pool.amend(id, |it| (it.orders.quarantined, it.orders.withheld) = (true, true));
    }
    pool.sync_all();
    user.steps(&mut pool, 2);
    assert_eq!((user.attempts[&user.current()].exact, user.released), (pair, 4));
    user.steps(&mut pool, 5);
    assert_eq!(user.result, Some(Ok(())));
    let audits = Vec::from_iter(std::iter::from_fn(|| pool.gateways[0].poll_audit()));
    assert!(audits.len() == 2 && audits.iter().all(|it| pair.without(it.scope.hops).is_empty()));
}

#[test]
fn a_token_that_its_volunteers_need_no_longer_hold_is_made_again_but_only_once() {
    let mut pool = roomy_pool();
    let mut user = User::new(&mut pool, 4, 1);
    for released in [0, 1] {
        (0..hearthmesh_protocol::HOPS_KEPT).for_each(|_| drop(pool.smooth_attempt(REAL)));
        user.steps(&mut pool, 1);
        assert_eq!((user.released, user.attempts.len()), (released, 2));
    }
}

#[test]
fn a_request_takes_a_separated_pair_only_once_it_has_waited_three_seconds_for_any_other_route() {
    let mut pool = Pool::new(2, 1, 1);
    pool.roster.apply(hearthmesh_protocol::Change::Separate(seat(3, 0), seat(4, 0)));
    pool.sync_all();
    for full in [seat(3, 1), seat(4, 1)] {
        pool.gateways[0].handle_sessions_max(full, Some(1));
    }
    let mut users = std::iter::repeat_with(|| User::new(&mut pool, 4, 9));
    let mut user = users.find(|user| user.attempts.is_empty()).unwrap();
    for (now_ms, attempts) in [(2_900, 0), (3_000, 1)] {
        pool.now_ms = now_ms;
        pool.sync_all();
        user.tell(&mut pool, Event::Tick);
        assert_eq!(user.attempts.len(), attempts);
    }
}

#[test]
fn a_probation_that_is_spent_on_long_streams_starves_nobody() {
    let (mut pool, victim) = (Pool::new(2, 1, 21), seat(3, 0));
    (0..2).for_each(|_| pool.gateways[0].handle_desertion(0, victim));
    pool.now_ms += 3_000;
    pool.sync_all();
    let is_served = |_: &u32| {
        let mut user = User::new(&mut pool, 4, 1_000);
        user.steps(&mut pool, 2);
        user.attempts[&user.current()].route.contains(&victim)
    };
    let served = (0..60).filter(is_served).count();
    assert!(served >= 20, "{served} of a due of 30");
}

/// As in `scenarios/streams-at-peak.toml`, but first tokens take 1 s. No stream ends meanwhile.
#[test]
fn beside_long_streams_a_volunteer_has_its_share_again_soon_after_a_crash() {
    let (mut pool, victim) = (Pool::new(5, 1, 22), seat(6, 0));
    (0..40).for_each(|id| pool.gateways[0].handle_sessions_max(VolunteerId(id), Some(1_000)));
    (0..2).for_each(|_| pool.gateways[0].handle_desertion(0, victim));
    pool.now_ms += 8_000;
    let (mut starting, mut served) = (VecDeque::new(), 0);
    for turn in 0..300 {
        pool.now_ms += 80;
        pool.sync_all();
        let user = User::new(&mut pool, 4, 1_000);
        served += u32::from(turn >= 50 && user.attempts[&user.current()].route.contains(&victim));
        starting.push_back(user);
        if starting.len() > 12 {
            starting.pop_front().unwrap().steps(&mut pool, 1);
        }
    }
    assert!(served >= 40, "{served} of a due of 50");
}

#[test]
fn an_attempt_that_was_replaced_waits_for_room_however_long_settlement_is_held_up() {
    let mut pool = roomy_pool();
    let mut user = User::new(&mut pool, 10, 20);
    user.steps(&mut pool, 5);
    let first = user.current();
    user.tell(&mut pool, Event::Stranded(first));
    let second = user.open().find(|request| *request != first).unwrap();
    let others: Vec<_> = (0..UNSETTLED_MAX)
        .map(|_| pool.gateways[0].start(0, &mut { CANARY }, &[]).unwrap())
        .collect();
    others.iter().for_each(|it| _ = pool.gateways[0].end(0, it, Ending::Complete).unwrap());
    let wait = |pool: &mut Pool, user: &mut User| {
        pool.now_ms += 500;
        pool.sync_all();
        user.bring_back(pool, second);
    };
    (0..12).for_each(|_| wait(&mut pool, &mut user));
    assert_eq!((user.released, user.attempts[&first].serial), (17, None));

    pool.clear_audits(0);
    (0..2).for_each(|_| wait(&mut pool, &mut user));
    let serial = user.attempts[&first].serial.expect("it has room by now");
    assert!(pool.gateways[0].is_audited(pool.now_ms, serial));
}

impl User {
    /// Lets `ms` pass for the step that is out, with a tick at each alarm. It then comes back, if it can.
    fn step_in(&mut self, pool: &mut Pool, ms: u64) {
        let (request, back_ms) = (self.current(), pool.now_ms + ms);
        while let Some(alarm_ms) = self.session.next_alarm_ms().filter(|it| *it < back_ms) {
            pool.now_ms = pool.now_ms.max(alarm_ms);
            pool.sync_all();
            self.tell(pool, Event::Tick);
            if self.attempts[&request].is_closed {
                return;
            }
        }
        pool.now_ms = back_ms;
        pool.sync_all();
        self.bring_back(pool, request);
    }
}

/// A pool that is used to steps of 20 ms.
fn quick_pool(pipelines: u32) -> Pool {
    let mut pool = Pool::new(pipelines, 1, 1);
    for _ in 0..10 {
        let mut user = User::new(&mut pool, 8, 20);
        (0..20).for_each(|_| user.step_in(&mut pool, 20));
        pool.clear_audits(0);
    }
    pool
}

#[test]
fn a_session_leaves_a_route_that_drips_though_no_step_is_late() {
    let patterns: [&[u64]; 4] = [&[2_700], &[900], &[2_700, 20], &[2_900, 2_900, 20, 20, 20]];
    for (pattern, streams) in patterns.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut pool = quick_pool(4);
        let mut user = User::of(&mut pool, Payload { rows: 8, streams, ..REAL }, 200);
        let (dripper, began_ms) = (user.attempts[&user.current()].route[1], pool.now_ms);
        for ms in pattern.iter().cycle() {
            let Some(request) = user.open().next() else { break };
            let drips = user.attempts[&request].route.contains(&dripper);
            user.step_in(&mut pool, if drips { *ms } else { 20 });
        }
        let took_ms = pool.now_ms - began_ms;
        assert!(user.result == Some(Ok(())) && took_ms < 20_000, "{pattern:?}: {took_ms} ms");
    }
}

#[test]
fn a_request_that_gets_no_step_back_is_refused_within_30_s_however_long_it_waited_to_begin() {
    for (waited_s, first_ms) in [(0, None), (12, None), (25, None), (25, Some(3_500))] {
        let mut pool = quick_pool(1);
        let (mut user, began_ms) = (User::new(&mut pool, 8, 3), pool.now_ms);
        user.session.handle_wait(std::time::Duration::from_secs(waited_s));
        if let Some(first_ms) = first_ms {
            // From then on each step has all of its time.
            [first_ms, 2_900, 2_900].into_iter().for_each(|ms| user.step_in(&mut pool, ms));
            assert_eq!(user.result, Some(Ok(())));
            continue;
        }
        while user.result.is_none() {
            pool.now_ms = user.session.next_alarm_ms().unwrap();
            pool.sync_all();
            user.tell(&mut pool, Event::Tick);
        }
        let took_ms = 1_000 * waited_s + pool.now_ms - began_ms;
        assert!((24_000..30_000).contains(&took_ms), "{waited_s} s: {took_ms} ms");
        assert!(waited_s == 0 || user.result == Some(Err(SessionError::Overloaded)));
    }
}

#[test]
fn a_claim_to_be_slow_in_exact_is_no_licence_to_drip() {
    let (mut pool, dripper) = (quick_pool(4), seat(2, 0));
    pool.amend(dripper, |it| (it.orders.exact, it.orders.quarantined) = (true, true));
    pool.sync_all();
    pool.gateways[0].handle_exact_speed(dripper, 0.01);
    let mut met = 0;
    for _ in 0..12 {
        let mut user = User::of(&mut pool, Payload { rows: 8, streams: false, ..REAL }, 200);
        let began_ms = pool.now_ms;
        for _ in 0..1_000 {
            let Some(request) = user.open().next() else { break };
            let drips = user.attempts[&request].route.contains(&dripper);
            met += usize::from(drips);
            user.step_in(&mut pool, if drips { 2_700 } else { 20 });
        }
        let took_ms = pool.now_ms - began_ms;
        assert!(took_ms < 20_000, "{took_ms} ms");
        pool.clear_audits(0);
    }
    assert!(met > 0);
}

#[test]
fn a_pool_that_has_slowed_down_and_does_not_say_so_is_soon_probed_only_seldom() {
    let mut pool = Pool::new(3, 1, 1);
    let mut attempts_for = |requests, halves_s| {
        let one = |_| {
            let mut user = User::new(&mut pool, 4, 1);
            let first = user.current();
            for _ in 0..halves_s {
                pool.now_ms += 500;
                pool.sync_all();
                user.tell(&mut pool, Event::Tick);
            }
            user.bring_back(&mut pool, first);
            assert_eq!(user.result, Some(Ok(())));
            pool.clear_audits(0);
            pool.sync_all();
            user.attempts.len()
        };
        (0..requests).map(one).sum::<usize>()
    };
    assert_eq!(attempts_for(50, 0), 50);
    assert!(attempts_for(300, 12) <= 300 + 256 + 20);
    assert!((401..=426).contains(&attempts_for(400, 12)));
}

#[test]
fn a_pool_that_is_slow_on_every_route_costs_a_session_few_replays() {
    for (pipelines, attempts_max) in [(1, 1), (4, 5)] {
        let mut pool = quick_pool(pipelines);
        let mut user = User::new(&mut pool, 8, 500);
        while user.result.is_none() {
            user.step_in(&mut pool, 2_000);
        }
        assert_eq!(user.result, Some(Ok(())));
        assert!(user.attempts.len() <= attempts_max, "{}", user.attempts.len());
    }
}

#[test]
fn a_step_that_was_past_a_lost_volunteer_is_the_last_on_its_route() {
    for is_back in [false, true] {
        let mut pool = Pool::new(2, 1, 1);
        let mut user = User::new(&mut pool, 4, 20);
        user.steps(&mut pool, 5);
        let (first, lost) = (user.current(), user.attempts[&user.current()].route[1]);
        pool.gateways[0].handle_reachable(lost, false);
        user.tell(&mut pool, Event::Stranded(first));
        pool.gateways[0].handle_reachable(lost, is_back);
        user.bring_back(&mut pool, first);
        assert_eq!((user.released, user.open().count()), (6, 1));
        assert_eq!(user.current() == first, is_back);
    }
}

/// The stages behind one that holds a step back count from the step before.
#[test]
fn a_step_that_has_not_come_back_has_kept_no_hop_on_any_disk() {
    for (comes_back, others) in [(false, 300), (true, 300), (true, 200)] {
        let mut pool = roomy_pool();
        let mut user = User::new(&mut pool, 4, 9);
        let first = user.current();
        (0..others).for_each(|_| drop(pool.smooth_attempt(REAL)));
        user.steps(&mut pool, 1);
        (0..others).for_each(|_| drop(pool.smooth_attempt(REAL)));
        user.steps(&mut pool, comes_back.into());
        user.tell(&mut pool, Event::Cancelled);
        let serial = user.attempts[&first].serial.unwrap();
        assert_eq!(pool.gateways[0].is_audited(pool.now_ms, serial), others == 200);
    }
}

#[test]
#[should_panic(expected = "no answer")]
fn known_issue_a_whole_stage_that_hides_from_the_auditors_with_the_next_stops_the_pool() {
    let mut pool = roomy_pool();
    for id in [seat(3, 0), seat(4, 0)] {
        pool.amend(id, |it| (it.orders.quarantined, it.orders.withheld) = (true, true));
    }
    pool.sync_all();
    let mut user = User::new(&mut pool, 4, 1);
    while user.result.is_none() {
        user.steps(&mut pool, 1);
        let serial = pool.gateways[0].poll_audit().unwrap().serial;
        let conclusion = Conclusion { tainted: true, ..Conclusion::default() };
        user.tell(&mut pool, Event::Audited(serial, conclusion));
    }
    assert!(user.result == Some(Ok(())), "no answer");
}

/// Else a cheater could have its bad hops drawn a whole case apart, and end their requests together.
#[test]
fn an_attempt_whose_request_goes_on_without_it_is_always_audited() {
    let audited = |event: fn(RequestId) -> Event| {
        let is_audited = |seed: &u8| {
            let mut pool = Pool::new(2, 1, *seed);
            let mut user = User::new(&mut pool, 10, 20);
            user.steps(&mut pool, 3);
            user.tell(&mut pool, event(user.current()));
            pool.gateways[0].poll_audit().is_some_and(|it| it.scope.hops == StageSet::first(8))
        };
        (0..100).filter(is_audited).count()
    };
    assert_eq!(audited(|request| Event::Failed(request, None)), 100);
    assert!(audited(|_| Event::Cancelled) < 40);
}
