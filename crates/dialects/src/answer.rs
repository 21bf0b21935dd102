//! What an answer says, whichever API it goes out by.
//!
//! A choice is a row of *items*: a thought, words, and calls. A stream gets them in stretches of one
//! token, and any other response in one stretch.

use std::sync::Arc;

use hearthmesh_text::{Allowed, CallReader, Part, Pick};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::Value;

use crate::{Finish, Piece, Settings, TextModel, exchange::Spoken};

/// A field of the `hearthmesh` object.
pub const CACHED: &str = "cached_tokens";
/// Mistral's templates take no other length.
const CALL_ID_LENGTH: usize = 9;

/// An answer, as far as it has been read.
pub struct Answer {
    /// Which reads its tokens.
    pub model: Arc<TextModel>,
    /// Its id too. To be set before anything is written.
    pub receipt: String,
    /// Seconds since 1970.
    pub created: u64,
    /// Those to its first prompt come first.
    pub choices: Vec<Choice>,
    /// Each prompt counts once, however many choices it has.
    pub prompt_tokens: usize,
    /// The same for all its choices.
    allowed: Allowed,
}

/// One of an answer's, as far as it has been read.
pub struct Choice {
    /// The tokens that it follows.
    pub prompt: Arc<[u32]>,
    /// Which of the request's prompts that is.
    pub prompt_index: usize,
    pub(crate) tokens: usize,
    /// Those of them that went on thinking.
    thought_tokens: usize,
    /// Known with its last token.
    pub ending: Option<Ending>,
    reader: CallReader,
    hides_thought: bool,
    /// All that it has shown.
    pub(crate) spoken: Spoken,
    /// The kind of its latest item.
    kind: Option<Kind>,
    stops: Arc<[String]>,
    /// Its tokens' bytes, which go on into a stop string, and how many bytes of text were shown.
    spelt: Vec<u8>,
    shown: usize,
}

/// Why a choice ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The model had no more to say.
    Finished,
    /// It waits for the results of its calls.
    Called,
    /// It came to this stop string of the user's.
    Stopped(String),
    /// It has `max_tokens`, or the context is full.
    Length,
}

/// Some consecutive tokens of one choice.
pub struct Stretch {
    /// Which of the request's it is.
    pub choice: usize,
    /// With a choice's first token, its prompt's if those were scored.
    pub(crate) scores: Vec<Pick>,
    pub(crate) picks: Vec<Pick>,
    pub(crate) said: Vec<Said>,
}

impl Stretch {
    /// With no token.
    pub fn empty(choice: usize) -> Self {
        Self { choice, scores: Vec::new(), picks: Vec::new(), said: Vec::new() }
    }
}

/// Some or all of an item.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Said {
    pub kind: Kind,
    /// The item begins here, and so any earlier one has ended.
    pub begins: bool,
    /// Of a call, its arguments.
    pub text: String,
}

impl Said {
    /// Stands for an answer with no items, since clients read the first without looking.
    pub const NOTHING: Self = Self { kind: Kind::Words, begins: true, text: String::new() };
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Thought,
    Words,
    Call { id: String, name: String },
}

/// A token, with the scores of its prompt if it is the first and those were asked for.
pub struct Token {
    /// As its session gave it.
    pub piece: Piece,
    /// One for each token of the prompt.
    pub scores: Vec<Pick>,
}

/// What an answer took, in tokens.
pub(crate) struct Usage {
    pub prompt: usize,
    /// Of the prompt's.
    pub cached: usize,
    pub answer: usize,
    /// Of the answer's.
    pub thought: usize,
}

impl Answer {
    /// To a request with these `settings`, one for each prompt.
    pub fn new(model: Arc<TextModel>, settings: &[Settings], created: u64) -> Self {
        let mut choices = Vec::new();
        for (prompt_index, asked) in settings.iter().enumerate() {
            let is_users = |stop: &&String| !model.text.chat_stops().contains(&stop.as_str());
            // None of them ends JSON, whose integers may be shown shorter than they were spelt.
            let stops = asked.stops.iter().filter(|_| asked.allowed.schema.is_none());
            let stops: Arc<[_]> = stops.filter(is_users).cloned().collect();
            choices.extend((0..asked.choices).map(|_| Choice {
                prompt: asked.prompt.clone(),
                prompt_index,
                tokens: 0,
                thought_tokens: 0,
                ending: None,
                reader: CallReader::new(model.text.calls(), &asked.allowed),
                hides_thought: asked.hides_thought,
                spoken: Spoken::default(),
                kind: None,
                stops: stops.clone(),
                spelt: Vec::new(),
                shown: 0,
            }));
        }
        let prompt_tokens = settings.iter().map(|it| it.prompt.len()).sum();
        Self {
            model,
            receipt: String::new(),
            created,
            choices,
            prompt_tokens,
            allowed: settings[0].allowed.clone(),
        }
    }

    /// Reads the next `tokens` of a `choice`.
    pub fn read(&mut self, choice: usize, tokens: impl IntoIterator<Item = Token>) -> Stretch {
        let mut stretch = Stretch::empty(choice);
        for Token { piece, scores } in tokens {
            self.choices[choice].spelt.extend(self.model.text.shown(piece.pick.token));
            self.choices[choice].read(&piece, &mut stretch.said);
            stretch.scores.extend(scores);
            stretch.picks.push(piece.pick);
        }
        stretch
    }

    /// Whether a choice that has these `tokens` calls a tool, begins to or has to. Nothing is read by this.
    pub fn calls_in(&self, tokens: &[Token]) -> bool {
        let mut reader = CallReader::new(self.model.text.calls(), &self.allowed);
        tokens.iter().for_each(|it| _ = reader.push(&it.piece.text, it.piece.finish.is_some()));
        self.allowed.must_call || reader.has_opened_a_call()
    }

    /// So far. What was cached is known once there is the `hearthmesh` object to say so.
    pub(crate) fn usage(&self, about: &Value) -> Usage {
        Usage {
            prompt: self.prompt_tokens,
            cached: about[CACHED].as_u64().unwrap_or(0) as usize,
            answer: self.choices.iter().map(|it| it.tokens).sum(),
            thought: self.choices.iter().map(|it| it.thought_tokens).sum(),
        }
    }
}

impl Choice {
    fn read(&mut self, piece: &Piece, said: &mut Vec<Said>) {
        for part in self.reader.push(&piece.text, piece.finish.is_some()) {
            match part {
                Part::Thought(text) | Part::Words(text) if text.is_empty() => {}
                Part::Thought(_) if self.hides_thought => {}
                Part::Thought(text) => self.add(Kind::Thought, &text, said),
                Part::Words(text) => self.add(Kind::Words, &text, said),
                Part::Call(name) => {
                    let id = Alphanumeric.sample_string(&mut rand::rng(), CALL_ID_LENGTH);
                    self.add(Kind::Call { id, name }, "", said);
                }
                Part::Argument(letter) => {
                    let call = self.kind.clone().expect("a call has begun");
                    self.add(call, letter.encode_utf8(&mut [0; 4]), said);
                }
            }
        }
        self.tokens += 1;
        self.thought_tokens += usize::from(self.reader.is_thinking());
        self.shown += piece.text.len();
        self.spoken.is_cut = piece.finish == Some(Finish::Length);
        self.ending = piece.finish.map(|finish| match (finish, &self.kind) {
            (Finish::Length, _) => Ending::Length,
            (Finish::Stop, Some(Kind::Call { .. })) => Ending::Called,
            (Finish::Stop, _) => self.stop().map_or(Ending::Finished, Ending::Stopped),
        });
    }

    fn add(&mut self, kind: Kind, text: &str, said: &mut Vec<Said>) {
        let begins = self.kind.as_ref() != Some(&kind);
        match &kind {
            Kind::Thought => self.spoken.thought += text,
            Kind::Words => self.spoken.words += text,
            Kind::Call { name, .. } if begins => {
                self.spoken.calls.push((name.clone(), text.into()))
            }
            Kind::Call { .. } => self.spoken.calls.last_mut().expect("it has begun").1 += text,
        }
        match said.last_mut().filter(|_| !begins) {
            Some(last) => last.text += text,
            None => {
                self.kind = Some(kind.clone());
                said.push(Said { kind, begins, text: text.into() });
            }
        }
    }

    /// The stop string that follows all that was shown.
    fn stop(&self) -> Option<String> {
        let spelt = String::from_utf8_lossy(&self.spelt);
        let hidden = spelt.get(self.shown..)?;
        self.stops.iter().filter(|it| hidden.starts_with(*it)).min_by_key(|it| it.len()).cloned()
    }
}
