//! One random schedule: overlapping faults under load, then calm, then the check.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use hearthmesh_testbed::{Nemesis, Weather, within};
use rand::{Rng, seq::IndexedRandom};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    Variant,
    history::{self, Command, Event, Violation},
    pool::Pool,
};

const FAULTS: usize = 8;
const WRITERS: u8 = 2;
const READERS: usize = 2;

/// Promise 4's limit for everything to be normal again.
pub const RECOVERY: Duration = Duration::from_secs(5);

/// What a schedule that kept the promises went through.
#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub history: Vec<Event>,
    /// From the end of the last fault until a new verdict is saved and every replica shows it.
    pub recovery: Duration,
}

pub fn run(seed: u64, variant: Variant, narrates: bool) -> Result<Outcome, Violation> {
    let seats = [5, 5, 5, 5, 5, 5, 3, 7, 4, 1][seed as usize % 10];
    Pool::simulate(seed, seats, variant, async |pool| {
        *pool.narration.lock() = narrates.then(|| (Instant::now(), String::new()));
        // A pool that has never run has promised nothing; its faults have their own test.
        let all_in = async || (0..seats).all(|seat| pool.has_caught_up(seat));
        within(RECOVERY, all_in).await.ok_or(Violation::Stuck)?;
        let delay_ms = *[1, 2, 10, 80].choose(&mut pool.rng()).expect("a delay");
        let retransmits = pool.rng().random();
        *pool.weather.lock() = Weather { delay_ms, retransmits, ..Weather::default() };

        let mut clients = JoinSet::new();
        (0..WRITERS).for_each(|writer| drop(clients.spawn(keep_writing(pool.clone(), writer))));
        (0..READERS).for_each(|_| drop(clients.spawn(keep_reading(pool.clone()))));
        let nemesis = Nemesis::new(pool.cluster.clone(), variant.has_pins);
        let mut faults = JoinSet::new();
        for _ in 0..FAULTS {
            nemesis.copy_a_disk();
            pool.wait_up_to(2500).await;
            faults.spawn(nemesis.clone().strike());
        }
        faults.join_all().await;

        let last = Command { writer: WRITERS, number: 1 };
        let normal = async || {
            let reads = (0..seats).map(|seat| pool.read(seat));
            pool.write_anywhere(last).await && join_all(reads).await.iter().all(Option::is_some)
        };
        let recovery = within(RECOVERY, normal).await;
        let history = pool.history.lock().clone();
        history::check(&history)?;
        Ok(Outcome { history, recovery: recovery.ok_or(Violation::Stuck)? })
    })
}

async fn keep_writing(pool: Arc<Pool>, writer: u8) {
    for number in 1.. {
        while !pool.write_anywhere(Command { writer, number }).await {
            pool.wait_up_to(300).await;
        }
        pool.wait_up_to(900).await;
    }
}

async fn keep_reading(pool: Arc<Pool>) {
    let any_seat = || pool.rng().random_range(0..pool.seats);
    loop {
        if let Some(count @ 1..) = pool.read(any_seat()).await {
            let index = pool.rng().random_range(1..=4 * count);
            if index <= count {
                pool.fetch_evidence(any_seat(), index).await;
            }
        }
        pool.wait_up_to(700).await;
    }
}
