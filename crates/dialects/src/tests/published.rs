//! The test model's text, with the chat template that a real model was published with.

use std::{path::Path, process::Command};

use hearthmesh_model::language::tiny;
use hearthmesh_text::Text;

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub(crate) fn published(name: &str) -> Text {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/fetch-models");
    let archive = output_of(Command::new(script).arg("templates"));
    let read = "import sys, zipfile; sys.stdout.buffer.write(zipfile.ZipFile(sys.argv[1]).read(sys.argv[2]))";
    let member = format!("trl/chat_templates/{name}.jinja");
    with_template(&output_of(Command::new("python3").args(["-c", read, archive.trim(), &member])))
}

pub(crate) fn with_template(source: &str) -> Text {
    let mut metadata = tiny().metadata;
    metadata.set_text("tokenizer.chat_template", source);
    Text::new(&metadata).unwrap()
}
