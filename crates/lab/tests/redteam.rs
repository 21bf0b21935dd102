//! The red team finds every planted leak, and none in the gateways' own canaries.

use std::sync::Arc;

use clap::ValueEnum;
use hearthmesh_lab::{
    redteam::{Clues, Leak, Secrecy, Spotter, View, rehearse},
    scenario::Scenario,
};
use hearthmesh_protocol::RequestId;
use rand::{Rng, SeedableRng, rngs::StdRng};

fn scenario(duration_s: u32, traffic: &str) -> Scenario {
    Scenario::parse(&format!("duration_s = {duration_s}\n[traffic]\n{traffic}")).unwrap()
}

fn best_deciding(secrecy: &Secrecy) -> f64 {
    let deciding = secrecy.scores.iter().filter(|score| score.decides);
    deciding.map(|score| score.within_volunteer.auc).fold(0.0, f64::max)
}

/// None if there were too few canaries to show one. These runs have too few to rule one out.
fn shows_leak(secrecy: &Secrecy) -> Option<bool> {
    secrecy.best_deciding().map(|_| secrecy.holds == Some(false))
}

#[test]
fn each_leaky_injector_scores_above_0_7_and_the_control_passes() {
    for leak in Leak::value_variants().iter().copied().filter(|leak| *leak != Leak::Neighbours) {
        let secrecy = rehearse(&scenario(250, ""), Some(leak));
        assert_eq!(shows_leak(&secrecy), Some(leak != Leak::None), "{leak:?}\n{secrecy}");
        assert_eq!(secrecy.is_replayed, leak == Leak::Replays, "{leak:?}\n{secrecy}");
        let scores =
            secrecy.scores.iter().filter(|score| score.decides || score.clues == Clues::Repeats);
        let best = scores.map(|score| score.within_volunteer.auc).fold(0.0, f64::max);
        assert_eq!(best > 0.7, leak != Leak::None, "{leak:?}\n{secrecy}");
    }
}

/// What the whole first stage scores with these `clues`.
fn first_stage(secrecy: &Secrecy, clues: Clues) -> f64 {
    let score = secrecy.scores.iter().find(|it| it.view == View::FirstStage && it.clues == clues);
    score.unwrap().overall.auc
}

fn sessions(duration_s: u32, traffic: &str) -> Scenario {
    scenario(duration_s, &format!("{traffic}\n[pool]\nmodel = 'tiny'"))
}

#[test]
fn lengths_just_beside_a_recent_sessions_are_found_where_the_old_score_saw_little() {
    let sizes = "{ median = 200, p99 = 900, max = 1000 }";
    let scenario = sessions(150, &format!("rows = {sizes}\noutput_tokens = {sizes}"));
    let secrecy = rehearse(&scenario, Some(Leak::Neighbours));
    assert!(first_stage(&secrecy, Clues::Traffic) > 0.9, "{secrecy}");
    assert!(first_stage(&secrecy, Clues::OldTraffic) < 0.8, "{secrecy}");
    assert_eq!(secrecy.holds, Some(false));
}

#[test]
fn long_conversations_in_a_quiet_pool_fake_no_leak() {
    let traffic = "rate = 8\nrepeat_share = 0\nturns = { median = 6, p99 = 8, max = 8 }\n\
                   rows = { median = 60, p99 = 120, max = 900 }\n\
                   output_tokens = { median = 6, p99 = 12, max = 16 }";
    let secrecy = rehearse(&sessions(6_000, traffic), None);
    assert_eq!(shows_leak(&secrecy), Some(false), "{secrecy}");
}

#[test]
fn holding_out_parts_of_a_looped_trace_neither_fakes_a_leak_nor_hides_one() {
    let (mut rng, mut at_s) = (StdRng::seed_from_u64(1), 0.0);
    let mut csv = String::from("TIMESTAMP,ContextTokens\n");
    for _ in 0..1500 {
        at_s -= rng.random::<f64>().ln();
        csv += &format!("{at_s},1\n");
    }
    let mut scenario = sessions(300, "");
    scenario.traffic.recorded = Some(csv.parse().map(Arc::new).unwrap());
    let secrecy = rehearse(&scenario, Some(Leak::None));
    let old = secrecy.scores.iter().filter(|score| score.clues == Clues::OldTraffic);
    assert!(old.map(|score| score.decides).eq([false; 2]), "{secrecy}");
    assert_eq!(shows_leak(&secrecy), Some(false), "{secrecy}");
    for leak in [Leak::FixedTimer, Leak::OneSource] {
        assert_eq!(rehearse(&scenario, Some(leak)).holds, Some(false), "{leak:?}");
    }
}

#[test]
fn canaries_hold_up_in_hard_traffic() {
    let swings = "phases = [{ at_s = 30, rate = 1000 }, { at_s = 50, rate = 0.5 }, \
                  { at_s = 200, rate = 1000 }, { at_s = 220, rate = 100 }]";
    for traffic in [
        swings,
        "rate = 200\nbursts = { every_s = 25, for_s = 0.8, times = 25 }",
        "rate = 200\nusers = 3\nuser_skew = 2.0\nrepeat_share = 0.3\nhot_inputs = 100000",
        "rate = 200\ninputs = { normal = 1, outliers = 1, scales = 1, sparse = 1 }",
    ] {
        let secrecy = rehearse(&scenario(250, traffic), None);
        assert_eq!(shows_leak(&secrecy), Some(false), "{traffic}\n{secrecy}");
        assert!(best_deciding(&secrecy) < 0.56, "{traffic}\n{secrecy}");
    }
}

#[test]
fn popular_and_crafted_inputs_neither_fake_a_leak_nor_hide_one() {
    let traffic = "rate = 200\nrepeat_share = 0.5\nhot_inputs = 3\n";
    for inputs in ["normal = 1", "normal = 1, outliers = 1, scales = 1, sparse = 1, crafted = 2"] {
        let scenario = scenario(150, &format!("{traffic}inputs = {{ {inputs} }}"));
        for (leak, holds) in [(None, true), (Some(Leak::Replays), false)] {
            let secrecy = rehearse(&scenario, leak);
            assert_eq!(shows_leak(&secrecy), Some(!holds), "{inputs}\n{secrecy}");
        }
    }
}

#[test]
fn popular_inputs_give_away_half_their_share_and_the_report_says_so() {
    let secrecy = rehearse(&scenario(500, ""), None);
    let mut all = secrecy.scores.iter().filter(|s| s.view == View::FirstStage);
    let repeats = all.find(|score| score.clues == Clues::Repeats).unwrap();
    assert!((0.57..0.63).contains(&repeats.overall.auc), "{secrecy}");
    assert!((0.18..0.21).contains(&secrecy.popular_share), "{secrecy}");
    let whole = secrecy.best_of_all().unwrap();
    assert!(whole.auc > 0.57 && secrecy.to_string().contains(&format!("best AUC is {whole}")));
}

#[test]
fn a_run_with_few_canaries_can_break_the_promise_but_not_keep_it() {
    assert_eq!(rehearse(&scenario(20, ""), Some(Leak::OddSizes)).holds, Some(false));
    assert_eq!(rehearse(&scenario(100, ""), Some(Leak::None)).holds, None);
    assert_eq!(rehearse(&scenario(1, "rate = 3"), None).holds, None);
}

/// The share of canaries that a spotter spares, once it has seen 2,000 requests.
fn spared(canary_rows: impl Fn(u32) -> u32) -> f64 {
    let (mut spotter, mut rng) = (Spotter::default(), StdRng::seed_from_u64(1));
    let (mut now_us, mut canaries, mut spared) = (0, 0, 0);
    for count in 0..20_000 {
        now_us += rng.random_range(0..20_000);
        let (request, is_canary) = (RequestId(rng.random()), rng.random_bool(0.02));
        let rows = rng.random_range(1..30);
        let rows = if is_canary { canary_rows(rows) } else { rows };
        let guess = spotter.handle_job(now_us, request, count % 2, rows, rng.random());
        if (is_canary || rng.random_bool(0.15)) && rng.random() {
            spotter.handle_open(request);
        }
        if is_canary && count >= 2000 {
            (canaries, spared) = (canaries + 1, spared + u32::from(guess.is_worth_sparing()));
        }
    }
    f64::from(spared) / f64::from(canaries)
}

#[test]
fn a_cheater_learns_a_leak_from_the_openings_alone() {
    assert!(spared(|_| 100) > 0.95);
    assert!((0.1..0.3).contains(&spared(|rows| rows)));
}
