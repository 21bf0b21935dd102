//! Scenarios, attacks, traffic, faults, the simulator and the promise checks.

pub mod arrivals;
pub mod attack;
pub mod cast;
pub mod cheater;
pub mod deadline;
pub mod faults;
pub mod inputs;
pub mod redteam;
pub mod report;
pub mod scenario;
