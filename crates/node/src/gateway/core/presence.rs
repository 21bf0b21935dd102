//! The volunteers that have a link to this gateway, and whether each can be given work.
//!
//! Invariant: the dispatcher takes a volunteer for reachable only while it has a link here, and
//! declares the class that the roster has for it. A ticket therefore never holds a volunteer to
//! the bound of a class that it has left.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use hearthmesh_dispatch::Departure;
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Enrolment, PublicKey, Report, Roster, Route, SealKey, Stage, Standing, VolunteerId, Waypoint,
    decode, encode,
    message::{Hello, Refusal, ToVolunteer, Welcome},
};
use hearthmesh_transport::Link;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, sleep, timeout};

use super::{Gateway, State};

/// A volunteer that leaves a ping unanswered for this long has to dial again.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// A pong that took longer tells of an outage, and not of the volunteer's line.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
const DISMISS_AFTER: Duration = Duration::from_secs(2);
/// Time for a newcomer to be enrolled, or for the loss of a majority to be noticed.
const STAY_MS: u64 = 2_000;
/// One that is unreachable at two looks this far apart gives up its seat, until it is back.
const ABSENCE_LOOK_EVERY: Duration = Duration::from_secs(45);

/// What it takes to send a volunteer work and to check what comes back.
#[derive(Clone)]
pub(super) struct Contact {
    pub(super) link: Link,
    pub(super) waypoint: Arc<Waypoint>,
    pub(super) seal_key: SealKey,
}

pub(super) struct Presence {
    contact: Contact,
    enrolment: Enrolment,
    since: Instant,
    /// None if it keeps no KV caches.
    sessions_max: Option<u32>,
    exact_speed: f32,
    pinged: bool,
    /// What its last ping took. One that is far from a quick pool would else seem gone on every trip.
    round_trip: Duration,
    silent: bool,
    asked_to_leave_ms: Option<u64>,
    leaving: bool,
}

pub(super) struct Presences {
    /// Keys are chosen by strangers, so these two maps have a keyed hash.
    present: HashMap<PublicKey, Presence>,
    ids: HashMap<PublicKey, VolunteerId>,
    keys: FxHashMap<VolunteerId, PublicKey>,
    reachable: FxHashMap<VolunteerId, Contact>,
}

impl Presences {
    pub(super) fn new(roster: &Roster) -> Self {
        let members = roster.members.iter();
        Self {
            present: Default::default(),
            ids: members.clone().map(|(id, member)| (member.key, *id)).collect(),
            keys: members.map(|(id, member)| (*id, member.key)).collect(),
            reachable: FxHashMap::default(),
        }
    }

    /// For an attempt that the dispatcher has just begun, each with the class that it is asked for.
    pub(super) fn contacts(&self, Departure { route, exact, .. }: &Departure) -> Vec<Contact> {
        let mut contacts: Vec<_> = route.iter().map(|id| self.reachable[id].clone()).collect();
        for stage in exact.iter() {
            Arc::make_mut(&mut contacts[stage.position()].waypoint).class = Class::Exact;
        }
        contacts
    }

    pub(super) fn uptime(&self, key: &PublicKey) -> Option<Duration> {
        self.present.get(key).map(|presence| presence.since.elapsed())
    }

    pub(super) fn id_of(&self, key: &PublicKey) -> Option<VolunteerId> {
        self.ids.get(key).copied()
    }

    /// If it is still here, the ledger has lost it. Once it has dialled again it is enrolled anew.
    fn forget(&mut self, id: VolunteerId) {
        self.reachable.remove(&id);
        if let Some(key) = self.keys.remove(&id).filter(|key| self.id_of(key) == Some(id)) {
            self.ids.remove(&key);
            self.present.get(&key).inspect(|presence| presence.contact.link.close());
        }
    }
}

impl State {
    pub(super) fn arrive(&mut self, link: Link, enrolment: Enrolment, hello: &Hello) {
        let Hello { seal_key, sessions_max, exact_speed, .. } = *hello;
        let Enrolment { key, class, .. } = enrolment;
        let waypoint = Arc::new(Waypoint { key, class, address: enrolment.address.clone() });
        let presence = Presence {
            contact: Contact { link: link.clone(), waypoint, seal_key },
            enrolment,
            since: Instant::now(),
            sessions_max: Some(sessions_max).filter(|most| *most < u32::MAX),
            exact_speed,
            pinged: false,
            round_trip: Duration::ZERO,
            silent: false,
            asked_to_leave_ms: None,
            leaving: false,
        };
        // If the older link is another process with this key, it has to know to dial again: it
        // would otherwise wait for ever once the newer one has gone.
        let older = self.presences.present.insert(key, presence).map(|older| older.contact.link);
        if let Some(older) = older.filter(|older| *older != link && !older.is_closed()) {
            tracing::warn!(%key, "a second link with one volunteer's key replaces the first");
            older.close();
        }
        self.review(key);
    }

    pub(super) fn lose_link(&mut self, link: &Link, now_ms: u64) {
        if self.presence_on(link).is_some() {
            self.presences.present.remove(&link.peer());
            self.lose(link.peer(), now_ms);
        }
    }

    /// The volunteer has hung up or fallen silent.
    fn lose(&mut self, key: PublicKey, now_ms: u64) {
        self.review(key);
        if let Some(id) = self.presences.id_of(&key).filter(|id| self.flights.strand(*id)) {
            self.dispatcher.handle_desertion(now_ms, id);
        }
    }

    /// The last of a stage is asked to stay for a moment, and for as long as there is no majority to
    /// enrol a newcomer.
    pub(super) fn asks_to_stay(&mut self, link: &Link, now_ms: u64) -> bool {
        // A stranger may ask too, and must not make us count the whole pool.
        if self.presence_on(link).is_none() {
            return false;
        }
        let (workers, has_lease) = (self.dispatcher.reachable(), self.dispatcher.has_lease(now_ms));
        self.presence_on(link).is_some_and(|presence| {
            let asked_ms = *presence.asked_to_leave_ms.get_or_insert(now_ms);
            let is_last =
                !presence.leaving && workers[presence.enrolment.terms.stage.position()] == 1;
            is_last && (!has_lease || now_ms < asked_ms + STAY_MS)
        })
    }

    pub(super) fn begin_leaving(&mut self, link: &Link) -> Option<VolunteerId> {
        self.presence_on(link).filter(|presence| !presence.leaving)?.leaving = true;
        self.review(link.peer());
        self.presences.id_of(&link.peer())
    }

    /// The roster's word on an enrolment; `NotYet` if the ledger has yet to take it.
    pub(super) fn answer(&self, enrolment: &Enrolment) -> Result<Welcome, Refusal> {
        let roster = self.dispatcher.roster();
        let member = self.presences.id_of(&enrolment.key).and_then(|id| roster.members.get(&id));
        match member {
            Some(member) if member.standing == Standing::Flagged => {
                Err(Refusal::Flagged(member.name))
            }
            _ if roster.revoked_invitations.contains(&enrolment.terms.serial) => {
                Err(Refusal::Revoked)
            }
            Some(member) if member.invitation != enrolment.terms.serial => {
                Err(Refusal::SpentInvitation)
            }
            Some(member)
                if member.standing == Standing::Serving && member.class == enrolment.class =>
            {
                Ok(Welcome { name: member.name, standing: member.standing })
            }
            _ => Err(Refusal::NotYet),
        }
    }

    /// The roster has changed these members.
    pub(super) fn follow_roster(&mut self, now_ms: u64, touched: Vec<VolunteerId>) {
        for id in &touched {
            let key = self.dispatcher.roster().members.get(id).map(|member| member.key);
            if self.presences.keys.get(id) != key.as_ref() {
                self.presences.forget(*id);
            }
        }
        for id in touched {
            let Some(member) = self.dispatcher.roster().members.get(&id) else { continue };
            let (key, standing) = (member.key, member.standing);
            self.presences.keys.insert(id, key);
            self.presences.ids.insert(key, id);
            self.review(key);
            let Some(presence) = self.presences.present.get(&key) else { continue };
            match standing {
                // Another gateway took it for absent.
                Standing::Away if !presence.leaving => {
                    self.dispatcher.report(now_ms, Report::Enrol(presence.enrolment.clone()));
                }
                // It dials again and is told why, once the trips that it is on have passed.
                Standing::Flagged | Standing::Revoked => {
                    let link = presence.contact.link.clone();
                    tokio::spawn(sleep(DISMISS_AFTER).map(move |()| link.close()));
                }
                Standing::Serving | Standing::Away => {}
            }
        }
    }

    fn review(&mut self, key: PublicKey) {
        let Some(id) = self.presences.id_of(&key) else { return };
        let fit = self.presences.present.get(&key).filter(|presence| {
            !presence.silent && !presence.leaving && self.answer(&presence.enrolment).is_ok()
        });
        self.dispatcher.handle_sessions_max(id, fit.and_then(|presence| presence.sessions_max));
        self.dispatcher.handle_exact_speed(id, fit.map_or(1.0, |presence| presence.exact_speed));
        let fit = fit.map(|presence| presence.contact.clone());
        self.dispatcher.handle_reachable(id, fit.is_some());
        match fit {
            Some(fit) => self.presences.reachable.insert(id, fit),
            None => self.presences.reachable.remove(&id),
        };
    }

    fn presence_on(&mut self, link: &Link) -> Option<&mut Presence> {
        self.presences
            .present
            .get_mut(&link.peer())
            .filter(|presence| presence.contact.link == *link)
    }
}

impl Gateway {
    /// Finds out who on `route` is still there. There are no standing heartbeats: at 4,000
    /// volunteers they would cost more than the audits.
    pub(super) fn ping(&self, route: &Route, patience: Duration) {
        let mut state = self.state.lock();
        for id in route {
            let Some(Contact { link, .. }) = state.presences.reachable.get(id).cloned() else {
                continue;
            };
            if let Some(presence) = state.presence_on(&link)
                && !std::mem::replace(&mut presence.pinged, true)
            {
                let patience = patience.max(2 * presence.round_trip);
                tokio::spawn(self.handle().await_pong(link, patience));
            }
        }
    }

    /// Finds where a late trip stopped: a volunteer may answer pings and yet sit on its work.
    pub(super) async fn trace(
        self: Arc<Self>,
        Departure { request, route, .. }: Departure,
        rows: u32,
        limit: Duration,
    ) {
        let steps_back = self.state.lock().flights.steps_back(request);
        let ask = async |stage: Stage| {
            let id = route[stage.position()];
            let link = self.state.lock().presences.reachable.get(&id)?.link.clone();
            let reply = link.call(encode(&ToVolunteer::Trace(request, rows)), limit).await.ok()?;
            decode::<bool>(&reply).ok()?.then_some(stage)
        };
        let passed_on =
            join_all(Stage::all(route.len()).map(ask)).await.into_iter().flatten().collect();
        self.decide(|State { dispatcher, flights, .. }, now_ms| {
            if steps_back.is_some() && flights.steps_back(request) == steps_back {
                dispatcher.handle_trace(now_ms, route, passed_on);
            }
        });
    }

    async fn await_pong(self: Arc<Self>, link: Link, patience: Duration) {
        let asked = Instant::now();
        let note = |silent: bool| {
            let mut state = self.state.lock();
            if let Some(presence) = state.presence_on(&link) {
                (presence.pinged, presence.silent) = (silent, silent);
                if !silent && asked.elapsed() < ROUND_TRIP_MAX {
                    presence.round_trip = asked.elapsed();
                }
                match silent {
                    true => state.lose(link.peer(), self.now_ms()),
                    false => state.review(link.peer()),
                }
            }
        };
        let mut pong = std::pin::pin!(link.call(encode(&ToVolunteer::Ping), SILENCE_MAX));
        let pong = match timeout(patience, &mut pong).await {
            Ok(pong) => pong,
            Err(_) => {
                note(true);
                pong.await
            }
        };
        match pong {
            Ok(_) => note(false),
            Err(_) => link.close(),
        }
        self.room.notify_waiters();
    }

    /// Frees the seats of those that are long gone, for ever.
    pub(super) async fn report_absences(&self) {
        let mut absent = FxHashSet::default();
        loop {
            sleep(ABSENCE_LOOK_EVERY).await;
            self.decide(|State { dispatcher, presences, .. }, now_ms| {
                let before = std::mem::take(&mut absent);
                // A gateway that has lost the verifiers is more likely to be the one cut off.
                if !dispatcher.has_lease(now_ms) {
                    return;
                }
                let members = dispatcher.roster().members.iter();
                let serving = members.filter(|(_, member)| member.standing == Standing::Serving);
                absent.extend(
                    serving
                        .filter(|(_, m)| !presences.present.contains_key(&m.key))
                        .map(|(id, _)| *id),
                );
                for id in absent.intersection(&before) {
                    dispatcher.report(now_ms, Report::Leave(*id));
                }
            });
        }
    }
}
