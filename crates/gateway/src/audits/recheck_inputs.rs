//! The stand-in's inputs whose rechecks may be made again. No tokens give those back, and volunteers that have lost
//! their hops need them long after the gateway has dropped its other tensors.

use std::collections::BTreeMap;

use hearthmesh_model::Tensor;

/// Some thousands of them. Beyond that the oldest are dropped.
const BYTES_MAX: usize = 128 << 20;

/// By their attempts' serials.
#[derive(Default)]
pub(crate) struct RecheckInputs(BTreeMap<u64, Tensor>);

impl RecheckInputs {
    /// Adds one, and lets go of those whose attempts the dispatcher no longer `remembers`.
    pub(crate) fn keep(&mut self, serial: u64, input: &Tensor, remembers: impl Fn(u64) -> bool) {
        // A copy, since it may pin the buffer that it was read into.
        self.0.insert(serial, Tensor::round(&input.unpack(), input.element()));
        self.0.retain(|serial, _| remembers(*serial));
        let mut bytes: usize = self.0.values().map(|it| it.bytes().len()).sum();
        while bytes > BYTES_MAX
            && let Some((_, oldest)) = self.0.pop_first()
        {
            bytes -= oldest.bytes().len();
        }
    }

    pub(crate) fn get(&self, serial: u64) -> Option<Tensor> {
        self.0.get(&serial).cloned()
    }
}
