//! The definition is close to real arithmetic, and its bits stay what they are.

use hearthmesh_exact::{
    Activation, InvalidWeights, Precision, Rows, Shape, Values,
    definition::{
        self,
        attention::{KeyAndValue, attend},
        routing::route,
        scalar::{exp2, gated, reciprocal, reciprocal_root},
        vector::{Rounded, norm_factor, to_integers},
    },
    samples::{Samples, Storage},
};
use rand::Rng;

fn assert_close(given: f32, real: f64, tolerance: f64) {
    assert!((f64::from(given) - real).abs() <= tolerance, "{given} for {real}");
}

#[test]
fn scalar_functions_are_near_the_real_ones() {
    let mut samples = Samples::new(1);
    for _ in 0..100_000 {
        let power: f32 = samples.0.random_range(-60.0..60.0);
        let (x, real) = (power.exp2(), f64::from(power.exp2()));
        assert_close(exp2(power) / x, 1.0, 2e-4);
        assert_close(reciprocal(x) * x, 1.0, 3e-7);
        assert_close(reciprocal_root(x) / real.sqrt().recip() as f32, 1.0, 4e-7);

        let (gate, real) = (power / 6.0, f64::from(power / 6.0));
        assert_close(gated(Activation::Silu, gate, 1.0), real / (1.0 + (-real).exp()), 1e-4);
        let inner = (2.0 / std::f64::consts::PI).sqrt() * (real + 0.044715 * real.powi(3));
        assert_close(gated(Activation::Gelu, gate, 1.0), 0.5 * real * (1.0 + inner.tanh()), 1e-4);
    }
}

#[test]
fn norms_and_attention_are_near_the_real_ones() {
    for seed in 0..150 {
        let mut samples = Samples::new(seed);
        let shape = samples.shape();
        let mut head = |size: f32| {
            let values = (0..shape.head_size).map(|_| samples.0.random_range(-size..size));
            to_integers(&values.collect::<Vec<_>>(), Precision::OneByte)
        };
        let query = head(20.0);
        let sizes = (0..300).map(|at| if at % 7 == 0 { 0.01 } else { 2.0 });
        let seen: Vec<_> =
            sizes.map(|size| KeyAndValue { key: head(20.0), value: head(size) }).collect();
        let real = |it: &Rounded| {
            Vec::from_iter(it.integers.iter().map(|n| f64::from(*n) * f64::from(it.scale)))
        };
        let term = |it: &KeyAndValue| {
            let product: f64 = real(&query).iter().zip(real(&it.key)).map(|(a, b)| a * b).sum();
            (product * f64::from(shape.score_scale)).exp2()
        };
        let terms: Vec<_> = seen.iter().map(term).collect();
        // It weighs as much as all positions together, or a thousand times that.
        let (total, times) = (terms.iter().sum::<f64>(), [0.0, 1.0, 1e3][seed as usize % 3]);
        let sink = (times > 0.0).then(|| (total * times).log2() as f32);
        for (at, given) in attend(&shape, &query, &seen, sink).into_iter().enumerate() {
            let sum: f64 =
                seen.iter().zip(&terms).map(|(it, term)| term * real(&it.value)[at]).sum();
            assert_close(given * (1.0 + times as f32), sum / total, 2e-3);
        }

        let row = samples.plain_rows(shape.width, 1).decode();
        let mean = row.iter().map(|it| f64::from(*it).powi(2)).sum::<f64>() / row.len() as f64;
        assert_close(norm_factor(&row, 1e-5) * (mean + 1e-5).sqrt() as f32, 1.0, 1e-4);
    }
}

#[test]
fn rows_lose_half_a_step_at_most() {
    let mut samples = Samples::new(2);
    let values: Vec<f32> = (0..64_000).map(|_| samples.0.random_range(-3.0..3.0)).collect();
    let rows = Rows::encode(64, &values);
    assert!(rows.values.iter().all(|it| *it != -128));
    for (given, real) in rows.decode().into_iter().zip(values) {
        // The steps are even in the signed square root.
        let root = |x: f32| x.abs().sqrt().copysign(x);
        assert_close(root(given), root(real).into(), 0.505 * 3_f64.sqrt() / 127.0);
    }
}

#[test]
fn a_row_depends_on_no_later_one() {
    for seed in 0..10 {
        let mut samples = Samples::new(seed);
        let shape = samples.shape();
        let input = samples.hostile_rows(shape.width, 20);
        let stage = samples.varied_stage(shape, 2);
        let whole = definition::run_stage(&stage, &input);
        assert_eq!(definition::run_stage(&stage, &input.slice(0..9)), whole.slice(0..9));
    }
}

/// Verdicts rest on these bits, so a change to them needs a new format version.
#[test]
fn its_bits_are_pinned() {
    let mut hasher = blake3::Hasher::new();
    for seed in 0..40 {
        let mut samples = Samples::new(seed);
        let shape = samples.shape();
        let input = samples.hostile_rows(shape.width, 30);
        let head = samples.head(shape.width, 50, Storage::W8);
        let stage = samples.varied_stage(shape, 2);
        stage.check().and(head.check()).unwrap();
        let output = definition::run_stage(&stage, &input);
        hasher.update(&Vec::from_iter(output.values.iter().map(|it| *it as u8)));
        hasher.update(&Vec::from_iter(output.scales.iter().flat_map(|it| it.to_le_bytes())));
        for logit in definition::logits(&head, &output) {
            assert!(logit.is_finite());
            hasher.update(&logit.to_le_bytes());
        }
    }
    assert_eq!(
        hasher.finalize().to_hex().as_str(),
        "fcb37792113df4e6bec0f4da4dc532f212a2411e1c3bbbd07958bfda41c3e026"
    );
}

/// Verdicts rest on these bits too.
#[test]
fn the_bits_of_mixtures_are_pinned() {
    let mut hasher = blake3::Hasher::new();
    for seed in 0..10 {
        let mut samples = Samples::new(seed);
        let shape = Shape { activation: Activation::Clamped, ..samples.shape() };
        let input = samples.hostile_rows(shape.width, 10);
        let stage = samples.mixture_stage(shape, 2);
        stage.check().unwrap();
        let output = definition::run_stage(&stage, &input).decode();
        hasher.update(&Vec::from_iter(output.into_iter().flat_map(f32::to_le_bytes)));
    }
    assert_eq!(
        hasher.finalize().to_hex().as_str(),
        "9a0c1b7fbc100d52d89ce5dd2e5cb3bccacdd86b7c6f8fb2a8fc06c892068c51"
    );
}

#[test]
fn a_row_goes_to_the_best_experts_and_of_equal_ones_to_the_first() {
    let chosen = route(&[1.0, 3.0, -2.0, 1.0, 3.0], 3);
    assert!(chosen.iter().map(|(expert, _)| *expert).eq([1, 4, 0]));
    let total = 2.0 + (-2.0_f64).exp();
    assert_close(chosen[1].1, 1.0 / total, 1e-4);
    assert_close(chosen[2].1, 1.0 - 2.0 / total, 1e-4);
}

#[test]
fn weights_on_which_devices_could_differ_are_refused() {
    let mut samples = Samples::new(3);
    let shape = samples.shape();
    let stage = samples.plain_stage(shape, 1, Storage::W8);
    for scale in [f32::NAN, f32::INFINITY, 1e-40, 1e30] {
        let mut stage = stage.clone();
        stage.layers[0].feed_forwards[0].down.matrix.scales[0] = scale;
        assert_eq!(
            stage.check(),
            Err(InvalidWeights("a stored number is huge, tiny or not a number"))
        );
    }
    let mut stage = stage;
    let Values::W8(values) = &mut stage.layers[0].feed_forwards[0].down.matrix.values else {
        unreachable!()
    };
    values[5] = -128;
    assert_eq!(stage.check(), Err(InvalidWeights("a weight is beyond 127")));
}
