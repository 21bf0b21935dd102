//! A request's parameters, read one by one so that an error can name its own.
//!
//! Invariant: no parameter that would change the answer is ignored. One that is not supported is
//! refused, unless it is null or has the value that does nothing.

use std::{collections::BTreeMap, ops::RangeInclusive};

use hearthmesh_grammar::literals;
use hearthmesh_host::http::Problem;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value, json, value::RawValue};

use super::{exchange, harmless, long_integers::LongIntegers};

/// The parameters that are yet to be read.
pub(crate) struct Fields<'a> {
    unread: Map<String, Value>,
    body: &'a [u8],
    /// Those of the [tools](Self::tools) that have been read.
    pub long_integers: LongIntegers,
}

impl<'a> Fields<'a> {
    pub fn of(body: &'a [u8]) -> Result<Self, Problem> {
        literals::check_keys(body).map_err(Problem::bad_request)?;
        let unread = serde_json::from_slice(body).map_err(malformed)?;
        Ok(Self { unread, body, long_integers: LongIntegers::default() })
    }

    /// To be taken before any is read.
    pub fn digest(&self) -> [u8; 32] {
        exchange::digest_of_fields(&self.unread)
    }

    /// Leaves it unread.
    pub fn peek(&self, name: &str) -> &Value {
        self.unread.get(name).unwrap_or(&Value::Null)
    }

    pub fn take<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>, Problem> {
        let value = self.unread.remove(name).unwrap_or_default();
        serde_json::from_value(value).map_err(|why| Problem::invalid(name, why))
    }

    pub fn need<T: DeserializeOwned>(&mut self, name: &str) -> Result<T, Problem> {
        let missing = || {
            Problem::bad_request(format!("`{name}` is required"))
                .of(name, "missing_required_parameter")
        };
        self.take(name)?.ok_or_else(missing)
    }

    pub fn within<T>(&mut self, name: &str, range: RangeInclusive<T>) -> Result<Option<T>, Problem>
    where
        T: DeserializeOwned + PartialOrd + std::fmt::Display,
    {
        let (value, (low, high)) = (self.take(name)?, (range.start(), range.end()));
        if value.as_ref().is_some_and(|value| !range.contains(value)) {
            return Err(Problem::invalid(name, format_args!("it must be from {low} to {high}")));
        }
        Ok(value)
    }

    /// Reads a parameter again so that no integer in it is rounded, since the model is shown it.
    pub fn keep_integers(&mut self, name: &str) -> Result<(), Problem> {
        if let Some(json) = self.written(name)? {
            self.unread[name] = exactly(json.get()).map_err(|why| Problem::invalid(name, why))?;
        }
        Ok(())
    }

    /// The `tools`. Only a strict one is refused for an integer of more than 64 bits.
    pub fn tools(&mut self) -> Result<Vec<Value>, Problem> {
        let Some(json) = self.written("tools")? else { return Ok(Vec::new()) };
        let mut tools: Vec<Value> = self.need("tools")?;
        let written: Vec<&RawValue> = serde_json::from_str(json.get()).map_err(malformed)?;
        for (tool, json) in tools.iter_mut().zip(written) {
            let function = tool.get("function").unwrap_or(tool);
            match exactly(json.get()) {
                Ok(exact) => *tool = exact,
                Err(why) if function["strict"] == true => {
                    let name = function["name"].as_str().unwrap_or_default();
                    let why = format_args!("in the tool `{name:.128}`, {why}");
                    return Err(Problem::invalid("tools", why).of("tools", "invalid_schema"));
                }
                Err(_) => {
                    let json = self.long_integers.take_from(json.get());
                    *tool = exactly(&json).map_err(|why| Problem::invalid("tools", why))?;
                }
            }
        }
        Ok(tools)
    }

    /// None if it is null.
    fn written(&self, name: &str) -> Result<Option<&'a RawValue>, Problem> {
        if self.peek(name).is_null() {
            return Ok(None);
        }
        let mut all: BTreeMap<String, _> = serde_json::from_slice(self.body).map_err(malformed)?;
        Ok(all.remove(name))
    }

    /// Refuses any that nobody has read, and that would matter.
    pub fn finish(mut self) -> Result<(), Problem> {
        self.unread.retain(|name, value| !value.is_null() && !harmless::is_hint(name));
        for (name, value) in self.unread {
            let neutral = harmless::neutral_values(&name);
            let same_number = |it: &Value| it.is_number() && it.as_f64() == value.as_f64();
            if !neutral.iter().any(|it| *it == value || same_number(it)) {
                let advice = neutral.first().map_or("".into(), |it| format!(", or set it to {it}"));
                let why =
                    format!("the parameter `{name:.64}` is not supported; leave it out{advice}");
                return Err(Problem::bad_request(why).of(&name, "unsupported_parameter"));
            }
        }
        Ok(())
    }
}

fn malformed(why: serde_json::Error) -> Problem {
    Problem::bad_request(format!("the body is not a JSON object: {:.200}", why.to_string()))
}

fn exactly(json: &str) -> Result<Value, String> {
    serde_json::from_str(&literals::keep_integers(json)?).map_err(|why| why.to_string())
}

/// Reads each of the `values` of the list `param`. An error names the one at fault.
pub(crate) fn each(
    param: &str,
    values: &[Value],
    mut read: impl FnMut(&Value) -> Result<(), String>,
) -> Result<(), Problem> {
    let refuse = |at, why| Problem::invalid(&format!("{param}[{at}]"), why);
    values.iter().enumerate().try_for_each(|(at, it)| read(it).map_err(|why| refuse(at, why)))
}

/// Refuses a field of `object` that says something, and would be passed over.
pub(crate) fn refuse_unread(
    object: &Value,
    is_read: impl Fn(&str, &Value) -> bool,
) -> Result<(), String> {
    let nothings = [json!(null), json!(false), json!(""), json!([]), json!({})];
    let mut fields = object.as_object().into_iter().flatten();
    let unread = fields.find(|(key, value)| !is_read(key, value) && !nothings.contains(value));
    unread.map_or(Ok(()), |(key, _)| Err(format!("its `{key:.64}` is not supported as given")))
}

/// The field of `object` with this `key`, which has to be text.
pub(crate) fn text_of<'a>(object: &'a Value, key: &str) -> Result<&'a str, String> {
    object[key].as_str().ok_or_else(|| format!("it needs `{key}`, as text"))
}
