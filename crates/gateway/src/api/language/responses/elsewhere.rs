//! Fetches the responses and items that a request refers to from the gateways that gave them.

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use hearthmesh_host::http::Problem;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::timeout;

use super::Shelf;
use crate::{
    api::{peers::Question, receipts::read_id, state::Api},
    language::Completions,
};

const ASKED_AT_ONCE: usize = 4;
/// More than a conversation has, and little work.
const IDS_MAX: usize = 4_096;
const WAIT_MAX: Duration = Duration::from_secs(5);

/// Puts what `body` refers to on its user's `shelf`, up to so many bytes. Fails if a gateway that may have some of it
/// cannot say. What else stays missing is for the request's reader to refuse.
pub async fn fetch(
    (api, completions): (&Api, &Completions),
    shelf: &Shelf,
    body: Bytes,
    bytes_max: usize,
) -> Result<(), Problem> {
    if api.peers.gateways() == 1 && shelf.loaded().now_or_never().is_some() {
        return Ok(());
    }
    let ids = completions.aside(move |_| referred_to(&body)).await;
    if ids.iter().any(|id| shelf.recall(id).is_none()) {
        // On a disk that hangs, other gateways may still have it.
        _ = timeout(WAIT_MAX, shelf.loaded()).await;
    }
    let missing = ids.into_iter().filter(|id| shelf.recall(id).is_none());
    let asked = missing.map(|id| async move { (ask_giver(api, shelf, &id).await, id) });
    let mut replies = stream::iter(Vec::from_iter(asked)).buffer_unordered(ASKED_AT_ONCE);
    let keep = async {
        let mut bytes = 0;
        while bytes <= bytes_max
            && let Some((reply, id)) = replies.next().await
        {
            let Some(json) = reply? else { break };
            bytes += json.len();
            shelf.keep(&id, json);
        }
        Some(())
    };
    let why = "the gateway that gave an earlier response cannot be reached; try again shortly, or set \
               `store` to false, and send the conversation's items in full";
    timeout(WAIT_MAX, keep).await.ok().flatten().ok_or_else(|| Problem::unavailable(why))
}

/// What the gateway that gave `id` has under it, which may be this gateway. None if that cannot be told now.
async fn ask_giver(api: &Api, shelf: &Shelf, id: &str) -> Option<Option<String>> {
    // An item's id is its kind, its index and its response's, which is a receipt.
    let is_items =
        |index: &str| index.parse::<usize>().is_ok() && api.book.key.decrypt(id).is_none();
    let receipt = match Vec::from_iter(id.splitn(3, '_'))[..] {
        [_, index, receipt] if is_items(index) => receipt,
        _ => id,
    };
    match read_id(api, receipt).await.ok()? {
        Some(it) if it.user == shelf.user.0 && it.gateway < api.peers.gateways() => {
            api.peers.ask(it.gateway, Question::Response(shelf.user, id.into())).await
        }
        _ => Some(None),
    }
}

/// The ids of the previous response and of the items that are only referred to.
fn referred_to(body: &[u8]) -> Vec<String> {
    #[derive(Deserialize)]
    struct Asked<'a> {
        previous_response_id: Option<String>,
        #[serde(borrow)]
        input: &'a RawValue,
    }
    #[derive(Deserialize)]
    struct Item {
        id: Option<String>,
        role: Option<String>,
        r#type: Option<String>,
    }
    let Ok(Asked { previous_response_id, input }) = serde_json::from_slice(body) else {
        return Vec::new();
    };
    let items: Vec<&RawValue> = serde_json::from_str(input.get()).unwrap_or_default();
    let references = items.into_iter().take(IDS_MAX).filter_map(|item| {
        let Item { id, role, r#type } = serde_json::from_str(item.get()).ok()?;
        id.filter(|_| r#type.map_or(role.is_none(), |kind| kind == "item_reference"))
    });
    previous_response_id.into_iter().chain(references).collect()
}
