//! What measures a hop.
//!
//! A [`Block`] is one stage of a [`Calibrated`] model. It holds a hop's output against the reference,
//! within the noise [`Bound`] of the volunteer's class. A [`Reader`] turns that measurement into
//! the few numbers that the judge is told, and [`recheck`] repeats it from a row proof. [`Expected`]
//! tests a whole route. `docs/noise-bound.md` says where the bound comes from.

mod angles;
mod block;
mod bound;
mod calibrated;
mod calibration;
mod confirm;
mod conversions;
mod converted;
mod direction;
mod dither;
mod expected;
mod form;
mod reader;
mod shadow;
mod span;
mod stage;
mod stand_in;

pub use angles::Angles;
pub use block::{Block, Hit, Measurement};
pub use bound::{Bound, RowBound, with_running_mean};
pub use calibrated::Calibrated;
pub use calibration::measure as calibrate;
pub use confirm::is_hit;
pub use converted::Converted;
pub use dither::Dither;
pub use expected::Expected;
pub use form::{Form, Formed};
pub use reader::{Reader, Residual, recheck};
pub use shadow::Shadow;
pub use stage::{PASSES_MAX, Transformer};
pub use stand_in::{RouteBound, Slope, StandIn, sigmoid};
