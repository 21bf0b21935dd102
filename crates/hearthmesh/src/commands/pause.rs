//! `hearthmesh pause` and `resume`: an owner takes the machine back for a while.

use std::{thread::sleep, time::Duration};

use anyhow::Result;

use super::Outcome;
use crate::settings::HomeArgs;

pub fn pause(args: HomeArgs) -> Result<Outcome> {
    let home = args.home();
    home.set_paused(true)?;
    if home.is_at_work() {
        say!("Waiting until the work in hand is done and audited.");
    }
    while home.is_at_work() {
        sleep(Duration::from_millis(100));
    }
    say!(
        "Paused, even across restarts; it fetches nothing, and its memory and GPU are free. `hearthmesh resume` ends that."
    );
    Ok(Outcome::Fine)
}

pub fn resume(args: HomeArgs) -> Result<Outcome> {
    args.home().set_paused(false)?;
    say!("Resumed. If the volunteer is running, it now loads its stage and serves again.");
    Ok(Outcome::Fine)
}
