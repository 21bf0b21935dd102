//! Conversations that OpenAI's API takes, on templates that each have a rule of real ones.

use hearthmesh_text::{Text, TextError};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Map, Value, json};

use crate::with_template;

/// For each rule, when a message `m` breaks it. `n.turns` counts the earlier turns that are words.
const RULES: [&str; 7] = [
    "m.tool_calls and m.tool_calls[-1].id | length != 9 or m.role == 'tool' and m.tool_call_id | length != 9",
    "m.tool_calls and m.tool_calls | length > 1",
    "m.role == 'system' and not loop.first",
    "m.role == 'system'",
    "m.role == 'assistant' and not messages[:loop.index] | selectattr('role', 'eq', 'user') | list",
    "m.role in ['user', 'assistant'] and not m.tool_calls and (m.role == 'user') != (n.turns % 2 == 0)",
    "m.role == 'assistant' and not m.content and not m.tool_calls",
];

fn choosy(rules: &[&str]) -> Text {
    let source = "{% for it in tools or [] %}{{ it.function.name + ': ' + it.function.description }}{% endfor %}\
        {% set n = namespace(turns=0) %}{% for m in messages %}\
        {% if RULES %}{{ raise_exception('not so') }}{% endif %}\
        {% if m.role in ['user', 'assistant'] and not m.tool_calls %}{% set n.turns = n.turns + 1 %}{% endif %}\
        ({{ m.role }} {{ m.content }}{% for it in m.tool_calls or [] %}<{{ it.function | tojson }}>{% endfor %})\
        {% endfor %}";
    let broken: String = rules.iter().map(|it| format!(" or ({it})")).collect();
    let text = with_template(&source.replace("RULES", &format!("false{broken}")));
    assert!(text.calls().is_native);
    text
}

fn said(role: &str, content: &str) -> Value {
    json!({ "role": role, "content": content })
}

/// A turn that calls the tools of these `names`, and their results.
fn called(names: &[String]) -> Vec<Value> {
    let id = |name| format!("call_of_{name}");
    let call = |name| json!({ "id": id(name), "function": { "name": name, "arguments": {} } });
    let result = |name| json!({ "role": "tool", "tool_call_id": id(name), "content": format!("got-{name}") });
    let calls = json!({ "role": "assistant", "content": "", "tool_calls": names.iter().map(call).collect::<Value>() });
    [calls].into_iter().chain(names.iter().map(result)).collect()
}

fn prompt(text: &Text, messages: &[Value]) -> Result<String, TextError> {
    text.conversation(messages.to_vec(), vec![], Map::new(), 0)
}

#[test]
fn any_history_is_served_under_any_rules_and_keeps_its_words_in_order() {
    let mut rng = StdRng::seed_from_u64(0);
    for chosen in 0..1 << RULES.len() {
        let rules = RULES.iter().enumerate().filter(|(at, _)| chosen >> at & 1 == 1);
        let rules: Vec<_> = rules.map(|(_, rule)| *rule).collect();
        let text = choosy(&rules);
        for _ in 0..10 {
            let mut messages = Vec::new();
            for turn in 0..rng.random_range(1..7) {
                match ["system", "user", "assistant"].get(rng.random_range(0..4)) {
                    Some(role) if rng.random_ratio(1, 8) => messages.push(said(role, "")),
                    Some(role) => messages.push(said(role, &format!("words-{turn}"))),
                    None => messages.extend(called(
                        &[format!("a{turn}"), format!("b{turn}")][rng.random_range(0..2)..],
                    )),
                }
            }
            let found = prompt(&text, &messages)
                .unwrap_or_else(|why| panic!("{why}: {rules:?} {messages:?}"));
            let words =
                messages.iter().filter_map(|it| it["content"].as_str()).filter(|it| !it.is_empty());
            let places: Vec<_> = words.map(|it| found.find(it).expect(&found)).collect();
            assert!(places.is_sorted() && !found.contains("<tool_response>"), "{found}");
        }
    }
}

#[test]
fn a_history_is_changed_only_in_the_ways_that_its_template_needs() {
    let user = said("user", "Hi");
    let messages = [vec![user.clone(), user], called(&["a".into(), "b".into()])].concat();
    let [a, b] = ["a", "b"].map(|it| format!(r#"<{{"name": "{it}", "arguments": {{}}}}>"#));
    for (rule, wanted) in [
        (RULES[0], format!("(user Hi)(user Hi)(assistant {a}{b})(tool got-a)(tool got-b)")),
        (
            RULES[1],
            format!("(user Hi)(user Hi)(assistant {a})(tool got-a)(assistant {b})(tool got-b)"),
        ),
        (RULES[5], format!("(user Hi\n\nHi)(assistant {a}{b})(tool got-a)(tool got-b)")),
    ] {
        assert_eq!(prompt(&choosy(&[rule]), &messages).unwrap(), wanted);
    }
}

#[test]
fn no_system_message_is_lost_to_a_template_that_keeps_only_the_first() {
    let text = with_template(
        "{% for m in messages %}{% if loop.first or m.role != 'system' %}({{ m.role }} {{ m.content }}){% endif %}{% endfor %}",
    );
    let messages =
        [said("system", "a"), said("system", "b"), said("user", "c"), said("system", "d")];
    assert_eq!(prompt(&text, &messages).unwrap(), "(system a\n\nb)(user c)(user d)");
}

#[test]
fn a_tool_that_the_template_cannot_write_is_spelt_out() {
    let tools = vec![json!({ "type": "function", "function": { "name": "undescribed" } })];
    let found = choosy(&[]).conversation(vec![said("user", "Hi")], tools, Map::new(), 0).unwrap();
    assert!(found.contains(r#"{"name":"undescribed"}"#) && found.ends_with("Hi)"), "{found}");
}

#[test]
fn a_refusal_that_no_fit_mends_is_passed_on() {
    let refusal = prompt(&choosy(&["m.content == 'Boo'"]), &[said("user", "Boo")]);
    assert_eq!(refusal, Err(TextError::Refused("not so".into())));
}

#[test]
fn a_template_that_teaches_calls_but_writes_none_still_lists_the_tools_itself() {
    let text = with_template(
        "{% for it in tools or [] %}Put {{ it.function.name }} in <tool_call>.{% endfor %}{# <think> #}\
         {% for m in messages %}({{ m.role }} {{ m.content }}){% endfor %}",
    );
    let tools = vec![json!({ "type": "function", "function": { "name": "add" } })];
    let mut messages = [vec![said("user", "Hi")], called(&["add".into()])].concat();
    messages[1]["reasoning_content"] = "So.".into();
    let call = "<think>\nSo.\n</think>\n\n<tool_call>\n{\"name\": \"add\", \"arguments\": {}}\n</tool_call>";
    assert_eq!(
        text.conversation(messages, tools, Map::new(), 0).unwrap(),
        format!("Put add in <tool_call>.(user Hi)(assistant {call})(tool got-add)")
    );
}
