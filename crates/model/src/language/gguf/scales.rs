//! The factors that a file may keep beside a matrix, as llama.cpp's converter does for NVFP4.
//!
//! `NAME.scale` multiplies `NAME.weight`: all of it, or each expert's or each row's part.
//! `NAME.input_scale` is only for kernels that round their inputs to four bits, which none here does.

use super::Gguf;
use crate::ModelError;

/// `file` with each such factor taken into its matrix.
pub(super) fn fold(mut file: Gguf) -> Result<Gguf, ModelError> {
    let stems = file.tensors.keys().filter_map(|name| name.strip_suffix(".weight"));
    for stem in Vec::from_iter(stems.map(String::from)) {
        file.tensors.remove(&format!("{stem}.input_scale"));
        let Some(scales) = file.tensors.remove(&format!("{stem}.scale")) else { continue };
        let (name, scales) = (format!("{stem}.weight"), scales.to_f32());
        let matrix = file.tensors[&name].clone();
        if !matrix.rows().is_multiple_of(scales.len()) {
            return Err(ModelError::Damaged(format!("`{stem}.scale` does not fit `{name}`")));
        }
        let rows_of_each = matrix.rows() / scales.len();
        file.tensors.insert(name, matrix.scaled(move |row| scales[row / rows_of_each]));
    }
    Ok(file)
}
