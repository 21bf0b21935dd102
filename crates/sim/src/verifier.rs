//! Stands in for a verifier's shell: what it does with the calls of gateways and outboxes.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_dispatch::{Clock, GIVE_UP_MS, LEASE_MS, MAJORITY_LEASE_MS};
use hearthmesh_ledger::{Ledger, Seat};
use hearthmesh_protocol::{
    Batch, BatchId, Delivered, Epoch, LedgerTime, Notice, Progress, Record, Report, Settled,
    SignedAnswers, SignedPool,
};
use hearthmesh_trust::{Commit, Entry, Leader, LeaderOptions, RunId};
use hearthmesh_verifier::StateMachine;
use rand::{Rng, seq::IteratorRandom};
use tokio::task::spawn_local;

use crate::{
    bugs::Bug,
    node::Node,
    replicas::Observed,
    world::{World, leak, sleep_ms},
};

const CALL_LIMIT_MS: u64 = 2_000;
const TICK_EVERY_MS: u64 = 50;

/// The latest process of each verifier.
pub struct Verifiers {
    pub world: &'static World,
    seats: Vec<Cell<Option<&'static Verifier>>>,
}

/// One process of a verifier.
pub struct Verifier {
    world: &'static World,
    pub node: &'static Node,
    ledger: Ledger<Observed>,
    term: RefCell<Option<Term>>,
}

/// What a verifier keeps for the latest term in which it led.
struct Term {
    leader: Leader,
    clock: Clock,
}

impl Verifiers {
    /// Gives each replica that starts from now on a shell, and `start_courier` its node.
    pub fn follow(
        world: &'static World,
        start_courier: fn(&'static Self, &'static Node),
    ) -> &'static Self {
        let all = leak(Self {
            world,
            seats: world.plan.verifiers.clone().map(|_| Cell::default()).collect(),
        });
        spawn_local(async move {
            loop {
                world.cluster.program.started.notified().await;
                for seat in world.plan.verifiers.clone().filter(|seat| all.at(*seat).is_none()) {
                    let Some((ledger, process)) = world.cluster.running(seat) else { continue };
                    let node = world.boot(seat, Arc::clone(&process));
                    let verifier = leak(Verifier { world, node, ledger, term: RefCell::default() });
                    all.seats[seat].set(Some(verifier));
                    node.spawn(verifier.keep_ticking());
                    start_courier(all, node);
                }
            }
        });
        all
    }

    /// The process at `seat`, unless it is down.
    pub fn at(&self, seat: Seat) -> Option<&'static Verifier> {
        self.seats[seat].get().filter(|it| it.node.process.is_alive())
    }

    /// Has the leader `answer` a call. A follower passes it on.
    pub async fn ask_leader<T: 'static>(
        &'static self,
        caller: &'static Node,
        answer: impl AsyncFnOnce(&'static Verifier) -> Option<T> + 'static,
    ) -> Option<T> {
        let way = self.way_from(caller, Verifier::leads);
        self.call((caller, way), async move |called| match called.ledger.leader()? {
            leader if leader == way => answer(called).await,
            leader => self.call((called.node, leader), answer).await,
        })
        .await
    }

    /// A linearizable read, at any replica.
    pub async fn read<T: 'static>(
        &'static self,
        caller: &'static Node,
        look: impl FnOnce(&StateMachine) -> T + 'static,
    ) -> Option<T> {
        let look = |observed: &Observed, _: &[_]| look(&observed.state);
        let read = async |Verifier { ledger, world, .. }: &Verifier| match world.has(Bug::StaleRead)
        {
            false => ledger.read(look).await.ok(),
            true => ledger.peek(look).ok(),
        };
        self.call((caller, self.way_from(caller, |_| false)), read).await
    }

    /// The verifier that a search by pings would find: one in reach that `is_best`, or else is in touch with a leader.
    fn way_from(&self, caller: &Node, is_best: impl Fn(&Verifier) -> bool) -> Seat {
        let seats = self.world.plan.verifiers.clone();
        let in_reach = seats.clone().filter(|seat| self.world.is_in_reach(caller, *seat));
        let pick = |test: &dyn Fn(&Verifier) -> bool| {
            in_reach
                .clone()
                .filter(|seat| self.at(*seat).is_some_and(test))
                .choose(&mut *self.world.rng())
        };
        let found = pick(&is_best).or_else(|| pick(&|it| it.ledger.is_in_touch()));
        found.unwrap_or_else(|| self.world.rng().random_range(seats))
    }

    async fn call<T: 'static>(
        &'static self,
        ends: (&'static Node, Seat),
        answer: impl AsyncFnOnce(&'static Verifier) -> Option<T> + 'static,
    ) -> Option<T> {
        self.world.call(ends, CALL_LIMIT_MS, async |node| answer(self.at(node.id)?).await).await
    }
}

impl Verifier {
    fn leads(&self) -> bool {
        self.leading().is_some()
    }

    /// The term, if this replica may renew leases.
    fn leading(&self) -> Option<u64> {
        self.ledger.leading(Duration::from_millis(MAJORITY_LEASE_MS))
    }

    /// Makes one of the leader's decisions, at the present time.
    fn as_leader<T>(
        &self,
        decide: impl FnOnce(&mut Term, u64, &StateMachine) -> Option<T>,
    ) -> Option<T> {
        let (number, now_ms, mut term) =
            (self.leading()?, self.node.now_ms(), self.term.borrow_mut());
        term.take_if(|it| it.clock.term() != number);
        let decided = self.ledger.peek(|observed, _| {
            let term = term.get_or_insert_with(|| self.begin_term(number, observed));
            decide(term, now_ms, &observed.state)
        });
        decided.ok()?
    }

    fn begin_term(&self, number: u64, Observed { state, restores, .. }: &Observed) -> Term {
        let (world, now_ms) = (self.world, self.node.now_ms());
        let fresh_epoch = Epoch(match world.bug {
            Some(Bug::NoEpochs) => 0,
            Some(Bug::CountedEpochs) => *restores,
            _ => world.rng().random(),
        });
        let options = LeaderOptions {
            lease_ms: LEASE_MS,
            give_up_ms: GIVE_UP_MS,
            date_ms: world.date_ms(),
            fresh_epoch,
        };
        Term {
            leader: Leader::new(now_ms, &state.answers, options),
            clock: Clock::new(number, world.plan.gateways.len(), now_ms),
        }
    }

    async fn keep_ticking(&self) {
        loop {
            let mut tick =
                self.as_leader(|term, now_ms, state| term.leader.poll_tick(now_ms, &state.answers));
            if self.world.has(Bug::NoLeadersDoubt) {
                tick.iter_mut().for_each(|tick| tick.lost_runs.clear());
            }
            if let Some(tick) = tick {
                self.propose(Entry { ticks: vec![tick], ..Entry::default() }, |_| Some(())).await;
            }
            sleep_ms(TICK_EVERY_MS).await;
        }
    }

    /// Answers a gateway's regular report.
    pub fn settle(&self, progress: Progress) -> Option<Settled> {
        let majority_age_ms = self.ledger.majority_age()?.as_millis() as u64;
        self.as_leader(
            |Term { leader, clock }, now_ms, StateMachine { judge, answers, intake, .. }| {
                let (time, run) = (leader.time(now_ms, answers)?, RunId(progress.incarnation));
                if progress.wants_lease && !leader.grant_lease(now_ms, progress.gateway, run) {
                    return None;
                }
                let roster = (judge.now_ms(), judge.roster_since(progress.roster_version));
                let settled = clock.handle(now_ms, progress, roster, intake.draws())?;
                Some(Settled { ledger: Some(time), majority_age_ms, ..settled })
            },
        )
    }

    /// Saves `notices` and `batches`. Gives the version of a roster that shows what came of them.
    pub async fn submit(&self, mut notices: Vec<Notice>, mut batches: Vec<Batch>) -> Option<u64> {
        notices.splice(..0, self.unsaved_pool_file().map(Notice::Pool));
        if !notices.is_empty() {
            let (incarnation, entropy) = self.world.rng().random();
            let id = BatchId { gateway: BatchId::VERIFIER, incarnation, sequence: 1 };
            let reports = notices.into_iter().map(Report::Notice).collect();
            batches.insert(0, Batch { id, time_ms: self.world.date_ms(), entropy, reports });
        }
        self.propose(Entry { batches, ..Entry::default() }, |state| {
            Some(state.judge.roster().version)
        })
        .await
    }

    /// Saves a gateway's record of answers.
    pub async fn commit(&self, record: SignedAnswers) -> Option<Commit> {
        self.save_pool_file().await?;
        let entry = Entry { answers: vec![record.clone()], ..Entry::default() };
        self.propose(entry, |StateMachine { judge, answers, .. }| {
            answers.commit_of(&record, judge.roster().register.pool.as_ref()?)
        })
        .await
    }

    /// Saves those of an outbox's `records` that are news.
    pub async fn deliver(
        &self,
        mut records: Vec<Record>,
        senders_edition: u64,
    ) -> Option<Delivered> {
        let edition = self.as_leader(|_, _, StateMachine { judge, intake, answers, .. }| {
            records.retain(|record| intake.is_news(judge, answers, record));
            Some(judge.roster().register.pool.as_ref()?.edition)
        })?;
        if !records.is_empty() {
            self.save_pool_file().await?;
            let mut entry = Entry::default();
            for record in records.clone() {
                match record {
                    Record::Answers(signed) => entry.answers.push(signed),
                    // The sender's later pool file may have replaced a key that signed it.
                    Record::Finding(_) if senders_edition > self.node.keyring.pool().edition => {}
                    record => entry.records.push(record),
                }
            }
            if entry != Entry::default() {
                self.propose(entry, |_| Some(())).await?;
            }
        }
        let answer = self.ledger.peek(|observed, _| {
            let StateMachine { judge, intake, answers, .. } = &observed.state;
            let time =
                answers.epoch().map(|epoch| LedgerTime { epoch, horizon_ms: answers.horizon_ms() });
            Some(Delivered { edition, ..intake.answer((judge, answers), &records, time) })
        });
        answer.ok()?
    }

    async fn save_pool_file(&self) -> Option<()> {
        if self.unsaved_pool_file().is_some() {
            self.submit(Vec::new(), Vec::new()).await?;
        }
        Some(())
    }

    /// Its own pool file, if that is later than the ledger's.
    fn unsaved_pool_file(&self) -> Option<SignedPool> {
        let (own, register) = (self.node.keyring.pool(), self.node.keyring.register());
        register
            .pool
            .as_ref()
            .is_none_or(|saved| own.succeeds(saved))
            .then(|| self.node.pool_file())
    }

    async fn propose<T>(
        &self,
        entry: Entry,
        look: impl FnOnce(&StateMachine) -> Option<T>,
    ) -> Option<T> {
        let command = Bytes::from(entry.encode());
        self.ledger.propose(command, |observed| look(&observed.state)).await.ok()?
    }
}
