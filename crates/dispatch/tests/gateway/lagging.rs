//! A cell whose auditors cannot keep up: real dispatchers and schedulers, with sessions of two minutes as on home lines.

use std::{collections::BTreeMap, ops::Range};

use hearthmesh_dispatch::{
    AuditOrder, Departure, Ending, Payload,
    limits::STEP_WAIT_MAX_MS,
    schedule::{Decision, Needs, Number, Pulse, Resource, Room, Scheduler, Tokens, Wants},
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::{Distribution, Zipf};

use crate::pool::{Pool, REAL, clean};

const STEP_MS: u64 = 500;
const GATEWAYS: usize = 5;
const PIPELINES: u32 = 25;
/// The whole load has as many for each pipeline.
const REQUESTS_A_STEP: usize = 30;
const SESSION_MS: Range<u64> = 70_000..170_000;
const ON_TIME: Tokens =
    Tokens { took_s: 0.6, lateness: 0.85, unloaded_s: 0.6, sending_s: 0.0, is_far: true };
const WANTS: Wants =
    Wants { whole: Vec::new(), sessions: Some((1, Needs { work: 1, rows: None, input_bytes: 1 })) };

/// It shares its time evenly among its oldest audits.
#[derive(Default)]
struct Auditor {
    /// Each with its gateway, and what is left of its work.
    audits: Vec<(usize, AuditOrder, f64)>,
    /// For each second.
    work: f64,
}

/// How many requests were refused, and how many ended audited and unverified.
#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    refused: f64,
    audited: f64,
    unverified: f64,
}

struct Cell {
    pool: Pool,
    rng: StdRng,
    schedulers: Vec<Scheduler>,
    users: BTreeMap<(usize, Number), u64>,
    /// Each with when it was admitted.
    unrouted: Vec<(usize, Number, u64)>,
    /// Each with when it has its last token.
    sessions: Vec<(usize, Number, Departure, u64)>,
    auditors: [Auditor; 2],
    audits_at_once: usize,
    /// All that auditors have been given.
    work: f64,
    counts: Counts,
}

impl Cell {
    /// It has been full for minutes, with auditors to spare. Gives the work that they need in a second, too.
    fn warm(seed: u8, audits_at_once: usize) -> (Self, f64) {
        let mut pool = Pool::new(PIPELINES, GATEWAYS, seed);
        for (gateway, id) in
            (0..GATEWAYS).flat_map(|it| pool.roster.members.keys().map(move |id| (it, id)))
        {
            pool.gateways[gateway].handle_sessions_max(*id, Some(2_000));
        }
        let (users, unrouted, sessions, auditors, work, counts) = Default::default();
        let schedulers = (0..GATEWAYS).map(|_| Scheduler::default()).collect();
        let rng = StdRng::seed_from_u64(seed.into());
        let mut cell = Self {
            pool,
            rng,
            schedulers,
            users,
            unrouted,
            sessions,
            auditors,
            audits_at_once,
            work,
            counts,
        };
        cell.run(180, [1e3; 2]);
        cell.work = 0.0;
        cell.run(60, [1e3; 2]);
        let needed = cell.work / 60.0;
        (cell, needed)
    }

    /// For so many `seconds`, auditors each do so much `work` in one.
    fn run(&mut self, seconds: u64, work: [f64; 2]) -> Counts {
        self.auditors.iter_mut().zip(work).for_each(|(it, work)| it.work = work);
        for _ in 0..seconds * 1_000 / STEP_MS {
            self.pool.now_ms += STEP_MS;
            (0..GATEWAYS).for_each(|it| self.measure(it));
            (0..REQUESTS_A_STEP).for_each(|_| self.send());
            (0..GATEWAYS).for_each(|it| self.decide(it));
            self.start_and_end();
            self.audit();
            self.pool.sync_all();
        }
        std::mem::take(&mut self.counts)
    }

    fn measure(&mut self, gateway: usize) {
        let (dispatcher, scheduler) =
            (&mut self.pool.gateways[gateway], &mut self.schedulers[gateway]);
        let known = Room { has_sessions: true, connections: usize::MAX, ..Room::default() };
        scheduler.handle_room(dispatcher.room(known));
        if let Some((pulse, _)) = dispatcher.poll_pulse(self.pool.now_ms, false) {
            let pulse = Pulse { tokens: Some(ON_TIME), prompt_rows: 1_000, ..pulse };
            scheduler.handle_pulse(self.pool.now_ms, pulse);
        }
    }

    fn send(&mut self) {
        let user = Zipf::new(10_000.0, 0.8).unwrap().sample(&mut self.rng) as u64;
        let gateway = self.rng.random_range(0..GATEWAYS);
        let number = self.schedulers[gateway].open(self.pool.now_ms, user).unwrap();
        self.schedulers[gateway].join(self.pool.now_ms, number);
        self.users.insert((gateway, number), user);
    }

    fn decide(&mut self, gateway: usize) {
        let (scheduler, now_ms) = (&mut self.schedulers[gateway], self.pool.now_ms);
        while let Some((number, decision)) = scheduler.poll(now_ms, &|_| Ok(())) {
            match decision {
                Decision::Turn => scheduler.ask(number, WANTS),
                Decision::Start { .. } => {
                    scheduler.leave(number);
                    self.unrouted.push((gateway, number, now_ms));
                }
                Decision::Refuse(_) => {
                    scheduler.close(now_ms, number);
                    self.counts.refused += 1.0;
                }
            }
        }
    }

    fn start_and_end(&mut self) {
        let Pool { now_ms, ref mut gateways, .. } = self.pool;
        self.sessions.retain(|(gateway, number, departure, at_ms)| {
            let dispatcher = &mut gateways[*gateway];
            let ended =
                (now_ms >= *at_ms).then(|| dispatcher.end(now_ms, departure, Ending::Complete));
            let Some((serial, _)) = ended.flatten() else { return true };
            self.schedulers[*gateway].close(now_ms, *number);
            match dispatcher.is_audited(now_ms, serial) {
                true => self.counts.audited += 1.0,
                false => self.counts.unverified += 1.0,
            }
            false
        });
        self.unrouted.retain(|&(gateway, number, since_ms)| {
            if now_ms >= since_ms + STEP_WAIT_MAX_MS {
                self.schedulers[gateway].close(now_ms, number);
                self.counts.refused += 1.0;
                return false;
            }
            let mut payload = Payload { user: Some(self.users[&(gateway, number)]), ..REAL };
            let Ok(departure) = gateways[gateway].start(now_ms, &mut payload, &[]) else {
                return true;
            };
            self.schedulers[gateway].release(now_ms, number, &[Resource::Work]);
            self.sessions.push((
                gateway,
                number,
                departure,
                now_ms + self.rng.random_range(SESSION_MS),
            ));
            false
        });
    }

    fn audit(&mut self) {
        let Pool { now_ms, ref mut gateways, .. } = self.pool;
        for (gateway, dispatcher) in gateways.iter_mut().enumerate() {
            while let Some(order) = dispatcher.poll_audit() {
                let work = self.rng.random_range(0.5..1.5);
                let auditor = self.auditors.iter_mut().min_by_key(|it| it.audits.len()).unwrap();
                auditor.audits.push((gateway, order, work));
                self.work += work;
            }
        }
        for Auditor { audits, work } in &mut self.auditors {
            let mut left = *work * STEP_MS as f64 / 1e3;
            while left > 1e-9 && !audits.is_empty() {
                let count = audits.len().min(self.audits_at_once);
                let each =
                    audits[..count].iter().fold(left / count as f64, |least, it| least.min(it.2));
                audits[..count].iter_mut().for_each(|it| it.2 -= each);
                left -= each * count as f64;
                for (gateway, order, _) in audits.extract_if(..count, |it| it.2 <= 0.0) {
                    gateways[gateway].handle_findings(now_ms, &order, Some(clean(&order)));
                    gateways[gateway].poll_batch(u64::MAX, 0);
                }
            }
        }
    }
}

/// Auditors that take so many audits `at_once` fall to this `part` of the speed that is needed. Gives the share of answers that
/// are unverified once the sessions of before have gone, and the audited ones as a share of what auditors can do.
fn slowed(seed: u8, at_once: usize, part: f64) -> (f64, f64) {
    let (mut cell, needed) = Cell::warm(seed, at_once);
    let work = [1.0, 2.0].map(|it| it / 3.0 * part * needed);
    cell.run(240, work);
    let Counts { audited, unverified, .. } = cell.run(480, work);
    let offered = (480_000 / STEP_MS) as f64 * REQUESTS_A_STEP as f64;
    let shares = (unverified / (audited + unverified), audited / (part * offered));
    println!("seed {seed}, {at_once} at once, at {part}: {shares:.3?}");
    cell.run(60, [needed; 2]);
    assert_eq!(cell.run(60, [needed; 2]).refused, 0.0, "auditors have had room for a minute");
    shares
}

#[test]
fn slow_auditors_that_end_the_oldest_audits_first_cost_requests_and_hardly_a_label() {
    for seed in 0..2 {
        let (unverified, used) = slowed(seed, 8, 0.7);
        assert!(unverified <= 0.01 && used >= 0.9);
    }
}

#[test]
fn those_that_share_their_time_hold_settlement_up_and_yet_are_no_outage() {
    for seed in 0..2 {
        let (unverified, _) = slowed(seed, usize::MAX, 0.5);
        assert!(unverified <= 1.0 / 3.0);
    }
}

/// Sessions come by waves, and each wave holds settlement up again.
#[test]
#[should_panic(expected = "unverified <= 0.01")]
fn known_issue_3800_behind_those_more_than_one_answer_in_a_hundred_stays_unverified() {
    let (unverified, used) = slowed(0, usize::MAX, 0.5);
    assert!(unverified <= 0.01 && used >= 0.9);
}

#[test]
fn once_auditors_that_end_nothing_hold_settlement_up_nobody_is_refused() {
    let (mut cell, _) = Cell::warm(0, 8);
    cell.run(90, [0.0; 2]);
    let Counts { refused, audited, unverified } = cell.run(60, [0.0; 2]);
    assert!(refused == 0.0 && unverified > 10.0 * audited, "{refused} {audited} {unverified}");
}
