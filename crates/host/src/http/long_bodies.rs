//! Responses that may be long, to readers that may be slow.
//!
//! Invariant: what a reader has yet to take is either not made yet, or still booked to that reader.

use std::{convert::Infallible, iter::once};

use axum::{
    body::{Body, HttpBody},
    http::header::{CONTENT_LENGTH, CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::{Map, Value, json};
use tokio::task::yield_now;

/// What is made, or handed to a connection, at once.
const PIECE_BYTES: usize = 16 << 10;
/// Enough for most chunks of a stream.
const CHUNK_BYTES: usize = 512;

/// JSON whose lists are written only as they are read. As a tree, it would take twenty times its length.
pub struct LazyJson(Box<dyn Iterator<Item = String> + Send>);

impl LazyJson {
    /// A value that is written now.
    pub fn of(value: impl Serialize) -> Self {
        Self::written(serde_json::to_string(&value).expect("its keys are text"))
    }

    /// A value that has been written already.
    pub fn written(json: String) -> Self {
        Self(Box::new(once(json)))
    }

    /// A list, each of whose `items` is made when it is due.
    pub fn list(items: impl Iterator<Item = Self> + Send + 'static) -> Self {
        Self::between("[", items.map(|item| (String::new(), item)), "]")
    }

    /// An object with these `fields`.
    pub fn object(fields: impl IntoIterator<Item = (String, Self)>) -> Self {
        let fields = fields.into_iter().map(|(name, value)| (format!("{}:", json!(name)), value));
        Self::between("{", Vec::from_iter(fields).into_iter(), "}")
    }

    /// The `object`, with `value` in the place of its field of this `name`.
    pub fn within(object: &Value, name: &str, value: Self) -> Self {
        let (mut text, mut place) = (Vec::with_capacity(CHUNK_BYTES), None);
        text.push(b'{');
        for (at, (key, given)) in object.as_object().into_iter().flat_map(Map::iter).enumerate() {
            text.extend((at > 0).then_some(b','));
            serde_json::to_writer(&mut text, key).expect("memory takes any write");
            text.push(b':');
            match key == name {
                true => place = Some(text.len()),
                false => serde_json::to_writer(&mut text, given).expect("its keys are text"),
            }
        }
        let mut before = String::from_utf8(text).expect("JSON is text") + "}";
        let Some(after) = place.map(|at| before.split_off(at)) else {
            return Self::written(before);
        };
        Self(Box::new(once(before).chain(value.0).chain(once(after))))
    }

    /// All of it at once.
    pub fn into_string(self) -> String {
        self.0.collect()
    }

    fn between(
        open: &str,
        items: impl Iterator<Item = (String, Self)> + Send + 'static,
        close: &str,
    ) -> Self {
        let items = items.enumerate().flat_map(|(at, (label, item))| {
            once(if at == 0 { label } else { format!(",{label}") }).chain(item.0)
        });
        Self(Box::new(once(open.to_owned()).chain(items).chain(once(close.to_owned()))))
    }

    /// Shorter than [`PIECE_BYTES`] only at the end.
    fn piece(&mut self) -> String {
        let mut piece = String::new();
        while piece.len() < PIECE_BYTES
            && let Some(more) = self.0.next()
        {
            piece += &more;
        }
        piece
    }
}

impl IntoResponse for LazyJson {
    fn into_response(mut self) -> Response {
        let (head, first) = ([(CONTENT_TYPE, "application/json")], self.piece());
        if first.len() < PIECE_BYTES {
            return (head, first).into_response();
        }
        let rest = stream::unfold(self, async |mut json| {
            yield_now().await;
            Some(json.piece()).filter(|piece| !piece.is_empty()).map(|piece| (piece, json))
        });
        let pieces = stream::iter([first]).chain(rest).map(Ok::<_, Infallible>);
        (head, Body::from_stream(pieces)).into_response()
    }
}

/// Keeps `booking` until all but the last piece of `response` has been read.
pub fn hold_until_read(response: Response, booking: impl Send + 'static) -> Response {
    let length = response.body().size_hint().exact();
    if length.is_some_and(|length| length <= PIECE_BYTES as u64) {
        return response;
    }
    let (mut head, body) = response.into_parts();
    head.headers.extend(length.map(|length| (CONTENT_LENGTH, length.into())));
    let pieces = body.into_data_stream().map_ok(move |whole| {
        let _held = &booking;
        // Copies, since a slice would keep the whole.
        let piece = move |at| whole.chunks(PIECE_BYTES).nth(at).map(Bytes::copy_from_slice);
        stream::iter((0..).map_while(piece).map(Ok::<_, axum::Error>))
    });
    Response::from_parts(head, Body::from_stream(pieces.try_flatten()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use axum::body::to_bytes;

    use super::*;

    #[tokio::test]
    async fn lazy_json_is_the_same_json_and_is_made_only_as_it_is_read() {
        for count in [0, 1, 2, 3_498, 3_499, 3_500, 50_000] {
            let list = LazyJson::list((0..count).map(LazyJson::of));
            let lazy = LazyJson::within(&json!({ "\"": 1, "list": null, "z": {} }), "list", list);
            let body = to_bytes(lazy.into_response().into_body(), usize::MAX).await.unwrap();
            let whole = json!({ "\"": 1, "list": Vec::from_iter(0..count), "z": {} });
            assert_eq!(body, whole.to_string());
        }
        let endless = LazyJson::list(std::iter::repeat(0).map(LazyJson::of)).into_response();
        assert_eq!(endless.into_body().into_data_stream().take(9).count().await, 9);
    }

    #[tokio::test]
    async fn a_long_response_keeps_its_booking_until_it_is_read() {
        let (booking, text) = (Arc::new(()), "abc".repeat(PIECE_BYTES));
        let response = hold_until_read(text.clone().into_response(), booking.clone());
        assert_eq!(response.headers()[CONTENT_LENGTH], text.len().to_string());
        let (mut pieces, mut read) = (response.into_body().into_data_stream(), Vec::new());
        while let Some(piece) = pieces.try_next().await.unwrap() {
            assert!(Arc::strong_count(&booking) == 2 && piece.len() <= PIECE_BYTES);
            read.extend(piece);
        }
        drop(pieces);
        assert_eq!((Arc::strong_count(&booking), &read[..]), (1, text.as_bytes()));
    }
}
