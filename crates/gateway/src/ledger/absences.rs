//! Frees the seats of volunteers that have long had no link to any gateway of their cell.

use std::{collections::HashMap, time::Duration};

use hearthmesh_dispatch::ABSENCES_EVERY_MS;
use hearthmesh_protocol::{Cell, Report, Standing, VolunteerId};
use tokio::time::sleep;

use super::Ledger;
use crate::members::Crew;

/// One that is missed for so long gives up its seat, until it is back.
const UNSEAT_AFTER_MS: u64 = 45_000;

impl Ledger {
    /// Runs for ever.
    pub(super) async fn report_absences(&self) {
        let mut missed_since_ms = HashMap::new();
        loop {
            sleep(Duration::from_millis(ABSENCES_EVERY_MS)).await;
            let now_ms = self.members.now_ms();
            let absent = absent(&self.members.lock(), self.node.cell(), now_ms);
            let since_ms =
                |id: &VolunteerId| (*id, missed_since_ms.get(id).copied().unwrap_or(now_ms));
            missed_since_ms = absent.iter().map(since_ms).collect();
            if absent.is_empty() {
                continue;
            }
            let is_long_gone = |id: &VolunteerId| {
                missed_since_ms.get(id).is_some_and(|since_ms| now_ms >= since_ms + UNSEAT_AFTER_MS)
            };
            let missed_by_all = self.missed_by_all(absent).await;
            self.members.decide(|Crew { dispatcher, .. }, now_ms| {
                for id in missed_by_all.into_iter().filter(is_long_gone) {
                    dispatcher.report(now_ms, Report::Leave(id));
                }
            });
        }
    }
}

/// Those that have a seat in `cell` and no link here. None without a lease: this gateway is then more likely to be
/// the one that is cut off.
fn absent(Crew { dispatcher, presences, .. }: &Crew, cell: Cell, now_ms: u64) -> Vec<VolunteerId> {
    if !dispatcher.has_lease(now_ms) {
        return Vec::new();
    }
    let members = dispatcher.roster().members_in(cell);
    let serving = members.filter(|(_, it)| it.standing == Standing::Serving);
    serving.filter(|(_, it)| presences.uptime(&it.key).is_none()).map(|(id, _)| id).collect()
}
