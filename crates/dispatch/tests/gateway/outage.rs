//! A verdict that is earned in an outage is saved after it, also if the gateway that found the hits was
//! started meanwhile. The real dispatcher, and the real judge.

use hearthmesh_dispatch::{Clock, Config, Dispatcher, Ending, Payload};
use hearthmesh_judge::{Budget, Judge, VerdictKind};
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Address, Batch, BatchId, Enrolment, Hops, Identity, Invitation, Outcome, Report, RequestId,
    Roster, Stage, Terms, VolunteerId,
};

use crate::pool::{REAL, clean, hit};

const STAGES: usize = 3;
const EVERYONE: std::ops::Range<u32> = 0..2 * STAGES as u32;
const CHEATER: VolunteerId = VolunteerId(1);
const EPOCH_MS: u64 = 1_800_000_000_000;

fn gateway(incarnation: u64, roster: Roster) -> Dispatcher {
    let config = Config {
        gateway: 0,
        gateways: 1,
        stages: STAGES,
        incarnation,
        verification: true,
        budget: Budget::LANGUAGE,
        slow_row_time: Default::default(),
        seed: [incarnation as u8; 32],
    };
    let mut gateway = Dispatcher::new(config, roster);
    gateway.handle_auditors(0, true);
    EVERYONE.for_each(|id| gateway.handle_reachable(VolunteerId(id), true));
    gateway
}

/// Everyone has served for a day at the planned load.
fn seasoned_judge() -> Judge {
    let (mut judge, issuer) = (Judge::new(Budget::LANGUAGE), Identity::from_seed([0; 32]));
    let enrol = |id: u32| {
        let stage = Stage::at(id as usize % STAGES).unwrap();
        let terms = Terms { serial: id.into(), stage, index: None, formerly: None };
        let invitation = Invitation::issue(&issuer, issuer.public_key(), terms, u64::MAX);
        let key = Identity::from_seed([id as u8 + 1; 32]).public_key();
        let address = Address::Tcp(String::new());
        Report::Enrol(Enrolment { invitation, key, class: Class::Bf16, address })
    };
    for minute in 0..=1440 {
        let begun = EVERYONE.map(|id| (VolunteerId(id), Hops { begun: 144, ended: 144 }));
        let reports = match minute {
            0 => EVERYONE.map(enrol).collect(),
            _ => vec![Report::Begun(begun.collect())],
        };
        let id = BatchId { gateway: 0, incarnation: 0, sequence: minute + 1 };
        judge.apply(&Batch { id, time_ms: EPOCH_MS + minute * 60_000, entropy: [0; 32], reports });
    }
    judge
}

/// For ten minutes with no ledger, one volunteer alters every hop.
fn verdicts_after_an_outage(is_restarted: bool) -> Vec<VerdictKind> {
    let mut judge = seasoned_judge();
    let mut dispatcher = gateway(1, judge.roster().clone());
    let (asked, progress) = dispatcher.progress(0);
    let news = (judge.now_ms(), judge.roster_since(progress.roster_version));
    dispatcher.handle_settled(
        0,
        asked,
        Clock::new(1, 1, 0).handle(0, progress, news, &Default::default()).unwrap(),
    );
    if is_restarted {
        dispatcher = gateway(2, dispatcher.roster().as_ref().clone());
    }

    let (date_ms, mut routes, mut spool) = (judge.now_ms(), Vec::new(), Vec::new());
    for now_ms in (5_000..600_000).step_by(200) {
        let mut payload = Payload { streams: true, user: Some(now_ms), ..REAL };
        let attempt = dispatcher.start(now_ms, &mut payload, &[]).unwrap();
        let (serial, _) = dispatcher.end(now_ms, &attempt, Ending::Complete).unwrap();
        routes.push((serial, attempt.route));
        while let Some(order) = dispatcher.poll_audit() {
            let (_, route) = routes.iter().rfind(|(serial, _)| *serial == order.serial).unwrap();
            let mut findings = clean(&order);
            for hop in findings.hops.iter_mut().filter(|it| route[it.stage.position()] == CHEATER) {
                hop.outcome = hit(hop.stage);
                if let Outcome::Beyond { row_proof, .. } = &mut hop.outcome {
                    row_proof.hop.request = RequestId(u128::from(order.serial).to_le_bytes());
                }
            }
            dispatcher.handle_findings(now_ms, &order, Some(findings));
        }
        spool.extend(dispatcher.poll_batch(now_ms, date_ms + now_ms));
    }
    spool.iter().flat_map(|batch| judge.apply(batch)).map(|verdict| verdict.kind).collect()
}

#[test]
fn hits_of_a_gateway_that_ran_all_along_convict() {
    assert_eq!(verdicts_after_an_outage(false), [VerdictKind::Flagged]);
}

#[test]
fn hits_of_a_gateway_that_started_in_the_outage_convict() {
    assert_eq!(verdicts_after_an_outage(true), [VerdictKind::Flagged]);
}

/// What the cheater does to the gateway, once in so many requests.
#[derive(Clone, Copy, Debug)]
enum Blow {
    None,
    CutsItOffFromTheAuditors(u64),
    /// Its disk lacks what has settled in the last half second.
    KillsIt(u64),
}

/// After a hit or an erased draw, how many requests are audited for good before the cheater has a new try.
fn requests_between_tries(is_hit: bool, blow: Blow) -> usize {
    let (mut judge, mut clock) = (seasoned_judge(), Clock::new(1, 1, 0));
    let (date_ms, mut dispatcher) = (judge.now_ms(), gateway(1, judge.roster().clone()));
    let (mut routes, mut settled_at) = (Vec::new(), Vec::new());
    let (mut unsettled, mut is_due, mut has_begun) = (Vec::new(), true, false);
    for step in 0..100_000 {
        let now_ms = step * 10;
        if step % 50 == 0 || !dispatcher.has_lease(now_ms) {
            let (asked, progress) = dispatcher.progress(now_ms);
            let news = (judge.now_ms(), judge.roster_since(progress.roster_version));
            dispatcher.handle_settled(
                now_ms,
                asked,
                clock.handle(now_ms, progress, news, &Default::default()).unwrap(),
            );
        }
        if let Ok(attempt) = dispatcher.start(now_ms, &mut { REAL }, &[]) {
            let (serial, _) = dispatcher.end(now_ms, &attempt, Ending::Complete).unwrap();
            unsettled.extend((has_begun && attempt.route.contains(&CHEATER)).then_some(serial));
            routes.push(attempt.route);
        }
        while let Some(order) = dispatcher.poll_audit() {
            let mut findings = clean(&order);
            let route = routes[order.serial as usize];
            let own = findings.hops.iter_mut().find(|it| route[it.stage.position()] == CHEATER);
            // By then many wait to be counted that ended before.
            match own.filter(|_| step > 1_000 && std::mem::take(&mut is_due)) {
                Some(hop) if is_hit => hop.outcome = hit(hop.stage),
                Some(_) => _ = dispatcher.report(now_ms, Report::Erased(CHEATER)),
                None => {}
            }
            dispatcher.handle_findings(now_ms, &order, Some(findings));
        }
        if let Some(batch) = dispatcher.poll_batch(now_ms, date_ms + now_ms) {
            judge.apply(&batch);
            dispatcher.handle_saved(batch.id, judge.roster().version);
        }
        let finished_below = dispatcher.finished_below();
        let finished = unsettled.extract_if(.., |serial| *serial < finished_below);
        settled_at.extend(finished.filter(|it| dispatcher.is_audited(now_ms, *it)).map(|_| now_ms));

        let orders = judge.roster().members[&CHEATER].orders;
        if has_begun && !(orders.drawn && orders.quarantined == is_hit) {
            return settled_at.len();
        }
        has_begun = orders.drawn;
        match blow {
            Blow::CutsItOffFromTheAuditors(every) if has_begun && step % every == 49 => {
                [false, true].into_iter().for_each(|it| dispatcher.handle_auditors(now_ms, it));
            }
            Blow::KillsIt(every) if has_begun && step % every == 49 => {
                settled_at.retain(|at_ms| at_ms + 500 < now_ms);
                (routes, unsettled) = Default::default();
                dispatcher = gateway(2 + step, judge.roster().clone());
            }
            _ => {}
        }
    }
    panic!("it never has a new try");
}

#[test]
fn however_many_outages_a_cheater_brings_about_no_window_holds_two_of_its_tries() {
    for blow in [Blow::None, Blow::CutsItOffFromTheAuditors(200), Blow::KillsIt(600)] {
        for is_hit in [false, true] {
            let count = requests_between_tries(is_hit, blow);
            assert!(count >= 2_150, "{count} for {blow:?}, {is_hit}");
        }
    }
}
