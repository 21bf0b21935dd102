//! Users' prompts: natural text, joined or cut to size.

use std::sync::Arc;

use hearthmesh_engine::PAGE_ROWS;
use hearthmesh_gateway::language::openings;
use hearthmesh_text::Text;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::scenario::Traffic;

/// Written apart from the gateways' canaries, as real users' prompts would be.
const BUILT_IN: &str = include_str!("prompts.txt");
const SYSTEM_SEED: u64 = 0;

/// Makes prompts for one model. The same arguments give the same prompt.
pub struct Prompts {
    text: Text,
    texts: Arc<[String]>,
    /// The built-in texts are few, so prompts that all began where they do would be repeats.
    starts_anywhere: bool,
    /// What every prompt begins with.
    system: String,
}

/// One prompt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prompt {
    /// What the user sends, if not the tokens themselves.
    pub text: Option<String>,
    /// What a gateway makes of it. Never empty.
    pub tokens: Vec<u32>,
}

impl Prompts {
    /// From the texts that `traffic` names, or else from the built-in ones.
    pub fn new(text: Text, traffic: &Traffic) -> Self {
        let built_in = || BUILT_IN.lines().map(String::from).collect();
        let texts = traffic.texts.clone().unwrap_or_else(built_in);
        let mut prompts =
            Self { text, texts, starts_anywhere: traffic.texts.is_none(), system: String::new() };
        if let tokens @ 1.. = traffic.system_prompt_tokens {
            prompts.system = prompts.join("", tokens, SYSTEM_SEED) + "\n";
        }
        prompts
    }

    /// What every prompt begins with.
    pub fn system(&self) -> &str {
        &self.system
    }

    /// The rows of it that a pool in integers shares.
    pub fn shared_rows(&self) -> usize {
        let [_, plain] = openings(&self.text, &self.system);
        Some(plain.len() / PAGE_ROWS * PAGE_ROWS).filter(|rows| *rows > PAGE_ROWS).unwrap_or(0)
    }

    /// The system prompt, if there is one, and more text, up to `tokens` tokens in all.
    pub fn make(&self, tokens: usize, seed: u64) -> Prompt {
        let text = self.join(&self.system, tokens, seed);
        Prompt { tokens: self.encode(&text), text: Some(text) }
    }

    /// Up to so many `tokens` for a later turn to add.
    pub fn addition(&self, tokens: usize, seed: u64) -> Vec<u32> {
        self.text.encode(&self.join("\n", tokens, seed)).unwrap_or_default()
    }

    /// The longest start of `first` and some joined texts that has at most `tokens` tokens, and at least
    /// one character.
    fn join(&self, first: &str, tokens: usize, seed: u64) -> String {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut text = self.texts.choose(rng).expect("not empty").clone();
        if self.starts_anywhere {
            let words: Vec<_> = text.split(' ').collect();
            text = words[rng.random_range(0..words.len())..].join(" ");
        }
        text.insert_str(0, first);
        while self.encode(&text).len() < tokens {
            let wanted = 2 * text.len();
            while text.len() <= wanted {
                text = text + "\n" + self.texts.choose(rng).expect("not empty");
            }
        }
        let ends: Vec<_> = text.char_indices().map(|(at, it)| at + it.len_utf8()).collect();
        let fitting = ends.partition_point(|end| self.encode(&text[..*end]).len() <= tokens);
        text.truncate(ends[fitting.saturating_sub(1)]);
        text
    }

    /// The tokens with which the model ends an answer.
    pub fn ends(&self) -> &[u32] {
        self.text.ends()
    }

    fn encode(&self, text: &str) -> Vec<u32> {
        // A text that the tokenizer refuses is refused by the gateway too, and so is reported.
        self.text.prompt(text).unwrap_or_else(|_| vec![0; text.len()])
    }
}
