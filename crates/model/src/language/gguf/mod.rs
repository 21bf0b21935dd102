//! The GGUF file format, read where it is mapped and written as a stream.
//!
//! Invariant: the file may be damaged or hostile. Nothing is allocated by a count that it states,
//! and every tensor of a parsed file lies wholly inside it.

mod blocks;
mod layout;
mod metadata;
mod parts;
mod scales;
mod tensor;

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
};

use bytes::Bytes;
pub use hearthmesh_ggml::Type as Quantisation;
use memmap2::Mmap;
pub use metadata::Metadata;
pub use tensor::Stored;

pub(super) use self::layout::{ROTARY_FACTORS, UNTURNED, scores_by_merges};
use crate::ModelError;

const MAGIC: &[u8; 4] = b"GGUF";
const VERSION: u32 = 3;
const ALIGNMENT: usize = 32;
const ALIGNMENT_KEY: &str = "general.alignment";
/// The largest models have about 1,200 tensors and 60 keys.
const ENTRIES_MAX: u64 = 1 << 16;

/// Metadata and tensors. Cheap to clone: the values stay in the file.
#[derive(Clone, Default)]
pub struct Gguf {
    /// The model's dimensions, its tokenizer and so on.
    pub metadata: Metadata,
    /// By name, such as `blk.0.attn_q.weight`.
    pub tensors: BTreeMap<String, Stored>,
}

impl Gguf {
    /// Maps a file, and its other parts if it has any. None may change while it is in use.
    pub fn open(path: &Path) -> Result<Self, ModelError> {
        parts::join(Self::map(path)?, path)?.in_usual_layout()
    }

    pub(super) fn map(path: &Path) -> Result<Self, ModelError> {
        Self::map_file(&File::open(path)?)
    }

    /// The same, in a nameless file that goes when this does. That is in `folder`, or in the nearest
    /// folder above it that exists.
    pub(super) fn moved_to_disk(self, folder: &Path) -> Result<Self, ModelError> {
        let mut folder = std::path::absolute(folder)?;
        while !folder.is_dir() && folder.pop() {}
        let mut to = BufWriter::new(tempfile::tempfile_in(folder)?);
        self.write(&mut to)?;
        to.flush()?;
        Self::map_file(to.get_ref())
    }

    fn map_file(file: &File) -> Result<Self, ModelError> {
        // SAFETY: only commands that split or measure a model map it, while nothing writes it.
        let map = unsafe { Mmap::map(file)? };
        Self::parse(Bytes::from_owner(map))
    }

    /// Reads the header, and checks it against the size of `file`.
    pub fn parse(file: Bytes) -> Result<Self, ModelError> {
        let (mut metadata, tensor_count, mut cursor) = Self::read_metadata(&file)?;
        let entries = (0..tensor_count).map(|_| tensor::Entry::read(&mut cursor));
        let entries = entries.collect::<Result<Vec<_>, _>>()?;

        let alignment = metadata.integer(ALIGNMENT_KEY).unwrap_or(ALIGNMENT as u64);
        if !alignment.is_power_of_two() || !(8..=1 << 20).contains(&alignment) {
            return Err(ModelError::Damaged(format!("its alignment is {alignment}")));
        }
        metadata.retain(|key| key != ALIGNMENT_KEY);
        let start = (file.len() - cursor.0.len()).next_multiple_of(alignment as usize);
        let mut tensors = BTreeMap::new();
        for entry in entries {
            let (name, tensor) = entry.locate(&file, start)?;
            if tensors.insert(name.clone(), tensor).is_some() {
                return Err(ModelError::Damaged(format!("it has `{name}` twice")));
            }
        }
        Ok(Self { metadata, tensors })
    }

    /// The metadata in the `beginning` of a file or of its first part, with no tensors.
    pub fn parse_metadata(beginning: &Bytes) -> Result<Self, ModelError> {
        let mut metadata = Self::read_metadata(beginning)?.0;
        metadata.retain(|key| !key.starts_with("split."));
        Self { metadata, ..Self::default() }.in_usual_layout()
    }

    /// With how many tensors are listed after it, and where.
    fn read_metadata(file: &Bytes) -> Result<(Metadata, u64, Cursor), ModelError> {
        if !file.starts_with(MAGIC) {
            return Err(ModelError::Damaged("it does not begin as a GGUF file does".into()));
        }
        let mut cursor = Cursor(file.slice(MAGIC.len()..));
        let version = cursor.u32()?;
        if !(2..=VERSION).contains(&version) {
            return Err(ModelError::Unsupported(format!("it is in version {version} of GGUF")));
        }
        let (tensor_count, key_count) = (cursor.u64()?, cursor.u64()?);
        if tensor_count.max(key_count) > ENTRIES_MAX {
            let why = format!("it claims {tensor_count} tensors and {key_count} keys");
            return Err(ModelError::Damaged(why));
        }
        Ok((Metadata::read(&mut cursor, key_count)?, tensor_count, cursor))
    }

    /// Writes the file and gives its size. Equal contents give equal bytes.
    pub fn write(&self, to: &mut impl Write) -> io::Result<u64> {
        let mut header = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
        header.extend((self.tensors.len() as u64).to_le_bytes());
        self.metadata.write(&mut header);
        let mut offset = 0;
        for (name, tensor) in &self.tensors {
            put_text(&mut header, name);
            tensor.write_entry(&mut header, offset);
            offset += tensor.byte_count().next_multiple_of(ALIGNMENT);
        }
        header.resize(header.len().next_multiple_of(ALIGNMENT), 0);
        to.write_all(&header)?;
        for tensor in self.tensors.values() {
            tensor.write_values(to)?;
            let count = tensor.byte_count();
            to.write_all(&[0; ALIGNMENT][..count.next_multiple_of(ALIGNMENT) - count])?;
        }
        Ok((header.len() + offset) as u64)
    }

    /// The tensor `name`, which must have `rows` rows of `width` values.
    pub(crate) fn tensor(
        &self,
        name: &str,
        rows: usize,
        width: usize,
    ) -> Result<Stored, ModelError> {
        let missing = || ModelError::Damaged(format!("it has no tensor `{name}`"));
        let tensor = self.tensors.get(name).ok_or_else(missing)?;
        if (tensor.rows(), tensor.width()) != (rows, width) {
            let found = format!("{} by {}", tensor.rows(), tensor.width());
            let why = format!("`{name}` is {found}, and its metadata call for {rows} by {width}");
            return Err(ModelError::Damaged(why));
        }
        Ok(tensor.clone())
    }
}

/// What is left of a header.
struct Cursor(Bytes);

impl Cursor {
    fn take(&mut self, count: u64) -> Result<Bytes, ModelError> {
        if count > self.0.len() as u64 {
            return Err(ModelError::Damaged("it ends in the middle of its header".into()));
        }
        Ok(self.0.split_to(count as usize))
    }

    fn u32(&mut self) -> Result<u32, ModelError> {
        Ok(u32::from_le_bytes(bytemuck::pod_read_unaligned(&self.take(4)?)))
    }

    fn u64(&mut self) -> Result<u64, ModelError> {
        Ok(u64::from_le_bytes(bytemuck::pod_read_unaligned(&self.take(8)?)))
    }

    fn string(&mut self) -> Result<Bytes, ModelError> {
        let length = self.u64()?;
        self.take(length)
    }

    fn name(&mut self) -> Result<String, ModelError> {
        let bytes = self.string()?;
        let name = str::from_utf8(&bytes).ok().filter(|name| name.len() < 1 << 10);
        Ok(name.ok_or(ModelError::Damaged("a name in its header is not text".into()))?.into())
    }
}

fn put_text(to: &mut Vec<u8>, text: &str) {
    to.extend((text.len() as u64).to_le_bytes());
    to.extend(text.as_bytes());
}
