//! Holds recorded sessions, and the built-in engine on their inputs, to the noise bound.
//!
//! `survey_bound audit|whole MODEL.gguf STAGES DITHERS RECORDING...` prints a line of JSON for each
//! hop. The engine runs each input `DITHERS` times. With `audit` each hop has fresh shadows, and only
//! as many as an auditor would run. With `whole` an input's hops share one whole bound.
//! `scripts/sessions/summarise.py` adds up.

use std::error::Error;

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

/// The median, the mean and the worst.
fn summary(mut drifts: Vec<f32>) -> [f32; 3] {
    drifts.sort_by(f32::total_cmp);
    let mean = drifts.iter().sum::<f32>() / drifts.len() as f32;
    [drifts[drifts.len() / 2], mean, drifts[drifts.len() - 1]].map(|drift| drift.min(f32::MAX))
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [mode, model, stages, dithers, files @ ..] = &arguments[..] else {
        return Err("usage: survey_bound audit|whole MODEL.gguf STAGES DITHERS RECORDING...".into());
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
            let fresh = || block.with_seed(rand::random());
            let whole = (mode == "whole").then(|| fresh().bound(&x, class));
            let ours = (0..dithers).filter_map(|_| Some(("built-in".into(), run(&engine, &x)?)));
            for (way, y) in ways.into_iter().chain(ours) {
                let (drifts, is_hit, computed) = if let Some(bound) = &whole {
                    let alone = bound.rows().iter().enumerate().map(|(at, it)| it.drift(y.row(at)));
                    (alone.collect(), bound.drift(&y).iter().any(|drift| *drift > 1.0), 0)
                } else {
                    let (found, computed) = fresh().audit(&x, &y, class);
                    let norm = |row| found.error.row(row).iter().map(|e| e * e).sum::<f32>().sqrt();
                    ((0..x.rows()).map(norm).collect(), found.beyond.is_some(), computed)
                };
                let hop = json!({
                    "file": file, "class": class, "way": way, "rows": x.rows(), "hit": is_hit,
                    "finite": y.values().iter().all(|value| value.is_finite()),
                    "drifts": summary(drifts), "passes": 1.0 + computed as f32 / x.rows() as f32,
                });
                println!("{hop}");
            }
        }
    }
    Ok(())
}
