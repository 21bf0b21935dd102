//! Fits a conversation to a template that refuses some of those which OpenAI's API takes, or writes
//! only a part of them.
//!
//! There is no list of models here. A template is shown one short conversation for each [`Fit`], and
//! needs the fits for those that it refuses.
//!
//! Invariant: a fit loses nothing that was said, and keeps it in order. Only a call's result may move,
//! to stand after its call.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::losses::Loss;

/// Mistral's templates take no other length.
const ID_LENGTH: usize = 9;
/// What is said in a turn that is only there to be taken. Some templates refuse an empty one, or drop it.
const FILLER: &str = "...";
/// Added to it in the user's last turn. Mistral's templates list the tools at each turn that equals that one.
const LAST_FILLER: &str = "Go on.";
/// What templates other than those that read `reasoning_content` call an earlier turn's thinking.
const THINKING_KEYS: [&str; 3] = ["reasoning", "thinking", "thought"];
const REASONING: &str = "reasoning_content";

/// One way in which a conversation is rewritten. They are applied in this order, since one may call for
/// a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fit {
    /// Each call has an id of nine letters and digits.
    ShortIds,
    /// The system messages at the start become one, and later ones the user's words.
    OneSystemMessage,
    /// All system messages become the user's words.
    NoSystemMessage,
    /// The user speaks before the assistant.
    UserFirst,
    /// Neither side has two turns in a row, and the assistant has one between a result and the user's.
    TakeTurns,
    /// No turn of the user or the assistant is empty, as one that was cut short may be.
    NoEmptyTurn,
    /// Each call has a turn of its own, which its result follows.
    OneCallATurn,
    /// The words beside a call have a turn of their own, before it.
    WordsApart,
}

/// Each of `messages` is an object with a `role`, and text as its `content`. Results are in the order
/// of their calls.
pub(super) fn fit(messages: Vec<Value>, fits: &BTreeSet<Fit>) -> Vec<Value> {
    let takes_turns = fits.contains(&Fit::TakeTurns);
    fits.iter().fold(messages, |so_far, fit| fit.apply(so_far, takes_turns))
}

impl Fit {
    pub(super) const ALL: [Self; 8] = [
        Self::ShortIds,
        Self::OneSystemMessage,
        Self::NoSystemMessage,
        Self::UserFirst,
        Self::TakeTurns,
        Self::NoEmptyTurn,
        Self::OneCallATurn,
        Self::WordsApart,
    ];

    /// Those that may keep a template from this `loss`, the mildest first.
    pub(super) fn against(loss: Loss) -> &'static [Self] {
        match loss {
            Loss::SystemMessage => &[Self::OneSystemMessage, Self::NoSystemMessage],
            Loss::Words => &[Self::UserFirst, Self::TakeTurns],
            Loss::WordsBesideCall => &[Self::WordsApart],
            Loss::Call | Loss::Result => &[Self::OneCallATurn],
            Loss::Tool => &[Self::UserFirst],
        }
    }

    /// Conversations that need this fit and no other, unless the template needs that too.
    pub(super) fn probes(self) -> Vec<Vec<Value>> {
        let [system, user, assistant] = ["system", "user", "assistant"].map(|it| turn(it, "Hello"));
        let calling = |ids: &[&str]| {
            let function = json!({ "name": "probe", "arguments": {} });
            let call = |id| json!({ "id": id, "type": "function", "function": function });
            let calls: Vec<_> = ids.iter().map(call).collect();
            let result = |id| json!({ "role": "tool", "tool_call_id": id, "content": "Done" });
            let called = json!({ "role": "assistant", "content": "", "tool_calls": calls });
            [user.clone(), called].into_iter().chain(ids.iter().map(result)).collect::<Vec<_>>()
        };
        let each = |turns: &[&Value]| turns.iter().copied().cloned().collect::<Vec<_>>();
        match self {
            Self::ShortIds => vec![calling(&["call_0123456789abcdef"])],
            Self::OneCallATurn => vec![calling(&["a1b2c3d4e", "b1c2d3e4f"])],
            Self::WordsApart => {
                let mut messages = calling(&["a1b2c3d4e"]);
                messages[1]["content"] = "Hello".into();
                messages[1][REASONING] = "Hello".into();
                vec![messages]
            }
            Self::OneSystemMessage => {
                vec![each(&[&system, &system, &user]), each(&[&user, &assistant, &system, &user])]
            }
            Self::NoSystemMessage => vec![each(&[&system, &user])],
            Self::UserFirst => {
                vec![each(&[&assistant, &user]), each(&[&assistant]), each(&[&system])]
            }
            Self::NoEmptyTurn => vec![each(&[&user, &turn("assistant", ""), &user])],
            Self::TakeTurns => vec![
                each(&[&user, &user]),
                each(&[&user, &assistant, &assistant, &user]),
                [calling(&["a1b2c3d4e"]), each(&[&user])].concat(),
            ],
        }
    }

    fn apply(self, mut messages: Vec<Value>, takes_turns: bool) -> Vec<Value> {
        let systems = messages.iter().take_while(|it| it["role"] == "system").count();
        match self {
            Self::ShortIds => shorten_ids(&mut messages),
            Self::OneCallATurn => return part_calls(messages),
            Self::WordsApart => return part_words(messages, takes_turns),
            Self::OneSystemMessage => {
                give_to_the_user(&mut messages[systems..]);
                let rest = messages.split_off(systems);
                return messages.into_iter().reduce(join).into_iter().chain(rest).collect();
            }
            Self::NoSystemMessage => give_to_the_user(&mut messages),
            Self::UserFirst if messages.get(systems).is_some_and(|it| it["role"] == "user") => {}
            Self::UserFirst => messages.insert(systems, turn("user", FILLER)),
            Self::TakeTurns => return take_turns(messages),
            Self::NoEmptyTurn => {
                let is_empty =
                    |it: &Value| speaks(it) && it["content"] == "" && calls_of(it).is_empty();
                messages
                    .iter_mut()
                    .filter(|it| is_empty(it))
                    .for_each(|it| it["content"] = FILLER.into());
            }
        }
        messages
    }
}

/// The key under which the template with this `source` looks for an earlier turn's thinking.
pub(super) fn thinking_key(source: &str) -> &'static str {
    let is_read = |key: &&str| {
        [format!(".{key}"), format!("'{key}'"), format!("\"{key}\"")].iter().any(|spelt| {
            let goes_on =
                |rest: &str| rest.starts_with(|it: char| it == '_' || it.is_alphanumeric());
            source.split(spelt).skip(1).any(|rest| !goes_on(rest))
        })
    };
    [REASONING].into_iter().chain(THINKING_KEYS).find(is_read).unwrap_or(REASONING)
}

/// Puts the thinking of each of `messages` under `key`.
pub(super) fn move_thinking(messages: &mut [Value], key: &str) {
    for message in messages.iter_mut().filter_map(Value::as_object_mut).filter(|_| key != REASONING)
    {
        if let Some(thought) = message.shift_remove(REASONING) {
            message.insert(key.into(), thought);
        }
    }
}

fn turn(role: &str, content: &str) -> Value {
    json!({ "role": role, "content": content })
}

fn speaks(message: &Value) -> bool {
    message["role"] == "user" || message["role"] == "assistant"
}

pub(super) fn calls_of(message: &Value) -> &[Value] {
    message["tool_calls"].as_array().map_or(&[], Vec::as_slice)
}

fn give_to_the_user(messages: &mut [Value]) {
    let systems = messages.iter_mut().filter(|it| it["role"] == "system");
    systems.for_each(|it| it["role"] = "user".into());
}

/// By a hash, so that a later turn's prompt begins with this one's.
fn shorten_ids(messages: &mut [Value]) {
    let shorten = |id: &mut Value| {
        let given = id.as_str().unwrap_or_default();
        if given.len() != ID_LENGTH || !given.bytes().all(|it| it.is_ascii_alphanumeric()) {
            *id = blake3::hash(given.as_bytes()).to_hex()[..ID_LENGTH].into();
        }
    };
    for message in messages {
        if message["role"] == "tool" {
            shorten(&mut message["tool_call_id"]);
        }
        let calls = message.get_mut("tool_calls").and_then(Value::as_array_mut);
        calls.into_iter().flatten().for_each(|call| shorten(&mut call["id"]));
    }
}

fn part_calls(messages: Vec<Value>) -> Vec<Value> {
    let (mut parted, mut rest) = (Vec::new(), messages.into_iter().peekable());
    while let Some(mut message) = rest.next() {
        if calls_of(&message).len() < 2 {
            parted.push(message);
            continue;
        }
        let Value::Array(calls) = message["tool_calls"].take() else { continue };
        for call in calls {
            message["tool_calls"] = json!([call]);
            parted.push(std::mem::replace(&mut message, turn("assistant", "")));
            parted.extend(rest.next_if(|it| it["role"] == "tool"));
        }
    }
    parted
}

fn part_words(messages: Vec<Value>, takes_turns: bool) -> Vec<Value> {
    let mut parted = Vec::new();
    for mut message in messages {
        if !calls_of(&message).is_empty() && message["content"] != "" {
            let words = std::mem::replace(&mut message["content"], "".into());
            parted.push(json!({ "role": "assistant", "content": words }));
            parted.extend(takes_turns.then(|| turn("user", FILLER)));
        }
        parted.push(message);
    }
    let users_last = parted.iter_mut().rfind(|it| it["role"] == "user");
    if let Some(filler) = users_last.filter(|it| takes_turns && it["content"] == FILLER) {
        filler["content"] = format!("{FILLER} {LAST_FILLER}").into();
    }
    parted
}

fn take_turns(messages: Vec<Value>) -> Vec<Value> {
    let mut turns: Vec<Value> = Vec::new();
    for message in messages {
        let is_user = message["role"] == "user";
        let speaks = speaks(&message);
        if let Some(last) = turns.pop_if(|last| speaks && last["role"] == message["role"]) {
            turns.push(join(last, message));
            continue;
        }
        // A system message between two turns keeps them from being joined, and is nobody's turn.
        match turns.iter().rfind(|it| it["role"] != "system").filter(|_| speaks) {
            Some(last)
                if is_user && (last["role"] != "assistant" || !calls_of(last).is_empty()) =>
            {
                turns.push(turn("assistant", FILLER));
            }
            Some(last) if last["role"] == message["role"] => turns.push(turn("user", FILLER)),
            _ => {}
        }
        turns.push(message);
    }
    turns
}

/// One turn with the words, the thinking and the calls of both.
pub(super) fn join(mut first: Value, second: Value) -> Value {
    let Value::Object(fields) = second else { return first };
    for (key, more) in fields {
        let is_text = key == "content" || key == REASONING || THINKING_KEYS.contains(&&*key);
        match (&mut first[&key], more) {
            (Value::String(text), Value::String(more)) if is_text => {
                *text += if text.is_empty() || more.is_empty() { "" } else { "\n\n" };
                *text += &more;
            }
            (Value::Array(calls), Value::Array(more)) => calls.extend(more),
            (lacking @ Value::Null, more) => *lacking = more,
            _ => {}
        }
    }
    first
}
