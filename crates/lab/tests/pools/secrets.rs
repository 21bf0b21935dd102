//! What an outsider can see of a real pool does not depend on its canaries or its draws.

use std::{collections::BTreeMap, fs, path::Path};

use hearthmesh_host::{
    http,
    operator::{PoolDir, Role},
};
use hearthmesh_protocol::{Peer, Pool};
use serde_json::{Value, json};

use super::{
    hearthmesh, read_json, turn,
    up::{eventually, up_with},
};

const SCENARIO: &str = "pool = { pipelines = 2, spares = 0, width = 64, gateways = 1 }";
const REQUESTS: usize = 1200;
/// `/v1/replica` is left out, since an election changes it.
const PUBLIC: [&str; 10] = [
    "/healthz",
    "/readyz",
    "/v2/health/ready",
    "/v1/status",
    "/v1/pool.toml",
    "/v1/volunteers",
    "/v1/volunteers/s1-0",
    "/v1/verdicts",
    "/v1/checkpoint",
    "/v1/tainted",
];
const FOR_OPERATORS: [&str; 3] = ["/metrics", "/v1/cases", "/v1/backup"];

fn get(peer: &Peer, path: &str, token: Option<&str>) -> Result<String, String> {
    let body = match token {
        Some(token) => http::Channel::to(peer).showing(token).at(&path[1..]).get(),
        None => http::get(&format!("{}{path}", peer.url)),
    };
    let body = body.map_err(|error| error.to_string());
    Ok(String::from_utf8_lossy(&body?.read_to_vec().unwrap()).into())
}

fn trusted(pool: &Pool) -> impl Iterator<Item = &Peer> {
    Role::ALL.into_iter().flat_map(|role| role.peers(pool))
}

fn public_view(pool: &Pool) -> Vec<Result<String, String>> {
    trusted(pool).flat_map(|peer| PUBLIC.map(|path| get(peer, path, None).map(timeless))).collect()
}

/// Without the one number that follows the clock.
fn timeless(page: String) -> String {
    let Some((before, after)) = page.split_once("\"uptime_s\":") else { return page };
    [before, after.trim_start_matches(|it: char| it.is_ascii_digit())].concat()
}

/// Sends the same requests each time, and gives the answers' parameters.
fn infer(gateway: &Peer, token: &str, requests: usize) -> Vec<Value> {
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let ask = |number: usize| {
        let data: Vec<f32> = (0..64).map(|at| ((64 * number + at) as f32).sin()).collect();
        let x = json!({"name": "x", "datatype": "FP32", "shape": [1, 64], "data": data});
        let request = agent.post(format!("{}/v2/models/hearthmesh/infer", gateway.url));
        let request = request.header("Authorization", format!("Bearer {token}"));
        let mut answer = request.send(json!({"inputs": [x]}).to_string()).unwrap();
        let answer: Value = serde_json::from_reader(answer.body_mut().as_reader()).unwrap();
        answer["parameters"].clone()
    };
    (0..requests).map(ask).collect()
}

/// But for the lab's own counters of the bytes that volunteers have sent.
fn all_files(dir: &Path) -> String {
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    let files = files.filter(|path| path.extension().is_none_or(|it| it != "sent"));
    files.map(|path| fs::read_to_string(path).unwrap()).collect()
}

#[test]
fn no_secret_shows_in_logs_metrics_receipts_or_the_public_api_and_each_start_has_its_own() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let start = || up_with(dir.path(), SCENARIO, "warn,hearthmesh=trace").0;
    let (running, files) = (start(), PoolDir(dir.path().join("pool")));
    let (pool, logs) = (files.open().unwrap().0, files.0.join("logs"));
    let token = read_json(&files.0.join("cluster.json"))["token"].as_str().unwrap().to_owned();
    let mut issue = hearthmesh();
    let issued =
        issue.args(["token", "watch", "--operator", "--pool"]).arg(files.pool_file()).output();
    let operator = String::from_utf8(issued.unwrap().stdout).unwrap();
    let gateway = &pool.gateways[0];
    let has_both = |status: String| status.contains(r#""auditors":2"#);
    eventually("both auditors are linked", || get(gateway, "/v1/status", None).is_ok_and(has_both));

    let (view_before, lines_before) = (public_view(&pool), all_files(&logs).lines().count());
    let answers = infer(gateway, &token, REQUESTS);
    let metrics = get(gateway, "/metrics", Some(operator.trim())).unwrap();
    let canaries = metrics.lines().find_map(|line| line.strip_prefix("hearthmesh_canaries_total "));
    let canaries: usize = canaries.unwrap().parse().unwrap();
    assert!(canaries >= 5, "{canaries} canaries");

    // Nothing public counts canaries or audits, and no log has a line for each.
    assert!(view_before.iter().filter(|page| page.is_ok()).count() > 30);
    assert_eq!(public_view(&pool), view_before);
    let logs = all_files(&logs);
    assert!(logs.contains("DEBUG") && logs.lines().count() - lines_before < canaries, "{logs}");
    for (peer, path) in trusted(&pool).flat_map(|peer| FOR_OPERATORS.map(|path| (peer, path))) {
        assert!(get(peer, path, None).is_err() && get(peer, path, Some(&token)).is_err(), "{path}");
    }

    // A serial number in a receipt's id would show where a canary came between two requests.
    let ids: Vec<_> = answers.iter().map(|answer| answer["receipt"].as_str().unwrap()).collect();
    // By chance one letter in 64 stays. An id's last letter has fewer bits.
    let mut stayed = BTreeMap::<usize, usize>::new();
    for pair in ids.windows(2) {
        let [first, second] = [0, 1].map(|it| pair[it][..pair[it].len() - 1].bytes());
        let same = Vec::from_iter(first.zip(second).enumerate().filter(|(_, (a, b))| a == b));
        assert!(same.len() < 24, "{pair:?}");
        same.iter().for_each(|(place, _)| *stayed.entry(*place).or_default() += 1);
    }
    assert!(stayed.values().all(|times| *times < REQUESTS / 16), "{stayed:?}");
    let look_up = |id: &&str| get(gateway, &format!("/v1/receipts/{id}"), Some(&token)).unwrap();
    let receipts: String = ids.iter().take(20).map(look_up).collect();
    let shown = format!("{logs}{receipts}{answers:?}{view_before:?}");
    // So many random letters spell any five in one run of 140.
    let words = ids.iter().fold(shown.clone(), |text, id| text.replace(id, ""));
    assert!(!words.to_lowercase().contains("canar") && !shown.contains(&token));
    let secrets = all_files(&files.0.join("keys"))
        + &[files.root_file(), files.issuer_file()]
            .map(|it| fs::read_to_string(it).unwrap())
            .concat();
    assert!(secrets.lines().all(|secret| !shown.contains(secret) && !metrics.contains(secret)));

    // One seed gives routes, ids and draws, and routes are what an outsider can compare.
    let routes = |answers: &[Value]| Vec::from_iter(answers.iter().map(|it| it["route"].clone()));
    running.stop();
    let _again = start();
    let (first, second) = (routes(&answers[..100]), routes(&infer(gateway, &token, 100)));
    let changes = |routes: &[Value]| Vec::from_iter(routes.windows(2).map(|two| two[0] != two[1]));
    assert_ne!(changes(&first)[..20], changes(&second)[..20]);
}
