//! Asks llguidance's own compiler whether a schema can be followed, and whether any scalar fits a case.

use anyhow::Result;
use llguidance::{GrammarBuilder, JsonCompileOptions, api::ParserLimits};
use serde_json::{Value, json};

use super::cases::Case;
use crate::language::validation::is_held;

const BOUNDS: [&str; 4] = ["minimum", "exclusiveMinimum", "maximum", "exclusiveMaximum"];
const OTHERS_OF_SCALARS: [&str; 5] = ["multipleOf", "minLength", "maxLength", "pattern", "format"];

/// Fails if `schema` is malformed or nothing fits it, or if it `is_strict` and cannot be followed.
pub(super) fn check(schema: &Value, is_strict: bool) -> Result<()> {
    let mut schema = schema.clone();
    drop_extreme_bounds(&mut schema);
    let options = JsonCompileOptions { lenient: !is_strict, ..JsonCompileOptions::default() };
    options.json_to_llg(GrammarBuilder::new(None, ParserLimits::default()), schema).map(drop)
}

/// Whether some value of this `kind`, which is a scalar's, keeps to the limits of `case`.
pub(super) fn has_any(case: &Case, kind: &str) -> bool {
    limited(case, json!({ "type": kind })).is_none_or(|it| check(&it, false).is_ok())
}

/// Whether a `scalar` keeps to them.
pub(super) fn admits(case: &Case, scalar: &Value) -> bool {
    limited(case, json!({ "const": scalar })).is_none_or(|it| check(&it, false).is_ok())
}

/// `schema` with the limits that `case` sets on scalars, if it sets any.
pub(super) fn limited(case: &Case, mut schema: Value) -> Option<Value> {
    let keywords = BOUNDS.into_iter().chain(OTHERS_OF_SCALARS);
    let limits =
        keywords.flat_map(|keyword| case.all(keyword).map(move |it| json!({ keyword: it })));
    schema["allOf"] = Some(Vec::from_iter(limits)).filter(|it| !it.is_empty())?.into();
    drop_extreme_bounds(&mut schema);
    Some(schema)
}

/// llguidance rounds a large bound, never ends on the least 64-bit integer, and fails on a tiny bound.
fn is_extreme(bound: &Value) -> bool {
    bound.as_f64().is_some_and(|it| !is_held(bound) || (it != 0.0 && it.abs() < 1e-30))
}

fn drop_extreme_bounds(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|key, it| !BOUNDS.contains(&&**key) || !is_extreme(it));
            fields.values_mut().for_each(drop_extreme_bounds);
        }
        Value::Array(values) => values.iter_mut().for_each(drop_extreme_bounds),
        _ => {}
    }
}
