//! One node's process: its life, its faults and what it has used.
//!
//! Invariant: a signal goes only to a child that has not been reaped, so never to a stranger who
//! got the same process id.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    path::PathBuf,
    process::{Child, Command, ExitStatus},
};

use rustix::process::{
    Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit,
    set_parent_process_death_signal,
};

use super::synced::{self, Disk};
use crate::scripted::control::{self, Cut};

/// As the lab's first argument, it is followed by the owner's process id and a node's command.
const LAUNCH: &str = "--launch-for";

/// Becomes a node that dies with its owner, if that is what this process was started for.
pub fn launch_if_asked() -> io::Result<()> {
    let arguments: Vec<_> = std::env::args_os().collect();
    let [_, flag, owner, program, rest @ ..] = &arguments[..] else { return Ok(()) };
    if flag != LAUNCH {
        return Ok(());
    }
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if *owner != *std::os::unix::process::parent_id().to_string() {
        return Err(io::Error::other("its owner has ended"));
    }
    Err(Command::new(program).args(rest).exec())
}

/// How to start a node.
#[derive(Clone, Debug)]
pub struct Recipe {
    /// The lab's own program, which [launches](launch_if_asked) it.
    pub lab: PathBuf,
    /// The program and its arguments.
    pub command: Vec<String>,
    /// Its disk.
    pub data_dir: PathBuf,
    /// Where its output goes.
    pub log: PathBuf,
    /// Whether a fault may come to cut it off.
    pub may_be_cut: bool,
    /// Whether one may cut its power, so that what it syncs has to be known.
    pub may_lose_power: bool,
}

/// What the faults that are in force on a node add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// Killed.
    pub dead: bool,
    /// Stopped by a signal.
    pub paused: bool,
    /// Every write fails.
    pub disk_full: bool,
    /// Which of its traffic is held back.
    pub cut: Cut,
}

/// What a node has used, over all its lives.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time.
    pub cpu_s: f64,
    /// Its largest resident size.
    pub peak_rss_mib: f64,
    /// Memory that it shares with no other process, when it was last looked at.
    pub own_mib: f64,
}

/// A node, over all its lives.
pub struct Process {
    /// How it is started.
    pub recipe: Recipe,
    life: Option<Life>,
    earlier_lives: Usage,
}

struct Life {
    child: Child,
    control: UnixStream,
    condition: Condition,
    /// Set once it has been told to end.
    last_usage: Option<Usage>,
}

impl Process {
    /// One that has not been started.
    pub fn new(recipe: Recipe) -> Self {
        Self { recipe, life: None, earlier_lives: Usage::default() }
    }

    /// Of its present life.
    pub fn pid(&self) -> Option<u32> {
        self.life.as_ref().map(|life| life.child.id())
    }

    /// Another handle on the socket over which a volunteer says that it has joined.
    pub fn control(&self) -> io::Result<UnixStream> {
        self.life.as_ref().ok_or(io::ErrorKind::NotConnected)?.control.try_clone()
    }

    /// Starts, kills or alters the process as needed.
    ///
    /// The kernel kills a child when the *thread* that started it ends, so call this only on one
    /// that lasts.
    pub fn put_in(&mut self, condition: Condition) -> io::Result<()> {
        if condition.dead {
            self.end(Signal::KILL);
            return Ok(());
        }
        if self.life.as_ref().is_some_and(|life| life.last_usage.is_some()) {
            self.bury()?;
        }
        let life = match &mut self.life {
            Some(life) => life,
            none => none.insert(self.recipe.start(condition.cut)?),
        };
        let (pid, before) = (Pid::from_child(&life.child), life.condition);
        life.condition = condition;
        if condition.disk_full != before.disk_full {
            let usual = getrlimit(Resource::Fsize);
            let current = if condition.disk_full { Some(0) } else { usual.current };
            prlimit(Some(pid), Resource::Fsize, Rlimit { current, ..usual })?;
        }
        if condition.paused != before.paused {
            kill_process(pid, if condition.paused { Signal::STOP } else { Signal::CONT })?;
        }
        if condition.cut != before.cut {
            writeln!(life.control, "{}", serde_json::to_string(&condition.cut)?)?;
        }
        Ok(())
    }

    /// Sends a signal that does not end it.
    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        let life = self.life.as_ref().ok_or(io::ErrorKind::NotConnected)?;
        Ok(kill_process(Pid::from_child(&life.child), signal)?)
    }

    /// Tells the process to end, without waiting for that.
    pub fn end(&mut self, signal: Signal) {
        if let Some(life) = &mut self.life {
            life.last_usage =
                Usage::of(life.child.id()).or(life.last_usage).or(Some(Usage::default()));
            // It cannot be refused: the child is ours, and not yet reaped.
            kill_process(Pid::from_child(&life.child), signal).ok();
        }
    }

    /// Kills the process and waits until it is gone.
    pub fn bury(&mut self) -> io::Result<()> {
        if let Some(life) = &mut self.life {
            life.child.kill()?;
            life.child.wait()?;
        }
        self.reap();
        Ok(())
    }

    /// Ends a process that has been silent since its power was cut, and takes from its disk what that
    /// cut would have. Only now are its connections closed, as they are when a machine is back.
    pub fn lose_power(&mut self) -> io::Result<()> {
        self.end(Signal::KILL);
        self.bury()?;
        Disk(self.recipe.data_dir.clone()).lose_power()
    }

    /// Clears the process away if it has ended, and says how if nobody had told it to.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.life.as_mut()?.child.try_wait().ok()??;
        let last_usage = self.life.take()?.last_usage;
        self.earlier_lives = self.earlier_lives.and(last_usage);
        last_usage.is_none().then_some(status)
    }

    /// What it has used so far.
    pub fn usage(&self) -> Usage {
        let life = self.life.as_ref();
        self.earlier_lives.and(life.and_then(|it| Usage::of(it.child.id()).or(it.last_usage)))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.bury().ok();
    }
}

impl Recipe {
    fn start(&self, cut: Cut) -> io::Result<Life> {
        let (control, far_end) = UnixStream::pair()?;
        let log = File::options().create(true).append(true).open(&self.log)?;
        // With a `pre_exec` this would be a fork, which holds up all threads while gigabytes are mapped.
        let child = Command::new(&self.lab)
            .args([LAUNCH, &std::process::id().to_string()])
            .args(&self.command)
            .env(control::VARIABLE, serde_json::to_string(&self.may_be_cut.then_some(cut))?)
            .envs(self.may_lose_power.then_some((synced::VARIABLE, &self.data_dir)))
            .stdin(OwnedFd::from(far_end))
            .stdout(log.try_clone()?)
            .stderr(log)
            // Or Ctrl-C would end it too, and that would count as a crash.
            .process_group(0)
            .spawn()?;
        let condition = Condition { cut, ..Condition::default() };
        Ok(Life { child, control, condition, last_usage: None })
    }
}

impl Usage {
    /// The operating system's figures for a living process.
    pub fn of(pid: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // User and system time are the 12th and 13th fields after the program's name.
        let ticks = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        let ticks: f64 = ticks.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let mib = |field: &str| {
            let size = status.lines().find_map(|line| line.strip_prefix(field))?;
            Some(size.trim_end_matches("kB").trim().parse::<f64>().ok()? / 1024.0)
        };
        let cpu_s = ticks / rustix::param::clock_ticks_per_second() as f64;
        Some(Self { cpu_s, peak_rss_mib: mib("VmHWM:")?, own_mib: mib("RssAnon:")? })
    }

    /// The sum of the times, and the larger of the sizes.
    pub fn and(self, other: Option<Self>) -> Self {
        let Self { cpu_s, peak_rss_mib, own_mib } = other.unwrap_or_default();
        Self {
            cpu_s: self.cpu_s + cpu_s,
            peak_rss_mib: self.peak_rss_mib.max(peak_rss_mib),
            own_mib: self.own_mib.max(own_mib),
        }
    }
}
