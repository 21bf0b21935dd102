//! What is in a canary. A language model's has sentences from a corpus, put together at random;
//! `docs/canaries.md` has the corpus's format.
//!
//! Invariant: a prompt holds at least [`CHANCE_BITS`] of secret chance, or is too short to and was
//! claimed as new. So none is sent twice, and only the shortest need a record. The count trusts the
//! corpus in one thing: that different choices make different text.

use std::collections::BTreeMap;

use hearthmesh_model::Matrix;
use hearthmesh_text::{Message, Text, TextError};
use rand::{Rng, seq::IndexedRandom};
use rand_distr::StandardNormal;

/// The corpus of an operator who has named none.
pub const BUILT_IN_CORPUS: &str = include_str!("corpus.txt");

/// After a million canaries of one length, the next is a repeat with a chance of 1 in 280 million.
const CHANCE_BITS: f64 = 48.0;
/// So many sentences are tried for one that fits.
const TRIES: usize = 8;
/// So many short prompts are tried for one that is new.
const CLAIMS: usize = 256;
/// How deep one list may name another, and how many names a sentence may use in all.
const DEPTH_MAX: usize = 8;
const NAMES_MAX: usize = 256;
/// The list that a prompt starts with has no heading.
const FIRST: &str = "";
/// The list that it goes on with, if the corpus has one.
const FURTHER: &str = "more";

/// The stand-in's canary: standard normal values.
pub fn rows(rows: usize, width: usize, rng: &mut impl Rng) -> Matrix {
    let mut matrix = Matrix::zeros(rows, width);
    matrix.values_mut().fill_with(|| rng.sample(StandardNormal));
    matrix
}

/// A corpus has no line outside its lists.
#[derive(Debug, thiserror::Error)]
#[error("a corpus needs at least one prompt before its first [heading]")]
pub struct EmptyCorpus;

/// Makes prompts of any length.
pub struct Prompts {
    lists: BTreeMap<String, Vec<String>>,
    /// The model's tokens that are a space and a word.
    words: Vec<u32>,
}

impl Prompts {
    /// Reads `corpus`, for the model that has this `text`.
    pub fn new(corpus: &str, text: &Text) -> Result<Self, EmptyCorpus> {
        let (mut lists, mut name) = (BTreeMap::<_, Vec<_>>::new(), FIRST);
        for line in
            corpus.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'))
        {
            let heading = line.strip_prefix('[').and_then(|it| it.strip_suffix(']'));
            match heading.filter(|it| !it.is_empty() && it.bytes().all(|b| b.is_ascii_lowercase()))
            {
                Some(heading) => name = heading,
                None => {
                    let entries =
                        line.split(|it| it == '|' && name != FIRST).filter(|it| !it.is_empty());
                    for entry in entries {
                        lists.entry(name.to_owned()).or_default().push(entry.replace("\\n", "\n"));
                    }
                }
            }
        }
        for list in lists.values_mut() {
            list.sort_unstable();
            list.dedup();
        }
        let shown = || (0..text.vocabulary() as u32).filter(|it| !text.shown(*it).is_empty());
        let is_word = |token: &u32| match text.shown(*token) {
            [b' ', word @ ..] => word.len() >= 4 && word.iter().all(u8::is_ascii_alphabetic),
            _ => false,
        };
        let mut words: Vec<_> = shown().filter(is_word).collect();
        if words.len() < 256 {
            words = shown().collect();
        }
        lists.contains_key(FIRST).then_some(Self { lists, words }).ok_or(EmptyCorpus)
    }

    /// A prompt of `length` tokens, in the chat template if that leaves it room. One that is too short
    /// to be new by chance has to be granted by `claim`, and is longer if none of its length is.
    pub fn compose(
        &self,
        text: &Text,
        length: usize,
        mut claim: impl FnMut(&[u32]) -> bool,
        rng: &mut impl Rng,
    ) -> Result<Vec<u32>, TextError> {
        let (word_bits, fewest_words) = (self.word_bits(), self.fewest_words());
        let (before, after) = match chat_frame(text) {
            Ok(it) if it.0.len() + it.1.len() + fewest_words <= length => it,
            _ => (text.prompt("")?, Vec::new()),
        };
        let room = length.saturating_sub(before.len() + after.len());
        for words in room..fewest_words {
            if let Some(prompt) = self.claim_words(&before, words, &mut claim, rng) {
                return Ok(prompt);
            }
        }
        let room = room.max(fewest_words);

        // How much chance the first so many tokens hold.
        let (mut tokens, mut marks) = (Vec::new(), vec![(0, 0.0)]);
        while tokens.len() < room {
            let (sentence, bits) =
                self.sentence(text, tokens.is_empty(), room - tokens.len(), rng)?;
            tokens.extend(sentence);
            marks.push((tokens.len(), marks[marks.len() - 1].1 + bits));
        }
        let bits_with = |kept: usize| {
            let whole = marks.iter().rfind(|(end, _)| *end <= kept).map_or(0.0, |it| it.1);
            whole + (room - kept) as f64 * word_bits
        };
        tokens.truncate((0..=room).rfind(|kept| bits_with(*kept) >= CHANCE_BITS).unwrap_or(0));
        tokens.resize_with(room, || self.word(rng));
        Ok([before, tokens, after].concat())
    }

    /// So many tokens to follow those that are `kept` of a prefix or an earlier turn. If they are too few to be new by
    /// chance, `claim` has to grant them, or failing that the whole prompt. None if it grants neither.
    pub fn go_on(
        &self,
        text: &Text,
        kept: &[u32],
        length: usize,
        mut claim: impl FnMut(&[u32]) -> bool,
        rng: &mut impl Rng,
    ) -> Option<Vec<u32>> {
        if length >= text.prompt("").ok()?.len() + self.fewest_words() {
            return self.compose(text, length, claim, rng).ok();
        }
        self.claim_words(&[], length, &mut claim, rng)
            .or_else(|| Some(self.claim_words(kept, length, claim, rng)?.split_off(kept.len())))
    }

    /// The tokens `before`, and so many `words` that `claim` grants with them.
    fn claim_words(
        &self,
        before: &[u32],
        words: usize,
        mut claim: impl FnMut(&[u32]) -> bool,
        rng: &mut impl Rng,
    ) -> Option<Vec<u32>> {
        let mut prompt = before.to_vec();
        for _ in 0..CLAIMS {
            prompt.splice(before.len().., (0..words).map(|_| self.word(rng)));
            if claim(&prompt) {
                return Some(prompt);
            }
        }
        None
    }

    fn word_bits(&self) -> f64 {
        (self.words.len() as f64).log2()
    }

    /// So many random words are new by chance.
    fn fewest_words(&self) -> usize {
        (CHANCE_BITS / self.word_bits()).ceil() as usize
    }

    fn word(&self, rng: &mut impl Rng) -> u32 {
        *self.words.choose(rng).expect("a model has tokens")
    }

    /// A sentence, if possible one that fits in `room` tokens, and the bits of chance in it.
    fn sentence(
        &self,
        text: &Text,
        is_first: bool,
        room: usize,
        rng: &mut impl Rng,
    ) -> Result<(Vec<u32>, f64), TextError> {
        let list = self.lists.get(FURTHER).filter(|_| !is_first).unwrap_or(&self.lists[FIRST]);
        let mut sentence = (Vec::new(), 0.0);
        for _ in 0..TRIES {
            let mut draft = Draft { text: String::new(), bits: 0.0, names: 0 };
            self.expand(list, 0, &mut draft, rng);
            let tokens =
                if is_first { text.encode(&draft.text) } else { text.continuation(&draft.text) };
            // Several tries make each sentence that fits as many times likelier.
            sentence = (tokens?, (draft.bits - (TRIES as f64).log2()).max(0.0));
            if (1..=room).contains(&sentence.0.len()) {
                break;
            }
        }
        if sentence.0.is_empty() {
            sentence = (vec![self.word(rng)], 0.0);
        }
        Ok(sentence)
    }

    /// Writes a line of `list`, with a line of the list so named in place of each `{name}`.
    fn expand(&self, list: &[String], depth: usize, draft: &mut Draft, rng: &mut impl Rng) {
        draft.bits += (list.len() as f64).log2();
        let mut parts = list.choose(rng).expect("no list is empty").split('{');
        draft.text.extend(parts.next());
        for part in parts {
            let named = part.split_once('}').filter(|it| it.0 != FIRST);
            let named = named.and_then(|(name, rest)| Some((self.lists.get(name)?, rest)));
            match named.filter(|_| depth < DEPTH_MAX && draft.names < NAMES_MAX) {
                Some((list, rest)) => {
                    draft.names += 1;
                    self.expand(list, depth + 1, draft, rng);
                    draft.text += rest;
                }
                None => draft.text.extend(["{", part]),
            }
        }
    }
}

struct Draft {
    text: String,
    bits: f64,
    names: usize,
}

/// The tokens before and after what a user says, in a chat of one turn.
fn chat_frame(text: &Text) -> Result<(Vec<u32>, Vec<u32>), TextError> {
    let say = |content: &str| text.chat(&[Message { role: "user", content: content.into() }]);
    let (one, other) = (say("Yes")?, say("No")?);
    let before = one.iter().zip(&other).take_while(|(a, b)| a == b).count();
    let after =
        one[before..].iter().rev().zip(other.iter().rev()).take_while(|(a, b)| a == b).count();
    Ok((one[..before].to_vec(), one[one.len() - after..].to_vec()))
}
