//! What the scheduler is told of the pool.

use std::sync::Arc;

use hearthmesh_dispatch::schedule::{Pulse, Refusal, Room, User};
use hearthmesh_engine::Booking;
use hearthmesh_host::{Trusted, http::kept_open_max};

use crate::core::Gateway;

/// None of these waits.
pub trait Pool: Send + Sync {
    fn room(&self) -> Room;

    /// What a period has shown, if one is over.
    fn pulse(&self, is_full: bool) -> Option<Pulse>;

    /// Whether auditors have room and time for one more displaced answer of this `user`.
    fn takes_canary(&self, user: User) -> Result<(), Refusal>;
}

/// A real pool.
pub struct Survey {
    gateway: Arc<Gateway>,
    /// What never changes.
    room: Room,
}

impl Survey {
    pub fn new(node: &Trusted, gateway: Arc<Gateway>) -> Self {
        let room = Room {
            has_sessions: node.model.language().is_some(),
            is_paged: Booking::of(&node.model) == Booking::Paged,
            input_bytes: node.pool.max_rows * node.pool.width * size_of::<f32>(),
            machine_bytes: machine_bytes(),
            connections: kept_open_max(),
            ..Room::default()
        };
        Self { gateway, room }
    }
}

impl Pool for Survey {
    fn room(&self) -> Room {
        self.gateway.room(self.room)
    }

    fn pulse(&self, is_full: bool) -> Option<Pulse> {
        self.gateway.pulse(is_full)
    }

    fn takes_canary(&self, user: User) -> Result<(), Refusal> {
        self.gateway.takes_canary(user)
    }
}

/// 0 if that is not known.
fn machine_bytes() -> usize {
    // SAFETY: these calls only read settings.
    let (pages, bytes) =
        unsafe { (libc::sysconf(libc::_SC_PHYS_PAGES), libc::sysconf(libc::_SC_PAGESIZE)) };
    (pages.max(0) as usize).saturating_mul(bytes.max(0) as usize)
}
