//! Hands a suspect a row that nobody chose, and reads where its error points.

use std::{sync::Arc, time::Duration};

use hearthmesh_judge::{Reader, probe_input};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Hop, Probed, Receipt, RequestId, decode, encode,
    message::{Suspect, ToVolunteer},
};

use super::Auditor;

const TIME_TO_ANSWER: Duration = Duration::from_secs(5);

impl Auditor {
    /// None if the suspect gave no signed answer. That is no blame, and does not end its screening.
    pub(super) async fn probe(self: Arc<Self>, suspect: Suspect) -> Option<Probed> {
        let (request, pool) = (RequestId(rand::random()), &self.node.pool);
        let input = Tensor::pack(&probe_input(request, pool.width));
        let (link, call) =
            (self.openers.link(suspect.key)?, ToVolunteer::Probe(request, input.clone()));
        let reply = link.call(encode(&call), TIME_TO_ANSWER).await.ok()?;
        let (output, receipt): (Tensor, Receipt) = decode(&reply).ok()?;
        if (output.rows(), output.width()) != (1, pool.width) {
            return None;
        }
        let hop = Hop::of_probe(request, pool.model, suspect, (&input, &output));
        let block = self.node.model.block(suspect.stage.position());
        let read =
            move || Reader::read_probe(&*block, (&hop, receipt.signature), (&input, &output));
        tokio::task::spawn_blocking(read).await.ok()?.ok()
    }
}
