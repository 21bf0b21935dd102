//! What may stand around an answer's JSON: words, thinking and the marks of calls.

use hearthmesh_model::language::tiny;
use hearthmesh_text::{Allowed, CallReader, Part, Text, Tool};
use serde_json::{Value, json};

use super::{TEXT, TOKENS, given, plan, published, tokens_in, under};
use crate::{
    Choice, Verdict,
    parser::{Tokens, vocabulary},
    plan::{Plan, Terms, Wishes},
    shaper::Shaper,
};

#[test]
fn a_flipped_bit_in_a_grammars_vocabulary_fails_the_answers_that_have_that_token() {
    let (mut tokens, seven) =
        (Tokens::new(vocabulary(&TEXT)).unwrap(), TEXT.encode("7").unwrap()[0]);
    tokens.words[seven as usize][0] ^= 1;
    let (format, allowed) = (TEXT.calls().clone(), under(&json!({ "type": "integer" })));
    let plan = Plan::new(&tokens, Terms { format, allowed, wishes: Wishes::default() }).unwrap();
    assert_eq!(given(&plan, "1").unwrap(), "1");
    assert!(given(&plan, "7").unwrap_err().unwrap().why.contains("damaged"));
}

#[test]
fn a_model_that_has_to_be_led_to_a_call_is_led_through_the_templates_spelling_to_a_tool_on_offer() {
    let tools = ["go", "stay"].map(|it| Tool::new(it, &Value::Null, false).unwrap()).into();
    let plan =
        plan(&TEXT, &Allowed { tools, must_call: true, ..Allowed::default() }, false).unwrap();
    // `x` could begin a name of its own.
    let (mut shaper, own, mut text) =
        (Shaper::new(&plan), TEXT.encode("x").unwrap()[0], Vec::new());
    while let Verdict::Banned(mask) = shaper.offer(Choice { own, instead: None }, false) {
        let instead = tokens_in(&mask).into_iter().min_by_key(|it| &TOKENS.words[*it as usize]);
        let Verdict::Taken(step) = shaper.offer(Choice { own, instead }, false) else { panic!() };
        text.extend(step.text);
    }
    assert_eq!(
        String::from_utf8(text).unwrap(),
        "<tool_call>\n{\"name\": \"go\", \"arguments\": {"
    );
}

#[test]
fn a_model_that_spells_a_call_in_its_own_way_is_led_to_no_name_of_its_own() {
    let tools = vec![Tool::new("go", &Value::Null, false).unwrap()];
    let plan =
        plan(&TEXT, &Allowed { tools, must_call: true, ..Allowed::default() }, false).unwrap();
    let mut shaper = Shaper::new(&plan);
    let verdicts = TEXT.encode("<tool_call>{\"name\":\"\n").unwrap().into_iter();
    let verdicts =
        Vec::from_iter(verdicts.map(|own| shaper.offer(Choice { own, instead: None }, false)));
    let Some(Verdict::Banned(mask)) = verdicts.last() else { panic!("{verdicts:?}") };
    assert!(tokens_in(mask).iter().all(|it| TOKENS.words[*it as usize][0] == b'g'));
}

#[test]
fn a_model_that_may_call_is_free_until_it_begins_to() {
    let schema = json!({ "properties": { "to": { "type": "string" } }, "type": "object" });
    let tools = ["go", "go_on"].map(|name| Tool::new(name, &schema, true).unwrap()).to_vec();
    let call = |name, to: Value| call(name, &json!({ "to": to }).to_string());
    let (one, other) = (call("go", json!("}\\\"{")), call("go_on", json!("é")));
    for (said, parallel, wanted) in [
        ("<tool_call>{body}".to_owned(), true, Some("<tool_call>{body}")),
        ("a <tool> <tool_c".to_owned(), true, Some("a <tool> <tool_c")),
        (format!("<<{one}\n{other}"), true, Some(r#"<<|go{"to":"}\\\"{"}|go_on{"to":"é"}"#)),
        (format!("{one}\n{other}"), false, None),
        (
            format!("{other}{other}").replace([' ', '\n'], ""),
            true,
            Some(r#"|go_on{"to":"é"}|go_on{"to":"é"}"#),
        ),
        (
            other.replace("{\"name", "{\n  \"name").replace(", ", ",\n  "),
            true,
            Some(r#"|go_on{"to":"é"}"#),
        ),
        (r#"<tool_call>{"arguments": {}, "name": "go"}</tool_call>"#.into(), true, None),
        (format!("So {}", call("stay", json!(""))), true, None),
        (format!("So {}", call("go", json!(1))), true, None),
        (one[..one.len() - 1].to_owned(), true, None),
    ] {
        let allowed = Allowed { tools: tools.clone(), parallel, ..Allowed::default() };
        assert_eq!(read(&TEXT, &allowed, &said).as_deref(), wanted, "{said}");
    }
}

#[test]
fn a_call_to_a_tool_that_is_not_on_offer_keeps_its_name() {
    let tools = vec![Tool::new("charge", &Value::Null, false).unwrap()];
    let allowed = Allowed { tools, ..Allowed::default() };
    let given = read(&TEXT, &allowed, &call("refund", "{}"));
    assert_eq!(given.as_deref(), Some("|refund{}"));
}

#[test]
fn a_call_in_a_format_that_cannot_be_read_is_refused_by_name() {
    let tools = vec![Tool::new("go", &Value::Null, false).unwrap()];
    for (family, start) in [
        ("qwen3_coder", "<tool_call>\n<function=go"),
        ("qwen3_coder", "I will.\n<function=go"),
        ("qwen3_coder_next", "<tool_call>\n<function=go"),
        ("minicpm5", "<function name=\"go"),
        ("glm4moe", "<tool_call>go"),
    ] {
        let text = published(family);
        let allowed =
            Allowed { tools: tools.clone(), thinking: text.thinking(""), ..Allowed::default() };
        let plan = plan(&text, &allowed, false).unwrap();
        let refusal = |said: String| given(&plan, &said).expect_err(family).unwrap().why;
        let mark = start.lines().last().unwrap();
        assert!(refusal(format!("{start}>")).contains(mark));
        assert!(
            refusal(format!("{start}ne>")).contains(&format!("{mark}ne")),
            "it is not on offer"
        );

        for quoted in [format!("Write `{mark}ne>`."), format!("```\n{mark}ne>\n```")] {
            assert_eq!(read(&text, &allowed, &quoted), Some(quoted));
        }
        assert_eq!(read(&text, &allowed, &call("go", "{}")).as_deref(), Some("|go{}"));
    }
}

/// What a user gets of all that is `said`, if none of it is banned and it ends well.
fn read(text: &Text, allowed: &Allowed, said: &str) -> Option<String> {
    read_as(text, allowed, false, said)
}

fn read_as(text: &Text, allowed: &Allowed, coerces: bool, said: &str) -> Option<String> {
    let said = &given(&plan(text, allowed, coerces).unwrap(), said).ok()?;
    let parts = CallReader::new(text.calls(), allowed).push(said, true).into_iter();
    let read = parts.map(|part| match part {
        Part::Thought(thought) => format!("({thought})"),
        Part::Words(words) => words,
        Part::Call(name) => format!("|{name}"),
        Part::Argument(letter) => letter.into(),
    });
    Some(read.collect())
}

fn call(name: &str, arguments: &str) -> String {
    format!("<tool_call>\n{{\"name\": \"{name}\", \"arguments\": {arguments}}}\n</tool_call>")
}

#[test]
fn thinking_is_free_and_what_follows_it_has_its_form() {
    let mut metadata = tiny().metadata;
    metadata.set_text("tokenizer.chat_template", "<think>");
    let text = Text::new(&metadata).unwrap();
    let (begun, optional) = (text.thinking("<think>\n"), text.thinking(""));
    let json = Allowed { schema: Some(json!({ "type": "integer" })), ..Allowed::default() };
    let may =
        Allowed { tools: vec![Tool::new("go", &Value::Null, true).unwrap()], ..Allowed::default() };
    let must = Allowed { must_call: true, ..may.clone() };
    let (go, stay) = (call("go", "{}"), call("stay", "{}"));
    for (allowed, thinking, said, wanted) in [
        (&json, begun, "a 1\n</think>\n\n7".to_owned(), Some("(a 1)7".to_owned())),
        (&json, begun, "7".into(), None),
        (&json, begun, "a</think>b".into(), None),
        (&json, optional, "<think>a</think>7".into(), Some("(a)7".into())),
        (&json, optional, "\n<think>a</think>7".into(), Some("(a)7".into())),
        (&json, optional, "7".into(), Some("7".into())),
        (&must, begun, format!("a</think>\n\n{go}"), Some("(a)|go{}".into())),
        (&must, begun, "a</think>b".into(), None),
        (&must, optional, go.clone(), Some("|go{}".into())),
        (&may, begun, "cut short".into(), Some("(cut short)".into())),
        (&may, begun, format!("{stay}</think>b{go}"), Some(format!("({stay})b|go{{}}"))),
        (&may, optional, format!("\n<think>{stay}</think>b"), Some(format!("({stay})b"))),
        (&may, optional, format!("<think>a</think>{stay}"), None),
        (&may, optional, format!("b <think>{stay}"), None),
        (&may, optional, format!("b{go}"), Some("b|go{}".into())),
    ] {
        let allowed = Allowed { thinking, ..allowed.clone() };
        assert_eq!(read(&text, &allowed, &said), wanted, "{said}");
    }
}

#[test]
fn thinking_is_told_from_a_list_and_from_a_call_that_has_no_mark() {
    let template = "{{ tools | tojson }}{# [THINK] #}{% for m in messages %}({{ m.content }}\
        {% if m.tool_calls %}{{ m.tool_calls[0].function | tojson }}{% endif %}){% endfor %}";
    let mut metadata = tiny().metadata;
    metadata.set_text("tokenizer.chat_template", template);
    let text = Text::new(&metadata).unwrap();
    let thinks = Allowed { thinking: text.thinking(""), ..Allowed::default() };
    let list = Allowed { schema: Some(json!({ "type": "array" })), ..thinks.clone() };
    let may = Allowed { tools: vec![Tool::new("go", &Value::Null, true).unwrap()], ..thinks };
    for (allowed, said, wanted) in [
        (&list, "[1]", Some("[1]")),
        (&list, "[THINK]a[/THINK][1]", Some("(a)[1]")),
        (&may, "[THINK]a[/THINK]\n\n{\"name\": \"go\", \"arguments\": {}}", Some("(a)|go{}")),
        (&may, "[THINK]a[/THINK]\n\n{\"name\": \"go\", \"arguments\": []}", None),
        (&may, r#"{"name":"go","arguments":{}}"#, Some("|go{}")),
        (&may, r#"{"name": "Ada", "age": 3}"#, Some(r#"{"name": "Ada", "age": 3}"#)),
        (&may, r#"{"name": "go", "age": 3}"#, Some(r#"{"name": "go", "age": 3}"#)),
        (&may, "[THINK]a[/THINK]b", Some("(a)b")),
    ] {
        assert_eq!(read(&text, allowed, said).as_deref(), wanted, "{said}");
    }
}

#[test]
fn a_call_in_channels_is_held_to_its_schema_under_any_header() {
    let mut metadata = tiny().metadata;
    metadata.set_text("tokenizer.chat_template", "<|channel|>final<|message|>");
    let text = Text::new(&metadata).unwrap();
    let tools = vec![Tool::new("go", &Value::Null, true).unwrap()];
    let allowed = Allowed { tools, thinking: text.thinking(""), ..Allowed::default() };
    let thought = "<|channel|>analysis<|message|>a<|end|><|start|>assistant";
    for header in
        [" to=functions.go<|channel|>commentary json", "<|channel|>analysis to=functions.go"]
    {
        for (thoughts, wanted) in [(0, "|go{}"), (1, "(a)|go{}"), (2, "(a)(\n\na)|go{}")] {
            let said = format!("{}{header}<|message|>", thought.repeat(thoughts));
            assert_eq!(read(&text, &allowed, &format!("{said}{{}}")).as_deref(), Some(wanted));
            assert_eq!(read(&text, &allowed, &format!("{said}[]")), None, "{said}");
        }
    }
}

#[test]
fn a_tool_that_is_not_strict_is_coerced_as_far_as_it_can_be_followed() {
    let word = json!({ "type": "string" });
    let having = |it: &Value| json!({ "properties": { "v": it }, "required": ["v"] });
    let plain = having(&json!({ "type": "string", "pattern": "^a$" }));
    // Each with a value that fits, and one that even its outline forbids.
    for (schema, fitting, unfit) in [
        (json!({ "type": "array", "items": word, "uniqueItems": true }), r#"["a"]"#, Some("[1]")),
        (
            json!({ "type": "object", "propertyNames": word, "additionalProperties": word }),
            "{}",
            Some("1"),
        ),
        (json!({ "type": "string", "format": "path" }), r#""/""#, Some("1")),
        (json!({ "type": "string", "pattern": "^(?!-)[a-z-]+$" }), r#""a""#, Some("1")),
        (
            json!({ "oneOf": [having(&word), { "required": ["w"], "type": "object" }], "type": "object" }),
            r#"{"w":1}"#,
            Some("1"),
        ),
        (json!({ "type": "string", "not": { "const": "" } }), r#""a""#, Some("1")),
        (json!({ "type": "string", "required": true, "nullable": true }), r#""a""#, Some("1")),
        (
            json!({ "type": "integer", "enum": [1_u64 << 60 | 1] }),
            "1152921504606846977",
            Some("[]"),
        ),
        (json!({ "type": "any" }), "1", None),
        (json!({ "$ref": "#/$defs/Lost" }), "1", None),
        (json!({ "$ref": "schemas/elsewhere.json" }), "1", None),
        (json!({ "not": {} }), "1", None),
    ] {
        let offer = |is_strict| {
            let tools = [("odd", &having(&schema), is_strict), ("plain", &plain, false)];
            let tools =
                tools.map(|(name, schema, is_strict)| Tool::new(name, schema, is_strict).unwrap());
            Allowed { tools: tools.into(), ..Allowed::default() }
        };
        let (text, allowed) = (&*TEXT, offer(false));
        let may_call = |name, value: &str| {
            read_as(text, &allowed, true, &call(name, &format!(r#"{{"v":{value}}}"#))).is_some()
        };
        assert!(may_call("odd", fitting), "{schema}");
        assert!(unfit.is_none() || !may_call("odd", unfit.unwrap_or_default()), "{schema}");
        assert!(may_call("plain", r#""a""#) && !may_call("plain", r#""b""#));
        let refusal = plan(text, &offer(true), true).err().unwrap().to_string();
        assert!(refusal.starts_with("in the tool `odd`"), "{refusal}");
    }
}
