//! Puts the flags that a gateway hears of in its outbox, and acts on the bans that come from there.

use std::{collections::HashSet, time::Duration};

use hearthmesh_protocol::Ban;
use tokio::time::{sleep, timeout};

use super::Gateway;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The operator is waiting.
const COPIES_WAIT: Duration = Duration::from_millis(1_500);

impl Gateway {
    /// For ever.
    pub(super) async fn keep_bans(&self) {
        // A flag is done with once its volunteer's binding is kept too, which a later roster may bring.
        let (mut seen, mut done) = (None, HashSet::new());
        loop {
            let (flags, roster) = (self.core.book.flags(), self.roster());
            let bans = (flags.len(), self.core.node.keyring.revocations.count());
            let before = seen.replace((bans, roster.register.version));
            if before != seen {
                for flag in flags {
                    if !done.contains(&flag) {
                        let bans = Vec::from_iter(roster.bans_of(flag));
                        done.extend(matches!(bans.last(), Some(Ban::Spent(_))).then_some(flag));
                        self.ledger.courier.add_bans(bans);
                    }
                }
            }
            if before.map(|(bans, _)| bans) != Some(bans) {
                self.adopt(None);
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Returns once the trusted nodes that answer at once have synced all revocations that this gateway knows of.
    pub(crate) async fn spread_revocations(&self) {
        let courier = &self.ledger.courier;
        courier.add_revocations();
        _ = timeout(COPIES_WAIT, courier.until(|outbox, now_ms| outbox.are_bans_given(now_ms)))
            .await;
    }
}
