//! Requests as clients write them for vLLM, OpenRouter and llama-server.

use super::*;

fn prompt(endpoint: Endpoint, body: &Value) -> String {
    MODEL.text.decode(&fit(endpoint, body).unwrap().settings[0].prompt)
}

fn settings(more: Value) -> String {
    let mut body = greeting(Chat, more);
    body["seed"] = 1.into();
    format!("{:?}", fit(Chat, &body).unwrap().settings)
}

#[test]
fn a_picture_in_a_tools_result_is_a_note_in_each_api() {
    let places = ["/messages/3/content", "/input/4/output", "/messages/2/content/0/content"];
    let kinds = [["image_url", "file"], ["input_image", "input_file"], ["image", "document"]];
    for (((endpoint, mut body), place), kinds) in conversations().into_iter().zip(places).zip(kinds)
    {
        let words = json!({ "type": "text", "text": "There." });
        *body.pointer_mut(place).unwrap() =
            json!([words, { "type": kinds[0] }, { "type": kinds[1] }]);
        let prompt = prompt(endpoint, &body);
        assert!(prompt.contains("There.\n[A picture was left out") && prompt.contains("[A file"));
        assert_eq!(fit(endpoint, &body).unwrap().manner.left_out, 2);
    }
}

#[test]
fn a_chat_goes_on_from_the_assistants_words_if_it_is_asked_to() {
    let talk = |key: &str| {
        let last = json!({ "role": "assistant", "content": "The Nile, the", key: true });
        json!({ "messages": [{ "role": "user", "content": "Rivers?" }, last] })
    };
    let mut as_in_vllm = talk("seen");
    as_in_vllm["continue_final_message"] = true.into();
    as_in_vllm["add_generation_prompt"] = false.into();
    let wanted = prompt(Messages, &talk("seen"));
    assert!(wanted.ends_with("assistant\nThe Nile, the"), "{wanted}");
    for body in [as_in_vllm, talk("prefix"), talk("partial")] {
        assert_eq!(prompt(Chat, &body), wanted);
    }
    assert!(prompt(Chat, &talk("seen")).contains("the<|im_end|>"));
}

#[test]
fn other_names_give_the_settings_that_openais_do() {
    let schema = json!({ "type": "array", "items": { "type": "integer" } });
    let format = json!({ "response_format": { "type": "json_schema", "json_schema": { "schema": schema } } });
    let (none, object) = (json!({ "reasoning_effort": "none" }), json!({ "type": "json_object" }));
    let message = json!({ "role": "user", "content": "Hello", "timestamp": 5, "row": { "id": 1 } });
    let harmless = json!({
        "messages": [message], "session_id": "a", "usage": { "include": true }, "priority": 3, "top_a": 0,
        "dry_multiplier": 0, "dry_base": 1.75, "xtc_probability": 0.0, "provider": {},
        "stop_token_ids": MODEL.text.ends(), "reasoning": {}, "structured_outputs": { "regex": null },
    });
    assert!(
        settings(none.clone()) != settings(json!({}))
            && settings(format.clone()) != settings(json!({}))
    );
    for (theirs, ours) in [
        (harmless, json!({})),
        (json!({ "reasoning": { "effort": "none" } }), none.clone()),
        (json!({ "reasoning": { "enabled": false } }), none.clone()),
        (json!({ "think": false }), none),
        (json!({ "structured_outputs": { "json": schema } }), format.clone()),
        (json!({ "structured_outputs": { "json": schema.to_string() } }), format.clone()),
        (json!({ "guided_json": schema }), format),
        (
            json!({ "structured_outputs": { "json_object": true } }),
            json!({ "response_format": object }),
        ),
    ] {
        assert_eq!(settings(theirs.clone()), settings(ours), "{theirs}");
    }
}

#[test]
fn thinking_that_is_excluded_is_counted_and_not_shown() {
    for more in [json!({ "reasoning": { "exclude": true } }), json!({ "include_reasoning": false })]
    {
        let (whole, chunks) = write(Chat, &greeting(Chat, more), "Why?</think>So.", Finish::Stop);
        assert_eq!(
            whole["choices"][0]["message"],
            json!({ "role": "assistant", "content": "So." })
        );
        assert_eq!(joined(&chunks, "/choices/0/delta/reasoning_content"), "");
        assert!(
            whole["usage"]["completion_tokens_details"]["reasoning_tokens"].as_u64() >= Some(4)
        );
    }
}

#[test]
fn what_other_servers_do_and_this_cannot_is_refused_by_name() {
    let json = json!({ "type": "json_object" });
    let last = json!([{ "role": "user", "content": "A" }, { "role": "assistant", "content": "B" }]);
    for (more, name) in [
        (json!({ "structured_outputs": { "regex": "a+" } }), "regex"),
        (json!({ "structured_outputs": { "choice": ["a"] } }), "choice"),
        (json!({ "structured_outputs": { "json": "{" } }), "structured_outputs"),
        (json!({ "guided_json": {}, "response_format": json }), "response_format"),
        (json!({ "stop_token_ids": [1 << 20] }), "stop_token_ids"),
        (json!({ "stop_token_ids": vec![5; 65] }), "at most 64"),
        (json!({ "stop_token_ids": [70], "response_format": json }), "stop_token_ids"),
        (json!({ "reasoning": { "effort": "some" } }), "reasoning"),
        (json!({ "dry_multiplier": 0.8 }), "dry_multiplier"),
        (json!({ "provider": { "zdr": true } }), "provider"),
        (json!({ "continue_final_message": true }), "the assistant's"),
        (
            json!({ "messages": last, "continue_final_message": true, "add_generation_prompt": true }),
            "add_generation_prompt",
        ),
        (json!({ "messages": last, "add_generation_prompt": false }), "add_generation_prompt"),
        (json!({ "hearthmesh": { "must_pass": true } }), "must_pass"),
    ] {
        let refusal = fit(Chat, &greeting(Chat, more)).err().expect(name);
        assert!(refusal.status == 400 && refusal.message.contains(name), "{refusal:?}");
    }
}
