//! A leader stops once one peer proves that the majority has lost a verdict.
//!
//! Invariant: within promise 3 nobody can prove that, since a leader that a majority has confirmed
//! after a pin was shown holds that pin. Nor does one stray file, or one old machine, prove it.

use futures::FutureExt;

use super::Replica;
use crate::{
    Fault, Machine, Pin, Seat,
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
