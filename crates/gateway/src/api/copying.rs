//! Connects a gateway's [copied tables](hearthmesh_host::copies) to the nodes that keep them too.

use std::sync::Arc;

use futures::future::join_all;
use hearthmesh_host::{
    copies::{Call, Keeper, Kind, Reply, Ring, Table},
    operator::Role,
};
use hearthmesh_protocol::{ToOutbox, encode};

use super::peers::{Peers, Question};

impl Peers {
    fn tables(&self) -> [&Arc<Table>; 4] {
        [&self.book.index.lines, &self.book.index.archive, &self.usage_table, &self.responses.table]
    }

    /// Answers another gateway's `call` to one of them.
    pub(super) async fn answer_copies(&self, kind: Kind, call: Call) -> Option<Reply> {
        self.tables().into_iter().find(|it| it.kind() == kind)?.answer(call).await
    }

    /// Saves and copies them, for ever.
    pub(super) async fn keep_copies(self: &Arc<Self>) {
        self.usage_table.start();
        self.responses.start();
        let follow = async {
            loop {
                let ring = self.book.ring();
                let has_changed =
                    self.keyring.until(|it| it.gateways.len() != usize::from(ring.gateways));
                // A gateway that has left the pool file may have nobody to follow.
                let following = async {
                    self.follow_all(ring).await;
                    std::future::pending::<()>().await
                };
                tokio::select! {
                    () = following => {}
                    _ = has_changed => {}
                }
                if self.gateways() < ring.gateways {
                    self.book.index.note_departure();
                }
            }
        };
        let peers = usize::from(self.gateways().saturating_sub(1).max(1));
        tokio::join!(follow, self.admission.usage.keep(&self.usage_table, peers));
    }

    async fn follow_all(self: &Arc<Self>, ring: Ring) {
        let others = (0..ring.gateways).filter(|it| *it != ring.seat).map(Keeper::Gateway);
        let pairs =
            others.chain([Keeper::Spare]).flat_map(|it| self.tables().map(|table| (it, table)));
        join_all(pairs.map(|(keeper, table)| {
            table.follow((ring, keeper), move |call| self.call_keeper(keeper, table.kind(), call))
        }))
        .await;
    }

    async fn call_keeper(
        self: &Arc<Self>,
        keeper: Keeper,
        kind: Kind,
        call: Call,
    ) -> Option<Reply> {
        match keeper {
            Keeper::Gateway(seat) => self.ask(seat, Question::Copies(kind, call)).await,
            // The last verifier is the least likely to share the gateway's machine.
            Keeper::Spare => {
                let nodes = self.core.ledger.courier.peers().iter();
                let spare =
                    nodes.filter(|it| it.role == Role::Verifier).max_by_key(|it| it.seat)?;
                spare.call_outbox(ToOutbox::Copies(encode(&(kind, call)))).await
            }
        }
    }
}
