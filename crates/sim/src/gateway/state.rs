//! What all parts of a simulated gateway share.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use hearthmesh_dispatch::{Config, Dispatcher};
use hearthmesh_judge::Budget;
use hearthmesh_protocol::{Ban, Notice, PublicKey, Record, Roster, Serial};
use hearthmesh_trust::{
    AnswerId, Answers, Book, BookOptions, Fact, Links, RunId, reporter::Reporter,
};
use rand::Rng;

use crate::{
    auditor::Trail,
    bugs::Bug,
    courier,
    history::{Event, NodeId},
    node::Node,
    plan::STAGES,
    verifier::Verifiers,
    world::{World, leak},
};

/// Every run so far.
#[derive(Default)]
pub struct Gateways {
    runs: RefCell<Vec<&'static Gateway>>,
}

/// One run.
pub struct Gateway {
    pub node: &'static Node,
    pub(super) world: &'static World,
    pub(super) verifiers: &'static Verifiers,
    pub(super) gateways: &'static Gateways,
    pub(super) seat: u16,
    pub(super) run: RunId,
    pub(super) state: RefCell<State>,
    /// Whether it has caught up. Until then it takes no token.
    pub(super) is_serving: Cell<bool>,
    /// Those that answer its pings.
    pub(super) ready_auditors: RefCell<Vec<NodeId>>,
}

pub(super) struct State {
    pub dispatcher: Dispatcher,
    pub book: Book,
    pub links: Links,
    pub reporter: Reporter,
    /// Not after a start, nor once it has taken a peer's.
    pub has_ledgers_roster: bool,
    /// Of the attempts that have ended, by serial.
    pub trails: Vec<Trail>,
    /// How many hops this run has begun at each volunteer.
    pub hops: BTreeMap<PublicKey, u64>,
}

impl Gateways {
    /// The runs that have not been killed.
    pub fn alive(&self) -> Vec<&'static Gateway> {
        self.runs.borrow().iter().copied().filter(|it| it.node.process.is_alive()).collect()
    }

    /// The run that has this `node`.
    pub fn of(&self, node: &Node) -> &'static Gateway {
        self.runs.borrow().iter().find(|it| std::ptr::eq(it.node, node)).expect("it is a gateway")
    }
}

impl Gateway {
    pub(super) fn boot(
        verifiers: &'static Verifiers,
        gateways: &'static Gateways,
        id: NodeId,
    ) -> &'static Self {
        let world = verifiers.world;
        let (node, seat) = (world.boot(id, Default::default()), world.plan.seat_of(id).1 as u16);
        let mut runs = gateways.runs.borrow_mut();
        let run = match runs.iter().rfind(|it| it.seat == seat) {
            Some(earlier) if world.has(Bug::MemorySnapshot) => earlier.run,
            // In no order, as real ones are, but short enough to read.
            _ => RunId(world.rng().random_range(1..100) * 100 + runs.len() as u64),
        };
        let config = Config {
            gateway: seat,
            gateways: world.plan.gateways.len(),
            stages: STAGES,
            incarnation: run.0,
            verification: true,
            budget: Budget::default(),
            slow_row_time: Default::default(),
            seed: world.rng().random(),
        };
        let state = RefCell::new(State {
            dispatcher: Dispatcher::new(config, Roster::default()),
            book: Book::new(BookOptions {
                gateway: seat,
                run,
                retention_ms: world.plan.retention_ms,
            }),
            links: Links::default(),
            reporter: Reporter::new(seat, run.0, node.identity.clone()),
            has_ledgers_roster: false,
            trails: Vec::new(),
            hops: BTreeMap::new(),
        });
        let (is_serving, ready_auditors) = Default::default();
        let gateway = leak(Self {
            node,
            world,
            verifiers,
            gateways,
            seat,
            run,
            state,
            is_serving,
            ready_auditors,
        });
        runs.push(gateway);
        gateway
    }

    /// Changes the state at the present time, and starts whatever work follows from that.
    pub(super) fn decide<T>(&'static self, change: impl FnOnce(&mut State, u64) -> T) -> T {
        let (node, now_ms, state) = (self.node, self.node.now_ms(), &mut *self.state.borrow_mut());
        let auditors_suffice =
            self.ready_auditors.borrow().len() >= node.keyring.pool().auditors_needed();
        state.dispatcher.handle_auditors(now_ms, auditors_suffice);
        let outcome = change(state, now_ms);

        let State { dispatcher, book, links, trails, .. } = state;
        while let Some(order) = dispatcher.poll_audit_if(|serial| {
            self.world.has(Bug::NoReopening)
                || book.reopen(now_ms, &at_stake(book, links, [serial]))
        }) {
            let trail = trails[order.serial as usize];
            if order.is_due() && dispatcher.is_audited(now_ms, order.serial) {
                order
                    .scope
                    .hops
                    .iter()
                    .for_each(|stage| self.world.log(Event::Drawn(trail.hop(stage), order.cause)));
            }
            node.spawn(self.audit(order, trail));
        }
        for serial in dispatcher.poll_written_off() {
            links.mark(now_ms, book, serial, Fact::Doubted);
        }
        if let Some(record) = book.poll_bad_news() {
            let tainted = record.rows.with(Fact::Tainted).iter();
            for answer in tainted.filter_map(|it| self.world.observer.answer_of(record.run, it)) {
                // Whether or not anybody asks just now.
                self.world.log(Event::Warned { answer, is_of_flag: false });
                tokio::task::spawn_local(self.chase_taint(answer));
            }
            let record = Record::Answers(record.sign(&node.identity));
            for news in courier::news_in(&record) {
                node.spawn(courier::watch_spreading(self.world, node, news));
            }
            node.change_outbox(|outbox, _| outbox.add(record));
        }
        node.wake();
        outcome
    }

    /// Acts on a record from its disk, or from another node.
    pub(super) fn heed(&self, record: &Record) {
        let State { dispatcher, book, .. } = &mut *self.state.borrow_mut();
        match record {
            Record::Answers(signed) => Answers::open(signed).iter().for_each(|it| book.hear(it)),
            Record::Ban(Ban::Flag(flag)) => {
                book.add_flags(&[*flag]);
                dispatcher.handle_flag(flag.key);
            }
            _ => {}
        }
    }

    /// Takes the operator's word that a token is revoked, and says which run has.
    pub fn take_revocation(&self, notice: &Notice) -> RunId {
        if let Notice::Revoke(serial, signature) = *notice {
            self.node.keyring.revocations.extend(&[(serial, signature)].into());
            self.node.wake();
        }
        self.run
    }

    /// Tells the history which of the tokens that are being revoked it would take now.
    pub fn log_tokens(&self) {
        let is_good = |token: &u64| !self.node.keyring.revocations.contains(Serial::Token(*token));
        let tokens = Vec::from_iter((0..self.world.tokens_revoked.get()).filter(is_good));
        // The operator cannot know of a run whose clone has taken its address.
        if self.is_serving.get() && self.world.is_its_seats(self.node) && !tokens.is_empty() {
            self.world.log(Event::WouldTake { node: self.node.id, tokens });
        }
    }

    /// Some work that it still has, if any.
    pub fn undone(&self) -> Option<&'static str> {
        let State { dispatcher, book, trails, .. } = &*self.state.borrow();
        let kinds = [
            (!self.is_serving.get(), "has not caught up"),
            (!dispatcher.has_lease(self.node.now_ms()), "has no lease"),
            (dispatcher.audit_backlog() > 0, "has audits to make"),
            (dispatcher.has_urgent_report(), "has findings to report"),
            (dispatcher.finished_below() < trails.len() as u64, "has attempts that do not settle"),
            (book.next_record_ms().is_some(), "has answers to commit"),
        ];
        kinds.into_iter().find_map(|(applies, what)| applies.then_some(what))
    }
}

/// The answers that audits of the attempts with these `serials` may taint.
pub(super) fn at_stake(
    book: &Book,
    links: &Links,
    serials: impl IntoIterator<Item = u64>,
) -> Vec<AnswerId> {
    serials.into_iter().filter_map(|it| Some(book.id_of(links.answer_at_stake(it)?))).collect()
}
