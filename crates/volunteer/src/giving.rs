//! Counts what a machine gives over its life, under all its names, and tells the gateways for its page.

use std::{
    fs,
    path::PathBuf,
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use hearthmesh_host::{
    disk,
    http::Channel,
    joining::{Given, Told},
};
use hearthmesh_model::STAGES_MAX;
use hearthmesh_protocol::{Pass, encode};
use tokio::{
    sync::mpsc,
    task::{JoinHandle, spawn_blocking},
    time::sleep,
};

use super::{Home, Relaxed, Volunteer};

/// The pauses between saves double up to the longest, which is the most that a crash loses.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Work is saved sooner, so that an owner who looks sees it.
const BUSY_PAUSE: Duration = Duration::from_secs(2);

/// The count of one run, on top of those before.
pub struct Giving {
    file: PathBuf,
    earlier: Given,
    joined: OnceLock<Instant>,
    left: OnceLock<Instant>,
}

impl Home {
    /// As it was last saved. Blocks.
    pub fn given(&self) -> Given {
        let stages = (0..STAGES_MAX).map(|offset| self.at_offset(offset).given_here());
        stages.fold(Given::default(), |all, it| Given {
            requests: all.requests.saturating_add(it.requests),
            tokens: all.tokens.saturating_add(it.tokens),
            // Several stages are served at the same time.
            served_ms: all.served_ms.max(it.served_ms),
        })
    }

    fn given_here(&self) -> Given {
        let saved = fs::read(self.given_file()).ok();
        saved.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default()
    }

    fn given_file(&self) -> PathBuf {
        self.0.join("given.json")
    }
}

impl Giving {
    /// Goes on from what `home` holds. Blocks.
    pub fn open(home: &Home) -> Self {
        Self {
            file: home.given_file(),
            earlier: home.given_here(),
            joined: OnceLock::new(),
            left: OnceLock::new(),
        }
    }

    /// Counts for a `volunteer` that has just joined, for ever.
    pub async fn keep<T>(&self, volunteer: &Volunteer) -> T {
        self.joined.get_or_init(Instant::now);
        let (mut pause, mut told, mut tokens) = (FIRST_PAUSE, Instant::now(), self.earlier.tokens);
        loop {
            sleep(BUSY_PAUSE.min(pause)).await;
            let given = self.given(volunteer);
            let is_due = told.elapsed() >= pause;
            if is_due {
                (pause, told) = (LONGEST_PAUSE.min(2 * pause), Instant::now());
                drop(tell_gateways(volunteer, given));
            }
            if std::mem::replace(&mut tokens, given.tokens) != given.tokens || is_due {
                _ = self.save(volunteer).await;
            }
        }
    }

    /// Tells the gateways the last count of a `volunteer` that has left. Returns once each has answered or failed.
    pub async fn tell_last(&self, volunteer: &Volunteer) {
        if self.joined.get().is_some() {
            self.left.get_or_init(Instant::now);
            tell_gateways(volunteer, self.given(volunteer)).recv().await;
        }
    }

    /// Writes the count on another thread, since a disk may hang.
    pub fn save(&self, volunteer: &Volunteer) -> JoinHandle<()> {
        let (file, given) = (self.file.clone(), self.given(volunteer));
        spawn_blocking(move || {
            let json = serde_json::to_vec(&given).expect("numbers always serialise");
            if let Err(error) = disk::replace(&file, &[&json]) {
                tracing::debug!("cannot save what this machine has given: {error}");
            }
        })
    }

    fn given(&self, Volunteer { node, .. }: &Volunteer) -> Given {
        let gateways = 0..node.config.pool.gateways.len() as u16;
        let requests: u64 =
            gateways.map(|it| node.membership.begun(it)).fold(0, u64::saturating_add);
        let until = self.left.get().copied().unwrap_or_else(Instant::now);
        let served = self.joined.get().map_or(Duration::ZERO, |joined| until - *joined);
        Given {
            requests: self.earlier.requests.saturating_add(requests),
            tokens: self.earlier.tokens.saturating_add(node.rows_served.load(Relaxed)),
            served_ms: self.earlier.served_ms.saturating_add(served.as_millis() as u64),
        }
    }
}

/// Each has a thread of its own, for which neither the others nor the program's end wait. The channel closes once all
/// are done. A gateway that misses it is told next time.
fn tell_gateways(Volunteer { node, .. }: &Volunteer, given: Given) -> mpsc::Receiver<()> {
    let told: Told = (Pass::new(node.config.invitation, &node.config.identity), given);
    let (telling, done) = mpsc::channel(1);
    for (_, gateway) in node.keyring.pool().gateways_in(node.cell()) {
        let totals = Channel::to(gateway).at("v1/join/given");
        let (body, telling) = (encode(&told), telling.clone());
        thread::spawn(move || {
            _ = totals.put(&body);
            drop(telling);
        });
    }
    done
}
