//! Attempts that are under way: what goes to volunteers and comes back. None of it takes the dispatcher's lock.

pub(crate) mod caches_taint;
pub(crate) mod contact;
pub(crate) mod exchange;
pub(crate) mod flights;
pub(crate) mod input;
