//! Tells a grammar which objects a model has seen examples of. No I/O.
//!
//! A grammar has an object's required keys come before any that its schema does not list, unless that asks
//! for such keys: a model that does not know them would invent its own without end. One that has seen
//! them may well write another key first, whose value must not go to a required one.

use std::collections::HashSet;

use serde_json::Value;

/// Spells out `"additionalProperties": true`, which is the default, for each object of `schema` whose
/// required keys all stand as keys in the `prompt`.
pub(super) fn invite_unlisted_keys(schema: &mut Value, prompt: &str) {
    let keys = prompt.match_indices("\":").filter_map(|(end, _)| prompt[..end].rsplit_once('"'));
    let keys = HashSet::from_iter(keys.map(|(_, key)| key));
    // A small model that is shown the schema itself would copy that.
    if !keys.contains("properties") {
        invite(schema, &keys);
    }
}

fn invite(schema: &mut Value, shown: &HashSet<&str>) {
    match schema {
        Value::Array(schemas) => schemas.iter_mut().for_each(|it| invite(it, shown)),
        Value::Object(keywords) => {
            let is_shown = |name: &Value| name.as_str().is_some_and(|it| shown.contains(it));
            if let Some(Value::Array(required)) = keywords.get("required")
                && required.iter().all(is_shown)
            {
                keywords.entry("additionalProperties").or_insert(true.into());
            }
            let inner = keywords.iter_mut().filter(|(key, _)| *key != "const" && *key != "enum");
            inner.for_each(|(_, it)| invite(it, shown));
        }
        _ => {}
    }
}
