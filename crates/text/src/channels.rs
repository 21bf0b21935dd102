//! gpt-oss's chat format. An answer is several messages, each with a header that names its channel:
//! thinking, then perhaps a remark and a call, or else the final words.

use serde_json::{Value, json};

use super::history::calls_of;

pub(super) const THINKING: &str = "<|channel|>analysis<|message|>";
pub(super) const FINAL: &str = "<|channel|>final<|message|>";
pub(super) const END: &str = "<|end|>";
/// Begins each message but the first, whose beginning is in the prompt.
pub(super) const NEXT: &str = "<|start|>assistant";
/// The final words have this header if they are JSON.
pub(super) const FINAL_JSON: &str = "<|channel|>final <|constrain|>json<|message|>";
/// What usually stands before and after the name of a tool that is called.
pub(super) const CALL: [&str; 2] =
    ["<|channel|>commentary to=functions.", " <|constrain|>json<|message|>"];
/// All that may stand before it.
pub(super) const CALL_OPENINGS: [&str; 3] =
    [CALL[0], "<|channel|>analysis to=functions.", "<|start|>assistant to=functions."];
/// The same in an answer's first message. Each of those ends with this.
pub(super) const FIRST_CALL_OPENING: &str = " to=functions.";
/// All that may stand after it, in llguidance's Lark.
pub(super) const AFTER_NAME_RULE: &str =
    r"/(<\|channel\|>(commentary|analysis))?( ?<\|constrain\|> ?json| json| code)?<\|message\|>/";
const CHANNEL: &str = "<|channel|>";
const HEADER_END: &str = "<|message|>";
/// No header that names a format is longer.
const HEADER_BYTES_MAX: usize = 80;
const REMARK: &str = "<|channel|>commentary<|message|>";
const USER: &str = "<|start|>user<|message|>";

/// None of these is part of an answer's words.
const FRAMES: [&str; 6] = [THINKING, FINAL, END, NEXT, REMARK, FINAL_JSON];

/// What a text begins with. Each length is in bytes.
pub(super) enum Start<'a> {
    /// So much that has no frame in it.
    Text(usize),
    Frame {
        length: usize,
        opens_thinking: bool,
    },
    /// The whole header of a call.
    Call {
        length: usize,
        name: &'a str,
    },
    /// Nothing, or what may yet become a frame or a header.
    Unsure,
}

/// Whether the `source` of a template writes this format.
pub(super) fn are_in(source: &str) -> bool {
    source.contains(FINAL)
}

/// Whether messages are framed with this token.
pub(super) fn uses(token: &str) -> bool {
    FRAMES.iter().any(|frame| frame.contains(token))
}

/// The bytes at the start of `text` that frame a message of the assistant's words.
pub(super) fn before_words(text: &str) -> usize {
    let rest = text.strip_prefix(NEXT).unwrap_or(text);
    let words = [FINAL, FINAL_JSON, REMARK].iter().find_map(|it| rest.strip_prefix(it));
    text.len() - words.unwrap_or(rest).len()
}

/// Gives `tool` an empty description if it has none, since the template fails without one.
pub(super) fn describe(tool: &mut Value) {
    if tool["function"].is_object() && tool["function"]["description"].is_null() {
        tool["function"]["description"] = "".into();
    }
}

/// Whether the template with this `source` can be lent [remarks](lend_remarks).
pub(super) fn takes_remarks(source: &str) -> bool {
    are_in(source) && source.contains(USER)
}

/// The words beside a call are a remark, which the template cannot write. As a turn of the assistant's they
/// would be final words, and end the thinking. So they go through it as the user's, with the thinking
/// that came before them if no final words follow. [`take_remarks_back`] makes them the assistant's.
pub(super) fn lend_remarks(messages: Vec<Value>, thinking_key: &str) -> Vec<Value> {
    let is_final = |it: &Value| it["role"] == "assistant" && calls_of(it).is_empty();
    let running = messages.iter().rposition(is_final).unwrap_or(0);
    let lent = |header: &str, said: &str| json!({ "role": "user", "content": format!("{NEXT}{header}{said}") });
    let mut all = Vec::new();
    for (at, mut message) in messages.into_iter().enumerate() {
        if !calls_of(&message).is_empty() && message["content"] != "" {
            let words = std::mem::replace(&mut message["content"], "".into());
            let thought = message.as_object_mut().and_then(|it| it.shift_remove(thinking_key));
            let thought = thought.as_ref().and_then(Value::as_str).filter(|_| at >= running);
            all.extend(thought.map(|it| lent(THINKING, it)));
            all.extend(words.as_str().map(|it| lent(REMARK, it)));
        }
        all.push(message);
    }
    all
}

/// See [`lend_remarks`].
pub(super) fn take_remarks_back(prompt: &str) -> String {
    prompt.replace(&format!("{USER}{NEXT}{CHANNEL}"), &format!("{NEXT}{CHANNEL}"))
}

/// The header that `text` begins with, if that names a format after its channel, or may yet.
fn header_with_format(text: &str, is_last: bool) -> Option<Start<'static>> {
    let start = &text[..text.floor_char_boundary(HEADER_BYTES_MAX)];
    let named = start.strip_prefix(CHANNEL)?;
    let rest = ["analysis", "commentary", "final"].iter().find_map(|it| named.strip_prefix(it))?;
    let Some((format, after)) = rest.split_once(HEADER_END) else {
        return (!is_last && text.len() < HEADER_BYTES_MAX).then_some(Start::Unsure);
    };
    let is_format = !format.replace("<|constrain|>", "").contains(['<', '=', '\n']);
    let (length, opens_thinking) = (start.len() - after.len(), named.starts_with("analysis"));
    is_format.then_some(Start::Frame { length, opens_thinking })
}

/// What `text` begins with, which may be an answer's very first, or its very last. A frame that the
/// answer's end cuts off stays unsure.
pub(super) fn start_of(text: &str, is_first: bool, is_last: bool) -> Start<'_> {
    let openings = || CALL_OPENINGS.into_iter().chain(is_first.then_some(FIRST_CALL_OPENING));
    if let Some(rest) = openings().find_map(|opening| text.strip_prefix(opening)) {
        let Some((header, after)) = rest.split_once(HEADER_END) else { return Start::Unsure };
        let name = header.split([' ', '<']).next().unwrap_or_default();
        return Start::Call { length: text.len() - after.len(), name };
    }
    let may_go_on = |rest: &str| !is_last || rest.contains("|>");
    if may_go_on(text) && openings().any(|opening| opening.starts_with(text)) {
        return Start::Unsure;
    }
    if let Some(frame) = FRAMES.into_iter().find(|frame| text.starts_with(frame)) {
        return Start::Frame { length: frame.len(), opens_thinking: frame == THINKING };
    }
    if let Some(header) = header_with_format(text, is_last) {
        return header;
    }
    let begins_a_mark = |rest: &str| {
        let mut marks = FRAMES.iter().chain(&CALL_OPENINGS);
        marks.any(|mark| rest.starts_with(mark) || (mark.starts_with(rest) && may_go_on(rest)))
            || header_with_format(rest, is_last).is_some()
    };
    let mut places = text.match_indices('<').map(|(at, _)| at);
    match places.find(|at| begins_a_mark(&text[*at..])).unwrap_or(text.len()) {
        0 => Start::Unsure,
        length => Start::Text(length),
    }
}
