//! What becomes of the keys of a folder's settings that nothing reads.

use serde_json::{Map, Value};

use crate::ModelError;

/// A file's keys, less those that have been read.
pub(super) type Unread = Map<String, Value>;

/// The keys of one file that need not be read.
pub(super) struct Ignorable {
    /// Those that change no answer, whatever they say, with spaces between.
    pub harmless: &'static str,
    /// An object of those that change none while they have this value.
    pub neutral: Value,
}

impl Ignorable {
    /// Refuses the first of `unread` that is not among these. A key that is null says nothing, and
    /// one that begins with `_` is a note of the program that saved it.
    pub fn refuse_others(&self, file: &str, unread: &Unread) -> Result<(), ModelError> {
        let is_ignorable = |key: &str, value: &Value| {
            let neutral = &self.neutral[key];
            value.is_null()
                || key.starts_with('_')
                || self.harmless.split(' ').any(|it| it == key)
                || neutral == value
                || neutral.as_f64().is_some_and(|it| Some(it) == value.as_f64())
        };
        match unread.iter().find(|(key, value)| !is_ignorable(key, value)) {
            None => Ok(()),
            Some((key, _)) => Err(ModelError::Unsupported(format!(
                "the key `{key:.80}` of its {file} may change its answers, and cannot be followed; \
                 if the model does not depend on it, take it out"
            ))),
        }
    }
}
