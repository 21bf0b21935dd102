//! Machines that serve two stages, on real processes and in virtual time.

use hearthmesh_lab::{
    scenario::Scenario,
    simulate::{self, Scores, Settings, Stock},
};
use serde_json::json;

use super::drills::drill;

/// So half of what its hops would send never meets a line.
#[test]
fn a_machines_first_stage_hands_its_rows_on_in_memory() {
    let bytes_per_row = |share| {
        let (report, _) = drill(&format!(
            "duration_s = 3
            [pool]
            model = 'tiny'
            weights = 'w8'
            stages = 4
            pipelines = 1
            spares = 0
            verifiers = 1
            wire_width = 65536
            two_stage_share = {share}
            [traffic]
            rate = 4
            rows = {{ median = 64, p99 = 64, max = 64 }}
            output_tokens = {{ median = 4, p99 = 4, max = 4 }}"
        ));
        assert_eq!(report["requests"]["answered"], report["requests"]["sent"]);
        report["wire_bytes_per_row"].as_f64().unwrap()
    };
    let share_sent = bytes_per_row(1) / bytes_per_row(0);
    assert!((0.4..0.6).contains(&share_sent), "{share_sent}");
}

/// The machine alters a fifth of some 600 sessions, so none of those is drawn once in 10^10 runs.
#[test]
fn a_machine_that_cheats_at_both_stages_gets_one_verdict_whose_evidence_holds() {
    let (report, record) = drill(
        r#"
        duration_s = 30
        cheater = [{ volunteer = "s3-0", share = 0.1 }, { volunteer = "s4-0", share = 0.1 }]
        [pool]
        model = "tiny"
        weights = "w8"
        stages = 4
        pipelines = 2
        spares = 0
        verifiers = 1
        two_stage_share = 1
        [traffic]
        rate = 40
        rows = { median = 4, p99 = 16, max = 32 }
        output_tokens = { median = 2, p99 = 4, max = 4 }
        "#,
    );
    for cheater in report["cheaters"].as_array().unwrap() {
        assert!(cheater["flagged_at_s"].is_number(), "{cheater}");
    }
    assert_eq!(record["evidence"].as_object().unwrap().len(), 1);
    assert_eq!(report["also_promised"]["evidence_stands_alone"], true);
    assert_eq!(report["honest_flagged"], json!([]));
}

#[test]
fn a_machine_that_splits_a_twentieth_between_its_stages_is_flagged_within_2000_requests() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/language/split.toml"));
    let (_turn, scenario) = (super::turn(), scenario.unwrap());
    let stock = Stock::of(&scenario).unwrap();
    for seed in 0..8 {
        let report = simulate::run(&scenario, &stock, Settings::new(seed, Scores::Pooled)).report;
        assert!(report.passed(), "seed {seed}: {:?}", report.violations);
        for cheater in report.cheaters {
            assert!(cheater.flagged_at_s.is_some() && cheater.carried <= 2000, "{cheater:?}");
        }
    }
}
