//! The canaries' prompts that are too short to be new by chance alone.
//!
//! Invariant: each such prompt belongs to one gateway of the pool, which has it on its disk before
//! it is sent. So none is sent twice, unless that disk loses it.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
    sync::mpsc::{Receiver, SyncSender, sync_channel},
    thread,
    time::Duration,
};

use hearthmesh_protocol::digest_of;

/// After so many, none is granted.
const SENT_MAX: usize = 1 << 20;
/// A user waits for its canary's prompt, so a disk that takes longer is done without.
const WRITE_WAIT: Duration = Duration::from_millis(250);

/// Those that this gateway has used.
pub struct ShortPrompts {
    gateway: u64,
    gateways: u64,
    sent: HashSet<[u8; 8]>,
    /// To the thread that writes, and its word on whether it could.
    writer: (SyncSender<[u8; 8]>, Receiver<bool>),
    is_writing: bool,
}

impl ShortPrompts {
    /// The record in `data_dir` of the gateway with this index, among so many.
    pub fn open(data_dir: &Path, gateway: u16, gateways: usize) -> io::Result<Self> {
        fs::create_dir_all(data_dir)?;
        let (path, mut bytes) = (data_dir.join("short-canaries"), Vec::new());
        let mut file = File::options().create(true).read(true).append(true).open(path)?;
        file.read_to_end(&mut bytes)?;
        let sent = bytes.as_chunks().0.iter().copied().collect();
        Self::with((gateway.into(), gateways as u64), sent, file)
    }

    fn with(
        (gateway, gateways): (u64, u64),
        sent: HashSet<[u8; 8]>,
        mut file: impl Write + Send + 'static,
    ) -> io::Result<Self> {
        let ((keys, to_write), (written, results)) = (sync_channel::<[u8; 8]>(1), sync_channel(1));
        let write =
            move || to_write.iter().try_for_each(|it| written.send(file.write_all(&it).is_ok()));
        thread::Builder::new().name("short-canaries".into()).spawn(write)?;
        Ok(Self { gateway, gateways, sent, writer: (keys, results), is_writing: false })
    }

    /// True if `tokens` may be sent, which they then never may again. Blocks.
    pub fn claim(&mut self, tokens: &[u32]) -> bool {
        let key = digest_of("short canary", tokens).as_chunks().0[0];
        u64::from_le_bytes(key) % self.gateways == self.gateway
            && self.sent.len() < SENT_MAX
            && self.sent.insert(key)
            && self.write(key)
    }

    fn write(&mut self, key: [u8; 8]) -> bool {
        let (keys, results) = &self.writer;
        if self.is_writing && results.try_recv().is_err() || keys.send(key).is_err() {
            return false;
        }
        let result = results.recv_timeout(WRITE_WAIT);
        self.is_writing = result.is_err();
        result == Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_hangs_holds_up_no_prompt() {
        // Nobody reads this socket, so once it is full a write to it never returns.
        let (mut disk, _other_end) = std::os::unix::net::UnixStream::pair().unwrap();
        disk.set_nonblocking(true).unwrap();
        while disk.write(&[0; 8]).is_ok() {}
        disk.set_nonblocking(false).unwrap();
        let mut short = ShortPrompts::with((0, 1), HashSet::new(), disk).unwrap();
        assert!(!(0..10_000).any(|token| short.claim(&[token])));
    }

    #[test]
    fn a_short_prompt_is_claimed_once_over_all_gateways_and_their_restarts() {
        let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let mut claims = [0; 100];
        for gateway in [0, 1, 2, 0, 1, 2] {
            let mut short = ShortPrompts::open(dirs[gateway].path(), gateway as u16, 3).unwrap();
            for token in (0..100).chain(0..100) {
                claims[token] += u32::from(short.claim(&[token as u32]));
            }
        }
        assert_eq!(claims, [1; 100]);
    }
}
