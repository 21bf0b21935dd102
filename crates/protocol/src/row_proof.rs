//! One row of one signed hop, with proof that it is what the volunteer signed for.
//!
//! Signed hops hold BLAKE3 hashes, which are Merkle trees, so a row can be proved without the rest of
//! its tensor. That caps the size of evidence, and how much of a user's activations it publishes.

use std::{
    io::{self, Cursor, Read},
    mem::take,
    ops::Range,
};

use bytes::Bytes;
use hearthmesh_model::{Matrix, Rewinds, Tensor};
use serde::{Deserialize, Serialize};

use crate::{CheckedHop, Digest, Hop, HopSignature, decode, encode};

/// A row of a hop's output, with the rows that its drift depends on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowProof {
    /// What the volunteer signed.
    pub hop: Hop,
    /// Its signature.
    #[serde(with = "crate::hop_signature::stored")]
    pub signature: HopSignature,
    /// Those whose digest it signed.
    pub rewinds: Rewinds,
    /// The output row shown.
    pub row: u32,
    /// The rows shown, of the input and of the output. The last is `row`.
    pub input_rows: Range<u32>,
    /// Those rows, with their path to the input's hash.
    pub input_proof: Bytes,
    /// The same of the output. Empty if that was withheld: see [`Self::of_input`].
    pub output_proof: Bytes,
    /// Of the shadows that made the row's bound, if it has any. Secret until now.
    pub seed: u64,
    /// Of the volunteer's dither, which those shadows share.
    pub dither: u64,
    /// Where the two proofs are, if they were too large to stay here. They are then empty.
    pub attachments: Vec<Attachment>,
}

/// Names one piece of a proof that is kept outside the ledger's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// Its BLAKE3 hash.
    pub hash: [u8; 32],
    /// Its length.
    pub bytes: u32,
}

/// A language model's row depends on all rows before it, which can be many megabytes.
const INLINE_BYTES_MAX: usize = 32 << 10;
/// Small enough to hold up no lease on the link that carries it.
const ATTACHMENT_BYTES_MAX: usize = 256 << 10;

/// Why a row proof proves nothing.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum BadRowProof {
    /// The signature is wrong.
    #[error("the volunteer did not sign this hop")]
    Unsigned,
    /// The rows are outside the tensor.
    #[error("the rows shown are not in the signed tensor")]
    NoSuchRows,
    /// The proof does not lead to the signed hash.
    #[error("the values shown are not those that the volunteer signed for")]
    OtherValues,
}

impl RowProof {
    /// Cuts `input_rows`, which end with `row`, out of both tensors of the hop that `signed_hop` signs.
    pub fn cut(
        signed_hop: &CheckedHop,
        (input, input_rows): (&Tensor, Range<usize>),
        (output, row): (&Tensor, usize),
    ) -> Self {
        Self {
            hop: signed_hop.hop,
            signature: signed_hop.signature,
            rewinds: input.rewinds.clone(),
            row: row as u32,
            input_rows: input_rows.start as u32..input_rows.end as u32,
            input_proof: prove(input, input_rows.clone()),
            output_proof: prove(output, input_rows),
            seed: 0,
            dither: 0,
            attachments: Vec::new(),
        }
    }

    /// For a hop in `exact` whose output nobody shows. All of its `input` is enough to tell that the hash
    /// that was signed for its output is not the reference's.
    pub fn of_input(signed_hop: &CheckedHop, input: &Tensor) -> Self {
        let whole = Self::cut(signed_hop, (input, 0..input.rows()), (input, input.rows() - 1));
        Self { output_proof: Bytes::new(), ..whole }
    }

    /// Takes large proofs out, and gives them as the pieces that [`Self::attachments`] then names.
    pub fn detach(&mut self) -> Vec<Bytes> {
        if self.input_proof.len() + self.output_proof.len() <= INLINE_BYTES_MAX {
            return Vec::new();
        }
        let whole = encode(&(take(&mut self.input_proof), take(&mut self.output_proof)));
        let pieces: Vec<_> =
            whole.chunks(ATTACHMENT_BYTES_MAX).map(|it| whole.slice_ref(it)).collect();
        let name =
            |it: &Bytes| Attachment { hash: blake3::hash(it).into(), bytes: it.len() as u32 };
        self.attachments = pieces.iter().map(name).collect();
        pieces
    }

    /// Takes its pieces off the front of `rest`, and puts its proofs back. None if they are not there.
    pub fn attach(&mut self, rest: &mut &[u8]) -> Option<()> {
        let mut whole = Vec::new();
        for Attachment { hash, bytes } in take(&mut self.attachments) {
            whole.extend(rest.split_off(..bytes as usize).filter(|it| blake3::hash(it) == hash)?);
        }
        if !whole.is_empty() {
            (self.input_proof, self.output_proof) = decode(&whole).ok()?;
        }
        Some(())
    }

    /// Checks the signature and both proofs, and gives the rows of the input and of the output.
    pub fn open(&self) -> Result<(Matrix, Matrix), BadRowProof> {
        let (input, hop) = (self.open_input()?, &self.hop);
        Ok((input, read(hop, hop.output, self.input_rows.clone(), &self.output_proof)?))
    }

    /// The same for the input alone.
    pub fn open_input(&self) -> Result<Matrix, BadRowProof> {
        let hop = &self.hop;
        hop.check(self.signature).map_err(|_| BadRowProof::Unsigned)?;
        if hop.rewinds != Hop::digest_of_rewinds(&self.rewinds) {
            return Err(BadRowProof::Unsigned);
        }
        let mut input = read(hop, hop.input, self.input_rows.clone(), &self.input_proof)?;
        input.rewinds = self.rewinds.clone();
        Ok(input)
    }
}

fn prove(tensor: &Tensor, rows: Range<usize>) -> Bytes {
    let row_bytes = tensor.element().row_bytes(tensor.width());
    let (tree, _) = bao::encode::outboard(tensor.bytes());
    let (start, len) = ((rows.start * row_bytes) as u64, (rows.len() * row_bytes) as u64);
    let (values, tree) = (Cursor::new(tensor.bytes()), Cursor::new(tree));
    let mut proof = Vec::new();
    bao::encode::SliceExtractor::new_outboard(values, tree, start, len)
        .read_to_end(&mut proof)
        .expect("reading memory cannot fail");
    proof.into()
}

fn read(hop: &Hop, digest: Digest, rows: Range<u32>, proof: &[u8]) -> Result<Matrix, BadRowProof> {
    let row_bytes = digest.element.row_bytes(hop.width as usize) as u64;
    if rows.is_empty() || rows.end > hop.rows || row_bytes.checked_mul(hop.rows.into()).is_none() {
        return Err(BadRowProof::NoSuchRows);
    }
    let (start, len) = (u64::from(rows.start) * row_bytes, rows.len() as u64 * row_bytes);
    let mut values = Vec::new();
    bao::decode::SliceDecoder::new(proof, &digest.hash.into(), start, len)
        .read_to_end(&mut values)
        .map_err(|_: io::Error| BadRowProof::OtherValues)?;
    let whole = values.len() as u64 == len;
    let tensor = Tensor::new(digest.element, hop.width as usize, values.into()).ok();
    tensor.filter(|_| whole).map(|tensor| tensor.unpack()).ok_or(BadRowProof::OtherValues)
}
