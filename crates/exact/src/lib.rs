//! A transformer in integers, whose bits are the same on every device.
//!
//! Every long sum is of integers, so a kernel may add in any order, on any number of threads, and on
//! tensor cores. Only a recurrence adds floats, in a fixed order. [`definition`] says what the bits are. A [`Device`] computes them fast, and
//! [`conformance`] holds it to the definition.

pub mod benchmark;
pub mod checksums;
pub mod conformance;
pub mod cpu;
pub mod definition;
mod device;
pub mod flips;
mod kinds;
mod matrix;
mod progress;
mod routes;
mod rows;
pub mod samples;
mod stage;

pub use self::{
    device::{CardMemory, Chunk, Device, DeviceError, HeadKernel, PAGE_ROWS, Round, StageKernel},
    kinds::{Activation, Precision},
    matrix::{GROUP, Group, Matrix, Values},
    progress::Progress,
    routes::{Routes, Visit},
    rows::{BLOCK, Rows},
    stage::{
        Beside, FeedForward, Head, HeadNorms, InvalidWeights, Layer, Projection, Recurrence,
        Rotary, Router, Shape, Stage,
    },
};
