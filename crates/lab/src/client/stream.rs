//! One streamed completion, through OpenAI's API.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response,
    body::Incoming,
    header::{AUTHORIZATION, CONTENT_TYPE},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Client, NoAnswer, Provenance, successful};
use crate::{
    inputs::Prompt,
    record::{Answer, Node, Stream},
};

/// What a user asks of a language model.
#[derive(Clone)]
pub(super) struct Completion {
    pub prompt: Prompt,
    pub max_tokens: usize,
    pub cancel_after: Option<usize>,
    pub exact: bool,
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

impl Client {
    /// `heard` is called as each token comes, and gives the time.
    pub(super) async fn complete(
        &self,
        gateway: usize,
        user: u32,
        asked: &Completion,
        heard: impl Fn() -> f64,
    ) -> Result<Answer, NoAnswer> {
        // Only of a greedy answer can the reference say which tokens are right.
        let body = json!({
            "model": "hearthmesh", "prompt": asked.prompt.text, "max_tokens": asked.max_tokens,
            "temperature": 0, "stream": true, "ignore_eos": true, "return_token_ids": true,
            "hearthmesh": {"exact": asked.exact},
        });
        let url = self.url(Node::Gateway(gateway)).unwrap_or_default();
        let request = Request::post(format!("{url}/v1/completions"))
            .header(AUTHORIZATION, format!("Bearer {}", self.user_token(user)))
            .header(CONTENT_TYPE, "application/json")
            .body(Full::new(Bytes::from(body.to_string())));
        let response = async { anyhow::Ok(self.http.request(request?).await?) }.await;
        let response = response.map_err(|error| NoAnswer::Unreachable(format!("{error:#}")))?;
        read(response, asked, heard).await.map_err(|error| NoAnswer::Refused(format!("{error:#}")))
    }
}

/// Dropping the response in mid-stream closes its connection, which is how a user hangs up.
async fn read(
    response: Response<Incoming>,
    asked: &Completion,
    heard: impl Fn() -> f64,
) -> Result<Answer> {
    let (head, mut body) = response.into_parts();
    if !head.status.is_success() {
        successful(Response::from_parts(head, (&mut body).collect().await?.to_bytes()))?;
    }
    let mut stream = Stream { prompt: asked.prompt.tokens.clone(), ..Stream::default() };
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
            stream.tokens.extend(chunk.choices.into_iter().filter_map(|it| it.token_ids).flatten());
            stream.times_s.resize_with(stream.tokens.len(), &heard);
            (receipt, provenance) = (chunk.id, chunk.hearthmesh.or(provenance));
        }
        let has_enough = asked.cancel_after.is_some_and(|count| stream.tokens.len() >= count);
        if has_enough && provenance.is_none() {
            let stream = Some(Stream { cancelled: true, ..stream });
            return Ok(Answer { receipt, stream, exact: asked.exact, ..Answer::default() });
        }
    }
    let (count, wanted) = (stream.tokens.len(), asked.max_tokens);
    ensure!(count == wanted, "the stream had {count} tokens, and {wanted} were asked for");
    let answer = provenance.context("the stream had no last chunk")?.into_answer(asked.exact)?;
    Ok(Answer { stream: Some(stream), ..answer })
}
