//! gpt-oss's chat format. An answer is several messages, each with a header that names its channel:
//! thinking, then perhaps a remark and a call, or else the final words.

use std::mem::take;

use serde_json::Value;

pub(super) const THINKING: &str = "<|channel|>analysis<|message|>";
pub(super) const FINAL: &str = "<|channel|>final<|message|>";
pub(super) const END: &str = "<|end|>";
/// Begins each message but the first, whose beginning is in the prompt.
pub(super) const NEXT: &str = "<|start|>assistant";
/// What stands before and after the name of a tool that is called.
pub(super) const CALL: [&str; 2] =
    ["<|channel|>commentary to=functions.", " <|constrain|>json<|message|>"];

/// None of these is part of an answer's words.
const FRAMES: [&str; 6] = [
    THINKING,
    FINAL,
    END,
    NEXT,
    "<|channel|>commentary<|message|>",
    "<|channel|>final <|constrain|>json<|message|>",
];

/// Whether the `source` of a template writes this format.
pub(super) fn are_in(source: &str) -> bool {
    source.contains(FINAL)
}

/// Whether messages are framed with this token.
pub(super) fn uses(token: &str) -> bool {
    FRAMES.iter().any(|frame| frame.contains(token))
}

/// Gives `tool` an empty description if it has none, since the template fails without one.
pub(super) fn describe(tool: &mut Value) {
    if tool["function"].is_object() && tool["function"]["description"].is_null() {
        tool["function"]["description"] = "".into();
    }
}

/// Takes the words out of `held`, drops the frames, and leaves what may be the start of one. If the text
/// `is_last`, a frame that was cut off is dropped too.
pub(super) fn take_words(held: &mut String, is_last: bool) -> String {
    let (text, mut words) = (take(held), String::new());
    let mut rest = text.as_str();
    while let Some(letter) = rest.chars().next() {
        if let Some(after) = FRAMES.iter().find_map(|frame| rest.strip_prefix(frame)) {
            rest = after;
        } else if FRAMES.iter().any(|frame| frame.starts_with(rest))
            && (!is_last || rest.contains("|>"))
        {
            *held = rest.into();
            break;
        } else {
            words.push(letter);
            rest = &rest[letter.len_utf8()..];
        }
    }
    words
}
