//! Replicas that are slow, and have no other fault.

use std::time::Duration;

use hearthmesh_testbed::within;
use rand::Rng;
use tokio::time::{Instant, sleep};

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

/// Promise 4 allows 5 s. This allows five writes more.
#[test]
#[should_panic(expected = "nothing is saved")]
fn known_issue_k66_a_restart_on_such_disks_takes_long() {
    Pool::simulate(0, 5, PINNED, async |pool| {
        let ([leader, others @ ..], lag) = (pool.settle::<5>().await, Duration::from_millis(2_400));
        pool.drives.iter().for_each(|it| it.lock().lag = lag);
        pool.kill(leader);
        others.into_iter().for_each(|seat| pool.restart_on(seat, pool.copy_disk(seat)));
        let (began, limit) = (Instant::now(), Duration::from_secs(5) + 5 * lag);
        within(50 * lag, async || pool.write_anywhere(command(2)).await).await.unwrap();
        assert!(began.elapsed() < limit, "nothing is saved for {:?}", began.elapsed());
    });
}
