//! Scenarios, attacks, traffic, faults, the simulator and the promise checks.

pub mod arrivals;
pub mod attack;
mod campaign;
pub mod cheater;
mod checks;
pub mod client;
mod clock;
pub mod cluster;
pub mod commands;
pub mod demo;
pub mod drill;
mod faults;
mod hostile;
pub mod inputs;
pub mod lines;
pub mod machines;
mod overload;
pub mod progress;
pub mod record;
pub mod redteam;
pub mod report;
pub mod rules;
pub mod scenario;
pub mod scripted;
pub mod simulate;
