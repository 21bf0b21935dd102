//! The self-test: drives a backend as the pool will, and audits it.
//!
//! Invariant: a class suits only if the auditors' own test passes every row of the short sessions
//! with its error multiplied by [`MARGIN`], and most rows in each part of the longest one.

mod integers;
mod stand_in;

use std::{
    ops::{Range, RangeInclusive},
    thread,
};

use hearthmesh_audit::{Block, Shadow, with_running_mean};
use hearthmesh_model::{
    Class, Element, Matrix, Tensor,
    lanes::largest_size as size,
    language::{Cache, Layers},
    progress::Progress,
};
use rand::{SeedableRng, rngs::StdRng};

pub use self::integers::{DeviceReport, test_device};
use crate::{Backend, BackendError, BackendError::BadAnswer, Step, backend::usable};

/// Room for the volunteer's dither, and for inputs that are less kind than these.
const MARGIN: f32 = 1.5;
/// The prompts of sessions that run side by side. Each size may pick another kernel. A further one
/// is as long as the stage's window, or `LONG_ROWS`, and then some.
const PROMPT_ROWS: [usize; 3] = [1, 9, 40];
const LONG_ROWS: RangeInclusive<usize> = 256..=4096;
/// The longest session is judged in parts of so many rows, and without shadows, each of which would cost as much.
const PART_ROWS: usize = 32;
/// A part whose median drift is above this without shadows is not worth their cost.
const GROSS: f32 = 4.0;
const CHUNK_ROWS: usize = 128;
const TOKENS: usize = 8;
/// How many rows a session has whose rows grow, or shrink, one after another.
const LADDER_ROWS: usize = 48;
/// The pool's sessions count up from 1, or are random.
const FIRST_SESSION: u64 = u64::MAX - 64;

/// How a backend fares if it declares one class.
#[derive(Clone, Debug)]
pub struct Finding {
    /// The class.
    pub class: Class,
    /// The median row's drift, as a multiple of the least that the noise bound allows.
    pub drift: f32,
    /// The sizes of rows on which it meets the class, for [`Guarded`](crate::Guarded), or why the
    /// class does not suit.
    pub sizes: Result<RangeInclusive<f32>, &'static str>,
}

struct Session {
    x: Matrix,
    y: Matrix,
    exact: Matrix,
}

/// The longest session that costs at most so many `billions` of multiply-adds.
pub fn affordable_rows(stage: &Layers, billions: usize) -> usize {
    let (model, weights) = (stage.architecture(), stage.weights());
    let seen = |layer, row: usize| model.attention(layer).window.map_or(row, |most| row.min(most));
    let mut spent = 0;
    let is_affordable = |row: &usize| {
        let seen: usize = model.layers.clone().map(|layer| seen(layer, *row)).sum();
        spent += weights + 2 * seen * model.heads * model.head_size;
        spent <= billions * 1_000_000_000
    };
    (0..model.context_length).take_while(is_affordable).count()
}

/// Tries `wanted`, or else each class, the tightest first. The findings end at the first that suits.
/// The longest session has `longest_rows`, or as many of those as the backend answers.
pub fn test_stage(
    backend: &dyn Backend,
    stage: &dyn Block,
    wanted: Option<Class>,
    longest_rows: usize,
) -> Result<Vec<Finding>, BackendError> {
    // Fixed, so that a machine gets the same result each time.
    let rng = &mut StdRng::seed_from_u64(0);
    let model = stage.layers().architecture();
    let window = model.layers.clone().filter_map(|layer| model.attention(layer).window).max();
    let long = window.unwrap_or(0).clamp(*LONG_ROWS.start(), *LONG_ROWS.end()) + CHUNK_ROWS / 2;
    let lengths = PROMPT_ROWS.into_iter().chain([long]);
    let inputs =
        lengths.map(|rows| stage.typical_input(model.context_length.min(rows + TOKENS), rng));
    let progress = Progress::new("Self-test", 5);
    progress.reach(0, "sessions side by side");
    let (inputs, mut sessions) = (inputs.collect::<Vec<_>>(), Vec::new());
    let at_once = inputs.len().min(backend.sessions_max().max(1) as usize);
    for (group, first) in inputs.chunks(at_once).zip((FIRST_SESSION + 3..).step_by(at_once)) {
        let (driven, ended) = drive((backend, stage), group, CHUNK_ROWS, first);
        ended?;
        sessions.extend(driven);
    }
    if model.attends() {
        knows_what_it_lacks(backend, &inputs[0])?;
    }

    progress.reach(2, "rows of every size");
    let typical = stage.typical_input(LADDER_ROWS.min(model.context_length), rng);
    let alone = |x, chunk_rows, session| drive((backend, stage), &[x], chunk_rows, session).0.pop();
    let climb = |factor, session| {
        let driven = alone(ladder(typical.clone(), factor), 1, session);
        driven.ok_or(BadAnswer("it no longer starts sessions"))
    };
    let (growing, shrinking) =
        (climb(2f32.sqrt(), FIRST_SESSION + 1)?, climb(0.5, FIRST_SESSION + 2)?);
    let needed = size(typical.row(1)) / 8.0..=size(typical.values());
    let mut longest = None;
    let mut judge = |class, longest: &mut Option<Option<Session>>| {
        progress.reach(3, format!("auditing as {class}"));
        if sessions.iter().any(|it| it.rows_inside(stage, class) < it.x.rows()) {
            return Err("a row is beyond the noise bound, or too near it");
        }
        let inside = |it: &Session| {
            (1..it.rows_inside(stage, class)).map(|row| size(it.x.row(row))).collect::<Vec<_>>()
        };
        let least = inside(&shrinking).into_iter().fold(f32::MAX, f32::min);
        let most = inside(&growing).into_iter().fold(0.0, f32::max);
        let covers = least <= *needed.start() && *needed.end() <= most;
        if !covers {
            return Err("it errs on rows of sizes that this stage meets");
        }
        if !model.attends() {
            return Ok(stand_in::narrowed(least..=most));
        }
        let rows = longest_rows.clamp(TOKENS, model.context_length.max(TOKENS));
        progress.reach(4, format!("a session of {rows} rows"));
        let longest = longest.get_or_insert_with(|| {
            alone(stage.typical_input(rows, rng), CHUNK_ROWS, FIRST_SESSION)
        });
        let holds = longest.as_ref().is_some_and(|it| it.mostly_holds(stage, class));
        holds.then_some(least..=most).ok_or("it errs in long sessions")
    };

    use Class::{Bf16, Fp16, Fp16Acc16, Fp32, Q8, Tf32};
    // A machine that keeps few bits errs in proportion to a value's size, which `q8` does not allow.
    let classes = match Tensor::pack(&sessions[0].y).element() {
        Element::F32 | Element::Int8 => &[Fp32, Tf32, Fp16, Fp16Acc16, Q8, Bf16][..],
        Element::F16 => &[Fp16, Fp16Acc16, Bf16],
        Element::Bf16 => &[Bf16],
    };
    let mut findings = Vec::new();
    let classes = if wanted.is_some() { wanted.as_slice() } else { classes };
    for &class in classes.iter().filter(|class| model.classes().contains(class)) {
        // On so few rows, sums kept in 16 bits could pass for `fp16`. So a coarser class comes first.
        let (has_coarser, Session { x, y, .. }) = (classes.last() != Some(&class), &sessions[3]);
        let mut drifts: Vec<_> = sessions.iter().flat_map(|it| it.drifts(stage, class)).collect();
        let drift = median(&mut drifts);
        let sizes = if class.may_overflow(stage.calibration().peak) {
            Err("this stage's values overflow it")
        } else if drift * MARGIN > 1.0 {
            Err("most rows are beyond the noise bound, or too near it")
        } else if !model.attends() && has_coarser && stand_in::is_noisy(stage, class, x, y) {
            Err("it is noisier than the known kernels of the class")
        } else if class == Q8 && sessions[2].has_coarser_blocks(stage) {
            Err("it rounds more coarsely than in blocks of 32")
        } else {
            judge(class, &mut longest)
        };
        findings.push(Finding { class, drift, sizes });
        if findings.last().is_some_and(|it| it.sizes.is_ok()) {
            break;
        }
    }
    Ok(findings)
}

/// Runs `inputs` side by side as prompts in steps of `chunk_rows`, and then single rows. One of those
/// is first sent with other values, since a retry relies on the backend's forgetting them.
///
/// Gives the sessions up to the first step that fails, as a volunteer signs nothing from there on.
fn drive(
    (backend, stage): (&dyn Backend, &dyn Block),
    inputs: &[Matrix],
    chunk_rows: usize,
    first_session: u64,
) -> (Vec<Session>, Result<(), BackendError>) {
    let mut outputs = vec![Vec::new(); inputs.len()];
    let mut run = || loop {
        let (mut steps, mut forgotten) = (Vec::new(), Vec::new());
        for ((x, y), session) in inputs.iter().zip(&outputs).zip(first_session..) {
            let at = y.len() / x.width();
            let end = (at + chunk_rows).min(x.rows().saturating_sub(TOKENS)).max(at + 1);
            steps.extend((at < x.rows()).then(|| step(session, x, at..end)));
            if at + TOKENS / 2 == x.rows() {
                forgotten.push(Step { position: at, ..step(session, x, 1..3) });
            }
        }
        if steps.is_empty() {
            return Ok(());
        }
        backend.run_steps(&forgotten).into_iter().try_for_each(|output| output.map(drop))?;
        for (step, output) in steps.iter().zip(backend.run_steps(&steps)) {
            let y = usable(&step.input, output?)?.unpack();
            outputs[(step.session - first_session) as usize].extend_from_slice(y.values());
        }
    };
    let (ended, references) = thread::scope(|scope| {
        let references =
            scope.spawn(|| inputs.iter().map(|x| stage.layers().reference(x)).collect::<Vec<_>>());
        (run(), references.join().expect("the reference does not panic"))
    });
    (first_session..).take(inputs.len()).for_each(|session| backend.close(session));
    let sessions = inputs.iter().zip(outputs).zip(references).filter_map(|((x, y), exact)| {
        let y = Matrix::new(x.width(), y).ok()?;
        Some(Session { x: x.slice(0..y.rows()), exact: exact.slice(0..y.rows()), y })
    });
    (sessions.collect(), ended)
}

fn median(drifts: &mut [f32]) -> f32 {
    *drifts.select_nth_unstable_by(drifts.len() / 2, f32::total_cmp).1
}

/// Else a backend that restarts would go on without its caches, and be flagged. Rows that it was to
/// forget count as lacking: a few too many may hide in the noise of a coarse class.
fn knows_what_it_lacks(backend: &dyn Backend, x: &Matrix) -> Result<(), BackendError> {
    // Each in a session of its own, since a backend may drop one whose step failed.
    let cases = [(&[][..], 1..2), (&[0..2, 2..3], 4..5), (&[0..4, 1..2], 3..4)];
    for ((before, lacking), session) in cases.into_iter().zip(FIRST_SESSION + 32..) {
        let send = |rows| backend.run_steps(&[step(session, x, rows)]).remove(0).map(drop);
        let answers = before.iter().cloned().try_for_each(send).map(|()| send(lacking).is_ok());
        backend.close(session);
        if answers? {
            return Err(BadAnswer("it takes rows whose earlier rows it lacks, or was to forget"));
        }
    }
    Ok(())
}

/// `x`, with each row made `factor` times the size of the last. Shrinking rows end in zeros.
fn ladder(mut x: Matrix, factor: f32) -> Matrix {
    for row in 2..x.rows() {
        let scale = factor.powi(row as i32 - 1) * size(x.row(1)) / size(x.row(row));
        let scale = if factor < 1.0 && row + 1 == x.rows() { 0.0 } else { scale };
        x.row_mut(row).iter_mut().for_each(|value| *value *= scale);
    }
    x
}

fn step(session: u64, x: &Matrix, rows: Range<usize>) -> Step {
    let input = Tensor::round(&x.slice(rows.clone()), Element::F32);
    Step { session, position: rows.start, input, dither: 0 }
}

impl Session {
    /// Whether most rows of each part pass with the margin. At far positions an honest engine may need
    /// shadows, so there an audit decides all but gross errors.
    fn mostly_holds(&self, stage: &dyn Block, class: Class) -> bool {
        let drift = self.drifts(stage, class).chunks_mut(PART_ROWS).map(median).fold(0.0, f32::max);
        let passes_audit = || stage.measure(&self.x, &self.y, class).beyond.is_none();
        drift * MARGIN <= 1.0 || drift <= GROSS && passes_audit()
    }

    /// Whether it errs by clearly more than a shadow of `q8`. A kernel with larger blocks may pass on
    /// these rows, and leave the bound on a row with outliers.
    fn has_coarser_blocks(&self, stage: &dyn Block) -> bool {
        let (layers, shadow) = (stage.layers(), &mut Shadow::engine(Class::Q8, 0));
        let y = layers.forward(&self.x, &mut Cache::default(), shadow);
        let known = Self { y, x: self.x.clone(), exact: self.exact.clone() };
        let [own, known] = [self, &known].map(|it| median(&mut it.drifts(stage, Class::Q8)));
        own > 1.2 * known
    }

    /// Each row's drift, or more: no shadow is run.
    fn drifts(&self, stage: &dyn Block, class: Class) -> Vec<f32> {
        stage.most_drifts(0, [&self.x, &self.y, &self.exact], class)
    }

    /// How many rows pass, with the margin, before one does not.
    fn rows_inside(&self, stage: &dyn Block, class: Class) -> usize {
        let mut worse = self.y.clone();
        // As the volunteer does before it signs.
        class.round(worse.values_mut());
        for (y, exact) in worse.values_mut().iter_mut().zip(self.exact.values()) {
            *y = exact + (*y - exact) * MARGIN;
        }
        // Shadows only widen the bound, so rows that are inside it without them need no audit.
        let mut drifts = stage.most_drifts(0, [&self.x, &worse, &self.exact], class);
        drifts.truncate(drifts.iter().take_while(|drift| drift.is_finite()).count());
        let sure = with_running_mean(drifts).iter().take_while(|drift| **drift < 1.0).count();
        // An audit need not name the first row that is beyond the bound.
        let mut rows = self.x.rows();
        while rows > sure
            && let Some(hit) =
                stage.measure(&self.x.slice(0..rows), &worse.slice(0..rows), class).beyond
        {
            rows = hit.row;
        }
        rows
    }
}
