//! The APIs against each other, with no sessions: an answer's text is given.

mod exchanges;
mod histories;
mod other_servers;
mod published;

use std::sync::{Arc, LazyLock};

use futures::future::BoxFuture;
use hearthmesh_audit::Calibrated;
use hearthmesh_host::http::Problem;
use hearthmesh_model::{Model, language::tiny};
use hearthmesh_text::Pick;
use serde_json::{Value, json};

use super::{
    Endpoint::{self, Chat, Messages, Responses, Text},
    answer::{Answer, Token},
    request::Fitted,
};
use crate::{Finish, Piece, Shelf, TextModel, Writer, exchange::answer_digest};

/// It thinks unless it is told not to, and is shown what it thought before.
const TEMPLATE: &str = "{% for m in messages %}<|im_start|>{{ m.role }}\n\
    {% if m.reasoning_content %}({{ m.reasoning_content }}){% endif %}{{ m.content }}<|im_end|>\n\
    {% endfor %}<|im_start|>assistant\n{% if enable_thinking is not false %}<think>\n{% endif %}";

static MODEL: LazyLock<Arc<TextModel>> = LazyLock::new(|| {
    let mut file = tiny();
    file.metadata.set_text("tokenizer.chat_template", TEMPLATE);
    TextModel::open(&Model::split(file, 2).unwrap()).unwrap().unwrap().into()
});

/// These tests store nothing.
struct Nowhere;

impl Shelf for Nowhere {
    fn keep(&self, _: String, _: String, _: Vec<Value>) -> BoxFuture<'static, bool> {
        unreachable!()
    }
}

fn fit(endpoint: Endpoint, body: &Value) -> Result<Fitted, Problem> {
    endpoint.read(body.to_string().as_bytes(), &|_| None)?.fit(&MODEL.text, 4096)
}

/// A greeting with `more`.
fn greeting(endpoint: Endpoint, more: Value) -> Value {
    let hello = json!([{ "role": "user", "content": "Hello" }]);
    let said = if endpoint == Text { json!("Hello") } else { hello };
    let mut body = json!({ endpoint.prompt_param(): said });
    body.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    body
}

/// One conversation with thinking, a call and its result, as each API writes it.
fn conversations() -> [(Endpoint, Value); 3] {
    let schema = json!({ "type": "object", "properties": { "to": { "type": "string" } } });
    let function = json!({ "name": "go", "description": "Goes.", "parameters": schema });
    let call = json!({ "name": "go", "arguments": r#"{"to": "Oslo"}"# });
    let chat = json!({
        "tools": [{ "type": "function", "function": function }],
        "messages": [
            { "role": "developer", "content": "Be brief." },
            { "role": "user", "content": "Go." },
            { "role": "assistant", "reasoning_content": "Hm.", "content": "Yes.",
              "tool_calls": [{ "id": "a", "type": "function", "function": call }] },
            { "role": "tool", "tool_call_id": "a", "content": "There." },
            { "role": "user", "content": "Again." },
        ],
    });
    let response = json!({
        "tools": [{ "type": "function", "name": "go", "description": "Goes.", "parameters": schema }],
        "instructions": "Be brief.",
        "input": [
            { "role": "user", "content": [{ "type": "input_text", "text": "Go." }] },
            { "type": "reasoning", "summary": [{ "type": "summary_text", "text": "Hm." }] },
            { "type": "message", "role": "assistant", "id": "m", "status": "completed",
              "content": [{ "type": "output_text", "text": "Yes.", "annotations": [] }] },
            { "type": "function_call", "call_id": "a", "name": "go", "arguments": call["arguments"] },
            { "type": "function_call_output", "call_id": "a", "output": "There." },
            { "role": "user", "content": "Again." },
        ],
    });
    let message = json!({
        "tools": [{ "name": "go", "description": "Goes.", "input_schema": schema }],
        "system": [{ "type": "text", "text": "x-anthropic-billing-header: a\nBe brief.", "cache_control": { "type": "ephemeral" } }],
        "thinking": { "type": "enabled", "budget_tokens": 1024 },
        "messages": [
            { "role": "user", "content": "Go." },
            { "role": "assistant", "content": [
                { "type": "thinking", "thinking": "Hm.", "signature": "" },
                { "type": "text", "text": "Yes." },
                { "type": "tool_use", "id": "a", "name": "go", "input": { "to": "Oslo" } },
            ] },
            { "role": "user", "content": [
                { "type": "tool_result", "tool_use_id": "a", "content": "There." },
                { "type": "text", "text": "Again." },
            ] },
        ],
    });
    [(Chat, chat), (Responses, response), (Messages, message)]
}

/// The whole response and the stream's events, for an answer that says `text` a letter at a time.
fn write(endpoint: Endpoint, body: &Value, text: &str, finish: Finish) -> (Value, Vec<Value>) {
    let begin = || {
        let Fitted { settings, form, .. } = fit(endpoint, body).unwrap();
        let writer = form.writer(Nowhere);
        let tokens = text.char_indices().map(move |(at, letter)| {
            let piece = Piece {
                choice: 0,
                is_first: at == 0,
                pick: Pick::default(),
                text: letter.into(),
                finish: (at + 1 == text.len()).then_some(finish),
                shaped: None,
                prompt_outputs: Vec::new(),
            };
            Token { piece, scores: Vec::new() }
        });
        (Answer::new(MODEL.clone(), &settings, 0), writer, tokens)
    };
    let about = |writer: &dyn Writer, answer: &Answer, streams| {
        let digest = answer_digest(MODEL.name(), &writer.spoken(answer, streams));
        json!({ "integrity": "audited", "digest": digest })
    };
    let (mut answer, mut writer, tokens) = begin();
    let all = answer.read(0, tokens);
    let label = about(&*writer, &answer, false);
    let whole = writer.whole(&answer, vec![all], &label).into_string();

    let ((mut answer, mut writer, tokens), mut events) = (begin(), Vec::new());
    for token in tokens {
        let stretch = answer.read(0, [token]);
        events.extend(writer.go_on(&answer, stretch));
    }
    let label = about(&*writer, &answer, true);
    events.extend(writer.end(&answer, &label));
    let events = events.iter().flat_map(|it| serde_json::from_str(&it.data));
    (serde_json::from_str(&whole).unwrap(), events.collect())
}

/// The text at `pointer` in each of `values`, joined.
fn joined<'a>(values: impl IntoIterator<Item = &'a Value>, pointer: &str) -> String {
    values.into_iter().filter_map(|it| it.pointer(pointer)?.as_str()).collect()
}

const ARGUMENTS: &str = r#"{"to": "Lima"}"#;

fn thought_words_and_two_calls() -> String {
    let call =
        format!("<tool_call>\n{{\"name\": \"go\", \"arguments\": {ARGUMENTS}}}\n</tool_call>");
    format!("Why?\n</think>\n\nSure.{call}\n{call}")
}

#[test]
fn a_conversation_makes_the_same_prompt_through_each_api() {
    let prompts = conversations().map(|(endpoint, body)| {
        let prompt = fit(endpoint, &body).unwrap().settings.remove(0).prompt;
        String::from_utf8(prompt.iter().flat_map(|it| MODEL.text.spelling(*it)).copied().collect())
    });
    let [chat, response, message] = prompts.map(Result::unwrap);
    assert_eq!((&chat, &chat), (&response, &message));
    for part in ["Goes.", "Be brief.", "(Hm.)Yes.", "Oslo", "There.", "Again."] {
        assert!(chat.contains(part), "{part} is not in {chat}");
    }
}

#[test]
fn a_chat_has_its_thought_words_and_calls_apart() {
    let [(_, body), ..] = conversations();
    let (whole, chunks) = write(Chat, &body, &thought_words_and_two_calls(), Finish::Stop);
    for (field, wanted) in [("reasoning_content", "Why?"), ("content", "Sure.")] {
        assert_eq!(whole["choices"][0]["message"][field], wanted);
        assert_eq!(joined(&chunks, &format!("/choices/0/delta/{field}")), wanted);
    }
    let calls = whole["choices"][0]["message"]["tool_calls"].as_array().unwrap();
    assert_eq!(joined(calls, "/function/arguments"), ARGUMENTS.repeat(2));
    let streamed = joined(&chunks, "/choices/0/delta/tool_calls/0/function/arguments");
    assert_eq!(streamed, ARGUMENTS.repeat(2));
    assert_eq!(joined(&chunks, "/choices/0/finish_reason"), "tool_calls");
    assert!(whole["usage"]["completion_tokens_details"]["reasoning_tokens"].as_u64() >= Some(4));
}

#[test]
fn a_response_has_an_item_for_each_and_its_events_add_up_to_them() {
    let [_, (_, mut body), _] = conversations();
    for (summary, field, name) in
        [(None, "content", "reasoning_text"), (Some("auto"), "summary", "reasoning_summary_text")]
    {
        body["reasoning"] = json!({ "summary": summary });
        let (whole, events) = write(Responses, &body, &thought_words_and_two_calls(), Finish::Stop);
        let of = |name| events.iter().filter(move |it| it["type"] == format!("response.{name}"));
        for output in [&whole["output"], &events.last().unwrap()["response"]["output"]] {
            let output = output.as_array().unwrap();
            assert_eq!(joined(output, "/type"), "reasoningmessagefunction_callfunction_call");
            assert_eq!(output[0][field][0]["text"], "Why?");
            assert_eq!(output[1]["content"][0]["text"], "Sure.");
            assert_eq!(joined(output, "/arguments"), ARGUMENTS.repeat(2));
            assert_ne!(output[2]["call_id"], output[3]["call_id"]);
        }
        assert_eq!(joined(of(format!("{name}.delta")), "/delta"), "Why?");
        assert_eq!(joined(of("output_text.delta".into()), "/delta"), "Sure.");
        let arguments = joined(of("function_call_arguments.delta".into()), "/delta");
        assert_eq!(arguments, ARGUMENTS.repeat(2));
        let done = Value::from_iter(of("output_item.done".into()).map(|it| it["item"].clone()));
        assert_eq!(done, events.last().unwrap()["response"]["output"]);
    }
}

#[test]
fn a_message_has_a_block_for_each_and_its_events_add_up_to_them() {
    let ([.., (_, body)], text) = (conversations(), thought_words_and_two_calls());
    let (whole, events) = write(Messages, &body, &text, Finish::Stop);
    let blocks = whole["content"].as_array().unwrap();
    assert_eq!(joined(blocks, "/type"), joined(&events, "/content_block/type"));
    for (field, wanted) in [("thinking", "Why?"), ("text", "Sure.")] {
        assert_eq!(joined(blocks, &format!("/{field}")), wanted);
        assert_eq!(joined(&events, &format!("/delta/{field}")), wanted);
    }
    assert_eq!(joined(blocks, "/input/to"), "LimaLima");
    assert_eq!(joined(&events, "/delta/partial_json"), ARGUMENTS.repeat(2));
    assert_eq!(events.iter().filter(|it| it["type"] == "content_block_stop").count(), 4);
    assert_eq!(whole["stop_reason"], "tool_use");

    let (cut, _) = write(Messages, &body, &text[..text.find("Lima").unwrap()], Finish::Length);
    assert_eq!(cut["stop_reason"], "max_tokens");
    assert_eq!(joined(cut["content"].as_array().unwrap(), "/type"), "thinkingtext");
}

#[test]
fn a_tool_in_a_namespace_is_called_by_its_own_name_in_it() {
    let tools = json!([{ "type": "namespace", "name": "map", "tools": [{ "type": "function", "name": "go" }] }]);
    let body = greeting(Responses, json!({ "tools": tools, "reasoning": { "effort": "none" } }));
    let text = "<tool_call>\n{\"name\": \"map.go\", \"arguments\": {}}\n</tool_call>";
    let call = &write(Responses, &body, text, Finish::Stop).0["output"][0];
    assert_eq!((&call["namespace"], &call["name"]), (&json!("map"), &json!("go")));
}

#[test]
fn hints_and_defaults_change_neither_the_prompt_nor_the_settings() {
    let chat = json!({
        "prompt_cache_retention": "24h", "verbosity": "low", "reasoning_effort": "medium",
        "prediction": { "type": "content", "content": "Hi" }, "repeat_penalty": 1.0, "mirostat": 0,
        "store": true, "service_tier": "auto", "keep_alive": "5m", "max_tokens": 32_000,
    });
    let response = json!({
        "tools": [{ "type": "web_search", "external_web_access": false }], "tool_choice": "auto",
        "reasoning": { "effort": "high", "summary": "auto" }, "store": false, "background": false,
        "include": ["reasoning.encrypted_content"], "text": { "verbosity": "low" },
        "client_metadata": { "a": "b" }, "truncation": "disabled", "max_output_tokens": -1,
    });
    let message = json!({
        "metadata": { "user_id": "ada" }, "thinking": { "type": "adaptive" }, "max_tokens": 64_000,
        "context_management": { "edits": [{ "type": "clear_thinking_20251015", "keep": "all" }] },
        "output_config": { "effort": "max" }, "tools": [],
        "system": [{ "type": "text", "text": "x-anthropic-billing-header: cch=1;" }],
    });
    let settings = |endpoint, more| {
        let mut body = greeting(endpoint, more);
        (body["seed"], body["parallel_tool_calls"]) = (1.into(), Value::Null);
        format!("{:?}", fit(endpoint, &body).unwrap().settings)
    };
    for (endpoint, more) in [(Chat, chat), (Responses, response), (Messages, message)] {
        assert_eq!(settings(endpoint, more), settings(Chat, json!({})), "{endpoint:?}");
    }
}

#[test]
fn the_models_file_says_how_to_sample_as_far_as_a_request_does_not() {
    let mut metadata = tiny().metadata;
    metadata.set_number("general.sampling.temp", 0.5);
    metadata.set_integer("general.sampling.top_k", 20);
    let text = hearthmesh_text::Text::new(&metadata).unwrap();
    for (more, wanted) in [(json!({}), (0.5, 20)), (json!({ "top_k": -1 }), (0.5, 0))] {
        let request = Responses.read(greeting(Responses, more).to_string().as_bytes(), &|_| None);
        let sampling = request.unwrap().fit(&text, 4096).unwrap().settings[0].sampling;
        assert_eq!((sampling.temperature, sampling.top_k), wanted);
    }
}

#[test]
fn allowed_tools_limit_the_calls_and_leave_the_prompt_as_it_is() {
    let tool = |name| json!({ "type": "function", "function": { "name": name } });
    let allowed = json!({ "mode": "required", "tools": [tool("b")] });
    let choices = [json!("auto"), json!({ "type": "allowed_tools", "allowed_tools": allowed })];
    let [all, one] = choices.map(|choice| {
        let more = json!({ "tools": [tool("a"), tool("b")], "tool_choice": choice });
        fit(Chat, &greeting(Chat, more)).unwrap().settings.remove(0)
    });
    assert_eq!(all.prompt, one.prompt);
    assert!(one.allowed.must_call && one.allowed.tools.iter().map(|it| &it.name).eq(["b"]));
}

#[test]
fn what_cannot_be_done_is_refused_by_name() {
    let said = |content| json!([{ "role": "user", "content": [content] }]);
    let call = json!({ "type": "tool_use", "id": "a", "name": "go", "input": {} });
    for (endpoint, more, name) in [
        (Chat, json!({ "web_search_options": {} }), "web_search_options"),
        (Chat, json!({ "mirostat": 2 }), "mirostat"),
        (Chat, json!({ "tools": [{ "type": "custom" }] }), "custom"),
        (Chat, json!({ "tool_choice": { "function": { "name": "absent" } } }), "absent"),
        (Chat, json!({ "max_tokens": 1.5 }), "max_tokens"),
        (Text, json!({ "prompt": vec!["a"; 65], "n": 2 }), "128 prompts"),
        (Text, json!({ "echo": true, "logprobs": 0, "hearthmesh": { "exact": false } }), "exact"),
        (Responses, json!({ "background": true }), "background"),
        (Responses, json!({ "conversation": "a" }), "conversation"),
        (Responses, json!({ "previous_response_id": "a" }), "previous_response_id"),
        (Responses, json!({ "metadata": { "a": "b".repeat(20_000) } }), "metadata"),
        (Responses, json!({ "top_logprobs": 2 }), "top_logprobs"),
        (Responses, json!({ "tools": [{ "type": "web_search" }] }), "web_search"),
        (Responses, json!({ "input": said(json!({ "type": "input_image" })) }), "input_image"),
        (Responses, json!({ "input": [{ "type": "computer_call" }] }), "computer_call"),
        (Messages, json!({ "messages": said(json!({ "type": "image" })) }), "image"),
        (Messages, json!({ "tools": [{ "type": "bash_20250124", "name": "a" }] }), "bash_20250124"),
        (Messages, json!({ "mcp_servers": [{}] }), "mcp_servers"),
        (
            Messages,
            json!({ "messages": [{ "role": "assistant", "content": [call] }] }),
            "tool_result",
        ),
    ] {
        let refusal = fit(endpoint, &greeting(endpoint, more)).err().expect(name);
        assert!(refusal.status == 400 && refusal.message.contains(name), "{refusal:?}");
    }
}

#[test]
fn an_integer_that_would_be_rounded_is_refused_except_in_a_tool_that_is_not_strict() {
    let read = |messages: &str, strict| {
        let schema = r#"{"properties": {"a": {"maximum": 100000000000000000000}}}"#;
        let tool = format!(r#"{{"name": "go", "strict": {strict}, "input_schema": {schema}}}"#);
        let body = format!(r#"{{"messages": [{messages}], "tools": [{tool}]}}"#);
        Messages.read(body.as_bytes(), &|_| None).map(drop).map_err(|it| it.message)
    };
    let hello = r#"{"role": "user", "content": "Hello"}"#;
    let call = r#"{"role": "assistant", "content": [{"type": "tool_use", "id": "a", "name": "go",
        "input": {"a": 100000000000000000001}}]}"#;
    assert_eq!(read(hello, false), Ok(()));
    assert!(read(hello, true).unwrap_err().contains("the tool `go`"));
    assert!(read(&format!("{call}, {hello}"), false).unwrap_err().contains("64 bits"));
}

#[test]
fn half_a_character_reaches_the_model_as_a_replacement_character() {
    let prompt = |said: &str| {
        let body = format!(r#"{{"messages": [{{"role": "user", "content": "{said}"}}]}}"#);
        let request = Messages.read(body.as_bytes(), &|_| None).unwrap();
        request.fit(&MODEL.text, 4096).unwrap().settings.remove(0).prompt
    };
    for (cut, whole) in [
        (r"Well done \ud83c", "Well done \u{fffd}"),
        (r"\uDF89\ud83c\ud83c\udf89", "\u{fffd}\u{fffd}🎉"),
        (r"\\ud83c", r"\u005cud83c"),
    ] {
        assert_eq!(prompt(cut), prompt(whole), "{cut}");
    }
}

#[test]
fn thinking_has_a_signature_whole_and_streamed() {
    let ([.., (_, body)], text) = (conversations(), thought_words_and_two_calls());
    let (whole, events) = write(Messages, &body, &text, Finish::Stop);
    assert_ne!(whole["content"][0]["signature"], "");
    assert_eq!(whole["content"][0]["signature"], joined(&events, "/delta/signature"));
}
