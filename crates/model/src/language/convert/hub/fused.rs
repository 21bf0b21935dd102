//! gpt-oss's tensors, each of which holds all experts of a layer, with gates and what they multiply in turns.
//! They are unpacked a row at a time, as they are read.

use std::collections::BTreeMap;

use bytes::Bytes;
use safetensors::Dtype;

use crate::{
    Element,
    format::decode,
    language::{Quantisation, Stored},
};

/// What MXFP4's codes stand for, before their sign and their block's scale.
const SIZES: [f32; 8] = [0.0, 0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 6.0];
/// The values that share a scale, which take half a byte each.
const BLOCK: usize = 32;

/// A tensor where its file is mapped.
#[derive(Clone)]
pub(super) struct Mapped {
    pub bytes: Bytes,
    pub kind: Dtype,
    pub shape: Vec<usize>,
}

impl Mapped {
    /// Its rows, if it is of floats. A vector is a column, so that its values can be picked as rows are.
    pub fn floats(&self) -> Option<Stored> {
        let quantisation = match self.kind {
            Dtype::F32 => Quantisation::F32,
            Dtype::F16 => Quantisation::F16,
            Dtype::BF16 => Quantisation::BF16,
            _ => return None,
        };
        let width = if let [_, .., width] = self.shape[..] { width } else { 1 };
        (!self.bytes.is_empty()).then(|| Stored::unchecked(self.bytes.clone(), width, quantisation))
    }
}

/// The layer's number and the rest of the name, if `name` is such a tensor's.
pub(super) fn parse(name: &str) -> Option<(&str, &str)> {
    let parts = name.strip_prefix("model.layers.")?.split_once(".mlp.experts.");
    parts.filter(|(_, rest)| !rest.contains('.'))
}

/// The tensors that GGUF has for `name`, which is one of `all`. None if it has no known form.
pub(super) fn split(name: &str, all: &BTreeMap<String, Mapped>) -> Option<Vec<(String, Stored)>> {
    let ((layer, rest), tensor) = (parse(name)?, all.get(name).filter(|it| !it.bytes.is_empty())?);
    let (matrices, form) = rest.split_once("_proj")?;
    let (whole, kind) = match form {
        "" => (transposed(tensor.clone())?, "weight"),
        "_bias" => {
            let &[experts, results] = &tensor.shape[..] else { return None };
            (transposed(Mapped { shape: vec![experts, 1, results], ..tensor.clone() })?, "bias")
        }
        "_blocks" => (mxfp4(tensor, all.get(&name.replace("_blocks", "_scales"))?)?, "weight"),
        "_scales" => return Some(Vec::new()),
        _ => return None,
    };
    let (turns, experts) = (matrices.split('_').count(), tensor.shape[0]);
    if !whole.rows().is_multiple_of(turns * experts) {
        return None;
    }
    let part = |(turn, matrix): (usize, &str)| {
        let mut own = whole.picked(whole.rows() / turns, move |row| row * turns + turn);
        if kind == "bias" {
            own = Stored::quantise(&own.to_f32(), own.rows() / experts, own.quantisation());
        }
        (format!("blk.{layer}.ffn_{matrix}_exps.{kind}"), own)
    };
    Some(matrices.split('_').enumerate().map(part).collect())
}

/// From floats that have, for each expert, a row for each input.
fn transposed(Mapped { bytes, kind, shape }: Mapped) -> Option<Stored> {
    let &[experts, inputs, results] = &shape[..] else { return None };
    let (element, size) = match kind {
        Dtype::F32 => (Element::F32, 4),
        Dtype::F16 => (Element::F16, 2),
        Dtype::BF16 => (Element::Bf16, 2),
        _ => return None,
    };
    Some(Stored::computed(experts * results, inputs, move |row, to| {
        let first = row / results * inputs * results + row % results;
        let column = bytes[first * size..].chunks(size).step_by(results).take(inputs);
        to.copy_from_slice(&decode(&Vec::from_iter(column.flatten().copied()), element));
    }))
}

/// A byte of `blocks` has two neighbouring codes, and one of `scales` is the exponent of an `f32`.
fn mxfp4(blocks: &Mapped, scales: &Mapped) -> Option<Stored> {
    let &[experts, results, count] = &scales.shape[..] else { return None };
    if blocks.shape != [experts, results, count, BLOCK / 2]
        || [blocks.kind, scales.kind] != [Dtype::U8; 2]
    {
        return None;
    }
    let (blocks, scales) = (blocks.bytes.clone(), scales.bytes.clone());
    Some(Stored::computed(experts * results, count * BLOCK, move |row, to| {
        for (block, values) in (row * count..).zip(to.chunks_mut(BLOCK)) {
            let scale = f32::from_bits(u32::from(scales[block]) << 23);
            let value =
                |code: u8| SIZES[usize::from(code & 7)] * if code < 8 { scale } else { -scale };
            for (pair, byte) in
                values.as_chunks_mut().0.iter_mut().zip(&blocks[block * BLOCK / 2..])
            {
                *pair = [value(byte & 15), value(byte >> 4)];
            }
        }
    }))
}
