//! A leader from before a restore that is still heard afterwards, as one would be that was only paused.

use std::time::Duration;

use hearthmesh_ledger::wire::Request;
use hearthmesh_testbed::File;
use openraft::{Vote, raft::AppendEntriesRequest};
use tokio::time::sleep;

use crate::{SMALL, cases::SEEDS, pool::Pool};

#[test]
fn what_a_lost_history_had_committed_makes_no_restored_replica_skip_an_entry() {
    for seed in SEEDS {
        Pool::simulate(seed, 5, SMALL, async |pool| {
            let seats: [_; 5] = pool.settle().await;
            let backup = File::restored_from(&pool.take_backup(seats[0]).await.unwrap());
            for number in 2..=4 {
                pool.save(number).await;
            }
            let old = pool.testimony(seats[0]).await;
            let append = AppendEntriesRequest {
                vote: Vote::new_committed(old.vote.term, old.vote.node_id),
                prev_log_id: old.last,
                entries: Vec::new(),
                leader_commit: old.last,
            };

            seats.into_iter().for_each(|seat| pool.swap_disk(seat, backup.clone()));
            pool.history.lock().clear();
            seats.into_iter().for_each(|seat| pool.start(seat));
            while pool.leader().is_none() {
                for seat in seats.into_iter().filter(|seat| pool.has_caught_up(*seat)) {
                    pool.ask(seat, Request::Append(append.clone())).await;
                }
                sleep(Duration::from_millis(5)).await;
            }
            for number in 2..=6 {
                pool.save(number).await;
            }
            pool.expect_everywhere(seats, 6).await;
        });
    }
}
