//! The operator's keys and pool file, and the key that each trusted node starts with.

use std::ops::Range;

use hearthmesh_model::WIDTH_MIN;
use hearthmesh_protocol::{Identity, Peer, Pool, SignedPool};
use rand::Rng;

use crate::{
    history::NodeId,
    plan::{Plan, STAGES},
};

pub struct Keys {
    root: Identity,
    pub issuer: Identity,
    /// Shared by the verifiers.
    pub evidence: Identity,
    pub nodes: Vec<Identity>,
    /// The latest edition.
    pub pool: SignedPool,
}

/// Why a key is replaced.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rotation {
    Routine,
    Stolen,
}

impl Keys {
    pub fn draw(plan: &Plan, rng: &mut impl Rng) -> Self {
        let mut identity = || Identity::from_seed(rng.random());
        let (root, issuer, evidence) = (identity(), identity(), identity());
        let nodes = Vec::from_iter(plan.nodes().map(|_| identity()));
        let pool = Pool {
            root: root.public_key(),
            issuer: issuer.public_key(),
            evidence: evidence.public_key(),
            stages: STAGES,
            width: WIDTH_MIN,
            max_rows: 1,
            verification: true,
            two_auditors: plan.two_auditors,
            gateways: peers(&nodes, plan.gateways.clone()),
            auditors: peers(&nodes, plan.auditors.clone()),
            verifiers: peers(&nodes, plan.verifiers.clone()),
            ..Pool::default()
        };
        Self { pool: pool.sign(&root).expect("a sound pool"), root, issuer, evidence, nodes }
    }

    /// Gives a gateway or an auditor a new key for its next start.
    pub fn rotate(&mut self, plan: &Plan, node: NodeId, rotation: Rotation, rng: &mut impl Rng) {
        let old = self.nodes[node].public_key();
        self.nodes[node] = Identity::from_seed(rng.random());
        let gateways = peers(&self.nodes, plan.gateways.clone());
        let auditors = peers(&self.nodes, plan.auditors.clone());
        self.amend(|pool| {
            (pool.gateways, pool.auditors) = (gateways, auditors);
            match plan.auditors.contains(&node) {
                true => pool.former_auditors.push(old),
                false => pool.former_keys.push(old),
            }
            pool.routine_keys.extend((rotation == Rotation::Routine).then_some(old));
        });
    }

    /// Signs the next edition.
    pub fn amend(&mut self, change: impl FnOnce(&mut Pool)) {
        let mut pool = Pool::clone(&self.pool);
        change(&mut pool);
        self.pool = pool.sign(&self.root).expect("a sound pool");
    }
}

fn peers(identities: &[Identity], nodes: Range<NodeId>) -> Vec<Peer> {
    let peer = |it: &Identity| Peer {
        key: it.public_key(),
        address: String::new(),
        url: String::new(),
        cell: Default::default(),
    };
    identities[nodes].iter().map(peer).collect()
}
