//! The clients' side of a drill, which needs nothing of a pool but its addresses.

use std::{collections::BTreeSet, process::Output, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{StreamExt, future::join_all, stream};
use hearthmesh_host::operator::PoolDir;
use tokio::{process::Command, time::sleep};

use super::counters::Counters;
use crate::{
    checks,
    client::{Client, checker::Checker, readers::Readers},
    clock::Clock,
    cluster::{Site, shipped_program},
    progress::Progress,
    record::{ReceiptStatus, Record},
    scenario::{Harm, Node, Scenario},
};

const SCRAPE_PAUSE: Duration = Duration::from_secs(1);
const DRAIN_PAUSE: Duration = Duration::from_millis(100);
/// Audits that are still not done this long after the last request are reported as left over.
const DRAIN_S: f64 = 120.0;
/// A little more than gateways may take to act on a verdict.
const SPREAD_S: f64 = 2.2;
/// Long enough for a last read from every node.
const LAST_READS: Duration = Duration::from_millis(400);
/// Receipts that are looked up, of answers that no cheater served: enough to measure one in 1,000.
const HONEST_RECEIPTS: usize = 20_000;
const LOOK_UPS_AT_ONCE: usize = 32;

/// The readers of one drill.
pub struct Session {
    /// Of the verdicts.
    pub readers: Arc<Readers>,
    /// Of the gateways.
    pub counters: Counters,
    client: Client,
    clock: Clock,
    /// How many machines share the traffic, and so the look-ups.
    parts: usize,
}

impl Session {
    /// Does nothing until it records.
    pub fn new(client: Client, clock: Clock) -> Self {
        let readers = Readers::new(client.clone(), clock);
        Self { readers, counters: Counters::default(), client, clock, parts: 1 }
    }

    /// The same on one of so many machines.
    pub fn among(self, parts: usize) -> Self {
        Self { parts, ..self }
    }

    /// Watches the pool while `traffic` lasts and until its audits have drained, and calls `drained`. `traffic` has put
    /// in what it did to the pool.
    pub async fn watch(
        &self,
        site: &Site,
        read_pause: Duration,
        traffic: impl Future<Output = Result<(Checker, Record)>>,
        drained: impl FnOnce(),
    ) -> Result<Record> {
        let readers = self.readers.clone();
        let reading = tokio::spawn(async move { readers.run(read_pause).await });
        let scraping = async {
            loop {
                self.counters.scrape(&self.client, self.clock.now_s()).await;
                sleep(SCRAPE_PAUSE).await;
            }
        };
        let run = async {
            let (checker, mut record) = traffic.await?;
            record.reads = self.readers.reads();
            record.audits_left = self.drain(checks::recovered_s(&site.scenario, &record)).await;
            drained();
            sleep(LAST_READS).await;
            // Gateways get the time that they are allowed to learn of every verdict.
            self.clock.reach(self.readers.verdicts().1 + SPREAD_S).await;
            anyhow::Ok((checker, record))
        };
        let (checker, mut record) = tokio::select! {
            ended = run => ended?,
            never = scraping => never,
        };
        reading.abort();
        (record.reads, record.end_s) = (self.readers.reads(), self.clock.now_s());
        record.quarantines = self.counters.quarantines.lock().clone();
        (record.zero_unix_s, record.width) = (self.clock.zero_unix_s, site.pool.width);
        record.exchanges = tokio::task::spawn_blocking(|| checker.finish()).await?;
        Ok(record)
    }

    /// Adds the receipts and the evidence.
    pub async fn complete(&self, site: &Site, record: &mut Record) -> Result<()> {
        let live = |node: &Node| self.readers.has_read_since(*node, record.end_s - SPREAD_S);
        let live: Vec<_> = self.client.ledger_nodes().filter(live).collect();
        self.look_up_receipts(record, &site.scenario, &live).await;
        self.look_up_broken_streams(record, &live).await;
        // A verdict that came meanwhile may have tainted some of those.
        join_all(live.iter().map(|node| self.readers.read(*node))).await;
        record.reads = self.readers.reads();
        for verdict in self.readers.verdicts().0.iter().filter(|verdict| verdict.blames()) {
            if let Some(node) = live.get(verdict.index as usize % live.len().max(1)) {
                let fault = self.evidence_fault(*node, verdict.index, &site.dir).await?;
                record.evidence.insert(verdict.index, fault.is_none());
                record.evidence_faults.extend(fault.map(|why| (verdict.index, why)));
            }
        }
        Ok(())
    }

    /// Waits for the last audits, if the pool is due to have recovered at `recovered_s`. Gives how
    /// many were left when it gave up.
    async fn drain(&self, recovered_s: Option<f64>) -> u64 {
        let _progress = Progress::new("Waiting for the last audits", 1);
        self.clock.reach(recovered_s.unwrap_or_default()).await;
        let until_s = self.clock.now_s() + recovered_s.map_or(0.0, |_| DRAIN_S);
        loop {
            let pending = self.counters.scrape(&self.client, self.clock.now_s()).await;
            // One that is alive and does not say may have any number left.
            let live =
                |node: &Node| self.readers.has_read_since(*node, self.clock.now_s() - SPREAD_S);
            let mute = self.client.gateways().filter(live).filter(|it| !pending.contains_key(it));
            let left = pending.values().sum::<f64>() as u64 + mute.count() as u64;
            if left == 0 || self.clock.now_s() > until_s {
                return left;
            }
            sleep(DRAIN_PAUSE).await;
        }
    }

    /// Of every answer that a suspect served, that was cancelled or that came as a pause began, and of some others; each
    /// from the gateway that gave it.
    async fn look_up_receipts(&self, record: &mut Record, scenario: &Scenario, live: &[Node]) {
        let cheaters = scenario.cheaters.iter().map(|cheater| cheater.volunteer);
        let suspects: BTreeSet<_> = cheaters.chain(record.flagged().into_keys()).collect();
        let stride = (self.parts * record.exchanges.len()).div_ceil(HONEST_RECEIPTS).max(1);
        let pauses = record.faults.iter().filter(|applied| applied.fault.harm == Harm::Pause);
        let meets_pause = |at_s: f64| pauses.clone().any(|it| (it.start_s() - at_s).abs() < 1.0);
        let wanted = record.exchanges.iter_mut().enumerate().filter_map(|(place, exchange)| {
            let answer = exchange.outcome.as_mut().ok()?;
            let suspect =
                answer.decided.is_some() || answer.route.iter().any(|name| suspects.contains(name));
            let askable = live.contains(&Node::Gateway(exchange.gateway));
            let notable = suspect || answer.is_cancelled() || meets_pause(exchange.done_s);
            let wanted = askable && (notable || place % stride == 0);
            wanted.then_some((exchange.gateway, exchange.user, answer))
        });
        let wanted: Vec<_> = wanted.collect();
        let progress = Progress::new("Looking up receipts", wanted.len() as u64);
        let look_ups = stream::iter(wanted).map(async |(gateway, user, answer)| {
            let page = self.client.receipt(gateway, user, &answer.receipt).await;
            progress.advance(1);
            answer.later = page.as_ref().ok().map(|page| page.status);
            if let (Ok(page), true) = (&page, answer.is_cancelled()) {
                answer.audited = page.status != ReceiptStatus::Unverified;
                answer.route.clone_from(&page.route);
                answer.by_gateway = page.served_by.is_some();
                answer.exact |= page.exact;
            }
            page.err().map(|error| format!("{}: {error:#}", answer.receipt))
        });
        let errors = look_ups.buffer_unordered(LOOK_UPS_AT_ONCE).filter_map(std::future::ready);
        record.refused_receipts = errors.collect().await;
    }

    async fn look_up_broken_streams(&self, record: &mut Record, live: &[Node]) {
        let streams = record.exchanges.iter_mut().filter_map(|exchange| {
            Some((exchange.user, exchange.outcome.as_mut().ok()?.stream.as_mut()?))
        });
        let broken = streams.flat_map(|(user, it)| it.broken.iter_mut().map(move |it| (user, it)));
        let broken = broken.filter(|(_, it)| live.contains(&Node::Gateway(it.gateway)));
        let look_ups = stream::iter(Vec::from_iter(broken)).map(async |(user, broken)| {
            let page = self.client.receipt(broken.gateway, user, &broken.receipt).await;
            broken.route = page.map(|it| it.route).unwrap_or_default();
        });
        look_ups.buffer_unordered(LOOK_UPS_AT_ONCE).count().await;
    }

    /// Why the evidence does not stand, if so. It is checked as anybody would: with the file, the model and the
    /// pool's public keys.
    async fn evidence_fault(
        &self,
        from: Node,
        index: u64,
        dir: &PoolDir,
    ) -> Result<Option<String>> {
        let evidence = match self.client.evidence(from, index).await {
            Ok(evidence) => evidence,
            Err(why) => return Ok(Some(format!("could not be fetched from {from}: {why:#}"))),
        };
        let file = dir.0.join(format!("verdict-{index}.evidence"));
        std::fs::write(&file, evidence)?;
        let mut check = Command::new(shipped_program(&std::env::current_exe()?));
        check.args(["evidence", "check"]).arg(file);
        check.arg("--model").arg(dir.model_file()).arg("--pool").arg(dir.pool_file());
        let Output { status, stdout, stderr } = check.output().await?;
        let said = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
        Ok((!status.success())
            .then(|| format!("from {from} fails `evidence check` ({status}): {}", said.trim())))
    }
}
