//! Model files, hardware classes and the reference.
//!
//! A [`Model`] is a [`Language`] model or the stand-in, cut into stages. The *reference* of a stage is
//! its result in `f32`, or in integers if the model was converted, with the same bits on every processor.

mod class;
mod embedding;
mod error;
pub mod format;
mod int8;
mod known;
pub mod lanes;
pub mod language;
mod model;
pub mod progress;
mod rewinds;
mod sealed;
mod stalls;
mod stand_in;
mod tensor;
mod tokens;

pub use class::Class;
pub use embedding::Embedding;
pub use error::ModelError;
pub use format::Element;
pub use known::KnownAnswers;
pub use language::{ExactSession, ExactStage, Language};
pub use model::Model;
pub use rewinds::{Rewind, Rewinds};
pub use sealed::{Seal, stop_unless};
pub use stalls::disk_stall;
pub use stand_in::Weights;
pub use tensor::{Matrix, ShapeError, Tensor};
pub use tokens::Tokens;

/// The fewest stages in a pipeline: a tensor needs two holders.
pub const STAGES_MIN: usize = 2;
/// The most stages in a pipeline.
pub const STAGES_MAX: usize = 16;
/// The stages of a pool that does not say.
pub const STAGES_DEFAULT: usize = 8;

/// The fewest values in a row. In fewer, honest errors do not average out as the noise bound assumes.
pub const WIDTH_MIN: usize = 16;
