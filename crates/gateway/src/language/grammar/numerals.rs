//! Numbers as JSON writes them. No I/O.

use std::{cmp::Ordering, sync::LazyLock};

use regex::bytes::Regex;

static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(-?)(0|[1-9][0-9]*)(?:\.([0-9]+))?(?:[eE]([+-]?[0-9]+))?$").expect("it is valid")
});

/// What a model may put between a number's thousands, though JSON does not.
pub(in crate::language) const SEPARATORS: [u8; 2] = *b",_";

/// Whether a number can have this `byte`.
pub(super) fn has_place_in_one(byte: u8) -> bool {
    byte.is_ascii_digit() || b".eE+-".contains(&byte)
}

/// Whether `text` is a number, or can become one.
pub(super) fn begins_one(text: &[u8]) -> bool {
    !text.is_empty() && (NUMBER.is_match(text) || NUMBER.is_match(&[text, b"0"].concat()))
}

/// The number that is `written` so, with no exponent and no idle zero or sign. None if it is no number,
/// or is one that a double takes for 0 or infinity.
pub(super) fn plainly(written: &[u8]) -> Option<String> {
    let parts = NUMBER.captures(written)?;
    let part = |at| parts.get(at).map_or("".into(), |it| String::from_utf8_lossy(it.as_bytes()));
    let (sign, decimals, exponent) = (part(1), part(3), part(4));
    let all_digits = format!("{}{decimals}", part(2));
    let from_first = all_digits.trim_start_matches('0');
    let digits = from_first.trim_end_matches('0');
    if digits.is_empty() {
        return Some("0".into());
    }
    part(0).parse::<f64>().ok().filter(|it| it.is_finite() && *it != 0.0)?;
    let exponent: isize = if exponent.is_empty() { 0 } else { exponent.parse().ok()? };
    let before_point = from_first.len() as isize - decimals.len() as isize + exponent;
    let places = before_point.unsigned_abs();
    Some(match places.cmp(&digits.len()) {
        _ if before_point <= 0 => format!("{sign}0.{}{digits}", "0".repeat(places)),
        Ordering::Less => format!("{sign}{}.{}", &digits[..places], &digits[places..]),
        _ => format!("{sign}{digits:0<places$}"),
    })
}
