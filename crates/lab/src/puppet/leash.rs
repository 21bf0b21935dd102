//! What ties a node to the command that started it.
//!
//! Invariant: the tie is in the environment, not in the arguments, so that anyone can run a node's
//! command line again and get a node that is tied to nobody.

use std::{
    io::{BufRead, BufReader, Write},
    os::{fd::AsFd, unix::net::UnixStream},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use hearthmesh_protocol::PublicKey;
use hearthmesh_transport::{Direction, Wire};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

/// Holds a [`Collar`], as JSON.
pub const VARIABLE: &str = "HEARTHMESH_LEASH";

/// What a tied node is told at its start. Its standard input is then a socket to its owner, who
/// sends a line with a [`Cut`] whenever that changes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Collar {
    /// The process that it is to die with.
    pub owner: u32,
    /// None if it will never be cut off.
    pub cut: Option<Cut>,
}

/// Which of a node's traffic with other nodes is held back. Clients still reach it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// What it would receive.
    pub inbound: bool,
    /// What it sends.
    pub outbound: bool,
}

/// The node's end.
pub struct Leash {
    owner: Option<UnixStream>,
    cut: Option<Arc<Mutex<Cut>>>,
}

struct Line {
    delay: Duration,
    cut: Arc<Mutex<Cut>>,
}

impl Leash {
    /// Makes the kernel kill this process when its owner ends, if it has one.
    pub fn put_on() -> Result<Self> {
        let Ok(collar) = std::env::var(VARIABLE) else {
            return Ok(Self { owner: None, cut: None });
        };
        let collar: Collar = serde_json::from_str(&collar)?;
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(Pid::as_raw(getppid()) == collar.owner as i32, "this node's owner has ended");

        let owner = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
        let cut = collar.cut.map(|cut| Arc::new(Mutex::new(cut)));
        if let Some(cut) = cut.clone() {
            let lines = BufReader::new(owner.try_clone()?).lines().map_while(Result::ok);
            let orders = lines.filter_map(|line| serde_json::from_str(&line).ok());
            std::thread::Builder::new().spawn(move || orders.for_each(|it| *cut.lock() = it))?;
        }
        Ok(Self { owner: Some(owner), cut })
    }

    /// The node's line, unless there is nothing to it.
    pub fn wire(&self, delay: Duration) -> Option<Arc<dyn Wire>> {
        let line = Line { delay, cut: self.cut.clone().unwrap_or_default() };
        (self.cut.is_some() || !delay.is_zero()).then(|| Arc::new(line) as _)
    }

    /// Tells the owner that the pool has given this volunteer its answer.
    pub fn tell_joined(&self) {
        if let Some(mut owner) = self.owner.as_ref() {
            // An owner that has stopped listening has no need to know.
            owner.write_all(b"\n").ok();
        }
    }
}

impl Wire for Line {
    fn delay(&self) -> Duration {
        self.delay
    }

    fn passes(&self, _peer: &PublicKey, direction: Direction) -> bool {
        let cut = *self.cut.lock();
        match direction {
            Direction::Inbound => !cut.inbound,
            Direction::Outbound => !cut.outbound,
        }
    }
}
