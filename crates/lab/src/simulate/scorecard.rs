//! What users got, kept as counts so that a run of any length fits in memory, and the report.
//!
//! Invariant: a promise that the run did not put to the test is never reported as kept. Raft is not
//! simulated and no classifier is trained, so promises 3 and 5 are left to drills.

use std::{collections::BTreeSet, ops::Range};

use hdrhistogram::Histogram;
use hearthmesh_judge::Tally;
use hearthmesh_protocol::{Cell, Name, VolunteerId};
use serde::Serialize;

use super::{
    attempt::Job,
    cheaters::Cheaters,
    events::{MS, SECOND},
    scores::Meter,
    settings::{Scores, Settings},
    verifiers::Verifiers,
    volunteers::{Volunteer, Volunteers},
};
use crate::{
    report::{Latency, Report, Streams, Tokens},
    rules::{self, ENOUGH_DUE, NOTICE_S, PART_S, Ruling, Share, one_in_a_thousand},
    scenario::{Fault, Harm, Node, PoolPlan, QuirkChange, Scenario, Target},
};

/// One run's report.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Run {
    /// What a drill would report too.
    #[serde(flatten)]
    pub report: Report,
    /// With the scenario and `scores`, this repeats the run exactly.
    pub secret_seed: u64,
    /// Whether every audited hop was really computed, or drawn from a pool of such hops.
    pub scores: Scores,
    /// What the judge saw and did.
    pub judge: Tally,
    /// The cheaters for whom promise 2's count ran out.
    pub missed: Vec<Name>,
    /// For each cheater, the requests from the first that it altered, inside the bound or not, to its verdict.
    pub waits: Vec<Option<u64>>,
    /// The pairs with a cheater in them that were kept apart at the end, upstream first.
    pub separated: Vec<[Name; 2]>,
}

#[derive(Default)]
pub struct Scorecard {
    /// As much of it as is simply counted.
    pub report: Report,
    /// Those of each cell.
    pub attempts: Vec<u64>,
    pub faults: u64,
    /// The answers that were on time, and are not unverified.
    pub on_time: u64,
    /// The requests that have ended without an answer.
    failed: u64,
    /// All that volunteers have sent, and the rows that they have passed on.
    sent_bytes: u64,
    sent_rows: u64,
    pub flagged: Vec<Name>,
    /// Each who applied under a new key, and again with `true` if that was let in.
    pub comebacks: Vec<(Name, bool)>,
    /// Of the answers when nothing was wrong, those that were marked unverified or became so.
    pub calm_unverified: Rate,
    /// Of the answers that came over 2 s into an outage, those that were marked audited.
    late_marks: Rate,
    /// Of the requests in an outage, those that failed.
    outage_failures: Rate,
    /// Since when there has been no majority, and whether that is all that is wrong.
    outage: Option<(u64, bool)>,
    tokens: Tokens,
    /// For whole answers, and with a language model for first tokens and for later ones.
    latencies: Waits,
    token_waits: Option<[Waits; 2]>,
    longest_gap_us: u64,
    /// The volunteers of one stage in each cell.
    per_stage: Vec<f64>,
    /// By volunteer, and when all were last weighed.
    dues: Vec<Due>,
    weighed_s: f64,
    /// The share that fell furthest short of its due.
    least_share: Option<Share>,
}

/// A volunteer's claim to work since it was last weighed.
#[derive(Clone, Copy, Default)]
struct Due {
    /// Its reasons to get less: faults, slowness, cheating or leaving.
    excuses: i32,
    /// Its cell's attempts and its own hops then.
    attempts: u64,
    hops: u32,
    speed: f64,
}

/// In microseconds, to three digits.
struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl Waits {
    /// With so many `failures`, each of which is an endless wait.
    fn percentiles(&self, failures: u64) -> Latency {
        let [p50, p99] = [0.5, 0.99].map(|share| {
            let share = share * (1.0 + failures as f64 / (self.0.len() as f64).max(0.5));
            if share > 1.0 { f64::MAX } else { self.0.value_at_quantile(share) as f64 / MS as f64 }
        });
        Latency { p50, p99 }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Rate {
    pub some: u64,
    pub all: u64,
}

impl Rate {
    fn count(&mut self, is_one: bool) {
        (self.some, self.all) = (self.some + u64::from(is_one), self.all + 1);
    }

    fn rule(self, what: &str) -> Ruling {
        one_in_a_thousand(self.some, self.all, what)
    }
}

impl Scorecard {
    pub fn new(pool: &PoolPlan) -> Self {
        let token_waits = pool.model.is_some().then(Default::default);
        let size = |cell| pool.indices_in(cell, pool.per_stage() as usize).len() as f64;
        let per_stage = Cell::all(pool.cells).map(size).collect();
        Self { token_waits, per_stage, attempts: vec![0; pool.cells], ..Self::default() }
    }

    /// Now and then it weighs the share of each who has been due enough, so that a spell without work
    /// is not lost in a long run's average.
    pub fn handle_request(&mut self, now_s: f64, volunteers: &Volunteers) {
        self.report.requests.sent += 1;
        if now_s >= self.weighed_s + PART_S {
            self.weighed_s = now_s;
            self.weigh_shares(volunteers, ENOUGH_DUE);
        }
    }

    /// The tokens at these `places` of an answer come together, after `wait_us`.
    pub fn handle_tokens(&mut self, places: Range<usize>, mut wait_us: u64) {
        if places.start > 0 {
            self.longest_gap_us = self.longest_gap_us.max(wait_us);
        }
        if let Some(waits) = &mut self.token_waits {
            places.for_each(|place| waits[place.min(1)].0 += std::mem::take(&mut wait_us));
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
        self.tokens.prompt += job.input.rows as u64;
        self.tokens.output += output as u64;
        self.report.requests.answered += 1;
        self.report.requests.unverified += u64::from(!audited);
        self.latencies.0 += now_us - job.due_us;
        if calm {
            self.calm_unverified.count(!audited);
        }
        if let Some((since_us, _)) = self.outage {
            self.outage_failures.count(false);
            if now_us > since_us + NOTICE_S as u64 * SECOND {
                self.late_marks.count(audited);
            }
        }
    }

    /// A volunteer has sent so many `bytes`, and with them passed on so many `rows`.
    pub fn handle_sent(&mut self, bytes: usize, rows: u32) {
        self.sent_bytes += bytes as u64;
        self.sent_rows += u64::from(rows);
    }

    /// The requests that have had neither an answer nor an error so far.
    pub fn open_requests(&self) -> u64 {
        let requests = self.report.requests;
        requests.sent.saturating_sub(requests.answered + self.failed)
    }

    pub fn handle_failure(&mut self, job: &Job) {
        self.failed += 1;
        let in_outage =
            self.outage.is_some_and(|(since_us, alone)| alone && since_us <= job.due_us);
        if in_outage {
            self.outage_failures.count(true);
        }
    }

    pub fn handle_health(&mut self, now_us: u64, has_majority: bool, all_serve: bool) {
        let (since_us, alone) = self.outage.unwrap_or((now_us, true));
        self.outage = (!has_majority).then_some((since_us, alone && all_serve));
    }

    /// Compares a volunteer's latest work with its due, and starts again with so many more `excuses`.
    pub fn weigh_share(&mut self, id: VolunteerId, volunteer: &Volunteer, excuses: i32) {
        self.dues.resize(self.dues.len().max(id.0 as usize + 1), Due::default());
        let (own, hops) = (&mut self.dues[id.0 as usize], volunteer.work.hops);
        let (cell, attempts) = (volunteer.cell.index(), self.attempts[volunteer.cell.index()]);
        let due = own.speed * (attempts - own.attempts) as f64 / self.per_stage[cell];
        let got = f64::from(hops - own.hops);
        let is_least = self.least_share.as_ref().is_none_or(|it| got / due < it.got / it.due);
        if own.excuses == 0 && due >= ENOUGH_DUE && is_least {
            // Where uplinks are full, many attempts never get as far as a later stage.
            let had_room = volunteer.uplink.is_none() || self.failed == 0;
            self.least_share = Some(Share {
                whose: volunteer.name.to_string(),
                got,
                due,
                line_carries: None,
                had_room,
            });
        }
        let speed = volunteer.speed(volunteer.orders.is_held_in_exact());
        *own = Due { excuses: own.excuses + excuses, attempts, hops, speed };
    }

    fn weigh_shares(&mut self, volunteers: &Volunteers, least_due: f64) {
        for (id, volunteer) in volunteers.all.iter().enumerate() {
            let cell = volunteer.cell.index();
            let attempts = self.attempts[cell] - self.dues[id].attempts;
            if attempts as f64 >= least_due * self.per_stage[cell] {
                self.weigh_share(VolunteerId(id as u32), volunteer, 0);
            }
        }
    }

    pub fn conclude(
        mut self,
        (scenario, settings): (&Scenario, Settings),
        volunteers: &Volunteers,
        Cheaters(mut cheaters): Cheaters,
        verifiers: &Verifiers,
        meter: &Meter,
    ) -> Run {
        self.weigh_shares(volunteers, 0.0);
        let hung = self.open_requests();
        self.report.cheaters = cheaters.iter_mut().map(|it| it.conclude()).collect();
        let (accounts, report) = (cheaters.iter().map(|it| &it.account), &mut self.report);
        let (judge, replays) = (verifiers.judge.tally(), &verifiers.replays);
        let failures = report.requests.sent.saturating_sub(report.requests.answered);
        report.on_time_share = self.on_time as f64 / report.requests.sent.max(1) as f64;
        report.wire_bytes_per_row =
            (self.sent_rows > 0).then(|| self.sent_bytes as f64 / self.sent_rows as f64);
        report.requests.wrong = meter.answers_wrong;
        report.latency_ms = self.latencies.percentiles(failures);
        report.streams = self.token_waits.map(|[first, later]| Streams {
            tokens: self.tokens,
            first_token_ms: first.percentiles(failures),
            token_gap_ms: later.percentiles(failures),
        });
        report.hops.served = volunteers.all.iter().map(|it| u64::from(it.work.hops)).sum();
        let figures = [
            ("answers_checked", meter.answers_checked as f64),
            ("requests_failed", failures as f64),
            ("token_gap_ms_most", self.longest_gap_us as f64 / 1e3),
            ("faults_carried_out", self.faults as f64),
            ("attempts", self.attempts.iter().sum::<u64>() as f64),
            ("volunteers_enrolled", volunteers.all.len() as f64),
            ("batches", verifiers.work.batches as f64),
            ("progress_reports", verifiers.work.progress_reports as f64),
            ("laggards_sent", verifiers.work.laggards_sent as f64),
            ("roster_changes_sent", verifiers.work.roster_changes_sent as f64),
            ("verifier_replays", replays.len() as f64),
        ];
        report.figures.extend(figures.map(|(name, figure)| (name.into(), figure)));

        rules::enter_no_false_blame(judge.clean_hops > 0, self.least_share.as_slice(), report);
        let honest = volunteers.all.iter().filter(|it| it.cheater.is_none()).map(|it| &it.work);
        let quarantined = honest.clone().map(|it| f64::from(it.quarantined)).sum();
        rules::enter_quarantine(
            scenario,
            quarantined,
            honest.map(|it| f64::from(it.hops)).sum(),
            report,
        );
        let never = |Rate { some, all }, what| {
            Ruling::new(all > 0, (some > 0).then(|| format!("{some} of {all} {what}")))
        };
        let if_verified = |ruling: Ruling| {
            if scenario.pool.verification && ruling.tested { ruling } else { Ruling::default() }
        };
        let stays_audited =
            || self.calm_unverified.rule("answers were unverified with nothing wrong");
        let no_majority =
            never(self.late_marks, "answers over 2 s into an outage are marked audited")
                .and(self.outage_failures.rule("requests failed during an outage"))
                .and(stays_audited());
        let wrong = Rate { some: meter.answers_wrong, all: meter.answers_checked };
        let hung = Rate { some: hung, all: report.requests.sent };
        let mut differed = Rate::default();
        replays.iter().for_each(|is_same| differed.count(!is_same));
        for (name, ruling) in [
            ("detection", rules::detection(accounts.clone().filter(|it| it.has_begun()))),
            ("no_majority", if_verified(no_majority)),
            ("right_answers", never(wrong, "answers were wrong")),
            ("one_answer_or_error", never(hung, "requests were left hanging")),
            ("colluders", rules::colluders(scenario, accounts.clone(), &self.flagged)),
            ("stays_audited", if_verified(stays_audited())),
            ("flagged_stay_out", rules::flagged_stay_out(self.comebacks.into_iter())),
            ("judge_replays_alike", never(differed, "restored judges differed")),
        ] {
            ruling.enter(name, report);
        }

        let pairs = verifiers.judge.roster().separated.iter();
        let pairs = pairs.map(|(up, down)| [&volunteers[*up], &volunteers[*down]]);
        let with_a_cheater = pairs.filter(|pair| pair.iter().any(|it| it.cheater.is_some()));
        Run {
            report: self.report,
            secret_seed: settings.secret_seed,
            scores: settings.scores,
            judge,
            missed: accounts.filter(|it| it.is_missed()).map(|it| it.report().volunteer).collect(),
            waits: cheaters.iter().map(|it| it.wait).collect(),
            separated: with_a_cheater.map(|pair| pair.map(|it| it.name)).collect(),
        }
    }
}

/// Enters whether slow or hostile volunteers cost others more than 0.1% of the requests. If they may
/// have, `run` is given the scenario with those volunteers dead, to see whether the rest had room.
pub fn enter_nobody_stops_the_pool(
    scenario: &Scenario,
    report: &mut Report,
    run: impl FnOnce(&Scenario) -> Report,
) {
    let slow = scenario.quirks.iter().filter(|quirk| quirk.change == QuirkChange::Slow);
    let cheaters = scenario.cheaters.iter().map(|cheater| cheater.volunteer);
    let far = scenario.pool.far_ms.keys().copied();
    let culprits: BTreeSet<_> =
        slow.map(|quirk| quirk.volunteer).chain(cheaters).chain(far).collect();
    let failures = |Report { requests, .. }: &Report| {
        let what = "requests failed; the others alone would have coped";
        one_in_a_thousand(requests.sent - requests.answered, requests.sent, what)
    };
    let mut ruling = if culprits.is_empty() { Ruling::default() } else { failures(report) };
    if !ruling.breaches.is_empty() {
        let mut without = Scenario { cheaters: Vec::new(), ..scenario.clone() };
        without.faults.extend(culprits.into_iter().map(|name| Fault {
            at_s: 0.0,
            for_s: None,
            harm: Harm::Kill,
            target: Target::One(Node::Volunteer(name)),
            age_s: 0.0,
            one_way: None,
        }));
        if !failures(&run(&without)).breaches.is_empty() {
            ruling = Ruling::default();
        }
    }
    ruling.enter("nobody_stops_the_pool", report);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::Requests;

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
}
