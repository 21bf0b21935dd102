//! Holds honest engines to the noise bound. `scripts/survey` runs this on every core and adds up.
//!
//! `survey_bound audit|whole MODEL.gguf STAGES RUNS INPUT...` prints a line of JSON for each hop. An
//! `INPUT` is a recording, whose own outputs are scored too; or a number of rows, to which each prompt
//! on the standard input is cut before it goes to every stage in every class. The built-in engine
//! runs each `RUNS` times, or after an `INPUT` that is a URL, that backend does.
//!
//! With `audit` each hop gets only as many shadows as an auditor would run. With `whole` it gets all.

use std::{error::Error, io::stdin, sync::Arc};

use hearthmesh_audit::{Block, Calibrated, Transformer};
use hearthmesh_emulator::Recording;
use hearthmesh_engine::{Backend, Guarded, Options, Remote, Step, classes, open};
use hearthmesh_model::{Class, Element, Matrix, Model, Tensor};
use hearthmesh_protocol::Stage;
use hearthmesh_text::Text;
use rand::Rng;
use serde_json::json;

type Outcome = Result<(), Box<dyn Error>>;

struct Survey<'a> {
    model: Model,
    is_whole: bool,
    runs: usize,
    url: Option<&'a str>,
}

impl Survey<'_> {
    fn recording(&self, file: &str) -> Outcome {
        let stages = &self.model.language().ok_or("not a language model")?.manifest().stages;
        let mut position = 0;
        let Recording { block, input: x, outputs } = Recording::open_session(file, |layers| {
            position = stages.iter().position(|it| it.layers == layers).expect("one of the stages");
            Ok(self.model.transformer(position))
        })?;
        for (class, ways) in outputs {
            ways.iter().for_each(|(way, y)| self.score(&block, (file, way), class, [&x, y]));
            self.serve(file, position, &self.engine(position, class)?, &[&x]);
        }
        Ok(())
    }

    fn prompts(&self, rows: usize) -> Outcome {
        let language = self.model.language().ok_or("not a language model")?;
        let (text, mut inputs) = (Text::of(language.ends()?)?, Vec::new());
        for line in stdin().lines() {
            let tokens = text.prompt(&serde_json::from_str::<String>(&line?)?)?;
            inputs.push(language.embed(&tokens[..rows.min(tokens.len())]));
        }
        for position in 0..self.model.stages() {
            let name = format!("ordinary.{rows}.prompts.stage{}.", position + 1);
            for class in classes(&self.model) {
                let engine = self.engine(position, class)?;
                self.serve(&name, position, &engine, &inputs.iter().collect::<Vec<_>>());
            }
            inputs.iter_mut().for_each(|x| *x = self.model.block(position).reference(x));
        }
        Ok(())
    }

    fn engine(&self, position: usize, class: Class) -> Result<Guarded, Box<dyn Error>> {
        let backend: Arc<dyn Backend> = match self.url.zip(Stage::at(position)) {
            Some((url, at)) => Arc::new(Remote::new(url, at).with_sessions(self.model.width(), 1)),
            None => open(&self.model, position, class, &Options::default())?,
        };
        Ok(Guarded::new(backend, class, Guarded::ASSUMED_SIZES))
    }

    fn serve(&self, file: &str, position: usize, engine: &Guarded, inputs: &[&Matrix]) {
        let way = if self.url.is_some() { "backend" } else { "built-in" };
        for x in inputs.iter().flat_map(|x| std::iter::repeat_n(x, self.runs)) {
            let dither = rand::random();
            let Some(y) = run(engine, x, dither) else { continue };
            let stage = self.model.transformer(position).with_dither(dither);
            self.score(&stage, (file, way), engine.class, [x, &y]);
        }
    }

    fn score(
        &self,
        stage: &Transformer,
        (file, way): (&str, &str),
        class: Class,
        [x, y]: [&Matrix; 2],
    ) {
        let stage = stage.with_seed(rand::random());
        let (drifts, is_hit, computed) = if self.is_whole {
            let bound = stage.bound(x, class);
            let alone = bound.rows().iter().enumerate().map(|(at, it)| it.drift(y.row(at)));
            (alone.collect(), bound.drift(y).iter().any(|drift| *drift > 1.0), 0)
        } else {
            let (found, computed) = stage.audit(x, y, class);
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

/// A prompt in chunks, then up to two rows by themselves. Rounded as a volunteer signs it.
fn run(engine: &Guarded, x: &Matrix, dither: u64) -> Option<Matrix> {
    let prompt = x.rows().saturating_sub(rand::rng().random_range(0..=2)).max(1);
    let starts: Vec<_> = (0..prompt).step_by(128).chain(prompt..=x.rows()).collect();
    let (session, mut values) = (dither | 1, Some(Vec::new()));
    for rows in starts.windows(2) {
        let input = Tensor::round(&x.slice(rows[0]..rows[1]), Element::F32);
        let y = engine.run_steps(&[Step { session, position: rows[0], input, dither }]).remove(0);
        values = values.zip(y.ok()).map(|(had, y)| [&had[..], y.unpack().values()].concat());
    }
    engine.close(session);
    Some(Tensor::round(&Matrix::new(x.width(), values?).ok()?, engine.class.element()).unpack())
}

/// The median, the mean and the worst.
fn summary(mut drifts: Vec<f32>) -> [f32; 3] {
    drifts.sort_by(f32::total_cmp);
    let mean = drifts.iter().sum::<f32>() / drifts.len() as f32;
    [drifts[drifts.len() / 2], mean, drifts[drifts.len() - 1]].map(|drift| drift.min(f32::MAX))
}

fn main() -> Outcome {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [mode, model, stages, runs, inputs @ ..] = &arguments[..] else {
        return Err("usage: survey_bound audit|whole MODEL.gguf STAGES RUNS INPUT...".into());
    };
    let model = hearthmesh_audit::Form::open(None, model.as_ref(), stages.parse()?)?.0;
    let mut survey = Survey { model, is_whole: mode == "whole", runs: runs.parse()?, url: None };
    for input in inputs {
        match input.parse() {
            Ok(rows) => survey.prompts(rows)?,
            Err(_) if input.starts_with("http://") => survey.url = Some(input),
            Err(_) => survey.recording(input)?,
        }
    }
    Ok(())
}
