//! Emulated and recorded hardware, for the lab and for tests. Volunteers get none of it.
//!
//! An [`Arithmetic`] is one machine's choice of roundings, and [`Emulate`] computes a stage so.

mod arithmetic;
mod cheap;
mod product;
mod recording;
mod stand_in;

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
};

pub use arithmetic::{Arithmetic, Fusion, Order};
pub use cheap::with_weight_bits;
use hearthmesh_audit::{Block, Dither, Shadow, StandIn, Transformer};
use hearthmesh_engine::Backend;
use hearthmesh_model::{Class, Matrix, Tensor, language::Cache};
use rand::Rng;
pub use recording::{Recording, RecordingError, any_stage};

/// What to expect of a machine of some class.
#[derive(Clone, Debug, PartialEq)]
pub struct Forecast {
    /// The reference, to within a small part of the noise bound.
    pub output: Matrix,
    /// If every value errs by its limit, with random signs, the drift is at most about 1.
    pub limits: Matrix,
}

/// What any [`Block`] can do in the lab.
pub trait Emulate: Block {
    /// Computes the block as an honest volunteer would. The result is exact in the class's type.
    fn run(&self, x: &Matrix, arithmetic: &Arithmetic) -> Matrix {
        if arithmetic.class == Class::Exact {
            return self.reference(x);
        }
        assert_eq!(x.width(), self.width(), "the input must be as wide as the block");
        if let Some(weights) = self.stand_in() {
            return stand_in::run(weights, x, arithmetic);
        }
        let seed = BuildHasherDefault::<DefaultHasher>::new().hash_one(arithmetic);
        let mut engine = Shadow::engine(arithmetic.class, seed);
        let mut y = self.layers().forward(x, &mut Cache::default(), &mut engine);
        arithmetic.class.round(y.values_mut());
        y
    }

    /// The same behind the dither, which is what an honest volunteer passes on.
    fn run_dithered(&self, x: &Matrix, arithmetic: &Arithmetic, rng: &mut impl Rng) -> Matrix {
        let dither = Dither::new(x, arithmetic.class, Dither::SHARE, rng);
        let mut y = self.run(&dither.input, arithmetic);
        dither.undo(&mut y);
        arithmetic.class.round(y.values_mut());
        y
    }

    /// The reference and the size of the bound, roughly, at the cost of [`Block::measure`].
    fn forecast(&self, x: &Matrix, class: Class) -> Forecast {
        let Some(weights) = self.stand_in() else {
            let output = self.reference(x);
            return Forecast {
                limits: Transformer::new(self.layers().clone(), self.calibration().clone())
                    .least_limits(0, x, &output, class),
                output,
            };
        };
        let (output, limits) = StandIn::new(weights.clone()).forecast(x, class);
        Forecast { output, limits }
    }

    /// A cheaper imitation of this block, with its weights rounded to `bits` bits.
    fn with_weight_bits(&self, bits: u32) -> Box<dyn Block> {
        if let Some(weights) = self.stand_in() {
            return Box::new(StandIn::new(cheap::stand_in(weights, bits)));
        }
        let layers = with_weight_bits(self.layers(), bits);
        Box::new(Transformer::new(layers.into(), self.calibration().clone()))
    }
}

impl<B: Block + ?Sized> Emulate for B {}

/// A volunteer's backend that computes a stage of the stand-in as `arithmetic` does.
pub fn backend(block: Arc<dyn Block>, arithmetic: Arithmetic) -> Arc<dyn Backend> {
    let element = arithmetic.class.element();
    Arc::new(move |x: &Tensor| Ok(Tensor::round(&block.run(&x.unpack(), &arithmetic), element)))
}
