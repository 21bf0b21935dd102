//! What `serde_json` would read otherwise than it is written. No I/O.

use std::{borrow::Cow, ops::Range};

/// An object with this key is replaced by whatever JSON its value, a string, holds.
const RESERVED_KEY: &str = "$serde_json::private::RawValue";

/// Where the strings and numbers of `json` are.
fn literals(json: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut at = 0;
    std::iter::from_fn(move || {
        let rest = json.get(at..)?;
        let start = at + rest.iter().position(|it| matches!(it, b'"' | b'-' | b'0'..=b'9'))?;
        at = start + 1;
        if json[start] == b'"' {
            while *json.get(at)? != b'"' {
                at += 1 + usize::from(json[at] == b'\\');
            }
            at += 1;
        } else {
            at += json[at..].iter().take_while(|it| b"0123456789.eE+-".contains(it)).count();
        }
        Some(start..at)
    })
}

/// Refuses that key, however it is spelt.
pub fn check_keys(json: &[u8]) -> Result<(), &'static str> {
    let keys = literals(json).filter(|it| json[it.end..].trim_ascii_start().starts_with(b":"));
    let mut keys = keys.filter(|it| it.len() > RESERVED_KEY.len());
    let is_reserved = |key| serde_json::from_slice(key).is_ok_and(|it: String| it == RESERVED_KEY);
    match keys.any(|it| is_reserved(&json[it])) {
        true => Err("the key `$serde_json::private::RawValue` is reserved"),
        false => Ok(()),
    }
}

/// `json`, with a replacement character for each escape that is half of a character. JavaScript writes
/// one where it has cut a text inside an emoji.
pub fn replace_half_characters(json: &[u8]) -> Cow<'_, [u8]> {
    const ESCAPE_BYTES: usize = 6;
    let unit_at = |at: usize| {
        let digits = json.get(at..at + ESCAPE_BYTES)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut mended, mut at) = (Cow::Borrowed(json), 0);
    while let Some(gap) = json.get(at..).and_then(|rest| rest.iter().position(|it| *it == b'\\')) {
        at += gap;
        at += match (unit_at(at), unit_at(at + ESCAPE_BYTES)) {
            (Some(0xd800..=0xdbff), Some(0xdc00..=0xdfff)) => 2 * ESCAPE_BYTES,
            (Some(0xd800..=0xdfff), _) => {
                mended.to_mut()[at..at + ESCAPE_BYTES].copy_from_slice(br"\ufffd");
                ESCAPE_BYTES
            }
            _ => 2,
        };
    }
    mended
}

/// `json`, written so that none of its integers is read as a float.
pub fn keep_integers(json: &str) -> Result<String, &'static str> {
    if long_integers(json).next().is_some() {
        return Err("it has an integer of more than 64 bits; use a string");
    }
    let mut kept = json.to_owned();
    for place in literals(json.as_bytes()).filter(|it| &json[it.clone()] == "-0") {
        kept.replace_range(place, " 0");
    }
    Ok(kept)
}

/// Where the integers of more than 64 bits are.
pub fn long_integers(json: &str) -> impl Iterator<Item = Range<usize>> {
    literals(json.as_bytes()).filter(|place| {
        let literal = &json[place.clone()];
        let is_integer = literal.bytes().all(|it| it == b'-' || it.is_ascii_digit());
        is_integer && literal.parse::<i64>().is_err() && literal.parse::<u64>().is_err()
    })
}
