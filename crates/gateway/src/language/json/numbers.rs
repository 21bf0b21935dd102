//! Terminals for numbers within bounds, with or without an exponent and trailing zeros.
//!
//! A positive number is compared by the *place* of its first digit that is not 0, and then by its digits.
//! With an exponent, any digits at all could still be brought within bounds, and a bound would guide
//! nothing. So what stands before an exponent has one digit before its point, or else is itself
//! neither too large nor too small.
//!
//! An integer has no point. Many clients take no `5.0` for one, and a model that has been let write `1.99`
//! could only be mended with `e2`.

use std::ops::RangeInclusive;

use itertools::Itertools;
use serde_json::{Number, Value, json};

use super::{cases::Case, digits, lark::Lark, screening};

const ANY: &str = r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?";
const PLAIN: &str = r"[1-9][0-9]*(\.[0-9]+)?|0\.0*[1-9][0-9]*";
const EXPONENT: &str = "[eE][+-]?[0-9]{1,3}";
/// The places that the first digit before an exponent may have.
const SHIFTS: RangeInclusive<i32> = -4..=5;
/// Beyond these places a double is 0 or infinite.
const PLACES: (i32, i32) = (-323, 307);
/// More decimals than a double has.
const DECIMALS_MAX: i32 = 20;
/// The multiples of a step are told by their last digits, if those have at most so many values.
const ENDINGS_MAX: u64 = 1000;

/// A number's size: `digits`, the first of which counts 10^`place`. They neither begin nor end with 0.
struct Size {
    digits: String,
    place: i32,
}

impl Size {
    /// None for 0.
    fn of(number: &Number) -> Option<Self> {
        let written = match number.as_i128() {
            Some(whole) => format!("{:e}", whole.abs()),
            None => format!("{:e}", number.as_f64()?.abs()),
        };
        let (digits, place) = written.split_once('e').filter(|it| it.0 != "0")?;
        Some(Self { digits: digits.replace('.', ""), place: place.parse().ok()? })
    }

    fn last_place(&self) -> i32 {
        self.place + 1 - self.digits.len() as i32
    }

    /// Its digits from the place `high` down to `low`.
    fn digits_at(&self, high: i32, low: i32) -> String {
        let digit = |place| self.digits.chars().nth(usize::try_from(self.place - place).ok()?);
        (low..=high).rev().map(|place| digit(place).unwrap_or('0')).collect()
    }
}

struct Bound {
    value: f64,
    size: Option<Size>,
    is_upper: bool,
    is_exclusive: bool,
}

/// A bound on a number's size.
struct Limit<'a> {
    size: &'a Size,
    is_ceiling: bool,
    /// The terminal for the digits of a number that keeps to it, and whose first digit has the same place.
    digits: String,
}

/// The positive multiples of a step.
struct Multiples {
    /// The terminal for those with no exponent.
    plain: String,
    /// Every number with only zeros below this place is one.
    free_from: i32,
    /// The most decimals before an exponent, not counting trailing zeros.
    decimals_max: i32,
}

/// The spellings of `number`, each as a sequence of terminals. One that is `among_integers` has only one.
pub(super) fn constant(number: &Number, among_integers: bool) -> Vec<Vec<String>> {
    if among_integers {
        return vec![number.to_string().chars().map(|it| format!("\"{it}\"")).collect()];
    }
    let Some(size) = Size::of(number) else { return vec![vec![format!("/{}/", zero())]] };
    let sign = if number.as_f64() < Some(0.0) { "-" } else { "" };
    let spell = |whole: &str, decimals: &str, exponent: &str| {
        let (point, zeros) = if decimals.is_empty() { ("", r"(\.0+)?") } else { (".", "0*") };
        let written = [sign, whole, point, decimals].concat();
        let letters = written.chars().map(|it| format!("\"{it}\""));
        letters.chain([format!("/{zeros}{exponent}/")]).collect()
    };
    vec![
        spell(&size.digits_at(size.place.max(0), 0), &size.digits_at(-1, size.last_place()), ""),
        spell(&size.digits[..1], &size.digits[1..], &exponents(size.place, size.place)),
    ]
}

fn zero() -> String {
    format!(r"0(\.0+)?({EXPONENT})?")
}

/// The numbers that fit `case`, as a terminal or a rule.
pub(super) fn within(lark: &mut Lark, case: &Case) -> Option<String> {
    let (bounds, is_integer) = (bounds(case), !case.has_type("number"));
    let mut steps =
        Vec::from_iter(case.all("multipleOf").filter_map(|it| Size::of(it.as_number()?)));
    steps.extend(is_integer.then(|| Size { digits: "1".into(), place: 0 }));
    if bounds.is_empty() && steps.is_empty() {
        return Some(lark.regex(ANY));
    }
    let of_steps: Option<Vec<_>> = steps.iter().map(|it| multiples(lark, it)).collect();
    let Some(of_steps) = of_steps else {
        // Only llguidance's own compiler can work out remainders.
        let mut schema = screening::limited(case, json!({ "type": case.number_type() }))?;
        schema["x-guidance"] = json!({ "whitespace_flexible": false, "lenient": true });
        let zeros = if !is_integer && steps.iter().all(|it| it.last_place() >= 0) {
            r" /\.0+/?"
        } else {
            ""
        };
        return Some(lark.rule(&format!("%json {schema}")) + zeros);
    };

    let mut options = Vec::new();
    for (sign, direction) in [("", 1.0), ("\"-\" ", -1.0)] {
        let Some(limits) = limits(lark, &bounds, direction) else { continue };
        let mut forms = vec![plain(&limits, &of_steps)];
        let shifts = SHIFTS.filter(|it| *it >= 0 || of_steps.is_empty());
        forms.extend(shifts.flat_map(|shift| with_exponent(shift, &limits, &of_steps)));
        if is_integer {
            forms.iter_mut().for_each(|it| *it += " & /[^.]*/");
        }
        options.push(format!("{sign}{}", lark.terminal(forms.join(" | "))));
    }
    let allows_zero = |it: &Bound| {
        if it.size.is_none() { !it.is_exclusive } else { it.is_upper == (it.value > 0.0) }
    };
    if bounds.iter().all(allows_zero) {
        options.push(if is_integer { "/0/".into() } else { format!("/-?{}/", zero()) });
    }
    (!options.is_empty()).then(|| lark.terminal(options.join(" | ")))
}

fn bounds(case: &Case) -> Vec<Bound> {
    let mut bounds = Vec::new();
    for (keyword, is_upper, is_exclusive) in [
        ("minimum", false, false),
        ("exclusiveMinimum", false, true),
        ("maximum", true, false),
        ("exclusiveMaximum", true, true),
    ] {
        for schema in case.schemas() {
            let Value::Number(number) = &schema[keyword] else { continue };
            // The oldest draft has a flag beside the bound.
            let flag = if is_upper { "exclusiveMaximum" } else { "exclusiveMinimum" };
            let is_exclusive = is_exclusive || schema[flag] == true;
            let (value, size) = (number.as_f64().unwrap_or_default(), Size::of(number));
            bounds.push(Bound { value, size, is_upper, is_exclusive });
        }
    }
    bounds
}

/// What `bounds` ask of the numbers in this `direction` from 0. None if they leave none there.
fn limits<'a>(lark: &mut Lark, bounds: &'a [Bound], direction: f64) -> Option<Vec<Limit<'a>>> {
    let mut limits = Vec::new();
    for bound in bounds {
        let is_ceiling = bound.is_upper == (direction > 0.0);
        match bound.size.as_ref().filter(|_| bound.value * direction > 0.0) {
            None if is_ceiling => return None,
            None => {}
            Some(size) => {
                let digits = match is_ceiling {
                    true => format!("~{}", lark.regex(&reaching(size, !bound.is_exclusive))),
                    false => lark.regex(&reaching(size, bound.is_exclusive)),
                };
                limits.push(Limit { size, is_ceiling, digits });
            }
        }
    }
    Some(limits)
}

/// Digits that are at least those of `size`, or with `beyond` more, wherever the point is.
fn reaching(size: &Size, beyond: bool) -> String {
    let mut digits = if beyond { "[0.]*[1-9]".to_owned() } else { String::new() };
    for digit in size.digits.bytes().rev() {
        let larger =
            if digit < b'9' { format!("[{}-9]|", char::from(digit + 1)) } else { "".into() };
        digits = format!(r"\.?({larger}{}{digits})", char::from(digit));
    }
    format!("[0.]*{digits}[0-9.]*")
}

/// The positive numbers with no exponent.
fn plain(limits: &[Limit], steps: &[Multiples]) -> String {
    let from_place = |place: i32| match place {
        0.. => format!("/[1-9][0-9]{{{place}}}[0-9.]*/"),
        _ => format!(r"/(0\.0{{0,{}}})?[1-9][0-9.]*/", -place - 1),
    };
    let mut conditions = vec![format!("/{PLAIN}/")];
    for Limit { size, is_ceiling, digits } in limits {
        let (higher, as_high) = (from_place(size.place + 1), from_place(size.place));
        conditions.push(match is_ceiling {
            true => format!("(~{as_high} | (~{higher} & {digits}))"),
            false => format!("({higher} | ({as_high} & {digits}))"),
        });
    }
    conditions.extend(steps.iter().map(|it| it.plain.clone()));
    conditions.join(" & ")
}

/// Those with one, in whose mantissa the first digit has the place `shift`: a form for each range of
/// exponents that ask the same of it. The lexer could not afford conditions on the whole.
fn with_exponent(shift: i32, limits: &[Limit], steps: &[Multiples]) -> Vec<String> {
    let (mut lowest, mut highest) = (PLACES.0 - shift, PLACES.1 - shift);
    let mut of_all = Vec::new();
    for Limit { size, is_ceiling, digits } in limits {
        let (exponent, is_approached) =
            (size.place - shift, shift != 0 && *is_ceiling == (shift > 0));
        if is_approached && exponent * shift < 0 {
            return Vec::new();
        }
        of_all.extend((is_approached && exponent == 0).then(|| digits.clone()));
        match is_ceiling {
            true => highest = highest.min(exponent),
            false => lowest = lowest.max(exponent),
        }
    }
    lowest = steps.iter().fold(lowest, |lowest, it| lowest.max(it.free_from));

    let asked_by = |exponent: &i32| {
        let reached = limits.iter().filter(|it| it.size.place == shift + exponent);
        let decimals = steps.iter().map(|it| it.decimals_max.min(exponent - it.free_from)).min();
        (reached.map(|it| it.digits.clone()).collect_vec(), decimals)
    };
    let mut forms = Vec::new();
    for ((conditions, decimals), alike) in &(lowest..=highest).chunk_by(asked_by) {
        let shape = [format!("/{}/", mantissa(shift, decimals))];
        let (mantissas, alike) =
            (shape.iter().chain(&of_all).chain(&conditions).join(" & "), alike.collect_vec());
        forms.push(format!("({mantissas}) /{}/", exponents(alike[0], alike[alike.len() - 1])));
    }
    forms
}

fn decimals_up_to(count: i32) -> String {
    format!(r"(\.[0-9]{{0,{count}}}0*)?")
}

/// What stands before an exponent, if its first digit has this `place`, and only zeros follow so many `decimals`.
fn mantissa(place: i32, decimals: Option<i32>) -> String {
    let fraction = match decimals {
        None => format!("[0-9]{{1,{DECIMALS_MAX}}}"),
        Some(0) => format!("0{{1,{DECIMALS_MAX}}}"),
        Some(count) => {
            format!("[0-9]{{1,{count}}}|[0-9]{{{count}}}0{{0,{}}}", DECIMALS_MAX - count)
        }
    };
    match place {
        0.. => format!(r"[1-9][0-9]{{{place}}}(\.({fraction}))?"),
        _ => format!(r"0\.0{{{}}}[1-9][0-9]{{0,{DECIMALS_MAX}}}", -place - 1),
    }
}

/// The exponents from `low` to `high`, with their letter.
fn exponents(low: i32, high: i32) -> String {
    let mut options = Vec::new();
    for (sign, low, high) in [(r"\+?", low, high), ("-", -high, -low)] {
        for width in 1..=3 {
            let (low, high) = (low.max(0), high.min(10_i32.pow(width) - 1));
            if low <= high {
                options.push(
                    sign.to_owned() + &digits::among(&[(low as u32, high as u32)], width, 10),
                );
            }
        }
    }
    format!("[eE]({})", options.join("|"))
}

/// None if the last digits of a number do not tell whether it is a multiple of `step`.
fn multiples(lark: &mut Lark, step: &Size) -> Option<Multiples> {
    let units: u64 = step.digits.parse().ok()?;
    let width = (0..10).find(|it| 10_u64.pow(*it).is_multiple_of(units))?;
    let count = Some(10_u64.pow(width) / units).filter(|it| *it <= ENDINGS_MAX)?;
    // The digits from this place up may be any.
    let free = step.last_place() + width as i32;
    let (free_decimals, fixed_wholes) = ((-free).max(0), free.max(0));

    let mut options = vec![format!("[0-9]+0{{{fixed_wholes}}}{}", decimals_up_to(free_decimals))];
    for multiple in 1..count {
        let mut ending = Size::of(&(multiple * units).into())?;
        ending.place += step.last_place();
        let alone = ending.digits_at(ending.place.max(0), 0);
        let whole = format!("({alone}|[0-9]+{})", ending.digits_at(free - 1, 0));
        options.push(match ending.digits_at(-free_decimals - 1, ending.last_place()).as_str() {
            "" => whole + &decimals_up_to(0),
            decimals => format!(r"{whole}\.[0-9]{{{free_decimals}}}{decimals}0*"),
        });
    }
    // Further decimals are far more often a want of rounding than a mantissa's.
    let decimals_max = free_decimals.min(DECIMALS_MAX);
    Some(Multiples { plain: lark.regex(&options.join("|")), free_from: free, decimals_max })
}
