//! The gateways' own counts of their work, which are only reported, and their lists of who is in
//! quarantine, which no client could see.

use std::{collections::BTreeMap, fs::File, io::Write};

use futures::future::join_all;
use hearthmesh_protocol::Name;
use parking_lot::Mutex;
use serde_json::json;

use crate::{client::Client, report::Report, scenario::Node};

const QUARANTINE: &str = "hearthmesh_quarantine_speed{volunteer=\"";

#[derive(Default)]
pub struct Counters {
    /// How much each has grown, across restarts.
    counters: Mutex<BTreeMap<(Node, String), Counter>>,
    /// As a [`Record`](crate::record::Record) has them.
    pub quarantines: Mutex<BTreeMap<Name, Vec<(f64, f64)>>>,
    /// Gets a line of JSON for each answer: the time, the node and its metrics.
    pub diary: Option<File>,
}

struct Counter {
    last: f64,
    grown: f64,
}

impl Counters {
    /// Asks every gateway and auditor. Gives the audits that each gateway has yet to finish, if it
    /// answered.
    pub async fn scrape(&self, client: &Client, now_s: f64) -> BTreeMap<Node, f64> {
        let nodes = client.gateways().chain(client.auditors());
        let pending = nodes.map(async |node| {
            let metrics = client.metrics(node).await.unwrap_or_default();
            for (metric, speed) in &metrics {
                let name = metric.strip_prefix(QUARANTINE).and_then(|it| it.strip_suffix("\"}"));
                if let Some(name) = name.and_then(|name| name.parse().ok()) {
                    self.quarantines.lock().entry(name).or_default().push((now_s, *speed));
                }
            }
            if let Some(mut diary) = self.diary.as_ref() {
                _ = diary.write_all(format!("{}\n", json!([now_s, node, metrics])).as_bytes());
            }
            let mut counters = self.counters.lock();
            for (name, now) in metrics.iter().filter(|(name, _)| name.ends_with("_total")) {
                let first = Counter { last: *now, grown: 0.0 };
                let counter = counters.entry((node, name.clone())).or_insert(first);
                counter.grown += if *now < counter.last { *now } else { now - counter.last };
                counter.last = *now;
            }
            Some((node, *metrics.get("hearthmesh_audits_pending")?))
        });
        join_all(pending).await.into_iter().flatten().collect()
    }

    pub fn enter(&self, report: &mut Report) {
        let counters = self.counters.lock();
        let grown = |what: &str, gateways_only: bool| {
            let name = format!("hearthmesh_{what}_total");
            let wanted = |node| !gateways_only || matches!(node, Node::Gateway(_));
            let matching = counters.iter().filter(|(key, _)| key.1 == name && wanted(key.0));
            matching.map(|(_, counter)| counter.grown).sum::<f64>()
        };
        report.requests.canaries = grown("canaries", true) as u64;
        report.hops.served = grown("hops_served", true) as u64;
        report.hops.recomputed_by_trusted = grown("hops_recomputed", true) as u64;
        report.figures.extend(
            ["replays", "late_replays", "late_canaries"].map(|it| (it.into(), grown(it, true))),
        );
        let bytes = grown("link_bytes_sent", false) + grown("link_bytes_received", false);
        let each = bytes / report.requests.answered.max(1) as f64;
        report.figures.insert("gateway_and_auditor_link_bytes_per_answer".into(), each);
    }
}
