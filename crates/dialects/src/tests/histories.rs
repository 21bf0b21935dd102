//! All that a client sends reaches the prompt, by each API, on the published template of each family.

use hearthmesh_host::http::Problem;
use hearthmesh_model::language::tiny;
use hearthmesh_text::{Text, Thinking};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use serde_json::{Value, json};

use super::published::{published, with_template};
use crate::Endpoint::{self, Chat, Messages, Responses};

const FAMILIES: [&str; 17] = [
    "deepseek_r1_distill",
    "gemma3",
    "gptoss",
    "llama3",
    "llama3_1",
    "llama3_2",
    "mistral",
    "mistral_7b_v0_3",
    "mistral_nemo",
    "mistral_v2",
    "mistral_v3",
    "qwen2_5",
    "qwen3",
    "qwen3_thinking_2507",
    "smollm2",
    "smollm3",
    "tinyllama",
];
const TOOL: &str = "look_up";
const DESCRIPTION: &str = "Finds a record.";

/// The prompt's text, and whether the answer is taken to begin with thinking.
fn prompt(
    text: &Text,
    endpoint: Endpoint,
    body: &impl ToString,
) -> Result<(String, Thinking), Problem> {
    let request = endpoint.read(body.to_string().as_bytes(), &|_| None)?;
    let settings = request.fit(text, 1 << 20)?.settings.remove(0);
    let bytes = settings.prompt.iter().flat_map(|it| text.spelling(*it)).copied().collect();
    Ok((String::from_utf8(bytes).unwrap(), settings.allowed.thinking))
}

/// One conversation, as each API writes it.
#[derive(Default)]
struct History {
    chat: Vec<Value>,
    items: Vec<Value>,
    messages: Vec<Value>,
    words: Vec<String>,
    calls: usize,
}

impl History {
    fn random(rng: &mut StdRng) -> Self {
        let mut history = Self::default();
        if rng.random() {
            history.say("system");
        }
        for _ in 0..rng.random_range(1..6) {
            match ["system", "user", "user", "assistant"].get(rng.random_range(0..7)) {
                Some(role) => history.say(role),
                None => {
                    let mut order = Vec::from_iter(0..rng.random_range(1..4));
                    order.shuffle(rng);
                    history.call(&order, rng.random(), rng.random());
                }
            }
        }
        // To one API that would be a prefill.
        if history.chat.last().is_some_and(|it| it["role"] == "assistant") {
            history.say("user");
        }
        history
    }

    fn new_words(&mut self) -> String {
        self.words.push_mut(format!("words-{}.", self.words.len())).clone()
    }

    fn say(&mut self, role: &str) {
        let message = json!({ "role": role, "content": self.new_words() });
        for list in [&mut self.chat, &mut self.items, &mut self.messages] {
            list.push(message.clone());
        }
    }

    /// A turn with calls, and their results in this `order`.
    fn call(&mut self, order: &[usize], has_words: bool, has_thought: bool) {
        let (mut turn, mut blocks) = (json!({ "role": "assistant" }), Vec::new());
        if has_thought {
            turn["reasoning_content"] = "Hm.".into();
            let summary = json!([{ "type": "summary_text", "text": "Hm." }]);
            self.items.push(json!({ "type": "reasoning", "summary": summary }));
            blocks.push(json!({ "type": "thinking", "thinking": "Hm." }));
        }
        if has_words {
            let words = self.new_words();
            turn["content"] = words.clone().into();
            self.items.push(json!({ "role": "assistant", "content": words }));
            blocks.push(json!({ "type": "text", "text": words }));
        }
        let mut calls = Vec::new();
        for call in self.calls..self.calls + order.len() {
            let (id, input) = (format!("call_{call}"), json!({ "key": format!("asked-{call}.") }));
            let arguments = input.to_string();
            calls.push(json!({ "id": id, "function": { "name": TOOL, "arguments": arguments } }));
            self.items.push(
                json!({ "type": "function_call", "call_id": id, "name": TOOL, "arguments": arguments }),
            );
            blocks.push(json!({ "type": "tool_use", "id": id, "name": TOOL, "input": input }));
        }
        turn["tool_calls"] = calls.into();
        self.chat.push(turn);
        self.messages.push(json!({ "role": "assistant", "content": blocks }));
        let mut results = Vec::new();
        for call in order.iter().map(|it| self.calls + it) {
            let (id, got) = (format!("call_{call}"), format!("got-{call}."));
            self.chat.push(json!({ "role": "tool", "tool_call_id": id, "content": got }));
            self.items
                .push(json!({ "type": "function_call_output", "call_id": id, "output": got }));
            results.push(json!({ "type": "tool_result", "tool_use_id": id, "content": got }));
        }
        self.messages.push(json!({ "role": "user", "content": results }));
        self.calls += order.len();
    }

    fn bodies(&self) -> [(Endpoint, Value); 3] {
        let schema = json!({ "type": "object", "properties": { "key": { "type": "string" } } });
        let function = json!({ "name": TOOL, "description": DESCRIPTION, "parameters": schema });
        let nested = json!({ "type": "function", "function": function });
        let mut flat = function.clone();
        flat["type"] = "function".into();
        let tool = json!({ "name": TOOL, "description": DESCRIPTION, "input_schema": schema });
        [
            (Chat, json!({ "messages": self.chat, "tools": [nested] })),
            (Responses, json!({ "input": self.items, "tools": [flat] })),
            (Messages, json!({ "messages": self.messages, "tools": [tool] })),
        ]
    }

    /// What the `prompt` has not just once, or has out of its order.
    fn fault_in(&self, prompt: &str) -> Option<String> {
        let each_call = |what| Vec::from_iter((0..self.calls).map(|it| format!("{what}-{it}.")));
        let (calls, results) = (each_call("asked"), each_call("got"));
        let all = [&self.words[..], &calls, &results, &[DESCRIPTION.into()]].concat();
        if let Some(lost) = all.into_iter().find(|it| prompt.matches(it).count() != 1) {
            return Some(lost);
        }
        let is_in_order = |list: &[String]| list.iter().map(|it| prompt.find(it)).is_sorted();
        (!is_in_order(&calls) || !is_in_order(&results)).then(|| "the order".into())
    }
}

#[test]
fn all_of_a_history_reaches_the_prompt_and_results_are_in_the_order_of_their_calls() {
    let mut faults = Vec::new();
    for family in FAMILIES {
        let (text, mut rng) = (published(family), StdRng::seed_from_u64(0));
        faults.extend((0..60).find_map(|_| {
            let history = History::random(&mut rng);
            history.bodies().iter().find_map(|(endpoint, body)| {
                let fault = match prompt(&text, *endpoint, body) {
                    Ok((found, _)) => format!("{} in {found}", history.fault_in(&found)?),
                    Err(refusal) => refusal.message,
                };
                Some(format!("{family}, given {body}: {fault}"))
            })
        }));
    }
    assert!(faults.is_empty(), "{}", faults.join("\n\n"));
}

#[test]
fn a_result_keeps_its_place_if_an_earlier_one_is_missing_late_or_in_two_parts() {
    let (text, mut history) = (published("qwen3"), History::default());
    history.say("user");
    history.call(&[0, 1], false, false);
    let [user, turn, first, second] = &history.chat[..] else { unreachable!() };
    let results = |messages: &[&Value]| {
        let (found, _) = prompt(&text, Chat, &json!({ "messages": messages }))?;
        let each = found.split("<tool_response>").skip(1);
        let each = each.map(|it| it.split('<').next().unwrap().trim().to_owned());
        Ok::<_, Problem>(Vec::from_iter(each))
    };
    assert_eq!(results(&[user, turn, second]).unwrap(), ["(no result)", "got-1."]);
    assert_eq!(results(&[user, turn, second, user, first]).unwrap(), ["got-0.", "got-1."]);
    let in_parts = results(&[user, turn, first, second, first]).unwrap();
    assert_eq!(in_parts, ["got-0.\n\ngot-0.", "got-1."]);
    let ids_reused = results(&[user, turn, second, first, turn, second, first]).unwrap();
    assert_eq!(ids_reused, ["got-0.", "got-1.", "got-0.", "got-1."]);
    let stray = json!({ "role": "tool", "tool_call_id": "nobodys", "content": "Yes" });
    assert!(results(&[user, turn, &stray]).unwrap_err().message.contains("`nobodys`"));
}

#[test]
fn what_a_template_leaves_out_in_any_case_is_refused_by_name() {
    let text =
        with_template("{% for m in messages if m.role == 'user' %}{{ m.content }}{% endfor %}");
    let mut history = History::default();
    ["user", "assistant", "user"].into_iter().for_each(|role| history.say(role));
    let refusal = prompt(&text, Chat, &json!({ "messages": history.chat })).unwrap_err();
    assert!(refusal.message.contains("would leave out the words of a message"), "{refusal:?}");
}

#[test]
fn a_long_loop_of_calls_is_served() {
    let (text, mut history) = (published("gptoss"), History::default());
    history.say("user");
    (0..600).for_each(|_| history.call(&[0], false, false));
    let [(endpoint, body), ..] = history.bodies();
    assert_eq!(history.fault_in(&prompt(&text, endpoint, &body).unwrap().0), None);
}

#[test]
fn words_beside_calls_cost_a_running_loop_none_of_its_thinking() {
    let mut history = History::default();
    history.say("user");
    (0..3).for_each(|_| history.call(&[1, 0], true, true));
    for family in ["qwen3", "gptoss"] {
        let text = published(family);
        for (endpoint, body) in history.bodies() {
            let (found, _) = prompt(&text, endpoint, &body).unwrap();
            assert_eq!(found.matches("Hm.").count(), 3, "{found}");
            let remark = "Hm.<|end|><|start|>assistant<|channel|>commentary<|message|>words-2.<|end|>\
                <|start|>assistant to=functions.";
            assert_eq!(found.contains(remark), family == "gptoss", "{found}");
        }
    }
}

#[test]
fn an_earlier_answer_that_quotes_the_end_of_thinking_stays_whole() {
    for family in ["qwen3", "qwen3_thinking_2507", "deepseek_r1_distill"] {
        let text = published(family);
        let after = |answer| {
            let user = json!({ "role": "user", "content": "Hi" });
            let messages = json!([user, { "role": "assistant", "content": answer }, user]);
            prompt(&text, Chat, &json!({ "messages": messages })).unwrap().0
        };
        let quoting = "Split at `</think>`, and keep the rest.";
        assert!(after(quoting).contains(quoting), "{family}");
        assert!(!after("<think>Hm.</think>Yes").contains("Hm."), "{family}");
    }
}

#[test]
fn a_prefill_is_words_unless_it_opens_the_thinking_itself() {
    for (family, given, end, is_thinking) in [
        ("qwen3", "It is", "<think>\n\n</think>\n\nIt is", false),
        ("qwen3_thinking_2507", "It is", "<think>\n\n</think>\n\nIt is", false),
        ("deepseek_r1_distill", "It is", "<think>\n\n</think>\n\nIt is", false),
        ("gptoss", "It is", "<|start|>assistant<|channel|>final<|message|>It is", false),
        ("qwen3_thinking_2507", "<think>\nSo", "assistant\n<think>\nSo", true),
    ] {
        let messages =
            json!([{ "role": "user", "content": "Hi" }, { "role": "assistant", "content": given }]);
        let body = json!({ "messages": messages });
        let (found, thinking) = prompt(&published(family), Messages, &body).unwrap();
        assert!(found.ends_with(end), "{family}: {found}");
        assert_eq!(matches!(thinking, Thinking::Begun(_)), is_thinking, "{family}");
    }
}

#[test]
fn a_prefill_that_comes_in_parts_is_one() {
    let (text, block) = (published("smollm2"), |it| json!({ "type": "text", "text": it }));
    let after = |parts: &[Value]| {
        let turns = parts.iter().map(|it| json!({ "role": "assistant", "content": it }));
        let messages =
            Value::from_iter([json!({ "role": "user", "content": "Hi" })].into_iter().chain(turns));
        prompt(&text, Messages, &json!({ "messages": messages })).unwrap().0
    };
    for parts in [
        vec![json!("They"), json!("'re")],
        vec![json!([block("They")]), json!([block("'re")])],
        vec![json!([block("Th"), block("ey")]), json!("'re")],
    ] {
        assert_eq!(after(&parts), after(&[json!("They're")]));
    }
}

#[test]
fn a_prefills_thinking_reaches_the_model_or_is_refused_by_name() {
    let thought = json!({ "type": "thinking", "thinking": "Hm.", "signature": "unsigned" });
    let words = json!({ "type": "text", "text": "It is" });
    let after = |family, parts: &[Value]| {
        let turns = parts.iter().map(|it| json!({ "role": "assistant", "content": it }));
        let messages =
            Value::from_iter([json!({ "role": "user", "content": "Hi" })].into_iter().chain(turns));
        prompt(&published(family), Messages, &json!({ "messages": messages }))
    };
    let tagged = "assistant\n<think>\nHm.\n</think>\n\n";
    let in_channels = "assistant<|channel|>analysis<|message|>Hm.<|end|><|start|>assistant";
    for (family, end, header) in [
        ("qwen3", tagged, ""),
        ("qwen3_thinking_2507", tagged, ""),
        ("smollm3", tagged, ""),
        ("deepseek_r1_distill", "｜><think>\nHm.\n</think>\n\n", ""),
        ("mistral_medium_3_5", "[/INST][THINK]Hm.[/THINK]", ""),
        ("gptoss", in_channels, "<|channel|>final<|message|>"),
    ] {
        let (found, thinking) = after(family, &[json!([thought])]).unwrap();
        assert!(
            found.ends_with(end) && !matches!(thinking, Thinking::Begun(_)),
            "{family}: {found}"
        );
        for parts in [vec![json!([thought, words])], vec![json!([thought]), json!("It is")]] {
            let (whole, thinking) = after(family, &parts).unwrap();
            assert_eq!(whole, format!("{found}{header}It is"));
            assert!(!matches!(thinking, Thinking::Begun(_)), "{family}");
        }
    }
    for (family, blocks) in [("qwen3", json!([words, thought])), ("smollm2", json!([thought]))] {
        let refusal = after(family, &[blocks]).unwrap_err().message;
        assert!(refusal.contains("thinking"), "{refusal}");
    }
}

fn greeting_with(tool: Value) -> Value {
    json!({ "messages": [{ "role": "user", "content": "Hi" }], "tools": [tool] })
}

#[test]
fn a_model_is_shown_all_that_is_said_of_a_tool_and_no_hint() {
    for family in ["qwen3", "smollm2"] {
        let text = published(family);
        let shown = |endpoint, tool| prompt(&text, endpoint, &greeting_with(tool)).unwrap().0;
        let with_example = json!({ "name": "go", "input_examples": [{ "to": "Oslo" }] });
        assert!(shown(Messages, with_example).contains("Oslo"));

        let hint = json!({ "type": "ephemeral" });
        let function = json!({ "name": "go", "cache_control": hint });
        let hinted = json!({ "type": "function", "function": function, "cache_control": hint });
        assert!(!shown(Chat, hinted).contains("ephemeral"));

        let long = ["100000000000000000001", "-340282366920938463463374607431768211457"];
        let body = greeting_with(json!({ "name": "go", "input_schema": { "examples": ["LONG"] } }));
        let body = body.to_string().replace("\"LONG\"", &long.join(","));
        let (found, _) = prompt(&text, Messages, &body).unwrap();
        assert!(long.iter().all(|it| found.contains(it)), "{found}");
    }
}

#[test]
fn an_empty_last_turn_makes_no_prefill_of_the_answer_before_it() {
    let (text, mut history) = (published("smollm2"), History::default());
    ["user", "assistant"].into_iter().for_each(|role| history.say(role));
    history.messages.push(json!({ "role": "user", "content": [] }));
    let (found, _) = prompt(&text, Messages, &json!({ "messages": history.messages })).unwrap();
    assert!(found.ends_with("<|im_start|>assistant\n"), "{found}");
}

#[test]
fn a_second_template_for_tools_loses_no_calls_and_hides_no_fault() {
    let with_second = |source| {
        let mut metadata = tiny().metadata;
        metadata.set_text("tokenizer.chat_template.tool_use", source);
        Text::new(&metadata).unwrap()
    };
    let mut history = History::default();
    history.say("user");
    history.call(&[0, 1], false, false);
    let [(endpoint, mut body), ..] = history.bodies();
    let refusal = prompt(&with_second("{% include 'more' %}"), endpoint, &body).unwrap_err();
    assert!(refusal.message.contains("`include`"), "{refusal:?}");

    let text = with_second(
        "{{ tools | tojson }}{% for m in messages %}({{ m.content }}\
         {% for it in m.tool_calls or [] %}<{{ it.function | tojson }}>{% endfor %}){% endfor %}",
    );
    body["tool_choice"] = "none".into();
    let (found, _) = prompt(&text, endpoint, &body).unwrap();
    assert!(
        text.calls().is_native && found.contains("asked-0.") && found.contains("asked-1."),
        "{found}"
    );
}

#[test]
fn a_template_is_given_the_token_for_padding() {
    let mut metadata = tiny().metadata;
    metadata.set_text("tokenizer.chat_template", "{{ pad_token }}{{ messages[0].content }}");
    metadata.set_integer("tokenizer.ggml.padding_token_id", 1);
    let body = json!({ "messages": [{ "role": "user", "content": "Hi" }] });
    assert_eq!(prompt(&Text::new(&metadata).unwrap(), Chat, &body).unwrap().0, "<|im_start|>Hi");
}
