//! Terminals for numbers within bounds, plainly written: with no exponent, and for an integer with no point.
//! With an exponent, any digits at all could still be brought within bounds, and a bound would guide nothing.
//!
//! A positive number is compared by the *place* of its first digit that is not 0, and then by its digits.

use itertools::Itertools;
use serde_json::{Number, Value, json};

use super::{cases::Case, lark::Lark, screening};

const ANY: &str = r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?";
const PLAIN: &str = r"[1-9][0-9]*(\.[0-9]+)?|0\.0*[1-9][0-9]*";
const ZERO: &str = r"0(\.0+)?";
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

/// The terminals that spell `number`, one after another. It may have trailing zeros, unless it is `among_integers`.
pub(super) fn constant(number: &Number, among_integers: bool) -> Vec<String> {
    let letters = |text: &str| Vec::from_iter(text.chars().map(|it| format!("\"{it}\"")));
    if among_integers {
        return letters(&number.to_string());
    }
    let Some(size) = Size::of(number) else { return vec![format!("/{ZERO}/")] };
    let sign = if number.as_f64() < Some(0.0) { "-" } else { "" };
    let (whole, decimals) =
        (size.digits_at(size.place.max(0), 0), size.digits_at(-1, size.last_place()));
    let (point, zeros) = if decimals.is_empty() { ("", r"/(\.0+)?/") } else { (".", "/0*/") };
    [letters(&[sign, &whole, point, &decimals].concat()), vec![zeros.into()]].concat()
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
        let mut body = format!("%json {schema} {zeros}");
        let missed = near_bounds(&bounds, &steps).filter(|_| !is_integer).unwrap_or_default();
        if !missed.is_empty() {
            let spellings = missed.iter().map(|it| constant(it, false)).collect();
            body += &format!(" | {}", lark.any_sequence(spellings));
        }
        return Some(lark.rule(&body));
    };

    let mut options = Vec::new();
    for (sign, direction) in [("", 1.0), ("\"-\" ", -1.0)] {
        let Some(limits) = limits(lark, &bounds, direction) else { continue };
        let whole = if is_integer { " & /[^.]*/" } else { "" };
        options.push(format!("{sign}{}", lark.terminal(plain(&limits, &of_steps) + whole)));
    }
    let allows_zero = |it: &Bound| {
        if it.size.is_none() { !it.is_exclusive } else { it.is_upper == (it.value > 0.0) }
    };
    if bounds.iter().all(allows_zero) {
        options.push(if is_integer { "/0/".into() } else { format!("/{ZERO}/") });
    }
    (!options.is_empty()).then(|| lark.terminal(options.join(" | ")))
}

/// The multiples of all `steps` within `bounds` that are less than 1 from a bound or from 0, if those are few.
/// llguidance misses some of them: it writes the multiple 0.3 of 0.15 as `0.30`, and does not take that as above 0.
fn near_bounds(bounds: &[Bound], steps: &[Size]) -> Option<Vec<Number>> {
    let place = steps.iter().map(Size::last_place).min().filter(|it| (-9..0).contains(it))?;
    let in_units = |it: &Size| it.digits_at(it.place, place).parse::<i64>().ok();
    let steps: Vec<_> = steps.iter().map(in_units).collect::<Option<_>>()?;
    let (one, step) = (10_i64.pow(place.unsigned_abs()), *steps.iter().max()?);
    let reach = Some(one / step + 1).filter(|it| *it as u64 <= ENDINGS_MAX)?;
    let centres = bounds.iter().flat_map(|it| [0.0, it.value]).filter(|it| it.abs() < 1e6);
    let counts = centres.map(|it| (it * one as f64) as i64 / step).unique();
    let units = counts.flat_map(|it| it - reach..=it + reach).map(|it| it * step);
    let multiples = units.filter(|it| steps.iter().all(|step| it % step == 0));
    let keeps = |value: f64, bound: &Bound| match value == bound.value {
        true => !bound.is_exclusive,
        false => bound.is_upper == (value < bound.value),
    };
    let values = multiples.map(|it| it as f64 / one as f64);
    values.filter(|it| bounds.iter().all(|bound| keeps(*it, bound))).map(Number::from_f64).collect()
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

/// The positive numbers within `limits` that are among the multiples of all `steps`.
fn plain(limits: &[Limit], steps: &[String]) -> String {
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
    conditions.extend(steps.iter().cloned());
    conditions.join(" & ")
}

fn decimals_up_to(count: i32) -> String {
    format!(r"(\.[0-9]{{0,{count}}}0*)?")
}

/// The terminal for the positive multiples of `step`. None if a number's last digits do not tell whether it is one.
fn multiples(lark: &mut Lark, step: &Size) -> Option<String> {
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
    Some(lark.regex(&options.join("|")))
}
