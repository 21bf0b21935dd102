//! How far honest routes stray from the reference: the figures behind the limit for a moved answer,
//! and the share of steps that volunteers replace.
//!
//! `survey_routes MODEL CLASS TOKENS < PROMPTS` serves each line of its input, a JSON string, on
//! eight stages of the built-in engine, and picks so many tokens greedily. It prints a line of JSON for
//! each. `scripts/survey` runs this on every core and adds up.

use std::{error::Error, io::stdin, sync::Arc};

use hearthmesh_audit::{Calibrated, Expected, Form};
use hearthmesh_engine::{Backend, Checked, Guarded, Options, References, Step, open};
use hearthmesh_model::{Class, Element, Tensor};
use hearthmesh_text::Text;
use serde_json::json;

const STAGES: usize = 8;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [model, class, tokens] = &arguments[..] else {
        return Err("usage: survey_routes MODEL CLASS TOKENS < PROMPTS".into());
    };
    let (model, class, tokens): (_, Class, usize) =
        (Form::open(None, model.as_ref(), STAGES)?.0, class.parse()?, tokens.parse()?);
    let language = model.language().ok_or("not a language model")?;
    let text = Text::of(language.ends()?)?;
    let volunteer = |position| -> Result<_, Box<dyn Error>> {
        let coarse = open(&model, position, class, &Options::default());
        let References { floats, .. } = References::open(&model, position, &Options::default(), 0)?;
        let guarded = Arc::new(Guarded::new(coarse?, class, Guarded::ASSUMED_SIZES));
        Ok(Checked::new(guarded, floats, model.block(position), class))
    };

    for line in stdin().lines() {
        let route = (0..STAGES).map(volunteer).collect::<Result<Vec<_>, _>>()?;
        let mut all = text.prompt(&serde_json::from_str::<String>(&line?)?)?;
        let (prompt, mut position, mut steps) = (all.len(), 0, vec![Vec::new(); STAGES + 1]);
        while all.len() < prompt + tokens {
            let end = all.len().min(position + 128);
            steps[0].push(Tensor::round(&language.embed(&all[position..end]), Element::F32));
            for (at, stage) in route.iter().enumerate() {
                let input = steps[at].last().ok_or("no step")?.clone();
                let step = Step { session: 1, position, input, dither: rand::random() };
                let output = stage.run_steps(&[step]).remove(0)?;
                steps[at + 1].push(Tensor::round(&output.unpack(), class.element()));
            }
            let y = steps[STAGES].last().ok_or("no step")?.unpack();
            if end == all.len() {
                let logits = language.logits(&y.slice(y.rows() - 1..y.rows()));
                all.extend(
                    (0..).zip(logits.values()).max_by(|a, b| a.1.total_cmp(b.1)).map(|it| it.0),
                );
            }
            position = end;
        }
        let whole =
            |at: usize| Tensor::join(&steps[at], 0..position).expect("whole steps").unpack();
        let mut expected = Expected::new(&model, whole(0)).for_classes([class]);
        let replaced: Vec<_> = route.iter().map(Checked::replaced).collect();
        let nats = expected.divergence(&whole(STAGES), prompt - 1);
        println!(
            "{}",
            json!({ "class": class, "prompt": prompt, "replaced": replaced, "nats": nats })
        );
    }
    Ok(())
}
