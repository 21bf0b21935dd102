//! A model's chat template, run as `transformers` runs it.
//!
//! Invariant: a template comes from a downloaded file and its input from a user, so each run has a
//! budget. Some operations are charged only once they are done, so a server also has them
//! [run elsewhere](Template::run_all_with).

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::OnceLock,
    thread,
};

use minijinja::{
    AutoEscape, Environment, Error, ErrorKind, State, Value, context,
    machinery::{
        CodeGenerator, Instruction, Instructions, Token, eval, make_string_output, parse, tokenize,
    },
    syntax::SyntaxConfig,
    value::{Serde, merge_maps},
};
use serde_json::{Map, json};

use super::{
    TextError, python,
    subset::{self, Barred, unsupported},
};

/// About 64 bytes or one instruction each.
const FUEL: u64 = 1_000_000;
/// More for each pair of messages, since some templates look through all later ones at each.
const FUEL_A_PAIR: u64 = 8;
/// A few seconds' worth.
const FUEL_MAX: u64 = 100_000_000;
/// A conversation with more messages than this has over twice the usual fuel.
const USUAL_MESSAGES_MAX: usize = (FUEL / FUEL_A_PAIR).isqrt() as usize;
/// Each unit of fuel can nest a list once more, and printing that recurses. Only what is used is taken.
const STACK_BYTES: usize = 1 << 29;
const NAME: &str = "chat";
/// The variable that holds a run's time. No template can spell it.
const NOW: &str = "the time";
/// The kind of error that `raise_exception` gives. MiniJinja has no use for it here.
const RAISED: ErrorKind = ErrorKind::BadInclude;

type Runner = fn(&TemplateJob) -> Result<String, TextError>;

static RUNNER: OnceLock<Runner> = OnceLock::new();

/// One turn of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Message {
    /// `system`, `user` or `assistant`.
    pub role: &'static str,
    /// What was said.
    pub content: String,
}

/// Writes a conversation the way that the model was trained on.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Template {
    source: String,
    bos_token: String,
    eos_token: String,
    /// The spellings of other tokens, by their names.
    further_tokens: BTreeMap<String, String>,
    /// Of all that, since a flipped bit would change every prompt, and no check would show it.
    checksum: u64,
}

/// A template to compile, and the variables and the time to render it with, if any.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct TemplateJob(Template, Option<(Map<String, serde_json::Value>, i64)>);

struct Compiled<'a> {
    jinja: Environment<'a>,
    instructions: Instructions<'a>,
    /// The variables that it [cannot be given](Barred::hidden).
    hidden: BTreeSet<&'a str>,
    /// How many messages it has fuel for.
    messages: usize,
}

impl Template {
    /// Checks `source`, for a model whose first and last tokens are spelt so.
    pub fn new(source: &str, bos_token: &str, eos_token: &str) -> Result<Self, TextError> {
        let [source, bos_token, eos_token] = [source, bos_token, eos_token].map(str::to_owned);
        let job = TemplateJob(
            Self { source, bos_token, eos_token, further_tokens: BTreeMap::new(), checksum: 0 }
                .sealed(),
            None,
        );
        job.hand_in()?;
        Ok(job.0)
    }

    /// The same template, which is also given these spellings under these names.
    pub(super) fn with_tokens(self, further_tokens: BTreeMap<String, String>) -> Self {
        Self { further_tokens, ..self }.sealed()
    }

    fn sealed(self) -> Self {
        Self { checksum: self.present_checksum(), ..self }
    }

    fn present_checksum(&self) -> u64 {
        let all = (&self.source, &self.bos_token, &self.eos_token, &self.further_tokens);
        BuildHasherDefault::<DefaultHasher>::default().hash_one(all)
    }

    /// From now on this process compiles and renders no template itself, but gives that to `runner`.
    pub fn run_all_with(runner: Runner) {
        RUNNER.get_or_init(|| runner);
    }

    /// The Jinja that it was made from.
    pub(super) fn source(&self) -> &str {
        &self.source
    }

    /// The text after which the model writes the assistant's next turn.
    pub fn render(&self, messages: &[Message]) -> Result<String, TextError> {
        self.render_with(&Map::from_iter([("messages".into(), json!(messages))]))
    }

    /// As [`render`](Self::render), with `messages` and any others among the `variables`.
    pub fn render_with(
        &self,
        variables: &Map<String, serde_json::Value>,
    ) -> Result<String, TextError> {
        self.render_at(variables, jiff::Timestamp::now().as_second())
    }

    /// The same at `time_s` since 1970, for a template that writes the date.
    pub fn render_at(
        &self,
        variables: &Map<String, serde_json::Value>,
        time_s: i64,
    ) -> Result<String, TextError> {
        assert!(self.checksum == self.present_checksum(), "the chat template is damaged in memory");
        TemplateJob(self.clone(), Some((variables.clone(), time_s))).hand_in()
    }
}

impl TemplateJob {
    /// Does it in this process.
    pub fn run(&self) -> Result<String, TextError> {
        let Self(template @ Template { source, .. }, input) = self;
        // Jinja reads every end of a line so.
        let source = mend(&mend_raw(&source.replace("\r\n", "\n").replace('\r', "\n"))?)?;
        let compiled = Compiled::new(&source, template, self.messages())?;
        input.as_ref().map_or(Ok(String::new()), |(all, time_s)| compiled.render(all, *time_s))
    }

    fn messages(&self) -> usize {
        let messages = self.1.as_ref().and_then(|(all, _)| all.get("messages")?.as_array());
        messages.map_or(0, Vec::len)
    }

    fn hand_in(&self) -> Result<String, TextError> {
        RUNNER.get().map_or_else(|| self.run(), |runner| runner(self))
    }
}

impl<'a> Compiled<'a> {
    fn new(source: &'a str, template: &Template, messages: usize) -> Result<Self, TextError> {
        let mut jinja = Environment::new();
        let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?;
        jinja.remove_global("debug");
        jinja.set_fuel(Some(FUEL_MAX.min(FUEL + FUEL_A_PAIR * (messages as u64).pow(2))));
        python::imitate(&mut jinja);
        jinja.add_function("raise_exception", |message: String| -> Result<Value, Error> {
            Err(Error::new(RAISED, message))
        });
        jinja.add_function("strftime_now", |state: &State, format: &str| {
            let fields = format.replace("%%", "").replace("%-d", "");
            let is_known = |it: &str| it.starts_with(|letter| "aAbBdeHIjmMpSyYFT".contains(letter));
            if !fields.split('%').skip(1).all(is_known) {
                return Err(python::refusal(format!("the date `{format}` is not supported")));
            }
            let now = timestamp(state.lookup(NOW).and_then(|it| it.as_i64()).unwrap_or_default());
            jiff::fmt::strtime::format(format, now).map_err(|why| python::refusal(why.to_string()))
        });
        jinja.add_global("bos_token", template.bos_token.as_str());
        jinja.add_global("eos_token", template.eos_token.as_str());
        for (name, spelling) in &template.further_tokens {
            jinja.add_global(name.clone(), spelling.as_str());
        }
        let tree = parse(source, NAME, syntax)?;
        let Barred { hidden, macros, namespaces } = subset::check(&tree)?;
        let mut code = CodeGenerator::new(NAME, source);
        // From here on macros see all that is set. MiniJinja overlooks some of what they read.
        code.add(Instruction::Enclose(NOW));
        code.compile_stmt(&tree);
        let (mut instructions, _) = code.finish();
        python::mend(&mut instructions, &macros, &namespaces);
        Ok(Self { jinja, instructions, hidden, messages })
    }

    fn render(
        &self,
        variables: &Map<String, serde_json::Value>,
        time_s: i64,
    ) -> Result<String, TextError> {
        let render = |defaults: Value| {
            let usual = context!(add_generation_prompt => true, tools => (), documents => ());
            let all = merge_maps([
                usual,
                defaults,
                Serde(variables).into(),
                Serde(json!({ NOW: time_s })).into(),
            ]);
            let (Self { jinja, instructions, hidden, .. }, mut text) = (self, String::new());
            let is_given = |name: &&&str| {
                all.get_attr(name).is_ok_and(|it| !it.is_undefined())
                    || jinja.globals().any(|it| it.0 == **name)
            };
            if let Some(name) = hidden.iter().find(is_given) {
                let why = "in a loop or a macro and sets it further down, which is not supported";
                return Err(python::refusal(format!("it reads the given `{name}` {why}")));
            }
            let out = &mut make_string_output(&mut text);
            eval(jinja, instructions, all, &BTreeMap::new(), out, AutoEscape::None)?;
            Ok::<_, Error>(text)
        };
        // Most templates take no tools to be `none`, but one that is made for tools needs these.
        let for_tools = || {
            let datetime = timestamp(time_s).strftime("%b %d %Y").to_string();
            context!(tools => Vec::<Value>::new(), functions => "[]", datetime)
        };
        let either = || match render(context!()) {
            Err(why) if lacks_a_value(&why) => render(for_tools()).or(Err(why)),
            first => first,
        };
        thread::scope(|scope| {
            let deep = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, either);
            let deep = deep.map_err(|why| TextError::Template(why.to_string()))?;
            deep.join().expect("a template does not panic").map_err(|why| match why.kind() {
                ErrorKind::OutOfFuel if self.messages > USUAL_MESSAGES_MAX => {
                    TextError::TooManyMessages(self.messages)
                }
                _ => why.into(),
            })
        })
    }
}

/// Whether Jinja would have failed too, and perhaps for want of tools. Where only we fail, a second
/// try with other variables would give another prompt.
fn lacks_a_value(error: &Error) -> bool {
    let words = error.detail().unwrap_or_default().split(' ');
    match error.kind() {
        RAISED | ErrorKind::UndefinedError => true,
        ErrorKind::InvalidOperation => {
            words.into_iter().any(|it| it == "none" || it == "undefined")
        }
        _ => false,
    }
}

fn timestamp(time_s: i64) -> jiff::Timestamp {
    jiff::Timestamp::from_second(time_s).unwrap_or_default()
}

/// Refuses what MiniJinja reads otherwise than Jinja, and gives blocks the scopes that they have there.
fn mend(source: &str) -> Result<String, TextError> {
    if source.contains(|it| ('\x1c'..='\x1f').contains(&it)) {
        return unsupported("a control character that only Python takes for a space");
    }
    let tokens = tokenize(source, false, SyntaxConfig::default());
    let tokens = tokens.collect::<Result<Vec<_>, Error>>()?;
    let constants = ["none", "None", "true", "True", "false", "False"];
    let is_name = |it: &Token| matches!(it, Token::Ident(name) if !constants.contains(name));
    let (mut mended, mut done, mut opens_set) = (String::new(), 0, false);
    for window in tokens.windows(3) {
        let [(before, _), (token, span), (after, _)] = window else { continue };
        let (start, end) = (span.start_offset as usize, span.end_offset as usize);
        let spelt = &source[start..end];
        opens_set = match (before, token) {
            (Token::BlockStart, _) => matches!(token, Token::Ident("set")),
            _ => opens_set && !matches!(token, Token::Assign | Token::BlockEnd),
        };
        let instead = match (before, token, after) {
            (_, Token::Str(_) | Token::String(_), _) if has_rare_escape(spelt) => {
                return unsupported("a rare escape in a string");
            }
            // MiniJinja would join constants as it compiles, and spell them in its own way.
            (_, Token::Tilde, _) if !is_name(before) && !is_name(after) => "~''|string~",
            // This block only marks, for training, what the assistant said.
            (Token::BlockStart, Token::Ident("generation"), _) => "with",
            (Token::BlockStart, Token::Ident("endgeneration"), _) => "endwith",
            (Token::BlockStart, Token::Ident("endset"), _) => "endwith %}{% endset",
            (_, _, Token::BlockEnd) if opens_set => &format!("{spelt} %}}{{% with"),
            _ => continue,
        };
        mended = mended + &source[done..start] + instead;
        done = end;
    }
    Ok(mended + &source[done..])
}

/// Keeps the blanks that a `raw` block begins with, as Jinja does.
fn mend_raw(source: &str) -> Result<String, TextError> {
    let (mut mended, mut done) = (String::new(), 0);
    for token in tokenize(source, false, SyntaxConfig::default()) {
        let (Token::TemplateData(text), span) = token? else { continue };
        let before = &source[..span.start_offset as usize];
        let Some(tag) = before.strip_suffix("%}") else { continue };
        let opening = tag.trim_end().strip_suffix("raw").map(str::trim_end);
        if !opening.is_some_and(|it| it.trim_end_matches(['-', '+']).ends_with("{%")) {
            continue;
        }
        if !text.is_empty() && text.trim().is_empty() && !text.contains('\n') {
            return unsupported("a `raw` block of nothing but spaces");
        }
        mended = mended + &source[done..tag.len()] + "+";
        done = tag.len();
    }
    Ok(mended + &source[done..])
}

fn has_rare_escape(literal: &str) -> bool {
    literal.replace("\\\\", "").split('\\').skip(1).any(|rest| {
        let is_surrogate = rest.starts_with("ud") || rest.starts_with("uD");
        let is_signed = rest.starts_with("u+") || rest.starts_with("x+");
        is_surrogate
            || is_signed
            || rest.starts_with(|it: char| !it.is_ascii() || "/avNU\n".contains(it))
    })
}

impl From<Error> for TextError {
    fn from(error: Error) -> Self {
        let why = error.detail().map_or_else(|| error.kind().to_string(), str::to_owned);
        if lacks_a_value(&error) { Self::Refused(why) } else { Self::Template(why) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "damaged in memory")]
    fn a_flipped_bit_ends_the_process_and_changes_no_prompt() {
        let mut template = Template::new("Add 2", "", "").unwrap();
        template.source = "Add 3".into();
        _ = template.render(&[]);
    }
}
