//! How a model is told of tools, and how its calls are written, held to a grammar and read back.
//!
//! There is no list of models here. A template is shown an invented call, and what it writes around
//! the name and the arguments is that model's format. One that writes no such thing gets a plain format.
//!
//! Invariant: [`CallReader`] reads every text that [`CallFormat::grammar`] allows, however it is cut.

use std::mem::take;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    Decoder, Template, channels,
    decoder::Words,
    spacing::{Found, ID, JOINT_RULE, Opening, loosely, plainly},
    thinking::{BLANKS_RULE, Span, SpanKind, Splitter, Thinking},
};

const NAME: &str = "probe_name";
const ARGUMENTS: &str = r#"{"probe_key": 1}"#;
const SAID: &str = "probe_text";
/// What a model may write in the name of a tool that is not on offer, if that is in no quotation marks.
const NAME_LETTERS: &str = r"A-Za-z0-9_.\/:\x{80}-\x{10ffff}\-";
/// It may have these too, unless they are in the mark that ends it.
const RARE_NAME_LETTERS: &str = "!#$%&'()*+,;=?@\\^`|~";
/// After the name of a tool on offer, these are a slip in ending that name.
const SLIP_RULE: &str = "/[,'({}]/";
/// The blanks after thinking where the answer has a form. With more, a model could fill it with them.
const GAP_RULE: &str = r"/[ \n]{1,4}/";

/// Calls are written `open` name `middle` arguments, then `between` name `middle` arguments for each
/// further one, then `close`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallFormat {
    open: String,
    middle: String,
    /// None if the model makes one call at a time.
    between: Option<String>,
    close: String,
    /// The template lists tools and writes calls itself.
    pub is_native: bool,
    /// What stands just before a name in the template's calls, if it writes them in a way that cannot be read.
    /// The model is told of the plain format, but may keep to its own.
    unread_mark: Option<String>,
}

/// What an answer may be.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Allowed {
    /// The tools that it may call.
    pub tools: Vec<Tool>,
    /// It has to call one.
    pub must_call: bool,
    /// The request has picked those tools by name, perhaps from among more that the model is shown.
    pub are_picked: bool,
    /// It may call several.
    pub parallel: bool,
    /// If it calls none, it is JSON of this schema.
    pub schema: Option<Value>,
    /// Whether thinking comes before all that.
    pub thinking: Thinking,
}

impl Allowed {
    /// Whether any text will do.
    pub fn is_free(&self) -> bool {
        !self.must_call && self.schema.is_none()
    }

    /// Whether its user is to get a call to a tool that is not on offer. Other requests rely on the names.
    fn takes_other_tools(&self) -> bool {
        !self.must_call && !self.are_picked && !self.tools.iter().any(|it| it.is_strict)
    }
}

/// A function that a model may call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tool {
    /// What a call names it by.
    pub name: String,
    /// That of its arguments, which are an object.
    pub schema: Value,
    /// A call keeps to all of the schema, or its request fails. If not, it is the model's own.
    pub is_strict: bool,
}

impl Tool {
    /// From the `parameters` that a request gives it, which are null if it has none.
    pub fn new(name: &str, parameters: &Value, is_strict: bool) -> Result<Self, &'static str> {
        let is_object = |kind: &Value| kind == "object";
        let admits_objects = |kind: &Value| {
            is_object(kind) || kind.as_array().is_some_and(|it| it.iter().any(is_object))
        };
        let mut schema = match parameters {
            Value::Null => json!({}),
            Value::Object(given) if given.get("type").is_none_or(admits_objects) => json!(given),
            _ if is_strict => return Err("its `parameters` must be the schema of an object"),
            _ => json!({ "additionalProperties": true }),
        };
        // JSON Schema allows any further arguments unless told not to, but a function that lists its
        // own, or has no schema, wants none.
        let usual = ["type", "title", "description", "properties", "required", "$defs", "$schema"];
        let is_usual =
            schema.as_object().is_some_and(|it| it.keys().all(|key| usual.contains(&key.as_str())));
        if is_usual && (schema == json!({}) || schema.get("properties").is_some()) {
            schema["additionalProperties"] = false.into();
        }
        schema["type"] = "object".into();
        Ok(Self { name: name.into(), schema, is_strict })
    }
}

impl CallFormat {
    /// That of `template`.
    pub fn of(template: &Template) -> Self {
        // Its template writes a call's header in another order than the model does.
        if channels::are_in(template.source()) {
            let [open, middle] = channels::CALL.map(String::from);
            let (between, close, unread_mark) = Default::default();
            return Self { open, middle, between, close, is_native: true, unread_mark };
        }
        let [one, two] = Self::samples(template).unwrap_or_default();
        let before_name = one.as_deref().and_then(|it| it.split_once(NAME)?.0.lines().last());
        // A bracket alone is as likely to begin a link.
        let unread_mark = before_name.filter(|it| it.trim().len() > 1).map(String::from);
        let (open, close) = ("<tool_call>\n{\"name\": \"", "}\n</tool_call>");
        one.and_then(|one| Self::learn(&one, two)).unwrap_or(Self {
            open: open.into(),
            middle: "\", \"arguments\": ".into(),
            between: Some(format!("{close}\n{open}")),
            close: close.into(),
            is_native: false,
            unread_mark,
        })
    }

    /// What a `template` that lists tools writes for one call, and for two.
    fn samples(template: &Template) -> Option<[Option<String>; 2]> {
        let properties = json!({ "probe_key": { "type": "integer", "description": "Any." } });
        let parameters = json!({ "type": "object", "properties": properties, "required": [] });
        let function = json!({ "name": NAME, "description": "Any.", "parameters": parameters });
        let tools = json!([{ "type": "function", "function": function }]);
        let call = json!({ "name": NAME, "arguments": { "probe_key": 1 } });
        let call = json!({ "id": ID, "type": "function", "function": call });
        let render = |turn: Value| {
            let messages = json!([{ "role": "user", "content": "Hello" }, turn]);
            let asked =
                json!({ "messages": messages, "tools": tools, "add_generation_prompt": false });
            template.render_with(asked.as_object()?).ok()
        };
        let spoken = render(json!({ "role": "assistant", "content": SAID }))?;
        let (head, tail) = spoken.split_once(SAID).filter(|(head, _)| head.contains(NAME))?;
        let calls = |count| {
            let calls = vec![&call; count];
            let text = render(json!({ "role": "assistant", "content": "", "tool_calls": calls }))?;
            Some(text.strip_prefix(head.trim_end())?.strip_suffix(tail)?.trim().to_owned())
        };
        Some([calls(1), calls(2)])
    }

    fn learn(one: &str, two: Option<String>) -> Option<Self> {
        let (open, rest) = one.split_once(NAME)?;
        let (middle, close) = rest.split_once(ARGUMENTS)?;
        let between = two.and_then(|two| {
            let (_, rest) = two.split_once(ARGUMENTS)?;
            Some(rest.split_once(NAME)?.0.to_owned()).filter(|it| !it.is_empty())
        });
        let [open, middle, close] = [open, middle, close].map(str::to_owned);
        let is_readable = !open.is_empty() && !middle.is_empty();
        is_readable.then_some(Self {
            open,
            middle,
            between,
            close,
            is_native: true,
            unread_mark: None,
        })
    }

    pub(super) fn marks(&self) -> impl Iterator<Item = &str> {
        let marks = [&self.open, &self.middle, &self.close].into_iter();
        marks.chain(&self.between).chain(&self.unread_mark).map(String::as_str)
    }

    /// The start of a call in the model's own format, if `words` have one that cannot be read. One to none of
    /// the `tools` counts only where it is plainly no quotation.
    pub fn unread_call<'a>(&self, words: &'a str, tools: &[Tool]) -> Option<&'a str> {
        let mark = self.unread_mark.as_deref()?;
        words.match_indices(mark).find_map(|(at, _)| {
            let rest = &words[at + mark.len()..];
            let name =
                &rest[..rest.find(|it: char| !it.is_alphanumeric() && !"_-.".contains(it))?];
            let before = &words[..at];
            let stands_alone = (before.is_empty() || before.ends_with(['\n', '>']))
                && before.matches('`').count().is_multiple_of(2);
            let is_a_call = tools.iter().any(|it| it.name == name)
                || (mark.starts_with('<') && stands_alone && !name.is_empty());
            is_a_call.then(|| &words[at..at + mark.len() + name.len()])
        })
    }

    /// Whether calls are written with this token.
    pub(super) fn uses(&self, token: &str) -> bool {
        self.marks().any(|mark| mark.contains(token))
    }

    /// Whether a call is JSON with no mark before it, so that an answer in JSON could pass for one.
    pub fn is_bare(&self) -> bool {
        self.open.trim_start_matches('[').starts_with('{')
    }

    /// Whether the model was trained to write its calls in a way that cannot be read.
    pub fn has_an_unread_way(&self) -> bool {
        self.unread_mark.is_some()
    }

    /// Whether only a tool's name, and the key of its arguments, tell a call from an answer in JSON.
    fn opens_with_name(&self, allowed: &Allowed) -> bool {
        self.is_bare() && allowed.is_free()
    }

    /// All that stands before the arguments of a call to `tool`.
    fn head(&self, tool: &Tool) -> String {
        format!("{}{}{}", self.open, tool.name, self.middle)
    }

    /// With what stands before the first name: after the opening, or in it if it has that name.
    fn opening(&self, allowed: &Allowed) -> (Opening, &str) {
        if self.opens_with_name(allowed) {
            (Opening::any_of(allowed.tools.iter().map(|it| self.head(it))), &self.open)
        } else if self.is_bare() {
            (Opening::any_of([self.open.clone()]), "")
        } else {
            Opening::of(&self.open)
        }
    }

    /// Whether a call may follow text. If not, only an answer that begins as a call is one.
    fn follows_text(&self, allowed: &Allowed) -> bool {
        !self.is_bare() && !allowed.must_call && allowed.schema.is_none()
    }

    /// A decoder for an answer that keeps to what is `allowed`.
    pub fn decoder(&self, allowed: &Allowed) -> Decoder {
        Decoder::new(
            allowed.thinking,
            match allowed {
                Allowed { must_call: true, .. } | Allowed { schema: Some(_), .. } => Words::None,
                _ if allowed.tools.is_empty() => Words::All,
                _ if self.follows_text(allowed) => Words::Until(self.opening(allowed).0),
                _ => Words::Unless(self.opening(allowed).0),
            },
        )
    }

    /// The grammar of what is `allowed`, in llguidance's Lark. None if that is any text. It lacks the
    /// rules for the JSON, `answer` and `arguments`. It also lacks `own_way` and `own_name`, which stand before a
    /// spelling and a name that no model is to be led into.
    pub fn grammar(&self, allowed: &Allowed) -> Option<String> {
        let Allowed { tools, must_call, schema, thinking, .. } = allowed;
        if tools.is_empty() && schema.is_none() {
            return None;
        }
        let is_free = allowed.is_free();
        let (gap, header) = match thinking.has_channels() {
            true => {
                let headers = [channels::FINAL, channels::FINAL_JSON].map(quote);
                (quote(channels::NEXT), format!("({})", headers.join(" | ")))
            }
            false => (GAP_RULE.into(), String::new()),
        };
        let mut rules = vec![format!("TEXT: /(?s:.*)/\nBLANKS: {BLANKS_RULE}\nGAP: {gap}")];
        // The answers that begin at once, and those that follow thinking.
        let (mut first, mut later) = (Vec::new(), Vec::new());
        if is_free {
            first.push("TEXT");
            later.push("TEXT");
        } else if !must_call {
            rules.push(format!("json: {header} answer"));
            first.push("json");
            later.push("GAP? json");
        }
        if !tools.is_empty() && self.opens_with_name(allowed) {
            rules.extend(self.call_rules(allowed));
            let heads = tools.iter().map(|it| Opening::any_of([self.head(it)]).rule(BLANKS_RULE));
            rules.extend(heads.enumerate().map(|(at, it)| format!("head{at}[lazy]: {it}")));
            let calls = (0..tools.len()).map(|at| format!("head{at} {GAP_RULE}? arguments"));
            rules.push(format!("first_call: {}", calls.format(" | ")));
            first.push("first_call further_calls");
            later.push("first_call further_calls");
        } else if !tools.is_empty() {
            rules.extend(self.call_rules(allowed));
            // What may come before the first call, with no thinking and after it.
            let (lead, later_lead) = if is_free { ("TEXT", "TEXT") } else { ("", "GAP?") };
            let unless_thinking = match thinking {
                Thinking::Optional(marks) => format!("& ~(BLANKS {} TEXT)", quote(marks.open())),
                _ => String::new(),
            };
            let (open, or_first) = match thinking.has_channels() {
                true => (
                    format!("({})", channels::CALL_OPENINGS.map(quote).join(" | ")),
                    format!("| {}", quote(channels::FIRST_CALL_OPENING)),
                ),
                false if is_free => (self.opening(allowed).0.rule(BLANKS_RULE), String::new()),
                false => (quote(&self.open), String::new()),
            };
            rules.push(format!("OPEN: ({lead} {open} {or_first}) {unless_thinking}"));
            rules.push("open[lazy]: OPEN".into());
            rules.push(format!("later_open[lazy]: {later_lead} {open}"));
            first.push("open calls");
            later.push("later_open calls");
            if !is_free && !thinking.has_channels() {
                let (opening, rest) = self.opening(allowed);
                rules.push(format!("OWN_OPEN: {} {}", opening.rule(JOINT_RULE), loosely(rest)));
                first.push("own_way OWN_OPEN calls");
                later.push("GAP? own_way OWN_OPEN calls");
            }
        }
        let (mut starts, opening, marks) = match thinking {
            Thinking::None => {
                return Some(format!("start: {}\n{}", first.join(" | "), rules.join("\n")));
            }
            Thinking::Optional(marks) => {
                // Where the answer has a form, a blank would leave the model no way but to think.
                let blanks = if is_free { "BLANKS" } else { "" };
                (first, format!("{blanks} {}", quote(marks.open())), marks)
            }
            // Where any text will do, the model may end in its thinking.
            Thinking::Begun(marks) => {
                (Vec::from_iter(is_free.then_some("TEXT")), String::new(), marks)
            }
        };
        rules.push(format!("thought[lazy]: {opening} TEXT {}", quote(marks.close())));
        rules.push(format!("later: {}", later.join(" | ")));
        starts.push("thought later");
        Some(format!("start: {}\n{}", starts.join(" | "), rules.join("\n")))
    }

    /// The rules `calls`, for all that follows their opening, and `further_calls`, for all that follows the first
    /// one's arguments. Unless any text will do, a model is led through the template's own spelling.
    fn call_rules(&self, allowed: &Allowed) -> Vec<String> {
        let (is_free, has_channels) = (allowed.is_free(), allowed.thinking.has_channels());
        let mut rules = Vec::new();
        let mut terminal = |name: &'static str, mark: &str, sequel: &str| {
            if mark.is_empty() {
                return "";
            }
            let body = if mark.trim().is_empty() { quote(mark) } else { loosely(mark) };
            rules.push(format!("{name}: {body} {sequel}"));
            name
        };
        let lead = terminal("LEAD", if is_free { self.opening(allowed).1 } else { "" }, "");
        let any_middle = if has_channels {
            channels::AFTER_NAME_RULE
        } else {
            terminal("MIDDLE", &self.middle, "")
        };
        let middle = if is_free || has_channels { any_middle } else { "middle" };
        // Every further call is the model's own choice.
        let between = self.between.as_deref().filter(|_| allowed.parallel);
        let more =
            between.map_or(String::new(), |it| format!("({} call)*", terminal("BETWEEN", it, "")));
        // Words may begin as the mark of one does, as `<tool_response>`. So the answer may end inside that.
        let mark = between.and_then(|it| it.strip_prefix(&self.close)?.split('{').next());
        let letters = mark.unwrap_or_default().trim().chars().rev();
        let false_start =
            letters.fold(String::new(), |rest, it| format!("({} {rest})?", quote(&it.to_string())));
        let close = terminal("CLOSE", &self.close, &false_start);
        rules.push(format!("middle: {} | own_way {any_middle}", quote(&self.middle)));
        // With only the names on offer, `delete_file` would become `delete_folder`.
        let names = allowed.tools.iter().map(|it| quote(&it.name)).join(" | ");
        rules.push(format!("offered_call: ({names}) {middle} arguments"));
        let (names, any_name) = (format!("({names}) ({SLIP_RULE} TEXT)?"), self.any_name());
        rules.push(format!("OTHER_NAME: {any_name} & ~({names})"));
        let own = if is_free { "" } else { "own_name" };
        rules.push(format!("call: offered_call | {own} OTHER_NAME {any_middle} arguments"));
        // A request that forces a call to the tools that it picks has asked for just that.
        let first = if allowed.must_call && allowed.are_picked { "offered_call" } else { "call" };
        rules.push(format!("calls: {lead} {first} further_calls"));
        rules.push(format!("further_calls: \"\" {more} {close}"));
        rules
    }

    /// The regular expression for the name of any tool.
    fn any_name(&self) -> String {
        if self.middle.starts_with('"') {
            // In bare JSON, it is the brace of the arguments that shows a name to be a tool's.
            let barred = format!(r#"\x00-\x1f"{}"#, if self.is_bare() { "{" } else { "" });
            return format!("/[^ {barred}][^{barred}]{{0,127}}/");
        }
        let rare = RARE_NAME_LETTERS.chars().filter(|it| !self.middle.contains(*it));
        let rare = rare.map(|it| format!(r"\x{:02x}", u32::from(it))).join("");
        format!("/[{rare}{NAME_LETTERS}]{{1,128}}/")
    }

    /// For a template that knows nothing of tools: puts `tools` in the first message, calls in the
    /// assistant's words, and results in the user's.
    pub(super) fn spell_out(&self, messages: &[Value], tools: &[Value]) -> Vec<Value> {
        let Self { open, middle, close, .. } = self;
        let mut turns: Vec<(&Value, String)> = Vec::new();
        let mut follows_result = false;
        for message in messages {
            let role = message["role"].as_str().unwrap_or_default();
            let mut said = message["content"].as_str().unwrap_or_default().to_owned();
            for call in message["tool_calls"].as_array().into_iter().flatten() {
                let (name, arguments) = (&call["function"]["name"], &call["function"]["arguments"]);
                let (gap, name) = (if said.is_empty() { "" } else { "\n" }, name.as_str());
                said +=
                    &format!("{gap}{open}{}{middle}{arguments}{close}", name.unwrap_or_default());
            }
            let is_result = role == "tool";
            if is_result {
                said = format!("<tool_response>\n{said}\n</tool_response>");
            }
            // Some templates insist that the two sides take turns.
            match turns.last_mut().filter(|_| follows_result && role != "assistant") {
                Some((_, last)) => *last += &format!("\n{said}"),
                None => turns.push((message, said)),
            }
            follows_result = is_result;
        }
        if let Some((_, first)) = turns.first_mut().filter(|_| !tools.is_empty()) {
            let list: String = tools.iter().map(|it| format!("{}\n", it["function"])).collect();
            // A small model copies whatever stands for a name, so each example has a real one.
            let examples = tools.iter().map(|it| {
                let name = it["function"]["name"].as_str().unwrap_or_default();
                format!("{open}{name}{middle}its arguments as a JSON object{close}")
            });
            *first = format!(
                "You can call these functions:\n{list}\nTo call one, write:\n{}\n\n{first}",
                examples.format("\nor\n")
            );
        }
        let turns = turns.into_iter().map(|(message, content)| {
            let mut turn = message.as_object().cloned().unwrap_or_default();
            if message["role"] == "tool" {
                return json!({ "role": "user", "content": content });
            }
            turn.retain(|key, _| key != "tool_calls");
            turn.insert("content".into(), content.into());
            turn.into()
        });
        turns.collect()
    }
}

fn quote(text: &str) -> String {
    Value::from(text).to_string()
}

/// Takes an answer's text as it comes, and tells its thinking, its words and its calls apart.
pub struct CallReader {
    format: CallFormat,
    opening: Opening,
    opens_with_name: bool,
    before_first_name: String,
    follows_text: bool,
    /// The only tools whose calls are given out, if not all are.
    names: Option<Vec<String>>,
    /// The first other that was called. Nothing is given out from there on.
    barred: Option<String>,
    splitter: Splitter,
    state: State,
    /// Perhaps the start of a mark.
    held: String,
    has_thought: bool,
    /// Any further thinking is a paragraph of its own.
    thought_has_ended: bool,
}

#[derive(Clone, Copy)]
enum State {
    /// A call may yet begin.
    Before,
    /// None can any more.
    Words,
    /// In the marks around a name, or in those that end the calls.
    Name {
        is_first: bool,
    },
    Arguments {
        depth: usize,
        in_string: bool,
        is_escaped: bool,
    },
}

impl State {
    const NO_ARGUMENTS_YET: Self =
        Self::Arguments { depth: 0, in_string: false, is_escaped: false };
}

/// A stretch of an answer.
#[derive(Debug, PartialEq, Eq)]
pub enum Part {
    /// Some of the thinking that comes before it, without the marks.
    Thought(String),
    /// Some of its text.
    Words(String),
    /// The start of a call to the tool of this name.
    Call(String),
    /// One more character of the latest call's arguments.
    Argument(char),
}

impl CallReader {
    /// For an answer that keeps to the grammar of what is `allowed`.
    pub fn new(format: &CallFormat, allowed: &Allowed) -> Self {
        let state = if allowed.tools.is_empty() { State::Words } else { State::Before };
        let follows_text = format.follows_text(allowed);
        let splitter = Splitter::new(allowed.thinking);
        let (opening, before_first_name) = format.opening(allowed);
        Self {
            format: format.clone(),
            opening,
            opens_with_name: format.opens_with_name(allowed),
            before_first_name: before_first_name.into(),
            follows_text,
            names: (!allowed.takes_other_tools())
                .then(|| allowed.tools.iter().map(|it| it.name.clone()).collect()),
            barred: None,
            splitter,
            state,
            held: String::new(),
            has_thought: false,
            thought_has_ended: false,
        }
    }

    /// Whether the text so far is all thinking, or its marks.
    pub fn is_thinking(&self) -> bool {
        self.splitter.is_thinking()
    }

    /// Whether the text so far has opened a call. Its name may be yet to come.
    pub fn has_opened_a_call(&self) -> bool {
        matches!(self.state, State::Name { .. } | State::Arguments { .. })
    }

    /// What can be told with so much more `text`, which may be the answer's last.
    pub fn push(&mut self, text: &str, is_last: bool) -> Vec<Part> {
        let mut parts = Vec::new();
        if self.barred.is_some() {
            return parts;
        }
        for Span { kind, text } in self.splitter.push(text, is_last) {
            match (kind, self.state) {
                (SpanKind::Mark, _) => self.thought_has_ended = self.has_thought,
                (SpanKind::Thought, _) => {
                    parts.extend(self.take_words());
                    let gap = if take(&mut self.thought_has_ended) { "\n\n" } else { "" };
                    parts.push(Part::Thought(format!("{gap}{text}")));
                    self.has_thought = true;
                }
                (SpanKind::Call(name), State::Before) => {
                    parts.extend(self.take_words());
                    parts.push(Part::Call(name));
                    self.state = State::NO_ARGUMENTS_YET;
                }
                (SpanKind::Answer | SpanKind::Call(_), _) => {
                    text.chars().for_each(|letter| self.read(letter, &mut parts));
                }
            }
        }
        if matches!(self.state, State::Words) || (is_last && matches!(self.state, State::Before)) {
            parts.push(Part::Words(take(&mut self.held)));
        }
        let barred = parts.iter().enumerate().find_map(|(at, part)| match (part, &self.names) {
            (Part::Call(name), Some(names)) if !names.contains(name) => Some((at, name.clone())),
            _ => None,
        });
        if let Some((at, name)) = barred {
            parts.truncate(at);
            self.barred = Some(name);
        }
        parts
    }

    /// The tool that the text has called, though its user is not to get such a call.
    pub fn barred(&self) -> Option<&str> {
        self.barred.as_deref()
    }

    fn take_words(&mut self) -> Option<Part> {
        (!self.held.is_empty()).then(|| Part::Words(take(&mut self.held)))
    }

    fn read(&mut self, letter: char, parts: &mut Vec<Part>) {
        self.held.push(letter);
        match &mut self.state {
            State::Before => self.read_before(parts),
            State::Words => {}
            &mut State::Name { is_first } => {
                let name = (letter == '{').then(|| self.name_in_held(is_first)).flatten();
                if let Some(name) = name {
                    parts.push(Part::Call(name));
                    (self.state, self.held) = (State::NO_ARGUMENTS_YET, String::new());
                    self.read(letter, parts);
                }
            }
            State::Arguments { depth, in_string, is_escaped } => {
                match letter {
                    _ if take(is_escaped) => {}
                    '\\' => *is_escaped = true,
                    '"' => *in_string ^= true,
                    '{' if !*in_string => *depth += 1,
                    '}' if !*in_string && *depth <= 1 => {
                        self.state = State::Name { is_first: false }
                    }
                    '}' if !*in_string => *depth -= 1,
                    _ => {}
                }
                parts.extend(self.held.pop().map(Part::Argument));
            }
        }
    }

    fn read_before(&mut self, parts: &mut Vec<Part>) {
        let Self { opening, held, .. } = self;
        match opening.at_start_of(held) {
            Found::All if self.opens_with_name => self.state = State::Name { is_first: true },
            Found::All => (self.state, *held) = (State::Name { is_first: true }, String::new()),
            Found::Some => {}
            Found::None if self.follows_text => {
                let mut starts = held.char_indices().map(|(at, _)| at);
                let unsure = starts.find(|at| opening.at_start_of(&held[*at..]) != Found::None);
                parts.push(Part::Words(held.drain(..unsure.unwrap_or(held.len())).collect()));
            }
            Found::None => self.state = State::Words,
        }
    }

    /// A call's name, if all that stands around it has come, and the brace of its arguments.
    fn name_in_held(&self, is_first: bool) -> Option<String> {
        let before =
            if is_first { &self.before_first_name } else { self.format.between.as_ref()? };
        let [held, before, after] = [&self.held, before, &self.format.middle].map(|it| plainly(it));
        let name = held.strip_prefix(&before)?.strip_suffix('{')?.strip_suffix(&after)?;
        let has_its_spaces = |it: &&str| it.contains(' ') && it.replace(' ', "") == name;
        Some(self.held.split('"').find(has_its_spaces).unwrap_or(name).into())
    }
}
