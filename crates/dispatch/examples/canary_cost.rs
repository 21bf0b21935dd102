//! What the injector costs a gateway: `cargo run --release -p hearthmesh-dispatch --example
//! canary_cost`.

use std::{hint::black_box, time::Instant};

use hearthmesh_dispatch::canary::Injector;
use hearthmesh_model::{Matrix, Tensor};
use rand::Rng;
use rand_distr::{Exp1, StandardNormal};

const REQUESTS: u32 = 1_000_000;
const ROWS: usize = 12;
const WIDTH: usize = 256;

fn main() {
    let mut rng = rand::rng();
    let mut matrix = Matrix::zeros(ROWS, WIDTH);
    matrix.values_mut().fill_with(|| rng.sample(StandardNormal));
    let mut injector = Injector::new(rng.random(), WIDTH);
    let (mut total_s, mut making_s, mut canaries, mut now_us) = (0.0, 0.0, 0, 0);
    for _ in 0..REQUESTS {
        now_us += (1000.0 * rng.sample::<f64, _>(Exp1)) as u64;
        // Rows that came before would be taken for words, of which a canary is cheaper to make.
        (0..ROWS).for_each(|row| {
            matrix.row_mut(row)[rng.random_range(0..WIDTH)] = rng.sample(StandardNormal)
        });
        let (input, hash) = (Tensor::pack(&matrix), rng.random());
        let started = Instant::now();
        let due = injector.schedule.next_due_us().filter(|due_us| *due_us <= now_us);
        let alone = due.and_then(|due_us| injector.schedule.poll(due_us));
        let (ahead, _) = injector.handle_arrival(now_us, false, &input, &hash);
        for plan in alone.into_iter().chain(ahead) {
            let began = Instant::now();
            black_box(injector.make(plan));
            (making_s, canaries) = (making_s + began.elapsed().as_secs_f64(), canaries + 1);
        }
        let began = Instant::now();
        injector.prepare();
        making_s += began.elapsed().as_secs_f64();
        total_s += started.elapsed().as_secs_f64();
    }
    let each_us = |seconds: f64, count: u32| seconds * 1e6 / f64::from(count);
    println!(
        "{:.2} µs for each live request, with {:.1} µs to make each of {canaries} canaries",
        each_us(total_s, REQUESTS),
        each_us(making_s, canaries)
    );
}
