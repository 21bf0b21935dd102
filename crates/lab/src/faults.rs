//! A scenario's faults: those that it lists, and those drawn from its seed.

use std::collections::BTreeSet;

use hearthmesh_protocol::Name;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::scenario::{Chaos, Fault, Harm, Node, OneWay, PoolPlan, Scenario, Target};

/// Left free of drawn faults at the end, so that the pool is seen to recover.
const CALM_END_S: f64 = 10.0;

/// Every fault, in order of time.
///
/// A drawn fault loses the state of one verifier at most. Only whoever carries it out can tell
/// whether the last such verifier has caught up; until it has, promise 3 allows only a kill.
pub fn schedule(scenario: &Scenario) -> Vec<Fault> {
    let mut faults = scenario.faults.clone();
    if let Some(chaos) = scenario.chaos {
        let (mut rng, mut at_s) = (scenario.rng("chaos", 0), 0.0);
        loop {
            at_s += chaos.mean_gap_s * rng.random_range(0.0..2.0);
            if at_s + chaos.max_for_s + CALM_END_S > scenario.duration_s {
                break;
            }
            faults.push(draw(scenario, chaos, at_s, &mut rng));
        }
    }
    faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    faults
}

/// Those whom `target` means while these volunteers are `present`; for the leader or its region, all who may be meant.
pub fn nodes(target: Target, pool: &PoolPlan, present: &[Name], rng: &mut impl Rng) -> Vec<Node> {
    let all = pool.trusted().chain(present.iter().copied().map(Node::Volunteer));
    let candidates = all.filter(|node| may_hit(target, pool, *node));
    let meant = match target {
        Target::One(node) => vec![node],
        Target::VerifierMajority => {
            (0..pool.verifiers).map(Node::Verifier).choose_multiple(rng, pool.majority())
        }
        Target::Volunteers(percent) => {
            let count = (present.len() as f64 * percent / 100.0).round().max(1.0) as usize;
            present.iter().copied().map(Node::Volunteer).choose_multiple(rng, count)
        }
        _ => candidates.collect(),
    };
    let (all, mut seen) =
        (meant.into_iter().flat_map(|it| whole_machine(pool, it)), BTreeSet::new());
    all.filter(|node| seen.insert(*node)).collect()
}

/// What befalls one stage of a machine befalls all.
pub(crate) fn whole_machine(pool: &PoolPlan, node: Node) -> Vec<Node> {
    let Node::Volunteer(name) = node else { return vec![node] };
    pool.stages_of(name).into_iter().map(Node::Volunteer).collect()
}

/// Leaves of such `nodes` those whom `target` means, now that the `leader` is known.
pub fn narrow(nodes: &mut Vec<Node>, target: Target, pool: &PoolPlan, leader: Node) {
    nodes.retain(|node| match target {
        Target::Leader => *node == leader,
        Target::LeadersRegion => pool.region_of(*node) == pool.region_of(leader),
        _ => true,
    });
}

/// Whether `node` can be among those whom `target` means.
pub fn may_hit(target: Target, pool: &PoolPlan, node: Node) -> bool {
    match target {
        Target::One(only) => pool.host_of(node) == pool.host_of(only),
        Target::LeadersRegion => true,
        Target::Region(region) => pool.region_of(node) == region,
        Target::Leader | Target::VerifierMajority | Target::AllVerifiers => {
            matches!(node, Node::Verifier(_))
        }
        Target::AllGateways => matches!(node, Node::Gateway(_)),
        Target::AllAuditors => matches!(node, Node::Auditor(_)),
        Target::Volunteers(_) => matches!(node, Node::Volunteer(_)),
    }
}

fn draw(scenario: &Scenario, chaos: Chaos, at_s: f64, rng: &mut impl Rng) -> Fault {
    let pool = &scenario.pool;
    let targets = [
        (Target::Leader, 5),
        (Target::One(Node::Verifier(rng.random_range(0..pool.verifiers))), 6),
        (Target::VerifierMajority, 1),
        (Target::AllVerifiers, 1),
        (Target::One(Node::Gateway(rng.random_range(0..pool.gateways))), 2),
        (Target::One(Node::Auditor(rng.random_range(0..pool.auditors))), 2),
        (Target::AllAuditors, 1),
        (Target::Volunteers(10.0), 2),
    ];
    let target = targets.choose_weighted(rng, |target| target.1).expect("weights above 0").0;
    let several = matches!(target, Target::VerifierMajority | Target::AllVerifiers);
    let mut harms = vec![Harm::Kill, Harm::Pause, Harm::CutOff, Harm::CutOff, Harm::FullDisk];
    if !several {
        harms.extend([Harm::Wipe, Harm::Rollback]);
    }
    let harm = *harms.choose(rng).expect("not empty");
    let one_way =
        *[None, None, Some(OneWay::In), Some(OneWay::Out)].choose(rng).expect("not empty");
    Fault {
        at_s,
        for_s: Some(chaos.max_for_s * rng.random::<f64>()),
        harm,
        target,
        age_s: rng.random_range(1.0..30.0),
        one_way: one_way.filter(|_| harm == Harm::CutOff),
    }
}
