//! The shell. What it decides is tested in `dispatch`.

use futures::FutureExt;
use hearthmesh_dispatch::schedule::{Pulse, Room, User};

use super::*;

/// It has caches for five sessions, of which one user may have four.
struct Small;

impl Pool for Small {
    fn room(&self) -> Room {
        let (pipelines, volunteers, sessions, connections) = (1, 8, 5, 6_144);
        Room { has_sessions: true, pipelines, volunteers, sessions, connections, ..Room::default() }
    }

    fn pulse(&self, _: bool) -> Option<Pulse> {
        None
    }

    fn takes_canary(&self, _: User) -> Result<(), Refusal> {
        Ok(())
    }
}

pub(in crate::api) fn admission() -> Arc<Admission> {
    Admission::new(true, Small)
}

pub(super) fn open(
    admission: &Arc<Admission>,
    user: u64,
    tokens_per_min: u32,
) -> Result<Slot, Problem> {
    admission.open(&Grant { tokens_per_min, ..Grant::unlimited(&user.to_string(), 0) })
}

async fn ask(admission: &Arc<Admission>, user: u64) -> Result<Slot, Problem> {
    let slot = open(admission, user, 0)?;
    let needs = Needs { work: 1, rows: Some(Growth { prompt: 1, most: 300 }), input_bytes: 1 };
    slot.start(&slot.turn(1).await?, &[], (1, needs)).await?;
    Ok(slot)
}

#[tokio::test(start_paused = true)]
async fn a_request_that_waits_begins_as_another_ends_though_the_one_before_it_has_hung_up() {
    let admission = admission();
    let mut running = futures::future::join_all([1; 4].map(|user| ask(&admission, user))).await;
    let [mut first, mut second] = [1; 2].map(|user| Box::pin(ask(&admission, user)));
    assert!((&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_none());
    drop(first);
    assert!((&mut second).now_or_never().is_none());
    running.pop();
    drop((second.now_or_never().unwrap().unwrap(), running));
    let Gauges { waiting, sessions, .. } = admission.gauges();
    assert_eq!((waiting.iter().sum::<usize>(), sessions.0), (0, 0));
    assert!(admission.state.lock().listeners.is_empty());
}

#[tokio::test(start_paused = true)]
async fn refusals_come_by_the_clock_and_name_their_cause() {
    let (admission, began) = (admission(), Instant::now());
    let _running = futures::future::join_all([1, 1, 1, 1, 2].map(|it| ask(&admission, it))).await;
    let (own, other) = tokio::join!(ask(&admission, 1), ask(&admission, 3));
    let refusals = [own, other].map(|it| it.err().unwrap());
    assert_eq!(refusals.each_ref().map(|it| it.status.as_u16()), [429, 503]);
    assert!(refusals.iter().all(|it| it.retry_after_s().is_some()));
    assert!(began.elapsed() < Duration::from_secs(28));

    let slot = open(&admission, 4, 0).unwrap();
    let (turn, wanted) = (slot.turn(1).await.unwrap(), [(Resource::AnswerBytes, 1 << 30)]);
    let refusal = slot.wait_for(&turn, &wanted).now_or_never().unwrap().unwrap_err();
    assert!(refusal.status == 400 && refusal.message.contains("the limit is"));
}
