//! The processor time that serving takes, as a drill goes on.

use crate::{clock::Clock, cluster::Cluster, scenario::Node};

const LOOK_EVERY_S: f64 = 1.0;
/// A large pool is looked at more seldom, so that this takes one part in so many of a core.
const PART: f64 = 20.0;

/// Adds to a record's [`cpu_s`](crate::record::Record::cpu_s), until it is dropped.
pub async fn watch(cluster: &Cluster, clock: Clock, looks: &mut Vec<(f64, f64)>) {
    loop {
        let (began_s, mut cpu_s) = (clock.now_s(), 0.0);
        for node in cluster.nodes() {
            if matches!(node, Node::Gateway(_) | Node::Volunteer(_)) {
                cpu_s += cluster.cpu_s(node);
                tokio::task::yield_now().await;
            }
        }
        let took_s = clock.now_s() - began_s;
        looks.push((began_s + took_s / 2.0, cpu_s));
        clock.reach(began_s + LOOK_EVERY_S.max(PART * took_s)).await;
    }
}
