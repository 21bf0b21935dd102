//! The `tokenizer.*` keys of a GGUF file, checked against each other.

use crate::language::Metadata;

/// What a token is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Normal,
    /// Stands for text that has no tokens.
    Unknown,
    /// Marks a turn, or an end. It is no part of an answer's text.
    Control,
    /// Text that is matched whole, before any merging.
    Added,
    Unused,
    /// One byte, spelt `<0x0A>`.
    Byte,
}

/// How text is cut into tokens.
pub(super) enum Scheme<'a> {
    /// Byte-pair encoding, within the pieces that the splitter so named makes.
    Bytes { splitter: &'a str, merges: Vec<String> },
    /// SentencePiece's kind, with a score for each token.
    SentencePiece { scores: Vec<f64>, adds_space: bool },
}

pub(super) struct Vocabulary<'a> {
    pub scheme: Scheme<'a>,
    pub tokens: Vec<String>,
    pub kinds: Vec<Kind>,
    pub bos: Option<u32>,
    pub adds_bos: bool,
    pub eos: Option<u32>,
    pub eot: Option<u32>,
    pub template: Option<&'a str>,
}

impl<'a> Vocabulary<'a> {
    pub(super) fn read(file: &'a Metadata) -> Result<Self, String> {
        let key = |name: &str| format!("tokenizer.ggml.{name}");
        let missing = |name: &str| format!("`{}` is missing or damaged", key(name));
        let tokens = file.texts(&key("tokens")).filter(|tokens| !tokens.is_empty());
        let tokens = tokens.ok_or_else(|| missing("tokens"))?;
        let for_each_token = |name| {
            let numbers = file.numbers(&key(name)).filter(|it| it.len() == tokens.len());
            numbers.ok_or_else(|| missing(name))
        };
        let id = |name| match file.integer(&key(name)) {
            Some(id) if id >= tokens.len() as u64 => Err(missing(name)),
            id => Ok(id.map(|id| id as u32)),
        };
        let scheme = match file.text(&key("model")).ok_or_else(|| missing("model"))? {
            "gpt2" => Scheme::Bytes {
                splitter: file.text(&key("pre")).ok_or_else(|| missing("pre"))?,
                merges: file.texts(&key("merges")).ok_or_else(|| missing("merges"))?,
            },
            "llama" => Scheme::SentencePiece {
                scores: for_each_token("scores")?,
                adds_space: file.flag(&key("add_space_prefix")).unwrap_or(true),
            },
            other => return Err(format!("its kind, `{other:.40}`, is neither `gpt2` nor `llama`")),
        };
        // Older files do not say, and these are the models that want one.
        let usually_adds_bos = match scheme {
            Scheme::Bytes { splitter, .. } => splitter.starts_with("llama") || splitter == "tekken",
            Scheme::SentencePiece { .. } => true,
        };
        let kinds = for_each_token("token_type")?.into_iter().map(|kind| match kind as u8 {
            1 => Kind::Normal,
            2 => Kind::Unknown,
            3 => Kind::Control,
            4 => Kind::Added,
            6 => Kind::Byte,
            _ => Kind::Unused,
        });
        Ok(Self {
            scheme,
            kinds: kinds.collect(),
            bos: id("bos_token_id")?,
            adds_bos: file.flag(&key("add_bos_token")).unwrap_or(usually_adds_bos),
            eos: id("eos_token_id")?,
            eot: id("eot_token_id")?,
            template: file.text("tokenizer.chat_template"),
            tokens,
        })
    }

    /// Each token, in the order of their ids.
    pub(super) fn entries(&self) -> impl Iterator<Item = (&str, Kind)> {
        self.tokens.iter().map(String::as_str).zip(self.kinds.iter().copied())
    }
}
