//! `tokenize FILE.gguf [TEMPLATE]`: answers each line of JSON with one, for `scripts/compare-text`.
//!
//! A string gets its ids as a prompt, and their text. A list of `[role, content]` gets what the
//! template in the file `TEMPLATE` makes of it.

use std::{env, error::Error, fs, io};

use hearthmesh_model::{
    language::Gguf,
    text::{Decoder, Message, Template, Text},
};
use serde_json::{Value, json};

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = env::args().skip(1);
    let text = Text::new(&Gguf::open(args.next().ok_or("name a model")?.as_ref())?.metadata)?;
    let template = args.next().map(fs::read_to_string).transpose()?;
    let template = template.map(|source| Template::new(&source, "<s>", "</s>")).transpose()?;
    for line in io::stdin().lines() {
        let answer = match serde_json::from_str(&line?)? {
            Value::String(prompt) => {
                let (ids, mut decoder) = (text.prompt(&prompt)?, Decoder::default());
                let shown: String =
                    ids.iter().map(|id| decoder.push(text.shown(*id), &[]).0).collect();
                json!([ids, shown])
            }
            turns => {
                let turns: Vec<(String, String)> = serde_json::from_value(turns)?;
                let turns =
                    turns.into_iter().map(|it| Message { role: it.0.leak(), content: it.1 });
                let template = template.as_ref().ok_or("name a template")?;
                json!(template.render(&turns.collect::<Vec<_>>()).ok())
            }
        };
        println!("{answer}");
    }
    Ok(())
}
