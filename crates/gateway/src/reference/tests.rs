use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::FutureExt;
use hearthmesh_audit::Calibrated;
use hearthmesh_model::Model;
use hearthmesh_protocol::displaced::StepInput;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::pace::Floor;

/// An auditor whose stages change nothing.
pub struct Echo {
    model: Model,
    pub is_dead: AtomicBool,
    is_full: AtomicBool,
    pub step_time: Mutex<Duration>,
    trip: Mutex<Duration>,
    speed: Mutex<Speed>,
    gateways: Mutex<usize>,
    steps: Mutex<Vec<AnswerStep>>,
}

#[async_trait]
impl Stages for Echo {
    fn held(&self) -> Vec<StageSet> {
        vec![if self.is_dead.load(Relaxed) { StageSet::NONE } else { StageSet::first(2) }]
    }

    fn gateways(&self) -> usize {
        *self.gateways.lock()
    }

    async fn step(&self, _: usize, step: AnswerStep, _: Duration) -> Option<Tensor> {
        self.steps.lock().push(step.clone());
        let time = *self.step_time.lock();
        if !time.is_zero() {
            tokio::time::sleep(time).await;
        }
        let StepInput::Tokens(tokens) = step.input else { return None };
        self.model.language().filter(|_| !self.is_dead.load(Relaxed)).map(|it| it.input(&tokens))
    }

    async fn call_roll(&self, _: usize, call: RollCall, _: Duration) -> Option<Roll> {
        let trip = *self.trip.lock();
        if !trip.is_zero() {
            tokio::time::sleep(trip).await;
        }
        let speed = *self.speed.lock();
        let lost = if self.is_full.swap(false, Relaxed) { call.wanted } else { Vec::new() };
        (!self.is_dead.load(Relaxed)).then_some(Roll { lost, speed })
    }
}

/// A reference of the tiny model, on an [`Echo`].
pub fn open(context: usize, share: f64) -> (Arc<Reference>, Arc<Echo>) {
    let (is_dead, is_full, step_time, trip, steps) = Default::default();
    let speed = Speed { row: 1e-4, lone_row: 1e-3, slowness: 1.0, ..Speed::default() }.into();
    let (model, gateways) = (Model::tiny(2), Mutex::new(1));
    let echo = Arc::new(Echo { model, is_dead, is_full, step_time, trip, speed, gateways, steps });
    let reference = Reference::new(echo.clone(), echo.model.language().unwrap(), context, share);
    reference.call_roll(0).now_or_never().unwrap();
    (reference, echo)
}

/// Has all caches give way, and a roll call tell of it.
pub async fn overflow(reference: &Reference, echo: &Echo) {
    echo.is_full.store(true, Relaxed);
    reference.call_roll(0).await;
}

pub fn seat(reference: &Arc<Reference>, user: u64, rows: usize) -> Seat {
    Seat::new(reference, reference.enter(user), rows, None)
}

#[tokio::test(start_paused = true)]
async fn a_user_whose_every_answer_is_displaced_is_refused_while_others_are_let_in() {
    for rows in [1, 1 << 30] {
        let ((reference, _), mut seats) = (open(rows, 1.0), vec![]);
        while reference.admit(1, Duration::ZERO).await.is_ok() {
            seats.push(seat(&reference, 1, rows));
        }
        assert!((2..=ANSWERS_MAX / 2 + 1).contains(&seats.len()), "{}", seats.len());
        assert_eq!(reference.admit(2, Duration::ZERO).now_or_never(), Some(Ok(())));
        let (admitted, ()) =
            tokio::join!(reference.admit(1, Duration::ZERO), async { seats.clear() });
        assert_eq!(admitted, Ok(()));
        assert!(reference.seats.lock().is_empty() && reference.wanted.lock().numbers.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn users_who_fill_the_room_together_shut_nobody_else_out() {
    let (context, mut seats) = (1 << 30, vec![]);
    let (reference, _) = open(context, 1.0);
    for user in 1..100 {
        for rows in [context / 100, context - 1].into_iter().cycle() {
            if reference.admit(user, Duration::ZERO).await.is_err() {
                break;
            }
            seats.push(seat(&reference, user, rows));
        }
        let admitted = || reference.admit(0, Duration::ZERO).now_or_never();
        assert_eq!(admitted(), Some(Ok(())), "after {user} users");
        let mut own = seat(&reference, 0, context / 4);
        assert_eq!(admitted(), Some(Ok(())), "after {user} users");
        assert_eq!(own.begin(&[5], 0, false).await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_turn_sends_only_the_rows_that_its_auditor_is_not_known_to_have() {
    let (reference, echo) = open(400, 1.0);
    for (computed, wanted) in [(150, 150), (190, 150), (149, 149)] {
        let mut earlier = seat(&reference, 1, 400);
        earlier.begin(&vec![5; computed], 0, false).await.unwrap();
        *echo.step_time.lock() = Duration::from_secs(1);
        assert!(earlier.go_on(7).now_or_never().is_none());
        let mut later =
            Seat::new(&reference, reference.enter(1), 400, Some(Earlier::Turn(earlier.keep())));
        let last = echo.steps.lock().drain(..).next_back().unwrap();
        later.begin(&[5; 200], 150, false).await.unwrap();
        let first = echo.steps.lock().remove(0);
        assert_eq!((first.answer, first.position), (last.answer, wanted));
        assert!(first.sequence > last.sequence);
    }
}

#[tokio::test(start_paused = true)]
async fn caches_at_an_auditor_that_has_been_away_are_lost_and_without_one_there_are_no_costs() {
    let (reference, echo) = open(400, 1.0);
    let prefix = reference.compute(1, &[5; 128]).await.unwrap();
    assert!(!prefix.is_lost() && reference.costs().is_some());
    echo.is_dead.store(true, Relaxed);
    reference.call_roll(0).await;
    assert!(reference.costs().is_none());
    echo.is_dead.store(false, Relaxed);
    assert!(prefix.is_lost() && reference.costs().is_some());
}

#[tokio::test(start_paused = true)]
async fn neither_the_number_of_displaced_answers_nor_their_time_moves_a_pace_even_for_a_moment() {
    let mut runs = Vec::new();
    for displaced in [0, 1, 40] {
        let (reference, echo) = open(4096, 0.02);
        *echo.step_time.lock() = Duration::from_millis(300);
        let places = Vec::from_iter((0..40).map(|user| reference.enter(user)));
        let answer = async |places: &Places| {
            let mut seat = Seat::new(&reference, places.clone(), 310, None);
            seat.begin(&[5; 100], 0, false).await.and(seat.go_on(5).await).unwrap();
        };
        let read = async {
            let mut readings = Vec::new();
            for _ in 0..30 {
                tokio::time::sleep(Duration::from_millis(100)).await;
                reference.call_roll(0).await;
                let clocks = [&places[0].prompt, &places[0].tokens];
                readings.extend(clocks.map(|it| (1e6 * (it.now() - it.began)).round()));
            }
            readings
        };
        runs.push(tokio::join!(join_all(places[..displaced].iter().map(answer)), read).1);
    }
    assert!(runs.iter().all(|it| *it == runs[0]));
}

#[tokio::test(start_paused = true)]
async fn one_users_many_answers_are_due_after_anothers_one() {
    let (reference, echo) = open(4096, 1.0);
    let mut seats =
        Vec::from_iter([1; 16].into_iter().chain([2]).map(|user| seat(&reference, user, 48)));
    join_all(seats.iter_mut().map(|seat| seat.begin(&[5; 48], 0, false))).await;
    let steps = echo.steps.lock();
    assert!(steps.len() == 17 && steps[..16].iter().all(|it| it.due_in > 4 * steps[16].due_in));
}

#[tokio::test(start_paused = true)]
async fn in_a_crowd_a_distant_auditor_sets_no_higher_floor_than_its_arithmetic_needs() {
    let (reference, echo) = open(4_096, 0.02);
    *echo.trip.lock() = Duration::from_millis(20);
    reference.known.lock()[0].speed = None;
    reference.call_roll(0).await;
    let _places = Vec::from_iter((0..5_000).map(|user| reference.tokens.enter(user)));
    let costs = reference.costs().unwrap();
    let floor_s = costs.tokens(0, 1) * reference.tokens.slowness();
    // A hundred answers are displaced on average, and the pace allows twice their time.
    let needed_s = 2.0 * 100.0 * costs.lone_row;
    assert!((needed_s..1.6 * needed_s).contains(&floor_s), "{floor_s} s for {needed_s}");
}

#[tokio::test(start_paused = true)]
async fn the_time_to_dial_an_auditor_is_not_taken_for_a_trip() {
    let (reference, echo) = open(4_096, 0.02);
    reference.known.lock()[0].speed = None;
    *echo.trip.lock() = Duration::from_millis(400);
    let dialled = async { *echo.trip.lock() = Duration::from_millis(2) };
    tokio::join!(biased; reference.call_roll(0), dialled);
    let trips = reference.costs().unwrap().trips;
    assert!(trips < 0.004, "a trip is taken to be {trips} s");
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_began_in_a_slow_moment_is_slow_for_that_moment_only() {
    let (reference, echo) = open(4_096, 0.02);
    let usual_s = reference.costs().unwrap().tokens(10, 58) * reference.tokens.slowness();
    reference.known.lock()[0].speed = None;
    *echo.trip.lock() = Duration::from_millis(200);
    reference.call_roll(0).await;

    let places = reference.enter(1);
    let floor = Floor::new(places.clone(), reference.costs().unwrap(), 0..10);
    let mut displaced = Seat::new(&reference, places, 70, None);
    displaced.begin(&[5; 10], 0, false).await.unwrap();
    floor.open();
    floor.wait_for_token(2).await;

    *echo.trip.lock() = Duration::ZERO;
    reference.call_roll(0).await;
    displaced.go_on(5).await.unwrap();
    let (recovered, due_in) = (Instant::now(), echo.steps.lock().pop().unwrap().due_in);
    floor.wait_for_token(3).await;
    assert!(due_in <= recovered.elapsed(), "a canary would wait for its displaced answer");
    floor.wait_for_token(60).await;
    let took_s = recovered.elapsed().as_secs_f64();
    assert!((0.99 * usual_s..1.1 * usual_s).contains(&took_s), "{took_s} s for {usual_s}");
}

#[tokio::test(start_paused = true)]
async fn gateways_that_share_an_auditor_seldom_ask_it_for_too_much_together() {
    let mut rng = StdRng::seed_from_u64(1);
    for (gateways, sessions, users) in [(2, 60, 60), (4, 20, 20), (8, 200, 200), (8, 200, 1)] {
        let (reference, echo) = open(4_096, 0.02);
        *echo.gateways.lock() = gateways;
        reference.call_roll(0).await;
        assert_eq!(reference.prompts.crowding(0), 1.0, "a lone session is slowed");
        // Every gateway has such a burst.
        let _places = Vec::from_iter((1..sessions).map(|it| reference.enter(it as u64 % users)));
        for pace in [&reference.prompts, &reference.tokens] {
            let allowed = PROMPTS_AT_ONCE as f64 * pace.crowding(0);
            let mut toss =
                || 1 + (1..gateways * sessions).filter(|_| rng.random_bool(0.02)).count();
            let too_many = (0..5_000).filter(|_| toss() as f64 > allowed).count();
            assert!(too_many <= 12, "{too_many} times, with {gateways} gateways");
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "too many are late")]
async fn known_issue_k80_gateways_with_one_session_each_ask_their_auditor_for_too_much() {
    let (mut rng, gateways, share) = (StdRng::seed_from_u64(1), 8, 0.2);
    let (reference, echo) = open(4_096, share);
    *echo.gateways.lock() = gateways;
    reference.call_roll(0).await;
    let _place = reference.enter(0);
    let on_time = PROMPTS_AT_ONCE as f64 * reference.prompts.slowness();
    let mut toss = || 1 + (1..gateways).filter(|_| rng.random_bool(share)).count();
    assert!((0..5_000).filter(|_| toss() as f64 > on_time).count() <= 12, "too many are late");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the canary is later than a real session")]
async fn known_issue_k79_an_auditor_that_suddenly_slows_makes_a_canary_late() {
    let (reference, echo) = open(4_096, 0.02);
    let places = reference.enter(1);
    let floor = Floor::new(places.clone(), reference.costs().unwrap(), 0..10);
    let mut displaced = Seat::new(&reference, places, 70, None);
    displaced.begin(&[5; 10], 0, false).await.unwrap();
    floor.open();
    *echo.step_time.lock() = Duration::from_millis(500);
    let real = floor.wait_for_token(2).map(|()| Instant::now());
    let (real, canary) = tokio::join!(real, displaced.go_on(5).map(|_| Instant::now()));
    assert!(canary <= real, "the canary is later than a real session");
}

#[tokio::test(start_paused = true)]
async fn in_a_crowd_an_auditor_that_is_slow_in_all_its_work_is_given_the_time_for_it() {
    let allowance = async |slowness, steady_slowness| {
        let (reference, echo) = open(4_096, 0.02);
        (*echo.trip.lock(), echo.speed.lock().attention) = (Duration::from_millis(20), 2e-6);
        reference.known.lock()[0].speed = None;
        reference.call_roll(0).await;
        let _places = Vec::from_iter((0..5_000).map(|user| reference.tokens.enter(user)));
        for slowness in [slowness, slowness + 0.01] {
            let speed = Speed { slowness, steady_slowness, ..*echo.speed.lock() };
            *echo.speed.lock() = speed;
            reference.call_roll(0).await;
        }
        reference.tokens.slowness() / reference.tokens.crowd()
    };
    let (slow, held_up) = (allowance(6.0, 6.0).await, allowance(6.0, 1.0).await);
    assert!(slow >= 6.0 && held_up < 2.1, "{slow} and {held_up} times its best");
}
