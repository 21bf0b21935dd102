//! Pools of really computed hops: one shelf for each situation that a run meets.
//!
//! A shelf is small, and drawing from it as it is would give every volunteer the steady direction
//! of its shelf's chance mean. So a draw keeps only a mean that is more than chance, such as a push
//! or a framer's work, and mirrors each value of the rest at random.
//!
//! Invariant: a shelf is a function of the stock's seed and its situation, whoever asks first.

use std::{
    hash::Hash,
    sync::{Arc, OnceLock},
};

use hearthmesh_judge::{Reader, Residual};
use hearthmesh_model::{Arithmetic, Class, Element, Expected, Fusion, Matrix, Model, Order};
use hearthmesh_protocol::{Name, PoolSecret, Reading, RequestId, SKETCH_LEN, digest_of};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{Hand, run_dithered};
use crate::{
    attack::{ROWS_KEPT, Tamperer, Target},
    cheater::mix,
    inputs::{Inputs, vector},
    scenario::{Attack, CheaterPlan, InputKind, Scenario},
};

const SAMPLES: usize = 64;
/// Hops have from one row to this many. Fewer rows only make a hop's level vary more.
const ROWS_MAX: usize = 3;
/// A language model's hops have about so many, and `forget` needs this many beyond what it keeps.
const SESSION_ROWS: usize = 12;
const FORGOTTEN_ROWS: usize = 32;
/// The machines of each class and stage that stand for all those of a large pool.
const MACHINES: u32 = 3;
/// A mean is kept if its square is this many deviations above what chance would give.
const SIGNIFICANT: f32 = 5.0;

/// The model, and all hops computed on it so far. Any number of runs may share one.
pub struct Stock {
    seed: u64,
    model: Model,
    inputs: Inputs,
    /// No simulated attack uses the pool's secret projection, so the stock can have its own.
    reader: Reader,
    /// For each sample of a kind, what every stage is given on an honest route.
    routes: Cache<(InputKind, usize), Vec<Vec<Matrix>>>,
    shelves: Cache<Situation, Shelf>,
    lead_ins: Cache<(usize, InputKind, usize, Deed), Vec<Computed>>,
    /// By position, class, attack and bits, with what they need worked out.
    tamperers: Cache<(usize, Class, Attack, u32), Tamperer>,
}

type Slot<V> = Arc<OnceLock<Arc<V>>>;

struct Cache<K, V>(Mutex<FxHashMap<K, Slot<V>>>);

/// What a volunteer does on a hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Deed {
    Honest(Arithmetic),
    /// Honest, and with no dither, which is the most that a framer could hope for.
    Framed(Arithmetic),
    /// With the bits of its strength.
    Attack(Class, Attack, u32),
}

/// All that a pooled score depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Situation {
    position: usize,
    kind: InputKind,
    upstream: Option<Deed>,
    own: Deed,
    /// Of the weights, if `own` is `cheaper`.
    pub bits: u32,
}

/// What an audit of one hop found.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub reading: Reading,
    /// Of its worst row.
    pub drift: f32,
    pub beyond: bool,
    pub finite: bool,
    /// What an alteration inside the bound does to the answer, if all other hops are exact.
    pub divergence: f32,
}

pub struct Shelf {
    samples: [Sample; SAMPLES],
    mean_sketch: [i16; SKETCH_LEN],
    mean_alignment: i16,
}

struct Computed {
    output: Matrix,
    sample: Sample,
    residual: Option<Residual>,
}

impl Deed {
    pub fn new(hand: &Hand, attack: Option<(Attack, f32)>) -> Self {
        match attack {
            Some((attack, strength)) => {
                Self::Attack(hand.stocked.class, attack, strength.to_bits())
            }
            None => Self::Honest(hand.stocked),
        }
    }

    fn arithmetic(self) -> Arithmetic {
        match self {
            Self::Honest(arithmetic) | Self::Framed(arithmetic) => arithmetic,
            Self::Attack(class, ..) => ordinary(class),
        }
    }
}

pub(super) fn ordinary(class: Class) -> Arithmetic {
    Arithmetic {
        class,
        order: Order::Forward,
        block_size: 32,
        fusion: Fusion::Activation,
        reciprocal: false,
        truncates: false,
    }
}

impl Situation {
    /// Only a push, a framing or a distortion inside the bound reaches into the next hop's score. Of
    /// any other upstream, what matters is the type that it stores, since an input which is exact already is not rounded again.
    pub fn new(position: usize, kind: InputKind, upstream: Option<Deed>, own: Deed) -> Self {
        let upstream = upstream.map(|upstream| match (upstream, own) {
            (Deed::Attack(_, attack, _), _) if attack.is_push() => upstream,
            (Deed::Attack(_, Attack::Noise | Attack::Scale, strength), _)
                if f32::from_bits(strength) <= 1.0 =>
            {
                upstream
            }
            (Deed::Attack(_, Attack::FrameNext, _), Deed::Honest(_)) => upstream,
            (_, Deed::Attack(..)) => Deed::Honest(ordinary(Class::Fp32)),
            _ => Deed::Honest(ordinary(match upstream.arithmetic().class.element() {
                Element::F32 => Class::Fp32,
                Element::F16 => Class::Fp16,
                Element::Bf16 => Class::Bf16,
            })),
        });
        // A framer's search is dear, so it is made on ordinary inputs only.
        let frames = |deed| matches!(deed, Some(Deed::Attack(_, Attack::FrameNext, _)));
        let kind = if frames(upstream) || frames(Some(own)) { InputKind::Normal } else { kind };
        Self { position, kind, upstream, own, bits: CheaterPlan::default().bits }
    }
}

impl Stock {
    /// For the model that `seed` gives at this `width`. Computes no hop yet.
    pub fn new(seed: u64, width: usize) -> Self {
        let model = Model::generate(seed, width);
        Self::with(seed, Inputs::new(&model), model)
    }

    /// For the model and the prompts of `scenario`.
    pub fn of(scenario: &Scenario) -> anyhow::Result<Self> {
        let model = scenario.model()?;
        Ok(Self::with(scenario.seed, Inputs::for_traffic(&model, &scenario.traffic)?, model))
    }

    fn with(seed: u64, inputs: Inputs, model: Model) -> Self {
        Self {
            seed,
            inputs,
            reader: Reader::new(&PoolSecret(digest_of("stock", &seed)), &model),
            model,
            routes: Cache::new(),
            shelves: Cache::new(),
            lead_ins: Cache::new(),
            tamperers: Cache::new(),
        }
    }

    /// The model.
    pub fn model(&self) -> &Model {
        &self.model
    }

    /// The weights of one stage, on average.
    pub fn stage_weights(&self) -> f64 {
        let Some(language) = self.model.language() else {
            return 6.0 * (self.model.width() as f64).powi(2);
        };
        let files = language.manifest().stages.iter().filter_map(|part| language.file(part).ok());
        let each =
            files.map(|file| file.tensors.values().map(|it| it.rows() * it.width()).sum::<usize>());
        each.sum::<usize>() as f64 / self.model.stages() as f64
    }

    /// The arithmetic that stands for that of `name`, which is of `class`, in a large pool.
    pub fn machine(&self, class: Class, name: Name) -> Arithmetic {
        if self.model.language().is_some() {
            return ordinary(class);
        }
        let purpose = (self.seed, class, name.stage, name.index % MACHINES);
        Arithmetic::draw(class, &mut ChaCha8Rng::from_seed(digest_of("stock machine", &purpose)))
    }

    /// The worst row's drift in each stocked hop of `name`, honest or under an attack of some
    /// strength.
    pub fn drifts(
        &self,
        name: Name,
        class: Class,
        kind: InputKind,
        attack: Option<(Attack, f32)>,
    ) -> [f32; SAMPLES] {
        let (arithmetic, position) = (self.machine(class, name), name.stage.position());
        let own = Deed::new(&Hand { arithmetic, stocked: arithmetic }, attack);
        let upstream = (position > 0).then_some(Deed::Honest(ordinary(Class::Fp32)));
        self.shelf(Situation::new(position, kind, upstream, own)).samples.map(|sample| sample.drift)
    }

    pub(super) fn inputs(&self) -> &Inputs {
        &self.inputs
    }

    pub(super) fn shelf(&self, situation: Situation) -> Arc<Shelf> {
        let Situation { position, kind, upstream, own, bits } = situation;
        let least_rows = match own {
            _ if self.model.language().is_none() => 1,
            Deed::Attack(_, Attack::Forget, _) => ROWS_KEPT + FORGOTTEN_ROWS,
            _ => SESSION_ROWS,
        };
        self.shelves.get(situation, || {
            let routes = self.routes(kind, least_rows);
            let lead_in = upstream.map(|deed| {
                let make = || {
                    let hop = |n: usize| (n, &routes[n][position - 1], None);
                    each_sample(|n| {
                        self.compute(position - 1, (deed, bits), own.arithmetic(), hop(n))
                    })
                };
                match deed {
                    Deed::Attack(_, Attack::FrameNext, _) => Arc::new(make()),
                    _ => self.lead_ins.get((position - 1, kind, least_rows, deed), make),
                }
            });
            Shelf::new(&each_sample(|n| {
                let before = lead_in.as_ref().map(|hops| &hops[n]);
                let x = before.map_or(&routes[n][0], |before| &before.output);
                let hop = (n, x, before.and_then(|before| before.residual.as_ref()));
                let own = match (upstream, own) {
                    (Some(Deed::Attack(_, Attack::FrameNext, _)), Deed::Honest(it)) => {
                        Deed::Framed(it)
                    }
                    _ => own,
                };
                let Computed { output, sample, .. } =
                    self.compute(position, (own, bits), own.arithmetic(), hop);
                match own {
                    Deed::Attack(..) if !sample.beyond && self.model.language().is_some() => {
                        Sample {
                            divergence: self.divergence(&routes[n][0], position, output),
                            ..sample
                        }
                    }
                    _ => sample,
                }
            }))
        })
    }

    /// Of the last row's token, in the session with this `input`.
    fn divergence(&self, input: &Matrix, position: usize, output: Matrix) -> f32 {
        let later = position + 1..self.model.stages();
        let y = later.fold(output, |x, position| self.model.block(position).reference(&x));
        Expected::new(&self.model, input.clone()).divergence(&y, y.rows() - 1)
    }

    fn routes(&self, kind: InputKind, least_rows: usize) -> Arc<Vec<Vec<Matrix>>> {
        self.routes.get((kind, least_rows), || {
            self.inputs.prepare(kind);
            each_sample(|n| {
                let mut tensors = vec![self.inputs.make(
                    kind,
                    least_rows + n % ROWS_MAX,
                    self.rng(n, 0).random(),
                )];
                for position in 0..self.model.stages() - 1 {
                    tensors.push(
                        self.model.block(position).run(&tensors[position], &ordinary(Class::Fp32)),
                    );
                }
                tensors
            })
        })
    }

    /// Sample `n` of a hop, whose next stage computes as `victim`.
    fn compute(
        &self,
        position: usize,
        (deed, bits): (Deed, u32),
        victim: Arithmetic,
        (n, x, before): (usize, &Matrix, Option<&Residual>),
    ) -> Computed {
        let (block, arithmetic) = (self.model.block(position), deed.arithmetic());
        let (rng, request) = (&mut self.rng(n, 1 + position), RequestId([n as u8; 16]));
        let output = match deed {
            Deed::Framed(_) => block.run(x, &arithmetic),
            Deed::Honest(_) => run_dithered(&*block, x, &arithmetic, rng),
            Deed::Attack(_, attack, strength) => {
                let ready = self.tamperers.get((position, arithmetic.class, attack, bits), || {
                    let mut tamperer =
                        Tamperer::new(&self.model, position, arithmetic, self.seed).with_bits(bits);
                    tamperer.prepare(attack);
                    tamperer
                });
                let mut tamperer = Tamperer::clone(&ready);
                tamperer.reseed(rng.random());
                if attack == Attack::Replay {
                    let earlier = self.inputs.make(InputKind::Normal, x.rows(), rng.random());
                    tamperer.remember(&block.run(&earlier, &arithmetic));
                }
                let target =
                    Target { request, x, honest: &block.run(x, &arithmetic), victim: Some(victim) };
                tamperer.alter(attack, f32::from_bits(strength), target)
            }
        };
        let measured = block.measure(x, &output, arithmetic.class);
        let beyond = measured.beyond.is_some();
        let worst = vector::norm(measured.error.row(measured.worst_row)) as f32;
        let drift = measured.beyond.map_or(worst.min(1.0), |beyond| beyond.drift);
        let read = (!beyond).then(|| self.reader.read(request, (x, &output), measured, before));
        let (reading, residual) = read.unzip();
        let finite = output.values().iter().all(|value| value.is_finite());
        Computed {
            output,
            sample: Sample {
                reading: reading.unwrap_or_default(),
                drift,
                beyond,
                finite,
                divergence: 0.0,
            },
            residual,
        }
    }

    fn rng(&self, n: usize, purpose: usize) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(digest_of("stock sample", &(self.seed, n, purpose)))
    }
}

fn each_sample<T: Send>(make: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
    (0..SAMPLES).into_par_iter().with_min_len(8).map(make).collect()
}

impl<K: Eq + Hash, V> Cache<K, V> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn get(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        let slot = self.0.lock().entry(key).or_default().clone();
        slot.get_or_init(|| Arc::new(make())).clone()
    }
}

impl Shelf {
    fn new(samples: &[Sample]) -> Self {
        let readings = samples.iter().filter(|it| !it.beyond).map(|it| it.reading);
        let sketches: Vec<_> = readings.clone().map(|reading| reading.sketch).collect();
        let alignments: Vec<_> =
            readings.filter_map(|reading| Some([reading.alignment?])).collect();
        Self {
            samples: samples.try_into().expect("one for each"),
            mean_sketch: significant_mean(&sketches),
            mean_alignment: significant_mean(&alignments)[0],
        }
    }

    /// The sample that `number`, which is to look random, picks.
    pub fn draw(&self, number: u64) -> Sample {
        let mut sample = self.samples[number as usize % SAMPLES];
        let flips = mix(number);
        let mirror = |value: &mut i8, mean: i16, is_flipped: bool| {
            let mirrored = (2 * mean - i16::from(*value)).clamp(-127, 127) as i8;
            *value = if is_flipped { mirrored } else { *value };
        };
        let bytes = flips.to_le_bytes();
        for (place, value) in sample.reading.sketch.iter_mut().enumerate() {
            mirror(value, self.mean_sketch[place], bytes[place / 8] & 1 << (place % 8) != 0);
        }
        if let Some(alignment) = &mut sample.reading.alignment {
            mirror(alignment, self.mean_alignment, flips >> 63 == 1);
        }
        sample
    }
}

/// The mean of `vectors`, or zero if chance could explain it.
fn significant_mean<const N: usize>(vectors: &[[i8; N]]) -> [i16; N] {
    let count = vectors.len().max(1) as f32;
    let mean: [f32; N] = std::array::from_fn(|place| {
        vectors.iter().map(|it| f32::from(it[place])).sum::<f32>() / count
    });
    let squares: f32 = vectors.iter().flatten().map(|value| f32::from(*value).powi(2)).sum();
    let by_chance = squares / (count * count) * (1.0 + SIGNIFICANT * (2.0 / N as f32).sqrt());
    let is_significant = mean.iter().map(|value| value * value).sum::<f32>() > by_chance;
    mean.map(|value| if is_significant { value.round() as i16 } else { 0 })
}
