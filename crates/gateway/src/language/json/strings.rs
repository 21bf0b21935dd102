//! Terminals for strings, in which each character may be written as itself or as any of its escapes.

use anyhow::{Context, Result};
use itertools::Itertools;
use llguidance::regex_to_lark;
use regex::Regex;
use regex_syntax::hir::{Class, ClassUnicode, Hir, HirKind, Look};
use serde_json::Value;

use super::{
    cases::Case,
    digits, formats,
    lark::{Lark, times},
};

const QUOTE: &str = r#""\"""#;
const NOTHING: &str = r#""""#;
/// Each character that has a short escape, and the regex of what follows the backslash.
const SHORT_ESCAPES: [(char, &str); 8] = [
    ('"', "\""),
    ('\\', r"\\"),
    ('/', r"\/"),
    ('\u{8}', "b"),
    ('\u{c}', "f"),
    ('\n', "n"),
    ('\r', "r"),
    ('\t', "t"),
];

/// Whether any text may come before and after a part of a pattern.
#[derive(Clone, Copy, Default)]
struct Open {
    before: bool,
    after: bool,
}

/// The strings that fit `case`.
pub(super) fn within(lark: &mut Lark, case: &Case) -> Result<String> {
    let mut conditions = Vec::new();
    for pattern in case.all("pattern").filter_map(Value::as_str) {
        conditions.push(matching(lark, pattern)?);
    }
    for format in case.all("format").filter_map(|it| formats::regex(it.as_str()?)) {
        conditions.push(matching(lark, &format!("^({format})$"))?);
    }
    let (least, most) = case.counts("minLength", "maxLength");
    if conditions.is_empty() || (least, most) != (0, None) {
        let letters =
            if most == Some(0) { String::new() } else { any_letter(lark) + &times(least, most) };
        conditions.push(format!("{QUOTE} {letters} {QUOTE}"));
    }
    Ok(lark.terminal(conditions.join(" & ")))
}

/// The terminals that spell `text`, one after another.
pub(super) fn constant(lark: &mut Lark, text: &str) -> Vec<String> {
    let letters = text.chars().map(|it| letter(lark, it));
    [QUOTE.into()].into_iter().chain(letters).chain([QUOTE.into()]).collect()
}

/// The strings in which a schema's `pattern` is found.
pub(super) fn matching(lark: &mut Lark, pattern: &str) -> Result<String> {
    if let Some(name) = lark.patterns.get(pattern) {
        return Ok(name.clone());
    }
    let tree = regex_syntax::parse(&in_rusts_syntax(pattern))?;
    let inside = spell(lark, &tree, Open { before: true, after: true })?;
    let name = lark.terminal(format!("{QUOTE} {inside} {QUOTE}"));
    lark.patterns.insert(pattern.into(), name.clone());
    Ok(name)
}

/// What finds a schema's `pattern`.
pub(super) fn finder(pattern: &str) -> Result<Regex> {
    Ok(Regex::new(&in_rusts_syntax(pattern))?)
}

/// In a schema, `\d` and `\w` are ASCII.
fn in_rusts_syntax(pattern: &str) -> String {
    regex_to_lark(pattern, "dw")
}

fn spell(lark: &mut Lark, tree: &Hir, mut open: Open) -> Result<String> {
    let body = match tree.kind() {
        HirKind::Capture(group) => return spell(lark, &group.sub, open),
        HirKind::Alternation(options) => {
            let options = options.iter().map(|it| spell(lark, it, open));
            let body = options.collect::<Result<Vec<_>>>()?.join(" | ");
            return Ok(lark.terminal(body));
        }
        HirKind::Concat(parts) => {
            let spelt = parts.iter().enumerate().map(|(at, part)| {
                let (before, after) = (open.before && at == 0, open.after && at == parts.len() - 1);
                spell(lark, part, Open { before, after })
            });
            let body = spelt.collect::<Result<Vec<_>>>()?.join(" ");
            return Ok(lark.terminal(body));
        }
        HirKind::Look(look) => {
            open.before &= *look != Look::Start;
            open.after &= *look != Look::End;
            NOTHING.into()
        }
        HirKind::Empty => NOTHING.into(),
        HirKind::Literal(text) => {
            Vec::from_iter(str::from_utf8(&text.0)?.chars().map(|it| letter(lark, it))).join(" ")
        }
        HirKind::Class(Class::Unicode(class)) => letter_of(lark, &ranges_of(class)),
        HirKind::Class(Class::Bytes(class)) => letter_of(
            lark,
            &ranges_of(&class.to_unicode_class().context("a pattern is not of text")?),
        ),
        HirKind::Repetition(repeated) => {
            let count = times(repeated.min.into(), repeated.max.map(u64::from));
            spell(lark, &repeated.sub, Open::default())? + &count
        }
    };
    let [before, after] = [open.before, open.after]
        .map(|is_open| if is_open { any_letter(lark) + "*" } else { String::new() });
    Ok(lark.terminal(format!("{before} {body} {after}")))
}

fn ranges_of(class: &ClassUnicode) -> Vec<(char, char)> {
    class.iter().map(|it| (it.start(), it.end())).collect()
}

fn any_letter(lark: &mut Lark) -> String {
    letter_of(lark, &[('\0', char::MAX)])
}

fn letter(lark: &mut Lark, letter: char) -> String {
    letter_of(lark, &[(letter, letter)])
}

/// The terminal for one character of `class`.
fn letter_of(lark: &mut Lark, class: &[(char, char)]) -> String {
    if let Some(name) = lark.letters.get(class) {
        return name.clone();
    }
    let name = lark.regex(&spellings_of(class));
    lark.letters.insert(class.into(), name.clone());
    name
}

/// The regex for every spelling of one character of `class`.
fn spellings_of(class: &[(char, char)]) -> String {
    let within = |first: char, last: char| {
        let ranges = class.iter().map(move |it| (it.0.max(first), it.1.min(last)));
        ranges.filter(|(first, last)| first <= last)
    };
    let plain = within(' ', '!').chain(within('#', '[')).chain(within(']', char::MAX));
    let plain: String = plain
        .map(|(first, last)| format!(r"\x{{{:x}}}-\x{{{:x}}}", first as u32, last as u32))
        .collect();

    let short = SHORT_ESCAPES.iter().filter(|(letter, _)| within(*letter, *letter).count() > 0);
    let mut escapes = Vec::from_iter(short.map(|(_, escape)| escape.to_string()));
    let numbers = |(first, last): (char, char)| (u32::from(first), u32::from(last));
    let mut codes = pairs(&within('\u{10000}', char::MAX).map(numbers).collect_vec());
    let single =
        within('\0', '\u{d7ff}').chain(within('\u{e000}', '\u{ffff}')).map(numbers).collect_vec();
    if !single.is_empty() {
        codes.push(units(0, &single));
    }
    if codes.is_empty() {
        return r"[^\s\S]".into();
    }
    escapes.push(format!("u({})", codes.join("|")));

    let escaped = format!(r"\\({})", escapes.join("|"));
    if plain.is_empty() { escaped } else { format!("[{plain}]|{escaped}") }
}

/// Four digits, for some `ranges` that are counted from `start`.
fn units(start: u32, ranges: &[(u32, u32)]) -> String {
    digits::among(&ranges.iter().map(|it| (start + it.0, start + it.1)).collect_vec(), 4, 16)
}

/// What follows the first `\u` of the characters in some `ranges`, which take two each.
fn pairs(ranges: &[(u32, u32)]) -> Vec<String> {
    const HALVES: u32 = 0x400;
    let seconds_after = |first: &u32| digits::window(ranges, 0x10000 + first * HALVES, HALVES);
    let mut all = Vec::new();
    for (seconds, firsts) in &(0..HALVES).chunk_by(seconds_after) {
        if let Some(firsts) = firsts.minmax().into_option().filter(|_| !seconds.is_empty()) {
            all.push(format!(r"{}\\u{}", units(0xd800, &[firsts]), units(0xdc00, &seconds)));
        }
    }
    all
}
