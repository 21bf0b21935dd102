//! An attempt's first input, as the log keeps it with a recheck. Volunteers that have lost their hops compute them
//! again from it, so without it a gateway's restart would have honest ones stopped.
//!
//! Invariants:
//! - It is a user's conversation, so only gateways can read it.
//! - It counts only with the digest that the attempt's ticket names.

use bytes::Bytes;
use hearthmesh_host::Trusted;
use hearthmesh_model::{Tensor, Tokens};
use hearthmesh_protocol::{
    Digest, Recheck, decode, encode,
    message::{AuditJob, Part},
};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

#[derive(Serialize, Deserialize)]
enum FirstInput {
    Tokens(Tokens),
    /// The stand-in's.
    Rows(Tensor),
}

/// What the log keeps of an attempt's `job`. The input takes the place of the baton, if it fits. Only a canary's first
/// row may be no token's.
pub(crate) fn job_for_log(node: &Trusted, mut job: AuditJob, is_canary: bool) -> AuditJob {
    let of_rows = |rows: Tensor| match Tokens::of(&rows, is_canary) {
        Some(tokens) => FirstInput::Tokens(tokens),
        None => FirstInput::Rows(rows),
    };
    let input = job.input.take().map(of_rows).or(job.part.tokens.take().map(FirstInput::Tokens));
    let bare = AuditJob { output: None, part: Part::default(), scope: Default::default(), ..job };
    let whole = input.map(|input| encode(&input)).filter(|it| it.len() < Recheck::JOB_BYTES_MAX);
    let whole = whole.map(|input| {
        let secrets = node.secrets();
        // With the request, two that are the same are sealed differently.
        let plain = [&bare.trail.ticket.request.0[..], &input].concat();
        let baton = secrets.all()[secrets.present()].seal(plain).into();
        AuditJob { part: Part { baton, ..Part::default() }, ..bare.clone() }
    });
    whole.filter(|it| encode(it).len() <= Recheck::JOB_BYTES_MAX).unwrap_or(bare)
}

/// The input of a `job` that the log has kept, by the model for which its hops were signed.
pub(crate) async fn of_logged(node: &Trusted, job: &AuditJob) -> Option<Tensor> {
    let (ticket, model) = (&job.trail.ticket, node.model.clone());
    let plain = node.secrets().all().iter().find_map(|it| it.open(job.part.baton.to_vec()))?;
    let input = decode(&Bytes::copy_from_slice(plain.strip_prefix(&ticket.request.0)?)).ok()?;
    let rows = match input {
        FirstInput::Rows(rows) => rows,
        FirstInput::Tokens(tokens) if tokens.ids.len() == ticket.rows as usize => {
            let id = node.pool.former_model_of(&job.trail).unwrap_or(model.id());
            let embed = move || {
                let language = model.or_former(id).language()?;
                // A former model's file is read only now, and may have gone.
                if language.embedding().ok()?.is_none() {
                    language.ends().ok()?;
                }
                language.input_of(&tokens)
            };
            spawn_blocking(embed).await.ok()??
        }
        FirstInput::Tokens(_) => return None,
    };
    (Some(Digest::of(&rows)) == ticket.input).then_some(rows)
}
