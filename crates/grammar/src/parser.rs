//! llguidance's parsers, which are given an answer byte by byte. No I/O.

use std::{collections::HashSet, sync::Arc};

use anyhow::{Result, ensure};
use hearthmesh_text::Text;
use llguidance::{
    Matcher, ParserFactory,
    api::TopLevelGrammar,
    toktrie::{ApproximateTokEnv, TokEnv, TokRxInfo, TokTrie},
};

/// No text has this byte, and llguidance marks a control token with it.
const SPECIAL: u8 = TokTrie::SPECIAL_TOKEN_MARKER;
/// On llguidance's own limits, which large schemas pass. The kernel's limits still hold.
const LIMITS_FACTOR: usize = 10;

/// Each token's bytes, and the tokens that end an answer.
pub(crate) type Vocabulary = (Vec<Vec<u8>>, Vec<u32>);

/// That of `text`. No mask allows a token that has no bytes.
pub(crate) fn vocabulary(text: &Text) -> Vocabulary {
    let suppressed: HashSet<_> = text.suppressed().iter().collect();
    let words = (0..text.vocabulary() as u32).map(|token| match text.shown(token) {
        _ if suppressed.contains(&token) => Vec::new(),
        _ if text.ends().contains(&token) => [&[SPECIAL][..], b"<end>"].concat(),
        shown if shown.contains(&SPECIAL) => Vec::new(),
        shown => shown.to_vec(),
    });
    (words.collect(), text.ends().to_vec())
}

/// A token that no model can pick.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Mark {
    /// Stands for all the JSON of an answer.
    Answer,
    /// Stands for all the arguments of a call.
    Arguments,
    /// No parser is given this.
    Never,
}

/// What is worked out once for a vocabulary. After the model's tokens, a parser has one for each byte of
/// text, and one for each [`Mark`].
pub(crate) struct Tokens {
    /// How many the model has.
    count: u32,
    factory: ParserFactory,
    /// A second copy of each token's bytes, since a flipped bit in them would change an answer.
    pub(crate) words: Vec<Vec<u8>>,
}

impl Tokens {
    pub(crate) fn new((mut words, ends): Vocabulary) -> Result<Self> {
        let count = words.len() as u32;
        words.extend((0..SPECIAL).map(|byte| vec![byte]));
        let marks = ["<answer>", "<arguments>", "<never>"];
        words.extend(marks.map(|it| [&[SPECIAL], it.as_bytes()].concat()));
        let trie = TokTrie::from(&TokRxInfo::new(words.len() as u32, ends[0]), &words);
        let tokens: TokEnv = Arc::new(ApproximateTokEnv::new(trie.with_eos_tokens(&ends)));
        let mut factory = ParserFactory::new_simple(&tokens)?;
        let limits = factory.quiet().limits_mut();
        limits.verbose_errors = false;
        limits.initial_lexer_fuel *= LIMITS_FACTOR as u64;
        limits.step_lexer_fuel *= LIMITS_FACTOR as u64;
        limits.max_grammar_size *= LIMITS_FACTOR;
        limits.max_items_in_row *= LIMITS_FACTOR;
        limits.step_max_items *= LIMITS_FACTOR;
        Ok(Self { count, factory, words })
    }

    fn trie(&self) -> &TokTrie {
        self.factory.tok_env().tok_trie()
    }

    pub(crate) fn ends(&self) -> &[u32] {
        self.trie().eos_tokens()
    }

    /// None for one that ends an answer.
    pub(crate) fn spelling(&self, token: u32) -> Result<Option<&[u8]>> {
        let bytes = self.trie().token(token);
        let why = "the gateway's vocabulary is damaged in memory; its operator should restart it";
        ensure!(bytes == self.words[token as usize], why);
        Ok((!self.ends().contains(&token)).then_some(bytes))
    }

    /// What a parser is given for `bytes`.
    pub(crate) fn of_bytes(&self, bytes: &[u8]) -> Vec<u32> {
        bytes.iter().map(|it| self.count + u32::from(*it)).collect()
    }

    pub(crate) fn of_mark(&self, mark: Mark) -> u32 {
        self.count + u32::from(SPECIAL) + mark as u32
    }

    /// Those of the model's whose bytes are wanted.
    pub(crate) fn those(&self, is_wanted: impl Fn(&[u8]) -> bool) -> Vec<u32> {
        (0..self.count).filter(|it| is_wanted(&self.words[*it as usize])).collect()
    }

    /// A bit for each of the model's, set for those that are `allowed`.
    pub(crate) fn mask(&self, allowed: &[u32]) -> Vec<u8> {
        let mut mask = vec![0; self.count.div_ceil(8) as usize];
        allowed.iter().for_each(|it| mask[*it as usize / 8] |= 1 << (it % 8));
        mask
    }

    pub(crate) fn parser(&self, grammar: TopLevelGrammar) -> Result<Parser> {
        let matcher = Matcher::new(Ok(self.factory.create_parser(grammar)?));
        Ok(Parser { matcher, given: 0, count: self.count })
    }
}

/// Follows one grammar.
#[derive(Clone)]
pub(crate) struct Parser {
    matcher: Matcher,
    given: usize,
    /// How many tokens the model has.
    count: u32,
}

impl Parser {
    pub(crate) fn takes(&mut self, tokens: &[u32]) -> Result<bool> {
        Ok(self.matcher.validate_tokens(tokens)? == tokens.len())
    }

    /// Gives it all of `tokens`, or none if it would refuse one.
    pub(crate) fn give(&mut self, tokens: &[u32]) -> Result<bool> {
        let takes_them = self.takes(tokens)?;
        if takes_them && !tokens.is_empty() {
            self.matcher.consume_tokens(tokens)?;
            self.given += tokens.len();
        }
        Ok(takes_them)
    }

    pub(crate) fn may_end(&mut self) -> Result<bool> {
        self.matcher.is_accepting()
    }

    /// The model's tokens that may come next.
    pub(crate) fn allowed(&mut self) -> Result<Vec<u32>> {
        let mut allowed = self.matcher.compute_mask_or_eos()?.to_list();
        allowed.retain(|it| *it < self.count);
        Ok(allowed)
    }

    /// How many tokens it has been given.
    pub(crate) fn given(&self) -> usize {
        self.given
    }

    /// Takes back all but the first `count`. If that fails, so does all that it is asked later.
    pub(crate) fn rewind(&mut self, count: usize) {
        if count < self.given {
            _ = self.matcher.rollback(self.given - count);
            self.matcher.invalidate_bias_cache();
            self.given = count;
        }
    }
}
