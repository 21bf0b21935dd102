//! The one engine that runs a stage in integers, for volunteers, auditors and gateways alike.
//!
//! The [`Scheduler`] deals out the KV cache's pages and forms batches, with no I/O. An [`Engine`] drives it
//! on a [`Device`](hearthmesh_exact::Device), for any number of threads. [`Twice`] guards a device against
//! flipped bits, and [`to_rows`] reads rows that have travelled as floats.

mod engine;
mod floats;
mod pages;
mod right_of_way;
mod scheduler;
mod transcript;
mod twice;

pub use self::{
    engine::Engine,
    floats::to_rows,
    right_of_way::{RIGHT_OF_WAY, RightOfWay},
    scheduler::{Batch, Keeping, Scheduler, Step, StepError, StepId},
    transcript::Transcript,
    twice::Twice,
};
