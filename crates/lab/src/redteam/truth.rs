//! Which inputs are real: the load generator's own record of their fingerprints.
//!
//! Invariant: an input is in the file before it is sent, so whoever reads to the end after a job
//! has come knows that job's label.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
};

use hearthmesh_model::{Element, Matrix, Tensor};
use hearthmesh_protocol::Digest;
use rustc_hash::FxHashMap;

use crate::record::fingerprint;

/// How often users sent each input. Any other is a canary.
pub type Sent = FxHashMap<u64, u32>;

/// For the load generator, the scorer, and a cheater who is handed the labels.
pub struct Truth {
    file: File,
    unread: Vec<u8>,
    sent: Sent,
}

impl Truth {
    /// The record in `dir`, the folder of the taps. It need not have begun yet.
    pub fn open(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let file = File::options().create(true).read(true).append(true).open(dir.join("truth"))?;
        Ok(Self { file, unread: Vec::new(), sent: Sent::default() })
    }

    /// Call it before sending `input`.
    pub fn record(&self, input: &Matrix) -> io::Result<()> {
        // A gateway may forward the values as they came, in a narrower type that holds them, or as
        // a converted model's rows.
        let wide = Tensor::round(input, Element::F32);
        let narrow = [Tensor::pack(input), Tensor::round(input, Element::Int8)];
        let forms = narrow.iter().filter(|it| it.element() != Element::F32).chain([&wide]);
        let prints = forms.map(|it| fingerprint(&Digest::of(it).hash));
        (&self.file).write_all(&prints.flat_map(u64::to_le_bytes).collect::<Vec<_>>())
    }

    /// All that has been recorded by now.
    pub fn sent(&mut self) -> io::Result<&Sent> {
        self.file.read_to_end(&mut self.unread)?;
        let (prints, rest) = self.unread.as_chunks();
        prints.iter().for_each(|it| *self.sent.entry(u64::from_le_bytes(*it)).or_default() += 1);
        self.unread = rest.to_vec();
        Ok(&self.sent)
    }
}
