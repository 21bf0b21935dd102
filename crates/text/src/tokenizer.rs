//! A model's own tokenizer, put together from the vocabulary in its file.
//!
//! Invariants:
//! - A vocabulary whose way of splitting text is not known is refused. A guess would give the model ids
//!   that it was not trained on, and nobody would notice.
//! - Nothing that was read from a damaged table leaves it: the process ends, as for damaged weights.
//!   Audits compare only ids, so they would pass a wrong prompt or a wrong spelling.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    thread,
};

use aho_corasick::AhoCorasick;
use hearthmesh_model::{
    language::splitters::{GPT2, GPT4O, LLAMA3, QWEN2, QWEN35, TEKKEN},
    stop_unless,
};
use tokenizers::{
    EncodeOptions, RegexPattern, RegexSyntax, SplitDelimiterBehavior,
    models::bpe::{BPE, BpeConfig, Merges},
    normalizers::{Prepend, Replace},
    piece_normalizers::{Metaspace, WhitespaceMatch},
    pipeline::{Model, Normalizer, PieceNormalizer, PreTokenizer},
    pre_tokenizers::{Digits, Sequence, Split, SplitPattern},
    vocab::{AddedToken, AddedVocabulary},
};
use unicode_normalization::{UnicodeNormalization, is_nfc};

use super::{
    TextError,
    veil::{VEIL, finder},
    vocabulary::{Kind, QWEN_SPLITTERS, Scheme, Space, Vocabulary},
};

/// How SentencePiece writes a space.
const SPACE: char = '\u{2581}';

/// What becomes of the marks that a text spells.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Spelt {
    AreMarks,
    AreText,
}

/// From text to ids, and from each id to its bytes.
pub(super) struct Tokenizer {
    /// The library's tables cannot be given checksums, so two copies of them have to agree.
    pipelines: [tokenizers::Tokenizer; 2],
    composes: bool,
    /// The tokens that a client's text must not become.
    marks: AhoCorasick,
    /// A whole token of our own, after the model's last, that keeps a mark's place while marks are plain text.
    /// Nobody else can spell it.
    place: String,
    /// Whether each token is matched whole, that one too.
    whole: Vec<bool>,
    /// The bytes of all tokens, and where each starts.
    spellings: Vec<u8>,
    starts: Vec<u32>,
    /// The checksum of each token's bytes.
    sums: Vec<u32>,
}

impl Tokenizer {
    /// `are_marks` has an entry for each token.
    pub(super) fn new(vocabulary: &Vocabulary, are_marks: &[bool]) -> Result<Self, TextError> {
        let secret = [0, 1].map(|it| RandomState::new().hash_one(it));
        let place = format!("\u{fdd1}{:016x}{:016x}", secret[0], secret[1]);
        let pipeline = || {
            assemble(vocabulary, are_marks, &place)
                .map_err(|why| TextError::Tokenizer(why.to_string()))
        };
        let pipelines = thread::scope(|scope| {
            let second = scope.spawn(pipeline);
            Ok::<_, TextError>([pipeline()?, second.join().expect("the first did not panic")?])
        })?;
        let (mut spellings, mut starts, mut sums) = (Vec::new(), vec![0], Vec::new());
        for (token, kind) in vocabulary.entries() {
            let start = spellings.len();
            match (kind, &vocabulary.scheme) {
                (Kind::Normal, Scheme::Bytes { .. }) => spellings.extend(unescape(token)),
                (Kind::Normal, _) => spellings.extend(token.replace(SPACE, " ").bytes()),
                (Kind::Byte, _) => {
                    spellings.extend(token.get(3..5).and_then(|it| u8::from_str_radix(it, 16).ok()))
                }
                _ => spellings.extend(token.bytes()),
            }
            sums.push(crc32fast::hash(&spellings[start..]));
            starts.push(spellings.len() as u32);
        }
        let whole = vocabulary.kinds.iter().map(|it| it.is_whole()).chain([true]).collect();
        let marks = vocabulary.tokens.iter().zip(are_marks).filter(|it| *it.1);
        let (marks, composes) = (finder(marks.map(|it| it.0.as_str())), vocabulary.composes);
        Ok(Self { pipelines, composes, marks, place, whole, spellings, starts, sums })
    }

    pub(super) fn encode(&self, text: &str) -> Result<Vec<u32>, TextError> {
        self.encode_composed(text, Spelt::AreMarks)
    }

    /// The same, but each mark that has a [`VEIL`] in it is plain text.
    pub(super) fn encode_veiled(&self, text: &str) -> Result<Vec<u32>, TextError> {
        if !text.contains(VEIL) {
            return self.encode(text);
        }
        let (mut with_places, mut marks) = (String::new(), Vec::new());
        self.marks.replace_all_with(text, &mut with_places, |_, mark, to| {
            marks.push(mark.to_owned());
            *to += &self.place;
            true
        });
        let mut tokens = self.encode_composed(&with_places.replace(VEIL, ""), Spelt::AreText)?;
        let places = tokens.iter_mut().filter(|it| **it as usize == self.sums.len());
        for (place, mark) in places.zip(marks) {
            *place = self.encode(&mark)?[0];
        }
        Ok(tokens)
    }

    fn encode_composed(&self, text: &str, spelt: Spelt) -> Result<Vec<u32>, TextError> {
        let plain = self.encode_as_it_is(text, spelt)?;
        if !self.composes || is_nfc(text) {
            return Ok(plain);
        }
        // Whole tokens are found first, or an accent after one would merge with its last letter.
        let mut tokens = Vec::new();
        for run in plain.chunk_by(|a, b| !self.whole[*a as usize] && !self.whole[*b as usize]) {
            if self.whole[run[0] as usize] {
                tokens.push(run[0]);
            } else {
                let bytes: Vec<u8> =
                    run.iter().flat_map(|it| self.spelling(*it)).copied().collect();
                let composed: String = String::from_utf8_lossy(&bytes).nfc().collect();
                // Kelvin's sign becomes a K, and must not complete a mark.
                tokens.extend(self.encode_as_it_is(&composed, Spelt::AreText)?);
            }
        }
        Ok(tokens)
    }

    fn encode_as_it_is(&self, text: &str, spelt: Spelt) -> Result<Vec<u32>, TextError> {
        let options =
            EncodeOptions::no_specials().with_encode_special_tokens(spelt == Spelt::AreText);
        let [first, second] = self.pipelines.each_ref().map(|pipeline| {
            let mut tokens = Vec::new();
            let encoded = pipeline.encode_into(text, &options, &mut tokens);
            encoded.map_err(|why| TextError::Tokenizer(why.to_string()))?;
            Ok(tokens.into_iter().map(u32::from).collect())
        });
        stop_unless(first == second);
        first
    }

    pub(super) fn spelling(&self, token: u32) -> &[u8] {
        let token = token as usize;
        let bytes = &self.spellings[self.starts[token] as usize..self.starts[token + 1] as usize];
        stop_unless(crc32fast::hash(bytes) == self.sums[token]);
        bytes
    }
}

fn assemble(
    vocabulary: &Vocabulary,
    are_marks: &[bool],
    place: &str,
) -> tokenizers::Result<tokenizers::Tokenizer> {
    let mut config = BpeConfig::default();
    // A cache of words would let one user time what another has sent.
    config.cache_capacity = 0;
    // If two tokens are spelt alike, the first is the one that text becomes.
    let numbered = vocabulary.tokens.iter().enumerate().rev();
    config.vocab = numbered.map(|(id, token)| (token.clone(), id as u32)).collect();
    let (mut normalizers, mut metaspace, mut splitter) = (Vec::new(), None, PreTokenizer::None);
    match &vocabulary.scheme {
        Scheme::Bytes { splitter: name, merges } => {
            let pairs = merges.iter().map(|merge| merge.split_once(' ').ok_or("a broken merge"));
            let pairs = pairs.map(|pair| pair.map(|(a, b)| (a.to_owned(), b.to_owned())));
            config.merges = pairs.collect::<Result<_, _>>()?;
            config.byte_level = true;
            (splitter, config.ignore_merges) = match *name {
                "gpt-2" | "olmo" => (split(GPT2)?, false),
                "smollm" | "starcoder" | "refact" | "exaone" | "minerva-7b" => {
                    let steps = vec![PreTokenizer::Digits(Digits::new(true)), split(GPT2)?];
                    (PreTokenizer::Sequence(Sequence::new(steps)), false)
                }
                "llama-bpe" | "llama3" | "llama-v3" | "falcon3" | "glm4" => (split(LLAMA3)?, true),
                "dbrx" | "smaug-bpe" => (split(LLAMA3)?, false),
                "gpt-4o" => (split(GPT4O)?, true),
                "tekken" => (split(TEKKEN)?, true),
                "qwen35" => (split(QWEN35)?, false),
                name if QWEN_SPLITTERS.contains(&name) => (split(QWEN2)?, false),
                _ => return Err(format!("its way of splitting text, `{name}`, is unknown").into()),
            };
        }
        Scheme::SentencePiece { scores, space } => {
            config.merges = merges_by_score(vocabulary, scores);
            config.byte_fallback = true;
            let unknown = vocabulary.entries().find(|(_, kind)| *kind == Kind::Unknown);
            config.unk_token = unknown.map(|(token, _)| token.to_owned());
            match *space {
                Space::BeforeEach => {
                    normalizers.push(Normalizer::Prepend(Prepend::new(SPACE.into())));
                    normalizers.push(Normalizer::Replace(Replace::new(" ", SPACE.to_string())?));
                }
                Space::IfLacking(scheme) => {
                    metaspace = Some(Metaspace::new(SPACE, scheme, WhitespaceMatch::OnlySpace));
                }
            }
        }
    }

    let whole = vocabulary.entries().zip(are_marks).filter(|((_, kind), _)| kind.is_whole());
    let whole = whole.map(|((token, _), is_mark)| (token, *is_mark)).chain([(place, false)]);
    let mut added = AddedVocabulary::new();
    added.add_tokens(
        whole.map(|(token, is_mark)| AddedToken::from(token, is_mark).normalized(false)),
        vocabulary.tokens.len(),
        |token| config.vocab.get(token).copied(),
        None::<&Prepend>,
    )?;
    let (model, plain) = (Model::BPE(BPE::from_config(config)?), Default::default());
    let roles = Default::default();
    Ok(tokenizers::Tokenizer::from_parts(
        added,
        normalizers,
        metaspace.map(PieceNormalizer::Metaspace),
        splitter,
        model,
        plain,
        None,
        roles,
        None,
        None,
    ))
}

fn split(pattern: &str) -> tokenizers::Result<PreTokenizer> {
    let pattern = SplitPattern::Regex(RegexPattern::new(pattern.into(), RegexSyntax::Oniguruma));
    let split = Split::native(pattern, SplitDelimiterBehavior::Isolated, false)?;
    Ok(PreTokenizer::Split(split.canonicalized_for_pipeline()?))
}

/// SentencePiece joins the two neighbours that make the token with the highest score. So each way
/// to cut a token in two is a merge.
fn merges_by_score(vocabulary: &Vocabulary, scores: &[f64]) -> Merges {
    let scored = vocabulary.entries().zip(scores).filter(|((_, kind), _)| *kind == Kind::Normal);
    let mut scored: Vec<_> = scored.map(|((token, _), score)| (token, *score)).collect();
    scored.sort_by(|a, b| b.1.total_cmp(&a.1));
    let known: HashMap<_, _> = scored.iter().copied().collect();
    let cuts = scored.iter().flat_map(|(token, _)| {
        token.char_indices().skip(1).map(|(at, _)| token.split_at(at)).collect::<Vec<_>>()
    });
    let merges = cuts.filter(|(left, right)| known.contains_key(left) && known.contains_key(right));
    merges.map(|(left, right)| (left.to_owned(), right.to_owned())).collect()
}

/// A byte-level vocabulary writes the 68 bytes that do not print as characters from U+0100 on.
fn unescape(token: &str) -> impl Iterator<Item = u8> {
    token.chars().map(|letter| match u32::from(letter) {
        code @ 0x100..=0x120 => (code - 0x100) as u8,
        code @ 0x121..=0x142 => (code - 0x121 + 0x7f) as u8,
        0x143 => 0xad,
        code => code as u8,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthmesh_model::language::tiny;

    #[test]
    #[should_panic(expected = "damaged in memory")]
    fn a_flipped_bit_in_a_spelling_is_noticed() {
        let mut tokenizer =
            Tokenizer::new(&Vocabulary::read(&tiny().metadata).unwrap(), &[false; 999]).unwrap();
        let four = tokenizer.encode("4").unwrap()[0];
        tokenizer.spellings[tokenizer.starts[four as usize] as usize] ^= 1;
        tokenizer.spelling(four);
    }

    #[test]
    #[should_panic(expected = "damaged in memory")]
    fn a_flipped_bit_in_an_id_of_the_librarys_is_noticed() {
        let file = tiny();
        let mut vocabulary = Vocabulary::read(&file.metadata).unwrap();
        let mut tokenizer = Tokenizer::new(&vocabulary, &[false; 999]).unwrap();
        let four = tokenizer.encode("4").unwrap()[0] as usize;
        vocabulary.tokens.swap(four, four ^ 1);
        tokenizer.pipelines[0] = assemble(&vocabulary, &[false; 999], &tokenizer.place).unwrap();
        _ = tokenizer.encode("4");
    }
}
