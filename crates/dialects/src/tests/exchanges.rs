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

/// The stream of each API for an answer that thinks, speaks and calls twice.
fn streams() -> [Vec<Value>; 3] {
    conversations().map(|(endpoint, body)| {
        let (_, events) = write(endpoint, &body, &thought_words_and_two_calls(), Finish::Stop);
        assert!(holds(&json!(events)));
        events
    })
}

#[test]
fn no_event_can_be_sent_to_another_block_item_part_call_or_choice() {
    let places = [
        "/index",
        "/output_index",
        "/content_index",
        "/item_id",
        "/choices/0/index",
        "/choices/0/delta/tool_calls/0/index",
    ];
    for events in streams() {
        let mut count = 0;
        for (at, place) in (0..events.len()).flat_map(|at| places.map(|it| (at, it))) {
            let Some(named) = events[at].pointer(place) else { continue };
            let others = [json!(0), json!(1), json!(3), json!(-1), json!(0.5), json!(null)];
            for other in others.into_iter().filter(|it| it != named) {
                let mut forged = events.clone();
                *forged[at].pointer_mut(place).unwrap() = other;
                assert!(!holds(&json!(forged)), "{}", forged[at]);
                count += 1;
            }
        }
        assert!(count > 100);
    }
}

#[test]
fn no_delta_can_be_given_a_type_that_clients_pass_over() {
    let [_, response, message] = streams();
    for (events, types) in [
        (response, ["response.note.delta", "output_text.delta"]),
        (message, ["ping", "message_delta"]),
    ] {
        let at = events.iter().position(|it| it.to_string().contains("\"S\"")).unwrap();
        for other in types {
            let mut forged = events.clone();
            forged[at]["type"] = other.into();
            assert!(!holds(&json!(forged)), "{other}");
        }
    }
}

#[test]
fn no_words_can_follow_the_end_of_their_block_or_stream() {
    let is_end = |event: &Value| {
        let kind = event["type"].as_str().unwrap_or_default();
        kind.ends_with("_stop")
            || kind.ends_with(".done")
            || kind.ends_with("completed")
            || event["choices"][0]["finish_reason"].is_string()
    };
    for events in streams() {
        let at = events.iter().position(|it| it.to_string().contains("\"S\"")).unwrap();
        for end in (at..events.len()).filter(|it| is_end(&events[*it])) {
            let mut forged = events.clone();
            forged.insert(at, events[end].clone());
            if let Some(output) = forged[at].pointer_mut("/response/output") {
                *output = json!([]);
            }
            assert!(!holds(&json!(forged)), "{}", forged[at]);
        }
    }
}

#[test]
fn words_are_not_counted_in_a_block_of_another_type_or_in_its_opening() {
    let body = greeting(Messages, json!({}));
    let (_, events) = write(Messages, &body, "</think>No", Finish::Stop);
    assert_eq!(events[2]["delta"]["text"], "N");
    let (mut in_thinking, mut in_opening) = (events.clone(), events);
    in_thinking[1]["content_block"] = json!({ "type": "thinking", "thinking": "" });
    in_opening[1]["content_block"]["text"] = in_opening.remove(2)["delta"]["text"].take();
    assert!(!holds(&in_thinking.into()) && !holds(&in_opening.into()));

    let body = greeting(Responses, json!({}));
    let (_, mut events) = write(Responses, &body, "</think>No", Finish::Stop);
    assert_eq!(events[2]["item"]["type"], "message");
    let mut in_opening = events.clone();
    events[2]["item"]["type"] = "reasoning".into();
    assert!(!holds(&events.into()));
    let done = in_opening.iter().position(|it| it["type"] == "response.content_part.done").unwrap();
    (in_opening[3]["part"]["text"], in_opening[done]["part"]["text"]) = ("N".into(), "o".into());
    assert!(!holds(&in_opening.into()));
}

#[test]
fn a_stream_as_it_came_can_hide_no_event_by_its_name_or_behind_its_end() {
    let frame = |it: &Value| match it["type"].as_str() {
        Some(name) => format!("event: {name}\ndata: {it}\n\n"),
        None => format!("data: {it}\n\n"),
    };
    let pings = [":\n\n", ":\n\n", "event: ping\ndata: {\"type\":\"ping\"}\n\n"];
    for (events, ping) in streams().iter().zip(pings) {
        let frames = Vec::from_iter(events.iter().map(frame));
        let digest = |text: String| Saved::read(&text).ok().map(|it| it.digest);
        let signed = digest(json!(events).to_string());
        assert_eq!(digest(format!("{ping}{}{ping}data: [DONE]\n\n", frames.join(ping))), signed);
        let at = frames.iter().position(|it| it.contains("\"S\"")).unwrap();
        for before in ["event: ping\n", "data: [DONE]\n\n"] {
            let mut forged = frames.clone();
            forged[at] = format!("{before}data: {}\n\n", events[at]);
            assert_ne!(digest(forged.concat()), signed, "{before}");
        }
    }
}
