//! Each check is proved on the history of a pool that keeps its promises, with one known bug put in.

use std::{ops::Range, sync::Arc};

use hearthmesh_protocol::{Name, Stage};

use super::judge;
use crate::{
    record::{
        Answer, AppliedFault, BrokenStream, Exchange, LoggedHop, Miss, Read, ReceiptStatus, Record,
        Stream, Verdict,
    },
    report::Report,
    scenario::{Attack, CheaterPlan, Fault, Harm, ModelSource, Node, Scenario},
};

/// 200 requests a second through two pipelines. The leader is lost at 30 s, and a majority from
/// 40 s to 50 s.
const SCENARIO: &str = r#"
    duration_s = 80
    pool = { pipelines = 2, spares = 0 }
    cheater = [{ volunteer = "s3-0", schedule = "every-nth" }]
    fault = [{ at_s = 30, for_s = 2, do = "kill", target = "leader" },
             { at_s = 40, for_s = 10, do = "pause", target = "verifiers:majority" }]
"#;
const OUTAGE: Range<f64> = 40.0..50.0;

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn verdict(index: u64, volunteer: &str) -> Verdict {
    let (kind, hash) = ("flagged".into(), volunteer.into());
    Verdict { index, kind, volunteer: name(volunteer), hash }
}

/// A history in which the cheater is flagged at `flagged_s`.
fn history(flagged_s: f64) -> Record {
    let faults = Scenario::parse(SCENARIO).unwrap().faults;
    let applied = |place: usize, count| {
        let nodes = (0..count).map(Node::Verifier).collect();
        AppliedFault { fault: faults[place], nodes, hit_leader: true }
    };
    let mut record =
        Record { faults: vec![applied(0, 1), applied(1, 3)], end_s: 81.0, ..Record::default() };
    let hops = record.cheater_hops.entry(name("s3-0")).or_default();
    for number in 0..16_000 {
        let (due_s, index) = (f64::from(number) / 200.0, number % 2);
        let mut route: Vec<_> = Stage::all(8).map(|stage| Name { stage, index }).collect();
        route[2].index = index.max((due_s > flagged_s).into());
        let cheated = route[2].index == 0;
        let (input, at_s, beyond) = (number.into(), due_s + 0.001, hops.len().is_multiple_of(20));
        let hop = LoggedHop {
            issued_s: due_s,
            began_s: at_s,
            at_s,
            input,
            altered: beyond,
            beyond,
            ..Default::default()
        };
        hops.extend(cheated.then_some(hop));
        let answer = Answer {
            decided: None,
            cached_tokens: 0,
            audited: !(OUTAGE.start + 1.0..OUTAGE.end + 1.0).contains(&due_s),
            route,
            by_gateway: false,
            receipt: number.to_string(),
            exact: false,
            right: Some(!(cheated && beyond)),
            stream: None,
            later: (cheated && flagged_s < 80.0).then_some(ReceiptStatus::Tainted),
        };
        let (sent_s, done_s, outcome) = (due_s, due_s + 0.004, Ok(answer));
        let (gateway, user, refusals) = (0, 0, Vec::new());
        record.exchanges.push(Exchange {
            due_s,
            sent_s,
            done_s,
            gateway,
            user,
            input,
            rows: 1,
            refusals,
            outcome,
        });
    }
    for number in 0..810 {
        let start_s = f64::from(number) / 10.0;
        let shown = Vec::from_iter((start_s >= flagged_s).then(|| verdict(1, "s3-0")));
        let sure = !OUTAGE.contains(&start_s) && !(30.0..31.0).contains(&start_s);
        let (from, verdicts) = (Node::Gateway(number as usize % 2), sure.then(|| shown.into()));
        record.reads.push(Read { from, start_s, end_s: start_s + 0.01, verdicts });
    }
    record.evidence.insert(1, true);
    record
}

fn report(record: &Record) -> Report {
    judge(&Scenario::parse(SCENARIO).unwrap(), record)
}

/// What is broken once `bug` is put in.
fn broken_by(bug: impl FnOnce(&mut Record)) -> Vec<String> {
    let mut record = history(5.0);
    bug(&mut record);
    let report = report(&record);
    let broken = report.all_promises().filter(|it| it.1 == Some(false));
    let broken: Vec<_> = broken.map(|it| it.0.to_owned()).collect();
    assert_eq!(report.passed(), broken.is_empty());
    broken
}

fn change_answers(record: &mut Record, due_s: Range<f64>, change: impl Fn(&mut Answer)) {
    let exchanges = record.exchanges.iter_mut().filter(|exchange| due_s.contains(&exchange.due_s));
    exchanges.flat_map(|exchange| &mut exchange.outcome).for_each(change);
}

fn show(record: &mut Record, start_s: Range<f64>, verdicts: Option<&[Verdict]>) {
    let reads = record.reads.iter_mut().filter(|read| start_s.contains(&read.start_s));
    reads.for_each(|read| read.verdicts = verdicts.map(Arc::from));
}

#[test]
fn a_pool_that_keeps_its_promises_passes() {
    let report = report(&history(5.0));
    assert_eq!(report.violations, [""; 0]);
    assert_eq!(report.promises.named().map(|it| it.1)[..4], [Some(true); 4]);
    assert_eq!(report.cheaters[0].flagged_after_requests, Some(501));
    assert_eq!(report.cheaters[0].corrupt_answers, 26);
    assert_eq!(report.faults[0].verdicts_resumed_after_s.map(f64::round), Some(1.0));
}

#[test]
fn what_was_not_put_to_the_test_is_not_kept() {
    let mut record = history(f64::INFINITY);
    record.exchanges.truncate(1000);
    record.cheater_hops.values_mut().for_each(|hops| hops.truncate(500));
    record.faults.clear();
    assert_eq!(
        report(&record).promises.named().map(|it| it.1),
        [Some(true), None, None, None, None]
    );
    assert_eq!(report(&Record::default()).promises.no_false_blame, None);
}

#[test]
fn blaming_the_honest_is_caught() {
    let both = [verdict(1, "s3-0"), verdict(2, "s4-0")];
    assert_eq!(broken_by(|it| show(it, 80.5..81.0, Some(&both))), ["no_false_blame"]);
    let innocent = |hop: &mut LoggedHop| (hop.altered, hop.beyond) = (false, false);
    let too_early = |it: &mut Record| it.cheater_hops.values_mut().flatten().for_each(innocent);
    assert_eq!(broken_by(too_early), ["no_false_blame"]);
}

#[test]
fn a_quiet_expulsion_is_caught() {
    let starve = |it: &mut Record| change_answers(it, 55.0..80.0, |it| it.route[5].index = 1);
    assert_eq!(broken_by(starve), ["no_false_blame"]);
}

#[test]
fn a_verdict_one_request_late_is_caught() {
    let after = |flagged_s: f64| {
        let mut record = history(flagged_s);
        let seen = record.reads.iter_mut().find(|read| read.start_s >= flagged_s).unwrap();
        (seen.start_s, seen.end_s) = (flagged_s, flagged_s);
        let report = report(&record);
        (report.cheaters[0].flagged_after_requests, report.promises.detection)
    };
    assert_eq!(after(19.995), (Some(2000), Some(true)));
    assert_eq!(after(20.005), (Some(2001), Some(false)));
    assert_eq!(report(&history(f64::INFINITY)).promises.detection, Some(false));
}

/// Promise 2, for a cheater with this `table` that is never flagged, once `change` has been made to each
/// hop of it and to that hop's request.
fn detection_with(
    table: &str,
    mut record: Record,
    mut change: impl FnMut(&mut LoggedHop, &mut Exchange),
) -> Option<bool> {
    for hop in record.cheater_hops.values_mut().flatten() {
        change(hop, &mut record.exchanges[hop.input as usize]);
    }
    let scenario = SCENARIO.replace(r#"schedule = "every-nth""#, table);
    let mut scenario = Scenario::parse(&scenario).unwrap();
    let streams = record.answers().any(|(_, answer)| answer.stream.is_some());
    scenario.pool.model = streams.then_some(ModelSource::Tiny);
    judge(&scenario, &record).promises.detection
}

fn reroute(exchange: &mut Exchange) {
    exchange.outcome.iter_mut().for_each(|answer| answer.route[2].index = 1);
}

fn reroute_if_beyond(hop: &mut LoggedHop, exchange: &mut Exchange) {
    if hop.beyond {
        reroute(exchange);
    }
}

/// The hop comes only when another route has answered its request.
fn overtake_if_beyond(hop: &mut LoggedHop, exchange: &mut Exchange) {
    if hop.beyond {
        reroute(exchange);
        (hop.began_s, hop.at_s) = (hop.at_s + 2.0, hop.at_s + 2.0);
    }
}

const TABLES: [&str; 2] = ["schedule = 'every-nth'", "schedule = 'random'"];

#[test]
fn altered_attempts_that_were_given_up_start_no_count() {
    let fail = |hop: &mut LoggedHop, exchange: &mut Exchange| {
        if hop.beyond {
            exchange.outcome = Err("503".into());
        }
    };
    for table in TABLES {
        let record = || history(f64::INFINITY);
        assert_eq!(detection_with(table, record(), |_, _| {}), Some(false));
        assert_eq!(detection_with(table, record(), reroute_if_beyond), None);
        assert_eq!(detection_with(table, record(), overtake_if_beyond), None);
        assert_eq!(detection_with(table, record(), fail), None);
    }
}

#[test]
fn an_altered_hop_that_a_canary_or_a_user_may_have_had_starts_the_count() {
    let canary = |hop: &mut LoggedHop, exchange: &mut Exchange| {
        overtake_if_beyond(hop, exchange);
        hop.input += if hop.beyond { 1 << 32 } else { 0 };
    };
    // The answer is put down to a later, honest hop with the same input, but either may have won.
    let mut twice = history(f64::INFINITY);
    for hops in twice.cheater_hops.values_mut() {
        let again = |it: &LoggedHop| LoggedHop { altered: false, beyond: false, ..*it };
        *hops = hops
            .iter()
            .flat_map(|it| [Some(*it), it.beyond.then(|| again(it))])
            .flatten()
            .collect();
        // With the second hops, 1 in 21 would be altered. These make up for that.
        hops.iter_mut().skip(5).step_by(105).for_each(|it| (it.altered, it.beyond) = (true, true));
    }
    for table in TABLES {
        assert_eq!(detection_with(table, history(f64::INFINITY), canary), Some(false));
        assert_eq!(detection_with(table, twice.clone(), |_, _| {}), Some(false));
    }
}

#[test]
fn so_does_one_that_the_pool_held_back_unless_it_came_too_late_for_that() {
    let mut watched = history(f64::INFINITY);
    let listed = (0..81).map(|at_s| (f64::from(at_s), 1.0));
    watched.quarantines.insert(name("s3-0"), listed.collect());
    let cases = [(TABLES[0], watched), ("attack = 'non-finite'", history(f64::INFINITY))];
    for (table, record) in cases {
        assert_eq!(detection_with(table, record.clone(), reroute_if_beyond), Some(false));
        assert_eq!(detection_with(table, record, overtake_if_beyond), None);
    }
}

#[test]
fn and_so_does_one_whose_tokens_a_broken_stream_may_have_shown() {
    let mut streams = history(f64::INFINITY);
    change_answers(&mut streams, 0.0..80.0, |it| it.stream = Some(Stream::default()));
    streams.exchanges.iter_mut().for_each(|it| it.user = it.input as u32);
    let doubts: [fn(&mut Exchange); 4] = [
        |it| it.outcome = Err("the stream broke off".into()),
        |it| it.refusals.push((0, "the stream broke off".into())),
        |it| it.gateway = 1,
        |it| it.outcome.iter_mut().for_each(|answer| answer.route.clear()),
    ];
    assert_eq!(detection_with(TABLES[0], streams.clone(), reroute_if_beyond), None);
    for doubt in doubts {
        let ruled = detection_with(TABLES[0], streams.clone(), |hop, exchange| {
            if hop.beyond {
                // Only its last step came after the request's end.
                hop.at_s += 2.0;
                reroute(exchange);
                doubt(exchange);
            }
        });
        assert_eq!(ruled, Some(false));
    }
}

#[test]
fn failing_attempts_neither_dilutes_a_cheaters_share_nor_buys_it_time() {
    // It alters 1 in 40 hops and fails half of all, so 1 in 20 requests is altered.
    let diluted = detection_with(TABLES[0], history(f64::INFINITY), |hop, exchange| {
        hop.beyond &= hop.input % 80 == 0;
        if hop.input % 4 == 2 {
            reroute(exchange);
        }
    });
    assert_eq!(diluted, Some(false));
    // Its verdict comes after 2,500 hops, of which it failed half.
    let delayed = detection_with(TABLES[0], history(25.0), |hop, exchange| {
        if hop.input % 4 == 2 {
            reroute(exchange);
        }
    });
    assert_eq!(delayed, Some(false));
}

#[test]
fn a_gateway_that_restarts_in_an_outage_may_refuse_only_if_no_peer_serves() {
    let broken = |restarted: &[Node]| {
        broken_by(|it| {
            apply(it, restarted, Harm::Kill, 40.5, 0.5);
            let refuse = |it: &mut Exchange| it.refusals.push((1, "503".into()));
            it.exchanges[9400..9500].iter_mut().for_each(refuse);
        })
    };
    assert_eq!(broken(&[Node::Gateway(0), Node::Gateway(1)]), [""; 0]);
    assert_eq!(broken(&[Node::Gateway(1)]), ["no_majority", "answers_through_faults"]);
}

#[test]
fn only_answers_that_come_soon_and_stay_audited_are_on_time() {
    let mut record = history(5.0);
    let on_time = |record: &Record| (report(record).on_time_share * 16_000.0).round();
    // Those of the outage are unverified.
    assert_eq!(on_time(&record), 14_000.0);
    record.exchanges[12_000].outcome = Err("503".into());
    record.exchanges[12_001].done_s += 2.0;
    change_answers(&mut record, 61.0..61.001, |it| it.later = Some(ReceiptStatus::Unverified));
    for (due_s, gap_s) in [(62.0, 0.19), (63.0, 0.21)] {
        let stream =
            Stream { times_s: vec![due_s + 1.9, due_s + 1.9 + gap_s], ..Stream::default() };
        change_answers(&mut record, due_s..due_s + 0.001, |it| it.stream = Some(stream.clone()));
    }
    assert_eq!(on_time(&record), 13_996.0);
}

#[test]
fn a_stale_read_is_caught() {
    assert_eq!(broken_by(|it| show(it, 10.0..10.05, Some(&[]))), ["saved_verdicts"]);
}

#[test]
fn a_slow_read_may_show_less_than_one_that_overtook_it() {
    assert_eq!(broken_by(|it| it.reads[49].end_s = 6.0), [""; 0]);
}

#[test]
fn a_verdict_that_was_shown_before_its_sync_and_made_again_is_caught() {
    let again = [Verdict { hash: "another".into(), ..verdict(1, "s3-0") }];
    assert_eq!(broken_by(|it| show(it, 50.0..81.0, Some(&again))), ["saved_verdicts"]);
}

#[test]
fn verdicts_lost_to_a_vote_from_an_empty_disk_are_caught() {
    assert_eq!(broken_by(|it| show(it, 31.0..40.0, Some(&[]))), ["saved_verdicts"]);
}

#[test]
fn a_verdict_that_counts_twice_is_caught() {
    for index in [1, 2] {
        let twice = [verdict(1, "s3-0"), verdict(index, "s3-0")];
        assert_eq!(broken_by(|it| show(it, 50.0..81.0, Some(&twice))), ["saved_verdicts"]);
    }
}

#[test]
fn guessing_without_a_majority_is_caught() {
    let vouch = |it: &mut Record| change_answers(it, 42.0..42.01, |it| it.audited = true);
    assert_eq!(broken_by(vouch), ["no_majority"]);
    let read = |it: &mut Record| show(it, 45.0..45.05, Some(&[verdict(1, "s3-0")]));
    assert_eq!(broken_by(read), ["no_majority"]);
}

#[test]
fn failing_without_a_majority_is_caught_even_if_another_gateway_steps_in() {
    let refuse = |it: &mut Exchange| it.refusals.push((1, "503".into()));
    let broken = broken_by(|it| it.exchanges[9000..9010].iter_mut().for_each(refuse));
    assert_eq!(broken, ["no_majority", "answers_through_faults"]);
}

#[test]
fn a_volunteer_that_is_lost_twice_over_does_not_excuse_its_stage() {
    let broken = broken_by(|it| {
        let fault = Fault { at_s: 60.0, for_s: Some(5.0), ..it.faults[0].fault };
        let nodes = vec![Node::Volunteer(name("s3-0"))];
        it.faults.push(AppliedFault { fault, nodes, hit_leader: false });
        it.exchanges[12_100..12_200].iter_mut().for_each(|it| it.outcome = Err("503".into()));
    });
    assert_eq!(broken, ["answers_through_faults"]);
}

#[test]
fn a_slow_recovery_is_caught() {
    let dawdle = |it: &mut Record| change_answers(it, 50.0..55.2, |it| it.audited = false);
    assert_eq!(broken_by(dawdle), ["no_majority", "stays_audited"]);
    assert_eq!(broken_by(|it| show(it, 30.0..33.1, None)), ["verdicts_resume"]);
}

#[test]
fn losing_an_auditor_excuses_nothing_unless_the_other_is_just_starting() {
    let broken = |lost_s: f64, until_s: f64| {
        broken_by(|it| {
            for (index, at_s, for_s) in [(0, 60.0, 1.0), (1, lost_s, 10.0)] {
                let fault = Fault { at_s, for_s: Some(for_s), ..it.faults[0].fault };
                it.faults.push(AppliedFault {
                    fault,
                    nodes: vec![Node::Auditor(index)],
                    hit_leader: false,
                });
            }
            change_answers(it, lost_s..until_s, |it| it.audited = false);
        })
    };
    assert_eq!(broken(61.5, 65.9), [""; 0]);
    assert_eq!(broken(61.5, 66.2), ["no_majority", "stays_audited"]);
    assert_eq!(broken(63.1, 63.3), ["no_majority", "stays_audited"]);
}

#[test]
fn stopping_for_good_is_right_only_once_two_replicas_have_lost_their_state() {
    let stop_after = |harm| {
        broken_by(|it| {
            it.faults[1].fault.harm = harm;
            change_answers(it, 50.0..80.0, |it| it.audited = false);
            show(it, 50.0..81.0, None);
        })
    };
    assert_eq!(stop_after(Harm::Wipe), [""; 0]);
    assert_eq!(stop_after(Harm::Kill), ["no_majority", "stays_audited"]);
}

#[test]
fn a_pool_that_got_over_a_double_loss_must_get_over_the_next_outage() {
    let broken = broken_by(|it| {
        let mut wipe =
            AppliedFault { nodes: vec![Node::Verifier(3), Node::Verifier(4)], ..it.faults[0] };
        (wipe.fault.harm, wipe.fault.at_s, wipe.hit_leader) = (Harm::Wipe, 10.0, false);
        (it.reads[200].from, it.reads[201].from) = (wipe.nodes[0], wipe.nodes[1]);
        it.faults[1].fault.harm = Harm::Kill;
        it.faults.insert(0, wipe);
        change_answers(it, 50.0..80.0, |it| it.audited = false);
        show(it, 50.0..81.0, None);
    });
    assert_eq!(broken, ["no_majority", "stays_audited"]);
}

#[test]
fn answers_that_stay_audited_count_for_detection_whatever_ails_their_gateway() {
    let mut record = history(f64::INFINITY);
    let mut ailment = AppliedFault { nodes: vec![Node::Gateway(0)], ..record.faults[0] };
    (ailment.fault.harm, ailment.fault.at_s, ailment.fault.for_s) = (Harm::FullDisk, 0.0, None);
    record.faults.insert(0, AppliedFault { hit_leader: false, ..ailment });
    change_answers(&mut record, 0.0..40.0, |it| it.later = Some(ReceiptStatus::Audited));
    assert_eq!(report(&record).promises.detection, Some(false));
}

#[test]
fn a_verdict_dropped_in_an_outage_is_caught() {
    let mut record = history(f64::INFINITY);
    for hop in record.cheater_hops.values_mut().flatten() {
        hop.beyond = OUTAGE.contains(&hop.at_s);
    }
    let promises = report(&record).promises;
    assert_eq!((promises.detection, promises.no_majority), (None, Some(false)));
}

#[test]
fn a_wrong_answer_is_caught() {
    let spoil = |it: &mut Record| change_answers(it, 60.0..60.001, |it| it.right = Some(false));
    assert_eq!(broken_by(spoil), ["right_answers"]);
}

#[test]
fn a_wrong_exact_answer_that_is_called_checked_is_caught_whoever_served_it() {
    let mut record = history(f64::INFINITY);
    let certify = |it: &mut Answer| (it.exact, it.later) = (true, Some(ReceiptStatus::Checked));
    change_answers(&mut record, 0.0..0.001, certify);
    assert_eq!(report(&record).also_promised["right_answers"], Some(false));
}

#[test]
fn answers_are_not_called_right_while_one_is_unchecked() {
    let mut record = history(5.0);
    change_answers(&mut record, 60.0..60.001, |it| it.right = None);
    assert_eq!(report(&record).also_promised["right_answers"], None);
}

#[test]
fn an_answer_with_the_receipt_of_another_is_caught() {
    let share = |it: &mut Record| change_answers(it, 60.0..60.001, |it| it.receipt = "1".into());
    assert_eq!(broken_by(share), ["right_answers"]);
}

#[test]
fn a_receipt_that_is_tainted_without_cause_or_refused_is_caught() {
    let taint = |it: &mut Answer| it.later = Some(ReceiptStatus::Tainted);
    assert_eq!(broken_by(|it| change_answers(it, 60.0..60.001, taint)), ["tainted_receipts"]);
    assert_eq!(broken_by(|it| it.refused_receipts.push("7: 503".into())), ["tainted_receipts"]);
}

#[test]
fn a_comeback_a_crash_and_a_leftover_audit_are_caught() {
    let let_in = |it: &mut Record| it.comebacks = [(name("s3-0"), true)].into();
    assert_eq!(broken_by(let_in), ["flagged_stay_out"]);
    assert_eq!(broken_by(|it| it.crashes.push("auditor:0 ended".into())), ["no_crashes"]);
    assert_eq!(broken_by(|it| it.audits_left = 1), ["audits_drain"]);
}

#[test]
fn colluders_that_are_parted_one_answer_late_are_caught() {
    let mut scenario = Scenario::parse(SCENARIO).unwrap();
    let pusher = |volunteer, partner| CheaterPlan {
        volunteer: name(volunteer),
        partner: Some(name(partner)),
        attack: Attack::Steer,
        strength: 0.3,
        ..CheaterPlan::default()
    };
    scenario.cheaters = vec![pusher("s3-0", "s4-0"), pusher("s4-0", "s3-0")];
    let kept_if_parted_at = |parted_s: f64| {
        let mut record = history(f64::INFINITY);
        let push = |hop: &mut LoggedHop| (hop.altered, hop.beyond) = (hop.at_s < parted_s, false);
        record.cheater_hops.values_mut().flatten().for_each(push);
        change_answers(&mut record, parted_s..80.0, |it| it.route[3].index ^= 1);
        judge(&scenario, &record).also_promised["colluders"]
    };
    assert_eq!([19.995, 20.005].map(kept_if_parted_at), [Some(true), Some(false)]);
}

#[test]
fn ignoring_a_verdict_is_caught() {
    let hire = |it: &mut Record| change_answers(it, 7.1..7.2, |it| it.route[2].index = 0);
    assert_eq!(broken_by(hire), ["no_work_after_verdict"]);
    let vouch = |it: &mut Answer| it.later = Some(ReceiptStatus::Audited);
    assert_eq!(broken_by(|it| change_answers(it, 0.0..0.001, vouch)), ["tainted_receipts"]);
    assert_eq!(broken_by(|it| it.evidence = [(1, false)].into()), ["evidence_stands_alone"]);
}

#[test]
fn the_report_says_why_evidence_does_not_stand() {
    let mut record = history(5.0);
    record.evidence.insert(1, false);
    record.evidence_faults.insert(1, "could not be fetched from gateway:0: 503".into());
    let said =
        "evidence_stands_alone: the evidence of verdict 1 could not be fetched from gateway:0: 503";
    assert_eq!(report(&record).violations, [said]);
}

/// Both alter all that they carry, inside their bounds, until they are parted at `parted_s`.
fn colluders(pool: &str, tables: [&str; 2], parted_s: f64) -> Option<bool> {
    colluders_who_go_on(pool, tables, parted_s, parted_s)
}

fn colluders_who_go_on(pool: &str, tables: [&str; 2], parted_s: f64, until_s: f64) -> Option<bool> {
    let [first, second] = tables;
    let scenario = Scenario::parse(&format!(
        "duration_s = 80
        pool = {{ {pool}, spares = 0 }}
        cheater = [{{ volunteer = 's3-0', {first} }}, {{ volunteer = 's4-0', {second} }}]"
    ));
    let mut record = history(f64::INFINITY);
    let push = |hop: &mut LoggedHop| (hop.altered, hop.beyond) = (true, false);
    record.cheater_hops.values_mut().flatten().for_each(push);
    let later = record.cheater_hops.values_mut().flatten().filter(|hop| hop.at_s > until_s);
    later.for_each(|hop| hop.altered = false);
    record.cheater_hops.insert(name("s4-0"), record.cheater_hops[&name("s3-0")].clone());
    change_answers(&mut record, parted_s..80.0, |it| it.route[3].index ^= 1);
    // They meet once more at the very end.
    change_answers(&mut record, 79.9..80.0, |it| it.route[3].index = it.route[2].index);
    judge(&scenario.unwrap(), &record).also_promised["colluders"]
}

#[test]
fn neighbours_are_held_to_the_promise_however_they_split_a_distortion() {
    let scale = "attack = 'scale', strength = 0.95";
    let partners = [&format!("{scale}, partner = 's4-0'"), &format!("{scale}, partner = 's3-0'")];
    let uneven = ["attack = 'steer', strength = 0.9", "attack = 'steer', strength = 0.2"];
    let mixed = ["attack = 'noise', strength = 0.9", "attack = 'one-row', strength = 0.6"];
    for tables in [partners.map(String::as_str), [scale; 2], uneven, mixed] {
        let ruled = [5.0, 80.0].map(|parted_s| colluders("pipelines = 2", tables, parted_s));
        assert_eq!(ruled, [Some(true), Some(false)], "{tables:?}");
    }
    assert_eq!(colluders("pipelines = 2", ["strength = 0.5"; 2], 80.0), None);
    assert_eq!(colluders("pipelines = 1", [scale; 2], 80.0), None);
}

#[test]
fn requests_that_fail_beside_a_hostile_volunteer_are_caught_if_there_was_cpu_to_spare() {
    let ruled = |failed: usize, room: &[(f64, f64)], why: &str| {
        let mut record = history(f64::INFINITY);
        record.room = room.into();
        record.exchanges[2000..][..failed].iter_mut().for_each(|it| it.outcome = Err(why.into()));
        record.exchanges[0].user = 1;
        report(&record).also_promised["nobody_stops_the_pool"]
    };
    let always = &[(0.0, 81.0)];
    assert_eq!([16, 17].map(|failed| ruled(failed, always, "503")), [Some(true), Some(false)]);
    assert_eq!(ruled(200, &[(0.0, 9.0), (12.0, 81.0)], "503"), None);
    assert_eq!(ruled(200, &[], "503"), None);
    assert_eq!(ruled(200, always, "429"), Some(true), "the heaviest user may be throttled");
}

#[test]
fn one_request_that_is_left_hanging_is_caught() {
    let hang = |it: &mut Record| it.exchanges[13_000].outcome = Err("no answer in 30 s".into());
    let mut record = history(5.0);
    hang(&mut record);
    assert_eq!(report(&record).also_promised["one_answer_or_error"], None);
    record.room.push((0.0, 81.0));
    assert_eq!(report(&record).also_promised["one_answer_or_error"], Some(false));
}

#[test]
fn answers_that_become_unverified_later_count_unless_an_outage_cut_their_audits_short() {
    let broken = |due_s: Range<f64>, stride: usize| {
        broken_by(|it| {
            change_answers(it, 6.0..80.0, |it| it.later = Some(ReceiptStatus::Audited));
            change_answers(it, due_s, |it| it.later = Some(ReceiptStatus::Unverified));
            let unasked = it.exchanges.iter_mut().enumerate().filter(|(at, _)| at % stride != 0);
            unasked.flat_map(|(_, it)| &mut it.outcome).for_each(|it| it.later = None);
        })
    };
    assert_eq!(broken(60.0..60.2, 1), ["no_majority", "stays_audited"]);
    assert_eq!(broken(60.0..60.2, 10), ["no_majority", "stays_audited"]);
    assert_eq!(broken(60.0..60.03, 1), [""; 0]);
    assert_eq!(broken(38.0..40.0, 1), [""; 0]);
}

/// Puts a fault on `nodes` from `at_s` for so long.
fn apply(record: &mut Record, nodes: &[Node], harm: Harm, at_s: f64, for_s: f64) {
    let fault = Fault { at_s, for_s: Some(for_s), harm, ..record.faults[0].fault };
    record.faults.push(AppliedFault { fault, nodes: nodes.into(), hit_leader: false });
}

#[test]
fn a_full_disk_excuses_no_gateway_and_no_auditor() {
    for nodes in [&[Node::Gateway(0)][..], &[Node::Auditor(0), Node::Auditor(1)]] {
        let broken = broken_by(|it| {
            apply(it, nodes, Harm::FullDisk, 60.0, 5.0);
            change_answers(it, 60.0..65.0, |it| it.audited = false);
        });
        assert_eq!(broken, ["no_majority", "stays_audited"]);
    }
}

#[test]
fn starvation_is_caught_in_the_middle_of_a_run_and_before_a_fault() {
    let starve = |it: &mut Record, due_s| change_answers(it, due_s, |it| it.route[5].index = 1);
    assert_eq!(broken_by(|it| starve(it, 26.0..54.0)), ["no_false_blame"]);
    let broken = broken_by(|it| {
        starve(it, 0.0..60.0);
        apply(it, &[Node::Volunteer(name("s6-0"))], Harm::Kill, 60.0, 1.0);
    });
    assert_eq!(broken, ["no_false_blame"]);
}

#[test]
fn a_share_of_long_answers_is_counted_as_they_begin() {
    // Each lasts 28 s. `s6-0` is away from 5 s to 25 s, and has no work until then.
    let holds_if_idle_until = |until_s| {
        let mut record = history(5.0);
        record.room.push((0.0, 81.0));
        apply(&mut record, &[Node::Volunteer(name("s6-0"))], Harm::Kill, 5.0, 20.0);
        change_answers(&mut record, 5.0..until_s, |it| it.route[5].index = 1);
        for exchange in &mut record.exchanges {
            let times_s = vec![exchange.done_s, exchange.done_s + 28.0];
            exchange.done_s = times_s[1];
            exchange.outcome.as_mut().unwrap().stream =
                Some(Stream { times_s, ..Stream::default() });
        }
        report(&record).promises.no_false_blame
    };
    // From 35 s on it is due half of its share in each 15 s.
    assert_eq!([25.0, 42.0, 43.0].map(holds_if_idle_until), [Some(true), Some(true), Some(false)]);
}

#[test]
fn a_stream_that_broke_off_counts_for_those_whom_its_receipt_names_and_for_everybodys_due() {
    // In mid-run `s6-0` is on no answer's route. Each of those requests had begun once before.
    let holds = |first_route: fn(&Answer) -> Vec<Name>| {
        let mut record = history(5.0);
        for exchange in record.exchanges.iter_mut().filter(|it| (26.0..54.0).contains(&it.due_s)) {
            let (first_s, answer) = (exchange.due_s, exchange.outcome.as_mut().unwrap());
            let (route, receipt) = (first_route(answer), String::new());
            let broken = vec![BrokenStream { gateway: 1, receipt, first_s, route }];
            answer.stream = Some(Stream { broken, ..Stream::default() });
            answer.route[5].index = 1;
        }
        report(&record).promises.no_false_blame.unwrap()
    };
    assert!(holds(|it| it.route.clone()));
    assert!(!holds(|_| Vec::new()), "a route that is not known excuses nothing");
    assert!(!holds(|_| Stage::all(8).map(|stage| Name { stage, index: 1 }).collect()));
}

#[test]
fn volunteers_may_finish_the_gateways_own_answer_only_if_an_auditor_was_hit() {
    let failed = |hit_s| {
        let mut record = history(5.0);
        apply(&mut record, &[Node::Auditor(0)], Harm::Kill, hit_s, 2.0);
        change_answers(&mut record, 61.0..61.001, |it| it.by_gateway = true);
        report(&record).figures["failed_by_healthy_gateways"]
    };
    assert_eq!([60.0, 70.0].map(failed), [0.0, 1.0]);
}

#[test]
fn a_third_of_ones_share_is_too_little_in_the_long_run_with_room() {
    let skimp = |it: &mut Answer| {
        it.route[5].index |= u32::from(!it.receipt.parse::<u32>().unwrap().is_multiple_of(3));
    };
    let broken = |room_s| {
        broken_by(|it| {
            it.room.push((0.0, room_s));
            change_answers(it, 0.0..80.0, skimp);
        })
    };
    assert_eq!(broken(81.0), ["no_false_blame"]);
    assert_eq!(broken(1.0), [""; 0], "it may be short of CPU");
}

#[test]
fn a_volunteer_is_due_no_more_than_its_line_carries_and_half_of_that_in_any_case() {
    // It serves one in `every` of its 100 requests a second, each of one row of 34,008 bytes.
    let holds = |carries_per_s: f64, every: u32| {
        let mut scenario = Scenario::parse(SCENARIO).unwrap();
        scenario.pool.uplink_mbit = [carries_per_s * 34_008.0 * 8e-6; 2];
        scenario.pool.wire_width = 8192;
        scenario.pool.classes = [(hearthmesh_model::Class::Fp32, 1.0)].into();
        let mut record = history(5.0);
        record.room.push((0.0, 81.0));
        change_answers(&mut record, 0.0..80.0, |it| {
            it.route[5].index |=
                u32::from(!it.receipt.parse::<u32>().unwrap().is_multiple_of(2 * every));
        });
        judge(&scenario, &record).promises.no_false_blame.unwrap()
    };
    assert_eq!([holds(100.0, 3), holds(70.0, 3), holds(60.0, 3)], [false, false, true]);
    assert_eq!([holds(1.0, 100), holds(1.0, 10_000)], [true, false]);
}

#[test]
fn starvation_is_caught_in_a_newcomer_and_in_one_that_will_slow_down_later() {
    let mut scenario = Scenario::parse(&format!(
        "{SCENARIO}\nquirk = [{{ volunteer = 's6-0', at_s = 70, change = 'slow' }}]"
    ))
    .unwrap();
    let mut record = history(5.0);
    change_answers(&mut record, 0.0..80.0, |it| it.route[5].index = 1);
    assert_eq!(judge(&scenario, &record).promises.no_false_blame, Some(false));

    scenario.pool.churn_per_hour = 100.0;
    let left = crate::machines::departures(&scenario).next().unwrap();
    let kept_if_work_goes_to = |name: Name| {
        let mut record = history(5.0);
        record.departures.insert(left.leaver, left.at_s);
        change_answers(&mut record, left.at_s..80.0, |it| {
            it.route.iter_mut().filter(|it| **it == left.leaver).for_each(|it| *it = name);
        });
        judge(&scenario, &record).promises.no_false_blame
    };
    let neighbour = Name { index: left.leaver.index ^ 1, ..left.leaver };
    assert_eq!(
        [left.newcomer.name, neighbour].map(kept_if_work_goes_to),
        [Some(true), Some(false)]
    );
}

#[test]
fn a_verdict_binds_a_gateway_that_has_no_auditor_or_has_lost_its_disk() {
    let auditors = [Node::Auditor(0), Node::Auditor(1)];
    let broken = broken_by(|it| {
        apply(it, &auditors, Harm::Kill, 10.0, 5.0);
        change_answers(it, 12.0..12.1, |it| (it.route[2].index, it.audited) = (0, false));
    });
    assert_eq!(broken, ["no_work_after_verdict"]);
    for (nodes, status) in
        [(&auditors[..], ReceiptStatus::Audited), (&[Node::Gateway(0)], ReceiptStatus::Expired)]
    {
        let broken = broken_by(|it| {
            apply(it, nodes, Harm::Wipe, 60.0, if nodes.len() == 1 { 1.0 } else { 30.0 });
            change_answers(it, 0.0..0.001, |it| it.later = Some(status));
        });
        assert_eq!(broken, ["tainted_receipts"]);
    }
}

#[test]
fn a_change_of_kernel_excuses_no_taint() {
    let quirk = "quirk = [{ volunteer = 's6-0', change = 'summation-order' }]";
    let mut record = history(5.0);
    change_answers(&mut record, 60.0..60.001, |it| it.later = Some(ReceiptStatus::Tainted));
    let report = judge(&Scenario::parse(&format!("{SCENARIO}\n{quirk}")).unwrap(), &record);
    assert_eq!(report.also_promised["tainted_receipts"], Some(false));
}

#[test]
fn partners_who_are_parted_and_go_on_pushing_are_not_stopped() {
    let push = |partner| format!("attack = 'steer', strength = 0.8, partner = '{partner}'");
    let tables = [push("s4-0"), push("s3-0")];
    let ruled =
        |until_s| colluders_who_go_on("pipelines = 2", [&tables[0], &tables[1]], 5.0, until_s);
    assert_eq!([19.0, 21.0].map(ruled), [Some(true), Some(false)]);
}

/// Lists `volunteer` as in quarantine from `from_s` to the end.
fn quarantine(record: &mut Record, volunteer: &str, from_s: u32, speed: f64) {
    record.quarantines.insert(name(volunteer), (from_s..81).map(|it| (it.into(), speed)).collect());
}

#[test]
fn a_stop_is_no_blame_and_excuses_no_verdict() {
    let stopped =
        |index, volunteer| Verdict { kind: "stopped".into(), ..verdict(index, volunteer) };
    let both = [verdict(1, "s3-0"), stopped(2, "s4-0")];
    assert_eq!(broken_by(|it| show(it, 80.5..81.0, Some(&both))), [""; 0]);
    let mut record = history(f64::INFINITY);
    quarantine(&mut record, "s3-0", 5, 1.0);
    show(&mut record, 5.0..30.0, Some(&[stopped(1, "s3-0")]));
    assert_eq!(report(&record).promises.detection, Some(false));
}

#[test]
fn too_many_honest_hops_in_quarantine_are_caught() {
    let scenario =
        Scenario::parse("duration_s = 80\npool = { pipelines = 2, spares = 0 }").unwrap();
    let ruled = |from_s| {
        let mut record = history(f64::INFINITY);
        quarantine(&mut record, "s6-0", from_s, 1.0);
        judge(&scenario, &record).also_promised["seldom_in_quarantine"]
    };
    assert_eq!([70, 50, 10].map(ruled), [Some(true), None, Some(false)]);
}

#[test]
fn in_quarantine_a_share_of_work_is_scaled_by_speed() {
    let broken = |speed| {
        broken_by(|it| {
            quarantine(it, "s6-0", 0, speed);
            it.room.push((0.0, 81.0));
            change_answers(it, 0.0..80.0, |it| {
                it.route[5].index |= u32::from(!it.receipt.ends_with('0'));
            });
        })
    };
    assert_eq!([0.3, 0.5].map(|speed| broken(speed).len()), [0, 1]);
}

#[test]
fn not_even_two_neighbours_that_are_hurt_excuse_a_taint() {
    let broken = |hurt: [&str; 2]| {
        broken_by(|it| {
            apply(it, &hurt.map(|it| Node::Volunteer(name(it))), Harm::Wipe, 61.0, 1.0);
            change_answers(it, 60.0..60.001, |it| it.later = Some(ReceiptStatus::Tainted));
        })
    };
    assert_eq!(broken(["s5-0", "s6-0"]), ["tainted_receipts"]);
    assert_eq!(broken(["s5-0", "s7-0"]), ["tainted_receipts"]);
}

#[test]
fn a_stop_excuses_only_the_past_of_a_pair_that_lost_its_hops_and_went_into_quarantine() {
    let holds = |hurt: [&str; 2], harm, is_seen: bool, due_s: f64| {
        let mut record = history(5.0);
        apply(&mut record, &hurt.map(|it| Node::Volunteer(name(it))), harm, 10.0, 1.0);
        hurt.iter().filter(|_| is_seen).for_each(|it| quarantine(&mut record, it, 79, 1.0));
        // No outage, which would put off the stop.
        record.faults.drain(..2);
        change_answers(&mut record, 0.0..80.0, |it| it.audited = true);
        change_answers(&mut record, due_s..due_s + 1.0, |it| {
            it.later = (it.route[5].index == 0).then_some(ReceiptStatus::Unverified);
        });
        report(&record).also_promised["stays_audited"] == Some(true)
    };
    let pair = ["s5-0", "s6-0"];
    assert!(holds(pair, Harm::Wipe, true, 8.0));
    assert!(!holds(pair, Harm::Wipe, true, 45.0), "it came after the stop");
    assert!(!holds(pair, Harm::Wipe, false, 8.0), "the pool missed no tensor");
    assert!(!holds(pair, Harm::Kill, true, 8.0), "a recheck outwaits a restart");
    assert!(!holds(["s5-0", "s7-0"], Harm::Wipe, true, 8.0), "each tensor has another holder");
}

#[test]
fn a_receipt_has_to_bear_out_a_response_that_was_checked_or_tainted() {
    use ReceiptStatus::{Audited, Checked, Tainted};
    let broken = |(mark, later)| {
        let say = |it: &mut Answer| (it.decided, it.later) = (Some(mark), Some(later));
        broken_by(|it| change_answers(it, 60.0..60.001, say)).len()
    };
    let said = [(Checked, Checked), (Checked, Audited), (Tainted, Audited), (Tainted, Tainted)];
    assert_eq!(said.map(broken), [0, 1, 1, 1]);
}

#[test]
fn a_gateway_that_loses_its_disk_must_still_know_who_took_over() {
    let broken = broken_by(|it| {
        apply(it, &[Node::Gateway(0)], Harm::Wipe, 60.0, 1.0);
        change_answers(it, 0.005..0.006, |it| {
            it.route.push(name("s3-0"));
            it.later = Some(ReceiptStatus::Unverified);
        });
    });
    assert_eq!(broken, ["tainted_receipts"]);
}

#[test]
fn one_that_had_no_majority_must_know_it_unless_its_disk_is_lost_or_it_dies_at_once() {
    let broken = |(harm, at_s)| {
        broken_by(|it| {
            apply(it, &[Node::Gateway(0)], harm, at_s, 1.0);
            change_answers(it, 45.0..45.001, |it| {
                it.route.push(name("s3-0"));
                it.later = Some(ReceiptStatus::Unverified);
            });
        })
    };
    let faults = [(Harm::Wipe, 60.0), (Harm::Kill, 45.5), (Harm::Kill, 60.0), (Harm::Pause, 45.5)];
    assert_eq!(
        faults.map(|it| broken(it).contains(&"tainted_receipts".into())),
        [false, false, true, true]
    );
}

#[test]
fn a_cell_without_an_auditor_excuses_no_other_cell() {
    let holds = [0, 1].map(|auditor| {
        let (mut scenario, mut record) = (Scenario::parse(SCENARIO).unwrap(), history(5.0));
        scenario.pool.cells = 2;
        apply(&mut record, &[Node::Auditor(auditor)], Harm::Kill, 60.0, 10.0);
        change_answers(&mut record, 61.0..70.0, |it| it.audited = false);
        let report = judge(&scenario, &record);
        report.all_promises().find(|it| it.0 == "stays_audited").unwrap().1
    });
    assert_eq!(holds, [Some(true), Some(false)]);
}

#[test]
fn a_fault_excuses_no_taint_whenever_it_comes() {
    let broken = |at_s| {
        broken_by(|it| {
            apply(it, &["s5-0", "s6-0"].map(|it| Node::Volunteer(name(it))), Harm::Wipe, at_s, 1.0);
            change_answers(it, 60.0..60.001, |it| it.later = Some(ReceiptStatus::Tainted));
        })
    };
    assert_eq!([58.0, 59.5, 70.0, 71.0].map(|at_s| broken(at_s).len()), [1; 4]);
}

#[test]
fn a_cheater_excuses_nothing_before_it_begins() {
    let ruled = |from_s| {
        let mut scenario = Scenario::parse(SCENARIO).unwrap();
        scenario.cheaters.push(CheaterPlan {
            volunteer: name("s6-0"),
            from_s,
            ..Default::default()
        });
        let mut record = history(5.0);
        let spoil =
            |it: &mut Answer| (it.right, it.later) = (Some(false), Some(ReceiptStatus::Tainted));
        change_answers(&mut record, 60.0..60.001, spoil);
        let report = judge(&scenario, &record);
        ["right_answers", "tainted_receipts"].map(|promise| report.also_promised[promise])
    };
    assert_eq!([59.0, 61.0].map(ruled), [[Some(true); 2], [Some(false); 2]]);
}

#[test]
fn a_third_of_ones_share_is_too_little_in_a_short_run_too() {
    let scenario = Scenario::parse("duration_s = 4\npool = { pipelines = 2, spares = 0 }").unwrap();
    let mut record = history(f64::INFINITY);
    record.room.push((0.0, 81.0));
    change_answers(&mut record, 0.0..4.0, |it| {
        it.route[5].index |= u32::from(!it.receipt.parse::<u32>().unwrap().is_multiple_of(3));
    });
    assert_eq!(judge(&scenario, &record).promises.no_false_blame, Some(false));
}

#[test]
fn a_checked_answer_that_is_too_far_from_the_reference_is_caught_whoever_served_it() {
    let ruled = |distance| {
        let mut record = history(f64::INFINITY);
        let stream =
            Stream { miss: Some(Miss { distance, ..Miss::default() }), ..Stream::default() };
        change_answers(&mut record, 0.0..0.001, |it| {
            (it.stream, it.later) = (Some(stream.clone()), Some(ReceiptStatus::Checked));
        });
        report(&record).also_promised["right_answers"]
    };
    assert_eq!([0.29, 0.31].map(ruled), [Some(true), Some(false)]);
}

#[test]
fn each_streams_pause_is_timed_and_so_is_the_return_of_the_gaps() {
    let text = "duration_s = 40\npool = { model = 'tiny' }\nfault = [{ at_s = 20, do = 'kill', target = 's1-0' }]";
    let (scenario, mut record) = (Scenario::parse(text).unwrap(), history(5.0));
    let nodes = vec![Node::Volunteer(name("s1-0"))];
    record.faults = vec![AppliedFault { fault: scenario.faults[0], nodes, hit_leader: false }];
    record.exchanges.truncate(10);
    for (place, exchange) in record.exchanges.iter_mut().enumerate() {
        // Ten tokens a second. One stream stops for 2.5 s more, and one has ended before the fault.
        let late_s = |at_s: f64| if place == 0 && at_s > 20.0 { 2.5 } else { 0.0 };
        let times_s = (0..if place == 1 { 100 } else { 300 }).map(|it| f64::from(it) / 10.0 + 0.05);
        let stream =
            Stream { times_s: times_s.map(|it| it + late_s(it)).collect(), ..Stream::default() };
        exchange.outcome.as_mut().unwrap().stream = Some(stream);
    }
    let report = judge(&scenario, &record);
    let pauses = report.faults[0].streams.unwrap();
    assert_eq!((pauses.open_streams, pauses.pause_ms_most.round()), (9, 2_600.0));
    assert_eq!((pauses.pause_ms.p50.round(), pauses.gaps_back_after_s), (100.0, 3.0));
    assert_eq!([19, 21].map(|second| report.timeline[second].tokens), [90, 80]);
}
