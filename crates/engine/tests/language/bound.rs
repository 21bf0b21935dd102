//! The noise bound, against engines that it was not made from.

use std::collections::BTreeMap;

use hearthmesh_audit::{Block, Calibrated, Dither};
use hearthmesh_emulator::{Arithmetic, Emulate, Recording};
use hearthmesh_engine::{Options, open};
use hearthmesh_model::language::{Attention, Cache, Machine};
use hearthmesh_text::Text;
use rand::{Rng, seq::IndexedRandom};
use safetensors::SafeTensors;

use super::*;

const PROSE: &str = "The night train to the coast was nearly empty. A guard came through twice, \
    checked nobody's ticket, and told us that the heating would come on after the next station.";

/// The built-in engine behind a volunteer's dither. None if it declines.
fn served(
    model: &Model,
    position: usize,
    class: Class,
    x: &Matrix,
    rng: &mut StdRng,
) -> Option<Matrix> {
    served_with(
        &*open(model, position, class, &Options::default()).unwrap(),
        class,
        x,
        rng.random(),
    )
}

fn served_with(engine: &dyn Backend, class: Class, x: &Matrix, seed: u64) -> Option<Matrix> {
    let dither = Dither::seeded(x, class, seed, 0);
    let mut y = run(engine, step(1, &dither.input, 0..x.rows())).ok()?;
    dither.undo(&mut y);
    class.round(y.values_mut());
    Some(y)
}

fn worst(drifts: &[f32]) -> f32 {
    drifts.iter().copied().fold(0.0, f32::max)
}

fn median(mut drifts: Vec<f32>) -> f32 {
    drifts.sort_by(f32::total_cmp);
    drifts[drifts.len() / 2]
}

#[test]
fn honest_work_stays_inside_on_inputs_of_any_size() {
    let (model, rng) = (Model::tiny(8), &mut StdRng::seed_from_u64(3));
    let (stage, typical) = (model.block(2), input(&model, 2, 40, 1));
    for (least, most) in [(-44, -36), (-9, -5), (-6, 3), (3, 5), (15, 22), (-40, 37)] {
        let mut x = typical.clone();
        for row in 0..x.rows() {
            let scale = 10f32.powi(rng.random_range(least..=most));
            x.row_mut(row).iter_mut().for_each(|value| *value *= scale);
        }
        assert!(stage.reference(&x).values().iter().all(|value| value.is_finite()));
        for class in [Class::Fp32, Class::Fp16, Class::Bf16, Class::Q8] {
            let built_in = served(&model, 2, class, &x, rng);
            assert!(built_in.is_some() || class == Class::Fp16 && most > 4, "{class}, 1e{most}");
            for y in built_in.into_iter().chain([stage.run(&x, &Arithmetic::draw(class, rng))]) {
                assert!(worst(&stage.drift(&x, &y, class)) < 0.8, "{class}, 1e{least} to 1e{most}");
                assert_eq!(stage.measure(&x, &y, class).beyond, None);
            }
        }
    }
}

/// ggml keeps a block's step and its sum in `f16`. Where the step is denormal the two disagree, and
/// the weights' offsets magnify that, most of all if the block's values have one sign.
#[test]
fn tiny_rows_whose_normalised_values_are_all_alike_do_not_frame_q8() {
    let (model, rng) = (real("smol"), &mut StdRng::seed_from_u64(1));
    let language = model.language().unwrap();
    for position in [1, 4] {
        let file = language.file(&language.manifest().stages[position]).unwrap();
        let gains = file.tensors["blk.0.attn_norm.weight"].to_f32();
        let least = gains.iter().fold(f32::MAX, |least, gain| least.min(gain.abs()));
        for size in (0..24).map(|step| 1e-6 * 1.25f32.powi(step)).chain([3.8e-6]) {
            let row: Vec<f32> = gains.iter().map(|gain| size * least / gain).collect();
            let x = Matrix::new(row.len(), row.repeat(2)).unwrap();
            let y = served(&model, position, Class::Q8, &x, rng).unwrap();
            let found = model.block(position).measure(&x, &y, Class::Q8).beyond;
            assert_eq!(found, None, "stage {position}, size {size:e}");
        }
    }
}

#[test]
fn bits_that_a_class_does_not_keep_reach_no_kernel() {
    let model = Model::tiny(8);
    let x = input(&model, 1, 8, 1);
    for class in [Class::Fp16, Class::Bf16] {
        let (engine, mut rounded) =
            (open(&model, 1, class, &Options::default()).unwrap(), x.clone());
        class.round(rounded.values_mut());
        let dithered =
            |x| Dither::new(x, class, Dither::SHARE, &mut StdRng::seed_from_u64(1)).input;
        assert_eq!(dithered(&x), dithered(&rounded));
        let computed = |x| run(&*engine, step(1, x, 0..8)).unwrap();
        assert_eq!(computed(&x), computed(&rounded));
    }
}

/// These rows, near the reference's, line up the roundings of the first feed-forward operand, which ggml
/// takes from a residual in `f32`. With no shadow that did the same, one hop in six was a hit.
#[test]
fn roundings_that_are_lined_up_where_only_operands_are_rounded_do_not_frame_bf16() {
    let (model, rng) = (real("smol"), &mut StdRng::seed_from_u64(1));
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/language/data/steered-bf16.safetensors");
    let stage = |_| Ok(model.transformer(1));
    let Recording { block, input: x, .. } = Recording::open_session(file, stage).unwrap();
    for seed in 0..6 {
        let y = served(&model, 1, Class::Bf16, &x, rng).unwrap();
        let drift = worst(&block.with_seed(seed).drift(&x, &y, Class::Bf16));
        assert!(drift < 0.7, "{drift}");
    }
}

/// Ties lie on both sides of a norm's true factor. While no shadow had that factor, 3 hops in 100 were hits.
#[test]
fn ties_around_the_factor_of_a_norm_do_not_frame_fp16() {
    let model = real("smol");
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../data/frames-fp16.safetensors");
    let x = Recording::open_session(file, |_| Ok(model.transformer(1))).unwrap().input;
    let engine = open(&model, 1, Class::Fp16, &Options::default()).unwrap();
    for seed in 0..120 {
        let y = served_with(&*engine, Class::Fp16, &x, seed).unwrap();
        let stage = model.transformer(1).with_seed(seed).with_dither(seed);
        assert_eq!(stage.measure(&x, &y, Class::Fp16).beyond, None, "{seed}");
    }
}

/// A small value in an outlier's block lies just short of a tie, and its own coin tips it. Shadows that
/// tossed other coins missed that so often that 3 hops in 100 were hits.
#[test]
fn a_tie_that_the_dither_tips_does_not_frame_q8() {
    let model = real("smol");
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../data/frames-q8.safetensors");
    let x = Recording::open_session(file, |_| Ok(model.transformer(4))).unwrap().input;
    let engine = open(&model, 4, Class::Q8, &Options::default()).unwrap();
    for seed in 0..100 {
        let y = served_with(&*engine, Class::Q8, &x, seed).unwrap();
        // Without the volunteer's coins, the tie stands for one that only the kernel tips.
        let stage = model.transformer(4).with_seed(seed);
        for stage in [stage.with_dither(seed), stage] {
            assert_eq!(stage.measure(&x, &y, Class::Q8).beyond, None, "{seed}");
        }
    }
}

/// Rows for stage 5 of Gemma 3, near the reference's, that line up the errors of one table of angles.
fn steered_angles(engine: &str) -> Matrix {
    let data = concat!(env!("CARGO_MANIFEST_DIR"), "/../../data");
    let file = format!("{data}/frames-{engine}-angles.safetensors");
    let bytes = std::fs::read(file).unwrap();
    let input = SafeTensors::deserialize(&bytes).unwrap().tensor("input").unwrap();
    Tensor::new(Element::Bf16, input.shape()[1], input.data().to_vec().into()).unwrap().unpack()
}

/// While all shadows had random angles, every hop was a hit.
#[test]
fn lined_up_angles_do_not_frame_the_built_in_engine() {
    let (model, x) = (real("gemma"), steered_angles("built-in"));
    let engine = open(&model, 4, Class::Fp32, &Options::default()).unwrap();
    for seed in 0..3 {
        let y = served_with(&*engine, Class::Fp32, &x, seed).unwrap();
        let stage = model.transformer(4).with_seed(seed).with_dither(seed);
        assert_eq!(stage.measure(&x, &y, Class::Fp32).beyond, None);
    }
}

#[test]
fn lined_up_angles_do_not_frame_transformers() {
    struct Transformers;
    impl Machine for Transformers {
        fn angles(&mut self, position: usize, attention: &Attention) -> Vec<f64> {
            let frequency = |pair| 1.0 / (attention.base as f32).powf(pair as f32 / 128.0);
            (0..128).map(|pair| f64::from(position as f32 * frequency(pair))).collect()
        }
    }
    let (stage, x) = (real("gemma").transformer(4), steered_angles("transformers"));
    let y = stage.layers().forward(&x, &mut Cache::default(), &mut Transformers);
    // With random angles in all shadows it was about 1.
    let drift = stage.drift(&x, &y, Class::Fp32)[x.rows() - 1];
    assert!(drift < 0.6, "{drift}");
}

/// The recording is of `transformers`, on a row that was searched for to shut every gate of a layer.
#[test]
fn a_gelu_that_cancels_is_honest() {
    let model = real("gemma");
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/language/data/gemma-gelu.safetensors");
    let stage = |_| Ok(model.transformer(1));
    let drifts = &Recording::open_session(file, stage).unwrap().score()["fp32.transformers"];
    assert!(worst(drifts) < 0.5, "{drifts:?}");
}

#[test]
fn a_lone_rows_bound_is_at_most_eight_times_the_built_in_engines_median_error() {
    let rng = &mut StdRng::seed_from_u64(1);
    for model in [real("smol"), real("gemma")] {
        let language = model.language().unwrap();
        let tokens = Text::of(language.ends().unwrap()).unwrap().prompt(PROSE).unwrap();
        let (mut x, mut drifts) = (language.embed(&tokens), BTreeMap::<_, Vec<_>>::new());
        for position in 0..model.stages() {
            for class in hearthmesh_engine::classes(&model) {
                let y = served(&model, position, class, &x, rng).unwrap();
                let bound = model.block(position).bound(&x, class);
                let alone = bound.rows().iter().enumerate().map(|(row, it)| it.drift(y.row(row)));
                drifts.entry(class).or_default().extend(alone);
            }
            x = model.block(position).reference(&x);
        }
        for (class, median) in drifts.into_iter().map(|(class, all)| (class, median(all))) {
            assert!(class == Class::Exact || median >= 0.125, "{class} {median}");
        }
    }
}

#[test]
fn late_rows_of_fp32_have_a_tight_bound_that_holds_llama_cpps_angles_too() {
    struct LlamaCpp;
    impl Machine for LlamaCpp {
        fn angles(&mut self, position: usize, attention: &Attention) -> Vec<f64> {
            let next = |angle: &f32| Some(angle * attention.frequencies[1] as f32);
            let angles = std::iter::successors(Some(position as f32), next);
            angles.take(attention.frequencies.len()).map(f64::from).collect()
        }
    }
    let (model, rng) = (real("gemma"), &mut StdRng::seed_from_u64(1));
    let language = model.language().unwrap();
    let words = Text::of(language.ends().unwrap()).unwrap().prompt(PROSE).unwrap();
    let tokens: Vec<_> =
        words[..1].iter().chain((1..900).flat_map(|_| words[1..].choose(rng))).copied().collect();
    let (stage, x) = (&model.transformer(1), model.block(0).reference(&language.embed(&tokens)));
    let bound = stage.bound(&x, Class::Fp32);
    let y = served(&model, 1, Class::Fp32, &x, rng).unwrap();
    let late = median((700..900).map(|row| bound.rows()[row].drift(y.row(row))).collect());
    assert!(late > 0.125 && worst(&bound.drift(&y)) < 0.8, "{late}");

    let y = stage.layers().forward(&x, &mut Cache::default(), &mut LlamaCpp);
    assert!(worst(&bound.drift(&y)) < 0.8);
    assert_eq!(stage.audit(&x, &y, Class::Fp32).0.beyond, None);
}

/// Promise 2 allows 8 times the median honest error.
#[test]
#[should_panic(expected = "loose")]
fn known_issue_37_the_bound_is_loose_on_a_row_that_magnifies_rounding() {
    let model = real("smol");
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../data/frames-q8.safetensors");
    let x = Recording::open_session(file, |_| Ok(model.transformer(4))).unwrap().input;
    let engine = open(&model, 4, Class::Q8, &Options::default()).unwrap();
    let bound = model.transformer(4).bound(&x, Class::Q8);
    let outputs: Vec<_> =
        (0..21).map(|seed| served_with(&*engine, Class::Q8, &x, seed).unwrap()).collect();
    for (row, bound) in bound.rows().iter().enumerate() {
        let usual = median(outputs.iter().map(|y| bound.drift(y.row(row))).collect());
        assert!(usual >= 0.125, "row {row} is loose: {} times", 1.0 / usual);
    }
}
