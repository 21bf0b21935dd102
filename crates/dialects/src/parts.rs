//! The text of a message's content, which may be a list of parts.

use serde_json::Value;

use super::fields::text_of;

/// The text of some `content`: a string, or a list of parts of these `kinds`.
pub(crate) fn words_of(content: &Value, kinds: &[&str]) -> Result<String, String> {
    join(content, kinds, |_| None)
}

/// The same for a tool's result. What the model cannot read becomes a note, and is counted in `left_out`.
/// A refusal would end an agent's session, since its user cannot take the part out of its history.
pub(crate) fn result_of(
    content: &Value,
    kinds: &[&str],
    left_out: &mut usize,
) -> Result<String, String> {
    join(content, kinds, |kind| {
        let note = match kind {
            "image" | "image_url" | "input_image" => {
                "[A picture was left out here, since you can read only text.]"
            }
            "document" | "file" | "input_file" => {
                "[A file was left out here, since you can read only text.]"
            }
            "audio" | "input_audio" => {
                "[A recording was left out here, since you can read only text.]"
            }
            _ => return None,
        };
        *left_out += 1;
        Some(note)
    })
}

fn join(
    content: &Value,
    kinds: &[&str],
    mut note_for: impl FnMut(&str) -> Option<&'static str>,
) -> Result<String, String> {
    let part = |part| match text_of(part, "type") {
        Ok(kind) if kinds.contains(&kind) => text_of(part, "text"),
        Ok(kind) => note_for(kind)
            .ok_or_else(|| format!("a part of type `{kind:.64}` is not supported, only text")),
        Err(_) => Err("each part of its content needs a `type`".into()),
    };
    match content {
        Value::String(text) => Ok(text.clone()),
        Value::Array(parts) => {
            Ok(parts.iter().map(part).collect::<Result<Vec<_>, _>>()?.join("\n"))
        }
        _ => Err("its `content` must be text, or a list of parts".into()),
    }
}
