//! Processes and memory on Windows.
//!
//! No process can replace itself there. So the first one only runs the program as its child, again and again.

use std::{
    env, io,
    process::{Command, exit},
    time::Duration,
};

use tokio::signal::windows::{ctrl_break, ctrl_c};
use windows_sys::Win32::{
    Foundation::FILETIME,
    System::{
        Console::SetConsoleCtrlHandler,
        SystemInformation::{GetTickCount, GlobalMemoryStatusEx, MEMORYSTATUSEX},
        Threading::{
            GetCurrentProcess, GetCurrentThread, GetProcessTimes, GetSystemTimes,
            SetThreadPriority, THREAD_PRIORITY_BELOW_NORMAL,
        },
    },
    UI::Input::KeyboardAndMouse::{GetLastInputInfo, LASTINPUTINFO},
};

const IS_CHILD: &str = "HEARTHMESH_IS_CHILD";
/// The exit code with which a child asks to be started again.
const AGAIN: i32 = 75;

/// Has to come before [`start_afresh`], and before anything is locked. Returns only in the child.
pub fn prepare_to_start_afresh() -> io::Result<()> {
    if env::var_os(IS_CHILD).is_some() {
        return Ok(());
    }
    extern "system" fn leave_it_to_the_child(_event: u32) -> i32 {
        1
    }
    // SAFETY: the handler is a plain function that touches nothing.
    unsafe { SetConsoleCtrlHandler(Some(leave_it_to_the_child), 1) };
    // So that no child outlives this process.
    let mut limits = win32job::ExtendedLimitInfo::new();
    let job = win32job::Job::create_with_limit_info(limits.limit_kill_on_job_close())?;
    job.assign_current_process()?;
    loop {
        let mut child = Command::new(env::current_exe()?);
        match child.args(env::args_os().skip(1)).env(IS_CHILD, "1").status()?.code() {
            Some(AGAIN) => {}
            code => exit(code.unwrap_or(1)),
        }
    }
}

/// Runs this program again, with the same arguments.
pub fn start_afresh() -> io::Error {
    exit(AGAIN)
}

/// Waits for Ctrl-C or Ctrl-Break.
pub async fn stop_signal() -> io::Result<()> {
    let (mut interrupt, mut terminate) = (ctrl_c()?, ctrl_break()?);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// Lowers the calling thread's priority by one step, whatever the niceness.
pub fn give_way(_niceness: i32) {
    // SAFETY: a thread's handle on itself is always valid.
    unsafe { SetThreadPriority(GetCurrentThread(), THREAD_PRIORITY_BELOW_NORMAL) };
}

/// The memory that this process could still take.
pub fn spare_memory_bytes() -> Option<usize> {
    let mut status =
        MEMORYSTATUSEX { dwLength: size_of::<MEMORYSTATUSEX>() as u32, ..Default::default() };
    // SAFETY: `status` outlives the call, and says how long it is.
    (unsafe { GlobalMemoryStatusEx(&mut status) } != 0).then_some(status.ullAvailPhys as usize)
}

/// The time of all processors, and how much of that other programs took, in any one unit.
pub fn processor_times() -> Option<[u64; 2]> {
    let mut times = [FILETIME { dwLowDateTime: 0, dwHighDateTime: 0 }; 7];
    let [idle, kernel, user, begun, ended, own_kernel, own_user] = &mut times;
    // SAFETY: each outlives the calls, and a process's handle on itself is always valid.
    let is_known = unsafe {
        GetSystemTimes(idle, kernel, user) != 0
            && GetProcessTimes(GetCurrentProcess(), begun, ended, own_kernel, own_user) != 0
    };
    let [idle, kernel, user, _, _, own_kernel, own_user] =
        times.map(|it| u64::from(it.dwHighDateTime) << 32 | u64::from(it.dwLowDateTime));
    // The kernel's time includes the idle.
    is_known
        .then_some([kernel + user, (kernel + user).saturating_sub(idle + own_kernel + own_user)])
}

/// The keyboard and the mouse of this session.
#[derive(Default)]
pub struct Input(());

impl Input {
    /// For how long nobody has typed or pointed.
    pub fn idle_time(&mut self) -> Option<Duration> {
        let mut last = LASTINPUTINFO { cbSize: size_of::<LASTINPUTINFO>() as u32, dwTime: 0 };
        // SAFETY: `last` outlives the call, and says how long it is.
        let now_ms = unsafe { (GetLastInputInfo(&mut last) != 0).then(|| GetTickCount()) }?;
        Some(Duration::from_millis(now_ms.wrapping_sub(last.dwTime).into()))
    }

    /// Its user need do nothing so that it notices the keyboard.
    pub fn advice(&self) -> Option<&'static str> {
        None
    }
}
