//! Converts a model in 8 stages, keeps nothing, and prints what that lost and cost.
//!
//! `conversion_quality MODEL w8|w4 [text=FILE] [without=TECHNIQUE]..`
//!
//! With a text, it scores the positions that `llama-perplexity -c 512` does: the second half of each chunk.

use std::{env, error::Error, fs, io, path::Path, time::Instant};

use hearthmesh_model::language::{
    Ends, Gguf,
    convert::{Options, Quality, Sessions, convert, is_hub_folder, open_hub_folder},
    tiny,
};
use hearthmesh_text::{Text, sessions};

const STAGES: usize = 8;
const CHUNK: usize = 512;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [model, weights, settings @ ..] = &arguments[..] else {
        return Err("give a model's file or `tiny`, and w8 or w4".into());
    };
    let source = match Path::new(model) {
        _ if model == "tiny" => tiny(),
        path if is_hub_folder(path) => open_hub_folder(path)?,
        path => Gguf::open(path)?,
    };
    let ends = Ends::new(source.clone())?;
    let mut options = Options { weights: weights.parse()?, ..Options::default() };
    for setting in settings {
        match setting.split_once('=') {
            Some(("without", name)) => options.without.push(serde_json::from_value(name.into())?),
            Some(("text", file)) => {
                let held_out = chunks(&Text::of(&ends)?, &fs::read_to_string(file)?)?;
                let built_in = sessions(&ends, options.weights)?;
                options.sessions = Some(Sessions { held_out, ..built_in });
            }
            _ => return Err(format!("`{setting}` is no setting").into()),
        }
    }

    let layers = ends.architecture().layers.len();
    let stages: Vec<_> =
        (0..STAGES).map(|at| at * layers / STAGES..(at + 1) * layers / STAGES).collect();
    let (start, mut bytes) = (Instant::now(), [0; 2]);
    let mut quality = convert(&source, &stages, &options, sessions, |position, file| {
        bytes[usize::from(position.is_none())] += file.write(&mut io::sink())?;
        Ok(())
    })?;
    if options.sessions.is_some() {
        let scored = quality.0.chunks(CHUNK).flat_map(|chunk| &chunk[CHUNK / 2..CHUNK - 1]);
        quality = Quality(scored.copied().collect());
    }
    let mut sorted: Vec<f64> = quality.0.iter().map(|it| it.divergence).collect();
    sorted.sort_by(f64::total_cmp);
    let (mean, count) = (quality.divergence(), sorted.len());
    let error = sorted.iter().map(|it| (it - mean).powi(2)).sum::<f64>().sqrt() / count as f64;
    println!(
        "KL {mean:.5} ± {error:.5}, median {:.5}, most {:.2}, same token {:.1}% of {count}; \
         stages {} MB, ends {} MB; {:.1} s",
        sorted[count / 2],
        sorted[count - 1],
        100.0 * quality.agreement(),
        bytes[0] / 1_000_000,
        bytes[1] / 1_000_000,
        start.elapsed().as_secs_f64(),
    );
    Ok(())
}

fn chunks(text: &Text, words: &str) -> Result<Vec<Vec<u32>>, Box<dyn Error>> {
    let (tokens, start) = (text.prompt(words)?, text.prompt("")?);
    let begun = |chunk: &[u32]| [&start, &chunk[start.len()..]].concat();
    Ok(tokens.chunks_exact(CHUNK).map(begun).collect())
}
