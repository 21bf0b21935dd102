//! A cheater is asked to open a bad hop, and knocks somebody out. The draw must not vanish.

use hearthmesh_dispatch::{AuditOrder, Clock, Config, Dispatcher};
use hearthmesh_protocol::{
    DrawNews, Findings, OpenDraw, Outcome, Report, RequestId, RosterUpdate, StageSet, VolunteerId,
};

use crate::pool::{CANARY, Pool, REAL, clean, hit, seat, stage};

/// Two gateways, of which the first has begun an audit.
fn asked() -> (Pool, AuditOrder) {
    let mut pool = Pool::new(1, 2, 1);
    pool.attempt(0, CANARY).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    assert!(!pool.gateways[0].may_ask(0, &order), "it has yet to be committed");
    pool.sync_all();
    assert!(pool.gateways[0].may_ask(0, &order));
    (pool, order)
}

/// The gateways from `first` on keep reporting for so many tenths of a second, and the last serves a request in each.
fn go_on(pool: &mut Pool, first: usize, tenths: usize) {
    for _ in 0..tenths {
        pool.now_ms += 100;
        (first..2).for_each(|gateway| pool.sync(gateway));
        _ = pool.attempt(1, REAL);
        while let Some(order) = pool.gateways[1].poll_audit() {
            pool.gateways[1].handle_findings(pool.now_ms, &order, Some(clean(&order)));
        }
    }
}

/// Saves what a gateway has to report, and gives those whose try that ends.
fn save(pool: &mut Pool, gateway: usize) -> Vec<VolunteerId> {
    let batch = pool.gateways[gateway].poll_batch(u64::MAX, 0).unwrap();
    pool.gateways[gateway].handle_saved(batch.id, pool.roster.version);
    let erased = |it| if let Report::Erased(id) = it { Some(id) } else { None };
    batch.reports.into_iter().filter_map(erased).collect()
}

fn everyone() -> Vec<VolunteerId> {
    (1..=8).map(|number| seat(number, 0)).collect()
}

/// The auditors have gone too, or only a first part was done, or the hit is at a gateway that is cut off.
#[test]
fn nothing_settles_behind_the_draw_of_a_gateway_that_has_gone_until_it_has_passed_or_is_reported() {
    for passed in [0, 3, 8] {
        let (mut pool, _) = asked();
        go_on(&mut pool, 1, 30);
        assert_eq!(pool.gateways[1].finished_below(), 0, "later hops have settled");
        let [request] = pool.gateways[1].unvouched()[..] else { panic!("nobody has the draw") };
        pool.gateways[1].handle_passed(&[(request, StageSet::first(passed))]);
        go_on(&mut pool, 1, if passed == 8 { 3 } else { 120 });
        assert_eq!(pool.gateways[1].finished_below() > 0, passed == 8);
        assert_eq!(save(&mut pool, 1), everyone()[passed..]);
        go_on(&mut pool, 1, 5);
        assert!(pool.gateways[1].finished_below() > 0 && pool.gateways[1].unvouched().is_empty());
    }
}

#[test]
fn a_draw_whose_job_an_auditor_has_kept_is_audited_by_its_heir_however_long_that_takes() {
    for passed in [0, 3, 8] {
        let (mut pool, _) = asked();
        go_on(&mut pool, 1, 30);
        let [request] = pool.gateways[1].unvouched()[..] else { panic!("nobody has the draw") };
        assert_eq!(pool.gateways[1].begin_takeover(request), Some(StageSet::first(8)));
        assert_eq!(pool.gateways[1].begin_takeover(request), None);
        go_on(&mut pool, 1, 120);
        assert!(!pool.gateways[1].has_urgent_report() && pool.gateways[1].finished_below() == 0);
        pool.gateways[1].end_takeover(request, StageSet::first(passed));
        go_on(&mut pool, 1, 3);
        assert_eq!(save(&mut pool, 1), everyone()[passed..]);
        go_on(&mut pool, 1, 5);
        assert!(pool.gateways[1].finished_below() > 0);
    }
}

#[test]
fn a_busy_pool_gives_the_auditors_a_second_to_vouch_and_leaves_no_answer_unverified() {
    let (mut pool, _) = asked();
    let mut erased = Vec::new();
    while erased.is_empty() {
        go_on(&mut pool, 1, 1);
        while let Ok(attempt) = pool.attempt(1, REAL) {
            assert!(pool.gateways[1].is_audited(pool.now_ms, attempt.serial));
        }
        erased.extend(pool.gateways[1].has_urgent_report().then(|| save(&mut pool, 1)));
        assert!(pool.now_ms < 3_500);
    }
    go_on(&mut pool, 1, 5);
    assert!(pool.attempt(1, REAL).is_ok() && pool.gateways[1].poll_written_off().is_empty());
}

#[test]
fn a_gateway_that_starts_again_at_once_inherits_its_own_draws_when_it_has_an_auditor() {
    let (mut pool, _) = asked();
    let config = Config {
        gateway: 0,
        gateways: 2,
        stages: 8,
        incarnation: 2,
        verification: true,
        budget: Default::default(),
        slow_row_time: Default::default(),
        seed: [2; 32],
    };
    pool.gateways[0] = Dispatcher::new(config, pool.roster.clone());
    (0..3).for_each(|_| pool.sync(0));
    assert!(pool.gateways[0].unvouched().is_empty());
    pool.gateways[0].handle_auditors(0, true);
    pool.sync(0);
    assert_eq!(pool.gateways[0].unvouched().len(), 1);
}

/// It has lost its lease for a moment, so that attempt is unverified.
#[test]
fn nothing_settles_behind_a_draw_that_an_outage_has_written_off_until_its_hit_is_acted_on() {
    let (mut pool, order) = asked();
    assert!(!pool.gateways[0].is_auditing(1_500));
    pool.now_ms = 1_500;
    go_on(&mut pool, 0, 10);
    let mut findings = clean(&order);
    findings.hops[2].outcome = hit(stage(3));
    pool.gateways[0].handle_findings(pool.now_ms, &order, Some(findings));
    go_on(&mut pool, 0, 10);
    assert_eq!(pool.gateways[1].finished_below(), 0, "later hops have settled");
    assert_eq!(save(&mut pool, 0), []);
    go_on(&mut pool, 0, 5);
    assert!(pool.gateways[1].finished_below() > 0);
}

/// The auditors fail so many `times`, each for longer than attempts are remembered. The audit then `finds` this.
fn erased_after(times: usize, finds: fn(&AuditOrder) -> Findings) -> Vec<VolunteerId> {
    let (mut pool, mut order) = asked();
    for _ in 0..times {
        pool.gateways[0].handle_auditors(0, false);
        pool.gateways[0].handle_findings(0, &order, None);
        (0..2_000).for_each(|_| _ = pool.attempt(0, REAL));
        (0..3).for_each(|_| pool.sync_all());
        assert!(pool.gateways[0].forgotten_below() > order.serial);
        pool.gateways[0].handle_auditors(0, true);
        order = pool.gateways[0].poll_audit().unwrap_or(order);
    }
    pool.gateways[0].handle_findings(0, &order, Some(finds(&order)));
    save(&mut pool, 0)
}

#[test]
fn however_long_and_often_the_auditors_are_away_a_drawn_hop_passes_or_is_reported() {
    let hidden = |order: &AuditOrder| {
        let mut findings = clean(order);
        findings.hops[2].outcome = Outcome::Unseen;
        findings
    };
    for times in [1, 2] {
        assert_eq!(erased_after(times, clean), []);
        assert_eq!(erased_after(times, hidden), [seat(3, 0)]);
    }
    assert_eq!(erased_after(3, clean), everyone());
}

/// The first gateway loses its auditors in mid-audit.
fn kept_from_the_auditors() -> Pool {
    let (mut pool, order) = asked();
    pool.gateways[0].handle_auditors(0, false);
    pool.gateways[0].handle_findings(0, &order, None);
    pool
}

#[test]
fn nothing_settles_behind_the_draw_of_a_gateway_with_no_auditor_until_it_is_reported() {
    let mut pool = kept_from_the_auditors();
    go_on(&mut pool, 0, 120);
    assert_eq!(pool.gateways[1].finished_below(), 0, "later hops have settled");
    assert_eq!(save(&mut pool, 0), everyone());
    go_on(&mut pool, 0, 5);
    assert!(pool.gateways[1].finished_below() > 0);
}

#[test]
fn a_gateway_with_no_auditor_holds_up_a_busy_one_for_a_second_and_leaves_no_answer_unverified() {
    let mut pool = kept_from_the_auditors();
    while pool.gateways[1].finished_below() == 0 {
        go_on(&mut pool, 0, 1);
        while let Ok(attempt) = pool.attempt(1, REAL) {
            assert!(pool.gateways[1].is_audited(pool.now_ms, attempt.serial));
        }
        pool.gateways[0].has_urgent_report().then(|| save(&mut pool, 0));
        assert!(pool.now_ms < 2_000);
    }
    assert!(pool.gateways[1].poll_written_off().is_empty());
}

#[test]
fn nor_does_it_leave_one_unverified_if_the_pool_is_quiet_at_first() {
    for quiet in [0, 30, 60, 95] {
        let mut pool = kept_from_the_auditors();
        for _ in 0..quiet {
            go_on(&mut pool, 0, 1);
            pool.gateways[0].has_urgent_report().then(|| save(&mut pool, 0));
        }
        let since_ms = pool.now_ms;
        while pool.gateways[1].finished_below() == 0 {
            go_on(&mut pool, 0, 1);
            while let Ok(attempt) = pool.attempt(1, REAL) {
                assert!(pool.gateways[1].is_audited(pool.now_ms, attempt.serial));
            }
            pool.gateways[0].has_urgent_report().then(|| save(&mut pool, 0));
            assert!(pool.now_ms < since_ms + 2_000);
        }
        assert!(pool.gateways[1].poll_written_off().is_empty());
    }
}

/// All of its reports reach the leader, but only one answer in 1.5 s comes back.
#[test]
fn nor_does_it_hold_up_the_other_for_good_if_its_lease_keeps_lapsing() {
    let mut pool = kept_from_the_auditors();
    for tenth in 0..150 {
        go_on(&mut pool, 1, 1);
        if tenth % 15 == 0 {
            pool.gateways[0].has_urgent_report().then(|| save(&mut pool, 0));
            (0..2).for_each(|_| pool.sync(0));
        } else if tenth % 5 == 0 {
            let (_, progress) = pool.gateways[0].progress(pool.now_ms);
            pool.tell_leader(progress, RosterUpdate::Changes(Vec::new()));
        }
    }
    assert!(pool.gateways[1].finished_below() > 0, "nothing has settled");
}

/// It loses every second answer: just those that would give it a lease. The other's links are sound.
#[test]
fn nor_does_it_leave_the_others_answers_unverified_if_it_asks_for_leases_and_gets_none() {
    let mut pool = kept_from_the_auditors();
    go_on(&mut pool, 1, 12);
    for _ in 0..100 {
        go_on(&mut pool, 1, 1);
        pool.gateways[0].has_urgent_report().then(|| save(&mut pool, 0));
        let (asked, progress) = pool.gateways[0].progress(pool.now_ms);
        let is_lost = progress.wants_lease;
        let roster = (pool.now_ms, RosterUpdate::Changes(Vec::new()));
        let settled = pool.clock.handle(pool.now_ms, progress, roster, &pool.draws).unwrap();
        if !is_lost {
            pool.gateways[0].handle_settled(pool.now_ms, asked, settled);
        }
        for _ in 0..100 {
            let Ok(attempt) = pool.attempt(1, REAL) else { break };
            let is_audited = pool.gateways[1].is_audited(pool.now_ms, attempt.serial);
            assert!(is_audited, "the other's answer is unverified at {} ms", pool.now_ms);
        }
    }
}

/// Its lease has run out. It gets one answer in so many `tenths` of a second, never with a lease.
/// Gives how many of the other's answers were unverified before the first settled.
fn beside_a_gateway_that_hears_seldom(tenths: u64, phase: u64) -> usize {
    let (mut pool, mut unverified) = (kept_from_the_auditors(), 0);
    go_on(&mut pool, 1, 12);
    while pool.gateways[1].finished_below() == 0 {
        assert!(pool.now_ms < 12_000, "nothing has settled, for {tenths} and {phase}");
        go_on(&mut pool, 1, 1);
        for gateway in 0..2 {
            if pool.gateways[gateway].has_urgent_report() {
                pool.amend(seat(1, 0), |member| member.orders.hits += 1);
                assert_eq!(save(&mut pool, gateway), everyone());
            }
        }
        let (asked, progress) = pool.gateways[0].progress(pool.now_ms);
        let is_heard = !progress.wants_lease && (pool.now_ms / 100 + phase).is_multiple_of(tenths);
        let roster = (pool.now_ms, RosterUpdate::Whole(pool.roster.clone().into()));
        let settled = pool.clock.handle(pool.now_ms, progress, roster, &pool.draws).unwrap();
        is_heard.then(|| pool.gateways[0].handle_settled(pool.now_ms, asked, settled));
        for _ in 0..100 {
            let Ok(attempt) = pool.attempt(1, REAL) else { break };
            unverified += usize::from(!pool.gateways[1].is_audited(pool.now_ms, attempt.serial));
        }
    }
    unverified
}

#[test]
fn however_seldom_it_hears_the_leader_its_draw_holds_the_other_only_for_some_seconds() {
    for (tenths, phase) in (1..=45).flat_map(|it| (0..it).map(move |at| (it, at))) {
        let unverified = beside_a_gateway_that_hears_seldom(tenths, phase);
        assert_eq!(unverified, 0, "for {tenths} and {phase}");
    }
}

/// It would take three answers to report the draw, and to learn that every gateway has acted on that.
#[test]
fn if_it_hears_once_in_a_second_and_a_half_the_other_takes_its_draw_in_time() {
    assert_eq!(beside_a_gateway_that_hears_seldom(15, 0), 0, "the other's answers are unverified");
}

#[test]
fn an_outage_of_both_the_auditors_and_the_ledger_costs_nobody_a_try() {
    let mut pool = kept_from_the_auditors();
    pool.gateways[1].handle_auditors(0, false);
    for now_ms in (0..30_000).step_by(100) {
        pool.gateways[0].progress(now_ms);
    }
    (pool.now_ms, pool.clock) = (30_000, Clock::new(2, 2, 30_000));
    go_on(&mut pool, 0, 150);
    assert!(!pool.gateways[0].has_urgent_report());
}

#[test]
fn an_outage_of_the_auditors_for_all_gateways_costs_nobody_a_try() {
    let mut pool = kept_from_the_auditors();
    go_on(&mut pool, 0, 5);
    pool.gateways[1].handle_auditors(pool.now_ms, false);
    go_on(&mut pool, 0, 300);
    pool.gateways[1].handle_auditors(pool.now_ms, true);
    go_on(&mut pool, 0, 5);
    pool.gateways[0].handle_auditors(pool.now_ms, true);
    assert_eq!(pool.clear_audits(0).len(), 1);
    go_on(&mut pool, 0, 5);
    assert!(pool.gateways[1].finished_below() > 0 && !pool.gateways[0].has_urgent_report());
}

/// The gateway had given it up, and a follower passes it on all the same.
#[test]
fn a_report_that_comes_late_takes_back_no_draw() {
    let mut pool = Pool::new(1, 2, 1);
    let (_, late) = pool.gateways[0].progress(0);
    pool.attempt(0, CANARY).unwrap();
    pool.gateways[0].poll_audit().unwrap();
    pool.sync_all();
    pool.clock.handle(0, late, (0, RosterUpdate::Changes(Vec::new())), &pool.draws);
    go_on(&mut pool, 1, 30);
    assert_eq!(pool.gateways[1].unvouched().len(), 1, "nobody has the draw");
}

/// It starts again with each report, and acts on no roster, so that none is ever closed.
#[test]
fn a_stolen_gateway_cannot_fill_another_with_draws() {
    let (mut pool, _) = asked();
    let (_, mut made_up) = pool.gateways[0].progress(0);
    let draw = *pool.draws.orphans(0, None).next().unwrap();
    for _ in 0..12 {
        let opened = [draw; 2_000]
            .into_iter()
            .map(|draw| OpenDraw { request: RequestId(rand::random()), ..draw });
        let news = DrawNews { opened: opened.collect(), closed: Vec::new() };
        pool.draws.apply(0, made_up.incarnation, &news);
        made_up.incarnation += 1;
        pool.tell_leader(made_up.clone(), RosterUpdate::Changes(Vec::new()));
        pool.sync(1);
    }
    assert!((1..=2_048).contains(&pool.gateways[1].unvouched().len()));
    assert_eq!(pool.draws.count(), 1 << 14, "nor the ledger");
}

/// They would use up the 2,150 for which a cheater has every hop drawn, though no window of promise 2 holds them.
#[test]
fn requests_that_an_outage_writes_off_do_not_count_toward_the_end_of_a_case() {
    let mut pool = Pool::new(1, 1, 1);
    (0..100).for_each(|_| _ = pool.attempt(0, REAL));
    pool.gateways[0].handle_auditors(0, false);
    assert_eq!(pool.gateways[0].poll_written_off().len(), 100);
    let reports = pool.gateways[0].poll_batch(u64::MAX, 0).unwrap().reports;
    let Report::Begun(counts) = &reports[0] else { panic!("the counts come first") };
    assert_eq!(counts[&seat(1, 0)].ended, 0, "they count");
}

#[test]
fn a_draw_outlives_its_gateway_and_the_leader_together() {
    let (mut pool, _) = asked();
    pool.clock = Clock::new(2, 2, 0);
    go_on(&mut pool, 1, 30);
    assert!(!pool.gateways[1].unvouched().is_empty(), "nobody has the draw");
    go_on(&mut pool, 1, 120);
    assert_eq!(pool.gateways[1].finished_below(), 0, "later hops have settled");
    assert_eq!(save(&mut pool, 1), everyone());
    go_on(&mut pool, 1, 5);
    assert!(pool.gateways[1].finished_below() > 0 && pool.draws.count() == 0);
}

#[test]
fn a_new_leader_hands_out_no_draw_of_a_gateway_that_reports_in_time() {
    let (mut pool, _) = asked();
    pool.clock = Clock::new(2, 2, 0);
    for first in [1, 0] {
        go_on(&mut pool, first, 10);
        assert!(pool.gateways[1].unvouched().is_empty() && pool.gateways[1].finished_below() == 0);
    }
}

#[test]
fn the_leaders_answer_to_a_report_lets_no_volunteer_hear_of_a_draw() {
    let mut pool = Pool::new(1, 1, 1);
    pool.attempt(0, CANARY).unwrap();
    let gateway = &mut pool.gateways[0];
    let order = gateway.poll_audit().unwrap();
    assert_eq!(gateway.poll_draws(0).unwrap().opened.len(), 1);
    let (asked, progress) = gateway.progress(0);
    let roster = (0, RosterUpdate::Changes(Vec::new()));
    gateway.handle_settled(0, asked, pool.clock.handle(0, progress, roster, &pool.draws).unwrap());
    assert!(!gateway.may_ask(0, &order));
    gateway.handle_draws_committed();
    assert!(gateway.may_ask(0, &order));
}
