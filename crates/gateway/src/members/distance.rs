//! Measures how near each volunteer is, in a cell whose gateways are in several regions.
//!
//! Other traffic only ever slows an answer, so the quickest on a link counts. A crowd that has just dialled in is
//! slow, so each is asked again at intervals that double.

use std::time::Duration;

use hearthmesh_protocol::{encode, message::ToVolunteer};
use hearthmesh_transport::Link;
use tokio::time::{Instant, sleep};

use super::{Crew, Members, presence::Presence};

/// The first of those intervals, and the longest.
const AGAIN_AFTER: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(600)];
/// Those that are due together are spread over this time, or they would wait for each other.
const SPREAD: Duration = Duration::from_millis(400);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// Asks those that are due.
pub(crate) fn measure(members: &Members) {
    let now = Instant::now();
    let is_due = |it: &&mut Presence| it.distance.due.is_none_or(|due| due <= now);
    for it in members.lock().presences.all_mut().filter(is_due) {
        let pause = (2 * it.distance.pause).clamp(AGAIN_AFTER[0], AGAIN_AFTER[1]);
        (it.distance.due, it.distance.pause) = (Some(now + pause), pause);
        tokio::spawn(ask(members.clone(), it.contact.link.clone()));
    }
}

async fn ask(members: Members, link: Link) -> Option<()> {
    sleep(SPREAD.mul_f64(rand::random())).await;
    // It could answer a ping before that has come, but not guess this.
    let (word, asked) = (rand::random(), Instant::now());
    let echo = link.call(encode(&ToVolunteer::Echo(word)), ANSWER_WITHIN).await.ok()?;
    let took = (echo == encode(&word)).then(|| asked.elapsed())?;
    let Crew { presences, .. } = &mut *members.lock();
    let (id, distance) = (presences.id_of(&link.peer())?, &mut presences.on(&link)?.distance);
    let quickest = took.min(distance.quickest.unwrap_or(took));
    distance.quickest = Some(quickest);
    presences.nearness.handle_round_trip(id, quickest);
    Some(())
}
