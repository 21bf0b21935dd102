//! What a gateway decides: routes, draws, canaries and settlement, without I/O.

pub mod canary;

mod clock;
mod dispatcher;
mod gathering;
mod outbox;
mod quarrels;
mod router;
mod settlement;
mod steering;
mod trips;
mod volunteers;
mod waivers;

pub use clock::{Clock, MAJORITY_LEASE_MS};
pub use dispatcher::{AuditOrder, Conclusion, Config, Departure, Dispatcher, Release};
pub use gathering::{Ask, Gathering};
pub use router::NoRoute;
pub use settlement::{Asked, LEASE_MS};
pub use trips::Cargo;
