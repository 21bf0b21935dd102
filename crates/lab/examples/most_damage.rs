//! The most damage that fits under the noise bound, as a share of the output's norm.
//!
//! For each kind of input and each class, at stage 1 and then after all eight stages have done the
//! same: honest arithmetic, random noise, and a smaller branch. Each is the median of 64 rows, and
//! the worst for the branch at one stage. The last column counts the rows that may be skipped.
//!
//!     cargo run --release -p hearthmesh-lab --example most_damage

use hearthmesh_lab::{inputs::Inputs, scenario::InputKind};
use hearthmesh_model::{Arithmetic, Block, Class, Matrix, Model, STAGES_DEFAULT};
use rand::{Rng, SeedableRng, rngs::StdRng};

const ROWS: usize = 64;

#[derive(Clone, Copy)]
enum Conduct {
    Honest,
    Noisy,
    Shrinking,
}

fn main() {
    let model = Model::generate(1, 256);
    let (inputs, rng) = (Inputs::new(&model), &mut StdRng::seed_from_u64(1));
    println!("                     one stage                        eight stages");
    println!(
        "input    class       honest   noise  branch  (worst)   honest   noise  branch  skipped"
    );
    let cases = InputKind::STANDARD.map(|kind| Class::ALL.map(|class| (kind, class)));
    for (kind, class) in cases.into_iter().flatten() {
        let x = inputs.make(kind, ROWS, 1);
        let errors = [Conduct::Honest, Conduct::Noisy, Conduct::Shrinking].map(|conduct| {
            let (mut exact, mut y) = (x.clone(), x.clone());
            let after_each = (0..STAGES_DEFAULT).map(|position| {
                let block = model.block(position);
                (exact, y) = (block.reference(&exact), serve(&*block, class, &y, conduct, rng));
                percent_off(&y, &exact)
            });
            after_each.collect::<Vec<_>>()
        });
        let medians = |position: usize| {
            errors.each_ref().map(|it| format!("{:>7.4}%", it[position][ROWS / 2])).concat()
        };
        let (first, last, worst) =
            (medians(0), medians(STAGES_DEFAULT - 1), errors[2][0][ROWS - 1]);
        let skipped = model.block(0).drift(&x, &x, class).iter().filter(|it| **it <= 1.0).count();
        let (kind, class) = (format!("{kind:?}"), class.to_string());
        println!("{kind:<9}{class:<10}{first} {worst:>7.2}% {last} {skipped:>8}");
    }
}

/// A cheater goes as far in its direction as the bound lets what it sends, after rounding.
fn serve(
    block: &dyn Block,
    class: Class,
    x: &Matrix,
    conduct: Conduct,
    rng: &mut StdRng,
) -> Matrix {
    let mut y = block.run(x, &Arithmetic::noisiest(class));
    for (row, bound) in block.bound(x, class).rows().iter().enumerate() {
        let (exact, limits) = (bound.reference(), bound.limits());
        let direction: Vec<f64> = match conduct {
            Conduct::Honest => break,
            Conduct::Noisy => {
                limits.iter().map(|limit| f64::from(limit * rng.random_range(-4.0..4.0))).collect()
            }
            Conduct::Shrinking => {
                x.row(row).iter().zip(exact).map(|(x, y)| f64::from(*x) - y).collect()
            }
        };
        let sent = |size: f64| {
            let mut sent: Vec<f32> =
                exact.iter().zip(&direction).map(|(y, it)| (y + size * it) as f32).collect();
            class.round(&mut sent);
            sent
        };
        let (mut fits, mut too_far) = (0.0, 1.0);
        for _ in 0..26 {
            let middle = (fits + too_far) / 2.0;
            *if bound.drift(&sent(middle)) <= 1.0 { &mut fits } else { &mut too_far } = middle;
        }
        y.row_mut(row).copy_from_slice(&sent(fits));
    }
    y
}

/// For each row, in rising order.
fn percent_off(y: &Matrix, exact: &Matrix) -> Vec<f32> {
    let of_row = |row| {
        let pairs = y.row(row).iter().zip(exact.row(row));
        let squares = pairs
            .fold((0.0, 0.0), |(off, all), (y, it)| (off + (y - it) * (y - it), all + it * it));
        100.0 * f32::sqrt(squares.0 / squares.1)
    };
    let mut percents: Vec<f32> = (0..y.rows()).map(of_row).collect();
    percents.sort_by(f32::total_cmp);
    percents
}
