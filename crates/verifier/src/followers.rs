//! Tells auditors and the relay what their registers lack.

use std::sync::{Arc, Weak};

use hearthmesh_protocol::{Change, Register, RegisterUpdate};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Followers {
    /// Of the latest register that any asked about. It takes a pass over every binding.
    digest: Mutex<(Weak<Register>, [u8; 32])>,
}

impl Followers {
    /// For a follower that lacks these `changes` of the ledger's `register`, or else all of it.
    pub fn update(&self, register: Arc<Register>, changes: Option<Vec<Change>>) -> RegisterUpdate {
        let Some(changes) = changes else { return RegisterUpdate::Whole(register) };
        let (of, digest) = &mut *self.digest.lock();
        if of.as_ptr() != Arc::as_ptr(&register) {
            (*of, *digest) = (Arc::downgrade(&register), register.digest());
        }
        RegisterUpdate::Changes(changes, *digest)
    }
}
