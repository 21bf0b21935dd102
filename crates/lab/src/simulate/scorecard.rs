//! What users got, kept as counts so that a run of any length fits in memory, and the report.
//!
//! Invariant: a promise that the run did not put to the test is never reported as kept. Raft is not
//! simulated and no classifier is trained, so promises 3 and 5 are left to drills.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use hearthmesh_protocol::{Name, VolunteerId};

use super::{
    Run,
    agenda::{MS, SECOND},
    trips::Job,
    world::World,
};
use crate::{
    deadline::DEADLINE,
    limits::{
        ENOUGH_DUE, NOTICE_S, PART_S, is_quarantine_rare, is_starved, over_one_in_a_thousand,
    },
    report::{Hops, Latency, Promises, Report, Requests, Streams, Tokens},
    scenario::{Fault, Harm, QuirkChange, Scenario, Target},
    stop::ANSWERS,
};

const NOTICE_US: u64 = (NOTICE_S * SECOND as f64) as u64;
/// Latencies are counted by the top bits of their `f32`, which is to within 0.8%.
const LATENCY_SHIFT: u32 = 16;

#[derive(Default)]
pub struct Scorecard {
    pub requests: Requests,
    pub trips: u64,
    pub hops_recomputed: u64,
    pub faults: u64,
    pub honest_flagged: Vec<Name>,
    pub comebacks: u64,
    pub comebacks_let_in: u64,
    latencies: Waits,
    /// With a language model: its tokens, and the waits for first ones and for later ones.
    streams: Option<(Tokens, [Waits; 2])>,
    /// Since when there has been no majority, and whether that is all that is wrong.
    outage: Option<(u64, bool)>,
    /// Of the answers that came over 2 s into an outage, those that were marked audited.
    late_marks: Share,
    /// Of the requests in an outage, those that failed.
    outage_failures: Share,
    /// Of the answers when nothing was wrong, those that were marked unverified or became so.
    calm_unverified: Share,
    /// When shares of work were last weighed.
    weighed_s: f64,
    /// The healthy honest volunteer with the least of its due, and that part.
    least_share: Option<(f64, Name)>,
    /// The first for whom that was too little.
    starved: Option<(f64, Name)>,
}

/// How many waits there were of each length.
#[derive(Default)]
struct Waits(Vec<u64>);

impl Waits {
    fn count(&mut self, wait_us: u64) {
        let bin = ((wait_us.max(1) as f32).to_bits() >> LATENCY_SHIFT) as usize;
        if self.0.len() <= bin {
            self.0.resize(bin + 1, 0);
        }
        self.0[bin] += 1;
    }

    /// With so many `failures`, each of which is an endless wait.
    fn percentiles(&self, failures: u64) -> Latency {
        let all = self.0.iter().sum::<u64>() + failures;
        let [p50, p99] = [50, 99].map(|percent| {
            let mut rank = (all * percent).div_ceil(100);
            let bin = self.0.iter().position(|count| {
                rank = rank.saturating_sub(*count);
                rank == 0
            });
            let none = if all == 0 { 0.0 } else { f64::MAX };
            bin.map_or(none, |bin| {
                f64::from(f32::from_bits((bin as u32) << LATENCY_SHIFT)) / MS as f64
            })
        });
        Latency { p50, p99 }
    }
}

#[derive(Clone, Copy, Default)]
struct Share {
    some: u64,
    all: u64,
}

impl Share {
    fn count(&mut self, is_one: bool) {
        (self.some, self.all) = (self.some + u64::from(is_one), self.all + 1);
    }

    fn is_rare(self) -> bool {
        !over_one_in_a_thousand(self.some, self.all)
    }
}

impl Scorecard {
    pub fn new(has_streams: bool) -> Self {
        Self { streams: has_streams.then(Default::default), ..Self::default() }
    }

    /// The tokens at these `places` of an answer come together, after `wait_us`.
    pub fn handle_tokens(&mut self, places: Range<usize>, mut wait_us: u64) {
        if let Some((_, waits)) = &mut self.streams {
            places.for_each(|place| waits[place.min(1)].count(std::mem::take(&mut wait_us)));
        }
    }

    pub fn handle_answer(
        &mut self,
        now_us: u64,
        job: &Job,
        output: usize,
        audited: bool,
        calm: bool,
    ) {
        if let Some((tokens, _)) = &mut self.streams {
            tokens.prompt += job.input.rows as u64;
            tokens.output += output as u64;
        }
        self.requests.answered += 1;
        self.requests.unverified += u64::from(!audited);
        self.latencies.count(now_us - job.due_us);
        if calm {
            self.calm_unverified.count(!audited);
        }
        if let Some((since_us, _)) = self.outage {
            self.outage_failures.count(false);
            if now_us > since_us + NOTICE_US {
                self.late_marks.count(audited);
            }
        }
    }

    pub fn handle_failure(&mut self, due_us: u64) {
        if self.outage.is_some_and(|(since_us, alone)| alone && since_us <= due_us) {
            self.outage_failures.count(true);
        }
    }

    /// A trip was written off. It `counts` if its answer was audited, and nothing was wrong since.
    pub fn handle_write_off(&mut self, counts: bool) {
        self.calm_unverified.some += u64::from(counts);
    }

    pub fn handle_health(&mut self, now_us: u64, has_majority: bool, all_serve: bool) {
        let (since_us, alone) = self.outage.unwrap_or((now_us, true));
        self.outage = (!has_majority).then_some((since_us, alone && all_serve));
    }
}

/// Enters whether slow or hostile volunteers cost others more than 0.1% of the requests. If they may
/// have, `run` is given the scenario with those volunteers dead, to see whether the rest had room.
pub fn enter_nobody_stops_the_pool(
    scenario: &Scenario,
    report: &mut Report,
    run: impl FnOnce(&Scenario) -> Report,
) {
    const NAME: &str = "nobody_stops_the_pool";
    let slow = scenario.quirks.iter().filter(|quirk| quirk.change == QuirkChange::Slow);
    let cheaters = scenario.cheaters.iter().map(|cheater| cheater.volunteer);
    let far = scenario.pool.far_ms.keys().copied();
    let culprits: BTreeSet<_> =
        slow.map(|quirk| quirk.volunteer).chain(cheaters).chain(far).collect();
    let failed = |it: &Report| Share {
        some: it.requests.sent - it.requests.answered,
        all: it.requests.sent,
    };
    let (own, mut rulings) = (failed(report), Rulings::default());
    let tested = !culprits.is_empty() && own.all > 0;
    let rest_had_room = || {
        let mut without = Scenario { cheaters: Vec::new(), ..scenario.clone() };
        without.faults.extend(culprits.iter().map(|name| Fault {
            at_s: 0.0,
            for_s: None,
            harm: Harm::Kill,
            target: Target::Volunteer(*name),
            age_s: 0.0,
            one_way: None,
        }));
        failed(&run(&without)).is_rare()
    };
    let breach = (tested && !own.is_rare() && rest_had_room()).then(|| {
        format!("{} of {} requests failed; the others alone would have coped", own.some, own.all)
    });
    report.also_promised.insert(NAME.into(), rulings.rule(NAME, tested && own.is_rare(), breach));
    report.violations.extend(rulings.0);
}

/// Gathers the breaches of each promise.
#[derive(Default)]
struct Rulings(Vec<String>);

impl Rulings {
    fn rule(
        &mut self,
        promise: &str,
        tested: bool,
        breaches: impl IntoIterator<Item = String>,
    ) -> Option<bool> {
        let before = self.0.len();
        self.0.extend(breaches.into_iter().map(|breach| format!("{promise}: {breach}")));
        if self.0.len() > before { Some(false) } else { tested.then_some(true) }
    }
}

impl World<'_> {
    /// Weighs the share of each who has been due enough, so that a spell without work is not lost in
    /// a long run's average.
    pub fn weigh_shares_if_due(&mut self, now_s: f64) {
        if now_s < self.scorecard.weighed_s + PART_S {
            return;
        }
        self.scorecard.weighed_s = now_s;
        let enough = ENOUGH_DUE as u64 * u64::from(self.scenario.pool.per_stage());
        for id in self.volunteers.by_name.values().copied().collect::<BTreeSet<_>>() {
            let trips = self.scorecard.trips;
            if self.volunteers[id].due_since.is_some_and(|(since, _)| trips - since >= enough) {
                self.weigh_share(id);
                self.volunteers[id].due_since = Some((trips, self.volunteers[id].served));
            }
        }
    }

    /// Compares a healthy honest volunteer's latest work with its due, and ends that count.
    pub fn weigh_share(&mut self, id: VolunteerId) {
        let (volunteer, card) = (&mut self.volunteers[id], &mut self.scorecard);
        let Some((since, served)) = volunteer.due_since.take() else { return };
        let speed = if volunteer.orders.exact { volunteer.exact_speed } else { 1.0 };
        let due = speed * (card.trips - since) as f64 / f64::from(self.scenario.pool.per_stage());
        let got = f64::from(volunteer.served - served);
        let share = got / due;
        card.starved =
            card.starved.or(is_starved(got, due, true).then_some((share, volunteer.name)));
        if due >= ENOUGH_DUE && card.least_share.is_none_or(|(least, _)| share < least) {
            card.least_share = Some((share, volunteer.name));
        }
    }

    pub fn conclude(mut self) -> Run {
        (0..self.volunteers.all.len() as u32).for_each(|id| self.weigh_share(VolunteerId(id)));
        self.scorecard.requests.wrong = self.bench.answers_wrong;
        let (separated, mut rulings) = (self.separated(), Rulings::default());
        let (mut cheaters, mut missed, mut detected) = (Vec::new(), Vec::new(), false);
        for (report, deadline) in self.careers.iter_mut().map(|career| career.conclude()) {
            let (name, count) = (report.volunteer, deadline.elapsed());
            detected |= report.flagged_at_s.and(count).is_some();
            missed.extend(count.filter(|_| deadline.is_missed()).map(|count| (name, count)));
            cheaters.push(report);
        }
        let card = &self.scorecard;
        let late = missed.iter().map(|(name, count)| {
            format!("{name} carried {count} requests unflagged; {DEADLINE} are allowed")
        });
        let promises = Promises {
            no_false_blame: self.no_false_blame(&mut rulings),
            detection: rulings.rule("detection", detected, late),
            no_majority: self.no_majority(&mut rulings),
            ..Promises::default()
        };
        let (quarantined, honest_hops) = self.honest_hops();
        let figures = [
            ("answers_checked", Some(self.bench.answers_checked as f64)),
            ("faults_carried_out", Some(card.faults as f64)),
            ("trips", Some(card.trips as f64)),
            ("volunteers_enrolled", Some(self.volunteers.all.len() as f64)),
            ("verifier_replays", Some(self.verifiers.replays.len() as f64)),
            ("honest_hops_in_quarantine", Some(quarantined / honest_hops.max(1.0))),
            ("least_share_of_due", card.least_share.map(|(share, _)| share)),
        ];
        let figures = figures.into_iter().filter_map(|(name, figure)| Some((name, figure?)));
        let figures = figures.chain(self.verifiers.figures());
        let failures = card.requests.sent - card.requests.answered;
        let report = Report {
            promises,
            also_promised: self.also_promised(&separated, &mut rulings),
            violations: rulings.0,
            requests: card.requests,
            latency_ms: card.latencies.percentiles(failures),
            streams: card.streams.as_ref().map(|(tokens, [first, later])| Streams {
                tokens: *tokens,
                first_token_ms: first.percentiles(failures),
                token_gap_ms: later.percentiles(failures),
            }),
            honest_flagged: card.honest_flagged.clone(),
            cheaters,
            hops: Hops {
                served: self.volunteers.all.iter().map(|it| u64::from(it.served)).sum(),
                recomputed_by_trusted: card.hops_recomputed,
            },
            figures: figures.map(|(name, figure)| (name.into(), figure)).collect(),
            ..Report::default()
        };
        let (secret_seed, scores) = (self.settings.secret_seed, self.settings.scores);
        let missed = missed.into_iter().map(|(name, _)| name).collect();
        let waits = self.careers.iter().map(|career| career.wait()).collect();
        Run {
            report,
            missed,
            waits,
            secret_seed,
            scores,
            judge: self.verifiers.judge.tally(),
            separated,
        }
    }

    /// Those in quarantine, and all.
    fn honest_hops(&self) -> (f64, f64) {
        let honest = self.volunteers.all.iter().filter(|it| it.career.is_none());
        honest.fold((0.0, 0.0), |(quarantined, all), it| {
            (quarantined + f64::from(it.quarantined), all + f64::from(it.served))
        })
    }

    fn no_false_blame(&self, rulings: &mut Rulings) -> Option<bool> {
        let card = &self.scorecard;
        let flagged =
            card.honest_flagged.iter().map(|name| format!("{name} is honest, and was flagged"));
        let starved =
            card.starved.map(|(share, name)| format!("{name} got {share:.2} of its share of work"));
        let tested = self.verifiers.judge.tally().clean_hops > 0;
        rulings.rule("no_false_blame", tested, flagged.chain(starved))
    }

    fn no_majority(&self, rulings: &mut Rulings) -> Option<bool> {
        let Scorecard { late_marks, outage_failures, calm_unverified, .. } = self.scorecard;
        if late_marks.all == 0 || !self.scenario.pool.verification {
            return None;
        }
        let breaches = [
            (late_marks.some > 0, late_marks, "answers over 2 s into an outage are marked audited"),
            (!outage_failures.is_rare(), outage_failures, "requests failed during an outage"),
            (!calm_unverified.is_rare(), calm_unverified, "answers were unverified in calm times"),
        ];
        let breaches = breaches.into_iter().filter(|(is_breach, ..)| *is_breach);
        let breaches = breaches.map(|(_, it, what)| format!("{} of {} {what}", it.some, it.all));
        rulings.rule("no_majority", true, breaches)
    }

    fn also_promised(
        &self,
        separated: &[[Name; 2]],
        rulings: &mut Rulings,
    ) -> BTreeMap<String, Option<bool>> {
        let (card, replays) = (&self.scorecard, &self.verifiers.replays);
        let pairs = self.careers.iter().flat_map(|first| {
            first.spoilt_with.iter().filter_map(|(second, spoilt)| {
                let plans = [first.plan(), self.careers[*second].plan()];
                let each_window = spoilt / first.carried().div_ceil(ANSWERS).max(1);
                plans[0]
                    .splits_with(plans[1])
                    .then_some((plans.map(|it| it.volunteer), each_window))
            })
        });
        let ended = |(pair, spoilt): ([Name; 2], u64)| {
            let flagged = pair.iter().all(|name| self.flagged.contains_key(name));
            spoilt <= DEADLINE && (separated.contains(&pair) || flagged)
        };
        // Where a stage has one volunteer left, promise 1 comes first.
        let is_last = |own: &Name| {
            let others = self.flagged.keys().filter(|it| it.stage == own.stage && *it != own);
            others.count() as u32 + 1 >= self.scenario.pool.per_stage()
        };
        let unstopped =
            pairs.clone().find(|(pair, spoilt)| *spoilt > DEADLINE && !pair.iter().any(is_last));
        let unstopped = unstopped.map(|([up, down], spoilt)| {
            format!("{up} and {down} spoilt {spoilt} answers side by side")
        });
        let mut careers = self.careers.iter().filter(|it| !is_last(&it.plan().volunteer));
        let unstopped = unstopped.or_else(|| {
            careers.find_map(|it| Some(format!("{} {}", it.plan().volunteer, it.stop.breach()?)))
        });
        let any_stopped = self.careers.iter().any(|it| it.stop.quarantined_after().is_some());
        let (quarantined, honest_hops) = self.honest_hops();
        let is_rare = is_quarantine_rare(self.scenario, quarantined, honest_hops);
        let too_often = (is_rare == Some(false))
            .then(|| format!("{quarantined} of {honest_hops} honest hops were in quarantine"));
        let count = |count: u64, what: &str| (count > 0).then(|| format!("{count} {what}"));
        let calm = card.calm_unverified;
        let promised_audits = self.scenario.pool.verification && calm.all > 0;
        let unverified = count(calm.some, "answers were unverified with nothing wrong");
        let differed = replays.iter().filter(|same| !**same).count() as u64;
        let checks = [
            (
                "right_answers",
                self.bench.answers_checked > 0,
                count(card.requests.wrong, "were wrong"),
            ),
            ("colluders", any_stopped || pairs.clone().any(ended), unstopped),
            ("seldom_in_quarantine", is_rare.is_some(), too_often),
            (
                "stays_audited",
                promised_audits,
                unverified.filter(|_| promised_audits && !calm.is_rare()),
            ),
            ("flagged_stay_out", card.comebacks > 0, count(card.comebacks_let_in, "got back in")),
            (
                "judge_replays_alike",
                !replays.is_empty(),
                count(differed, "restored judges differed"),
            ),
        ];
        let ruled = |(name, tested, breach): (&str, _, _)| {
            (name.into(), rulings.rule(name, tested, breach))
        };
        checks.into_iter().map(ruled).collect()
    }

    fn separated(&self) -> Vec<[Name; 2]> {
        let pairs = self.verifiers.judge.roster().separated.iter();
        let pairs = pairs.map(|(up, down)| [&self.volunteers[*up], &self.volunteers[*down]]);
        let with_a_cheater = pairs.filter(|pair| pair.iter().any(|it| it.career.is_some()));
        with_a_cheater.map(|pair| pair.map(|volunteer| volunteer.name)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulate::{Scores, Settings, Stock, world::TRAFFIC_BEGINS_US};

    #[test]
    fn failures_are_held_against_the_pool_if_it_copes_without_its_cheaters() {
        let of_1000 = |failed: u64| Report {
            requests: Requests { sent: 1000, answered: 1000 - failed, ..Requests::default() },
            ..Report::default()
        };
        let ruled = |text, failed, failed_without| {
            let mut report = of_1000(failed);
            enter_nobody_stops_the_pool(&Scenario::parse(text).unwrap(), &mut report, |without| {
                assert_eq!((without.cheaters.len(), without.faults.len()), (0, 1));
                of_1000(failed_without)
            });
            report.also_promised["nobody_stops_the_pool"]
        };
        let ruled_with_cheater =
            [(1, 0), (2, 1), (2, 2)].map(|it| ruled("cheater = [{}]", it.0, it.1));
        assert_eq!(ruled_with_cheater, [Some(true), Some(false), None]);
        assert_eq!(ruled("", 0, 0), None);
    }

    /// What is broken in a pool that has just been founded, once `tamper` has changed its counts.
    fn broken_by(text: &str, tamper: impl FnOnce(&mut World)) -> Vec<String> {
        let (scenario, stock) = (Scenario::parse(text).unwrap(), Stock::new(1, 256));
        let mut world = World::new(&scenario, &stock, Settings::new(1, Scores::Pooled));
        world.run_until(TRAFFIC_BEGINS_US);
        tamper(&mut world);
        let report = world.conclude().report;
        report.all_promises().filter(|it| it.1 == Some(false)).map(|it| it.0.into()).collect()
    }

    #[test]
    fn a_minute_without_work_is_caught_also_after_a_fault() {
        let minutes = |world: &mut World, idle_in| {
            for minute in 1..10 {
                world.scorecard.trips += 5000;
                world.volunteers.all.iter_mut().for_each(|it| it.served += 1000);
                world.volunteers.all[0].served -= if minute == idle_in { 1000 } else { 0 };
                world.weigh_shares_if_due(f64::from(minute) * PART_S);
            }
        };
        assert_eq!(broken_by("", |world| minutes(world, 0)), [""; 0]);
        assert_eq!(broken_by("", |world| minutes(world, 5)), ["no_false_blame"]);
        let after_a_fault = broken_by("", |world| {
            let target = Target::Volunteer(world.volunteers.all[0].name);
            let (harm, for_s) = (Harm::Pause, Some(1.0));
            world.harm(Fault { at_s: 0.0, for_s, harm, target, age_s: 0.0, one_way: None });
            world.run_until(TRAFFIC_BEGINS_US + 20 * SECOND);
            minutes(world, 5);
        });
        assert_eq!(after_a_fault, ["no_false_blame"]);
    }

    #[test]
    fn scaling_neighbours_and_answers_that_are_written_off_are_caught() {
        let pair = "cheater = [{ volunteer = 's3-0', attack = 'scale', strength = 0.95 },
                               { volunteer = 's4-0', attack = 'scale', strength = 0.95 }]";
        let spoil = |world: &mut World| world.careers[0].spoilt_with = [(1, DEADLINE + 1)].into();
        assert_eq!(broken_by(pair, spoil), ["colluders"]);
        let written_off = broken_by("", |World { scorecard, .. }| {
            (0..999).for_each(|_| scorecard.calm_unverified.count(false));
            scorecard.handle_write_off(true);
        });
        assert_eq!(written_off, ["stays_audited"]);
    }
}
