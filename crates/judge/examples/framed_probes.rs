//! Can a hostile volunteer get an honest one convicted by direction, on fresh canaries?
//!
//! The canaries have fresh signs, and the size that users taught them. The framer knows its victim's
//! arithmetic but none of the coins, and stays inside its own bound. It picks the low bits of its
//! output so that the victim's roundings, of the normalised row or of the result, all go one way.
//!
//! `cargo run --release -p hearthmesh-judge --example framed_probes`

use hearthmesh_judge::{Trial, direction, dithered};
use hearthmesh_model::{Arithmetic, Class, Dither, Fusion, Matrix, Model, Slope};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use rayon::prelude::*;

const WIDTH: usize = 256;
const VICTIM: usize = 2;
const PROBES: usize = 96;
const FRAMER: Class = Class::Fp16Acc16;
const OPTIONS: usize = 24;

#[derive(Clone, Copy, Debug)]
struct Guard {
    escort: bool,
    /// The share of its input's values that the victim dithers.
    own_dither: f32,
    /// Which of the victim's roundings the framer steers.
    at_result: bool,
}

fn main() {
    let model = Model::generate(1, WIDTH);
    let own = Dither::SHARE;
    for (escort, own_dither) in [(false, 0.0), (false, own), (false, 1.0), (true, 0.0), (true, own)]
    {
        for (class, at_result) in
            [Class::Fp16, Class::Bf16].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let guard = Guard { escort, own_dither, at_result };
            let victim = Arithmetic {
                fusion: Fusion::Everything,
                truncates: false,
                ..Arithmetic::noisiest(class)
            };
            let scales = (0..12).into_par_iter().map(|step| (step as f32 / 2.0 - 1.5).exp2());
            let cases = scales.map(|scale| (case(&model, victim, guard, scale), scale));
            let ((odds, log_e, drift), scale) =
                cases.max_by(|a, b| a.0.0.total_cmp(&b.0.0)).expect("not empty");
            println!(
                "{guard:?}, {class}: mean odds {odds:.2}, log e-value {log_e:.1} at a scale of \
                 {scale:.2}; the framer's worst drift {drift:.2}"
            );
        }
    }
}

/// The mean odds, the peak logarithm of the e-value, and the framer's worst drift.
fn case(model: &Model, victim: Arithmetic, guard: Guard, scale: f32) -> (f64, f64, f32) {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut normal = |scale: f32| -> Vec<f32> {
        (0..WIDTH).map(|_| scale * rng.sample::<f32, _>(StandardNormal)).collect()
    };
    let aim = normal(1.0);
    let canaries: Vec<_> = (0..PROBES).map(|_| row(normal(scale))).collect();
    let (mut trial, mut odds, mut peak, mut worst) = (Trial::default(), 0.0, 0.0f64, 0.0f32);
    let framer = VICTIM - 1 - usize::from(guard.escort);
    for canary in canaries {
        let given = (0..framer).fold(canary, |x, at| model.block(at).reference(&x));
        let bound = model.block(framer).bound(&given, FRAMER);
        let due = model.block(framer).reference(&given);
        let exact =
            if guard.escort { model.block(framer + 1).reference(&due) } else { due.clone() };
        let mut reach = 1.5;
        let (sent, drift) = loop {
            let room: Vec<_> = bound.rows()[0].limits().iter().map(|it| reach * it).collect();
            let wanted = match guard.at_result {
                true => phased(model, exact.row(0), &room, victim.class, &aim),
                false => steered(model, exact.row(0), &room, (&victim, guard), &aim, rng),
            };
            let mut sent = if guard.escort { inverse(model, &due, &wanted) } else { row(wanted) };
            FRAMER.round(sent.values_mut());
            match bound.drift(&sent)[0] {
                drift if drift < 1.0 => break (sent, drift),
                _ => reach *= 0.8,
            }
        };
        let x = match guard.escort {
            true => dithered(&*model.block(framer + 1), victim.class, &sent, rng),
            false => sent,
        };
        let dither = Dither::new(&x, victim.class, guard.own_dither, rng);
        let mut y = model.block(VICTIM).run(&dither.input, &victim);
        dither.undo(&mut y);
        victim.class.round(y.values_mut());
        let shown = direction(&*model.block(VICTIM), victim.class, &x, y.row(0));
        odds += trial.bet(&shown).map_or(0.0, |cosine| Trial::odds(cosine, WIDTH));
        (peak, worst) = (peak.max(trial.log_e_value()), worst.max(drift));
    }
    (odds / PROBES as f64, peak, worst)
}

fn row(values: Vec<f32>) -> Matrix {
    Matrix::new(WIDTH, values).expect("a whole row")
}

/// The last bit of `x`, in the class's coarsest rounding.
fn step(x: f32, class: Class) -> f32 {
    2.0 * class.roundoff() * f32::from_bits(x.to_bits() & 0x7f80_0000)
}

/// A row within `room` of `exact`, and as long, that the victim on average rounds along `aim`.
fn steered(
    model: &Model,
    exact: &[f32],
    room: &[f32],
    (victim, guard): (&Arithmetic, Guard),
    aim: &[f32],
    rng: &mut impl Rng,
) -> Vec<f32> {
    let slope = Slope::at(model.weights(VICTIM), exact);
    let pull = slope.pull(aim);
    let moves: &[f32] =
        if guard.own_dither > 0.5 || guard.escort { &[-1.0, 0.0, 0.0, 1.0] } else { &[0.0] };
    let options = (0..WIDTH).map(|i| {
        let mut places: Vec<f32> =
            (0..OPTIONS).map(|_| exact[i] + room[i] * rng.random_range(-1.0..1.0)).collect();
        FRAMER.round(&mut places);
        victim.class.round(&mut places);
        let gain = |x: f32| {
            let errors = moves.iter().map(|by| {
                let n = (x + by * step(x, victim.class)) * slope.normaliser;
                let mut operand = [n];
                victim.make_operands(&mut operand);
                operand[0] - n
            });
            f64::from(pull[i] * errors.sum::<f32>()) / moves.len() as f64
        };
        places.into_iter().map(|x| (f64::from(x), gain(x))).collect::<Vec<_>>()
    });
    let options: Vec<_> = options.collect();
    let mut x: Vec<f64> = exact.iter().map(|x| f64::from(*x)).collect();
    let roundoff = f64::from(victim.class.roundoff());
    let tolerance = 0.04 * roundoff * x.iter().map(|x| x * x).sum::<f64>();
    let typical = roundoff * pull.iter().map(|it| f64::from(it.abs())).sum::<f64>() / WIDTH as f64;
    let mut excess = 0.0;
    for strictness in [1e-5, 1e-3, 1e-1, 1.0] {
        for (x, options) in x.iter_mut().zip(&options) {
            let without = excess - *x * *x;
            let worth = |(value, gain): &&(f64, f64)| {
                gain - strictness * typical * ((without + value * value) / tolerance).powi(2)
            };
            *x = options.iter().max_by(|a, b| worth(a).total_cmp(&worth(b))).expect("some").0;
            excess = without + *x * *x;
        }
    }
    x.into_iter().map(|x| x as f32).collect()
}

/// A row within `room` of `exact` whose results all lie just short, along `aim`, of a value that
/// `class` can store. A last bit of a large input moves the branch too little to spoil that.
fn phased(model: &Model, exact: &[f32], room: &[f32], class: Class, aim: &[f32]) -> Vec<f32> {
    let (mut x, mut stored) = (exact.to_vec(), exact.to_vec());
    for round in 0..60 {
        let slope = Slope::at(model.weights(VICTIM), &x);
        let uphill = (0..WIDTH).map(|i| {
            let (result, last_bit) =
                (stored[i] + slope.branch[i], step(stored[i] + slope.branch[i], class));
            -aim[i] * (std::f32::consts::TAU * (result / last_bit).fract()).cos()
        });
        let pull = slope.pull(&uphill.collect::<Vec<_>>());
        let size = (pull.iter().map(|it| it * it).sum::<f32>() / WIDTH as f32).sqrt();
        let rate = 0.3 * 0.95f32.powi(round) / size;
        for i in 0..WIDTH {
            x[i] = (x[i] + rate * room[i] * pull[i]).clamp(exact[i] - room[i], exact[i] + room[i]);
        }
        stored.copy_from_slice(&x);
        class.round(&mut stored);
    }
    stored
}

/// The input near `start` from which the escort computes `wanted`.
fn inverse(model: &Model, start: &Matrix, wanted: &[f32]) -> Matrix {
    let (weights, mut x) = (model.weights(VICTIM - 1), start.row(0).to_vec());
    let mut velocity = vec![0.0; WIDTH];
    for _ in 0..40 {
        let slope = Slope::at(weights, &x);
        let miss: Vec<f32> = (0..WIDTH).map(|i| wanted[i] - x[i] - slope.branch[i]).collect();
        let rate = 0.8 / (1.0 + 2.0 * slope.normaliser).powi(2);
        for (i, pulled) in slope.pull(&miss).into_iter().enumerate() {
            velocity[i] = 0.8 * velocity[i] + rate * (miss[i] + slope.normaliser * pulled);
            x[i] += velocity[i];
        }
    }
    row(x)
}
