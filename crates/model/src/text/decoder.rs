//! Turns an answer's tokens into text, one token at a time.
//!
//! Invariant: what it has given out is whole characters, and no part of a stop string that is yet
//! to be completed. Joined, it is the same however the bytes were cut into tokens.

/// The end of an answer that cannot be shown yet. Small, so that a copy serves to go back to.
#[derive(Clone, Debug, Default)]
pub struct Decoder {
    /// The start of a character.
    partial: Vec<u8>,
    /// Perhaps the start of a stop string.
    held: String,
}

impl Decoder {
    /// Takes a token's `bytes`. Gives the text that may now be shown, and whether one of `stops`,
    /// none of which is empty, has ended the answer. The stop string itself is never shown.
    pub fn push(&mut self, bytes: &[u8], stops: &[String]) -> (String, bool) {
        self.partial.extend_from_slice(bytes);
        let last = self.partial.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
        let may_go_on = str::from_utf8(last).is_err_and(|error| error.error_len().is_none());
        let whole = self.partial.len() - if may_go_on { last.len() } else { 0 };
        self.held += &String::from_utf8_lossy(self.partial.drain(..whole).as_slice());

        let found = stops.iter().filter_map(|stop| Some((self.held.find(stop)?, stop.len())));
        if let Some((start, _)) = found.min_by_key(|(start, length)| (start + length, *start)) {
            self.held.truncate(start);
            return (std::mem::take(self).held, true);
        }
        let begins_a_stop = |at: &usize| stops.iter().any(|it| it.starts_with(&self.held[*at..]));
        let unsure = self.held.char_indices().map(|(at, _)| at).find(begins_a_stop);
        (self.held.drain(..unsure.unwrap_or(self.held.len())).collect(), false)
    }

    /// What is left to show when the answer has ended. Half a character is left out.
    pub fn finish(&mut self) -> String {
        std::mem::take(self).held
    }
}
