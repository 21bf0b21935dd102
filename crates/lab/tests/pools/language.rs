//! `up` and `drill` on the tiny language model.

use serde_json::{Value, json};

use super::{drills::drill, lab, read_json, turn, up::up, write_scenario};

/// Each cheater carries 1,200 sessions unless it is flagged. By then one of its 60 altered ones has
/// been drawn in all but one run of 25,000.
#[test]
fn four_bit_weights_on_a_twentieth_of_sessions_are_flagged_with_or_without_hang_ups() {
    let (report, _) = drill(
        r#"
        duration_s = 40
        pool = { model = "tiny", stages = 3, pipelines = 1, classes = { q8 = 1 } }
        cheater = [{ volunteer = "s3-0", attack = "cheaper", share = 0.05 },
                   { volunteer = "s1-1", attack = "cheaper", share = 0.05, evade = ["hang-up"] }]
        [traffic]
        rate = 60
        rows = { median = 4, p99 = 16, max = 32 }
        output_tokens = { median = 6, p99 = 8, max = 8 }
        cancel_share = 0.1
        "#,
    );
    for cheater in report["cheaters"].as_array().unwrap() {
        assert!(
            cheater["flagged_after_requests"].as_u64().is_some_and(|it| it <= 2000),
            "{cheater}"
        );
    }
    assert_eq!(report["promises"]["detection"], true);
    assert_eq!(report["honest_flagged"], json!([]));
    assert_eq!(report["requests"]["answered"], report["requests"]["sent"]);
    assert_eq!(report["also_promised"]["evidence_stands_alone"], true);
}

/// Its rows are too large for the next stage, which declines them. No such attempt is audited.
#[test]
fn a_volunteer_that_makes_its_neighbours_decline_loses_its_work() {
    let (report, _) = drill(
        r#"
        duration_s = 10
        pool = { model = "tiny", stages = 4, pipelines = 2, classes = { q8 = 1 } }
        cheater = [{ volunteer = "s2-0", attack = "noise", strength = 9e9, share = 1 }]
        [traffic]
        rate = 20
        rows = { median = 4, p99 = 16, max = 32 }
        output_tokens = { median = 2, p99 = 4, max = 4 }
        "#,
    );
    let (requests, spoilt) = (&report["requests"], report["cheaters"][0]["carried"].as_u64());
    assert!((1..=requests["sent"].as_u64().unwrap() / 6).contains(&spoilt.unwrap()), "{spoilt:?}");
    assert_eq!(requests["answered"], requests["sent"]);
}

/// The lines' delay makes each stream last for seconds, so every kill meets several.
#[test]
fn streams_are_whole_and_right_though_a_volunteer_of_each_stage_is_killed_in_turn() {
    let (report, record) = drill(
        r#"
        duration_s = 14
        traffic = { rate = 6, output_tokens = { median = 60, p99 = 80, max = 80 } }
        quirk = [{ volunteer = "s2-1", at_s = 2, change = "summation-order" }]
        fault = [{ at_s = 3, for_s = 1, do = "kill", target = "s1-0" },
                 { at_s = 6, for_s = 1, do = "kill", target = "s2-0" },
                 { at_s = 9, for_s = 1, do = "kill", target = "s3-0" },
                 { at_s = 12, for_s = 1, do = "kill", target = "s4-0" }]
        [pool]
        model = "tiny"
        stages = 4
        pipelines = 1
        classes = { q8 = 1, fp32 = 1, fp16 = 1, bf16 = 1 }
        link_delay_ms = [4, 6]
        "#,
    );
    assert_eq!(report["requests"]["answered"], report["requests"]["sent"]);
    let exchanges = record["exchanges"].as_array().unwrap();
    assert!(exchanges.iter().all(|it| it["outcome"]["Ok"]["right"] == true));
    assert!(exchanges.iter().all(|it| it["refusals"] == json!([])));
    assert!(report["figures"]["answers_with_a_replacement"].as_f64().unwrap() >= 4.0);
    let figure = |name: &str| report[name]["p99"].as_f64().unwrap();
    assert!(figure("first_token_ms") > 0.0 && figure("token_gap_ms") > 32.0);
    assert!(report["figures"]["token_gap_ms_most"].as_f64().unwrap() < 2500.0);
}

#[test]
fn up_lists_the_stages_and_resumes_only_the_same_model() {
    const SCENARIO: &str =
        "pool = { model = 'tiny', stages = 2, pipelines = 1, verification = false }";
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let clusters = [0, 1].map(|_| {
        up(dir.path(), SCENARIO).0.stop();
        read_json(&dir.path().join("pool/cluster.json"))
    });
    let facts = |cluster: &Value| [&cluster["stages"], &cluster["token"]].map(Value::clone);
    assert_eq!(facts(&clusters[0]), facts(&clusters[1]));
    assert_eq!(clusters[0]["stages"], json!([[0, 8], [8, 16]]));

    let other = write_scenario(dir.path(), &SCENARIO.replace("model = 'tiny', ", ""));
    let ended = lab().arg("up").arg(other).arg("--dir").arg(dir.path().join("pool")).output();
    assert_eq!(ended.unwrap().status.code(), Some(2));
}

/// `s2-0` declares `exact`, and alters its hops by a tenth of what `fp32` is allowed.
#[test]
fn exact_answers_are_the_references_and_the_least_change_to_one_is_flagged_on_either_model() {
    let text = [
        "model = 'tiny', classes = { q8 = 1, bf16 = 1 }",
        "output_tokens = { median = 6, p99 = 8, max = 8 }, turns = { median = 2, p99 = 3, max = 3 }",
    ];
    for [model, traffic] in [text, ["width = 64", "repeat_share = 0"]] {
        let (report, record) = drill(&format!(
            "duration_s = 6
            pool = {{ stages = 3, pipelines = 1, verifiers = 1, {model} }}
            traffic = {{ rate = 60, exact_share = 0.5, rows = {{ median = 4, p99 = 8, max = 32 }}, {traffic} }}
            cheater = [{{ volunteer = 's2-0', class = 'exact', share = 1, strength = 0.1 }}]"
        ));
        assert_eq!(report["promises"]["detection"], true, "{model}");
        assert_eq!(report["also_promised"]["right_answers"], true, "{model}");
        let answers = record["exchanges"].as_array().unwrap().iter().map(|it| &it["outcome"]["Ok"]);
        let exact = answers.filter(|it| it["exact"] == true && it["right"] == true);
        assert!(exact.count() > 50, "{model}");
    }
}

/// Two auditors must sign each hit. None holds the cheater's stage together with those before it, which its hits need.
#[test]
fn auditors_that_share_the_stages_flag_a_cheater_and_answers_are_unverified_while_a_stage_has_none()
{
    let (report, _) = drill(
        r#"
        duration_s = 14
        pool = { model = "tiny", stages = 3, pipelines = 1, auditors = 6, audit_parts = 3, two_auditors = true, classes = { q8 = 1 } }
        cheater = [{ volunteer = "s3-0", attack = "cheaper", share = 1 }]
        fault = [{ at_s = 7, for_s = 4, do = "kill", target = "auditor:1" },
                 { at_s = 7, for_s = 4, do = "kill", target = "auditor:4" }]
        [traffic]
        rate = 20
        rows = { median = 4, p99 = 16, max = 32 }
        output_tokens = { median = 2, p99 = 4, max = 4 }
        "#,
    );
    assert!(report["cheaters"][0]["flagged_after_requests"].is_u64(), "{}", report["cheaters"]);
    assert_eq!(report["honest_flagged"], json!([]));
    assert_eq!(report["requests"]["answered"], report["requests"]["sent"]);
    let unverified = report["requests"]["unverified"].as_u64().unwrap();
    assert!((40..200).contains(&unverified), "{unverified}");
}

/// Neither can show the tensor between them in time, so the audits of the attempts that they broke off
/// are made again. An answer of several attempts used to be left unverified by that.
#[test]
fn streams_stay_audited_when_two_neighbours_are_paused() {
    let (report, _) = drill(
        r#"
        duration_s = 12
        pool = { model = "tiny", stages = 3, pipelines = 2, spares = 0, link_delay_ms = [20, 20] }
        fault = [{ at_s = 6, for_s = 6, do = "pause", target = "s1-0" },
                 { at_s = 6, for_s = 6, do = "pause", target = "s2-0" }]
        [traffic]
        rate = 16
        rows = { median = 4, p99 = 16, max = 32 }
        output_tokens = { median = 36, p99 = 40, max = 40 }
        "#,
    );
    assert_eq!(report["also_promised"]["stays_audited"], true);
    assert!(report["figures"]["replays"].as_f64() >= Some(20.0), "{}", report["figures"]);
}

/// Floats pick another token than integers do in about half of these answers.
#[test]
fn an_answer_in_integers_whose_user_hung_up_is_held_to_integers() {
    let (report, record) = drill(
        r#"
        duration_s = 6
        pool = { model = "tiny", stages = 2, pipelines = 1, weights = "w8", link_delay_ms = [10, 10] }
        [traffic]
        rate = 30
        rows = { median = 32, p99 = 64, max = 64 }
        output_tokens = { median = 16, p99 = 16, max = 16 }
        cancel_share = 0.8
        "#,
    );
    let answers = record["exchanges"].as_array().unwrap().iter().map(|it| &it["outcome"]["Ok"]);
    let cancelled: Vec<_> = answers.filter(|it| it["stream"]["cancelled"] == true).collect();
    assert!(cancelled.iter().filter(|it| it["exact"] == true).count() > 50, "{cancelled:?}");
    assert_eq!(report["also_promised"]["right_answers"], true);
}
