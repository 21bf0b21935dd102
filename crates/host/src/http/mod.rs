//! What the HTTP side of every role shares: the server, errors, tokens, health and metrics.

mod acme;
mod capacity;
mod client;
mod download;
mod editions;
mod long_bodies;
mod monitor;
mod own_certificates;
mod problem;
mod server;
mod shared_reads;
mod starting;
mod timer;
mod tls;

pub use acme::certified_name;
pub use capacity::kept_open_max;
pub use client::{
    Channel, Resource, get, is_forbidden, is_in_the_clear, is_stopping, is_unavailable, put,
};
pub use download::{Length, NOT_ITS_TURN, download_part, is_part};
pub use editions::{read_edition, take_edition, taking_editions, unproved};
pub use long_bodies::{LazyJson, hold_until_read};
pub use monitor::{Monitored, Registry, monitoring, publish};
pub use own_certificates::authorities;
pub use problem::{Path, Problem, Query, bearer, invited, operator_only, pass_holder};
pub use server::{Excess, keep_open, no_such_method, note_streaming};
pub use shared_reads::SharedReads;
pub use starting::{ReservedPort, serve, serve_by_key};
pub use tls::Certificate;
