//! The scheduler, the engine and the guard, against the definition.

use std::{
    collections::{HashMap, hash_map::Entry},
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use hearthmesh_batching::{
    Engine, Keeping, Scheduler, Step, StepError, Transcript, Twice, to_rows,
};
use hearthmesh_exact::{
    Chunk, Device, DeviceError, Head, HeadKernel, PAGE_ROWS, Rows, Shape, Stage, StageKernel,
    cpu::{Cpu, CpuOptions},
    definition,
    samples::{Samples, Storage},
};
use rand::Rng;

const WIDTH: usize = 64;

fn cpu() -> Cpu {
    Cpu::new(CpuOptions { threads: 1, ..CpuOptions::default() }).unwrap()
}

fn small_stage(samples: &mut Samples) -> Stage {
    let shape = samples.shape();
    samples.varied_stage(shape, 1)
}

fn firm(session: u64, position: usize, rows: usize) -> Step {
    let input = Samples::new(session).plain_rows(WIDTH, rows);
    Step::new(session, position, input, Keeping::Firm)
}

/// Runs a batch on a kernel that changes nothing, and gives its chunks' sizes.
fn run_batch(scheduler: &mut Scheduler) -> Vec<usize> {
    let Some(batch) = scheduler.poll_batch() else { return Vec::new() };
    let (sizes, output) = (batch.chunks().iter().map(|it| it.rows).collect(), batch.input.clone());
    scheduler.handle_output(batch, Ok(output));
    sizes
}

#[test]
fn steps_rewinds_and_closings_in_any_order_give_the_definitions_bits() {
    assert_any_order_gives_the_definitions_bits(small_stage);
}

fn recurrent_stage(samples: &mut Samples) -> Stage {
    let shape =
        Shape { width: 32, hidden: 32, heads: 2, kv_heads: 1, head_size: 32, ..samples.shape() };
    let mut stage = samples.plain_stage(shape.clone(), 1, Storage::W8);
    stage.layers.insert(0, samples.recurrent_layer(shape));
    stage.layers[0].recurrence.as_mut().unwrap().rates = vec![0.0, -0.01];
    stage
}

/// Its seven pages have room for two states, and there are five sessions.
#[test]
fn so_they_do_in_a_stage_with_a_recurrence() {
    assert_any_order_gives_the_definitions_bits(recurrent_stage);
}

#[test]
fn forks_of_a_long_recurrent_session_go_on_and_rewind_side_by_side() {
    let mut samples = Samples::new(1);
    let stage = recurrent_stage(&mut samples);
    let engine = Engine::new(&Twice(Arc::new(cpu())), &stage, 100).unwrap();
    let mut inputs = vec![Rows::new(32); 4];
    for round in 0..16 {
        if round % 4 == 1 {
            let (source, new) = (round / 4, (round / 4 + 1) % 4);
            let wanted = inputs[source].count() * 9 / 10;
            let rows = engine.fork(source as u64, new as u64, wanted, Keeping::Firm);
            inputs[new] = inputs[source].slice(0..rows);
        }
        let step = |(session, all): (u64, &mut Rows)| {
            let back = [0, 3, 8, 200][samples.0.random_range(0..4)];
            let position = engine.resumes_at(session, all.count().saturating_sub(back));
            let rows = if round == 0 { 700 } else { [1, 9, 70][samples.0.random_range(0..3)] };
            let input = samples.plain_rows(32, rows);
            *all = all.slice(0..position);
            all.append(&input);
            Step::new(session, position, input, Keeping::Firm)
        };
        let outputs = engine.run((0..).zip(&mut inputs).map(step).collect());
        for (output, all) in outputs.into_iter().map(Result::unwrap).zip(&inputs) {
            let own = all.count() - output.count()..all.count();
            assert!(output == definition::run_stage(&stage, all).slice(own), "round {round}");
        }
    }
}

fn assert_any_order_gives_the_definitions_bits(small_stage: fn(&mut Samples) -> Stage) {
    const PAGES: usize = 7;
    let (mut outputs, mut refusals) = (0, 0);
    for seed in 0..4 {
        let mut samples = Samples::new(seed);
        let stage = small_stage(&mut samples);
        let width = stage.shape.width;
        let mut kernel = cpu().load_stage(&stage, PAGES).unwrap();
        let mut scheduler = Scheduler::new(width, PAGES);
        let (mut inputs, mut pending) = (HashMap::<u64, Rows>::new(), HashMap::new());
        for _ in 0..60 {
            let session = samples.0.random_range(0..5);
            if samples.0.random_ratio(1, 10) {
                scheduler.handle_close(session);
                inputs.remove(&session);
            } else if let Entry::Vacant(place) = pending.entry(session) {
                let known = inputs.get(&session).cloned().unwrap_or(Rows::new(width));
                let back = [0, 0, 2, 70][samples.0.random_range(0..4)];
                let position = known.count().saturating_sub(back);
                let rows = [1, 3, 20, 100][samples.0.random_range(0..4)];
                let (input, mut all) =
                    (samples.hostile_rows(width, rows), known.slice(0..position));
                all.append(&input);
                let step = Step::new(session, position, input, Keeping::Firm);
                place.insert((scheduler.handle_step(step), position, all));
            }
            if samples.0.random_bool(0.5)
                && let Some(batch) = scheduler.poll_batch()
            {
                let output = kernel.run(&batch.chunks(), &batch.input);
                scheduler.handle_output(batch, output);
            }
            pending.retain(|session, (id, position, all)| {
                match scheduler.poll_result(*id) {
                    None => return true,
                    Some(Ok(output)) => {
                        let expected = definition::run_stage(&stage, all);
                        assert!(output == expected.slice(*position..all.count()), "seed {seed}");
                        inputs.insert(*session, all.clone());
                        outputs += 1;
                    }
                    Some(Err(StepError::Full)) => refusals += 1,
                    Some(Err(error)) => assert!(!inputs.contains_key(session), "{error}"),
                }
                false
            });
        }
        (0..5).for_each(|session| scheduler.handle_close(session));
        assert_eq!(scheduler.free_pages(), PAGES);
    }
    assert!(outputs > 60 && refusals > 0, "{outputs} outputs and {refusals} refusals");
}

#[test]
fn a_session_has_just_the_pages_that_its_rows_fill() {
    let mut scheduler = Scheduler::new(WIDTH, 32);
    let mut step = |step| {
        let id = scheduler.handle_step(step);
        while !run_batch(&mut scheduler).is_empty() {}
        (scheduler.poll_result(id).unwrap().err(), scheduler.free_pages())
    };
    for session in 0..30 {
        assert_eq!(step(firm(session, 0, PAGE_ROWS)), (None, 31 - session as usize));
    }
    assert_eq!(step(firm(0, PAGE_ROWS, 2 * PAGE_ROWS + 1)), (Some(StepError::Full), 2));
    assert_eq!(step(firm(0, PAGE_ROWS, PAGE_ROWS + 1)), (None, 0));
    assert_eq!(step(firm(0, 5, 1)), (None, 2), "a rewind gives pages back");
    assert_eq!(step(firm(0, 7, 1)), (Some(StepError::MissingRows), 2));
}

#[test]
fn a_long_prompt_holds_up_neither_tokens_nor_a_short_prompt() {
    let mut scheduler = Scheduler::new(WIDTH, 100);
    scheduler.handle_step(firm(1, 0, 2_000));
    assert_eq!(run_batch(&mut scheduler), [256]);
    let tokens = [2, 3].map(|session| scheduler.handle_step(firm(session, 0, 1)));
    let short = scheduler.handle_step(firm(4, 0, 30));
    assert_eq!(run_batch(&mut scheduler), [64, 1, 1]);
    assert!(tokens.iter().all(|id| scheduler.poll_result(*id).is_some()));
    assert_eq!(run_batch(&mut scheduler), [30, 226]);
    assert!(scheduler.poll_result(short).is_some());
}

#[test]
fn a_spare_step_waits_for_pages_and_never_takes_a_firm_sessions() {
    let spare = |session, rows| Step { keeping: Keeping::Spare, ..firm(session, 0, rows) };
    let mut scheduler = Scheduler::new(WIDTH, 8);
    let steps = [firm(1, 0, 1), spare(2, 400), spare(3, 400), spare(4, 8 * PAGE_ROWS)];
    let ids = steps.map(|step| scheduler.handle_step(step));
    while !run_batch(&mut scheduler).is_empty() {}
    let errors = ids.map(|id| scheduler.poll_result(id).unwrap().err());
    assert_eq!(errors, [None, None, None, Some(StepError::Full)]);
}

#[test]
fn threads_whose_transcripts_take_each_others_pages_all_get_the_definitions_bits() {
    let stage = small_stage(&mut Samples::new(1));
    let engine = Arc::new(Engine::new(&cpu(), &stage, 3).unwrap());
    let check = |seed| {
        let mut samples = Samples::new(seed);
        let input = samples.hostile_rows(stage.shape.width, 100);
        let expected = definition::run_stage(&stage, &input);
        let mut transcripts = [(); 2].map(|()| Transcript::new(engine.clone()));
        for rows in [0..70, 70..71, 60..90, 90..100] {
            for transcript in &mut transcripts {
                let output = transcript.forward(rows.start, input.slice(rows.clone())).unwrap();
                assert!(output == expected.slice(rows.clone()));
            }
        }
    };
    thread::scope(|scope| (0..4).for_each(|seed| _ = scope.spawn(move || check(seed))));
}

#[test]
fn steps_with_a_deadline_go_first_the_earliest_first_and_starve_nobody() {
    let now = Instant::now();
    let due = |session, rows, seconds| Step {
        deadline: Some(now + Duration::from_secs(seconds)),
        ..firm(session, 0, rows)
    };
    let mut scheduler = Scheduler::new(WIDTH, 100);
    for step in [firm(1, 0, 1_000), due(2, 300, 2), due(3, 100, 1)] {
        scheduler.handle_step(step);
    }
    assert_eq!(run_batch(&mut scheduler), [100, 156, 4]);
    assert_eq!(run_batch(&mut scheduler), [144, 4]);
    assert_eq!(run_batch(&mut scheduler), [256]);
}

#[test]
fn a_step_with_a_deadline_finds_pages_at_once_and_its_session_keeps_them_longest() {
    let spare = |session| Step { keeping: Keeping::Spare, ..firm(session, 0, 6 * PAGE_ROWS) };
    let mut scheduler = Scheduler::new(WIDTH, 24);
    (1..10).for_each(|session| _ = scheduler.handle_step(spare(session)));
    run_batch(&mut scheduler);
    scheduler.handle_step(Step { deadline: Some(Instant::now()), ..spare(10) });
    assert_eq!(run_batch(&mut scheduler), [256, 4]);
    while !run_batch(&mut scheduler).is_empty() {}
    assert_eq!(scheduler.resumes_at(10, usize::MAX), 6 * PAGE_ROWS);
}

#[test]
fn a_fork_takes_no_pages_and_the_last_session_to_have_one_frees_it() {
    let mut scheduler = Scheduler::new(WIDTH, 10);
    scheduler.handle_step(firm(1, 0, 300));
    run_batch(&mut scheduler);
    assert_eq!(scheduler.handle_fork(1, 2, 300, Keeping::Firm), 256, "what is computed so far");
    assert_eq!(scheduler.handle_fork(1, 2, 150, Keeping::Firm), 128, "whole pages");
    let inside = scheduler.handle_step(firm(2, 100, 1));
    run_batch(&mut scheduler);
    assert_eq!(scheduler.poll_result(inside), Some(Err(StepError::MissingRows)));
    assert_eq!(scheduler.free_pages(), 5);
    scheduler.handle_close(1);
    assert_eq!(scheduler.free_pages(), 8);
    scheduler.handle_close(2);
    assert_eq!(scheduler.free_pages(), 10);
}

#[test]
fn forks_that_go_on_rewind_end_and_lose_their_pages_all_get_the_definitions_bits() {
    let mut shared_rows = 0;
    for seed in 0..4 {
        let mut samples = Samples::new(seed);
        let stage = small_stage(&mut samples);
        let engine = Arc::new(Engine::new(&cpu(), &stage, 8).unwrap());
        let mut all = vec![(Transcript::new(engine), Rows::new(stage.shape.width))];
        for _ in 0..40 {
            let at = samples.0.random_range(0..all.len());
            let (transcript, known) = &mut all[at];
            let back = [0, 0, 1, known.count() % PAGE_ROWS, 70][samples.0.random_range(0..5)];
            let position = known.count().saturating_sub(back).min(3 * PAGE_ROWS);
            if samples.0.random_ratio(1, 3) {
                let fork = (transcript.fork(position), known.slice(0..position));
                shared_rows += fork.0.cached_rows();
                all.insert(0, fork);
                all.truncate(4);
                continue;
            }
            let rows = [1, 70][samples.0.random_range(0..2)];
            let input = samples.hostile_rows(stage.shape.width, rows);
            *known = known.slice(0..position);
            known.append(&input);
            let expected = definition::run_stage(&stage, known).slice(position..known.count());
            assert!(transcript.forward(position, input).unwrap() == expected, "seed {seed}");
        }
    }
    assert!(shared_rows > 10 * PAGE_ROWS, "only {shared_rows} rows were shared");
}

#[test]
fn two_caches_agree_only_if_the_same_rows_went_into_them() {
    let mut samples = Samples::new(5);
    let stage = small_stage(&mut samples);
    let engine = Engine::new(&cpu(), &stage, 6).unwrap();
    let same = samples.plain_rows(stage.shape.width, 2 * PAGE_ROWS);
    let mut other = same.slice(0..2 * PAGE_ROWS - 1);
    other.append(&same.slice(0..1));
    for (session, input) in (0..).zip([same.clone(), same, other]) {
        engine.run(vec![Step { input, ..firm(session, 0, 1) }]).remove(0).unwrap();
    }
    assert_eq!([1, 2, 3].map(|session| engine.caches_agree(0, session)), [true, false, false]);
}

#[test]
fn tokens_that_come_during_a_chunk_end_before_it_and_a_closed_session_keeps_no_page() {
    let mut samples = Samples::new(6);
    let stage = small_stage(&mut samples);
    let (engine, rows) =
        (Engine::new(&cpu(), &stage, 8).unwrap(), samples.plain_rows(stage.shape.width, 150));
    let step = |session, own: Range<usize>| Step {
        input: rows.slice(own.clone()),
        ..firm(session, own.start, 1)
    };
    let expected = definition::run_stage(&stage, &rows);
    let ended = |session, own| (session, Ok(expected.slice(own)));
    assert_eq!(engine.advance(vec![step(1, 0..150), step(2, 0..1)]), [ended(2, 0..1)]);
    assert_eq!(engine.advance(vec![step(2, 1..2), step(3, 0..150)]), [ended(2, 1..2)]);
    engine.close(3);
    assert_eq!(engine.advance(Vec::new()), [ended(1, 0..150), (3, Err(StepError::MissingRows))]);
    assert_eq!(engine.resumes_at(3, 150), 0);
}

#[test]
fn rows_come_back_from_their_floats_with_every_value() {
    let mut samples = Samples::new(2);
    for exponent in -70..32 {
        let values = (0..200 * WIDTH).map(|_| samples.0.random_range(-1.0..1.0f32));
        let values: Vec<_> =
            values.map(|it| definition::scalar::tame(it * 2f32.powi(exponent))).collect();
        let sent = Rows::encode(WIDTH, &values).decode();
        assert_eq!(to_rows(WIDTH, &sent).decode(), sent, "2^{exponent}");
    }
}

#[test]
fn any_bits_stand_for_rows_near_their_tamed_values() {
    let mut samples = Samples::new(3);
    let odd = [f32::NAN, -f32::NAN, f32::INFINITY, f32::MIN, -0.0, 1e-42];
    for round in 0..2_000 {
        let mut values =
            [(); WIDTH].map(|()| f32::from_bits(samples.0.random::<u32>() >> (round % 3)));
        values[round % WIDTH] = odd[round % odd.len()];
        let tamed = values.map(|it| if it.is_nan() { 0.0 } else { definition::scalar::tame(it) });
        let step = definition::scalar::largest(&tamed) / 100.0;
        let read = to_rows(WIDTH, &values).decode();
        assert_eq!(read.len(), WIDTH);
        assert!(read.iter().zip(tamed).all(|(read, tamed)| (read - tamed).abs() <= step));
    }
}

/// The processor, but the passes that `flips` picks by their number each have another wrong bit.
#[derive(Clone)]
struct Flipping {
    flips: fn(u64) -> bool,
    passes: Arc<AtomicU64>,
    rows: Arc<AtomicU64>,
    is_card: bool,
}

impl Device for Flipping {
    fn name(&self) -> String {
        "flipping".into()
    }

    fn checks_products(&self) -> bool {
        self.is_card
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        Ok(Box::new(FlippingKernel(self.clone(), cpu().load_stage(stage, pages)?)))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        cpu().load_head(head)
    }
}

struct FlippingKernel(Flipping, Box<dyn StageKernel>);

impl StageKernel for FlippingKernel {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        let (mut output, pass) = (self.1.run(chunks, input)?, self.0.passes.fetch_add(1, Relaxed));
        self.0.rows.fetch_add(input.count() as u64, Relaxed);
        if (self.0.flips)(pass) {
            let at = pass as usize % output.values.len();
            output.values[at] ^= 1;
        }
        Ok(output)
    }
}

/// Whether each row of a session, sent alone to a device that `flips`, comes out right, up to the first error.
fn rows_on(flips: fn(u64) -> bool, is_guarded: bool) -> Result<Vec<bool>, StepError> {
    let mut samples = Samples::new(4);
    let stage = small_stage(&mut samples);
    let input = samples.plain_rows(stage.shape.width, PAGE_ROWS);
    let expected = definition::run_stage(&stage, &input);
    let device: Arc<dyn Device> =
        Arc::new(Flipping { flips, passes: Arc::default(), rows: Arc::default(), is_card: false });
    let device = if is_guarded { Arc::new(Twice(device)) } else { device };
    let mut transcript = Transcript::new(Engine::new(&*device, &stage, 1).unwrap().into());
    let is_right =
        |at| Ok(transcript.forward(at, input.slice(at..at + 1))? == expected.slice(at..at + 1));
    (0..PAGE_ROWS).map(is_right).collect()
}

#[test]
fn the_guard_lets_no_flipped_bit_out_and_loses_no_step_to_a_passing_one() {
    assert!(rows_on(|pass| pass % 5 == 0, false).unwrap().contains(&false));
    assert_eq!(rows_on(|pass| pass % 5 == 0, true), Ok(vec![true; PAGE_ROWS]));
}

#[test]
fn a_lasting_flip_fails_the_step_and_in_the_weights_stops_the_node() {
    let in_a_cache = rows_on(|pass| pass > 20 && pass % 2 == 0, true);
    assert!(matches!(in_a_cache, Err(StepError::Device(_))));
    assert!(catch_unwind(AssertUnwindSafe(|| rows_on(|pass| pass % 2 == 0, true))).is_err());
}

#[test]
fn on_a_card_the_guard_takes_one_pass_and_one_more_for_each_flip() {
    let card = Flipping {
        flips: |pass| pass == 2,
        passes: Arc::default(),
        rows: Arc::default(),
        is_card: true,
    };
    let (mut samples, guarded) = (Samples::new(4), Twice(Arc::new(card.clone())));
    let stage = small_stage(&mut samples);
    let input = samples.plain_rows(stage.shape.width, 5);
    let mut transcript = Transcript::new(Engine::new(&guarded, &stage, 1).unwrap().into());
    let mut output = Rows::new(input.width);
    (0..5).for_each(|at| output.append(&transcript.forward(at, input.slice(at..at + 1)).unwrap()));
    assert!(output == definition::run_stage(&stage, &input));
    assert_eq!(card.passes.load(Relaxed), 6);
}

#[test]
fn rows_without_the_guard_are_computed_once_even_beside_guarded_ones() {
    for is_card in [true, false] {
        let card =
            Flipping { flips: |_| false, passes: Arc::default(), rows: Arc::default(), is_card };
        let (mut samples, guarded) = (Samples::new(4), Twice(Arc::new(card.clone())));
        let stage = small_stage(&mut samples);
        let input = samples.plain_rows(stage.shape.width, 150);
        let expected = definition::run_stage(&stage, &input);
        let computed_rows = |all: Vec<(&mut Transcript, Range<usize>)>| {
            let own = Vec::from_iter(all.iter().map(|it| Ok(expected.slice(it.1.clone()))));
            let all = all.into_iter().map(|(it, rows)| (it, input.slice(rows))).collect();
            assert!(Transcript::forward_together(all) == own);
            card.rows.swap(0, Relaxed)
        };
        let engine = Arc::new(Engine::new(&guarded, &stage, 8).unwrap());
        let (mut answer, mut other) = (Transcript::new(engine.clone()), Transcript::new(engine));
        assert_eq!(computed_rows(vec![(&mut answer, 0..64)]), 2 * 64);
        let mut audit = answer.fork(64);
        audit.drop_guard();
        assert_eq!(computed_rows(vec![(&mut audit, 64..140), (&mut other, 0..9)]), 76 + 2 * 9);
        assert_eq!(computed_rows(vec![(&mut audit.fork(128), 128..150)]), 22);
        assert_eq!(computed_rows(vec![(&mut answer, 64..70)]), 2 * 6);
    }
}

/// Runs of 1 to 6 rows, after each of which some are forgotten, and now and then many.
fn runs_with_rewinds(
    samples: &mut Samples,
    mut position: usize,
    count: usize,
) -> Vec<Range<usize>> {
    let next = |_| {
        let run = position..position + samples.0.random_range(1..=6);
        let most = if samples.0.random_ratio(1, 40) { 80 } else { run.len() - 1 };
        position = run.end.saturating_sub(samples.0.random_range(0..=most));
        run
    };
    (0..count).map(next).collect()
}

/// Each pass is repeated, which must not find its earlier rows written over.
#[test]
fn rewinds_within_a_step_give_the_bits_of_a_step_for_each_run() {
    for seed in 0..8 {
        let mut samples = Samples::new(seed);
        let stage = [small_stage, recurrent_stage][seed as usize % 2](&mut samples);
        let flips = |pass| pass % 2 == 0;
        let card = Flipping { flips, passes: Arc::default(), rows: Arc::default(), is_card: true };
        let devices: [&dyn Device; 2] = [&Twice(Arc::new(card)), &cpu()];
        let [mut whole, mut apart] =
            devices.map(|it| Transcript::new(Engine::new(it, &stage, 12).unwrap().into()));
        for _ in 0..2 {
            let runs = runs_with_rewinds(&mut samples, whole.rows(), 90);
            let [mut input, mut expected] = [(); 2].map(|()| Rows::new(stage.shape.width));
            for run in &runs {
                let own = samples.plain_rows(stage.shape.width, run.len());
                input.append(&own);
                expected.append(&apart.forward(run.start, own).unwrap());
            }
            assert!(whole.follow(&runs, &input) == Ok(expected), "seed {seed}");
            assert_eq!((whole.rows(), whole.cached_rows()), (apart.rows(), apart.rows()));
        }
    }
}

#[test]
fn a_session_with_rewinds_takes_the_passes_of_a_prompt_and_keeps_no_spare_page() {
    let mut scheduler = Scheduler::new(WIDTH, 8);
    // After a prompt of 100 rows, each of 50 steps had three rows, and the last two were wrong.
    let rewinds =
        Vec::from_iter((1..=50).map(|step| (100 + 3 * step, 100 + step)).chain([(251, 99)]));
    let step = scheduler.handle_step(Step { rewinds, ..firm(1, 0, 252) });
    assert_eq!(run_batch(&mut scheduler).iter().sum::<usize>(), 252);
    assert!(scheduler.poll_result(step) == Some(Ok(firm(1, 0, 252).input)));
    assert_eq!((scheduler.resumes_at(1, 999), scheduler.free_pages()), (100, 6));
}

/// A card that has been reset since it took its weights.
struct Reset;

impl Device for Reset {
    fn name(&self) -> String {
        "reset".into()
    }

    fn load_stage(&self, _: &Stage, _: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        Ok(Box::new(Self))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        cpu().load_head(head)
    }
}

impl StageKernel for Reset {
    fn run(&mut self, _: &[Chunk<'_>], _: &Rows) -> Result<Rows, DeviceError> {
        Err(DeviceError::Lost("it was reset".into()))
    }
}

#[test]
#[should_panic(expected = "the device is lost")]
fn a_lost_device_stops_the_node() {
    let mut samples = Samples::new(4);
    let stage = small_stage(&mut samples);
    let mut transcript = Transcript::new(Engine::new(&Reset, &stage, 1).unwrap().into());
    _ = transcript.forward(0, samples.plain_rows(stage.shape.width, 1));
}

/// Changes no row, and fails a batch in which any session passes one page.
struct Short;

impl Device for Short {
    fn name(&self) -> String {
        "short".into()
    }

    fn load_stage(&self, _: &Stage, _: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        Ok(Box::new(Self))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        cpu().load_head(head)
    }
}

impl StageKernel for Short {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        let fits = chunks.iter().all(|it| it.position + it.rows <= self.positions_max());
        fits.then(|| input.clone()).ok_or(DeviceError::Failed("too long".into()))
    }

    fn positions_max(&self) -> usize {
        PAGE_ROWS
    }
}

#[test]
fn a_session_that_is_too_long_for_the_device_fails_alone() {
    let mut samples = Samples::new(4);
    let stage = small_stage(&mut samples);
    let engine = Engine::new(&Twice(Arc::new(Short)), &stage, 4).unwrap();
    let mut step = |session, position, rows| Step {
        input: samples.plain_rows(stage.shape.width, rows),
        ..firm(session, position, rows)
    };
    assert!(engine.run(vec![step(0, 0, PAGE_ROWS)])[0].is_ok());
    let both = engine.run(vec![step(0, PAGE_ROWS, 1), step(1, 0, 1)]);
    assert!(matches!(both[..], [Err(StepError::Device(_)), Ok(_)]), "{both:?}");
}
