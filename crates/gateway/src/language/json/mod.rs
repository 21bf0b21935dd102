//! The grammar of the JSON that fits a schema, in llguidance's Lark. No I/O.
//!
//! llguidance has such a compiler, but its grammars allow one spelling of each document: one order of
//! keys, and few escapes. A model that has begun another spelling is then pushed
//! to another value. So llguidance only [says](screening) whether a schema can be followed.
//!
//! Invariant: whatever a rule has allowed so far can be completed.

mod arrays;
mod cases;
mod digits;
mod formats;
mod lark;
mod numbers;
mod objects;
mod screening;
mod strings;

use std::collections::HashMap;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use self::cases::Case;
pub(super) use self::{formats::duration, lark::Lark};

/// Room for any usual layout. With no bound a model, or a volunteer, could fill the whole answer with it.
const BLANKS: &str = r"[ \t]{0,4}((\r?\n){1,2}[ \t]{0,64})?";

/// The rule that stands before a member which only the model itself may choose to write. No text fits it.
pub(super) const MARK_RULE: &str = "own_member";

/// After this rule, a key has to be next in its schema's order. No text fits it.
pub(super) const ORDER_RULE: &str = "in_order";

/// What a schema is of.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Subject {
    Answer,
    /// Unless the tool is strict, keywords and formats that cannot be followed are passed over.
    Arguments {
        is_strict: bool,
    },
}

/// Adds to `lark` the rule with this `name`, for the JSON that fits `schema`.
pub(super) fn define(lark: &mut Lark, name: &str, schema: &Value, subject: Subject) -> Result<()> {
    screening::check(schema, subject != Subject::Arguments { is_strict: false })?;
    let mut compiler = Compiler { lark, root: schema, rules: HashMap::new() };
    // Many tools that take no arguments are declared so.
    let says_nothing = |keyword: &String| {
        ["type", "title", "description", "$schema"].contains(&&**keyword)
            || schema[keyword] == json!([])
    };
    let is_blank = schema.as_object().is_some_and(|it| it.keys().all(says_nothing));
    let mut body = match subject {
        Subject::Arguments { .. } if is_blank => compiler.object_of_own_members()?,
        _ => compiler.rule(vec![schema.clone()])?.context("nothing fits it")?,
    };
    // Nothing else tells where a number ends, and a model that may not end its line adds a digit.
    if schema["type"] == "number" || schema["type"] == "integer" {
        body += r" /\r?\n/?";
    }
    lark.define(name, &body);
    Ok(())
}

/// The terminals around and between an object's members, or an array's items.
struct Brackets {
    open: String,
    comma: String,
    close: String,
    /// It has no blanks before it, or a model that wrote many after the opening would be left no other way.
    close_empty: String,
}

struct Compiler<'a> {
    lark: &'a mut Lark,
    /// What a `$ref` points into.
    root: &'a Value,
    /// By the text of their schemas. One that is being made is here already, since it may refer to itself.
    rules: HashMap<String, Option<String>>,
}

impl Compiler<'_> {
    /// The name of the rule for the values that fit all of `schemas`. None if there are none.
    fn rule(&mut self, schemas: Vec<Value>) -> Result<Option<String>> {
        let mut texts = Vec::from_iter(schemas.iter().map(Value::to_string));
        texts.sort();
        texts.dedup();
        let key = texts.join(",");
        if let Some(known) = self.rules.get(&key) {
            return Ok(known.clone());
        }
        let name = self.lark.new_rule_name();
        self.rules.insert(key.clone(), Some(name.clone()));
        let options = self.options(&cases::of(&schemas, self.root)?)?;
        if options.is_empty() {
            self.rules.insert(key, None);
            return Ok(None);
        }
        self.lark.define(&name, &options.join(" | "));
        Ok(Some(name))
    }

    fn options(&mut self, cases: &[Case]) -> Result<Vec<String>> {
        let (mut options, mut constants) = (Vec::new(), Vec::new());
        for case in cases {
            if let Some(listed) = case.constants() {
                constants.extend(listed.filter(|it| screening::admits(case, it)));
                continue;
            }
            let words = [&Value::Null, &Value::Bool(false), &Value::Bool(true)];
            constants.extend(words.into_iter().filter(|it| case.has_type_of(it)));
            for kind in [case.number_type(), "string"].into_iter().filter(|it| case.has_type(it)) {
                options.extend(self.scalars(case, kind)?);
            }
            if case.has_type("array") {
                options.extend(self.array(case)?);
            }
            if case.has_type("object") {
                options.extend(self.object(case)?);
            }
        }
        let are_integers = !constants.iter().any(|it| it.is_f64());
        let spellings = constants.into_iter().map(|constant| match constant {
            Value::String(text) => strings::constant(self.lark, text),
            Value::Number(number) => numbers::constant(number, are_integers),
            word => vec![format!("\"{word}\"")],
        });
        let spellings = Vec::from_iter(spellings);
        if !spellings.is_empty() {
            options.push(self.lark.any_sequence(spellings));
        }
        Ok(options)
    }

    /// The numbers or the strings, as `kind` says, that fit `case`.
    fn scalars(&mut self, case: &Case, kind: &str) -> Result<Option<String>> {
        let limited = screening::limited(case, json!({ "type": kind }));
        let key = limited.map_or(kind.to_owned(), |it| it.to_string());
        if let Some(known) = self.lark.scalars.get(&key) {
            return Ok(known.clone());
        }
        let made = match kind {
            _ if !screening::has_any(case, kind) => None,
            "string" => Some(strings::within(self.lark, case)?),
            _ => numbers::within(self.lark, case),
        };
        self.lark.scalars.insert(key, made.clone());
        Ok(made)
    }

    fn brackets(&mut self, [open, close]: [char; 2]) -> Brackets {
        Brackets {
            open: self.punctuation(&format!(r"\{open}  ")),
            comma: self.punctuation(" , "),
            close: self.punctuation(&format!(r" \{close}")),
            close_empty: self.punctuation(&format!(r"\{close}")),
        }
    }

    /// The terminal for a `regex`, in which each space stands for any blanks.
    fn punctuation(&mut self, regex: &str) -> String {
        self.lark.regex(&regex.replace(' ', BLANKS))
    }
}
