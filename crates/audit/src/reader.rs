//! The auditor's side of the tests: from a recomputed hop to what the judge is told of it.
//!
//! Direction is read from one row of each request, picked in secret. One row costs microseconds,
//! and unlike a sum over rows it does not magnify a small honest bias in a large request.

use std::sync::Arc;

use hearthmesh_model::{Class, Element, Matrix, Model, Tensor, lanes::dot};
use hearthmesh_protocol::{
    BadRowProof, BadSignature, Digest, Hop, HopSignature, Outcome, Reading, RequestId, RoleSecret,
    RowProof, SKETCH_LEN,
};
use serde::{Deserialize, Serialize};

use crate::{
    Block, Calibrated, Measurement,
    direction::{quantised, unexplained},
    span::{self, HopError},
};

/// Cosines between unrelated errors are larger in narrower rows, so those are scaled to this width.
const USUAL_WIDTH: usize = 256;

/// Next to no honest row of the stand-in drifts by more.
const LOUD_ROW: f32 = 0.75;
/// No row of a language model does that its volunteer has checked.
const LOUD_ROW_OF_SESSION: f32 = 0.5;
/// The drift in `exact` of a row with one wrong value: the least that a wrong hash shows.
const WRONG_HASH_DRIFT: f32 = 2.0;

/// Holds the secret projection. Every auditor of a pool has the same.
pub struct Reader {
    loud_row: f32,
    row_key: [u8; 32],
    shadow_key: [u8; 32],
    /// For each channel, the value of the sketch that it joins, and its sign there.
    projection: Vec<(usize, f32)>,
}

/// What is kept of a hop's error, to compare with that of the next hop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Residual {
    /// See [`Measurement::reference`].
    pub reference: Option<Matrix>,
    /// Of its secret row.
    direction: Vec<f32>,
    error: Arc<HopError>,
    /// That of the hop before, unless the two are already known to add up to too much.
    earlier: Option<Arc<HopError>>,
}

impl Reader {
    /// For a pool that serves `model`.
    pub fn new(secret: &RoleSecret, model: &Model) -> Self {
        let width = model.width();
        let key = secret.derive("hearthmesh sketch");
        let mut channels: Vec<_> = (0..width)
            .map(|channel| (secret_number(&key, &(channel as u64).to_le_bytes()), channel))
            .collect();
        channels.sort_unstable();
        let mut projection = vec![(0, 0.0); width];
        for (rank, (number, channel)) in channels.into_iter().enumerate() {
            projection[channel] = (rank % SKETCH_LEN, if number & 1 == 0 { 1.0 } else { -1.0 });
        }
        Self {
            loud_row: if model.language().is_some() { LOUD_ROW_OF_SESSION } else { LOUD_ROW },
            row_key: secret.derive("hearthmesh row"),
            shadow_key: secret.derive("hearthmesh shadows"),
            projection,
        }
    }

    /// Recomputes the hop that was signed so, whose tensors the caller has matched to it. The
    /// signature is checked only if the hop is to be shown as a row proof.
    ///
    /// `before` is what this returned for the stage before in the same attempt, if that was checked.
    pub fn examine(
        &self,
        block: &dyn Block,
        (hop, signature): (&Hop, HopSignature),
        dither: u64,
        (input, output): (&Tensor, &Tensor),
        before: Option<&Residual>,
    ) -> Result<(Outcome, Option<Residual>), BadSignature> {
        let (x, y) = (input.unpack(), output.unpack());
        let seed = self.seed(hop.first);
        let measured =
            block.seeded(seed, dither).as_deref().unwrap_or(block).measure(&x, &y, hop.class);
        let cut = |row| {
            let signed_hop = hop.check(signature)?;
            Ok(RowProof {
                seed,
                dither,
                ..RowProof::cut(&signed_hop, (input, block.rows_needed(row)), (output, row))
            })
        };
        if let Some(beyond) = measured.beyond {
            let row_proof = Box::new(cut(beyond.row)?);
            return Ok((Outcome::Beyond { drift: beyond.drift, row_proof }, None));
        }
        let (reading, residual) = self.read(hop.request, (&x, &y), measured, before);
        Ok((Outcome::Within(reading), Some(residual)))
    }

    /// Judges a hop in `exact` whose output nobody shows, by its `input` and the hash that it signed. It
    /// is a hit or else unseen, and then its output is given too, if that is sure to be the reference's.
    pub fn examine_hash(
        &self,
        block: &dyn Block,
        (hop, signature): (&Hop, HopSignature),
        input: &Tensor,
    ) -> Result<(Outcome, Option<Tensor>), BadSignature> {
        let is_signed = Digest::of(input) == hop.input;
        match is_signed.then(|| exact_output(block, hop, &input.unpack())).flatten() {
            Some(output) if Digest::of(&output) != hop.output => {
                let row_proof = RowProof::of_input(&hop.check(signature)?, input);
                let row_proof = Box::new(RowProof { seed: self.seed(hop.first), ..row_proof });
                Ok((Outcome::Beyond { drift: WRONG_HASH_DRIFT, row_proof }, None))
            }
            output => Ok((Outcome::Unseen, output)),
        }
    }

    /// Sums up a hop that is inside the bound, from its input, its output and their measurement.
    pub fn read(
        &self,
        request: RequestId,
        (x, y): (&Matrix, &Matrix),
        mut measured: Measurement,
        before: Option<&Residual>,
    ) -> (Reading, Residual) {
        let row = self.row(request, x.rows());
        let branch = y.row(row).iter().zip(x.row(row)).map(|(y, x)| y - x).collect();
        let direction = unexplained(measured.error.row(row).to_vec(), x.row(row), branch);
        let (level, worst) = (measured.level, measured.error.row(measured.worst_row));
        let has_loud_row = dot(worst, worst).sqrt() > self.loud_row;
        let reference = measured.reference.take();
        let error = Arc::new(HopError::new(measured));
        let excess = before.is_some_and(|before| before.excess(&error));
        let reading = Reading {
            level,
            has_loud_row,
            sketch: self.sketch(&direction),
            alignment: before.map(|before| before.alignment(&direction)),
            excess,
        };
        let earlier = before.filter(|_| !excess).map(|it| it.error.clone());
        let residual = Residual { reference, direction, error, earlier };
        (reading, residual)
    }

    /// Of the shadows for all hops on the KV caches that the attempt `first` began. With new ones for
    /// each turn, a row near its bound could be tried again and again.
    pub fn seed(&self, first: RequestId) -> u64 {
        secret_number(&self.shadow_key, &first.0)
    }

    /// The row of an attempt whose direction is read.
    fn row(&self, request: RequestId, rows: usize) -> usize {
        (secret_number(&self.row_key, &request.0) % rows.max(1) as u64) as usize
    }

    fn sketch(&self, direction: &[f32]) -> [i8; SKETCH_LEN] {
        let mut sums = [0.0; SKETCH_LEN];
        for (value, (place, sign)) in direction.iter().zip(&self.projection) {
            sums[place % SKETCH_LEN] += sign * value;
        }
        quantised(&sums).try_into().expect("as long as the sums")
    }
}

impl Residual {
    /// The cosine between two errors, as [`Reading::alignment`] holds it.
    fn alignment(&self, next: &[f32]) -> i8 {
        let narrowness = (next.len().min(USUAL_WIDTH) as f32 / USUAL_WIDTH as f32).sqrt();
        (127.0 * narrowness * dot(&self.direction, next)).round() as i8
    }

    fn excess(&self, next: &HopError) -> bool {
        let of_three = |first: &Arc<HopError>| span::excess(&[first, &self.error, next]);
        span::excess(&[&self.error, next]) || self.earlier.as_ref().is_some_and(of_three)
    }
}

/// The drift of the row that `row_proof` shows, recomputed from nothing else. It must be of a hop of
/// `model`. None if its input rows are not those that its output row depends on.
pub fn recheck(model: &Model, row_proof: &RowProof) -> Result<Option<f32>, BadRowProof> {
    let block = model.block(row_proof.hop.stage.position());
    if row_proof.output_proof.is_empty() {
        let right = exact_output(&*block, &row_proof.hop, &row_proof.open_input()?);
        let is_wrong = right.map(|it| Digest::of(&it) != row_proof.hop.output);
        return Ok(is_wrong.map(|is_wrong| if is_wrong { WRONG_HASH_DRIFT } else { 0.0 }));
    }
    let shown = row_proof.input_rows.start as usize..row_proof.input_rows.end as usize;
    if shown != block.rows_needed(row_proof.row as usize) {
        return Ok(None);
    }
    let (input, output) = row_proof.open()?;
    let block = block.seeded(row_proof.seed, row_proof.dither).unwrap_or(block);
    Ok(Some(block.drift(&input, &output, row_proof.hop.class)[input.rows() - 1].min(f32::MAX)))
}

/// The one output that an honest volunteer can have signed for in `hop`, whose whole input is `x`. There
/// is none in a coarse class, nor where a value is not finite, since NaNs differ in their bits.
fn exact_output(block: &dyn Block, hop: &Hop, x: &Matrix) -> Option<Tensor> {
    let is_finite = x.values().iter().all(|value| value.is_finite());
    (hop.class == Class::Exact && x.rows() == hop.rows as usize && is_finite).then_some(())?;
    let reference = block.reference(x);
    // A narrower type will do if it holds every bit.
    let stored = [hop.output.element, Element::F32].map(|it| Tensor::round(&reference, it));
    let mut output = stored
        .into_iter()
        .find(|it| it.is_finite() && it.unpack().values() == reference.values())?;
    output.rewinds = x.rewinds.clone();
    Some(output)
}

fn secret_number(key: &[u8; 32], subject: &[u8]) -> u64 {
    let hash = blake3::keyed_hash(key, subject);
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
