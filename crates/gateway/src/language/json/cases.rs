//! Unfolds a schema's `$ref`, `allOf`, `anyOf`, `oneOf`, `enum` and `const` into plain cases.

use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value, json};

const CASES_MAX: usize = 50_000;
/// These are no part of a case.
const UNFOLDED: [&str; 8] =
    ["$ref", "allOf", "anyOf", "oneOf", "enum", "const", "$defs", "definitions"];

/// Schemas that a value fits all of. None has a keyword that is unfolded, but for an `enum` of scalars.
#[derive(Clone, Default)]
pub(super) struct Case(Vec<Rc<Value>>);

impl Case {
    pub(super) fn schemas(&self) -> impl Iterator<Item = &Value> {
        self.0.iter().map(Rc::as_ref)
    }

    /// What each schema that has this `keyword` gives for it.
    pub(super) fn all(&self, keyword: &'static str) -> impl Iterator<Item = &Value> {
        self.schemas().filter_map(move |it| it.get(keyword))
    }

    /// The tightest of the bounds on a count that these two keywords set.
    pub(super) fn counts(&self, least: &'static str, most: &'static str) -> (u64, Option<u64>) {
        let least = self.all(least).filter_map(Value::as_u64).max();
        (least.unwrap_or(0), self.all(most).filter_map(Value::as_u64).min())
    }

    /// Whether `type` allows every value of this `kind`.
    pub(super) fn has_type(&self, kind: &str) -> bool {
        let covers = |named: &Value| named == kind || (kind == "integer" && named == "number");
        self.all("type").all(|it| it.as_array().map_or(covers(it), |all| all.iter().any(covers)))
    }

    pub(super) fn has_type_of(&self, value: &Value) -> bool {
        self.has_type(match value {
            Value::Null => "null",
            Value::Bool(_) => "boolean",
            Value::Number(it) if it.as_f64().is_some_and(|it| it.fract() == 0.0) => "integer",
            Value::Number(_) => "number",
            Value::String(_) => "string",
            Value::Array(_) => "array",
            Value::Object(_) => "object",
        })
    }

    /// That of its numbers, if it has any.
    pub(super) fn number_type(&self) -> &'static str {
        if self.has_type("number") { "number" } else { "integer" }
    }

    /// If it lists its values, those that are in each list and have its type.
    pub(super) fn constants(&self) -> Option<impl Iterator<Item = &Value>> {
        let lists = || self.all("enum").filter_map(Value::as_array);
        let is_in_all = move |value: &&Value| {
            let is_same =
                |it: &Value| it == *value || (it.is_number() && it.as_f64() == value.as_f64());
            lists().skip(1).all(|list| list.iter().any(is_same))
        };
        Some(lists().next()?.iter().filter(is_in_all).filter(|it| self.has_type_of(it)))
    }
}

/// A value fits all of `schemas` if it fits one of these. That it fits only one of a `oneOf` is not followed.
pub(super) fn of(schemas: &[Value], root: &Value) -> Result<Vec<Case>> {
    Unfolder { root, path: Vec::new() }.all_of(schemas)
}

struct Unfolder<'a> {
    root: &'a Value,
    /// The references that are being followed.
    path: Vec<String>,
}

impl Unfolder<'_> {
    fn all_of(&mut self, schemas: &[Value]) -> Result<Vec<Case>> {
        schemas
            .iter()
            .try_fold(vec![Case::default()], |so_far, it| both(&so_far, &self.unfold(it)?))
    }

    fn any_of(&mut self, schemas: &[Value]) -> Result<Vec<Case>> {
        let mut cases = Vec::new();
        for schema in schemas {
            cases.extend(self.unfold(schema)?);
        }
        Ok(cases)
    }

    fn unfold(&mut self, schema: &Value) -> Result<Vec<Case>> {
        let Value::Object(keywords) = schema else {
            return Ok(Vec::from_iter((schema != false).then(Case::default)));
        };
        let own = keywords.iter().filter(|(keyword, _)| !UNFOLDED.contains(&keyword.as_str()));
        let own = Value::from_iter(own.map(|(keyword, value)| (keyword, value.clone())));
        let mut cases = vec![Case(vec![own.into()])];
        for (keyword, value) in keywords {
            let more = match (keyword.as_str(), value) {
                ("$ref", Value::String(target)) => self.follow(target)?,
                ("allOf", Value::Array(schemas)) => self.all_of(schemas)?,
                ("anyOf" | "oneOf", Value::Array(schemas)) => self.any_of(schemas)?,
                ("enum", Value::Array(values)) => self.among(values)?,
                ("const", value) => self.among(std::slice::from_ref(value))?,
                _ => continue,
            };
            cases = both(&cases, &more)?;
        }
        Ok(cases)
    }

    fn follow(&mut self, target: &str) -> Result<Vec<Case>> {
        if self.path.iter().any(|it| it == target) {
            return Ok(Vec::new());
        }
        let pointer = target.strip_prefix('#').map(|it| if it == "/" { "" } else { it });
        let schema = pointer.and_then(|it| self.root.pointer(it));
        self.path.push(target.into());
        let cases = self.unfold(schema.with_context(|| format!("there is no `{target}`"))?);
        self.path.pop();
        cases
    }

    fn among(&mut self, values: &[Value]) -> Result<Vec<Case>> {
        let exactly = |value: &Value| json!({ "const": value });
        let (mut scalars, mut schemas) = (Vec::new(), Vec::new());
        for value in values {
            match value {
                Value::Array(items) => schemas.push(json!({
                    "type": "array",
                    "prefixItems": Value::from_iter(items.iter().map(exactly)),
                    "minItems": items.len(),
                    "items": false,
                })),
                Value::Object(fields) => schemas.push(json!({
                    "type": "object",
                    "properties": Map::from_iter(fields.iter().map(|it| (it.0.clone(), exactly(it.1)))),
                    "required": Vec::from_iter(fields.keys()),
                    "additionalProperties": false,
                })),
                scalar => scalars.push(scalar),
            }
        }
        let mut cases = self.any_of(&schemas)?;
        if !scalars.is_empty() {
            cases.push(Case(vec![json!({ "enum": scalars }).into()]));
        }
        Ok(cases)
    }
}

fn both(some: &[Case], others: &[Case]) -> Result<Vec<Case>> {
    ensure!(some.len() * others.len() <= CASES_MAX, "it has more than {CASES_MAX} cases");
    let join = |one: &Case, other: &Case| Case([&one.0[..], &other.0].concat());
    Ok(some.iter().flat_map(|one| others.iter().map(|other| join(one, other))).collect())
}
