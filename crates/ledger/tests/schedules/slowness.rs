//! Replicas that are slow, and have no other fault.

use std::time::Duration;

use rand::Rng;
use tokio::time::sleep;

use crate::{PINNED, cases::command, history, pool::Pool};

/// K66. Now and then a write takes two syncs.
#[test]
fn disks_whose_writes_take_seconds_cost_no_leader_its_place() {
    for seed in 0..10 {
        Pool::simulate(seed, 5, PINNED, async |pool| {
            let [leader, ..] = pool.settle::<5>().await;
            let term = || pool.running(leader).unwrap().0.status().term;
            let first_term = term();
            for number in 2..122 {
                for drive in &pool.drives {
                    let syncs = if pool.rng().random_ratio(1, 8) && number > 20 { 2 } else { 1 };
                    drive.lock().lag = syncs * Duration::from_millis(2_400);
                }
                let pool = pool.clone();
                tokio::spawn(async move { pool.write(leader, command(number)).await });
                sleep(Duration::from_millis(500)).await;
                assert_eq!(term(), first_term, "seed {seed}, command {number}");
            }
            assert_eq!(history::check(&pool.history.lock()), Ok(()), "seed {seed}");
        });
    }
}
