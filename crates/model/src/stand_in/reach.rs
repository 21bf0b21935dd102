//! What an honest machine may do to one row of the stand-in, beyond the usual error.
//!
//! A user chooses the row, and so can line up the roundings of a known kernel. No shadow need round
//! as that kernel does. But such an error is large only in a direction that the block amplifies, so
//! this asks how far roundings could go *along the error that was seen*, in any order of sums.
//!
//! Invariant: nothing here depends on the calibration, or on chance.

use itertools::izip;
use multiversion::multiversion;

use super::{Slope, StandIn, joined, knob, usual_drift};
use crate::{
    Class, Matrix,
    format::{Format, binade},
    lanes,
};

/// The deviation of a rounding's relative error, in unit roundoffs, over all mantissas.
const DEVIATION: f32 = 0.425;
/// A value above this share of the largest finite one may overflow, since it has errors of its own.
const NEAR_OVERFLOW: f32 = 0.98;
/// A gate value whose exponential is nearly too large for `f32`.
const EXP_OVERFLOWS: f32 = 86.0;
/// Unit roundoffs by which the normaliser may be off, with a factor of two to spare: rounding the
/// squares, their mean, its sum with epsilon, the root and its reciprocal can add up to 3.5.
const NORMALISER_ROUNDOFFS: f64 = 7.0;
/// Where the residual's square is this many times the branch's, it matters how the two are added.
const ABSORBS_ABOVE: f64 = 8.0;

/// The errors that one class allows on one row.
pub(crate) struct Reach {
    /// Each result that an honest machine may be rounding toward. Nearly always just one.
    targets: Vec<Vec<f64>>,
    slope: Slope,
    /// How far roundings can move each normalised value, each hidden unit, and each output.
    inputs: Vec<f32>,
    units: [Vec<f32>; 3],
    outputs: Vec<f32>,
    /// Any multiple of this from -1 to 1 may be added: the normaliser's error moves every value.
    shared: Vec<f32>,
    /// The class can overflow on this row, so a value that is not finite is no error.
    may_overflow: bool,
    shadows: Vec<Vec<f32>>,
}

/// What can go wrong in each sum of a product.
struct Sums {
    /// The root of the sum of the squares of its partial sums, in the worst of the usual orders.
    partials: Vec<[f32; 3]>,
    /// The total of its terms that are denormal in `f16`.
    denormals: Vec<f32>,
    /// No partial sum of any of them, in any order, is larger.
    peak: f32,
}

impl Reach {
    /// `reference` is that of `x` as the class stores it.
    pub(super) fn new(block: &StandIn, x: &[f32], reference: &[f64], class: Class) -> Self {
        let (slope, [gate, up, down]) = (Slope::at(&block.weights, x), block.weights.matrices());
        let [n, g, u, h] = &slope.inner;
        let sums = [Sums::of(n, gate), Sums::of(n, up), Sums::of(h, down)];
        let (largest, width) = (NEAR_OVERFLOW * class.stored().largest(), x.len() as f64);

        // The squares may be divided by their number before they are summed, or after.
        let error = |by| sum_of_squares_error(x, by, class);
        let of_sum = error(1.0 / width).max(error(1.0) / width);
        // A mean square near epsilon is a denormal in `f16`, and so far coarser than a roundoff.
        let denormal = class.stored().roundoff() * f64::from(class.stored().denormal_below());
        let headroom = if class == Class::Fp16Acc16 { 1.2 } else { 1.6 };
        let of_mean = NORMALISER_ROUNDOFFS * denormal + headroom * of_sum;
        let share = NORMALISER_ROUNDOFFS * class.operand().roundoff()
            + of_mean * f64::from(slope.normaliser).powi(2) / 2.0;
        let shared = slope.push(&n.iter().map(|n| n * share as f32).collect::<Vec<_>>());

        let mut targets = vec![reference.to_vec()];
        let (mut stored, least) = (x.to_vec(), class.stored().denormal_below());
        class.round(&mut stored);
        let flushed: Vec<_> =
            stored.iter().map(|x| if x.abs() < least { 0.0 } else { *x }).collect();
        // Some machines read denormals as zeros. One finer than its class takes the input as it is.
        for other in [&flushed[..], x].into_iter().filter(|other| **other != stored) {
            let row = Matrix::new(x.len(), other.into()).expect("one row");
            targets.push(joined(other, &block.branches(&row)));
        }
        if class.running_sum() == class.operand()
            && lanes::squares(x) > ABSORBS_ABOVE * lanes::squares(&slope.branch)
        {
            targets
                .push(onto_residual(&stored, h, down, class).into_iter().map(f64::from).collect());
        }
        // Where the sum of squares overflows, the normalised row and the branch are zero.
        if lanes::squares(x) + of_sum * width > f64::from(largest) {
            targets.push(stored.into_iter().map(f64::from).collect());
        }

        let [of_x, of_g, of_u, of_h] = [x, g, u, h].map(lanes::largest_size);
        // A machine may multiply first and normalise afterwards.
        let peak = (of_g.max(of_u) / slope.normaliser.min(1.0)).max(of_h).max(of_x + sums[2].peak);
        // A Newton step on the inverse of infinity, or of its root, gives NaN.
        let summable = lanes::squares(x) < f64::from(NEAR_OVERFLOW * f32::MAX);
        let may_overflow = !summable || of_g > EXP_OVERFLOWS || peak > largest;
        let shadows = super::experiment::shadows(block.layers(), x, reference, class);
        let (inputs, units, outputs) = steps(&slope, &sums, x, class);
        Self { inputs, units, outputs, targets, slope, shared, may_overflow, shadows }
    }

    /// The drift of `y`, where errors times `scales` may in any case have a norm of 1.
    pub(crate) fn drift(&self, y: &[f32], scales: &[f32]) -> f32 {
        let shared: Vec<f32> = izip!(&self.shared, scales).map(|(by, scale)| by * scale).collect();
        let drifts = self.targets.iter().take(knob("TARGETS", 9.0) as usize).map(|target| {
            let errors = izip!(y, target, scales).map(|(y, target, scale)| {
                if self.may_overflow && !y.is_finite() {
                    0.0
                } else {
                    (f64::from(*y) - target) as f32 * scale
                }
            });
            let errors: Vec<f32> = errors.collect();
            if knob("TARGETS", 9.0) == 1.0 {
                return self.beyond(&errors, scales);
            }
            // The multiple for which its own square and the rest's add up to least.
            let multiple = lanes::dot(&errors, &shared) / (1.0 + lanes::dot(&shared, &shared));
            let rest: Vec<f32> = izip!(&errors, &shared).map(|(e, by)| e - multiple * by).collect();
            let [whole, rest] = [errors, rest].map(|errors| self.beyond(&errors, scales));
            whole.min((multiple * multiple + rest * rest).sqrt())
        });
        // `min` passes over NaN.
        drifts.fold(f32::INFINITY, f32::min)
    }

    /// How many times further the scaled `errors` go than roundings can in their direction.
    fn beyond(&self, errors: &[f32], scales: &[f32]) -> f32 {
        let norm = lanes::dot(errors, errors).sqrt();
        let unit: Vec<f32> = errors.iter().map(|error| error / norm).collect();
        let (mut direction, mut most) = (unit.clone(), 0.0f32);
        for step in 0..=knob("REFINE", 2.0) as usize {
            let by_output: Vec<f32> = izip!(&direction, scales).map(|(a, b)| a * b).collect();
            if !self.shadows.is_empty() {
                return norm / super::experiment::limit(&self.shadows, &by_output, scales).max(1.0);
            }
            let by_unit = self.slope.pull_to_hidden(&by_output);
            let by_input = self.slope.pull_from_hidden(&by_unit);
            let lined_up = lanes::sum(&by_input, &self.inputs, |by, step| by.abs() * step);
            let square =
                |by: &[f32], steps: &[f32]| lanes::sum(by, steps, |by, step| (by * step).powi(2));
            let orders = self.units.iter().map(|steps| (square(&by_unit, steps), steps));
            let (of_units, steps) = orders.max_by(|a, b| a.0.total_cmp(&b.0)).expect("three");
            let rest = knob("REST", 0.45).powi(2);
            let square = lined_up * lined_up
                + of_units
                + square(&by_output, &self.outputs)
                + rest * lanes::dot(&direction, &direction);
            let times = lanes::dot(errors, &direction) / square.sqrt();
            if !(square.is_finite() && times < usual_drift(errors)) {
                return usual_drift(errors);
            }
            most = most.max(times);
            if step == knob("REFINE", 2.0) as usize {
                break;
            }
            let pushes: Vec<f32> =
                izip!(steps, by_unit).map(|(step, by)| step * (step * by)).collect();
            let uphill = izip!(self.slope.push_from_hidden(&pushes), scales);
            for (value, unit, (uphill, scale)) in izip!(&mut direction, &unit, uphill) {
                *value += 0.4 * (unit - (uphill * scale + rest * *value) / square);
            }
        }
        most
    }
}

fn steps(
    slope: &Slope,
    [of_g, of_u, of_branch]: &[Sums; 3],
    x: &[f32],
    class: Class,
) -> (Vec<f32>, [Vec<f32>; 3], Vec<f32>) {
    let root = (x.len() as f32).sqrt();
    let [n, g, u, h] = &slope.inner;
    let least = class.stored().denormal_below();
    let (hidden, out, flush, denormal) =
        (knob("HID", 1.2), knob("OUT", 2.5), knob("FLUSH", 1.6), knob("DENORMAL", 3.0));
    let flushes = if least > 0.0 { flush } else { 0.0 };
    let rounded = |value: f32, format: Format, gain: f32| {
        let roundoff = format.roundoff() as f32;
        let lost = if value.abs() < least { flush * value } else { 0.0 };
        length([gain * DEVIATION * roundoff * value.abs().max(denormal * least), lost])
    };
    let summed = |value, sums: &Sums, at: usize, order: usize, [stored, running]: [f32; 2]| {
        let running =
            running * DEVIATION * class.running_sum().roundoff() as f32 * sums.partials[at][order];
        length([rounded(value, class.stored(), stored), running, flushes * sums.denormals[at]])
    };
    let steered = if class == Class::Fp16Acc16 { knob("SUM16", 3.5) } else { knob("SUM32", 5.0) };
    let units = [0, 1, 2].map(|order| {
        izip!(0.., &slope.units, g, u, h)
            .map(|(at, (by_g, silu), g, u, h)| {
                let through_silu = rounded(*silu, class.stored(), hidden) * u;
                let (g, u) = (
                    summed(*g, of_g, at, order, [hidden, steered]),
                    summed(*u, of_u, at, order, [hidden, steered]),
                );
                root * length([
                    by_g * g,
                    silu * u,
                    through_silu,
                    rounded(*h, class.operand(), hidden),
                ])
            })
            .collect()
    });
    let outputs = izip!(0.., x, &slope.branch).map(|(at, x, branch)| {
        root * length([
            summed(*branch, of_branch, at, 0, [out, knob("SUMOUT", 1.5)]),
            rounded(x + branch, class.stored(), out),
        ])
    });
    let headroom = knob("INPUT", 1.35);
    (n.iter().map(|n| headroom * largest_error(*n, class)).collect(), units, outputs.collect())
}

/// Half a step of the class's operands near `n`; a whole step for `tf32`, which may be cut; all of a
/// denormal, which may be flushed.
fn largest_error(n: f32, class: Class) -> f32 {
    let least = class.operand().denormal_below();
    // Another machine's normaliser may carry it over a power of two.
    let half_step =
        binade((n.abs() * (1.0 + 4.0 * class.roundoff())).max(least)) * class.roundoff();
    let flushed = if n.abs() < least { n.abs() } else { 0.0 };
    if class == Class::Tf32 { 2.0 * half_step } else { half_step.max(flushed) }
}

fn length<const N: usize>(parts: [f32; N]) -> f32 {
    parts.iter().map(|part| f64::from(*part).powi(2)).sum::<f64>().sqrt() as f32
}

impl Sums {
    fn of(row: &[f32], matrix: &[f32]) -> Self {
        let [sums, partials, forward, squares, sizes, denormals] = column_totals(row, matrix);
        let terms = row.len() as f32;
        let partials =
            izip!(sums, partials, forward, squares).map(|(sum, partials, forward, squares)| {
                // A backward partial sum is the whole less a forward one.
                let backward = forward + (terms + 1.0) * sum * sum - 2.0 * sum * partials;
                let random = terms * (sum * sum / 3.0 + squares / 6.0);
                [random, forward, backward.max(0.0)].map(f32::sqrt)
            });
        Self { partials: partials.collect(), denormals, peak: lanes::largest_size(&sizes) }
    }
}

/// For each column of `row` times `matrix`, the totals of: its terms, its partial sums, their
/// squares, the terms' squares, their sizes, and those that are denormal in `f16`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn column_totals(row: &[f32], matrix: &[f32]) -> [Vec<f32>; 6] {
    let columns = matrix.len() / row.len();
    let mut totals = [(); 6].map(|()| vec![0.0f32; columns]);
    let [sums, partials, forward, squares, sizes, denormals] =
        totals.each_mut().map(|it| &mut it[..columns]);
    for (value, weights) in row.iter().zip(matrix.chunks_exact(columns)) {
        for at in 0..columns {
            let term = value * weights[at];
            sums[at] += term;
            partials[at] += sums[at];
            forward[at] += sums[at] * sums[at];
            squares[at] += term * term;
            sizes[at] += term.abs();
            denormals[at] += if term.abs() < Format::F16.denormal_below() { term } else { 0.0 };
        }
    }
    totals
}

/// The output of a machine whose last running sums start from the residual, and take one term at a
/// time. Each term is rounded on the residual's grid, so nearly the same comes out in any order.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn onto_residual(x: &[f32], h: &[f32], down: &[f32], class: Class) -> Vec<f32> {
    let mut y = x.to_vec();
    for (h, weights) in h.iter().zip(down.chunks_exact(x.len())) {
        y.iter_mut().zip(weights).for_each(|(y, weight)| *y += h * weight);
        class.running_sum().round_all(&mut y);
    }
    y
}

/// The most by which a running sum of the squares of `x`, each times `by`, can be off, in any order.
///
/// A running sum lies on a grid, so what an addition loses depends on the term and the grid's step
/// alone. Each term is given the step at which it errs most, all upward or all downward.
fn sum_of_squares_error(x: &[f32], by: f64, class: Class) -> f64 {
    let roundoff = class.running_sum().roundoff();
    let total = by * lanes::squares(x) * (1.0 + x.len() as f64 * roundoff);
    let coarsest = 2.0 * roundoff * f64::from(binade((total as f32).clamp(1e-30, f32::MAX)));
    let (mut up, mut down) = (0.0, 0.0);
    for term in x.iter().map(|x| by * f64::from(*x) * f64::from(*x)) {
        let (mut most_up, mut most_down) = (0.0, 0.0);
        for step in [1.0, 0.5, 0.25, 0.125].map(|share| share * coarsest) {
            // A term's own rounding, or dither, may carry it over a tie.
            let (rest, play) = (term - (term / step).floor() * step, 4.0 * roundoff * term);
            if rest - play <= step / 2.0 {
                most_down = rest.min(step / 2.0).max(most_down);
            }
            if rest + play >= step / 2.0 {
                most_up = (step - rest).min(step / 2.0).max(most_up);
            }
        }
        (up, down) = (up + most_up, down + most_down);
    }
    f64::max(up, down)
}
