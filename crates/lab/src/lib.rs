//! Scenarios, attacks, traffic, faults, the simulator and the promise checks.
