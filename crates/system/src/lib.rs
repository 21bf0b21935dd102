//! All that a volunteer asks of Linux in particular. It is meant to go without them elsewhere.

mod idle;
mod process;

use std::{env, fs, io, path::PathBuf};

use socket2::SockRef;

pub use self::{
    idle::IdleProcessors,
    process::{ask_to_stop, spawn_dependent, start_afresh},
};

/// Where this user's downloads and conversions are kept. All of it may be deleted.
pub fn cache_folder() -> Option<PathBuf> {
    let named = env::var_os("XDG_CACHE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    Some(named.or_else(|| Some(env::home_dir()?.join(".cache")))?.join("hearthmesh"))
}

/// Lowers the calling thread's priority. Elsewhere that would lower the whole process's.
pub fn give_way(niceness: i32) {
    if cfg!(target_os = "linux") {
        // SAFETY: it takes no pointer.
        unsafe { libc::nice(niceness) };
    }
}

/// Left alone, TCP would wait about as long after a partition as the partition lasted.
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
pub fn limit_unsent(socket: &SockRef, bytes: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(bytes)?;
    Ok(())
}

/// The memory that this process could still take: the machine's, or its control group's if that is less.
pub fn spare_memory_bytes() -> Option<usize> {
    let number = |path: &str, name: &str| {
        let text = fs::read_to_string(path).ok()?;
        text.split_once(name)?.1.split_whitespace().next()?.parse::<usize>().ok()
    };
    let in_group = || {
        let group = fs::read_to_string("/proc/self/cgroup").ok()?;
        let group = group.lines().find_map(|line| line.strip_prefix("0::"))?;
        let limit = number(&format!("/sys/fs/cgroup{group}/memory.max"), "")?;
        Some(limit.saturating_sub(number("/proc/self/status", "VmRSS:")? << 10))
    };
    let in_machine = number("/proc/meminfo", "MemAvailable:")? << 10;
    Some(in_machine.min(in_group().unwrap_or(usize::MAX)))
}
