//! Runs the model's chat template in a process of its own, under the kernel's limits.
//!
//! Invariant: whatever a template does, it fails only the conversation that it was given.

use std::{
    io::{self, Write},
    os::{fd::AsFd, unix::net::UnixStream},
    process::Child,
};

use anyhow::Result;
use hearthmesh_grammar::process::{data_bytes, frame, limit, read_frame, spawn};
use hearthmesh_text::{TemplateJob, TextError};
use parking_lot::Mutex;
use rustix::{
    process::Resource,
    time::{ClockId, clock_gettime},
};

use super::PREPARING_MAX;

/// The program's command that runs [`serve_templates`].
const COMMAND: &str = "templates";
/// Half of it is a template's stack.
const MEMORY_BYTES: u64 = 1 << 30;
/// For each job.
const CPU_S: u64 = 10;
/// As much as a template's fuel pays for.
const TEXT_BYTES_MAX: usize = 64 << 20;

type Reply = Result<String, TextError>;

type Process = Option<(Child, UnixStream)>;

/// One for each prompt that is prepared at a time, so that none waits for another user's. They are kept
/// between jobs, since strangers' connections can use up the open files that a new one needs.
static PROCESSES: [Mutex<Process>; PREPARING_MAX] = [const { Mutex::new(None) }; PREPARING_MAX];

/// Has `job` done in a process, which is started if need be. Blocks.
pub fn run_template(job: &TemplateJob) -> Reply {
    let job = frame(&serde_json::to_string(job).expect("it is JSON"));
    let in_idle = PROCESSES.iter().find_map(Mutex::try_lock).map(|mut it| run_in(&mut it, &job));
    match in_idle {
        None | Some(Err(TextError::NoRunner(_))) => run_in(&mut PROCESSES[0].lock(), &job),
        Some(reply) => reply,
    }
}

fn run_in(process: &mut Process, job: &[u8]) -> Reply {
    // One that was there already may have been ended by something else.
    for _ in 0..=usize::from(process.is_some()) {
        let running = process.take().map_or_else(|| spawn(COMMAND), Ok);
        let (mut child, mut socket) = running.map_err(|it| TextError::NoRunner(it.to_string()))?;
        if let Some(reply) = socket.write_all(job).ok().and_then(|()| read_frame(&mut socket).ok())
        {
            *process = Some((child, socket));
            return reply;
        }
        _ = child.kill();
        _ = child.wait();
    }
    Err(too_much())
}

fn too_much() -> TextError {
    TextError::Template("it takes too much time or memory".into())
}

/// That process. It ends with its gateway.
pub fn serve_templates() -> Result<()> {
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    // These fail only where a lower limit is set already.
    _ = limit(Resource::Core, 0);
    _ = limit(Resource::Data, data_bytes().unwrap_or(0) + MEMORY_BYTES);
    _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    loop {
        let job = read_frame::<String>(&mut socket)?;
        _ = limit(Resource::Cpu, clock_gettime(ClockId::ProcessCPUTime).tv_sec as u64 + CPU_S);
        let job = serde_json::from_str(&job).map_err(|why| TextError::Template(why.to_string()));
        let reply = frame::<Reply>(&job.and_then(|job: TemplateJob| job.run()));
        let fits = reply.len() <= TEXT_BYTES_MAX;
        socket.write_all(&if fits { reply } else { frame::<Reply>(&Err(too_much())) })?;
    }
}
