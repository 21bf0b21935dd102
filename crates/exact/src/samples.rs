//! Seeded weights and rows, for tests, self-tests and benchmarks. A seed gives the same on every machine.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    Activation, BLOCK, Beside, FeedForward, GROUP, Group, Head, HeadNorms, Layer, Matrix,
    Precision, Projection, Recurrence, Rotary, Router, Rows, Shape, Stage, Values,
    definition::{mixing_block, scalar::power_of_two},
};

/// How a sample's matrices are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage {
    /// As [`Values::W8`].
    W8,
    /// As [`Values::W4`].
    W4,
}

/// A source of samples.
pub struct Samples(pub ChaCha8Rng);

impl Samples {
    /// All that it gives follows from `seed`.
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// A small shape. Its sizes are seldom multiples of a kernel's tiles.
    pub fn shape(&mut self) -> Shape {
        let head_size: usize = self.pick(&[16, 32, 48, 64, 64, 96, 128, 128, 256]);
        let kv_heads = self.pick(&[1, 2, 3]) * if head_size.is_multiple_of(GROUP) { 1 } else { 2 };
        Shape {
            width: self.pick(&[32, 96, 128, 192, 256, 576]),
            hidden: self.pick(&[32, 160, 256, 448, 1152]),
            heads: kv_heads * self.pick(&[1, 2, 3, 4, 7, 8]),
            kv_heads,
            head_size,
            epsilon: self.pick(&[1e-5, 1e-6]),
            score_scale: Shape::score_scale_for((head_size as f32).sqrt().recip(), head_size),
            activation: self.pick(&[Activation::Silu, Activation::Gelu]),
        }
    }

    /// Llama's layers, with results of the sizes that real models have.
    pub fn plain_stage(&mut self, shape: Shape, layers: usize, storage: Storage) -> Stage {
        let layers = (0..layers).map(|_| self.plain_layer(&shape, || storage)).collect();
        Stage { shape, layers }
    }

    /// Layers with any of the parts that families differ by, and now and then with weights at their limits.
    pub fn varied_stage(&mut self, shape: Shape, layers: usize) -> Stage {
        let layers = (0..layers).map(|_| self.varied_layer(&shape)).collect();
        Stage { shape, layers }
    }

    /// Varied layers that are mixtures of experts, with sinks. Some experts always tie, and gates reach
    /// the limits of [`Activation::Clamped`].
    pub fn mixture_stage(&mut self, shape: Shape, layers: usize) -> Stage {
        let mut stage = self.varied_stage(shape.clone(), layers);
        for layer in &mut stage.layers {
            let (experts, chosen) = self.pick(&[(2, 1), (2, 2), (5, 2), (7, 3)]);
            let storage = self.pick(&[Storage::W8, Storage::W4]);
            self.make_mixture(&shape, layer, (experts, chosen), storage);
            for FeedForward { gate_up, down } in &mut layer.feed_forwards {
                gate_up.matrix.scales.iter_mut().for_each(|scale| *scale *= 4.0);
                [gate_up, down].into_iter().for_each(|projection| self.vary(projection));
            }
            let router = &mut layer.router.as_mut().expect("it is a mixture").projection;
            router.matrix.scales.iter_mut().step_by(2).for_each(|scale| *scale = 0.0);
            router.biases = self.0.random::<bool>().then(|| vec![0.25; experts]);
            let sinks = (0..shape.heads).map(|_| self.pick(&[-100.0, -1.5, 0.0, 3.0, 9.0, 100.0]));
            layer.sinks = Some(sinks.collect());
        }
        stage
    }

    /// Varied layers with what only processors compute yet: a recurrence, attention with a gate and a shared
    /// expert, another recurrence, and attention with heads of its own, a norm on values and a block beside its experts.
    pub fn hybrid_stage(&mut self, shape: Shape) -> Stage {
        let mut stage = self.mixture_stage(shape.clone(), 1);
        let layer = &mut stage.layers[0];
        layer.gate = Some(self.projection(shape.width, shape.query_width(), Storage::W8));
        let router = layer.router.as_mut().expect("it is a mixture");
        router.shares_last = router.chosen < layer.feed_forwards.len();

        let own =
            Shape { heads: 2, kv_heads: 1, head_size: self.pick(&[32, 80, 512]), ..shape.clone() };
        let (value_norm, output_scale) = (Some(self.gains(own.head_size)), Some(0.75));
        let mut last =
            Layer { shape: Some(own.clone()), value_norm, output_scale, ..self.varied_layer(&own) };
        self.make_mixture(&own, &mut last, (3, 2), Storage::W8);
        let block = self.feed_forward(&Shape { hidden: 96, ..own }, || Storage::W8);
        let [down_norm, norms @ ..] = [(); 3].map(|()| self.gains(shape.width));
        (last.beside, last.down_norm) = (Some(Beside { block, norms }), Some(down_norm));
        let [first, third] = [(); 2].map(|()| {
            let (kv_heads, group) = self.pick(&[(1, 1), (1, 3), (2, 2), (3, 1)]);
            let head_size = self.pick(&[32, 32, 64, 96, 128]);
            let own = Shape { heads: kv_heads * group, kv_heads, head_size, ..shape.clone() };
            let mut layer = self.recurrent_layer(own);
            self.vary(&mut layer.query_key_value);
            layer
        });
        stage.layers = vec![first, stage.layers.remove(0), third, last];
        stage
    }

    /// A plain one with its own `shape`. Some of its heads never forget, and some do at once.
    pub fn recurrent_layer(&mut self, shape: Shape) -> Layer {
        let recurrence = Recurrence {
            taps: (0..self.pick(&[1, 4, 4])).map(|_| self.gains(shape.channels())).collect(),
            rates: (0..shape.heads).map(|_| self.pick(&[0.0, -0.01, -0.3, -50.0])).collect(),
            gains: self.gains(shape.head_size),
        };
        Layer {
            query_key_value: self.projection(
                shape.width,
                shape.channels() + 2 * shape.heads,
                Storage::W8,
            ),
            recurrence: Some(recurrence),
            gate: Some(self.projection(shape.width, shape.query_width(), Storage::W8)),
            shape: Some(shape.clone()),
            ..self.plain_layer(&shape, || Storage::W8)
        }
    }

    /// Gives `layer` so many plain `experts`, of which each row takes `chosen`.
    pub fn make_mixture(
        &mut self,
        shape: &Shape,
        layer: &mut Layer,
        (experts, chosen): (usize, usize),
        storage: Storage,
    ) {
        let mut projection = self.projection(shape.width, experts, Storage::W8);
        projection.precision = Precision::TwoBytes;
        layer.router = Some(Router { projection, chosen, shares_last: false });
        layer.feed_forwards = (0..experts).map(|_| self.feed_forward(shape, || storage)).collect();
        layer.down_norm = None;
    }

    /// One with so many `tokens`.
    pub fn head(&mut self, width: usize, tokens: usize, storage: Storage) -> Head {
        Head { epsilon: 1e-5, projection: self.projection(width, tokens, storage) }
    }

    /// Rows as real ones are: even, but for a few channels that are far larger.
    pub fn plain_rows(&mut self, width: usize, count: usize) -> Rows {
        let value =
            |at| self.0.random_range(-1.0..1.0) * if at % width % 101 == 7 { 40.0 } else { 1.0 };
        Rows::encode(width, &(0..width * count).map(value).collect::<Vec<f32>>())
    }

    /// Plain rows, among which a hostile neighbour has put any bytes: zeros, extremes, denormal scales and NaNs.
    pub fn hostile_rows(&mut self, width: usize, count: usize) -> Rows {
        let mut rows = self.plain_rows(width, count);
        for (values, scales) in
            rows.values.chunks_mut(width).zip(rows.scales.chunks_mut(width / BLOCK))
        {
            match self.0.random_range(0..20) {
                0 => values.fill(self.pick(&[0, 127, -127, -128])),
                1 => scales.fill(self.pick(&[0, 1, 0x7F, 0x80, 0x7F80, 0x7FC0, 0xFFFF])),
                2 => scales.fill(self.0.random_range(0x1E00..0x5400)),
                3 => scales.fill_with(|| self.0.random()),
                4 => scales[0] += 0x0700,
                _ => {}
            }
        }
        rows
    }

    fn plain_layer(&mut self, shape: &Shape, mut storage: impl FnMut() -> Storage) -> Layer {
        let (pairs, queries) = (shape.head_size / 2, shape.query_width());
        let frequency = |pair| libm::pow(1e4, -(pair as f64) / pairs as f64);
        Layer {
            shape: None,
            recurrence: None,
            gate: None,
            value_norm: None,
            beside: None,
            output_scale: None,
            query_key_value: self.projection(
                shape.width,
                queries + 2 * shape.kv_width(),
                storage(),
            ),
            head_norms: None,
            rotary: Rotary { frequencies: (0..pairs).map(frequency).collect() },
            window: None,
            sinks: None,
            attention_output: self.projection(queries, shape.width, storage()),
            attention_norm: None,
            router: None,
            feed_forwards: vec![self.feed_forward(shape, storage)],
            down_norm: None,
        }
    }

    fn feed_forward(&mut self, shape: &Shape, mut storage: impl FnMut() -> Storage) -> FeedForward {
        FeedForward {
            gate_up: self.projection(shape.width, 2 * shape.hidden, storage()),
            down: self.projection(shape.hidden, shape.width, storage()),
        }
    }

    fn varied_layer(&mut self, shape: &Shape) -> Layer {
        let mut storages = Self::new(self.0.random());
        let mut layer = self.plain_layer(shape, || storages.pick(&[Storage::W8, Storage::W4]));
        let Layer { query_key_value, attention_output, feed_forwards, .. } = &mut layer;
        let FeedForward { gate_up, down } = &mut feed_forwards[0];
        for projection in [query_key_value, attention_output, gate_up, down] {
            self.vary(projection);
        }
        if self.0.random() {
            let (query, key) = (self.gains(shape.head_size), self.gains(shape.head_size));
            layer.head_norms = Some(HeadNorms { query, key });
        }
        if self.0.random() {
            layer.attention_norm = Some(self.gains(shape.width));
            layer.down_norm = Some(self.gains(shape.width));
        }
        layer.window = self.pick(&[None, None, None, Some(1), Some(24), Some(64), Some(100)]);
        let stretch = self.pick(&[1.0, 1.0, 8.0]);
        layer.rotary.frequencies.iter_mut().for_each(|frequency| *frequency /= stretch);
        layer
    }

    fn vary(&mut self, projection: &mut Projection) {
        let matrix = &mut projection.matrix;
        if self.0.random_ratio(1, 4) {
            projection.precision = Precision::TwoBytes;
        }
        if self.0.random_ratio(1, 4) {
            projection.biases = Some(self.gains(matrix.rows()));
        }
        if self.0.random_ratio(1, 12) {
            let factor = power_of_two(self.pick(&[-30, 6, 18]));
            matrix.scales.iter_mut().for_each(|scale| *scale *= factor);
        }
        // The largest weights, whose sums saturate instructions that add pairs in 16 bits.
        if let (Values::W8(values), true) = (&mut matrix.values, self.0.random_ratio(1, 6)) {
            values.iter_mut().for_each(|value| *value = if *value < -100 { -127 } else { 127 });
        }
    }

    fn projection(&mut self, inputs: usize, results: usize, storage: Storage) -> Projection {
        let values = match storage {
            Storage::W8 => {
                let mut values = vec![0_i8; inputs * results];
                self.0.fill(&mut values[..]);
                values.iter_mut().for_each(|value| *value = (*value).max(-127));
                Values::W8(values)
            }
            Storage::W4 => self.four_bit_values(inputs * results),
        };
        let unit = 1.0 / (70.0 * ((inputs * mixing_block(inputs)) as f32).sqrt());
        let scales = (0..results).map(|_| unit * self.0.random_range(0.5..1.5)).collect();
        Projection {
            multipliers: self.gains(inputs),
            precision: Precision::OneByte,
            matrix: Matrix { columns: inputs, scales, values },
            biases: None,
        }
    }

    fn four_bit_values(&mut self, count: usize) -> Values {
        let groups: Vec<_> = (0..count / GROUP).map(|_| Group(self.0.random())).collect();
        let mut codes = vec![0; count / 2];
        self.0.fill(&mut codes[..]);
        for (bytes, group) in codes.chunks_mut(GROUP / 2).zip(&groups) {
            let is_allowed = |code: &u8| group.expand(*code).abs() <= 127;
            let (least, most) = ((0..8).find(is_allowed), (8..16).rfind(is_allowed));
            let allowed = |code: u8| code.clamp(least.unwrap_or(7), most.unwrap_or(8));
            bytes
                .iter_mut()
                .for_each(|byte| *byte = allowed(*byte & 15) | allowed(*byte >> 4) << 4);
        }
        Values::W4 { codes, groups }
    }

    fn gains(&mut self, count: usize) -> Vec<f32> {
        (0..count).map(|_| self.0.random_range(0.5..1.5) * self.pick(&[-1.0, 1.0])).collect()
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there are choices")
    }
}
