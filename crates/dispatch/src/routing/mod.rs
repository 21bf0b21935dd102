//! Who is given each attempt: the route with the least penalty.

mod penalties;
mod pipelines;
mod router;

pub(crate) use pipelines::Pipelines;
pub use router::NoRoute;
pub(crate) use router::{Router, Wish};
