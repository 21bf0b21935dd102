//! A volunteer that is honest until the demo's visitor tells it to cheat.
//!
//! The order is a [`Plot`] in the volunteer's folder, and then SIGUSR1. It removes the file once it
//! has begun.

use std::{
    fs,
    path::Path,
    sync::{Arc, OnceLock},
};

use anyhow::Result;
use hearthmesh_model::{Model, Tensor};
use hearthmesh_node::volunteer::{Arrival, Conduct};
use hearthmesh_protocol::RequestId;

use super::{
    cheating::Cheating,
    volunteer::{Brief, Cue, Plot},
};

/// The file that holds the order.
pub const ORDER: &str = "plot.json";

#[derive(Default)]
pub(super) struct Turncoat(OnceLock<Cheating>);

impl Turncoat {
    /// Takes the order in `data_dir`. It can take seconds to prepare the attack.
    pub fn turn(&self, brief: &Brief, model: &Model, cue: Arc<Cue>, data_dir: &Path) -> Result<()> {
        let order = data_dir.join(ORDER);
        let plot: Plot = serde_json::from_slice(&fs::read(&order)?)?;
        let cheating = Cheating::new(brief, &plot, model, cue)?.unmeasured();
        self.0.get_or_init(|| cheating);
        Ok(fs::remove_file(order)?)
    }
}

impl Conduct for Turncoat {
    fn output(&self, arrival: &Arrival, computed: Tensor) -> Option<Tensor> {
        // An attack that keeps a cache of its own has to see a session from its first row.
        match self.0.get().filter(|it| it.has_seen_the_start_of(&arrival.job)) {
            Some(cheating) => cheating.output(arrival, computed),
            None => Some(computed),
        }
    }

    fn closed(&self, request: RequestId) {
        self.0.get().inspect(|cheating| cheating.closed(request));
    }
}
