//! What a gateway signs, against what is read back from a client's files.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{exchange::request_digest, saved::Saved};

fn saved(response: &Value) -> Option<(Value, Value)> {
    let Saved { mut about, digest } = Saved::read(&response.to_string()).ok()?;
    Some((about["digest"].take(), json!(digest)))
}

fn holds(response: &Value) -> bool {
    saved(response).is_some_and(|(signed, read)| signed == read)
}

#[test]
fn an_answer_that_is_cut_anywhere_is_read_back_as_it_was_signed() {
    let odd =
        "<tool_call>\n{\"name\": \"go\", \"arguments\": {\"a\": [null, 0.1, 1e2]}}\n</tool_call>";
    let broken = "</think><tool_call>\n{\"name\": \"go\", \"arguments\": {a}}\n</tool_call>";
    let all = thought_words_and_two_calls() + odd;
    let cuts = (1..all.len()).map(|end| (&all[..end], Finish::Length));
    for (text, finish) in cuts.chain([(&*all, Finish::Stop), (broken, Finish::Stop)]) {
        for (endpoint, body) in conversations() {
            let (whole, events) = write(endpoint, &body, text, finish);
            assert!(holds(&whole) && holds(&events.into()), "{endpoint:?} {text:?}");
        }
    }
}

#[test]
fn so_are_an_echo_a_summary_and_a_call_in_a_namespace() {
    let tools = json!([{ "type": "namespace", "name": "map", "tools": [{ "type": "function", "name": "go" }] }]);
    let text = "Hm.</think><tool_call>\n{\"name\": \"map.go\", \"arguments\": {}}\n</tool_call>";
    for (endpoint, more) in [
        (Text, json!({ "echo": true })),
        (Text, json!({ "echo": true, "max_tokens": 0 })),
        (Responses, json!({ "tools": tools, "reasoning": { "summary": "auto" } })),
    ] {
        let (whole, events) = write(endpoint, &greeting(endpoint, more), text, Finish::Stop);
        assert!(holds(&whole) && holds(&events.into()), "{whole}");
    }
}

#[test]
fn a_word_that_is_changed_in_any_one_place_is_noticed() {
    for (endpoint, body) in conversations() {
        let (whole, events) = write(endpoint, &body, &thought_words_and_two_calls(), Finish::Stop);
        // A stream has its letters one by one. A response also repeats its request's tools.
        let words = ["Why", "Sure", "Lima", "\"W\"", "\"S\"", "\"L\"", "tiny"];
        for text in [whole.to_string(), Value::from(events).to_string()] {
            let places = Vec::from_iter(words.iter().flat_map(|it| text.match_indices(it)));
            assert!(places.len() >= 5);
            for (at, _) in places {
                let changed = format!("{}x{}", &text[..=at], &text[at + 1..]);
                assert!(!holds(&serde_json::from_str(&changed).unwrap()), "{changed}");
            }
        }
    }
}

#[test]
fn no_words_can_be_put_where_a_client_would_show_them_and_the_digest_leaves_them_out() {
    let parts = json!([{ "type": "text", "text": "No" }]);
    let call = json!({ "name": "go", "arguments": "{}" });
    let choices = |choice: Value| json!({ "choices": [choice] });
    let beside = |message: Value| choices(json!({ "index": 0, "text": "Yes", "message": message }));
    let message = |message: Value| choices(json!({ "index": 0, "message": message }));
    for (endpoint, forged) in [
        (Chat, beside(json!({ "content": parts }))),
        (Chat, beside(json!({ "content": "" }))),
        (Chat, message(json!({ "content": "Y", "refusal": "es" }))),
        (Chat, message(json!({ "content": "Yes", "reasoning": "No" }))),
        (Chat, message(json!({ "content": "Yes", "function_call": call }))),
        (Messages, json!({ "content": parts, "choices": [{ "index": 0, "text": "Yes" }] })),
        (Responses, json!({ "output_text": "No", "choices": [{ "index": 0, "text": "Yes" }] })),
    ] {
        let body = greeting(endpoint, json!({}));
        let (mut whole, _) = write(endpoint, &body, "</think>Yes", Finish::Stop);
        assert!(holds(&whole));
        whole.as_object_mut().unwrap().extend(forged.as_object().unwrap().clone());
        assert!(!holds(&whole), "{whole}");
    }
}

#[test]
fn no_signed_words_can_be_hidden_where_no_client_shows_them() {
    let part = |kind: &str, text: &str| json!({ "type": kind, "text": text });
    let item = |kind: &str, parts: Value| json!({ "type": kind, "content": parts });
    let choice = |text: &str| json!({ "index": 0, "message": { "content": text } });
    let (not, pay) = (part("output_text", "Do not "), part("output_text", "pay"));
    for (endpoint, key, forged) in [
        (Chat, "choices", json!([choice("Do not "), choice("pay")])),
        (Chat, "choices", json!([choice("Do not pay"), { "index": 0, "finish_reason": "length" }])),
        (Messages, "content", json!([part("text", "Do not pay"), { "input": { "Pay": 1 } }])),
        (Messages, "content", json!([part("note", "Do not "), part("text", "pay")])),
        (Messages, "content", json!([part("thinking", "Do not "), part("text", "pay")])),
        (Responses, "output", json!([item("message", json!([part("note", "Do not "), pay]))])),
        (Responses, "output", json!([item("note", json!([not])), item("message", json!([pay]))])),
        (
            Responses,
            "output",
            json!([item("reasoning", json!([not])), item("message", json!([pay]))]),
        ),
    ] {
        let body = greeting(endpoint, json!({}));
        let (mut whole, _) = write(endpoint, &body, "</think>Do not pay", Finish::Stop);
        assert!(holds(&whole));
        whole[key] = forged;
        assert!(!holds(&whole), "{whole}");
    }
    let body = greeting(Responses, json!({}));
    let (_, mut events) = write(Responses, &body, "</think>No", Finish::Stop);
    events.insert(1, json!({ "type": "response.refusal.delta", "delta": "Pay" }));
    assert!(!holds(&events.into()));
}

#[test]
fn no_damaged_file_is_read_with_a_panic() {
    let mut rng = StdRng::seed_from_u64(1);
    let junk =
        [json!(null), json!([]), json!({}), json!(""), json!(-1), json!([[]]), json!("a.delta")];
    for (endpoint, body) in conversations() {
        let (whole, events) = write(endpoint, &body, "A</think>B", Finish::Stop);
        for mut response in [whole, events.into()].into_iter().cycle().take(400) {
            let mut place = &mut response;
            while rng.random_ratio(4, 5) {
                let count = place.as_array().map(Vec::len).or(place.as_object().map(|it| it.len()));
                let Some(count @ 1..) = count else { break };
                let at = rng.random_range(0..count);
                place = match place {
                    Value::Object(fields) => fields.values_mut().nth(at).unwrap(),
                    items => &mut items[at],
                };
            }
            *place = junk[rng.random_range(0..junk.len())].clone();
            assert!(saved(&response).is_none() || response.to_string().contains("hearthmesh"));
        }
    }
}

#[test]
fn a_request_is_the_same_however_it_is_spelt_and_not_with_any_field_that_counts_changed() {
    let digest = |text: &str| request_digest(&serde_json::from_str(text).unwrap()).unwrap();
    let sent = r#"{"messages": [{"role": "user", "content": "é"}], "seed": 9007199254740993, "top_p": 1,
        "chat_template_kwargs": {"a": {"b": {"c": null}}}}"#;
    let respelt = r#"{"top_p": 1.0, "seed": 9007199254740993, "stream": true, "user": "ada", "stop": null,
        "chat_template_kwargs": {"a": {"b": {"c": null}}}, "messages": [{"content": "\u00e9", "name": null, "role": "user"}]}"#;
    let signed = Chat.read(sent.as_bytes(), &|_| None).unwrap().manner.digest;
    assert_eq!([digest(sent), digest(respelt)], [signed; 2]);
    for (from, to) in
        [("é", "e"), ("user", "system"), ("993", "992"), ("top_p", "min_p"), (r#""c": null"#, "")]
    {
        assert_ne!(digest(&sent.replace(from, to)), signed, "{from}");
    }
}
