//! A node's standard output and error. A thread writes each, and what it is too far behind with is dropped.
//!
//! Invariant: no output stops a node, whether it is closed, full, no longer read, or on a disk that hangs.

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::{Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

/// How long a line is waited for, if all before it are written. So a process that ends loses none.
const WAIT: Duration = Duration::from_millis(100);
/// How long a process that ends waits for an output that is behind.
const LAST_WAIT: Duration = Duration::from_secs(2);
const WAITING_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy)]
pub enum Output {
    Out,
    Error,
}

struct Backlog {
    lines: VecDeque<Vec<u8>>,
    /// Of those, and of the one that is being written.
    bytes: usize,
    is_behind: bool,
    /// It starts with the first line: the process from which grammars are forked must have no thread.
    has_writer: bool,
}

static BACKLOGS: [(Mutex<Backlog>, Condvar); 2] = [const {
    let backlog = Backlog { lines: VecDeque::new(), bytes: 0, is_behind: false, has_writer: false };
    (Mutex::new(backlog), Condvar::new())
}; 2];

impl Output {
    /// Writes `text`, unless too much waits already.
    pub fn print(self, text: &[u8]) {
        let (mut backlog, changed) = self.backlog();
        if backlog.bytes > WAITING_BYTES_MAX {
            return;
        }
        let writer =
            || thread::Builder::new().name("output".into()).spawn(move || self.keep_writing());
        backlog.has_writer = backlog.has_writer || writer().is_ok();
        if !backlog.has_writer {
            return self.write_now(text);
        }
        backlog.bytes += text.len();
        backlog.lines.push_back(text.into());
        changed.notify_all();
        if !backlog.is_behind {
            self.await_written(backlog, WAIT);
        }
    }

    /// For a process that is about to end.
    pub fn finish() {
        for output in [Self::Out, Self::Error] {
            output.await_written(output.backlog().0, LAST_WAIT);
        }
    }

    fn backlog(self) -> (MutexGuard<'static, Backlog>, &'static Condvar) {
        let (backlog, changed) = &BACKLOGS[self as usize];
        (backlog.lock().unwrap_or_else(PoisonError::into_inner), changed)
    }

    fn await_written(self, backlog: MutexGuard<'static, Backlog>, limit: Duration) {
        let waited =
            BACKLOGS[self as usize].1.wait_timeout_while(backlog, limit, |it| it.bytes > 0);
        let (mut backlog, _) = waited.unwrap_or_else(PoisonError::into_inner);
        backlog.is_behind = backlog.bytes > 0;
    }

    fn keep_writing(self) {
        let mut written = 0;
        loop {
            let (mut backlog, changed) = self.backlog();
            backlog.bytes -= written;
            backlog.is_behind &= backlog.bytes > 0;
            changed.notify_all();
            let waited = changed.wait_while(backlog, |it| it.lines.is_empty());
            let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front();
            let line = line.unwrap_or_default();
            self.write_now(&line);
            written = line.len();
        }
    }

    fn write_now(self, text: &[u8]) {
        _ = match self {
            Self::Out => io::stdout().write_all(text),
            Self::Error => io::stderr().write_all(text),
        };
    }
}

impl Write for Output {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        self.print(text);
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
