//! The canaries' prompts that are too short to be new by chance alone.
//!
//! Invariant: each such prompt belongs to one gateway of the pool, which has it on its disk before
//! it is sent. So none is sent twice, unless that disk loses it.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
};

use hearthmesh_protocol::digest_of;

/// After so many, canaries are made long enough to need no record.
const SENT_MAX: usize = 1 << 20;

/// Those that this gateway has used.
pub struct ShortPrompts {
    gateway: u64,
    gateways: u64,
    sent: HashSet<[u8; 8]>,
    file: File,
}

impl ShortPrompts {
    /// The record in `data_dir` of the gateway with this index, among so many.
    pub fn open(data_dir: &Path, gateway: u16, gateways: usize) -> io::Result<Self> {
        fs::create_dir_all(data_dir)?;
        let (path, mut bytes) = (data_dir.join("short-canaries"), Vec::new());
        let mut file = File::options().create(true).read(true).append(true).open(path)?;
        file.read_to_end(&mut bytes)?;
        let sent = bytes.as_chunks().0.iter().copied().collect();
        Ok(Self { gateway: gateway.into(), gateways: gateways as u64, sent, file })
    }

    /// True if `tokens` may be sent, which they then never may again. Blocks.
    pub fn claim(&mut self, tokens: &[u32]) -> bool {
        let key = digest_of("short canary", tokens).as_chunks().0[0];
        u64::from_le_bytes(key) % self.gateways == self.gateway
            && self.sent.len() < SENT_MAX
            && self.sent.insert(key)
            && self.file.write_all(&key).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
