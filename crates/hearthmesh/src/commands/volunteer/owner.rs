//! Gives the machine back whenever its owner wants it: by `pause`, outside its hours, or by using it.
//!
//! Invariant: only a volunteer that serves has anything to finish. Any other starts afresh at once, which ends a
//! download and frees all memory. The next download goes on from where that one was.

use std::{
    fs::File,
    path::PathBuf,
    sync::{Arc, Mutex},
    thread::{self, sleep},
    time::{Duration, SystemTime},
};

use anyhow::Result;
use hearthmesh_system::start_afresh;
use hearthmesh_volunteer::Home;
use tokio::sync::watch;

use super::{
    Args,
    in_use::{Phase, Signs},
};
use crate::hours::Hours;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Its time of change is when the machine was last in use, which a fresh start must still know.
const USED_FILE: &str = "last-used";

/// Watches on a thread of its own, since a disk may hang.
pub struct Owner {
    phase: Arc<Mutex<Phase>>,
    wants_it: watch::Receiver<bool>,
}

struct Wishes {
    home: Home,
    hours: Hours,
    idleness: Option<Idleness>,
}

struct Idleness {
    signs: Signs,
    /// For how long the machine must have been left alone.
    quiet: Duration,
    file: PathBuf,
    /// Who last used it, and when.
    used: Option<(String, SystemTime)>,
}

impl Owner {
    /// Blocks until the volunteer may have the machine.
    pub fn await_leave(args: &Args) -> Result<Self> {
        let home = args.home.home();
        let idleness = args.when_idle.map(|seconds| {
            let file = home.0.join(USED_FILE);
            let used_at = file.metadata().and_then(|it| it.modified()).ok();
            let used = used_at.map(|it| ("the machine was in use just now".into(), it));
            Idleness { signs: Signs::new(), quiet: Duration::from_secs(seconds.into()), file, used }
        });
        let (mut wishes, mut said) = (Wishes { home, hours: args.hours, idleness }, String::new());
        while let Some(why) = wishes.reason_to_rest(Phase::Resting) {
            if why != said {
                say!("{why}");
            }
            said = why;
            sleep(LOOK_EVERY);
        }
        if let Err(error) = wishes.home.begin_work() {
            tracing::warn!("`hearthmesh pause` will not wait for this volunteer: {error}");
        }
        let (phase, (tell, wants_it)) =
            (Arc::new(Mutex::new(Phase::Preparing)), watch::channel(false));
        let owner = Self { phase: phase.clone(), wants_it };
        thread::Builder::new().name("owner".into()).spawn(move || {
            let now = || phase.lock().expect("a panic ends the process");
            let latest = || *now();
            while wishes.reason_to_rest(latest()).is_none() {
                sleep(LOOK_EVERY);
            }
            // Held, so that it does not begin to serve meanwhile.
            let phase = now();
            if *phase != Phase::Serving {
                tracing::warn!("cannot start afresh: {}", start_afresh());
            }
            tell.send_replace(true);
        })?;
        Ok(owner)
    }

    /// From now on it leaves in good order.
    pub fn begin_serving(&self) {
        *self.phase.lock().expect("a panic ends the process") = Phase::Serving;
    }

    /// Waits until the owner wants the machine back.
    pub async fn wants_it_back(&self) {
        _ = self.wants_it.clone().wait_for(|it| *it).await;
    }
}

impl Wishes {
    fn reason_to_rest(&mut self, phase: Phase) -> Option<String> {
        let user = self.idleness.as_mut().and_then(|it| it.recent_user(phase));
        if self.home.is_paused() {
            Some("Paused. `hearthmesh resume` has it serve again.".into())
        } else if !self.hours.are_on() {
            Some("Resting until its hours begin.".into())
        } else {
            user.map(|user| format!("Resting until the machine is idle: {user}."))
        }
    }
}

impl Idleness {
    fn recent_user(&mut self, phase: Phase) -> Option<String> {
        if let Some((user, ago)) = self.signs.user(phase, self.quiet) {
            let at = SystemTime::now() - ago;
            if phase != Phase::Resting {
                say!("Giving the machine back: {user}.");
                _ = File::create(&self.file).and_then(|file| file.set_modified(at));
            }
            self.used = self.used.take().filter(|it| it.1 > at).or(Some((user, at)));
        }
        let is_recent = |at: &SystemTime| at.elapsed().is_ok_and(|ago| ago < self.quiet);
        self.used = self.used.take().filter(|it| is_recent(&it.1));
        self.used.as_ref().map(|it| it.0.clone())
    }
}
