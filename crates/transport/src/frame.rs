//! Cuts a byte stream into frames. No I/O.
//!
//! A frame is a kind (1 byte), a call number and a length (4 each, little-endian), then its body. A long
//! message may come in pieces, so that other frames can pass between them.
//!
//! Invariant: a length above the limit is refused before any of the body is kept, and memory for a
//! long body is taken only as the body arrives.

use bytes::{Buf, Bytes};

use crate::PeerMisbehaved;

/// Bytes before each frame's body.
pub const HEAD_BYTES: usize = 9;

/// The most memory that a peer can reserve by announcing a length alone.
const RESERVED_BYTES: usize = 64 << 10;

/// Each piece has a head and a TLS record of its own.
pub(crate) const PIECE_OVERHEAD_BYTES: usize = HEAD_BYTES + RECORD_BYTES.0;
/// A piece takes at most so many seconds, if that is a packet or more, since a token may have to wait for it.
const PIECE_S: f64 = 0.002;
/// TLS 1.3 adds so many bytes to each record of up to so many, and TCP over IPv4 to each packet.
const RECORD_BYTES: (usize, usize) = (22, 16_384);
const PACKET_BYTES: (usize, usize) = (52, 1_448);

/// What a frame of so many bytes takes on a line.
pub fn with_headers(frame_bytes: usize) -> usize {
    let wrap = |bytes: usize, (header, most): (usize, usize)| bytes + header * bytes.div_ceil(most);
    wrap(wrap(frame_bytes, RECORD_BYTES), PACKET_BYTES)
}

/// What it takes of the line to acknowledge a frame of so many bytes. TCP answers every second packet.
pub(crate) fn acknowledgement_bytes(frame_bytes: usize) -> usize {
    PACKET_BYTES.0 * frame_bytes.div_ceil(2 * PACKET_BYTES.1)
}

/// The body of one piece of a long message, on a line of this speed. With its head it fills whole packets.
pub(crate) fn piece_bytes(bytes_per_s: f64) -> usize {
    let bytes = ((bytes_per_s * PIECE_S) as usize).clamp(PACKET_BYTES.1, RECORD_BYTES.1);
    bytes - bytes % PACKET_BYTES.1 - PIECE_OVERHEAD_BYTES
}

/// What a frame is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Expects nothing back.
    Message,
    /// Expects a `Reply` or a `Decline` with the same call number.
    Call,
    /// Answers a call.
    Reply,
    /// Says that a call will get no answer.
    Decline,
    /// Part of a `Message`, of which more follows. A [`Deframer`] gives only the whole.
    Piece,
    /// The rest of it.
    LastPiece,
}

impl Kind {
    /// Whether it ends a call.
    pub fn answers(self) -> bool {
        matches!(self, Self::Reply | Self::Decline)
    }
}

/// One unit of a link's traffic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// What it is for.
    pub kind: Kind,
    /// Pairs a call with its answer.
    pub call: u32,
    /// Shorter than 4 GiB.
    pub body: Bytes,
}

impl Frame {
    /// The bytes that go before the body.
    pub fn head(&self) -> [u8; HEAD_BYTES] {
        let mut head = [self.kind as u8; HEAD_BYTES];
        head[1..5].copy_from_slice(&self.call.to_le_bytes());
        head[5..].copy_from_slice(&(self.body.len() as u32).to_le_bytes());
        head
    }

    /// Head and body together.
    pub fn size_bytes(&self) -> usize {
        HEAD_BYTES + self.body.len()
    }
}

/// Reassembles frames from reads of any size.
#[derive(Default)]
pub struct Deframer {
    head: [u8; HEAD_BYTES],
    head_bytes: usize,
    body: Vec<u8>,
    /// Of a message that has not ended.
    pieces: Vec<u8>,
}

impl Deframer {
    /// Consumes `input` up to the end of one frame and returns it, or consumes it all.
    pub fn next(
        &mut self,
        input: &mut Bytes,
        limit_bytes: usize,
    ) -> Result<Option<Frame>, PeerMisbehaved> {
        while let Some(frame) = self.cut(input, limit_bytes)? {
            if !matches!(frame.kind, Kind::Piece | Kind::LastPiece) {
                return Ok(Some(frame));
            }
            self.pieces.extend_from_slice(&frame.body);
            if frame.kind == Kind::LastPiece {
                let body = std::mem::take(&mut self.pieces).into();
                return Ok(Some(Frame { kind: Kind::Message, call: 0, body }));
            }
        }
        Ok(None)
    }

    fn cut(
        &mut self,
        input: &mut Bytes,
        limit_bytes: usize,
    ) -> Result<Option<Frame>, PeerMisbehaved> {
        let taken = input.len().min(HEAD_BYTES - self.head_bytes);
        input.copy_to_slice(&mut self.head[self.head_bytes..][..taken]);
        self.head_bytes += taken;
        if self.head_bytes < HEAD_BYTES {
            return Ok(None);
        }

        let kinds =
            [Kind::Message, Kind::Call, Kind::Reply, Kind::Decline, Kind::Piece, Kind::LastPiece];
        let kind = *kinds.get(usize::from(self.head[0])).ok_or(PeerMisbehaved::UnknownFrame)?;
        let length = self.word(5) as usize;
        let earlier =
            if matches!(kind, Kind::Piece | Kind::LastPiece) { self.pieces.len() } else { 0 };
        if earlier + length > limit_bytes {
            return Err(PeerMisbehaved::FrameTooLarge);
        }

        let piece = input.split_to(input.len().min(length - self.body.len()));
        if piece.len() == length {
            // Most frames come in one read, and are not copied.
            self.head_bytes = 0;
            return Ok(Some(Frame { kind, call: self.word(1), body: piece }));
        }
        let held = self.body.len() + piece.len();
        if held > self.body.capacity() {
            // Growing fourfold keeps copies few, and memory in proportion to what has come.
            self.body.reserve_exact((held * 4).max(RESERVED_BYTES).min(length) - self.body.len());
        }
        self.body.extend_from_slice(&piece);
        if held < length {
            return Ok(None);
        }
        self.head_bytes = 0;
        Ok(Some(Frame { kind, call: self.word(1), body: std::mem::take(&mut self.body).into() }))
    }

    /// How much of an unfinished frame has arrived; zero between frames. Pieces do not count, since a
    /// sender with a cap may take any time between two.
    pub(crate) fn unfinished_bytes(&self) -> usize {
        self.head_bytes + self.body.len()
    }

    fn word(&self, at: usize) -> u32 {
        u32::from_le_bytes(std::array::from_fn(|i| self.head[at + i]))
    }
}
