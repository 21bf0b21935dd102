//! A card without error correction, beneath whatever the volunteer does to check its own work.

use std::sync::Arc;

use hearthmesh_batching::Twice;
use hearthmesh_engine::{Backend, BackendError, Step};
use hearthmesh_exact::{
    Chunk, Device, DeviceError, Head, HeadKernel, Rows, Stage, StageKernel,
    cpu::{Cpu, CpuOptions},
};
use hearthmesh_model::Tensor;

use super::passes::Passes;

const THREADS_FOR_A_CARD: usize = 4;

/// Flips one bit of the output in some passes over a hop's first step. Every later step and turn is signed
/// together with that one, so the rate is that of whole hops, however long they are.
pub struct Flipping {
    backend: Arc<dyn Backend>,
    rate: f64,
}

impl Flipping {
    pub fn around(backend: Arc<dyn Backend>, rate: f64) -> Arc<dyn Backend> {
        if rate > 0.0 { Arc::new(Self { backend, rate }) } else { backend }
    }
}

fn flip_a_bit(tensor: &Tensor) -> Tensor {
    let mut bytes = tensor.bytes().to_vec();
    let bit = rand::random_range(0..8 * bytes.len());
    bytes[bit / 8] ^= 1 << (bit % 8);
    Tensor::new(tensor.element(), tensor.width(), bytes.into()).expect("its shape is the same")
}

impl Backend for Flipping {
    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let mut outputs = self.backend.run_steps(steps);
        for (step, output) in steps.iter().zip(&mut outputs) {
            if let Ok(output) = output
                && step.position == 0
                && rand::random_bool(self.rate)
            {
                *output = flip_a_bit(output);
            }
        }
        outputs
    }

    fn close(&self, session: u64) {
        self.backend.close(session);
    }

    fn sessions_max(&self) -> u32 {
        self.backend.sessions_max()
    }
}

/// Such a card for a converted model, behind the guard that a volunteer gives a GPU.
pub fn guarded_card(rate: f64, passes: Option<&Passes>) -> Result<Arc<dyn Device>, DeviceError> {
    // A large model's pass would outlast a card's on one thread.
    let threads = if passes.is_some() { THREADS_FOR_A_CARD } else { 1 };
    let usual = CpuOptions::default();
    let inner = Cpu::new(CpuOptions { threads: usual.threads.min(threads), ..usual })?;
    let card: Arc<dyn Device> = Arc::new(Card { inner, rate });
    Ok(Arc::new(Twice(passes.map_or(card.clone(), |it| it.on_device(card)))))
}

/// A device, or one of its kernels, that flips bits as [`Flipping`] does.
struct Card<Inner> {
    inner: Inner,
    rate: f64,
}

impl Device for Card<Cpu> {
    fn name(&self) -> String {
        format!("{} that flips bits", self.inner.name())
    }

    fn has_lazy_caches(&self) -> bool {
        self.inner.has_lazy_caches()
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        Ok(Box::new(Card { inner: self.inner.load_stage(stage, pages)?, rate: self.rate }))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        self.inner.load_head(head)
    }
}

impl StageKernel for Card<Box<dyn StageKernel>> {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        let (mut output, mut first) = (self.inner.run(chunks, input)?, 0);
        for chunk in chunks {
            let values = first..first + chunk.rows * input.width;
            first = values.end;
            if chunk.position == 0 && rand::random_bool(self.rate) {
                output.values[rand::random_range(values)] ^= 1 << rand::random_range(0..8);
            }
        }
        Ok(output)
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_engine::Options;
    use hearthmesh_model::{Element, Model};

    use super::*;

    #[test]
    fn that_share_of_passes_has_one_flipped_bit_each() {
        let model = Model::generate(1, 64);
        let exact = hearthmesh_engine::open_exact(&model, 0, &Options::default(), 0).unwrap();
        let x = Tensor::round(&model.known_input().slice(0..1), Element::F32);
        let (right, flipping) = (exact.run(&x).unwrap(), Flipping::around(exact, 0.25));
        let flipped_bits = (0..4000).map(|_| {
            let y = flipping.run(&x).unwrap();
            y.bytes().iter().zip(right.bytes()).map(|(a, b)| (a ^ b).count_ones()).sum::<u32>()
        });
        let flipped_bits: Vec<_> = flipped_bits.collect();
        assert_eq!(flipped_bits.iter().max(), Some(&1));
        assert!(flipped_bits.iter().sum::<u32>().abs_diff(1000) < 170);
    }
}
