//! Real homes on real processes: their lines, their conversations and their power cuts.

use serde_json::{Value, json};

use super::drills::drill;

fn numbers(list: &Value) -> Vec<f64> {
    list.as_array().unwrap().iter().map(|it| it.as_f64().unwrap()).collect()
}

#[test]
fn no_token_beats_its_lines_and_a_later_turn_follows_the_answer_that_it_holds() {
    let (report, record) = drill(
        r#"
        duration_s = 8
        [pool]
        model = "tiny"
        stages = 2
        pipelines = 1
        spares = 0
        verifiers = 1
        gateways = 1
        classes = { fp32 = 1 }
        link_delay_ms = [5, 5]
        uplink_mbit = [80, 80]
        wire_width = 2048
        regions = 2
        region_delay_ms = 40
        [traffic]
        rate = 6
        repeat_share = 0
        system_prompt_tokens = 20
        rows = { median = 16, p99 = 16, max = 200 }
        output_tokens = { median = 8, p99 = 8, max = 8 }
        turns = { median = 3, p99 = 3, max = 3 }
        "#,
    );
    // Four times 5 ms, two borders, and twice 8,526 bytes at 10 MB/s.
    let gap_ms = report["figures"]["lines_alone_token_gap_ms_p50"].as_f64().unwrap();
    assert!((gap_ms - 101.705).abs() < 0.001, "{gap_ms}");
    // One row in five is audited, and then shown once or twice more.
    let bytes = report["wire_bytes_per_row"].as_f64().unwrap();
    assert!((8526.0..3.1 * 8526.0).contains(&bytes), "{bytes}");

    let exchanges = record["exchanges"].as_array().unwrap();
    let stream = |exchange: &Value, part| numbers(&exchange["outcome"]["Ok"]["stream"][part]);
    let mut later_turns = 0;
    for exchange in exchanges {
        let (answer, prompt) = (&exchange["outcome"]["Ok"], stream(exchange, "prompt"));
        assert_eq!(prompt[..18], stream(&exchanges[0], "prompt")[..18]);
        if answer["by_gateway"] == false {
            let rows = prompt.len() as f64 - answer["cached_tokens"].as_f64().unwrap();
            let waited_s = stream(exchange, "times_s")[0] - exchange["sent_s"].as_f64().unwrap();
            assert!(1e3 * waited_s >= 100.0 + 0.85 * rows, "{waited_s} s for {rows} rows");
        }
        let is_earlier = |it: &&Value| {
            let earlier = stream(it, "prompt");
            it["user"] == exchange["user"]
                && earlier.len() + 8 < prompt.len()
                && prompt.starts_with(&earlier)
        };
        for earlier in exchanges.iter().filter(is_earlier) {
            assert!(
                prompt
                    .starts_with(&[stream(earlier, "prompt"), stream(earlier, "tokens")].concat())
            );
            assert!(exchange["sent_s"].as_f64() >= earlier["done_s"].as_f64());
            later_turns += 1;
        }
    }
    assert!(later_turns >= 5, "{later_turns}");
}

/// Verifiers that came back with less than they had synced would have lost the verdict.
#[test]
fn a_verdict_outlives_a_power_cut_of_every_node() {
    let (report, record) = drill(
        r#"
        duration_s = 10
        pool = { stages = 2, pipelines = 2, verifiers = 3, gateways = 1, auditors = 1, width = 64 }
        traffic = { rate = 60, rows = { median = 2, p99 = 4, max = 4 } }
        cheater = [{ volunteer = "s2-0", attack = "skip", share = 1 }]
        fault = [{ at_s = 6, for_s = 1, do = "power-cut", target = "region:0" }]
        "#,
    );
    assert_eq!(report["faults"][0]["hit"].as_array().unwrap().len(), 11);
    assert!(report["cheaters"][0]["flagged_at_s"].as_f64().is_some_and(|it| it < 6.0));
    assert_eq!(report["promises"]["saved_verdicts"], true);
    let reads = record["reads"].as_array().unwrap();
    let last = reads.iter().rfind(|read| !read["verdicts"].is_null()).unwrap();
    assert!(last["start_s"].as_f64() > Some(7.0));
    assert_eq!(last["verdicts"][0]["volunteer"], json!("s2-0"));

    // Nobody's connection is closed or refused while the power is off.
    let (cut, exchanges) = (&report["faults"][0], record["exchanges"].as_array().unwrap());
    let [at_s, for_s] = ["at_s", "for_s"].map(|key| cut[key].as_f64().unwrap());
    let ends_s = exchanges.iter().map(|it| it["done_s"].as_f64().unwrap());
    assert_eq!(ends_s.filter(|it| (at_s + 0.5..at_s + for_s).contains(it)).count(), 0);
}
