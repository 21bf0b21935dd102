use std::collections::HashMap;

use hearthmesh_dispatch::canary::{Content, Plan, Sighting};
use hearthmesh_model::{Element, Matrix, Tensor};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::{StandardNormal, Zipf};

const WIDTH: usize = 256;

/// Gives a value from its channel and a normal draw.
type Values = fn(usize, f32) -> f32;

/// What hostile users might send, all of the time, to make canaries predictable or degenerate.
const POISONS: [(&str, Values); 9] = [
    ("zeros", |_, _| 0.0),
    ("ones", |_, _| 1.0),
    ("one fixed row", |channel, _| (channel as f32).sin() + 0.5),
    ("one value", |channel, _| f32::from(channel == 7)),
    ("one huge channel", |channel, z| if channel == 7 { 1e30 } else { z }),
    ("eight loud channels", |channel, z| if channel < 8 { 200.0 } else { z }),
    ("denormals", |_, z| z * 1e-42),
    ("the largest values", |_, z| f32::MAX.copysign(z)),
    ("every size at once", |_, z| (25.0 * z).exp().min(f32::MAX)),
];

fn input(values: Values, rng: &mut StdRng) -> Matrix {
    let all = (0..4 * WIDTH).map(|at| values(at % WIDTH, rng.sample(StandardNormal)));
    Matrix::new(WIDTH, all.collect()).unwrap()
}

fn taught(inputs: usize, mut make: impl FnMut(&mut StdRng) -> Tensor) -> Content {
    let (mut content, mut rng) = (Content::new([1; 32], WIDTH), StdRng::seed_from_u64(2));
    (0..inputs).for_each(|_| content.observe(&make(&mut rng), Sighting::default()));
    content
}

fn fresh(content: &mut Content, rows: u32) -> Tensor {
    content.make(Plan { rows })
}

fn cosine(a: &[f32], b: &[f32]) -> f32 {
    let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
    dot(a, b) / (dot(a, a) * dot(b, b)).sqrt()
}

#[test]
fn poisoned_canaries_stay_in_range() {
    for (name, values) in POISONS {
        let mut content = taught(100, |rng| Tensor::pack(&input(values, rng)));
        for _ in 0..400 {
            let row = fresh(&mut content, 1).unpack();
            let norm = row.values().iter().map(|value| value * value).sum::<f32>().sqrt();
            let is_as_sent = name == "zeros" && norm == 0.0;
            assert!(is_as_sent || (2e-4..1100.0).contains(&(norm / 16.0)), "{name}: {norm}");
        }
    }
}

#[test]
fn a_canary_copies_neither_the_signs_nor_the_sizes_of_the_only_input_ever_seen() {
    let secret = input(|_, z| z, &mut StdRng::seed_from_u64(3));
    let mut content = taught(1, |_| Tensor::pack(&secret));
    let centred_sizes = |row: &[f32]| row.iter().map(|value| value.abs() - 0.8).collect::<Vec<_>>();
    for _ in 0..100 {
        let canary = fresh(&mut content, 1).unpack();
        for row in secret.values().chunks(WIDTH) {
            assert!(cosine(row, canary.values()).abs() < 0.3);
            assert!(cosine(&centred_sizes(row), &centred_sizes(canary.values())).abs() < 0.3);
        }
    }
}

#[test]
fn canaries_have_the_precision_and_the_element_of_live_inputs() {
    for precision in [Element::Bf16, Element::F16, Element::F32] {
        for element in [precision, Element::F32] {
            let exact = |rng: &mut StdRng| Tensor::round(&input(|_, z| z, rng), precision).unpack();
            let canary = fresh(&mut taught(20, |rng| Tensor::round(&exact(rng), element)), 4);
            assert_eq!(canary.element(), element);
            assert_eq!(Tensor::pack(&canary.unpack()).element(), precision);
        }
    }
}

#[test]
fn a_channel_that_is_loud_in_all_live_inputs_is_loud_in_canaries() {
    let values: Values = |channel, z| if channel == 99 { 60.0 * z } else { z };
    let canary = fresh(&mut taught(50, |rng| Tensor::pack(&input(values, rng))), 16).unpack();
    let energy = |channel: usize| (0..16).map(|row| canary.row(row)[channel].powi(2)).sum::<f32>();
    assert!((0..WIDTH).all(|channel| channel == 99 || 100.0 * energy(channel) < energy(99)));
}

#[test]
fn canaries_follow_lopsided_inputs() {
    let plan = Plan { rows: 64 };
    let lean: Values = |channel, z| z + if channel % 2 == 0 { 1.0 } else { -1.0 };
    for (values, mean) in [(lean, 1.0), (|_, z| z, 0.0)] {
        let mut content = taught(100, |rng| Tensor::pack(&input(values, rng)));
        let found = content.make(plan).unpack().values().iter().step_by(2).sum::<f32>() / 8192.0;
        assert!((found - mean).abs() < 0.1);
    }
}

#[test]
fn zeros_have_signs_only_if_those_of_live_inputs_do() {
    let masked: Values = |channel, z| z * f32::from(channel % 16 == 0);
    let filled: Values = |channel, z| if channel % 16 == 0 { z } else { 0.0 };
    for (values, negative) in [(masked, 400..560), (filled, 0..1)] {
        let canary = fresh(&mut taught(20, |rng| Tensor::pack(&input(values, rng))), 4).unpack();
        let found = canary.values().iter().filter(|it| **it == 0.0 && it.is_sign_negative());
        assert!(negative.contains(&found.count()));
    }
}

#[test]
fn canaries_reuse_rows_that_many_inputs_share_and_never_one_that_came_once() {
    let shared = input(|_, z| z, &mut StdRng::seed_from_u64(4));
    let mut content = taught(100, |rng| {
        let mut rows = input(|_, z| z, rng);
        rows.row_mut(1).copy_from_slice(shared.row(rng.random_range(0..4)));
        Tensor::pack(&rows)
    });
    let is_shared = |row: &[f32]| shared.values().chunks(WIDTH).any(|word| word == row);
    let canaries = (0..50).map(|_| content.make(Plan { rows: 8 }));
    let shares =
        canaries.map(|it| it.unpack().values().chunks(WIDTH).filter(|it| is_shared(it)).count());
    let shares: Vec<_> = shares.collect();
    assert!(shares.iter().filter(|it| **it == 8).count() > 40);
    assert!(shares.iter().all(|it| [0, 8].contains(it)));
}

/// As in a conversation, where each request begins with the one before.
#[test]
fn rows_that_one_user_sends_twice_do_not_come_back_together_in_a_canary() {
    const ROWS: usize = 8;
    let (mut content, mut rng) = (Content::new([1; 32], 16), StdRng::seed_from_u64(2));
    let (mut senders, mut most_of_one) = (HashMap::new(), 0);
    for user in 0..20_000 {
        let values: Vec<f32> = (0..16 * (ROWS + 1)).map(|_| rng.sample(StandardNormal)).collect();
        for rows in [ROWS, ROWS + 1] {
            let live = Tensor::pack(&Matrix::new(16, values[..16 * rows].to_vec()).unwrap());
            senders.extend(live.bytes().chunks(64).map(|row| (row.to_vec(), user)));
            content.observe(&live, Sighting::default());
        }
        if rng.random_bool(0.04) {
            let canary = content.make(Plan { rows: ROWS as u32 });
            let from: Vec<_> = canary.bytes().chunks(64).filter_map(|it| senders.get(it)).collect();
            let alike = |user| from.iter().filter(|other| *other == user).count();
            most_of_one = from.iter().map(alike).fold(most_of_one, usize::max);
        }
    }
    assert!((1..=ROWS / 2).contains(&most_of_one), "{most_of_one} of {ROWS} rows were one user's");
}

#[test]
fn an_input_that_is_made_ahead_is_sent_once() {
    let mut content = taught(100, |rng| Tensor::pack(&input(|_, z| z, rng)));
    let plan = |rows| Plan { rows };
    content.prepare(plan(3));
    assert!(!content.is_unready_for(plan(3)) && content.is_unready_for(plan(5)));
    content.prepare(plan(5));
    let [first, second] = [(); 2].map(|()| content.make(plan(5)));
    assert!(first != second && content.is_unready_for(plan(5)));
}

#[test]
fn among_words_a_lone_row_that_was_never_seen_is_taken_for_a_rare_word() {
    let shared = input(|_, z| z, &mut StdRng::seed_from_u64(4));
    let mut content = taught(400, |rng| {
        let lone = Matrix::new(WIDTH, input(|_, z| z, rng).row(0).to_vec()).unwrap();
        Tensor::pack(if rng.random() { &shared } else { &lone })
    });
    let plan = Plan { rows: 1 };
    for _ in 0..50 {
        let row = content.make(plan).unpack();
        assert!(shared.values().chunks(WIDTH).any(|word| word == row.values()));
    }
}

#[test]
fn a_canarys_rarest_word_was_last_seen_about_as_long_ago_as_a_users() {
    const REQUESTS: usize = 300_000;
    let (mut content, mut rng) = (Content::new([1; 32], 16), StdRng::seed_from_u64(2));
    let (mut last_seen, mut ages) = (HashMap::new(), [Vec::new(), Vec::new()]);
    let tokens = Zipf::new(32_000.0, 1.1).unwrap();
    let row = |token: f64| StdRng::seed_from_u64(token as u64).sample_iter(StandardNormal).take(16);
    for now in 0..REQUESTS {
        let rows = (0..8).flat_map(|_| row(rng.sample(tokens))).collect();
        let live = Tensor::pack(&Matrix::new(16, rows).unwrap());
        content.observe(&live, Sighting::default());
        let canary = rng.random_bool(0.02).then(|| content.make(Plan { rows: 8 }));
        for (input, ages) in [live].into_iter().chain(canary).zip(&mut ages) {
            let seen = input.bytes().chunks(64).map(|row| last_seen.insert(row.to_vec(), now));
            let oldest = seen.map(Option::unwrap_or_default).min().unwrap();
            ages.extend((now > REQUESTS / 2).then_some(now - oldest));
        }
    }
    let [mut live, canaries] = ages;
    live.sort_unstable();
    let older: usize =
        canaries.iter().map(|age| live.len() - live.partition_point(|it| it <= age)).sum();
    let auc = older as f64 / (live.len() * canaries.len()) as f64;
    assert!((0.44..0.56).contains(&auc), "{auc}");
}
