//! A timer that is exact to microseconds. The runtime's own tick in whole milliseconds, and a
//! canary that left on a tick would stand out from users' requests.

use std::{io, os::fd::OwnedFd, time::Duration};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::unix::AsyncFd;

pub(super) struct Alarm(AsyncFd<OwnedFd>);

impl Alarm {
    pub(super) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged until it is dropped.
        Ok(Self(unsafe { AsyncFd::register(timer) }?))
    }

    /// Replaces any earlier setting.
    pub(super) fn set(&self, wait: Duration) {
        // A wait of zero would turn it off.
        let wait = wait.max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(wait).expect("no wait is for centuries");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("the setting is valid");
    }

    /// Waits for it to ring. It may also return early.
    pub(super) async fn rung(&self) {
        let mut ready = self.0.readable().await.expect("the runtime outlives its tasks");
        // Each setting clears the count of rings, so there is no need to read it.
        ready.clear_ready();
    }
}
