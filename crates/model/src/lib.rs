//! The stand-in block, hardware classes, the reference and drift.

mod class;
mod tensor;

pub use class::Class;
pub use tensor::{Element, Matrix, ShapeError, Tensor};

/// Stages in a pipeline.
pub const STAGES: usize = 8;
