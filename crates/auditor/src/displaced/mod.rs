//! Computes the answers whose place a canary took, step by step as their gateways ask, and ahead of audits.
//!
//! Private answers come the same way, but rank with the checks that users ask for.
//!
//! Invariants:
//! - A step is computed on exactly the rows that its gateway sent before it, or else refused.
//! - A private answer has no deadline, no place in displaced answers' batches, and no room on their shelf.

mod batches;
mod shelf;
mod timing;

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_dispatch::floor::Costs;
use hearthmesh_model::{ExactSession, ExactStage, Model, Tensor};
use hearthmesh_protocol::{
    PublicKey,
    displaced::{AnswerStep, NEVER_DUE, Roll, RollCall, Source, Speed, StepInput},
};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use self::{
    batches::{Batches, Step},
    shelf::Shelf,
    timing::Timing,
};
use crate::{
    cores::{Cores, Lane},
    hangs::{Arithmetic, Hangs},
};

/// A later deadline counts as this one.
const DUE_MAX: Duration = Duration::from_secs(3600);
/// Answers and their conversations may take one part in so many of the spare memory, or so many whole contexts.
const MEMORY_PART: usize = 4;
const CONTEXTS_MIN: usize = 8;
/// Private answers may take so many times less, or as many contexts. They are dropped as they end.
const PRIVATE_PART: usize = 4;

pub(super) struct Displaced {
    model: Model,
    max_rows: usize,
    shelf: Mutex<Shelf<Arc<Mutex<Answer>>>>,
    private: Mutex<Shelf<Arc<Mutex<Answer>>>>,
    timing: Arc<Timing>,
    batches: Batches,
    hangs: Hangs,
}

#[derive(Default)]
struct Answer {
    /// One for each of its stages.
    caches: Vec<ExactSession>,
    first_stage: usize,
    rows: usize,
    sequence: u64,
    secret: u128,
}

impl Displaced {
    /// Times the `held` stages of a language model. Blocks.
    pub(super) fn new(
        model: &Model,
        held: &[ExactStage],
        max_rows: usize,
        (spare_bytes, hangs): (usize, Hangs),
    ) -> Option<Arc<Self>> {
        model.language()?;
        // In integers the engine has the keys and values, and a session only its input.
        let row_bytes = held.iter().map(|stage| match (stage, stage.architecture()) {
            (ExactStage::Integers(_), shape) => 2 * shape.width,
            (_, it) => 2 * it.layers.len() * it.kv_heads * it.head_size * size_of::<f32>(),
        });
        let room = spare_bytes / MEMORY_PART / row_bytes.sum::<usize>().max(1);
        Some(Arc::new(Self {
            model: model.clone(),
            max_rows,
            shelf: Shelf::new(room.max(CONTEXTS_MIN * max_rows)).into(),
            private: Shelf::new((room / PRIVATE_PART).max(CONTEXTS_MIN * max_rows)).into(),
            timing: Timing::measure(held.into(), model.width()).into(),
            batches: Batches::new(),
            hangs,
        }))
    }

    /// See [`Timing::keep_timing`].
    pub(super) async fn keep_timing(self: Arc<Self>) {
        self.timing.clone().keep_timing(&self.hangs, Arithmetic::of_exact(&self.model, 0)).await;
    }

    /// Frees what `gateway` no longer needs.
    pub(super) fn call_roll(&self, gateway: PublicKey, call: &RollCall) -> Roll {
        // A private answer that has given way finds out at its next step. A loss in the roll would raise floors.
        self.private.lock().call_roll(gateway, call);
        let lost = self.shelf.lock().call_roll(gateway, call);
        Roll { lost, speed: self.timing.speed() }
    }

    /// The output of a `step`, whose stages are held here. A private answer's waits for these `cores`.
    pub(super) async fn serve(
        self: Arc<Self>,
        cores: &Cores,
        gateway: PublicKey,
        step: AnswerStep,
    ) -> Option<Tensor> {
        if step.due_in != NEVER_DUE {
            return self.compute(gateway, step).await;
        }
        let (arithmetic, lane) = (Arithmetic::of_exact(&self.model, 0), Lane::Of(Some(step.user)));
        let compute = move || self.compute_now(gateway, step, None);
        cores.run_as(arithmetic, (u64::MAX, lane), compute).await?
    }

    /// That of a displaced answer's.
    async fn compute(self: Arc<Self>, gateway: PublicKey, step: AnswerStep) -> Option<Tensor> {
        let deadline = Instant::now() + step.due_in.min(DUE_MAX);
        let this = self.clone();
        // A step is one chunk at most.
        let arithmetic = Arithmetic::of_exact(&self.model, 0);
        let compute = move || this.compute_now(gateway, step, Some(deadline));
        spawn_blocking(self.hangs.watch(arithmetic, compute)).await.ok()?
    }

    fn compute_now(
        &self,
        gateway: PublicKey,
        step: AnswerStep,
        deadline: Option<Instant>,
    ) -> Option<Tensor> {
        let input = self.input(&step.input)?;
        let rows = step.position.checked_add(input.rows()).filter(|it| *it <= self.max_rows)?;
        let begun = match step.fork_of {
            Some(source) => Some(self.fork(source, step.position)?),
            None if step.position == 0 => Some(self.begin(&step)?),
            None => None,
        };
        let shelf = if deadline.is_some() { &self.shelf } else { &self.private };
        let answer = shelf.lock().grow((gateway, step.answer), step.user, rows)?;
        let answer = &mut *answer.lock();
        (answer.sequence < step.sequence).then_some(())?;
        if let Some(begun) = begun {
            *answer = Answer { secret: step.secret, ..begun };
        }
        let stages = answer.first_stage..answer.first_stage + answer.caches.len();
        (step.position <= answer.rows && stages == step.stages && !stages.is_empty())
            .then_some(())?;
        (answer.rows, answer.sequence) = (rows, step.sequence);
        for cache in &mut answer.caches {
            cache.truncate(step.position);
            cache.set_deadline(deadline);
        }
        let output = self.pass_stages(answer, input, (step.position..rows, deadline));
        let count = output.rows();
        if step.wants_all_rows { Some(output) } else { Tensor::join(&[output], count - 1..count) }
    }

    /// The output for an `input` that has these `rows` of `answer`. Blocks.
    fn pass_stages(
        &self,
        answer: &mut Answer,
        input: Tensor,
        (rows, deadline): (Range<usize>, Option<Instant>),
    ) -> Tensor {
        // Floats share no batch, so each answer takes a thread. A private one goes into the engine as an audit does.
        let Some(deadline) = deadline.filter(|_| self.model.is_converted()) else {
            return answer.caches.iter_mut().fold(input, |x, cache| cache.step(&x));
        };
        let Speed { row, lone_row, attention } = self.timing.speed();
        let (stages, costs) =
            (answer.caches.len() as f64, Costs { row, attention, ..Costs::default() });
        let (caches, first_stage) = (std::mem::take(&mut answer.caches), answer.first_stage);
        let work = (stages * costs.in_a_batch(rows), stages * lone_row);
        let ended = self.batches.run(Step { caches, first_stage, rows: input }, deadline, work);
        answer.caches = ended.caches;
        ended.rows
    }

    fn input(&self, input: &StepInput) -> Option<Tensor> {
        let rows = match input {
            StepInput::Tokens(tokens) => self.model.language()?.try_input(tokens)?,
            StepInput::Rows(rows) => rows.clone(),
        };
        (rows.width() == self.model.width() && rows.rows() > 0).then_some(rows)
    }

    fn begin(&self, step: &AnswerStep) -> Option<Answer> {
        let caches = step.stages.clone().map(|at| Some(self.model.exact(at).ok()?.begin()));
        let (caches, first_stage) = (caches.collect::<Option<_>>()?, step.stages.start);
        Some(Answer { caches, first_stage, ..Answer::default() })
    }

    fn fork(&self, Source { answer, secret }: Source, rows: usize) -> Option<Answer> {
        let source = self.shelf.lock().find(answer)?;
        let source = source.lock();
        (rows <= source.rows && secret == source.secret).then(|| Answer {
            caches: source.caches.iter().map(|cache| cache.fork(rows)).collect(),
            first_stage: source.first_stage,
            rows,
            ..Answer::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_audit::Form;
    use hearthmesh_protocol::Identity;

    use super::*;

    #[tokio::test]
    async fn later_turns_and_forks_give_the_bits_of_a_whole_prompt_and_a_stale_step_is_refused() {
        for form in [None, Some(Form::Original)] {
            let model = Form::open(form, "tiny".as_ref(), 2).unwrap().0;
            let held = [0, 1].map(|at| model.exact(at).unwrap());
            let displaced = Displaced::new(&model, &held, 400, Default::default()).unwrap();
            let (gateways, tokens) =
                ([(); 2].map(|()| Identity::generate().public_key()), Vec::from_iter(5..205));
            let compute = |(answer, sequence): (u64, u64), fork_of, position, tokens: &[u32]| {
                let (input, due_in) = (StepInput::Tokens(tokens.into()), Duration::ZERO);
                let (user, stages, wants_all_rows) = (1, 0..2, false);
                let step = AnswerStep {
                    answer,
                    sequence,
                    user,
                    secret: 100 + u128::from(answer),
                    fork_of,
                    position,
                    stages,
                    input,
                    due_in,
                    wants_all_rows,
                };
                displaced.clone().compute(gateways[answer as usize % 2], step)
            };
            let whole = compute((1, 1), None, 0, &tokens).await;
            assert!(whole.is_some());
            // The earlier turn went on otherwise.
            compute((2, 1), None, 0, &[&tokens[..150], &[7; 40]].concat()).await.unwrap();
            // At the same gateway or another, and only for whoever knows its secret.
            for (answer, secret) in [(3, 102), (4, 102), (5, 103), (6, 103)] {
                let fork =
                    compute((answer, 1), Some(Source { answer: 2, secret }), 150, &tokens[150..]);
                assert_eq!(fork.await, whole.clone().filter(|_| secret == 102));
            }
            compute((2, 3), None, 150, &tokens[150..199]).await.unwrap();
            assert_eq!(compute((2, 2), None, 190, &[7]).await, None);
            assert_eq!(compute((2, 4), None, 199, &tokens[199..]).await, whole);
            for (answer, position, token) in [(9, 5, 7), (2, 201, 7), (2, 400, 7), (2, 0, u32::MAX)]
            {
                assert_eq!(compute((answer, 5), None, position, &[token]).await, None);
            }
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn answers_that_share_batches_each_get_the_bits_that_they_would_alone() {
        let model = Form::open(None, "tiny".as_ref(), 2).unwrap().0;
        let held = [0, 1].map(|at| model.exact(at).unwrap());
        let displaced = Displaced::new(&model, &held, 400, Default::default()).unwrap();
        let gateway = Identity::generate().public_key();
        let write = async |answer: u64| {
            let (tokens, mut outputs) = (Vec::from_iter(5..25 + answer as u32 % 40), Vec::new());
            let prompt = 1 + answer as usize % 40;
            for rows in
                std::iter::once(0..prompt).chain((prompt..tokens.len()).map(|it| it..it + 1))
            {
                let step = AnswerStep {
                    answer,
                    sequence: rows.end as _,
                    user: answer,
                    secret: 0,
                    fork_of: None,
                    position: rows.start,
                    stages: 0..2,
                    due_in: Duration::from_millis((7 * answer + rows.end as u64) % 11),
                    input: StepInput::Tokens(tokens[rows].into()),
                    wants_all_rows: true,
                };
                outputs.push(displaced.clone().compute(gateway, step).await.unwrap());
            }
            outputs
        };
        for (answer, together) in (40..).zip(futures::future::join_all((0..40).map(write)).await) {
            assert_eq!(write(answer).await, together);
        }
    }

    #[tokio::test]
    async fn private_answers_have_the_same_bits_and_push_out_no_displaced_one() {
        let model = Form::open(None, "tiny".as_ref(), 2).unwrap().0;
        let held = [0, 1].map(|at| model.exact(at).unwrap());
        let displaced = Displaced::new(&model, &held, 100, Default::default()).unwrap();
        let (gateway, cores) = (Identity::generate().public_key(), Cores::new());
        let compute = |answer, rows: Range<usize>, due_in| {
            let step = AnswerStep {
                answer,
                sequence: rows.end as _,
                user: 1,
                secret: 0,
                fork_of: None,
                position: rows.start,
                stages: 0..2,
                input: StepInput::Tokens(vec![7; rows.len()]),
                due_in,
                wants_all_rows: false,
            };
            displaced.clone().serve(&cores, gateway, step)
        };
        let (first, last) = (compute(0, 0..99, Duration::ZERO).await, 2 * CONTEXTS_MIN as u64);
        for answer in 1..=last {
            assert_eq!(compute(answer, 0..99, NEVER_DUE).await, first);
        }
        let call = RollCall { wanted: (0..=last).collect(), next: last + 1 };
        assert!(displaced.call_roll(gateway, &call).lost.is_empty());
        assert_eq!(compute(1, 99..100, NEVER_DUE).await, None, "they push each other out");
        let next = compute(0, 99..100, Duration::ZERO).await.unwrap();
        assert_eq!(compute(last, 99..100, NEVER_DUE).await, Some(next));
        displaced.call_roll(gateway, &RollCall { wanted: Vec::new(), ..call });
        assert!(displaced.private.lock().find(last).is_none(), "nothing is kept afterwards");
    }

    #[tokio::test]
    async fn an_open_answer_whose_caches_give_way_is_refused_and_another_users_goes_on() {
        let model = Form::open(None, "tiny".as_ref(), 2).unwrap().0;
        let held = [0, 1].map(|at| model.exact(at).unwrap());
        let (displaced, gateway) = (
            Displaced::new(&model, &held, 400, Default::default()).unwrap(),
            Identity::generate().public_key(),
        );
        *displaced.shelf.lock() = Shelf::new(400);
        let compute = |user, answer, rows: std::ops::Range<usize>| {
            let step = AnswerStep {
                answer,
                sequence: rows.end as _,
                user,
                secret: 0,
                fork_of: None,
                position: rows.start,
                stages: 0..2,
                input: StepInput::Tokens(vec![7; rows.len()]),
                due_in: Duration::ZERO,
                wants_all_rows: false,
            };
            displaced.clone().compute(gateway, step)
        };
        let whole = compute(1, 1, 0..11).await.unwrap();
        for (user, answer, rows) in [(1, 2, 10), (2, 3, 300), (2, 4, 300)] {
            compute(user, answer, 0..rows).await.unwrap();
        }
        assert_eq!(compute(2, 3, 300..301).await, None);
        assert_eq!(compute(1, 2, 10..11).await, Some(whole));
    }
}
