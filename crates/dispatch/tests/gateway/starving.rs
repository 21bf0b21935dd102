//! Promise 1's "no quiet expulsion", while stages shrink, grow and are dealt again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use hearthmesh_dispatch::{Backlog, Steps};
use hearthmesh_judge::Membership;
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Address, Change, Enrolment, PublicKey, Route, Stage, Standing, Terms, VolunteerId, digest_of,
};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::pool::{ComeBack, Pool, REAL, seat, stage};

/// As in drills.
const LEAST_OF_DUE: f64 = 0.5;
/// Longer than any rest or parting.
const GRUDGE_MS: u64 = 35_000;

impl Pool {
    /// Spreads `attempts` over `for_ms`. Those through `stuck` fail, and give no route.
    fn traffic(&mut self, attempts: u64, for_ms: u64, stuck: Option<VolunteerId>) -> Vec<Route> {
        self.sync_all();
        let one = |_| {
            self.now_ms += for_ms / attempts;
            self.sync_all();
            let (now_ms, gateway) = (self.now_ms, &mut self.gateways[0]);
            let attempt = gateway.start(now_ms, &mut { REAL }, &[]).expect("each stage is served");
            if let Some(stuck) = stuck.filter(|stuck| attempt.route.contains(stuck)) {
                gateway.handle_desertion(now_ms, stuck);
                gateway.abandon(&attempt);
                return None;
            }
            gateway.come_back(now_ms, &attempt);
            self.clear_audits(0);
            Some(attempt.route)
        };
        (0..attempts).filter_map(one).collect()
    }
}

fn served(routes: &[Route], id: VolunteerId) -> usize {
    routes.iter().filter(|route| route.contains(&id)).count()
}

/// Two pipelines, in which `s3-0` is kept from both of its neighbours.
fn separated_pool() -> Pool {
    let mut pool = Pool::new(2, 1, 1);
    pool.roster.apply(Change::Separate(seat(2, 0), seat(3, 0)));
    pool.roster.apply(Change::Separate(seat(3, 0), seat(4, 0)));
    pool
}

#[test]
fn those_kept_from_the_last_volunteer_of_a_stage_still_get_work() {
    for loss in ["flagged", "unreachable", "stuck"] {
        let (mut pool, other) = (separated_pool(), seat(3, 1));
        let stuck = (loss == "stuck").then_some(other);
        match loss {
            "flagged" => pool.amend(other, |member| member.standing = Standing::Flagged),
            "unreachable" => pool.gateways[0].handle_reachable(other, false),
            _ => drop(pool.traffic(1_000, GRUDGE_MS, stuck)),
        }
        pool.traffic(100, 3_000, stuck);
        let routes = pool.traffic(1_000, 10_000, stuck);
        let served = [seat(2, 0), seat(4, 0)].map(|id| served(&routes, id));
        assert!(served.iter().all(|attempts| *attempts > 400), "{served:?} with the other {loss}");
    }
}

#[test]
fn a_separation_holds_through_a_short_absence_and_again_after_a_long_one() {
    let meet = |routes: Vec<Route>| routes.iter().any(|it| it[2..4] == [seat(3, 0), seat(4, 0)]);
    let mut pool = separated_pool();
    for (absent_ms, is_crossed) in [(900, false), (900, false), (5_000, true), (900, false)] {
        pool.gateways[0].handle_reachable(seat(3, 1), false);
        assert_eq!(meet(pool.traffic(100, absent_ms, None)), is_crossed);
        pool.gateways[0].handle_reachable(seat(3, 1), true);
        pool.traffic(100, 1_100, None);
        assert!(!meet(pool.traffic(100, 1_000, None)));
    }
}

/// The judge's real membership behind one gateway. Each stage always has someone who can work.
struct History {
    pool: Pool,
    membership: Membership,
    enrolments: Vec<Enrolment>,
    unreachable: BTreeSet<VolunteerId>,
    judge_ms: u64,
    rng: StdRng,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let pipelines = *[1, 2, 2, 3, 4, 6, 12, 24].choose(&mut rng).unwrap();
        let (membership, enrolments, unreachable) = Default::default();
        let pool = Pool::new(0, 1, seed as u8);
        let mut history = Self { pool, membership, enrolments, unreachable, judge_ms: 0, rng };
        (0..pipelines).flat_map(|_| Stage::all(8)).for_each(|stage| history.join(stage));
        history
    }

    fn join(&mut self, stage: Stage) {
        let serial = self.enrolments.len() as u64;
        self.enrolments.push(Enrolment {
            invitation: Terms { serial, stage, index: None, formerly: None }.into(),
            key: PublicKey(digest_of("key", &serial)),
            class: Class::Bf16,
            address: Address::Tcp(String::new()),
        });
        self.membership.enrol(&self.enrolments[serial as usize], &[0; 32]);
    }

    fn workers(&self, stage: Stage) -> Vec<VolunteerId> {
        let seated = self.membership.roster().seats[stage.position()].iter().flatten();
        seated.copied().filter(|id| !self.unreachable.contains(id)).collect()
    }

    /// From none to `most` of a stage's workers, but for the last `spared`.
    fn some(&mut self, stage: Stage, most: usize, spared: usize) -> Vec<VolunteerId> {
        let workers = self.workers(stage);
        let count = self.rng.random_range(0..=most.min(workers.len() - spared));
        workers.into_iter().choose_multiple(&mut self.rng, count)
    }

    /// The trouble is all in three stages, so that it piles up.
    fn step(&mut self) {
        let at = stage(self.rng.random_range(3..=5));
        let event = self.rng.random_range(0..12);
        match event {
            0 => self.join(at),
            1 => self.some(at, usize::MAX, 1).iter().for_each(|id| self.membership.leave(*id)),
            2 => self
                .some(at, 1, 1)
                .iter()
                .for_each(|id| self.membership.flag(*id, hearthmesh_judge::Grounds::Exact)),
            3 => {
                let lost = self.some(at, usize::MAX, 1);
                self.unreachable.extend(lost);
            }
            4 => {
                for (id, enrolment) in (0..).zip(&self.enrolments) {
                    if self.rng.random() {
                        self.unreachable.remove(&VolunteerId(id));
                        self.membership.enrol(enrolment, &[0; 32]);
                    }
                }
            }
            5 => self.judge_ms += self.rng.random_range(0..400_000),
            6 => self.fall_out(at),
            _ => {
                let sizes = if event % 2 == 0 { [1, usize::MAX] } else { [usize::MAX, 1] };
                let firsts = self.some(at, sizes[0], 0);
                for second in self.some(at.next(8).unwrap(), sizes[1], 0) {
                    firsts.iter().for_each(|first| _ = self.membership.separate(*first, second));
                }
            }
        }
        self.membership.advance(self.judge_ms, &self.rng.random());
    }

    fn fall_out(&mut self, at: Stage) {
        self.tell_gateway();
        for route in self.pool.traffic(4, 1_000, None) {
            self.pool.gateways[0].handle_falling_out(self.pool.now_ms, route, at);
        }
    }

    fn tell_gateway(&mut self) {
        self.pool.roster = self.membership.roster().clone();
        self.pool.sync_all();
        for id in self.pool.roster.members.keys() {
            self.pool.gateways[0].handle_reachable(*id, !self.unreachable.contains(id));
        }
    }

    /// Once all is calm: the worker that is worst off, and how much it gets of a pipeline's share.
    fn least_served(&mut self) -> (VolunteerId, f64) {
        const DUE: u64 = 150;
        self.tell_gateway();
        self.pool.traffic(100, GRUDGE_MS, None);
        let attempts = DUE * self.pool.roster.all_pipelines() as u64;
        let mut served: BTreeMap<_, u32> =
            Stage::all(8).flat_map(|stage| self.workers(stage)).map(|id| (id, 0)).collect();
        for id in self.pool.traffic(attempts, 5 * attempts, None).iter().flatten() {
            *served.get_mut(id).expect("only workers get work") += 1;
        }
        let (id, attempts) = served.into_iter().min_by_key(|(_, attempts)| *attempts).unwrap();
        (id, f64::from(attempts) / DUE as f64)
    }
}

fn expect_fair_shares(seeds: std::ops::Range<u64>) {
    let least = seeds.map(|seed| {
        let mut history = History::new(seed);
        (0..history.rng.random_range(1..60)).for_each(|_| history.step());
        (seed, history.least_served())
    });
    let starved: Vec<_> = least.filter(|(_, (_, of_due))| *of_due < LEAST_OF_DUE).collect();
    assert!(starved.is_empty(), "{} histories; seed, who and share: {starved:.2?}", starved.len());
}

#[test]
fn after_any_history_every_worker_gets_its_share() {
    expect_fair_shares(0..1_000);
}

#[test]
#[ignore = "takes a minute or two"]
fn after_many_more_histories_too() {
    expect_fair_shares(1_000..20_000);
}

#[test]
fn a_separated_pair_does_not_meet_however_long_the_others_are_slow_or_full() {
    for is_slow in [true, false] {
        let mut pool = separated_pool();
        let mut served = 0;
        for _ in 0..1_000 {
            pool.now_ms += 10;
            pool.sync_all();
            let (now_ms, gateway) = (pool.now_ms, &mut pool.gateways[0]);
            for other in [seat(3, 1), seat(4, 1)] {
                match is_slow {
                    true => gateway.handle_behind(now_ms, other, 200_000),
                    false => gateway.handle_sessions_max(other, Some(1)),
                }
            }
            // Attempts that stay out fill the room of those that have only one cache.
            let Ok(attempt) = gateway.start(now_ms, &mut { REAL }, &[]) else { continue };
            assert_ne!(attempt.route[2..4], [seat(3, 0), seat(4, 0)]);
            served += 1;
            if is_slow {
                gateway.come_back(now_ms, &attempt);
            }
            pool.clear_audits(0);
        }
        assert!(served > 0);
    }
}

/// Two volunteers can follow only one, which is itself separated from the last of the stage before.
#[test]
fn those_who_depend_on_a_stranded_neighbour_get_their_share_too() {
    expect_fair_shares(10_782..10_783);
}

/// What a volunteer gets of its due in the 20 s after one stall. Streams keep it busy all along, with
/// a batch every `batch_ms`.
fn share_after_a_stall(batch_ms: u64) -> f64 {
    const STALL_MS: std::ops::Range<u64> = 5_000..7_000;
    let (mut pool, busy, mut backlog) = (Pool::new(2, 1, 3), seat(3, 0), Backlog::default());
    let (ms, mut batch_began_ms, mut has_first, mut served) = (Duration::from_millis, 0, false, 0);
    for now_ms in (0..STALL_MS.end + 20_000).step_by(25) {
        if now_ms >= batch_began_ms + batch_ms && !STALL_MS.contains(&now_ms) {
            backlog.handle_end(ms(now_ms - batch_began_ms), std::mem::take(&mut has_first));
            backlog.handle_start(ms(now_ms), ms(now_ms));
            batch_began_ms = now_ms;
        }
        pool.now_ms = now_ms;
        if pool.smooth_attempt(REAL).0.route.contains(&busy) {
            (has_first, served) = (true, served + u32::from(now_ms >= STALL_MS.end));
            if let Some(cost_us) = backlog.handle_attempt(ms(now_ms), Steps::Many) {
                pool.gateways[0].handle_behind(now_ms, busy, cost_us);
            }
        }
    }
    f64::from(served) / 400.0
}

#[test]
fn a_volunteer_that_is_busy_with_streams_is_held_back_only_if_they_are_slow() {
    let shares = [25, 100, 1_400].map(share_after_a_stall);
    assert!(shares[0] > 0.8 && shares[1] > 0.8 && shares[2] < 0.1, "{shares:?}");
}
