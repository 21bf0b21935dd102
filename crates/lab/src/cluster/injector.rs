//! Carries out a scenario's faults and churn on a [`Cluster`].
//!
//! Invariant: faults may overlap. A process is always in the condition that all those in force on
//! it add up to.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use futures::future::try_join_all;
use hearthmesh_protocol::Name;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    Cluster,
    process::{Condition, Process},
    synced::Disk,
};
use crate::{
    client::readers::Readers,
    clock::Clock,
    faults, machines,
    progress::announce,
    record::{AppliedFault, Record},
    scenario::{Fault, Harm, Node, OneWay, Target},
};

/// A fault that would be undone later than this after the traffic has ended is never undone.
const OVERTIME_S: f64 = 60.0;
/// How long a fault that aims at the leader waits for there to be one.
const ELECTION_S: f64 = 3.0;
/// Time for a process to stop, before its disk is copied.
const FREEZE: Duration = Duration::from_millis(5);
/// A squeezed process is frozen for so long, and then runs for so long.
const SQUEEZE: (Duration, Duration) = (Duration::from_millis(30), Duration::from_millis(15));

/// Puts faults in force when they are due, and lifts them.
pub struct Injector<'a> {
    cluster: &'a Cluster,
    readers: &'a Readers,
    clock: Clock,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The faults on each node, by their place in the schedule.
    in_force: BTreeMap<Node, BTreeMap<usize, Fault>>,
    /// The volunteers that have not left.
    present: BTreeSet<Name>,
    /// The verifier that last lost its state, and when it came back.
    last_wiped: Option<(Node, f64)>,
    faults: Vec<AppliedFault>,
    departures: BTreeMap<Name, f64>,
}

impl<'a> Injector<'a> {
    /// Does nothing until it is run.
    pub fn new(cluster: &'a Cluster, readers: &'a Readers, clock: Clock) -> Self {
        let founders = machines::founders(&cluster.site.scenario);
        let present = founders.iter().map(|machine| machine.name).collect();
        Self { cluster, readers, clock, state: Mutex::new(State { present, ..State::default() }) }
    }

    /// Returns once the traffic is over, and the last fault has been undone or left for good.
    pub async fn run(&self) -> Result<()> {
        let scenario = &self.cluster.site.scenario;
        let due = faults::schedule(scenario).into_iter().filter(|it| it.at_s < scenario.duration_s);
        let faults = try_join_all(due.enumerate().map(|(id, fault)| self.carry_out(id, fault)));
        tokio::try_join!(faults, self.churn())?;
        self.clock.reach(scenario.duration_s).await;
        Ok(())
    }

    /// Adds what was done to `record`.
    pub fn enter(&self, record: &mut Record) {
        let state = self.state.lock();
        record.faults = state.faults.clone();
        record.departures = state.departures.clone();
    }

    async fn churn(&self) -> Result<()> {
        for departure in machines::departures(&self.cluster.site.scenario) {
            self.clock.reach(departure.at_s).await;
            self.cluster.add_volunteer(departure.newcomer)?;
            let mut state = self.state.lock();
            state.present.insert(departure.newcomer.name);
            state.present.remove(&departure.leaver);
            state.departures.insert(departure.leaver, self.clock.now_s());
            self.cluster.dismiss(departure.leaver);
        }
        Ok(())
    }

    async fn carry_out(&self, id: usize, fault: Fault) -> Result<()> {
        let mut chosen = None;
        if fault.harm == Harm::Rollback {
            self.clock.reach(fault.at_s - fault.age_s).await;
            for node in chosen.insert(self.candidates(id, fault.target)).clone() {
                self.copy_disk(id, node, fault).await?;
            }
        }
        self.clock.reach(fault.at_s).await;
        let mut nodes = chosen.unwrap_or_else(|| self.candidates(id, fault.target));
        let hits_verifiers = nodes.iter().any(|node| matches!(node, Node::Verifier(_)));
        let leader = if hits_verifiers { self.leader(fault).await } else { None };
        let pool = &self.cluster.site.scenario.pool;
        faults::narrow(&mut nodes, fault.target, pool, leader.unwrap_or(Node::Verifier(0)));
        let hit_leader = hits_verifiers && leader.is_none_or(|leader| nodes.contains(&leader));
        if fault.harm == Harm::Squeeze {
            return self.squeeze(id, &nodes, fault).await;
        }
        let harm = self.within_promise(fault.harm, &nodes);
        let fault = Fault { at_s: self.clock.now_s(), harm, ..fault };
        let applied = AppliedFault {
            fault: Fault { for_s: None, ..fault },
            nodes: nodes.clone(),
            hit_leader,
        };
        let entry = {
            let faults = &mut self.state.lock().faults;
            faults.push(applied);
            faults.len() - 1
        };
        self.set(id, &nodes, Some(fault))?;
        self.tell(fault, &nodes, "");
        if harm.loses_state() {
            nodes.iter().try_for_each(|node| self.swap_disk(id, *node, harm))?;
        }
        fs::remove_dir_all(self.old_disks(id)).ok();

        let last_s = self.cluster.site.scenario.duration_s + OVERTIME_S;
        let Some(for_s) = fault.for_s.filter(|for_s| fault.at_s + for_s < last_s) else {
            return Ok(());
        };
        self.clock.reach(fault.at_s + for_s).await;
        let back_s = self.clock.now_s();
        if harm == Harm::PowerCut {
            nodes.iter().try_for_each(|node| self.cluster.with(*node, Process::lose_power))?;
        }
        self.set(id, &nodes, None)?;
        self.tell(fault, &nodes, " undone");
        let mut state = self.state.lock();
        state.faults[entry].fault.for_s = Some(back_s - fault.at_s);
        if harm.loses_state() && hits_verifiers {
            state.last_wiped = Some((nodes[0], back_s));
        }
        Ok(())
    }

    /// It is left out of the record, since the nodes still count as up.
    async fn squeeze(&self, id: usize, nodes: &[Node], fault: Fault) -> Result<()> {
        let duration_s = self.cluster.site.scenario.duration_s;
        let until_s = fault.for_s.map_or(duration_s, |it| duration_s.min(fault.at_s + it));
        self.tell(fault, nodes, "");
        while self.clock.now_s() < until_s {
            self.set(id, nodes, Some(fault))?;
            sleep(SQUEEZE.0).await;
            self.set(id, nodes, None)?;
            sleep(SQUEEZE.1).await;
        }
        self.tell(fault, nodes, " undone");
        Ok(())
    }

    /// Those whom `target` means; for the leader, all who may be it.
    fn candidates(&self, id: usize, target: Target) -> Vec<Node> {
        let scenario = &self.cluster.site.scenario;
        let present: Vec<_> = self.state.lock().present.iter().copied().collect();
        crate::faults::nodes(
            target,
            &scenario.pool,
            &present,
            &mut scenario.rng("victims", id as u64),
        )
    }

    async fn leader(&self, fault: Fault) -> Option<Node> {
        loop {
            let verifiers = (0..self.cluster.site.pool.verifiers.len()).map(Node::Verifier);
            let well: Vec<_> = verifiers.filter(|node| self.is_well(*node)).collect();
            let leader = self.cluster.client.leader_among(&well).await;
            let waits =
                fault.target == Target::Leader && self.clock.now_s() < fault.at_s + ELECTION_S;
            if leader.is_some() || !waits {
                return leader;
            }
            sleep(super::POLL).await;
        }
    }

    fn is_well(&self, node: Node) -> bool {
        self.state.lock().in_force.get(&node).is_none_or(BTreeMap::is_empty)
    }

    /// Among drawn faults, a second loss of state before the first is made good becomes a kill.
    fn within_promise(&self, harm: Harm, nodes: &[Node]) -> Harm {
        let [node @ Node::Verifier(_)] = nodes else { return harm };
        if !harm.loses_state() || self.cluster.site.scenario.chaos.is_none() {
            return harm;
        }
        let last_wiped = &mut self.state.lock().last_wiped;
        if last_wiped.is_some_and(|(other, back_s)| !self.readers.has_read_since(other, back_s)) {
            return Harm::Kill;
        }
        *last_wiped = Some((*node, f64::INFINITY));
        harm
    }

    /// Puts the fault `id` in force on `nodes`, or lifts it.
    fn set(&self, id: usize, nodes: &[Node], fault: Option<Fault>) -> io::Result<()> {
        let State { in_force, departures, .. } = &mut *self.state.lock();
        for node in nodes {
            let faults = in_force.entry(*node).or_default();
            match fault {
                Some(fault) => faults.insert(id, fault),
                None => faults.remove(&id),
            };
            let left = matches!(node, Node::Volunteer(name) if departures.contains_key(name));
            let mut condition = Condition { dead: left, ..Condition::default() };
            for fault in faults.values() {
                match fault.harm {
                    Harm::Kill | Harm::Wipe | Harm::Rollback => condition.dead = true,
                    Harm::Pause | Harm::Squeeze | Harm::PowerCut => condition.paused = true,
                    Harm::FullDisk => condition.disk_full = true,
                    Harm::CutOff => {
                        condition.cut.inbound |= fault.one_way != Some(OneWay::Out);
                        condition.cut.outbound |= fault.one_way != Some(OneWay::In);
                    }
                }
            }
            self.cluster.with(*node, |process| process.put_in(condition))?;
        }
        Ok(())
    }

    /// Keeps a node's disk as it is at one instant.
    async fn copy_disk(&self, id: usize, node: Node, fault: Fault) -> io::Result<()> {
        let from = self.cluster.with(node, |process| process.recipe.data_dir.clone());
        let to = self.old_disks(id).join(node.to_string());
        self.set(id, &[node], Some(Fault { harm: Harm::Pause, ..fault }))?;
        sleep(FREEZE).await;
        let copied = copy_tree(&from, &to);
        self.set(id, &[node], None).and(copied)
    }

    fn swap_disk(&self, id: usize, node: Node, harm: Harm) -> io::Result<()> {
        let recipe = self.cluster.with(node, |it| it.bury().map(|()| it.recipe.clone()))?;
        let data_dir = recipe.data_dir;
        fs::remove_dir_all(&data_dir)?;
        match harm {
            Harm::Rollback => fs::rename(self.old_disks(id).join(node.to_string()), &data_dir)?,
            _ => fs::create_dir(&data_dir)?,
        }
        if recipe.may_lose_power { Disk(data_dir).settle() } else { Ok(()) }
    }

    fn old_disks(&self, id: usize) -> PathBuf {
        self.cluster.site.dir.0.join(format!("old-disks/{id}"))
    }

    fn tell(&self, fault: Fault, nodes: &[Node], suffix: &str) {
        let whom = match nodes.len() {
            ..=5 => nodes.iter().map(Node::to_string).collect::<Vec<_>>().join(", "),
            count => format!("{count} nodes"),
        };
        let way =
            fault.one_way.map_or("", |way| if way == OneWay::In { " (in)" } else { " (out)" });
        announce(self.clock.now_s(), format!("{}{way}{suffix}: {whom}", fault.harm));
    }
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            copy_tree(&from, &to)
        } else {
            fs::copy(from, to).map(drop)
        }
    })
}
