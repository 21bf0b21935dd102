//! All that one answer may be, compiled. No I/O.

use std::cell::OnceCell;

use anyhow::{Context, Result};
use hearthmesh_text::{Allowed, CallFormat, Tool};
use llguidance::{
    GrammarBuilder, JsonCompileOptions,
    api::{ParserLimits, TopLevelGrammar},
};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    expected::Expected,
    loosening::{any_object, less_what_is_only_validated, outline, read_as_meant},
    parser::{Mark, Parser, Tokens},
    validation::{Validation, has_held_numbers, is_held},
};

/// Room for any usual layout. With no bound a model, or a volunteer, could fill a coerced answer with them.
const BLANKS: &str = r"[ \t\r\n]{1,72}";
/// A rule that no text has to be given for.
const NOTHING: &str = "\"\"";
const BOUNDS: [&str; 4] = ["minimum", "exclusiveMinimum", "maximum", "exclusiveMaximum"];

/// What a request asks of its answer.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub format: CallFormat,
    pub allowed: Allowed,
    pub wishes: Wishes,
}

/// What a request says of masks.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Wishes {
    /// They may choose values.
    pub coerces: bool,
    /// Its biases ban the tokens that end an answer, so the model is led to those only if nothing else may come.
    pub bans_ends: bool,
}

pub(crate) struct Plan<'a> {
    pub tokens: &'a Tokens,
    pub terms: Terms,
    /// All that may stand around the JSON: thinking, words, and calls in any spelling and to any tool. Where a
    /// model may have to be led to a call, the same with only the tools on offer, and then also with only the
    /// template's spelling.
    pub frames: Vec<Parser>,
    pub answer: Option<Subject>,
    /// One for each tool, and one for any other.
    tools: Vec<Subject>,
}

/// The JSON of an answer, or a tool's arguments.
pub(crate) struct Subject {
    /// What an error about it begins with.
    pub naming: String,
    /// None for a tool that is not strict.
    pub validation: Option<Validation>,
    schema: Value,
    /// Made when it is first needed, since most tools are never called.
    parser: OnceCell<Parser>,
}

impl<'a> Plan<'a> {
    /// Fails if a schema has to be kept, and cannot be.
    pub(crate) fn new(tokens: &'a Tokens, terms: Terms) -> Result<Self> {
        let Terms { format, allowed, wishes } = &terms;
        let lark = format.grammar(allowed).context("it is any text")?;
        let [answer, arguments, never] = [Mark::Answer, Mark::Arguments, Mark::Never]
            .map(|it| format!("<[{}]>", tokens.of_mark(it)));
        let frame = |&(own_name, own_way): &(&str, &str)| {
            let rules = format!("answer: {answer}\narguments: {arguments}");
            let own = format!("own_name: {own_name}\nown_way: {own_way}");
            tokens.parser(TopLevelGrammar::from_lark(format!("{lark}\n{rules}\n{own}")))
        };
        let frames = [(NOTHING, NOTHING), (&*never, NOTHING), (&*never, &*never)];
        let is_led = !allowed.is_free() && !allowed.tools.is_empty();
        let schema = allowed.schema.as_ref().filter(|_| !allowed.must_call);
        let answer = schema.map(|it| Subject::of_answer(it, tokens, wishes.coerces)).transpose()?;
        let tools = allowed.tools.iter().map(|it| Subject::of_tool(it, wishes.coerces));
        Ok(Self {
            tokens,
            frames: frames[..if is_led { 3 } else { 1 }]
                .iter()
                .map(frame)
                .collect::<Result<_>>()?,
            answer,
            tools: tools.chain([Ok(Subject::loose(any_object()))]).collect::<Result<_>>()?,
            terms,
        })
    }

    /// That of the tool with this `name`, be it on offer or not.
    pub(crate) fn arguments_of(&self, name: &str) -> &Subject {
        let tools = &self.terms.allowed.tools;
        &self.tools[tools.iter().position(|it| it.name == name).unwrap_or(tools.len())]
    }
}

impl Subject {
    fn of_answer(schema: &Value, tokens: &Tokens, coerces: bool) -> Result<Self> {
        let subject = Self::strict(String::new(), schema)?;
        subject.parser(tokens).map(drop).or_else(|why| leave_to_validator(schema, coerces, why))?;
        Ok(subject)
    }

    fn of_tool(Tool { name, schema, is_strict }: &Tool, coerces: bool) -> Result<Self> {
        if !is_strict {
            return Ok(Self::loose(schema.clone()));
        }
        let naming = format!("in the tool `{name}`");
        let screened = || {
            screen(schema).or_else(|why| leave_to_validator(schema, coerces, why))?;
            Self::strict(format!("{naming}, "), schema)
        };
        screened().context(naming.clone())
    }

    fn strict(naming: String, schema: &Value) -> Result<Self> {
        let validation = Some(Validation::new(schema.clone())?);
        Ok(Self { naming, validation, ..Self::loose(schema.clone()) })
    }

    fn loose(schema: Value) -> Self {
        Self { naming: String::new(), validation: None, schema, parser: OnceCell::new() }
    }

    pub(crate) fn expected(&self) -> Expected<'_> {
        self.validation.as_ref().map_or_else(Expected::anything, |it| Expected::new(&it.schema))
    }

    /// That of llguidance's stock grammar. The schema of a tool that is not strict is followed as far as it can
    /// be: whole, in outline, or not at all.
    pub(crate) fn parser(&self, tokens: &Tokens) -> Result<Parser> {
        if let Some(made) = self.parser.get() {
            return Ok(made.clone());
        }
        let compile = |schema: &Value| {
            let mut schema = without_extreme_bounds(schema);
            options(self.validation.is_some()).apply_to(&mut schema);
            tokens.parser(TopLevelGrammar::from_json_schema(schema))
        };
        let made = if self.validation.is_some() {
            compile(&self.schema)?
        } else {
            let mut meant = self.schema.clone();
            read_as_meant(&mut meant);
            let whole = Some(&meant).filter(|it| has_held_numbers(it));
            let made = whole.and_then(|it| compile(it).ok());
            made.or_else(|| compile(&outline(&meant)).ok())
                .map_or_else(|| compile(&any_object()), Ok)?
        };
        Ok(self.parser.get_or_init(|| made).clone())
    }
}

/// Fails if the stock grammar cannot follow all of a `schema`.
fn screen(schema: &Value) -> Result<()> {
    let builder = GrammarBuilder::new(None, ParserLimits::default());
    options(true).json_to_llg(builder, without_extreme_bounds(schema)).map(drop)
}

/// The stock grammar has refused a `schema`, and said `why`. Only a mask needs that grammar, so such a schema is still
/// served if the validator keeps all that is in the way.
fn leave_to_validator(schema: &Value, coerces: bool, why: anyhow::Error) -> Result<()> {
    if !coerces && screen(&less_what_is_only_validated(schema)).is_ok() { Ok(()) } else { Err(why) }
}

/// Unless it `is_strict`, keywords and formats that cannot be followed are passed over.
fn options(is_strict: bool) -> JsonCompileOptions {
    JsonCompileOptions {
        lenient: !is_strict,
        whitespace_pattern: Some(BLANKS.into()),
        json_allow_general_unicode_escapes: true,
        ..JsonCompileOptions::default()
    }
}

/// llguidance rounds a large bound, never ends on the least 64-bit integer, and fails on a tiny bound. The
/// validator keeps them all.
fn without_extreme_bounds(value: &Value) -> Value {
    let is_extreme = |bound: &Value| {
        bound.as_f64().is_some_and(|it| !is_held(bound) || (it != 0.0 && it.abs() < 1e-30))
    };
    match value {
        Value::Object(fields) => {
            let kept =
                fields.iter().filter(|(key, it)| !BOUNDS.contains(&&***key) || !is_extreme(it));
            kept.map(|(key, it)| (key, without_extreme_bounds(it))).collect()
        }
        Value::Array(values) => values.iter().map(without_extreme_bounds).collect(),
        other => other.clone(),
    }
}
