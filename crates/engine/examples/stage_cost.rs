//! `stage_cost MODEL STAGE ROWS THREADS CLASS...`: what one stage of a pool's model folder costs a
//! volunteer with so many threads, and an auditor with all of the machine's, and how tight its bound is.
//!
//! The input is the reference's for some prose. Each time is by the clock, and then in processor time.

use std::{env, error::Error, fs, sync::Arc, time::Instant};

use hearthmesh_audit::Calibrated;
use hearthmesh_engine::{Guarded, Options, Step, open};
use hearthmesh_model::{Class, Element, Matrix, Model, Tensor};
use hearthmesh_text::Text;

const PROSE: &str = include_str!("../../../docs/architecture.md");
const CHUNK_ROWS: usize = 128;
const TOKENS: usize = 8;
const DITHER: u64 = 1;

fn processor_s() -> f64 {
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    stat.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>()
        / 100.0
}

/// Does `work`, and prints the time of each of its so many `parts`.
fn timed<T>(what: &str, parts: usize, work: impl FnOnce() -> T) -> T {
    let (started, used_s, result) = (Instant::now(), processor_s(), work());
    let [clock, used] =
        [started.elapsed().as_secs_f64(), processor_s() - used_s].map(|it| it / parts as f64);
    println!("  {what}: {clock:.3} s, {used:.3} s");
    result
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [model, stage, rows, threads, classes @ ..] = &arguments[..] else {
        return Err("usage: stage_cost MODEL STAGE ROWS THREADS CLASS...".into());
    };
    let (model, position, rows) = (Model::open(model)?, stage.parse::<usize>()? - 1, rows.parse()?);
    let language = model.language().ok_or("not a language model")?;
    let tokens = Text::of(language.ends()?)?.prompt(PROSE)?;
    let x = language.embed(&tokens.into_iter().cycle().take(rows).collect::<Vec<_>>());
    let x = (0..position).fold(x, |x, earlier| model.reference(earlier, &x));
    let stage = model.transformer(position).with_dither(DITHER);
    let options = Options { threads: Some(threads.parse()?), ..Options::default() };
    for class in classes {
        let class: Class = class.parse()?;
        println!("{class}");
        let mut engine = timed("loading", 1, || open(&model, position, class, &options))?;
        if class != Class::Exact {
            engine = Arc::new(Guarded::new(engine, class, Guarded::ASSUMED_SIZES));
        }
        let mut y = Vec::new();
        let mut serve = |from: usize, to: usize| {
            let input = Tensor::round(&x.slice(from..to), Element::F32);
            let step = Step { session: 1, position: from, input, dither: DITHER };
            y.extend(engine.run_steps(&[step]).remove(0).expect("a step").unpack().values());
        };
        let prompt = rows - TOKENS;
        let chunks = (0..prompt).step_by(CHUNK_ROWS);
        timed("prompt", 1, || chunks.for_each(|at| serve(at, prompt.min(at + CHUNK_ROWS))));
        timed("token", TOKENS, || (prompt..rows).for_each(|at| serve(at, at + 1)));
        let status = fs::read_to_string("/proc/self/status")?;
        status.lines().filter(|it| it.starts_with("RssAnon")).for_each(|it| println!("  {it}"));
        drop(engine);

        let y = Tensor::round(&Matrix::new(x.width(), y)?, class.element()).unpack();
        let (found, computed) = timed("audit", 1, || stage.audit(&x, &y, class));
        let norm = |row| found.error.row(row).iter().map(|it| it * it).sum::<f32>().sqrt();
        let mut drifts: Vec<_> = (0..rows).map(norm).collect();
        drifts.sort_by(f32::total_cmp);
        println!(
            "  {:.1} passes, hit {:?}, worst drift {:.2}, bound over median error {:.1}",
            1.0 + computed as f32 / rows as f32,
            found.beyond,
            drifts[rows - 1],
            drifts[rows / 2].recip(),
        );
        let (found, computed) = timed("audit of a skipped stage", 1, || stage.audit(&x, &x, class));
        println!("  {:.1} passes, hit {:?}", 1.0 + computed as f32 / rows as f32, found.beyond);
    }
    Ok(())
}
