//! What the judge's signs see of honest neighbours on a language model, run by the built-in engine.
//!
//! For each class, every stage is of that class and dithers. Then the same with the fourth and fifth
//! stages under each of some attacks inside the bound; those lines are about the fifth.
//!
//! `cargo run --release -p hearthmesh-lab --example language_signs -- MODEL.gguf TEXT [SESSIONS]`

use hearthmesh_engine::{Backend, Dithered, Options};
use hearthmesh_judge::{Heading, Reader};
use hearthmesh_lab::{
    attack::{Tamperer, Target},
    scenario::Attack,
};
use hearthmesh_model::{Arithmetic, Model, Tensor, text::Text};
use hearthmesh_protocol::{PoolSecret, Reading, RequestId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const KINDS: [&str; 3] = ["prose", "one token", "any tokens"];
const STAGES: usize = 8;
const COLLUDERS: [usize; 2] = [3, 4];
const ATTACKS: [(Attack, f32); 4] =
    [(Attack::Steer, 0.3), (Attack::Steer, 0.5), (Attack::Noise, 0.8), (Attack::ChooseWords, 0.9)];

fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let model = match &*args[1] {
        "tiny" => Model::tiny(STAGES),
        path => Model::open_or_split(path.as_ref(), STAGES)?,
    };
    let language = model.language().expect("a language model");
    let text = Text::of(language.ends()?)?;
    let prose = text.encode(&std::fs::read_to_string(&args[2])?)?;
    let sessions: u64 = args.get(3).map_or(Ok(20), |count| count.parse())?;
    let reader = Reader::new(&PoolSecret([1; 32]), &model);

    for class in hearthmesh_engine::classes(&model) {
        let open = |position| hearthmesh_engine::open(&model, position, class, &Options::default());
        let engines = (0..STAGES).map(|position| Ok(Dithered { backend: open(position)?, class }));
        let engines = engines.collect::<anyhow::Result<Vec<_>>>()?;
        let honest = KINDS.map(|kind| (kind, None));
        for (kind, attack) in honest.into_iter().chain(ATTACKS.map(|it| ("prose", Some(it)))) {
            let stages = if attack.is_some() { COLLUDERS[1] + 1 } else { STAGES };
            let session = |seed: u64| {
                let rng = &mut ChaCha8Rng::seed_from_u64(seed);
                let (rows, from) = (rng.random_range(2..64), rng.random_range(0..prose.len() - 64));
                let tokens: Vec<u32> = match kind {
                    "prose" => prose[from..from + rows].to_vec(),
                    "one token" => vec![prose[from]; rows],
                    _ => (0..rows).map(|_| rng.random_range(0..text.vocabulary() as u32)).collect(),
                };
                let (mut x, mut before, request) =
                    (language.embed(&tokens), None, RequestId(rng.random()));
                let hops =
                    engines.iter().enumerate().take(stages).map_while(|(position, engine)| {
                        let block = model.block(position);
                        let mut y = engine.run(&Tensor::pack(&x)).ok()?.unpack();
                        if let Some((attack, strength)) =
                            attack.filter(|_| COLLUDERS.contains(&position))
                        {
                            let mut tamperer =
                                Tamperer::new(&model, position, Arithmetic::noisiest(class), 1);
                            tamperer.reseed(rng.random());
                            y = tamperer.alter(
                                attack,
                                strength,
                                Target { request, x: &x, honest: &y, victim: None },
                            );
                        }
                        let measured = block.measure(&x, &y, class);
                        let worst = measured
                            .error
                            .row(measured.worst_row)
                            .iter()
                            .map(|e| e * e)
                            .sum::<f32>()
                            .sqrt();
                        let (reading, residual) =
                            reader.read(request, (&x, &y), measured, before.as_ref());
                        (x, before) = (y, Some(residual));
                        Some((position, reading, worst))
                    });
                hops.collect::<Vec<_>>()
            };
            let hops: Vec<_> = (0..sessions).into_par_iter().flat_map_iter(session).collect();
            let told = hops.into_iter().filter(|hop| attack.is_none() || hop.0 == COLLUDERS[1]);
            println!("{class}, {kind}, {attack:?}: {}", summary(&told.collect::<Vec<_>>()));
        }
    }
    Ok(())
}

/// Of hops, each with its position and the drift of its worst row.
fn summary(hops: &[(usize, Reading, f32)]) -> String {
    let spread = |of: fn(&(usize, Reading, f32)) -> f32| {
        let mut values: Vec<_> = hops.iter().map(of).collect();
        values.sort_by(f32::total_cmp);
        [0, 50, 99, 100].map(|percent| values[(values.len() - 1) * percent / 100])
    };
    let directions = (0..STAGES).filter_map(|position| {
        let (mut heading, own) = (Heading::default(), hops.iter().filter(|hop| hop.0 == position));
        let odds: Vec<_> = own.map(|hop| heading.follow(&hop.1.sketch)).collect();
        (!odds.is_empty()).then(|| odds.iter().sum::<f64>() / odds.len() as f64)
    });
    format!(
        "{} hops; least, median, 99% and most of level {:.2?}, of worst row {:.2?}, of alignment {:.0?}; \
         {} loud, {} in excess; steady share by stage {:.2?}",
        hops.len(),
        spread(|hop| hop.1.level),
        spread(|hop| hop.2),
        spread(|hop| hop.1.alignment.unwrap_or_default().into()),
        hops.iter().filter(|hop| hop.1.has_loud_row).count(),
        hops.iter().filter(|hop| hop.1.excess).count(),
        directions.collect::<Vec<_>>(),
    )
}
