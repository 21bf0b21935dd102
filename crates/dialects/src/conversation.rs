//! A chat, whichever API it came by: its turns, its tools and what its answer may be.

use hearthmesh_grammar::literals;
use hearthmesh_host::http::Problem;
use hearthmesh_text::{Allowed, Text, TextError, Thinking, Tool};
use serde_json::{Map, Value, json};

use super::{
    Endpoint,
    extent::Extent,
    fields::{Fields, text_of},
    long_integers::LongIntegers,
};

const TOOLS_MAX: usize = 128;
const NAME_BYTES_MAX: usize = 128;
/// Two times that differ in every part, from the century to the second, and in the day of the week.
const UNLIKE_TIMES_S: [u64; 2] = [0, 1_000_043_201];

/// Its messages and tools are in the form that templates take, which is that of OpenAI's chats.
#[derive(Clone, Debug, Default)]
pub(crate) struct Conversation {
    pub messages: Vec<Value>,
    /// The start of the assistant's next turn, from which the answer goes on.
    pub prefill: String,
    /// What it has thought before that.
    pub prefills_thought: String,
    pub allowed: Allowed,
    /// How many parts of its tools' results have become notes.
    pub left_out: usize,
    tools: Vec<Value>,
    variables: Map<String, Value>,
    /// That of all its calls' arguments, which came as text.
    arguments: Extent,
    long_integers: LongIntegers,
}

/// Whether the answer calls tools, and which.
pub(crate) enum Choice {
    Auto,
    None,
    Required,
    /// One call, to this tool.
    Only(String),
    /// The model is shown all, and may call these.
    Among {
        names: Vec<String>,
        must_call: bool,
    },
}

impl Choice {
    /// Reads a `tool_choice` as a chat writes it, or as a response does, which nests less.
    pub fn of_openai(given: &Value) -> Result<Self, Problem> {
        let name_of = |tool: &Value| {
            let name = tool.get("function").unwrap_or(tool)["name"].as_str()?;
            Some(full_name(&tool["namespace"], name))
        };
        let among = |allowed: &Value| {
            let must_call = allowed["mode"] == "required";
            let names = allowed["tools"].as_array()?.iter().map(name_of).collect::<Option<_>>()?;
            (must_call || allowed["mode"] == "auto").then_some(Self::Among { names, must_call })
        };
        let choice = match given.as_str() {
            Some("auto") => Some(Self::Auto),
            Some("none") => Some(Self::None),
            Some("required") => Some(Self::Required),
            _ if given.is_null() => Some(Self::Auto),
            _ if given["type"] == "allowed_tools" => {
                among(given.get("allowed_tools").unwrap_or(given))
            }
            _ => name_of(given).map(Self::Only),
        };
        let why = "it must be `auto`, `none`, `required`, a function, or some `allowed_tools`";
        choice.ok_or_else(|| Problem::invalid("tool_choice", why))
    }
}

impl Conversation {
    /// Adds a turn.
    pub fn say(&mut self, role: &str, content: &str) -> Result<&mut Value, String> {
        let role = match role {
            "developer" => "system",
            "system" | "user" | "assistant" | "tool" => role,
            _ => Err("the supported roles are system, developer, user, assistant and tool")?,
        };
        Ok(self.messages.push_mut(json!({ "role": role, "content": content })))
    }

    /// Adds to the words of the assistant's turn, which begins here unless it has begun.
    pub fn add_words(&mut self, text: &str) {
        append(&mut self.assistants_turn()["content"], text);
    }

    /// Adds to what it thought in that turn.
    pub fn add_thought(&mut self, text: &str) {
        if !text.is_empty() {
            append(&mut self.assistants_turn()["reasoning_content"], text);
        }
    }

    /// Adds to its calls in that turn.
    pub fn add_call(&mut self, id: Option<&str>, name: &str, arguments: Value) {
        let function = json!({ "name": name, "arguments": arguments });
        let call = json!({ "id": id, "type": "function", "function": function });
        match &mut self.assistants_turn()["tool_calls"] {
            Value::Array(calls) => calls.push(call),
            none => *none = json!([call]),
        }
    }

    /// Adds what came of the call with this `id`.
    pub fn add_result(&mut self, id: &str, text: &str) {
        self.messages.push(json!({ "role": "tool", "content": text, "tool_call_id": id }));
    }

    fn assistants_turn(&mut self) -> &mut Value {
        if self.messages.last().is_none_or(|it| it["role"] != "assistant") {
            self.messages.push(json!({ "role": "assistant", "content": "" }));
        }
        self.messages.last_mut().expect("there is one now")
    }

    /// The arguments of an earlier call, from their `text`.
    pub fn read_arguments(&mut self, text: &str) -> Result<Value, String> {
        self.arguments = self.arguments.and(text.as_bytes());
        self.arguments.check("the `arguments` of all calls", 0).map_err(|it| it.message)?;
        literals::check_keys(text.as_bytes())?;
        let whole = literals::replace_half_characters(text.as_bytes());
        let text = &*String::from_utf8_lossy(&whole);
        // Those of an answer that was cut short are no JSON.
        if serde_json::from_str::<Value>(text).is_err() {
            return Ok(text.into());
        }
        serde_json::from_str(&literals::keep_integers(text)?).map_err(|why| why.to_string())
    }

    /// Offers a `tool` that is written as templates take it.
    pub fn offer(&mut self, mut tool: Value, is_strict: bool) -> Result<(), String> {
        // It is a hint, and a template would show it to the model.
        for place in ["", "/function"] {
            if let Some(Value::Object(fields)) = tool.pointer_mut(place) {
                fields.shift_remove("cache_control");
            }
        }
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "_-.".contains(letter);
        let name = text_of(&tool["function"], "name")?;
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.chars().all(is_plain) {
            return Err(format!(
                "the name `{name:.64}` must be up to {NAME_BYTES_MAX} of a-z, A-Z, 0-9, _, - and ."
            ));
        }
        if self.tools.len() == TOOLS_MAX {
            return Err(format!("give at most {TOOLS_MAX} tools"));
        }
        let read = Tool::new(name, &tool["function"]["parameters"], is_strict);
        self.allowed.tools.push(read.map_err(|why| format!("in the tool `{name}`, {why}"))?);
        self.tools.push(tool);
        Ok(())
    }

    /// Offers a `tool` of another API, which has its schema under `key`.
    pub fn offer_as(&mut self, name: &str, tool: &Value, key: &str) -> Result<(), String> {
        let mut function = json!({ "name": name });
        for (ours, theirs) in [("description", "description"), ("parameters", key)] {
            if !tool[theirs].is_null() {
                function[ours] = tool[theirs].clone();
            }
        }
        // Templates have no place for examples, so the model is told in words.
        for example in tool["input_examples"].as_array().into_iter().flatten() {
            append(&mut function["description"], &format!("Example of arguments: {example}"));
        }
        self.offer(json!({ "type": "function", "function": function }), tool["strict"] == true)
    }

    /// To be called once it has all its messages and tools.
    pub fn choose(&mut self, choice: Choice, parallel: bool) -> Result<(), Problem> {
        let refuse = |why: &str| Err(Problem::invalid("tool_choice", why));
        let only_tool = self.only_tool();
        let allowed = &mut self.allowed;
        allowed.parallel = parallel && !matches!(choice, Choice::Only(_));
        let (names, must_call) = match choice {
            Choice::Auto => (None, false),
            // To require a call, where there is no other tool to mean, is to pick that one.
            Choice::Required => (only_tool.map(|it| vec![it]), true),
            Choice::Only(name) => (Some(vec![name]), true),
            Choice::Among { names, must_call } => (Some(names), must_call),
            Choice::None => {
                self.tools.clear();
                (Some(Vec::new()), false)
            }
        };
        if let Some(names) = names {
            let is_on_offer = |name: &&String| allowed.tools.iter().any(|it| it.name == **name);
            if let Some(name) = names.iter().find(|name| !is_on_offer(name)) {
                return refuse(&format!("`{name:.128}` is not among the `tools`"));
            }
            allowed.tools.retain(|it| names.contains(&it.name));
            allowed.are_picked = true;
        }
        allowed.must_call = must_call;
        if must_call && allowed.tools.is_empty() {
            return refuse("it asks for a call, and there are no `tools` to call");
        }
        Ok(())
    }

    /// The name of the one tool on offer, if no other is, nor has been called.
    fn only_tool(&self) -> Option<String> {
        let [Tool { name, .. }] = &self.allowed.tools[..] else { return None };
        let mut calls = self.messages.iter().filter_map(|it| it["tool_calls"].as_array()).flatten();
        calls.all(|it| it["function"]["name"] == **name).then(|| name.clone())
    }

    /// Holds an answer that calls no tool to a format of this `kind`.
    pub fn set_format(&mut self, kind: &Value, schema: &Value) -> Result<(), String> {
        self.allowed.schema = match (kind.as_str(), schema) {
            (Some("text"), _) => None,
            (Some("json_object"), _) => Some(json!({ "type": "object" })),
            (Some("json_schema"), Value::Object(_)) => Some(schema.clone()),
            _ => Err("its `type` must be `text`, `json_object`, or `json_schema` with a `schema`")?,
        };
        Ok(())
    }

    /// Refuses the assistant's last `turns` if no answer can go on from them. A call among them is `unanswered`.
    pub fn check_prefill(&self, turns: &[Value], unanswered: &str) -> Result<(), Problem> {
        let refuse = |why| Err(Problem::invalid("messages", why));
        if turns.iter().any(|it| !it["tool_calls"].is_null()) {
            return refuse(unanswered);
        }
        if self.allowed.schema.is_some() || self.allowed.must_call {
            return refuse("the last cannot be the assistant's, with a format or a forced call");
        }
        Ok(())
    }

    /// Tells the template whether the model is to think. One that has no such switch ignores it.
    pub fn set_thinking(&mut self, thinks: bool) {
        self.variables.insert("enable_thinking".into(), thinks.into());
    }

    /// Tells it how hard, in the three grades that templates know.
    pub fn set_effort(&mut self, effort: &Value) -> Result<(), String> {
        let grade = match effort.as_str() {
            None if effort.is_null() => return Ok(()),
            Some("none") => None,
            Some("minimal" | "low") => Some("low"),
            Some("medium") => Some("medium"),
            Some("high" | "xhigh" | "max") => Some("high"),
            _ => Err("the effort must be none, minimal, low, medium, high, xhigh or max")?,
        };
        self.set_thinking(grade.is_some());
        self.variables.extend(grade.map(|it| ("reasoning_effort".into(), it.into())));
        Ok(())
    }

    /// Takes the user's own variables for the template, which outrank ours. To be called last.
    pub fn finish(mut self, fields: &mut Fields, param: &str) -> Result<Self, Problem> {
        if self.messages.is_empty() {
            return Err(Problem::invalid(param, "it must have at least one message"));
        }
        fields.keep_integers("chat_template_kwargs")?;
        let variables: Map<_, _> = fields.take("chat_template_kwargs")?.unwrap_or_default();
        let replaces_tools = variables.contains_key("tools") && !self.tools.is_empty();
        if variables.contains_key("messages") || replaces_tools {
            let why = "it cannot replace the request's `messages` or `tools`";
            return Err(Problem::invalid("chat_template_kwargs", why));
        }
        self.variables.extend(variables);
        self.long_integers = std::mem::take(&mut fields.long_integers);
        Ok(self)
    }

    /// Another chat with the same system prompt and tools, if it has either.
    pub fn opening(&self) -> Option<Self> {
        let system = self.messages.iter().take_while(|it| it["role"] == "system");
        let mut messages = Vec::from_iter(system.cloned());
        (!messages.is_empty() || !self.tools.is_empty()).then_some(())?;
        // Hardly any user's words begin with this.
        messages.push(json!({ "role": "user", "content": "\u{fffd}" }));
        let (tools, variables) = (self.tools.clone(), self.variables.clone());
        Some(Self { messages, tools, variables, ..Self::default() })
    }

    /// The prompt's text at `time_s`, and whether its answer begins with thinking. If the time is not
    /// known, the text must not depend on it.
    pub fn render(
        self,
        text: &Text,
        time_s: Option<u64>,
        endpoint: Endpoint,
    ) -> Result<(String, Thinking), Problem> {
        let Some(time_s) = time_s else {
            let [one, other] = UNLIKE_TIMES_S.map(Some);
            let one = self.clone().render(text, one, endpoint)?;
            let is_same = one == self.render(text, other, endpoint)?;
            let why = "this model's prompt has the date in it, so give the response's `created`";
            return if is_same { Ok(one) } else { Err(Problem::invalid("answer", why)) };
        };
        let param = endpoint.prompt_param();
        match text.conversation(self.messages, self.tools, self.variables, time_s as i64) {
            Ok(prompt) => {
                let mut prompt = self.long_integers.put_back(prompt);
                text.add_thought(&mut prompt, &self.prefills_thought)
                    .map_err(|why| Problem::invalid(param, why))?;
                let thinking = text.prefill(&mut prompt, &self.prefill);
                Ok((prompt, thinking))
            }
            Err(why @ TextError::NoRunner(_)) => Err(Problem::unavailable(why)),
            // Clients know these words and this code, and then shorten their conversations.
            Err(why @ TextError::TooManyMessages(_)) => {
                let problem = Problem::bad_request(format!("prompt is too long: {why}"));
                Err(problem.of(param, "context_length_exceeded"))
            }
            Err(why) => Err(Problem::invalid(param, why)),
        }
    }
}

/// What the model calls a tool with this `name`, which may be in a `namespace`.
pub(crate) fn full_name(namespace: &Value, name: &str) -> String {
    namespace.as_str().map_or(name.into(), |namespace| format!("{namespace}.{name}"))
}

fn append(said: &mut Value, more: &str) {
    match said {
        Value::String(said) if !said.is_empty() => said.extend(["\n", more]),
        _ => *said = more.into(),
    }
}
