//! Reductions that vectorise, yet give the same bits on every processor: the order is written out.

const LANES: usize = 32;

/// Folds `term(a[i], b[i])` with `join`, for which zero must be neutral.
#[inline(always)]
fn reduce(
    a: &[f32],
    b: &[f32],
    term: impl Fn(f32, f32) -> f32,
    join: impl Fn(f32, f32) -> f32,
) -> f32 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    let mut lanes = [0.0; LANES];
    for (a, b) in a.iter().zip(b) {
        for lane in 0..LANES {
            lanes[lane] = join(lanes[lane], term(a[lane], b[lane]));
        }
    }
    let halves: [f32; 16] = std::array::from_fn(|i| join(lanes[i], lanes[i + 16]));
    let quarters: [f32; 4] = std::array::from_fn(|i| {
        join(join(halves[i], halves[i + 8]), join(halves[i + 4], halves[i + 12]))
    });
    let total = join(join(quarters[0], quarters[2]), join(quarters[1], quarters[3]));
    a_rest.iter().zip(b_rest).fold(total, |total, (a, b)| join(total, term(*a, *b)))
}

/// The sum of `term` over pairs of values.
#[inline(always)]
pub(crate) fn sum(a: &[f32], b: &[f32], term: impl Fn(f32, f32) -> f32) -> f32 {
    reduce(a, b, term, |a, b| a + b)
}

/// The largest `term`, or zero. A NaN is passed over.
#[inline(always)]
pub(crate) fn largest(a: &[f32], b: &[f32], term: impl Fn(f32, f32) -> f32) -> f32 {
    reduce(a, b, term, |a, b| if b > a { b } else { a })
}

#[inline(always)]
pub(crate) fn dot(a: &[f32], b: &[f32]) -> f32 {
    sum(a, b, |a, b| a * b)
}

#[inline(always)]
pub(crate) fn largest_size(values: &[f32]) -> f32 {
    largest(values, values, |value, _| value.abs())
}
