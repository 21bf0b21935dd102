//! What does a volunteer's arithmetic.
//!
//! A [`Backend`] computes one stage, a [`Step`] of each session at a time. It is the built-in engine
//! ([`open`]) or a server ([`Remote`]). [`test_stage`] finds the coarse class that it may declare. It
//! then serves behind [`Guarded`] and [`Checked`], beside its [`References`]. A converted model's `exact`
//! runs on the devices that a [`DeviceChoice`] opens.

mod backend;
mod booking;
mod checked;
mod devices;
mod exact;
mod footprint;
mod ggml;
mod guarded;
mod integers;
mod open;
mod options;
mod ranked;
mod remote;
mod room;
mod self_test;
mod sessions;
mod speed;
mod unseen;

pub use backend::{Backend, BackendError, Computed, Step};
pub use booking::Booking;
pub use checked::Checked;
pub use devices::{DEVICES, DeviceChoice, DeviceKind, Guard, NoDevice, cards_held_by_others};
pub use footprint::{CACHE_PARTS, COPIES_OF_A_ROW, CardNeed, Footprint, Setup};
pub use guarded::Guarded;
pub use hearthmesh_exact::{Device, DeviceError, PAGE_ROWS};
pub use open::{References, classes, default_class, open, open_exact};
pub use options::{OpenError, Options};
pub use ranked::{Ranked, Tested};
pub use remote::{Remote, read_answer as read_backend_answer};
pub use room::PLANNED_ROWS;
pub use self_test::{DeviceReport, Finding, affordable_rows, test_device, test_stage};
