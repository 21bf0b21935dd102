//! Random faults of replicas, which may overlap.
//!
//! The only restraint is promise 3's: no replica loses state while another that has lost some has
//! yet to catch up.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use hearthmesh_ledger::Seat;
use parking_lot::Mutex;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    cluster::{Cluster, Program},
    disk::File,
};

/// Does faults to the replicas of one cluster.
pub struct Nemesis<P: Program> {
    cluster: Arc<Cluster<P>>,
    /// How many kinds of fault it draws from.
    kinds: i32,
    losses: Mutex<Losses>,
}

#[derive(Default)]
struct Losses {
    latest: Option<Seat>,
    copies: Vec<(Seat, File)>,
}

impl<P: Program> Nemesis<P> {
    /// A disk that hangs does so for up to 15 s, so it is only among the faults if `hangs_disks`.
    pub fn new(cluster: Arc<Cluster<P>>, hangs_disks: bool) -> Arc<Self> {
        Arc::new(Self {
            cluster,
            kinds: if hangs_disks { 14 } else { 12 },
            losses: Mutex::default(),
        })
    }

    /// Keeps a copy of some replica's disk, for that replica to come back with later.
    pub fn copy_a_disk(&self) {
        let seat = self.cluster.rng().random_range(0..self.cluster.seats);
        self.losses.lock().copies.push((seat, self.cluster.copy_disk(seat)));
    }

    /// One, some or all seats, with the leader among them half of the time.
    fn victims(&self) -> Vec<Seat> {
        let (seats, leader, rng) =
            (self.cluster.seats, self.cluster.leader(), &mut *self.cluster.rng());
        let mut victims: Vec<_> = (0..seats).collect();
        victims.shuffle(rng);
        if rng.random() {
            victims.sort_by_key(|&seat| Some(seat) != leader);
        }
        victims.truncate(*[1, 1, 2, seats / 2 + 1, seats].choose(rng).expect("a size"));
        victims
    }

    /// Does one fault, and in time undoes it.
    pub async fn strike(self: Arc<Self>) {
        let (cluster, victims) = (&self.cluster, self.victims());
        let kind = cluster.rng().random_range(0..self.kinds);
        match kind {
            0 => self.crash(&victims).await,
            1 | 2 => self.cut_power(&victims).await,
            3 => {
                let processes: Vec<_> =
                    victims.iter().filter_map(|&s| cluster.running(s)).collect();
                self.hold(|on| processes.iter().for_each(|(_, process)| process.pause(on))).await;
            }
            4 => self.cut(cluster.links_around(&victims)).await,
            5 => {
                let (links, rng) = (cluster.links_around(&victims), &mut cluster.rng().clone());
                let (outward, inward) = links.split_at(links.len() / 2);
                let some = links.iter().copied().filter(|_| rng.random()).collect();
                let choices = [outward.to_vec(), inward.to_vec(), some];
                self.cut(choices.choose(rng).expect("a choice").clone()).await;
            }
            6 => self.hold(|on| cluster.weather.lock().mishaps = if on { 0.15 } else { 0.0 }).await,
            7 => {
                let (fills, lag_ms) = {
                    let mut rng = cluster.rng();
                    (rng.random(), rng.random_range(20..400))
                };
                self.hold(|on| {
                    for mut drive in victims.iter().map(|&seat| cluster.drives[seat].lock()) {
                        drive.is_full = on && fills;
                        drive.lag = Duration::from_millis(if on && !fills { lag_ms } else { 2 });
                    }
                })
                .await;
            }
            8 | 9 => self.lose_state(victims[0]).await,
            10 | 11 => self.ambush().await,
            _ => {
                let hang =
                    |on| victims.iter().for_each(|&seat| cluster.drives[seat].lock().hangs = on);
                hang(true);
                cluster.wait_up_to(15_000).await;
                hang(false);
            }
        }
    }

    async fn hold(&self, switch: impl Fn(bool)) {
        switch(true);
        self.cluster.wait_up_to(5000).await;
        switch(false);
    }

    async fn crash(&self, victims: &[Seat]) {
        victims.iter().for_each(|&seat| self.cluster.kill(seat));
        let come_back = async |&seat: &Seat| {
            self.cluster.wait_up_to(3000).await;
            self.cluster.start(seat);
        };
        join_all(victims.iter().map(come_back)).await;
    }

    /// The disks die a few operations from now, which is likely in the middle of a transaction.
    async fn cut_power(&self, victims: &[Seat]) {
        let cluster = &self.cluster;
        for &seat in victims {
            cluster.drives[seat].lock().operations_left = Some(cluster.rng().random_range(1..30));
        }
        cluster.wait_up_to(600).await;
        for &seat in victims {
            cluster.kill(seat);
            cluster.drives[seat].lock().lose_power(&mut *cluster.rng());
        }
        self.crash(victims).await;
    }

    async fn cut(&self, links: Vec<(Seat, Seat)>) {
        self.hold(|on| self.cluster.set_cut(&links, on)).await;
    }

    /// The replica comes back with an empty, old, half-copied or rotten disk.
    async fn lose_state(&self, seat: Seat) {
        let cluster = &self.cluster;
        {
            let mut losses = self.losses.lock();
            let is_allowed = losses.latest.is_none_or(|s| s == seat || cluster.has_caught_up(s));
            if is_allowed && cluster.seats > 1 {
                let (mut file, rng) = (cluster.copy_disk(seat), &mut *cluster.rng());
                let copies: Vec<_> = losses.copies.iter().filter(|copy| copy.0 == seat).collect();
                match (rng.random_range(0..5), copies.choose(rng)) {
                    (0 | 1, Some((_, old))) => file = old.clone(),
                    (2, Some((_, old))) => file = old.torn_copy(&file, rng),
                    (3, _) => file.rot(rng),
                    _ => file = File::default(),
                }
                cluster.swap_disk(seat, file);
                losses.latest = Some(seat);
            }
        }
        self.crash(&[seat]).await;
    }

    /// Lets verdicts gather on a bare majority, takes one's state, and cuts off the rest of them.
    async fn ambush(&self) {
        let cluster = &self.cluster;
        let mut seats: Vec<_> = (0..cluster.seats).collect();
        seats.shuffle(&mut *cluster.rng());
        let leader = cluster.leader();
        seats.sort_by_key(|&seat| Some(seat) != leader);
        let majority = &mut seats[..cluster.seats / 2 + 1];
        majority.shuffle(&mut *cluster.rng());
        self.losses.lock().copies.push((majority[0], cluster.copy_disk(majority[0])));
        self.cut(cluster.links_around(majority)).await;
        let rest = cluster.links_around(&majority[1..]);
        self.cluster.set_cut(&rest, true);
        self.lose_state(majority[0]).await;
        cluster.wait_up_to(6000).await;
        self.cluster.set_cut(&rest, false);
    }
}
