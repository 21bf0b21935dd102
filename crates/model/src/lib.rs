//! The stand-in block, hardware classes, the reference and drift.
//!
//! A [`Model`] is one [`Block`] for each stage. A volunteer runs one in its own [`Arithmetic`]; an auditor
//! measures the result against the noise [`Bound`] of the volunteer's [`Class`].

mod arithmetic;
mod block;
mod bound;
mod class;
mod dither;
mod expected;
mod format;
mod known;
mod lanes;
pub mod language;
mod model;
pub mod progress;
mod recording;
mod stand_in;
mod tensor;
pub mod text;

pub use arithmetic::{Arithmetic, Fusion, Order};
pub use block::{Block, Forecast, Hit, Measurement};
pub use bound::{Bound, RowBound, with_running_mean};
pub use class::Class;
pub use dither::Dither;
pub use expected::Expected;
pub use known::KnownAnswers;
pub use language::Language;
pub use model::{Model, ModelError};
pub use recording::{Recording, RecordingError};
pub use stand_in::{Slope, StandIn, Weights};
pub use tensor::{Element, Matrix, ShapeError, Tensor};

/// The fewest stages in a pipeline: a tensor needs two holders.
pub const STAGES_MIN: usize = 2;
/// The most stages in a pipeline.
pub const STAGES_MAX: usize = 16;
/// The stages of a pool that does not say.
pub const STAGES_DEFAULT: usize = 8;

/// The fewest values in a row. In fewer, honest errors do not average out as the noise bound assumes.
pub const WIDTH_MIN: usize = 16;
