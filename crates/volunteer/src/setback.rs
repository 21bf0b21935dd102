//! Why a step of joining has failed.

use anyhow::Error;

/// Whatever is not known to be final is passing.
#[derive(Debug)]
pub enum Setback {
    /// Another try may succeed.
    Passing(Error),
    /// A gateway would not give the files for this invitation. The pool may yet give the machine another.
    Denied(Error),
    /// Only its owner can help it.
    Final(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Passing(error)
    }
}
