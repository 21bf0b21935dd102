//! Processes and memory on Unix.

use std::{
    env, fs, io,
    os::unix::process::CommandExt,
    process::{Child, Command},
};

use tokio::signal::unix::{SignalKind, signal};

/// Has to come before [`start_afresh`], and before anything is locked. Only Windows needs it.
pub fn prepare_to_start_afresh() -> io::Result<()> {
    Ok(())
}

/// Runs this program again in this process's place, with the same arguments. Returns only if it cannot.
pub fn start_afresh() -> io::Error {
    let mut words = env::args_os();
    Command::new(words.next().unwrap_or_default()).args(words).exec()
}

/// Starts a child that the terminal's Ctrl-C does not reach. On Linux it dies with the calling thread.
pub fn spawn_dependent(command: &mut Command) -> io::Result<Child> {
    #[cfg(target_os = "linux")]
    // SAFETY: the closure makes one system call, and takes no lock and no memory.
    unsafe {
        command.pre_exec(|| {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
            Ok(())
        })
    };
    command.process_group(0).spawn()
}

/// Asks `child` to end in good order, unless it has ended.
pub fn ask_to_stop(child: &mut Child) {
    if matches!(child.try_wait(), Ok(None)) {
        // SAFETY: the child has not been reaped, so the id is still its own.
        unsafe { libc::kill(child.id() as libc::pid_t, libc::SIGTERM) };
    }
}

/// Waits for SIGINT or SIGTERM.
pub async fn stop_signal() -> io::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// Lowers the calling thread's priority. Elsewhere that would lower the whole process's.
pub fn give_way(niceness: i32) {
    if cfg!(target_os = "linux") {
        // SAFETY: it takes no pointer.
        unsafe { libc::nice(niceness) };
    }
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

/// How much of what was written to a TCP `socket` its peer has yet to acknowledge.
#[cfg(target_os = "linux")]
pub fn unacknowledged_bytes(socket: &impl std::os::fd::AsRawFd) -> std::io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request writes one `int`, and `bytes` outlives the call.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => Ok(bytes as usize),
        _ => Err(std::io::Error::last_os_error()),
    }
}
