//! `tokenize FILE.gguf [TEMPLATE]`: answers each line of JSON with one, for `scripts/compare-text`.
//!
//! A string gets its ids as a prompt, and their text. An object of variables gets what the
//! template in the file `TEMPLATE` makes of them, and whether its own format of calls is used. A pair of
//! a template and its variables gets the text or the error.

use std::{env, error::Error, fs, io};

use hearthmesh_model::language::Gguf;
use hearthmesh_text::{CallFormat, Decoder, Template, Text};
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
            Value::Array(pair) => {
                let source = pair[0].as_str().ok_or("no template")?;
                let variables = pair[1].as_object().ok_or("no object")?;
                let template = Template::new(source, "<s>", "</s>");
                json!(
                    template.and_then(|it| it.render_with(variables)).map_err(|it| it.to_string())
                )
            }
            variables => {
                let template = template.as_ref().ok_or("name a template")?;
                let rendered = template.render_with(variables.as_object().ok_or("no object")?);
                json!([rendered.ok(), CallFormat::of(template).is_native])
            }
        };
        println!("{answer}");
    }
    Ok(())
}
