//! The volunteers that have a link to this gateway, and whether each can be given work.
//!
//! Invariant: the dispatcher takes a volunteer for reachable only while it has a link here, and
//! declares the class that the roster has for it. A ticket therefore never holds a volunteer to
//! the bound of a class that it has left.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::FutureExt;
use hearthmesh_dispatch::{Asked, Departure, Dispatcher, Nearness};
use hearthmesh_host::revocations::Revocations;
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Enrolment, Orders, PublicKey, Report, Roster, RosterUpdate, Serial, Settled, Signer, Standing,
    Terms, VolunteerId, Waypoint, encode,
    message::{Hello, Line, Refusal, ToVolunteer, Welcome},
};
use hearthmesh_transport::Link;
use tokio::time::{Instant, sleep};

use super::pongs::Pongs;
use crate::shard::contact::Contact;

const DISMISS_AFTER: Duration = Duration::from_secs(2);
/// Time for a newcomer to be enrolled, or for the loss of a majority to be noticed.
const STAY_MS: u64 = 2_000;
/// Each enrolment is a write to the ledger, so an invitation gets one at most this often.
const ENROL_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Presence {
    pub(crate) contact: Contact,
    pub(crate) ping: Ping,
    /// What its last ping took. One that is far from a quick pool would else seem gone on every attempt.
    pub(super) round_trip: Duration,
    /// When it last answered only after it had been left out of new routes.
    pub(super) dawdled: Option<Instant>,
    pub(super) distance: Distance,
    pub(crate) needs_exact: bool,
    pub(crate) probe: Option<Probe>,
    pub(super) misses: Misses,
    enrolment: Enrolment,
    hello: Hello,
    since: Instant,
    stay: Stay,
    /// When it first asked to leave.
    asked_ms: Option<u64>,
    /// When it could last get on with leaving.
    pub(crate) drained_ms: Option<u64>,
    /// Its invitation is revoked, whatever the roster says.
    is_revoked: bool,
    told: Option<&'static str>,
}

impl Presence {
    /// It dials again and is told why, once the attempts that it is on have passed.
    fn dismiss(&self) {
        let link = self.contact.link.clone();
        tokio::spawn(sleep(DISMISS_AFTER).map(move |()| link.close()));
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Ping {
    Answered,
    Awaited,
    /// It gets no new work until it answers, but what it has is still waited for.
    Slow,
    /// It is taken for gone until it answers.
    Overdue,
}

/// A ping that only decides how a volunteer is shown, since one with no work is otherwise never asked.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    pub(crate) sent: Instant,
    pub(crate) is_answered: bool,
}

/// The quickest answer on a volunteer's link, and when it is next asked for one.
#[derive(Default)]
pub(super) struct Distance {
    pub(super) quickest: Option<Duration>,
    pub(super) due: Option<Instant>,
    pub(super) pause: Duration,
}

/// How often neighbours have failed to dial a volunteer since a step last came through it. That is only their word,
/// so it too only decides how the volunteer is shown.
#[derive(Default)]
pub(super) struct Misses {
    pub(crate) count: u32,
    pub(crate) latest: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stay {
    Staying,
    /// It would have left, but for answers whose choices take turns.
    Finishing,
    Leaving,
}

/// Keys are chosen by strangers, so both maps have a keyed hash.
pub(crate) struct Presences {
    present: HashMap<PublicKey, Presence>,
    /// Of all on the roster.
    ids: HashMap<PublicKey, VolunteerId>,
    /// Shared with each answer of several choices that is being made.
    choices: Arc<()>,
    /// Where they are, by all of the cell's gateways.
    pub(crate) nearness: Nearness,
    pub(super) pongs: Pongs,
    /// When all were last pinged together.
    pub(super) swept: Option<Instant>,
    /// When each invitation may next enrol. Grows only with the invitations that were issued.
    next_enrolment: HashMap<u64, Instant>,
}

impl Presences {
    pub(crate) fn new(roster: &Roster) -> Self {
        let ids = roster.members.iter().map(|(id, member)| (member.key, *id)).collect();
        Self {
            present: HashMap::new(),
            ids,
            choices: Arc::default(),
            nearness: Nearness::default(),
            pongs: Pongs::default(),
            swept: None,
            next_enrolment: HashMap::new(),
        }
    }

    /// Whether the holder of an invitation on these `terms` may cost the ledger a write now.
    pub(crate) fn may_write(&mut self, terms: Terms) -> bool {
        let now = Instant::now();
        let next = self.next_enrolment.entry(terms.ration()).or_insert(now);
        let is_due = *next <= now;
        if is_due {
            *next = now + ENROL_EVERY;
        }
        is_due
    }

    pub(crate) fn id_of(&self, key: &PublicKey) -> Option<VolunteerId> {
        self.ids.get(key).copied()
    }

    pub(crate) fn of(&mut self, roster: &Roster, id: VolunteerId) -> Option<&mut Presence> {
        self.present.get_mut(&roster.members.get(&id)?.key)
    }

    pub(crate) fn on(&mut self, link: &Link) -> Option<&mut Presence> {
        self.present.get_mut(&link.peer()).filter(|presence| presence.contact.link == *link)
    }

    pub(super) fn all_mut(&mut self) -> impl Iterator<Item = &mut Presence> {
        self.present.values_mut()
    }

    pub(crate) fn links(&self) -> Vec<Link> {
        self.present.values().map(|presence| presence.contact.link.clone()).collect()
    }

    pub(crate) fn uptime(&self, key: &PublicKey) -> Option<Duration> {
        self.present.get(key).map(|presence| presence.since.elapsed())
    }

    /// For an attempt that the dispatcher has just begun, each with the class that it is asked for.
    pub(crate) fn contacts(&self, roster: &Roster, attempt: &Departure) -> Vec<Contact> {
        let contact = |id| self.present[&roster.members[id].key].contact.clone();
        let mut contacts: Vec<_> = attempt.route.iter().map(contact).collect();
        for stage in attempt.exact.iter() {
            let waypoint = &mut contacts[stage.position()].waypoint;
            if waypoint.class != Class::Exact {
                Arc::make_mut(waypoint).class = Class::Exact;
            }
        }
        contacts
    }

    /// The roster's word on an enrolment; `NotYet` if the ledger has yet to take it.
    pub(crate) fn answer(
        &self,
        roster: &Roster,
        enrolment: &Enrolment,
    ) -> Result<Welcome, Refusal> {
        let (Enrolment { key, class, .. }, terms) = (enrolment, enrolment.invitation.terms);
        match self.id_of(key).and_then(|id| roster.members.get(&id)) {
            Some(it) if it.standing == Standing::Flagged => Err(Refusal::Flagged(it.name)),
            _ if roster.register.revoked.contains_key(&Serial::Invitation(terms.serial)) => {
                Err(Refusal::Revoked)
            }
            Some(it) if it.invitation != terms.serial => Err(Refusal::SpentInvitation),
            Some(it) if it.standing == Standing::Serving && it.class == *class => {
                let binding = roster.register.bound.get(&terms.serial).copied();
                Ok(Welcome { name: it.name, standing: it.standing, binding })
            }
            _ => roster.admit_use(terms).and(Err(Refusal::NotYet)),
        }
    }

    /// Whether `link` takes the place of an older one. A second hello on one link undoes nothing: neither
    /// a ping that is out, nor a wish to leave, of which each is a write to the ledger.
    pub(crate) fn arrive(
        &mut self,
        dispatcher: &mut Dispatcher,
        link: &Link,
        enrolment: Enrolment,
        hello: Hello,
    ) -> bool {
        if self.on(link).is_some() {
            return false;
        }
        let (Enrolment { key, class, .. }, address) = (&enrolment, enrolment.address.clone());
        let (key, class) = (*key, *class);
        let waypoint = Arc::new(Waypoint { key, class, address, link: hello.link });
        let contact = Contact {
            link: link.clone(),
            waypoint,
            mac_key: hello.mac_key,
            signer: Signer::new(key).into(),
            line: Line::default(),
        };
        let (ping, round_trip, since, stay) =
            (Ping::Answered, Duration::ZERO, Instant::now(), Stay::Staying);
        let (asked_ms, is_revoked, told) = (None, false, None);
        let presence = Presence {
            contact,
            ping,
            round_trip,
            dawdled: None,
            distance: Distance::default(),
            needs_exact: false,
            probe: None,
            misses: Misses::default(),
            enrolment,
            hello,
            since,
            stay,
            asked_ms,
            drained_ms: None,
            is_revoked,
            told,
        };
        // If the older link is another process with this key, it has to know to dial again: it
        // would otherwise wait for ever once the newer one has gone.
        let older = self.present.insert(key, presence).map(|older| older.contact.link);
        if let Some(older) = older.as_ref().filter(|older| !older.is_closed()) {
            tracing::warn!(%key, "a second link with one volunteer's key replaces the first");
            older.close();
        }
        self.review(dispatcher, key);
        older.is_some()
    }

    /// Enrols the member with this `id` again, if it is here and the roster has it away. The ledger refuses that for as
    /// long as its machine serves under another name.
    pub(super) fn enrol_if_away(
        &mut self,
        dispatcher: &mut Dispatcher,
        now_ms: u64,
        id: VolunteerId,
    ) {
        let away = dispatcher.roster().members.get(&id).filter(|it| it.standing == Standing::Away);
        let here =
            away.and_then(|it| self.present.get(&it.key)).filter(|it| it.stay != Stay::Leaving);
        if let Some(enrolment) = here.map(|it| it.enrolment.clone())
            && dispatcher.has_lease(now_ms)
            && self.may_write(enrolment.invitation.terms)
        {
            dispatcher.report(now_ms, Report::Enrol(enrolment));
        }
    }

    /// False if `link` was nobody's.
    pub(crate) fn remove(&mut self, link: &Link) -> bool {
        self.on(link).is_some() && self.present.remove(&link.peer()).is_some()
    }

    /// Takes the wish to leave that came on `link`, and gives who begins to. The last of a stage is
    /// asked to stay for a moment, for as long as there is no majority to enrol a newcomer, and for answers
    /// whose choices may yet need a route. Others' sessions move once the roster shows them away.
    pub(crate) fn leave(
        &mut self,
        dispatcher: &mut Dispatcher,
        link: &Link,
        now_ms: u64,
    ) -> Result<Option<VolunteerId>, Refusal> {
        let (leaver, has_choices) =
            (self.id_of(&link.peer()), Arc::strong_count(&self.choices) > 1);
        let Some(presence) = self.on(link).filter(|it| it.stay != Stay::Leaving) else {
            return Ok(None);
        };
        let asked_ms = *presence.asked_ms.get_or_insert(now_ms);
        let is_last = leaver.is_some_and(|id| dispatcher.volunteers().is_last(id));
        let is_detained = !dispatcher.has_lease(now_ms) || now_ms < asked_ms + STAY_MS;
        if is_last && (is_detained || has_choices) {
            presence.stay = if is_detained { Stay::Staying } else { Stay::Finishing };
            return Err(Refusal::NotYet);
        }
        presence.stay = Stay::Leaving;
        self.review(dispatcher, link.peer());
        leaver.filter(|_| !is_last).map(|id| dispatcher.report(now_ms, Report::Leave(id)));
        Ok(leaver)
    }

    /// Keeps the last of each stage for an answer with several choices, until this is dropped. None if one
    /// of those only waits for earlier such answers to end: it might else never get away.
    pub(crate) fn keep_for_choices(&self, dispatcher: &Dispatcher) -> Option<Arc<()>> {
        let finishing = self.present.iter().filter(|(_, it)| it.stay == Stay::Finishing);
        let mut finishing = finishing.filter_map(|(key, _)| self.id_of(key));
        (!finishing.any(|id| dispatcher.volunteers().is_last(id))).then(|| self.choices.clone())
    }

    /// Gives the dispatcher the leader's answer, and follows what that changes on the roster.
    pub(crate) fn follow(
        &mut self,
        dispatcher: &mut Dispatcher,
        now_ms: u64,
        asked: Asked,
        settled: Settled,
    ) {
        let touched = settled.roster.members_touched(dispatcher.roster());
        self.change(dispatcher, now_ms, touched, |it| it.handle_settled(now_ms, asked, settled));
    }

    /// The same for an `update` that comes with no lease.
    pub(crate) fn adopt(&mut self, dispatcher: &mut Dispatcher, now_ms: u64, update: RosterUpdate) {
        let touched = update.members_touched(dispatcher.roster());
        self.change(dispatcher, now_ms, touched, |it| it.handle_roster(update));
    }

    /// Sends away those whose invitations are among `revocations`, which the roster lacks in an outage.
    pub(crate) fn dismiss_revoked(
        &mut self,
        dispatcher: &mut Dispatcher,
        revocations: &Revocations,
    ) {
        let mut dismissed = Vec::new();
        for (key, presence) in self.present.iter_mut().filter(|(_, it)| !it.is_revoked) {
            let terms = presence.enrolment.invitation.terms;
            if revocations.put_out(&dispatcher.roster().register, terms) {
                presence.is_revoked = true;
                presence.dismiss();
                dismissed.push(*key);
            }
        }
        dismissed.into_iter().for_each(|key| self.review(dispatcher, key));
    }

    fn change(
        &mut self,
        dispatcher: &mut Dispatcher,
        now_ms: u64,
        touched: Vec<VolunteerId>,
        change: impl FnOnce(&mut Dispatcher),
    ) {
        let key_of = |dispatcher: &Dispatcher, id| Some(dispatcher.roster().members.get(&id)?.key);
        let before: Vec<_> =
            touched.iter().filter_map(|id| Some((*id, key_of(dispatcher, *id)?))).collect();
        change(dispatcher);
        for (id, key) in before {
            // If it is still here, the ledger has lost it. Once it has dialled again it is enrolled anew.
            if key_of(dispatcher, id) != Some(key) && self.id_of(&key) == Some(id) {
                self.ids.remove(&key);
                self.present.get(&key).inspect(|presence| presence.contact.link.close());
            }
        }
        for id in touched {
            let Some(member) = dispatcher.roster().members.get(&id) else { continue };
            let (key, standing, class) = (member.key, member.standing, member.class);
            self.ids.insert(key, id);
            self.review(dispatcher, key);
            let Some(presence) = self.present.get(&key) else { continue };
            match standing {
                // Another gateway took it for absent.
                Standing::Away if presence.stay != Stay::Leaving => {
                    dispatcher.report(now_ms, Report::Enrol(presence.enrolment.clone()));
                }
                Standing::Flagged | Standing::Revoked => presence.dismiss(),
                // Another gateway gave it another class. Once it has dialled again it is enrolled anew.
                Standing::Serving if class != presence.enrolment.class => {
                    presence.contact.link.close();
                }
                Standing::Serving | Standing::Away => {}
            }
        }
    }

    /// Tells the dispatcher whether the volunteer with this `key` can be given work, and the
    /// volunteer whether it is in quarantine.
    pub(crate) fn review(&mut self, dispatcher: &mut Dispatcher, key: PublicKey) {
        let Some(id) = self.id_of(&key) else { return };
        let why = dispatcher.roster().members.get(&id).and_then(|it| why_quarantined(it.orders));
        if let Some(presence) = self.present.get_mut(&key).filter(|it| it.told != why) {
            presence.told = why;
            _ = presence.contact.link.send(encode(&ToVolunteer::Quarantine(why.map(String::from))));
        }
        let answers =
            |it: &&Presence| !it.is_revoked && matches!(it.ping, Ping::Answered | Ping::Awaited);
        let there = self.present.get(&key).filter(answers);
        dispatcher.handle_leaving(id, there.is_some_and(|it| it.stay == Stay::Leaving));
        let fit = there.filter(|it| {
            it.stay != Stay::Leaving && self.answer(dispatcher.roster(), &it.enrolment).is_ok()
        });
        dispatcher.handle_reachable(id, fit.is_some());
        if let Some(Presence { hello, contact, round_trip, needs_exact, .. }) = fit {
            // One that keeps no KV caches has room for any number.
            dispatcher
                .handle_sessions_max(id, Some(hello.sessions_max).filter(|it| *it < u32::MAX));
            dispatcher.handle_exact_speed(id, hello.exact_speed);
            dispatcher.handle_round_trip(id, *round_trip);
            dispatcher.handle_uplink(id, contact.line.row_time);
            dispatcher.handle_need_of_exact(id, *needs_exact);
        }
    }
}

/// No more than a volunteer could tell from its tickets, and from which of its hops are opened.
fn why_quarantined(orders: Orders) -> Option<&'static str> {
    orders.quarantined.then_some(match orders {
        Orders { exact: true, .. } => {
            "its results were unusual, so it serves in `exact` for a time"
        }
        Orders { withheld: true, .. } => {
            "it failed to show a recent hop; check its disk and network"
        }
        _ => "a result of its lay beyond the noise bound; check its hardware and backend",
    })
}
