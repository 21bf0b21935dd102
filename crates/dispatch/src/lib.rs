//! What a gateway decides: sessions, routes, draws, canaries and settlement, without I/O.

pub mod canary;

mod backlog;
mod clock;
mod dispatcher;
mod gathering;
mod outbox;
mod pace;
mod quarrels;
mod recent;
mod retention;
mod router;
mod session;
mod settlement;
mod timeouts;
mod trips;
mod volunteers;
mod waivers;

pub use backlog::Backlog;
pub use clock::{Clock, MAJORITY_LEASE_MS};
pub use dispatcher::{
    AuditOrder, CheckError, Conclusion, Config, Departure, Dispatcher, Ending, Release,
};
pub use gathering::{Ask, Gathering};
pub use recent::RecentInputs;
pub use router::NoRoute;
pub use session::{Action, Event, Session, SessionError, Steps};
pub use settlement::{Asked, LEASE_MS};
pub use trips::Cargo;
