//! Guesses a session's next tokens: where its last few stood before, what followed them may follow again.
//!
//! Invariant: only the session's own text is searched, so a guess tells nothing of anybody else's.

use hearthmesh_protocol::GUESSES_MAX;

/// The tokens that are searched, which takes some microseconds.
const SEARCHED: usize = 8192;
/// How many are guessed after a repeat of 1, 2, 3 and more. After one, most guesses would be wasted.
const GUESSES: [usize; 4] = [0, 2, 4, GUESSES_MAX];

#[derive(Default)]
pub(super) struct LookUp {
    text: Vec<u32>,
    /// The longest repeat that ends the text, as an index of [`GUESSES`], and where it last went on.
    repeat: Option<(usize, usize)>,
}

impl LookUp {
    pub fn new(prompt: &[u32]) -> Self {
        Self { text: prompt[prompt.len().saturating_sub(SEARCHED)..].into(), ..Self::default() }
    }

    pub fn push(&mut self, token: u32) {
        self.text.push(token);
        let text = &self.text;
        let places = (text.len().saturating_sub(SEARCHED).max(1)..text.len())
            .filter(|next| text[next - 1] == token);
        let length = |next| {
            let pairs = text[..next].iter().rev().zip(text.iter().rev()).take(GUESSES.len());
            pairs.take_while(|(a, b)| a == b).count()
        };
        self.repeat = places.map(|next| (length(next) - 1, next)).max();
    }

    /// Takes back the last so many tokens.
    pub fn forget(&mut self, count: usize) {
        self.text.truncate(self.text.len() - count);
        self.repeat = None;
    }

    pub fn guess(&self) -> Vec<u32> {
        let guess = |(length, next): (usize, usize)| {
            self.text[next..].iter().cycle().take(GUESSES[length]).copied().collect()
        };
        self.repeat.map(guess).unwrap_or_default()
    }
}
