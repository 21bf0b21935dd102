//! The faults of one schedule. They overlap freely, and each undoes itself in time.
//!
//! The restraints are promise 3's, which the testbed's [`Nemesis`] keeps, and that no other fault starts a verifier
//! while the operator restores them all.

use std::{cell::RefCell, collections::BTreeMap, ops::Range, sync::Arc};

use futures::{FutureExt, future::join_all};
use hearthmesh_protocol::RecordId;
use hearthmesh_testbed::{File, Nemesis};
use hearthmesh_trust::outbox::Stored;
use itertools::Itertools;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use strum::{EnumIter, IntoEnumIterator};
use tokio::sync::RwLock;

use crate::{
    courier,
    history::{Event, NodeId},
    keys::Rotation,
    node::Disk,
    operator,
    plan::one_of,
    pool::Pool,
    replicas::Replicas,
    users,
    volunteers::Arrival,
    world::{World, leak, sleep_ms},
};

/// The longest that most faults last.
const LASTS_MS_MAX: u64 = 7_000;
/// The ledger tells one restore from another by their dates, to the second.
const RESTORE_MS_MIN: u64 = 1_100;

#[derive(Clone, Copy, Debug, PartialEq, EnumIter)]
enum Fault {
    /// A kill, a power cut, a pause, a partition, or a disk that is old, empty, rotten, slow or full.
    OfReplicas,
    /// Too many verifiers die to leave a majority.
    Outage,
    /// The leader is told to stop, and first has another elected.
    HandOver,
    /// Every verifier loses its disk, and goes back to a backup.
    Restore,
    Kill,
    Pause,
    Partition,
    EmptyDisk,
    OldDisk,
    HungDisk,
    /// A copy of a gateway's machine starts while that is still running.
    Clone,
    Rotation,
    /// From now on, a hit needs two auditors' signatures.
    SecondAuditor,
    Revocation,
    /// The same, while gateways that are cut off from each other and from the ledger restart.
    RevocationAmidRestarts,
    /// A late volunteer comes or goes.
    Volunteer,
}

pub struct Faults {
    pool: &'static Pool,
    world: &'static World,
    /// Each schedule has its own odds.
    weights: Vec<(Fault, f64)>,
    /// A restore has it alone, and replaces it: the disks that it has kept are of another history.
    nemesis: RwLock<Arc<Nemesis<Replicas>>>,
    old_disks: RefCell<Vec<(NodeId, BTreeMap<RecordId, Stored>)>>,
}

impl Faults {
    pub fn draw(pool: &'static Pool) -> &'static Self {
        let world = pool.world;
        let weigh = |fault| {
            let is_major =
                matches!(fault, Fault::OfReplicas | Fault::Outage | Fault::Restore | Fault::Kill);
            let share: f64 = world.rng().random();
            (fault, (share.powi(3) + 0.01) * if is_major { 3.0 } else { 1.0 })
        };
        let weights = Fault::iter().map(weigh).collect();
        let nemesis = RwLock::new(Nemesis::new(world.cluster.clone(), false));
        leak(Self { pool, world, weights, nemesis, old_disks: RefCell::default() })
    }

    /// Copies some disks, for their nodes to come back with later.
    pub fn copy_disks(&self) {
        self.nemesis.try_read().iter().for_each(|nemesis| nemesis.copy_a_disk());
        for id in self.others() {
            let records = self.world.disks[id].get().records.borrow().clone();
            self.old_disks.borrow_mut().push((id, records));
        }
    }

    /// Does one fault, and in time undoes it.
    pub async fn strike(&'static self) {
        let (pool, world) = (self.pool, self.world);
        let fault = self.weights.choose_weighted(&mut *world.rng(), |it| it.1).expect("odds").0;
        let gateway = world.rng().random_range(world.plan.gateways.clone());
        let victim =
            if world.chance(0.5) { gateway } else { world.rng().random_range(self.others()) };
        world.note(format!("fault: {fault:?}"));
        match fault {
            Fault::OfReplicas => {
                let nemesis = self.nemesis.read().await;
                nemesis.clone().strike().await;
            }
            Fault::Outage => self.lose_majority(gateway).await,
            Fault::HandOver => _ = self.stop_leader().await,
            Fault::Restore => self.restore().await,
            Fault::Kill => {
                _ = join_all(self.some_with(victim).into_iter().map(|id| self.crash(id))).await
            }
            Fault::Pause => self.pause(victim).await,
            Fault::Partition => self.partition(victim).await,
            Fault::EmptyDisk => {
                let victims = self.some_with(victim);
                victims.iter().for_each(|id| self.swap_disk(*id, BTreeMap::new()));
                join_all(victims.into_iter().map(|id| self.crash(id))).await;
            }
            Fault::OldDisk => {
                self.swap_disk(victim, self.old_disk(victim));
                self.crash(victim).await;
            }
            Fault::HungDisk => {
                let disk = world.disks[victim].get();
                world.note(format!("the disk of node {victim} hangs"));
                self.hold(|on| disk.hangs.update(|count| if on { count + 1 } else { count - 1 }))
                    .await;
            }
            Fault::Clone => self.clone_gateway(gateway).await,
            Fault::Rotation => self.rotate(victim).await,
            Fault::SecondAuditor => {
                world.keys.borrow_mut().amend(|pool| pool.two_auditors = pool.auditors.len() > 1);
                operator::publish(pool).await;
            }
            Fault::Revocation => operator::revoke(pool).await,
            Fault::RevocationAmidRestarts => self.revoke_amid_restarts(gateway).await,
            Fault::Volunteer => {
                let late = world.volunteers.iter().filter(|it| it.arrival == Arrival::Late);
                let volunteer = late.choose(&mut *world.rng()).expect("one is always late");
                volunteer.is_present.update(|was_present| !was_present);
            }
        }
        world.note(format!("over: {fault:?}"));
    }

    /// The gateways and the auditors.
    fn others(&self) -> Range<NodeId> {
        self.world.plan.gateways.start..self.world.plan.auditors.end
    }

    /// Mostly just `victim`, and sometimes any of the others too.
    fn some_with(&self, victim: NodeId) -> Vec<NodeId> {
        let share = one_of(&[0.0, 0.0, 0.6], &mut *self.world.rng());
        self.others().filter(|id| *id == victim || self.world.chance(share)).collect()
    }

    async fn hold(&self, switch: impl Fn(bool)) {
        switch(true);
        self.world.cluster.wait_up_to(LASTS_MS_MAX).await;
        switch(false);
    }

    async fn crash(&self, id: NodeId) {
        self.pool.kill(id);
        self.world.cluster.wait_up_to(LASTS_MS_MAX / 2).await;
        self.pool.start(id);
    }

    async fn pause(&self, id: NodeId) {
        let Some(node) = self.world.node(id) else { return };
        self.world.note(format!("node {id} is paused"));
        self.hold(|on| node.process.pause(on)).await;
    }

    /// Cuts `victim` and some others off from the rest, both ways or one.
    async fn partition(&self, victim: NodeId) {
        let world = self.world;
        let share = one_of(&[0.0, 0.3, 0.6], &mut *world.rng());
        let (side, rest): (Vec<_>, Vec<_>) = match world.chance(0.3) {
            true => world.plan.nodes().partition(|id| self.others().contains(id)),
            false => world.plan.nodes().partition(|id| *id == victim || world.chance(share)),
        };
        let ways = one_of(&[&[0, 1][..], &[0, 1], &[0], &[1]], &mut *world.rng());
        world.note(format!("{side:?} are cut off from {rest:?}, in the directions {ways:?}"));
        let pairs = side.into_iter().cartesian_product(rest);
        let links = pairs.flat_map(|(a, b)| ways.iter().map(move |way| [(a, b), (b, a)][*way]));
        let links = Vec::from_iter(links);
        self.hold(|on| world.cluster.set_cut(&links, on)).await;
    }

    async fn stop_leader(&self) -> Option<()> {
        let _no_restore = self.nemesis.read().await;
        let seat = self.world.cluster.leader()?;
        let (ledger, process) = self.world.cluster.running(seat)?;
        process.run(ledger.hand_over()).await;
        self.crash(seat).await;
        Some(())
    }

    /// The leader may be left alone, and `gateway` may restart at that very moment.
    async fn lose_majority(&'static self, gateway: NodeId) {
        let (pool, world, _no_restore) = (self.pool, self.world, self.nemesis.read().await);
        let spared =
            world.cluster.leader().filter(|_| world.cluster.seats > 1 && world.chance(0.5));
        let victims = Vec::from_iter(world.plan.verifiers.clone().filter(|id| Some(*id) != spared));
        victims.iter().for_each(|id| pool.kill(*id));
        if world.chance(0.3) {
            pool.kill(gateway);
            pool.start(gateway);
        }
        self.while_down(async || victims.iter().for_each(|id| pool.start(*id))).await;
    }

    /// Lets hits gather in an outage, and something else go wrong while they wait, before the verifiers `come_back`.
    async fn while_down(&'static self, come_back: impl AsyncFnOnce()) {
        let world = self.world;
        let down_ms = world.rng().random_range(0..LASTS_MS_MAX / 2);
        sleep_ms(down_ms).await;
        users::send_burst(self.pool);
        world.cluster.wait_up_to(LASTS_MS_MAX).await;
        let victim = world.rng().random_range(self.others());
        let choice = world.rng().random_range(0..6);
        let further = match choice {
            0 => self.rotate(victim).boxed_local(),
            1 => self.crash(victim).boxed_local(),
            2 => {
                self.swap_disk(victim, BTreeMap::new());
                self.crash(victim).boxed_local()
            }
            _ => async {}.boxed_local(),
        };
        futures::join!(further, come_back());
    }

    /// The runbook has the gateways stopped meanwhile. Some operators forget that.
    async fn restore(&'static self) {
        let (pool, world, mut nemesis) = (self.pool, self.world, self.nemesis.write().await);
        *nemesis = Nemesis::new(world.cluster.clone(), false);
        world.plan.verifiers.clone().for_each(|id| self.swap_disk(id, BTreeMap::new()));
        self.while_down(async || {
            let stop_share = one_of(&[0.0, 0.5, 1.0], &mut *world.rng());
            let stopped =
                Vec::from_iter(world.plan.gateways.clone().filter(|_| world.chance(stop_share)));
            stopped.iter().for_each(|id| pool.kill(*id));
            sleep_ms(RESTORE_MS_MIN).await;
            self.start_from_backup();
            let gateways = join_all(stopped.into_iter().map(|id| self.crash(id)));
            futures::join!(gateways, self.bring_twin(), operator::publish(pool));
            // Restored replicas wait for every seat, and none may lose its disk again before that.
            while !world.plan.verifiers.clone().all(|seat| world.cluster.has_caught_up(seat)) {
                sleep_ms(50).await;
            }
        })
        .await;
    }

    /// Now and then an invitation that the ledger may have lost is used with a second key, while its holder is away.
    async fn bring_twin(&self) {
        let world = self.world;
        if let [.., holder, twin] = &world.volunteers[..]
            && world.chance(0.4)
        {
            holder.is_present.set(false);
            twin.is_present.set(true);
            world.cluster.wait_up_to(LASTS_MS_MAX / 2).await;
            holder.is_present.set(world.chance(0.7));
        }
    }

    fn start_from_backup(&self) {
        let (world, backups) = (self.world, self.pool.backups.borrow());
        let number = world.rng().random_range(0..backups.len());
        let file = File::restored_from(&backups[number]);
        world.observer.handle_restore(number);
        for seat in world.plan.verifiers.clone() {
            world.cluster.swap_disk(seat, file.clone());
            world.cluster.drives[seat].lock().pin = Some(Default::default());
            world.cluster.start(seat);
        }
    }

    fn old_disk(&self, id: NodeId) -> BTreeMap<RecordId, Stored> {
        let all = self.old_disks.borrow();
        let own = all.iter().filter(|(owner, _)| *owner == id).choose(&mut *self.world.rng());
        own.map(|(_, records)| records.clone()).unwrap_or_default()
    }

    /// Kills node `id`, and leaves only these `records` in its outbox.
    fn swap_disk(&self, id: NodeId, records: BTreeMap<RecordId, Stored>) {
        self.pool.kill(id);
        self.world.log(Event::DiskLost(id));
        records.values().for_each(|stored| courier::log_saved(self.world, id, stored));
        self.world.disks[id].set(leak(Disk { records: records.into(), ..Disk::default() }));
    }

    /// The clone takes the address. The first goes on serving its users for a while, and then its machine is scrapped.
    async fn clone_gateway(&self, id: NodeId) {
        let Some(first) = self.world.node(id) else { return };
        let disk = Disk { records: first.disk.records.clone(), ..Disk::default() };
        self.world.disks[id].set(leak(disk));
        self.world.log(Event::Cloned);
        self.pool.start_another(id);
        self.world.cluster.wait_up_to(LASTS_MS_MAX).await;
        first.process.kill();
    }

    /// Gateways hear only from the operator. `gateway` loses its disk, and reaches the others just long enough to
    /// catch up from one.
    async fn revoke_amid_restarts(&self, gateway: NodeId) {
        let (world, gateways) = (self.world, &self.world.plan.gateways);
        let all = world.plan.nodes().cartesian_product(world.plan.nodes());
        let cut = Vec::from_iter(
            all.filter(|(from, to)| gateways.contains(from) || gateways.contains(to)),
        );
        let between = Vec::from_iter(gateways.clone().cartesian_product(gateways.clone()));
        world.cluster.set_cut(&cut, true);
        let restart = async {
            world.cluster.wait_up_to(1_500).await;
            self.swap_disk(gateway, BTreeMap::new());
            self.pool.start(gateway);
            world.cluster.set_cut(&between, false);
            sleep_ms(450).await;
            world.cluster.set_cut(&between, true);
        };
        futures::join!(restart, operator::revoke(self.pool));
        world.cluster.set_cut(&cut, false);
    }

    /// The process that has the old key may go on for a while.
    async fn rotate(&self, id: NodeId) {
        let world = self.world;
        let rotation = one_of(&[Rotation::Routine, Rotation::Stolen], &mut *world.rng());
        world.note(format!("the key of node {id} is replaced: {rotation:?}"));
        if rotation == Rotation::Stolen {
            world.log(Event::Stolen);
        }
        world.keys.borrow_mut().rotate(&world.plan, id, rotation, &mut *world.rng());
        let restart = async {
            world.cluster.wait_up_to(LASTS_MS_MAX / 4).await;
            self.crash(id).await;
        };
        futures::join!(restart, operator::publish(self.pool));
    }
}
