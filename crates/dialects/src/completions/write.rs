//! From an answer to a completion, whole or in chunks.

use hearthmesh_host::http::{LazyJson, Problem};
use hearthmesh_text::Text;
use serde::Serialize;
use serde_json::{Value, json};

use super::{
    Form,
    logprobs::{self, Placed, characters},
};
use crate::{
    Endpoint,
    answer::{Answer, Ending, Kind, Said, Stretch},
    endpoint::{Event, Writer},
    exchange::Spoken,
    plain::Plain,
};

/// Writes a chat's answer, or a completion.
pub struct Chunks {
    form: Form,
    streams: bool,
    /// One for each choice, from the first token on.
    written: Vec<Written>,
    /// What goes before and after the choice in a chunk, once that is the same for all.
    around: Option<(String, String)>,
}

/// One choice in a response or a chunk.
#[derive(Default, Serialize)]
struct Choice<'a> {
    index: usize,
    /// They are put in later.
    logprobs: (),
    finish_reason: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    delta: Option<Message>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<Message>,
    #[serde(skip_serializing_if = "Option::is_none")]
    token_ids: Option<Vec<u32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prompt_token_ids: Option<&'a [u32]>,
}

/// The assistant's message, or in a stream the next part of it.
#[derive(Serialize)]
struct Message {
    #[serde(skip_serializing_if = "Option::is_none")]
    role: Option<&'static str>,
    content: Option<String>,
    #[serde(skip_serializing_if = "String::is_empty")]
    reasoning_content: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tool_calls: Vec<Value>,
}

/// What has been written of one choice.
#[derive(Clone, Default)]
struct Written {
    has_begun: bool,
    has_echoed: bool,
    characters: usize,
    calls: usize,
}

impl Chunks {
    pub fn new(form: Form) -> Self {
        Self { form, streams: true, written: Vec::new(), around: None }
    }

    /// Whether the answer's own tokens are left out.
    fn is_only_echo(&self) -> bool {
        self.form.echo.as_ref().is_some_and(|it| it.is_all)
    }

    /// The next `stretch` of a choice, which may be empty.
    fn choice(&mut self, answer: &Answer, mut stretch: Stretch, is_last: bool) -> LazyJson {
        let (index, text, endpoint) = (stretch.choice, &answer.model.text, self.form.endpoint);
        let (echoed, mut placed) = self.echo(answer, &mut stretch);
        if self.is_only_echo() {
            (stretch.picks, stretch.said) = Default::default();
        }
        let written = &mut self.written[index];
        let mut choice = Choice { index, ..Choice::default() };
        match endpoint {
            Endpoint::Text => {
                let said = stretch.said.into_iter().map(|it| it.text);
                choice.text = Some([echoed].into_iter().chain(said).collect());
            }
            _ if self.streams => choice.delta = Some(written.message(stretch.said, true)),
            _ => choice.message = Some(written.message(stretch.said, false)),
        }
        if self.form.token_ids {
            choice.token_ids = Some(stretch.picks.iter().map(|pick| pick.token).collect());
            if endpoint == Endpoint::Text && !written.has_begun {
                choice.prompt_token_ids = Some(&answer.choices[index].prompt);
            }
        }
        written.has_begun = true;
        for pick in stretch.picks.into_iter().filter(|_| self.form.logprobs) {
            let length = characters(text.shown(pick.token));
            placed.push((pick, written.characters));
            written.characters += length;
        }
        if is_last {
            choice.finish_reason = Some(match answer.choices[index].ending {
                _ if self.is_only_echo() => "length",
                Some(Ending::Called) => "tool_calls",
                Some(Ending::Finished | Ending::Stopped(_)) => "stop",
                Some(Ending::Length) | None => "length",
            });
        }
        if placed.is_empty() {
            return LazyJson::of(choice);
        }
        LazyJson::within(
            &json!(choice),
            "logprobs",
            logprobs::of(endpoint, &answer.model, placed.into()),
        )
    }

    /// The prompt's text and scores, if they go before this `stretch`.
    fn echo(&mut self, answer: &Answer, stretch: &mut Stretch) -> (String, Vec<Placed>) {
        let (text, written) = (&answer.model.text, &mut self.written[stretch.choice]);
        let is_due = !written.has_echoed && !stretch.picks.is_empty();
        let Some(echo) = self.form.echo.as_ref().filter(|_| is_due) else {
            return Default::default();
        };
        let echoed = spell_out(text, &echo.prompts[answer.choices[stretch.choice].prompt_index]);
        (written.has_echoed, written.characters) = (true, echoed.chars().count());
        // From the end, since a tokenizer may put a token or a space before the text.
        let (mut offset, mut placed) = (written.characters, Vec::new());
        for score in stretch.scores.drain(..).rev() {
            offset = offset.saturating_sub(characters(text.spelling(score.token)));
            placed.push((score, offset));
        }
        placed.reverse();
        (echoed, placed)
    }

    /// All of a response or a chunk but its choices.
    fn envelope(&self, answer: &Answer, is_first: bool) -> Value {
        let object = match (self.form.endpoint, self.streams) {
            (Endpoint::Text, _) => "text_completion",
            (_, true) => "chat.completion.chunk",
            (_, false) => "chat.completion",
        };
        let mut envelope = json!({
            "id": answer.receipt,
            "object": object,
            "created": answer.created,
            "model": answer.model.name(),
            "choices": [],
        });
        if is_first && self.form.token_ids && self.form.endpoint == Endpoint::Chat {
            envelope["prompt_token_ids"] = answer.choices[0].prompt[..].into();
        }
        if self.form.usage.include_usage == Some(true) {
            let always = self.form.usage.continuous_usage_stats == Some(true);
            envelope["usage"] = if always { self.usage(answer, &Value::Null) } else { Value::Null };
        }
        envelope
    }

    /// A chunk that is not the stream's first.
    fn later_chunk(&mut self, answer: &Answer, stretch: Stretch) -> Event {
        if self.around.is_none() || self.form.usage.continuous_usage_stats == Some(true) {
            // No JSON has that character.
            let gap = vec![LazyJson::written("\0".into())];
            let whole = with_choices(&self.envelope(answer, false), gap).into_string();
            self.around =
                whole.split_once('\0').map(|(before, after)| (before.into(), after.into()));
        }
        let choice = self.choice(answer, stretch, false).into_string();
        let (before, after) = self.around.as_ref().expect("it was just made");
        Event { name: None, data: [before.as_str(), &choice, after].concat() }
    }

    /// The [envelope](Self::envelope), once the answer has ended.
    fn last_envelope(&self, answer: &Answer, about: &Value) -> Value {
        let mut envelope = self.envelope(answer, !self.streams);
        let integrity = about["integrity"].as_str().unwrap_or_default();
        // The one free field that LangChain passes on both from a response and from a stream.
        envelope["system_fingerprint"] = format!("{integrity}:{}", answer.receipt).into();
        envelope["hearthmesh"] = about.clone();
        envelope
    }

    fn usage(&self, answer: &Answer, about: &Value) -> Value {
        let usage = answer.usage(about);
        let completion = if self.is_only_echo() { 0 } else { usage.answer };
        let mut written = json!({
            "prompt_tokens": usage.prompt,
            "completion_tokens": completion,
            "total_tokens": usage.prompt + completion,
        });
        if !about.is_null() {
            written["prompt_tokens_details"] = json!({ "cached_tokens": usage.cached });
        }
        if usage.thought > 0 {
            written["completion_tokens_details"] = json!({ "reasoning_tokens": usage.thought });
        }
        written
    }
}

impl Writer for Chunks {
    /// A chunk for each token. The first brings one for every choice, since clients want to hear of
    /// those in order. Only the stream's very first chunk both opens a choice and has a token: the
    /// `openai` package counts the log-probabilities of any other such chunk twice.
    fn go_on(&mut self, answer: &Answer, stretch: Stretch) -> Vec<Event> {
        if !self.written.is_empty() {
            return vec![self.later_chunk(answer, stretch)];
        }
        self.written.resize(answer.choices.len(), Written::default());
        let openings = (0..answer.choices.len()).map(Stretch::empty);
        let stretches: Vec<_> = match stretch.choice {
            0 => [stretch].into_iter().chain(openings.skip(1)).collect(),
            _ => openings.chain([stretch]).collect(),
        };
        let chunks = stretches.into_iter().map(|stretch| {
            let envelope = self.envelope(answer, stretch.choice == 0);
            with_choices(&envelope, vec![self.choice(answer, stretch, false)])
        });
        chunks.map(|chunk| Event::unnamed(chunk.into_string())).collect()
    }

    fn end(&mut self, answer: &Answer, about: &Value) -> Vec<Event> {
        let (mut envelope, mut events) = (self.last_envelope(answer, about), Vec::new());
        for index in 0..answer.choices.len() {
            let choice = self.choice(answer, Stretch::empty(index), true);
            events.push(Event::unnamed(with_choices(&envelope, vec![choice]).into_string()));
        }
        if self.form.usage.include_usage == Some(true) {
            envelope["usage"] = self.usage(answer, about);
            events.push(Event::unnamed(envelope));
        }
        events.push(Event::unnamed("[DONE]"));
        events
    }

    fn break_off(&mut self, _: &Answer, problem: &Problem) -> Vec<Event> {
        vec![self.form.endpoint.error_event(problem, 0)]
    }

    fn whole(&mut self, answer: &Answer, choices: Vec<Stretch>, about: &Value) -> LazyJson {
        (self.streams, self.written) = (false, vec![Written::default(); choices.len()]);
        let choices = choices.into_iter().map(|it| self.choice(answer, it, true)).collect();
        let mut envelope = self.last_envelope(answer, about);
        envelope["usage"] = self.usage(answer, about);
        with_choices(&envelope, choices)
    }

    fn spoken(&self, answer: &Answer, _: bool) -> Vec<Spoken> {
        let each = answer.choices.iter().map(|choice| {
            let mut spoken = match self.is_only_echo() {
                true => Spoken { is_cut: true, ..Spoken::default() },
                false => choice.spoken.clone(),
            };
            if let Some(echo) = &self.form.echo {
                let prompt = spell_out(&answer.model.text, &echo.prompts[choice.prompt_index]);
                spoken.words.insert_str(0, &prompt);
            }
            spoken
        });
        each.collect()
    }

    fn repeats_prompt(&self) -> bool {
        self.form.token_ids || self.form.echo.is_some()
    }
}

impl Written {
    fn message(&mut self, said: Vec<Said>, streams: bool) -> Message {
        let (mut thought, mut words, mut calls) = (String::new(), String::new(), Vec::new());
        for Said { kind, begins, text } in said {
            match kind {
                Kind::Thought => thought += &text,
                Kind::Words => words += &text,
                Kind::Call { id, name } => {
                    let call = calls.push_mut(json!({ "function": { "arguments": text } }));
                    if begins {
                        (call["id"], call["type"]) = (id.into(), "function".into());
                        call["function"]["name"] = name.into();
                        self.calls += 1;
                    }
                    if streams {
                        call["index"] = (self.calls - 1).into();
                    }
                }
            }
        }
        Message {
            role: (!self.has_begun).then_some("assistant"),
            content: (calls.is_empty() || !words.is_empty()).then_some(words),
            reasoning_content: thought,
            tool_calls: calls,
        }
    }
}

fn with_choices(envelope: &Value, choices: Vec<LazyJson>) -> LazyJson {
    LazyJson::within(envelope, "choices", LazyJson::list(choices.into_iter()))
}

fn spell_out(text: &Text, prompt: &Plain) -> String {
    match prompt {
        Plain::Text(prompt) => prompt.clone(),
        Plain::Tokens(tokens) => {
            let bytes = Vec::from_iter(tokens.iter().flat_map(|it| text.spelling(*it)).copied());
            String::from_utf8_lossy(&bytes).into_owned()
        }
    }
}
