//! Turns an answer's tokens into text, one token at a time.
//!
//! Invariants:
//! - What it has given out is whole characters, and no part of a stop string that is yet to be
//!   completed. Joined, it is the same however the bytes were cut into tokens.
//! - A stop string ends only words. It cuts neither thinking, nor JSON, nor a call, nor the mark that
//!   opens one.

use std::mem::take;

use super::{
    spacing::{Found, Opening},
    thinking::{Span, SpanKind, Splitter, Thinking},
};

/// The end of an answer that cannot be shown yet. Small, so that a copy serves to go back to.
#[derive(Clone, Debug, Default)]
pub struct Decoder {
    /// The start of a character.
    partial: Vec<u8>,
    splitter: Splitter,
    /// Perhaps the start of a stop string, or of a call.
    held: String,
    /// No stop string counts that ends within so many bytes of that.
    spared: usize,
    words: Words,
}

/// How much of what is to come is words.
#[derive(Clone, Debug, Default)]
pub(super) enum Words {
    #[default]
    All,
    /// What comes before this mark.
    Until(Opening),
    /// All, unless it begins with this mark.
    Unless(Opening),
    None,
}

impl Decoder {
    pub(super) fn new(thinking: Thinking, words: Words) -> Self {
        Self { splitter: Splitter::new(thinking), words, ..Self::default() }
    }

    /// Takes a token's `bytes`. Gives the text that may now be shown, and whether one of `stops`,
    /// none of which is empty, has ended the answer. The stop string itself is never shown.
    pub fn push(&mut self, bytes: &[u8], stops: &[String]) -> (String, bool) {
        self.partial.extend_from_slice(bytes);
        let last = self.partial.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
        let may_go_on = str::from_utf8(last).is_err_and(|error| error.error_len().is_none());
        let whole = self.partial.len() - if may_go_on { last.len() } else { 0 };
        let text = String::from_utf8_lossy(self.partial.drain(..whole).as_slice()).into_owned();
        let spans = self.splitter.push(&text, false);
        self.push_spans(spans, stops)
    }

    /// The same for a token that may not end the answer. A stop string may still begin in it.
    pub fn push_without_stopping(&mut self, bytes: &[u8], stops: &[String]) -> String {
        self.spared = usize::MAX;
        let (shown, _) = self.push(bytes, stops);
        self.spared = self.held.len();
        shown
    }

    fn push_spans(
        &mut self,
        spans: impl IntoIterator<Item = Span>,
        stops: &[String],
    ) -> (String, bool) {
        let mut shown = String::new();
        for Span { kind, text } in spans {
            if kind == SpanKind::Answer {
                let (more, stopped) = self.push_answer(&text, stops);
                shown += &more;
                if stopped {
                    return (shown, true);
                }
                continue;
            }
            if matches!((kind, &self.words), (SpanKind::Call(_), Words::Until(_))) {
                self.words = Words::None;
            }
            shown.extend([self.show(self.held.len()), text]);
        }
        (shown, false)
    }

    /// The same for `text` that is no thinking.
    fn push_answer(&mut self, text: &str, stops: &[String]) -> (String, bool) {
        self.held += text;
        let words = self.count_words();
        let found = stops.iter().filter_map(|stop| {
            let from = self.held.ceil_char_boundary(self.spared.saturating_sub(stop.len() - 1));
            Some((from + self.held.get(from..words)?.find(stop)?, stop.len()))
        });
        if let Some((start, _)) = found.min_by_key(|(start, length)| (start + length, *start)) {
            self.held.truncate(start);
            return (take(self).held, true);
        }
        if matches!(self.words, Words::None) {
            return (self.show(self.held.len()), false);
        }
        let begins_a_stop =
            |at: &usize| stops.iter().any(|it| it.starts_with(&self.held[*at..words]));
        let unsure = self.held[..words].char_indices().map(|(at, _)| at).find(begins_a_stop);
        (self.show(unsure.unwrap_or(words)), false)
    }

    /// Gives out so many of the bytes held.
    fn show(&mut self, bytes: usize) -> String {
        self.spared = self.spared.saturating_sub(bytes);
        self.held.drain(..bytes).collect()
    }

    /// How many of the bytes held are surely words.
    fn count_words(&mut self) -> usize {
        let held = &self.held;
        let (mark, starts) = match &self.words {
            Words::All => return held.len(),
            Words::None => return 0,
            Words::Until(mark) => (mark, held.len()),
            Words::Unless(mark) => (mark, 0),
        };
        let fits = |at: &usize| mark.at_start_of(&held[*at..]) != Found::None;
        let Some(start) = (0..=starts).filter(|at| held.is_char_boundary(*at)).find(fits) else {
            self.words = Words::All;
            return held.len();
        };
        if mark.at_start_of(&held[start..]) == Found::All {
            self.words = Words::None;
        }
        start
    }

    /// What is left to show when the answer has ended, and whether one of `stops` was in it. Half a
    /// character is left out, and half a mark is words.
    pub fn finish(&mut self, stops: &[String]) -> (String, bool) {
        let spans = self.splitter.push("", true);
        let mut rest = Self { spared: self.spared, held: take(self).held, ..Self::default() };
        let nothing_more = Span { kind: SpanKind::Answer, text: String::new() };
        let (shown, stopped) = rest.push_spans(spans.into_iter().chain([nothing_more]), stops);
        (shown + &rest.held, stopped)
    }
}
