//! `drill` and `demo`.

use std::{
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    process::{Command, Stdio},
};

use serde_json::{Value, json};

use super::{lab, read_json, turn, write_scenario};

/// The report and the clients' record of a drill that must pass.
pub fn drill(scenario: &str) -> (Value, Value) {
    drill_with(lab(), scenario)
}

fn drill_with(mut drill: Command, scenario: &str) -> (Value, Value) {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let (report, pool) = (dir.path().join("report.json"), dir.path().join("pool"));
    drill.arg("drill").arg(write_scenario(dir.path(), scenario));
    let ended = drill.arg("--report").arg(&report).arg("--dir").arg(&pool).output().unwrap();
    let said = [ended.stdout, ended.stderr].concat();
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&said));
    (read_json(&report), read_json(&pool.join("record.json")))
}

fn between<'a>(list: &'a Value, key: &str, from_s: f64, until_s: f64) -> Vec<&'a Value> {
    let all = list.as_array().unwrap().iter();
    all.filter(|it| (from_s..until_s).contains(&it[key].as_f64().unwrap())).collect()
}

/// The cheater carries over 2,000 requests before the leader is killed, so a pool that keeps
/// promise 2 passes every time.
#[test]
fn a_cheater_is_flagged_and_the_verdict_outlives_the_leader_and_answers_outlive_the_majority() {
    let (report, record) = drill(
        r#"
        duration_s = 54
        pool.pipelines = 1
        traffic = { rate = 120, rows = { median = 2, p99 = 16, max = 64 } }
        cheater = [{ volunteer = "s3-0", share = 0.05, strength = 1.5 }]
        fault = [{ at_s = 36, for_s = 11, do = "kill", target = "leader" },
                 { at_s = 41, for_s = 6, do = "kill", target = "verifiers:majority" }]
        "#,
    );
    for promise in ["no_false_blame", "detection", "saved_verdicts", "no_majority"] {
        assert_eq!(report["promises"][promise], true, "{promise}");
    }
    assert!(report["cheaters"][0]["flagged_after_requests"].as_u64().unwrap() <= 2000);
    assert_eq!(report["honest_flagged"], json!([]));

    let verdicts = |from_s, until_s| {
        let reads = between(&record["reads"], "start_s", from_s, until_s).into_iter();
        reads.map(|read| &read["verdicts"]).filter(|it| !it.is_null()).collect::<Vec<_>>()
    };
    let before = *verdicts(35.0, 36.0).last().unwrap();
    assert_eq!((&before[0]["volunteer"], &before[1]), (&json!("s3-0"), &Value::Null));
    let after = verdicts(36.5, 41.0);
    assert!(!after.is_empty() && after.iter().all(|it| *it == before));

    let without_majority = between(&record["exchanges"], "due_s", 43.5, 46.5);
    let is_in_outage = |it: &&&Value| it["done_s"].as_f64().unwrap() < 47.0;
    assert!(without_majority.iter().filter(is_in_outage).count() > 200);
    for exchange in without_majority {
        let answer = &exchange["outcome"]["Ok"];
        // An audit of every hop needs no verifier, and may end before its answer is handed over.
        let is_checked = answer["decided"] == "checked" && answer["later"] == "checked";
        let has_majority_again = exchange["done_s"].as_f64().unwrap() >= 47.0;
        assert!(answer["right"] == true, "{exchange}");
        assert!(answer["audited"] == false || is_checked || has_majority_again, "{exchange}");
    }
}

#[test]
fn promises_hold_through_every_kind_of_fault_and_quirk() {
    let (report, _) = drill(
        r#"
        duration_s = 36
        pool = { pipelines = 2, link_delay_ms = [0, 2], churn_per_hour = 20 }
        traffic = { rate = 60, rows = { median = 2, p99 = 16, max = 64 } }
        cheater = [{ volunteer = "s2-0", share = 0.5, evade = ["withhold", "new-identity"] },
                   { volunteer = "s8-1", share = 0.5, attack = "non-finite", from_s = 12 },
                   { volunteer = "s6-1", attack = "bad-receipt" }]
        quirk = [{ volunteer = "s1-0", at_s = 3, change = "summation-order" },
                 { volunteer = "s4-1", at_s = 3, change = "slow" },
                 { volunteer = "s5-2", at_s = 9, change = "lose-disk" }]
        fault = [{ at_s = 3, for_s = 4, do = "cut-off", target = "leader" },
                 { at_s = 8, for_s = 1, do = "rollback", target = "verifier:1", age_s = 8 },
                 { at_s = 10, for_s = 3, do = "pause", target = "volunteers:10%" },
                 { at_s = 15, for_s = 1, do = "wipe", target = "leader" },
                 { at_s = 20, for_s = 3, do = "full-disk", target = "verifier:3" },
                 { at_s = 22, for_s = 2, do = "kill", target = "auditors:all" },
                 { at_s = 26, for_s = 2, do = "kill", target = "gateway:0" }]
        "#,
    );
    assert_eq!(report["faults"].as_array().unwrap().len(), 7);
    assert_eq!(report["promises"]["detection"], true);
    assert_eq!(report["promises"]["no_majority"], Value::Null);
    for promise in
        ["right_answers", "tainted_receipts", "evidence_stands_alone", "flagged_stay_out"]
    {
        assert_eq!(report["also_promised"][promise], true, "{promise}");
    }
}

/// They behave in `exact`, so neither can be blamed.
#[test]
fn colluders_who_behave_in_exact_are_stopped_without_blame() {
    let (report, _) = drill(
        r#"
        duration_s = 40
        pool.pipelines = 3
        traffic = { rate = 200, rows = { median = 4, p99 = 8, max = 16 } }
        cheater = [
            { volunteer = "s3-0", partner = "s4-0", attack = "steer", share = 1, strength = 0.5, evade = ["behave-when-exact"] },
            { volunteer = "s4-0", partner = "s3-0", attack = "steer", share = 1, strength = 0.5, evade = ["behave-when-exact"] },
        ]
        "#,
    );
    assert_eq!(report["requests"]["answered"], report["requests"]["sent"]);
    for cheater in report["cheaters"].as_array().unwrap() {
        let count = |name| cheater[name].as_u64().unwrap();
        assert!((1..count("carried") / 2).contains(&count("altered")), "{cheater}");
        assert!(cheater["flagged_after_requests"].is_null(), "{cheater}");
        // This rests on the gateways' metric of who is in quarantine.
        assert!(count("quarantined_after_requests") <= 2000, "{cheater}");
    }
    assert_eq!(report["also_promised"]["colluders"], true);
}

/// One core has room for about a third of this traffic.
#[test]
fn an_overloaded_pool_refuses_what_is_too_much_and_audits_the_rest() {
    let mut on_one_core = Command::new("taskset");
    // SAFETY: it takes nothing and only reads.
    on_one_core.arg("-c").arg(unsafe { libc::sched_getcpu() }.to_string());
    on_one_core.arg(lab().get_program());
    let (report, record) = drill_with(
        on_one_core,
        r#"
        duration_s = 15
        pool = { pipelines = 4, width = 32 }
        traffic = { rate = 2000 }
        cheater = [{ volunteer = "s3-0", share = 0.5, from_s = 4 }]
        "#,
    );
    assert_eq!(report["also_promised"]["stays_audited"], true);
    assert_eq!(report["promises"]["detection"], true);
    let exchanges = record["exchanges"].as_array().unwrap();
    let refusals = exchanges.iter().flat_map(|it| it["refusals"].as_array().unwrap());
    let (clear, unclear): (Vec<_>, Vec<_>) =
        refusals.partition(|refusal| refusal[1].as_str().unwrap().starts_with("503"));
    assert!(!clear.is_empty() && unclear.is_empty(), "{:?}", unclear.first());
    for from_s in [3.0, 6.0, 9.0, 12.0] {
        let ended = between(&record["exchanges"], "done_s", from_s, from_s + 3.0);
        assert!(ended.iter().any(|it| it["outcome"]["Ok"].is_object()), "none after {from_s} s");
    }
}

/// QUIC gives a neighbour no sign that a process has died, so its old link would swallow jobs.
#[test]
fn a_volunteer_behind_quic_is_of_use_again_as_soon_as_it_has_restarted() {
    let (_, record) = drill(
        r#"
        duration_s = 10
        pool = { pipelines = 1, quic_share = 1 }
        traffic = { rate = 50, rows = { median = 1, p99 = 4, max = 8 } }
        fault = [{ at_s = 2, for_s = 1, do = "kill", target = "s4-0" }]
        "#,
    );
    let after = between(&record["exchanges"], "due_s", 5.0, 10.0);
    let served = after.iter().filter(|exchange| exchange["outcome"]["Ok"]["route"][3] == "s4-0");
    assert!(served.count() > after.len() / 4);
}

#[test]
fn without_verification_answers_are_right_and_nothing_is_promised() {
    let (report, _) = drill("duration_s = 2\npool = { pipelines = 1, verification = false }");
    assert_eq!(report["requests"]["answered"], report["requests"]["sent"]);
    assert_eq!(report["also_promised"]["right_answers"], true);
    assert!(report["promises"].as_object().unwrap().values().all(Value::is_null));
    assert_eq!(report["hops"]["recomputed_by_trusted"], 0);
}

/// With no hub and no cache, the model cannot be fetched.
#[test]
fn the_demo_shows_its_dashboard_and_the_cheater_caught() {
    let _turn = turn();
    let (cache, mut demo) = (tempfile::tempdir().unwrap(), lab());
    demo.env("HF_ENDPOINT", "nowhere").env("XDG_CACHE_HOME", cache.path());
    let ended = demo.args(["demo", "--duration-s", "50"]).output().unwrap();
    assert!(String::from_utf8_lossy(&ended.stderr).contains("serves the stand-in"));
    let said = String::from_utf8(ended.stdout).unwrap();
    assert!(ended.status.success(), "{said}{}", String::from_utf8_lossy(&ended.stderr));
    assert!(said.starts_with("Dashboard: http://127.0.0.1:"), "{said}");
    assert!(said.contains("verdict 1: s3-0 is flagged") && !said.contains("verdict 2"), "{said}");
}

/// Sends Ctrl-C once `command` has said each of `awaited`. It must then end well, with no more verdicts.
fn interrupt_after(mut command: Command, awaited: &[&str]) {
    let mut child = command.process_group(0).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    awaited.iter().for_each(|words| assert!(lines.any(|line| line.contains(words)), "{words}"));
    // SAFETY: the group is that of a child that has not been reaped. A terminal signals it so too.
    unsafe { libc::killpg(child.id() as i32, libc::SIGINT) };
    let said = lines.collect::<Vec<_>>().join("\n");
    assert!(child.wait().unwrap().success() && !said.contains("verdict 2"), "{said}");
}

#[test]
fn ctrl_c_ends_the_demo_and_is_no_crash() {
    let (_turn, mut demo) = (turn(), lab());
    demo.arg("demo");
    interrupt_after(demo, &["serve SmolLM2", "verdict 1: s3-0 is flagged"]);
}

/// The demo itself looks only for false blame, crashes and failed requests. A drill that is stopped
/// judges what there was.
#[test]
fn the_demos_pools_keep_every_promise_until_their_cheaters_are_caught() {
    let scenarios = [
        include_str!("../../../../scenarios/demo.toml").into(),
        include_str!("../../../../scenarios/demo-llm.toml").replace("rate = 3", "rate = 2"),
    ];
    for scenario in scenarios {
        assert!((0..5).any(|_| keeps_every_promise_and_taints_an_answer(&scenario)), "{scenario}");
    }
}

/// False if a canary reached the cheater first, so that it served no user and no receipt was tested,
/// or if the verdict came before any honest answer that could be compared with the reference.
fn keeps_every_promise_and_taints_an_answer(scenario: &str) -> bool {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let scenario = write_scenario(dir.path(), &format!("duration_s = 600\n{scenario}"));
    let (mut drill, report) = (lab(), dir.path().join("report.json"));
    drill.arg("drill").arg(scenario).arg("--report").arg(&report);
    interrupt_after(drill, &["verdict 1: s3-0 is flagged"]);
    let report = read_json(&report);
    assert_eq!(report["requests"]["answered"], report["requests"]["sent"]);
    assert_eq!(report["promises"]["detection"], true);
    for promise in ["evidence_stands_alone", "audits_drain"] {
        assert_eq!(report["also_promised"][promise], true, "{promise}");
    }
    let right = &report["also_promised"]["right_answers"];
    let had_none = right.is_null() && report["figures"]["answers_from_honest_routes"] == 0.0;
    assert!(had_none || *right == true, "{report}");
    let tainted = &report["also_promised"]["tainted_receipts"];
    let is_untested = tainted.is_null() && report["cheaters"][0]["corrupt_answers"] == 0;
    assert!(is_untested || *tainted == true, "{report}");
    !is_untested && !had_none
}

#[test]
fn a_bad_scenario_exits_with_2_and_names_the_line() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = write_scenario(dir.path(), "[traffic]\nrate = -1");
    let ended = lab().arg("drill").arg(scenario).output().unwrap();
    assert_eq!(ended.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&ended.stderr).contains("line 2"));
}

#[test]
fn pools_of_two_and_of_sixteen_stages_give_right_answers_and_flag_their_last_stage() {
    for stages in [2, 16] {
        let (report, record) = drill(&format!(
            r#"
            duration_s = 6
            pool = {{ stages = {stages}, pipelines = 1, verifiers = 1, gateways = 1 }}
            traffic = {{ rate = 60, rows = {{ median = 2, p99 = 8, max = 8 }} }}
            cheater = [{{ volunteer = "s{stages}-0", share = 1.0, strength = 3.0 }}]
            "#
        ));
        assert!(report["cheaters"][0]["flagged_after_requests"].is_u64(), "{report}");
        let answers = record["exchanges"].as_array().unwrap().iter().map(|it| &it["outcome"]["Ok"]);
        let last = answers.rev().find(|it| it["by_gateway"] != true).unwrap();
        assert_eq!(last["route"].as_array().unwrap().len(), stages);
        assert_eq!(last["right"], true);
    }
}
