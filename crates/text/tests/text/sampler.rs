use hearthmesh_text::{Sampling, Steering};
use rand::{Rng, SeedableRng, rngs::StdRng};

const CHANCES: [f32; 6] = [0.04, 0.5, 0.01, 0.21, 0.2, 0.04];

fn plain() -> Sampling {
    Sampling { seed: 7, ..Sampling::default() }
}

fn at(place: usize) -> Steering {
    Steering { answer: vec![0; place], ..Steering::default() }
}

#[test]
fn tokens_come_as_often_as_temperature_and_top_p_say() {
    const DRAWS: usize = 200_000;
    for (temperature, top_p, wanted) in [
        (1.0, 1.0, CHANCES),
        (0.5, 1.0, CHANCES.map(|chance| chance * chance)),
        (1.0, 0.7, [0.0, 0.5, 0.0, 0.21, 0.0, 0.0]),
        (1.0, 0.72, [0.0, 0.5, 0.0, 0.21, 0.2, 0.0]),
        (2.0, 0.0, [0.0, 1.0, 0.0, 0.0, 0.0, 0.0]),
        (0.0, 1.0, [0.0, 1.0, 0.0, 0.0, 0.0, 0.0]),
    ] {
        let mut counts = [0.0_f32; 6];
        for draw in 0..DRAWS {
            let sampling = Sampling { temperature, top_p, seed: (draw / 400) as u64, ..plain() };
            counts[sampling.pick(&mut CHANCES.map(f32::ln), &at(draw % 400)).token as usize] += 1.0;
        }
        for (count, chance) in counts.into_iter().zip(wanted) {
            let mean = DRAWS as f32 * chance / wanted.iter().sum::<f32>();
            assert!((count - mean).abs() <= 4.0 * mean.sqrt(), "{temperature} {top_p}: {counts:?}");
        }
    }
}

#[test]
fn a_seed_picks_the_same_through_a_volunteers_noise_and_another_seed_does_not() {
    let mut rng = StdRng::seed_from_u64(0);
    let (mut through_noise, mut other_seed) = (0, 0);
    for place in 0..1000 {
        let logits: Vec<f32> = (0..5000).map(|_| rng.random_range(0.0..5.0)).collect();
        let mut noisy: Vec<_> =
            logits.iter().map(|it| it + rng.random_range(-0.02..0.02)).collect();
        let first = plain().pick(&mut logits.clone(), &at(place));
        through_noise += usize::from(plain().pick(&mut noisy, &at(place)) == first);
        other_seed +=
            usize::from(Sampling { seed: 8, ..plain() }.pick(&mut noisy, &at(place)) == first);
    }
    assert!(through_noise >= 975 && other_seed <= 5, "{through_noise} and {other_seed} of 1000");
}

/// The digest was taken from a plain version, which scored each token in turn with the system's own functions.
#[test]
fn picks_and_logprobs_from_a_large_vocabulary_have_these_bits_on_every_machine() {
    let (mut state, mut digest) = (1_u32, crc32fast::Hasher::new());
    for place in 0..240 {
        let mut logits = vec![0.0; 128_001];
        for logit in &mut logits {
            state = state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            let spread = [0.5, 1.0, 3.0][place % 3];
            *logit = (state.leading_zeros() as f32 + (state >> 8 & 4095) as f32 / 4096.0) * spread;
        }
        let (temperature, top_p, min_p) =
            [(0.0, 1.0, 0.0), (1.0, 1.0, 0.0), (0.7, 0.9, 0.0), (1.5, 1.0, 0.05)][place % 4];
        let sampling = Sampling { temperature, top_p, min_p, logprobs: Some(0), ..plain() };
        let pick = sampling.pick(&mut logits, &at(place));
        digest.update(&pick.token.to_le_bytes());
        digest.update(&pick.logprob.unwrap().to_le_bytes());
    }
    assert_eq!(digest.finalize(), 496_529_150);
}

#[test]
fn logprobs_are_the_models_own_whatever_is_banned_and_however_hot() {
    let sampling = Sampling { temperature: 0.3, top_p: 0.1, logprobs: Some(2), ..plain() };
    let pick = sampling.pick(
        &mut CHANCES.map(|chance| chance.ln() + 30.0),
        &Steering { biases: vec![(1, f32::NEG_INFINITY)], ..at(0) },
    );
    let listed = [(pick.token, pick.logprob.unwrap())].into_iter().chain(pick.likeliest);
    let listed: Vec<_> = listed.map(|(token, it)| (token, (it.exp() * 1000.0).round())).collect();
    assert_eq!(listed, [(3, 210.0), (1, 500.0), (3, 210.0)]);
}

#[test]
fn logits_that_are_not_finite_still_give_a_token_and_numbers() {
    let sampling = Sampling { top_p: 0.5, logprobs: Some(9), ..plain() };
    for mut logits in
        [[f32::NAN; 3], [f32::INFINITY, f32::MAX, f32::NEG_INFINITY], [9e29, 0.0, -9e29]]
    {
        let pick = sampling.pick(&mut logits, &at(0));
        assert!(
            pick.logprob.unwrap().is_finite() && pick.likeliest.iter().all(|it| it.1.is_finite())
        );
    }
}

#[test]
fn top_k_and_min_p_cut_the_tail_and_leave_the_rest_as_it_was() {
    for (top_k, min_p, wanted) in
        [(2, 0.0, &[1, 3][..]), (0, 0.39, &[1, 3, 4]), (9, 0.0, &[0, 1, 2, 3, 4, 5])]
    {
        let pick =
            |sampling: Sampling, place| sampling.pick(&mut CHANCES.map(f32::ln), &at(place)).token;
        let mut seen = std::collections::BTreeSet::new();
        for place in 0..2000 {
            let (free, cut) =
                (pick(plain(), place), pick(Sampling { top_k, min_p, ..plain() }, place));
            assert!(cut == free || !wanted.contains(&free));
            seen.insert(cut);
        }
        assert_eq!(Vec::from_iter(seen), wanted);
    }
}

#[test]
fn penalties_count_a_token_once_or_each_time() {
    // Token 1 leads token 3 by 0.87 nats.
    for (frequency_penalty, presence_penalty, wanted) in
        [(0.28, 0.0, 1), (0.3, 0.0, 3), (0.0, 0.8, 1), (0.0, 0.9, 3)]
    {
        let sampling =
            Sampling { temperature: 0.0, frequency_penalty, presence_penalty, ..plain() };
        let steering = Steering { answer: vec![1, 1, 2, 1], ..Steering::default() };
        assert_eq!(sampling.pick(&mut CHANCES.map(f32::ln), &steering).token, wanted);
    }
}

#[test]
fn a_repetition_penalty_counts_each_token_of_the_prompt_and_the_answer_once() {
    let steering = Steering { prompt: [0, 0, 2].into(), answer: vec![2, 3], ..Steering::default() };
    for (logits, repetition_penalty, repetition_window, wanted) in [
        ([3.0, 2.0, 0.0, 0.0], 1.4, None, 0),
        ([3.0, 2.0, 0.0, 0.0], 1.6, None, 1),
        ([3.0, 2.0, 0.0, 0.0], 1.6, Some(3), 0),
        ([3.0, 2.0, 0.0, 0.0], 1.6, Some(4), 1),
        ([-9.0, -3.0, -2.0, -9.0], 1.4, None, 2),
        ([-9.0, -3.0, -2.0, -9.0], 1.6, None, 1),
        ([0.0, 3.0, 0.0, 2.0], 0.5, None, 3),
        ([0.0, 3.0, 0.0, 2.0], 0.5, Some(0), 1),
    ] {
        let sampling =
            Sampling { temperature: 0.0, repetition_penalty, repetition_window, ..plain() };
        assert_eq!(sampling.pick(&mut { logits }, &steering).token, wanted, "{sampling:?}");
    }
}

#[test]
fn no_logits_get_a_token_past_a_mask() {
    let hostile = [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, 9e29, -9e29, 0.0, 60.0];
    let mut rng = StdRng::seed_from_u64(0);
    for seed in 0..100_000 {
        let mut logits = [(); 8].map(|()| hostile[rng.random_range(0..hostile.len())]);
        let mut one_of = |values: [f32; 3]| values[rng.random_range(0..3)];
        let (temperature, top_p) = (one_of([0.0, 1e-5, 2.0]), one_of([0.0, 0.5, 1.0]));
        let (top_k, min_p) = (one_of([0.0, 1.0, 5.0]) as usize, one_of([0.0, 0.1, 1.0]));
        let repetition_penalty = [0.01, 1.0, 2.0][seed as usize % 3];
        let sampling =
            Sampling { temperature, top_p, top_k, min_p, repetition_penalty, seed, ..plain() };
        let steering = Steering {
            mask: Some(vec![rng.random_range(1..=255)]),
            biases: vec![(0, 100.0)],
            prompt: [1, 2, 3].into(),
            ..at(0)
        };
        let token = sampling.pick(&mut logits, &steering).token;
        assert!(steering.mask.unwrap()[0] >> token & 1 == 1, "{sampling:?}");
    }
}
