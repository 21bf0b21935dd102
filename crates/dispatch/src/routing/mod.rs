//! Who is given each attempt: the route with the least penalty.

mod penalties;
mod router;

pub(crate) use penalties::Party;
pub use router::NoRoute;
pub(crate) use router::{Router, Wish};
