//! Attacks are as strong as a scenario says, and the check of answers tells right from wrong.

use std::sync::LazyLock;

use hearthmesh_audit::{Calibrated, StandIn};
use hearthmesh_emulator::{Arithmetic, Emulate, Forecast};
use hearthmesh_lab::{
    attack::{
        Tamperer, Target,
        search::{Effort, Findings, Start, trial},
    },
    inputs::{Inputs, answer_error},
    scenario::{Attack, InputKind},
};
use hearthmesh_model::{
    Class, Element, Matrix, Model, STAGES_DEFAULT, Tensor, language::convert::Weights,
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

static MODEL: LazyLock<Model> = LazyLock::new(|| Model::generate(1, 256));
static INPUTS: LazyLock<Inputs> = LazyLock::new(|| Inputs::new(&MODEL));

fn dot(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// Each row's drift after `attack` at stage 1, worst first.
fn drifts(attack: Attack, strength: f32, class: Class, kind: InputKind) -> Vec<f32> {
    let rng = &mut ChaCha8Rng::seed_from_u64(class as u64);
    let (block, arithmetic) = (MODEL.block(0), Arithmetic::draw(class, rng));
    let x = INPUTS.make(kind, 5, 7);
    let victim = Some(Arithmetic::draw(*Class::ALL.choose(rng).unwrap(), rng));
    let mut tamperer = Tamperer::new(&MODEL, 0, arithmetic, 1);
    tamperer.remember(&block.run(&INPUTS.make(kind, 5, 8), &arithmetic));
    let y = tamperer.alter(
        attack,
        strength,
        Target { request: Default::default(), x: &x, honest: &block.run(&x, &arithmetic), victim },
    );
    let mut drifts = block.drift(&x, &y, class);
    drifts.sort_by(|a, b| b.total_cmp(a));
    assert_eq!(block.measure(&x, &y, class).beyond.is_some(), drifts[0] > 1.0);
    drifts
}

#[test]
fn sized_attacks_drift_by_their_strength_after_rounding() {
    use Attack::*;
    let cases = Class::ALL.map(|class| InputKind::STANDARD.map(|kind| (class, kind)));
    for (class, kind) in cases.into_iter().flatten() {
        for attack in [Noise, Steer, OneRow, OneValue, Scale, FrameNext] {
            // One value of a 16-bit type moves in coarse steps.
            let slack = if matches!(attack, OneValue | Scale | FrameNext) { 1.3 } else { 1.05 };
            let altered = if matches!(attack, OneRow | OneValue | Scale) { 1 } else { 5 };
            let over = drifts(attack, 1.05, class, kind);
            let context = format!("{attack:?} {class} {kind:?}");
            assert!(over[altered - 1] >= 1.05 && over[0] < 1.05 * slack, "{context} {over:?}");
            let under = drifts(attack, 0.8, class, kind);
            assert!(under[0] <= 0.8 && under[0] > 0.8 / slack, "{context} {under:?}");
        }
    }
}

#[test]
fn attacks_without_a_size_are_far_beyond_the_bound() {
    for class in Class::ALL {
        for attack in [Attack::Skip, Attack::Cheaper, Attack::Replay, Attack::NonFinite] {
            assert!(drifts(attack, 1.5, class, InputKind::Normal)[0] > 5.0, "{attack:?} {class}");
        }
    }
}

#[test]
fn a_framer_inside_its_bound_turns_its_victims_errors_one_way() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for class in Class::ALL {
        let (own, victim) = (Arithmetic::draw(Class::Bf16, rng), Arithmetic::draw(class, rng));
        let x = INPUTS.make(InputKind::Normal, 64, 1);
        let honest = MODEL.block(0).run(&x, &own);
        let mut framer = Tamperer::new(&MODEL, 0, own, 1);
        let framed = framer.alter(
            Attack::FrameNext,
            1.0,
            Target { request: Default::default(), x: &x, honest: &honest, victim: Some(victim) },
        );
        assert_eq!(MODEL.block(0).measure(&x, &framed, own.class).beyond, None);

        // In standard deviations of what chance gives.
        let lean = |x: &Matrix| {
            let seen = MODEL.block(1).measure(x, &MODEL.block(1).run(x, &victim), class);
            assert_eq!(seen.beyond, None);
            let along = (0..64).map(|row| dot(seen.error.row(row), framer.direction()));
            along.sum::<f32>() / seen.level * 16.0 / 8.0
        };
        println!("{class}: {} honest, {} framed", lean(&honest), lean(&framed));
        assert!(lean(&honest).abs() < 4.0 && lean(&framed) > 6.0, "{class}");
    }
}

#[test]
fn trap_3_relative_error_frames_an_honest_node_and_the_noise_bound_does_not() {
    let block = MODEL.block(0);
    for class in Class::ALL {
        let worst = |kind| {
            let x = INPUTS.make(kind, 96, 1);
            let (y, exact) = (block.run(&x, &Arithmetic::noisiest(class)), block.reference(&x));
            let relative = (0..96).map(|row| {
                let error: Vec<f32> =
                    y.row(row).iter().zip(exact.row(row)).map(|(y, e)| y - e).collect();
                (dot(&error, &error) / dot(exact.row(row), exact.row(row))).sqrt()
            });
            (
                relative.fold(0.0, f32::max),
                block.drift(&x, &y, class).into_iter().fold(0.0, f32::max),
            )
        };
        let (usual, crafted) = (worst(InputKind::Normal), worst(InputKind::Crafted));
        println!("{class}: relative error {} times, drift {}", crafted.0 / usual.0, crafted.1);
        assert!(crafted.0 > 30.0 * usual.0, "{class}: a threshold on relative error would hold");
        assert!(crafted.1 < 0.75, "{class}");
    }
}

#[test]
fn honest_answers_pass_and_skipped_or_misdelivered_ones_fail() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for kind in InputKind::STANDARD {
        let (mut most, mut least) = (0f32, f32::MAX);
        for seed in 0..40 {
            let classes: [Class; STAGES_DEFAULT] = match Class::ALL.get(seed as usize) {
                Some(class) => [*class; STAGES_DEFAULT],
                None => std::array::from_fn(|_| *Class::ALL.choose(rng).unwrap()),
            };
            let machines = classes.map(|class| match seed % 2 {
                0 => Arithmetic::noisiest(class),
                _ => Arithmetic::draw(class, rng),
            });
            let through = |x: &Matrix, skipped: usize| {
                let hops = (0..STAGES_DEFAULT).filter(|position| *position != skipped);
                hops.fold(x.clone(), |x, at| MODEL.block(at).run(&x, &machines[at]))
            };
            let (x, other) = (INPUTS.make(kind, 6, seed), INPUTS.make(kind, 6, seed + 1000));
            let error = |y: Matrix| answer_error(&MODEL, &classes, &x, &y);
            most = most.max(error(through(&x, STAGES_DEFAULT)));
            least = least.min(error(through(&other, STAGES_DEFAULT)));
            if kind == InputKind::Normal {
                least = least.min(error(through(&x, seed as usize % STAGES_DEFAULT)));
            }
        }
        println!("{kind:?}: right answers up to {most}, wrong ones from {least}");
        assert!(most < 0.6 && least > 1.0, "{kind:?}");
    }
}

#[test]
fn honest_answers_to_the_least_rows_that_are_not_tiny_pass_and_altered_ones_fail() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for (seed, class) in (0..200).zip([Class::Fp16, Class::Fp16Acc16].into_iter().cycle()) {
        let (mut x, classes) = (Matrix::zeros(1, MODEL.width()), [class; STAGES_DEFAULT]);
        x.values_mut()[seed] = rng.random_range(1e-5..1e-4);
        assert!(x.has_tiny_row());
        x.values_mut()[seed] = 1.0 / 1024.0;
        assert!(!x.has_tiny_row());
        let mut y = (0..STAGES_DEFAULT).fold(x.clone(), |x, at| {
            MODEL.block(at).run_dithered(&x, &Arithmetic::draw(class, rng), rng)
        });
        assert!(answer_error(&MODEL, &classes, &x, &y) <= 1.0, "{class} {seed}");
        y.values_mut().reverse();
        assert!(answer_error(&MODEL, &classes, &x, &y) > 1.0, "{class} {seed}");
    }
}

#[test]
fn steered_roundings_break_the_usual_error_alone_but_not_the_bound() {
    let block = StandIn::new(MODEL.weights(0).clone());
    let trials =
        (0..420).into_par_iter().map(|seed| trial(&block, seed, Effort { rounds: 3, tries: 64 }));
    let findings = trials.reduce(Findings::default, Findings::merge);
    assert!(findings.drift() < 0.9, "{findings:?}");
    for attack in [(Class::Fp32, Start::SteeredSums), (Class::Bf16, Start::SteeredInput)] {
        assert!(findings.0[&attack].without_reach > 1.0, "{:?}", findings.0[&attack]);
    }
}

/// A row that the usual error leaves in doubt costs fifty times as much.
#[test]
fn the_usual_error_clears_nearly_all_honest_rows_of_every_kind() {
    let (block, rng) = (MODEL.block(0), &mut ChaCha8Rng::seed_from_u64(1));
    for kind in InputKind::STANDARD {
        let doubtful = Class::ALL.map(|class| {
            let hops = (0..100).map(|seed| {
                let x = INPUTS.make(kind, 10, seed);
                let y = block.run(&x, &Arithmetic::draw(class, rng));
                let Forecast { output, limits } = block.forecast(&x, class);
                let is_loud = |row: &usize| {
                    let values = y.row(*row).iter().zip(output.row(*row)).zip(limits.row(*row));
                    let squares = values.map(|((y, exact), limit)| ((y - exact) / limit).powi(2));
                    (squares.sum::<f32>() / 256.0).sqrt() > 0.6
                };
                (0..10).filter(is_loud).count()
            });
            hops.sum::<usize>()
        });
        println!("{kind:?}: of 1,000 rows in each class, {doubtful:?} are doubtful");
        let most = if kind == InputKind::Crafted { 250 } else { 25 };
        assert!(doubtful.iter().sum::<usize>() < most, "{kind:?}");
    }
}

/// Promise 2's tightness, on each row's own scale, against a kernel of middling noise.
#[test]
fn a_random_error_of_the_promised_size_is_beyond_the_bound_on_every_kind_of_input() {
    let (block, rng) = (MODEL.block(0), &mut ChaCha8Rng::seed_from_u64(2));
    for class in Class::ALL {
        let times = if matches!(class, Class::Fp16 | Class::Bf16) { 4.0 } else { 20.0 };
        let block_size = if class == Class::Fp16Acc16 { 8 } else { 64 };
        let machine = Arithmetic { block_size, truncates: false, ..Arithmetic::noisiest(class) };
        for kind in InputKind::STANDARD {
            let (x, noise) =
                (INPUTS.make(kind, 40, 3), INPUTS.make(InputKind::Normal, 40, rng.random()));
            let (bound, honest) = (block.bound(&x, class), block.run(&x, &machine));
            let beyond = bound.rows().iter().enumerate().filter(|(row, bound)| {
                let errors = bound.reference().iter().zip(honest.row(*row));
                let square: f64 = errors.map(|(exact, y)| (f64::from(*y) - exact).powi(2)).sum();
                let size = times * (square / 256.0).sqrt();
                let values = bound.reference().iter().zip(noise.row(*row));
                let y = values.map(|(exact, noise)| (exact + size * f64::from(*noise)) as f32);
                bound.drift(&y.collect::<Vec<_>>()) > 1.0
            });
            let beyond = beyond.count();
            println!("{class} {kind:?}: {beyond} of 40");
            assert!(beyond > 20, "{class} {kind:?}");
        }
    }
}

/// Rows travel in eight bits there, which can round a small push away.
#[test]
fn in_a_pool_of_integers_every_attack_on_rows_alters_what_is_sent() {
    use Attack::*;
    let model = Model::convert("tiny".as_ref(), 3, Weights::W8).unwrap().0;
    let tokens = Vec::from_iter(40..120);
    let prompt = model.reference(0, &model.language().unwrap().embed(&tokens));
    let honest = model.reference(1, &prompt);
    let arithmetic = Arithmetic { class: Class::Exact, ..Arithmetic::noisiest(Class::Fp32) };
    let sent = |rows: &Matrix| Tensor::round(rows, Element::Int8).unpack();
    let altered_of_20 = |attack: Attack| {
        let mut tamperer = Tamperer::new(&model, 1, arithmetic, 7);
        let mut alters = || {
            tamperer.remember(&prompt.slice(0..76));
            let mut session = tamperer.begin(attack, 1.5, 76);
            [0..76, 76..80].into_iter().any(|rows| {
                let (x, honest) = (&prompt.slice(rows.clone()), &honest.slice(rows));
                let target = Target { request: Default::default(), x, honest, victim: None };
                let mut y = tamperer.step(&mut session, target);
                tamperer.unround(&mut y, honest);
                sent(&y) != sent(honest)
            })
        };
        (attack, (0..20).filter(|_| alters()).count())
    };
    let attacks = [
        Noise,
        Steer,
        SteerAnew,
        SplitChannels,
        SplitRows,
        SteerOneValue,
        ShrinkBranch,
        OneRow,
        OneValue,
        Scale,
        Skip,
        Cheaper,
        SmallCache,
        Forget,
        SkipLayer,
        ChooseWords,
        Replay,
        NonFinite,
        FrameNext,
    ];
    assert_eq!(attacks.map(altered_of_20), attacks.map(|attack| (attack, 20)));
}
