//! Volunteers that do not open their hops.

use hearthmesh_judge::HITS_MIN;
use hearthmesh_model::Class;
use hearthmesh_protocol::{Audit, Cause, Outcome, Report, RequestId, StageSet, VolunteerId};

use crate::bench::{Bench, FOURTH, THIRD, stage_of};

fn fail_to_open(bench: &mut Bench) -> RequestId {
    let mut audit = bench.audit(THIRD, Cause::Drawn, vec![Outcome::Unseen]);
    audit.findings.unopened = StageSet::only(stage_of(THIRD));
    let request = audit.request;
    bench.submit(vec![Report::Audit(audit)]);
    request
}

fn serve_out_quarantine(bench: &mut Bench, volunteer: VolunteerId) -> usize {
    let served = (0..).take_while(|_| {
        let is_held = bench.orders(volunteer).quarantined;
        bench.report_clean(volunteer, Cause::Quarantine, 1);
        is_held
    });
    served.count()
}

/// The obvious design asks only the volunteer itself, and has to make something of its silence.
/// Gives whether it convicts when it excuses silence, and when it counts silence as a hit.
fn obvious_verdicts(audits: &[Audit]) -> [bool; 2] {
    let is_silent = |audit: &&Audit| audit.findings.unopened.contains(stage_of(THIRD));
    let silences = audits.iter().filter(is_silent).count();
    let shown = audits.iter().filter(|audit| !is_silent(audit));
    let hits = shown.filter(|audit| !audit.findings.hits().is_empty()).count();
    [hits, hits + silences].map(|strikes| strikes >= HITS_MIN as usize)
}

/// Both fail to open the same hops. One has spoilt them, and the other's disk is failing.
#[test]
fn trap_6_no_reading_of_silence_tells_a_cheater_from_a_bad_disk_and_the_neighbours_do() {
    for cheats in [true, false] {
        let mut bench = Bench::new(Class::Bf16);
        let audits: Vec<_> = (0..100)
            .map(|hop| {
                let (x, is_lost) = (bench.input(1), hop % 20 == 0);
                let y = if cheats && is_lost { x.clone() } else { bench.honest(THIRD, &x) };
                let (outcome, _) = bench.examine(THIRD, &x, &y, None);
                let mut audit = bench.audit(THIRD, Cause::Drawn, vec![outcome]);
                audit.findings.unopened = is_lost.then(|| stage_of(THIRD)).into_iter().collect();
                audit
            })
            .collect();
        // The first misses the cheater, and the second blames the honest.
        assert_eq!(obvious_verdicts(&audits), [false, true]);
        bench.submit(audits.into_iter().map(Report::Audit).collect());
        assert_eq!(bench.flagged() == [THIRD], cheats);
        assert!(cheats || (bench.verdicts.is_empty() && bench.orders(THIRD).quarantined));
    }
}

#[test]
fn a_lost_disk_is_never_blame_and_costs_a_longer_quarantine_each_time() {
    let mut bench = Bench::new(Class::Bf16);
    let terms = [0; 3].map(|_| {
        (0..100).for_each(|_| _ = fail_to_open(&mut bench));
        serve_out_quarantine(&mut bench, THIRD)
    });
    assert_eq!(terms, [2150, 4300, 8600]);
    assert!(bench.verdicts.is_empty() && !bench.orders(FOURTH).quarantined);
}

#[test]
fn two_that_withhold_together_are_stopped_without_blame() {
    let mut bench = Bench::new(Class::Bf16);
    let mut audit = bench.audit(THIRD, Cause::Drawn, vec![Outcome::Unseen, Outcome::Unseen]);
    audit.findings.withheld = StageSet::only(stage_of(THIRD));
    bench.submit(vec![Report::Audit(audit)]);
    assert!(serve_out_quarantine(&mut bench, THIRD) >= 2000);
    assert!(serve_out_quarantine(&mut bench, FOURTH) >= 2000);
    assert!(bench.are_separated(THIRD, FOURTH) && bench.verdicts.is_empty());
}

#[test]
fn staying_away_until_forgotten_does_not_end_quarantine() {
    let mut bench = Bench::new(Class::Bf16);
    fail_to_open(&mut bench);
    bench.submit(vec![Report::Leave(THIRD)]);
    bench.pass_hours(48);
    bench.submit(vec![bench.enrolment(THIRD)]);
    assert!(bench.orders(VolunteerId(24)).quarantined);
}

#[test]
fn a_term_for_failing_to_open_is_undone_once_every_one_of_its_own_hops_has_been_shown() {
    let mut bench = Bench::new(Class::Bf16);
    let [first, second] = [0; 2].map(|_| fail_to_open(&mut bench));
    for (request, is_held) in [(first, true), (first, true), (second, false)] {
        bench.submit(vec![Report::Shown(THIRD, request)]);
        assert_eq!([bench.orders(THIRD).quarantined, bench.orders(THIRD).withheld], [is_held; 2]);
    }
    let earlier = fail_to_open(&mut bench);
    assert!((2_000..3_000).contains(&serve_out_quarantine(&mut bench, THIRD)), "this is its first");
    fail_to_open(&mut bench);
    bench.submit(vec![Report::Shown(THIRD, earlier)]);
    assert!(bench.orders(THIRD).quarantined, "a hop from an earlier term undoes no later one");
}

#[test]
fn showing_only_the_last_of_two_hidden_hops_undoes_nothing() {
    let mut bench = Bench::new(Class::Bf16);
    let [_, last] = [0; 2].map(|_| fail_to_open(&mut bench));
    bench.submit(vec![Report::Shown(THIRD, last)]);
    assert!(bench.orders(THIRD).withheld);
}

#[test]
fn failing_to_open_during_a_doubled_term_starts_all_of_it_over() {
    let mut bench = Bench::new(Class::Bf16);
    fail_to_open(&mut bench);
    let first = serve_out_quarantine(&mut bench, THIRD);
    fail_to_open(&mut bench);
    bench.report_clean(THIRD, Cause::Quarantine, 4_000);
    fail_to_open(&mut bench);
    assert_eq!(serve_out_quarantine(&mut bench, THIRD), 2 * first);
}

#[test]
fn a_tensor_that_stays_away_casts_doubt_on_the_past_once_in_each_term() {
    let mut bench = Bench::new(Class::Bf16);
    let holder = bench.judge.roster().members[&THIRD].holder();
    let withhold_at = |bench: &mut Bench, time_ms| {
        bench.batch.time_ms = time_ms;
        fail_to_open(bench);
        bench.submit(vec![Report::Withheld(THIRD)]);
        (bench.judge.roster().stops[&holder], bench.orders(THIRD).look_backs)
    };
    assert_eq!([1_000, 2_000].map(|it| withhold_at(&mut bench, it)), [(1_000, 1); 2]);
    serve_out_quarantine(&mut bench, THIRD);
    assert_eq!(withhold_at(&mut bench, 3_000), (3_000, 2));
    assert!(bench.flagged().is_empty());
}

#[test]
fn a_long_absence_casts_doubt_on_the_past_once_and_leaves_the_term_to_be_undone() {
    let mut bench = Bench::new(Class::Bf16);
    let request = fail_to_open(&mut bench);
    assert!(bench.judge.roster().stops.is_empty() && bench.orders(THIRD).is_held_in_exact());
    bench.submit(vec![Report::Absent(THIRD); 2]);
    let (roster, member) = (bench.judge.roster(), &bench.judge.roster().members[&THIRD]);
    assert!(roster.stops.keys().eq(&[member.holder_by_invitation(), member.holder()]));
    assert_eq!(bench.orders(THIRD).look_backs, 1);
    bench.submit(vec![Report::Shown(THIRD, request)]);
    assert!(!bench.orders(THIRD).quarantined && !bench.orders(THIRD).is_held_in_exact());
}
