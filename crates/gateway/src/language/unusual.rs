//! Which of the tokens that a grammar allows would begin an unusual spelling. No I/O.
//!
//! JSON may have `\u0061` for `a`, `1e3` for `1000`, and blanks anywhere. A model that writes so is left
//! to. But one whose own pick is banned is not to be steered into that: it would only put off what it has
//! to write, or change a number that it has written.

use anyhow::Result;
use llguidance::{
    Matcher,
    toktrie::{SimpleVob, TokTrie},
};

/// No double needs a larger one.
const EXPONENT_MAX: u32 = 324;

/// The tokens of each kind.
pub(super) struct Unusual {
    with_backslash: SimpleVob,
    with_line_break: SimpleVob,
    only_spaces: SimpleVob,
    digits: SimpleVob,
    /// Those that begin with a point or an exponent's letter.
    after_digits: SimpleVob,
    /// Texts by which a grammar is asked where it is.
    line_break: Vec<u32>,
    needed_escapes: Vec<Vec<u32>>,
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
        let tokens_of = |text: &str| trie.greedy_tokenize(text.as_bytes());
        Self {
            with_backslash: those(|it| it.contains(&b'\\')),
            with_line_break: those(|it| it.iter().any(|byte| b"\n\r\t".contains(byte))),
            only_spaces: those(|it| it.iter().all(|byte| *byte == b' ')),
            digits: those(|it| it.first().is_some_and(u8::is_ascii_digit)),
            after_digits: those(|it| matches!(it, [b'.' | b'e' | b'E', ..])),
            line_break: tokens_of("\n"),
            needed_escapes: ["\\\"", r"\\", r"\n", r"\t"].map(tokens_of).into(),
        }
    }

    /// Those among the `allowed`, after what was `said`.
    pub(super) fn among(
        &self,
        allowed: &SimpleVob,
        matcher: &mut Matcher,
        said: &[u8],
    ) -> Result<SimpleVob> {
        let mut may_follow = |tokens: &[u32]| -> Result<bool> {
            let may_begin = tokens.first().is_some_and(|it| allowed.is_allowed(*it));
            Ok(may_begin && matcher.validate_tokens(tokens)? == tokens.len())
        };
        let mut unusual = self.with_line_break.clone();
        let mut needs_escapes = false;
        for escape in &self.needed_escapes {
            needs_escapes = needs_escapes || may_follow(escape)?;
        }
        if !needs_escapes {
            unusual.or(&self.with_backslash);
        }
        let is_after_blank = said.last().is_some_and(u8::is_ascii_whitespace);
        let is_between_values = may_follow(&self.line_break)?;
        if is_after_blank || (is_between_values && !matches!(said, [.., b':' | b','])) {
            unusual.or(&self.only_spaces);
        }
        if let Some(number) = number_at_end(said) {
            // Another digit would change its value. So it is to end, by way of an exponent if need be.
            let has_point = number.contains(&b'.');
            if is_between_values || has_point {
                unusual.or(&self.digits);
            }
            if is_between_values || !has_point {
                unusual.or(&self.after_digits);
            }
        }
        unusual.and(allowed);
        Ok(unusual)
    }

    /// If what was `said` ends in a number's exponent: those among the `allowed` that lead to the least
    /// one that fits, and then end the number.
    pub(super) fn toward_least_exponent(
        &self,
        allowed: &SimpleVob,
        matcher: &mut Matcher,
        said: &[u8],
    ) -> Result<Option<SimpleVob>> {
        let length = said.iter().rev().take_while(|it| b"+-0123456789".contains(it)).count();
        let ([before @ .., b'e' | b'E'], so_far) = said.split_at(said.len() - length) else {
            return Ok(None);
        };
        if number_at_end(before).is_none() {
            return Ok(None);
        }
        let tokens = matcher.tok_env()?;
        for exponent in
            (0..=EXPONENT_MAX).flat_map(|it| ["", "+", "-"].map(|sign| format!("{sign}{it}")))
        {
            let Some(rest) = exponent.as_bytes().strip_prefix(so_far) else { continue };
            let rest = tokens.tok_trie().greedy_tokenize(rest);
            let ended = [&rest[..], &self.line_break].concat();
            if matcher.validate_tokens(&ended)? < ended.len() {
                continue;
            }
            if let Some(next) = rest.first() {
                return Ok(Some(tokens.tok_trie().singleton_token_set(*next)));
            }
            let mut endings = allowed.clone();
            endings.sub(&self.digits);
            return Ok(Some(endings));
        }
        Ok(None)
    }
}

/// A string can look so too, where it does no harm: the model itself may still pick anything.
fn number_at_end(said: &[u8]) -> Option<&[u8]> {
    let length = said.iter().rev().take_while(|it| it.is_ascii_digit() || **it == b'.').count();
    let (before, number) = said.split_at(said.len() - length);
    let before = before.strip_suffix(b"-").unwrap_or(before).trim_ascii_end();
    let is_a_value = matches!(before, [] | [.., b'"', b':'] | [.., b',' | b'[' | b'>']);
    (is_a_value && length > 0).then_some(number)
}
