//! Fits a conversation to a template that refuses some of those which OpenAI's API takes.
//!
//! There is no list of models here. A template is shown one short conversation for each [`Fit`], and
//! needs the fits for those that it refuses.
//!
//! Invariant: a fit loses nothing that was said, and keeps it in order. Only a call's result may move,
//! to stand after its call.

use serde_json::{Value, json};

/// Mistral's templates take no other length.
const ID_LENGTH: usize = 9;
/// What is said in a turn that is only there to be taken. Some templates refuse an empty one, or drop it.
const FILLER: &str = "...";
/// What templates other than those that read `reasoning_content` call an earlier turn's thinking.
const THINKING_KEYS: [&str; 3] = ["reasoning", "thinking", "thought"];
const REASONING: &str = "reasoning_content";

/// One way in which a conversation is rewritten.
#[derive(Clone, Copy, Debug)]
pub(super) enum Fit {
    /// Each call has an id of nine letters and digits.
    ShortIds,
    /// Each call has a turn of its own, which its result follows.
    OneCallATurn,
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
}

impl Fit {
    /// In the order in which they are applied, since one may call for a later one.
    pub(super) const ALL: [Self; 7] = [
        Self::ShortIds,
        Self::OneSystemMessage,
        Self::NoSystemMessage,
        Self::UserFirst,
        Self::TakeTurns,
        Self::NoEmptyTurn,
        Self::OneCallATurn,
    ];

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

    /// Each of `messages` is an object with a `role`, and text as its `content`.
    pub(super) fn apply(self, mut messages: Vec<Value>) -> Vec<Value> {
        let systems = messages.iter().take_while(|it| it["role"] == "system").count();
        match self {
            Self::ShortIds => shorten_ids(&mut messages),
            Self::OneCallATurn => return part_calls(messages),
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

/// Whether a template that writes whole conversations, as `render` does, silently keeps only one of
/// several system messages.
pub(super) fn drops_system_messages(render: impl Fn(Vec<Value>) -> Option<String>) -> bool {
    let keeps_all = |roles: &[&str]| {
        let words = (0..roles.len()).map(|at| format!("probe_{at}"));
        let prompt =
            render(roles.iter().zip(words.clone()).map(|(role, it)| turn(role, &it)).collect())?;
        Some(words.into_iter().all(|it| prompt.contains(&it)))
    };
    let several =
        [&["system", "system", "user"][..], &["system", "user", "assistant", "system", "user"]];
    keeps_all(&["system", "user", "assistant", "user"]) == Some(true)
        && several.into_iter().any(|roles| keeps_all(roles) == Some(false))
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

fn calls_of(message: &Value) -> &[Value] {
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
        let mut results: Vec<_> =
            std::iter::from_fn(|| rest.next_if(|it| it["role"] == "tool")).collect();
        for call in calls_of(&message).to_vec() {
            let result = results.iter().position(|it| it["tool_call_id"] == call["id"]);
            message["tool_calls"] = json!([call]);
            parted.push(std::mem::replace(&mut message, turn("assistant", "")));
            parted.extend(result.map(|at| results.remove(at)));
        }
        parted.extend(results);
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
fn join(mut first: Value, second: Value) -> Value {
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
