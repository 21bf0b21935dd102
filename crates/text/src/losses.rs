//! Finds what a template leaves out of a conversation without a word.
//!
//! That depends on the conversation's shape: Mistral's templates write the system message only if the
//! user spoke last. So the template is shown the same shape, with a numbered marker for each thing said.

use std::collections::HashSet;

use serde_json::Value;

/// Digits, since no template escapes those or changes their case.
const MARKER: &str = "7305186429";
const NUMBER_DIGITS: usize = 8;

/// A kind of thing that a template can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Loss {
    SystemMessage,
    Words,
    WordsBesideCall,
    Call,
    Result,
    Tool,
}

impl Loss {
    /// For the user.
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::SystemMessage => "a system message",
            Self::Words => "the words of a message",
            Self::WordsBesideCall => "the assistant's words beside a call",
            Self::Call => "a call to a tool",
            Self::Result => "a tool's result",
            Self::Tool => "one of the tools",
        }
    }
}

/// A conversation with markers.
pub(super) struct Marked {
    pub messages: Vec<Value>,
    pub tools: Vec<Value>,
    /// What each marker stands for, by its number.
    meanings: Vec<Loss>,
}

impl Marked {
    /// Thinking gets no marker, since templates leave that of earlier turns out on purpose.
    pub(super) fn new(messages: &[Value], tools: &[Value]) -> Self {
        let (mut messages, mut tools) = (messages.to_vec(), tools.to_vec());
        let mut meanings = Vec::new();
        let mut mark = |said: Option<&mut Value>, meaning| {
            if let Some(Value::String(text)) = said
                && !text.trim().is_empty()
            {
                *text = format!("{MARKER}{:0NUMBER_DIGITS$}", meanings.len());
                meanings.push(meaning);
            }
        };
        for message in &mut messages {
            let meaning = match message["role"].as_str() {
                Some("system") => Loss::SystemMessage,
                Some("tool") => Loss::Result,
                _ if message["tool_calls"].is_array() => Loss::WordsBesideCall,
                _ => Loss::Words,
            };
            mark(message.get_mut("content"), meaning);
            let calls = message.get_mut("tool_calls").and_then(Value::as_array_mut);
            for call in calls.into_iter().flatten() {
                mark(call.pointer_mut("/function/name"), Loss::Call);
            }
        }
        for tool in &mut tools {
            mark(tool.pointer_mut("/function/name"), Loss::Tool);
        }
        Self { messages, tools, meanings }
    }

    /// Each kind of thing that is missing from the `prompt` that a template made of it.
    pub(super) fn losses(&self, prompt: &str) -> Vec<Loss> {
        let numbers = prompt.split(MARKER).skip(1);
        let kept: HashSet<usize> =
            numbers.filter_map(|rest| rest.get(..NUMBER_DIGITS)?.parse().ok()).collect();
        let mut losses = Vec::new();
        for (number, meaning) in self.meanings.iter().enumerate() {
            if !kept.contains(&number) && !losses.contains(meaning) {
                losses.push(*meaning);
            }
        }
        losses
    }
}
