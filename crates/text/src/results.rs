//! Puts each tool's result where a model looks for it.
//!
//! Every API ties a result to its call by an id. Most templates write no ids, so to a model the first
//! result after a turn is that of its first call, and so on.

use std::collections::HashMap;

use serde_json::{Value, json};

use super::{
    TextError,
    history::{calls_of, join},
};

/// Keeps the place of a call that has no result, where a later call of its turn has one.
const NO_RESULT: &str = "(no result)";

/// A message that is no result, and the result of each of its calls.
struct Turn {
    message: Value,
    results: Vec<Option<Value>>,
}

/// Where a call is.
#[derive(Clone, Copy)]
struct Place {
    turn: usize,
    call: usize,
}

/// `messages`, with the results of each turn's calls just after it, in the order of those calls.
pub(super) fn follow_calls(messages: Vec<Value>) -> Result<Vec<Value>, TextError> {
    let mut turns: Vec<Turn> = Vec::new();
    // Some clients number the calls of each turn anew, so only the latest turn with an id counts.
    let mut places: HashMap<String, Vec<Place>> = HashMap::new();
    // Results with no id take the places that are left, once the others have theirs.
    let mut unnamed: Vec<(usize, Value)> = Vec::new();
    for message in messages {
        if message["role"] == "tool" {
            let id = id_in(&message["tool_call_id"]);
            if let Some(places) = id.and_then(|id| places.get_mut(id)) {
                let Place { turn, call } = places[places.len() - 1];
                if places.len() > 1 {
                    places.pop();
                }
                turns[turn].add_result(call, message);
                continue;
            }
            if turns.last().is_some_and(|it| !it.results.is_empty()) {
                unnamed.push((turns.len() - 1, message));
                continue;
            }
        }
        let calls = calls_of(&message);
        for (call, id) in calls.iter().map(|it| id_in(&it["id"])).enumerate().rev() {
            let Some(id) = id else { continue };
            let known = places.entry(id.to_owned()).or_default();
            known.retain(|it| it.turn == turns.len());
            known.push(Place { turn: turns.len(), call });
        }
        turns.push(Turn { results: vec![None; calls.len()], message });
    }
    for (turn, result) in unnamed {
        let call = turns[turn].call_for(&result)?;
        turns[turn].add_result(call, result);
    }
    Ok(turns.into_iter().flat_map(Turn::into_messages).collect())
}

fn id_in(field: &Value) -> Option<&str> {
    field.as_str().filter(|it| !it.is_empty())
}

impl Turn {
    fn add_result(&mut self, call: usize, result: Value) {
        self.results[call] = Some(match self.results[call].take() {
            Some(earlier) => join(earlier, result),
            None => result,
        });
    }

    /// The call of a `result` that no id ties to one: the first that waits, of its tool if it names one.
    fn call_for(&self, result: &Value) -> Result<usize, TextError> {
        let calls = calls_of(&self.message);
        if let Some(id) = id_in(&result["tool_call_id"])
            && calls.iter().all(|it| id_in(&it["id"]).is_some())
        {
            return Err(TextError::UnknownCall(format!("{id:.64}")));
        }
        let mut waiting = (0..calls.len()).filter(|call| self.results[*call].is_none());
        let by_name = waiting.clone().find(|it| calls[*it]["function"]["name"] == result["name"]);
        Ok(by_name.or_else(|| waiting.next()).unwrap_or(calls.len() - 1))
    }

    fn into_messages(mut self) -> Vec<Value> {
        let answered = self.results.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        self.results.truncate(answered);
        let none_for = |call: &Value| json!({ "role": "tool", "content": NO_RESULT, "tool_call_id": call["id"] });
        let results = self.results.into_iter().zip(calls_of(&self.message));
        let mut messages =
            Vec::from_iter(results.map(|(result, call)| result.unwrap_or_else(|| none_for(call))));
        messages.insert(0, self.message);
        messages
    }
}
