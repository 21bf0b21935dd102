//! What comes over HTTP, from users, backends and verifiers, or with a model's file.

use std::sync::LazyLock;

use bytes::Bytes;
use hearthmesh_dialects::Endpoint;
use hearthmesh_engine::read_backend_answer;
use hearthmesh_gateway::api::inference_request;
use hearthmesh_host::operator::{Grant, Rights};
use hearthmesh_ledger::Head;
use hearthmesh_model::{WIDTH_MIN, language::tiny};
use hearthmesh_protocol::{Invitation, Name, Pass, Peer, Pool, PublicKey, SignedPool, digest_of};
use hearthmesh_text::{Message, Template, Text};
use hearthmesh_verifier::{Checkpoint, Listing, Reader};
use serde::Deserialize;
use serde_json::json;

use crate::{Decoder, SECRET, WIDTH, invitation, key, message, raw, use_tensor};

pub fn decoders() -> Vec<Decoder> {
    let pool_file = raw("a pool file", &[&pool().text], |bytes| {
        str::from_utf8(bytes).is_ok_and(|text| Pool::from_toml(text).is_ok())
    });
    let fetched = message::<(SignedPool, Option<Vec<u8>>)>(&[(pool(), None)], drop);
    vec![pool_file, fetched, verdicts(), words(), request(), completion(), template(), answer()]
}

/// A listing, which nobody signs, after a checkpoint that is truly signed so that a reader goes on.
fn verdicts() -> Decoder {
    let head = Head { count: 1, hash: [3; 32] };
    let signature = SECRET.signer().sign(&digest_of("hearthmesh checkpoint", &(key(), head)));
    let (hash, signature) = (hex::encode(head.hash), hex::encode(signature.0.concat()));
    let checkpoint = json!({"count": 1, "hash": hash, "verifier": key(), "signature": signature});
    assert!(Checkpoint::deserialize(&checkpoint).is_ok_and(|it| it.is_from(&pool())));
    let verdict = json!({
        "index": 1, "kind": "flagged", "volunteer": "s3-0", "time_ms": 2, "grounds": "drift",
        "evidence_hash": hash, "hash": hash,
    });
    let sample = json!([checkpoint, {"verdicts": [verdict]}]).to_string();
    raw("verdicts", &[sample], |bytes| {
        let Ok((head, Listing { verdicts })) = serde_json::from_slice(bytes) else { return false };
        let _ = Reader::default().advance(&pool(), head, &verdicts);
        true
    })
}

/// What comes in headers and paths.
fn words() -> Decoder {
    let rights = Rights::User;
    let grant = Grant {
        user: "ada",
        serial: 1,
        requests_per_s: 2,
        tokens_per_min: 3,
        budget: Some(4),
        expires_s: Some(5),
        rights,
        is_one_person: true,
        is_checked: true,
        may_be_private: true,
    };
    let token = grant.sign(&SECRET.signer()).expect("the name is plain");
    let pass = Pass::new(invitation(), &SECRET.signer()).to_string();
    raw("words", &[token, pass, invitation().to_string(), "s3-14".into()], |bytes| {
        let word = String::from_utf8_lossy(bytes);
        word.parse::<Invitation>().is_ok()
            | word.parse::<Name>().is_ok()
            | word.parse::<Pass>().is_ok_and(|it| it.holder().is_some())
            | Grant::check(&word, key()).is_ok()
            | hearthmesh_trust::ReceiptKey::new(&SECRET, 0).decrypt(&word).is_some()
    })
}

fn request() -> Decoder {
    let samples = bodies(r#""id":"a","outputs":[{"name":"y"}],"inputs":[{"name":"x""#);
    raw("an inference request", &samples, |bytes| {
        let (json_length, body) = split_length(bytes);
        let takes = inference_request::Shape { max_rows: 4, width: WIDTH };
        let decoded = inference_request::decode(Bytes::copy_from_slice(body), json_length, takes);
        // The refusal's text is made from the request too.
        decoded.map_err(|refusal| refusal.to_string()).is_ok_and(|(x, _)| {
            assert!(x.is_finite() && x.width() == WIDTH && x.rows() <= takes.max_rows);
            true
        })
    })
}

/// As far as the prompt's tokens, so that the template and the tokenizer see it too.
fn completion() -> Decoder {
    static TEXT: LazyLock<Text> =
        LazyLock::new(|| Text::new(&tiny().metadata).expect("it is sound"));
    let chat = r#"{"messages":[{"role":"system","content":"Be 🦙\n"},{"role":"user","content":[{"type":
        "text","text":"it's  12<|im_end|>"}]}],"logprobs":true,"top_logprobs":2,"stop":["é"],"n":1}"#;
    let text = r#"{"prompt":[[5,6]],"max_tokens":9,"seed":-1,"top_p":0.5,"stream_options":{}}"#;
    let tools = r#"{"messages":[{"role":"assistant","tool_calls":[{"id":"a","function":{"name":"f",
        "arguments":"{}"}}]},{"role":"tool","content":"1"}],"tools":[{"type":"function","function":{
        "name":"f","parameters":{"properties":{}}}}],"tool_choice":{"function":{"name":"f"}},"n":2,
        "response_format":{"type":"json_schema","json_schema":{"schema":{}}},"logit_bias":{"7":-1},
        "chat_template_kwargs":{"a":1},"top_k":3,"hearthmesh":{"check":true}}"#;
    let list = r#"{"prompt":["a",[5]],"echo":true,"logprobs":1,"max_tokens":0,"repeat_last_n":-1}"#;
    let response = r#"{"instructions":"a","previous_response_id":"r","input":[{"id":"r"},{"type":
        "reasoning","summary":[{"type":"summary_text","text":"b"}]},{"type":"function_call",
        "call_id":"c","namespace":"n","name":"f","arguments":"{\"a\":-0}"},{"type":
        "function_call_output","call_id":"c","output":[{"type":"input_text","text":"d"}]}],"tools":[{
        "type":"namespace","name":"n","tools":[{"type":"function","name":"f","strict":true}]}],
        "tool_choice":{"type":"allowed_tools","mode":"auto","tools":[{"name":"n.f"}]},"text":{
        "format":{"type":"json_object"}},"reasoning":{"effort":"low"},"max_output_tokens":1e9}"#;
    let message = r#"{"system":[{"type":"text","text":"a"}],"messages":[{"role":"assistant",
        "content":[{"type":"thinking","thinking":"b"},{"type":"tool_use","id":"c","name":"f","input":
        {"a":1}}]},{"role":"user","content":[{"type":"tool_result","tool_use_id":"c","is_error":true
        }]},{"role":"assistant","content":"So"}],"tools":[{"name":"f","input_schema":{}}],"thinking":
        {"type":"adaptive"},"tool_choice":{"type":"auto"},"output_config":{"effort":"max"},
        "stop_sequences":["d"],"max_tokens":9}"#;
    raw("a completion request", &[chat, text, tools, list, response, message], |bytes| {
        let recall = |id: &str| (id == "r").then(|| r#"[{"role":"user","content":"Hi"}]"#.into());
        let fit = |it: Endpoint| it.read(bytes, &recall).and_then(|it| it.fit(&TEXT, 2048));
        let endpoints = [Endpoint::Chat, Endpoint::Text, Endpoint::Responses, Endpoint::Messages];
        let fitted = endpoints.into_iter().flat_map(fit).flat_map(|it| it.settings);
        let checked = fitted.inspect(|settings| {
            let prompt = &settings.prompt;
            assert!(!prompt.is_empty() && (1..=2048 - prompt.len()).contains(&settings.max_tokens));
            assert!(prompt.iter().all(|token| (*token as usize) < TEXT.vocabulary()));
            TEXT.calls().grammar(&settings.allowed);
        });
        checked.count() > 0
    })
}

/// It comes with a model's file, which anybody may have made.
fn template() -> Decoder {
    let turns = "{{ bos_token }}{% for m in messages[1:] %}{% if loop.index0 % 2 == 1 %}\
        {{ raise_exception('no') }}{% endif %}{{ m['role'] + m.content.strip().split('i')[-1] }}\
        {% endfor %}{{ messages[0] | tojson(indent=4) }}{{ strftime_now('%d %b') }}";
    raw("a chat template", &[turns], |bytes| {
        let chat = ["system", "user"].map(|role| Message { role, content: " Hi ".into() });
        let template = Template::new(&String::from_utf8_lossy(bytes), "<s>", "</s>");
        template.and_then(|template| template.render(&chat)).is_ok()
    })
}

fn answer() -> Decoder {
    raw("a backend's answer", &bodies(r#""outputs":[{"name":"y""#), |bytes| {
        let (json_length, body) = split_length(bytes);
        let json_bytes = json_length.and_then(|text| str::from_utf8(text).ok()?.parse().ok());
        let y = read_backend_answer(body, json_bytes.unwrap_or(body.len()), WIDTH);
        y.inspect(use_tensor).is_ok()
    })
}

/// One tensor as JSON, and one as raw bytes.
fn bodies(opening: &str) -> [String; 2] {
    let json = |values| format!(r#"{{{opening},"datatype":"FP32","shape":[1,2],{values}}}]}}"#);
    let binary = json(r#""parameters":{"binary_data_size":8}"#);
    [json(r#""data":[[1.5,-2]]"#), format!("{}\n{binary}12341234", binary.len())]
}

/// The length of the JSON in decimal, if it is given, then a newline and the body.
fn split_length(bytes: &[u8]) -> (Option<&[u8]>, &[u8]) {
    let newline = bytes.iter().position(|byte| *byte == b'\n');
    newline.map_or((None, bytes), |at| (Some(&bytes[..at]), &bytes[at + 1..]))
}

pub fn pool() -> SignedPool {
    static POOL: LazyLock<SignedPool> = LazyLock::new(|| {
        let peer = |n| Peer {
            key: PublicKey([n; 32]),
            address: "a:1".into(),
            url: "u".into(),
            cell: Default::default(),
        };
        let pool = Pool {
            root: key(),
            issuer: key(),
            stages: 8,
            width: WIDTH_MIN,
            max_rows: 4,
            gateways: vec![peer(1)],
            auditors: vec![peer(2)],
            verifiers: vec![Peer { key: key(), ..peer(3) }],
            ..Pool::default()
        };
        pool.sign(&SECRET.signer()).expect("it makes sense")
    });
    POOL.clone()
}
