//! Puts the flags and bindings that a gateway hears of in its outbox, and acts on the bans that come from there.

use std::{collections::HashSet, sync::Arc, time::Duration};

use hearthmesh_protocol::Ban;
use tokio::time::{sleep, timeout};

use super::Ledger;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The operator is waiting.
const COPIES_WAIT: Duration = Duration::from_millis(1_500);

impl Ledger {
    /// For ever.
    pub(super) async fn keep_bans(&self) {
        let courier = &self.courier;
        let (mut counts, mut register, mut keys) = (None, Arc::default(), HashSet::new());
        loop {
            let flags = self.book.flags();
            let latest = (flags.len(), self.node.keyring.revocations.count());
            if counts.replace(latest) != Some(latest) {
                courier.add_bans(flags.into_iter().map(Ban::Flag));
                self.adopt(None);
            }
            // Without a lease it may be a peer's, whose signatures nobody has checked.
            let present = self.members.roster().register.clone();
            if !Arc::ptr_eq(&present, &register) && self.members.has_lease() {
                register = present;
                courier.add_bans(
                    register.signed_bindings().filter(|it| keys.insert(it.key)).map(Ban::Spent),
                );
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Returns once the trusted nodes that answer at once have synced all revocations that this gateway knows of.
    pub(crate) async fn spread_revocations(&self) {
        let courier = &self.courier;
        courier.add_revocations();
        _ = timeout(COPIES_WAIT, courier.until(|outbox, now_ms| outbox.are_bans_given(now_ms)))
            .await;
    }
}
