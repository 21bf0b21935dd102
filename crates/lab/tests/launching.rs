//! How the lab starts nodes. It has a process to itself, since it counts that one's forks.

use std::{
    io::Read,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use hearthmesh_lab::cluster::{Condition, Process, Recipe};

static FORKS: AtomicUsize = AtomicUsize::new(0);

extern "C" fn count_fork() {
    FORKS.fetch_add(1, Relaxed);
}

/// A fork of a large drill stops its users, once for each node that a fault restarts.
#[test]
fn a_node_is_started_without_a_fork_and_dies_with_its_owner() {
    // SAFETY: the handler only counts.
    assert_eq!(unsafe { libc::pthread_atfork(Some(count_fork), None, None) }, 0);
    let dir = tempfile::tempdir().unwrap();
    let mut node = Process::new(Recipe {
        lab: env!("CARGO_BIN_EXE_hearthmesh-lab").into(),
        command: ["sh", "-c", "echo >&0; exec sleep 3600"].map(String::from).into(),
        data_dir: dir.path().into(),
        log: dir.path().join("log"),
        may_be_cut: false,
        may_lose_power: false,
    });
    let owner = || {
        node.put_in(Condition::default()).unwrap();
        let mut control = node.control().unwrap();
        control.read_exact(&mut [0]).unwrap();
        control
    };
    let mut control = std::thread::scope(|scope| scope.spawn(owner).join().unwrap());
    assert_eq!(FORKS.load(Relaxed), 0);
    control.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    assert_eq!(control.read(&mut [0]).unwrap(), 0);
}
