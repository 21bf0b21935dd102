//! Volunteers that do not open their hops.

use hearthmesh_model::Class;
use hearthmesh_protocol::{Cause, Outcome, Report, StageSet, VolunteerId};

use crate::bench::{Bench, FOURTH, THIRD, stage_of};

fn fail_to_open(bench: &mut Bench, outcome: Outcome) {
    let mut audit = bench.audit(THIRD, Cause::Drawn, vec![outcome]);
    audit.findings.unopened = StageSet::only(stage_of(THIRD));
    bench.submit(vec![Report::Audit(audit)]);
}

fn serve_out_escrow(bench: &mut Bench, volunteer: VolunteerId) -> usize {
    let served = (0..).take_while(|_| {
        let is_held = bench.orders(volunteer).escrow;
        bench.report_clean(volunteer, Cause::Escrow, 1);
        is_held
    });
    served.count()
}

/// Blaming silence would flag this volunteer, and excusing it would leave it unchecked.
#[test]
fn trap_6_a_lost_disk_is_never_blame_and_costs_a_longer_escrow_each_time() {
    let mut bench = Bench::new(Class::Bf16);
    let terms = [0; 3].map(|_| {
        (0..100).for_each(|_| fail_to_open(&mut bench, Outcome::Unseen));
        serve_out_escrow(&mut bench, THIRD)
    });
    assert_eq!(terms, [2150, 4300, 6450]);
    assert!(bench.verdicts.is_empty() && !bench.orders(FOURTH).escrow);
}

#[test]
fn trap_6_what_the_neighbours_show_convicts_one_that_lost_its_record() {
    let mut bench = Bench::new(Class::Bf16);
    for _ in 0..3 {
        let hit = bench.hit();
        fail_to_open(&mut bench, hit);
    }
    assert_eq!(bench.flagged(), [THIRD]);
}

#[test]
fn trap_6_two_that_withhold_together_are_stopped_without_blame() {
    let mut bench = Bench::new(Class::Bf16);
    let mut audit = bench.audit(THIRD, Cause::Drawn, vec![Outcome::Unseen, Outcome::Unseen]);
    audit.findings.withheld = StageSet::only(stage_of(THIRD));
    bench.submit(vec![Report::Audit(audit)]);
    let seats = &bench.judge.roster().seats;
    assert!(!seats[2].iter().zip(&seats[3]).any(|pair| pair == (&Some(THIRD), &Some(FOURTH))));
    assert!(serve_out_escrow(&mut bench, THIRD) >= 2000);
    assert!(serve_out_escrow(&mut bench, FOURTH) >= 2000);
    assert!(bench.are_separated(THIRD, FOURTH) && bench.verdicts.is_empty());
}

#[test]
fn staying_away_until_forgotten_does_not_end_escrow() {
    let mut bench = Bench::new(Class::Bf16);
    fail_to_open(&mut bench, Outcome::Unseen);
    bench.submit(vec![Report::Leave(THIRD)]);
    bench.batch.time_ms += 2 * 24 * 3_600_000;
    bench.submit(vec![bench.enrolment(THIRD)]);
    assert!(bench.orders(VolunteerId(24)).escrow);
}
