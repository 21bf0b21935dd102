//! What the judge's signs see of honest neighbours on a language model, run by the built-in engine.
//!
//! For each class, every stage is of that class and dithers. Then the same with two neighbours who
//! each add noise of 0.8 of what their bound allows, which should show as an excess.
//!
//! `cargo run --release -p hearthmesh-lab --example language_signs -- MODEL.gguf TEXT [SESSIONS]`

use hearthmesh_engine::{Backend, Dithered, Options};
use hearthmesh_judge::Reader;
use hearthmesh_model::{Class, Matrix, Model, Tensor, text::Text};
use hearthmesh_protocol::{Excess, PoolSecret, Reading, RequestId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const KINDS: [&str; 3] = ["prose", "one token", "any tokens"];
const STAGES: usize = 8;
const COLLUDERS: [usize; 2] = [3, 4];
const STRENGTH: f32 = 0.8;

fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let model = Model::open_or_split(args[1].as_ref(), STAGES)?;
    let language = model.language().expect("a language model");
    let text = Text::of(language.ends()?)?;
    let prose = text.encode(&std::fs::read_to_string(&args[2])?)?;
    let sessions: u64 = args.get(3).map_or(Ok(20), |count| count.parse())?;
    let reader = Reader::new(&PoolSecret([1; 32]), &model);

    for class in hearthmesh_engine::classes(&model) {
        let open = |position| hearthmesh_engine::open(&model, position, class, &Options::default());
        let engines = (0..STAGES).map(|position| Ok(Dithered { backend: open(position)?, class }));
        let engines = engines.collect::<anyhow::Result<Vec<_>>>()?;
        let honest = KINDS.map(|kind| (kind, &[][..]));
        for (kind, colluders) in honest.into_iter().chain([("prose", &COLLUDERS[..])]) {
            let session = |seed: u64| {
                let rng = &mut ChaCha8Rng::seed_from_u64(seed);
                let (rows, from) = (rng.random_range(2..64), rng.random_range(0..prose.len() - 64));
                let tokens: Vec<u32> = match kind {
                    "prose" => prose[from..from + rows].to_vec(),
                    "one token" => vec![prose[from]; rows],
                    _ => (0..rows).map(|_| rng.random_range(0..text.vocabulary() as u32)).collect(),
                };
                let (mut x, mut before) = (language.embed(&tokens), None);
                let hops = engines.iter().enumerate().map_while(|(position, engine)| {
                    let block = model.block(position);
                    let mut y = engine.run(&Tensor::pack(&x)).ok()?.unpack();
                    if colluders.contains(&position) {
                        y = noisy(&model, position, &x, class, rng);
                    }
                    let measured = block.measure(&x, &y, class);
                    let is_hit = measured.beyond.is_some();
                    let (reading, residual) =
                        reader.read(RequestId(rng.random()), (&x, &y), measured, before.as_ref());
                    (x, before) = (y, Some(residual));
                    Some((reading, is_hit))
                });
                hops.collect::<Vec<_>>()
            };
            let hops: Vec<_> = (0..sessions).into_par_iter().flat_map_iter(session).collect();
            println!("{class}, {kind}, {} colluders: {}", colluders.len(), summary(&hops));
        }
    }
    Ok(())
}

/// The reference, and errors of random signs.
fn noisy(model: &Model, position: usize, x: &Matrix, class: Class, rng: &mut impl Rng) -> Matrix {
    let block = model.block(position);
    let mut forecast = block.forecast(x, class);
    let size = STRENGTH * block.measure(x, &forecast.output, class).mean_limit;
    for (y, limit) in forecast.output.values_mut().iter_mut().zip(forecast.limits.values()) {
        *y += if rng.random() { size } else { -size } * limit;
    }
    class.round(forecast.output.values_mut());
    forecast.output
}

fn summary(hops: &[(Reading, bool)]) -> String {
    let mut levels: Vec<f32> = hops.iter().map(|(reading, _)| reading.level).collect();
    levels.sort_by(f32::total_cmp);
    let cosines = hops.iter().filter_map(|(reading, _)| reading.alignment);
    let cosines: Vec<f32> = cosines.map(|it| f32::from(it.max(0)) / 127.0).collect();
    let count = |excess| hops.iter().filter(|(reading, _)| reading.excess == excess).count();
    format!(
        "{} hops, {} hits; level {:.2} at the median and {:.2} at most; mean odds of span {:.3}, \
         largest cosine {:.2}; excess {} joint, {} lopsided",
        hops.len(),
        hops.iter().filter(|(_, is_hit)| *is_hit).count(),
        levels[levels.len() / 2],
        levels[levels.len() - 1],
        32.0 * cosines.iter().map(|it| it * it).sum::<f32>() / cosines.len() as f32,
        cosines.iter().copied().fold(0.0, f32::max),
        count(Excess::Joint),
        count(Excess::Lopsided),
    )
}
