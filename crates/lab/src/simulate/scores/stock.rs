//! Pools of really computed hops: 64 samples of each situation that a run meets.
//!
//! Drawing from so few as they are would give every volunteer the steady direction of their chance
//! mean. So a draw keeps only a mean that is more than chance, such as a push or a framer's work, and
//! mirrors each value of the rest at random.
//!
//! Likewise one odd sample in 64 would recur on 1.6% of hops, which is enough for a sign, though real
//! hops may show it once in a thousand. So an honest situation with one or two gets more samples.
//!
//! Invariant: samples are a function of the stock's seed and their situation, whoever asks first.

use std::{
    hash::Hash,
    sync::{Arc, OnceLock},
};

use hearthmesh_audit::{Calibrated, Expected, Form, Reader, Residual};
use hearthmesh_emulator::{Arithmetic, Emulate};
use hearthmesh_model::{Class, Element, Matrix, Model};
use hearthmesh_protocol::{Name, RequestId, RoleSecret, SKETCH_LEN, digest_of};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::hop::{Sample, measure, ordinary, self_checked};
use crate::{
    attack::{ROWS_KEPT, Tamperer, Target},
    cheater::mix,
    inputs::Inputs,
    scenario::{Attack, InputKind, Scenario},
    simulate::attempt::Cheat,
};

const SAMPLES: usize = 64;
/// So many sets of samples tell a rare sign's rate to within 0.2%.
const SETS_MAX: usize = 8;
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
    pub(super) inputs: Inputs,
    /// The weights of one stage, on average, by which the time of a row goes.
    pub stage_weights: f64,
    /// No simulated attack uses the pool's secret projection, so the stock can have its own.
    reader: Reader,
    /// By kind, least rows and set: for each sample, what every stage is given on an honest route.
    routes: Cache<(InputKind, usize, usize), Vec<Vec<Matrix>>>,
    /// The hops that come before those of a situation, by the same and their position.
    lead_ins: Cache<(InputKind, usize, usize, usize, Conduct), Vec<Computed>>,
    samples: Cache<Situation, Samples>,
}

struct Cache<K, V>(Mutex<FxHashMap<K, Slot<V>>>);
type Slot<V> = Arc<OnceLock<Arc<V>>>;

/// What a volunteer does on a hop.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Conduct(Arithmetic, Option<Cheat>);

/// All that a pooled score depends on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Situation {
    position: usize,
    kind: InputKind,
    upstream: Option<Conduct>,
    own: Conduct,
}

pub struct Samples {
    all: Vec<Sample>,
    mean_sketch: [i16; SKETCH_LEN],
    mean_alignment: i16,
}

struct Computed {
    output: Matrix,
    sample: Sample,
    residual: Option<Residual>,
}

impl Conduct {
    /// Of a cheater's arithmetic, only the class matters.
    pub fn new(arithmetic: Arithmetic, cheat: Option<Cheat>) -> Self {
        Self(if cheat.is_some() { ordinary(arithmetic.class) } else { arithmetic }, cheat)
    }

    fn attacks_by(self, attack: Attack) -> bool {
        self.1.is_some_and(|cheat| cheat.attack == attack)
    }

    /// Only a push, a framing or a distortion inside the bound reaches into the score of the `next`
    /// hop. Of anything else, what matters is the type that it stores, since an input which is exact
    /// already is not rounded again.
    fn as_seen_by(self, next: Self) -> Self {
        let reaches = self.1.is_some_and(|Cheat { attack, strength, .. }| match attack {
            Attack::Noise | Attack::Scale if f32::from_bits(strength) <= 1.0 => true,
            Attack::FrameNext if next.1.is_none() => true,
            _ => attack.is_push(),
        });
        let class = match self.0.class.element() {
            Element::F16 if next.1.is_none() => Class::Fp16,
            Element::Bf16 if next.1.is_none() => Class::Bf16,
            _ => Class::Fp32,
        };
        if reaches { self } else { Self(ordinary(class), None) }
    }
}

impl Situation {
    pub fn new(position: usize, kind: InputKind, upstream: Option<Conduct>, own: Conduct) -> Self {
        let upstream = upstream.map(|it| it.as_seen_by(own));
        // A framer's search is dear, so it is made on ordinary inputs only.
        let frames = upstream.iter().chain([&own]).any(|it| it.attacks_by(Attack::FrameNext));
        Self { position, kind: if frames { InputKind::Normal } else { kind }, upstream, own }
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
        // Only coarse hops are computed here, and conversion does not change how those err.
        let model = scenario.model_as(Some(Form::Original))?;
        Ok(Self::with(scenario.seed, Inputs::for_traffic(&model, &scenario.traffic)?, model))
    }

    fn with(seed: u64, inputs: Inputs, model: Model) -> Self {
        let weights = model.language().map_or(6 * model.width().pow(2) * model.stages(), |it| {
            let files = it.manifest().stages.iter().filter_map(|part| it.file(part).ok());
            files
                .map(|it| it.tensors.values().map(|it| it.rows() * it.width()).sum::<usize>())
                .sum()
        });
        Self {
            seed,
            inputs,
            stage_weights: weights as f64 / model.stages() as f64,
            reader: Reader::new(&RoleSecret(digest_of("stock", &seed)), &model),
            model,
            routes: Cache(Mutex::default()),
            lead_ins: Cache(Mutex::default()),
            samples: Cache(Mutex::default()),
        }
    }

    /// The model.
    pub fn model(&self) -> &Model {
        &self.model
    }

    /// The arithmetic that stands for that of `name`, which is of `class`, in a large pool.
    pub(super) fn machine(&self, class: Class, name: Name) -> Arithmetic {
        if self.model.language().is_some() {
            return ordinary(class);
        }
        let purpose = (self.seed, class, name.stage, name.index % MACHINES);
        Arithmetic::draw(class, &mut ChaCha8Rng::from_seed(digest_of("stock machine", &purpose)))
    }

    pub(super) fn samples(&self, situation: Situation) -> Arc<Samples> {
        self.samples.get(situation, || {
            let mut all = self.set_of_samples(situation, 0);
            let is_honest =
                situation.upstream.iter().chain([&situation.own]).all(|it| it.1.is_none());
            let odd = all.iter().filter(|it| it.reading.has_loud_row || it.reading.excess).count();
            if is_honest && (1..=2).contains(&odd) {
                all.extend((1..SETS_MAX).flat_map(|set| self.set_of_samples(situation, set)));
            }
            Samples::new(all)
        })
    }

    fn set_of_samples(&self, situation: Situation, set: usize) -> Vec<Sample> {
        let Situation { position, kind, upstream, own } = situation;
        let least_rows = match self.model.language() {
            None => 1,
            _ if own.attacks_by(Attack::Forget) => ROWS_KEPT + FORGOTTEN_ROWS,
            _ => SESSION_ROWS,
        };
        let is_framed = upstream.is_some_and(|it| it.attacks_by(Attack::FrameNext));
        let routes = self.routes(kind, least_rows, set);
        let lead_in = upstream.map(|conduct| {
            let input = |n: usize| (&routes[n][position - 1], None);
            let make = || self.compute((position - 1, set), conduct, (own.0, false), input);
            // A framer's work is for one victim alone.
            let key = (kind, least_rows, set, position, conduct);
            if is_framed { Arc::new(make()) } else { self.lead_ins.get(key, make) }
        });
        let hops = self.compute((position, set), own, (own.0, is_framed), |n| match &lead_in {
            Some(before) => (&before[n].output, before[n].residual.as_ref()),
            None => (&routes[n][0], None),
        });
        let may_sway = own.1.is_some() && self.model.language().is_some();
        each_sample(|n| {
            let mut sample = hops[n].sample;
            if may_sway && !sample.beyond {
                let later = position + 1..self.model.stages();
                let y = later.fold(hops[n].output.clone(), |x, at| self.model.reference(at, &x));
                let mut expected = Expected::new(&self.model, routes[n][0].clone());
                sample.divergence = expected.divergence(&y, y.rows() - 1);
            }
            sample
        })
    }

    fn routes(&self, kind: InputKind, least_rows: usize, set: usize) -> Arc<Vec<Vec<Matrix>>> {
        self.routes.get((kind, least_rows, set), || {
            self.inputs.prepare(kind);
            each_sample(|n| {
                let (rows, plain) = (least_rows + n % ROWS_MAX, ordinary(Class::Fp32));
                let mut tensors =
                    vec![self.inputs.make(kind, rows, self.rng(set * SAMPLES + n, 0).random())];
                for at in 0..self.model.stages() - 1 {
                    tensors.push(self.model.block(at).run(&tensors[at], &plain));
                }
                tensors
            })
        })
    }

    /// Each sample of a hop whose next stage computes as `victim`. One that `is_framed` has no
    /// dither, which is the most that a framer could hope for.
    fn compute<'a>(
        &self,
        (position, set): (usize, usize),
        Conduct(arithmetic, cheat): Conduct,
        (victim, is_framed): (Arithmetic, bool),
        input: impl Fn(usize) -> (&'a Matrix, Option<&'a Residual>) + Send + Sync,
    ) -> Vec<Computed> {
        let stage = self.model.block(position);
        let (block, checked) = (&*stage, |x, y| self_checked(&stage, arithmetic.class, x, y));
        let cheater = cheat.map(|cheat| {
            let mut tamperer =
                Tamperer::new(&self.model, position, arithmetic, self.seed).with_bits(cheat.bits);
            tamperer.prepare(cheat.attack);
            (cheat, tamperer)
        });
        each_sample(|n| {
            let ((x, before), rng) = (input(n), &mut self.rng(set * SAMPLES + n, 1 + position));
            let request = RequestId([n as u8; 16]);
            let output = match cheater.clone() {
                None if is_framed => checked(x, block.run(x, &arithmetic)),
                None => checked(x, block.run_dithered(x, &arithmetic, rng)),
                Some((Cheat { attack, strength, .. }, mut tamperer)) => {
                    tamperer.reseed(rng.random());
                    if attack == Attack::Replay {
                        let earlier = self.inputs.make(InputKind::Normal, x.rows(), rng.random());
                        tamperer.remember(&block.run(&earlier, &arithmetic));
                    }
                    let honest = &block.run(x, &arithmetic);
                    let target = Target { request, x, honest, victim: Some(victim) };
                    tamperer.alter(attack, f32::from_bits(strength), target)
                }
            };
            let (sample, residual) =
                measure((&self.reader, block), (request, arithmetic.class), (x, &output), before);
            Computed { output, sample, residual }
        })
    }

    fn rng(&self, n: usize, purpose: usize) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(digest_of("stock sample", &(self.seed, n, purpose)))
    }
}

fn each_sample<T: Send>(make: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
    (0..SAMPLES).into_par_iter().with_min_len(8).map(make).collect()
}

impl<K: Eq + Hash, V> Cache<K, V> {
    fn get(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        let slot = self.0.lock().entry(key).or_default().clone();
        slot.get_or_init(|| Arc::new(make())).clone()
    }
}

impl Samples {
    fn new(all: Vec<Sample>) -> Self {
        let readings = all.iter().filter(|it| !it.beyond).map(|it| it.reading);
        let mean_sketch = significant_mean(readings.clone().map(|it| it.sketch).collect());
        let alignments = readings.filter_map(|it| Some([it.alignment?])).collect();
        Self { mean_sketch, mean_alignment: significant_mean(alignments)[0], all }
    }

    /// The sample that `number`, which is to look random, picks.
    pub fn draw(&self, number: u64) -> Sample {
        let (mut sample, flips) = (self.all[number as usize % self.all.len()], mix(number));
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
fn significant_mean<const N: usize>(vectors: Vec<[i8; N]>) -> [i16; N] {
    let count = vectors.len().max(1) as f32;
    let mean: [f32; N] = std::array::from_fn(|place| {
        vectors.iter().map(|it| f32::from(it[place])).sum::<f32>() / count
    });
    let squares: f32 = vectors.iter().flatten().map(|value| f32::from(*value).powi(2)).sum();
    let by_chance = squares / (count * count) * (1.0 + SIGNIFICANT * (2.0 / N as f32).sqrt());
    let is_significant = mean.iter().map(|value| value * value).sum::<f32>() > by_chance;
    mean.map(|value| if is_significant { value.round() as i16 } else { 0 })
}
