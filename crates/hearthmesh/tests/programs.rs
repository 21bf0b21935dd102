//! Nothing that attacks or measures is in the program that people install.

use std::process::Command;

#[test]
fn hearthmesh_depends_on_no_part_of_the_lab() {
    let tree = "tree --offline --locked --package hearthmesh --edges normal,build --prefix none";
    let listed = Command::new(env!("CARGO")).args(tree.split(' ')).output().unwrap();
    assert!(listed.status.success(), "{}", String::from_utf8_lossy(&listed.stderr));
    let listed = String::from_utf8(listed.stdout).unwrap();
    let crates: Vec<_> = listed.lines().filter_map(|line| line.split(' ').next()).collect();
    assert!(crates.contains(&"hearthmesh-volunteer"), "{listed}");
    for part in ["hearthmesh-lab", "hearthmesh-emulator", "hearthmesh-fuzz"] {
        assert!(!crates.contains(&part), "{part} would ship to volunteers");
    }
}

#[test]
fn a_command_of_the_lab_names_its_program() {
    for name in ["demo", "up", "drill", "simulate", "score"] {
        let ended = Command::new(env!("CARGO_BIN_EXE_hearthmesh")).arg(name).output().unwrap();
        assert_eq!(ended.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&ended.stderr).contains(&format!("hearthmesh-lab {name}")));
    }
}
