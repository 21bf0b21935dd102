//! The built-in engine.

use hearthmesh_audit::Calibrated;
use hearthmesh_engine::{OpenError, Options, classes, open};

use super::*;

/// Runs the sessions side by side, each as prompt chunks and then its last `tokens` rows one by one.
pub fn interleaved(backend: &dyn Backend, sessions: &[Matrix], tokens: usize) -> Vec<Matrix> {
    let mut outputs = vec![Vec::new(); sessions.len()];
    loop {
        let next = sessions.iter().zip(&outputs).zip(1..).filter_map(|((x, y), session)| {
            let at = y.len() / x.width();
            let end = (at + 128).min(x.rows() - tokens).max(at + 1);
            (at < x.rows()).then(|| step(session, x, at..end))
        });
        let steps: Vec<_> = next.collect();
        if steps.is_empty() {
            return outputs
                .into_iter()
                .map(|y| Matrix::new(sessions[0].width(), y).unwrap())
                .collect();
        }
        for (step, y) in steps.iter().zip(backend.run_steps(&steps)) {
            outputs[step.session as usize - 1].extend(y.unwrap().unpack().values());
        }
    }
}

fn every_class_is_inside_its_bound(model: &Model, position: usize, lengths: &[usize]) {
    let block = model.block(position);
    let sessions: Vec<_> =
        lengths.iter().map(|it| input(model, position, *it, *it as u64)).collect();
    for class in classes(model) {
        let backend = open(model, position, class, &Options::default()).unwrap();
        for (x, y) in sessions.iter().zip(interleaved(&*backend, &sessions, 6)) {
            assert_eq!(block.measure(x, &y, class).beyond, None, "{class}, {} rows", x.rows());
            if class == Class::Fp32 {
                assert!(error(&y, &block.reference(x)) < 5e-5);
            }
        }
    }
}

#[test]
fn batched_sessions_match_the_reference_while_their_caches_grow() {
    every_class_is_inside_its_bound(&Model::tiny(8), 3, &[7, 33, 67, 130, 300, 2051, 8, 9]);
}

#[test]
fn a_stage_of_smollm2_matches_the_reference() {
    every_class_is_inside_its_bound(&real("smol"), 2, &[9, 140]);
}

#[test]
fn a_stage_of_gemma_matches_the_reference_beyond_its_window() {
    let model = real("gemma");
    assert!(!classes(&model).contains(&Class::Fp16));
    // Layers 3 and 4 have a window of 512, and layer 5 has none.
    assert_eq!(model.language().unwrap().manifest().stages[1].layers, 3..6);
    every_class_is_inside_its_bound(&model, 1, &[9, 560]);
}

/// A hop that is lost has to be computed again to the bit, alone, and maybe in other steps.
fn assert_same_bits_in_any_batch(model: &Model, position: usize) {
    let sessions =
        [40, 9, 20, 21, 22, 23, 24, 25, 26].map(|it| input(model, position, it, it as u64));
    for class in classes(model) {
        let first = |sessions: &[Matrix], tokens, threads| {
            let options = Options { threads: Some(threads), ..Options::default() };
            interleaved(&*open(model, position, class, &options).unwrap(), sessions, tokens)
                .remove(0)
        };
        let alone = first(&sessions[..1], 8, 1);
        assert!(first(&sessions, 8, 2) == alone, "{class}, beside others");
        assert!(first(&sessions[..1], 2, 1) == alone, "{class}, in other steps");
    }
}

#[test]
fn a_sessions_bits_depend_neither_on_its_batch_nor_on_its_steps() {
    assert_same_bits_in_any_batch(&Model::tiny(8), 3);
    assert_same_bits_in_any_batch(&real("smol"), 2);
    assert_same_bits_in_any_batch(&real("gemma"), 1);
}

#[test]
fn threads_and_whole_sessions_give_the_same_rows() {
    let model = Model::tiny(2);
    let backend = open(&model, 1, Class::Fp32, &Options { threads: Some(2), ..Options::default() });
    let x = input(&model, 1, 700, 0);
    let y = backend.unwrap().run(&Tensor::pack(&x)).unwrap().unpack();
    assert!(error(&y, &model.block(1).reference(&x)) < 5e-5);
}

#[test]
fn a_step_needs_every_earlier_row_and_forgets_later_ones() {
    let model = Model::tiny(8);
    let backend = &*open(&model, 0, Class::Fp32, &Options::default()).unwrap();
    let (x, other) = (input(&model, 0, 40, 1), input(&model, 0, 40, 2));
    let missing = |step| matches!(run(backend, step), Err(BackendError::MissingRows));
    assert!(missing(step(1, &x, 1..2)));
    run(backend, step(1, &x, 0..10)).unwrap();
    assert!(missing(step(1, &x, 11..12)) && missing(step(2, &x, 10..11)));

    run(backend, step(1, &other, 10..30)).unwrap();
    let y = run(backend, step(1, &x, 10..15)).unwrap();
    assert!(error(&y, &model.block(0).reference(&x).slice(10..15)) < 1e-5);
    assert!(missing(step(1, &x, 16..17)));
    backend.close(1);
    assert!(missing(step(1, &x, 15..16)));
}

#[test]
fn a_full_cache_fails_only_the_step_that_has_no_room() {
    let model = Model::tiny(8);
    let sized =
        |mib| open(&model, 0, Class::Fp32, &Options { cache_mib: Some(mib), ..Options::default() });
    assert!(matches!(sized(1), Err(OpenError::CacheTooSmall { mib: 2 })));
    let backend = &*sized(4).unwrap();
    assert_eq!(backend.sessions_max(), 2);
    let x = input(&model, 0, 2049, 3);
    let outputs =
        backend.run_steps(&[step(1, &x, 0..2048), step(2, &x, 0..2047), step(3, &x, 0..1)]);
    assert!(matches!(outputs[..], [Ok(_), Ok(_), Err(BackendError::Full)]));
    let outputs = backend.run_steps(&[step(1, &x, 2048..2049), step(2, &x, 2047..2048)]);
    assert!(matches!(outputs[..], [Err(BackendError::Full), Ok(_)]));

    backend.close(2);
    let y = run(backend, step(1, &x, 2048..2049)).unwrap();
    assert!(error(&y, &model.block(0).reference(&x).slice(2048..2049)) < 5e-5);
}

#[test]
fn a_session_that_overflows_is_declined_and_harms_no_other_in_its_batch() {
    let model = Model::tiny(8);
    let backend = &*open(&model, 0, Class::Fp16, &Options::default()).unwrap();
    let x = input(&model, 0, 5, 4);
    let mut huge = x.clone();
    huge.row_mut(2)[0] = 1e6;
    let outputs = backend.run_steps(&[step(1, &huge, 0..4), step(2, &x, 0..5)]);
    let [Err(BackendError::Declined(_)), Ok(y)] = &outputs[..] else { panic!("{outputs:?}") };
    assert_eq!(model.block(0).measure(&x, &y.unpack(), Class::Fp16).beyond, None);
    assert!(matches!(run(backend, step(1, &x, 4..5)), Err(BackendError::MissingRows)));
}

#[test]
fn every_family_matches_the_reference() {
    for family in ["llama", "qwen2", "qwen3", "gemma3"] {
        let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("../model/tests/language/data");
        let model = Model::open_or_split(&data.join(family).with_extension("gguf"), 2).unwrap();
        let longest = model.language().unwrap().manifest().context_length.min(200);
        (0..2)
            .for_each(|position| every_class_is_inside_its_bound(&model, position, &[9, longest]));
    }
}
