//! Converted weights as an ordinary model's file, for the `f32` reference and the coarse classes.
//!
//! Invariant: the result has the same bits on every processor.

use hearthmesh_exact::{Projection, definition::vector::mix};
use rayon::prelude::*;

use super::{
    file::{self, Fused, Reader},
    layer::{Order, reorder_pairs},
    read_embedding, read_head, read_stage,
};
use crate::{
    ModelError,
    language::{Gguf, Quantisation, Stored},
};

/// The stage or the ends in `converted`, with matrices of the values that its integers stand for.
///
/// They are stored as `F32`, or as `Q8_0`, which is a quarter of the size but rounds them again.
/// Panics on any other type.
pub fn ordinary(converted: &Gguf, quantisation: Quantisation) -> Result<Gguf, ModelError> {
    let mut reader = Reader::new(converted)?;
    let model = reader.model.clone();
    let mut result = converted.clone();
    result.metadata.retain(|key| !key.starts_with(file::KEYS));
    result.tensors.retain(|name, _| file::is_kept(name));
    let put_matrix = |result: &mut Gguf, name: &str, values: &[f32], width| {
        let stored = Stored::quantise(values, width, quantisation);
        result.tensors.insert(format!("{name}.weight"), stored);
    };

    if reader.tokens() > 0 {
        read_head(converted)?;
        let head = reader.projection(file::HEAD, reader.tokens(), model.width)?;
        put_matrix(&mut result, "output", &matrix_of(&head), model.width);
        let mut embedding = read_embedding(converted)?.decode();
        embedding.iter_mut().for_each(|value| *value /= model.embedding_scale);
        put_matrix(&mut result, "token_embd", &embedding, model.width);
        return Ok(result);
    }
    read_stage(converted)?;
    for index in 0..model.layers.len() {
        let model = model.at(model.layers.start + index);
        for fused in Fused::all(model) {
            let name = fused.name_in(index);
            let projection = reader.projection(&name, fused.rows(), fused.columns)?;
            let (mut values, mut biases) = (matrix_of(&projection), projection.biases);
            let mut first = 0;
            for (part, rows) in fused.parts.iter().copied() {
                let name = fused.part_in(index, part);
                let values = &mut values[first * fused.columns..][..rows * fused.columns];
                reorder_pairs(model, part, values, rows, Order::Source);
                put_matrix(&mut result, &name, values, fused.columns);
                if let Some(biases) = biases.as_mut().map(|it| &mut it[first..][..rows]) {
                    reorder_pairs(model, part, biases, rows, Order::Source);
                    file::put_vector(&mut result, format!("{name}.bias"), biases);
                }
                first += rows;
            }
        }
    }
    Ok(result)
}

/// Mixing is symmetric, so mixing a row of weights does what mixing the input would.
fn matrix_of(projection: &Projection) -> Vec<f32> {
    let matrix = &projection.matrix;
    let row = |index: usize| {
        let mut row: Vec<f32> = matrix.row(index).into_iter().map(|it| it as f32).collect();
        mix(&mut row);
        let scaled = row.into_iter().map(move |value| value * matrix.scales[index]);
        scaled.zip(&projection.multipliers).map(|(value, multiplier)| value * multiplier)
    };
    (0..matrix.rows()).into_par_iter().flat_map_iter(row).collect()
}
