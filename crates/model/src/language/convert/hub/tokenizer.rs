//! A model's `tokenizer.json`, as the keys that GGUF has for it.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    settings::{AddedToken, Settings},
    unsupported,
};
use crate::{
    ModelError,
    language::{Metadata, gguf::scores_by_merges, splitters::splitter_with},
};

/// GGUF's numbers for the kinds of token.
const NORMAL: i32 = 1;
const UNKNOWN: i32 = 2;
const CONTROL: i32 = 3;
const ADDED: i32 = 4;
const UNUSED: i32 = 5;
const BYTE: i32 = 6;
const TOKENS_MAX: usize = 1 << 22;

#[derive(Deserialize)]
pub(super) struct Tokenizer {
    model: Bpe,
    added_tokens: Vec<AddedToken>,
    normalizer: Value,
    pre_tokenizer: Value,
    post_processor: Value,
}

#[derive(Deserialize)]
struct Bpe {
    vocab: BTreeMap<String, usize>,
    merges: Vec<Merge>,
    #[serde(default)]
    ignore_merges: bool,
    /// Only SentencePiece's vocabularies have these two.
    #[serde(default)]
    byte_fallback: bool,
    unk_token: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Merge {
    Spaced(String),
    Pair([String; 2]),
}

pub(super) fn key(name: &str) -> String {
    format!("tokenizer.ggml.{name}")
}

impl Merge {
    fn spaced(&self) -> String {
        match self {
            Self::Spaced(text) => text.clone(),
            Self::Pair(pair) => pair.join(" "),
        }
    }
}

impl Tokenizer {
    /// Takes in the tokens that other files declare. The embedding has `count` rows.
    pub fn add(
        &mut self,
        declared: Vec<AddedToken>,
        settings: &Settings,
        count: usize,
    ) -> Result<(), ModelError> {
        for token in declared {
            let (content, id) = (&token.content, self.id_for(&token.content));
            if token.id != id {
                return Err(ModelError::Damaged(format!(
                    "its added token `{content:.80}` is number {} in one file, and {id} by its tokenizer.json",
                    token.id
                )));
            }
            self.added_tokens.retain(|it| it.id != id);
            self.added_tokens.push(token);
        }
        for content in settings.special_tokens() {
            if self.added_tokens.iter().any(|it| it.content == content) {
                continue;
            }
            let id = self.id_for(content);
            // Many folders name a token for padding that has no row, and that no prompt is given.
            let is_in_prompts =
                ["bos_token", "eos_token"].iter().any(|it| settings.spelling(it) == Some(content));
            if id < count || is_in_prompts {
                let content = content.into();
                self.added_tokens.push(AddedToken {
                    id,
                    content,
                    special: true,
                    ..Default::default()
                });
            }
        }
        // The smallest Gemma 3 reads no pictures, and has no row for this.
        self.added_tokens.retain(|it| it.id < count || it.content != "<image_soft_token>");
        Ok(())
    }

    /// The id of the token that is spelt so, or else the next one that is free.
    fn id_for(&self, content: &str) -> usize {
        let added = self.added_tokens.iter().find(|it| it.content == content).map(|it| it.id);
        added.or(self.model.vocab.get(content).copied()).unwrap_or_else(|| {
            let ids = self.added_tokens.iter().map(|it| &it.id).chain(self.model.vocab.values());
            ids.max().map_or(0, |last| last.saturating_add(1))
        })
    }

    /// The embedding has `count` rows, which may be more than there are tokens.
    pub fn describe(
        &self,
        settings: &Settings,
        count: usize,
        to: &mut Metadata,
    ) -> Result<(), ModelError> {
        let (tokens, kinds) = self.vocabulary(count)?;
        let unread = || unsupported("its tokenizer.json is of a kind that is not read");
        if self.model.byte_fallback {
            self.describe_pieces(&tokens, to).ok_or_else(unread)?;
        } else {
            to.set_text(&key("model"), "gpt2");
            to.set_text(&key("pre"), self.splitter().ok_or_else(unread)?);
            to.set_flag(&key("normalizer.nfc"), !self.normalizer.is_null());
            let merges = Vec::from_iter(self.model.merges.iter().map(Merge::spaced));
            to.set_texts(&key("merges"), &merges);
        }
        to.set_texts(&key("tokens"), &tokens);
        to.set_integers(&key("token_type"), &kinds);

        for (role, name) in [("bos", "bos"), ("eos", "eos"), ("pad", "padding"), ("unk", "unknown")]
        {
            let spelling = settings.spelling(&format!("{role}_token"));
            if let Some(id) = tokens.iter().position(|it| Some(it.as_str()) == spelling) {
                to.set_integer(&key(&format!("{name}_token_id")), id);
            }
        }
        match self.added_to_prompts()[..] {
            [] | [None] => to.set_flag(&key("add_bos_token"), false),
            [first @ Some(_), None] if first == settings.spelling("bos_token") => {
                to.set_flag(&key("add_bos_token"), true);
                to.set_flag(&key("add_bos_token_to_chats"), false);
            }
            _ => return Err(unsupported("its tokenizer.json adds other tokens than `bos_token`")),
        }
        Ok(())
    }

    /// Sets the keys of SentencePiece's kind, which Mixtral has, if its way with spaces is known.
    fn describe_pieces(&self, tokens: &[String], to: &mut Metadata) -> Option<()> {
        let space_before_each = json!({"type": "Sequence", "normalizers": [
            {"type": "Prepend", "prepend": "▁"},
            {"type": "Replace", "pattern": {"String": " "}, "content": "▁"},
        ]});
        let spaces = &self.pre_tokenizer;
        if self.normalizer.is_null() && spaces["type"] == "Metaspace" && spaces["split"] == false {
            to.set_text(&key("metaspace.prepend_scheme"), spaces["prepend_scheme"].as_str()?);
        } else if self.normalizer == space_before_each["normalizers"][1]
            && (spaces.is_null() || spaces["pattern"] == json!({"String": " "}))
        {
            // Gemma's cuts text at spaces only once none is left.
            to.set_flag(&key("add_space_prefix"), false);
        } else if self.normalizer != space_before_each || !spaces.is_null() {
            return None;
        }
        let merges = Vec::from_iter(self.model.merges.iter().map(Merge::spaced));
        to.set_integers(&key("scores"), &scores_by_merges(tokens, &merges));
        to.set_text(&key("model"), "llama");
        self.has_plain_tokens().then_some(())
    }

    fn has_plain_tokens(&self) -> bool {
        !self.added_tokens.iter().any(|token| token.lstrip || token.rstrip || token.single_word)
    }

    /// GGUF's name for how it cuts text into pieces, if that is known.
    fn splitter(&self) -> Option<&'static str> {
        let is_understood = self.has_plain_tokens()
            && [Value::Null, json!({"type": "NFC"})].contains(&self.normalizer);
        let (first, bytes) = match self.pre_tokenizer["pretokenizers"].as_array().map(Vec::as_slice)
        {
            None => (&Value::Null, &self.pre_tokenizer),
            Some([first, bytes]) => (first, bytes),
            Some(_) => return None,
        };
        if !is_understood || bytes["type"] != "ByteLevel" || bytes["add_prefix_space"] != false {
            return None;
        }
        let skips_merges = self.model.ignore_merges;
        if bytes["use_regex"] == true {
            let is_digits = *first == json!({"type": "Digits", "individual_digits": true});
            let name = if first.is_null() { "gpt-2" } else { "smollm" };
            return ((is_digits || first.is_null()) && !skips_merges).then_some(name);
        }
        // Each known pattern matches all of a text, so it is the same to drop what lies between its matches.
        let isolates =
            first["behavior"] == if first["invert"] == true { "Removed" } else { "Isolated" };
        splitter_with(first["pattern"]["Regex"].as_str()?, skips_merges).filter(|_| isolates)
    }

    /// Each token's spelling and kind.
    fn vocabulary(&self, count: usize) -> Result<(Vec<String>, Vec<i32>), ModelError> {
        let unused = |id| (format!("[PAD{id}]"), UNUSED);
        let mut entries: Vec<_> = (0..count.min(TOKENS_MAX)).map(unused).collect();
        let Bpe { vocab, byte_fallback, unk_token, .. } = &self.model;
        let is_byte = |it: &str| *byte_fallback && it.len() == 6 && it.starts_with("<0x");
        let normal =
            vocab.iter().map(|(it, id)| (*id, it, if is_byte(it) { BYTE } else { NORMAL }));
        let kind = |token: &AddedToken| match token.special {
            true if *byte_fallback && unk_token.as_ref() == Some(&token.content) => UNKNOWN,
            true => CONTROL,
            false => ADDED,
        };
        let added = self.added_tokens.iter().map(|it| (it.id, &it.content, kind(it)));
        for (id, spelling, kind) in normal.chain(added) {
            let why = || format!("its tokenizer has a token {id}, and its `vocab_size` is {count}");
            *entries.get_mut(id).ok_or_else(|| ModelError::Damaged(why()))? =
                (spelling.clone(), kind);
        }
        Ok(entries.into_iter().unzip())
    }

    /// What a prompt is made of, if the tokenizer adds to it: tokens, and `None` for the text.
    fn added_to_prompts(&self) -> Vec<Option<&str>> {
        let several = self.post_processor["processors"].as_array().into_iter().flatten();
        let templates =
            several.chain([&self.post_processor]).filter_map(|it| it["single"].as_array());
        templates.flatten().map(|piece| piece["SpecialToken"]["id"].as_str()).collect()
    }
}
