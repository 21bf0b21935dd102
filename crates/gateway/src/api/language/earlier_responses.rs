//! Has the gateways that keep responses give those that a request refers to, or delete one.

use std::time::Duration;

use axum::{Json, http::HeaderMap};
use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use hearthmesh_host::http::Problem;
use itertools::Itertools;
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use tokio::time::timeout;

use crate::{
    api::{
        admission::Meter,
        kept_responses::{Shelf, response_in},
        peers::Question,
        receipts::read_id,
        state::Api,
    },
    language::Completions,
};

const ASKED_AT_ONCE: usize = 16;
/// More than a conversation has, and little work.
const IDS_MAX: usize = 4_096;
const WAIT_MAX: Duration = Duration::from_secs(5);
/// After this the second keeper is asked too.
const HEAD_START: Duration = Duration::from_millis(100);

/// Puts what `body` refers to on its user's `shelf`, up to so many bytes. Fails if a gateway that may have some of it
/// cannot say. What else stays missing is for the request's reader to refuse.
pub async fn fetch(
    (api, completions): (&Api, &Completions),
    shelf: &Shelf,
    body: Bytes,
    bytes_max: usize,
) -> Result<(), Problem> {
    let ids = completions.aside(move |_| referred_to(&body)).await;
    let asked = ids.into_iter().map(|id| async move { (ask_keepers(api, shelf, &id).await, id) });
    let mut replies = stream::iter(Vec::from_iter(asked)).buffered(ASKED_AT_ONCE);
    let keep = async {
        let mut bytes = 0;
        while bytes <= bytes_max
            && let Some((reply, id)) = replies.next().await
        {
            let Some(json) = reply? else { break };
            bytes += json.len();
            shelf.put(id, json);
        }
        Some(())
    };
    let why = "no gateway that keeps an earlier response can be reached; try again shortly, or set \
               `store` to false, and send the conversation's items in full";
    timeout(WAIT_MAX, keep).await.ok().flatten().ok_or_else(|| Problem::unavailable(why))
}

/// What either of its keepers has under `id`. None if that cannot be told now.
async fn ask_keepers(api: &Api, shelf: &Shelf, id: &str) -> Option<Option<String>> {
    let receipt = read_id(api, response_in(&api.book, id)).await.ok()?;
    let Some(receipt) = receipt.filter(|it| it.user == shelf.user.0) else { return Some(None) };
    let ring = api.book.ring();
    let mut seats = ring.keepers_of(receipt.gateway);
    seats.sort_by_key(|it| *it != ring.seat);
    let ask =
        |seat| api.peers.ask::<Option<String>>(seat, Question::Response(shelf.user, id.into()));
    let mut replies = FuturesUnordered::from_iter([ask(seats[0])]);
    let mut is_sure = match timeout(HEAD_START, replies.next()).await {
        Ok(Some(Some(Some(json)))) => return Some(Some(json)),
        Ok(reply) => reply.flatten().is_some(),
        Err(_) => true,
    };
    replies.extend((seats[1] != seats[0]).then(|| ask(seats[1])));
    while let Some(reply) = replies.next().await {
        match reply {
            Some(Some(json)) => return Some(Some(json)),
            reply => is_sure &= reply.is_some(),
        }
    }
    is_sure.then_some(None)
}

/// Deletes the caller's response with this `id`.
pub async fn delete(api: &Api, headers: &HeaderMap, id: &str) -> Result<Json<Value>, Problem> {
    let grant = api.caller(headers)?;
    let (user, unknown) =
        (grant.user_id(), || Problem::not_found("no response of yours is stored under this id"));
    api.admission.pace(Meter::Lookups, user, grant.requests_per_s)?;
    let receipt = read_id(api, id).await?.filter(|it| it.user == user.0).ok_or_else(unknown)?;
    let [seat, _] = api.book.ring().keepers_of(receipt.gateway);
    match api.peers.ask(seat, Question::Delete(user, id.into())).await {
        Some(true) => Ok(Json(json!({ "id": id, "object": "response", "deleted": true }))),
        Some(false) => Err(unknown()),
        None => Err(Problem::unavailable(
            "a gateway that keeps this response cannot be reached; try again shortly",
        )),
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
    previous_response_id.into_iter().chain(references).unique().collect()
}
