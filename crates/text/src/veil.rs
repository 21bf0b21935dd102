//! Keeps what a client wrote from becoming the template's marks, such as the token that opens a system turn.
//!
//! A mark in a client's text gets a [`VEIL`] after its first letter. Neither the template nor the search for
//! marks in the prompt then knows it, and the tokenizer takes the veil out and reads the rest as plain text.
//!
//! Invariant: text that has no mark is not changed.

use std::collections::BTreeSet;

use aho_corasick::{AhoCorasick, Input, MatchKind};
use serde_json::Value;

use super::{
    Marks, channels,
    thinking::BLANKS,
    vocabulary::{Kind, Vocabulary},
};

/// Digits, since no template escapes those. Where a client writes them they are veiled as a mark is, and so stay.
pub(super) const VEIL: &str = "840917362550418273094651";
/// A short one, for [`Cover::Openers`]. Unicode keeps it for programs' own use.
const THIN_VEIL: &str = "\u{fdd0}";

/// How much of a client's text is veiled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cover {
    /// Its marks.
    Marks,
    /// Also each letter with which a mark could begin. A template that joins two texts, or cuts a word out
    /// of one, can make a mark of what was none.
    Openers,
}

/// Finds one model's marks.
pub(super) struct Veil {
    all: AhoCorasick,
    openers: BTreeSet<char>,
    thinking: Option<Marks>,
}

/// For each token, whether it is a mark. Many vocabularies have other whole tokens, for blanks or HTML's tags, and
/// many have marks that they do not call control tokens. Those are in the `sources` of the templates.
pub(super) fn marks_among(vocabulary: &Vocabulary, sources: &[&str]) -> Vec<bool> {
    let is_mark = |(id, (token, kind)): (usize, (&str, Kind))| {
        let is_framed = token.starts_with("<|") || token.starts_with("<｜");
        let is_used =
            || sources.iter().any(|it| it.contains(token)) && token.contains(char::is_alphanumeric);
        let is_end = || vocabulary.ends.contains(&(id as u32));
        kind.is_whole()
            && token.chars().nth(1).is_some()
            && (kind != Kind::Added || is_framed || is_used() || is_end())
    };
    vocabulary.entries().enumerate().map(is_mark).collect()
}

/// Finds the longest of `marks` at the first place that has any.
pub(super) fn finder<'a>(marks: impl IntoIterator<Item = &'a str>) -> AhoCorasick {
    let built = AhoCorasick::builder().match_kind(MatchKind::LeftmostLongest).build(marks);
    built.expect("a vocabulary is far below its limits")
}

impl Veil {
    /// For these `tokens`, and the marks of `thinking`, which templates look for even where they are no tokens.
    pub(super) fn new<'a>(tokens: impl Iterator<Item = &'a str>, thinking: Option<Marks>) -> Self {
        let mut all = Vec::from_iter(tokens.chain([VEIL]));
        all.extend(thinking.iter().flat_map(|it| [it.open(), it.close()]));
        let firsts = all.iter().filter_map(|it| it.chars().next());
        // Roles and keys are written with the others.
        let openers = firsts.filter(|it| !it.is_alphanumeric() && *it != '_').collect();
        Self { all: finder(all), openers, thinking }
    }

    pub(super) fn text(&self, text: &str, cover: Cover) -> String {
        let (mut veiled, mut done) = (String::with_capacity(text.len()), 0);
        while let Some(mark) = self.all.find(Input::new(text).range(done..)) {
            let second = text.ceil_char_boundary(mark.start() + 1);
            self.add(&mut veiled, &text[done..mark.start()], cover);
            veiled.extend([&text[mark.start()..second], VEIL]);
            done = second;
        }
        self.add(&mut veiled, &text[done..], cover);
        veiled
    }

    fn add(&self, veiled: &mut String, without_marks: &str, cover: Cover) {
        if cover == Cover::Marks {
            return *veiled += without_marks;
        }
        let is_opener = |letter| self.openers.contains(&letter);
        for part in without_marks.split_inclusive(is_opener) {
            veiled.extend([part, if part.ends_with(is_opener) { THIN_VEIL } else { "" }]);
        }
    }

    /// Every text in `value`, keys too.
    pub(super) fn value(&self, value: &Value, cover: Cover) -> Value {
        match value {
            Value::String(text) => self.text(text, cover).into(),
            Value::Array(items) => items.iter().map(|it| self.value(it, cover)).collect(),
            Value::Object(fields) => fields
                .iter()
                .map(|(key, it)| (self.text(key, cover), self.value(it, cover)))
                .collect(),
            other => other.clone(),
        }
    }

    /// The same, but an earlier answer may begin with its thinking, as the model wrote that.
    pub(super) fn message(&self, message: &Value, cover: Cover) -> Value {
        let mut veiled = self.value(message, cover);
        if message["role"] == "assistant"
            && let Some(words) = message["content"].as_str()
            && self.thinking.is_some_and(|it| it != Marks::CHANNELS)
        {
            veiled["content"] = self.answer(words, false, cover).into();
        }
        veiled
    }

    /// An answer's first `words`, but for the marks around the thinking that they begin with, or that `is_open`.
    pub(super) fn answer(&self, mut words: &str, mut is_open: bool, cover: Cover) -> String {
        let Some(marks) = self.thinking else { return self.text(words, cover) };
        let mut veiled = String::new();
        if let Some(rest) = words.trim_start_matches(BLANKS).strip_prefix(marks.open()) {
            veiled += &words[..words.len() - rest.len()];
            (words, is_open) = (rest, true);
        }
        if let Some((thought, rest)) = words.split_once(marks.close()).filter(|_| is_open) {
            veiled += &(self.text(thought, cover) + marks.close());
            words = rest;
        }
        let frames = if marks == Marks::CHANNELS { channels::before_words(words) } else { 0 };
        veiled + &words[..frames] + &self.text(&words[frames..], cover)
    }

    /// Of a conversation's two prompts, the one with only its `marks` veiled, unless the template has made further
    /// marks of that.
    pub(super) fn choose(&self, marks: String, openers: &str) -> String {
        let found = |prompt| self.all.find_iter(prompt).map(|it| it.pattern());
        match found(&*marks).eq(found(openers)) {
            true => marks,
            false => openers.replace(THIN_VEIL, VEIL),
        }
    }
}
