//! The built-in text, as one model's tokens.
//!
//! In the two files, a line `%%` parts the passages. A passage that begins with `user: ` is a chat, in
//! which each turn begins with a line `%` and its role. Only a file's beginning may be used, so kinds of
//! text alternate.

use hearthmesh_model::{
    ModelError,
    language::{
        Ends,
        convert::{Sessions, Weights},
    },
};

use crate::{Message, Text, TextError};

const CALIBRATION: &str = include_str!("calibration.txt");
const HELD_OUT: &str = include_str!("held-out.txt");
const SESSION_ROWS_MAX: usize = 480;

/// As much as the conversion of a model of this size needs. W8 learns a number for each input of a
/// matrix, and W4 one for each pair of inputs.
pub fn sessions(ends: &Ends, weights: Weights) -> Result<Sessions, ModelError> {
    let model = ends.architecture();
    let calibration = match weights {
        Weights::W8 => (2 * model.width).min(2048),
        Weights::W4 => 8 * model.width.max(model.hidden),
    };
    let unfit =
        |error| ModelError::Unsupported(format!("it cannot be calibrated on text: {error}"));
    let text = Text::of(ends).map_err(unfit)?;
    let take = |passages, rows| take(&text, passages, rows, model.context_length).map_err(unfit);
    let held_out = take(HELD_OUT, model.width.min(2048))?;
    Ok(Sessions { calibration: take(CALIBRATION, calibration)?, held_out })
}

/// A session for each passage, until they have `rows` in all.
fn take(
    text: &Text,
    passages: &str,
    mut rows: usize,
    context: usize,
) -> Result<Vec<Vec<u32>>, TextError> {
    let mut sessions = Vec::new();
    for passage in passages.split("\n%%\n") {
        let mut tokens = tokens(text, passage)?;
        tokens.truncate(rows.min(context).min(SESSION_ROWS_MAX));
        rows -= tokens.len();
        sessions.push(tokens);
        if rows == 0 {
            break;
        }
    }
    Ok(sessions)
}

fn tokens(text: &Text, passage: &str) -> Result<Vec<u32>, TextError> {
    if !passage.starts_with("user: ") {
        return text.prompt(passage);
    }
    let message = |turn: &str| match turn.strip_prefix("user: ") {
        Some(words) => Message { role: "user", content: words.into() },
        None => {
            Message { role: "assistant", content: turn.trim_start_matches("assistant: ").into() }
        }
    };
    let mut messages: Vec<_> = passage.split("\n%\n").map(message).collect();
    // The last answer follows its prompt as if the model were writing it.
    let answer = messages.pop().expect("a passage has a turn");
    Ok([text.chat(&messages)?, text.encode(&answer.content)?].concat())
}
