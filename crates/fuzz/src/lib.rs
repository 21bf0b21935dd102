//! Every decoder that faces the network, each with what its caller first does to the result.
//!
//! No bytes may make one of them panic, hang or take memory out of proportion. The tests here try
//! mutations of well-formed samples; `scripts/fuzz` runs the same decoders under libFuzzer.

mod samples;

use std::sync::LazyLock;

use bytes::Bytes;
use hearthmesh_engine::read_backend_answer;
use hearthmesh_judge::Evidence;
use hearthmesh_ledger::wire::{self, Stamped};
use hearthmesh_model::{
    Tensor,
    language::tiny,
    text::{Message, Template, Text},
};
use hearthmesh_node::{
    gateway::{
        answers::{Known, ReceiptKey, Stub},
        api::{
            self, inference_request,
            openai_request::{self, Endpoint},
        },
    },
    operator::TokenKey,
    verifier::{Listing, Reader, ToPeer},
};
use hearthmesh_protocol::{
    Digest, Exhibit, Invitation, Name, Pool, Receipt, Settled, SignedPool, Stage, Ticket, decode,
    encode,
    message::{
        AuditReply, Opening, Page, Refusal, ToAuditor, ToGateway, ToVerifier, ToVolunteer,
        Unavailable, Welcome,
    },
};
use hearthmesh_transport::frame::Deframer;
use rand::{Rng, seq::IndexedRandom};
use serde::{Serialize, de::DeserializeOwned};

use self::samples::{SECRET, WIDTH};

/// One way in.
pub struct Decoder {
    /// What it reads.
    pub name: &'static str,
    /// Whether the bytes were taken.
    pub decode: fn(&[u8]) -> bool,
    /// Inputs that it takes.
    pub samples: fn() -> Vec<Bytes>,
}

/// All of them. TLS, QUIC and HTTP are their own libraries' to fuzz.
pub const DECODERS: &[Decoder] = &[
    Decoder { name: "frames", decode: frames, samples: samples::frames },
    Decoder { name: "to a volunteer", decode: to_volunteer, samples: samples::to_volunteer },
    Decoder { name: "to a gateway", decode: to_gateway, samples: samples::to_gateway },
    Decoder { name: "to an auditor", decode: to_auditor, samples: samples::to_auditor },
    Decoder { name: "to a verifier", decode: plain::<ToVerifier>, samples: samples::to_verifier },
    Decoder { name: "between replicas", decode: replicas, samples: samples::replicas },
    Decoder { name: "between gateways", decode: gateways, samples: samples::gateways },
    Decoder { name: "verdicts", decode: verdicts, samples: samples::verdicts },
    Decoder { name: "an opening", decode: opening, samples: samples::openings },
    Decoder { name: "findings", decode: findings, samples: samples::findings },
    Decoder { name: "other replies", decode: replies, samples: samples::replies },
    Decoder { name: "evidence", decode: evidence, samples: samples::evidence },
    Decoder { name: "a pool file", decode: pool_file, samples: samples::pool_files },
    Decoder { name: "words", decode: words, samples: samples::words },
    Decoder { name: "an inference request", decode: request, samples: samples::requests },
    Decoder { name: "a completion request", decode: completion, samples: samples::completions },
    Decoder { name: "a chat template", decode: template, samples: samples::templates },
    Decoder { name: "a backend's answer", decode: answer, samples: samples::answers },
];

/// `bytes` after a few changes of the kinds that upset decoders.
pub fn mutate(bytes: &[u8], rng: &mut impl Rng) -> Vec<u8> {
    const EDGES: [&[u8]; 8] = [
        &[0],
        &[0xff],
        &[0xff, 0xff, 0xff, 0xff, 0x0f],
        &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
        b"-1",
        b"1e999",
        b"18446744073709551615",
        &[b'['; 300],
    ];
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(0..=bytes.len());
        let end = bytes.len().min(start + rng.random_range(1..=8));
        let instead = match rng.random_range(0..8) {
            0 => Vec::new(),
            1 => bytes[start..end].repeat(2),
            2 | 3 => EDGES.choose(rng).expect("not empty").to_vec(),
            _ => bytes[start..end].iter().map(|byte| byte ^ 1 << rng.random_range(0..8)).collect(),
        };
        let end = if rng.random_ratio(1, 20) { bytes.len() } else { end };
        bytes.splice(start..end, instead);
    }
    bytes
}

/// What is read once must also be read the same when it has been passed on.
fn message<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let message = decode(bytes).ok()?;
    let again = encode(&message);
    assert_eq!(encode(&decode::<T>(&again).expect("it decodes what it encoded")), again);
    Some(message)
}

fn plain<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    message::<T>(bytes).is_some()
}

fn use_tensor(tensor: &Tensor) {
    let matrix = tensor.unpack();
    assert_eq!(matrix.values().len(), tensor.rows() * tensor.width());
    assert_eq!(tensor.is_finite(), matrix.values().iter().all(|value| value.is_finite()));
    Digest::of(tensor);
}

fn use_trail(ticket: &Ticket, receipts: &[Receipt]) {
    // Two stages take every branch; a signature costs more than all the rest.
    for stage in [Stage::FIRST, Stage::at(7).expect("a stage")] {
        let _ = ticket.check([0; 32], stage, receipts);
    }
}

/// The frames must not depend on how the stream was cut into pieces.
fn frames(bytes: &[u8]) -> bool {
    let read = |piece_bytes: usize| {
        let (mut deframer, mut frames) = (Deframer::default(), Vec::new());
        for mut piece in bytes.chunks(piece_bytes).map(bytes::Bytes::copy_from_slice) {
            while let Some(frame) = deframer.next(&mut piece, 1 << 30)? {
                frames.push(frame);
            }
        }
        Ok::<_, hearthmesh_transport::PeerMisbehaved>(frames)
    };
    let whole = read(usize::MAX);
    assert!(whole == read(1) && whole == read(7));
    whole.is_ok_and(|frames| !frames.is_empty())
}

fn to_volunteer(bytes: &[u8]) -> bool {
    let message = message(bytes);
    if let Some(ToVolunteer::Job(job)) = &message {
        job.ticket.ticket.fits(&job.input);
        use_trail(&job.ticket.ticket, &job.receipts);
        use_tensor(&job.input);
    }
    message.is_some()
}

fn to_gateway(bytes: &[u8]) -> bool {
    let message = message(bytes);
    match &message {
        Some(ToGateway::Hello(hello)) => drop(hello.invitation.check(samples::key())),
        Some(ToGateway::Return(trip)) => use_tensor(&trip.output),
        _ => {}
    }
    message.is_some()
}

fn to_auditor(bytes: &[u8]) -> bool {
    let message = message(bytes);
    if let Some(ToAuditor::Audit(job)) = &message {
        use_trail(&job.trail.ticket, &job.trail.receipts);
        job.input.iter().chain(&job.output).for_each(use_tensor);
    }
    message.is_some()
}

fn replicas(bytes: &[u8]) -> bool {
    Stamped::<wire::Request>::decode(bytes).is_some()
        | Stamped::<wire::Reply>::decode(bytes).is_some()
        | plain::<ToPeer>(bytes)
}

fn gateways(bytes: &[u8]) -> bool {
    plain::<api::Question>(bytes)
        | plain::<api::View<Known>>(bytes)
        | plain::<api::View<Vec<(Stub, Known)>>>(bytes)
        | plain::<Result<(), api::CheckRefusal>>(bytes)
}

/// A checkpoint and a listing, as a reader gets them over HTTP.
fn verdicts(bytes: &[u8]) -> bool {
    let Ok((checkpoint, Listing { verdicts })) = serde_json::from_slice(bytes) else {
        return false;
    };
    let _ = Reader::default().advance(&samples::pool(), checkpoint, &verdicts);
    true
}

fn opening(bytes: &[u8]) -> bool {
    let Some(Opening { input, output }) = message(bytes) else { return false };
    input.iter().chain(&output).for_each(use_tensor);
    true
}

/// A volunteer signs whatever it likes, so each exhibit is signed again before it is opened.
fn findings(bytes: &[u8]) -> bool {
    let Some(reply) = message::<AuditReply>(bytes) else { return false };
    for finding in reply.into_iter().flat_map(|findings| findings.hops) {
        if let hearthmesh_protocol::Outcome::Beyond { exhibit, .. } = finding.outcome {
            let signature = exhibit.hop.sign(&SECRET.authority()).signature;
            let _ = Exhibit { signature, ..*exhibit }.open();
        }
    }
    true
}

fn replies(bytes: &[u8]) -> bool {
    plain::<Result<Welcome, Refusal>>(bytes)
        | plain::<Result<(Settled, u16), Unavailable>>(bytes)
        | plain::<Result<Page, Unavailable>>(bytes)
}

/// A file's body is read only once its signature holds, so a bare body is tried as well.
fn evidence(bytes: &[u8]) -> bool {
    Evidence::open(bytes, samples::key()).is_ok() | plain::<Evidence>(bytes)
}

fn pool_file(bytes: &[u8]) -> bool {
    let fetched = message::<SignedPool>(bytes).map(|pool| pool.check(&samples::invitation()));
    fetched.is_some() | str::from_utf8(bytes).is_ok_and(|text| Pool::from_toml(text).is_ok())
}

/// What comes in headers and paths.
fn words(bytes: &[u8]) -> bool {
    let word = String::from_utf8_lossy(bytes);
    word.parse::<Invitation>().is_ok()
        | word.parse::<Name>().is_ok()
        | TokenKey::new(&SECRET).check(&word).is_ok()
        | ReceiptKey::new(&SECRET).decrypt(&word).is_some()
}

/// The length of the JSON in decimal, if it is given, then a newline and the body.
fn split_length(bytes: &[u8]) -> (Option<&[u8]>, &[u8]) {
    let newline = bytes.iter().position(|byte| *byte == b'\n');
    newline.map_or((None, bytes), |at| (Some(&bytes[..at]), &bytes[at + 1..]))
}

fn request(bytes: &[u8]) -> bool {
    let (json_length, body) = split_length(bytes);
    let takes = inference_request::Shape { max_rows: 4, width: WIDTH };
    let decoded = inference_request::decode(Bytes::copy_from_slice(body), json_length, takes);
    // The refusal's text is made from the request too.
    decoded.map_err(|refusal| refusal.to_string()).is_ok_and(|(x, _)| {
        assert!(x.is_finite() && x.width() == WIDTH && x.rows() <= takes.max_rows);
        true
    })
}

/// As far as the prompt's tokens, so that the template and the tokenizer see it too.
fn completion(bytes: &[u8]) -> bool {
    static TEXT: LazyLock<Text> =
        LazyLock::new(|| Text::new(&tiny().metadata).expect("it is sound"));
    let mut fitted = [Endpoint::Chat, Endpoint::Text].into_iter().flat_map(|endpoint| {
        openai_request::Request::decode(endpoint, bytes).and_then(|it| it.fit(&TEXT, 512))
    });
    fitted.any(|(prompt, settings)| {
        assert!(!prompt.is_empty() && (1..=512 - prompt.len()).contains(&settings.max_tokens));
        assert!(prompt.iter().all(|token| (*token as usize) < TEXT.vocabulary()));
        TEXT.calls().grammar(&settings.allowed);
        true
    })
}

/// It comes with a model's file, which anybody may have made.
fn template(bytes: &[u8]) -> bool {
    let chat = ["system", "user"].map(|role| Message { role, content: " Hi ".into() });
    let template = Template::new(&String::from_utf8_lossy(bytes), "<s>", "</s>");
    template.and_then(|template| template.render(&chat)).is_ok()
}

fn answer(bytes: &[u8]) -> bool {
    let (json_length, body) = split_length(bytes);
    let json_bytes = json_length.and_then(|text| str::from_utf8(text).ok()?.parse().ok());
    let y = read_backend_answer(body, json_bytes.unwrap_or(body.len()), WIDTH);
    y.inspect(use_tensor).is_ok()
}
