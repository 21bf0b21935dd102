//! Holds a device to the definition, bit for bit.

use std::collections::VecDeque;

use rand::{Rng, seq::SliceRandom};

use crate::{
    Activation, Chunk, Device, DeviceError, Head, PAGE_ROWS, Rows, Shape, Stage, StageKernel,
    definition,
    samples::{Samples, Storage},
};

/// The device does not give the definition's bits.
#[derive(Debug, thiserror::Error)]
pub enum Mismatch {
    /// It gave none.
    #[error(transparent)]
    Device(#[from] DeviceError),
    /// A stage's output differs.
    #[error(
        "the chunk of {rows} rows at position {position} differs, in a batch of {batch} chunks"
    )]
    Stage {
        /// That of the chunk's first row.
        position: usize,
        /// How many it has.
        rows: usize,
        /// How many chunks were run together.
        batch: usize,
    },
    /// The head's output differs.
    #[error("the logits differ")]
    Logits,
}

/// A session on its way through the kernel.
struct Session {
    input: Rows,
    expected: Rows,
    pages: Vec<u32>,
    position: usize,
}

/// Tries a small stage and head of any family on hostile rows. All of it follows from `seed`.
pub fn check(device: &dyn Device, seed: u64) -> Result<(), Mismatch> {
    let mut samples = Samples::new(seed);
    let shape = samples.shape();
    let width = shape.width;
    let stage = samples.varied_stage(shape, 2);
    let longest = [3, 40, 150][seed as usize % 3];
    let sessions = (0..samples.0.random_range(1..=360 / longest).min(40)).map(|_| {
        let count = samples.0.random_range(1..=longest);
        samples.hostile_rows(width, count)
    });
    let inputs: Vec<_> = sessions.collect();
    check_stage(device, &stage, &inputs, seed)?;

    let tokens = samples.0.random_range(1..700);
    let head =
        samples.head(width, tokens, if seed.is_multiple_of(4) { Storage::W4 } else { Storage::W8 });
    check_head(device, &head, &inputs[0])?;
    check_mixture(device, &mut samples, seed)?;
    match check_hybrid(device, &mut samples, seed) {
        Err(Mismatch::Device(DeviceError::Unfit(_))) => Ok(()),
        checked => checked,
    }
}

/// Tries the operations that a device may lack, if it says so.
fn check_hybrid(device: &dyn Device, samples: &mut Samples, seed: u64) -> Result<(), Mismatch> {
    let shape = Shape { width: 32, hidden: 32, heads: 2, kv_heads: 1, ..samples.shape() };
    let stage = samples.hybrid_stage(shape);
    // Every start of a node tries the first few seeds, so those have short sessions.
    let inputs = [1, [3, 3, 3, 3, 3, 11, 70, 30][seed as usize % 8]]
        .map(|count| samples.hostile_rows(32, count));
    check_stage(device, &stage, &inputs, seed)
}

/// Tries a narrow mixture of experts, with sinks.
fn check_mixture(device: &dyn Device, samples: &mut Samples, seed: u64) -> Result<(), Mismatch> {
    let (width, hidden) = [(32, 160), (96, 32), (160, 64)][seed as usize % 3];
    let activation = [Activation::Clamped, Activation::Silu][seed as usize % 2];
    let shape = Shape { width, hidden, heads: 4, kv_heads: 2, activation, ..samples.shape() };
    let stage = samples.mixture_stage(shape, 2);
    let inputs = [1, 4, 19].map(|count| samples.hostile_rows(width, count));
    check_stage(device, &stage, &inputs, seed)
}

/// Runs whole sessions through `stage` twice over, in chunks, batches and pages that follow from `seed`.
/// The second time, each page holds what another session has left there.
pub fn check_stage(
    device: &dyn Device,
    stage: &Stage,
    inputs: &[Rows],
    seed: u64,
) -> Result<(), Mismatch> {
    let mut samples = Samples::new(seed);
    let pages_of = |input: &Rows| input.count().div_ceil(PAGE_ROWS);
    let mut pages = Vec::from_iter(0..inputs.iter().map(pages_of).sum::<usize>() as u32);
    let mut kernel = device.load_stage(stage, pages.len())?;
    let expected: Vec<_> = inputs.iter().map(|input| definition::run_stage(stage, input)).collect();
    for _ in 0..2 {
        pages.shuffle(&mut samples.0);
        let mut free = pages.iter().copied();
        let sessions = inputs.iter().zip(&expected).map(|(input, expected)| Session {
            input: input.clone(),
            expected: expected.clone(),
            pages: free.by_ref().take(pages_of(input)).collect(),
            position: 0,
        });
        let mut sessions: Vec<_> = sessions.collect();
        while !sessions.is_empty() {
            sessions.shuffle(&mut samples.0);
            let batch = samples.0.random_range(1..=sessions.len());
            run_batch(kernel.as_mut(), &mut sessions[..batch], &mut samples)?;
            sessions.retain(|session| session.position < session.input.count());
        }
    }
    Ok(())
}

/// Compares all logits for `rows`.
pub fn check_head(device: &dyn Device, head: &Head, rows: &Rows) -> Result<(), Mismatch> {
    let bits = |logits: Vec<f32>| logits.into_iter().map(f32::to_bits);
    let given = device.load_head(head)?.logits(rows)?;
    bits(given).eq(bits(definition::logits(head, rows))).then_some(()).ok_or(Mismatch::Logits)
}

/// Gives each session its next rows, or now and then wrong guesses, which this batch or a later one rewinds.
fn run_batch(
    kernel: &mut dyn StageKernel,
    sessions: &mut [Session],
    samples: &mut Samples,
) -> Result<(), Mismatch> {
    let (width, batch) = (sessions[0].input.width, sessions.len());
    let (mut input, mut chunks, mut owners) = (Rows::new(width), Vec::new(), Vec::new());
    let mut turns = VecDeque::from_iter(sessions.iter().map(|it| it.position).enumerate());
    while let Some((index, position)) = turns.pop_front() {
        let Session { input: own, pages, .. } = &sessions[index];
        let left = own.count() - position;
        let rows = [1, 1, samples.0.random_range(1..=left), left][samples.0.random_range(0..4)];
        let is_guess = samples.0.random_ratio(1, 8);
        input.append(&if is_guess {
            samples.hostile_rows(width, rows)
        } else {
            own.slice(position..position + rows)
        });
        chunks.push(Chunk { pages, position, rows });
        owners.push((index, is_guess));
        let next = if is_guess { position } else { position + rows };
        if next < own.count() && samples.0.random_ratio(if is_guess { 4 } else { 1 }, 8) {
            turns.push_back((index, next));
        }
    }
    let output = kernel.run(&chunks, &input)?;

    let counts: Vec<_> = chunks.iter().map(|chunk| chunk.rows).collect();
    let mut first = 0;
    for (rows, (index, is_guess)) in counts.into_iter().zip(owners) {
        let session = &mut sessions[index];
        let position = session.position;
        if !is_guess {
            if output.slice(first..first + rows)
                != session.expected.slice(position..position + rows)
            {
                return Err(Mismatch::Stage { position, rows, batch });
            }
            session.position += rows;
        }
        first += rows;
    }
    Ok(())
}
