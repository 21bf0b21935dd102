//! Terms in `exact`: what leads there, how long they last, and who gets a place.

use hearthmesh_judge::{Budget, Grounds};
use hearthmesh_model::Class;
use hearthmesh_protocol::{Audit, Cause, Outcome, Reading, Report, StageSet, VolunteerId};
use rand::Rng;

use crate::{
    bench::{Bench, GLITCHY, THIRD, requests},
    signs::STEADY,
};

fn language(seed: u64) -> Bench {
    Bench::with(Budget::LANGUAGE, 1, Class::Q8, seed)
}

pub fn raise_sign(bench: &mut Bench, volunteer: VolunteerId) {
    (0..40).for_each(|_| bench.report(volunteer, Cause::Drawn, Outcome::Within(STEADY)));
}

fn serve_term(bench: &mut Bench) -> usize {
    let served = (0..).take_while(|_| {
        let is_exact = bench.orders(THIRD).exact;
        bench.report_clean(THIRD, Cause::Quarantine, 1);
        is_exact
    });
    served.count()
}

/// The requests until the first verdict on one that behaves in `exact`, and otherwise has `bad` hops
/// on 5% and `usual` ones on the rest. Each request comes with so many `further` attempts.
fn until_verdict(
    bench: &mut Bench,
    further: u32,
    bad: impl Fn(&mut Bench) -> Outcome,
    usual: impl Fn(&mut Bench) -> Outcome,
) -> Option<u32> {
    (1..=2000).find(|_| {
        bench.begin(THIRD, further);
        bench.request(THIRD, |bench, is_exact| match bench.rng.random_bool(0.05) {
            _ if is_exact => bench.clean(),
            true => bad(bench),
            false => usual(bench),
        });
        !bench.verdicts.is_empty()
    })
}

#[test]
fn each_term_is_twice_the_last_until_a_long_clean_record() {
    let mut bench = Bench::new(Class::Bf16);
    let terms = [0, 0, 0, 50_000].map(|clean_hops| {
        bench.report_clean(THIRD, Cause::Drawn, clean_hops);
        raise_sign(&mut bench, THIRD);
        serve_term(&mut bench)
    });
    assert_eq!(terms, [2150, 4300, 8600, 4300]);
    assert!(bench.verdicts.is_empty());
}

#[test]
fn stalling_leaving_and_coarse_hops_serve_no_term() {
    let mut bench = Bench::new(Class::Bf16);
    raise_sign(&mut bench, THIRD);
    bench.begin(THIRD, 1_000_000);
    bench.submit(vec![Report::Leave(THIRD)]);
    bench.submit(vec![bench.enrolment(THIRD)]);
    for _ in 0..3000 {
        let clean = bench.clean();
        let mut audit = bench.audit(THIRD, Cause::Quarantine, vec![clean]);
        audit.exact = StageSet::NONE;
        bench.submit(vec![Report::Audit(audit)]);
    }
    assert_eq!(serve_term(&mut bench), 2150);
}

#[test]
fn a_few_exact_hits_convict_and_a_flipped_bit_now_and_then_does_not() {
    let hits_until_flagged = |hops_for_each| {
        let mut bench = language(1);
        let hits = (1..=20).find(|_| {
            bench.begin(THIRD, hops_for_each);
            let hit = bench.hit_in(true);
            bench.report(THIRD, Cause::Drawn, hit);
            !bench.flagged().is_empty()
        });
        (hits, bench.verdicts.last().and_then(|it| it.evidence.grounds()))
    };
    assert_eq!(hits_until_flagged(20), (Some(3), Some(Grounds::Exact)));
    assert_eq!(hits_until_flagged(50_000_000), (None, None));
}

#[test]
fn no_sign_saves_from_its_verdict_one_that_behaves_in_exact() {
    for seed in 0..100 {
        let mut bench = language(seed);
        let first = bench.hit();
        bench.report(THIRD, Cause::Drawn, first);
        until_verdict(&mut bench, 0, Bench::hit, |_| Outcome::Within(STEADY));
        assert_eq!(bench.verdicts[0].evidence.grounds(), Some(Grounds::Drift), "{seed}");
    }
}

#[test]
fn cancelled_attempts_do_not_hurry_one_that_behaves_in_exact_past_its_verdict() {
    let mut bench = language(1);
    let hit = bench.hit();
    bench.report(THIRD, Cause::Drawn, hit);
    raise_sign(&mut bench, THIRD);
    for _ in 0..5_000 {
        let clean = bench.clean();
        let audit = Audit { is_whole: false, ..bench.audit(THIRD, Cause::Drawn, vec![clean]) };
        bench.submit(vec![Report::Audit(audit)]);
    }
    until_verdict(&mut bench, 0, Bench::hit, Bench::clean);
    assert_eq!(bench.flagged(), [THIRD]);
}

#[test]
fn a_thin_stage_has_fewer_places_since_each_serves_more_hops() {
    let mut bench = Bench::with(Budget::LANGUAGE, 20, Class::Q8, 1);
    let of_third_stage =
        |pipelines: std::ops::Range<u32>| pipelines.map(|it| VolunteerId(8 * it + 2));
    bench.submit(of_third_stage(10..20).map(Report::Leave).collect());
    of_third_stage(0..10).for_each(|volunteer| raise_sign(&mut bench, volunteer));
    assert_eq!(in_exact(&bench).len(), 3);
}

#[test]
fn one_hit_buys_little_time_for_a_push_inside_the_bound() {
    let mut bench = language(1);
    let hit = bench.hit();
    bench.report(THIRD, Cause::Drawn, hit);
    (0..400).for_each(|_| bench.request(THIRD, |_, _| Outcome::Within(STEADY)));
    assert!(bench.orders(THIRD).exact);
}

#[test]
fn diluted_hits_convict() {
    for further in [10, 60, 1_000, 100_000, 500_000] {
        let mut bench = language(1);
        until_verdict(&mut bench, further, Bench::hit, Bench::clean);
        assert_eq!(bench.flagged(), [THIRD], "{further}");
    }
}

/// Its record is then that of an honest volunteer whose neighbours pick out its flipped bits.
#[test]
#[should_panic(expected = "not flagged")]
fn known_issue_30_millions_of_failed_attempts_for_each_request_dilute_any_hits() {
    let mut bench = language(1);
    until_verdict(&mut bench, 5_000_000, Bench::hit, Bench::clean).expect("not flagged");
}

/// The draw misses all but these of a window's 93 bad hops once in a million times.
#[test]
fn no_dilution_lets_the_rest_of_a_window_pass_without_a_verdict() {
    for (age, further) in
        [0, 4_000_000_000].into_iter().flat_map(|it| [0, 5, 60, 500, 6_000].map(|n| (it, n)))
    {
        let (mut bench, needed) = (language(1), Budget::LANGUAGE.hits_needed());
        bench.begin(THIRD, age);
        for _ in 0..needed {
            bench.begin(THIRD, 1_850 * (further + 1) / needed);
            let hit = bench.hit();
            bench.report(THIRD, Cause::Quarantine, hit);
        }
        assert_eq!((bench.flagged(), bench.verdicts.len()), (vec![THIRD], 1), "{age}, {further}");
    }
}

/// It alters every answer that it is asked for in its own class.
#[test]
fn one_that_pushes_between_its_terms_alters_under_2_000_of_any_100_000_answers() {
    let mut bench = language(1);
    let altered: Vec<_> = (0..400_000)
        .filter(|_| {
            let is_exact = bench.orders(THIRD).exact;
            bench.request(THIRD, |_, _| Outcome::Within(STEADY));
            !is_exact
        })
        .collect();
    assert!(altered.len() < 2_000, "{}", altered.len());
}

fn in_exact(bench: &Bench) -> Vec<VolunteerId> {
    (0..160).map(VolunteerId).filter(|id| has_place(bench, *id)).collect()
}

fn has_place(bench: &Bench, volunteer: VolunteerId) -> bool {
    bench.orders(volunteer).exact && bench.orders(volunteer).quarantined
}

fn let_a_turn_pass(bench: &mut Bench) {
    bench
        .submit(vec![Report::Begun((0..160).map(|id| (VolunteerId(id), requests(512))).collect())]);
}

#[test]
fn one_user_who_frames_everybody_fills_a_few_places_and_shelters_nobody() {
    let cheater = VolunteerId(159);
    let framing = Outcome::Within(Reading { level: 0.9, ..STEADY });
    let mut bench = Bench::with(Budget::LANGUAGE, 20, Class::Q8, 1);
    bench.user = Some(7);
    for victim in (0..159).cycle().take(159 * 80).map(VolunteerId) {
        bench.report(victim, Cause::Drawn, framing.clone());
    }
    let held = (0..160).filter(|id| bench.orders(VolunteerId(*id)).quarantined).count();
    assert_eq!((in_exact(&bench).len(), held), (6, 6));
    let exact_for_others =
        (0..160).filter(|id| bench.orders(VolunteerId(*id)).is_exact_for(Some(8)));
    assert_eq!(exact_for_others.count(), 6);
    bench.user = None;
    raise_sign(&mut bench, cheater);
    for _ in 0..100 {
        assert!(in_exact(&bench).len() == 6 && has_place(&bench, cheater));
        let_a_turn_pass(&mut bench);
    }
}

#[test]
fn accomplices_who_fill_every_place_and_stall_there_keep_nobody_out_for_ever() {
    let (mut bench, cheater) = (Bench::with(Budget::LANGUAGE, 20, Class::Q8, 1), VolunteerId(159));
    (0..12).for_each(|accomplice| raise_sign(&mut bench, VolunteerId(accomplice)));
    bench.user = Some(7);
    raise_sign(&mut bench, cheater);
    let turns = (0..8).find(|_| {
        let_a_turn_pass(&mut bench);
        has_place(&bench, cheater)
    });
    assert!(turns.is_some());
}

#[test]
fn hops_that_may_be_from_before_a_hit_do_not_end_its_case() {
    let mut bench = language(1);
    let hit = bench.hit();
    bench.report(THIRD, Cause::Drawn, hit);
    for cause in [Cause::Drawn, Cause::LookBack, Cause::Injected, Cause::Asked] {
        bench.report_clean(THIRD, cause, 2_150);
    }
    assert!(bench.orders(THIRD).quarantined && bench.orders(THIRD).drawn);
}

#[test]
fn a_place_is_held_for_a_whole_turn() {
    let mut bench = Bench::with(Budget::LANGUAGE, 20, Class::Q8, 1);
    (0..12).for_each(|volunteer| raise_sign(&mut bench, VolunteerId(volunteer)));
    let holders = in_exact(&bench);
    bench.begin(THIRD, 400 * 160);
    assert_eq!(in_exact(&bench), holders);
    let_a_turn_pass(&mut bench);
    assert!(in_exact(&bench).iter().all(|id| !holders.contains(id)));
}

#[test]
fn each_earlier_term_halves_the_delay_that_a_hit_buys() {
    let mut bench = language(1);
    let delays = [0; 3].map(|_| {
        bench.begin(THIRD, 1_000_000_000);
        let hit = bench.hit();
        bench.report(THIRD, Cause::Drawn, hit);
        // These 40 hops count towards the delay.
        raise_sign(&mut bench, THIRD);
        let delay = (41..=1_000).find(|_| {
            bench.report_clean(THIRD, Cause::Drawn, 1);
            bench.orders(THIRD).exact
        });
        serve_term(&mut bench);
        delay
    });
    assert_eq!(delays, [400, 200, 100].map(Some));
}

#[test]
fn hits_too_sparse_to_convict_do_not_put_off_a_later_flag() {
    let mut bench = Bench::with(GLITCHY, 1, Class::Q8, 1);
    for _ in 0..30 {
        let hit = bench.hit();
        bench.report(THIRD, Cause::Drawn, hit);
        bench.batch.time_ms += 1;
        bench.submit(vec![Report::Begun([(THIRD, requests(5_000))].into())]);
    }
    assert!(bench.verdicts.is_empty());
    until_verdict(&mut bench, 0, Bench::hit, Bench::clean);
    assert_eq!(bench.flagged(), [THIRD]);
}

#[test]
fn a_pusher_is_held_in_exact_though_accomplices_seek_every_place() {
    push_beside_accomplices(&[]);
}

#[test]
fn so_is_one_that_pushes_on_one_users_requests_or_goes_from_one_to_the_next() {
    push_beside_accomplices(&[7]);
    push_beside_accomplices(&[7, 8]);
    push_beside_accomplices(&Vec::from_iter(0..100));
}

/// They raise signs on several users' requests, and never serve their terms out. It pushes on the first of its
/// `victims` that it serves in its own class, or with none, on everybody.
fn push_beside_accomplices(victims: &[u64]) {
    let (mut bench, pusher) = (Bench::with(Budget::LANGUAGE, 20, Class::Q8, 1), VolunteerId(159));
    (0..30).for_each(|accomplice| raise_sign(&mut bench, VolunteerId(accomplice)));
    let mut altered = 0;
    for number in 1..=100_000 {
        let (orders, users) = (bench.orders(pusher), || victims.iter().copied());
        bench.user = users().find(|it| !orders.is_exact_for(Some(*it))).or(users().next());
        altered += u32::from(!bench.is_exact(pusher));
        bench.request(pusher, |_, _| Outcome::Within(STEADY));
        if number % 512 == 0 {
            let_a_turn_pass(&mut bench);
        }
    }
    assert!(altered <= 2_000, "it altered {altered}");
    assert_eq!((0..160).filter(|id| bench.orders(VolunteerId(*id)).quarantined).count(), 6);
}

#[test]
fn a_hit_while_it_waits_for_a_place_does_not_let_it_out_of_exact() {
    let (mut bench, pusher) = (Bench::with(Budget::LANGUAGE, 20, Class::Q8, 1), VolunteerId(159));
    (0..30).chain([pusher.0]).for_each(|id| raise_sign(&mut bench, VolunteerId(id)));
    assert!(bench.orders(pusher).exact && !bench.orders(pusher).quarantined);
    let hit = bench.hit_in(true);
    bench.report(pusher, Cause::Drawn, hit);
    assert!(bench.orders(pusher).exact && bench.orders(pusher).quarantined);
}

#[test]
fn an_erased_hit_ends_a_try_as_a_saved_one_would_and_puts_nobody_in_quarantine() {
    let mut bench = language(1);
    let seen = |bench: &Bench| {
        let orders = bench.orders(THIRD);
        assert!(!orders.quarantined && bench.verdicts.is_empty());
        (orders.drawn, orders.hits, orders.look_backs)
    };
    for tries in 1..=30 {
        // Each gateway may report it.
        bench.submit(vec![Report::Erased(THIRD); 2]);
        bench.submit(vec![Report::Begun([(THIRD, requests(2_149))].into())]);
        assert_eq!(seen(&bench), (true, tries, tries));
        bench.submit(vec![Report::Begun([(THIRD, requests(1))].into())]);
        assert_eq!(seen(&bench), (false, tries, tries));
    }
}
