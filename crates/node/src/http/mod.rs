//! What the HTTP side of every role shares: the server, errors, tokens, health and metrics.

mod client;
mod line;
mod monitor;
mod problem;
mod server;
mod stall;
mod tls;

pub use client::{get, put};
pub use line::Excess;
pub use monitor::{Metric, Monitored, monitoring};
pub use problem::{Problem, bearer, operator_only};
pub use server::{KEPT_OPEN_MAX, keep_open, serve};
pub use tls::Certificate;
