//! The [signs](Sign) of an answer as its client gets it, and those that a request shows.
//!
//! Tokens cannot tell whether an answer is repeated: a template drops its thinking and writes its calls anew, and
//! its text may be cut into other tokens than the model picked.

use std::sync::{Arc, OnceLock};

use hearthmesh_text::Text;
use serde_json::{Value, json};

use super::{
    answer::{Kind, Stretch},
    conversation::Conversation,
};
use crate::reach::{Reach, Shown, Sign, Stamp, Thread, digest};

/// What came before the answer to a request that names nobody.
pub enum History {
    /// Messages.
    Chat {
        /// The answers that they repeat.
        shown: Shown,
        /// How many turns the assistant has had. Only in the next can its answer be repeated, so a request cannot
        /// try many guesses at it.
        turns: usize,
        /// The words with which the answer is to begin.
        prefill: String,
    },
    /// A prompt that goes through no template.
    Raw,
}

/// Notes one choice's answer as it is read, and leaves its signs at its end.
pub struct Listener {
    signs: Arc<OnceLock<Vec<Sign>>>,
    place: Place,
    items: Vec<(Kind, String)>,
    /// Its tokens' bytes, for a client that sends their ids back.
    spelt: Vec<u8>,
}

enum Place {
    /// After so many of the assistant's turns, and these first words.
    Turn(usize, String),
    /// After this raw prompt.
    After(Stamp),
}

impl History {
    /// With no opening yet.
    pub(crate) fn of(chat: &Conversation) -> Self {
        let answers = Vec::from_iter(chat.messages.iter().filter(|it| it["role"] == "assistant"));
        let begun = json!({ "content": chat.prefill, "reasoning_content": chat.prefills_thought });
        let each = answers.iter().copied().chain([&begun]).enumerate();
        let said = each.flat_map(|(turn, answer)| digests(turn, answer)).collect();
        let shown = Shown { said, ..Shown::default() };
        Self::Chat { shown, turns: answers.len(), prefill: chat.prefill.clone() }
    }

    /// Its system prompt and its tools are so many `tokens`.
    pub(crate) fn set_opening(&mut self, tokens: usize) {
        if let Self::Chat { shown, .. } = self {
            shown.opening = tokens;
        }
    }

    /// That of one of its request's prompts.
    pub fn reach(&self, text: &Text, prompt: &[u32]) -> Reach {
        let shown = match self {
            Self::Chat { shown, .. } => {
                let marks = (0..prompt.len()).filter(|at| text.shown(prompt[*at]).is_empty());
                Shown { marks: marks.collect(), ..shown.clone() }
            }
            Self::Raw => {
                let spelt = prompt.iter().flat_map(|it| text.spelling(*it)).copied().collect();
                Shown { spelt, ..Shown::default() }
            }
        };
        Reach::Nameless(Shown { secret: rand::random(), ..shown })
    }

    /// For the choice with this `thread`.
    pub fn listener(&self, thread: &Thread) -> Option<Listener> {
        let Reach::Nameless(shown) = &*thread.reach else { return None };
        let place = match self {
            Self::Chat { turns, prefill, .. } => Place::Turn(*turns, prefill.clone()),
            Self::Raw => Place::After(Stamp::of(&shown.spelt)),
        };
        Some(Listener { signs: thread.signs.clone(), place, items: Vec::new(), spelt: Vec::new() })
    }
}

impl Listener {
    /// Notes its next `stretch`.
    pub fn hear(&mut self, text: &Text, stretch: &Stretch, is_last: bool) {
        self.spelt.extend(stretch.picks.iter().flat_map(|it| text.spelling(it.token)));
        for said in &stretch.said {
            match self.items.last_mut().filter(|_| !said.begins) {
                Some((_, so_far)) => *so_far += &said.text,
                None => self.items.push((said.kind.clone(), said.text.clone())),
            }
        }
        if is_last {
            self.signs.get_or_init(|| self.signs());
        }
    }

    fn signs(&self) -> Vec<Sign> {
        let all =
            |kind| String::from_iter(self.items.iter().filter(|it| it.0 == kind).map(|it| &*it.1));
        let (words, thought) = (all(Kind::Words), all(Kind::Thought));
        match self.place {
            Place::After(prompt) => {
                let ways = [words.as_bytes(), &self.spelt].into_iter().filter(|it| !it.is_empty());
                ways.map(|it| Sign::Spelt { prompt, answer: Stamp::of(it) }).collect()
            }
            Place::Turn(turn, ref prefill) => {
                let call = |(kind, given): &(Kind, String)| {
                    let Kind::Call { id, name } = kind else { return None };
                    let arguments = serde_json::from_str(given).unwrap_or_else(|_| json!(given));
                    Some(json!({ "id": id, "function": { "name": name, "arguments": arguments } }))
                };
                let calls = Vec::from_iter(self.items.iter().filter_map(call));
                // The client's own words are no sign.
                let words = if without_blanks(&words).is_empty() {
                    words
                } else {
                    format!("{prefill}{words}")
                };
                let answer =
                    json!({ "content": words, "reasoning_content": thought, "tool_calls": calls });
                digests(turn, &answer).into_iter().map(Sign::Said).collect()
            }
        }
    }
}

/// One for what an `answer` says and calls, one for its thinking, and one for each call's id. Clients drop some of
/// those, and trim the rest.
fn digests(turn: usize, answer: &Value) -> Vec<u128> {
    let letters = |key: &str| without_blanks(answer[key].as_str().unwrap_or(""));
    let calls = answer["tool_calls"].as_array().map_or(&[][..], Vec::as_slice);
    let mut said = letters("content");
    said.extend(calls.iter().map(|it| it["function"].to_string()));
    let ids = calls.iter().filter_map(|it| it["id"].as_str()).map(|it| ("id", it.to_owned()));
    let parts = [("said", said), ("thought", letters("reasoning_content"))].into_iter().chain(ids);
    let parts = parts.filter(|(_, part)| !part.is_empty());
    parts.map(|(kind, part)| digest(format!("{turn} {kind} {part}").as_bytes())).collect()
}

/// Python takes four control characters for blanks too.
fn without_blanks(text: &str) -> String {
    text.replace(|it: char| it.is_whitespace() || it.is_control(), "")
}
