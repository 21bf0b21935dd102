//! Nothing that a volunteer or a user is free to choose changes how a hop is weighed.

use hearthmesh_judge::Profile;
use hearthmesh_model::Class;
use hearthmesh_protocol::{Cause, Enrolment, Outcome, Report, VolunteerId};

use crate::{
    bench::{Bench, THIRD, identity},
    signs::STEADY,
};

/// Enrols `s3-0` in that `class`, and gives its id.
fn declare(bench: &mut Bench, class: Class) -> VolunteerId {
    let Report::Enrol(enrolment) = bench.enrolment(THIRD) else { unreachable!() };
    bench.submit(vec![Report::Enrol(Enrolment { class, ..enrolment })]);
    let mut members = bench.judge.roster().members.iter();
    *members.find(|(_, it)| it.key == identity(THIRD).public_key()).unwrap().0
}

/// The terms that come of 100 coarse hops, whose audits are saved only once their volunteer declares `exact`.
fn terms_after_a_change_of_class(find: impl Fn(&mut Bench) -> Outcome) -> u64 {
    let mut bench = Bench::new(Class::Bf16);
    let audits = Vec::from_iter((0..100).map(|_| {
        let outcome = find(&mut bench);
        Report::Audit(bench.audit(THIRD, Cause::Drawn, vec![outcome]))
    }));
    declare(&mut bench, Class::Exact);
    bench.submit(audits);
    bench.judge.tally().terms
}

#[test]
fn a_hop_is_read_in_the_class_that_it_began_in() {
    assert_eq!(terms_after_a_change_of_class(|_| Outcome::Within(STEADY)), 1);
    assert_eq!(terms_after_a_change_of_class(Bench::clean), 0);
}

#[test]
fn a_learned_baseline_outlasts_a_while_in_exact() {
    let mut bench = Bench::new(Class::Bf16);
    for _ in 0..100 {
        let quiet = Outcome::Within(bench.reading(0.1));
        bench.report(THIRD, Cause::Drawn, quiet);
    }
    declare(&mut bench, Class::Exact);
    declare(&mut bench, Class::Bf16);
    assert!(Profile::of_member(&bench.judge, THIRD).unwrap().baseline < 0.11);
}

#[test]
fn a_pusher_that_stays_away_until_it_is_forgotten_keeps_its_signs() {
    let mut bench = Bench::new(Class::Bf16);
    for _ in 0..20 {
        let id = declare(&mut bench, Class::Bf16);
        let mut audit =
            Report::Audit(bench.audit(THIRD, Cause::Drawn, vec![Outcome::Within(STEADY)]));
        audit.map_ids(|it| if it == THIRD { id } else { it });
        bench.submit(vec![audit]);
        bench.submit(vec![Report::Leave(id)]);
        bench.pass_hours(25);
        assert!(!bench.judge.roster().members.contains_key(&id));
    }
    assert_eq!(bench.judge.tally().terms, 1);
}
