//! Hands an answer over, whole or as server-sent events.
//!
//! Invariants:
//! - No stream is silent for 15 s, since proxies and clients give up on a silent connection.
//! - Short of that, nothing is sent before the first token, so that whatever goes wrong until then
//!   is an HTTP error, which clients try again by themselves.

use std::{convert::Infallible, time::Duration};

use axum::{
    extract::Request,
    response::{
        IntoResponse, Response, Sse,
        sse::{self, KeepAlive},
    },
};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use hearthmesh_dialects::{Endpoint, Event, RECEIPT, Token};
use hearthmesh_dispatch::{SessionError, limits::HEAD_WAIT_MAX_MS};
use hearthmesh_host::http::{Problem, hold_until_read, keep_open, note_streaming};
use tokio::time::{Instant, timeout_at};

use super::{
    Service,
    prepare::Purpose,
    running::{Made, Running, Update},
    streams::Streams,
};
use crate::api::admission::Slot;

/// A stream's head waits so long for its first token, from the request's arrival.
const HEAD_WAIT_MAX: Duration = Duration::from_millis(HEAD_WAIT_MAX_MS);
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Arrival(Instant);

/// Notes when a request came, ahead of anything that may hold it up.
pub async fn note_arrival(mut request: Request) -> Request {
    request.extensions_mut().insert(Arrival(Instant::now()));
    request
}

/// An answer that has its first token.
type Begun = (Running, Token);

impl Service {
    pub(super) async fn answer(
        &self,
        endpoint: Endpoint,
        request: Request,
    ) -> Result<Response, Problem> {
        let Arrival(arrival) = *request.extensions().get().expect("the router notes it");
        let is_checked = self.api.caller(request.headers())?.is_checked;
        let (slot, body) = self.receive(request).await?;
        let streams = Streams::of(body.clone());
        let beginning = self.clone().begin(endpoint, (slot, body), streams.clone(), is_checked);
        let mut beginning = Box::pin(beginning);
        let (running, first) = match timeout_at(arrival + HEAD_WAIT_MAX, &mut beginning).await {
            Ok(begun) => begun?,
            Err(_) if streams.is_so().await => return Ok(self.stream_late(endpoint, beginning)),
            Err(_) => beginning.await?,
        };
        if !running.streams {
            return whole(running, first).await;
        }
        let header = [(RECEIPT, running.answer.receipt.clone())];
        Ok((header, send(endpoint, events(running, first).map(frame))).into_response())
    }

    async fn begin(
        self,
        endpoint: Endpoint,
        received: (Slot, Bytes),
        streams: Streams,
        is_checked: bool,
    ) -> Result<Begun, Problem> {
        let prepare = async move |this: Self, slot, turn, body| {
            let purpose = (endpoint, Purpose::Answer(streams));
            let prepared = this.prepare(purpose, (&slot, &turn), body).await?;
            Ok((slot, prepared))
        };
        let (slot, mut prepared) = self.in_turn(received, prepare).await?;
        if is_checked {
            prepared.fitted.manner.assurance.insist();
        }
        let mut running = Running::start(self, slot.into(), prepared);
        match running.next().await {
            Some(Update::Token(first)) => Ok((running, first)),
            Some(Update::End(Err(problem))) => Err(problem),
            _ => Err(SessionError::Failed.into()),
        }
    }

    /// A stream that has no receipt yet for its head, and that tells of a refusal in an event.
    fn stream_late(
        &self,
        endpoint: Endpoint,
        beginning: impl Future<Output = Result<Begun, Problem>> + Send + 'static,
    ) -> Response {
        let api = self.api.clone();
        let rest = stream::once(keep_open(beginning)).flat_map(move |begun| match begun {
            Ok((running, first)) => events(running, first).left_stream(),
            Err(problem) => {
                api.tally.refused(&problem);
                stream::iter([endpoint.error_event(&problem, 0)]).right_stream()
            }
        });
        send(endpoint, stream::iter([sign_of_life(endpoint)]).chain(rest.map(frame)))
    }
}

async fn whole(mut running: Running, first: Token) -> Result<Response, Problem> {
    let mut choices = Vec::from_iter(running.answer.choices.iter().map(|_| Vec::new()));
    let mut update = Update::Token(first);
    let made = loop {
        match update {
            Update::Token(token) => choices[token.piece.choice].push(token),
            Update::End(made) => break *made?,
        }
        update = running.next().await.expect("the end comes first");
    };
    let choices = choices.into_iter().enumerate().map(|(at, tokens)| running.read(at, tokens));
    let mut choices = Vec::from_iter(choices);
    let about = running.hand_over(made, &mut choices).await?;
    let Running { answer, mut writer, slot, service, .. } = running;
    // Unless the prompt is written out too, this takes little beside what the tokens took.
    let is_long = writer.repeats_prompt();
    let write = move || {
        let json = writer.whole(&answer, choices, &about);
        ([(RECEIPT, answer.receipt)], json).into_response()
    };
    let response = if is_long { service.completions.aside(|_| write()).await } else { write() };
    Ok(hold_until_read(response, slot))
}

/// A stream that fails ends with an error, and never with its API's usual last event.
fn events(running: Running, first: Token) -> impl Stream<Item = Event> {
    note_streaming();
    let batches = stream::unfold((running, Some(first)), async |(mut running, first)| {
        let update = match first {
            Some(first) => Update::Token(first),
            None => running.next().await?,
        };
        let events = match update {
            Update::Token(token) => {
                let stretch = running.read(token.piece.choice, [token]);
                running.writer.go_on(&running.answer, stretch)
            }
            Update::End(made) => end(&mut running, made).await,
        };
        Some((stream::iter(events), (running, None)))
    });
    batches.flatten()
}

async fn end(running: &mut Running, made: Result<Box<Made>, Problem>) -> Vec<Event> {
    match async { running.hand_over(*made?, &mut []).await }.await {
        Ok(about) => running.writer.end(&running.answer, &about),
        Err(mut problem) => {
            problem.message.insert_str(0, "the answer broke off: ");
            running.service.api.tally.refused(&problem);
            running.writer.break_off(&running.answer, &problem)
        }
    }
}

fn frame(Event { name, data }: Event) -> sse::Event {
    name.into_iter().fold(sse::Event::default(), sse::Event::event).data(data)
}

fn sign_of_life(endpoint: Endpoint) -> sse::Event {
    match endpoint {
        Endpoint::Messages => frame(Event::named(serde_json::json!({ "type": "ping" }))),
        _ => sse::Event::default().comment(""),
    }
}

fn send(endpoint: Endpoint, events: impl Stream<Item = sse::Event> + Send + 'static) -> Response {
    let keep_alive = KeepAlive::new().interval(KEEP_ALIVE_EVERY).event(sign_of_life(endpoint));
    let events = Sse::new(events.map(Ok::<_, Infallible>)).keep_alive(keep_alive);
    // Without this header, nginx holds the chunks back.
    ([("x-accel-buffering", "no")], events).into_response()
}
