//! A process that can be paused and killed.

use std::{future::pending, pin::pin};

use tokio::sync::watch;

/// One run of a node's program. The default is running.
#[derive(Debug, Default)]
pub struct Process(watch::Sender<State>);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum State {
    #[default]
    Running,
    Paused,
    Killed,
}

impl Process {
    /// Whether it has yet to be killed.
    pub fn is_alive(&self) -> bool {
        *self.0.borrow() != State::Killed
    }

    /// Returns when the process can do I/O: at once, after a pause, or never.
    pub async fn scheduled(&self) {
        let state = self.0.subscribe().wait_for(|state| *state != State::Paused).await.map(|s| *s);
        if state.ok() != Some(State::Running) {
            pending().await
        }
    }

    /// Does `work` as this process: none of it during a pause, and none after a kill, which gives None.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let (mut changes, mut work) = (self.0.subscribe(), pin!(work));
        loop {
            let state = *changes.borrow_and_update();
            if state == State::Killed {
                return None;
            }
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                outcome = &mut work, if state == State::Running => return Some(outcome),
            }
        }
    }

    /// Whether it is neither paused nor killed.
    pub fn is_running(&self) -> bool {
        *self.0.borrow() == State::Running
    }

    /// Ends it for good.
    pub fn kill(&self) {
        self.0.send_replace(State::Killed);
    }

    /// Freezes it, or lets it go on.
    pub fn pause(&self, paused: bool) {
        if self.is_alive() {
            self.0.send_replace(if paused { State::Paused } else { State::Running });
        }
    }
}
