//! Scripted models, and what their users get.

mod calls;
mod frames;
mod maker;
mod spellings;
mod values;

use std::{path::Path, process::Command, sync::LazyLock};

use hearthmesh_model::language::tiny;
use hearthmesh_text::{Allowed, Text};
use serde_json::Value;

use crate::{
    Choice, Failure, Verdict,
    parser::{Tokens, vocabulary},
    plan::{Plan, Terms, Wishes},
    shaper::Shaper,
};

static TEXT: LazyLock<Text> = LazyLock::new(|| Text::new(&tiny().metadata).unwrap());
static TOKENS: LazyLock<Tokens> = LazyLock::new(|| {
    let (mut words, ends) = vocabulary(&TEXT);
    words.push(THINK.into());
    Tokens::new((words, ends)).unwrap()
});
/// The models that think under this mark have a token for it.
const THINK: &str = "[THINK]";

fn plan(text: &Text, allowed: &Allowed, coerces: bool) -> anyhow::Result<Plan<'static>> {
    Plan::new(
        &TOKENS,
        Terms {
            format: text.calls().clone(),
            allowed: allowed.clone(),
            wishes: Wishes { coerces, ..Wishes::default() },
        },
    )
}

fn under(schema: &Value) -> Allowed {
    Allowed { schema: Some(schema.clone()), ..Allowed::default() }
}

/// What a user gets of all that a model has `said`. The error is none if a token is banned.
fn given(plan: &Plan, said: &str) -> Result<String, Option<Failure>> {
    let (mut shaper, mut text) = (Shaper::new(plan), Vec::new());
    let mark = said.starts_with(THINK).then_some(TEXT.vocabulary() as u32);
    let rest = TEXT.encode(said.strip_prefix(THINK).unwrap_or(said)).unwrap();
    for own in mark.into_iter().chain(rest).chain([TEXT.ends()[0]]) {
        let Verdict::Taken(step) = shaper.offer(Choice { own, instead: None }, false) else {
            return Err(None);
        };
        step.failure.map_or(Ok(()), |it| Err(Some(it)))?;
        text.extend(step.text);
    }
    Ok(String::from_utf8(text).unwrap())
}

fn tokens_in(mask: &[u8]) -> Vec<u32> {
    (0..8 * mask.len() as u32).filter(|it| mask[*it as usize / 8] >> (it % 8) & 1 == 1).collect()
}

/// The test model's text, with the chat template that a real model was published with.
fn published(name: &str) -> Text {
    let output_of = |command: &mut Command| {
        let output = command.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/fetch-models");
    let archive = output_of(Command::new(script).arg("templates"));
    let read = "import sys, zipfile; sys.stdout.buffer.write(zipfile.ZipFile(sys.argv[1]).read(sys.argv[2]))";
    let member = format!("trl/chat_templates/{name}.jinja");
    with_template(&output_of(Command::new("python3").args(["-c", read, archive.trim(), &member])))
}

fn with_template(source: &str) -> Text {
    let mut metadata = tiny().metadata;
    metadata.set_text("tokenizer.chat_template", source);
    Text::new(&metadata).unwrap()
}
