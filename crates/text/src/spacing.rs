//! The marks around a call, which a model may spell otherwise than its template does: with other blanks,
//! with another family's key for the arguments, and with any id or none.

use std::sync::Arc;

use itertools::Itertools;
use serde_json::Value;

use super::thinking::BLANKS;

/// Blanks may stand on either side of these.
const PUNCTUATION: [char; 4] = ['{', '}', ',', ':'];
/// With more, a model could fill its answer with them.
pub(super) const JOINT_RULE: &str = r"/[ \t\r\n]{0,12}/";
/// Where a template has one of these, a model may write the other.
const ARGUMENTS_KEYS: [&str; 2] = ["\"arguments\"", "\"parameters\""];
/// Llama 3 often begins a call with this member, as its tools are listed.
const TYPE_MEMBER: &str = r#""type":"function","#;
/// Stands for a call's id, in a mark that has one.
pub(super) const ID: &str = "a1b2c3d4e";
/// What Mistral's templates write before and after an id.
const AROUND_IDS: [(&str, &str); 2] = [(", \"id\": \"", "\""), ("[CALL_ID]", "")];
const ID_RULE: &str = "/[A-Za-z0-9_-]{0,64}/";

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
    /// That of calls which begin with `open`, and the rest of `open`.
    pub(super) fn of(open: &str) -> (Self, &str) {
        let (pieces, rest) = match open.split_once("{\"") {
            Some((mark, rest)) => (pieces_of(&format!("{mark}{{\"")), rest),
            None => (vec![open.into()], ""),
        };
        (Self([pieces].into()), rest)
    }

    /// The whole of any of these `texts` of bare JSON, after any blanks.
    pub(super) fn any_of(texts: impl IntoIterator<Item = String>) -> Self {
        let with_type = |text: String| [text.replacen('{', &format!("{{{TYPE_MEMBER}"), 1), text];
        let row = |text: String| [vec![String::new()], pieces_of(&text)].concat();
        Self(texts.into_iter().flat_map(with_type).map(row).collect())
    }

    pub(super) fn at_start_of(&self, text: &str) -> Found {
        let found = |pieces: &Vec<String>| {
            let mut rest = text;
            for piece in pieces {
                match spellings_of(piece).find_map(|it| rest.strip_prefix(it)) {
                    Some(after) => rest = after.trim_start_matches(BLANKS),
                    None if spellings_of(piece).any(|it| it.starts_with(rest)) => {
                        return Found::Some;
                    }
                    None => return Found::None,
                }
            }
            Found::All
        };
        self.0.iter().map(found).max().unwrap_or(Found::None)
    }

    /// In llguidance's Lark, with this rule for the `blanks`.
    pub(super) fn rule(&self, blanks: &str) -> String {
        format!("({})", self.0.iter().map(|it| joined(it, blanks)).join(" | "))
    }
}

/// The parts of `mark` between which blanks may stand.
pub(super) fn pieces_of(mark: &str) -> Vec<String> {
    let spaced =
        PUNCTUATION.iter().fold(mark.replace("][", "] [").replace("><", "> <"), |all, it| {
            all.replace(*it, &format!(" {it} "))
        });
    spaced.split(BLANKS).filter(|it| !it.is_empty()).map(String::from).collect()
}

fn spellings_of(piece: &str) -> impl Iterator<Item = &str> {
    let others = ARGUMENTS_KEYS.into_iter().filter(move |it| *it != piece);
    [piece].into_iter().chain(others.filter(move |_| ARGUMENTS_KEYS.contains(&piece)))
}

fn joined(pieces: &[String], blanks: &str) -> String {
    let rule = |piece: &String| format!("({})", spellings_of(piece).map(Value::from).join(" | "));
    pieces.iter().map(rule).join(&format!(" {blanks} "))
}

/// The body of a terminal for every spelling of `mark`, with any blanks at those ends that are in no string.
pub(super) fn loosely(mark: &str) -> String {
    for (before, after) in AROUND_IDS {
        if let Some((head, tail)) = mark.split_once(&format!("{before}{ID}{after}")) {
            let [head, before, tail] = [head, before, tail].map(loosely);
            return format!("{head} ({before} {ID_RULE} {})? {tail}", Value::from(after));
        }
    }
    let joint = |is_in_a_string| if is_in_a_string { "" } else { JOINT_RULE };
    let before = joint(mark.starts_with(|it: char| it == '"' || it.is_alphabetic()));
    match &pieces_of(mark)[..] {
        [] => "\"\"".into(),
        pieces => format!("{before} {} {}", joined(pieces, JOINT_RULE), joint(mark.ends_with('"'))),
    }
}

/// What all spellings of some marks have in common. Any name between them stays as it is.
pub(super) fn plainly(marks: &str) -> String {
    let [key, other_key] = ARGUMENTS_KEYS.map(|it| format!("{it}:"));
    let mut text = marks.replace(BLANKS, "").replace(&other_key, &key).replace(TYPE_MEMBER, "");
    for (before, after) in AROUND_IDS {
        if let Some((head, rest)) = text.split_once(&before.replace(BLANKS, "")) {
            let tail =
                rest.trim_start_matches(|it: char| it.is_alphanumeric() || "_-".contains(it));
            text = format!("{head}{}", tail.strip_prefix(after).unwrap_or(tail));
        }
    }
    text
}
