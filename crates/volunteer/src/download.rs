//! The weights that a volunteer fetches from a gateway.

use std::path::Path;

use anyhow::Result;
use hearthmesh_host::http::{Channel, Length};
use hearthmesh_model::{Model, language::Part};

/// Makes sure that `folder` has the file of `part`.
pub fn stage(from: &Channel, part: &Part, folder: &Path) -> Result<()> {
    from.resource().download_part(part, folder)
}

/// Makes sure that `path` holds the stand-in's weights with this `id`.
pub fn stand_in(from: &Channel, id: [u8; 32], bytes_max: u64, path: &Path) -> Result<()> {
    let is_whole = |path: &Path| Model::open(path).is_ok_and(|model| model.id() == id);
    from.resource().download(path, Length::AtMost(bytes_max), is_whole)
}
