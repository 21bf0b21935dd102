//! Finds out which volunteers are still there. There are no standing heartbeats: at 4,000 volunteers
//! they would cost more than the audits.

use std::{collections::HashSet, future::pending, time::Duration};

use futures::{FutureExt, future::join_all};
use hearthmesh_dispatch::Departure;
use hearthmesh_protocol::{
    PublicKey, Route, Stage, VolunteerId, decode, encode, message::ToVolunteer,
};
use hearthmesh_transport::Link;
use tokio::time::{Instant, sleep_until};

use super::{
    Crew, Members,
    pongs::Pongs,
    presence::{Misses, Ping, Presence, Probe},
};

/// Half of the time for which a recheck or a full check waits.
pub(crate) const ABSENT_AFTER: Duration = Duration::from_secs(10);
/// A volunteer that leaves a ping unanswered for this long has to dial again.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// One that has not answered by now is left out of new routes. When many fall silent at once, the replays
/// for the first to be given up would otherwise go through the others.
const SLOW_AFTER: Duration = Duration::from_millis(300);
/// If its silence [stands out](Pongs::show_up) by the first of these, all are pinged. If it still does by the second, it
/// is taken for gone, and by then so much is known of all others. TCP has had time to send one lost packet again.
const STANDS_OUT_AFTER: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(500)];
/// One that has dawdled, and was not gone, has its full time for so long.
const DAWDLING_COUNTS_FOR: Duration = Duration::from_secs(600);
/// All are pinged at most this often, and never with a limit of more than this: a ping that is out stands for later ones.
const SWEEP_EVERY: Duration = Duration::from_secs(5);
/// A pong that took longer tells of an outage, and not of the volunteer's line.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
/// While somebody asks who is online, each is probed so often, and has so long to answer.
const PROBE_EVERY: Duration = Duration::from_secs(10);
/// After so many failed dials in a row a volunteer is shown as unreachable. One may be its neighbour's fault.
const MISSES_MIN: u32 = 2;
/// Only a request can show that it is reached again, and a balancer sends none to a gateway that is not ready.
const MISS_COUNTS_FOR: Duration = Duration::from_secs(60);

impl Members {
    /// Those of `ids` that have a link here and have not fallen silent on it. The roster hears that
    /// one is gone only much later, so as not to give its seat away.
    pub(crate) fn online(
        &self,
        ids: impl IntoIterator<Item = VolunteerId>,
    ) -> HashSet<VolunteerId> {
        let Crew { dispatcher, presences, .. } = &mut *self.lock();
        let is_online = |id: &VolunteerId| {
            presences.of(dispatcher.roster(), *id).is_some_and(|it| it.is_online(self))
        };
        ids.into_iter().filter(is_online).collect()
    }

    /// Those of `ids` that have a link here, but that their neighbours cannot dial.
    pub(crate) fn unreachable(
        &self,
        ids: impl IntoIterator<Item = VolunteerId>,
    ) -> HashSet<VolunteerId> {
        let Crew { dispatcher, presences, .. } = &mut *self.lock();
        let is_so = |id: &VolunteerId| {
            presences.of(dispatcher.roster(), *id).is_some_and(|it| it.is_unreachable())
        };
        ids.into_iter().filter(is_so).collect()
    }

    /// How many volunteers of each of the `stages` can be given work, and are not known to be of no use for it.
    /// One of each stage is probed, so that an empty stage shows though no request comes.
    pub(crate) fn at_work(&self, stages: usize) -> Vec<usize> {
        let Crew { dispatcher, presences, .. } = &mut *self.lock();
        let count = |stage| {
            let mut count = 0;
            for id in dispatcher.volunteers().workers(stage) {
                let Some(it) = presences.of(dispatcher.roster(), id) else { continue };
                let is_online = if count == 0 { it.is_online(self) } else { !it.is_silent() };
                let is_missed = it.misses.latest.is_some_and(|at| at.elapsed() < MISS_COUNTS_FOR);
                count += usize::from(is_online && !(is_missed && it.is_unreachable()));
            }
            count
        };
        Stage::all(stages).map(count).collect()
    }
}

impl Presence {
    fn is_silent(&self) -> bool {
        let is_ignored = |it: Probe| !it.is_answered && it.sent.elapsed() >= PROBE_EVERY;
        self.ping == Ping::Overdue || self.probe.is_some_and(is_ignored)
    }

    /// Probes it too, if that is due.
    fn is_online(&mut self, members: &Members) -> bool {
        if self.probe.is_none_or(|it| it.is_answered && it.sent.elapsed() >= PROBE_EVERY) {
            self.probe = Some(Probe { sent: Instant::now(), is_answered: false });
            tokio::spawn(probe(members.clone(), self.contact.link.clone()));
        }
        !self.is_silent()
    }

    fn is_unreachable(&self) -> bool {
        self.misses.count >= MISSES_MIN
    }

    /// A neighbour could not dial it. That says nothing of its address if it is silent here too.
    pub(crate) fn note_miss(&mut self) {
        if self.ping != Ping::Slow && !self.is_silent() {
            let count = self.misses.count.saturating_add(1);
            self.set_misses(Misses { count, latest: Some(Instant::now()) });
        }
    }

    fn set_misses(&mut self, misses: Misses) {
        let was_unreachable = self.is_unreachable();
        self.misses = misses;
        if self.is_unreachable() != was_unreachable {
            _ = self.contact.link.send(encode(&ToVolunteer::Unreachable(!was_unreachable)));
        }
    }
}

/// A step has come through all of `route`.
pub(crate) fn note_reached(Crew { dispatcher, presences, .. }: &mut Crew, route: &Route) {
    for id in route {
        if let Some(it) = presences.of(dispatcher.roster(), *id) {
            it.set_misses(Misses::default());
        }
    }
}

async fn probe(members: Members, link: Link) {
    if link.call(encode(&ToVolunteer::Ping), SILENCE_MAX).await.is_err() {
        return link.close();
    }
    if let Some(probe) = members.lock().presences.on(&link).and_then(|it| it.probe.as_mut()) {
        probe.is_answered = true;
    }
}

/// The volunteer with this `key` has hung up or fallen silent.
pub(crate) fn lose(
    Crew { dispatcher, presences, flights, .. }: &mut Crew,
    key: PublicKey,
    now_ms: u64,
) {
    presences.review(dispatcher, key);
    // Most of a lost region has no work from here, and to find its attempts takes a look at all.
    let at_work = presences.id_of(&key).filter(|id| dispatcher.volunteers().is_at_work(*id));
    if let Some(id) = at_work.filter(|id| flights.strand(*id)) {
        dispatcher.handle_desertion(now_ms, id);
    }
}

/// Pings those on `route`. One that takes longer than `limit` is taken for gone.
pub(crate) fn ping(members: &Members, route: &[VolunteerId], limit: Duration) {
    let Crew { dispatcher, presences, .. } = &mut *members.lock();
    let pongs = presences.pongs;
    for id in route {
        if let Some(it) =
            presences.of(dispatcher.roster(), *id).filter(|it| it.ping == Ping::Answered)
        {
            it.ping = Ping::Awaited;
            let has_dawdled = it.dawdled.is_some_and(|at| at.elapsed() < DAWDLING_COUNTS_FOR);
            let asking =
                Asking { limit, round_trip: it.round_trip, pongs: (!has_dawdled).then_some(pongs) };
            tokio::spawn(await_pong(members.clone(), it.contact.link.clone(), asking));
        }
    }
}

/// One has fallen silent, and its whole region may have. Those that have no work from here would else be found out
/// only by the replays that are sent through them, one after the other.
fn sweep(members: &Members, limit: Duration) {
    let everybody = {
        let Crew { dispatcher, presences, .. } = &mut *members.lock();
        if presences.swept.is_some_and(|at| at.elapsed() < SWEEP_EVERY) {
            return;
        }
        presences.swept = Some(Instant::now());
        Vec::from_iter(dispatcher.roster().members.keys().copied())
    };
    ping(members, &everybody, limit);
}

/// What the lines of those on `route` add to a round trip, by their last pings. A step passes each line
/// twice, as a ping does. Those that were never pinged are now, and count from then on.
pub(crate) fn delays(members: &Members, route: &Route, limit: Duration) -> Duration {
    let (mut total, mut unknown) = (Duration::ZERO, Route::default());
    {
        let Crew { dispatcher, presences, .. } = &mut *members.lock();
        for id in route {
            match presences.of(dispatcher.roster(), *id).map(|it| it.round_trip) {
                Some(Duration::ZERO) => unknown.push(*id),
                known => total += known.unwrap_or_default(),
            }
        }
    }
    ping(members, &unknown, limit);
    total
}

/// A ping that is out.
struct Asking {
    limit: Duration,
    /// What the volunteer's last one took.
    round_trip: Duration,
    /// The counts as it was sent, unless the volunteer is to have its full time.
    pongs: Option<Pongs>,
}

/// Draws more and more conclusions from the silence on `link`.
async fn grow_late(members: &Members, link: &Link, asked: Instant, asking: Asking) {
    let (least, limit) = (2 * asking.round_trip, asking.limit.max(2 * asking.round_trip));
    let slow_after = SLOW_AFTER.max(least).min(limit);
    let mark = |ping| {
        members.decide(|state, now_ms| {
            state.presences.on(link)?.ping = ping;
            state.presences.review(&mut state.dispatcher, link.peer());
            (ping == Ping::Overdue).then(|| lose(state, link.peer(), now_ms))
        })
    };
    let stands_out_after = async |wait: Duration| {
        sleep_until(asked + wait).await;
        let (pongs, late) = (members.lock().presences.pongs, asked.elapsed().saturating_sub(wait));
        asking.pongs.is_some_and(|before| pongs.show_up(before, late))
    };
    let may_sweep = slow_after < limit && limit <= SWEEP_EVERY;
    if may_sweep && stands_out_after(STANDS_OUT_AFTER[0].max(least)).await {
        sweep(members, limit);
    }
    sleep_until(asked + slow_after).await;
    mark(Ping::Slow);
    if may_sweep {
        sweep(members, limit);
    }
    if !stands_out_after(STANDS_OUT_AFTER[1].max(2 * least).min(limit)).await {
        sleep_until(asked + limit).await;
    }
    mark(Ping::Overdue);
}

async fn await_pong(members: Members, link: Link, asking: Asking) {
    let asked = Instant::now();
    let grow_late = grow_late(&members, &link, asked, asking).then(|()| pending());
    let pong = tokio::select! {
        biased;
        pong = link.call(encode(&ToVolunteer::Ping), SILENCE_MAX) => pong,
        never = grow_late => never,
    };
    let Crew { dispatcher, presences, .. } = &mut *members.lock();
    let (Ok(_), Some(presence)) = (pong, presences.on(&link)) else { return link.close() };
    // It was gone for everybody.
    if presence.ping == Ping::Overdue {
        presence.set_misses(Misses::default());
    }
    if std::mem::replace(&mut presence.ping, Ping::Answered) != Ping::Awaited {
        presence.dawdled = Some(Instant::now());
    }
    if asked.elapsed() < ROUND_TRIP_MAX {
        presence.round_trip = asked.elapsed();
    }
    presences.pongs.count(asked.elapsed());
    presences.review(dispatcher, link.peer());
    members.room.notify_waiters();
}

/// Finds where a late attempt stopped: a volunteer may answer pings and yet sit on its work.
pub(crate) async fn trace(members: Members, attempt: Departure, rows: u32, limit: Duration) {
    let Departure { request, route, .. } = attempt;
    let Some(heard) = members.lock().flights.heard(request) else { return };
    let link_of = |Crew { dispatcher, presences, .. }: &mut Crew, stage: Stage| {
        let presence = presences.of(dispatcher.roster(), route[stage.position()])?;
        (presence.ping != Ping::Overdue).then(|| presence.contact.link.clone())
    };
    let ask = async |stage: Stage| {
        let link = link_of(&mut members.lock(), stage)?;
        let reply = link.call(encode(&ToVolunteer::Trace(request, rows)), limit).await.ok()?;
        decode::<bool>(&reply).ok()?.then_some(stage)
    };
    let passed_on =
        join_all(Stage::all(route.len()).map(ask)).await.into_iter().flatten().collect();
    members.decide(|Crew { dispatcher, flights, .. }, now_ms| {
        if flights.heard(request).is_none_or(|since| since == heard) {
            dispatcher.handle_trace(now_ms, route, passed_on);
        }
    });
}
