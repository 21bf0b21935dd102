//! When a person last used this machine, on Unix: at any terminal, or with a keyboard or a mouse.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::Read,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    time::{Duration, SystemTime},
};

/// Linux's `input_event` is a time of two words, a type, a code and a value. Only the type is looked at.
const TYPE_AT: usize = 2 * size_of::<usize>();
const EVENT_BYTES: usize = TYPE_AT + 8;
/// A key or a button, and a mouse's move. Sensors send others.
const PERSONS_TYPES: [u16; 2] = [1, 2];

/// Holds the input devices open.
#[derive(Default)]
pub struct Input {
    devices: HashMap<PathBuf, File>,
    touched: Option<SystemTime>,
}

impl Input {
    /// For how long nobody has typed or pointed, if anybody ever has. Keyboards and mice count from the first call.
    pub fn idle_time(&mut self) -> Option<Duration> {
        for path in numbered("/dev/input", "event") {
            if !self.devices.contains_key(&path) {
                let opened = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&path);
                self.devices.extend(opened.map(|file| (path, file)));
            }
        }
        self.devices.retain(|_, device| {
            let mut events = Vec::new();
            let ended = device.read_to_end(&mut events);
            let kind = |it: &[u8]| u16::from_ne_bytes([it[TYPE_AT], it[TYPE_AT + 1]]);
            if events.chunks_exact(EVENT_BYTES).any(|it| PERSONS_TYPES.contains(&kind(it))) {
                self.touched = Some(SystemTime::now());
            }
            ended.is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock)
        });
        let terminals = numbered("/dev/pts", "").chain(numbered("/dev", "tty"));
        let typed = terminals.filter_map(|it| fs::metadata(it).ok()?.accessed().ok());
        typed.chain(self.touched).filter_map(|it| it.elapsed().ok()).min()
    }

    /// What its user must do so that it notices the keyboard, if anything. Ask after [`Self::idle_time`].
    pub fn advice(&self) -> Option<&'static str> {
        let is_blind = self.devices.is_empty() && numbered("/dev/input", "event").next().is_some();
        is_blind.then_some("add this user to the group `input`")
    }
}

/// The files in `folder` whose names are this `prefix` and a number.
fn numbered(folder: &str, prefix: &'static str) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(move |file| {
        file.file_name().to_str()?.strip_prefix(prefix)?.parse::<u32>().ok().map(|_| file.path())
    })
}
