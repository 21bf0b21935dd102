//! The timer by which a silent connection is closed.
//!
//! A process that was paused finds its timers due before it has looked at its sockets, and would close
//! connections on which a request is waiting. So a wait that ends late is followed by a short one.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use hyper::rt::{Sleep, Timer};
use tokio::time::{sleep, sleep_until};

const LATE: Duration = Duration::from_millis(500);

/// Ends at `due`, or if the process was not running then, once it has run for a moment.
pub(super) async fn wait_until(due: Instant) {
    // In two parts, since a pause that ends only just after `due` does not make it late.
    sleep_until(due.checked_sub(LATE).unwrap_or(due).into()).await;
    let due = Instant::now() + LATE;
    sleep_until(due.into()).await;
    if due.elapsed() > LATE {
        sleep(LATE).await;
    }
}

pub(super) struct Wakeful;

struct Wait(Pin<Box<dyn Future<Output = ()> + Send + Sync>>);

impl Timer for Wakeful {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(Instant::now() + duration)
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn Sleep>> {
        Box::pin(Wait(Box::pin(wait_until(deadline))))
    }
}

impl Future for Wait {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        self.0.as_mut().poll(context)
    }
}

impl Sleep for Wait {}
