//! Holds recorded sessions, and the built-in engine on their inputs, to the noise bound.
//!
//! `survey_bound MODEL.gguf STAGES DITHERS RECORDING...` prints a line of JSON for each class of each
//! recording. The engine runs each input `DITHERS` times. `scripts/sessions/summarise.py` adds up.

use std::{collections::BTreeMap, error::Error};

use hearthmesh_engine::{Backend, Dithered, Options, Step, open};
use hearthmesh_model::{Block, Element, Matrix, Model, Recording, Tensor};
use rand::Rng;
use serde_json::json;

/// A prompt in chunks, then up to two rows by themselves.
fn run(engine: &dyn Backend, x: &Matrix) -> Option<Matrix> {
    let prompt = x.rows().saturating_sub(rand::rng().random_range(0..=2)).max(1);
    let starts: Vec<_> = (0..prompt).step_by(128).chain(prompt..=x.rows()).collect();
    let steps = starts.windows(2).map(|rows| {
        let input = Tensor::round(&x.slice(rows[0]..rows[1]), Element::F32);
        engine.run_steps(&[Step { session: 1, position: rows[0], input }]).remove(0).ok()
    });
    let outputs: Option<Vec<_>> = steps.collect();
    engine.close(1);
    Matrix::new(x.width(), outputs?.iter().flat_map(|y| y.unpack().values().to_vec()).collect())
        .ok()
}

fn median_and_worst(mut drifts: Vec<f32>) -> [f32; 2] {
    drifts.sort_by(f32::total_cmp);
    [drifts[drifts.len() / 2], drifts[drifts.len() - 1]].map(|drift| drift.min(f32::MAX))
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [model, stages, dithers, files @ ..] = &arguments[..] else {
        return Err("usage: survey_bound MODEL.gguf STAGES DITHERS RECORDING...".into());
    };
    let model = Model::open_or_split(model.as_ref(), stages.parse()?)?;
    let (language, dithers) = (model.language().ok_or("not a language model")?, dithers.parse()?);
    for file in files {
        let mut position = 0;
        let Recording { block, input: x, outputs } = Recording::open_session(file, |layers| {
            let stages = &language.manifest().stages;
            position = stages.iter().position(|it| it.layers == layers).expect("one of the stages");
            language.stage(position).cloned()
        })?;
        for (class, ways) in outputs {
            let backend = open(&model, position, class, &Options::default())?;
            let engine = Dithered { backend, class };
            let bound = block.seeded(rand::random()).expect("it has shadows").bound(&x, class);
            let mut hops = BTreeMap::<String, Vec<_>>::new();
            let ours = (0..dithers).filter_map(|_| Some(("built-in".into(), run(&engine, &x)?)));
            let sample = ways.get("dithered").cloned();
            for (way, y) in ways.into_iter().chain(ours) {
                let alone = bound.rows().iter().enumerate().map(|(at, it)| it.drift(y.row(at)));
                let [by_row, with_mean] = [alone.collect(), bound.drift(&y)].map(median_and_worst);
                let finite = y.values().iter().all(|value| value.is_finite());
                hops.entry(way).or_default().push((by_row[0], with_mean[0], with_mean[1], finite));
            }
            let shadows = sample.map(|y| block.audit(&x, &y, class).1);
            let rows = x.rows();
            println!(
                "{}",
                json!({"file": file, "class": class, "rows": rows, "shadows": shadows, "hops": hops})
            );
        }
    }
    Ok(())
}
