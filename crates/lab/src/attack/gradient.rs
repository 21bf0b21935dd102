//! The gradient of a token's logit by one row that a cheater passes on, through all later stages.
//!
//! Earlier rows are fixed by then, so only this row's path is differentiated. This is one more
//! interpreter of a family's layer, and a test holds it to the reference.

use hearthmesh_model::{
    Language, Matrix,
    language::{
        Activation, Architecture, Attention, Cache, Chain, LayerWeights, Machine, Op, Operator,
        Pairing, Stored,
    },
};

use crate::inputs::vector;

/// The stages after a cheater's own, as far as one session has gone through them.
pub(super) struct Downstream {
    first: usize,
    caches: Vec<Cache>,
    /// Each later layer's keys, then its values, row after row.
    cached: Vec<Vec<f32>>,
    /// Which of those comes next.
    turn: usize,
}

impl Machine for Downstream {
    fn alter(&mut self, result: Op, values: &mut [f32]) {
        if result == Op::Cached {
            self.cached.resize(self.cached.len().max(self.turn + 1), Vec::new());
            self.cached[self.turn].extend_from_slice(values);
            self.turn += 1;
        }
    }
}

impl Downstream {
    /// From the stage at position `first` on.
    pub(super) fn new(first: usize, stages: usize) -> Self {
        Self { first, caches: vec![Cache::default(); stages - first], cached: Vec::new(), turn: 0 }
    }

    /// Passes the session's next `rows` on.
    pub(super) fn extend(&mut self, language: &Language, rows: &Matrix) {
        let mut caches = std::mem::take(&mut self.caches);
        for start in (0..rows.rows()).step_by(64) {
            let mut x = rows.slice(start..rows.rows().min(start + 64));
            self.turn = 0;
            for (position, cache) in (self.first..).zip(&mut caches) {
                let stage = language.layers(position).expect("a cheater has every stage's file");
                x = stage.forward(&x, cache, self);
            }
        }
        self.caches = caches;
    }

    /// For the row at `position`, which is the next: the gradient of the lead of one token's logit over
    /// another's. `pick` names the two, from the logits.
    pub(super) fn gradient(
        &self,
        language: &Language,
        (position, row): (usize, &[f32]),
        pick: impl FnOnce(&[f32]) -> [u32; 2],
    ) -> Vec<f32> {
        let ends = language.ends().expect("a cheater has the head");
        let (mut x, mut backs, mut cached) = (row.to_vec(), Vec::new(), self.cached.chunks(2));
        for stage in self.first..self.first + self.caches.len() {
            let layers = language.layers(stage).expect("a cheater has every stage's file");
            let model = layers.architecture();
            for (number, weights) in model.layers.clone().zip(&layers.layers) {
                let (how, cached) =
                    (model.attention(number), cached.next().unwrap_or(NOTHING_CACHED));
                let (y, back) =
                    Layer { model, weights, how, cached, position }.chain(model.layer, x);
                x = y;
                backs.push(back);
            }
        }
        let logits = ends.logits(&Matrix::new(row.len(), x.clone()).expect("one row"));
        let [ahead, behind] = pick(logits.values()).map(|token| ends.direction(token));
        let ones = vec![1.0; row.len()];
        let last =
            norm(x, ones, ends.architecture().epsilon).1(vector::difference(&ahead, &behind));
        backs.iter().rfold(last, |gradient, back| back(gradient))
    }
}

const NOTHING_CACHED: &[Vec<f32>] = &[Vec::new(), Vec::new()];

/// A result, and the way back from the gradient by it to that by the input.
type Pullback<'a> = (Vec<f32>, Box<dyn Fn(Vec<f32>) -> Vec<f32> + 'a>);

/// One layer, as the row at `position` meets it.
#[derive(Clone, Copy)]
struct Layer<'a> {
    model: &'a Architecture,
    weights: &'a LayerWeights,
    how: &'a Attention,
    cached: &'a [Vec<f32>],
    position: usize,
}

impl<'a> Layer<'a> {
    fn chain(self, chain: Chain, x: Vec<f32>) -> Pullback<'a> {
        chain.iter().fold((x, Box::new(|gradient| gradient)), |(x, earlier), operator| {
            let (y, back) = self.apply(*operator, x);
            (y, Box::new(move |gradient| earlier(back(gradient))))
        })
    }

    fn apply(self, operator: Operator, x: Vec<f32>) -> Pullback<'a> {
        match operator {
            Operator::Norm(name) | Operator::HeadNorm(name) => {
                norm(x, self.weights.vectors[name].to_f32(), self.model.epsilon)
            }
            Operator::Product(name) => {
                let (matrix, bias) =
                    (&self.weights.matrices[name].0, self.weights.vectors.get(name));
                let mut y = bias.map_or(vec![0.0; matrix.rows()], Stored::to_f32);
                each_row(matrix, |at, row| y[at] += dot(row, &x));
                let back = move |gradient: Vec<f32>| {
                    let mut back = vec![0.0; matrix.width()];
                    each_row(matrix, |at, row| add(&mut back, gradient[at], row));
                    back
                };
                (y, Box::new(back))
            }
            Operator::Rotate => (self.turned(x, 1.0), Box::new(move |it| self.turned(it, -1.0))),
            Operator::Attend(chains) => self.attend(chains.map(|it| self.chain(it, x.clone()))),
            Operator::Gate(chains) => self.gate(chains.map(|it| self.chain(it, x.clone()))),
            Operator::Experts(_)
            | Operator::Recur(_)
            | Operator::Damp(_)
            | Operator::Scale(_)
            | Operator::Sum(_) => {
                panic!(
                    "this attack follows no gradients through a model that is served only in `exact`"
                )
            }
            Operator::Residual(branch) => {
                let (y, back) = self.chain(branch, x.clone());
                (sum(y, &x), Box::new(move |gradient| sum(back(gradient.clone()), &gradient)))
            }
        }
    }

    fn gate(self, [(gate, by_gate), (up, by_up)]: [Pullback<'a>; 2]) -> Pullback<'a> {
        let (linear, cubic) = match self.model.activation {
            Activation::Silu => (1.0, 0.0),
            Activation::Clamped => unreachable!("only experts have it"),
            Activation::Gelu => (1.595_769_2, 1.595_769_2 * 0.044_715),
        };
        let activate = |(x, up): (&f32, &f32)| {
            let open = 1.0 / (1.0 + (-x * (linear + cubic * x * x)).exp());
            let opening = open * (1.0 - open) * (linear + 3.0 * cubic * x * x);
            (x * open, (open + x * opening) * up)
        };
        let (active, slopes): (Vec<_>, Vec<_>) = gate.iter().zip(&up).map(activate).unzip();
        let y = times(&active, &up);
        (y, Box::new(move |it| sum(by_gate(times(&it, &slopes)), &by_up(times(&it, &active)))))
    }

    fn turned(self, mut values: Vec<f32>, way: f64) -> Vec<f32> {
        let size = self.model.head_size;
        let (step, gap) =
            if self.model.pairing == Pairing::Adjacent { (2, 1) } else { (1, size / 2) };
        for (pair, frequency) in self.how.frequencies.iter().enumerate() {
            let (sine, cosine) = (way * self.position as f64 * frequency).sin_cos();
            for head in values.chunks_mut(size) {
                let (a, b) = (f64::from(head[pair * step]), f64::from(head[pair * step + gap]));
                head[pair * step] = (a * cosine - b * sine) as f32;
                head[pair * step + gap] = (b * cosine + a * sine) as f32;
            }
        }
        values
    }

    fn attend(self, parts: [Pullback<'a>; 3]) -> Pullback<'a> {
        let [(queries, to_queries), (key, to_key), (value, to_value)] = parts;
        let Architecture { heads, kv_heads, head_size: size, attention_scale: scale, .. } =
            *self.model;
        let first = (self.position + 1).saturating_sub(self.how.window.unwrap_or(usize::MAX));
        let kept = key.len();
        let [keys, values] = [(0, key), (1, value)]
            .map(|(at, own)| [&self.cached[at][first * kept..], &own].concat());
        let place = move |head| head / (heads / kv_heads) * size;
        let (mut y, mut weights) = (vec![0.0; queries.len()], Vec::new());
        for (head, (query, y)) in queries.chunks(size).zip(y.chunks_mut(size)).enumerate() {
            let scores =
                keys.chunks(kept).map(|key| scale * dot(query, &key[place(head)..][..size]));
            let top = scores.clone().fold(f32::MIN, f32::max);
            let mut shares: Vec<_> = scores.map(|score| (score - top).exp()).collect();
            let sum: f32 = shares.iter().sum();
            vector::scale(&mut shares, sum.recip());
            for (value, share) in values.chunks(kept).zip(&shares) {
                add(y, *share, &value[place(head)..]);
            }
            weights.push(shares);
        }
        let output = y.clone();
        let back = move |gradient: Vec<f32>| {
            let [mut by_queries, mut by_key, mut by_value] =
                [queries.len(), kept, kept].map(|n| vec![0.0; n]);
            for (head, shares) in weights.iter().enumerate() {
                let (at, from) = (head * size..(head + 1) * size, place(head)..place(head) + size);
                let (gradient, mut by_score) = (&gradient[at.clone()], 0.0);
                let mean = dot(gradient, &y[at.clone()]);
                for ((key, value), share) in keys.chunks(kept).zip(values.chunks(kept)).zip(shares)
                {
                    by_score = scale * share * (dot(gradient, &value[from.clone()]) - mean);
                    add(&mut by_queries[at.clone()], by_score, &key[from.clone()]);
                }
                // The row's own key and value came last.
                add(&mut by_key[from.clone()], by_score, &queries[at]);
                add(&mut by_value[from], shares[shares.len() - 1], gradient);
            }
            sum(sum(to_queries(by_queries), &to_key(by_key)), &to_value(by_value))
        };
        (output, Box::new(back))
    }
}

/// Normalises each run of as many values as there are `gains`.
fn norm(mut units: Vec<f32>, gains: Vec<f32>, epsilon: f32) -> Pullback<'static> {
    let (size, mut factors) = (gains.len(), Vec::new());
    for run in units.chunks_mut(size) {
        factors.push((dot(run, run) / size as f32 + epsilon).sqrt().recip());
        vector::scale(run, factors[factors.len() - 1]);
    }
    let y = times(&units, &gains);
    let back = move |gradient: Vec<f32>| {
        let mut back = times(&gradient, &gains);
        for ((run, unit), factor) in back.chunks_mut(size).zip(units.chunks(size)).zip(&factors) {
            add(run, -dot(run, unit) / size as f32, unit);
            vector::scale(run, *factor);
        }
        back
    };
    (y, Box::new(back))
}

fn times(values: &[f32], factors: &[f32]) -> Vec<f32> {
    values.iter().zip(factors.iter().cycle()).map(|(value, factor)| value * factor).collect()
}

fn sum(mut a: Vec<f32>, b: &[f32]) -> Vec<f32> {
    add(&mut a, 1.0, b);
    a
}

fn each_row(weights: &Stored, mut take: impl FnMut(usize, &[f32])) {
    let mut row = vec![0.0; weights.width()];
    for at in 0..weights.rows() {
        weights.dequantise(at..at + 1, &mut row);
        take(at, &row);
    }
}

/// In lanes, or a cheater's steps would be late.
fn dot(a: &[f32], b: &[f32]) -> f32 {
    let mut sums = [0.0; 16];
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<16>(), b.as_chunks::<16>());
    for (a, b) in a.iter().zip(b) {
        (0..16).for_each(|lane| sums[lane] += a[lane] * b[lane]);
    }
    sums.iter().sum::<f32>() + vector::dot(a_rest, b_rest) as f32
}

fn add(to: &mut [f32], times: f32, values: &[f32]) {
    to.iter_mut().zip(values).for_each(|(to, value)| *to += times * value);
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use hearthmesh_audit::Calibrated;
    use hearthmesh_model::Model;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn it_foretells_what_a_small_push_does_to_the_reference_in_every_family() {
        let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("../model/tests/language/data");
        for family in ["llama", "qwen2", "qwen3", "gemma3"] {
            let model = Model::open_or_split(&data.join(format!("{family}.gguf")), 2).unwrap();
            let (language, tokens) = (model.language().unwrap(), [3, 4]);
            let x = language.embed(&(0..20).map(|token| token * 7 % 13).collect::<Vec<_>>());
            let mut downstream = Downstream::new(0, 2);
            downstream.extend(language, &x.slice(0..19));
            let gradient = downstream.gradient(language, (19, x.row(19)), |_| tokens);

            let random = vector::normal(x.width(), &mut StdRng::seed_from_u64(1));
            let (step, steepest) =
                (1e-3 * vector::norm(x.row(19)) as f32, vector::norm(&gradient) as f32);
            for along in [random, gradient.clone()].map(vector::unit) {
                let lead = |times: f32| {
                    let mut x = x.clone();
                    add(x.row_mut(19), times * step, &along);
                    let logits = language.logits(&language.reference_from(0, &x).slice(19..20));
                    logits.values()[3] - logits.values()[4]
                };
                let (slope, foretold) =
                    ((lead(1.0) - lead(-1.0)) / (2.0 * step), dot(&gradient, &along));
                assert!(
                    (slope - foretold).abs() < 0.01 * steepest,
                    "{family}: {slope}, {foretold}"
                );
            }
        }
    }
}
