//! `evidence check`, on a verdict that a real pool reached.

use std::fs;

use hearthmesh_host::operator::PoolDir;
use hearthmesh_judge::Evidence;
use hearthmesh_lab::scripted::script::Script;
use hearthmesh_protocol::{Identity, MacKey, encode};

use super::{hearthmesh, lab, read_json, turn, write_scenario};

#[test]
fn evidence_check_tells_true_evidence_from_changed_evidence_and_from_bad_input() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let scenario = r#"
        duration_s = 6
        pool.pipelines = 1
        traffic = { rate = 60, rows = { median = 2, p99 = 16, max = 64 } }
        cheater = [{ volunteer = "s3-0", share = 1 }]
    "#;
    let (scenario, pool) = (write_scenario(dir.path(), scenario), dir.path().join("pool"));
    lab().arg("drill").arg(scenario).arg("--dir").arg(&pool).output().unwrap();
    let check = |file: &str| {
        let mut check = hearthmesh();
        check.current_dir(&pool).args(["evidence", "check", file]);
        let ended = check.args(["--model", "model.safetensors", "--pool", "pool.toml"]).output();
        let ended = ended.unwrap();
        (ended.status.code(), String::from_utf8_lossy(&ended.stdout).into_owned())
    };

    let (code, said) = check("verdict-1.evidence");
    assert!(code == Some(0) && said.contains("s3-0"), "{said}");
    let mut changed = fs::read(pool.join("verdict-1.evidence")).unwrap();
    // Each hit was measured behind the dither that the accused used, which only it and gateways knew.
    let (listed, _) = PoolDir(pool.clone()).open().unwrap();
    let script: Script =
        serde_json::from_value(read_json(&pool.join("scripts/s3-0.json"))).unwrap();
    for hit in Evidence::open(&changed, listed.evidence).unwrap().summary().steps {
        let keys =
            listed.gateways.iter().map(|it| MacKey::of(&Identity::from_seed(script.key), it.key));
        let mut seeds = keys.map(|key| encode(&key.dither(hit.request)));
        assert!(seeds.any(|seed| changed.windows(seed.len()).any(|bytes| seed == bytes)));
    }
    changed[1000] ^= 1;
    fs::write(pool.join("changed"), changed).unwrap();
    assert_eq!(check("changed").0, Some(1));
    assert_eq!(check("missing").0, Some(2));
}
