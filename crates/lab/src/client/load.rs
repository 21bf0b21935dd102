//! The load generator. Open loop: a request leaves when it is due, whatever became of the others. Only a
//! conversation's later turn waits for the one before it.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use hearthmesh_dispatch::{CHUNK_ROWS_MIN, usual_chunk_rows};
use hearthmesh_model::{Matrix, Model, Tensor};
use hearthmesh_protocol::{Digest, STEP_ROWS_MAX};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc, oneshot},
    time::sleep,
};

use super::{
    api::{Client, RETRY},
    checker::{Checker, Ending},
    failover::Failover,
    question::{Kind, Question},
    tally::Tally,
    tokens,
};
use crate::{
    arrivals::{Arrival, Arrivals, InputPlan, Turn},
    cheater::mix,
    clock::Clock,
    inputs::{Inputs, Prompt},
    progress::Progress,
    record::{Exchange, Record, fingerprint},
    redteam::Truth,
    scenario::{InputKind, Scenario},
};

/// Inputs are made this many ahead of their time, in batches.
const MADE_AHEAD: usize = 4096;
const BATCH: usize = 64;
/// Each takes a socket. A request that finds no room has failed.
const MOST_IN_FLIGHT: usize = 8_192;
/// The same for a language model, whose streams stay open for minutes in a healthy pool.
const MOST_STREAMS: usize = 32_768;
const WARM_UP_AT_ONCE: usize = 64;
/// Longer prompts would only delay the start on a small machine.
const WARM_UP_TOKENS: usize = 12;
/// Prompts that begin with so many equal tokens may be turns of one conversation.
const SHARED_TOKENS: usize = 32;
/// A session that is late begins again after no shorter a pause, and may get the very same route.
const REPLAY_PAUSE_S: f64 = 1.0;
/// The `max_tokens` of an answer that ends by itself, unless it is long.
const ENDING_TOKENS_MAX: usize = 128;
/// How soon a wait for the next request notices that the load is to stop.
const STOP_CHECK: Duration = Duration::from_millis(100);

/// A scenario's traffic, aimed at one pool.
pub struct Load {
    scenario: Arc<Scenario>,
    client: Client,
    model: Model,
    inputs: Inputs,
    truth: Option<Truth>,
    /// How it is going.
    pub(crate) tally: Arc<Tally>,
    /// The rows of the system prompt that volunteers hold.
    shared_rows: usize,
    stopped: AtomicBool,
}

/// The requests to come, with their inputs made.
pub struct Supply(crossbeam_channel::Receiver<Result<(Arrival, Draft)>>);

/// A request as the record will have it if it is never sent, and what it asks.
type Prepared = (Exchange, Question);

/// As much of a request as can be made ahead of its time.
enum Draft {
    Whole(Box<Prepared>),
    /// The tokens that a later turn adds.
    Addition(Vec<u32>),
}

/// How a turn has ended.
struct Said {
    /// Its prompt, and whatever answer its user got.
    tokens: Vec<u32>,
    ended_s: f64,
}

impl Load {
    /// Every input is noted in `tap_dir`, if there is one, before it is sent. None of `model` may be loaded yet.
    pub fn new(
        scenario: Arc<Scenario>,
        client: Client,
        model: Model,
        tap_dir: Option<&Path>,
    ) -> Result<Arc<Self>> {
        tokens::use_all_cores(&model)?;
        let inputs = Inputs::for_traffic(&model, &scenario.traffic)?;
        let truth = tap_dir.map(Truth::open).transpose()?;
        let shared = inputs.prompts().filter(|_| model.is_converted());
        let shared_rows = shared.map_or(0, |prompts| prompts.shared_rows());
        Ok(Arc::new(Self {
            scenario,
            client,
            model,
            inputs,
            truth,
            tally: Arc::default(),
            shared_rows,
            stopped: false.into(),
        }))
    }

    /// Sends a few requests for each pipeline, again and again until each comes back audited.
    /// So many generators share them.
    pub async fn warm_up(&self, generators: usize) -> Result<()> {
        let (pool, rows) = (&self.scenario.pool, self.scenario.traffic.rows);
        let most_rows =
            if pool.model.is_some() { WARM_UP_TOKENS } else { 2 * rows.median as usize };
        let count = (2 * pool.per_stage() as usize).div_ceil(generators) + 2 * pool.gateways;
        let requests = (0..count).map(async |number| {
            loop {
                let seed = rand::random();
                let rows = rand::random_range(1..=most_rows).min(rows.max);
                let input = InputPlan { kind: InputKind::Normal, rows, output: 2, seed, hot: None };
                let turn = Turn::default();
                let arrival =
                    Arrival { at_s: 0.0, user: 0, input, cancel_after: None, exact: false, turn };
                let question = self.prepare(arrival)?.1;
                match question.ask(&self.client, number % pool.gateways, || 0.0).await {
                    Ok((answer, _)) if answer.audited || !pool.verification => return Ok(()),
                    _ => sleep(RETRY).await,
                }
            }
        });
        stream::iter(requests).buffer_unordered(WARM_UP_AT_ONCE).try_collect().await
    }

    /// Sends one request now, whenever it is due, and waits for its end.
    pub async fn ask(&self, gateway: usize, arrival: Arrival) -> Result<()> {
        self.prepare(arrival)?.1.ask(&self.client, gateway, || 0.0).await.map(drop)
    }

    /// Starts making the inputs of one conversation in every `step`, from the `first` on, and waits until
    /// enough are made.
    pub async fn supply(self: &Arc<Self>, (first, step): (usize, usize)) -> Supply {
        let (load, (made, supply)) = (self.clone(), crossbeam_channel::bounded(MADE_AHEAD));
        let maker = thread::spawn(move || {
            let arrivals =
                Arrivals::new(&load.scenario).filter(|it| it.turn.conversation % step == first);
            let mut arrivals = arrivals.peekable();
            while arrivals.peek().is_some() {
                let batch: Vec<_> = arrivals.by_ref().take(BATCH).collect();
                let batch: Vec<_> =
                    batch.into_par_iter().map(|it| Ok((it, load.draft(it)?))).collect();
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
    pub fn check_streams(&self, record: &mut Record) -> Result<()> {
        if self.model.language().is_none() {
            return Ok(());
        }
        tokens::check(&self.scenario, &self.model, record);
        for answer in
            record.exchanges.iter_mut().filter_map(|exchange| exchange.outcome.as_mut().ok())
        {
            // Only taps and cheaters' logs are matched with what a session may have begun with.
            let is_watched =
                self.truth.is_some() || !self.scenario.is_honest(&answer.route, f64::INFINITY);
            let is_gateways_own = answer.by_gateway && answer.route.is_empty();
            let Some(stream) = answer.stream.as_mut().filter(|_| is_watched && !is_gateways_own)
            else {
                continue;
            };
            let has_paused = stream.times_s.windows(2).any(|it| it[1] - it[0] >= REPLAY_PAUSE_S);
            if has_paused || answer.by_gateway || answer.route.len() != self.model.stages() {
                stream.replays = self.note_replays(&stream.prompt, &stream.tokens)?;
            }
            stream.replays.extend(self.short_chunks(&stream.prompt).map(|it| self.fingerprint(it)));
        }
        // Volunteers know a later turn by the first input of its conversation.
        let mut inputs = FxHashMap::<_, Vec<u64>>::default();
        let mut in_order: Vec<_> = record.exchanges.iter_mut().collect();
        in_order.sort_by(|a, b| a.sent_s.total_cmp(&b.sent_s));
        for Exchange { user, input, outcome, .. } in in_order {
            let stream = outcome.as_mut().ok().and_then(|answer| answer.stream.as_mut());
            let Some(stream) = stream else { continue };
            let start: Vec<_> = stream.prompt.iter().copied().take(SHARED_TOKENS).collect();
            let earlier = inputs.entry((*user, start)).or_default();
            earlier.extend(stream.replays.iter().chain([&*input]));
            earlier.sort_unstable();
            earlier.dedup();
            stream.replays = earlier.iter().copied().filter(|it| it != input).collect();
        }
        Ok(())
    }

    /// A session may have begun again, with its `prompt` and the `tokens` so far. Unless those inputs are noted,
    /// such attempts pass for canaries. Gives their fingerprints.
    fn note_replays(&self, prompt: &[u32], tokens: &[u32]) -> Result<Vec<u64>> {
        let all = [prompt, tokens].concat();
        let note = |rows: usize| {
            self.note_real(&all[..rows])?;
            Ok(self.fingerprint(&all[..rows]))
        };
        // Its first step follows a shared prefix, or is a whole one.
        let after_prefix = self.shared_rows + usual_chunk_rows(self.shared_rows as u32) as usize;
        (prompt.len() + 1..=all.len().min(after_prefix.max(STEP_ROWS_MAX as usize)))
            .map(note)
            .collect()
    }

    /// Notes that a session which begins with `tokens` is no canary, if anybody reads that.
    fn note_real(&self, tokens: &[u32]) -> Result<()> {
        let Some(truth) = &self.truth else { return Ok(()) };
        let language = self.model.language().context("the stand-in has no sessions")?;
        Ok(truth.record(&language.embed(tokens))?)
    }

    fn fingerprint(&self, tokens: &[u32]) -> u64 {
        let language = self.model.language().expect("only a language model takes tokens");
        fingerprint(&Digest::of(&language.input(tokens)).hash)
    }

    /// The first steps that `prompt` may have besides its usual one, on a route with slow uplinks.
    fn short_chunks<'a>(&self, prompt: &'a [u32]) -> impl Iterator<Item = &'a [u32]> + use<'a> {
        let has_uplinks = self.scenario.pool.uplink_mbit[1] > 0.0;
        let sizes = std::iter::successors(has_uplinks.then_some(CHUNK_ROWS_MIN), |it| Some(2 * it));
        let starts = [0].into_iter().chain(Some(self.shared_rows).filter(|rows| *rows > 0));
        starts.flat_map(move |start| {
            let usual_end = prompt.len().min(start + usual_chunk_rows(start as u32) as usize);
            let ends = sizes.clone().map(move |rows| start + rows as usize);
            ends.take_while(move |end| *end < usual_end).map(|end| &prompt[..end])
        })
    }

    /// Notes replays for the streams of a request that came to nothing, since the record does not keep those.
    fn note_broken_streams(&self, exchange: &Exchange, question: &Question) -> Result<()> {
        let (Kind::Text { prompt, .. }, Some(_)) = (&question.kind, &self.truth) else {
            return Ok(());
        };
        let shown = question.shown.lock();
        let mut broken =
            shown.iter().filter(|it| exchange.outcome.is_err() || *it.0 != exchange.gateway);
        broken.try_for_each(|(_, tokens)| self.note_replays(prompt, tokens).map(drop))
    }

    /// Sends no more requests.
    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }

    /// Sends each request when it is due, and waits until all have ended.
    pub async fn run(self: &Arc<Self>, supply: Supply, clock: Clock) -> Result<Checker> {
        let (ended, mut endings) = mpsc::channel::<Result<Ending>>(MOST_IN_FLIGHT);
        let (load, runtime) = (self.clone(), Handle::current());
        // The runtime's timers tick in milliseconds, which would add to latencies and mark real
        // requests' times.
        let pacer = thread::spawn(move || load.pace(supply, clock, &runtime, ended));

        let checker = Checker::start(self.scenario.clone(), self.model.clone());
        let progress = Progress::new("Traffic", self.scenario.duration_s as u64);
        let (mut shown_s, mut count, mut failed) = (0, 0, 0);
        while let Some(ending) = endings.recv().await {
            let ending = ending?;
            (count, failed) = (count + 1, failed + u64::from(ending.0.outcome.is_err()));
            while shown_s < ending.0.due_s as u64 {
                progress.describe(format!("{count} requests, {failed} failed"));
                progress.advance(1);
                shown_s += 1;
            }
            checker.submit(ending);
        }
        pacer.join().expect("a panic ends the process").map(|()| checker)
    }

    fn pace(
        self: Arc<Self>,
        supply: Supply,
        clock: Clock,
        runtime: &Handle,
        ended: mpsc::Sender<Result<Ending>>,
    ) -> Result<()> {
        let failover = Failover::new(
            self.client.clone(),
            &self.scenario,
            self.model.width(),
            clock,
            self.tally.clone(),
        );
        let most = if self.model.language().is_some() { MOST_STREAMS } else { MOST_IN_FLIGHT };
        let (failover, room) = (Arc::new(failover), Arc::new(Semaphore::new(most)));
        let mut conversations = FxHashMap::<usize, oneshot::Receiver<Said>>::default();
        for drafted in supply.0 {
            let (arrival, draft) = drafted?;
            if !self.wait_until(clock, arrival.at_s) {
                return Ok(());
            }
            let earlier = conversations.remove(&arrival.turn.conversation);
            let next_turn = arrival.turn.goes_on.then(|| {
                let (tell, told) = oneshot::channel();
                conversations.insert(arrival.turn.conversation, told);
                tell
            });
            let (load, failover, room) = (self.clone(), failover.clone(), room.clone());
            let ended = ended.clone();
            runtime.spawn(async move {
                let (mut exchange, question) = match load.complete(arrival, draft, earlier).await {
                    Ok(prepared) => prepared,
                    Err(error) => return drop(ended.send(Err(error)).await),
                };
                load.tally.sent.fetch_add(1, Relaxed);
                let seat = room.try_acquire();
                let values =
                    if seat.is_ok() { failover.ask(&mut exchange, &question).await } else { None };
                load.tally.ended.fetch_add(1, Relaxed);
                let noted = load.note_broken_streams(&exchange, &question);
                next_turn.map(|tell| tell.send(Said::of(&exchange, question)));
                ended.send(noted.map(|()| (exchange, values))).await.ok();
                drop(seat);
            });
        }
        self.wait_until(clock, self.scenario.duration_s);
        Ok(())
    }

    /// False if the load was stopped.
    fn wait_until(&self, clock: Clock, due_s: f64) -> bool {
        while let Some(left) = clock.until(due_s).filter(|_| !self.stopped.load(Relaxed)) {
            thread::sleep(left.min(STOP_CHECK));
        }
        !self.stopped.load(Relaxed)
    }

    fn draft(&self, arrival: Arrival) -> Result<Draft> {
        Ok(match arrival.turn.added.zip(self.inputs.prompts()) {
            Some((added, prompts)) => Draft::Addition(prompts.addition(added.rows, added.seed)),
            None => Draft::Whole(self.prepare(arrival)?.into()),
        })
    }

    /// A later turn waits here for the `earlier` one, and is due no sooner than that has ended. It is sent as
    /// tokens: a model with random weights answers with bytes that no text holds.
    async fn complete(
        &self,
        arrival: Arrival,
        draft: Draft,
        earlier: Option<oneshot::Receiver<Said>>,
    ) -> Result<Prepared> {
        let added = match draft {
            Draft::Whole(prepared) => return Ok(*prepared),
            Draft::Addition(added) => added,
        };
        let Said { mut tokens, ended_s } =
            earlier.context("a later turn has no earlier one")?.await?;
        tokens.extend(added);
        self.prepare_text(Arrival { at_s: arrival.at_s.max(ended_s), ..arrival }, |room| {
            // As chat programs do, it forgets the oldest of what follows the system prompt.
            let kept = self.scenario.traffic.system_prompt_tokens.min(room);
            let excess = tokens.len().saturating_sub(room);
            tokens.splice(kept.min(tokens.len())..(kept + excess).min(tokens.len()), []);
            Prompt { text: None, tokens }
        })
    }

    /// A request that follows from its `arrival` alone.
    fn prepare(&self, arrival: Arrival) -> Result<Prepared> {
        let InputPlan { kind, rows, seed, .. } = arrival.input;
        if let Some(prompts) = self.inputs.prompts() {
            return self.prepare_text(arrival, |room| prompts.make(rows.min(room), seed));
        }
        let x = self.inputs.make(kind, rows, seed);
        let exchange = self.note(arrival, rows, &x, &Tensor::pack(&x))?;
        Ok((exchange, Question::rows(arrival.user, arrival.exact, &x)))
    }

    /// `prompt` is told how many tokens the model's context has room for.
    fn prepare_text(
        &self,
        arrival: Arrival,
        prompt: impl FnOnce(usize) -> Prompt,
    ) -> Result<Prepared> {
        let (language, prompts) = self
            .model
            .language()
            .zip(self.inputs.prompts())
            .context("the stand-in takes no text")?;
        let context = language.manifest().context_length;
        let max_tokens = arrival.input.output.min(context / 2);
        let prompt = prompt(context - max_tokens);
        for chunk in self.short_chunks(&prompt.tokens) {
            self.note_real(chunk)?;
        }
        let up_to = |end: usize| &prompt.tokens[..end.min(prompt.tokens.len())];
        // It is known by its first step after a shared prefix, but may be sent whole.
        if self.shared_rows > 0 {
            self.note_real(up_to(STEP_ROWS_MAX as usize))?;
        }
        let x = language
            .embed(up_to(self.shared_rows + usual_chunk_rows(self.shared_rows as u32) as usize));
        let exchange = self.note(
            arrival,
            prompt.tokens.len(),
            &x,
            &Tensor::round(&x, self.model.exact_element()),
        )?;
        let cancel_after = arrival.cancel_after.filter(|count| *count < max_tokens);
        let room = context - prompt.tokens.len();
        let lot = mix(arrival.input.seed) as f64 / u64::MAX as f64;
        let ends = lot < self.scenario.traffic.ending_share && room > max_tokens;
        let ending =
            ends.then(|| (prompts.ends(), room.min(ENDING_TOKENS_MAX.max(2 * max_tokens))));
        let Arrival { user, exact, .. } = arrival;
        Ok((exchange, Question::text(user, exact, prompt, max_tokens, cancel_after, ending)))
    }

    /// Notes that a user sends so many `rows`, of which the first step is `x`, or `sent` on the wire.
    fn note(&self, arrival: Arrival, rows: usize, x: &Matrix, sent: &Tensor) -> Result<Exchange> {
        self.truth.iter().try_for_each(|truth| truth.record(x))?;
        Ok(Exchange {
            due_s: arrival.at_s,
            sent_s: arrival.at_s,
            done_s: arrival.at_s,
            gateway: 0,
            user: arrival.user,
            input: fingerprint(&Digest::of(sent).hash),
            rows,
            refusals: Vec::new(),
            outcome: Err(format!("{MOST_IN_FLIGHT} requests were already waiting")),
        })
    }
}

impl Said {
    fn of(exchange: &Exchange, question: Question) -> Self {
        let mut tokens = match question.kind {
            Kind::Text { prompt, .. } => prompt,
            Kind::Rows(_) => Vec::new(),
        };
        let stream = exchange.outcome.as_ref().ok().and_then(|answer| answer.stream.as_ref());
        tokens.extend(stream.iter().flat_map(|stream| &stream.tokens));
        Self { tokens, ended_s: exchange.done_s }
    }
}
