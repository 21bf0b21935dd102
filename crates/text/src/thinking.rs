//! Tells what a reasoning model thinks from what it then answers.
//!
//! Invariants:
//! - Thinking comes first, and once. A mark later in the answer is plain text, unless it is of [`channels`].
//! - What a [`Splitter`] gives out is, joined, the same however the text was cut.

use serde::{Deserialize, Serialize};

use super::channels::{self, Start};

/// What opens and what closes the thinking, in the templates that have any.
const MARKS: [(&str, &str); 7] = [
    ("<think>", "</think>"),
    ("[THINK]", "[/THINK]"),
    ("<seed:think>", "</seed:think>"),
    ("<thought>", "</thought>"),
    ("<|START_THINKING|>", "<|END_THINKING|>"),
    (channels::THINKING, channels::END),
    ("<|channel>thought", "<channel|>"),
];
/// Models write these, and their closing ones, on lines of their own.
const MARKS_ON_LINES: [&str; 3] = ["<think>", "<thought>", "<|channel>thought"];
/// Around a mark these belong to neither the thinking nor the answer.
pub(super) const BLANKS: [char; 4] = [' ', '\t', '\r', '\n'];
/// Any number of them, in llguidance's Lark.
pub(super) const BLANKS_RULE: &str = r"/[ \t\r\n]*/";

/// The two marks between which a model thinks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(usize);

impl Marks {
    pub(super) const CHANNELS: Self = Self(5);

    /// Those that the `source` of a template names, if any.
    pub(super) fn of(source: &str) -> Option<Self> {
        if channels::are_in(source) {
            return Some(Self::CHANNELS);
        }
        let is_named =
            |(open, close): &(&str, &str)| source.contains(open) || source.contains(close);
        // Other templates end their turns as channels end thinking.
        (0..MARKS.len()).map(Self).find(|it| *it != Self::CHANNELS && is_named(&MARKS[it.0]))
    }

    /// Whether they are written with this token.
    pub(super) fn uses(self, token: &str) -> bool {
        // Gemma 4's opening mark is a token and a word.
        [self.open().trim_end_matches("thought"), self.close()].contains(&token)
            || (self == Self::CHANNELS && channels::uses(token))
    }

    pub(super) fn open(self) -> &'static str {
        MARKS[self.0].0
    }

    pub(super) fn close(self) -> &'static str {
        MARKS[self.0].1
    }

    /// How the answer to `prompt` begins. A template that is told not to think closes the marks itself.
    pub(super) fn after(self, prompt: &str) -> Thinking {
        match prompt.trim_end_matches(BLANKS) {
            prompt if prompt.ends_with(self.open()) => Thinking::Begun(self),
            prompt if prompt.ends_with(self.close()) => Thinking::None,
            _ => Thinking::Optional(self),
        }
    }

    /// Ends `prompt` with all that the model has `thought` before its answer.
    pub(super) fn add_thought(self, prompt: &mut String, thought: &str) {
        let gap = if MARKS_ON_LINES.contains(&self.open()) { "\n" } else { "" };
        // A template that is told not to think has closed the marks.
        if let Some(before) = prompt.trim_end_matches(BLANKS).strip_suffix(self.close()) {
            prompt.truncate(before.len());
        }
        if let Some(before) = prompt.trim_end_matches(BLANKS).strip_suffix(self.open()) {
            prompt.truncate(before.len());
        }
        let after = if self == Self::CHANNELS { channels::NEXT } else { &gap.repeat(2) };
        prompt.extend([self.open(), gap, thought, gap, self.close(), after]);
    }

    /// Ends `prompt` with the answer's first `words`, which are thinking only if they open or close it themselves.
    pub(super) fn prefill(self, prompt: &mut String, words: &str) -> Thinking {
        let is_open = self.after(prompt) == Thinking::Begun(self);
        let Some(thought) = words.trim_start_matches(BLANKS).strip_prefix(self.open()) else {
            if is_open && !words.contains(self.close()) {
                prompt.extend(["\n", self.close(), "\n\n"]);
            } else if prompt.ends_with(channels::NEXT) && !words.starts_with("<|channel|>") {
                *prompt += channels::FINAL;
            }
            *prompt += words;
            return self.after(prompt);
        };
        *prompt += if is_open { thought.trim_start_matches(BLANKS) } else { words };
        if thought.contains(self.close()) { self.after(prompt) } else { Thinking::Begun(self) }
    }
}

/// Whether an answer begins with thinking.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Thinking {
    /// It does not.
    #[default]
    None,
    /// It does if the model begins with the opening mark.
    Optional(Marks),
    /// It does, since the prompt ends with the opening mark.
    Begun(Marks),
}

impl Thinking {
    /// Whether the answer comes in [`channels`].
    pub(super) fn has_channels(self) -> bool {
        matches!(self, Self::Optional(Marks::CHANNELS) | Self::Begun(Marks::CHANNELS))
    }

    /// What follows the thinking in all that a model has `said`.
    pub fn answer_in(self, said: &str) -> String {
        let spans = Splitter::new(self).push(said, true).into_iter();
        spans.filter(|it| it.kind == SpanKind::Answer).map(|it| it.text).collect()
    }
}

/// Takes a model's text as it comes, and tells its thinking from its answer.
#[derive(Clone, Debug, Default)]
pub(super) struct Splitter {
    phase: Phase,
    has_channels: bool,
    /// Some of the text has been given out.
    has_given: bool,
    /// Blanks, and perhaps the start of a mark.
    held: String,
}

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    /// The opening mark may yet come. Some models write it though the prompt has it already.
    Start {
        marks: Marks,
        has_begun: bool,
    },
    /// Nothing but blanks has followed the opening mark.
    Opened(Marks),
    Thought(Marks),
    /// Nothing but blanks has followed the closing mark.
    Closed,
    #[default]
    Answer,
    /// In [`channels`], a later message of thinking.
    Afterthought,
}

/// Some of a model's text, as it was written. It is not empty.
#[derive(Debug)]
pub(super) struct Span {
    pub kind: SpanKind,
    pub text: String,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum SpanKind {
    /// Marks, and the blanks around them.
    Mark,
    Thought,
    Answer,
    /// In [`channels`], the header of a call to the tool of this name.
    Call(String),
}

impl Splitter {
    pub(super) fn new(thinking: Thinking) -> Self {
        let phase = match thinking {
            Thinking::None => Phase::Answer,
            Thinking::Optional(marks) => Phase::Start { marks, has_begun: false },
            Thinking::Begun(marks) => Phase::Start { marks, has_begun: true },
        };
        Self { phase, has_channels: thinking.has_channels(), ..Self::default() }
    }

    /// Whether thinking has begun, and the answer has not.
    pub(super) fn is_thinking(&self) -> bool {
        !matches!(self.phase, Phase::Answer | Phase::Start { has_begun: false, .. })
    }

    /// Takes more `text`. If it is the last, half a mark is plain text.
    pub(super) fn push(&mut self, text: &str, is_last: bool) -> Vec<Span> {
        self.held += text;
        let mut spans = Vec::new();
        while let Some(next) = self.advance(&mut spans, is_last) {
            self.phase = next;
        }
        spans
    }

    /// Moves what belongs to this phase into `spans`. Gives the next phase, if that has begun.
    fn advance(&mut self, spans: &mut Vec<Span>, is_last: bool) -> Option<Phase> {
        let unblank = self.held.trim_start_matches(BLANKS);
        let blanks = self.held.len() - unblank.len();
        let (mark_length, next) = match self.phase {
            Phase::Start { marks, .. } if unblank.starts_with(marks.open()) => {
                (blanks + marks.open().len(), Some(Phase::Opened(marks)))
            }
            Phase::Start { marks, .. } if marks.open().starts_with(unblank) && !is_last => {
                (0, None)
            }
            // SmolLM3 may write only the closing mark, if it has nothing to think.
            Phase::Start { marks, .. }
                if !self.has_channels && unblank.starts_with(marks.close()) =>
            {
                (blanks + marks.close().len(), Some(Phase::Closed))
            }
            Phase::Start { marks, .. }
                if !self.has_channels && marks.close().starts_with(unblank) && !is_last =>
            {
                (0, None)
            }
            Phase::Start { marks, has_begun: true } => (0, Some(Phase::Opened(marks))),
            Phase::Start { has_begun: false, .. } => (0, Some(Phase::Answer)),
            Phase::Opened(_) | Phase::Closed if unblank.is_empty() => (blanks, None),
            Phase::Opened(marks) => (blanks, Some(Phase::Thought(marks))),
            Phase::Closed => (blanks, Some(Phase::Answer)),
            Phase::Thought(marks) => {
                let (held, close) = (&self.held, marks.close());
                let found = held.find(close);
                let mut starts = held.char_indices().map(|(at, _)| at);
                let half = || starts.find(|at| !is_last && close.starts_with(&held[*at..]));
                let end = found.or_else(half).unwrap_or(held.len());
                let thought = held[..end].trim_end_matches(BLANKS).len();
                self.give(SpanKind::Thought, thought, spans);
                found.map_or((0, None), |at| (at - thought + close.len(), Some(Phase::Closed)))
            }
            Phase::Answer if !self.has_channels => {
                self.give(SpanKind::Answer, self.held.len(), spans);
                return None;
            }
            Phase::Answer | Phase::Afterthought => return self.advance_in_channels(spans, is_last),
        };
        self.give(SpanKind::Mark, mark_length, spans);
        next
    }

    fn advance_in_channels(&mut self, spans: &mut Vec<Span>, is_last: bool) -> Option<Phase> {
        let (kind, length, next) = match channels::start_of(&self.held, !self.has_given, is_last) {
            Start::Unsure => return None,
            Start::Text(length) if self.is_thinking() => (SpanKind::Thought, length, self.phase),
            Start::Text(length) => (SpanKind::Answer, length, self.phase),
            Start::Frame { length, opens_thinking: true } => {
                (SpanKind::Mark, length, Phase::Afterthought)
            }
            Start::Frame { length, .. } => (SpanKind::Mark, length, Phase::Answer),
            Start::Call { length, name } => {
                // A call is the last message, and its arguments may quote any frame.
                self.has_channels = false;
                (SpanKind::Call(name.into()), length, Phase::Answer)
            }
        };
        self.give(kind, length, spans);
        Some(next)
    }

    fn give(&mut self, kind: SpanKind, length: usize, spans: &mut Vec<Span>) {
        if length > 0 {
            spans.push(Span { kind, text: self.held.drain(..length).collect() });
            self.has_given = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefill_that_closes_the_open_thinking_gets_no_second_mark() {
        let mut prompt = "<think>\n".to_owned();
        Marks::of(&prompt).unwrap().prefill(&mut prompt, "I know.\n</think>\n\nIt is");
        assert_eq!(prompt, "<think>\nI know.\n</think>\n\nIt is");
    }
}
