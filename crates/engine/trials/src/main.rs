//! Times one stage on one thread, in CPU time.
//!
//!     engine-trials ENGINE MODEL.gguf STAGES POSITION SLICE.gguf
//!
//! SLICE.gguf is slice.py's cut of the same layers. Set RAYON_NUM_THREADS=1.

mod candle;
#[cfg(feature = "llama")]
mod llama;

use std::{path::Path, sync::Arc};

use hearthmesh_engine::{Backend, Options, Step};
use hearthmesh_model::{Block, Class, Element, Language, Matrix, Model, Tensor};

const SESSIONS: usize = 32;
const PROMPT_ROWS: usize = 512;
const ROUNDS: usize = 30;
/// What each session may grow to, for engines that must know.
const CONTEXT_ROWS: usize = 2048;

pub struct Rows<'a> {
    session: usize,
    position: usize,
    x: &'a [f32],
}

pub trait Engine {
    fn run(&mut self, steps: &[Rows]) -> Vec<f32>;
}

impl Engine for (Arc<dyn Backend>, usize) {
    fn run(&mut self, steps: &[Rows]) -> Vec<f32> {
        let step = |rows: &Rows| {
            let input = Tensor::round(&Matrix::new(self.1, rows.x.into()).unwrap(), Element::F32);
            Step { session: rows.session as u64 + 1, position: rows.position, input }
        };
        let outputs = self.0.run_steps(&steps.iter().map(step).collect::<Vec<_>>());
        outputs.into_iter().flat_map(|y| y.unwrap().unpack().values().to_vec()).collect()
    }
}

fn cpu_ms(work: impl FnOnce()) -> f64 {
    let now = || {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
        time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
    };
    let began = now();
    work();
    now() - began
}

fn median(mut times: Vec<f64>) -> f64 {
    times.sort_by(f64::total_cmp);
    times[times.len() / 2]
}

fn resident_mib() -> f64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<f64>().unwrap() / 256.0
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let [_, name, path, stages, position, slice] = &args[..] else { panic!("see the usage") };
    let (folder, position) =
        (Path::new(slice).with_extension("model"), position.parse::<usize>().unwrap());
    if !folder.exists() {
        Language::split(path.as_ref(), stages.parse().unwrap()).unwrap().save(&folder).unwrap();
    }
    let model = Model::open(&folder).unwrap();
    let (language, width) = (model.language().unwrap(), model.width());
    let calibration = &language.manifest().calibration[position];
    let rows = PROMPT_ROWS + 3 * ROUNDS;
    let x = (0..rows * width).map(|at| {
        let noise = ((at * at * 2_654_435_761) >> 8 & 1023) as f32 / 296.0 - 1.73;
        calibration.mean.0[at % width] + noise * calibration.deviation.0[at % width]
    });
    let x = Matrix::new(width, x.collect()).unwrap();
    let first = language.manifest().stages[position].layers.start;

    let before = resident_mib();
    let mut engine: Box<dyn Engine> = match name.split_once('-').unwrap() {
        ("ggml", class) => {
            let class: Class = class.parse().unwrap();
            Box::new((
                hearthmesh_engine::open(&model, position, class, &Options::default()).unwrap(),
                width,
            ))
        }
        ("candle", class) => {
            Box::new(candle::Candle::open(slice, first, rows, class == "q8").unwrap())
        }
        #[cfg(feature = "llama")]
        ("llama", how) => {
            let (shared, fused) = (how.contains("shared"), how.contains("fused"));
            Box::new(llama::Llama::open(slice, SESSIONS as u32, CONTEXT_ROWS as u32, shared, fused))
        }
        _ => panic!("no such engine"),
    };
    let idle = resident_mib() - before;
    let mut y = Vec::new();
    let mut run =
        |sessions: std::ops::Range<usize>, position: &dyn Fn(usize) -> usize, rows: usize| {
            let step = |session| {
                let position = position(session);
                Rows { session, position, x: &x.values()[position * width..][..rows * width] }
            };
            let steps: Vec<_> = sessions.clone().map(step).collect();
            let mut output = Vec::new();
            let time = cpu_ms(|| output = engine.run(&steps));
            if sessions.start == 0 {
                y.extend_from_slice(&output[..rows * width]);
            }
            time
        };
    let prompt = |session| {
        (0..PROMPT_ROWS).step_by(128).map(|at| run(session..session + 1, &|_| at, 128)).sum()
    };
    let prefill = median((0..SESSIONS).map(prompt).collect());
    print!("{name:<20} prefill {:6.0} rows/s, a step of", PROMPT_ROWS as f64 / prefill * 1e3);
    let mut positions = [PROMPT_ROWS; SESSIONS];
    for sessions in [1, 16, 32] {
        let times = (0..ROUNDS).map(|_| {
            let time = run(0..sessions, &|session| positions[session], 1);
            positions[..sessions].iter_mut().for_each(|position| *position += 1);
            time
        });
        print!(" {sessions}: {:6.2} ms", median(times.collect()));
    }
    print!(", MiB idle {idle:4.0} busy {:4.0}", resident_mib() - before);
    let (stage, y) = (language.stage(position).unwrap(), Matrix::new(width, y).unwrap());
    let exact = stage.reference(&x);
    let errors = (0..rows).map(|row| {
        let square = |of: &dyn Fn(usize) -> f32| (0..width).map(|at| of(at).powi(2)).sum::<f32>();
        let (y, exact) = (y.row(row), exact.row(row));
        f64::from(square(&|at| y[at] - exact[at]) / square(&|at| exact[at])).sqrt()
    });
    println!(", error {:.1e}", median(errors.collect()));
}
