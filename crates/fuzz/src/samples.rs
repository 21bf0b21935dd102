//! Well-formed inputs, as small as they can be, so that mutations fall on structure.

use std::sync::Arc;

use bytes::Bytes;
use hearthmesh_judge::{HITS_MIN, Judge};
use hearthmesh_ledger::{
    Head,
    wire::{Request, Stamped},
};
use hearthmesh_model::{Class, Element, Matrix, Tensor, WIDTH_MIN};
use hearthmesh_node::{
    gateway::api::Question,
    operator::{Grant, Rights, TokenKey, UserId},
    verifier::Checkpoint,
};
use hearthmesh_protocol::{message::*, *};
use hearthmesh_transport::frame::{Frame, Kind};
use serde::Deserialize;
use serde_json::json;

pub const SECRET: PoolSecret = PoolSecret([7; 32]);
pub const WIDTH: usize = 2;
const REQUEST: RequestId = RequestId([1; 16]);

/// One key plays every part.
pub fn key() -> PublicKey {
    SECRET.authority().public_key()
}

pub fn invitation() -> Invitation {
    let terms =
        Terms { serial: 1, stage: Stage::at(7).expect("a stage"), index: Some(2), formerly: None };
    Invitation::issue(&SECRET.authority(), terms)
}

fn tensor(element: Element) -> Tensor {
    Tensor::round(&Matrix::zeros(2, WIDTH), element)
}

fn address() -> Address {
    Address::Quic { direct: vec![([127, 0, 0, 1], 9).into()], start: 1 }
}

/// A trip that has been through its first stage.
fn trail() -> Trail {
    let digest = Digest::of(&tensor(Element::F32));
    let waypoint = Arc::new(Waypoint { key: key(), class: Class::Bf16, address: address() });
    let ticket = Ticket {
        request: REQUEST,
        gateway: 0,
        issued_ms: 1,
        position: 0,
        is_only_step: true,
        rows: 2,
        width: WIDTH as u32,
        input: Some(digest),
        route: vec![waypoint; 8],
    };
    let hop = ticket.hop([0; 32], Stage::FIRST, &[], digest).expect("the ticket has an input");
    Trail { ticket, receipts: vec![hop.sign(&SECRET.authority())] }
}

fn found() -> Findings {
    let (Trail { ticket, receipts }, tensor) = (trail(), tensor(Element::F32));
    let receipt = ticket.check([0; 32], Stage::FIRST, &receipts).expect("it was just signed");
    let exhibit = Box::new(Exhibit::cut(&receipt, (&tensor, 1..2), (&tensor, 1)));
    let outcomes = [Outcome::Beyond { drift: 2.0, exhibit }, Outcome::Within(Reading::default())];
    let hops = Stage::all(8).zip(outcomes).map(|(stage, outcome)| Finding { stage, outcome });
    Findings { hops: hops.collect(), ..Findings::default() }
}

fn encode_each<T: serde::Serialize>(messages: &[T]) -> Vec<Bytes> {
    messages.iter().map(encode).collect()
}

pub fn frames() -> Vec<Bytes> {
    let frames = [(Kind::Call, "a question"), (Kind::Decline, ""), (Kind::Message, "news")];
    let frames = frames.map(|(kind, body)| Frame { kind, call: 3, body: body.into() });
    vec![frames.map(|frame| [&frame.head()[..], &frame.body].concat()).concat().into()]
}

pub fn to_volunteer() -> Vec<Bytes> {
    let Trail { ticket, receipts } = trail();
    let job = Job {
        ticket: ticket.seal(&[SealKey::of(&SECRET.authority()); 8]),
        receipts,
        input: tensor(Element::F16),
    };
    let open = Open { request: REQUEST, rows: 1, input: true, output: false };
    encode_each(&[ToVolunteer::Job(job.into()), ToVolunteer::Open(open)])
}

pub fn to_gateway() -> Vec<Bytes> {
    let seal_key = SealKey::of(&SECRET.authority());
    let (invitation, address, receipts) = (invitation(), address(), trail().receipts);
    encode_each(&[
        ToGateway::Hello(Hello {
            sessions_max: 8,
            exact_speed: 1.0,
            invitation,
            class: Class::Fp32,
            address,
            model: [0; 32],
            seal_key,
        }),
        ToGateway::Return(Return { request: REQUEST, receipts, output: tensor(Element::Bf16) }),
        ToGateway::Failure(REQUEST, Failure::Unable),
    ])
}

pub fn to_auditor() -> Vec<Bytes> {
    let all = StageSet::first(8);
    let scope = Scope { hops: all, openers: all, due: true, patient: true, answer: true };
    let job = AuditJob {
        trail: trail(),
        scope,
        answer_from: 0,
        input: Some(tensor(Element::F32)),
        output: None,
    };
    encode_each(&[ToAuditor::Hello(invitation()), ToAuditor::Audit(job.into())])
}

/// Enrols the one volunteer, and reports each of `findings` about it.
fn batch(findings: impl IntoIterator<Item = Findings>) -> Batch {
    let (route, cause) = ([VolunteerId(0); 8].into_iter().collect(), Cause::Drawn);
    let audit = |findings| {
        Report::Audit(Audit {
            request: REQUEST,
            route,
            cause,
            repeat: false,
            exact: Default::default(),
            user: None,
            is_whole: true,
            begun_after_ms: 0,
            findings,
        })
    };
    let terms = invitation().terms;
    let enrolment = Enrolment { terms, key: key(), class: Class::Tf32, address: address() };
    Batch {
        id: BatchId { gateway: 0, incarnation: 1, sequence: 2 },
        time_ms: 3,
        entropy: [4; 32],
        reports: findings.into_iter().map(audit).chain([Report::Enrol(enrolment)]).collect(),
    }
}

pub fn to_verifier() -> Vec<Bytes> {
    encode_each(&[
        ToVerifier::Submit(vec![batch([found()])]),
        ToVerifier::Read("/v1/verdicts".into()),
    ])
}

pub fn replicas() -> Vec<Bytes> {
    let requests = [Request::Testify, Request::Verdicts(Vec::new())];
    requests.map(|message| Stamped { known: Default::default(), message }.encode()).into()
}

pub fn gateways() -> Vec<Bytes> {
    encode_each(&[Question::Tainted(UserId(1), 2)])
}

/// The checkpoint is truly signed, so that a reader goes on to the listing, which nobody signs.
pub fn verdicts() -> Vec<Bytes> {
    let head = Head { count: 1, hash: [3; 32] };
    let signature = SECRET.authority().sign(&digest_of("hearthmesh checkpoint", &(key(), head)));
    let (hash, signature) = (hex::encode(head.hash), hex::encode(signature.0.concat()));
    let checkpoint = json!({"count": 1, "hash": hash, "verifier": key(), "signature": signature});
    assert!(Checkpoint::deserialize(&checkpoint).is_ok_and(|it| it.is_from(&pool())));
    let verdict = json!({
        "index": 1, "kind": "flagged", "volunteer": "s3-0", "time_ms": 2, "grounds": "drift",
        "evidence_hash": hash, "hash": hash,
    });
    vec![json!([checkpoint, {"verdicts": [verdict]}]).to_string().into()]
}

pub fn openings() -> Vec<Bytes> {
    encode_each(&[Opening {
        input: Some(tensor(Element::F32)),
        output: Some(tensor(Element::F16)),
    }])
}

pub fn findings() -> Vec<Bytes> {
    encode_each::<AuditReply>(&[Some(found())])
}

pub fn replies() -> Vec<Bytes> {
    let flagged = Refusal::Flagged(Name { stage: Stage::FIRST, index: 0 });
    let page = Page { status: 200, content_type: "text/plain".into(), body: "text".into() };
    vec![encode(&Err::<Welcome, _>(flagged)), encode(&Ok::<_, Unavailable>(page))]
}

/// A verdict's file, and its body alone.
pub fn evidence() -> Vec<Bytes> {
    // The judge opens no exhibit, but counts only one hit for each request.
    let hits = (0..HITS_MIN as u8).map(|number| {
        let mut findings = found();
        if let Outcome::Beyond { exhibit, .. } = &mut findings.hops[0].outcome {
            exhibit.hop.request = RequestId([number; _]);
        }
        findings
    });
    let evidence = &Judge::default().apply(&batch(hits))[0].evidence;
    vec![evidence.sign(&SECRET.authority()), encode(evidence)]
}

pub fn pool() -> Pool {
    let peer = |byte| Peer { key: PublicKey([byte; 32]), address: "a:1".into(), url: "u".into() };
    Pool {
        authority: key(),
        model: [0; 32],
        stages: 8,
        width: WIDTH_MIN,
        max_rows: 4,
        verification: true,
        exact: false,
        reference: Default::default(),
        relay: None,
        gateways: vec![peer(1)],
        auditors: vec![peer(2)],
        verifiers: vec![Peer { key: key(), ..peer(3) }],
    }
}

pub fn pool_files() -> Vec<Bytes> {
    vec![pool().to_toml().into(), encode(&SignedPool::new(&pool(), None, &SECRET.authority()))]
}

pub fn words() -> Vec<Bytes> {
    let grant = Grant {
        user: "ada",
        serial: 1,
        requests_per_s: 2,
        tokens_per_min: 3,
        rights: Rights::User,
    };
    let token = TokenKey::new(&SECRET).issue(grant).expect("the name is plain");
    vec![token.into(), invitation().to_string().into(), "s3-14".into()]
}

pub fn requests() -> Vec<Bytes> {
    bodies(r#""id":"a","outputs":[{"name":"y"}],"inputs":[{"name":"x""#)
}

pub fn completions() -> Vec<Bytes> {
    let chat = r#"{"messages":[{"role":"system","content":"Be 🦙\n"},{"role":"user","content":[{"type":
        "text","text":"it's  12<|im_end|>"}]}],"logprobs":true,"top_logprobs":2,"stop":["é"],"n":1}"#;
    let text = r#"{"prompt":[[5,6]],"max_tokens":9,"seed":-1,"top_p":0.5,"stream_options":{}}"#;
    let tools = r#"{"messages":[{"role":"assistant","tool_calls":[{"id":"a","function":{"name":"f",
        "arguments":"{}"}}]},{"role":"tool","content":"1"}],"tools":[{"type":"function","function":{
        "name":"f","parameters":{"properties":{}}}}],"tool_choice":{"function":{"name":"f"}},"n":2,
        "response_format":{"type":"json_schema","json_schema":{"schema":{}}},"logit_bias":{"7":-1},
        "chat_template_kwargs":{"a":1},"top_k":3,"hearthmesh":{"check":true}}"#;
    vec![chat.into(), text.into(), tools.into()]
}

pub fn templates() -> Vec<Bytes> {
    let turns = "{{ bos_token }}{% for m in messages[1:] %}{% if loop.index0 % 2 == 1 %}\
        {{ raise_exception('no') }}{% endif %}{{ m['role'] + m.content.strip().split('i')[-1] }}\
        {% endfor %}{{ messages[0] | tojson(indent=4) }}{{ strftime_now('%d %b') }}";
    vec![turns.into()]
}

pub fn answers() -> Vec<Bytes> {
    bodies(r#""outputs":[{"name":"y""#)
}

/// One tensor as JSON, and one as raw bytes.
fn bodies(opening: &str) -> Vec<Bytes> {
    let json = |values| format!(r#"{{{opening},"datatype":"FP32","shape":[1,2],{values}}}]}}"#);
    let binary = json(r#""parameters":{"binary_data_size":8}"#);
    vec![json(r#""data":[[1.5,-2]]"#).into(), format!("{}\n{binary}12341234", binary.len()).into()]
}
