//! Holds a finished answer to its schemas, with another library than the one that made it.
//!
//! llguidance accepts some schemas that it keeps only nearly. This runs beside it, in the answer's own
//! process, since a user's schema can make a validator take any time too.

use std::sync::LazyLock;

use anyhow::{Context, Result, anyhow, bail, ensure};
use hearthmesh_text::{Allowed, CallFormat, CallReader, Part, Tool};
use jsonschema::{ValidationOptions, Validator};
use regex::Regex;
use serde_json::{Map, Value, json};

use super::{
    json::duration,
    patterns::{as_python_reads, has_names},
};
use crate::literals;

/// Both libraries may round a number that is as large.
const ROUNDED_FROM: f64 = (1_u64 << 53) as f64;

/// The validators of all that an answer may be.
pub(super) struct Validation {
    format: CallFormat,
    allowed: Allowed,
    /// One for each tool that is strict, in its place.
    tools: Vec<Option<Validator>>,
    schema: Option<Validator>,
}

impl Validation {
    /// Fails if a schema is none, or has a number that cannot be held.
    pub(super) fn new(format: CallFormat, mut allowed: Allowed) -> Result<Self> {
        let tools = allowed.tools.iter_mut().map(|tool| {
            let made = tool.is_strict.then(|| validator(&mut tool.schema)).transpose();
            made.with_context(|| naming(tool))
        });
        let tools = tools.collect::<Result<_>>()?;
        let schema = allowed.schema.as_mut().map(validator).transpose()?;
        Ok(Self { format, allowed, tools, schema })
    }

    /// What follows any thinking in what the model has `said`.
    pub(super) fn answer_in(&self, said: &str) -> String {
        self.allowed.thinking.answer_in(said)
    }

    /// Says why the model may not end with what it has `said`, though its grammar lets it.
    pub(super) fn check(&self, said: &str) -> Result<()> {
        let (mut calls, mut words) = (Vec::new(), String::new());
        if self.format.may_call_in(said) {
            let mut reader = CallReader::new(&self.format, &self.allowed);
            let parts = reader.push(said, true);
            if let Some(name) = reader.barred() {
                bail!("the model called `{name}`, which is not among the tools that it may call");
            }
            for part in parts {
                match part {
                    Part::Thought(_) => {}
                    Part::Words(more) => words += &more,
                    Part::Call(name) => calls.push((name, String::new())),
                    Part::Argument(letter) => {
                        calls.last_mut().expect("it has begun").1.push(letter)
                    }
                }
            }
        }
        if let Some(start) =
            self.format.unread_call(&words, &self.allowed.tools).filter(|_| self.allowed.is_free())
        {
            bail!(
                "the model began a call as `{start}`, in a format that cannot be read; force a call with `tool_choice`"
            );
        }
        for (name, arguments) in &calls {
            let named =
                self.allowed.tools.iter().zip(&self.tools).filter(|(it, _)| it.name == *name);
            let found = named.map(|(tool, validator)| {
                let kept =
                    validator.as_ref().map_or(Ok(()), |it| fits(it, &tool.schema, arguments));
                kept.with_context(|| naming(tool))
            });
            found.reduce(Result::or).transpose()?;
        }
        match self.schema.as_ref().zip(self.allowed.schema.as_ref()) {
            _ if !calls.is_empty() => Ok(()),
            _ if self.allowed.must_call => bail!("the answer called no tool"),
            Some((validator, schema)) => fits(validator, schema, &self.answer_in(said)),
            None => Ok(()),
        }
    }
}

/// What an error about `tool` begins with.
pub(super) fn naming(tool: &Tool) -> String {
    format!("in the tool `{}`", tool.name)
}

/// Whether `schema` has no number that an answer would miswrite.
pub(super) fn has_held_numbers(schema: &Value) -> bool {
    prepare(&mut schema.clone()).is_ok()
}

/// The `validator` is that of `schema`.
fn fits(validator: &Validator, schema: &Value, text: &str) -> Result<()> {
    literals::check_keys(text.as_bytes()).map_err(|why| anyhow!("in the answer, {why}"))?;
    let value =
        serde_json::from_str(text).map_err(|why| anyhow!("the answer is no JSON: {why}"))?;
    let broken = |why: jsonschema::ValidationError| {
        anyhow!("the answer broke `{}`, which cannot always be kept", why.schema_path())
    };
    validator.validate(&value).map_err(broken)?;
    let fits_too = |schema| options().build(&schema).is_ok_and(|it| it.is_valid(&value));
    let why = "the answer breaks a pattern as Python reads it; write `[0-9]` for `\\d`, and so on";
    ensure!(as_python_reads(schema, &value).is_none_or(fits_too), why);
    Ok(())
}

fn validator(schema: &mut Value) -> Result<Validator> {
    prepare(schema)?;
    options().build(schema).map_err(|why| anyhow!("it is no valid schema: {why}"))
}

/// RFC 3339 allows the year 0 and leap seconds, but the parsers that clients use do not. Their durations are
/// those of ISO 8601.
fn options() -> ValidationOptions<'static> {
    let usual = || jsonschema::options().offline().should_validate_formats(true);
    static DURATION: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(&format!("^{}$", duration())).expect("it is valid"));
    let options = usual().with_format("duration", |text: &str| DURATION.is_match(text));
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

pub(super) fn is_held(value: &Value) -> bool {
    match value {
        Value::Number(number) => number.as_f64().is_some_and(|it| it.abs() < ROUNDED_FROM),
        Value::Array(values) => values.iter().all(is_held),
        Value::Object(values) => values.values().all(is_held),
        _ => true,
    }
}
