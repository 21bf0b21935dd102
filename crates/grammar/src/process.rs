//! Processes of this program that do a user's work under the kernel's limits, and the frames that they exchange.

use std::{
    io::{self, Read},
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    process::{Child, Command, Stdio},
};

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Serialize, de::DeserializeOwned};

/// Runs one of this program's commands, with the other end of the socket as its input.
pub fn spawn(command: &str) -> io::Result<(Child, UnixStream)> {
    let (control, theirs) = UnixStream::pair()?;
    // Once a new release has taken its place, this program has no other name.
    let path = std::env::current_exe().ok().filter(|it| it.exists());
    let child = Command::new(path.unwrap_or("/proc/self/exe".into()))
        .arg(command)
        // Ctrl-C goes to a whole group, and a gateway that stops still finishes its answers.
        .process_group(0)
        .stdin(OwnedFd::from(theirs))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()?;
    Ok((child, control))
}

/// What counts toward this process's [`Resource::Data`].
pub fn data_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib: u64 = status.split_once("VmData:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib << 10)
}

/// Sets one of this process's soft limits.
pub fn limit(what: Resource, to: u64) -> Result<()> {
    Ok(setrlimit(what, Rlimit { current: Some(to), ..getrlimit(what) })?)
}

/// A `message`, after its length.
pub fn frame<T: Serialize>(message: &T) -> Vec<u8> {
    let body = postcard::to_stdvec(message).expect("every message can be encoded");
    [&(body.len() as u32).to_le_bytes(), &body[..]].concat()
}

/// Reads what [`frame`] wrote. Blocks.
pub fn read_frame<T: DeserializeOwned>(socket: &mut UnixStream) -> Result<T> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    socket.read_exact(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
