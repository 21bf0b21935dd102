//! A timer that is exact to microseconds. The runtime's own tick in whole milliseconds, and a
//! canary that left on a tick would stand out from users' requests.

use std::{io, os::fd::OwnedFd, time::Duration};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::{io::unix::AsyncFd, sync::Notify};

pub(super) struct Alarm {
    timer: AsyncFd<OwnedFd>,
    by_hand: Notify,
}

impl Alarm {
    pub(super) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged until it is dropped.
        Ok(Self { timer: unsafe { AsyncFd::register(timer) }?, by_hand: Notify::new() })
    }

    /// Replaces any earlier setting.
    pub(super) fn set(&self, wait: Duration) {
        // A wait of zero would turn it off.
        let wait = wait.max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(wait).expect("no wait is for centuries");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
            .expect("the setting is valid");
    }

    /// Rings before the runtime next rests, which no timer can do.
    pub(super) fn ring(&self) {
        self.by_hand.notify_one();
    }

    /// Waits for it to ring. It may also return early.
    pub(super) async fn rung(&self) {
        tokio::select! {
            // Each setting clears the count of rings, so there is no need to read it.
            ready = self.timer.readable() => ready.expect("the runtime outlives it").clear_ready(),
            () = self.by_hand.notified() => {}
        }
    }
}
