//! What a model thinks, apart from what it answers.

use hearthmesh_text::{Allowed, CallReader, Part, Text, Thinking, Tool};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Map, json};

use crate::with_template;

const CALL: &str = "<tool_call>\n{\"name\": \"go\", \"arguments\": {}}\n</tool_call>";

/// The thinking and the answer that a user gets of `said`, if it comes in pieces of `size` bytes.
fn read(text: &Text, thinking: Thinking, said: &str, size: usize) -> [String; 2] {
    let tools = vec![Tool::new("go", &json!({}), true).unwrap()];
    let (allowed, stops) = (Allowed { tools, thinking, ..Allowed::default() }, ["STOP".to_owned()]);
    let (mut decoder, mut reader) =
        (text.calls().decoder(&allowed), CallReader::new(text.calls(), &allowed));
    let mut parts = Vec::new();
    for bytes in said.as_bytes().chunks(size) {
        let (shown, stopped) = decoder.push(bytes, &stops);
        parts.extend(reader.push(&shown, false));
        if stopped {
            break;
        }
    }
    parts.extend(reader.push(&decoder.finish(&stops).0, true));
    let [mut thought, mut answer] = [String::new(), String::new()];
    for part in parts {
        match part {
            Part::Thought(more) => thought += &more,
            Part::Words(more) => answer += &more,
            Part::Call(name) => answer += &format!("|{name}"),
            Part::Argument(letter) => answer.push(letter),
        }
    }
    [thought, answer]
}

#[test]
fn thinking_is_told_from_the_answer_however_the_text_is_cut() {
    let text = with_template("{{ messages[0].content.split('</think>')[-1] }}");
    let (calls_in_thought, calls_after) =
        (format!("{CALL}</think>No"), format!("Go</think>\n\n{CALL}"));
    for (prompt, said, wanted) in [
        (
            "<think>\n",
            "Hm é.\n\nSo.\n</think>\n\nYes </think> <think>",
            ["Hm é.\n\nSo.", "Yes </think> <think>"],
        ),
        ("<think>\n", "<think>\nHm</think>Yes", ["Hm", "Yes"]),
        ("<think>\n", "Cut short </thi", ["Cut short </thi", ""]),
        ("<think>\n", "<thi", ["<thi", ""]),
        ("<think>\n", "a STOP b</think>c STOP d", ["a STOP b", "c "]),
        ("<think>\n", &calls_in_thought, [CALL, "No"]),
        ("<think>\n", &calls_after, ["Go", "|go{}"]),
        ("assistant\n", "\n<think>\n\n</think>\n\nYes", ["", "Yes"]),
        ("assistant\n", "<think>a <</think>b", ["a <", "b"]),
        ("assistant\n", " <thin air", ["", " <thin air"]),
        ("assistant\n", "<thi", ["", "<thi"]),
        ("assistant\n", "</think>\nYes", ["", "Yes"]),
        ("assistant\n", "</thin air", ["", "</thin air"]),
        ("assistant\n", "Say <think>so</think>", ["", "Say <think>so</think>"]),
        ("<think>\n\n</think>\n\n", "<think>a</think>", ["", "<think>a</think>"]),
    ] {
        for size in 1..=said.len() {
            assert_eq!(read(&text, text.thinking(prompt), said, size), wanted, "{said} by {size}");
        }
    }
}

#[test]
fn any_text_is_split_alike_however_it_is_cut() {
    let (text, mut rng) = (with_template("<think>"), StdRng::seed_from_u64(0));
    let pieces =
        ["<think>", "</think>", "<", "</", "think", ">", " ", "\n", "é", "STOP", "ST", CALL];
    for _ in 0..3000 {
        let count = rng.random_range(1..8);
        let said: String = (0..count).map(|_| *pieces.choose(&mut rng).unwrap()).collect();
        let thinking = text.thinking(["<think>", ""].choose(&mut rng).unwrap());
        let whole = read(&text, thinking, &said, said.len());
        assert_eq!(read(&text, thinking, &said, rng.random_range(1..4)), whole, "{said:?}");
        assert!(said.contains(&whole[0]) && !whole[0].contains("</think>"), "{said:?}");
    }
}

#[test]
fn only_a_template_that_names_the_marks_thinks() {
    let plain = with_template("{{ messages[0].content }}");
    assert_eq!((plain.thinks(), plain.thinking("<think>")), (false, Thinking::None));
    let text = with_template("[THINK]");
    assert_eq!(read(&text, text.thinking("Hi"), "[THINK]a[/THINK]b", 1), ["a", "b"]);
}

#[test]
fn earlier_thinking_goes_where_the_template_reads_it() {
    for key in ["m.reasoning_content", "m.thinking", "m['reasoning']"] {
        let text = with_template(&format!(
            "{{% for m in messages %}}{{{{ {key} }}}} {{{{ m.content }}}}{{% endfor %}}"
        ));
        let turn = json!({ "role": "assistant", "content": "Yes", "reasoning_content": "Hm" });
        assert_eq!(text.conversation(vec![turn], vec![], Map::new(), 0).unwrap(), "Hm Yes");
    }
}

#[test]
fn every_message_of_an_answer_in_channels_is_read_for_what_it_is() {
    let text = with_template("<|channel|>final<|message|>");
    let message = |header: &str, said: &str| format!("{header}<|message|>{said}");
    let [first, second] = ["a STOP", "b STOP"].map(|it| message("<|channel|>analysis", it));
    let remark = message("<|channel|>commentary", "Wait.");
    let words = message("<|channel|>final", "Yes STOP no");
    let mut cases = vec![
        (vec![first.clone(), second.clone(), words.clone()], ["a STOP\n\nb STOP", "Yes "]),
        (vec![remark.clone(), first.clone(), words], ["a STOP", "Wait.Yes "]),
    ];
    for format in ["<|constrain|>json", " <|constrain|>JSON", " json", " <|constrain|> code"] {
        let [thought, words] = [("analysis", "b"), ("final", "{}")]
            .map(|(channel, said)| message(&format!("<|channel|>{channel}{format}"), said));
        cases.push((vec![thought, words], ["b", "{}"]));
    }
    let quoting = "Write <|channel|>final first";
    cases.push((vec![message("<|channel|>final", quoting)], ["", quoting]));
    for header in [
        " to=functions.go<|channel|>commentary json",
        " to=functions.go<|channel|>commentary <|constrain|>json",
        "<|channel|>commentary to=functions.go<|constrain|>json",
        "<|channel|>commentary to=functions.go",
        "<|channel|>analysis to=functions.go code",
    ] {
        let call = message(header, r#"{"a":"STOP"}"#);
        cases.push((vec![call.clone()], ["", r#"|go{"a":"STOP"}"#]));
        let all = vec![first.clone(), second.clone(), remark.clone(), call];
        cases.push((all, ["a STOP\n\nb STOP", r#"Wait.|go{"a":"STOP"}"#]));
    }
    for (messages, wanted) in cases {
        let said = messages.join("<|end|><|start|>assistant");
        for size in 1..=said.len() {
            assert_eq!(read(&text, text.thinking(""), &said, size), wanted, "{said} by {size}");
        }
    }
}

#[test]
fn gemma_4_thinks_in_a_channel_of_its_own() {
    let text = with_template("{{ messages[0].content.split('<channel|>')[-1] }}");
    let said = "<|channel>thought\nHm.\n<channel|>Yes";
    assert_eq!(read(&text, text.thinking("<|turn>model\n"), said, 3), ["Hm.", "Yes"]);
    assert_eq!(text.thinking("<|channel>thought\n<channel|>"), Thinking::None);
}
