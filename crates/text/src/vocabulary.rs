//! The `tokenizer.*` keys of a GGUF file, checked against each other.
//!
//! Invariant: a file with such a key that is neither read nor known to be harmless is refused.

use std::collections::HashSet;

use tokenizers::piece_normalizers::PrependScheme;

use hearthmesh_model::language::Metadata;

/// The keys `tokenizer.ggml.*` that are read.
const READ: &str = "model pre tokens token_type merges scores add_space_prefix add_bos_token add_bos_token_to_chats bos_token_id";
const PREPEND: &str = "metaspace.prepend_scheme";
const NFC: &str = "normalizer.nfc";
const SUPPRESSED: &str = "suppress_tokens";
/// These name the tokens that end an answer.
const END_KEYS: &str =
    "eos_token_id eot_token_id eom_token_id fim_pad_token_id fim_rep_token_id fim_sep_token_id";
/// And this lists any number of them.
const END_LIST: &str = "eos_token_ids";
/// These name tokens that no prompt is given unasked.
const HARMLESS: &str = "unknown_token_id padding_token_id seperator_token_id cls_token_id mask_token_id \
    fim_pre_token_id fim_suf_token_id fim_mid_token_id prefix_token_id suffix_token_id middle_token_id";
/// These bear only on pairs of texts, which encoders and rerankers take.
const OF_PAIRS: &str = "add_sep_token token_type_count";
/// This drops spaces before punctuation as tokens become text, which is meant for BERT's kind of
/// vocabulary. Neither llama-server nor `transformers` does that to an answer of the kinds read here.
const CLEAN_SPACES: &str = "clean_spaces";
/// These would change a prompt if they were true.
const FALSE: &str = "add_eos_token remove_extra_whitespaces normalizer.lowercase normalizer.strip_accents \
    dna_auto_tags";
/// These compose each accent with its letter, unless the file says otherwise.
pub(super) const QWEN_SPLITTERS: [&str; 3] = ["qwen2", "qwen35", "deepseek-r1-qwen"];
/// A file names few of its ends, so llama.cpp knows them by their spelling, whatever their kind.
const ENDS: &str = "<|im_end|> <|eot_id|> <|eom_id|> <|end_of_text|> <|endoftext|> <|end|> <end_of_turn> \
    <eos> <EOT> _<EOT> [EOT] [EOS] <end_of_utterance> <turn|> <｜end▁of▁sentence｜> \
    <|fim_pad|> <fim-pad> <fim_pad> <PAD> [PAD] <|fim_repo|> <|repo_name|> <fim-repo> <REPO> <reponame> \
    <|file_sep|> <|return|> <|call|>";
/// This is one only as a control token. Qwen and Gemma have it as a tag of HTML.
const END_OR_TAG: &str = "</s>";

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

impl Kind {
    /// Whether text is searched for such a token before it is cut up.
    pub(super) fn is_whole(self) -> bool {
        matches!(self, Self::Control | Self::Unknown | Self::Added)
    }
}

/// How text is cut into tokens.
pub(super) enum Scheme<'a> {
    /// Byte-pair encoding, within the pieces that the splitter so named makes.
    Bytes { splitter: &'a str, merges: Vec<String> },
    /// SentencePiece's kind, with a score for each token.
    SentencePiece { scores: Vec<f64>, space: Space },
}

/// Where SentencePiece puts a space in front of the pieces of text between whole tokens.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Space {
    /// Before each, even one that begins with a space. So it is where a file names no scheme.
    BeforeEach,
    /// Before those that the scheme names, unless they begin with one.
    IfLacking(PrependScheme),
}

pub(super) struct Vocabulary<'a> {
    pub scheme: Scheme<'a>,
    pub tokens: Vec<String>,
    pub kinds: Vec<Kind>,
    pub bos: Option<u32>,
    pub adds_bos: bool,
    /// Also where the template writes none, as llama.cpp does and `transformers` does not.
    pub adds_bos_to_chats: bool,
    pub eos: Option<u32>,
    /// The tokens that end an answer, `eos` first.
    pub ends: Vec<u32>,
    /// The tokens that no answer has.
    pub suppressed: Vec<u32>,
    /// Each accent is composed with its letter, as Unicode's NFC says.
    pub composes: bool,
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
            Some(id) if id < tokens.len() as u64 => Ok(Some(id as u32)),
            _ if file.has(&key(name)) => Err(missing(name)),
            _ => Ok(None),
        };
        let flag = |name, usual| match file.has(&key(name)) {
            true => file.flag(&key(name)).ok_or_else(|| missing(name)),
            false => Ok(usual),
        };
        if let Some(key) = file.keys().find(|key| !is_understood(file, key)) {
            return Err(format!("its key `{key}` may change a prompt, and is not understood"));
        }
        let unfit =
            |name| format!("its `{}` cannot be followed in its kind of vocabulary", key(name));
        let prepend = match file.text(&key(PREPEND)) {
            Some("never") => Some(PrependScheme::Never),
            Some("first") => Some(PrependScheme::First),
            Some("always") => Some(PrependScheme::Always),
            _ if file.has(&key(PREPEND)) => return Err(missing(PREPEND)),
            _ => None,
        };
        let scheme = match file.text(&key("model")).ok_or_else(|| missing("model"))? {
            "gpt2" if prepend.is_some_and(|it| it != PrependScheme::Never) => {
                return Err(unfit(PREPEND));
            }
            "gpt2" => Scheme::Bytes {
                splitter: file.text(&key("pre")).ok_or_else(|| missing("pre"))?,
                merges: file.texts(&key("merges")).ok_or_else(|| missing("merges"))?,
            },
            "llama" => Scheme::SentencePiece {
                scores: for_each_token("scores")?,
                space: match flag("add_space_prefix", true)? {
                    true => prepend.map_or(Space::BeforeEach, Space::IfLacking),
                    false => Space::IfLacking(PrependScheme::Never),
                },
            },
            other => return Err(format!("its kind, `{other:.40}`, is neither `gpt2` nor `llama`")),
        };
        let composes = match scheme {
            Scheme::Bytes { splitter, .. } => flag(NFC, QWEN_SPLITTERS.contains(&splitter))?,
            Scheme::SentencePiece { .. } if flag(NFC, false)? => return Err(unfit(NFC)),
            Scheme::SentencePiece { .. } => false,
        };
        let ids = |name| match file.numbers(&key(name)) {
            None if file.has(&key(name)) => Err(missing(name)),
            ids => {
                let ids = ids.into_iter().flatten();
                let known = ids.filter(|id| (0.0..tokens.len() as f64).contains(id));
                Ok(Vec::from_iter(known.map(|id| id as u32)))
            }
        };
        let mut suppressed = ids(SUPPRESSED)?;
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
        let usual = |id: u32| {
            let has_it = matches!(scheme, Scheme::SentencePiece { .. }) && tokens.len() > 2;
            has_it.then_some(id)
        };
        let (bos, eos) = (id("bos_token_id")?.or(usual(1)), id("eos_token_id")?.or(usual(2)));
        let adds_bos = flag("add_bos_token", usually_adds_bos)?;
        let adds_bos_to_chats = adds_bos && flag("add_bos_token_to_chats", true)?;
        if adds_bos && bos.is_none() {
            return Err(missing("bos_token_id"));
        }
        let (mut kinds, mut ends) = (kinds.collect::<Vec<_>>(), Vec::from_iter(eos));
        for name in END_KEYS.split(' ') {
            ends.extend(id(name)?.filter(|it| !ends.contains(it)));
        }
        for id in ids(END_LIST)? {
            ends.extend((!ends.contains(&id)).then_some(id));
        }
        let mut spellings: HashSet<_> = ENDS.split(' ').collect();
        // A model that speaks in channels ends only its thinking so.
        if tokens.iter().any(|token| token == "<|return|>") {
            spellings.remove("<|end|>");
        }
        for ((id, token), kind) in (0..).zip(&tokens).zip(&mut kinds) {
            if spellings.contains(&**token) || (token == END_OR_TAG && *kind == Kind::Control) {
                *kind = Kind::Control;
                ends.extend((!ends.contains(&id)).then_some(id));
            }
        }
        // A grammar that allows only an end must be able to end the answer.
        suppressed.retain(|id| !ends.contains(id));
        let template = file.text("tokenizer.chat_template");
        Ok(Self {
            scheme,
            tokens,
            kinds,
            bos,
            adds_bos,
            adds_bos_to_chats,
            eos,
            ends,
            suppressed,
            composes,
            template,
        })
    }

    /// Each token, in the order of their ids.
    pub(super) fn entries(&self) -> impl Iterator<Item = (&str, Kind)> {
        self.tokens.iter().map(String::as_str).zip(self.kinds.iter().copied())
    }
}

/// Whether `key` is read, harmless, or no key of the tokenizer's.
fn is_understood(file: &Metadata, key: &str) -> bool {
    let Some(name) = key.strip_prefix("tokenizer.") else { return true };
    let is_in = |list: &str| list.split(' ').any(|it| Some(it) == name.strip_prefix("ggml."));
    match name.split('.').next() {
        Some("chat_template") => file.text(key).is_some(),
        // A list of the templates' names, and a copy of the vocabulary.
        Some("chat_templates" | "huggingface") => true,
        _ if is_in(FALSE) => file.flag(key) == Some(false),
        _ => [READ, PREPEND, NFC, SUPPRESSED, END_KEYS, END_LIST, HARMLESS, OF_PAIRS, CLEAN_SPACES]
            .into_iter()
            .any(is_in),
    }
}
