//! The sessions that are open at a volunteer, each with the running hash of its input.
//!
//! Invariants:
//! - A session's steps are taken in order, each once, and none after it is closed.
//! - Every session is closed in the end: by its last step, by a failure, by its gateway, by the loss
//!   of the link to that gateway, or by standing idle. Closing frees its KV cache.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use hearthmesh_model::Class;
use hearthmesh_protocol::{RequestId, RunningDigest, Ticket};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

/// Longer than a gateway waits for any step.
pub const IDLE_MAX: Duration = Duration::from_secs(60);

/// One attempt, as this volunteer sees it.
pub struct Session {
    pub request: RequestId,
    /// What its first ticket asked for. A session that changes class comes as a new attempt.
    pub class: Class,
    /// Its name at the backend. Random, so that volunteers can share one.
    pub number: u64,
    /// Of the rows that were taken.
    pub input: Mutex<RunningDigest>,
    /// Of the rows that were passed on.
    pub output: Mutex<RunningDigest>,
    /// The latest step that had to wait for a dial. Later ones stay behind it.
    pub dialling: Mutex<Option<JoinHandle<()>>>,
    is_closed: AtomicBool,
}

impl Session {
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }
}

struct Open {
    session: Arc<Session>,
    gateway: u16,
    rows: u32,
    used: Instant,
}

#[derive(Default)]
pub struct Sessions(Mutex<HashMap<RequestId, Open>>);

impl Sessions {
    /// The session of the step that `ticket` orders. None unless that is its first or its next.
    pub fn take_step(&self, ticket: &Ticket, class: Class) -> Option<Arc<Session>> {
        let (mut all, used) = (self.0.lock(), Instant::now());
        if ticket.position > 0 {
            let open = all.get_mut(&ticket.request).filter(|open| open.rows == ticket.position)?;
            (open.rows, open.used) = (ticket.rows, used);
            return Some(open.session.clone());
        }
        let session = Arc::new(Session {
            request: ticket.request,
            class,
            // JSON readers may have only doubles.
            number: rand::random_range(1..1 << 53),
            input: Mutex::default(),
            output: Mutex::default(),
            dialling: Mutex::default(),
            is_closed: false.into(),
        });
        if !ticket.is_only_step {
            let Ticket { gateway, rows, .. } = *ticket;
            all.insert(ticket.request, Open { session: session.clone(), gateway, rows, used });
        }
        Some(session)
    }

    /// Closes one, if it is open.
    pub fn close(&self, request: RequestId) -> Option<Arc<Session>> {
        self.0.lock().remove(&request).map(Open::close)
    }

    /// Closes those of a gateway.
    pub fn close_from(&self, gateway: u16) -> Vec<Arc<Session>> {
        self.close_if(|open| open.gateway == gateway)
    }

    /// Closes those that their gateways must have given up.
    pub fn close_idle(&self) -> Vec<Arc<Session>> {
        self.close_if(|open| open.used.elapsed() > IDLE_MAX)
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    fn close_if(&self, test: impl Fn(&Open) -> bool) -> Vec<Arc<Session>> {
        self.0.lock().extract_if(|_, open| test(open)).map(|(_, open)| open.close()).collect()
    }
}

impl Open {
    fn close(self) -> Arc<Session> {
        self.session.is_closed.store(true, Relaxed);
        self.session
    }
}
