//! Reads a request's body, within bounds of size and time, compressed or not.

use std::{io::Read, time::Duration};

use axum::{
    body::{Body, HttpBody},
    http::{HeaderMap, HeaderValue, StatusCode, header},
};
use bytes::Bytes;
use flate2::bufread::{GzDecoder, ZlibDecoder};
use futures::{StreamExt, TryStreamExt};
use tokio::time::timeout;

use crate::{gateway::api::limits::Upload, http::Problem};

const MAX_WAIT: Duration = Duration::from_secs(20);
const DISCARDED_READS_MAX: usize = 16;
const DISCARD_WAIT_MAX: Duration = Duration::from_secs(2);

pub async fn read(
    headers: &HeaderMap,
    body: Body,
    max_bytes: usize,
    upload: Upload<'_>,
) -> Result<Bytes, Problem> {
    let late = |_| {
        let message = format!("the body took over {} s to arrive", MAX_WAIT.as_secs());
        Problem::new(StatusCode::REQUEST_TIMEOUT, message)
    };
    let sent = timeout(MAX_WAIT, collect(body, max_bytes, upload)).await.map_err(late)??;
    match headers.get(header::CONTENT_ENCODING).map(HeaderValue::as_bytes) {
        None | Some(b"identity") => Ok(sent),
        Some(b"gzip") => inflate(GzDecoder::new(&sent[..]), max_bytes),
        Some(b"deflate") => inflate(ZlibDecoder::new(&sent[..]), max_bytes),
        Some(_) => Err(Problem::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "Content-Encoding must be gzip or deflate, or left out",
        )),
    }
}

/// Reads a refused body, if that is soon done. One left unread costs the connection, and a new
/// connection costs more than the reading.
pub async fn discard(body: Body) {
    let pieces = body.into_data_stream().take(DISCARDED_READS_MAX);
    _ = timeout(DISCARD_WAIT_MAX, pieces.try_for_each(async |_| Ok(()))).await;
}

async fn collect(body: Body, max_bytes: usize, mut upload: Upload<'_>) -> Result<Bytes, Problem> {
    let declared = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    if declared > max_bytes {
        return Err(too_large(max_bytes));
    }
    let (mut pieces, mut whole) = (body.into_data_stream(), Vec::new());
    let broken = |_| Problem::bad_request("the body broke off before its end");
    while let Some(piece) = pieces.try_next().await.map_err(broken)? {
        if whole.is_empty() && piece.len() == declared {
            // Most bodies come in one read, and are never copied.
            return Ok(piece);
        }
        if whole.len() + piece.len() > max_bytes {
            return Err(too_large(max_bytes));
        }
        upload.grow(piece.len())?;
        whole.reserve(declared.saturating_sub(whole.len()));
        whole.extend_from_slice(&piece);
    }
    Ok(whole.into())
}

fn inflate(decoder: impl Read, max_bytes: usize) -> Result<Bytes, Problem> {
    let mut whole = Vec::new();
    match decoder.take(max_bytes as u64 + 1).read_to_end(&mut whole) {
        Ok(bytes) if bytes > max_bytes => Err(too_large(max_bytes)),
        Ok(_) => Ok(whole.into()),
        Err(error) => Err(Problem::bad_request(format!("the body does not decompress: {error}"))),
    }
}

fn too_large(max_bytes: usize) -> Problem {
    let message = format!("the body is larger than {max_bytes} bytes; send fewer tokens");
    Problem::new(StatusCode::PAYLOAD_TOO_LARGE, message)
}
