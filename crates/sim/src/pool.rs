//! Starts and kills the nodes of a world.

use std::cell::RefCell;

use hearthmesh_host::operator::Role;
use rand::seq::IndexedRandom;

use crate::{
    auditor,
    gateway::{self, Gateway, Gateways},
    history::NodeId,
    verifier::Verifiers,
    world::{World, leak},
};

pub struct Pool {
    pub world: &'static World,
    pub verifiers: &'static Verifiers,
    pub gateways: &'static Gateways,
    /// The operator's, oldest first.
    pub backups: RefCell<Vec<Vec<u8>>>,
}

impl Pool {
    /// Starts every node of `world`.
    pub fn start_all(world: &'static World) -> &'static Self {
        let verifiers = Verifiers::follow(world, crate::courier::start);
        let gateways = leak(Gateways::default());
        let pool = leak(Self { world, verifiers, gateways, backups: RefCell::default() });
        world.plan.nodes().for_each(|id| pool.start(id));
        pool
    }

    /// Starts node `id`, unless it is running.
    pub fn start(&self, id: NodeId) {
        if self.world.plan.verifiers.contains(&id) {
            self.world.cluster.start(id);
        } else if self.world.node(id).is_none() {
            self.start_another(id);
        }
    }

    /// Starts a gateway or an auditor, even beside an earlier process of it.
    pub fn start_another(&self, id: NodeId) {
        self.world.cluster.program.reset_keyring(id);
        match self.world.plan.seat_of(id).0 {
            Role::Gateway => gateway::start(self.verifiers, self.gateways, id),
            _ => auditor::start(self.verifiers, id),
        }
    }

    pub fn kill(&self, id: NodeId) {
        self.world.note(format!("node {id} is killed"));
        if self.world.plan.verifiers.contains(&id) {
            self.world.cluster.kill(id);
        } else if let Some(node) = self.world.node(id) {
            node.process.kill();
        }
    }

    /// Any gateway that is running or paused, if there is one.
    pub fn any_gateway(&self) -> Option<&'static Gateway> {
        self.gateways.alive().choose(&mut *self.world.rng()).copied()
    }
}
