//! What a gateway decides: routes, draws, canaries and settlement, without I/O.

pub mod canary;
