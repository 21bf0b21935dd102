//! A replica stops once a peer or a witness proves that the majority has lost a verdict.
//!
//! Invariant: within promise 3 nobody can prove that. A leader that a majority has confirmed after a pin
//! was shown holds that pin, and a read holds all that an earlier read did. Nor does one stray file, one
//! old machine, or a witness from before a restore prove it.

use futures::FutureExt;

use super::{BEFORE_A_RESTORE, Replica};
use crate::{
    Fault, Head, Machine, Pin, Refusal, Seat,
    rejoin::Condition,
    wire::{Reply, Request},
};

impl<M: Machine> Replica<M> {
    /// Looks into each pin for which it is refused, until one shows a loss.
    pub(super) async fn find_loss(&self) -> Fault {
        let mut refusals = self.peers.refused_for.subscribe();
        loop {
            _ = refusals.wait_for(|pins| !pins.is_empty()).await;
            for (seat, pin) in self.peers.refused_for.send_replace(Default::default()) {
                let belies = || self.peers.store.contents().belies(pin);
                if belies()
                    && self.is_borne_out(seat, pin).await
                    && self.read_point().boxed().await.is_some()
                    && belies()
                {
                    return Fault::Lost(seat, pin.head.count);
                }
            }
        }
    }

    /// See [`Ledger::hear_witness`](crate::Ledger::hear_witness).
    pub async fn hear_witness(&self, seen: Head, seen_ms: u64) -> Result<Head, Refusal> {
        self.become_current().await?;
        let (head, store) = (self.applied.lock().head, &self.peers.store);
        let (own, vote) = {
            let contents = store.contents();
            (contents.head_at(seen.count), contents.vote)
        };
        // A restore counts terms on from its date, and elections never keep up with milliseconds.
        let term = vote.map_or(0, |it| it.leader_id.term);
        let is_restored_since = term > BEFORE_A_RESTORE.saturating_add(seen_ms);
        match (own == Some(seen), is_restored_since) {
            (true, _) => {}
            (false, true) => {
                tracing::warn!(
                    seen = seen.count,
                    "a restore has given up verdicts that a witness saw"
                )
            }
            (false, false) => return Err(store.fail(Fault::Witnessed(seen.count)).into()),
        }
        Ok(head)
    }

    /// Whether the peer's database holds the pinned verdict, and is its latest, for all that it can tell.
    async fn is_borne_out(&self, seat: Seat, pin: Pin) -> bool {
        matches!(
            self.peers.call(seat, Request::Verdicts(Vec::new())).await,
            Some((Reply::Stored(count), _)) if count >= pin.head.count
        ) && matches!(
            self.peers.call(seat, Request::Testify).await,
            Some((Reply::Testimony(it), _))
                if it.condition == Condition::Whole && it.lacks.is_none() && it.pinned == pin.head.count
        )
    }
}
