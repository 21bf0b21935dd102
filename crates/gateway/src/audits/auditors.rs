//! Keeps track of which auditors are ready for which stages, and sees each call through on them.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::Arc,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_host::{Client, Keyring, Trusted, operator::Role, stage_files};
use hearthmesh_model::{STAGES_MAX, Tensor, Tokens};
use hearthmesh_protocol::{
    ABSENCE_MAX_MS, Finding, Findings, Outcome, PublicKey, Recheck, RequestId, STEP_ROWS_MAX,
    Stage, StageSet, decode, digest_of,
    displaced::Again,
    encode,
    message::{AuditJob, AuditorState, Part, PartEnd, Scope, Shown, ToAuditor, Vouchers},
};
use hearthmesh_transport::Endpoint;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

/// Together, well within the 2 s in which results have to be marked.
const PING_EVERY: Duration = Duration::from_millis(400);
const PING_TIMEOUT: Duration = Duration::from_millis(1_100);
/// An answer to a ping counts for so long from the ping, so that a gateway that was paused believes none.
const PING_LEASE: Duration = Duration::from_millis(1_900);
/// An auditor that failed an audit is left alone for this long, though it answers pings.
const REST: Duration = Duration::from_secs(1);
/// An auditor that ends no call at all for so long, while it has a due audit, is taken to hang, though it
/// answers pings. A session's rows add to that, and no fewer than a step's: each with so many times a slow
/// machine's time for one, and with the time in which three slow volunteers show its values in turn.
const HUNG_AFTER: Duration = Duration::from_secs(15);
const SLOW_ROWS_PER_ROW: u32 = 16;
const SHOWING_A_VALUE: Duration = Duration::from_micros(24);
/// It is then ready only once it ends, in this time, a call that needs one of its threads.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// And for so long, or until it ends any other call, it is the last choice.
const SHUNNED_FOR: Duration = Duration::from_secs(300);
/// Any other call may wait behind its user's earlier ones, so it has this long, and then only fails.
const SHARE_WAIT_MAX: Duration = Duration::from_secs(1_800);
/// So many others try for what one auditor was not shown.
const FETCHERS_MAX: usize = 3;
/// A conversation is known by its user and so many of its first rows. A shorter one is in no cache.
const CONVERSATION_ROWS: usize = 64;
/// An auditor with so many calls under way counts as idle for a conversation that it may have cached.
const CALLS_WORTH_A_CACHE: usize = 4;

/// How an auditor's latest call ended, and when.
#[derive(Clone, Copy)]
enum Latest {
    Replied(Instant),
    Hung(Instant),
}

pub(crate) struct Auditors {
    /// Each with the stages that it is ready for. That has one receiver for each call that it has under
    /// way, and one for its watcher.
    all: Vec<(Client, watch::Sender<StageSet>)>,
    /// Until when each auditor's last answer to a ping counts.
    leases: Mutex<Vec<Instant>>,
    /// Whether each has said that it is stopping. It finishes its calls and its displaced answers, and gets no more.
    is_stopping: Vec<AtomicBool>,
    /// What each has said that it has to spare.
    spare_bytes: Mutex<Vec<u64>>,
    latest: Mutex<Vec<Latest>>,
    /// When each auditor's calls that are under way were made.
    open: Mutex<Vec<BTreeSet<Instant>>>,
    row_time: Duration,
    keyring: Arc<Keyring>,
    stages: usize,
}

/// Where to begin looking for an auditor, and those to pass over.
pub(super) type Among<'a> = (usize, &'a [usize]);

/// Which of those that are ready gets a call.
#[derive(Clone, Copy)]
enum Choice {
    LeastBusy,
    /// The first, for the sake of its cache, unless it has over twice the calls of another and a few more.
    First,
}

impl Choice {
    /// What so many `calls` under way count for, at the auditor in this `place` of the round.
    fn weigh(self, place: usize, calls: usize) -> usize {
        match self {
            Self::First if place == 0 => calls.saturating_sub(CALLS_WORTH_A_CACHE) / 2,
            Self::First | Self::LeastBusy => calls,
        }
    }
}

impl Auditors {
    pub(crate) fn new(endpoint: &Endpoint, node: &Trusted) -> Self {
        let all = Client::all(endpoint, node, Role::Auditor).into_iter();
        let (keyring, stages) = (node.keyring.clone(), node.pool.stages);
        let latest = vec![Latest::Replied(Instant::now()); all.len()].into();
        let row_time = SLOW_ROWS_PER_ROW * node.model.slow_row_time()
            + SHOWING_A_VALUE * node.pool.width as u32;
        Self {
            leases: vec![Instant::now(); all.len()].into(),
            is_stopping: (0..all.len()).map(|_| AtomicBool::new(false)).collect(),
            spare_bytes: vec![u64::MAX; all.len()].into(),
            open: vec![BTreeSet::new(); all.len()].into(),
            all: all.map(|it| (it, Default::default())).collect(),
            latest,
            row_time,
            keyring,
            stages,
        }
    }

    /// Whether as many are ready as have to sign a hit.
    pub(crate) fn suffice(&self) -> bool {
        self.ready() >= stage_files::auditors_needed(&self.keyring.pool())
    }

    /// How many are ready for the stage that has the fewest.
    pub(crate) fn ready(&self) -> usize {
        let (leases, now) = (self.leases.lock(), Instant::now());
        let mut holders = [0; STAGES_MAX];
        for seat in (0..leases.len()).filter(|seat| now < leases[*seat]) {
            self.held_by(seat).iter().for_each(|stage| holders[stage.position()] += 1);
        }
        holders.into_iter().take(self.stages).min().unwrap_or(0)
    }

    /// The stages that each is ready for.
    pub(crate) fn held(&self) -> Vec<StageSet> {
        (0..self.all.len()).map(|seat| self.held_by(seat)).collect()
    }

    fn held_by(&self, seat: usize) -> StageSet {
        if self.is_stopping[seat].load(Relaxed) {
            StageSet::NONE
        } else {
            *self.all[seat].1.borrow()
        }
    }

    /// One call to the auditor at `seat`, which fails at once if that stops being ready.
    pub(crate) async fn call_one<T: DeserializeOwned>(
        &self,
        seat: usize,
        call: ToAuditor,
        limit: Duration,
    ) -> Option<T> {
        let (client, ready) = &self.all[seat];
        let mut held = ready.subscribe();
        let has_gone =
            async { while held.changed().await.is_ok() && !held.borrow_and_update().is_empty() {} };
        // The client would close the link at its limit, and so begin every audit and its watch anew.
        let reply = timeout(limit, client.call(encode(&call), Duration::MAX));
        tokio::select! {
            biased;
            reply = reply => decode(&reply.ok()??).ok()?,
            () = has_gone => None,
        }
    }

    /// The least memory that any has to spare. One that is away gets no job, and so limits nobody.
    pub(crate) fn spare_bytes(&self) -> u64 {
        let said = self.spare_bytes.lock().clone();
        let ready = self.all.iter().zip(said).filter(|(it, _)| !it.1.borrow().is_empty());
        ready.map(|(_, bytes)| bytes).fold(u64::MAX, u64::min)
    }

    /// Whether the one at `seat` works for this cell, and is ready for `stage` or else away.
    pub(super) fn may_hold(&self, seat: usize, stage: Stage) -> bool {
        self.all.get(seat).is_none_or(|(client, ready)| {
            let held = *ready.borrow();
            !client.is_foreign && (held.is_empty() || held.contains(stage))
        })
    }

    /// Pings every auditor, for ever.
    pub(crate) async fn watch(&self, on_change: impl Fn()) {
        let watch_one = async |index: usize| {
            let (client, ready) = &self.all[index];
            let (mut failed, mut probed) = (ready.subscribe(), Instant::now());
            let mut was_ever_ready = false;
            loop {
                let has_hung = matches!(self.latest.lock()[index], Latest::Hung(at) if at > probed);
                if has_hung && !failed.has_changed().is_ok_and(|it| it) {
                    if client.call(probe(), PROBE_TIMEOUT).await.is_none() {
                        sleep(PING_EVERY).await;
                        continue;
                    }
                    probed = Instant::now();
                }
                // On a path that drops large packets, pings pass and jobs do not.
                let is_returning = was_ever_ready
                    && ready.borrow().is_empty()
                    && !failed.has_changed().is_ok_and(|it| it);
                if is_returning && client.call(large_call(), PING_TIMEOUT).await.is_none() {
                    sleep(PING_EVERY).await;
                    continue;
                }
                let sent = Instant::now();
                let pong = client.call(encode(&ToAuditor::Ping), PING_TIMEOUT).await;
                let pong = pong.and_then(|pong| decode::<AuditorState>(&pong).ok());
                let held = pong.map_or(StageSet::NONE, |it| it.ready);
                was_ever_ready |= !held.is_empty();
                let is_stopping = pong.is_some_and(|it| it.is_stopping);
                let was_stopping = self.is_stopping[index].swap(is_stopping, Relaxed);
                let is_resized = pong.is_some_and(|AuditorState { spare_bytes: bytes, .. }| {
                    std::mem::replace(&mut self.spare_bytes.lock()[index], bytes) != bytes
                });
                let had_lapsed = !held.is_empty()
                    && std::mem::replace(&mut self.leases.lock()[index], sent + PING_LEASE)
                        <= Instant::now();
                let has_failed = failed.has_changed().is_ok_and(|it| it);
                if has_failed || had_lapsed || held != *ready.borrow() {
                    ready.send_replace(if has_failed { StageSet::NONE } else { held });
                    let stages = failed.borrow_and_update().iter().count();
                    tracing::info!(auditor = index, stages, "an auditor's state changed");
                    on_change();
                } else if is_resized || is_stopping != was_stopping {
                    on_change();
                }
                sleep_until(if has_failed { Instant::now() + REST } else { sent + PING_EVERY })
                    .await;
            }
        };
        join_all(self.own().map(watch_one)).await;
    }

    /// Asks every ready auditor, for ever, whom it doubts for a gateway that has gone, and has each saved.
    pub(crate) async fn adopt_orphans<F: Future<Output = bool>>(
        &self,
        save: impl Fn(PublicKey) -> F,
    ) {
        let adopt_from = async |index: usize| {
            let ((client, ready), mut saved) = (&self.all[index], Vec::new());
            loop {
                sleep(PING_EVERY).await;
                if ready.borrow().is_empty() {
                    continue;
                }
                let call = encode(&ToAuditor::Orphans(std::mem::take(&mut saved)));
                let reply = client.call(call, PING_TIMEOUT).await;
                let orphans: Vec<_> = reply.and_then(|it| decode(&it).ok()).unwrap_or_default();
                let are_saved = join_all(orphans.iter().copied().map(&save)).await;
                saved.extend(orphans.into_iter().zip(are_saved).filter(|it| it.1).map(|it| it.0));
            }
        };
        join_all(self.own().map(adopt_from)).await;
    }

    /// Asks every ready auditor what it knows of these attempts.
    pub(crate) async fn ask_what_passed(&self, requests: Vec<RequestId>, take: impl Fn(Vouchers)) {
        let call = encode(&ToAuditor::Passed(requests));
        let ask = async |(client, _): &(Client, _)| {
            let reply = client.call(call.clone(), PING_TIMEOUT).await;
            take(reply.and_then(|it| decode(&it).ok()).unwrap_or_default());
        };
        join_all(self.all.iter().filter(|it| !it.1.borrow().is_empty()).map(ask)).await;
    }

    /// Has `job` done, in as many parts as that takes, and says by whom. None if some stage has no auditor.
    pub(crate) async fn audit(
        &self,
        among: Among<'_>,
        job: &AuditJob,
    ) -> Option<(Findings, Vec<usize>)> {
        let (mut findings, mut baton) = (Findings::default(), Bytes::new());
        let (ran, mut start, mut seats) = (job.trail.signed_hops.len(), 0, Vec::new());
        let last = job.scope.hops.iter().last().filter(|_| !job.scope.answer);
        let (last_end, from_tokens) =
            (last.map_or(ran, |it| it.position() + 1), job.scope.from_tokens);
        let (among, choice) = match conversation(job) {
            Some(turn) => ((turn, among.1), Choice::First),
            None => (among, Choice::LeastBusy),
        };
        // Lost hops are computed again from the first on, whichever part needs them.
        let is_recheck = job.scope.is_recheck();
        let own_tokens = || Tokens::of(job.input.as_ref().filter(|_| from_tokens)?, true);
        let tokens = job.part.tokens.clone().or_else(own_tokens);
        while start < last_end && (!from_tokens || findings.hits().is_empty()) {
            let call = |held: Range<usize>| {
                let stages = if from_tokens { start..held.end.min(last_end) } else { held };
                let (is_last, tokens) =
                    (stages.end >= last_end, tokens.clone().filter(|_| start == 0));
                let hops = job.scope.hops.intersection(StageSet::at(stages.clone()));
                let answer = job.scope.answer && findings.hits().is_empty();
                let shown = job.part.shown.0.iter().take(stages.end + 1).cloned().enumerate();
                let shown = Shown(shown.map(|(at, it)| it.filter(|_| at >= start)).collect());
                ToAuditor::Audit(Box::new(AuditJob {
                    scope: Scope { hops, answer, ..job.scope },
                    input: job
                        .input
                        .clone()
                        .filter(|_| (start == 0 || is_recheck) && tokens.is_none()),
                    output: job.output.clone().filter(|_| stages.end >= ran),
                    part: Part { stages, baton: baton.clone(), shown, is_last, tokens },
                    ..job.clone()
                }))
            };
            let ((found, PartEnd { baton: next, cached_rows, lost }), end, seat) =
                self.ask_by(choice, among, start, call).await?;
            findings.append(Findings { was_cached: cached_rows > 0, lost, ..found });
            seats.push(seat);
            (start, baton) = (end, next);
        }
        // An auditor that no longer has the model of a recheck asks nobody.
        let is_passed_over = is_recheck && findings.hops.len() < job.scope.hops.iter().count();
        (!is_passed_over).then_some((findings, seats))
    }

    /// The seats of this cell's.
    fn own(&self) -> impl Iterator<Item = usize> {
        (0..self.all.len()).filter(|seat| !self.all[*seat].0.is_foreign)
    }

    /// Those that are not among these `seats`.
    pub(super) fn besides(&self, seats: &[usize]) -> Vec<usize> {
        self.own().filter(|seat| !seats.contains(seat)).collect()
    }

    /// The tensors of `job` that each of a few ready auditors at these `seats` says that it was shown.
    /// Each has so long a `wait`, and the time that showing them takes.
    pub(crate) async fn fetch(
        &self,
        turn: usize,
        seats: &[usize],
        job: AuditJob,
        wait: Duration,
    ) -> Vec<Shown> {
        let ticket = &job.trail.ticket;
        let limit = wait + SHOWING_A_VALUE * ticket.width * ticket.rows;
        let call = encode(&ToAuditor::Fetch(Box::new(job)));
        let fetch = async |seat: &usize| {
            let reply = timeout(limit, self.all[*seat].0.call(call.clone(), Duration::MAX)).await;
            decode::<Option<_>>(&reply.ok()??).ok()?
        };
        let round = seats.iter().cycle().skip(turn % seats.len().max(1)).take(seats.len());
        let ready = round.filter(|seat| !self.held_by(**seat).is_empty());
        let ready = Vec::from_iter(ready.take(FETCHERS_MAX));
        join_all(ready.into_iter().map(fetch)).await.into_iter().flatten().collect()
    }

    /// What the reference alone makes of a session's input `x` in the stages before position `end`.
    pub(crate) async fn reference(
        &self,
        among: Among<'_>,
        mut x: Tensor,
        (end, user): (usize, Option<u64>),
    ) -> Option<Tensor> {
        let (mut start, rewinds) = (0, x.rewinds.clone());
        while start < end {
            let call = |held: Range<usize>| {
                ToAuditor::Reference(start..held.end.min(end), x.clone(), rewinds.clone(), user)
            };
            (x, start, _) = self.ask(among, start, call).await?;
        }
        Some(x)
    }

    /// The same for a displaced answer, at the auditors that may have cached its conversation.
    pub(super) async fn compute_again(&self, mut again: Again) -> Option<Tensor> {
        let (among, mut start) = ((again.conversation as usize, &[][..]), 0);
        while start < self.stages {
            let call = |held: Range<usize>| {
                ToAuditor::Again(Again {
                    stages: held.start..held.end.min(self.stages),
                    ..again.clone()
                })
            };
            (again.input, start, _) = self.ask_by(Choice::First, among, start, call).await?;
        }
        Some(again.input)
    }

    /// Makes a call, whose reply is an `Option<T>`, about as many stages from `start` on as some auditor
    /// holds. Gives their end too, and who answered; or nothing once none is left to try. An auditor
    /// loses its calls by not answering pings, or by hanging.
    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        among: Among<'_>,
        start: usize,
        call: impl Fn(Range<usize>) -> ToAuditor,
    ) -> Option<(T, usize, usize)> {
        self.ask_by(Choice::LeastBusy, among, start, call).await
    }

    async fn ask_by<T: DeserializeOwned>(
        &self,
        choice: Choice,
        (turn, except): Among<'_>,
        start: usize,
        call: impl Fn(Range<usize>) -> ToAuditor,
    ) -> Option<(T, usize, usize)> {
        let (first, count) = (Stage::at(start)?, self.all.len());
        for _ in 0..2 * count {
            let round = self.all.iter().enumerate().cycle().skip(turn % count).take(count);
            let round = round
                .filter(|(seat, _)| !except.contains(seat) && self.held_by(*seat).contains(first));
            // With equal shares, the slowest machine would set the pace of the whole pool.
            let (_, (seat, (client, ready))) =
                round.enumerate().min_by_key(|(place, (seat, it))| {
                    (self.is_shunned(*seat), choice.weigh(*place, it.1.receiver_count()))
                })?;
            let mut held = ready.subscribe();
            let stages = held.borrow().run_from(start);
            let call = call(stages.clone());
            let waiting = time_for_volunteers(&call);
            let (message, is_prompt, work) = self.weigh(call);
            let began = Instant::now();
            self.open.lock()[seat].insert(began);
            scopeguard::defer!(_ = self.open.lock()[seat].remove(&began));
            let reply = tokio::select! {
                biased;
                reply = client.call(message, Duration::MAX) => reply,
                _ = held.wait_for(|held| !held.contains(first)) => continue,
                () = self.hung(seat, HUNG_AFTER + work), if is_prompt => None,
                () = self.hung_on_probes(seat, HUNG_AFTER + work), if !is_prompt => None,
                () = sleep(SHARE_WAIT_MAX + work + waiting), if !is_prompt => return None,
            };
            if let Some(Ok(Some(answer))) = reply.map(|reply| decode(&reply)) {
                self.latest.lock()[seat] = Latest::Replied(Instant::now());
                return Some((answer, stages.end, seat));
            }
            ready.send_replace(StageSet::NONE);
        }
        None
    }

    /// The bytes of a `call`, whether it is a prompt audit or a part of one, and the most that its rows should take.
    fn weigh(&self, call: ToAuditor) -> (Bytes, bool, Duration) {
        let (is_prompt, rows) = match &call {
            ToAuditor::Audit(job) => (job.scope.is_prompt(), job.trail.ticket.rows),
            ToAuditor::Reference(_, input, ..) | ToAuditor::Again(Again { input, .. }) => {
                (false, input.rows() as u32)
            }
            ToAuditor::Confirm(Finding { outcome: Outcome::Beyond { row_proof, .. }, .. }) => {
                (true, row_proof.hop.rows)
            }
            _ => (false, 0),
        };
        (encode(&call), is_prompt, self.row_time * rows.max(STEP_ROWS_MAX))
    }

    /// Returns once the auditor at `seat` has replied for `limit` to no call that may be ahead of one
    /// made now: small audits need no thread, and go on when the threads hang. A pause of this gateway
    /// counts as one step of that.
    async fn hung(&self, seat: usize, limit: Duration) {
        const STEPS: u32 = 8;
        let (mut silent_steps, made) = (0, Instant::now());
        let may_be_ahead = || self.open.lock()[seat].range(..made + limit).count();
        while silent_steps < STEPS {
            let (began, were_ahead) = (Instant::now(), may_be_ahead());
            sleep(limit / STEPS).await;
            let has_replied = match began < made + limit {
                true => matches!(self.latest.lock()[seat], Latest::Replied(at) if at > began),
                false => may_be_ahead() < were_ahead,
            };
            silent_steps = if has_replied { 0 } else { silent_steps + 1 };
        }
        tracing::error!(auditor = seat, "an auditor answers pings and ends no audit; restart it");
        self.latest.lock()[seat] = Latest::Hung(Instant::now());
    }

    /// The same beside a call that may have to wait, and that may be all that the auditor has.
    async fn hung_on_probes(&self, seat: usize, limit: Duration) {
        loop {
            sleep(HUNG_AFTER).await;
            tokio::select! {
                biased;
                _ = self.all[seat].0.call(probe(), Duration::MAX) => {}
                () = self.hung(seat, limit) => return,
            }
        }
    }

    fn is_shunned(&self, seat: usize) -> bool {
        matches!(self.latest.lock()[seat], Latest::Hung(at) if at.elapsed() < SHUNNED_FOR)
    }
}

/// How long volunteers can keep an auditor waiting in a `call` that is a recheck. Each in turn may seem to send a
/// tensor, and then to compute it again. If the call failed meanwhile, none of them would be stopped.
fn time_for_volunteers(call: &ToAuditor) -> Duration {
    match call {
        ToAuditor::Audit(job) if job.scope.is_recheck() => {
            let each_ms = ABSENCE_MAX_MS + Recheck::QUEUED_MAX_MS;
            Duration::from_millis(each_ms * job.trail.signed_hops.len() as u64)
        }
        _ => Duration::ZERO,
    }
}

/// The same number for every turn of a conversation, at every gateway. None if no auditor would cache it.
fn conversation(job: &AuditJob) -> Option<usize> {
    let is_cached = job.scope.from_tokens && !job.trail.ticket.is_only_step;
    let (input, shared) =
        (job.input.as_ref().filter(|_| is_cached)?, job.scope.shared_rows as usize);
    let own = Tensor::join(std::slice::from_ref(input), shared..shared + CONVERSATION_ROWS)?;
    let digest = digest_of("hearthmesh conversation", &(job.scope.owner, own.bytes()));
    Some(u32::from_le_bytes(*digest.first_chunk()?) as usize)
}

/// A call that fills more than any one packet, and gives an auditor no work.
fn large_call() -> Bytes {
    encode(&ToAuditor::Passed(vec![RequestId::default(); 640]))
}

/// A call that needs one of an auditor's threads, and gives it no work.
fn probe() -> Bytes {
    encode(&ToAuditor::Confirm(Finding { stage: Stage::FIRST, outcome: Outcome::Unseen }))
}
