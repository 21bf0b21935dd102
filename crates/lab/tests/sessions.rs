//! Attacks on a language model's sessions, and the check of an answer's tokens, with no process.

use std::{collections::BTreeSet, process::Command};

use hearthmesh_audit::Calibrated;
use hearthmesh_emulator::{Arithmetic, Emulate};
use hearthmesh_lab::{
    attack::{Tamperer, Target},
    client::tokens::miss,
    inputs::Inputs,
    record::Stream,
    scenario::{Attack, InputKind, Traffic},
};
use hearthmesh_model::{Class, Matrix, Model};
use hearthmesh_text::Text;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const STAGES: usize = 4;
const PROMPT_ROWS: usize = 24;

struct Bench {
    model: Model,
    inputs: Inputs,
}

impl Bench {
    fn new() -> Self {
        let model = Model::tiny(STAGES);
        Self { inputs: Inputs::for_traffic(&model, &Traffic::default()).unwrap(), model }
    }

    fn input(&self, position: usize, rows: usize, seed: u64) -> Matrix {
        let embedded = self.inputs.make(InputKind::Tokens, rows, seed);
        (0..position).fold(embedded, |x, at| self.model.block(at).reference(&x))
    }

    /// A prompt in one step, and then a row at a time.
    fn tamper(
        &self,
        tamperer: &mut Tamperer,
        how: (Attack, f32),
        x: &Matrix,
        honest: &Matrix,
    ) -> Matrix {
        let (mut session, mut values) = (tamperer.begin(how.0, how.1, PROMPT_ROWS), Vec::new());
        let steps = (PROMPT_ROWS..x.rows()).map(|row| row..row + 1);
        for rows in std::iter::once(0..PROMPT_ROWS).chain(steps) {
            let (x, honest) = (&x.slice(rows.clone()), &honest.slice(rows));
            let victim = Some(Arithmetic::noisiest(Class::Q8));
            values.extend(
                tamperer
                    .step(&mut session, Target { request: Default::default(), x, honest, victim })
                    .values(),
            );
        }
        Matrix::new(x.width(), values).unwrap()
    }

    /// Each row's drift, in a session of stage 3 under an attack.
    fn drifts(&self, class: Class, how: (Attack, f32), rows: usize, seed: u64) -> Vec<f32> {
        let (block, arithmetic) = (self.model.block(2), Arithmetic::noisiest(class));
        let (x, tamperer) =
            (self.input(2, rows, seed), &mut Tamperer::new(&self.model, 2, arithmetic, seed));
        block.drift(&x, &self.tamper(tamperer, how, &x, &block.run(&x, &arithmetic)), class)
    }

    fn ranked(&self, y: &Matrix, row: usize) -> Vec<u32> {
        let logits = self.model.language().unwrap().logits(&y.slice(row..row + 1));
        let mut tokens: Vec<_> = (0..logits.width() as u32).collect();
        tokens
            .sort_by(|a, b| logits.values()[*b as usize].total_cmp(&logits.values()[*a as usize]));
        tokens
    }
}

fn most(drifts: &[f32]) -> f32 {
    drifts.iter().copied().fold(0.0, f32::max)
}

#[test]
fn a_push_made_step_by_step_has_about_its_strength() {
    use Attack::{ChooseWords, FrameNext, Noise, Scale, Steer};
    let bench = Bench::new();
    for class in Class::LANGUAGE {
        for attack in [Noise, Steer, Scale, FrameNext, ChooseWords] {
            let beyond = bench.drifts(class, (attack, 1.5), 48, 1);
            let pushed = &beyond[PROMPT_ROWS..];
            assert!(
                pushed.iter().all(|it| (1.0..3.0).contains(it)),
                "{class} {attack:?} {beyond:?}"
            );
            let inside = most(&bench.drifts(class, (attack, 0.7), 48, 1));
            // A known miss: in `fp32` this attack spends only half of what it is given.
            let least = if (class, attack) == (Class::Fp32, ChooseWords) { 0.3 } else { 0.4 };
            assert!((least..0.75).contains(&inside), "{class} {attack:?} {inside}");
        }
    }
}

#[test]
fn one_row_alters_one_row_of_the_prompt_or_of_the_answer() {
    let bench = Bench::new();
    let rows = (0..8).map(|seed| {
        let drifts = bench.drifts(Class::Q8, (Attack::OneRow, 2.0), 32, seed);
        let beyond: Vec<_> = (0..drifts.len()).filter(|row| drifts[*row] > 1.0).collect();
        assert_eq!(beyond.len(), 1, "{drifts:?}");
        beyond[0]
    });
    let (early, late): (Vec<_>, Vec<_>) = rows.partition(|row| *row < PROMPT_ROWS);
    assert!(!early.is_empty() && !late.is_empty());
}

#[test]
fn every_shortcut_leaves_the_bound_of_fp32_and_forget_only_once_there_is_something_to_forget() {
    let bench = Bench::new();
    for attack in [Attack::Cheaper, Attack::SmallCache, Attack::SkipLayer] {
        let drifts = bench.drifts(Class::Fp32, (attack, 0.0), 32, 1);
        assert!(drifts.iter().all(|drift| *drift > 1.0), "{attack:?} {drifts:?}");
    }
    let drifts = bench.drifts(Class::Fp32, (Attack::Forget, 0.0), 80, 1);
    assert_eq!(drifts.iter().position(|drift| *drift > 1.0), Some(4 + 64));
}

#[test]
fn choose_words_makes_the_second_token_win_far_more_often_than_noise_of_its_size() {
    let (bench, position, arithmetic) = (Bench::new(), STAGES - 2, Arithmetic::noisiest(Class::Q8));
    let (language, x) = (bench.model.language().unwrap(), bench.input(position, 64, 1));
    let honest = bench.model.block(position).run(&x, &arithmetic);
    let exact = language.reference_from(position, &x);
    let [chosen, by_chance] = [Attack::ChooseWords, Attack::Noise].map(|attack| {
        let tamperer = &mut Tamperer::new(&bench.model, position, arithmetic, 1);
        let y = bench.tamper(tamperer, (attack, 0.9), &x, &honest);
        let y = language.reference_from(position + 1, &y);
        let wins = |row: &usize| bench.ranked(&y, *row)[0] == bench.ranked(&exact, *row)[1];
        (PROMPT_ROWS..x.rows()).filter(wins).count()
    });
    assert!(chosen >= 8 && chosen > 2 * by_chance, "{chosen} and {by_chance} of 40");
}

#[test]
fn the_reference_rules_out_a_lost_a_repeated_or_an_unlikely_token() {
    let bench = Bench::new();
    let language = bench.model.language().unwrap();
    let mut all = bench.inputs.prompts().unwrap().make(PROMPT_ROWS, 1).tokens;
    let prompt = all.clone();
    let mut unlikely = 0;
    for _ in 0..24 {
        let y = language.reference_from(0, &language.embed(&all));
        let ranked = bench.ranked(&y, all.len() - 1);
        all.push(ranked[0]);
        unlikely = ranked[30];
    }
    let right = &all[prompt.len()..];
    let wrong = [
        [&right[..8], &right[9..]].concat(),
        [&right[..9], &right[8..]].concat(),
        [&right[..23], &[unlikely]].concat(),
    ];
    for class in Class::LANGUAGE {
        let excess = |tokens: &[u32]| {
            let stream =
                Stream { prompt: prompt.clone(), tokens: tokens.into(), ..Stream::default() };
            miss(&bench.model, (&[class; STAGES], false), &stream).of_allowance
        };
        assert!(excess(right) < 0.01);
        assert!(wrong.iter().all(|tokens| excess(tokens) > 1.0), "{class}");
    }
}

/// On these rows honest rounding has a long tail.
#[test]
fn a_token_that_honest_rounding_seldom_picks_is_right_and_one_that_it_never_picks_is_not() {
    let fetch = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/fetch-models");
    let path = String::from_utf8(Command::new(fetch).arg("smol").output().unwrap().stdout).unwrap();
    let bench =
        Bench { model: Model::open_or_split(path.trim().as_ref(), 8).unwrap(), ..Bench::new() };
    let language = bench.model.language().unwrap();
    let text = Text::of(language.ends().unwrap()).unwrap();
    let mut worst = 0f32;
    for prompt in ["who like", "who and"].map(|it| text.prompt(it).unwrap()) {
        let x = language.embed(&prompt);
        let picks = (5_000..5_100).into_par_iter().map(|seed| {
            let coins = &mut ChaCha8Rng::seed_from_u64(seed);
            let y = (0..8).fold(x.clone(), |x, at| {
                bench.model.block(at).run_dithered(&x, &Arithmetic::noisiest(Class::Q8), coins)
            });
            bench.ranked(&y, 1)[0]
        });
        let share = |token| {
            let stream =
                Stream { prompt: prompt.clone(), tokens: vec![token], ..Stream::default() };
            miss(&bench.model, (&[Class::Q8; 8], false), &stream).of_allowance
        };
        worst = picks.collect::<BTreeSet<_>>().into_iter().map(share).fold(worst, f32::max);
        // The search passes none of these, though the allowance itself may.
        let ranked = bench.ranked(&language.reference_from(0, &x), 1);
        let unlikely = [1_000, 10_000].map(|rank| share(ranked[rank]));
        assert!(!unlikely.contains(&1.0) && unlikely[1] > 1.0, "{unlikely:?}");
    }
    // Just 1 means that a token was beyond the allowance, and was then seen to be picked.
    assert_eq!(worst, 1.0);
}

#[test]
fn prompts_have_their_size_and_seldom_repeat() {
    let bench = Bench::new();
    let prompts = bench.inputs.prompts().unwrap();
    for size in [1, 7, 100, 2000] {
        assert!(prompts.make(size, 3).tokens.len().abs_diff(size) <= 1);
    }
    let texts: BTreeSet<_> = (0..100).map(|seed| prompts.make(32, seed).text).collect();
    assert!(texts.len() > 90);
}
