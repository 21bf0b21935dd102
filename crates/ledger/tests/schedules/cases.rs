//! The hard cases by name.

use std::{sync::Arc, time::Duration};

use hearthmesh_ledger::{
    Phase, Seat,
    wire::{Reply, Request, Stamped, Testimony},
};
use hearthmesh_testbed::{File, within};
use openraft::{Vote, raft::VoteRequest};
use rand::Rng;
use tokio::time::{Instant, sleep};

use crate::{
    Bug, SMALL, Variant,
    history::{self, Command},
    pool::Pool,
    schedule::RECOVERY,
};

pub const SEEDS: std::ops::Range<u64> = 0..20;

/// Long enough for any election that is going to happen.
pub const A_WHILE: Duration = Duration::from_secs(10);

pub fn command(number: u32) -> Command {
    Command { writer: 0, number }
}

impl Pool {
    pub async fn save(&self, number: u32) {
        within(RECOVERY, async || self.write_anywhere(command(number)).await).await.expect("saved");
    }

    pub async fn saves_within(&self, limit_ms: u64, number: u32) -> bool {
        let saved = async || match self.leader() {
            Some(leader) => self.write(leader, command(number)).await,
            None => false,
        };
        within(Duration::from_millis(limit_ms), saved).await.is_some()
    }

    /// Calls a replica as a peer would.
    pub async fn ask(&self, seat: Seat, message: Request) -> Reply {
        let (ledger, _) = self.running(seat).expect("it is running");
        let holds = ledger.status().head;
        let request = Stamped { known: Default::default(), holds, message }.encode();
        let reply = ledger.handle(&request).await;
        Stamped::decode(&reply).expect("a reply").message
    }

    pub async fn testimony(&self, seat: Seat) -> Testimony {
        match self.ask(seat, Request::Testify).await {
            Reply::Testimony(testimony) => testimony,
            _ => panic!("it is running"),
        }
    }

    /// Saves a first verdict on every replica. Returns the seats, the leader's first.
    pub async fn settle<const SEATS: usize>(&self) -> [Seat; SEATS] {
        self.save(1).await;
        self.expect_everywhere(0..SEATS, 1).await;
        let leader = self.leader().expect("a leader");
        std::array::from_fn(|offset| (leader + offset) % SEATS)
    }

    pub async fn expect_everywhere(&self, seats: impl IntoIterator<Item = Seat>, verdicts: usize) {
        for seat in seats {
            let shown = within(RECOVERY, async || self.read(seat).await == Some(verdicts)).await;
            assert!(shown.is_some() && self.fetch_evidence(seat, verdicts).await, "seat {seat}");
        }
        assert_eq!(history::check(&self.history.lock()), Ok(()));
    }

    /// Gives the pool time to do its worst, and then reads. Returns whether any of `seats` answered.
    pub async fn any_answers(&self, seats: &[Seat]) -> bool {
        sleep(A_WHILE).await;
        let reads = futures::future::join_all(seats.iter().map(|&seat| self.read(seat))).await;
        reads.iter().any(Option::is_some)
    }

    pub fn cut_off(&self, side: &[Seat]) {
        self.weather.lock().cuts = self.links_around(side);
    }

    pub fn restart_on(self: &Arc<Self>, seat: Seat, file: File) {
        self.swap_disk(seat, file);
        self.start(seat);
    }
}

/// Runs a script for each seed, and counts the runs whose history breaks a promise.
fn broken_runs(bug: Option<Bug>, script: impl AsyncFn(&Arc<Pool>)) -> usize {
    let is_broken = |&seed: &u64| {
        Pool::simulate(seed, 5, Variant { bug, ..SMALL }, async |pool| {
            script(&pool).await;
            history::check(&pool.history.lock()).is_err()
        })
    };
    SEEDS.filter(is_broken).count()
}

fn always(script: impl AsyncFn(&Arc<Pool>)) {
    assert_eq!(broken_runs(None, script), 0);
}

#[test]
fn a_verdict_on_a_bare_majority_survives_a_rollback_while_the_rest_are_cut_off() {
    let script = async |pool: &Arc<Pool>| {
        let [leader, holder, rolled_back, c, d] = pool.settle().await;
        let old_disk = pool.copy_disk(rolled_back);
        pool.cut_off(&[c, d]);
        pool.save(2).await;
        pool.cut_off(&[leader, holder]);
        pool.restart_on(rolled_back, old_disk);
        // These three are a majority, and none of them holds the verdict.
        if !pool.any_answers(&[rolled_back, c, d]).await {
            pool.cut_off(&[]);
            pool.expect_everywhere(0..5, 2).await;
        }
    };
    always(script);
    assert_eq!(broken_runs(Some(Bug::VoteWithEmptyDisk), script), SEEDS.count());
}

#[test]
fn an_acknowledgement_from_before_a_wipe_does_not_complete_a_majority() {
    let script = async |pool: &Arc<Pool>| {
        let [leader, wiped, late, c, d] = pool.settle().await;
        pool.weather.lock().retransmits = true;
        pool.cut_off(&[leader, wiped]);
        let faults = async {
            sleep(Duration::from_millis(50)).await;
            // The survey hears only the three that lack the entry; then one of them gets it.
            pool.cut_off(&[leader]);
            pool.restart_on(wiped, File::default());
            let phase = || pool.running(wiped).unwrap().0.status().phase;
            within(RECOVERY, async || phase() == Phase::CatchingUp).await.expect("a survey");
            pool.cut_off(&[leader, late]);
        };
        tokio::join!(pool.write(leader, command(2)), faults);
        pool.read(leader).await;
        assert!(pool.any_answers(&[wiped, c, d]).await);
    };
    always(script);
    assert!(broken_runs(Some(Bug::ForgottenPromise), script) > 0);
}

#[test]
fn four_of_five_recover_from_a_full_restart_with_one_of_them_wiped() {
    always(async |pool| {
        let [leader, wiped, b, c, d] = pool.settle().await;
        pool.cut_off(&[c, d]);
        pool.save(2).await;
        (0..5).for_each(|seat| pool.kill(seat));
        pool.cut_off(&[]);
        pool.restart_on(wiped, File::default());
        [c, d].into_iter().for_each(|seat| pool.start(seat));
        assert!(!pool.any_answers(&[wiped, c, d]).await);
        pool.start(b);
        pool.expect_everywhere([wiped, b, c, d], 2).await;
        pool.start(leader);
        pool.expect_everywhere([leader], 2).await;
    });
}

#[test]
fn a_wiped_majority_stops_and_founds_no_second_history() {
    always(async |pool| {
        let [leader, a, b, c, d] = pool.settle().await;
        pool.cut_off(&[c, d]);
        pool.save(2).await;
        [leader, a, b].into_iter().for_each(|seat| pool.restart_on(seat, File::default()));
        assert!(!pool.any_answers(&[leader, a, b, c, d]).await);
        pool.cut_off(&[]);
        assert!(!pool.any_answers(&[leader, a, b, c, d]).await);
    });
}

#[test]
fn two_rollbacks_at_once_lose_nothing_while_a_holder_can_be_heard() {
    always(async |pool| {
        let [leader, a, b, c, d] = pool.settle().await;
        let old_disks = [leader, a].map(|seat| (seat, pool.copy_disk(seat)));
        pool.cut_off(&[c, d]);
        pool.save(2).await;
        old_disks.into_iter().for_each(|(seat, disk)| pool.restart_on(seat, disk));
        pool.cut_off(&[]);
        pool.expect_everywhere([leader, a, b, c, d], 2).await;
    });
}

#[test]
fn a_power_cut_at_any_moment_of_the_first_start_delays_it_and_no_more() {
    for moment_ms in (0..1200).step_by(15) {
        Pool::simulate(moment_ms, 5, SMALL, async |pool| {
            sleep(Duration::from_millis(moment_ms)).await;
            for seat in 0..5 {
                pool.kill(seat);
                pool.drives[seat].lock().lose_power(&mut *pool.rng());
                pool.start(seat);
            }
            pool.settle::<5>().await;
        });
    }
}

#[test]
fn verdicts_resume_within_three_seconds_of_losing_the_leader() {
    for loss in ["killed", "cut off", "deaf", "mute"] {
        always(async |pool| {
            let [leader, ref others @ ..] = pool.settle::<5>().await;
            let links = pool.links_around(&[leader]);
            match loss {
                "killed" => pool.kill(leader),
                "cut off" => pool.cut_off(&[leader]),
                "mute" => pool.weather.lock().cuts = links[..4].to_vec(),
                _ => pool.weather.lock().cuts = links[4..].to_vec(),
            }
            let saved = async || match pool.leader().filter(|seat| others.contains(seat)) {
                Some(successor) => pool.write(successor, command(2)).await,
                None => false,
            };
            assert!(within(Duration::from_secs(3), saved).await.is_some(), "{loss}");
        });
    }
}

#[test]
fn a_read_does_not_wait_for_a_leader_that_has_been_replaced() {
    always(async |pool| {
        let [leader, reader, ..] = pool.settle::<5>().await;
        pool.cut_off(&[leader]);
        let elected = async {
            within(RECOVERY, async || pool.leader().is_some_and(|seat| seat != leader)).await;
            Instant::now()
        };
        let read = async {
            within(RECOVERY, async || pool.read(reader).await.is_some()).await.expect("a read");
            Instant::now()
        };
        let (elected, read) = tokio::join!(elected, read);
        assert!(read < elected + Duration::from_millis(150), "{:?}", read - elected);
    });
}

#[test]
fn a_read_does_not_wait_for_a_follower_that_was_being_spared() {
    always(async |pool| {
        let [_, reader, ..] = pool.settle::<5>().await;
        // Delays are drawn anew for each message, so which followers are quickest keeps changing.
        pool.weather.lock().delay_ms = 4;
        for _ in 0..200 {
            let began = Instant::now();
            assert!(pool.read(reader).await.is_some());
            assert!(began.elapsed() < Duration::from_millis(50), "{:?}", began.elapsed());
        }
    });
}

#[test]
fn a_leader_that_has_to_resign_is_back_before_any_election_timeout() {
    always(async |pool| {
        let [leader, wiped, ..] = pool.settle::<5>().await;
        let term = || pool.running(leader).unwrap().0.status().term;
        let first_term = term();
        pool.cut_off(&[leader, wiped]);
        let faults = async {
            sleep(Duration::from_millis(50)).await;
            pool.restart_on(wiped, File::default());
            pool.cut_off(&[]);
            within(RECOVERY, async || term() > first_term).await.expect("a resignation");
            within(Duration::from_millis(400), async || pool.write(leader, command(3)).await).await
        };
        pool.weather.lock().retransmits = true;
        assert!(tokio::join!(pool.write(leader, command(2)), faults).1.is_some());
    });
}

#[test]
fn a_leader_that_has_fallen_silent_is_back_as_soon_as_its_majority_is() {
    always(async |pool| {
        let [leader, a, b, c, _] = pool.settle::<5>().await;
        [a, b, c].into_iter().for_each(|seat| pool.kill(seat));
        let outage_ms = pool.rng().random_range(1_000..5_000);
        sleep(Duration::from_millis(outage_ms)).await;
        [a, b, c].into_iter().for_each(|seat| pool.start(seat));
        assert!(pool.saves_within(1_000, 2).await, "seat {leader} after {outage_ms} ms");
    });
}

#[test]
fn a_leader_that_a_hopeless_challenger_unseats_is_back_before_any_election_timeout() {
    always(async |pool| {
        let [leader, voter, challenger, ..] = pool.settle::<5>().await;
        pool.cut_off(&[voter]);
        sleep(Duration::from_secs(1)).await;
        let Testimony { vote, last, .. } = pool.testimony(voter).await;
        let challenge = Vote::new(vote.term + 1, challenger as u64);
        pool.ask(voter, Request::Vote(VoteRequest::new(challenge, last))).await;
        pool.cut_off(&[]);
        let is_unseated = async || pool.running(leader).unwrap().0.status().term > vote.term;
        within(RECOVERY, is_unseated).await.expect("it hears of the challenge");
        assert!(pool.saves_within(500, 2).await);
    });
}

#[test]
fn after_a_full_restart_nobody_waits_out_the_lease_of_a_leader_from_before() {
    always(async |pool| {
        pool.settle::<5>().await;
        (0..5).for_each(|seat| pool.kill(seat));
        (0..5).for_each(|seat| pool.start(seat));
        assert!(pool.saves_within(1_100, 2).await);
    });
}

#[test]
fn a_candidate_that_hears_of_its_own_forgotten_campaign_campaigns_again() {
    always(async |pool| {
        let [leader, witness, ..] = pool.settle::<5>().await;
        // Only the leader holds this entry, so after the restart nobody else can be elected.
        pool.cut_off(&[leader]);
        let write =
            tokio::time::timeout(Duration::from_millis(100), pool.write(leader, command(2)));
        assert!(write.await.is_err());
        (0..5).for_each(|seat| pool.kill(seat));
        pool.cut_off(&[]);
        (0..5).for_each(|seat| pool.start(seat));
        sleep(Duration::from_millis(200)).await;
        let Testimony { vote, last, .. } = pool.testimony(leader).await;
        // The witness shows that vote only after the pre-vote, and before the others have voted.
        pool.drives.iter().for_each(|drive| drive.lock().lag = Duration::from_millis(50));
        pool.drives[witness].lock().lag = Duration::ZERO;
        pool.weather.lock().delay_ms = 60;
        let stands = async || pool.running(leader).unwrap().0.status().term > vote.term;
        within(RECOVERY, stands).await.expect("a campaign");
        let forgotten = Vote::new(vote.term + 2, leader as u64);
        pool.ask(witness, Request::Vote(VoteRequest::new(forgotten, last))).await;
        assert!(pool.saves_within(3_000, 2).await);
    });
}

#[test]
fn followers_that_are_deaf_or_restart_do_not_unseat_the_leader() {
    always(async |pool| {
        let [leader, deaf, restarted, ..] = pool.settle::<5>().await;
        let term = || pool.running(leader).unwrap().0.leading(Duration::from_millis(700));
        let first_term = term();
        pool.weather.lock().cuts = pool.links_around(&[deaf])[4..].to_vec();
        for number in 2..40 {
            match number {
                10 | 30 => pool.restart_on(restarted, File::default()),
                20 => pool.cut_off(&[]),
                _ => {}
            }
            assert!(pool.write(leader, command(number)).await);
            sleep(Duration::from_millis(300)).await;
            assert_eq!(term(), first_term);
        }
    });
}

#[test]
fn full_disks_say_so_lose_nothing_and_recover() {
    always(async |pool| {
        let [leader, a, b, ..] = pool.settle::<5>().await;
        let fill = |full| [leader, a, b].map(|seat| pool.drives[seat].lock().is_full = full);
        fill(true);
        assert!(!pool.write_anywhere(command(2)).await);
        sleep(A_WHILE).await;
        let phase = pool.running(leader).unwrap().0.status().phase;
        assert!(matches!(&phase, Phase::Failed(why) if why.contains("disk is full")), "{phase:?}");
        fill(false);
        pool.save(2).await;
        pool.expect_everywhere(0..5, 2).await;
    });
}

#[test]
fn the_log_and_the_disk_level_off() {
    Pool::simulate(0, 5, SMALL, async |pool| {
        let [leader, follower, ..] = pool.settle::<5>().await;
        let mut sizes = Vec::new();
        for _ in 0..2 {
            for _ in 0..2000 {
                // A repeat takes a place in the log and makes no verdict.
                assert!(pool.write(leader, command(1)).await);
            }
            assert!(pool.running(follower).unwrap().0.status().log_entries < 40);
            sizes.push(pool.copy_disk(follower).bytes);
        }
        assert!(sizes[1] <= sizes[0], "{sizes:?}");
    });
}

#[test]
fn a_leader_that_hands_over_is_replaced_at_once_though_a_follower_is_cut_off() {
    always(async |pool| {
        let [leader, silent, b, c, d] = pool.settle().await;
        pool.cut_off(&[silent]);
        let (began, (ledger, _)) = (Instant::now(), pool.running(leader).expect("it is running"));
        assert!([b, c, d].map(Some).contains(&ledger.hand_over().await));
        pool.cut_off(&[leader, silent]);
        assert!(pool.saves_within(300, 2).await && began.elapsed() < Duration::from_millis(500));
        pool.expect_everywhere([b, c, d], 2).await;
    });
}
