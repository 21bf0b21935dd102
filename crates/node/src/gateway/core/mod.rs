//! The shell around a gateway's [`Dispatcher`]: links, timers and disk.
//!
//! Invariant: all state sits behind one lock, which is never held across an await or arithmetic.
//! Whoever changes the dispatcher does so through [`Gateway::decide`], so that the audits, batches
//! and marks that follow from the change are acted on.

mod admission;
mod alarm;
mod attempt;
mod auditors;
mod callee;
mod canaries;
mod door;
mod driver;
mod flights;
mod ledger;
mod liaison;
mod presence;
mod records;
mod spool;

use std::{
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use hearthmesh_dispatch::{Cargo, Config, Dispatcher, RecentInputs, Steps};
use hearthmesh_judge::Budget;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Digest, Report, Roster, encode,
    message::{Page, ToAuditor, ToGateway, Unavailable},
};
use hearthmesh_transport::Endpoint;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

pub(super) use self::door::Door;
use self::{
    admission::Admission,
    auditors::Auditors,
    callee::Callee,
    canaries::Canaries,
    driver::{Draft, Output, Request},
    flights::Flights,
    ledger::Ledger,
    presence::Presences,
    records::Records,
};
use super::{
    answers::{AnswerBook, Check, Mark},
    api::{Answer, Caller, CheckError, Core, Counters, Health, InferError, Served},
    date_ms,
    generator::Generator,
    language::Completions,
};
use crate::Trusted;

const CHECK_POLL: Duration = Duration::from_millis(50);

pub(super) struct Gateway {
    this: Weak<Self>,
    node: Trusted,
    index: u16,
    endpoint: Endpoint,
    book: Arc<AnswerBook>,
    started: Instant,
    /// The date at `started`, so that tickets' times never step back.
    started_ms: u64,
    state: Mutex<State>,
    admission: Admission,
    /// Some volunteer may have room, or may have come back.
    room: Notify,
    auditors: Auditors,
    ledger: Ledger,
    verifiers: Vec<Callee>,
    gateways: Vec<Callee>,
    canaries: Canaries,
}

struct State {
    dispatcher: Dispatcher,
    presences: Presences,
    records: Records,
    flights: Flights,
    recent: RecentInputs,
    counters: Counters,
}

impl Gateway {
    pub(super) fn new(
        node: Trusted,
        (index, incarnation): (u16, u64),
        endpoint: Endpoint,
        book: Arc<AnswerBook>,
        completions: Option<Arc<Completions>>,
    ) -> io::Result<Arc<Self>> {
        let config = Config {
            gateway: index,
            gateways: node.pool.gateways.len(),
            stages: node.pool.stages,
            incarnation,
            verification: node.pool.verification,
            budget: Budget::of(&node.model),
            seed: rand::random(),
        };
        let roster = ledger::saved_roster(&node.data_dir);
        let state = State {
            presences: Presences::new(&roster),
            dispatcher: Dispatcher::new(config, roster),
            records: Records::default(),
            flights: Flights::default(),
            recent: RecentInputs::default(),
            counters: Counters::default(),
        };
        let canaries = Canaries::new(&node, index, completions)?;
        Ok(Arc::new_cyclic(|this| Self {
            this: this.clone(),
            index,
            book,
            started: Instant::now(),
            started_ms: date_ms(),
            state: Mutex::new(state),
            admission: Admission::default(),
            room: Notify::new(),
            auditors: Auditors::new(Callee::all(&endpoint, &node.pool.auditors)),
            verifiers: Callee::all(&endpoint, &node.pool.verifiers),
            gateways: Callee::all(&endpoint, &node.pool.gateways),
            ledger: Ledger::default(),
            canaries,
            endpoint,
            node,
        }))
    }

    /// Its standing work, for ever.
    pub(super) async fn work(&self) {
        tokio::join!(
            self.report_progress(),
            self.ledger.liaison.keep(&self.verifiers),
            self.save_batches(),
            self.save_rosters(),
            self.watch_auditors(),
            self.send_canaries(),
            self.report_absences(),
        );
    }

    /// Changes the state at the present time, and starts whatever work follows from that.
    fn decide<T>(&self, change: impl FnOnce(&mut State, u64) -> T) -> T {
        let (result, audits) = self.decide_and_order(change);
        audits.into_iter().for_each(|audit| drop(tokio::spawn(audit)));
        result
    }

    /// As [`decide`](Self::decide), but the caller has to start the audits.
    fn decide_and_order<T>(&self, change: impl FnOnce(&mut State, u64) -> T) -> (T, Vec<Work>) {
        let (mut state, mut audits) = (self.state.lock(), Vec::new());
        let batch_was_due = state.dispatcher.next_batch_ms();
        let result = change(&mut state, self.now_ms());
        let State { dispatcher, records, .. } = &mut *state;
        for serial in dispatcher.poll_written_off() {
            records.mark(serial, Mark::Unverified, &self.book);
        }
        for sequel in self.book.take_sequels() {
            dispatcher.report(self.now_ms(), Report::Sequel(sequel));
        }
        while let Some(order) = dispatcher.poll_audit() {
            let job = records.job(&order);
            audits.push(self.handle().audit(order, job).boxed());
        }
        if dispatcher.next_batch_ms() != batch_was_due {
            self.ledger.batch_due.notify_one();
        }
        (result, audits)
    }

    /// Notes why the check of `answer` has failed, unless it ends in a mark.
    async fn await_full_check(self: Arc<Self>, answer: u64, serials: Vec<u64>) {
        let why = loop {
            sleep(CHECK_POLL).await;
            let dispatcher = &self.state.lock().dispatcher;
            let endings: Option<Vec<_>> =
                serials.iter().map(|it| dispatcher.full_check(*it)).collect();
            if let Some(endings) = endings {
                // If all passed and there is no mark, an early attempt was forgotten meanwhile.
                break endings.into_iter().find_map(Result::err).unwrap_or(CheckError::TooOld);
            }
        };
        self.book.note_check(answer, Check::Failed(why));
    }

    fn handle(&self) -> Arc<Self> {
        self.this.upgrade().expect("`self` is alive")
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    fn instant(&self, at_ms: u64) -> Instant {
        self.started + Duration::from_millis(at_ms)
    }
}

type Work = BoxFuture<'static, ()>;

/// Does `work` up to its first wait here and now, and the rest in a task of its own.
fn start_now(mut work: Work) {
    if (&mut work).now_or_never().is_none() {
        tokio::spawn(work);
    }
}

#[async_trait]
impl Core for Gateway {
    async fn infer(&self, caller: Caller, input: Tensor) -> Result<Answer, InferError> {
        let _admitted = self.admit(&input)?;
        let digest = self.node.pool.verification.then(|| Digest::of(&input));
        let repeat = digest.is_some_and(|digest| self.state.lock().recent.note(&digest.hash));
        let cargo = Cargo { repeat, ..caller.into() };
        let (user, mut output) = (Some(caller.user), Output::default());
        let request =
            Request { user, cargo, steps: Steps::One, prompt: input, draft: Arc::default() };
        let served = self.carry_and_learn(request, &mut output).await?;
        output
            .0
            .zip(served)
            .map(|(output, served)| Answer { output, served })
            .ok_or(InferError::Failed)
    }

    async fn generate(
        &self,
        caller: Caller,
        prompt: Tensor,
        generators: Vec<&mut dyn Generator>,
    ) -> Result<Served, InferError> {
        let admitted = generators.iter().map(|_| self.admit(&prompt));
        let _admitted = admitted.collect::<Result<Vec<_>, _>>()?;
        let draft = Draft::shared_by(generators.len());
        let sessions = generators.into_iter().enumerate().map(|(choice, generator)| {
            let (user, cargo, prompt) = (Some(caller.user), caller.into(), prompt.clone());
            let request = Request { user, cargo, steps: Steps::Many, prompt, draft: draft.clone() };
            // Canaries imitate whole requests, and the first choice stands for all.
            match choice {
                0 => self.carry_and_learn(request, generator).left_future(),
                _ => self.carry(request, generator).right_future(),
            }
        });
        join_all(sessions).await.into_iter().try_for_each(|ended| ended.map(drop))?;
        draft.lock().served().ok_or(InferError::Failed)
    }

    async fn check_in_full(&self, answer: u64) -> Result<(), CheckError> {
        let serials = self.state.lock().records.attempts_of(answer).map(<[_]>::to_vec);
        let serials = serials.ok_or(CheckError::TooOld)?;
        if self.auditors.ready() == 0 {
            return Err(CheckError::Unable);
        }
        self.decide(|state, _| {
            serials.iter().try_for_each(|it| state.dispatcher.check_in_full(*it))
        })?;
        self.book.note_check(answer, Check::Running);
        tokio::spawn(self.handle().await_full_check(answer, serials));
        Ok(())
    }

    async fn reference(&self, input: Tensor) -> Option<Tensor> {
        self.ask_auditors(rand::random::<u16>().into(), ToAuditor::Reference(input)).await
    }

    async fn read(&self, path: String) -> Result<Page, Unavailable> {
        self.read_ledger(path).await
    }

    async fn submit(&self, report: Report) -> Result<(), Unavailable> {
        self.save_report(report).await
    }

    async fn ask_gateway(&self, gateway: u16, question: Bytes, limit: Duration) -> Option<Bytes> {
        let peer = self.gateways.get(usize::from(gateway))?;
        peer.call(encode(&ToGateway::Question(question)), limit).await
    }

    fn roster(&self) -> Arc<Roster> {
        self.state.lock().dispatcher.roster().clone()
    }

    fn uptime(&self, volunteer: &hearthmesh_protocol::PublicKey) -> Option<Duration> {
        self.state.lock().presences.uptime(volunteer)
    }

    fn health(&self) -> Health {
        let state = self.state.lock();
        let oldest_ms = state.records.ended_ms(state.dispatcher.finished_below());
        let lag_ms = oldest_ms.map_or(0, |at| self.now_ms() - at);
        Health {
            lease: state.dispatcher.has_lease(self.now_ms()),
            auditors: self.auditors.ready(),
            audit_lag: Duration::from_millis(lag_ms),
            reachable: state.dispatcher.reachable(),
            quarantined: state.dispatcher.in_quarantine().collect(),
            sessions_max: state.dispatcher.sessions_max(),
            batches_waiting: self.ledger.batches_waiting(),
        }
    }

    fn counters(&self) -> Counters {
        let (state, traffic) = (self.state.lock(), self.endpoint.traffic());
        let unsealed = usize::from(state.dispatcher.next_batch_ms().is_some());
        let pending = state.dispatcher.audit_backlog() + unsealed + self.ledger.batches_waiting();
        Counters {
            audits_pending: pending as u64,
            bytes_sent: traffic.sent_bytes,
            bytes_received: traffic.received_bytes,
            ..state.counters
        }
    }
}
