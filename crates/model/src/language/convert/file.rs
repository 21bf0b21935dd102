//! A converted model's files: GGUF, one for each stage and one for the ends.
//!
//! Each keeps the source's metadata, and small tensors such as the gains of its norms. In place of matrices it has
//! projections, such as `blk.0.qkv` or an expert's `blk.0.down.7`, and each of those is these tensors:
//!
//! | after the name | what it is |
//! | --- | --- |
//! | `.smoothing` | the multipliers, without the gains of the norm before |
//! | `.scales` | one for each row |
//! | `.biases` | only if there are any |
//! | `.w8.bytes`, or `.codes.bytes` and `.groups.bytes` | the matrix's [`Values`] |
//!
//! Invariant: the file may be damaged or hostile. What a reader gives has passed its `check`, and was
//! made of every tensor in the file.

use std::{collections::BTreeSet, f32::consts::LOG2_E};

use bytemuck::cast_vec;
use hearthmesh_exact::{
    BLOCK, Beside, FeedForward, GROUP, Group, Head, HeadNorms, InvalidWeights, Layer, Matrix,
    Precision, Projection, Recurrence, Rotary, Router, Rows, Stage, Values,
};

use super::{Weights, projection::tamed};
use crate::{
    ModelError,
    language::{
        Architecture, Chain, Gguf, Operator, Quantisation, Stored,
        family::{Experts, ROTARY_FACTORS},
        layer::{BESIDE, HEAD_GATE, RATES, ROUTER, SINKS, TAPS},
    },
};

/// Marks a converted file, and holds the version of this layout.
const VERSION_KEY: &str = "hearthmesh.converted.version";
const VERSION: usize = 1;
/// What the operator asked for. Each matrix's own tensors say how it is stored.
const WEIGHTS_KEY: &str = "hearthmesh.converted.weights";
/// Followed by a projection's name.
const TWO_BYTES_KEY: &str = "hearthmesh.converted.two_bytes.";
pub(super) const KEYS: &str = "hearthmesh.converted.";

pub(super) const FINAL_NORM: &str = "output_norm.weight";
pub(super) const HEAD: &str = "head";
const EMBEDDING_VALUES: &str = "embedding.values.bytes";
const EMBEDDING_SCALES: &str = "embedding.scales.bytes";

/// One of a layer's projections.
pub(super) struct Fused {
    pub name: &'static str,
    /// Whose it is, if an expert's.
    pub expert: Option<usize>,
    /// The source's matrices that it holds, each with its number of rows.
    pub parts: Vec<(&'static str, usize)>,
    pub columns: usize,
}

impl Fused {
    /// In the order in which a layer uses them.
    pub fn all(model: &Architecture) -> impl Iterator<Item = Self> {
        let feed_forwards = Self::feed_forwards(model).flatten();
        Self::attention(model)
            .into_iter()
            .chain(Self::gate(model))
            .chain(Self::beside(model).into_iter().flatten())
            .chain(Self::router(model))
            .chain(feed_forwards)
    }

    fn attention(model: &Architecture) -> [Self; 2] {
        let [queries, keys] = [model.heads, model.kv_heads].map(|heads| heads * model.head_size);
        let qkv = match model.taps {
            Some(_) => vec![
                ("attn_qkv", 2 * keys + queries),
                ("ssm_beta", model.heads),
                ("ssm_alpha", model.heads),
            ],
            None => vec![("attn_q", queries), ("attn_k", keys), ("attn_v", keys)],
        };
        let output = vec![("attn_output", model.width)];
        [
            Self { name: "qkv", expert: None, parts: qkv, columns: model.width },
            Self { name: "output", expert: None, parts: output, columns: queries },
        ]
    }

    fn gate(model: &Architecture) -> Option<Self> {
        let parts = vec![(HEAD_GATE, model.heads * model.head_size)];
        names(model.layer, HEAD_GATE).then_some(Self {
            name: "gate",
            expert: None,
            parts,
            columns: model.width,
        })
    }

    fn beside(model: &Architecture) -> Option<[Self; 2]> {
        let (hidden, width, [gate, up, down]) = (model.hidden_beside?, model.width, BESIDE);
        Some([
            Self {
                name: "gate_up",
                expert: None,
                parts: vec![(gate, hidden), (up, hidden)],
                columns: width,
            },
            Self { name: "down", expert: None, parts: vec![(down, width)], columns: hidden },
        ])
    }

    fn router(model: &Architecture) -> Option<Self> {
        let parts = vec![(ROUTER, model.experts?.count)];
        Some(Self { name: "router", expert: None, parts, columns: model.width })
    }

    fn feed_forwards(model: &Architecture) -> impl Iterator<Item = [Self; 2]> {
        let numbers = 0..model.experts.map_or(1, |experts| experts.count);
        numbers.map(|number| Self::feed_forward(model, model.experts.map(|_| number)))
    }

    pub fn feed_forward(model: &Architecture, expert: Option<usize>) -> [Self; 2] {
        let Architecture { width, hidden, .. } = *model;
        let gate_up = vec![("ffn_gate", hidden), ("ffn_up", hidden)];
        [
            Self { name: "gate_up", expert, parts: gate_up, columns: width },
            Self { name: "down", expert, parts: vec![("ffn_down", width)], columns: hidden },
        ]
    }

    /// Its name in a file's layer number `index`.
    pub fn name_in(&self, index: usize) -> String {
        self.part_in(index, self.name)
    }

    /// The same for one of its parts.
    pub fn part_in(&self, index: usize, part: &str) -> String {
        match self.expert {
            Some(number) => format!("blk.{index}.{part}.{number}"),
            None => format!("blk.{index}.{part}"),
        }
    }

    pub fn rows(&self) -> usize {
        self.parts.iter().map(|(_, rows)| rows).sum()
    }
}

/// Whether [`convert`](super::convert) made it.
pub fn is_converted(file: &Gguf) -> bool {
    file.metadata.has(VERSION_KEY)
}

/// What a converted file keeps of `original`, which is a stage or the ends.
pub(super) fn begin(original: &Gguf, weights: Weights) -> Gguf {
    let mut file = original.clone();
    file.tensors.retain(|name, _| is_kept(name));
    file.metadata.set_integer(VERSION_KEY, VERSION);
    file.metadata.set_text(WEIGHTS_KEY, &weights.to_string());
    file
}

/// Whether a tensor has the same name and meaning in both kinds of file.
pub(super) fn is_kept(name: &str) -> bool {
    let is_small =
        |stem: &str| ["_norm", "_scale", SINKS, TAPS, RATES].iter().any(|it| stem.ends_with(it));
    name.strip_suffix(".weight").is_some_and(is_small) || name == ROTARY_FACTORS
}

pub(super) fn put_vector(file: &mut Gguf, name: String, values: &[f32]) {
    file.tensors.insert(name, Stored::quantise(values, values.len(), Quantisation::F32));
}

/// Its multipliers are without a norm's gains.
pub(super) fn put_projection(file: &mut Gguf, name: &str, projection: Projection) {
    let Projection { multipliers, precision, matrix, biases } = projection;
    put_vector(file, format!("{name}.smoothing"), &multipliers);
    put_vector(file, format!("{name}.scales"), &matrix.scales);
    if let Some(biases) = biases {
        put_vector(file, format!("{name}.biases"), &biases);
    }
    file.metadata.set_flag(&format!("{TWO_BYTES_KEY}{name}"), precision == Precision::TwoBytes);
    let mut put = |part: &str, bytes, width| {
        file.tensors.insert(format!("{name}.{part}.bytes"), Stored::of_bytes(bytes, width));
    };
    match matrix.values {
        Values::W8(values) => put("w8", cast_vec(values), matrix.columns),
        Values::W4 { codes, groups } => {
            put("codes", codes, matrix.columns / 2);
            put("groups", groups.into_iter().map(|it| it.0).collect(), matrix.columns / GROUP);
        }
    }
}

pub(super) fn put_embedding(file: &mut Gguf, rows: &Rows) {
    let scales = rows.scales.iter().flat_map(|it| it.to_le_bytes()).collect();
    let values = Stored::of_bytes(cast_vec(rows.values.clone()), rows.width);
    file.tensors.insert(EMBEDDING_VALUES.into(), values);
    file.tensors.insert(EMBEDDING_SCALES.into(), Stored::of_bytes(scales, 2 * rows.width / BLOCK));
}

/// The weights in a converted stage's file.
pub fn read_stage(file: &Gguf) -> Result<Stage, ModelError> {
    let mut reader = Reader::new(file)?;
    let model = reader.model.clone();
    let layers = (0..model.layers.len()).map(|index| reader.layer(index));
    let stage = Stage { shape: model.shape(), layers: layers.collect::<Result<_, _>>()? };
    reader.refuse_the_rest(&[])?;
    stage.check().map_err(invalid)?;
    Ok(stage)
}

/// The head in the converted file of a model's ends.
pub fn read_head(file: &Gguf) -> Result<Head, ModelError> {
    let mut reader = Reader::new(file)?;
    let projection = reader.projection(HEAD, reader.tokens(), reader.model.width)?;
    let projection = reader.after_norm(projection, FINAL_NORM)?;
    let head = Head { epsilon: reader.model.epsilon, projection };
    reader.refuse_the_rest(&[EMBEDDING_VALUES, EMBEDDING_SCALES])?;
    head.check().map_err(invalid)?;
    Ok(head)
}

/// From the same file: what the first stage takes for each token.
pub fn read_embedding(file: &Gguf) -> Result<Rows, ModelError> {
    let mut reader = Reader::new(file)?;
    let (tokens, width) = (reader.tokens(), reader.model.width);
    let values = cast_vec(reader.bytes(EMBEDDING_VALUES, tokens, width)?);
    let scales = reader.bytes(EMBEDDING_SCALES, tokens, 2 * width / BLOCK)?;
    let scales = scales.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect();
    Ok(Rows { width, values, scales })
}

fn invalid(error: InvalidWeights) -> ModelError {
    ModelError::Unsupported(error.to_string())
}

/// Takes a file's tensors, and remembers which.
pub(super) struct Reader<'a> {
    file: &'a Gguf,
    pub model: Architecture,
    taken: BTreeSet<String>,
}

impl<'a> Reader<'a> {
    pub fn new(file: &'a Gguf) -> Result<Self, ModelError> {
        match file.metadata.integer(VERSION_KEY) {
            Some(version) if version == VERSION as u64 => {}
            Some(version) => {
                let why = format!(
                    "it was converted to layout {version}, and this program reads {VERSION}"
                );
                return Err(ModelError::Unsupported(why));
            }
            None => return Err(ModelError::Unsupported("it is not a converted model".into())),
        }
        let model = Architecture::of(file)?;
        super::check_shape(&model)?;
        Ok(Self { file, model, taken: BTreeSet::from([ROTARY_FACTORS.into()]) })
    }

    /// The size of the vocabulary in a file of the ends, and 0 in a stage's.
    pub fn tokens(&self) -> usize {
        self.file.tensors.get(EMBEDDING_VALUES).map_or(0, Stored::rows)
    }

    /// As [`put_projection`] was given it.
    pub fn projection(
        &mut self,
        name: &str,
        rows: usize,
        columns: usize,
    ) -> Result<Projection, ModelError> {
        let [w8, codes, groups] = ["w8", "codes", "groups"].map(|it| format!("{name}.{it}.bytes"));
        let values = if self.file.tensors.contains_key(&codes) {
            let groups = self.bytes(&groups, rows, columns / GROUP)?;
            let codes = self.bytes(&codes, rows, columns / 2)?;
            Values::W4 { codes, groups: groups.into_iter().map(Group).collect() }
        } else {
            Values::W8(cast_vec(self.bytes(&w8, rows, columns)?))
        };
        let key = format!("{TWO_BYTES_KEY}{name}");
        let precision = match self.file.metadata.flag(&key) {
            Some(true) => Precision::TwoBytes,
            Some(false) => Precision::OneByte,
            None => return Err(ModelError::Damaged(format!("it has no key `{key}`"))),
        };
        let biases = format!("{name}.biases");
        let has_biases = self.file.tensors.contains_key(&biases);
        Ok(Projection {
            multipliers: self.vector(&format!("{name}.smoothing"), columns)?,
            precision,
            matrix: Matrix {
                columns,
                scales: self.vector(&format!("{name}.scales"), rows)?,
                values,
            },
            biases: has_biases.then(|| self.vector(&biases, rows)).transpose()?,
        })
    }

    fn layer(&mut self, index: usize) -> Result<Layer, ModelError> {
        let number = self.model.layers.start + index;
        let model = self.model.at(number).clone();
        let name = |vector: &str| format!("blk.{index}.{vector}.weight");
        let mut take = |fused: Fused, norm: Option<&str>| {
            let projection = self.projection(&fused.name_in(index), fused.rows(), fused.columns)?;
            match norm {
                Some(norm) => self.after_norm(projection, &name(norm)),
                None => Ok(projection),
            }
        };
        let ([qkv, output], second_norm) = (Fused::attention(&model), model.feed_forward_norm());
        let (query_key_value, attention_output) =
            (take(qkv, Some("attn_norm"))?, take(output, None)?);
        let gate = Fused::gate(&model).map(|it| take(it, Some("attn_norm"))).transpose()?;
        let router = Fused::router(&model).map(|it| take(it, Some(second_norm))).transpose()?;
        let mut block = |[gate_up, down]: [Fused; 2], norm| {
            Ok::<_, ModelError>(FeedForward {
                gate_up: take(gate_up, Some(norm))?,
                down: take(down, None)?,
            })
        };
        let beside = Fused::beside(&model).map(|it| block(it, "ffn_norm")).transpose()?;
        let feed_forwards = Fused::feed_forwards(&model)
            .map(|it| block(it, second_norm))
            .collect::<Result<_, _>>()?;

        let sinks = model.has_sinks.then(|| self.vector(&name(SINKS), model.heads)).transpose()?;
        let recurrence = model.taps.map(|span| self.recurrence(&model, span, name)).transpose()?;
        let shape = Some(model.shape()).filter(|it| *it != self.model.shape());
        let mut optional = |norm: &str, size| {
            // gpt-oss gives its second norm the name that Gemma has for the one after attention.
            let is_there = names(model.layer, norm) && norm != second_norm;
            is_there.then(|| self.vector(&name(norm), size).map(tamed)).transpose()
        };
        let query = optional("attn_q_norm", model.head_size)?;
        let key = optional("attn_k_norm", model.head_size)?;
        let attention = model.attention(number);
        let Experts { chosen, shares_last, .. } = model.experts.unwrap_or_default();
        let norms = optional("post_dense_norm", model.width)?
            .zip(optional("post_experts_norm", model.width)?);
        Ok(Layer {
            beside: beside.zip(norms).map(|(block, norms)| Beside { block, norms: norms.into() }),
            shape,
            recurrence,
            gate,
            value_norm: optional("attn_v_norm", model.head_size)?,
            output_scale: optional("layer_output_scale", 1)?.map(|it| it[0]),
            head_norms: query.zip(key).map(|(query, key)| HeadNorms { query, key }),
            attention_norm: optional("post_attention_norm", model.width)?,
            down_norm: optional("post_ffw_norm", model.width)?,
            query_key_value,
            rotary: Rotary { frequencies: attention.frequencies.clone() },
            window: attention.window,
            sinks: sinks.map(|sinks| tamed(sinks.into_iter().map(|sink| sink * LOG2_E))),
            attention_output,
            router: router.map(|projection| Router { projection, chosen, shares_last }),
            feed_forwards,
        })
    }

    fn recurrence(
        &mut self,
        model: &Architecture,
        span: usize,
        name: impl Fn(&str) -> String,
    ) -> Result<Recurrence, ModelError> {
        self.taken.insert(name(TAPS));
        let taps = self.file.tensor(&name(TAPS), model.shape().channels(), span)?.to_f32();
        let rates = self.vector(&name(RATES), model.heads)?;
        Ok(Recurrence {
            taps: (0..span).map(|at| tamed(taps.iter().copied().skip(at).step_by(span))).collect(),
            rates: tamed(rates.into_iter().map(|rate| rate * LOG2_E)),
            gains: tamed(self.vector(&name("ssm_norm"), model.head_size)?),
        })
    }

    fn after_norm(&mut self, projection: Projection, norm: &str) -> Result<Projection, ModelError> {
        let gains = self.vector(norm, projection.multipliers.len())?;
        let multipliers = tamed(projection.multipliers.iter().zip(gains).map(|(a, b)| a * b));
        Ok(Projection { multipliers, ..projection })
    }

    fn vector(&mut self, name: &str, length: usize) -> Result<Vec<f32>, ModelError> {
        self.taken.insert(name.into());
        Ok(self.file.tensor(name, 1, length)?.to_f32())
    }

    fn bytes(&mut self, name: &str, rows: usize, width: usize) -> Result<Vec<u8>, ModelError> {
        self.taken.insert(name.into());
        let bytes = self.file.tensor(name, rows, width)?.to_bytes();
        bytes.ok_or_else(|| ModelError::Damaged(format!("`{name}` is not of plain bytes")))
    }

    /// `others` are for another reader.
    fn refuse_the_rest(&self, others: &[&str]) -> Result<(), ModelError> {
        let mut names = self.file.tensors.keys();
        match names.find(|name| !self.taken.contains(*name) && !others.contains(&name.as_str())) {
            Some(name) => Err(ModelError::Damaged(format!("it has a stray tensor `{name}`"))),
            None => Ok(()),
        }
    }
}

/// Whether `chain` has that norm, scale or gate.
fn names(chain: Chain, wanted: &str) -> bool {
    chain.iter().any(|operator| match operator {
        Operator::Norm(name) | Operator::HeadNorm(name) | Operator::Scale(name) => *name == wanted,
        Operator::Attend(chains) | Operator::Recur(chains) => {
            chains.iter().any(|it| names(it, wanted))
        }
        Operator::Gate(chains) | Operator::Sum(chains) => chains.iter().any(|it| names(it, wanted)),
        Operator::Damp(chain) => wanted == HEAD_GATE || names(chain, wanted),
        Operator::Residual(chain) | Operator::Experts(chain) => names(chain, wanted),
        Operator::Product(_) | Operator::Rotate => false,
    })
}
