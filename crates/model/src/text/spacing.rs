//! The marks around a call, which a model may space otherwise than its template does.

use std::sync::Arc;

use itertools::Itertools;
use serde_json::Value;

use super::thinking::{BLANKS, BLANKS_RULE};

/// Blanks may stand on either side of these.
const PUNCTUATION: [char; 4] = ['{', '}', ',', ':'];
/// With more, a model could fill its answer with them.
const JOINT_RULE: &str = r"/[ \t\r\n]{0,12}/";

/// What shows that a call has begun: any one of some rows of pieces, with any blanks between those.
#[derive(Clone, Debug)]
pub(super) struct Opening(Arc<[Vec<String>]>);

/// How much of an [`Opening`] a text begins with.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Found {
    None,
    /// The text ends inside it.
    Some,
    All,
}

impl Opening {
    /// That of calls which begin with `open`, and the rest of `open`. Only a mark of the call's own
    /// tells it from other JSON before the rest has come.
    pub(super) fn of(open: &str, is_bare: bool) -> (Self, &str) {
        let (pieces, rest) = match open.split_once("{\"").filter(|_| !is_bare) {
            Some((mark, rest)) => (vec![mark.trim_end().into(), "{".into(), "\"".into()], rest),
            None => (vec![open.into()], ""),
        };
        (Self([pieces].into()), rest)
    }

    /// The whole of any of these `texts`, however it is spaced.
    pub(super) fn any_of(texts: impl Iterator<Item = String>) -> Self {
        Self(texts.map(|it| pieces_of(&it)).collect())
    }

    pub(super) fn at_start_of(&self, text: &str) -> Found {
        let found = |pieces: &Vec<String>| {
            let mut rest = text;
            for piece in pieces {
                match rest.strip_prefix(piece) {
                    Some(after) => rest = after.trim_start_matches(BLANKS),
                    None if piece.starts_with(rest) => return Found::Some,
                    None => return Found::None,
                }
            }
            Found::All
        };
        self.0.iter().map(found).max().unwrap_or(Found::None)
    }

    /// For each row, in llguidance's Lark.
    pub(super) fn rules(&self) -> Vec<String> {
        let rule = |pieces: &Vec<String>| {
            pieces.iter().map(|it| Value::from(it.as_str())).join(&format!(" {BLANKS_RULE} "))
        };
        self.0.iter().map(rule).collect()
    }
}

/// The parts of `mark` between which blanks may stand.
pub(super) fn pieces_of(mark: &str) -> Vec<String> {
    let spaced =
        PUNCTUATION.iter().fold(mark.to_owned(), |all, it| all.replace(*it, &format!(" {it} ")));
    spaced.split(BLANKS).filter(|it| !it.is_empty()).map(String::from).collect()
}

/// The body of a terminal for `mark`, with any blanks at its ends, for its own, and around its punctuation.
pub(super) fn loosely(mark: &str) -> String {
    pieces_of(mark).into_iter().fold(JOINT_RULE.into(), |rule, piece| {
        format!("{rule} {} {JOINT_RULE}", Value::from(piece))
    })
}

pub(super) fn without_blanks(text: &str) -> String {
    text.replace(BLANKS, "")
}
