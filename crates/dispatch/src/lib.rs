//! What a gateway decides: sessions, routes, draws, canaries and settlement, without I/O.

pub mod canary;
pub mod floor;

mod attempts;
mod audits;
mod backlog;
mod cache;
mod clock;
mod dispatcher;
mod holdings;
pub mod limits;
mod log;
mod outbox;
mod pace;
pub mod placement;
mod probes;
mod recent;
mod routing;
pub mod schedule;
mod session;
mod settlement;
mod shares;
mod timeouts;
mod uplink;
mod volunteers;

pub use attempts::{CheckError, Departure, Ending, Payload};
pub use audits::{Ask, AuditOrder, Conclusion, Ends, Gathering, Passes};
pub use backlog::Backlog;
pub use cache::{CLAIMS_EVERY_MS, CacheClaim, CacheSizes};
pub use clock::{ABSENCES_EVERY_MS, Clock, GIVE_UP_MS};
pub use dispatcher::{Config, Dispatcher, HAND_ON_WITHIN_MS, MovedTurn, Release, Unmoved};
pub use log::Log;
pub use recent::RecentInputs;
pub use routing::{NEAR, Nearness, NoRoute, Region, Survey};
pub use session::{Action, Event, LIKELY_ANSWER_ROWS, SHORT_SESSION_ROWS, Session, SessionError};
pub use settlement::{Asked, LEASE_MS, MAJORITY_LEASE_MS, QUICKEST_PACE_MS};
pub use timeouts::Steps;
pub use uplink::{CHUNK_ROWS_MIN, usual_chunk_rows};
pub use volunteers::{Keep, Volunteers};
