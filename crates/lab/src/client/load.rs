//! The load generator. Open loop: a request leaves when it is due, whatever became of the others.

use std::{
    path::Path,
    str::FromStr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use hearthmesh_model::{Element, Language, Model, Tensor};
use hearthmesh_protocol::{Digest, STEP_ROWS_MAX};
use rand::Rng;
use rayon::prelude::*;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc},
    time::sleep,
};

use super::{
    Client, Question, RETRY, Rows,
    checker::{Checker, Sample},
    failover::Failover,
    stream::Completion,
    tokens,
};
use crate::{
    arrivals::{Arrival, Arrivals, InputPlan},
    clock::Clock,
    inputs::Inputs,
    progress::Progress,
    record::{Exchange, fingerprint},
    redteam::TruthWriter,
    scenario::{InputKind, Scenario},
};

/// Inputs are made this many ahead of their time, in batches.
const MADE_AHEAD: usize = 4096;
const BATCH: usize = 64;
/// Each takes a socket. A request that finds no room has failed.
const MOST_IN_FLIGHT: usize = 8192;
const WARM_UP_AT_ONCE: usize = 64;
/// Longer prompts would only delay the start on a small machine.
const WARM_UP_TOKENS: usize = 12;
/// All of a language model's answers are checked, unless the load was stopped by hand.
const HURRIED_CHECK: Duration = Duration::from_secs(3);
/// How soon a wait for the next request notices that the load is to stop.
const STOP_CHECK: Duration = Duration::from_millis(100);

/// A scenario's traffic, aimed at one pool.
pub struct Load {
    scenario: Arc<Scenario>,
    client: Client,
    model: Model,
    inputs: Inputs,
    truth: TruthWriter,
    stopped: AtomicBool,
}

/// One generator's part of the traffic: of every `of` requests, the one at `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: usize,
    of: usize,
}

impl Part {
    /// For a generator that works alone.
    pub const WHOLE: Self = Self { index: 0, of: 1 };

    /// Whether it has the first request.
    pub fn is_first(self) -> bool {
        self.index == 0
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (index, of) = text.split_once('/').unwrap_or_default();
        let part = index.parse().ok().zip(of.parse().ok()).filter(|(index, of)| index < of);
        part.map(|(index, of)| Self { index, of }).ok_or("of three parts, give 0/3, 1/3 or 2/3")
    }
}

/// The requests to come, with their inputs made.
pub struct Supply(crossbeam_channel::Receiver<Result<Prepared>>);

struct Prepared {
    arrival: Arrival,
    question: Question,
    fingerprint: u64,
}

impl Load {
    /// Every input is noted in `tap_dir` before it is sent.
    pub fn new(
        scenario: Arc<Scenario>,
        client: Client,
        model: Model,
        tap_dir: &Path,
    ) -> Result<Arc<Self>> {
        let (inputs, truth) =
            (Inputs::for_traffic(&model, &scenario.traffic)?, TruthWriter::open(tap_dir)?);
        Ok(Arc::new(Self { scenario, client, model, inputs, truth, stopped: false.into() }))
    }

    /// Sends a few requests for each pipeline, again and again until each comes back audited.
    pub async fn warm_up(&self) -> Result<()> {
        let (pool, rows) = (&self.scenario.pool, self.scenario.traffic.rows);
        let most_rows =
            if pool.model.is_some() { WARM_UP_TOKENS } else { 2 * rows.median as usize };
        let requests = (0..2 * pool.per_stage() as usize + 2 * pool.gateways).map(async |number| {
            loop {
                let seed = rand::rng().random();
                let rows = rand::random_range(1..=most_rows).min(rows.max);
                let input = InputPlan { kind: InputKind::Normal, rows, output: 2, seed, hot: None };
                let arrival =
                    Arrival { at_s: 0.0, user: 0, input, cancel_after: None, exact: false };
                let question = self.prepare(arrival)?.question;
                match self.client.ask(number % pool.gateways, 0, &question, || 0.0).await {
                    Ok((answer, _)) if answer.audited || !pool.verification => return Ok(()),
                    _ => sleep(RETRY).await,
                }
            }
        });
        stream::iter(requests).buffer_unordered(WARM_UP_AT_ONCE).try_collect().await
    }

    /// Sends one request now, whenever it is due, and waits for its end.
    pub async fn ask(&self, gateway: usize, arrival: Arrival) -> Result<()> {
        let question = self.prepare(arrival)?.question;
        Ok(self.client.ask(gateway, arrival.user, &question, || 0.0).await.map(drop)?)
    }

    /// Starts making inputs, and waits until enough are made.
    pub async fn supply(self: &Arc<Self>, part: Part) -> Supply {
        let (load, (made, supply)) = (self.clone(), crossbeam_channel::bounded(MADE_AHEAD));
        let maker = thread::spawn(move || {
            let arrivals = Arrivals::new(&load.scenario).skip(part.index).step_by(part.of);
            let mut arrivals = arrivals.peekable();
            while arrivals.peek().is_some() {
                let batch: Vec<_> = arrivals.by_ref().take(BATCH).collect();
                let batch: Vec<_> = batch.into_par_iter().map(|it| load.prepare(it)).collect();
                if batch.into_iter().any(|prepared| made.send(prepared).is_err()) {
                    return;
                }
            }
        });
        while !supply.is_full() && !maker.is_finished() {
            sleep(RETRY).await;
        }
        Supply(supply)
    }

    /// What is left to do for a language model's answers, once their receipts have been looked up.
    /// Takes all cores.
    pub fn check_streams(&self, exchanges: &mut [Exchange]) -> Result<()> {
        let Some(language) = self.model.language() else { return Ok(()) };
        let time = if self.stopped.load(Relaxed) { HURRIED_CHECK } else { Duration::MAX };
        tokens::check(&self.scenario, &self.model, exchanges, time);
        self.note_replays(language, exchanges)
    }

    /// Notes the inputs with which a session may have begun again, on a volunteer's replacement:
    /// the prompt and the tokens so far. Otherwise those attempts would pass for canaries.
    fn note_replays(&self, language: &Language, exchanges: &mut [Exchange]) -> Result<()> {
        for answer in exchanges.iter_mut().filter_map(|exchange| exchange.outcome.as_mut().ok()) {
            let may_have_replayed = answer.route.len() != self.model.stages();
            let Some(stream) = answer.stream.as_mut().filter(|_| may_have_replayed) else {
                continue;
            };
            let tokens = [&stream.prompt[..], &stream.tokens].concat();
            for rows in stream.prompt.len() + 1..=tokens.len().min(STEP_ROWS_MAX as usize) {
                let x = language.embed(&tokens[..rows]);
                self.truth.record(&x, false)?;
                stream
                    .replays
                    .push(fingerprint(&Digest::of(&Tensor::round(&x, Element::F32)).hash));
            }
        }
        Ok(())
    }

    /// Sends no more requests.
    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }

    /// Sends each request when it is due. Gives them all, in order, once they have ended, and what
    /// is then left to do: checking the last of their answers.
    pub async fn run(self: &Arc<Self>, supply: Supply, clock: Clock) -> Result<Unchecked> {
        self.truth.record_zero(clock.zero_unix_s())?;
        let (ended, mut endings) = mpsc::channel::<Ending>(MOST_IN_FLIGHT);
        let (load, runtime) = (self.clone(), Handle::current());
        // The runtime's timers tick in milliseconds, which would add to latencies and mark real
        // requests' times.
        let pacer = thread::spawn(move || load.pace(supply, clock, &runtime, ended));

        let checker = Checker::start(self.scenario.clone(), self.model.clone());
        let mut all = Unchecked { exchanges: Vec::new(), right: Vec::new(), checker };
        let progress = Progress::new("Traffic", (self.scenario.duration_s * 1e3) as u64);
        let (mut shown_ms, mut failed) = (0, 0);
        while let Some((exchange, values)) = endings.recv().await {
            match (&exchange.outcome, values) {
                (Ok(answer), Some((x, y))) => {
                    let (place, route) = (all.exchanges.len(), answer.route.clone());
                    let sample = Sample { place, x, y, route, exact: answer.exact };
                    all.right.extend(all.checker.submit(sample));
                }
                (Ok(_), None) => {}
                (Err(_), _) => failed += 1,
            }
            let now_ms = (exchange.due_s * 1e3) as u64;
            all.exchanges.push(exchange);
            if now_ms > shown_ms + 200 {
                progress.describe(format!("{} requests, {failed} failed", all.exchanges.len()));
                progress.advance(now_ms - std::mem::replace(&mut shown_ms, now_ms));
            }
        }
        pacer.join().expect("a panic ends the process").map(|()| all)
    }

    fn pace(
        &self,
        supply: Supply,
        clock: Clock,
        runtime: &Handle,
        ended: mpsc::Sender<Ending>,
    ) -> Result<()> {
        let failover = Arc::new(Failover::new(self.client.clone(), &self.scenario, clock));
        let room = Arc::new(Semaphore::new(MOST_IN_FLIGHT));
        for prepared in supply.0 {
            let Prepared { arrival: Arrival { at_s, user, .. }, question, fingerprint } = prepared?;
            if !self.wait_until(clock.instant(at_s)) {
                return Ok(());
            }
            let mut exchange = Exchange {
                due_s: at_s,
                sent_s: at_s,
                done_s: at_s,
                gateway: 0,
                user,
                input: fingerprint,
                refusals: Vec::new(),
                outcome: Err(format!("{MOST_IN_FLIGHT} requests were already waiting")),
            };
            let (failover, ended) = (failover.clone(), ended.clone());
            let seat = room.clone().try_acquire_owned();
            runtime.spawn(async move {
                let y =
                    if seat.is_ok() { failover.ask(&mut exchange, &question).await } else { None };
                let values = match question {
                    Question::Rows(rows) => y.map(|y| (rows.values(), y)),
                    Question::Text(_) => None,
                };
                ended.send((exchange, values)).await.ok();
                drop(seat);
            });
        }
        self.wait_until(clock.instant(self.scenario.duration_s));
        Ok(())
    }

    /// False if the load was stopped.
    fn wait_until(&self, due: Instant) -> bool {
        while !self.stopped.load(Relaxed) {
            match due.checked_duration_since(Instant::now()) {
                Some(left) => thread::sleep(left.min(STOP_CHECK)),
                None => return true,
            }
        }
        false
    }

    fn prepare(&self, arrival: Arrival) -> Result<Prepared> {
        let Arrival { input: InputPlan { kind, rows, output, seed, .. }, exact, .. } = arrival;
        let (x, sent, question) = match self.model.language().zip(self.inputs.prompts()) {
            Some((language, prompts)) => {
                let context = language.manifest().context_length;
                let max_tokens = output.min(context / 2);
                let prompt = prompts.make(rows.min(context - max_tokens), seed);
                let x = language
                    .embed(&prompt.tokens[..prompt.tokens.len().min(STEP_ROWS_MAX as usize)]);
                let sent = Tensor::round(&x, Element::F32);
                let cancel_after = arrival.cancel_after.filter(|count| *count < max_tokens);
                (x, sent, Question::Text(Completion { prompt, max_tokens, cancel_after, exact }))
            }
            None => {
                let x = self.inputs.make(kind, rows, seed);
                let (sent, question) = (Tensor::pack(&x), Question::Rows(Rows::new(&x, exact)));
                (x, sent, question)
            }
        };
        self.truth.record(&x, kind == InputKind::Crafted)?;
        let fingerprint = fingerprint(&Digest::of(&sent).hash);
        Ok(Prepared { arrival, question, fingerprint })
    }
}

/// A request that has ended, with the values that went into the stand-in and came out.
type Ending = (Exchange, Option<(bytes::Bytes, bytes::Bytes)>);

/// All requests, some of whose answers have yet to be checked.
pub struct Unchecked {
    exchanges: Vec<Exchange>,
    right: Vec<usize>,
    checker: Checker,
}

impl Unchecked {
    /// Takes all cores until it is done. Gives the requests in the order in which they were due.
    pub fn check(mut self) -> Vec<Exchange> {
        let answers = self.exchanges.iter_mut().filter_map(|it| it.outcome.as_mut().ok());
        answers.filter(|it| it.stream.is_none()).for_each(|answer| answer.right = Some(false));
        for place in self.right.into_iter().chain(self.checker.finish()) {
            self.exchanges[place].outcome.iter_mut().for_each(|answer| answer.right = Some(true));
        }
        self.exchanges.sort_by(|a, b| a.due_s.total_cmp(&b.due_s));
        self.exchanges
    }
}
