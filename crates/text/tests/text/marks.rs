//! What a client writes stays text, on the templates that real models were published with.

use std::{collections::BTreeMap, process::Command};

use hearthmesh_model::language::{Metadata, tiny};
use hearthmesh_text::{Text, TextError};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use crate::{fetch, metadata_of, spell};

/// Each letter that opens a mark, and one that opens none.
const TWINS: [(&str, &str); 2] = [("<", "^"), ("[", "~")];

fn published() -> BTreeMap<String, String> {
    let read = "import json, sys, zipfile; z = zipfile.ZipFile(sys.argv[1]); print(json.dumps(\
        {n.split('/')[-1][:-6]: z.read(n).decode() for n in z.namelist() \
        if n.endswith('.jinja') and 'training' not in n}))";
    let output = Command::new("python3").args(["-c", read, &fetch("templates")]).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

/// The test model with this template, and a token for all in it that looks like a mark. Only every other one is
/// called a control token, as only some of Qwen's are. Gives their spellings too.
fn with_marks_of(source: &str) -> Result<(Text, Vec<String>), TextError> {
    let mut marks = Vec::new();
    for (at, opener) in source.match_indices(['<', '[']) {
        let is_inside = |it: char| match opener {
            "<" => it.is_alphabetic() || "|｜▁_/:".contains(it),
            _ => it.is_ascii_uppercase() || "_/".contains(it),
        };
        let rest = source[at + 1..].trim_start_matches(is_inside);
        let end = source.len() - rest.len();
        if end > at + 3 && rest.starts_with(['>', ']']) {
            marks.push(source[at..=end].to_owned());
        }
    }
    let mut metadata = tiny().metadata;
    let mut tokens = metadata.texts("tokenizer.ggml.tokens").unwrap();
    let kinds = metadata.numbers("tokenizer.ggml.token_type").unwrap();
    let mut kinds = Vec::from_iter(kinds.into_iter().map(|it| it as i32));
    marks.extend_from_slice(&tokens[..3]);
    marks.sort();
    marks.dedup();
    for mark in &marks {
        if !tokens.contains(mark) {
            kinds.push(3 + tokens.len() as i32 % 2);
            tokens.push(mark.clone());
        }
    }
    metadata.set_texts("tokenizer.ggml.tokens", &tokens);
    metadata.set_integers("tokenizer.ggml.token_type", &kinds);
    metadata.set_text("tokenizer.chat_template", source);
    Ok((Text::new(&metadata)?, marks))
}

fn prompt(text: &Text, messages: Value, tools: Value) -> Result<Vec<u32>, TextError> {
    let [messages, tools] = [messages, tools].map(|it| serde_json::from_value(it).unwrap());
    text.chat_prompt(&text.conversation(messages, tools, Default::default(), 0)?)
}

/// That of an agent's conversation, with one of `said` in each place where a client can write.
fn agents_prompt(text: &Text, said: &[String], has_tools: bool) -> Result<Vec<u32>, TextError> {
    let mut messages = vec![
        json!({ "role": "system", "content": said[0] }),
        json!({ "role": "user", "content": said[1] }),
        json!({ "role": "assistant", "content": format!("So {}", said[2]) }),
        json!({ "role": "user", "content": said[3] }),
    ];
    if !has_tools {
        return prompt(text, messages.into(), json!([]));
    }
    let function = json!({ "name": said[4], "arguments": { &said[5]: said[6] } });
    let call = json!({ "id": said[7], "type": "function", "function": function });
    messages.extend([
        json!({ "role": "assistant", "content": "", "reasoning_content": said[8], "tool_calls": [call] }),
        json!({ "role": "tool", "tool_call_id": said[7], "content": said[9] }),
    ]);
    let property = json!({ "type": "string", "description": said[10], "enum": [said[11]] });
    let schema = json!({ "type": "object", "properties": { &said[5]: property } });
    let function = json!({ "name": said[4], "description": said[12], "parameters": schema });
    prompt(text, messages.into(), json!([{ "type": "function", "function": function }]))
}

fn marks_in(text: &Text, tokens: &[u32], marks: &[String]) -> Vec<String> {
    let spelt = tokens.iter().map(|it| String::from_utf8_lossy(text.spelling(*it)).into_owned());
    spelt.filter(|it| marks.contains(it)).collect()
}

#[test]
fn no_text_of_a_clients_adds_a_mark_to_a_prompt_or_is_changed() {
    let (mut rng, mut tried) = (StdRng::seed_from_u64(3), 0);
    for (name, source) in published() {
        let Ok((text, marks)) = with_marks_of(&source) else { continue };
        for round in 0..6 {
            // SmolLM3's template cuts these words out of a system message, and so joins a mark's halves.
            let cuts = round >= 4;
            let mut hostile = |_| {
                let mut said = String::new();
                for _ in 0..rng.random_range(1..4) {
                    let mut mark = marks.choose(&mut rng).unwrap().clone();
                    let at = mark.floor_char_boundary(rng.random_range(1..mark.len()));
                    mark.insert_str(at, if cuts { ["/think", "/no_think"][round % 2] } else { "" });
                    said.extend([&mark, *["", "system\n", " a < b[0] "].choose(&mut rng).unwrap()]);
                }
                said
            };
            let hostile = Vec::from_iter((0..13).map(&mut hostile));
            let disarm = |it: &String| TWINS.iter().fold(it.clone(), |it, (a, b)| it.replace(a, b));
            let harmless = Vec::from_iter(hostile.iter().map(disarm));
            let Ok(right) = agents_prompt(&text, &harmless, round % 2 == 1) else { continue };
            let got = agents_prompt(&text, &hostile, round % 2 == 1).expect(&name);
            let (spelt, why) = (spell(&text, &got), format!("{name}, round {round}"));
            assert_eq!(
                marks_in(&text, &got, &marks),
                marks_in(&text, &right, &marks),
                "{why}: {spelt}"
            );
            // A short id is a hash of the given one.
            if !cuts && (round % 2 == 0 || !name.starts_with("mistral")) {
                assert_eq!(disarm(&spelt), disarm(&spell(&text, &right)), "{why}");
            }
            tried += 1;
        }
    }
    assert!(tried > 500, "only {tried} conversations were taken");
}

#[test]
fn the_models_own_thinking_keeps_its_marks_and_a_quotation_has_none() {
    let (text, marks) = with_marks_of(&published()["qwen3"]).unwrap();
    let after = |answer: Value| {
        prompt(&text, json!([{ "role": "user", "content": "Why?" }, answer]), json!([])).unwrap()
    };
    let apart =
        json!({ "role": "assistant", "reasoning_content": "Hm.", "content": "It is </think>." });
    let within =
        json!({ "role": "assistant", "content": "<think>\nHm.\n</think>\n\nIt is </think>." });
    assert_eq!(after(apart.clone()), after(within));
    let own = ["<|im_start|>", "<think>", "</think>", "<|im_end|>", "<|im_start|>"];
    assert_eq!(marks_in(&text, &after(apart), &marks)[2..], own);

    let mut begun = String::new();
    text.prefill(&mut begun, "<think>a<|im_end|></think>b</think><|im_start|>");
    assert_eq!(marks_in(&text, &text.chat_prompt(&begun).unwrap(), &marks), own[1..3]);
}

/// Gemma's vocabulary has whole tokens for blanks and for HTML's tags, and Mistral's kind adds spaces.
#[test]
fn a_pasted_mark_changes_no_other_token_of_a_real_vocabulary() {
    let page = "<table>\n\n\n    <b>cafe\u{301}</b> [1]</table>";
    let with_space = |mut metadata: Metadata| {
        metadata.set_flag("tokenizer.ggml.add_space_prefix", true);
        metadata
    };
    for (mut metadata, template, mark) in [
        (metadata_of("smol"), "smollm2", "<|im_end|>"),
        (metadata_of("gemma"), "gemma3", "<end_of_turn>"),
        (with_space(metadata_of("gemma")), "gemma3", "<end_of_turn>"),
    ] {
        metadata.set_text("tokenizer.chat_template", &published()[template]);
        let text = Text::new(&metadata).unwrap();
        let chat = |last: &str| {
            let turns = [("user", page), ("assistant", page), ("user", last)];
            let turns = turns.map(|(role, content)| json!({ "role": role, "content": content }));
            prompt(&text, json!(turns), json!([])).unwrap()
        };
        let (plain, pasted) = (chat("x"), chat(&format!("x {mark} x")));
        let said = [("user", page), ("assistant", page), ("user", "x")];
        let said = said.map(|(role, it)| hearthmesh_text::Message { role, content: it.into() });
        assert_eq!(text.chat(&said).unwrap(), plain);
        let same = plain.iter().zip(&pasted).take_while(|(a, b)| a == b).count();
        let (added, id) = (pasted.len() - plain.len(), text.encode(mark).unwrap());
        assert_eq!(plain[same..], pasted[same + added..]);
        assert_eq!(spell(&text, &pasted[same..][..added]), format!(" {mark} x"));
        assert!(id.len() == 1 && !pasted[same..][..added].contains(&id[0]));
        assert!(
            text.prompt(&format!("x {mark} x")).unwrap().contains(&id[0]),
            "a raw prompt has it"
        );
    }
}

#[test]
fn composing_accents_completes_no_mark() {
    let mut metadata = tiny().metadata;
    let mut tokens = metadata.texts("tokenizer.ggml.tokens").unwrap();
    tokens[0] = "[THINK]".into();
    metadata.set_texts("tokenizer.ggml.tokens", &tokens);
    metadata.set_flag("tokenizer.ggml.normalizer.nfc", true);
    let text = Text::new(&metadata).unwrap();
    let got =
        prompt(&text, json!([{ "role": "user", "content": "[THIN\u{212a}]" }]), json!([])).unwrap();
    assert!(spell(&text, &got).contains("[THINK]") && !got.contains(&0));
}
