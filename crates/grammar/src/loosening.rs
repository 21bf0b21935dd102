//! Looser schemas, for where the stock grammar cannot follow a whole one. No I/O.

use serde_json::{Map, Value, json};

use crate::{patterns::has_names, validation::is_held};

const TYPES: [&str; 7] = ["null", "boolean", "integer", "number", "string", "array", "object"];

/// The validator keeps each of these. The stock grammar follows some uses of them, or none.
const ONLY_VALIDATED: [&str; 13] = [
    "uniqueItems",
    "contains",
    "minContains",
    "maxContains",
    "propertyNames",
    "dependentRequired",
    "dependentSchemas",
    "not",
    "if",
    "then",
    "else",
    "pattern",
    "format",
];

/// `schema`, with none of those keywords.
pub(crate) fn less_what_is_only_validated(schema: &Value) -> Value {
    let of_keyword = |keyword: &str, value: &Value| match (keyword, value) {
        ("const" | "enum", _) => value.clone(),
        (_, Value::Object(all)) if has_names(keyword) => {
            all.iter().map(|(name, it)| (name, less_what_is_only_validated(it))).collect()
        }
        _ => less_what_is_only_validated(value),
    };
    match schema {
        Value::Object(keywords) => {
            let kept = keywords.iter().filter(|it| !ONLY_VALIDATED.contains(&it.0.as_str()));
            kept.map(|(keyword, it)| (keyword, of_keyword(keyword, it))).collect()
        }
        Value::Array(schemas) => schemas.iter().map(less_what_is_only_validated).collect(),
        other => other.clone(),
    }
}

/// The loosest: any arguments at all.
pub(crate) fn any_object() -> Value {
    json!({ "type": "object", "additionalProperties": true })
}

/// Rewrites what authors of tools commonly mean otherwise than JSON Schema does, or a model that
/// understood them would be led to another value.
pub(crate) fn read_as_meant(schema: &mut Value) {
    let keywords = match schema {
        Value::Object(keywords) => keywords,
        Value::Array(schemas) => return schemas.iter_mut().for_each(read_as_meant),
        _ => return,
    };
    for (keyword, value) in keywords {
        let inner = match (keyword.as_str(), value) {
            ("const" | "enum", _) => continue,
            (keyword, Value::Object(all)) if has_names(keyword) => all.values_mut().collect(),
            (_, value) => vec![value],
        };
        for schema in inner {
            read_as_meant(schema);
            // OpenAPI 3.0 writes so.
            if schema["nullable"] == true {
                admit_null(schema);
            }
        }
    }
    // Few of them want a zone.
    if matches!(schema["format"].as_str(), Some("time" | "date-time")) {
        schema.as_object_mut().map(|it| it.remove("format"));
    }
    let lists_items = schema["enum"].as_array().is_some_and(|it| it.iter().all(Value::is_string));
    if schema["type"] == "array" && lists_items {
        let choices = schema.as_object_mut().and_then(|it| it.remove("enum"));
        schema["items"] = json!({ "enum": choices });
    }
}

fn admit_null(schema: &mut Value) {
    if schema["type"].is_string() {
        schema["type"] = json!([schema["type"], "null"]);
        if let Some(Value::Array(choices)) = schema.get_mut("enum") {
            choices.push(Value::Null);
        }
    } else {
        *schema = json!({ "anyOf": [schema, { "type": "null" }] });
    }
}

/// What `schema` says of types, names and choices, as far as it says that in a valid way. Patterns,
/// formats and bounds are left out. Whatever fits `schema` fits this too.
pub(crate) fn outline(schema: &Value) -> Value {
    let Value::Object(keywords) = schema else { return json!({}) };
    let is_type = |it: &Value| it.as_str().is_some_and(|it| TYPES.contains(&it));
    let has = |keyword| keywords.contains_key(keyword);
    let mut kept = Map::new();
    for (keyword, value) in keywords {
        let value = match (keyword.as_str(), value) {
            ("type", Value::Array(types)) if types.iter().all(is_type) => value.clone(),
            ("type", _) if is_type(value) => value.clone(),
            ("required", Value::Array(names)) if names.iter().all(Value::is_string) => {
                value.clone()
            }
            ("enum", Value::Array(choices)) if !choices.is_empty() && is_held(value) => {
                value.clone()
            }
            ("const", _) if is_held(value) => value.clone(),
            ("$ref", Value::String(target)) if target.starts_with('#') => value.clone(),
            ("properties" | "$defs" | "definitions", Value::Object(all)) => {
                all.iter().map(|(name, it)| (name, outline(it))).collect()
            }
            ("anyOf" | "oneOf" | "allOf" | "prefixItems", Value::Array(all)) if !all.is_empty() => {
                all.iter().map(outline).collect()
            }
            ("additionalProperties", _) if has("patternProperties") => continue,
            ("additionalProperties" | "items", Value::Bool(_)) => value.clone(),
            ("additionalProperties" | "items", Value::Object(_)) => outline(value),
            _ => continue,
        };
        kept.insert(keyword.clone(), value);
    }
    kept.into()
}
