//! The class `exact`, its known answers, and the self-check.

use std::{
    fs,
    os::unix::fs::FileExt,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use hearthmesh_audit::{Block, Calibrated, Transformer};
use hearthmesh_engine::{Checked, Computed, OpenError, Options, open, open_exact, test_stage};
use hearthmesh_model::{
    KnownAnswers, Rewind, Rewinds,
    language::{Ends, convert::Weights},
};
use rand::{Rng, seq::IndexedRandom};

use super::{
    builtin::interleaved,
    self_test::{Emulated, Fault},
    *,
};

fn exact(model: &Model, position: usize) -> Arc<dyn Backend> {
    open(model, position, Class::Exact, &Options::default()).unwrap()
}

#[test]
fn batched_sessions_are_the_reference_bit_for_bit_on_any_threads() {
    let model = Model::tiny(2);
    let sessions = [7, 33, 130, 300, 8].map(|rows| input(&model, 1, rows, rows as u64));
    let expected = sessions.each_ref().map(|x| model.block(1).reference(x));
    for threads in [1, 3] {
        let options = Options { threads: Some(threads), ..Options::default() };
        let backend = open_exact(&model, 1, &options, 0).unwrap();
        assert!(interleaved(&*backend, &sessions, 6) == expected);
        assert!(backend.run(&Tensor::pack(&sessions[3])).unwrap().unpack() == expected[3]);
    }
}

#[test]
fn a_step_needs_every_earlier_row_and_room() {
    let model = Model::tiny(8);
    let sized = |mib, sessions| {
        open_exact(&model, 0, &Options { cache_mib: Some(mib), ..Options::default() }, sessions)
    };
    assert!(matches!(sized(1, 0), Err(OpenError::CacheTooSmall { mib: 2 })));
    let (x, other) = (input(&model, 0, 2048, 1), input(&model, 0, 40, 2));
    for backend in [sized(2, 0).unwrap(), sized(1, 1).unwrap()] {
        let run = |step| run(&*backend, step);
        run(step(1, &x, 0..10)).unwrap();
        run(step(1, &other, 10..30)).unwrap();
        let y = run(step(1, &x, 10..15)).unwrap();
        assert_eq!(y, model.block(0).reference(&x.slice(0..15)).slice(10..15));
        assert!(matches!(run(step(1, &x, 16..17)), Err(BackendError::MissingRows)));
        // The room is for 2,048 rows, and is taken 64 at a time.
        run(step(1, &x, 15..64)).unwrap();
        let outputs = backend.run_steps(&[step(2, &x, 0..1984), step(1, &x, 64..65)]);
        assert!(matches!(outputs[..], [Ok(_), Err(BackendError::Full)]));
        backend.close(2);
        run(step(1, &x, 64..65)).unwrap();
        assert!(matches!(run(step(2, &x, 1984..1985)), Err(BackendError::MissingRows)));
    }
}

#[test]
fn nothing_that_befalls_a_file_reaches_a_node_that_has_read_it() {
    let folder = tempfile::tempdir().unwrap();
    for (sound, path, file) in
        [(Model::tiny(2), "", "stage-1.gguf"), (Model::generate_stages(1, 32, 2), "file", "file")]
    {
        let [path, file] = [path, file].map(|it| folder.path().join(it));
        sound.save(&path).unwrap();
        let (model, x) = (Model::open(&path).unwrap(), sound.known_input());
        let (backend, expected) = (exact(&model, 0), sound.reference(0, &x));
        let file = fs::File::options().write(true).open(file).unwrap();
        for size in [0, file.metadata().unwrap().len()] {
            file.set_len(size).unwrap();
            assert_eq!(backend.run(&Tensor::pack(&x)).unwrap().unpack(), expected);
        }
    }
}

/// As a faulty memory cell does.
fn flip(byte: &u8) {
    let memory = fs::File::options().write(true).open("/proc/self/mem").unwrap();
    memory.write_all_at(&[*byte ^ 1], std::ptr::from_ref(byte) as u64).unwrap();
}

fn assert_stops<T>(bytes: &[u8], work: impl Fn() -> T) {
    for at in [0, bytes.len() / 2, bytes.len() - 1] {
        flip(&bytes[at]);
        let why = catch_unwind(AssertUnwindSafe(&work)).err().expect("it must not go on");
        assert!(why.downcast_ref::<&str>().unwrap().contains("damaged"));
        flip(std::hint::black_box(&bytes[at]));
        work();
    }
}

#[test]
fn a_bit_that_flips_in_any_tensor_in_memory_stops_whoever_uses_it() {
    let folder = tempfile::tempdir().unwrap();
    Model::tiny(16).save(folder.path()).unwrap();
    let model = Model::open(folder.path()).unwrap();
    let (language, x) = (model.language().unwrap(), input(&model, 0, 1, 1));
    for layer in &model.layers(0).unwrap().layers {
        for tensor in layer.matrices.values().map(|it| &it.0).chain(layer.vectors.values()) {
            assert_stops(tensor.bytes(), || model.reference(0, &x));
        }
    }
    let file = language.file(&language.manifest().ends).unwrap();
    let ends = Ends::new(file.clone()).unwrap();
    let tokens: Vec<_> = (0..ends.vocabulary() as u32).collect();
    for tensor in file.tensors.values() {
        assert_stops(tensor.bytes(), || (ends.embed(&tokens), ends.logits(&x)));
    }
}

#[test]
fn so_does_one_in_the_stand_ins_weights() {
    let model = Model::generate_stages(1, 32, 2);
    let (block, x) = (model.block(0), model.known_input());
    block.prepare();
    for matrix in model.weights(0).matrices() {
        assert_stops(bytemuck::cast_slice(matrix), || block.measure(&x, &x, Class::Bf16));
    }
    for (matrix, _) in block.layers().layers[0].matrices.values() {
        assert_stops(matrix.bytes(), || block.reference(&x));
    }
}

#[test]
fn another_version_or_another_answer_is_refused() {
    for model in [Model::tiny(2), Model::generate_stages(1, 32, 2)] {
        let known = KnownAnswers::of(&model).unwrap();
        known.check(&model, 1).unwrap();
        let later = KnownAnswers { version: known.version + 1, ..known.clone() };
        assert!(later.check(&model, 1).unwrap_err().to_string().contains("version"));
        let swapped = KnownAnswers { answers: known.answers.into_iter().rev().collect(), ..known };
        assert!(swapped.check(&model, 1).unwrap_err().to_string().contains("known answer"));
    }
}

#[test]
fn the_known_answers_leave_no_stage_in_memory() {
    let (converted, _) = Model::convert("tiny".as_ref(), 2, Weights::W8).unwrap();
    for model in [Model::tiny(2), converted] {
        let known = KnownAnswers::of(&model).unwrap();
        for position in 0..2 {
            assert!(!model.language().unwrap().has_loaded(position, Class::Exact));
            known.check(&model, position).unwrap();
        }
    }
}

/// The reference, with every row pushed to a drift of `drift` in `class`.
struct Pushed(Arc<dyn Backend>, Transformer, Class, f32);

impl Backend for Pushed {
    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let Self(exact, stage, class, drift) = self;
        let push = |(step, y): (&Step, Result<Tensor, _>)| {
            let mut y = y?.unpack();
            let limits = stage.least_limits(step.position, &step.input.unpack(), &y, *class);
            y.values_mut().iter_mut().zip(limits.values()).for_each(|(y, by)| *y += drift * by);
            Ok(Tensor::round(&y, Element::F32))
        };
        steps.iter().zip(exact.run_steps(steps)).map(push).collect()
    }
}

#[test]
fn no_backend_whose_hops_are_checked_can_have_a_hit() {
    let model = Model::tiny(8);
    let (stage, x) = (&model.transformer(2), [input(&model, 2, 150, 1)]);
    for class in Class::LANGUAGE {
        let mut reference = stage.reference(&x[0]);
        class.round(reference.values_mut());
        for drift in [0.1, 0.2, 0.4, 0.49, 0.6, 0.8, 0.99, 30.0, f32::NAN] {
            let coarse = Arc::new(Pushed(exact(&model, 2), stage.clone(), class, drift));
            let checked = Checked::new(coarse, exact(&model, 2), model.block(2), class);
            let y = interleaved(&checked, &x, 40).remove(0);
            assert_eq!(stage.measure(&x[0], &y, class).beyond, None, "{class} at {drift}");
            let whole = checked.run(&Tensor::pack(&x[0])).unwrap().unpack();
            assert_eq!(stage.measure(&x[0], &whole, class).beyond, None, "{class} at {drift}");
            assert!(drift != 0.1 || y != reference, "{class}: a sound step is the backend's");
            assert!(drift < 0.3 || y == reference, "{class} at {drift}");
        }
    }
}

/// A lost hop is computed again in other steps than a conversation's earlier turns had.
#[test]
fn which_rows_are_replaced_does_not_depend_on_the_steps() {
    for (model, class) in [(Model::tiny(8), Class::Fp32), (real("smol"), Class::Q8)] {
        let x = [input(&model, 7, 60, 1)];
        let [(by_rows, replaced), (at_once, _)] = [60, 0].map(|tokens| {
            let coarse = hearthmesh_engine::open(&model, 7, class, &Options::default()).unwrap();
            let is_off = |step: &Step, row: usize| (step.position + row).is_multiple_of(7);
            let checked = Checked::new(
                Arc::new(Spoilt(coarse, is_off)),
                exact(&model, 7),
                model.block(7),
                class,
            );
            (interleaved(&checked, &x, tokens).remove(0), checked.replaced().0)
        });
        assert!((9..60).contains(&replaced), "{class}: {replaced}");
        assert!(by_rows == at_once, "{class}");
        assert_eq!(model.block(7).measure(&x[0], &at_once, class).beyond, None, "{class}");
    }
}

/// A backend that gives zeros for some rows of a step.
struct Spoilt(Arc<dyn Backend>, fn(&Step, usize) -> bool);

impl Backend for Spoilt {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        let spoil = |(step, y): (&Step, Computed)| {
            let mut y = y?.unpack();
            (0..y.rows()).filter(|row| self.1(step, *row)).for_each(|row| y.row_mut(row).fill(0.0));
            Ok(y.into())
        };
        steps.iter().zip(self.0.run_steps(steps)).map(spoil).collect()
    }
}

/// As guesses do, and a later turn that edits its prompt. The backend goes wrong only on rows that come again.
#[test]
fn nor_can_one_whose_cache_is_rewound() {
    let model = Model::tiny(8);
    let (stage, x, guessed) =
        (&model.transformer(2), input(&model, 2, 60, 1), input(&model, 2, 60, 2));
    for class in Class::LANGUAGE {
        let forgetful = Emulated::new(&model, 2, class, Some(Fault::NeverForgets));
        let checked = Checked::new(Arc::new(forgetful), exact(&model, 2), model.block(2), class);
        let steps = [(&x, 0..30), (&guessed, 30..38), (&x, 31..40), (&guessed, 5..9), (&x, 9..10)];
        let steps = steps.map(|(x, rows)| step(1, x, rows));
        let outputs = steps.clone().map(|it| checked.run_steps(&[it]).remove(0).unwrap());
        let [mut x, y] = [steps.map(|it| it.input), outputs]
            .map(|it| Tensor::join(&it, 0..52).unwrap().unpack());
        x.rewinds = Rewinds(vec![Rewind { row: 38, back: 7 }, Rewind { row: 47, back: 35 }]);
        assert_eq!(stage.measure(&x, &y, class).beyond, None, "{class}");
        assert!(matches!(checked.replaced(), (3.., 5)), "{class}: {:?}", checked.replaced());
    }
}

#[test]
fn the_reference_stands_in_for_a_backend_that_fails_and_that_is_counted() {
    let (model, class) = (Model::tiny(8), Class::Fp16);
    let dead = Arc::new(|_: &Tensor| Err(BackendError::Failed("it is down".into())));
    let checked = Checked::new(dead, exact(&model, 2), model.block(2), class);
    let x = input(&model, 2, 20, 1);
    let mut reference = model.block(2).reference(&x);
    class.round(reference.values_mut());
    assert!(run(&checked, step(1, &x, 0..20)).unwrap() == reference);
    assert_eq!(checked.replaced(), (1, 1));
}

#[test]
fn rows_beyond_those_that_the_self_test_tried_are_checked_too() {
    let (model, class) = (Model::tiny(8), Class::Fp32);
    let backend = Arc::new(Emulated::new(&model, 2, class, Some(Fault::LastPosition(400))));
    let (stage, x) = (model.block(2), [input(&model, 2, 500, 1)]);
    assert!(test_stage(&*backend, &*stage, Some(class), 380).unwrap()[0].sizes.is_ok());
    let is_hit = |backend: &dyn Backend| {
        stage.measure(&x[0], &interleaved(backend, &x, 40)[0], class).beyond.is_some()
    };
    assert!(is_hit(&*backend));
    assert!(!is_hit(&Checked::new(backend, exact(&model, 2), stage.clone(), class)));
}

/// Rows of any size and shape, some of them repeats, as a neighbour may choose them.
fn hostile_rows(model: &Model, rows: usize, rng: &mut StdRng) -> Matrix {
    let mut x = input(model, 1, rows + 1, rng.random()).slice(1..rows + 1);
    for row in 0..rows {
        let exponent = [0, 0, rng.random_range(-12..17), rng.random_range(-149..125)];
        let size = f64::from(*exponent.choose(rng).unwrap()).exp2() as f32;
        let (shape, lone) = (rng.random_range(0..8), rng.random_range(0..x.width()));
        let before = x.row(row.saturating_sub(1)).to_vec();
        for (at, value) in x.row_mut(row).iter_mut().enumerate() {
            let chosen = match shape {
                0 => before[at],
                1 => size.copysign(*value),
                2 => size * f32::from(at == lone),
                3 if at == lone => *value * size * 4096.0,
                _ => *value * size,
            };
            *value = chosen.clamp(f32::MIN, f32::MAX);
        }
    }
    x
}

/// The self-check sees steps, on a cache that is rewound and cut back. An audit sees one transcript.
#[test]
fn an_audit_agrees_with_the_self_check_on_hostile_sessions_of_every_family() {
    let sessions = std::env::var("SESSIONS").map_or(40, |it| it.parse().unwrap());
    let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("../model/tests/language/data");
    for family in ["llama", "qwen2", "qwen3", "gemma3"] {
        let model = Model::open_or_split(&data.join(family).with_extension("gguf"), 2).unwrap();
        let (stage, mut kept, mut replaced) = (model.transformer(1), 0, 0);
        for (class, seed) in Class::LANGUAGE.into_iter().cycle().zip(0..sessions) {
            let rng = &mut StdRng::seed_from_u64(seed);
            let coarse: Arc<dyn Backend> = match rng.random_bool(0.5) {
                true => open(&model, 1, class, &Options::default()).unwrap(),
                false => Arc::new(Pushed(exact(&model, 1), stage.clone(), class, 0.245)),
            };
            let checked = Checked::new(coarse, exact(&model, 1), model.block(1), class);
            for (backend, class) in [(&checked as _, class), (&*exact(&model, 1), Class::Exact)] {
                let Some([x, y]) = hostile_session(&model, backend, rng) else { continue };
                let audit = stage.with_seed(seed).measure(&x, &y, class);
                assert_eq!(audit.beyond, None, "{family}, {class}, seed {seed}");
            }
            let (some, all) = checked.replaced();
            (kept, replaced) = (kept + all - some, replaced + some);
        }
        assert!(kept > sessions / 2 && replaced > sessions / 4, "{family}: {kept}, {replaced}");
    }
}

/// The input and output that `backend` signs for, up to the first step that it declines.
fn hostile_session(model: &Model, backend: &dyn Backend, rng: &mut StdRng) -> Option<[Matrix; 2]> {
    let (mut signed, mut rewinds) = ([Vec::new(), Vec::new()], Rewinds::default());
    let mut rows = 0;
    for _ in 0..12 {
        let mut next = rewinds.clone();
        match rng.random_range(0..6).min(rows) {
            1 => next.0.push(Rewind { row: rows as u32, back: rng.random_range(1..9) }),
            // A later turn takes over some first rows.
            2 if rewinds.unbroken(rows) > 0 => {
                rows = rng.random_range(1..=rewinds.unbroken(rows));
                signed = signed.map(|it| vec![Tensor::join(&it, 0..rows).unwrap()]);
                (rewinds, next) = Default::default();
            }
            _ => {}
        }
        let x = hostile_rows(model, rng.random_range(1..6), rng);
        let step = Step { position: next.position(rows), ..step(1, &x, 0..x.rows()) };
        let Ok(y) = backend.run_steps(std::slice::from_ref(&step)).remove(0) else { break };
        signed[0].push(step.input);
        signed[1].push(y);
        (rows, rewinds) = (rows + x.rows(), next);
    }
    let [x, y] = signed.map(|it| Tensor::join(&it, 0..rows));
    let (mut x, y) = (x?.unpack(), y?.unpack());
    x.rewinds = rewinds;
    Some([x, y])
}
