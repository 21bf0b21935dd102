//! Times one layer of Qwen 3.5 27B's shape on the processor, with a recurrence and with attention:
//! `recurrence_speed THREADS`.

use std::time::Instant;

use hearthmesh_exact::{
    Chunk, Device, PAGE_ROWS, Shape, Stage,
    cpu::{Cpu, CpuOptions},
    samples::{Samples, Storage},
};

const PROMPT_ROWS: usize = 512;
const STEPS: usize = 16;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let threads = std::env::args().nth(1).ok_or("give THREADS")?.parse()?;
    let (cpu, mut samples) =
        (Cpu::new(CpuOptions { threads, ..CpuOptions::default() })?, Samples::new(1));
    let shape = Shape {
        width: 5120,
        hidden: 17_408,
        heads: 24,
        kv_heads: 4,
        head_size: 256,
        ..samples.shape()
    };
    let layer =
        samples.recurrent_layer(Shape { heads: 48, kv_heads: 16, head_size: 128, ..shape.clone() });
    let recurrent = Stage { shape: shape.clone(), layers: vec![layer] };
    let pages = Vec::from_iter(0..16 * (PROMPT_ROWS / PAGE_ROWS + 1) as u32);
    let sessions = Vec::from_iter(pages.chunks(PROMPT_ROWS / PAGE_ROWS + 1));
    for (name, stage) in
        [("recurrence", recurrent), ("attention", samples.plain_stage(shape, 1, Storage::W8))]
    {
        let mut kernel = cpu.load_stage(&stage, pages.len())?;
        let mut time = |what: &str, batches: Vec<Vec<Chunk>>| {
            let input = samples.plain_rows(5120, batches[0].iter().map(|it| it.rows).sum());
            let start = Instant::now();
            batches.iter().try_for_each(|chunks| kernel.run(chunks, &input).map(drop)).map(|()| {
                println!("{name}, {what}: {:.1?} a batch", start.elapsed() / batches.len() as u32);
            })
        };
        let halves = sessions
            .iter()
            .flat_map(|pages| [0, 256].map(|position| vec![Chunk { pages, position, rows: 256 }]));
        time("256 rows of a prompt", halves.collect())?;
        let tokens = |count: usize, first: usize| {
            let step = |position| {
                sessions[..count].iter().map(|pages| Chunk { pages, position, rows: 1 }).collect()
            };
            (first..first + STEPS).map(step).collect()
        };
        time("a token of each of 16 sessions", tokens(16, PROMPT_ROWS))?;
        time("a token of one session", tokens(1, PROMPT_ROWS + STEPS))?;
        let rewinds =
            sessions.iter().map(|pages| vec![Chunk { pages, position: PROMPT_ROWS - 32, rows: 1 }]);
        time("a token after a rewind to row 480", rewinds.collect())?;
    }
    Ok(())
}
