//! Which of the tokens that a grammar allows would begin an unusual spelling. No I/O.
//!
//! JSON may have `\u0061` for `a`, `1e3` for `1000`, and blanks anywhere. A model that writes so is left
//! to. But one whose own pick is banned is not to be steered into that: it would only put off what it has
//! to write, or change a number that it has written. Nor is it to be steered into a further call, or a time zone.

use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;
use llguidance::{
    Matcher,
    toktrie::{SimpleVob, TokTrie},
};

/// The tokens of each kind.
pub(super) struct Unusual {
    /// Those that begin or end a string, grouped by what they have before the quotation mark.
    pub(super) quoting: Arc<[Vec<u32>]>,
    ends: SimpleVob,
    /// Those that begin with the letter for UTC.
    utc: SimpleVob,
    with_backslash: SimpleVob,
    with_line_break: SimpleVob,
    only_spaces: SimpleVob,
    /// Those that begin with a digit, a point or an exponent's letter.
    in_numbers: SimpleVob,
    /// Texts by which a grammar is asked where it is.
    line_break: Vec<u32>,
    space: Vec<u32>,
    spaced_digits: Vec<Vec<u32>>,
    needed_escapes: Vec<Vec<u32>>,
    zones: [Vec<u32>; 2],
    no_zone: Vec<u32>,
    any_text: Vec<u32>,
}

impl Unusual {
    pub(super) fn new(trie: &TokTrie) -> Self {
        let those = |is_one: fn(&[u8]) -> bool| {
            let mut tokens = trie.alloc_token_set();
            for token in 0..trie.vocab_size() {
                tokens.set(token, is_one(trie.token(token as u32)));
            }
            tokens
        };
        let quoting = (0..trie.vocab_size() as u32).filter_map(|token| {
            let bytes = trie.token(token);
            Some((&bytes[..bytes.iter().position(|it| *it == b'"')?], token))
        });
        let tokens_of = |text: &str| trie.greedy_tokenize(text.as_bytes());
        Self {
            quoting: quoting.into_group_map().into_values().filter(|it| it.len() > 1).collect(),
            ends: trie.eos_token_set(),
            utc: those(|it| it.starts_with(b"Z")),
            with_backslash: those(|it| it.contains(&b'\\')),
            with_line_break: those(|it| it.iter().any(|byte| b"\n\r\t".contains(byte))),
            only_spaces: those(|it| it.iter().all(|byte| *byte == b' ')),
            in_numbers: those(|it| matches!(it, [b'0'..=b'9' | b'.' | b'e' | b'E', ..])),
            zones: ["Z\"", "+01:00\""].map(tokens_of),
            no_zone: tokens_of("ZZ"),
            any_text: tokens_of("~"),
            line_break: tokens_of("\n"),
            space: tokens_of(" "),
            spaced_digits: (0..10).map(|it| tokens_of(&format!(" {it}"))).collect(),
            needed_escapes: ["\\\"", r"\\", r"\n", r"\t"].map(tokens_of).into(),
        }
    }

    /// Those among the `allowed`, after the `latest` token, which ended with the byte `last`.
    pub(super) fn among(
        &self,
        allowed: &SimpleVob,
        matcher: &mut Matcher,
        latest: Option<u32>,
        last: Option<u8>,
    ) -> Result<SimpleVob> {
        let mut may_follow = |tokens: &[u32]| -> Result<bool> {
            let may_begin = tokens.first().is_some_and(|it| allowed.is_allowed(*it));
            Ok(may_begin && matcher.validate_tokens(tokens)? == tokens.len())
        };
        if !may_follow(&self.any_text)? {
            let may_end = !self.ends.and_is_zero(allowed);
            let is_at_a_zone = may_follow(&self.zones[0])?
                && may_follow(&self.zones[1])?
                && !may_follow(&self.no_zone)?;
            if may_end || is_at_a_zone {
                let mut unusual = allowed.clone();
                unusual.sub(if may_end { &self.ends } else { &self.utc });
                return Ok(unusual);
            }
        }
        let mut unusual = self.with_line_break.clone();
        let mut needs_escapes = false;
        for escape in &self.needed_escapes {
            needs_escapes = needs_escapes || may_follow(escape)?;
        }
        if !needs_escapes {
            unusual.or(&self.with_backslash);
        }
        let is_after_blank = last.is_some_and(|it| it.is_ascii_whitespace());
        let is_between_values = may_follow(&self.line_break)?;
        if is_after_blank || (is_between_values && !matches!(last, Some(b':' | b','))) {
            unusual.or(&self.only_spaces);
            // Many vocabularies have ` -`, but no ` 2`. Without a lone space, a number could only be negative.
            if let Some(space) = self.space.first().filter(|it| latest != Some(**it)) {
                for number in self.spaced_digits.iter().filter(|it| it.starts_with(&self.space)) {
                    if may_follow(number)? {
                        unusual.disallow_token(*space);
                        break;
                    }
                }
            }
        }
        // Anything more would change the value of a number that could end here.
        if is_between_values && last.is_some_and(|it| it.is_ascii_digit()) {
            unusual.or(&self.in_numbers);
        }
        unusual.and(allowed);
        Ok(unusual)
    }
}
