//! The marks around a call, which a model may space otherwise than its template does.

use std::sync::Arc;

use serde_json::Value;

use super::thinking::{BLANKS, BLANKS_RULE};

/// Blanks may stand on either side of these.
const PUNCTUATION: [char; 4] = ['{', '}', ',', ':'];
/// With more, a model could fill its answer with them.
const JOINT_RULE: &str = r"/[ \t\r\n]{0,12}/";

/// What shows that a call has begun.
#[derive(Clone, Debug)]
pub(super) struct Opening {
    mark: Arc<str>,
    /// A brace and a quote follow it, each after any blanks.
    has_brace: bool,
}

/// How much of an [`Opening`] a text begins with.
#[derive(PartialEq, Eq)]
pub(super) enum Found {
    All,
    /// The text ends inside it.
    Some,
    None,
}

impl Opening {
    /// That of calls which begin with `open`, and the rest of `open`. Only a mark of the call's own
    /// tells it from other JSON before the rest has come.
    pub(super) fn of(open: &str, is_bare: bool) -> (Self, &str) {
        match open.split_once("{\"").filter(|_| !is_bare) {
            Some((mark, rest)) => (Self { mark: mark.trim_end().into(), has_brace: true }, rest),
            None => (Self { mark: open.into(), has_brace: false }, ""),
        }
    }

    pub(super) fn mark(&self) -> &str {
        &self.mark
    }

    pub(super) fn at_start_of(&self, text: &str) -> Found {
        let Some(mut rest) = text.strip_prefix(self.mark()) else {
            return if self.mark.starts_with(text) { Found::Some } else { Found::None };
        };
        for wanted in ['{', '"'].into_iter().filter(|_| self.has_brace) {
            rest = rest.trim_start_matches(BLANKS);
            match rest.strip_prefix(wanted) {
                Some(after) => rest = after,
                None if rest.is_empty() => return Found::Some,
                None => return Found::None,
            }
        }
        Found::All
    }

    /// In llguidance's Lark.
    pub(super) fn rule(&self) -> String {
        let brace = if self.has_brace {
            format!(r#"{BLANKS_RULE} "{{" {BLANKS_RULE} "\"""#)
        } else {
            String::new()
        };
        format!("{} {brace}", Value::from(self.mark()))
    }
}

/// The body of a terminal for `mark`, with any blanks at its ends, for its own, and around its punctuation.
pub(super) fn loosely(mark: &str) -> String {
    let spaced =
        PUNCTUATION.iter().fold(mark.to_owned(), |all, it| all.replace(*it, &format!(" {it} ")));
    let pieces = spaced.split(BLANKS).filter(|it| !it.is_empty());
    pieces.fold(JOINT_RULE.into(), |rule, piece| {
        format!("{rule} {} {JOINT_RULE}", Value::from(piece))
    })
}

pub(super) fn without_blanks(text: &str) -> String {
    text.replace(BLANKS, "")
}
