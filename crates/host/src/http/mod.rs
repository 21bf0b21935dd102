//! What the HTTP side of every role shares: the server, errors, tokens, health and metrics.

mod capacity;
mod client;
mod download;
mod long_bodies;
mod monitor;
mod problem;
mod server;
mod shared_reads;
mod timer;
mod tls;

pub use capacity::kept_open_max;
pub use client::{Host, Resource, get, is_forbidden, is_unavailable, put};
pub use download::Length;
pub use long_bodies::{LazyJson, hold_until_read};
pub use monitor::{Monitored, Registry, monitoring, publish};
pub use problem::{Path, Problem, Query, bearer, invited, operator_only};
pub use server::{Excess, keep_open, no_such_method, reserve, serve, serve_on, take_own_turns};
pub use shared_reads::SharedReads;
pub use tls::Certificate;
