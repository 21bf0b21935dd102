//! A schema's patterns as Python reads them.
//!
//! In JSON Schema, `\d` and `\w` are ASCII, so `é` fits `\W`. To Python, in which many clients check
//! their answers, it does not. Its `\s` differs too, and its `$` may come before a last newline.

use std::{collections::BTreeSet, sync::LazyLock};

use regex::Regex;
use serde_json::Value;

static DIGIT: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\p{Nd}").expect("it is valid"));
static WORD: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"[\p{L}\p{N}_]").expect("it is valid"));
/// What follows the brace of a count with spaces in it, which to Python is plain text.
static SPACED_COUNT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^[0-9,]*\s[0-9,\s]*\}").expect("it is valid"));
static IGNORES_CASE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\(\?[a-z]*i").expect("it is valid"));

/// A schema that says of `answer` what Python makes of `schema`. None if `schema` itself does.
pub(crate) fn as_python_reads(schema: &Value, answer: &Value) -> Option<Value> {
    // With these two, no class is empty.
    let mut letters = BTreeSet::from(['0', ' ']);
    collect(answer, &mut letters);
    Some(rewrite_all(schema, &letters)).filter(|it| it != schema)
}

/// Whether the keys under `keyword` are a user's names, which may look like keywords.
pub(crate) fn has_names(keyword: &str) -> bool {
    matches!(keyword, "properties" | "patternProperties" | "$defs" | "definitions")
        || matches!(keyword, "dependencies" | "dependentRequired" | "dependentSchemas")
}

fn collect(value: &Value, letters: &mut BTreeSet<char>) {
    match value {
        Value::String(text) => letters.extend(text.chars()),
        Value::Array(values) => values.iter().for_each(|it| collect(it, letters)),
        Value::Object(values) => {
            letters.extend(values.keys().flat_map(|it| it.chars()));
            values.values().for_each(|it| collect(it, letters));
        }
        _ => {}
    }
}

fn rewrite_all(schema: &Value, letters: &BTreeSet<char>) -> Value {
    let keywords = match schema {
        Value::Object(keywords) => keywords,
        Value::Array(schemas) => {
            return schemas.iter().map(|it| rewrite_all(it, letters)).collect();
        }
        other => return other.clone(),
    };
    let each = keywords.iter().map(|(keyword, value)| {
        let value = match (keyword.as_str(), value) {
            ("pattern", Value::String(pattern)) => rewrite(pattern, letters).into(),
            ("patternProperties", Value::Object(all)) => all
                .iter()
                .map(|(key, it)| (rewrite(key, letters), rewrite_all(it, letters)))
                .collect(),
            (keyword, Value::Object(all)) if has_names(keyword) => {
                all.iter().map(|(key, it)| (key, rewrite_all(it, letters))).collect()
            }
            ("const" | "enum", _) => value.clone(),
            _ => rewrite_all(value, letters),
        };
        (keyword, value)
    });
    each.collect()
}

/// For a text of these `letters` only, since a whole class of Unicode is too large to be repeated.
fn rewrite(pattern: &str, letters: &BTreeSet<char>) -> String {
    let (mut written, mut rest, mut in_class) = (String::new(), pattern.chars().peekable(), false);
    // Where case is ignored, Python takes these two for an `i`.
    let has_odd_i = IGNORES_CASE.is_match(pattern) && "ıİ".chars().any(|it| letters.contains(&it));
    let mut class_from = 0;
    while let Some(letter) = rest.next() {
        let escaped = rest.next_if(|_| letter == '\\');
        match (letter, escaped.and_then(|class| members(class, letters))) {
            // A dash after a class makes no range, and must not after its last member either.
            (_, Some(members)) if in_class => {
                written += &members;
                written.extend(rest.next_if_eq(&'-').map(|_| r"\-"));
            }
            (_, Some(members)) => written += &format!("[{members}]"),
            ('$', _) if !in_class && letters.contains(&'\n') => written += r"(?:\n?$)",
            // Under `(?x)` Python keeps a space in a class.
            (space, _) if in_class && space.is_whitespace() && pattern.contains("(?") => {
                written += &format!(r"\u{{{:x}}}", u32::from(space));
            }
            ('{', _)
                if !in_class
                    && SPACED_COUNT.is_match(&String::from_iter(rest.clone().take(32))) =>
            {
                written += r"\{";
            }
            (']', _) if in_class && has_odd_i && leaves_out_i(&written[class_from..]) => {
                written.insert_str(class_from, "(?:(?![ıİ])");
                (written, in_class) = (written + "])", false);
            }
            _ => {
                class_from = if in_class { class_from } else { written.len() };
                in_class = letter == '[' || (in_class && letter != ']');
                written.extend([letter].into_iter().chain(escaped));
            }
        }
    }
    written
}

/// Whether a `class`, which lacks its closing bracket, is of all but some letters, and `i` is one of those.
fn leaves_out_i(class: &str) -> bool {
    class.starts_with("[^")
        && Regex::new(&format!("(?i){class}]")).is_ok_and(|it| !it.is_match("i"))
}

/// Those of `letters` that Python has in the escape `class`, if JSON Schema has others.
fn members(class: char, letters: &BTreeSet<char>) -> Option<String> {
    let is = |kind: &Regex, it: char| kind.is_match(it.encode_utf8(&mut [0; 4]));
    let python_and_standard = |it: char| match class.to_ascii_lowercase() {
        'd' if !it.is_ascii() => (is(&DIGIT, it), false),
        'w' if !it.is_ascii() => (is(&WORD, it), false),
        'd' => (it.is_ascii_digit(), it.is_ascii_digit()),
        'w' => [it.is_ascii_alphanumeric() || it == '_'; 2].into(),
        's' => (
            it.is_whitespace() || ('\x1c'..='\x1f').contains(&it),
            (it.is_whitespace() && it != '\u{85}') || it == '\u{feff}',
        ),
        _ => (false, false),
    };
    letters.iter().map(|it| python_and_standard(*it)).find(|(one, other)| one != other)?;
    let members = letters.iter().filter(|it| python_and_standard(**it).0 == class.is_lowercase());
    Some(members.map(|it| format!(r"\u{{{:x}}}", u32::from(*it))).collect())
}
