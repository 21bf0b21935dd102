//! Baselines, sequential tests, the error budget and attribution, without I/O.
