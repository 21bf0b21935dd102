//! Keeps track of which auditors are ready, and sees each audit through on one of them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use hearthmesh_dispatch::AuditOrder;
use hearthmesh_protocol::{
    Findings, Outcome, decode, encode,
    message::{AuditJob, ToAuditor},
};
use serde::de::DeserializeOwned;
use tokio::{sync::watch, time::sleep};

use super::{Gateway, State, callee::Callee};
use crate::gateway::answers::Mark;

/// Together, well within the 2 s in which results have to be marked.
const PING_EVERY: Duration = Duration::from_millis(400);
const PING_TIMEOUT: Duration = Duration::from_millis(1_100);
/// An audit takes as long as its session needs. An auditor loses its audits by not answering pings.
const AUDIT_TIMEOUT: Duration = Duration::MAX;
/// An auditor that failed an audit is left alone for this long, though it answers pings.
const REST_MS: u64 = 1_000;

pub(super) struct Auditors(Vec<Auditor>);

struct Auditor {
    callee: Callee,
    /// Has one receiver for each audit that it has under way for this gateway.
    ready: watch::Sender<bool>,
    rests_until_ms: AtomicU64,
}

impl Auditors {
    pub(super) fn new(callees: Vec<Callee>) -> Self {
        let one = |callee| Auditor { callee, ready: Default::default(), rests_until_ms: 0.into() };
        Self(callees.into_iter().map(one).collect())
    }

    pub(super) fn ready(&self) -> usize {
        self.0.iter().filter(|auditor| *auditor.ready.borrow()).count()
    }

    /// Those that are ready, going round from `start`.
    fn round(&self, start: usize) -> impl Iterator<Item = usize> {
        let round = (0..self.0.len()).map(move |step| (start + step) % self.0.len());
        round.filter(|index| *self.0[*index].ready.borrow())
    }

    /// With equal shares, the slowest machine would set the pace of the whole pool.
    fn least_busy(&self, start: usize) -> Option<usize> {
        self.round(start).min_by_key(|index| self.0[*index].ready.receiver_count())
    }
}

impl Gateway {
    /// Pings every auditor, for ever.
    pub(super) async fn watch_auditors(&self) {
        if self.node.pool.verification {
            join_all((0..self.auditors.0.len()).map(|index| self.watch_auditor(index))).await;
        }
    }

    async fn watch_auditor(&self, index: usize) {
        loop {
            let (auditor, ping) = (&self.auditors.0[index], encode(&ToAuditor::Ping));
            let pong = auditor.callee.call(ping, PING_TIMEOUT).await;
            let rested = self.now_ms() >= auditor.rests_until_ms.load(Relaxed);
            self.set_ready(
                index,
                rested && pong.is_some_and(|pong| matches!(decode(&pong), Ok(true))),
            );
            sleep(PING_EVERY).await;
        }
    }

    fn set_ready(&self, index: usize, ready: bool) {
        let set = |was: &mut bool| std::mem::replace(was, ready) != ready;
        if self.auditors.0[index].ready.send_if_modified(set) {
            tracing::info!(auditor = index, ready, "an auditor's state changed");
            self.decide(|state, now_ms| {
                state.dispatcher.handle_auditors(now_ms, self.auditors.ready() > 0);
            });
            self.room.notify_waiters();
        }
    }

    pub(super) async fn audit(self: Arc<Self>, order: AuditOrder, job: Option<AuditJob>) {
        let findings: Option<Findings> = match job {
            Some(job) => {
                self.ask_auditors(order.serial as usize, ToAuditor::Audit(job.into())).await
            }
            None => None,
        };
        self.decide(|State { dispatcher, records, counters, .. }, now_ms| {
            let hops = findings.iter().flat_map(|findings| &findings.hops);
            counters.hops_recomputed +=
                hops.filter(|h| h.outcome != Outcome::Unseen).count() as u64;
            let conclusion = dispatcher.handle_findings(now_ms, &order, findings);
            let marks = [
                (conclusion.tainted, Mark::Tainted),
                (conclusion.checked, Mark::Checked),
                (conclusion.pending, Mark::Unverified),
            ];
            if let Some((_, mark)) = marks.into_iter().find(|(applies, _)| *applies) {
                records.mark(order.serial, mark, &self.book);
            }
            if !order.gate.is_empty() {
                records.tell(order.serial, conclusion);
            }
        });
    }

    /// Makes a call whose reply is an `Option<T>`. None once no auditor is left to try.
    pub(super) async fn ask_auditors<T: DeserializeOwned>(
        &self,
        start: usize,
        call: ToAuditor,
    ) -> Option<T> {
        let call = encode(&call);
        for _ in 0..2 * self.auditors.0.len() {
            let index = self.auditors.least_busy(start)?;
            let auditor = &self.auditors.0[index];
            let mut ready = auditor.ready.subscribe();
            let reply = tokio::select! {
                biased;
                reply = auditor.callee.call(call.clone(), AUDIT_TIMEOUT) => reply,
                _ = ready.wait_for(|ready| !ready) => continue,
            };
            if let Some(Ok(Some(answer))) = reply.map(|reply| decode(&reply)) {
                return Some(answer);
            }
            auditor.rests_until_ms.store(self.now_ms() + REST_MS, Relaxed);
            self.set_ready(index, false);
        }
        None
    }
}
