//! Volunteers go away together, and come back with their hops or without. Unless a test says so, nobody cheats.

use std::collections::BTreeSet;

use hearthmesh_dispatch::{AuditOrder, Ends};
use hearthmesh_protocol::{
    ABSENCE_MAX_MS, Change, Finding, Findings, LostRecheck, Outcome, Recheck, Report, RequestId,
    Stage, StageSet, VolunteerId,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::pool::{CANARY, Pool, REAL, clean, seat, stage};

/// One pipeline, and all that its gateway has concluded and reported.
struct Street {
    pool: Pool,
    away: StageSet,
    /// Those that have lost every hop so far.
    blank: StageSet,
    /// They have spoilt every answer of which they hide a hop.
    is_wrong: bool,
    tainted: BTreeSet<u64>,
    checked: BTreeSet<u64>,
    reports: Vec<Report>,
}

impl Street {
    fn new(seed: u8) -> Self {
        let (away, blank, tainted, checked, reports) = Default::default();
        Self {
            pool: Pool::new(1, 1, seed),
            away,
            blank,
            is_wrong: false,
            tainted,
            checked,
            reports,
        }
    }

    fn with(is_wrong: bool) -> Self {
        Self { is_wrong, ..Self::new(1) }
    }

    /// The answer is tainted and the stops are to be published if it is wrong. Otherwise it is only unverified.
    fn assert_outcome_of_silence(&mut self, serial: u64) {
        assert_eq!(self.tainted, self.is_wrong.then_some(serial).into_iter().collect());
        assert!(self.is_wrong || self.pool.gateways[0].poll_written_off().contains(&serial));
        let spoilers = self.named(|it| if let Report::Spoilt(id) = it { Some(*id) } else { None });
        assert!(!self.withheld().is_empty());
        assert_eq!(spoilers, if self.is_wrong { self.withheld() } else { Vec::new() });
    }

    fn set_away(&mut self, away: StageSet) {
        self.away = away;
        self.pool.now_ms += 100;
        self.pool.sync_all();
        for (it, number) in Stage::all(8).zip(1..) {
            self.pool.gateways[0].handle_reachable(seat(number, 0), !away.contains(it));
        }
    }

    /// What an auditor finds in a coarse class. The gateway has the first tensor and the last.
    fn findings(&self, order: &AuditOrder) -> Findings {
        let silent = self.away.union(self.blank);
        let is_lost = |sender: Stage| {
            silent.contains(sender) && sender.next(8).is_some_and(|it| silent.contains(it))
        };
        let mut findings = clean(order);
        for at in 0..findings.hops.len() {
            let own = findings.hops[at].stage;
            for sender in own.previous().into_iter().chain([own]).filter(|it| is_lost(*it)) {
                findings.hops[at].outcome = Outcome::Unseen;
                if order.scope.due {
                    findings.doubt_pair(sender, 8);
                }
            }
        }
        if order.scope.is_recheck() {
            findings.lost = Stage::all(8).filter(|it| is_lost(*it)).collect();
        }
        if self.is_wrong && order.scope.answer && findings.recomputed() != order.scope.hops {
            findings.divergence = Some(0.4);
        }
        findings
    }

    /// Makes every audit that is ordered, until none is left.
    fn audit(&mut self) {
        loop {
            self.pool.sync_all();
            let orders = std::iter::from_fn(|| self.pool.gateways[0].poll_audit());
            let orders = Vec::from_iter(orders);
            for order in &orders {
                let (findings, now_ms) = (self.findings(order), self.pool.now_ms);
                let ending = self.pool.gateways[0].handle_findings(now_ms, order, Some(findings));
                self.tainted.extend(ending.tainted.then_some(order.serial));
                self.checked.extend(ending.checked.then_some(order.serial));
            }
            if let Some(batch) = self.pool.gateways[0].poll_batch(u64::MAX, 0) {
                self.pool.gateways[0].handle_saved(batch.id, self.pool.roster.version);
                self.reports.extend(batch.reports);
            }
            if orders.is_empty() {
                return;
            }
        }
    }

    fn wait(&mut self, ms: u64) {
        self.pool.now_ms += ms;
        self.pool.sync_all();
        self.audit();
    }

    fn named(&self, by: fn(&Report) -> Option<VolunteerId>) -> Vec<VolunteerId> {
        let mut named = Vec::from_iter(self.reports.iter().filter_map(by));
        named.sort();
        named
    }

    fn withheld(&self) -> Vec<VolunteerId> {
        self.named(Report::withholder)
    }

    fn absent(&self) -> Vec<VolunteerId> {
        self.named(|it| if let Report::Absent(id) = it { Some(*id) } else { None })
    }

    /// Those that the judge would still have in a term.
    fn in_a_term(&self) -> BTreeSet<VolunteerId> {
        let mut unshown = BTreeSet::new();
        for report in &self.reports {
            match report {
                Report::Audit(audit) => {
                    let silent = audit.findings.unopened.iter();
                    unshown.extend(silent.map(|it| (audit.route[it.position()], audit.request)));
                }
                Report::Shown(id, request) => _ = unshown.remove(&(*id, *request)),
                _ => {}
            }
        }
        unshown.into_iter().map(|(id, _)| id).collect()
    }
}

fn pair() -> StageSet {
    StageSet::at(2..4)
}

/// The pair goes just before it is asked to open a drawn attempt, whose serial is given.
fn cut_off_pair() -> (Street, u64) {
    cut_off_pair_of(Street::new(1))
}

fn cut_off_pair_of(mut street: Street) -> (Street, u64) {
    let serial = street.pool.attempt(0, CANARY).unwrap().serial;
    street.set_away(pair());
    street.audit();
    (street, serial)
}

#[test]
fn an_absence_leaves_a_drawn_answer_unverified_until_its_hops_are_shown() {
    let (mut street, serial) = cut_off_pair();
    assert_eq!(street.pool.gateways[0].poll_written_off(), [serial]);
    assert_eq!(street.in_a_term(), [seat(3, 0), seat(4, 0)].into());
    street.wait(ABSENCE_MAX_MS - 1_000);
    street.set_away(StageSet::NONE);
    street.audit();
    assert_eq!(street.checked, [serial].into());
    assert!(street.tainted.is_empty() && street.in_a_term().is_empty());
    assert_eq!([street.withheld(), street.absent()], [[], []]);
}

#[test]
fn one_that_is_back_need_not_wait_for_its_neighbour() {
    let (mut street, serial) = cut_off_pair();
    street.set_away(StageSet::only(stage(4)));
    street.audit();
    assert!(street.checked.contains(&serial) && street.in_a_term().is_empty());
}

#[test]
fn a_pair_that_is_back_and_shows_nothing_is_stopped_and_its_drawn_answer_is_tainted_if_wrong() {
    for is_wrong in [false, true] {
        let (mut street, serial) = cut_off_pair_of(Street::with(is_wrong));
        street.blank = pair();
        street.set_away(StageSet::only(stage(4)));
        street.audit();
        assert!(street.withheld().is_empty(), "the other may have it");
        street.set_away(StageSet::NONE);
        street.audit();
        street.assert_outcome_of_silence(serial);
        assert_eq!(street.withheld(), [seat(3, 0), seat(4, 0)]);
    }
}

#[test]
fn a_pair_that_stays_away_has_its_past_doubted_once_and_can_still_show_its_hops() {
    let (mut street, _) = cut_off_pair();
    (0..3).for_each(|_| street.wait(ABSENCE_MAX_MS));
    assert_eq!(street.absent(), [seat(3, 0), seat(4, 0)]);
    street.set_away(StageSet::NONE);
    street.audit();
    assert!(street.tainted.is_empty() && street.withheld().is_empty());
    assert!(street.in_a_term().is_empty());
}

#[test]
fn a_pair_that_goes_again_whenever_it_is_asked_is_stopped_at_its_third_return() {
    for is_wrong in [false, true] {
        let (mut street, serial) = cut_off_pair_of(Street::with(is_wrong));
        for returns in 1..=3 {
            assert!(street.withheld().is_empty(), "after {returns}");
            street.set_away(StageSet::NONE);
            street.pool.sync_all();
            street.set_away(pair());
            street.audit();
        }
        street.assert_outcome_of_silence(serial);
        assert_eq!(street.withheld(), [seat(3, 0), seat(4, 0)]);
    }
}

#[test]
fn those_who_have_lost_their_hops_wait_for_the_one_before_them_to_compute_its_own_again() {
    let mut street = Street::new(1);
    let serial = street.pool.attempt(0, CANARY).unwrap().serial;
    street.blank = StageSet::at(1..5);
    street.set_away(StageSet::only(stage(2)));
    street.audit();
    assert!(street.tainted.is_empty() && street.withheld().is_empty());
    street.blank = StageSet::NONE;
    street.set_away(StageSet::NONE);
    street.audit();
    assert!(street.checked.contains(&serial) && street.in_a_term().is_empty());
}

/// Stage 2 goes, and the three behind it are there and show nothing.
fn behind_an_absent_one(is_wrong: bool) -> (Street, u64) {
    let mut street = Street::with(is_wrong);
    let serial = street.pool.attempt(0, CANARY).unwrap().serial;
    street.blank = StageSet::at(2..5);
    street.set_away(StageSet::only(stage(2)));
    street.audit();
    street.wait(ABSENCE_MAX_MS - 1_000);
    assert!(street.withheld().is_empty());
    (street, serial)
}

#[test]
fn an_accomplice_that_stays_away_saves_no_pair_behind_it_from_its_stop() {
    for is_wrong in [false, true] {
        let (mut street, serial) = behind_an_absent_one(is_wrong);
        (0..3).for_each(|_| street.wait(1_000));
        street.assert_outcome_of_silence(serial);
        assert_eq!(street.withheld(), [3, 4, 5].map(|it| seat(it, 0)));
    }
}

/// Three lose power for an hour, and the first of them is the last to be back.
#[test]
fn the_wait_for_an_input_begins_only_once_the_holders_are_back() {
    let mut street = Street::new(1);
    let serial = street.pool.attempt(0, CANARY).unwrap().serial;
    street.blank = StageSet::at(1..4);
    for away in [1..4, 1..2, 1..4, 1..2] {
        let is_short = away.len() == 1;
        street.set_away(StageSet::at(away));
        street.audit();
        (0..6).for_each(|_| street.wait(if is_short { 80_000 } else { ABSENCE_MAX_MS }));
    }
    assert!(street.tainted.is_empty() && street.withheld().is_empty());
    street.blank = StageSet::NONE;
    street.set_away(StageSet::NONE);
    street.audit();
    assert!(street.checked.contains(&serial) && street.in_a_term().is_empty());
}

#[test]
fn an_heirs_wait_too_begins_only_then() {
    let mut street = Street { blank: StageSet::at(2..4), ..Street::new(1) };
    street.set_away(StageSet::at(1..3));
    assert_eq!(street.inherit(), Some(Vec::new()));
    street.pool.now_ms += 6 * ABSENCE_MAX_MS;
    street.set_away(StageSet::only(stage(2)));
    assert_eq!([street.inherit(), street.inherit()], [Some(Vec::new()), None]);
}

#[test]
fn an_accomplice_that_the_pool_forgets_saves_no_pair_either() {
    for is_wrong in [false, true] {
        let (mut street, serial) = behind_an_absent_one(is_wrong);
        street.pool.roster.apply(Change::Seat(stage(2), Default::default(), None));
        street.pool.roster.apply(Change::Forget(seat(2, 0)));
        (0..3).for_each(|_| street.wait(100));
        street.assert_outcome_of_silence(serial);
    }
}

/// The tensor between stages 3 and 4 is shown, so the second pair lacks nothing to compute its own again.
#[test]
fn a_pair_that_has_its_input_waits_for_nobody() {
    for is_wrong in [false, true] {
        let mut street = Street::with(is_wrong);
        let serial = street.pool.attempt(0, CANARY).unwrap().serial;
        street.blank = StageSet::at(2..5);
        street.set_away(StageSet::only(stage(2)));
        let order = street.pool.gateways[0].poll_audit().unwrap();
        let findings = street.findings(&order);
        let first = street.pool.gateways[0].handle_findings(0, &order, Some(findings));
        street.tainted.extend(first.tainted.then_some(serial));
        let recheck = street.pool.gateways[0].poll_audit().unwrap();
        let lost = [stage(2), stage(4)].into_iter().collect();
        let findings = Findings { lost, ..street.findings(&recheck) };
        assert_eq!(recheck.serial, serial);
        assert!(!street.pool.gateways[0].handle_findings(0, &recheck, Some(findings)).tainted);
        street.audit();
        street.assert_outcome_of_silence(serial);
        assert_eq!(street.withheld(), [seat(4, 0), seat(5, 0)]);
    }
}

/// Its own hop was judged, or was not asked for. The pair needs its output all the same.
#[test]
fn an_honest_pair_waits_for_an_input_from_one_that_was_never_reported() {
    let mut street = Street::new(1);
    let serial = street.pool.attempt(0, CANARY).unwrap().serial;
    street.blank = pair();
    let order = street.pool.gateways[0].poll_audit().unwrap();
    let findings = street.findings(&order);
    street.pool.gateways[0].handle_findings(0, &order, Some(findings));
    street.set_away(StageSet::only(stage(2)));
    street.audit();
    assert!(street.tainted.is_empty() && street.withheld().is_empty());
    street.blank = StageSet::NONE;
    street.set_away(StageSet::NONE);
    street.audit();
    assert!(street.checked.contains(&serial) && street.in_a_term().is_empty());
}

#[test]
fn no_pair_that_is_there_hides_behind_another_that_is_away() {
    for is_wrong in [false, true] {
        let mut street = Street::with(is_wrong);
        let serial = street.pool.attempt(0, CANARY).unwrap().serial;
        street.blank = pair();
        street.set_away(StageSet::at(5..7));
        street.audit();
        street.assert_outcome_of_silence(serial);
        assert_eq!(street.withheld(), [seat(3, 0), seat(4, 0)]);
    }
}

#[test]
fn a_cut_under_more_draws_than_there_is_room_to_recheck_taints_none() {
    let mut street = Street::new(1);
    let mut rechecks = Vec::new();
    street.blank = pair();
    // The pair is only slow, and no recheck ends.
    for _ in 0..600 {
        street.pool.sync_all();
        street.pool.attempt(0, CANARY).unwrap();
        while let Some(order) = street.pool.gateways[0].poll_audit() {
            if order.scope.patient {
                rechecks.push(order);
                continue;
            }
            let findings = Some(street.findings(&order));
            street.pool.gateways[0].handle_findings(0, &order, findings);
        }
        let batch = street.pool.gateways[0].poll_batch(u64::MAX, 0).unwrap();
        street.pool.gateways[0].handle_saved(batch.id, street.pool.roster.version);
        street.reports.extend(batch.reports);
    }
    assert!(rechecks.len() < 600 && street.withheld().is_empty());
    street.blank = StageSet::NONE;
    for order in &rechecks {
        street.pool.gateways[0].handle_findings(0, order, Some(clean(order)));
    }
    street.audit();
    assert!(street.withheld().is_empty() && street.in_a_term().is_empty());
}

/// Any volunteers go, some lose their hops, and they come back in any order, amid look-backs and checks.
#[test]
fn whatever_the_order_no_right_answer_is_tainted_and_only_a_tensor_that_is_lost_for_good_stops() {
    for seed in 0..200 {
        let (mut street, mut rng) = (Street::new(seed), StdRng::seed_from_u64(seed.into()));
        let earlier = Vec::from_iter((0..30).map(|_| street.pool.smooth_attempt(REAL).0.serial));
        let drawn =
            BTreeSet::from_iter((0..3).map(|_| street.pool.attempt(0, CANARY).unwrap().serial));
        let mut away = StageSet::from_iter(Stage::all(8).filter(|_| rng.random_bool(0.6)));
        street.blank = away.iter().filter(|_| seed % 2 == 0 && rng.random_bool(0.7)).collect();
        loop {
            street.set_away(away);
            street.pool.amend(seat(rng.random_range(1..=8), 0), |it| it.orders.look_backs += 1);
            let asked = earlier[rng.random_range(0..earlier.len())];
            street.pool.gateways[0].check_in_full(asked).unwrap();
            street.audit();
            if away.is_empty() {
                break;
            }
            away = away.iter().filter(|_| rng.random_bool(0.5)).collect();
        }
        let blank = street.blank;
        let is_lost = blank.iter().filter_map(Stage::previous).any(|it| blank.contains(it));
        assert!(street.tainted.is_empty(), "seed {seed}");
        assert!(!street.reports.iter().any(|it| matches!(it, Report::Spoilt(_))), "seed {seed}");
        let unverified = BTreeSet::from_iter(street.pool.gateways[0].poll_written_off());
        assert!(!is_lost || unverified.is_superset(&drawn), "seed {seed}");
        let is_blank = |id: &VolunteerId| blank.contains(Stage::at(id.0 as usize).unwrap());
        assert!(street.withheld().iter().all(is_blank), "seed {seed}");
        assert!(street.in_a_term().iter().all(is_blank), "seed {seed}");
        assert_eq!(street.withheld().is_empty(), !is_lost, "seed {seed}");
    }
}

impl Street {
    /// The leader offers the recheck of stages 3 and 4, whose gateway has gone. Gives what is reported, if it is made.
    fn inherit(&mut self) -> Option<Vec<Report>> {
        self.inherit_with(Ends::Decisive)
    }

    fn inherit_with(&mut self, ends: Ends) -> Option<Vec<Report>> {
        self.pool.now_ms += 100;
        self.pool.sync_all();
        let (hops, route) = (StageSet::at(2..4), (1..=8).map(|it| seat(it, 0)).collect());
        let recheck =
            Recheck { request: RequestId([7; 16]), hops, stops: true, job: Default::default() };
        let (lost, gateway) =
            (LostRecheck { route, unshown: hops, recheck }, &mut self.pool.gateways[0]);
        gateway.begin_lost_recheck(&lost).then_some(())?;
        let outcome = match hops.without(self.away.union(self.blank)).is_empty() {
            true => Outcome::Unseen,
            false => Outcome::Within(Default::default()),
        };
        let hops = hops.iter().map(|stage| Finding { stage, outcome: outcome.clone() }).collect();
        let silent = self.away.union(self.blank);
        let senders = silent.iter().filter(|it| it.next(8).is_some_and(|it| silent.contains(it)));
        let divergence = ends.is_to_be_tested().then_some(if self.is_wrong { 0.4 } else { 0.0 });
        let findings =
            Findings { hops, lost: senders.collect(), divergence, ..Findings::default() };
        gateway.end_lost_recheck(0, &lost, ends, Some(findings));
        Some(gateway.poll_batch(u64::MAX, 0).map_or(Vec::new(), |it| it.reports))
    }
}

#[test]
fn an_heir_says_that_a_pair_spoilt_an_answer_only_if_that_is_wrong_and_nothing_else_explains_it() {
    for (ends, is_wrong, report) in [
        (Ends::Spoilt, true, Report::Spoilt as fn(_) -> _),
        (Ends::Decisive, true, Report::Spoilt),
        (Ends::Decisive, false, Report::Withheld),
        (Ends::Open, true, Report::Withheld),
        (Ends::Moot, true, Report::Withheld),
    ] {
        let mut street = Street { blank: pair(), ..Street::with(is_wrong) };
        street.set_away(StageSet::NONE);
        assert_eq!(street.inherit_with(ends).unwrap(), [seat(3, 0), seat(4, 0)].map(report));
    }
}

#[test]
fn the_heir_of_a_recheck_waits_for_both_holders_and_then_clears_or_stops_them() {
    let (pair, fourth) = ([seat(3, 0), seat(4, 0)], StageSet::at(3..4));
    let shown = pair.map(|id| Report::Shown(id, RequestId([7; 16])));
    for (blank, expected) in [(2..3, shown), (2..4, pair.map(Report::Withheld))] {
        let mut street = Street { blank: StageSet::at(blank), ..Street::new(1) };
        street.set_away(StageSet::at(2..4));
        assert_eq!(street.inherit(), None);
        street.set_away(fourth);
        assert_eq!([street.inherit(), street.inherit()], [Some(Vec::new()), None]);
        street.set_away(StageSet::NONE);
        assert_eq!([street.inherit(), street.inherit()], [Some(expected.into()), None]);
    }
}

#[test]
fn an_heir_too_waits_ten_minutes_for_one_whose_output_the_pair_needs() {
    let pair = [seat(3, 0), seat(4, 0)];
    for comes_back in [true, false] {
        let mut street = Street { blank: StageSet::at(2..4), ..Street::new(1) };
        street.set_away(StageSet::only(stage(2)));
        assert_eq!([street.inherit(), street.inherit()], [Some(Vec::new()), None]);
        let expected = if comes_back {
            street.blank = StageSet::NONE;
            street.set_away(StageSet::NONE);
            pair.map(|id| Report::Shown(id, RequestId([7; 16])))
        } else {
            street.pool.now_ms += ABSENCE_MAX_MS;
            pair.map(Report::Withheld)
        };
        assert_eq!([street.inherit(), street.inherit()], [Some(expected.into()), None]);
    }
}

#[test]
fn an_heir_stops_no_first_stage_for_a_tensor_whose_other_holder_was_the_gateway() {
    let mut street = Street::new(1);
    street.pool.sync_all();
    let (hops, route) = (StageSet::at(0..2), (1..=8).map(|it| seat(it, 0)).collect());
    let request = RequestId([7; 16]);
    let recheck = Recheck { request, hops, stops: true, job: Default::default() };
    let (lost, gateway) =
        (LostRecheck { route, unshown: hops, recheck }, &mut street.pool.gateways[0]);
    assert!(gateway.begin_lost_recheck(&lost));
    let outcomes = [Outcome::Unseen, Outcome::Within(Default::default())];
    let hops =
        hops.iter().zip(outcomes).map(|(stage, outcome)| Finding { stage, outcome }).collect();
    gateway.end_lost_recheck(0, &lost, Ends::Moot, Some(Findings { hops, ..Findings::default() }));
    assert_eq!(
        gateway.poll_batch(u64::MAX, 0).unwrap().reports,
        [Report::Shown(seat(2, 0), request)]
    );
}

#[test]
fn hops_that_can_no_longer_be_computed_stop_nobody_and_taint_nothing() {
    for is_outdated in [false, true] {
        let mut street = Street::new(1);
        street.fail_rechecks(0);
        let gateway = &mut street.pool.gateways[0];
        let order = gateway.poll_audit().unwrap();
        let hops = order.scope.hops.iter().map(|stage| Finding { stage, outcome: Outcome::Unseen });
        let lost = StageSet::at(2..3);
        let findings = Findings { hops: hops.collect(), lost, is_outdated, ..Findings::default() };
        let conclusion = gateway.handle_findings(street.pool.now_ms, &order, Some(findings));
        street.wait(1_000);
        assert_eq!([conclusion.tainted, street.withheld().is_empty()], [false, is_outdated]);
    }
}

#[test]
fn a_pair_that_stalls_in_many_inherited_rechecks_leaves_room_for_another_pairs() {
    let mut street = Street::new(1);
    let (gateway, route) = (&mut street.pool.gateways[0], (1..=8).map(|it| seat(it, 0)).collect());
    let lost = |number, hops| {
        let recheck = Recheck {
            request: RequestId([number; 16]),
            hops,
            stops: true,
            job: Default::default(),
        };
        LostRecheck { route, unshown: hops, recheck }
    };
    let stalled = Vec::from_iter((0..200).map(|number| lost(number, pair())));
    let begun = |gateway: &mut hearthmesh_dispatch::Dispatcher| {
        stalled.iter().filter(|it| gateway.begin_lost_recheck(it)).count()
    };
    assert_eq!([begun(gateway), begun(gateway)], [16, 0]);
    assert!(gateway.begin_lost_recheck(&lost(200, StageSet::at(5..7))));
    gateway.end_lost_recheck(0, &stalled[0], Ends::Moot, None);
    assert_eq!(begun(gateway), 1);
}

#[test]
fn the_auditors_absence_is_not_counted_as_the_pairs() {
    let (mut street, _) = cut_off_pair();
    street.pool.gateways[0].handle_auditors(street.pool.now_ms, false);
    street.set_away(StageSet::NONE);
    (0..2).for_each(|_| street.wait(ABSENCE_MAX_MS));
    assert_eq!(street.absent(), [], "their past is doubted");
}

impl Street {
    /// Has the pair reported, and then so many rechecks end with no auditor's word. Gives their attempt.
    fn fail_rechecks(&mut self, count: usize) -> u64 {
        let serial = self.pool.attempt(0, CANARY).unwrap().serial;
        self.blank = pair();
        let order = self.pool.gateways[0].poll_audit().unwrap();
        let findings = self.findings(&order);
        self.pool.gateways[0].handle_findings(0, &order, Some(findings));
        for failures in 0..count {
            let recheck = self.pool.gateways[0].poll_audit().expect("it is dropped");
            self.pool.gateways[0].handle_findings(self.pool.now_ms, &recheck, None);
            self.pool.sync_all();
            assert!(self.pool.gateways[0].poll_audit().is_none(), "auditors get no rest");
            self.pool.now_ms += 1_000 << failures;
            self.pool.sync_all();
        }
        serial
    }
}

#[test]
fn a_recheck_that_no_auditor_could_end_is_made_again_and_stops_or_clears_its_pair() {
    for blank in [pair(), StageSet::NONE] {
        let mut street = Street::new(1);
        let serial = street.fail_rechecks(5);
        (street.blank, street.is_wrong) = (blank, true);
        street.audit();
        assert_eq!(street.tainted.contains(&serial), blank == pair());
        assert_eq!([street.withheld().len(), street.in_a_term().len()], [blank.iter().count(); 2]);
    }
}

#[test]
fn auditors_failures_use_up_none_of_a_pairs_returns_and_do_not_go_on_for_ever() {
    let mut street = Street::new(1);
    street.fail_rechecks(5);
    street.set_away(pair());
    street.audit();
    assert!(street.tainted.is_empty() && street.withheld().is_empty());

    let mut street = Street::new(1);
    street.fail_rechecks(11);
    assert!(street.pool.gateways[0].poll_audit().is_none());
}
