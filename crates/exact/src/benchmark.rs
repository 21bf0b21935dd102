//! Times any device on the shapes of real models, with seeded weights.

use std::time::{Duration, Instant};

use crate::{
    Activation, Chunk, Device, DeviceError, PAGE_ROWS, Rows, Shape, StageKernel,
    samples::{Samples, Storage},
};

/// Each figure is the median of at least so many calls, after one that is not timed.
const CALLS_MIN: usize = 3;
/// Calls go on for at least so long.
const TIME_MIN: Duration = Duration::from_millis(400);
/// Sessions are filled in chunks of so many rows.
const FILL_ROWS: usize = 512;

/// A model's sizes.
#[derive(Clone, Debug)]
pub struct Model {
    /// Of its layers.
    pub shape: Shape,
    /// How many the timed stage has.
    pub layers: usize,
    /// Of its head.
    pub tokens: usize,
}

impl Model {
    /// `135m` or `1.7b` of SmolLM2, or Llama's `8b` or `70b`. The stage is an eighth of the model, but
    /// only two layers of the 70B.
    pub fn named(name: &str) -> Option<Self> {
        let (width, hidden, heads, kv_heads, layers, tokens) = match name {
            "135m" => (576, 1536, 9, 3, 4, 49_152),
            "1.7b" => (2048, 8192, 32, 32, 3, 49_152),
            "8b" => (4096, 14_336, 32, 8, 4, 128_256),
            "70b" => (8192, 28_672, 64, 8, 2, 128_256),
            _ => return None,
        };
        let head_size: usize = width / heads;
        let score_scale = Shape::score_scale_for((head_size as f32).sqrt().recip(), head_size);
        let (epsilon, activation) = (1e-5, Activation::Silu);
        let shape =
            Shape { width, hidden, heads, kv_heads, head_size, epsilon, score_scale, activation };
        Some(Self { shape, layers, tokens })
    }

    /// How many weights a stage has.
    pub fn stage_weights(&self) -> usize {
        let shape = &self.shape;
        self.layers
            * shape.width
            * (2 * shape.query_width() + 2 * shape.kv_width() + 3 * shape.hidden)
    }
}

/// What one call does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    /// Written `SESSIONSxROWS@POSITION`: `1x512@0` is a prompt, and `32x1@128` is a step of 32 streams.
    Stage {
        /// The chunks in the batch.
        sessions: usize,
        /// The rows in each.
        rows: usize,
        /// The rows that each session has already.
        position: usize,
    },
    /// Written `head:ROWS`.
    Head {
        /// The rows whose logits are wanted.
        rows: usize,
    },
}

impl Load {
    /// A prompt, one stream, 32 streams, both at a long context, and the head.
    pub const USUAL: &str = "1x512@0,1x1@128,32x1@128,1x512@2048,1x1@2048,head:1,head:32";

    /// From its written form.
    pub fn parse(text: &str) -> Option<Self> {
        let positive = |text: &str| text.parse().ok().filter(|it| *it > 0);
        if let Some(rows) = text.strip_prefix("head:") {
            return Some(Self::Head { rows: positive(rows)? });
        }
        let ((sessions, rows), position) =
            text.split_once('@').and_then(|(a, b)| Some((a.split_once('x')?, b)))?;
        Some(Self::Stage {
            sessions: positive(sessions)?,
            rows: positive(rows)?,
            position: position.parse().ok()?,
        })
    }

    fn pages(self) -> usize {
        match self {
            Self::Stage { sessions, rows, position } => {
                sessions * (position + rows).div_ceil(PAGE_ROWS)
            }
            Self::Head { .. } => 0,
        }
    }
}

/// How fast a device did one [`Load`].
#[derive(Clone, Debug)]
pub struct Figure {
    /// Of each call, the shortest first.
    pub times: Vec<Duration>,
    /// In each call.
    pub rows: usize,
    /// In the matrices that each call reads.
    pub weights: usize,
    /// Of those.
    pub storage: Storage,
}

impl std::fmt::Display for Figure {
    /// The rates are of the median call, and count the matrices alone.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let last = self.times.len() - 1;
        let [least, median, most] =
            [0, last.div_ceil(2), last].map(|at| self.times[at].as_secs_f64());
        let bytes =
            self.weights as f64 * if self.storage == Storage::W4 { 4.25 / 8.0 } else { 1.0 };
        write!(
            formatter,
            "{:9.1} rows/s {:7.1} GB/s {:7.0} GOP/s {:9.3} ms ({:.3} to {:.3})",
            self.rows as f64 / median,
            bytes / median / 1e9,
            2.0 * (self.weights * self.rows) as f64 / median / 1e9,
            median * 1e3,
            least * 1e3,
            most * 1e3,
        )
    }
}

/// Times each of `loads`, and gives `report` its index and its figure. Fails if two like calls differ.
pub fn run(
    device: &dyn Device,
    (model, storage): (&Model, Storage),
    loads: &[Load],
    mut report: impl FnMut(usize, Figure),
) -> Result<(), DeviceError> {
    let (mut samples, width) = (Samples::new(0), model.shape.width);
    let pages = loads.iter().map(|load| load.pages()).max().unwrap_or(0);
    let (mut stage, mut head) = (None, None);
    for (index, load) in loads.iter().enumerate() {
        let (times, rows, weights) = match *load {
            Load::Stage { sessions, rows, position } => {
                let kernel = match &mut stage {
                    Some(kernel) => kernel,
                    None => {
                        let weights =
                            samples.plain_stage(model.shape.clone(), model.layers, storage);
                        stage.insert(device.load_stage(&weights, pages)?)
                    }
                };
                let pages = Vec::from_iter(0..load.pages() as u32);
                let each = pages.chunks(pages.len() / sessions);
                let chunks = Vec::from_iter(each.map(|pages| Chunk { pages, position, rows }));
                fill(
                    kernel.as_mut(),
                    &chunks,
                    &samples.plain_rows(width, FILL_ROWS.min(position)),
                )?;
                let input = samples.plain_rows(width, sessions * rows);
                (time(|| kernel.run(&chunks, &input))?, sessions * rows, model.stage_weights())
            }
            Load::Head { rows } => {
                let kernel = match &mut head {
                    Some(kernel) => kernel,
                    None => head.insert(device.load_head(&samples.head(
                        width,
                        model.tokens,
                        storage,
                    ))?),
                };
                let input = samples.plain_rows(width, rows);
                (time(|| kernel.logits(&input))?, rows, width * model.tokens)
            }
        };
        report(index, Figure { times, rows, weights, storage });
    }
    Ok(())
}

/// Gives each session all rows before its chunk.
fn fill(
    kernel: &mut dyn StageKernel,
    chunks: &[Chunk<'_>],
    input: &Rows,
) -> Result<(), DeviceError> {
    for chunk in chunks {
        for position in (0..chunk.position).step_by(FILL_ROWS) {
            let rows = FILL_ROWS.min(chunk.position - position);
            kernel.run(&[Chunk { pages: chunk.pages, position, rows }], &input.slice(0..rows))?;
        }
    }
    Ok(())
}

fn time<T: PartialEq>(
    mut call: impl FnMut() -> Result<T, DeviceError>,
) -> Result<Vec<Duration>, DeviceError> {
    let (first, mut times, mut total) = (call()?, Vec::new(), Duration::ZERO);
    while times.len() < CALLS_MIN || total < TIME_MIN {
        let start = Instant::now();
        let result = call()?;
        let took = start.elapsed();
        if result != first {
            return Err(DeviceError::Failed("one call gave two results".into()));
        }
        times.push(took);
        total += took;
    }
    times.sort();
    Ok(times)
}

/// A whole benchmark program for `device`. Its `words` are `MODEL[:LAYERS] w8|w4 [LOAD,LOAD,..]`.
pub fn program(device: &dyn Device, words: &[String]) -> Result<(), Box<dyn std::error::Error>> {
    let [name, stored, loads @ ..] = words else {
        return Err(
            format!("give MODEL[:LAYERS] w8|w4 [LOADS], such as: 1.7b w8 {}", Load::USUAL).into()
        );
    };
    let (size, layers) = name.split_once(':').map_or((&name[..], None), |(a, b)| (a, Some(b)));
    let mut model = Model::named(size).ok_or("the models are 135m, 1.7b, 8b and 70b")?;
    model.layers = layers.map_or(Ok(model.layers), str::parse)?;
    let storage = match &stored[..] {
        "w8" => Storage::W8,
        "w4" => Storage::W4,
        _ => return Err("weights are w8 or w4".into()),
    };
    let texts = Vec::from_iter(loads.first().map_or(Load::USUAL, |it| it).split(','));
    let loads: Option<Vec<_>> = texts.iter().map(|text| Load::parse(text)).collect();
    let loads = loads.ok_or("a load is SESSIONSxROWS@POSITION or head:ROWS")?;
    let label = format!("{} {size}:{} {stored}", device.name(), model.layers);
    Ok(run(device, (&model, storage), &loads, |at, figure| {
        println!("{label} {:>11} {figure}", texts[at])
    })?)
}
