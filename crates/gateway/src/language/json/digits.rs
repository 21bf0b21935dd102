//! Regular expressions for sets of numerals.

use std::collections::BTreeMap;

use itertools::Itertools;

/// That of the numbers in some `ranges`, each written with `width` digits of either case. Numerals that
/// begin alike share their beginning, or a class such as all letters would be too much for the lexer.
pub(super) fn among(ranges: &[(u32, u32)], width: u32, radix: u32) -> String {
    if width == 0 {
        return String::new();
    }
    let unit = radix.pow(width - 1);
    let mut digits_by_sequel: BTreeMap<_, String> = BTreeMap::new();
    for (value, digit) in (0..radix).filter_map(|it| Some((it, char::from_digit(it, radix)?))) {
        let digits = digits_by_sequel.entry(window(ranges, value * unit, unit)).or_default();
        digits.extend([digit, digit.to_ascii_uppercase()].into_iter().dedup());
    }
    let options = digits_by_sequel.iter().filter(|(sequel, _)| !sequel.is_empty());
    let mut options =
        options.map(|(sequel, digits)| format!("[{digits}]{}", among(sequel, width - 1, radix)));
    format!("({})", options.join("|"))
}

/// The parts of `ranges` that are among so many numbers from `start` on, counted from there.
pub(super) fn window(ranges: &[(u32, u32)], start: u32, count: u32) -> Vec<(u32, u32)> {
    let parts = ranges.iter().map(|(low, high)| (start.max(*low), (start + count - 1).min(*high)));
    parts.filter(|(low, high)| low <= high).map(|(low, high)| (low - start, high - start)).collect()
}
