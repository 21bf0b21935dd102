//! What a scenario says of one volunteer. Only that volunteer's process and the scorer see it.

use std::{net::SocketAddr, path::PathBuf, sync::OnceLock};

use hearthmesh_emulator::Arithmetic;
use hearthmesh_protocol::PublicKey;
use serde::{Deserialize, Serialize};

use crate::{
    clock::{Clock, unix_s},
    machines::Machine,
    scenario::{CheaterPlan, Quirk, QuirkChange},
};

/// An honest volunteer that gets SIGUSR1 takes a [`Cheat`] from this file in its folder, and removes
/// the file once it has begun.
pub const ORDER: &str = "cheat.json";

/// All that the scenario says of one volunteer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Script {
    /// Its arithmetic and its line.
    pub machine: Machine,
    /// As in the scenario's pool.
    #[serde(default)]
    pub wire_width: usize,
    /// Likewise; zero for a cheater.
    #[serde(default)]
    pub flip_rate: f64,
    /// Where it counts what it sends.
    pub sent_file: Option<PathBuf>,
    /// Its secret key.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    /// Its leave to join.
    pub invitation: String,
    /// Where it takes links.
    pub listen: SocketAddr,
    /// Once this exists, it holds the scenario's clock.
    pub start_file: PathBuf,
    /// That clock, once it has been read.
    #[serde(skip)]
    pub clock: OnceLock<Clock>,
    /// What will happen to it.
    pub quirks: Vec<Quirk>,
    /// How it cheats.
    pub cheat: Option<Cheat>,
    /// The red team's folder.
    pub tap_dir: PathBuf,
    /// Whether it writes down there what it sees.
    pub tapped: bool,
    /// That of its machine's second stage, which the same process serves.
    #[serde(default)]
    pub next_stage: Option<Box<Script>>,
}

/// A cheater's part of a [`Script`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cheat {
    /// Its table.
    pub plan: CheaterPlan,
    /// What it shares with its partner.
    pub secret: u64,
    /// That partner's key.
    pub partner: Option<PublicKey>,
    /// For framing: how each founder of the next stage computes.
    pub victims: Vec<(PublicKey, Arithmetic)>,
    /// Where it logs its hops, if a scorer is to read them.
    pub log: Option<PathBuf>,
}

impl Script {
    /// The scenario's time. Negative while the pool is still starting.
    pub fn now_s(&self) -> f64 {
        self.clock().map_or(f64::NEG_INFINITY, Clock::now_s)
    }

    /// The date, had it not jumped since the scenario began.
    pub fn unix_s(&self) -> f64 {
        self.clock().map_or_else(unix_s, |clock| clock.zero_unix_s + clock.now_s())
    }

    /// Its quirks of one kind that have begun.
    pub fn begun(&self, change: QuirkChange) -> impl Iterator<Item = &Quirk> {
        self.quirks.iter().filter(move |quirk| quirk.change == change && self.now_s() >= quirk.at_s)
    }

    fn clock(&self) -> Option<&Clock> {
        let read = || Clock::read(&self.start_file).map(|clock| self.clock.get_or_init(|| clock));
        self.clock.get().or_else(read)
    }
}
