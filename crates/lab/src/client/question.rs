//! One request of a user: to the stand-in, or for a streamed completion through OpenAI's API.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use hearthmesh_model::{Element, Matrix, Tensor};
use http_body_util::BodyExt;
use hyper::{Request, body::Incoming, header::CONTENT_TYPE};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use super::api::Client;
use crate::{
    inputs::Prompt,
    record::{Answer, BrokenStream, ReceiptStatus, Stream},
    scenario::Node,
};

const JSON_LENGTH: &str = "Inference-Header-Content-Length";

pub struct Question {
    user: u32,
    exact: bool,
    body: Bytes,
    pub kind: Kind,
    /// The tokens that each gateway has sent, whatever became of its stream.
    pub shown: Mutex<BTreeMap<usize, Vec<u32>>>,
    /// All those streams, as they began.
    pub begun: Mutex<Vec<BrokenStream>>,
}

pub enum Kind {
    /// In the binary tensor extension, these values follow the JSON.
    Rows(Bytes),
    Text {
        prompt: Vec<u32>,
        max_tokens: usize,
        cancel_after: Option<usize>,
        /// If it is to end by itself, with one of these after its `max_tokens`.
        ends: Vec<u32>,
    },
}

/// What a gateway says of an answer as it ends.
#[derive(Deserialize)]
struct Provenance {
    integrity: ReceiptStatus,
    route: String,
    served_by: Option<String>,
    receipt: String,
    #[serde(default)]
    exact: bool,
    #[serde(default)]
    cached_tokens: u32,
}

#[derive(Deserialize)]
struct Chunk {
    #[serde(default)]
    id: String,
    #[serde(default)]
    choices: Vec<Choice>,
    hearthmesh: Option<Provenance>,
    error: Option<Value>,
}

#[derive(Deserialize)]
struct Choice {
    token_ids: Option<Vec<u32>>,
}

impl Question {
    pub fn rows(user: u32, exact: bool, x: &Matrix) -> Self {
        let raw = Tensor::round(x, Element::F32);
        let head = json!({
            "parameters": {"exact": exact},
            "inputs": [{"name": "x", "shape": [x.rows(), x.width()], "datatype": "FP32",
                        "parameters": {"binary_data_size": raw.bytes().len()}}],
            "outputs": [{"name": "y", "parameters": {"binary_data": true}}],
        });
        let head = head.to_string();
        let body = Bytes::from([head.as_bytes(), raw.bytes()].concat());
        Self {
            user,
            exact,
            kind: Kind::Rows(body.slice(head.len()..)),
            body,
            shown: Mutex::default(),
            begun: Mutex::default(),
        }
    }

    /// With an `ending`, the gateway is given that higher limit, and one of those tokens ends the answer.
    pub fn text(
        user: u32,
        exact: bool,
        prompt: Prompt,
        max_tokens: usize,
        cancel_after: Option<usize>,
        ending: Option<(&[u32], usize)>,
    ) -> Self {
        let sent = prompt.text.map_or_else(|| json!(prompt.tokens), Value::String);
        // Only of a greedy answer can the reference say which tokens are right.
        let mut body = json!({
            "model": "hearthmesh", "prompt": sent, "max_tokens": max_tokens,
            "temperature": 0, "stream": true, "ignore_eos": true, "return_token_ids": true,
            // Its conversations go on from answers that it has hung up on, too.
            "user": "lab", "hearthmesh": {"exact": exact},
        });
        if let Some((ends, limit)) = ending {
            body["max_tokens"] = limit.into();
            body["min_tokens"] = max_tokens.into();
            body["ignore_eos"] = false.into();
            body["logit_bias"] = ends.iter().map(|end| (end.to_string(), 100)).collect();
        }
        let ends = ending.map(|it| it.0.into()).unwrap_or_default();
        let kind = Kind::Text { prompt: prompt.tokens, max_tokens, cancel_after, ends };
        let (shown, begun) = Default::default();
        Self { user, exact, body: body.to_string().into(), kind, shown, begun }
    }

    /// The answer, not yet checked, and the values that went in and came out if it is the stand-in's.
    /// `heard` is called as each token comes, and gives the time.
    pub async fn ask(
        &self,
        client: &Client,
        gateway: usize,
        heard: impl Fn() -> f64,
    ) -> Result<(Answer, Option<[Bytes; 2]>)> {
        let url = client.url(Node::Gateway(gateway)).unwrap_or_default();
        let send =
            |request| client.send(request, Some(client.user_token(self.user)), self.body.clone());
        match &self.kind {
            Kind::Rows(x) => {
                let request = Request::post(format!("{url}/v2/models/hearthmesh/infer"));
                let (head, body) = send(request.header(JSON_LENGTH, self.body.len() - x.len()))
                    .await?
                    .into_parts();
                let length = head.headers.get(JSON_LENGTH).context("the answer is not binary")?;
                let (length, body) = (length.to_str()?.parse()?, body.collect().await?.to_bytes());
                let json: Value =
                    serde_json::from_slice(body.get(..length).context("it is cut short")?)?;
                let answer = self.answer(Provenance::deserialize(&json["parameters"])?)?;
                Ok((answer, Some([x.clone(), body.slice(length..)])))
            }
            Kind::Text { prompt, max_tokens, cancel_after, ends } => {
                let request = Request::post(format!("{url}/v1/completions"));
                let body =
                    send(request.header(CONTENT_TYPE, "application/json")).await?.into_body();
                let (mut answer, mut stream) =
                    self.read_stream(gateway, body, *cancel_after, heard).await?;
                let has_ended = stream.tokens.pop_if(|it| ends.contains(it)).is_some();
                ensure!(has_ended || stream.cancelled || ends.is_empty(), "it had no end token");
                stream.times_s.truncate(stream.tokens.len());
                let count = stream.tokens.len();
                ensure!(
                    stream.cancelled || count == *max_tokens,
                    "it had {count} of {max_tokens} tokens"
                );
                answer.stream =
                    Some(Stream { prompt: prompt.clone(), ends: ends.clone(), ..stream });
                Ok((answer, None))
            }
        }
    }

    /// Dropping the body in mid-stream closes its connection, which is how a user hangs up.
    async fn read_stream(
        &self,
        gateway: usize,
        mut body: Incoming,
        cancel_after: Option<usize>,
        heard: impl Fn() -> f64,
    ) -> Result<(Answer, Stream)> {
        let mut stream = Stream::default();
        let (mut unread, mut receipt, mut provenance) = (Vec::new(), String::new(), None);
        while let Some(frame) = body.frame().await {
            unread.extend(frame.context("the stream broke off")?.into_data().unwrap_or_default());
            let whole = unread.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
            let lines = String::from_utf8(unread.drain(..whole).collect())?;
            let events = lines.lines().filter_map(|line| line.strip_prefix("data:")).map(str::trim);
            for event in events.filter(|event| *event != "[DONE]") {
                let chunk: Chunk = serde_json::from_str(event)?;
                if let Some(error) = chunk.error {
                    bail!("the stream ended after {} tokens: {error}", stream.tokens.len());
                }
                stream
                    .tokens
                    .extend(chunk.choices.into_iter().filter_map(|it| it.token_ids).flatten());
                let new = &stream.tokens[stream.times_s.len()..];
                self.shown.lock().entry(gateway).or_default().extend(new);
                let is_first = stream.times_s.is_empty() && !new.is_empty();
                stream.times_s.resize_with(stream.tokens.len(), &heard);
                if is_first {
                    let (receipt, first_s) = (chunk.id.clone(), stream.times_s[0]);
                    let begun = BrokenStream { gateway, receipt, first_s, route: Vec::new() };
                    self.begun.lock().push(begun);
                }
                (receipt, provenance) = (chunk.id, chunk.hearthmesh.or(provenance));
            }
            if cancel_after.is_some_and(|count| stream.tokens.len() >= count)
                && provenance.is_none()
            {
                let answer = Answer { receipt, exact: self.exact, ..Answer::default() };
                return Ok((answer, Stream { cancelled: true, ..stream }));
            }
        }
        Ok((self.answer(provenance.context("the stream had no last chunk")?)?, stream))
    }

    fn answer(
        &self,
        Provenance { integrity, route, served_by, receipt, exact, cached_tokens }: Provenance,
    ) -> Result<Answer> {
        ensure!(exact || !self.exact, "it was asked for in `exact`, and does not say so");
        let by_gateway = served_by.is_some_and(|it| it == "gateway");
        let is_all_its_own = by_gateway && route.is_empty();
        ensure!(!is_all_its_own || exact, "the gateway's own is exact");
        let names = route.split(',').filter(|_| !is_all_its_own);
        let names: Option<_> = names.map(|name| name.parse().ok()).collect();
        let (route, audited) =
            (names.context("its route is garbled")?, integrity != ReceiptStatus::Unverified);
        let decided = matches!(integrity, ReceiptStatus::Checked | ReceiptStatus::Tainted)
            .then_some(integrity);
        Ok(Answer {
            audited,
            decided,
            route,
            by_gateway,
            receipt,
            exact,
            cached_tokens,
            ..Answer::default()
        })
    }
}
