//! The weights of a stage and of the head, as conversion leaves them.
//!
//! Invariant: with weights that pass `check`, and any rows, no step of the definition overflows or
//! meets a NaN, and no denormal decides a bit. Devices are given no others.

use rayon::prelude::*;

use crate::{
    Activation, BLOCK, GROUP, Matrix, Precision,
    definition::scalar::{power_of_two, tame},
};

/// No scale, gain, multiplier or bias is larger.
const STORED_MAX: f32 = power_of_two(20);
/// With longer rows, a sum of products of two bytes could overflow an `i32`.
const COLUMNS_MAX: usize = 1 << 16;
/// No row goes to more experts.
const CHOSEN_MAX: usize = 64;
pub(crate) const HEAD_SIZE_MAX: usize = 512;
/// No convolution reaches over more rows.
const TAPS_MAX: usize = 16;

/// The sizes and constants that a model's layers share.
#[derive(Clone, Debug, PartialEq)]
pub struct Shape {
    /// The values in a row.
    pub width: usize,
    /// The values inside the feed-forward block.
    pub hidden: usize,
    /// Heads of queries.
    pub heads: usize,
    /// Heads of keys and values. Each serves a run of neighbouring heads of queries.
    pub kv_heads: usize,
    /// The values in a head, which is a multiple of 16.
    pub head_size: usize,
    /// Added to the mean square in every norm.
    pub epsilon: f32,
    /// Turns the product of a query and a key into a base-2 logarithm. See [`Self::score_scale_for`].
    pub score_scale: f32,
    /// Applied to the feed-forward block's gate.
    pub activation: Activation,
}

/// A product with a matrix. The input is multiplied, mixed and rounded first, and conversion has
/// put the inverse of the first two into the matrix.
#[derive(Clone, Debug, PartialEq)]
pub struct Projection {
    /// For each input value: a preceding norm's gain, a random sign and a calibrated smoothing, in one.
    pub multipliers: Vec<f32>,
    /// How the input is rounded.
    pub precision: Precision,
    /// A row for each result.
    pub matrix: Matrix,
    /// Added to each result.
    pub biases: Option<Vec<f32>>,
}

/// How positions turn queries and keys. Value `i` of a head is paired with `i + head_size / 2`.
#[derive(Clone, Debug, PartialEq)]
pub struct Rotary {
    /// For each pair, the angle by which one position turns it.
    pub frequencies: Vec<f64>,
}

/// The gains of norms on each head.
#[derive(Clone, Debug, PartialEq)]
pub struct HeadNorms {
    /// For queries.
    pub query: Vec<f32>,
    /// For keys.
    pub key: Vec<f32>,
}

/// A feed-forward block, which is a layer's only one or one of its experts.
#[derive(Clone, Debug, PartialEq)]
pub struct FeedForward {
    /// Follows a norm. Gives all gates, then all that they multiply.
    pub gate_up: Projection,
    /// From there back to a row.
    pub down: Projection,
}

/// What [chooses](crate::definition::routing) each row's experts.
#[derive(Clone, Debug, PartialEq)]
pub struct Router {
    /// Follows a norm. Gives a logit for each expert.
    pub projection: Projection,
    /// How many experts a row goes to.
    pub chosen: usize,
    /// Whether every row also goes to the last expert, which is then not among those to choose from.
    pub shares_last: bool,
}

/// A block of its own size, which takes every row beside a layer's experts. Its result and the sum of theirs are
/// each normalised, and then added up.
#[derive(Clone, Debug, PartialEq)]
pub struct Beside {
    /// Its weights.
    pub block: FeedForward,
    /// The gains of the norm on its result, and of that on the experts'.
    pub norms: [Vec<f32>; 2],
}

/// What [a layer with a state](crate::definition::recurrence) has in place of attention. Its shape's `heads` are
/// heads of values, and its `kv_heads` are those of queries and of keys.
#[derive(Clone, Debug, PartialEq)]
pub struct Recurrence {
    /// The convolution. For each of the latest rows, the oldest first: a weight for each query, key and value.
    pub taps: Vec<Vec<f32>>,
    /// For each head of values, the base-2 logarithm of what a step of 1 leaves of its state. None is positive.
    pub rates: Vec<f32>,
    /// The gains of a norm on each head's result.
    pub gains: Vec<f32>,
}

/// One layer. The optional parts are how the model families differ.
#[derive(Clone, Debug, PartialEq)]
pub struct Layer {
    /// Its own, if its heads are not like the stage's.
    pub shape: Option<Shape>,
    /// Follows a norm. Gives all heads of queries, then of keys, then of values. For a recurrence it then gives
    /// each head's strength, and then each one's step.
    pub query_key_value: Projection,
    /// With one, the layer does not attend, and what bears on attention is not used.
    pub recurrence: Option<Recurrence>,
    /// Follows the same norm. The heads' results are [multiplied](crate::definition::scalar::damped) by it.
    pub gate: Option<Projection>,
    /// The gains of a norm on each head of values.
    pub value_norm: Option<Vec<f32>>,
    /// Applied before the rotation.
    pub head_norms: Option<HeadNorms>,
    /// Neighbouring layers often have equal ones.
    pub rotary: Rotary,
    /// How many rows a row sees, itself included; all earlier ones if `None`.
    pub window: Option<usize>,
    /// For each head of queries, the score of a further position whose value is zero, as a base-2 logarithm.
    pub sinks: Option<Vec<f32>>,
    /// From the heads back to a row.
    pub attention_output: Projection,
    /// The gains of a norm on that.
    pub attention_norm: Option<Vec<f32>>,
    /// With one, the layer is a mixture of experts.
    pub router: Option<Router>,
    /// The experts, or else just one.
    pub feed_forwards: Vec<FeedForward>,
    /// Only in a mixture.
    pub beside: Option<Beside>,
    /// The gains of a norm on what those add to a row. A mixture has none, unless it has a block beside it.
    pub down_norm: Option<Vec<f32>>,
    /// Multiplies the rows at its end.
    pub output_scale: Option<f32>,
}

/// Consecutive layers of a model.
#[derive(Clone, Debug, PartialEq)]
pub struct Stage {
    /// What they share.
    pub shape: Shape,
    /// In order.
    pub layers: Vec<Layer>,
}

/// What turns the last stage's rows into logits.
#[derive(Clone, Debug, PartialEq)]
pub struct Head {
    /// Of the final norm.
    pub epsilon: f32,
    /// Follows that norm. Gives a logit for each token.
    pub projection: Projection,
}

/// Weights on which the definition promises nothing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("these weights cannot be computed exactly: {0}")]
pub struct InvalidWeights(pub &'static str);

impl Shape {
    /// The values in all heads of queries.
    pub fn query_width(&self) -> usize {
        self.heads * self.head_size
    }

    /// The values in all heads of keys, or of values.
    pub fn kv_width(&self) -> usize {
        self.kv_heads * self.head_size
    }

    /// The queries, keys and values of a recurrence.
    pub fn channels(&self) -> usize {
        2 * self.kv_width() + self.query_width()
    }

    fn check(&self) -> Result<(), InvalidWeights> {
        let fits = |count: usize| (1..=COLUMNS_MAX).contains(&count);
        require(
            [self.width, self.hidden, self.heads, self.kv_heads].into_iter().all(fits),
            "a size is 0 or huge",
        )?;
        require(self.heads.is_multiple_of(self.kv_heads), "heads of keys serve unequal runs")?;
        let is_usual =
            self.head_size.is_multiple_of(16) && (1..=HEAD_SIZE_MAX).contains(&self.head_size);
        require(is_usual, "a head's size is not a multiple of 16 up to 512")?;
        require(
            (power_of_two(-20)..=1.0).contains(&self.score_scale),
            "the scale of scores is odd",
        )?;
        check_epsilon(self.epsilon)
    }
}

impl Rotary {
    /// The cosine and sine for each pair at `position`. Every device takes them from here, since they
    /// come from a library of plain arithmetic and not from the system's.
    pub fn turns(&self, position: usize) -> impl Iterator<Item = (f32, f32)> {
        self.frequencies.iter().map(move |frequency| {
            let (sine, cosine) = libm::sincos(position as f64 * frequency);
            (tame(cosine as f32), tame(sine as f32))
        })
    }
}

impl Recurrence {
    fn check(&self, shape: &Shape) -> Result<(), InvalidWeights> {
        require(shape.head_size.is_multiple_of(BLOCK), "a state's size is not a multiple of 32")?;
        require((1..=TAPS_MAX).contains(&self.taps.len()), "a convolution is empty or long")?;
        self.taps.iter().try_for_each(|tap| check_stored(tap, shape.channels()))?;
        check_stored(&self.rates, shape.heads)?;
        require(self.rates.iter().all(|it| *it <= 0.0), "a state grows by itself")?;
        check_stored(&self.gains, shape.head_size)
    }
}

impl Layer {
    /// All of them, whichever a row meets.
    pub fn projections(&self) -> impl Iterator<Item = &Projection> {
        let blocks = self.feed_forwards.iter().chain(self.beside.iter().map(|it| &it.block));
        let blocks = blocks.flat_map(|it| [&it.gate_up, &it.down]);
        let router = self.router.iter().map(|it| &it.projection);
        [&self.query_key_value, &self.attention_output]
            .into_iter()
            .chain(&self.gate)
            .chain(router)
            .chain(blocks)
    }

    fn check(&self, shape: &Shape) -> Result<(), InvalidWeights> {
        let results = match &self.recurrence {
            Some(recurrence) => {
                recurrence.check(shape).map(|()| shape.channels() + 2 * shape.heads)?
            }
            None => shape.query_width() + 2 * shape.kv_width(),
        };
        self.query_key_value.check(shape.width, results)?;
        self.gate.iter().try_for_each(|gate| gate.check(shape.width, shape.query_width()))?;
        self.attention_output.check(shape.query_width(), shape.width)?;
        self.check_feed_forwards(shape)?;
        self.sinks.iter().try_for_each(|sinks| check_stored(sinks, shape.heads))?;
        for gains in
            self.head_norms.iter().flat_map(|it| [&it.query, &it.key]).chain(&self.value_norm)
        {
            check_stored(gains, shape.head_size)?;
        }
        for gains in self.attention_norm.iter().chain(&self.down_norm) {
            check_stored(gains, shape.width)?;
        }
        self.output_scale.iter().try_for_each(|scale| check_stored(&[*scale], 1))?;
        let frequencies = &self.rotary.frequencies;
        require(frequencies.len() * 2 == shape.head_size, "a rotation has the wrong length")?;
        require(frequencies.iter().all(|it| it.abs() < 1e6), "a rotation's frequency is huge")?;
        require(self.window != Some(0), "a window is empty")
    }

    fn check_feed_forwards(&self, shape: &Shape) -> Result<(), InvalidWeights> {
        let count = self.feed_forwards.len();
        for block in &self.feed_forwards {
            block.gate_up.check(shape.width, 2 * shape.hidden)?;
            block.down.check(shape.hidden, shape.width)?;
        }
        if let Some(Beside { block: FeedForward { gate_up, down }, norms }) = &self.beside {
            down.check(down.matrix.columns, shape.width)?;
            gate_up.check(shape.width, 2 * down.matrix.columns)?;
            norms.iter().try_for_each(|gains| check_stored(gains, shape.width))?;
        }
        let Some(router) = &self.router else {
            return require(count == 1 && self.beside.is_none(), "experts have no router");
        };
        let offered = count.saturating_sub(router.shares_last.into());
        let can_be_chosen = (1..=offered.min(CHOSEN_MAX)).contains(&router.chosen);
        require(can_be_chosen, "a row goes to no expert, or to too many")?;
        require(self.down_norm.is_none() || self.beside.is_some(), "a norm follows experts")?;
        router.projection.check(shape.width, count)
    }
}

impl Stage {
    /// The most experts that any router chooses among, and the most that any chooses. Both are 0 without one.
    pub fn most_experts_and_chosen(&self) -> (usize, usize) {
        let routers = self.layers.iter().filter_map(|layer| layer.router.as_ref());
        routers.fold((0, 0), |(experts, chosen), router| {
            (experts.max(router.projection.matrix.rows()), chosen.max(router.chosen))
        })
    }

    /// That of one of its layers.
    pub fn shape_of<'a>(&'a self, layer: &'a Layer) -> &'a Shape {
        layer.shape.as_ref().unwrap_or(&self.shape)
    }

    /// Call it on weights from a file, before a device is given them.
    pub fn check(&self) -> Result<(), InvalidWeights> {
        self.shape.check()?;
        for layer in &self.layers {
            let shape = self.shape_of(layer);
            shape.check()?;
            let rest = |it: &Shape| (it.width, it.hidden, it.epsilon, it.activation);
            require(rest(shape) == rest(&self.shape), "layers differ in more than their heads")?;
            layer.check(shape)?;
        }
        Ok(())
    }
}

impl Head {
    /// Call it on weights from a file, before a device is given them.
    pub fn check(&self) -> Result<(), InvalidWeights> {
        check_epsilon(self.epsilon)?;
        self.projection.check(self.projection.matrix.columns, self.projection.matrix.rows())
    }
}

impl Projection {
    fn check(&self, inputs: usize, results: usize) -> Result<(), InvalidWeights> {
        let matrix = &self.matrix;
        let is_usual = inputs.is_multiple_of(GROUP) && (1..=COLUMNS_MAX).contains(&inputs);
        require(is_usual, "a matrix's row is not a multiple of 32 up to 65,536")?;
        require(matrix.columns == inputs && matrix.is_whole(), "a matrix has the wrong shape")?;
        check_stored(&matrix.scales, results)?;
        check_stored(&self.multipliers, inputs)?;
        self.biases.iter().try_for_each(|biases| check_stored(biases, results))?;
        let is_in_range = |row| matrix.row(row).iter().all(|it| it.abs() <= 127);
        require((0..results).into_par_iter().all(is_in_range), "a weight is beyond 127")
    }
}

fn check_stored(values: &[f32], length: usize) -> Result<(), InvalidWeights> {
    require(values.len() == length, "a vector has the wrong length")?;
    let is_usual = |value: &f32| value.abs() <= STORED_MAX && tame(*value) == *value;
    require(values.iter().all(is_usual), "a stored number is huge, tiny or not a number")
}

fn check_epsilon(epsilon: f32) -> Result<(), InvalidWeights> {
    require((power_of_two(-40)..=1.0).contains(&epsilon), "a norm's epsilon is odd")
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), InvalidWeights> {
    holds.then_some(()).ok_or(InvalidWeights(otherwise))
}
