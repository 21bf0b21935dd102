//! The guard against flipped bits, for a device whose memory corrects no errors. In `exact` one flip is a hit.
//!
//! Invariants:
//! - An output leaves only if a row and its *twin* both gave it. The twin has pages of its own in the KV cache,
//!   so a flip in either cache shows in the first pass that it changes, like one in a step's own values.
//! - The two share only the weights, which every [kernel](StageKernel::run) holds to checksums.
//! - They share a reading of the weights only on a device that [checks its products](Device::checks_products).

use std::sync::Arc;

use hearthmesh_exact::{Chunk, Device, DeviceError, Head, HeadKernel, Rows, Stage, StageKernel};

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

/// What `both` gives for the rows and for their twins, once they agree.
fn agree<T: PartialEq>(
    reads_cache: bool,
    mut both: impl FnMut() -> Result<[T; 2], DeviceError>,
) -> Result<T, DeviceError> {
    let mut tries = 0;
    loop {
        let why = match both() {
            Ok([output, twin]) if output == twin => return Ok(output),
            Ok(_) if reads_cache => DeviceError::Failed("a bit has flipped in its memory".into()),
            Ok(_) => DeviceError::Damaged("a step's values".into()),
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

fn with_twins(rows: &Rows) -> Rows {
    let mut all = rows.clone();
    all.append(rows);
    all
}

impl StageKernel for Guarded<Box<dyn StageKernel>> {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        let pages = Vec::from_iter([0, 1].into_iter().flat_map(|side| {
            chunks.iter().map(move |it| Vec::from_iter(it.pages.iter().map(|page| 2 * page + side)))
        }));
        let all = chunks.iter().cycle().zip(&pages).map(|(it, pages)| Chunk { pages, ..*it });
        let (all, count) = (Vec::from_iter(all), input.count());
        agree(chunks.iter().any(|chunk| chunk.position > 0), || {
            if self.has_one_pass {
                let output = self.kernel.run(&all, &with_twins(input))?;
                return Ok([output.slice(0..count), output.slice(count..2 * count)]);
            }
            let (own, twins) = all.split_at(chunks.len());
            Ok([self.kernel.run(own, input)?, self.kernel.run(twins, input)?])
        })
    }

    fn positions_max(&self) -> usize {
        self.kernel.positions_max()
    }
}

impl HeadKernel for Guarded<Box<dyn HeadKernel>> {
    fn logits(&mut self, rows: &Rows) -> Result<Vec<f32>, DeviceError> {
        agree(false, || {
            if self.has_one_pass {
                let mut logits = self.kernel.logits(&with_twins(rows))?;
                let twins = logits.split_off(logits.len() / 2);
                return Ok([logits, twins]);
            }
            Ok([self.kernel.logits(rows)?, self.kernel.logits(rows)?])
        })
    }
}
