//! The simulator tells the same story as a drill, with real scores and with pooled ones.

use std::path::Path;

use serde_json::Value;

use super::{lab, read_json, turn, write_scenario};

const ATTACKS: [&str; 6] = ["noise", "steer", "one-row", "one-value", "scale", "skip"];
const CHEATERS: usize = 24;

/// Those `others`, and a pair that pushes inside its bounds.
fn scenario((duration_s, rate): (u32, u32), others: &str) -> String {
    let pair = "attack = 'steer', share = 1, strength = 0.5";
    format!(
        "duration_s = {duration_s}
        pool = {{ pipelines = 5, spares = 0 }}
        traffic = {{ rate = {rate}, rows = {{ median = 1, p99 = 4, max = 8 }} }}
        cheater = [{others}
            {{ volunteer = 's3-3', partner = 's4-3', {pair} }}, {{ volunteer = 's4-3', {pair} }}]"
    )
}

/// Three cheaters in each stage at the edge of promise 2.
fn at_the_edge() -> String {
    let cheaters = (0..CHEATERS).map(|n| {
        let (stage, index, attack) = (n % 8 + 1, n / 8, ATTACKS[n % ATTACKS.len()]);
        format!("{{ volunteer = 's{stage}-{index}', attack = '{attack}', strength = 1.05 }},\n")
    });
    cheaters.collect()
}

fn report(dir: &Path, scenario: &str, arguments: &str) -> Value {
    let (mut command, path) = (lab(), dir.join("report.json"));
    command.args(arguments.split(' ')).arg(write_scenario(dir, scenario));
    let ended = command.arg("--report").arg(&path).output().unwrap();
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stdout));
    read_json(&path)
}

fn mean(cheaters: &[Value], key: &str) -> f64 {
    let figures = cheaters.iter().map(|it| it[key].as_f64().expect("every cheater is flagged"));
    figures.sum::<f64>() / cheaters.len() as f64
}

/// Its name, its value, and the factor by which chance may move it in one run.
type Figure = (&'static str, f64, f64);

fn assert_agreement<const N: usize>(scenario: &str, figures: impl Fn(&Value) -> [Figure; N]) {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let figures = |report: &Value| {
        assert_eq!(report["honest_flagged"].as_array().unwrap().len(), 0);
        figures(report)
    };
    let drilled = figures(&report(dir.path(), scenario, "drill"));
    let simulate = |scores: &str, runs: usize| {
        let arguments = format!("simulate --secret-seed 1 --scores {scores} --runs {runs}");
        let report = report(dir.path(), scenario, &arguments);
        assert_eq!(report["runs"][0]["scores"], scores);
        Vec::from_iter(report["runs"].as_array().unwrap().iter().map(figures))
    };
    let (real, pooled) = (simulate("real", 2), simulate("pooled", 20));
    for (place, (name, drilled, factor)) in drilled.into_iter().enumerate() {
        let mean = |runs: &[[Figure; N]]| {
            runs.iter().map(|figures| figures[place].1).sum::<f64>() / runs.len() as f64
        };
        // Two runs are too few for a mean. The pooled runs with the same secrets show how lucky their draws were.
        let luck = mean(&pooled[..real.len()]) / mean(&pooled);
        for (scores, simulated) in [("real", mean(&real) / luck), ("pooled", mean(&pooled))] {
            println!("{name}: {drilled:.3} in the drill, {simulated:.3} with {scores} scores");
            assert!((1.0 / factor..factor).contains(&(drilled / simulated)), "{name}");
        }
    }
}

#[test]
fn both_kinds_of_scores_agree_with_a_drill() {
    assert_agreement(&scenario((60, 180), &at_the_edge()), |report| {
        let number = |pointer| report.pointer(pointer).and_then(Value::as_f64).unwrap();
        let (edge, pair) = report["cheaters"].as_array().unwrap().split_at(CHEATERS);
        let recomputed = number("/hops/recomputed_by_trusted") / number("/hops/served");
        [
            ("answers", number("/requests/answered"), 1.001),
            ("canaries", number("/requests/canaries"), 1.5),
            ("share recomputed", recomputed, 1.15),
            ("requests to a verdict", mean(edge, "flagged_after_requests"), 3.0),
            ("corrupt answers", mean(edge, "corrupt_answers"), 3.0),
            // `flagged_after_requests` would leave out all that the pair carried inside its bounds.
            ("requests to a verdict by direction", mean(pair, "carried"), 4.0),
        ]
    });
}

/// Requests come slowly, so that the figure counts the hits and not the time that a verdict takes to save.
#[test]
fn a_pusher_in_exact_is_convicted_as_soon_as_in_a_drill() {
    assert_agreement(&scenario((45, 12), ""), |report| {
        let pair = report["cheaters"].as_array().unwrap();
        [("requests in exact to a verdict", mean(pair, "flagged_after_requests"), 3.0)]
    });
}
