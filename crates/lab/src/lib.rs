//! Scenarios, attacks, traffic, faults, the simulator and the promise checks.

pub mod arrivals;
pub mod attack;
pub mod cast;
pub mod cheater;
mod checks;
pub mod client;
mod clock;
pub mod cluster;
pub mod deadline;
pub mod demo;
pub mod drill;
mod faults;
pub mod inputs;
mod limits;
pub mod page;
pub mod progress;
pub mod puppet;
pub mod record;
pub mod redteam;
pub mod report;
pub mod scenario;
pub mod simulate;
pub mod stop;
