//! The self-test: drives a backend as the pool will, and audits it.
//!
//! Invariant: a class suits only if the auditors' own test passes every row of the short sessions
//! with its error multiplied by [`MARGIN`], and most rows in each part of the longest one.

use std::{
    ops::{Range, RangeInclusive},
    thread,
};

use hearthmesh_model::{
    Block, Class, Element, Matrix, Measurement, Tensor, language::Transformer, progress::Progress,
    with_running_mean,
};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    Backend, BackendError,
    BackendError::BadAnswer,
    Step,
    checked::least_drifts,
    defended::is_noisy,
    guarded::{finite, size},
};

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
pub fn affordable_rows(stage: &Transformer, billions: usize) -> usize {
    let model = stage.layers().architecture();
    let seen = |layer, row: usize| model.attention(layer).window.map_or(row, |most| row.min(most));
    let mut spent = 0;
    let is_affordable = |row: &usize| {
        let seen: usize = model.layers.clone().map(|layer| seen(layer, *row)).sum();
        spent += stage.layers().weights() + 2 * seen * model.heads * model.head_size;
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
    let model = stage.transformer().layers().architecture();
    let window = model.layers.clone().filter_map(|layer| model.attention(layer).window).max();
    let long = window.unwrap_or(0).clamp(*LONG_ROWS.start(), *LONG_ROWS.end()) + CHUNK_ROWS / 2;
    let lengths = PROMPT_ROWS.into_iter().chain([long]);
    let inputs = lengths.map(|rows| {
        stage.transformer().typical_input(model.context_length.min(rows + TOKENS), rng)
    });
    let progress = Progress::new("Self-test", 5);
    let (inputs, mut sessions) = (inputs.collect::<Vec<_>>(), Vec::new());
    let at_once = inputs.len().min(backend.sessions_max().max(1) as usize);
    for (group, first) in inputs.chunks(at_once).zip((FIRST_SESSION + 3..).step_by(at_once)) {
        progress.reach(0, "sessions side by side");
        let outputs = side_by_side(backend, group, first);
        progress.reach(1, "their reference");
        (first..).take(group.len()).for_each(|session| backend.close(session));
        sessions.extend(group.iter().zip(outputs?).map(|(x, y)| Session::new(stage, x.clone(), y)));
    }
    if model.attends() {
        knows_what_it_lacks(backend, &inputs[0])?;
    }

    progress.reach(2, "rows of every size");
    let typical = stage.transformer().typical_input(LADDER_ROWS.min(model.context_length), rng);
    let growing = ladder(backend, stage, &typical, 2f32.sqrt(), FIRST_SESSION + 1)?;
    let shrinking = ladder(backend, stage, &typical, 0.5, FIRST_SESSION + 2)?;
    let needed = size(typical.row(1)) / 8.0..=size(typical.values());
    let mut longest = None;
    let mut judge = |class| {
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
            return Ok(least..=most);
        }
        let rows = longest_rows.clamp(TOKENS, model.context_length.max(TOKENS));
        progress.reach(4, format!("a session of {rows} rows"));
        let longest = longest.get_or_insert_with(|| {
            as_far_as_it_goes(backend, stage, stage.transformer().typical_input(rows, rng))
        });
        let holds = longest.as_ref().is_some_and(|it| it.mostly_holds(stage, class));
        holds.then_some(least..=most).ok_or("it errs in long sessions")
    };

    use Class::{Bf16, Fp16, Fp16Acc16, Fp32, Q8, Tf32};
    // A machine that keeps few bits errs in proportion to a value's size, which `q8` does not allow.
    let classes = match Tensor::pack(&sessions[0].y).element() {
        Element::F32 => &[Fp32, Tf32, Fp16, Fp16Acc16, Q8, Bf16][..],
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
        let sizes = if !stage.transformer().calibration().is_held_by(class) {
            Err("this stage's values overflow it")
        } else if drift * MARGIN > 1.0 {
            Err("most rows are beyond the noise bound, or too near it")
        } else if !model.attends() && has_coarser && is_noisy(stage, class, x, y) {
            Err("it is noisier than the known kernels of the class")
        } else {
            judge(class)
        };
        findings.push(Finding { class, drift, sizes });
        if findings.last().is_some_and(|it| it.sizes.is_ok()) {
            break;
        }
    }
    Ok(findings)
}

/// Prompts in chunks, then single rows. One of those is first sent with other values, since a
/// retry relies on the backend's forgetting them.
fn side_by_side(
    backend: &dyn Backend,
    inputs: &[Matrix],
    first_session: u64,
) -> Result<Vec<Matrix>, BackendError> {
    let mut outputs: Vec<_> = inputs.iter().map(|x| (0, x.clone())).collect();
    loop {
        let (mut steps, mut forgotten) = (Vec::new(), Vec::new());
        for ((x, (at, _)), session) in inputs.iter().zip(&outputs).zip(first_session..) {
            steps.extend((*at < x.rows()).then(|| step(session, x, next_rows(*at, x))));
            if at + TOKENS / 2 == x.rows() {
                forgotten.push(Step { position: *at, ..step(session, x, 1..3) });
            }
        }
        if steps.is_empty() {
            return Ok(outputs.into_iter().map(|(_, y)| y).collect());
        }
        backend.run_steps(&forgotten).into_iter().try_for_each(|output| output.map(drop))?;
        for (step, output) in steps.iter().zip(backend.run_steps(&steps)) {
            let (at, y) = &mut outputs[(step.session - first_session) as usize];
            *at += place(step, output, y)?;
        }
    }
}

/// A prompt in chunks, then single rows, up to the first step that fails: a volunteer signs nothing
/// from there on. The reference is computed meanwhile.
fn as_far_as_it_goes(backend: &dyn Backend, stage: &dyn Block, x: Matrix) -> Option<Session> {
    let (mut y, mut at, session) = (x.clone(), 0, FIRST_SESSION);
    let exact = thread::scope(|scope| {
        let exact = scope.spawn(|| stage.reference(&x));
        while at < x.rows() {
            let next = [step(session, &x, next_rows(at, &x))];
            let Ok(rows) = place(&next[0], backend.run_steps(&next).remove(0), &mut y) else {
                break;
            };
            at += rows;
        }
        backend.close(session);
        exact.join().expect("the reference does not panic")
    });
    (at > 0).then(|| Session { x: x.slice(0..at), y: y.slice(0..at), exact: exact.slice(0..at) })
}

/// The step of `x` that begins `at` that row.
fn next_rows(at: usize, x: &Matrix) -> Range<usize> {
    at..(at + CHUNK_ROWS).min(x.rows().saturating_sub(TOKENS)).max(at + 1)
}

pub(crate) fn row_drifts(seen: &Measurement) -> impl Iterator<Item = f32> {
    let rows = seen.error.values().chunks(seen.error.width());
    rows.map(|row| row.iter().map(|error| error * error).sum::<f32>().sqrt())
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

/// A session whose rows are each `factor` times the size of the last, as far as the backend gives
/// finite answers. Shrinking rows end in zeros.
fn ladder(
    backend: &dyn Backend,
    stage: &dyn Block,
    typical: &Matrix,
    factor: f32,
    session: u64,
) -> Result<Session, BackendError> {
    let (mut x, rows) = (typical.clone(), typical.rows());
    for row in 2..rows {
        let scale = factor.powi(row as i32 - 1) * size(typical.row(1)) / size(typical.row(row));
        let scale = if factor < 1.0 && row + 1 == rows { 0.0 } else { scale };
        x.row_mut(row).iter_mut().for_each(|value| *value *= scale);
    }
    let mut y = x.clone();
    let mut steps = (0..rows).map(|row| step(session, &x, row..row + 1));
    let failed = steps.position(|it| {
        place(&it, backend.run_steps(std::slice::from_ref(&it)).remove(0), &mut y).is_err()
    });
    backend.close(session);
    match failed.unwrap_or(rows) {
        0 => Err(BadAnswer("it no longer starts sessions")),
        rows => Ok(Session::new(stage, x.slice(0..rows), y.slice(0..rows))),
    }
}

fn step(session: u64, x: &Matrix, rows: Range<usize>) -> Step {
    Step { session, position: rows.start, input: Tensor::round(&x.slice(rows), Element::F32) }
}

/// Copies a step's output to its rows of `y`, and says how many those are.
fn place(
    step: &Step,
    output: Result<Tensor, BackendError>,
    y: &mut Matrix,
) -> Result<usize, BackendError> {
    let output = finite(output?)?.unpack();
    if output.shape() != (step.input.rows(), y.width()) {
        return Err(BadAnswer("`y` has another shape than `x`"));
    }
    let start = step.position * y.width();
    y.values_mut()[start..][..output.values().len()].copy_from_slice(output.values());
    Ok(output.rows())
}

impl Session {
    fn new(stage: &dyn Block, x: Matrix, y: Matrix) -> Self {
        Self { exact: stage.reference(&x), x, y }
    }

    /// Whether most rows of each part pass with the margin. At far positions an honest engine may need
    /// shadows, so there an audit decides all but gross errors.
    fn mostly_holds(&self, stage: &dyn Block, class: Class) -> bool {
        let drift = self.drifts(stage, class).chunks_mut(PART_ROWS).map(median).fold(0.0, f32::max);
        let passes_audit = || stage.measure(&self.x, &self.y, class).beyond.is_none();
        drift * MARGIN <= 1.0 || drift <= GROSS && passes_audit()
    }

    /// Each row's drift, or more: no shadow is run.
    fn drifts(&self, stage: &dyn Block, class: Class) -> Vec<f32> {
        if stage.transformer().layers().architecture().attends() {
            least_drifts(stage.transformer(), class, 0, [&self.x, &self.y, &self.exact])
        } else {
            row_drifts(&stage.measure(&self.x, &self.y, class)).collect()
        }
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
        let mut sure = 0;
        if stage.transformer().layers().architecture().attends() {
            let mut drifts =
                least_drifts(stage.transformer(), class, 0, [&self.x, &worse, &self.exact]);
            drifts.truncate(drifts.iter().take_while(|drift| drift.is_finite()).count());
            sure = with_running_mean(drifts).iter().take_while(|drift| **drift < 1.0).count();
        }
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
