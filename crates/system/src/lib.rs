//! All that a volunteer asks of its operating system: Linux, Windows or macOS.

pub mod files;
mod idle;
#[cfg(unix)]
mod input;
mod threads;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

use std::{env, io, path::PathBuf};

use socket2::SockRef;

#[cfg(windows)]
pub use self::windows::*;
pub use self::{idle::IdleProcessors, threads::ThreadWatch};
#[cfg(unix)]
pub use self::{idle::processor_times, input::Input, unix::*};

/// Where this user's downloads and conversions are kept. All of it may be deleted.
pub fn cache_folder() -> Option<PathBuf> {
    let named = env::var_os("XDG_CACHE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    Some(named.or_else(|| Some(env::home_dir()?.join(".cache")))?.join("hearthmesh"))
}

/// Left alone, TCP would wait about as long after a partition as the partition lasted.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn limit_retransmission(socket: &SockRef) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        use std::{os::fd::AsRawFd, time::Duration};
        const TCP_RTO_MAX_MS: libc::c_int = 44;
        /// A connection on which nothing is acknowledged for this long is dead.
        const UNACKNOWLEDGED: Duration = Duration::from_secs(15);
        let (fd, longest_wait_ms): (_, libc::c_int) = (socket.as_raw_fd(), 1_000);
        let (value, size) = (&raw const longest_wait_ms, size_of::<libc::c_int>() as _);
        // SAFETY: the descriptor is open, and the option is an `int` that outlives the call. Kernels
        // before 6.15 refuse it, and the timeout below has to do.
        unsafe { libc::setsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value.cast(), size) };
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED))?;
    }
    Ok(())
}

/// Lets about so many `bytes` wait in the kernel unsent, and no more.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn limit_unsent(socket: &SockRef, bytes: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(bytes)?;
    Ok(())
}
