//! What does a volunteer's arithmetic.
//!
//! A [`Backend`] computes one stage, a [`Step`] of each session at a time. It is the built-in engine
//! ([`open`]) or a server ([`Sequences`]). [`test_stage`] finds the class that it may declare, and it
//! serves behind [`Guarded`], and beside [`open_exact`]'s.
//! For the stand-in, whose rows stand alone, the server is a [`Remote`] and the guard is [`Defended`].

mod backend;
mod checked;
mod defended;
mod dithered;
mod exact;
mod guarded;
mod open;
mod remote;
mod room;
mod sequences;
mod stage_test;
mod transformer;

pub use backend::{Backend, BackendError, Builtin, Step};
pub use checked::Checked;
pub use defended::Defended;
pub use dithered::Dithered;
pub use guarded::Guarded;
pub use open::{OpenError, Options, classes, default_class, open, open_exact};
pub use remote::{Remote, read_answer as read_backend_answer};
pub use room::PLANNED_ROWS;
pub use sequences::Sequences;
pub use stage_test::{Finding, affordable_rows, test_stage};
