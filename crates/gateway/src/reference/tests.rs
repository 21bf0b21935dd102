use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::FutureExt;
use hearthmesh_audit::Calibrated;
use hearthmesh_model::Model;
use hearthmesh_protocol::displaced::{NEVER_DUE, StepInput};
use tokio::time::timeout;

use super::*;
use crate::floor::Floor;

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
    let speed = Speed { row: 1e-4, lone_row: 1e-3, attention: 0.0 }.into();
    let (model, gateways) = (Model::tiny(2), Mutex::new(1));
    let echo = Arc::new(Echo { model, is_dead, is_full, step_time, trip, speed, gateways, steps });
    let mut reference =
        Reference::new(echo.clone(), echo.model.language().unwrap(), context, share);
    // It was timed on the real clock.
    Arc::get_mut(&mut reference).unwrap().head_s = 1e-5;
    reference.call_roll(0).now_or_never().unwrap();
    (reference, echo)
}

/// Has all caches give way, and a roll call tell of it.
pub async fn overflow(reference: &Reference, echo: &Echo) {
    echo.is_full.store(true, Relaxed);
    reference.call_roll(0).await;
}

pub fn seat(reference: &Arc<Reference>, user: u64, rows: usize) -> Seat {
    Seat::new(reference, reference.floors.enter(user, 0..rows.min(9)).schedule(), rows, None)
}

#[tokio::test(start_paused = true)]
async fn a_user_whose_every_answer_is_displaced_is_refused_while_others_are_let_in() {
    for rows in [1, 1 << 30] {
        let ((reference, _), mut seats) = (open(rows, 1.0), vec![]);
        while reference.has_room(1) {
            seats.push(seat(&reference, 1, rows));
        }
        assert!((2..=ANSWERS_MAX / 2 + 1).contains(&seats.len()), "{}", seats.len());
        assert!(reference.has_room(2));
        seats.clear();
        assert!(reference.has_room(1));
        assert!(reference.seats.lock().is_empty() && reference.wanted.lock().numbers.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn users_who_fill_the_room_together_shut_nobody_else_out() {
    let (context, mut seats) = (1 << 30, vec![]);
    let (reference, _) = open(context, 1.0);
    for user in 1..100 {
        for rows in [context / 100, context - 1].into_iter().cycle() {
            if !reference.has_room(user) {
                break;
            }
            seats.push(seat(&reference, user, rows));
        }
        assert!(reference.has_room(0), "after {user} users");
        let mut own = seat(&reference, 0, context / 4);
        assert!(reference.has_room(0), "after {user} users");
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
        let schedule = reference.floors.enter(1, 150..200).schedule();
        let mut later = Seat::new(&reference, schedule, 400, Some(Earlier::Turn(earlier.keep())));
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
async fn neither_the_number_of_displaced_answers_nor_their_time_moves_a_floor_even_for_a_moment() {
    let mut runs = Vec::new();
    for displaced in [0, 1, 40] {
        let ((reference, echo), began) = (open(4096, 0.02), Instant::now());
        *echo.step_time.lock() = Duration::from_millis(300);
        let floors = Vec::from_iter((0..40).map(|user| reference.floors.enter(user, 0..100)));
        let answer = async |floor: &Floor| {
            let mut seat = Seat::new(&reference, floor.schedule(), 310, None);
            seat.begin(&[5; 100], 0, false).await.and(seat.go_on(5).await).unwrap();
        };
        let read = async {
            let mut readings = Vec::new();
            for count in 0..30 {
                floors[0].wait_for_token(100 * count).await;
                readings.push(began.elapsed());
            }
            readings
        };
        let sessions =
            async { tokio::join!(join_all(floors[..displaced].iter().map(answer)), read) };
        tokio::select! {
            biased;
            () = reference.keep() => unreachable!(),
            (_, readings) = sessions => runs.push(readings),
        }
    }
    assert!(runs.iter().all(|it| *it == runs[0]));
}

#[tokio::test(start_paused = true)]
async fn one_users_many_answers_are_due_after_anothers_one() {
    // The coin would hardly have picked so many.
    let (reference, echo) = open(4096, 1e-9);
    let mut seats =
        Vec::from_iter([1; 64].into_iter().chain([2]).map(|user| seat(&reference, user, 48)));
    join_all(seats.iter_mut().map(|seat| seat.begin(&[5; 48], 0, false))).await;
    let steps = echo.steps.lock();
    let before = steps.iter().filter(|it| it.due_in <= steps[64].due_in && it.user == 1).count();
    let work_s = before as f64 * reference.costs().unwrap().in_a_batch(0..48);
    assert!(
        steps.len() == 65 && 2.0 * work_s <= steps[64].due_in.as_secs_f64(),
        "{before} come first"
    );
}

#[tokio::test(start_paused = true)]
async fn the_answers_of_many_users_who_may_have_chosen_them_are_due_after_anothers() {
    let (reference, echo) = open(4096, 0.02);
    (1..40).for_each(|user| reference.floors.enter(user, 0..9).note_choosing());
    let mut seats = Vec::from_iter((0..40).rev().map(|user| seat(&reference, user, 48)));
    join_all(seats.iter_mut().map(|seat| seat.begin(&[5; 48], 0, false))).await;
    let steps = echo.steps.lock();
    assert!(steps.len() == 40 && steps[39].user == 0);
    assert!(steps[..39].iter().all(|it| it.due_in > steps[39].due_in));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_adds_nothing_to_a_floor_and_a_distant_auditor_little_more_than_its_trip() {
    let (reference, echo) = open(4_096, 0.02);
    *echo.trip.lock() = Duration::from_millis(20);
    reference.known.lock()[0].speed = None;
    reference.call_roll(0).await;
    let floors = Vec::from_iter((0..5_000).map(|user| reference.floors.enter(user, 0..10)));
    floors[4_999].wait_for_token(0).await;
    let first = Instant::now();
    floors[4_999].wait_for_token(100).await;
    let (token_s, costs) = (first.elapsed().as_secs_f64() / 100.0, reference.costs().unwrap());
    let needed_s = 0.02 + 2.0 * (costs.lone_row + costs.head);
    assert!((needed_s..needed_s + 0.006).contains(&token_s), "{token_s} s for {needed_s}");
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
    let usual_s = reference.costs().unwrap().tokens(10, 58).at(2.0);
    reference.known.lock()[0].speed = None;
    *echo.trip.lock() = Duration::from_millis(200);
    reference.call_roll(0).await;

    let floor = reference.floors.enter(1, 0..10);
    let mut displaced = Seat::new(&reference, floor.schedule(), 70, None);
    displaced.begin(&[5; 10], 0, false).await.unwrap();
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

/// The steps that its auditor gets in so many `seconds`.
async fn steps_in(seconds: u64, reference: &Arc<Reference>, echo: &Echo) -> usize {
    echo.steps.lock().clear();
    timeout(Duration::from_secs(seconds), reference.keep()).await.unwrap_err();
    echo.steps.lock().len()
}

#[tokio::test(start_paused = true)]
async fn made_up_answers_go_on_only_while_there_are_sessions_and_gateways_share_their_cost() {
    let (reference, echo) = open(4_096, 0.02);
    assert_eq!(steps_in(600, &reference, &echo).await, 9);
    let _floor = reference.floors.enter(1, 0..10);
    assert!(steps_in(600, &reference, &echo).await >= 3 * 600);
    *echo.gateways.lock() = 16;
    let work_s =
        steps_in(600, &reference, &echo).await as f64 * reference.costs().unwrap().lone_row;
    assert!((6.0..=12.0).contains(&(16.0 * work_s)), "{work_s} s");
    assert!(reference.seats.lock().is_empty() && reference.wanted.lock().numbers.is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_auditor_that_is_slow_in_all_its_work_is_given_the_time_for_it_before_any_canary_comes()
{
    let (reference, echo) = open(4_096, 0.02);
    echo.speed.lock().lone_row = 0.005;
    reference.call_roll(0).await;
    *echo.step_time.lock() = Duration::from_millis(60);
    let _floor = reference.floors.enter(1, 0..10);
    steps_in(5, &reference, &echo).await;
    let multiple = reference.floors.terms.load().multiples.common();
    assert!((6.0..8.0).contains(&multiple), "{multiple} times its best");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the canary is later than a real session")]
async fn known_issue_k79_an_auditor_that_suddenly_slows_makes_a_canary_late() {
    let (reference, echo) = open(4_096, 0.02);
    let floor = reference.floors.enter(1, 0..10);
    let mut displaced = Seat::new(&reference, floor.schedule(), 70, None);
    displaced.begin(&[5; 10], 0, false).await.unwrap();
    *echo.step_time.lock() = Duration::from_millis(500);
    let real = floor.wait_for_token(2).map(|()| Instant::now());
    let (real, canary) = tokio::join!(real, displaced.go_on(5).map(|_| Instant::now()));
    assert!(canary <= real, "the canary is later than a real session");
}

#[tokio::test(start_paused = true)]
async fn private_answers_take_no_room_of_canaries_and_are_never_due() {
    let (reference, echo) = open(400, 1.0);
    let mut seats = Vec::from_iter((0..ANSWERS_MAX).map(|_| Seat::private(&reference, 1)));
    assert!(reference.has_room(1) && reference.seats.lock().is_empty());
    *echo.step_time.lock() = Duration::from_secs(20);
    seats[0].begin(&[5; 200], 0, false).await.unwrap();
    seats[0].go_on(7).await.unwrap();
    let steps = echo.steps.lock();
    assert!(steps.len() > 2 && steps.iter().all(|it| it.due_in == NEVER_DUE));
    seats.clear();
    assert!(reference.wanted.lock().numbers.is_empty());
}
