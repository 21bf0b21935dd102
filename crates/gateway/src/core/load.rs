//! What the core knows of the pool's load, for the scheduler.

use std::time::Duration;

use hearthmesh_dispatch::schedule::{Lack, Pulse, Refusal, Room, User};
use hearthmesh_protocol::{VolunteerId, encode, message::ToVolunteer};
use hearthmesh_transport::Link;
use tokio::time::Instant;

use super::Gateway;
use crate::members::{Crew, Members};

/// A pong that takes longer tells of an outage, and not of a line.
const PONG_WAIT_MAX: Duration = Duration::from_secs(3);

impl Gateway {
    /// Adds what changes to what is `known`.
    pub(crate) fn room(&self, known: Room) -> Room {
        let is_floor_at_cap = self.canaries.reference.as_ref().is_some_and(|it| it.is_at_cap());
        self.members.lock().dispatcher.room(Room { is_floor_at_cap, ..known })
    }

    /// What a period has shown, if one is over.
    pub(crate) fn pulse(&self, is_full: bool) -> Option<Pulse> {
        self.members.decide(|Crew { dispatcher, presences, .. }, now_ms| {
            let (pulse, to_ping) = dispatcher.poll_pulse(now_ms, is_full)?;
            for id in to_ping {
                if let Some(it) = presences.of(dispatcher.roster(), id) {
                    tokio::spawn(time_line(self.members.clone(), id, it.contact.link.clone()));
                }
            }
            Some(pulse)
        })
    }

    /// Whether auditors have room and time for one more displaced answer of this `user`. While some stage has no
    /// auditor, no answer is displaced.
    pub(crate) fn takes_canary(&self, user: User) -> Result<(), Refusal> {
        match self.canaries.reference.as_ref().filter(|it| it.costs().is_some()) {
            Some(it) if !it.has_room(user) => Err(Refusal::OverShare(Lack::Auditors)),
            Some(it) if !it.has_time() => Err(Refusal::Full(Lack::Auditors)),
            _ => Ok(()),
        }
    }
}

/// Unlike the pings of `liveness`, this takes nobody for gone.
async fn time_line(members: Members, volunteer: VolunteerId, link: Link) {
    let asked = Instant::now();
    if link.call(encode(&ToVolunteer::Ping), PONG_WAIT_MAX).await.is_ok() {
        let round_trip = asked.elapsed();
        members.lock().dispatcher.handle_pong(volunteer, round_trip);
    }
}
