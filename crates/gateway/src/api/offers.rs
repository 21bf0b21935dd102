//! What volunteers have offered this gateway, and what they say they have given.

use std::{collections::HashMap, time::Instant};

use hearthmesh_dispatch::placement::{Demand, Placer};
use hearthmesh_host::{
    Trusted,
    joining::{Given, fixed_bytes},
};
use hearthmesh_protocol::{PublicKey, Stage};
use parking_lot::Mutex;

/// What a gateway has heard from volunteers since it started. They soon say it all again.
pub struct Offers {
    pub demands: Vec<Demand>,
    pub placer: Mutex<Placer>,
    pub started: Instant,
    /// Only of keys that the ledger has bound.
    pub given: Mutex<HashMap<PublicKey, Given>>,
}

impl Offers {
    pub fn new(node: &Trusted) -> Self {
        let demand = |stage: Stage| {
            let part = node.model.language().map(|it| &it.manifest().stages[stage.position()]);
            let fixed_bytes = fixed_bytes(&node.pool, &node.model, stage) as u64;
            Demand { fixed_bytes, layers: part.map_or(1, |it| it.layers.len()) }
        };
        let demands = Vec::from_iter(Stage::all(node.pool.stages).map(demand));
        let placer = Mutex::new(Placer::new(demands.clone()));
        Self { demands, placer, started: Instant::now(), given: Mutex::default() }
    }

    /// What the volunteer with this `key` last said.
    pub fn given(&self, key: &PublicKey) -> Option<Given> {
        self.given.lock().get(key).copied()
    }
}
