//! An answer that is held back until it has been checked.
//!
//! Most programs read no label, and an agent runs a call as soon as it has one. All of an answer is held, and not
//! only its calls: words that have left cannot be made again, and their tokens would spell a call's start.
//!
//! Invariants:
//! - An answer that has failed its check is never handed over.
//! - Volunteers see the same whether they spoilt a user's session or a canary: both are made again.

use std::{fmt::Display, sync::Arc};

use futures::FutureExt;
use hearthmesh_host::http::Problem;
use hearthmesh_trust::{Fact, Label};
use serde_json::Value;

use crate::{
    api::{receipts::await_check, state::Api},
    generator::Generator,
    language::Completion,
    served::{Caller, Prompt, Served},
};

/// Each failure shows up a cheater, which the next making avoids.
const MAKINGS_MAX: usize = 6;

/// Makes an answer until it does not fail its check. Gives its receipt's `check` too, unless its user has hung up.
pub(super) async fn generate(
    api: &Arc<Api>,
    mut caller: Caller,
    prompts: &[Prompt],
    choices: &mut [Completion],
    at_once: usize,
) -> Result<(Served, Option<Value>), Problem> {
    let (mut failed, mut cached_tokens) = (None::<Served>, u32::MAX);
    for making in 1..=MAKINGS_MAX {
        choices.iter_mut().filter(|_| making > 1).for_each(|it| it.restart());
        let made = api.core.generate(caller, prompts, choices, at_once).await;
        let mut served = made.map_err(|why| match &failed {
            Some(failed) => {
                refusal(failed, format!("it failed, and cannot be made again, since {why}"))
            }
            None => why.into(),
        })?;
        // What a later making takes over from the first, the user had not sent before.
        cached_tokens = cached_tokens.min(served.cached_tokens);
        (served.cached_tokens, caller.asked) = (cached_tokens, None);
        if choices.iter().any(Completion::was_cancelled) {
            return Ok((served, None));
        }
        let check = await_check(api, served.entry.receipt, caller.is_private).await;
        let has_failed = api.book.peek(&served.entry.receipt) == Label::Tainted;
        let is_spoilt =
            has_failed || making < MAKINGS_MAX && api.core.has_spoilt_canary(served.entry.number());
        if !is_spoilt || choices[0].cancelled().now_or_never().is_some() {
            return Ok((served, Some(check)));
        }
        failed = has_failed.then_some(served);
    }
    let failed = failed.expect("only a failure ends the last making so");
    Err(refusal(&failed, format!("it failed each of {MAKINGS_MAX} times that it was made")))
}

/// Refuses an answer that has failed its `check`, or that `must_pass` it and has not. It may have passed and yet be
/// `unverified`, in an outage of the ledger.
pub(super) fn vet(
    api: &Api,
    served: &Served,
    check: &Value,
    must_pass: bool,
) -> Result<(), Problem> {
    let receipt = &served.entry.receipt;
    if api.book.peek(receipt) == Label::Tainted {
        return Err(refusal(served, "it failed"));
    }
    if must_pass && !api.book.with(|book, _| book.row(receipt.id).has(Fact::Checked)) {
        return Err(refusal(served, check["reason"].as_str().unwrap_or("the check was not made")));
    }
    Ok(())
}

fn refusal(served: &Served, why: impl Display) -> Problem {
    served.entry.reveal();
    let id = &served.entry.id;
    let message =
        format!("the answer has not passed its check, and is withheld: {why}. Its receipt is {id}");
    Problem { code: Some("check_failed"), ..Problem::unavailable(message) }.with("receipt", &**id)
}
