//! The tensors that one layer's operators name.
//!
//! Invariant: each has the shape that its place in the layer calls for. ggml ends the process otherwise.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    family::{Architecture, Experts},
    gguf::{Gguf, Quantisation, Stored},
    layer::{Chain, HEAD_GATE, Operator, RATES, ROUTER, SINKS, TAPS},
};
use crate::ModelError;

/// One layer's weights, by the names that its operators give.
#[derive(Clone, Default)]
pub struct LayerWeights {
    /// Each product's matrix, and its type in the file, which decides how some kernels round its operand.
    pub matrices: BTreeMap<&'static str, (Stored, Quantisation)>,
    /// Each norm's gains, and the bias of each product that has one.
    pub vectors: BTreeMap<&'static str, Stored>,
    /// Each expert's own.
    pub experts: Vec<Self>,
}

/// One layer's tensors in a file. It remembers which were taken.
struct Source<'a> {
    file: &'a Gguf,
    prefix: String,
    /// The expert whose tensors are meant, and how many a stack has.
    expert: Option<(usize, usize)>,
    taken: BTreeSet<String>,
}

impl LayerWeights {
    /// Those of the file's layer at `index`, which may have no others. It reads no matrix yet.
    pub(super) fn new(file: &Gguf, model: &Architecture, index: usize) -> Result<Self, ModelError> {
        let (prefix, mut weights) = (format!("blk.{index}."), Self::default());
        let mut from = Source { file, prefix, expert: None, taken: BTreeSet::new() };
        let model = model.at(model.layers.start + index);
        weights.take(&mut from, model, model.layer, [model.width; 2])?;
        let mut own = file.tensors.keys().filter(|name| name.starts_with(&from.prefix));
        match own.find(|name| !from.taken.contains(*name)) {
            Some(name) => Err(ModelError::Unsupported(format!("its layers have a `{name}`"))),
            None => Ok(weights),
        }
    }

    /// How many weights its matrices have.
    pub(super) fn count(&self) -> usize {
        let own = self.matrices.values().map(|(matrix, _)| matrix.rows() * matrix.width());
        own.chain(self.experts.iter().map(Self::count)).sum()
    }

    /// Takes what `chain` needs to turn rows of `width` values into rows of `wanted` values.
    fn take(
        &mut self,
        from: &mut Source,
        model: &Architecture,
        chain: Chain,
        [mut width, wanted]: [usize; 2],
    ) -> Result<(), ModelError> {
        let [queries, keys] = [model.heads, model.kv_heads].map(|heads| heads * model.head_size);
        for operator in chain {
            match *operator {
                Operator::Norm(name) | Operator::HeadNorm(name) => {
                    let size =
                        if let Operator::Norm(_) = operator { width } else { model.head_size };
                    self.vectors.insert(name, from.take(name, "weight", [1, size])?);
                }
                Operator::Product(name) => {
                    let matrix = from.take(name, "weight", [wanted, width])?;
                    self.matrices.insert(name, (matrix.clone(), matrix.quantisation()));
                    if from.file.tensors.contains_key(&from.place(name, "bias").0) {
                        self.vectors.insert(name, from.take(name, "bias", [1, wanted])?);
                    }
                    width = wanted;
                }
                Operator::Rotate => {}
                Operator::Attend(chains) => {
                    for (chain, size) in chains.into_iter().zip([queries, keys, keys]) {
                        self.take(from, model, chain, [width, size])?;
                    }
                    if model.has_sinks {
                        self.vectors.insert(SINKS, from.take(SINKS, "weight", [1, model.heads])?);
                    }
                    width = queries;
                }
                Operator::Recur(chains) => {
                    let (channels, heads) = (2 * keys + queries, model.heads);
                    for (chain, size) in chains.into_iter().zip([channels, heads, heads]) {
                        self.take(from, model, chain, [width, size])?;
                    }
                    let taps = model.taps.expect("its family has read them");
                    self.vectors.insert(TAPS, from.take(TAPS, "weight", [channels, taps])?);
                    self.vectors.insert(RATES, from.take(RATES, "weight", [1, heads])?);
                    width = queries;
                }
                Operator::Damp(chain) => {
                    self.take(from, model, chain, [width, queries])?;
                    self.take(from, model, &[Operator::Product(HEAD_GATE)], [width, queries])?;
                    width = queries;
                }
                Operator::Scale(name) => {
                    _ = self.vectors.insert(name, from.take(name, "weight", [1, 1])?)
                }
                Operator::Gate(chains) => {
                    let hidden = model
                        .hidden_beside
                        .filter(|_| from.expert.is_none())
                        .unwrap_or(model.hidden);
                    for chain in chains {
                        self.take(from, model, chain, [width, hidden])?;
                    }
                    width = hidden;
                }
                Operator::Sum(chains) => {
                    chains
                        .into_iter()
                        .try_for_each(|chain| self.take(from, model, chain, [width; 2]))?;
                }
                Operator::Experts(chain) => {
                    let experts @ Experts { count, .. } =
                        model.experts.expect("its family has read them");
                    self.take(from, model, &[Operator::Product(ROUTER)], [width, count])?;
                    for number in 0..count {
                        let mut expert = Self::default();
                        from.expert = Some((number, experts.offered()));
                        expert.take(from, model, chain, [width; 2])?;
                        self.experts.push(expert);
                    }
                    from.expert = None;
                }
                Operator::Residual(branch) => self.take(from, model, branch, [width; 2])?,
            }
        }
        Ok(())
    }
}

impl Source<'_> {
    /// The tensor that holds the `kind` of `name`, which is its weight or its bias. If that stacks all
    /// experts', also which of how many is meant. Older files and safetensors have one for each expert.
    fn place(&self, name: &str, kind: &str) -> (String, Option<(usize, usize)>) {
        let name = format!("{}{name}", self.prefix);
        let is_beyond_stack = self.expert.is_some_and(|(number, count)| number >= count);
        match self.expert.map(|(number, _)| format!("{name}.{number}.{kind}")) {
            None => (format!("{name}.{kind}"), None),
            Some(own) if self.file.tensors.contains_key(&own) || is_beyond_stack => (own, None),
            Some(_) => (format!("{name}_exps.{kind}"), self.expert),
        }
    }

    fn take(
        &mut self,
        name: &str,
        kind: &str,
        [rows, width]: [usize; 2],
    ) -> Result<Stored, ModelError> {
        let (name, in_stack) = self.place(name, kind);
        let tensor =
            self.file.tensor(&name, rows * in_stack.map_or(1, |(_, count)| count), width)?;
        self.taken.insert(name);
        Ok(match in_stack {
            Some((number, _)) => tensor.picked(rows, move |row| number * rows + row),
            None => tensor,
        })
    }
}
