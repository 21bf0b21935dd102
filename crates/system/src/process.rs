//! Starting and stopping processes.

use std::{
    env, io,
    os::unix::process::CommandExt,
    process::{Child, Command},
};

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
