//! A language model's text: its tokenizer, its chat template, and how its tokens are picked.

mod calibration;
mod channels;
mod decoder;
mod defaults;
mod history;
mod losses;
mod prompt;
mod python;
mod results;
mod sampler;
mod spacing;
mod subset;
mod telling;
mod template;
mod thinking;
mod tokenizer;
mod tools;
mod veil;
mod vocabulary;

use std::collections::BTreeSet;

pub use calibration::sessions;
pub use decoder::Decoder;
use hearthmesh_model::{
    Language, ModelError, Seal,
    language::{Ends, Metadata},
    stop_unless,
};
pub use sampler::{Pick, Sampling, Steering};
pub use template::{Message, Template, TemplateJob};
pub use thinking::{Marks, Thinking};
pub use tools::{Allowed, CallFormat, CallReader, Part, Tool};

use self::{
    history::Fit,
    tokenizer::Tokenizer,
    veil::Veil,
    vocabulary::{Kind, Scheme, Space, Vocabulary},
};

/// A model with no template was not trained to chat, and does best with a plain transcript.
const TRANSCRIPT: &str = "{{ bos_token }}{% for message in messages %}\
    {{ message.role | capitalize }}: {{ message.content }}\n\n{% endfor %}Assistant:";
/// Such a model would go on to write the next turn too.
const TRANSCRIPT_STOPS: &[&str] = &["\n\nUser:", "\n\nAssistant:"];
/// What templates call tokens other than the first and the last, and the keys of their ids.
const FURTHER_TOKENS: [(&str, &str); 2] = [
    ("pad_token", "tokenizer.ggml.padding_token_id"),
    ("unk_token", "tokenizer.ggml.unknown_token_id"),
];

/// Whether a token adds to an answer's text. No flipped bit makes one of the other.
const SHOWN: u8 = u8::MAX;
const HIDDEN: u8 = 0;

/// Why text and tokens cannot be turned into each other.
#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum TextError {
    /// The vocabulary is damaged, or of a kind that is not supported.
    #[error("the model's tokenizer cannot be used: {0}")]
    Tokenizer(String),
    /// The template is broken, or does what cannot be done here.
    #[error("the model's chat template failed: {0}")]
    Template(String),
    /// The template refuses this conversation, and would in Jinja too.
    #[error("the model's chat template failed: {0}")]
    Refused(String),
    /// The process that runs templates cannot be started just now.
    #[error("the model's chat template cannot be run now: {0}")]
    NoRunner(String),
    /// The template passes over a part of this conversation, however that is fitted to it.
    #[error("the model's chat template would leave out {0}")]
    LeftOut(String),
    /// A result follows calls, and its id is that of none.
    #[error("a tool's result has the id `{0}`, which no earlier call has")]
    UnknownCall(String),
    /// The template cannot write a conversation of so many messages within its budget.
    #[error("the model's chat template cannot write as many as {0} messages")]
    TooManyMessages(usize),
}

/// All that a gateway knows of a model's text.
pub struct Text {
    tokenizer: Tokenizer,
    /// For each token, [`SHOWN`] or [`HIDDEN`].
    visibility: Vec<u8>,
    adds_space: bool,
    /// The token that starts each prompt, if the model wants one.
    start: Option<u32>,
    /// The same for a chat.
    chat_start: Option<u32>,
    ends: Vec<u32>,
    suppressed: Vec<u32>,
    /// Of those four.
    seal: Seal,
    sampling: Sampling,
    template: Template,
    /// Some files have another for conversations with tools.
    tool_template: Option<Template>,
    /// Why that cannot be used, if it cannot. The model still serves other conversations.
    tool_template_fault: Option<TextError>,
    calls: CallFormat,
    calls_seal: Seal,
    /// What is done to a history that the template refuses.
    fits: BTreeSet<Fit>,
    /// None if the model does not think.
    marks: Option<Marks>,
    veil: Veil,
    thinking_key: &'static str,
    chat_stops: &'static [&'static str],
    /// Spellings, by names such as `eos_token`.
    named_tokens: Vec<(String, String)>,
}

impl Text {
    /// That of `model`. Loads its ends.
    pub fn load(model: &Language) -> Result<Self, ModelError> {
        let text = match model.converted_metadata()? {
            Some(metadata) => Self::new(metadata),
            None => Self::of(model.ends()?),
        };
        text.map_err(|error| ModelError::Unsupported(error.to_string()))
    }

    /// That of the model which has these `ends`.
    pub fn of(ends: &Ends) -> Result<Self, TextError> {
        let (text, rows) = (Self::new(ends.metadata())?, ends.vocabulary());
        let tokens = text.vocabulary();
        let why = || format!("it has {tokens} tokens, and the embedding has {rows}");
        (tokens == rows).then_some(text).ok_or_else(|| TextError::Tokenizer(why()))
    }

    /// From a model file's `tokenizer.*` keys.
    pub fn new(metadata: &Metadata) -> Result<Self, TextError> {
        let vocabulary = Vocabulary::read(metadata).map_err(TextError::Tokenizer)?;
        let Vocabulary { tokens, bos, eos, adds_bos, template, .. } = &vocabulary;
        let spell = |token: Option<u32>| token.map_or("", |token| &tokens[token as usize]);
        let bos_token = spell(bos.filter(|_| *adds_bos || template.is_some()));
        let chat_stops = if template.is_none() { TRANSCRIPT_STOPS } else { &[] };
        let further_tokens = FURTHER_TOKENS.into_iter().filter_map(|(name, key)| {
            Some((name.to_owned(), tokens.get(metadata.integer(key)? as usize)?.to_string()))
        });
        let compile = |source| {
            let template = Template::new(source, bos_token, spell(*eos))?;
            Ok::<_, TextError>(template.with_tokens(further_tokens.clone().collect()))
        };
        let template = compile(template.unwrap_or(TRANSCRIPT))?;
        let tool_template = metadata.text("tokenizer.chat_template.tool_use").map(compile);
        let tool_template_fault = tool_template.clone().and_then(Result::err);
        let tool_template = tool_template.and_then(Result::ok);
        let calls = CallFormat::of(tool_template.as_ref().unwrap_or(&template));
        let marks = Marks::of(template.source());
        let is_mark = |token| marks.is_some_and(|it| it.uses(token));
        // A control token that marks a call or thinking has to be seen, to be read.
        let visibility = vocabulary.entries().map(|(token, kind)| match kind {
            Kind::Control if calls.uses(token) || is_mark(token) => SHOWN,
            Kind::Normal | Kind::Added | Kind::Byte => SHOWN,
            Kind::Control | Kind::Unknown | Kind::Unused => HIDDEN,
        });
        let templates = tool_template.iter().chain([&template]).map(Template::source);
        let sources = templates
            .chain(calls.marks())
            .chain(marks.iter().flat_map(|it| [it.open(), it.close()]));
        let are_marks = veil::marks_among(&vocabulary, &Vec::from_iter(sources));
        let veiled = tokens.iter().zip(&are_marks).filter(|it| *it.1).map(|it| it.0.as_str());
        let ends = [("bos_token", bos), ("eos_token", eos)]
            .map(|(name, it)| (name.into(), spell(*it).into()));
        let mut text = Self {
            named_tokens: further_tokens.chain(ends).collect(),
            veil: Veil::new(veiled, marks),
            visibility: visibility.collect(),
            seal: Seal::default(),
            tokenizer: Tokenizer::new(&vocabulary, &are_marks)?,
            adds_space: matches!(
                vocabulary.scheme,
                Scheme::SentencePiece { space: Space::BeforeEach, .. }
            ),
            start: bos.filter(|_| *adds_bos),
            chat_start: bos.filter(|_| vocabulary.adds_bos_to_chats),
            ends: vocabulary.ends.clone(),
            suppressed: vocabulary.suppressed.clone(),
            sampling: defaults::sampling(metadata),
            thinking_key: history::thinking_key(template.source()),
            template,
            tool_template,
            tool_template_fault,
            calls,
            calls_seal: Seal::default(),
            fits: BTreeSet::new(),
            marks,
            chat_stops,
        };
        text.chat(&[Message { role: "user", content: "Hello".into() }])?;
        text.learn_fits();
        // That seals them.
        text.calls();
        Ok(text)
    }

    /// How many tokens there are.
    pub fn vocabulary(&self) -> usize {
        self.visibility.len()
    }

    /// The tokens of `text`. As in other servers, a control token may be spelt out.
    pub fn encode(&self, text: &str) -> Result<Vec<u32>, TextError> {
        self.tokenizer.encode(text)
    }

    /// Those, after the token that starts a prompt if the model has one.
    pub fn prompt(&self, text: &str) -> Result<Vec<u32>, TextError> {
        Ok(self.after(self.start, self.tokenizer.encode(text)?))
    }

    /// The same for the `text` of a [conversation](Self::conversation), whose veiled marks are plain text.
    pub fn chat_prompt(&self, text: &str) -> Result<Vec<u32>, TextError> {
        Ok(self.after(self.chat_start, self.tokenizer.encode_veiled(text)?))
    }

    fn after(&self, start: Option<u32>, mut tokens: Vec<u32>) -> Vec<u32> {
        tokens.splice(..0, start.filter(|start| tokens.first() != Some(start)));
        self.assert_intact();
        tokens
    }

    /// The prompt for the assistant's next turn.
    pub fn chat(&self, messages: &[Message]) -> Result<Vec<u32>, TextError> {
        self.chat_prompt(&self.template.render(messages)?)
    }

    /// Whether the model may think before it answers a chat.
    pub fn thinks(&self) -> bool {
        self.marks.is_some()
    }

    /// Whether its answer to a chat's `prompt` begins with thinking.
    pub fn thinking(&self, prompt: &str) -> Thinking {
        self.marks.map_or(Thinking::None, |marks| marks.after(prompt))
    }

    /// How the model writes calls to tools.
    pub fn calls(&self) -> &CallFormat {
        self.calls_seal.assert_holds(self.calls.marks().map(str::as_bytes));
        &self.calls
    }

    /// `text`, or a start of it that alone has far more than `limit` tokens. So finding out that a
    /// text is too long costs little more than one that fits.
    pub fn clip<'a>(&self, text: &'a str, limit: usize) -> &'a str {
        let lengths = (3..usize::BITS).map(|doublings| limit << doublings);
        let starts =
            lengths.take_while(|it| *it < text.len()).map(|it| text.floor_char_boundary(it));
        let is_long =
            |start: &&str| self.tokenizer.encode_veiled(start).is_ok_and(|it| it.len() > 2 * limit);
        starts.map(|length| &text[..length]).find(is_long).unwrap_or(text)
    }

    /// What ends the assistant's turn, for a model that has no token for that.
    pub fn chat_stops(&self) -> &'static [&'static str] {
        self.chat_stops
    }

    /// The tokens of `words` in the middle of a text, after a space.
    pub fn continuation(&self, words: &str) -> Result<Vec<u32>, TextError> {
        self.tokenizer.encode(&format!("{}{words}", if self.adds_space { "" } else { " " }))
    }

    /// The tokens that end an answer.
    pub fn ends(&self) -> &[u32] {
        self.assert_intact();
        &self.ends
    }

    /// The tokens that the model's file bans from every answer.
    pub fn suppressed(&self) -> &[u32] {
        self.assert_intact();
        &self.suppressed
    }

    /// How its file wants it sampled, as far as a request does not say.
    pub fn sampling(&self) -> Sampling {
        self.sampling
    }

    /// A token's bytes, which may be part of a character. A control token's are its name.
    pub fn spelling(&self, token: u32) -> &[u8] {
        self.visibility.get(token as usize).map_or(&[], |_| self.tokenizer.spelling(token))
    }

    /// What a token adds to an answer's text. A control token adds nothing.
    pub fn shown(&self, token: u32) -> &[u8] {
        let visibility = self.visibility.get(token as usize).copied().unwrap_or(HIDDEN);
        stop_unless(visibility == SHOWN || visibility == HIDDEN);
        if visibility == SHOWN && !self.ends().contains(&token) {
            self.spelling(token)
        } else {
            &[]
        }
    }

    /// Panics if the special tokens have changed since the first prompt, which [`Self::new`] makes.
    fn assert_intact(&self) {
        let special =
            [self.start.as_slice(), self.chat_start.as_slice(), &self.ends, &self.suppressed];
        self.seal.assert_holds(special.map(bytemuck::cast_slice));
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn a_changed_mark_of_calls_is_noticed() {
        let mut text = Text::new(&hearthmesh_model::language::tiny().metadata).unwrap();
        let written = serde_json::to_string(text.calls()).unwrap();
        text.calls =
            serde_json::from_str(&written.replacen("<tool_call>", "<tool_calm>", 1)).unwrap();
        assert!(catch_unwind(AssertUnwindSafe(|| text.calls().is_native)).is_err());
    }

    #[test]
    fn a_flipped_bit_that_would_hide_a_token_or_move_an_end_is_noticed() {
        let flips: [fn(&mut Text); 2] = [|it| it.visibility[50] ^= 1, |it| it.ends[0] ^= 16];
        for flip in flips {
            let mut text = Text::new(&hearthmesh_model::language::tiny().metadata).unwrap();
            assert!(!text.shown(50).is_empty());
            flip(&mut text);
            assert!(catch_unwind(AssertUnwindSafe(|| text.shown(50).len())).is_err());
        }
    }
}
