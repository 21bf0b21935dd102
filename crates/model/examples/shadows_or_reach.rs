#![allow(dead_code, missing_docs, unreachable_pub)]
#[path = "../../lab/src/inputs"]
mod inputs {
    pub mod craft;
    pub mod vector;
}
#[path = "../../lab/src/attack"]
mod attack {
    pub mod search;
    pub mod sums;
}
use attack::search::*;
use hearthmesh_model::*;
fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    if args[0] == "score" {
        let r = Recording::open(&args[1]).unwrap();
        let mut all = std::collections::BTreeMap::new();
        for (class, ways) in &r.outputs {
            let bound = r.block.bound(&r.input, *class);
            for (way, y) in ways {
                let plain: Vec<f32> = bound
                    .rows()
                    .iter()
                    .enumerate()
                    .map(|(i, b)| b.drift_without_reach(y.row(i)).min(1e9))
                    .collect();
                all.insert(
                    format!("{class}.{way}"),
                    (bound.drift(y).iter().map(|d| d.min(1e9)).collect::<Vec<_>>(), plain),
                );
            }
        }
        println!("{}", serde_json::to_string(&all).unwrap());
        return;
    }
    if args[0] == "dither" {
        use rand::SeedableRng;
        let block = StandIn::new(Model::generate(1, 256).weights(0).clone());
        for class in [Class::Fp32, Class::Fp16Acc16] {
            let victim = Arithmetic::noisiest(class);
            let mut best = (vec![], 0.0);
            let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
            for i in 0..24 {
                let x = if i % 2 == 0 {
                    inputs::vector::normal(256, rng)
                } else {
                    inputs::craft::aligned(block.weights(), 1 + i % 3, rng)
                };
                let rows = attack::sums::steered(block.weights(), &victim, x, 256, rng);
                let found = inputs::craft::worst_row(&block, &victim, &rows);
                if found.1 > best.1 {
                    best = found
                }
            }
            let x = Matrix::new(256, best.0.repeat(200)).unwrap();
            let d = Dither::new(&x, class, Dither::SHARE, rng);
            let mut y = block.run(&d.input, &victim);
            d.undo(&mut y);
            class.round(y.values_mut());
            let drifts = block.drift(&x, &y, class);
            println!(
                "{class} bare {:.2}; dithered: {} of 200 beyond, worst {:.2}",
                best.1,
                drifts.iter().filter(|d| **d > 1.0).count(),
                drifts.iter().fold(0f32, |a, b| a.max(*b))
            );
        }
        return;
    }
    let n: Vec<u64> = args[1..5].iter().map(|it| it.parse().unwrap()).collect();
    let block = match args.get(5) {
        Some(f) => Recording::open(f).unwrap().block,
        None => StandIn::new(Model::generate(1, n[3] as usize).weights(0).clone()),
    };
    let effort = Effort { rounds: n[1] as usize, tries: n[2] as usize };
    let f = std::thread::scope(|s| {
        let t: Vec<_> = (0..4)
            .map(|k| {
                let (block, n) = (&block, &n);
                s.spawn(move || {
                    (k..n[0])
                        .step_by(4)
                        .map(|seed| trial(block, seed, effort))
                        .fold(Findings::default(), Findings::merge)
                })
            })
            .collect();
        t.into_iter().map(|t| t.join().unwrap()).fold(Findings::default(), Findings::merge)
    });
    let mut last = None;
    for ((class, start), w) in &f.0 {
        if last != Some(class) {
            print!("\n{class:<11}");
            last = Some(class);
        }
        print!(" {start:?} {:.2}", w.drift);
    }
    println!();
}
