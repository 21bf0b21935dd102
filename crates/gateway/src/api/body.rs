//! Takes in a request's body, and inflates it.
//!
//! Invariants:
//! - Every byte is booked to its user as it comes, or comes out.
//! - Inflating is bounded in work as well as in output, and is done a moment at a time, so that the
//!   user's lane can charge for it and let others in.

use std::{
    io::{self, BufRead, ErrorKind, Read},
    time::{Duration, Instant},
};

use axum::{
    body::{Body, HttpBody},
    http::{HeaderValue, StatusCode},
};
use bytes::Bytes;
use flate2::bufread::{GzDecoder, ZlibDecoder};
use futures::TryStreamExt;
use hearthmesh_host::http::Problem;
use rustix::time::{ClockId, clock_gettime};
use tokio::task::yield_now;

use super::admission::{Resource, Slot};

/// So much may hold 200 empty blocks, each of which has its tables built, or may give 260 kB.
const RATION_BYTES: usize = 256;
const MOMENT: Duration = Duration::from_micros(500);
/// Inflating may take so much of a processor, and so much more for each byte that it gives: some
/// twenty times what an ordinary body needs.
const CPU_MAX: Duration = Duration::from_millis(100);
const CPU_A_BYTE: Duration = Duration::from_nanos(150);

/// All of `body`, which has this `Content-Encoding`, if it is at most `limit` bytes.
pub async fn read(
    (body, encoding): (Body, Option<&HeaderValue>),
    limit: usize,
    slot: &Slot,
) -> Result<Bytes, Problem> {
    let sent = collect(body, limit, slot).await?;
    let book = |bytes| slot.take(&[(Resource::BodyBytes, bytes)]);
    match encoding.map(HeaderValue::as_bytes) {
        None | Some(b"identity") => Ok(sent),
        Some(b"gzip") => inflate(GzDecoder::new(Rationed::new(&sent)), limit, book).await,
        Some(b"deflate") => inflate(ZlibDecoder::new(Rationed::new(&sent)), limit, book).await,
        Some(_) => {
            let why = "Content-Encoding must be gzip or deflate, or left out";
            Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, why))
        }
    }
}

async fn collect(body: Body, limit: usize, slot: &Slot) -> Result<Bytes, Problem> {
    let declared = within(body.size_hint().lower().try_into().unwrap_or(usize::MAX), limit)?;
    let (mut pieces, mut whole) = (body.into_data_stream(), Vec::new());
    let broken = |_| Problem::bad_request("the body broke off before its end");
    while let Some(piece) = pieces.try_next().await.map_err(broken)? {
        if whole.is_empty() && piece.len() == declared {
            // Most bodies come in one read, and are never copied.
            return Ok(piece);
        }
        within(whole.len() + piece.len(), limit)?;
        slot.take(&[(Resource::BodyBytes, piece.len())])?;
        whole.reserve(declared.saturating_sub(whole.len()));
        whole.extend_from_slice(&piece);
    }
    Ok(whole.into())
}

async fn inflate(
    decoder: impl Read,
    limit: usize,
    book: impl Fn(usize) -> Result<(), Problem>,
) -> Result<Bytes, Problem> {
    let (mut decoder, mut whole) = (decoder.take(limit as u64 + 1), Vec::new());
    let mut cpu = Duration::ZERO;
    loop {
        let (began, cpu_before, bytes_before) = (Instant::now(), thread_cpu(), whole.len());
        let has_ended = loop {
            match decoder.read_to_end(&mut whole) {
                Ok(_) => break true,
                Err(why) if why.kind() != ErrorKind::WouldBlock => {
                    return Err(Problem::bad_request(format!(
                        "the body does not decompress: {why}"
                    )));
                }
                Err(_) if began.elapsed() >= MOMENT => break false,
                Err(_) => {}
            }
        };
        within(whole.len(), limit)?;
        if has_ended {
            return Ok(whole.into());
        }
        book(whole.len() - bytes_before)?;
        cpu += thread_cpu().saturating_sub(cpu_before);
        if cpu > CPU_MAX + CPU_A_BYTE.mul_f64(whole.len() as f64) {
            let why = "the body takes too long to decompress for its size; send it uncompressed";
            return Err(Problem::bad_request(why));
        }
        yield_now().await;
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn within(bytes: usize, limit: usize) -> Result<usize, Problem> {
    let why = format_args!("the body is larger than {limit} bytes; send fewer tokens");
    if bytes > limit { Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, why)) } else { Ok(bytes) }
}

/// Would block after each ration, since a decoder returns for nothing else until it has output.
struct Rationed<'a> {
    ration: &'a [u8],
    rest: &'a [u8],
}

impl<'a> Rationed<'a> {
    fn new(rest: &'a [u8]) -> Self {
        Self { ration: &[], rest }
    }
}

impl BufRead for Rationed<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.ration.is_empty() && !self.rest.is_empty() {
            (self.ration, self.rest) = self.rest.split_at(self.rest.len().min(RATION_BYTES));
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(self.ration)
    }

    fn consume(&mut self, bytes: usize) {
        self.ration.consume(bytes);
    }
}

impl Read for Rationed<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.ration.read(into)
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, io::Write};

    use flate2::{Compression, GzBuilder, write::ZlibEncoder};

    use super::*;

    const LIMIT: usize = 4 << 20;

    fn deflated(plain: &[u8]) -> Vec<u8> {
        let mut encoder = ZlibEncoder::new(Vec::new(), Compression::default());
        encoder.write_all(plain).unwrap();
        encoder.finish().unwrap()
    }

    async fn undeflated(sent: &[u8]) -> Result<Bytes, Problem> {
        inflate(ZlibDecoder::new(Rationed::new(sent)), LIMIT, |_| Ok(())).await
    }

    #[tokio::test]
    async fn a_body_comes_out_whole_wherever_the_rations_end_and_a_cut_one_does_not() {
        for length in (0..3 * RATION_BYTES).chain([LIMIT]) {
            let plain = Vec::from_iter((0..length).map(|_| rand::random_range(0..200u8)));
            let sent = deflated(&plain);
            assert_eq!(undeflated(&sent).await.unwrap(), plain);
            assert!(undeflated(&sent[..sent.len() - 1]).await.is_err());

            let named = GzBuilder::new().filename(vec![b'a'; length % 300]);
            let mut encoder = named.write(Vec::new(), Compression::fast());
            encoder.write_all(&plain).unwrap();
            let sent = encoder.finish().unwrap();
            let decoder = GzDecoder::new(Rationed::new(&sent));
            assert_eq!(inflate(decoder, LIMIT, |_| Ok(())).await.unwrap(), plain);
        }
        assert_eq!(undeflated(&deflated(&vec![0; LIMIT + 1])).await.unwrap_err().status, 413);
    }

    #[tokio::test]
    async fn empty_blocks_are_refused_and_others_have_turns_meanwhile() {
        // Four blocks, each: not the last, fixed codes, end of block.
        let empty = &(0..4).map(|block| 0b010u64 << (10 * block)).sum::<u64>().to_le_bytes()[..5];
        let (plain, turns) = (deflated(b"{}"), Cell::new(0));
        let padded = |count| [&plain[..2], &empty.repeat(count), &plain[2..]].concat();
        assert_eq!(undeflated(&padded(100)).await.unwrap(), &b"{}"[..]);
        let (sent, other) = (padded(LIMIT / 5), async {
            loop {
                turns.set(turns.get() + 1);
                yield_now().await;
            }
        });
        tokio::select! {
            () = other => {}
            got = undeflated(&sent) => assert!(got.unwrap_err().message.contains("too long")),
        }
        assert!(turns.get() >= 10);
    }
}
