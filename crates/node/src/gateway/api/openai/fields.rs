//! A request's parameters, read one by one so that an error can name its own. No I/O.
//!
//! Invariant: no parameter that would change the answer is ignored. One that is not supported is
//! refused, unless it is null or has the value that does nothing.

use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::http::Problem;

/// These say something about a request, and nothing about its answer.
const IGNORED: [&str; 6] =
    ["user", "metadata", "store", "service_tier", "safety_identifier", "request_id"];

/// Parameters of OpenAI and vLLM that are not supported, or in a chat only, with the values that do
/// nothing.
const NEUTRAL: [(&str, &str); 15] = [
    ("best_of", "[1]"),
    ("echo", "[false]"),
    ("suffix", r#"[""]"#),
    ("tools", "[[]]"),
    ("functions", "[[]]"),
    ("tool_choice", r#"["none", "auto"]"#),
    ("function_call", r#"["none", "auto"]"#),
    ("response_format", r#"[{"type": "text"}]"#),
    ("modalities", r#"[["text"]]"#),
    ("reasoning_effort", r#"["none"]"#),
    ("stop_token_ids", "[[]]"),
    ("skip_special_tokens", "[true]"),
    ("include_stop_str_in_output", "[false]"),
    ("add_generation_prompt", "[true]"),
    ("chat_template_kwargs", "[{}]"),
];

/// The parameters that are yet to be read.
pub struct Fields(pub Map<String, Value>);

impl Fields {
    pub fn take<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>, Problem> {
        let value = self.0.remove(name).unwrap_or_default();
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

    /// Refuses any that nobody has read, and that would matter.
    pub fn finish(mut self) -> Result<(), Problem> {
        self.0.retain(|name, value| !value.is_null() && !IGNORED.contains(&name.as_str()));
        for (name, value) in self.0 {
            let known = NEUTRAL.iter().find(|it| it.0 == name).map_or("[]", |it| it.1);
            let neutral: Vec<Value> = serde_json::from_str(known).expect("valid JSON");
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
