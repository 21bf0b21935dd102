//! What the ledger's leader decides about runs and time.
//!
//! Invariants:
//! - It gives a seat's lease to one run at a time, and to none while the ledger has no epoch.
//! - A run that holds no lease has its unsettled answers doubted, however late they arrive.
//! - The horizon moves by the steady clock alone. So no wrong date expires an answer, and an outage only delays that.

use std::collections::BTreeMap;

use hearthmesh_protocol::{Epoch, LedgerTime};

use crate::{RunId, Table, Tick};

/// An answer expires at most so much late while there is a leader.
const TICK_EVERY_MS: u64 = 5_000;

/// How a leader is set up.
#[derive(Clone, Copy, Debug)]
pub struct LeaderOptions {
    /// How long a lease lasts after it is granted.
    pub lease_ms: u64,
    /// After this silence a run's lease has run out, even one from a deposed leader.
    pub give_up_ms: u64,
    /// The date, at which a ledger's time begins.
    pub date_ms: u64,
    /// A random one, in case the ledger has none.
    pub fresh_epoch: Epoch,
}

/// One term of one leader.
#[derive(Debug)]
pub struct Leader {
    options: LeaderOptions,
    began_ms: u64,
    /// The ledger's time at that moment.
    first_horizon_ms: u64,
    /// By seat, the latest.
    leases: BTreeMap<u16, Lease>,
}

#[derive(Clone, Copy, Debug)]
struct Lease {
    run: RunId,
    granted_ms: u64,
    has_auditor: bool,
}

impl Leader {
    /// For a replica that has just become leader, and has applied all of the log to `table`.
    pub fn new(now_ms: u64, table: &Table, options: LeaderOptions) -> Self {
        let first_horizon_ms = match table.horizon_ms() {
            0 => options.date_ms,
            horizon_ms => horizon_ms,
        };
        Self { options, began_ms: now_ms, first_horizon_ms, leases: BTreeMap::new() }
    }

    /// What to tell gateways with each lease. None while there is no epoch, and then they get none.
    pub fn time(&self, now_ms: u64, table: &Table) -> Option<LedgerTime> {
        Some(LedgerTime { epoch: table.epoch()?, horizon_ms: self.horizon_ms(now_ms) })
    }

    fn horizon_ms(&self, now_ms: u64) -> u64 {
        self.first_horizon_ms + (now_ms - self.began_ms)
    }

    /// Gives `run` the lease of its `seat`, unless another run may still hold that.
    pub fn grant_lease(&mut self, now_ms: u64, seat: u16, run: RunId) -> bool {
        let is_anothers =
            |it: &Lease| it.run != run && now_ms < it.granted_ms + self.options.lease_ms;
        if self.leases.get(&seat).is_some_and(is_anothers) {
            return false;
        }
        self.leases.insert(seat, Lease { run, granted_ms: now_ms, has_auditor: true });
        true
    }

    /// The run that has just been given the lease of this `seat` says whether it `has_auditor`.
    pub fn note_auditors(&mut self, seat: u16, has_auditor: bool) {
        self.leases.entry(seat).and_modify(|it| it.has_auditor = has_auditor);
    }

    /// What it has to append now. It gives that again until `table` shows it.
    pub fn poll_tick(&self, now_ms: u64, table: &Table) -> Option<Tick> {
        let lost = table.unsettled_runs().filter(|(seat, run)| self.is_lost(now_ms, *seat, *run));
        let (lost_runs, horizon_ms) =
            (Vec::from_iter(lost.map(|it| it.1)), self.horizon_ms(now_ms));
        let is_behind = !table.is_empty() && horizon_ms >= table.horizon_ms() + TICK_EVERY_MS;
        let is_due = table.epoch().is_none() || !lost_runs.is_empty() || is_behind;
        let live =
            self.leases.values().filter(|it| now_ms < it.granted_ms + self.options.give_up_ms);
        let lacks_auditors = live.map(|it| it.has_auditor).min() != Some(true);
        is_due.then_some(Tick {
            epoch: self.options.fresh_epoch,
            horizon_ms,
            lost_runs,
            lacks_auditors,
        })
    }

    fn is_lost(&self, now_ms: u64, seat: u16, run: RunId) -> bool {
        match self.leases.get(&seat) {
            Some(lease) => lease.run != run || now_ms >= lease.granted_ms + self.options.give_up_ms,
            // It may have an earlier leader's lease.
            None => now_ms >= self.began_ms + self.options.give_up_ms,
        }
    }
}
