//! The guard against flipped bits, for a device whose memory corrects no errors. In `exact` one flip is a hit.
//!
//! Invariants:
//! - An output leaves only if a row and its *twin* both gave it. The twin has pages of its own in the KV cache,
//!   so a flip in either cache shows in the first pass that it changes, like one in a step's own values.
//! - The two share only the weights, which every [kernel](StageKernel::run) holds to checksums.
//! - They share a reading of the weights only on a device that [checks its products](Device::checks_products).

use std::{ops::Range, sync::Arc};

use hearthmesh_exact::{
    Chunk, Device, DeviceError, Head, HeadKernel, Round, Rows, Stage, StageKernel,
};

/// A pass may be repeated, since it writes the same keys and values again. A flip that outlasts so many is
/// in memory.
const TRIES: usize = 4;

/// A device that computes every row twice, with twice the KV cache. On a GPU that takes one pass.
pub struct Twice(pub Arc<dyn Device>);

struct Guarded<Kernel> {
    kernel: Kernel,
    has_one_pass: bool,
}

impl Device for Twice {
    fn name(&self) -> String {
        format!("{}, guarded", self.0.name())
    }

    fn has_lazy_caches(&self) -> bool {
        self.0.has_lazy_caches()
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        let kernel = self.0.load_stage(stage, pages.saturating_mul(2))?;
        Ok(Box::new(Guarded { kernel, has_one_pass: self.0.checks_products() }))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        let kernel = self.0.load_head(head)?;
        Ok(Box::new(Guarded { kernel, has_one_pass: self.0.checks_products() }))
    }
}

/// A chunk as the kernel gets it.
struct Part<'a> {
    chunk: Chunk<'a>,
    /// Of the input.
    rows: Range<usize>,
    is_twin: bool,
    is_guarded: bool,
}

/// The first output of a `pass`, which gives none if a row and its twin disagree.
fn agreed<T>(
    reads_cache: bool,
    mut pass: impl FnMut() -> Result<Option<T>, DeviceError>,
) -> Result<T, DeviceError> {
    let mut tries = 0;
    loop {
        let why = match pass() {
            Ok(Some(output)) => return Ok(output),
            Ok(None) if reads_cache => {
                DeviceError::Failed("a bit has flipped in its memory".into())
            }
            Ok(None) => DeviceError::Damaged("a step's values".into()),
            Err(damaged @ DeviceError::Damaged(_)) => damaged,
            Err(other) => return Err(other),
        };
        tracing::warn!("a bit has flipped in a step, whose result is not used");
        tries += 1;
        if tries == TRIES {
            return Err(why);
        }
    }
}

impl Guarded<Box<dyn StageKernel>> {
    /// The output for `input`, if its `parts` agree with their twins.
    fn compare(&mut self, parts: &[Part<'_>], input: &Rows) -> Result<Option<Rows>, DeviceError> {
        let [mut output, mut guarded, mut twins] = [(); 3].map(|()| Rows::new(input.width));
        for pass in parts.chunk_by(|a, b| self.has_one_pass || a.is_twin == b.is_twin) {
            let mut own = Rows::new(input.width);
            pass.iter().for_each(|it| own.append_some(input, it.rows.clone()));
            let (chunks, mut end) = (Vec::from_iter(pass.iter().map(|it| it.chunk)), 0);
            let results = self.kernel.run(&chunks, &own)?;
            for part in pass {
                let rows = end..end + part.chunk.rows;
                end = rows.end;
                if part.is_twin {
                    twins.append_some(&results, rows);
                    continue;
                }
                let first = output.count();
                output.append_some(&results, rows);
                if part.is_guarded {
                    guarded.append_some(&output, first..output.count());
                }
            }
        }
        Ok((guarded == twins).then_some(output))
    }
}

impl StageKernel for Guarded<Box<dyn StageKernel>> {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        self.run_guarding(chunks, &vec![true; chunks.len()], input)
    }

    fn run_guarding(
        &mut self,
        chunks: &[Chunk<'_>],
        are_guarded: &[bool],
        input: &Rows,
    ) -> Result<Rows, DeviceError> {
        let pages = Vec::from_iter(chunks.iter().map(|chunk| {
            [0, 1].map(|side| Vec::from_iter(chunk.pages.iter().map(|page| 2 * page + side)))
        }));
        let mut parts = Vec::new();
        for round in Round::all_of(chunks) {
            for is_twin in [false, true] {
                let mut end = round.rows.start;
                for at in round.chunks.clone() {
                    let chunk = Chunk { pages: &pages[at][usize::from(is_twin)], ..chunks[at] };
                    let (rows, is_guarded) = (end..end + chunk.rows, are_guarded[at]);
                    end = rows.end;
                    parts.extend((is_guarded || !is_twin).then_some(Part {
                        chunk,
                        rows,
                        is_twin,
                        is_guarded,
                    }));
                }
            }
        }
        parts.sort_by_key(|it| it.is_twin && !self.has_one_pass);
        agreed(chunks.iter().any(|chunk| chunk.position > 0), || self.compare(&parts, input))
    }

    fn positions_max(&self) -> usize {
        self.kernel.positions_max()
    }

    fn spare_lanes(&self) -> usize {
        self.kernel.spare_lanes()
    }
}

impl HeadKernel for Guarded<Box<dyn HeadKernel>> {
    fn logits(&mut self, rows: &Rows) -> Result<Vec<f32>, DeviceError> {
        agreed(false, || {
            let (logits, twins) = if self.has_one_pass {
                let mut both = rows.clone();
                both.append(rows);
                let mut logits = self.kernel.logits(&both)?;
                let twins = logits.split_off(logits.len() / 2);
                (logits, twins)
            } else {
                (self.kernel.logits(rows)?, self.kernel.logits(rows)?)
            };
            Ok((logits == twins).then_some(logits))
        })
    }
}
