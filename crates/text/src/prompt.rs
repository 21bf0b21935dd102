//! From a conversation to the text of its prompt.
//!
//! Invariants:
//! - Every system message, word, call, result and tool is in the prompt, or there is no prompt.
//! - Each mark in it is the template's, or one of those around the assistant's thinking.

use std::{collections::BTreeSet, slice};

use serde_json::{Map, Value};

use super::{
    Text, TextError, Thinking, channels,
    history::{self, Fit},
    losses::Marked,
    results,
    veil::Cover,
};

/// What a template is given beside the messages.
#[derive(Clone, Copy)]
struct Setting<'a> {
    tools: &'a [Value],
    variables: &'a Map<String, Value>,
    time_s: i64,
}

impl Text {
    /// The text of the prompt for the assistant's next turn, for `messages` and `tools` as OpenAI writes
    /// them, except that a call's arguments are an object. The template also gets the `variables`, and
    /// `time_s` since 1970. A conversation that it refuses, or would leave a part out of, is rewritten to suit it.
    /// Marks in any of those are veiled, so the text is only for [`chat_prompt`](Self::chat_prompt).
    pub fn conversation(
        &self,
        messages: Vec<Value>,
        mut tools: Vec<Value>,
        variables: Map<String, Value>,
        time_s: i64,
    ) -> Result<String, TextError> {
        if let Some(fault) = self.tool_template_fault.as_ref().filter(|_| !tools.is_empty()) {
            return Err(fault.clone());
        }
        if channels::are_in(self.template.source()) {
            tools.iter_mut().for_each(channels::describe);
        }
        let mut messages = results::follow_calls(messages)?;
        history::move_thinking(&mut messages, self.thinking_key);
        let variables = Value::Object(variables);
        let veiled = |cover| {
            let messages = Vec::from_iter(messages.iter().map(|it| self.veil.message(it, cover)));
            let tools = Vec::from_iter(tools.iter().map(|it| self.veil.value(it, cover)));
            (messages, tools, self.veil.value(&variables, cover))
        };
        let write = |(messages, tools, variables): &(Vec<Value>, Vec<Value>, Value)| {
            let variables = variables.as_object().expect("it stays an object");
            self.write(messages, Setting { tools, variables, time_s })
        };
        let (usual, strict) = (veiled(Cover::Marks), veiled(Cover::Openers));
        let prompt = write(&usual)?;
        Ok(if usual == strict { prompt } else { self.veil.choose(prompt, &write(&strict)?) })
    }

    /// With tools and calls as the template writes them, or else spelt out in the messages.
    fn write(&self, messages: &[Value], setting: Setting) -> Result<String, TextError> {
        let of_tools = |it: &Value| it["role"] == "tool" || it["tool_calls"].is_array();
        let has_tools = !setting.tools.is_empty() || messages.iter().any(of_tools);
        let spelt_out = || {
            let messages = self.calls().spell_out(messages, setting.tools);
            self.render_whole(&messages, Setting { tools: &[], ..setting })
        };
        let native = |messages: &[Value]| match self.render_whole(messages, setting) {
            // Some templates can write only the plainest schemas and arguments.
            Err(TextError::Refused(_) | TextError::LeftOut(_)) if has_tools => spelt_out(),
            done => done,
        };
        if !has_tools || self.calls.is_native {
            return native(messages);
        }
        // SmolLM3's lists tools and teaches the plain format, but takes calls and their thinking only as words.
        let source = self.tool_template.as_ref().unwrap_or(&self.template).source();
        if !source.contains("<tool_call>") || source.contains("tool_calls") {
            return spelt_out();
        }
        let as_words = |message: &Value| {
            if !message["tool_calls"].is_array() {
                return message.clone();
            }
            let (mut turn, mut words) =
                (self.calls().spell_out(slice::from_ref(message), &[]).remove(0), String::new());
            if let (Some(marks), Some(thought)) = (self.marks, message[self.thinking_key].as_str())
            {
                marks.add_thought(&mut words, thought);
            }
            turn["content"] = (words + turn["content"].as_str().unwrap_or_default()).into();
            turn
        };
        native(&Vec::from_iter(messages.iter().map(as_words)))
    }

    /// Adds fits until the template takes `messages`, and writes all of them.
    fn render_whole(&self, messages: &[Value], setting: Setting) -> Result<String, TextError> {
        let mut fits = BTreeSet::new();
        loop {
            let has_remarks =
                fits.contains(&Fit::WordsApart) && channels::takes_remarks(self.template.source());
            let mut messages = messages.to_vec();
            if has_remarks {
                messages = channels::lend_remarks(messages, self.thinking_key);
            }
            let fitted = history::fit(messages, &fits);
            let prompt = match self.render(&fitted, setting) {
                Err(TextError::Refused(_)) if !self.fits.is_subset(&fits) => {
                    fits.extend(&self.fits);
                    continue;
                }
                done if has_remarks => channels::take_remarks_back(&done?),
                done => done?,
            };
            let marked = Marked::new(&fitted, setting.tools);
            let marked_setting = Setting { tools: &marked.tools, ..setting };
            let losses = match self.render(&marked.messages, marked_setting) {
                Ok(marked_prompt) => marked.losses(&marked_prompt),
                // It takes only certain words, so markers can show nothing.
                Err(TextError::Refused(_)) => Vec::new(),
                Err(failure) => return Err(failure),
            };
            let Some(first) = losses.first() else { return Ok(prompt) };
            let untried = |loss| Fit::against(loss).iter().find(|it| !fits.contains(*it));
            let remedies = Vec::from_iter(losses.iter().copied().filter_map(untried));
            if remedies.is_empty() {
                return Err(TextError::LeftOut(first.name().into()));
            }
            fits.extend(remedies);
        }
    }

    fn render(&self, messages: &[Value], setting: Setting) -> Result<String, TextError> {
        let (mut template, mut all) = (&self.template, Map::new());
        if !setting.tools.is_empty() {
            template = self.tool_template.as_ref().unwrap_or(template);
            all.insert("tools".into(), setting.tools.into());
        }
        all.insert("messages".into(), messages.into());
        all.extend(setting.variables.clone());
        template.render_at(&all, setting.time_s)
    }

    /// Notes each way of fitting a history that the template turns out to need.
    pub(super) fn learn_fits(&mut self) {
        for fit in Fit::ALL {
            let is_refused = |messages: Vec<Value>| {
                let mut messages = history::fit(messages, &self.fits);
                history::move_thinking(&mut messages, self.thinking_key);
                let has_calls = messages.iter().any(|it| it["tool_calls"].is_array());
                let template = self.tool_template.as_ref().filter(|_| has_calls);
                let given = Map::from_iter([("messages".into(), messages.into())]);
                (self.calls.is_native || !has_calls)
                    && template.unwrap_or(&self.template).render_with(&given).is_err()
            };
            if fit.probes().into_iter().any(is_refused) {
                self.fits.insert(fit);
            }
        }
    }

    /// Ends a chat's `prompt` with what the assistant has `thought` before its answer, if anything.
    pub fn add_thought(&self, prompt: &mut String, thought: &str) -> Result<(), TextError> {
        if !thought.is_empty() {
            let lost = || TextError::LeftOut("the thinking in the assistant's last message".into());
            self.marks
                .ok_or_else(lost)?
                .add_thought(prompt, &self.veil.text(thought, Cover::Marks));
        }
        Ok(())
    }

    /// Ends a chat's `prompt` with the assistant's first `words`, if there are any. Gives whether what
    /// the model then writes begins with thinking.
    pub fn prefill(&self, prompt: &mut String, words: &str) -> Thinking {
        let is_open = matches!(self.thinking(prompt), Thinking::Begun(_));
        let words = &self.veil.answer(words, is_open, Cover::Marks);
        match self.marks {
            Some(marks) if !words.is_empty() => marks.prefill(prompt, words),
            _ => {
                *prompt += words;
                self.thinking(prompt)
            }
        }
    }
}
