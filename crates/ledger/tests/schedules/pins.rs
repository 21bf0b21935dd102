//! Beyond promise 3, where only pins can show the loss; and leaders that cannot serve.

use std::{sync::Arc, time::Duration};

use hearthmesh_ledger::{Head, Phase, Pin, Seat};
use hearthmesh_testbed::{File, within};
use rand::{Rng, seq::SliceRandom};
use rayon::prelude::*;
use tokio::time::sleep;

use crate::{
    PINNED,
    cases::{A_WHILE, SEEDS, command},
    history,
    pool::Pool,
    schedule::RECOVERY,
};

const ALL: [Seat; 5] = [0, 1, 2, 3, 4];

fn for_each(seeds: std::ops::Range<u64>, script: impl AsyncFn(&Arc<Pool>)) {
    for seed in seeds {
        Pool::simulate(seed, 5, PINNED, async |pool| {
            script(&pool).await;
            assert_eq!(history::check(&pool.history.lock()), Ok(()), "seed {seed}");
        });
    }
}

impl Pool {
    /// The database that `hearthmesh restore` makes of a backup that is taken now.
    async fn backup(&self, seat: Seat) -> File {
        File::restored_from(&self.take_backup(seat).await.unwrap())
    }

    /// Saves a verdict that only `holders` hear of, lets them pin it, and stops every replica.
    async fn save_and_stop(&self, holders: &[Seat], number: u32) {
        self.cut_off(holders);
        self.save(number).await;
        self.expect_everywhere(holders.iter().copied(), number as usize).await;
        sleep(Duration::from_millis(100)).await;
        ALL.into_iter().for_each(|seat| self.kill(seat));
        self.cut_off(&[]);
    }

    /// Two of verdict 2's three holders go back with their pins, and the two that lack it join them.
    /// Gives the third holder, which is down, and then the rest.
    async fn lose_unseen(self: &Arc<Self>) -> [Seat; 5] {
        let seats @ [holder, a, b, c, d] = self.settle::<5>().await;
        sleep(Duration::from_millis(100)).await;
        let old = [a, b].map(|seat| (seat, self.copy_disk(seat), self.drives[seat].lock().pin));
        self.save_and_stop(&[holder, a, b], 2).await;
        for (seat, disk, pin) in old {
            self.drives[seat].lock().pin = pin;
            self.restart_on(seat, disk);
        }
        [c, d].into_iter().for_each(|seat| self.start(seat));
        seats
    }

    /// Four repeat an election that they have forgotten, so their log seems to have the entry of verdict 2.
    /// Gives its one holder, which is down, and then the rest.
    async fn lose_and_repeat_an_election(self: &Arc<Self>) -> [Seat; 5] {
        let [a, b, holder, c, d] = self.settle::<5>().await;
        sleep(Duration::from_millis(100)).await;
        let old = [a, b].map(|seat| (seat, self.copy_disk(seat), self.drives[seat].lock().pin));
        [c, d].into_iter().for_each(|seat| self.kill(seat));
        self.cut_off(&[a]);
        sleep(A_WHILE).await;
        self.save_and_stop(&[a, b, holder], 2).await;
        for (seat, disk, pin) in old {
            self.drives[seat].lock().pin = pin;
            self.restart_on(seat, disk);
        }
        [c, d].into_iter().for_each(|seat| self.start(seat));
        self.history.lock().clear();
        self.save(1).await;
        [holder, a, b, c, d]
    }

    /// Shows every running replica a `sighting` for a while, as a gateway does.
    async fn witness(&self, (head, date_ms): (Head, u64)) {
        for _ in 0..20 {
            for (ledger, _) in ALL.into_iter().filter_map(|seat| self.running(seat)) {
                _ = ledger.hear_witness(head, date_ms).await;
            }
            sleep(Duration::from_millis(500)).await;
        }
    }

    /// What a reader of the replica at `seat` saw last, with the date.
    fn sighting(&self, seat: Seat) -> (Head, u64) {
        (self.drives[seat].lock().pin.expect("it has a pin").head, self.date_ms())
    }

    /// Saves verdict `index` of a chain that has another writer from its second on.
    async fn saves_anew(&self, index: u32) -> bool {
        let command = history::Command { writer: 1, number: index - 1 };
        within(RECOVERY, async || self.write_anywhere(command).await).await.is_some()
    }

    fn start_all(self: &Arc<Self>) {
        ALL.into_iter().for_each(|seat| self.start(seat));
    }
}

#[test]
fn two_that_went_back_do_not_help_two_that_were_away_to_lose_a_verdict() {
    for_each(SEEDS, async |pool| {
        let [holder, a, b, c, d] = pool.settle().await;
        let old_disks = [a, b].map(|seat| (seat, pool.copy_disk(seat)));
        pool.save_and_stop(&[holder, a, b], 2).await;
        old_disks.into_iter().for_each(|(seat, disk)| pool.restart_on(seat, disk));
        [c, d].into_iter().for_each(|seat| pool.start(seat));
        assert!(!pool.any_answers(&[a, b, c, d]).await);
        pool.start(holder);
        pool.expect_everywhere(ALL, 2).await;
    });
}

#[test]
fn four_that_went_back_leave_the_whole_disk_unharmed_even_if_their_pins_went_too() {
    for keeps_pins in [true, false] {
        for_each(SEEDS, async |pool| {
            let [whole, others @ ..] = pool.settle::<5>().await;
            let (backup, old_disks) =
                (pool.backup(whole).await, others.map(|it| pool.copy_disk(it)));
            pool.save_and_stop(&ALL, 2).await;
            for (seat, disk) in others.into_iter().zip(old_disks) {
                pool.drives[seat].lock().pin.take_if(|_| !keeps_pins);
                pool.restart_on(seat, disk);
            }
            sleep(A_WHILE).await;
            pool.start(whole);
            assert!(!pool.any_answers(&[whole]).await);

            pool.kill(whole);
            others.into_iter().for_each(|seat| pool.swap_disk(seat, backup.clone()));
            pool.start_all();
            pool.expect_everywhere(ALL, 2).await;
        });
    }
}

#[test]
fn a_restore_with_lagging_survivors_stops_until_the_pins_are_deleted() {
    for_each(SEEDS, async |pool| {
        let [leader, a, b, ..] = pool.settle::<5>().await;
        let backup = pool.backup(leader).await;
        pool.save_and_stop(&[leader, a, b], 2).await;
        [leader, a, b].into_iter().for_each(|seat| pool.swap_disk(seat, backup.clone()));
        pool.start_all();
        assert!(!pool.any_answers(&ALL).await);

        pool.history.lock().clear();
        for seat in ALL {
            pool.kill(seat);
            pool.drives[seat].lock().pin = Some(Pin::default());
        }
        pool.start_all();
        pool.expect_everywhere(ALL, 1).await;
    });
}

/// Any number of disks go back, are emptied or are restored, and the replicas start in any order.
#[test]
fn whatever_becomes_of_the_disks_no_reader_is_shown_less_than_a_majority_has_pinned() {
    for_each(0..120, async |pool| {
        let mut seats = pool.settle::<5>().await;
        let (backup, old_disks) = (pool.backup(seats[0]).await, ALL.map(|it| pool.copy_disk(it)));
        seats[1..].shuffle(&mut *pool.rng());
        let holders = pool.rng().random_range(3..=5);
        pool.save_and_stop(&seats[..holders], 2).await;
        seats.shuffle(&mut *pool.rng());
        for seat in seats {
            let (fate, waits) = {
                let mut rng = pool.rng();
                (rng.random_range(0..6), rng.random())
            };
            match fate {
                0 | 1 => pool.swap_disk(seat, old_disks[seat].clone()),
                2 => pool.swap_disk(seat, backup.clone()),
                3 => pool.swap_disk(seat, File::default()),
                _ => {}
            }
            pool.start(seat);
            if waits {
                pool.any_answers(&ALL).await;
            }
        }
        pool.write_anywhere(command(3)).await;
        pool.any_answers(&ALL).await;
    });
}

/// Such as one that was put back from before a restore. It may even name an entry that the log has.
#[test]
fn one_pin_of_a_chain_that_nobody_has_stops_only_its_own_replica() {
    for is_in_the_log in [true, false] {
        for_each(SEEDS, async |pool| {
            let [stray, others @ ..] = pool.settle::<5>().await;
            // Its log is the longest, so it would be the only one to be elected.
            pool.cut_off(&[stray]);
            pool.write(stray, command(1)).await;
            pool.kill(stray);
            others.into_iter().for_each(|seat| pool.kill(seat));
            pool.cut_off(&[]);
            if let Some(Pin { head, entry: Some(entry) }) = &mut pool.drives[stray].lock().pin {
                *head = Head { count: 3, hash: [3; 32] };
                entry.index += if is_in_the_log { 0 } else { 1000 };
            }
            pool.start_all();
            for number in 2..6 {
                pool.save(number).await;
                pool.expect_everywhere(others, number as usize).await;
                let leader = pool.leader().expect("a leader");
                pool.restart_on(leader, pool.copy_disk(leader));
            }
            assert!(!pool.any_answers(&[stray]).await);
        });
    }
}

#[test]
fn a_leader_whose_disk_hangs_is_replaced_says_why_and_comes_back() {
    for_each(SEEDS, async |pool| {
        let [leader, others @ ..] = pool.settle::<5>().await;
        pool.drives[leader].lock().hangs = true;
        let is_saved = async || pool.write_anywhere(command(2)).await;
        assert!(within(RECOVERY + Duration::from_secs(2), is_saved).await.is_some());
        for number in 3..20 {
            assert!(pool.saves_within(100, number).await);
            sleep(Duration::from_secs(1)).await;
        }
        pool.expect_everywhere(others, 19).await;
        let phase = pool.running(leader).unwrap().0.status().phase;
        assert!(matches!(&phase, Phase::Failed(why) if why.contains("hangs")), "{phase:?}");
        pool.drives[leader].lock().hangs = false;
        pool.expect_everywhere([leader], 19).await;
    });
}

#[test]
fn one_pin_alone_stops_a_restore_that_has_lost_a_verdict_until_it_is_deleted() {
    for_each(SEEDS, async |pool| {
        let [leader, a, b, ..] = pool.settle::<5>().await;
        let backup = pool.backup(leader).await;
        pool.save_and_stop(&[leader, a, b], 2).await;
        [leader, a, b].into_iter().for_each(|seat| pool.swap_disk(seat, backup.clone()));
        [a, b].into_iter().for_each(|seat| pool.drives[seat].lock().pin = None);
        pool.start_all();
        assert!(!pool.any_answers(&ALL).await);

        pool.history.lock().clear();
        pool.kill(leader);
        pool.drives[leader].lock().pin = None;
        pool.start(leader);
        pool.expect_everywhere(ALL, 1).await;
    });
}

/// Without a witness the four see just what four sound ones would, and those have to serve.
#[test]
fn two_machines_that_went_back_whole_lose_no_verdict_that_a_witness_has_seen() {
    for_each(SEEDS, async |pool| {
        let [holder, others @ ..] = pool.lose_unseen().await;
        pool.witness(pool.sighting(holder)).await;
        assert!(!pool.any_answers(&others).await);
        assert!(!pool.write_anywhere(command(3)).await);
    });
}

#[test]
fn a_witness_stops_four_that_have_saved_another_verdict_in_its_place() {
    for_each(SEEDS, async |pool| {
        let [holder, others @ ..] = pool.lose_unseen().await;
        pool.history.lock().clear();
        assert!(pool.saves_anew(2).await && pool.saves_anew(3).await);
        pool.witness(pool.sighting(holder)).await;
        assert!(!pool.any_answers(&others).await);
    });
}

#[test]
fn a_witness_stops_nobody_who_only_lags_or_has_lost_one_disk() {
    for_each(SEEDS, async |pool| {
        let [holder, a, b, ..] = pool.settle::<5>().await;
        let old = pool.copy_disk(a);
        pool.save_and_stop(&[holder, a, b], 2).await;
        let sighting = pool.sighting(holder);
        pool.drives[a].lock().pin = Some(Pin::default());
        pool.swap_disk(a, old);
        pool.start_all();
        pool.witness(sighting).await;
        pool.expect_everywhere(ALL, 2).await;
    });
}

#[test]
fn a_witness_of_what_a_restore_gave_up_stops_nobody_and_a_later_one_counts_again() {
    for_each(SEEDS, async |pool| {
        let [first, ..] = pool.settle::<5>().await;
        let backup = pool.backup(first).await;
        pool.save_and_stop(&ALL, 2).await;
        let given_up = pool.sighting(first);
        for seat in ALL {
            pool.swap_disk(seat, backup.clone());
            pool.drives[seat].lock().pin = Some(Pin::default());
        }
        pool.history.lock().clear();
        pool.start_all();
        pool.witness(given_up).await;
        pool.expect_everywhere(ALL, 1).await;

        let [holder, others @ ..] = pool.lose_unseen().await;
        pool.witness(pool.sighting(holder)).await;
        assert!(!pool.any_answers(&others).await);
    });
}

#[test]
fn the_four_stop_once_the_third_holder_is_back_until_the_operator_has_chosen_a_chain() {
    for (has_forked, keeps) in [(false, false), (true, false), (false, true), (true, true)] {
        for_each(SEEDS, async |pool| {
            let [first, ..] = pool.settle::<5>().await;
            let backup = pool.backup(first).await;
            let [holder, others @ ..] = pool.lose_unseen().await;
            assert!(pool.any_answers(&others).await);
            if has_forked {
                pool.save(3).await;
            }
            pool.history.lock().clear();
            pool.start(holder);
            assert!(!pool.any_answers(&ALL).await);
            assert!(!pool.write_anywhere(command(4)).await);
            let says_why = |seat| {
                let phase = pool.running(seat).unwrap().0.status().phase;
                matches!(phase, Phase::Failed(why) if why.contains("verdict 2"))
            };
            assert!(others.into_iter().any(says_why));

            ALL.into_iter().for_each(|seat| pool.kill(seat));
            for seat in ALL.into_iter().filter(|seat| keeps != (*seat == holder)) {
                pool.swap_disk(seat, if keeps { backup.clone() } else { File::default() });
                pool.drives[seat].lock().pin = None;
            }
            pool.start_all();
            assert!(pool.any_answers(&ALL).await);
            assert_eq!(pool.read(holder).await, Some(1 + usize::from(keeps || has_forked)));
            pool.history.lock().clear();
        });
    }
}

/// Bug 16.
#[test]
fn four_that_have_compacted_their_logs_stop_once_the_third_holder_is_back() {
    for_each(SEEDS, async |pool| {
        let [holder, others @ ..] = pool.lose_unseen().await;
        for number in 3..100 {
            pool.save(number).await;
        }
        pool.start(holder);
        assert!(!pool.any_answers(&others).await, "they go on");
    });
}

/// The four cannot tell the holder from one whose machine has computed a wrong verdict, and one such must
/// not stop the pool. A witness shows that readers were given that verdict.
#[test]
fn four_that_repeat_an_election_never_overwrite_the_holder_and_stop_for_a_witness() {
    let run = |seed| {
        for_each(seed..seed + 1, async |pool| {
            let [holder, others @ ..] = pool.lose_and_repeat_an_election().await;
            let sighting = pool.sighting(holder);
            pool.start(holder);
            assert!(!pool.any_answers(&[holder]).await);
            assert_eq!(pool.sighting(holder).0, sighting.0);
            pool.witness(sighting).await;
            assert!(!pool.any_answers(&others).await, "they go on");
        });
    };
    (0..200).into_par_iter().for_each(run);
}

#[test]
fn a_machine_that_is_known_to_be_old_stops_only_itself() {
    for_each(SEEDS, async |pool| {
        let [holder, others @ ..] = pool.lose_unseen().await;
        let (disk, pin) = (pool.copy_disk(holder), pool.drives[holder].lock().pin.take());
        pool.history.lock().clear();
        pool.restart_on(holder, File::default());
        for _ in 0..3 {
            assert!(pool.any_answers(&[holder]).await);
            pool.restart_on(holder, pool.copy_disk(holder));
        }
        pool.kill(holder);
        pool.drives[holder].lock().pin = pin;
        pool.restart_on(holder, disk);
        assert!(!pool.any_answers(&[holder]).await);
        pool.expect_everywhere(others, 1).await;
    });
}

/// Slow is not hung: such a replica refuses for part of each write, and gets on all the same.
#[test]
fn an_empty_disk_whose_every_write_seems_to_hang_still_catches_up() {
    for_each(SEEDS, async |pool| {
        let [_, slow, ..] = pool.settle::<5>().await;
        pool.restart_on(slow, File::default());
        pool.drives[slow].lock().lag = Duration::from_secs(5);
        for number in 2..6 {
            pool.save(number).await;
        }
        let has_all = async || pool.read(slow).await == Some(5);
        assert!(within(Duration::from_secs(180), has_all).await.is_some());
    });
}

#[test]
fn a_leader_whose_disk_is_slow_does_not_stop_the_rest() {
    for lag_ms in [500, 1500, 2500, 2950, 3500, 8000] {
        for_each(0..5, async |pool| {
            let [leader, others @ ..] = pool.settle::<5>().await;
            pool.drives[leader].lock().lag = Duration::from_millis(lag_ms);
            for number in 2..8 {
                let is_saved = async || pool.write_anywhere(command(number)).await;
                assert!(within(A_WHILE * 2, is_saved).await.is_some(), "{lag_ms} ms");
            }
            pool.expect_everywhere(others, 7).await;
        });
    }
}

#[test]
fn disks_that_all_stall_together_cost_only_time() {
    for_each(SEEDS, async |pool| {
        pool.settle::<5>().await;
        for (number, stall_ms) in (2..).zip([2500, 3100, 4000, 9000]) {
            let hang = |on| pool.drives.iter().for_each(|drive| drive.lock().hangs = on);
            hang(true);
            let stall = sleep(Duration::from_millis(stall_ms));
            tokio::join!(pool.write_anywhere(command(number)), async {
                stall.await;
                hang(false);
            });
            pool.save(number).await;
            pool.expect_everywhere(ALL, number as usize).await;
        }
    });
}

/// Bug 562. A vote takes longer to save than a candidate, or a voter, used to wait.
#[test]
fn disks_that_are_all_slow_still_elect_a_leader() {
    for lag_ms in [400, 700, 900, 1000, 1200, 2000, 2500] {
        for restarts in [false, true] {
            for_each(0..5, async |pool| {
                let [leader, others @ ..] = pool.settle::<5>().await;
                pool.drives.iter().for_each(|it| it.lock().lag = Duration::from_millis(lag_ms));
                pool.kill(leader);
                for seat in others.into_iter().filter(|_| restarts) {
                    pool.restart_on(seat, pool.copy_disk(seat));
                }
                for number in 2..5 {
                    let is_saved = async || pool.write_anywhere(command(number)).await;
                    let limit = Duration::from_millis(50 * lag_ms);
                    assert!(within(limit, is_saved).await.is_some(), "{lag_ms} ms");
                }
            });
        }
    }
}

/// Bug 683.
#[test]
fn disks_whose_every_write_takes_nearly_three_seconds_still_save() {
    for_each(SEEDS, async |pool| {
        let [leader, others @ ..] = pool.settle::<5>().await;
        pool.drives.iter().for_each(|it| it.lock().lag = Duration::from_millis(2900));
        pool.kill(leader);
        others.into_iter().for_each(|seat| pool.restart_on(seat, pool.copy_disk(seat)));
        let is_saved = async || pool.write_anywhere(command(2)).await;
        assert!(within(Duration::from_millis(50 * 2900), is_saved).await.is_some(), "no leader");
    });
}

/// Bug 683. Every call to a follower had a new entry, and was given up before that was written.
#[test]
fn slow_disks_save_while_commands_keep_coming() {
    for lag_ms in [1200, 2000, 2900] {
        for_each(0..5, async |pool| {
            let [leader, ..] = pool.settle::<5>().await;
            pool.drives.iter().for_each(|it| it.lock().lag = Duration::from_millis(lag_ms));
            for _ in 0..200 {
                let pool = pool.clone();
                tokio::spawn(async move { pool.write_anywhere(command(2)).await });
                sleep(Duration::from_millis(200)).await;
            }
            assert_eq!(pool.running(leader).unwrap().0.status().head.count, 2, "{lag_ms} ms");
        });
    }
}

/// Bug 681. The time of the last writes says nothing of a disk that has been idle since.
#[test]
fn disks_that_were_slow_or_hung_elect_a_leader_soon_after_they_are_quick_again() {
    for lag_ms in [2500, 4000] {
        for_each(SEEDS, async |pool| {
            let [leader, ..] = pool.settle::<5>().await;
            let lag = |lag| pool.drives.iter().for_each(|it| it.lock().lag = lag);
            let slow = Duration::from_millis(lag_ms);
            lag(slow);
            pool.write_anywhere(command(2)).await;
            pool.kill(leader);
            let spell = pool.rng().random_range(Duration::ZERO..8 * slow);
            sleep(spell).await;
            lag(Duration::from_millis(5));
            // A write that has begun is still slow.
            sleep(slow).await;
            pool.save(3).await;
        });
    }
}

/// Bug 680. The entry is one that only its own log has, and that was never committed.
#[test]
fn one_pin_whose_verdict_is_on_no_disk_stops_no_leader() {
    for_each(SEEDS, async |pool| {
        let [stray, others @ ..] = pool.settle::<5>().await;
        pool.cut_off(&[stray]);
        pool.write(stray, command(1)).await;
        pool.kill(stray);
        pool.cut_off(&[]);
        if let Some(Pin { head, entry: Some(entry) }) = &mut pool.drives[stray].lock().pin {
            *head = Head { count: 3, hash: [3; 32] };
            entry.index += 1;
        }
        pool.save(2).await;
        pool.start(stray);
        assert!(!pool.any_answers(&[stray]).await);
        pool.expect_everywhere(others, 2).await;
    });
}

/// Restores all five, as often as `restores`. Then one returns with its disk from before the last time.
async fn return_from_before_a_restore(pool: &Arc<Pool>, restores: usize) {
    let [old, others @ ..] = pool.settle::<5>().await;
    let (backup, mut disk) = (pool.backup(old).await, File::default());
    for _ in 0..restores {
        disk = pool.copy_disk(old);
        ALL.into_iter().for_each(|seat| pool.swap_disk(seat, backup.clone()));
        pool.start_all();
        pool.expect_everywhere(ALL, 1).await;
    }
    pool.save(2).await;
    pool.expect_everywhere(ALL, 2).await;
    pool.restart_on(old, disk);
    assert!(pool.any_answers(&others).await, "they have stopped");
    pool.expect_everywhere(ALL, 2).await;
}

/// Bug 682.
#[test]
fn one_disk_from_before_a_restore_of_all_five_stops_nobody() {
    for_each(SEEDS, async |pool| return_from_before_a_restore(pool, 1).await);
}

/// Bug 682.
#[test]
fn one_disk_from_between_two_restores_of_all_five_stops_nobody() {
    for_each(0..60, async |pool| return_from_before_a_restore(pool, 2).await);
}

/// Bug 682. The three holders have had elections that the two survivors missed.
#[test]
fn one_disk_from_before_verdicts_were_given_up_stops_nobody_else() {
    for_each(0..200, async |pool| {
        let [first, old, b, c, d] = pool.settle::<5>().await;
        let (backup, holders, others) =
            (pool.backup(first).await, [first, old, b], [first, b, c, d]);
        sleep(A_WHILE).await;
        [c, d].into_iter().for_each(|seat| pool.kill(seat));
        for _ in 0..2 {
            pool.cut_off(&[pool.leader().unwrap_or(first)]);
            sleep(A_WHILE).await;
            pool.cut_off(&[]);
            sleep(A_WHILE).await;
        }
        pool.save(2).await;
        pool.save(3).await;
        pool.save_and_stop(&holders, 4).await;
        let (disk, pin) = (pool.copy_disk(old), pool.drives[old].lock().pin);

        holders.into_iter().for_each(|seat| pool.swap_disk(seat, backup.clone()));
        ALL.into_iter().for_each(|seat| pool.drives[seat].lock().pin = None);
        pool.history.lock().clear();
        pool.start_all();
        pool.expect_everywhere(ALL, 1).await;
        pool.save(2).await;
        pool.save(3).await;

        pool.kill(old);
        pool.drives[old].lock().pin = pin;
        pool.restart_on(old, disk);
        sleep(A_WHILE).await;
        let phases = others.map(|seat| pool.running(seat).unwrap().0.status().phase);
        assert!(pool.any_answers(&others).await, "they have stopped: {phases:?}");
    });
}

#[test]
fn a_newer_disk_that_is_found_while_a_restore_waits_still_wins() {
    for_each(SEEDS, async |pool| {
        let [found, ..] = pool.settle::<5>().await;
        let backup = pool.backup(found).await;
        pool.save_and_stop(&ALL, 2).await;
        let disk = pool.copy_disk(found);
        ALL.into_iter().for_each(|seat| pool.swap_disk(seat, backup.clone()));
        pool.start_all();
        assert!(!pool.any_answers(&ALL).await);
        pool.restart_on(found, disk);
        pool.expect_everywhere(ALL, 2).await;
    });
}

/// The pool gives verdicts up, and `restores` so many verifiers, or else empties one. Then a disk that has
/// those verdicts comes back, with its pin or without, compacted or not. Gives the other four seats,
/// and how many verdicts they have.
async fn return_from_another_history(pool: &Arc<Pool>, restores: usize) -> ([Seat; 4], u32) {
    let draw = |below: usize| pool.rng().random_range(0..below);
    let [first, old, b, c, d] = pool.settle::<5>().await;
    let backup = pool.backup(first).await;
    sleep(A_WHILE).await;
    let earlier = [first, b].map(|it| (it, pool.copy_disk(it)));
    [c, d].into_iter().for_each(|seat| pool.kill(seat));
    for _ in 0..draw(3) {
        pool.cut_off(&[pool.leader().unwrap_or(first)]);
        sleep(A_WHILE).await;
        pool.cut_off(&[]);
        sleep(A_WHILE).await;
    }
    // A repeat makes an entry, and no verdict.
    let lost = [1, 3, 30][draw(3)];
    for number in (2..=lost).chain(std::iter::repeat_n(1, 30 * draw(2))) {
        pool.save(number).await;
    }
    pool.save_and_stop(&[first, old, b], lost).await;
    let (disk, pin) = (pool.copy_disk(old), pool.drives[old].lock().pin);

    ALL.into_iter().for_each(|seat| pool.drives[seat].lock().pin = Some(Pin::default()));
    earlier.into_iter().for_each(|(seat, disk)| pool.swap_disk(seat, disk));
    pool.swap_disk(old, File::default());
    for seat in [old, first, b, c, d].into_iter().take(restores) {
        pool.swap_disk(seat, backup.clone());
    }
    pool.history.lock().clear();
    pool.start_all();
    pool.expect_everywhere(ALL, 1).await;
    let count = [1, 2, 40][draw(3)];
    for count in 2..=count {
        assert!(pool.saves_anew(count).await);
    }

    pool.kill(old);
    pool.drives[old].lock().pin = [pin, Some(Pin::default())][draw(2)];
    pool.restart_on(old, disk);
    ([first, b, c, d], count)
}

/// Bug 682. Raft would follow the new leaders from the old snapshot, and then pin the old chain.
#[test]
fn a_disk_from_a_history_that_a_restore_gave_up_stops_and_misleads_nobody_else() {
    let run = |seed| {
        for_each(seed..seed + 1, async |pool| {
            let restores = [1, 3, 5][seed as usize % 3];
            let (others, count) = return_from_another_history(pool, restores).await;
            for round in 1..=3 {
                pool.any_answers(&ALL).await;
                assert!(pool.saves_anew(count + round).await, "seed {seed}");
                pool.expect_everywhere(others, (count + round) as usize).await;
                let leader = pool.leader().into_iter().collect();
                for seat in if round == 1 { leader } else { others.to_vec() } {
                    pool.restart_on(seat, pool.copy_disk(seat));
                }
            }
        });
    };
    crate::seeds().into_par_iter().for_each(run);
}

/// Bug 930. Its log is as good as any, but its machine stops at the first verdict that it has otherwise.
#[test]
fn a_disk_with_another_chain_does_not_win_every_election() {
    let run = |seed| {
        for_each(seed..seed + 1, async |pool| {
            let (others, count) = return_from_another_history(pool, 5).await;
            for round in 1..=10 {
                assert!(pool.saves_anew(count + round).await, "seed {seed}");
                let pause_ms = pool.rng().random_range(1000..2000);
                sleep(Duration::from_millis(pause_ms)).await;
                others.into_iter().for_each(|seat| pool.restart_on(seat, pool.copy_disk(seat)));
            }
        });
    };
    crate::seeds().into_par_iter().for_each(run);
}

/// Without a restore nothing says that the loss was accepted, so they may stop, as in bug 16.
#[test]
fn a_disk_from_a_history_that_was_lost_misleads_nobody() {
    for_each(0..60, async |pool| {
        let (_, count) = return_from_another_history(pool, 0).await;
        pool.any_answers(&ALL).await;
        pool.saves_anew(count + 1).await;
        pool.any_answers(&ALL).await;
    });
}
