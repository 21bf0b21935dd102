//! Plants flipped bits all over a GPU's memory, between any two launches, and counts what comes of them.

use parking_lot::Mutex;
use rand::Rng;

use crate::{
    Chunk, Device, DeviceError, HeadNorms, Precision, Rows, Shape, Stage, definition,
    samples::{Samples, Storage},
};

const WIDTH: usize = 256;
/// Caches and a step's values get so many times the flips of weights, since most of theirs come at no moment that matters.
const TRIES: usize = 8;
const PASSES: usize = 3;

/// A byte of the GPU's memory.
#[derive(Clone, Copy, Debug)]
pub struct Spot {
    /// Whatever the device names its buffer by.
    pub buffer: u64,
    /// From the start of that.
    pub offset: usize,
}

/// Tells a device under test which bit to flip, and when.
#[derive(Default)]
pub struct Planter(Mutex<Plan>);

#[derive(Default)]
struct Plan {
    is_loading: bool,
    /// Where each starts, and its bytes.
    regions: Vec<(Spot, usize)>,
    launches: usize,
    /// The launch that it comes before, its place and its bit.
    flip: Option<(usize, Spot, u8)>,
}

/// How many flips ended in each way.
#[derive(Debug, Default)]
pub struct Tally {
    /// It changed nothing.
    pub harmless: usize,
    /// A pass was repeated, and came out right, as after a flip in a step's own values.
    pub repeated: usize,
    /// A pass failed, as after a flip in a cache.
    pub failed: usize,
    /// The device gave up, as after a flip in the weights.
    pub damaged: usize,
    /// A wrong output was given.
    pub wrong: usize,
}

/// Runs the pass with this number on what was loaded, and says whether its output is right.
type Passes<'a> = Box<dyn FnMut(usize) -> Result<bool, DeviceError> + 'a>;

impl Planter {
    /// The device has set so many `bytes` aside for numbers. Addresses are left out: a flip there ends the process.
    pub fn note_region(&self, start: Spot, bytes: usize) {
        let mut plan = self.0.lock();
        if plan.is_loading && bytes >= size_of::<f32>() {
            plan.regions.push((start, bytes));
        }
    }

    /// The device is about to launch a kernel. Gives the byte and the bit that it has to flip first.
    pub fn note_launch(&self) -> Option<(Spot, u8)> {
        let plan = &mut *self.0.lock();
        plan.launches += 1;
        plan.flip.take_if(|it| it.0 < plan.launches).map(|(_, spot, bit)| (spot, 1 << bit))
    }

    /// Flips at least so many bits, one at a time, in each region of a stage in W8, one in W4, and a head.
    /// A session has a `prompt` of so many rows, and two short steps.
    pub fn tally(
        &self,
        device: &dyn Device,
        prompt: usize,
        flips: usize,
    ) -> Result<Tally, DeviceError> {
        let (mut samples, mut tally) = (Samples::new(0), Tally::default());
        let lengths: [usize; PASSES] = [prompt, 2, 2];
        let input = &samples.plain_rows(WIDTH, lengths.iter().sum());
        for storage in [Storage::W8, Storage::W4] {
            let stage = stage(&mut samples, storage);
            let expected = &definition::run_stage(&stage, input);
            self.plant_in(flips, &mut samples, &mut tally, &|| {
                let mut kernel = device.load_stage(&stage, 1)?;
                Ok(Box::new(move |pass| {
                    let (position, rows) = (lengths[..pass].iter().sum(), lengths[pass]);
                    let own = |all: &Rows| all.slice(position..position + rows);
                    let chunk = Chunk { pages: &[0], position, rows };
                    Ok(kernel.run(&[chunk], &own(input))? == own(expected))
                }))
            })?;
        }
        let (head, rows) = (samples.head(WIDTH, WIDTH, Storage::W8), &input.slice(0..2));
        let expected = &definition::logits(&head, rows);
        self.plant_in(flips, &mut samples, &mut tally, &|| {
            let mut kernel = device.load_head(&head)?;
            Ok(Box::new(move |_| Ok(kernel.logits(rows)? == *expected)))
        })?;
        Ok(tally)
    }

    fn plant_in<'a>(
        &self,
        flips: usize,
        Samples(random): &mut Samples,
        tally: &mut Tally,
        load: &dyn Fn() -> Result<Passes<'a>, DeviceError>,
    ) -> Result<(), DeviceError> {
        let load = || {
            *self.0.lock() = Plan { is_loading: true, ..Plan::default() };
            load().inspect(|_| self.0.lock().is_loading = false)
        };
        let are_right = |passes: Passes<'_>| {
            (0..PASSES).map(passes).find(|it| !matches!(it, Ok(true))).unwrap_or(Ok(true))
        };
        assert!(are_right(load()?)?, "wrong with no flip");
        let Plan { regions, launches, .. } = std::mem::take(&mut *self.0.lock());
        let mut damaged = vec![0; regions.len()];
        for region in (0..regions.len()).flat_map(|it| std::iter::repeat_n(it, TRIES * flips)) {
            if damaged[region] == flips {
                continue;
            }
            let passes = load()?;
            let (start, bytes) = self.0.lock().regions[region];
            // A small batch uses only the start of its room.
            let reach = (bytes >> random.random_range(0..9)).max(size_of::<f32>());
            let spot = Spot { offset: start.offset + random.random_range(0..reach), ..start };
            self.0.lock().flip =
                Some((random.random_range(0..launches), spot, random.random_range(0..8)));
            *match are_right(passes) {
                Ok(true) if self.0.lock().launches == launches => &mut tally.harmless,
                Ok(true) => &mut tally.repeated,
                Ok(false) => &mut tally.wrong,
                Err(DeviceError::Failed(_)) => &mut tally.failed,
                Err(DeviceError::Damaged(_)) => {
                    damaged[region] += 1;
                    &mut tally.damaged
                }
                Err(other) => return Err(other),
            } += 1;
        }
        Ok(())
    }
}

impl Tally {
    /// Whether none got out, though weights, caches and steps were all hit.
    pub fn shows_a_guard(&self) -> bool {
        self.wrong == 0 && self.repeated.min(self.failed).min(self.damaged) > 0
    }
}

/// One layer, with every vector that a GPU takes.
fn stage(samples: &mut Samples, storage: Storage) -> Stage {
    let (head_size, usual) = (64, samples.shape());
    let score_scale = Shape::score_scale_for(0.125, head_size);
    let shape =
        Shape { width: WIDTH, hidden: 128, heads: 2, kv_heads: 1, head_size, score_scale, ..usual };
    let mut stage = samples.plain_stage(shape, 1, storage);
    if storage == Storage::W4 {
        let (layer, gains) = (&mut stage.layers[0], |count| vec![0.75; count]);
        layer.head_norms = Some(HeadNorms { query: gains(head_size), key: gains(head_size) });
        (layer.attention_norm, layer.down_norm) = (Some(gains(WIDTH)), Some(gains(WIDTH)));
        (layer.sinks, layer.query_key_value.biases) = (Some(gains(2)), Some(gains(WIDTH)));
        layer.feed_forwards[0].down.precision = Precision::TwoBytes;
    }
    stage
}
