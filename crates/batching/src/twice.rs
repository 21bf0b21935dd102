//! The guard against flipped bits, for a device whose memory corrects no errors. In `exact` one flip is a hit.
//!
//! Invariants:
//! - An output leaves only if two kernels gave it, each from its own copy of the weights and of the KV cache.
//!   So a flip in either copy shows in the first pass that it changes, like one in the arithmetic.
//! - Copies that differ on rows which need no cache have damaged weights, and are reported so.

use std::sync::Arc;

use hearthmesh_exact::{Chunk, Device, DeviceError, Head, HeadKernel, Rows, Stage, StageKernel};

/// A pass may be repeated, since it writes the same keys and values again. A flip that outlasts so many is
/// in memory.
const TRIES: usize = 4;

/// A device that computes everything twice, in twice the memory.
pub struct Twice(pub Arc<dyn Device>);

struct Pair<Kernel>([Kernel; 2]);

impl Device for Twice {
    fn name(&self) -> String {
        format!("{}, guarded", self.0.name())
    }

    fn has_lazy_caches(&self) -> bool {
        self.0.has_lazy_caches()
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        Ok(Box::new(Pair([self.0.load_stage(stage, pages)?, self.0.load_stage(stage, pages)?])))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        Ok(Box::new(Pair([self.0.load_head(head)?, self.0.load_head(head)?])))
    }
}

impl<Kernel> Pair<Kernel> {
    /// What both make of a `pass`, once they agree.
    fn agree<T: PartialEq>(
        &mut self,
        reads_cache: bool,
        pass: impl Fn(&mut Kernel) -> Result<T, DeviceError>,
    ) -> Result<T, DeviceError> {
        for _ in 0..TRIES {
            let output = pass(&mut self.0[0])?;
            if output == pass(&mut self.0[1])? {
                return Ok(output);
            }
            tracing::warn!("a step gave two results, so a bit has flipped; neither is used");
        }
        Err(match reads_cache {
            true => DeviceError::Failed("a bit has flipped in its memory".into()),
            false => DeviceError::Damaged("its two copies of the weights differ".into()),
        })
    }
}

impl StageKernel for Pair<Box<dyn StageKernel>> {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        let reads_cache = chunks.iter().any(|chunk| chunk.position > 0);
        self.agree(reads_cache, |kernel| kernel.run(chunks, input))
    }

    fn positions_max(&self) -> usize {
        self.0[0].positions_max()
    }
}

impl HeadKernel for Pair<Box<dyn HeadKernel>> {
    fn logits(&mut self, rows: &Rows) -> Result<Vec<f32>, DeviceError> {
        self.agree(false, |kernel| kernel.logits(rows))
    }
}
