//! What a schema says of one place in a document: which kinds of value, and which keys. No I/O.
//!
//! Invariant: it never says less than the schema allows. Whatever it cannot follow, it takes to allow anything.

use std::{collections::HashSet, rc::Rc};

use serde_json::Value;

static ANYTHING: Value = Value::Bool(true);
/// A schema with one of these says something itself, beside the schemas that it refers to. A `type` alone does
/// not: as a case, it would allow any keys and items.
const OWN_KEYWORDS: [&str; 5] = ["enum", "const", "properties", "required", "items"];

/// The types of JSON, with numbers told apart.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Null,
    Boolean,
    Integer,
    Fraction,
    String,
    Array,
    Object,
}

impl Kind {
    pub(crate) fn of(value: &Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Bool(_) => Self::Boolean,
            Value::Number(it) if it.as_f64().is_some_and(|it| it.fract() == 0.0) => Self::Integer,
            Value::Number(_) => Self::Fraction,
            Value::String(_) => Self::String,
            Value::Array(_) => Self::Array,
            Value::Object(_) => Self::Object,
        }
    }

    fn is_named(self, name: &Value) -> bool {
        match self {
            Self::Null => name == "null",
            Self::Boolean => name == "boolean",
            Self::Integer => name == "integer" || name == "number",
            Self::Fraction => name == "number",
            Self::String => name == "string",
            Self::Array => name == "array",
            Self::Object => name == "object",
        }
    }

    fn is_in(self, case: &Value) -> bool {
        let has_type = match &case["type"] {
            Value::Null => *case != false,
            Value::Array(names) => names.iter().any(|it| self.is_named(it)),
            name => self.is_named(name),
        };
        let is_one = |value: &Value| Self::of(value) == self;
        has_type
            && case["enum"].as_array().is_none_or(|it| it.iter().any(is_one))
            && case.get("const").is_none_or(is_one)
    }
}

/// A value that fits here fits at least one of the cases.
#[derive(Clone)]
pub(crate) struct Expected<'a> {
    root: &'a Value,
    cases: Rc<[&'a Value]>,
}

/// The keys of an object that may have no others.
pub(crate) struct Keys<'a> {
    pub listed: Vec<&'a str>,
    /// In the same order.
    pub required: Vec<&'a str>,
}

impl<'a> Expected<'a> {
    /// Of a whole document.
    pub(crate) fn new(root: &'a Value) -> Self {
        Self::among(root, vec![root])
    }

    pub(crate) fn anything() -> Self {
        Self::new(&ANYTHING)
    }

    fn among(root: &'a Value, mut schemas: Vec<&'a Value>) -> Self {
        let (mut cases, mut seen) = (Vec::new(), HashSet::new());
        while let Some(schema) = schemas.pop() {
            // Below an `$id`, a reference means something else.
            if schema.get("$id").is_some() && !std::ptr::eq(schema, root) {
                cases.push(&ANYTHING);
            } else if seen.insert(std::ptr::from_ref(schema)) {
                let target = |it: &str| root.pointer(it.strip_prefix('#')?);
                let before = schemas.len();
                schemas.extend(schema["$ref"].as_str().map(|it| target(it).unwrap_or(&ANYTHING)));
                let parts = ["anyOf", "oneOf", "allOf"].map(|it| schema[it].as_array());
                schemas.extend(parts.into_iter().flatten().flatten());
                if schemas.len() == before || OWN_KEYWORDS.iter().any(|it| schema.get(it).is_some())
                {
                    cases.push(schema);
                }
            }
        }
        Self { root, cases: cases.into() }
    }

    fn those_of(&self, kind: Kind) -> impl Iterator<Item = &'a Value> {
        self.cases.iter().copied().filter(move |it| kind.is_in(it))
    }

    pub(crate) fn admits(&self, kind: Kind) -> bool {
        self.those_of(kind).next().is_some()
    }

    /// Whether a number or a boolean may stand here.
    pub(crate) fn admits_scalars(&self) -> bool {
        [Kind::Boolean, Kind::Integer, Kind::Fraction].into_iter().any(|it| self.admits(it))
    }

    /// Of the value under `key`, if an object stands here.
    pub(crate) fn member(&self, key: &str) -> Self {
        let of = |case: &'a Value| {
            let others = case.get("additionalProperties");
            let others = others.filter(|_| case.get("patternProperties").is_none());
            case["properties"].get(key).or(others).unwrap_or(&ANYTHING)
        };
        Self::among(self.root, self.those_of(Kind::Object).map(of).collect())
    }

    /// Of the item at `index`, if an array does.
    pub(crate) fn item(&self, index: usize) -> Self {
        let of = |case: &'a Value| {
            case["prefixItems"].get(index).or(case.get("items")).unwrap_or(&ANYTHING)
        };
        Self::among(self.root, self.those_of(Kind::Array).map(of).collect())
    }

    pub(crate) fn lists(&self, key: &str) -> bool {
        self.those_of(Kind::Object).any(|it| it["properties"].get(key).is_some())
    }

    pub(crate) fn may_require(&self, key: &str) -> bool {
        self.those_of(Kind::Object).any(|case| required(case).any(|it| it == key))
    }

    /// None if an object here may have any key, or be of several kinds.
    pub(crate) fn keys(&self) -> Option<Keys<'a>> {
        let [case] = Vec::from_iter(self.those_of(Kind::Object))[..] else { return None };
        if case["additionalProperties"] != false || case.get("patternProperties").is_some() {
            return None;
        }
        let listed = case["properties"].as_object().into_iter().flatten().map(|it| it.0.as_str());
        let (listed, needed) = (Vec::from_iter(listed), HashSet::<_>::from_iter(required(case)));
        let required = listed.iter().copied().filter(|it| needed.contains(it)).collect();
        Some(Keys { listed, required })
    }
}

fn required(case: &Value) -> impl Iterator<Item = &str> {
    case["required"].as_array().into_iter().flatten().filter_map(Value::as_str)
}
