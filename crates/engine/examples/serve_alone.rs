//! `serve_alone MODEL THREADS BATCH < TURNS`: the processor time that the engine needs to serve some conversations
//! with no volunteers, fully batched, and with each conversation's cache kept between its turns.
//!
//! `TURNS` is JSON: for each conversation, each turn's new prompt tokens and the tokens of its answer. It times
//! the first stage, the head and the sampler, and takes every layer to cost what the first stage's do. There
//! is no HTTP, tokenizer or signature, so a real server would need more. `tests/manual/trusted_cost.py` calls it.

use std::{collections::VecDeque, env, error::Error, fs, io, sync::Arc};

use hearthmesh_batching::{Keeping, Step, to_rows};
use hearthmesh_exact::cpu::{Cpu, CpuOptions};
use hearthmesh_model::{ExactStage, Matrix, Model, language::Compute};
use hearthmesh_text::{Sampling, Steering};

/// In every vocabulary.
const TOKENS: std::ops::Range<u32> = 3..250;

/// The tokens that a turn's prompt adds, and those of its answer that are still to come.
type Turn = (usize, usize);

struct Conversation {
    session: u64,
    /// The rows in its cache, and those of its next step.
    rows: usize,
    next_rows: usize,
    turns: VecDeque<Turn>,
}

impl Conversation {
    /// Its step has given a token. False once that was its last.
    fn advance(&mut self) -> bool {
        (self.rows, self.next_rows) = (self.rows + self.next_rows, 1);
        self.turns[0].1 -= 1;
        if self.turns.pop_front_if(|(_, left)| *left == 0).is_some() {
            self.next_rows += self.turns.front().map_or(0, |(prompt, _)| *prompt);
        }
        !self.turns.is_empty()
    }
}

/// In user space and in the kernel.
fn processor_s() -> Result<f64, Box<dyn Error>> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    Ok(stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [model, threads, batch] = &arguments[..] else {
        return Err("usage: serve_alone MODEL THREADS BATCH < TURNS".into());
    };
    let (model, batch) = (Model::open(model)?, batch.parse::<usize>()?);
    let language = model.language().ok_or("not a language model")?;
    let device =
        Arc::new(Cpu::new(CpuOptions { threads: threads.parse()?, ..CpuOptions::default() })?);
    let cache_rows_min = 2 * batch * language.manifest().context_length;
    model.compute_on(Compute { device, cache_bytes: 0, cache_rows_min });
    language.load_ends()?;
    let ExactStage::Integers(stage) = model.exact(0)? else { return Err("not converted".into()) };
    let mut waiting: VecDeque<VecDeque<Turn>> = serde_json::from_reader(io::stdin())?;

    let (mut open, mut stage_s, mut head_s) = (Vec::<Conversation>::new(), 0.0, 0.0);
    while !(open.is_empty() && waiting.is_empty()) {
        while let Some(turns) = waiting.pop_front_if(|_| open.len() < batch) {
            let session = stage.engine.new_session();
            open.push(Conversation { session, rows: 0, next_rows: turns[0].0, turns });
        }
        let step = |it: &Conversation| {
            let x = language
                .embed(&Vec::from_iter((0..it.next_rows).map(|_| rand::random_range(TOKENS))));
            let input = to_rows(x.width(), x.values());
            Step::new(it.session, it.rows, input, Keeping::Firm)
        };
        let (steps, began_s) = (open.iter().map(step).collect(), processor_s()?);
        let outputs = stage.engine.run(steps).into_iter().collect::<Result<Vec<_>, _>>()?;
        let computed_s = processor_s()?;
        let last_rows = outputs.iter().flat_map(|it| it.slice(it.count() - 1..it.count()).decode());
        let mut logits = language.logits(&Matrix::new(model.width(), last_rows.collect())?);
        for row in 0..open.len() {
            std::hint::black_box(
                Sampling::default().pick(logits.row_mut(row), &Steering::default()),
            );
        }
        (stage_s, head_s) = (stage_s + computed_s - began_s, head_s + processor_s()? - computed_s);
        open.extract_if(.., |it| !it.advance()).for_each(|it| stage.engine.close(it.session));
    }
    let sizes = Vec::from_iter(language.manifest().stages.iter().map(|it| it.bytes as f64));
    let stages_s = stage_s * sizes.iter().sum::<f64>() / sizes[0];
    println!("{}", serde_json::json!({ "stages_s": stages_s, "head_s": head_s }));
    Ok(())
}
