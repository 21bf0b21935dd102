//! Auditors, the confirming of their hits, and what is kept of attempts for them. None of it takes the dispatcher's lock.

pub(crate) mod auditors;
pub(crate) mod confirm;
pub(crate) mod first_input;
pub(crate) mod recheck_inputs;
pub(crate) mod records;
pub(crate) mod second_computing;
