//! `beside_displaced MODEL TOKENS_PER_S`: how many audits an auditor's cores get through beside so many displaced tokens,
//! and what those tokens then take. See journal/where-the-time-goes.md.

use std::{
    env,
    error::Error,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use hearthmesh_audit::Form;
use hearthmesh_exact::cpu::{Cpu, CpuOptions};
use hearthmesh_model::{ExactStage, language::Compute};

const STAGES: usize = 8;
/// Those of a usual session of `scenarios/whole-load.toml`.
const ROWS: u32 = 250;
const RUN: Duration = Duration::from_secs(5);

fn main() -> Result<(), Box<dyn Error>> {
    let [_, name, rate] = &Vec::from_iter(env::args())[..] else {
        return Err("usage: beside_displaced MODEL TOKENS_PER_S".into());
    };
    let (model, rate, options) =
        (Form::open(None, name.as_ref(), STAGES)?.0, rate.parse::<u32>()?, CpuOptions::default());
    let language = model.language().ok_or("not a language model")?;
    model.compute_on(Compute {
        device: Arc::new(Cpu::new(options)?),
        cache_bytes: Compute::CACHE_BYTES,
        cache_rows_min: language.manifest().context_length,
    });
    let stages = (0..STAGES).map(|at| model.exact(at)).collect::<Result<Vec<_>, _>>()?;
    let (session, token) = (language.input(&Vec::from_iter(5..5 + ROWS)), language.input(&[7]));
    let (began, audits, mut took) = (Instant::now(), AtomicUsize::new(0), Vec::new());
    thread::scope(|scope| {
        for _ in 0..options.threads {
            scope.spawn(|| {
                while began.elapsed() < RUN {
                    stages.iter().fold(session.clone(), |x, stage| stage.begin().step(&x));
                    audits.fetch_add(1, Relaxed);
                }
            });
        }
        let mut caches = Vec::new();
        while rate > 0 && began.elapsed() < RUN {
            let due = began + Duration::from_secs(took.len() as u64) / rate;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            if took.len() % ROWS as usize == 0 {
                caches = stages.iter().map(ExactStage::begin).collect();
            }
            let sent = Instant::now();
            caches.iter_mut().fold(token.clone(), |x, cache| {
                cache.set_deadline(Some(sent));
                cache.step(&x)
            });
            took.push(sent.elapsed());
        }
    });
    let audits_per_s = audits.into_inner() as f64 / began.elapsed().as_secs_f64();
    took.sort();
    let [median, slow] = [50, 99].map(|it| took.get(took.len() * it / 100).copied());
    println!("{audits_per_s:.0} audits a second; a token {median:.1?}, the slowest 1% {slow:.1?}");
    Ok(())
}
