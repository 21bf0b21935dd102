//! Holds a finished answer to its schema. No I/O.
//!
//! This runs in the answer's own process, since a user's schema can make a validator take any time.

use std::sync::LazyLock;

use anyhow::{Result, anyhow, bail, ensure};
use jsonschema::{ValidationError, ValidationOptions, Validator, error::ValidationErrorKind};
use regex::Regex;
use serde_json::{Map, Value, json};

use crate::{
    document::Document,
    literals,
    messages::{Failure, Unfit},
    patterns::{as_python_reads, has_names},
};

/// Both libraries may round a number that is as large.
const ROUNDED_FROM: f64 = (1_u64 << 53) as f64;

/// A schema, ready to judge documents.
pub(crate) struct Validation {
    /// In the forms of 2020-12, and without its remarks.
    pub schema: Value,
    validator: Validator,
}

impl Validation {
    /// Fails if `schema` is none, or has a number that cannot be held.
    pub(crate) fn new(mut schema: Value) -> Result<Self> {
        prepare(&mut schema)?;
        let validator =
            options().build(&schema).map_err(|why| anyhow!("it is no valid schema: {why}"))?;
        Ok(Self { schema, validator })
    }

    /// Says why a `document` cannot be given as it stands.
    pub(crate) fn check(&self, document: &Document) -> Result<(), Failure> {
        let text = String::from_utf8_lossy(document.text());
        literals::check_keys(text.as_bytes()).map_err(Failure::of)?;
        let Ok(value) = serde_json::from_str::<Value>(&text) else {
            let written = document.stray_value();
            let why = format!("`{written}` is no JSON, or is cut short");
            return Err(unfit(&document.path(), &written.into(), &why));
        };
        if let Some(path) = document.repeated_key() {
            return Err(unfit(path, value.pointer(path).unwrap_or(&value), "it is given twice"));
        }
        self.validator.validate(&value).map_err(|it| breach(&it, ""))?;
        for place in literals::long_integers(&text) {
            // It was rounded, perhaps onto a bound.
            let size = text[place.clone()].parse::<f64>().map_err(Failure::of)?;
            let further = size.abs().next_up().copysign(size);
            let other = format!("{}{further:e}{}", &text[..place.start], &text[place.end..]);
            let other: Value = serde_json::from_str(&other).map_err(Failure::of)?;
            self.validator.validate(&other).map_err(|it| breach(&it, ""))?;
        }
        let Some(other) = as_python_reads(&self.schema, &value) else { return Ok(()) };
        let advice = " as Python reads that; write `[0-9]` for `\\d`, and so on";
        let other = options().build(&other).map_err(Failure::of)?;
        other.validate(&value).map_err(|it| breach(&it, advice))
    }
}

fn unfit(path: &str, value: &Value, why: &str) -> Failure {
    let why = if path.is_empty() { why.into() } else { format!("at `{path}`, {why}") };
    Failure { why, unfit: Some(Unfit { path: path.into(), value: value.to_string() }) }
}

fn breach(error: &ValidationError, advice: &str) -> Failure {
    let error = innermost(error);
    unfit(error.instance_path().as_str(), error.instance(), &format!("{error}{advice}"))
}

/// In a union, the error of the case that the value came nearest to fitting.
fn innermost<'a>(error: &'a ValidationError<'a>) -> &'a ValidationError<'a> {
    let (ValidationErrorKind::AnyOf { context } | ValidationErrorKind::OneOfNotValid { context }) =
        error.kind()
    else {
        return error;
    };
    let depth = |it: &ValidationError| it.instance_path().as_str().matches('/').count();
    // A wrong type or tag says that the model did not mean that case.
    let is_meant = |errors: &&Vec<ValidationError>| {
        errors.iter().all(|it| match it.kind() {
            ValidationErrorKind::Type { .. } => depth(it) > depth(error),
            kind => !matches!(kind, ValidationErrorKind::Constant { .. }),
        })
    };
    let nearest = context.iter().filter(is_meant).min_by_key(|it| it.len());
    nearest.and_then(|it| it.first()).map_or(error, innermost)
}

/// Whether `schema` has no number that an answer would miswrite.
pub(crate) fn has_held_numbers(schema: &Value) -> bool {
    prepare(&mut schema.clone()).is_ok()
}

/// ISO 8601, as libraries write it: any unit may be left out, and it may have a sign and parts of a second.
fn duration() -> String {
    let units = |[large, middle, small]: [&str; 3]| {
        let from_middle = format!("([0-9]+{middle}([0-9]+{small})?|[0-9]+{small})");
        format!("([0-9]+{large}{from_middle}?|{from_middle})")
    };
    let (days, hours) = (units(["Y", "M", "D"]), units(["H", "M", r"(\.[0-9]+)?S"]));
    format!("-?P({days}(T{hours})?|T{hours}|[0-9]+W)")
}

/// RFC 3339 allows the year 0 and leap seconds, but the parsers that clients use do not. Their durations are
/// those of ISO 8601.
fn options() -> ValidationOptions<'static> {
    let usual = || jsonschema::options().offline().should_validate_formats(true);
    static DURATION: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(&format!("^{}$", duration())).expect("it is valid"));
    let options = usual().with_format("duration", |text: &str| DURATION.is_match(text));
    // Pydantic names a UUID's version.
    let options = (b'1'..=b'8').fold(options, |options, version| {
        let any = usual().build(&json!({ "format": "uuid" })).expect("it is a schema");
        options.with_format(format!("uuid{}", char::from(version)), move |text: &str| {
            any.is_valid(&text.into()) && text.as_bytes().get(14) == Some(&version)
        })
    });
    ["date", "time", "date-time"].into_iter().fold(options, |options, format| {
        let by_the_rfc = usual().build(&json!({ "format": format })).expect("it is a schema");
        options.with_format(format, move |text: &str| {
            by_the_rfc.is_valid(&text.into()) && !text.starts_with("0000") && !text.contains(":60")
        })
    })
}

/// Drops the remarks, which clients fill with anything, and refuses numbers that would be rounded.
fn prepare(schema: &mut Value) -> Result<()> {
    let keywords = match schema {
        Value::Object(keywords) => keywords,
        Value::Array(schemas) => return schemas.iter_mut().try_for_each(prepare),
        // A `$ref` can make a schema of anything.
        other if !is_held(other) => bail!("it has a number of 2^53 or more; use a string"),
        _ => return Ok(()),
    };
    let remarks = ["title", "description", "examples", "default", "$comment"];
    keywords.retain(|it, _| !remarks.contains(&&**it));
    modernise(keywords)?;
    for (keyword, value) in keywords {
        match (keyword.as_str(), value) {
            (keyword, Value::Object(all)) if has_names(keyword) => {
                all.values_mut().try_for_each(prepare)?;
            }
            // The validator holds any 64-bit integer, so such a bound is kept. An id would be miswritten.
            (_, Value::Number(bound)) if !bound.is_f64() && keyword != "const" => {}
            ("const" | "enum", value) | (_, value @ Value::Number(_)) => {
                ensure!(is_held(value), "`{keyword}` has a number of 2^53 or more; use a string");
            }
            (_, value) => prepare(value)?,
        }
    }
    Ok(())
}

/// Rewrites the forms of older drafts as those of 2020-12. Schemas mix them, and a validator of an
/// older draft would pass over every later keyword.
fn modernise(keywords: &mut Map<String, Value>) -> Result<()> {
    keywords.remove("$schema");
    if keywords.get("$id").and_then(Value::as_str).is_some_and(|it| it.starts_with('#')) {
        keywords.remove("$id");
    }
    for (exclusive, bound) in [("exclusiveMinimum", "minimum"), ("exclusiveMaximum", "maximum")] {
        if let Some(&Value::Bool(is_exclusive)) = keywords.get(exclusive) {
            keywords.remove(exclusive);
            let bound = keywords.get(bound).filter(|_| is_exclusive).cloned();
            keywords.extend(bound.map(|it| (exclusive.into(), it)));
        }
    }
    if keywords.get("items").is_some_and(Value::is_array) {
        ensure!(
            !keywords.contains_key("prefixItems"),
            "it has `prefixItems` and a list of `items`"
        );
        let first = keywords.remove("items");
        keywords.extend(first.map(|it| ("prefixItems".into(), it)));
    }
    if keywords.contains_key("prefixItems")
        && let Some(rest) = keywords.remove("additionalItems")
    {
        keywords.entry("items").or_insert(rest);
    }
    Ok(())
}

pub(crate) fn is_held(value: &Value) -> bool {
    match value {
        Value::Number(number) => number.as_f64().is_some_and(|it| it.abs() < ROUNDED_FROM),
        Value::Array(values) => values.iter().all(is_held),
        Value::Object(values) => values.values().all(is_held),
        _ => true,
    }
}
