//! The process of each answer, and the one from which those are forked.
//!
//! A user writes the schema, and some schemas take any time or memory, or overflow the stack. So each
//! answer has a process, under the kernel's limits. It is forked from one that holds the vocabulary
//! already, which makes it cheap.
//!
//! Invariants:
//! - Nothing that such a process does can fail more than its own answer.
//! - From its first reply on, a process can take no more memory than that reply says.

use std::{
    io::{self, IoSliceMut, Write},
    mem::MaybeUninit,
    os::{fd::AsFd, unix::net::UnixStream},
};

use anyhow::{Context, Result};
use rustix::{
    net::{self, RecvAncillaryBuffer, RecvAncillaryMessage},
    process::Resource,
    time::{ClockId, clock_gettime},
};

use crate::{
    messages::{Failure, Question, Reply, Step, USUAL_BYTES, Verdict, allowance_s},
    parser::Tokens,
    plan::{Plan, Terms},
    process::{data_bytes, frame, limit, read_frame},
    shaper::Shaper,
};

/// What it may take until its first reply, which each user's grammars work on one at a time.
const FIRST_BYTES: u64 = 512 << 20;
/// What it may add from then on.
const GROWTH_BYTES: u64 = 48 << 20;
const NICENESS: i32 = 5;
pub(crate) const FD_SPACE: usize = rustix::cmsg_space!(ScmRights(1));

/// The process from which the others are forked. It ends with its gateway, and must have one thread.
pub fn serve_grammars() -> Result<()> {
    let mut control = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let tokens = Tokens::new(read_frame(&mut control)?)?;
    // SAFETY: ignoring a signal installs no handler. Children then leave no zombies.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_IGN) };
    loop {
        let mut space = [MaybeUninit::uninit(); FD_SPACE];
        let mut extra = RecvAncillaryBuffer::new(&mut space);
        net::recvmsg(
            &control,
            &mut [IoSliceMut::new(&mut [0])],
            &mut extra,
            net::RecvFlags::empty(),
        )?;
        let Some(RecvAncillaryMessage::ScmRights(mut sent)) = extra.drain().next() else {
            return Ok(());
        };
        let socket = sent.next().context("no socket came")?;
        // SAFETY: this process has one thread, so its copy holds no lock.
        if unsafe { libc::fork() } == 0 {
            limit(Resource::Core, 0)?;
            let shared_bytes = data_bytes();
            limit(Resource::Data, shared_bytes.unwrap_or(0) + FIRST_BYTES)?;
            rustix::process::nice(NICENESS)?;
            // If many fill the machine's memory together, the kernel is to end these first.
            _ = std::fs::write("/proc/self/oom_score_adj", "1000");
            let allow = |tools, tokens| limit(Resource::Cpu, allowance_s(tools, tokens));
            return follow(&tokens, socket.into(), allow, || confine(shared_bytes));
        }
    }
}

/// Holds this process to a little more memory than it has. Gives that limit, less what it was forked with.
fn confine(shared_bytes: Option<u64>) -> Result<usize> {
    let Some((shared, now)) = shared_bytes.zip(data_bytes()) else {
        return Ok(FIRST_BYTES as usize);
    };
    let own = (now.saturating_sub(shared) + GROWTH_BYTES).max(USUAL_BYTES as u64);
    limit(Resource::Data, shared + own)?;
    Ok(own as usize)
}

/// Replies to one answer's questions until its socket closes. `allow` gives the time for so many tools and
/// tokens, and `confine` limits the memory once the rules are compiled.
pub(crate) fn follow(
    tokens: &Tokens,
    mut socket: UnixStream,
    allow: fn(usize, usize) -> Result<()>,
    confine: impl FnOnce() -> Result<usize>,
) -> Result<()> {
    allow(0, 0)?;
    let terms: Terms = serde_json::from_str(&read_frame::<String>(&mut socket)?)?;
    let tools = terms.allowed.tools.len();
    allow(tools, 0)?;
    let plan = match Plan::new(tokens, terms) {
        Ok(plan) => plan,
        Err(why) => return reply(&mut socket, 0, Failure::of(why).into()),
    };
    reply(&mut socket, confine()?, Verdict::Taken(Step::default()))?;
    let (mut shaper, mut answer, mut can_take_back) = (Shaper::new(&plan), Vec::new(), false);
    // Tokens that were taken back have had their time too.
    for questions in 1.. {
        let Question { kept, more, is_last } = read_frame(&mut socket)?;
        let mut from = kept;
        if can_take_back && kept + 1 == answer.len() {
            shaper.take_back();
        } else if kept < answer.len() {
            (shaper, from) = (Shaper::new(&plan), 0);
        }
        answer.splice(kept.., more);
        allow(tools, answer.len().max(questions))?;
        let (last, earlier) = answer[from..].split_last().context("no token came")?;
        earlier.iter().for_each(|it| _ = shaper.offer(*it, false));
        let verdict = shaper.offer(*last, is_last);
        can_take_back = matches!(verdict, Verdict::Taken(_));
        answer.pop_if(|_| !can_take_back);
        reply(&mut socket, 0, verdict)?;
    }
    Ok(())
}

fn reply(socket: &mut UnixStream, bytes: usize, verdict: Verdict) -> Result<()> {
    let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into()?;
    Ok(socket.write_all(&frame(&Reply { cpu, bytes, verdict }))?)
}
