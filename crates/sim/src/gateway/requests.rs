//! One request, from its first route until its response has a label.

use hearthmesh_dispatch::{Departure, Ending, Payload, Release};
use hearthmesh_protocol::Stage;
use hearthmesh_trust::{Attempts, Label, Receipt};

use super::state::{Gateway, State};
use crate::{
    auditor::Trail,
    history::{Answer, Event, News, Shown, Source},
    plan::STAGES,
    volunteers::Work,
    world::sleep_ms,
};

const ATTEMPT_MS_MAX: u64 = 300;
/// A few answers are streams that last through whole faults.
const STREAM_MS_MAX: u64 = 6_000;
const CHECK_AFTER_MS_MAX: u64 = 3_000;
const TRY_AGAIN_AFTER_MS: u64 = 100;

impl Gateway {
    /// Gives the label of the response, or None if the request is refused.
    pub async fn answer_request(&'static self) -> Option<Label> {
        let world = self.world;
        self.is_serving.get().then_some(())?;
        let is_drawn = world.chance(world.plan.drawn_share);
        let mut payload = Payload { rows: 1, is_drawn, ..Payload::default() };
        let (mut begun, mut serials) = (None, Vec::new());
        // Some answers move to another route half way.
        for _ in 0..1 + usize::from(world.chance(0.2)) {
            let Some((departure, trail)) =
                self.decide(|it, now_ms| self.depart(it, now_ms, &mut payload))
            else {
                break;
            };
            let (_, receipt) = *begun.insert(self.enter(begun, &departure, trail));
            world
                .cluster
                .wait_up_to(if world.chance(0.1) { STREAM_MS_MAX } else { ATTEMPT_MS_MAX })
                .await;
            serials.push(self.end(&departure, trail, &receipt).await);
        }
        let (answer, receipt) = begun?;
        let is_held = |serial: &u64| {
            self.state.borrow().dispatcher.release_of(*serial) == Release::AfterAudit
        };
        self.node.until(|| !serials.iter().any(is_held)).await;

        let label = self.decide(|State { dispatcher, book, links, .. }, now_ms| {
            links.complete(
                now_ms,
                book,
                receipt.id.number,
                Attempts { own: serials.clone(), canaries: Vec::new() },
            );
            let is_audited = serials.iter().all(|serial| dispatcher.is_audited(now_ms, *serial));
            book.hand_over(now_ms, &receipt, is_audited && dispatcher.is_auditing(now_ms))
        });
        let (asked, majority_ms) = (world.observer.moment(), self.node.majority_ms.get());
        world.log(Event::Shown(Shown {
            answer,
            label,
            source: Source::Response,
            asked,
            majority_ms,
        }));
        if world.chance(world.plan.checked_share) {
            self.node.spawn(self.check_later(serials));
        }
        Some(label)
    }

    /// Picks a route, and has its volunteers compute their hops.
    fn depart(
        &self,
        state: &mut State,
        now_ms: u64,
        payload: &mut Payload,
    ) -> Option<(Departure, Trail)> {
        let (world, State { dispatcher, hops, .. }) = (self.world, state);
        let departure = dispatcher.start(now_ms, payload, &[]).ok()?;
        let compute = |position: usize| {
            let volunteer =
                world.volunteer(dispatcher.roster().members[&departure.route[position]].key);
            (volunteer, volunteer.work(dispatcher.has_lease(now_ms), &mut *world.rng()))
        };
        let trail = Trail { request: departure.request, hops: std::array::from_fn(compute) };
        for (stage, (volunteer, work)) in Stage::all(STAGES).zip(trail.hops) {
            let ordinal = *hops.entry(volunteer.key).and_modify(|count| *count += 1).or_insert(1);
            world.log(Event::HopBegun {
                hop: trail.hop(stage),
                ordinal,
                is_wrong: work == Work::Wrong,
            });
        }
        Some((departure, trail))
    }

    /// Names an attempt's volunteers in the book, as the first of a new answer or as later ones of one that has `begun`.
    fn enter(
        &'static self,
        begun: Option<(Answer, Receipt)>,
        departure: &Departure,
        trail: Trail,
    ) -> (Answer, Receipt) {
        let world = self.world;
        let (answer, receipt, holders) = self.decide(|State { dispatcher, book, .. }, now_ms| {
            let holders = Vec::from_iter(
                departure.route.iter().map(|id| dispatcher.roster().members[id].holder()),
            );
            let add_route = |(_, receipt): &_| _ = book.add_route(now_ms, receipt, &holders);
            let (answer, receipt) = begun.inspect(add_route).unwrap_or_else(|| {
                let receipt = book.open(now_ms, world.date_ms(), 0, &holders);
                (world.observer.handle_receipt(receipt), receipt)
            });
            (answer, receipt, holders)
        });
        for (stage, (_, work)) in Stage::all(STAGES).zip(trail.hops) {
            let holder = holders[stage.position()];
            if !receipt.route(&[]).contains(&holder) {
                let (volunteer, news) =
                    (trail.hop(stage).volunteer, News::moved(receipt.id, holder));
                world.log(Event::Moved { answer, volunteer, news });
            }
            world.log(Event::Served {
                answer,
                hop: trail.hop(stage),
                is_sound: matches!(work, Work::Right | Work::Withheld),
            });
        }
        (answer, receipt)
    }

    /// Ends an attempt as soon as there is room for it among the unsettled ones, and gives its serial.
    async fn end(&'static self, departure: &Departure, trail: Trail, receipt: &Receipt) -> u64 {
        loop {
            let ended = self.decide(|State { dispatcher, book, links, trails, .. }, now_ms| {
                let (serial, _) = dispatcher.end(now_ms, departure, Ending::Complete)?;
                trails.push(trail);
                links.link(now_ms, book, serial, receipt.id.number);
                Some(serial)
            });
            match ended {
                Some(serial) => return serial,
                None => sleep_ms(TRY_AGAIN_AFTER_MS).await,
            }
        }
    }

    /// Its user asks for a full check of the attempts of an answer.
    async fn check_later(&'static self, serials: Vec<u64>) {
        self.world.cluster.wait_up_to(CHECK_AFTER_MS_MAX).await;
        self.decide(|state, _| {
            serials.into_iter().for_each(|it| _ = state.dispatcher.check_in_full(it))
        });
    }
}
