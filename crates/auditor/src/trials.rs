//! An auditor that hangs gets no jobs, so it has to find out by itself that only some of its threads are lost.

use std::{thread, time::Duration};

use hearthmesh_model::{ExactStage, Matrix};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::hangs::{Hangs, LOOK_EVERY};

/// It doubles with each trial that fails, since that may cost a thread.
const FIRST_WAIT: Duration = Duration::from_secs(10);
/// A thread that works for a moment shows nothing.
const STEPS: usize = 4;

/// For ever, tries whether a new thread can compute rows of this `stage` while the others hang.
pub(super) async fn keep_trying(hangs: &Hangs, stage: &ExactStage, width: usize) -> ! {
    let (mut wait, mut hung_for) = (FIRST_WAIT, Duration::ZERO);
    loop {
        sleep(LOOK_EVERY).await;
        (wait, hung_for) = if hangs.is_hung() {
            (wait, hung_for + LOOK_EVERY)
        } else {
            (FIRST_WAIT, Duration::ZERO)
        };
        if hung_for < wait {
            continue;
        }
        let stage = stage.clone();
        let trial = spawn_blocking(move || {
            for _ in 0..STEPS {
                thread::sleep(LOOK_EVERY);
                stage.reference(&Matrix::zeros(1, width));
            }
        });
        if timeout(wait, trial).await.is_ok() && hangs.is_hung() {
            tracing::error!("some of this auditor's threads are lost, and it goes on without them");
            hangs.give_up_jobs();
        }
        (wait, hung_for) = (2 * wait, Duration::ZERO);
    }
}
