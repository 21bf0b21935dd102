//! `token_cost FILE.gguf`: what a gateway pays for a token, and a few prompts' worth of text.

use std::{env, error::Error, hint::black_box, time::Instant};

use hearthmesh_audit::Calibrated;
use hearthmesh_model::Model;
use hearthmesh_text::{Sampling, Text};

/// The least of several tries, since other work only ever adds to it.
fn microseconds<T>(mut work: impl FnMut() -> T) -> u128 {
    let time = |_| {
        let started = Instant::now();
        black_box(work());
        started.elapsed().as_micros()
    };
    (0..15).map(time).min().expect("it tried")
}

fn main() -> Result<(), Box<dyn Error>> {
    let model = Model::open_or_split(env::args().nth(1).ok_or("name a model")?.as_ref(), 2)?;
    let language = model.language().ok_or("that is no language model")?;
    let (text, prose) = (Text::of(language.ends()?)?, include_str!("../../ledger/docs/ledger.md"));
    let tokens = text.prompt(prose)?;
    println!("tokenizing {} tokens: {} µs", tokens.len(), microseconds(|| text.prompt(prose)));
    println!("embedding them: {} µs", microseconds(|| language.embed(&tokens)));
    let y = language.reference_from(0, &language.embed(&tokens[..32]));
    for rows in [1, 2, 4, 8, 16, 32] {
        let each = microseconds(|| language.logits(&y.slice(0..rows))) / rows as u128;
        println!("the head, {rows} rows at once: {each} µs a row");
    }
    // Repeated, up to the vocabulary of Llama 3.
    let logits = language.logits(&y.slice(31..32));
    let mut logits = Vec::from_iter(logits.row(0).iter().copied().cycle().take(128_256));
    for (temperature, top_p, logprobs) in
        [(0.0, 1.0, None), (1.0, 1.0, None), (1.0, 0.9, None), (0.0, 1.0, Some(20))]
    {
        let sampling = Sampling { temperature, top_p, logprobs, ..Sampling::default() };
        println!(
            "{sampling:?}: {} µs",
            microseconds(|| sampling.pick(&mut logits, &Default::default()))
        );
    }
    Ok(())
}
