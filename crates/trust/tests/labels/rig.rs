//! A ledger with its leader, and gateways' runs, in virtual time.

use hearthmesh_protocol::{
    Change, Epoch, Flag, Holder, Identity, Peer, Pool, PublicKey, Roster, SignedAnswers, digest_of,
};
use hearthmesh_trust::{
    Book, BookOptions, Commit, Label, Leader, LeaderOptions, Receipt, RunId, Table, label,
};

pub const DATE_MS: u64 = 1_800_000_000_000;
pub const RETENTION_MS: u64 = 3_600_000;
pub const LEASE_MS: u64 = 1_200;
pub const GIVE_UP_MS: u64 = 2_000;

pub fn holder(name: &str) -> Holder {
    Holder::new(name.parse().unwrap(), key_of(name))
}

fn key_of(volunteer: &str) -> PublicKey {
    PublicKey(digest_of("a volunteer's key", volunteer))
}

pub fn key(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

pub fn flag(name: &str) -> Flag {
    Flag::new(&key(99), holder(name), key_of(name))
}

pub struct Ledger {
    pub now_ms: u64,
    pub table: Table,
    pub roster: Roster,
    pub leader: Leader,
    /// Gateway `n` has `key(n)`, and the auditor `key(9)`.
    pub pool: Pool,
    terms: u32,
}

pub struct Run {
    pub book: Book,
    pub key: Identity,
    pub seat: u16,
    pub id: RunId,
}

fn options(term: u32) -> LeaderOptions {
    let fresh_epoch = Epoch(term);
    LeaderOptions { lease_ms: LEASE_MS, give_up_ms: GIVE_UP_MS, date_ms: DATE_MS, fresh_epoch }
}

impl Ledger {
    pub fn new() -> Self {
        let peer = |it| Peer {
            cell: Default::default(),
            key: key(it).public_key(),
            address: format!("127.0.0.1:{}", 7000 + u16::from(it)),
            url: format!("http://127.0.0.1:{}", 8000 + u16::from(it)),
        };
        let pool = Pool {
            gateways: vec![peer(0), peer(1)],
            auditors: vec![peer(9)],
            verifiers: vec![peer(10)],
            root: key(98).public_key(),
            stages: 2,
            width: 1_024,
            max_rows: 1,
            ..Pool::default()
        };
        let (table, roster) = Default::default();
        let leader = Leader::new(0, &table, options(0));
        let mut ledger = Self { now_ms: 0, table, roster, leader, pool, terms: 0 };
        ledger.pass(0);
        ledger
    }

    /// Lets time pass, with no lease renewed.
    pub fn pass(&mut self, ms: u64) {
        self.now_ms += ms;
        if let Some(tick) = self.leader.poll_tick(self.now_ms, &self.table) {
            self.table.handle_tick(&tick, &self.roster.flags);
        }
    }

    pub fn elect(&mut self) {
        self.terms += 1;
        self.leader = Leader::new(self.now_ms, &self.table, options(self.terms));
        self.pass(0);
    }

    pub fn restore(&mut self, backup: &Table) {
        self.table = backup.clone();
        self.table.handle_loss();
        self.elect();
    }

    pub fn change(&mut self, change: Change) {
        self.roster.apply(change);
        self.table.follow(&self.roster);
    }

    pub fn replace_key(&mut self, seat: usize, new: &Identity, is_routine: bool) {
        let old = std::mem::replace(&mut self.pool.gateways[seat].key, new.public_key());
        self.pool.former_keys.push(old);
        self.pool.routine_keys.extend(is_routine.then_some(old));
        self.change(Change::Pool(self.pool.clone().sign(&key(98)).unwrap()));
    }

    pub fn start(&mut self, seat: u16, id: u64) -> Run {
        let book =
            Book::new(BookOptions { gateway: seat, run: RunId(id), retention_ms: RETENTION_MS });
        let mut run = Run { book, key: key(seat as u8), seat, id: RunId(id) };
        self.renew(&mut run);
        run
    }

    pub fn renew(&mut self, run: &mut Run) -> bool {
        let time = self.leader.time(self.now_ms, &self.table).unwrap();
        run.book.handle_ledger_time(self.now_ms, time);
        run.book.follow(&self.roster);
        self.leader.grant_lease(self.now_ms, run.seat, run.id)
    }

    pub fn open(&self, run: &mut Run) -> Receipt {
        run.book.open(self.now_ms, DATE_MS + self.now_ms, 7, &["s1-0", "s2-0"].map(holder))
    }

    /// An answer that is handed over as `audited`, and committed.
    pub fn answer(&mut self, run: &mut Run) -> Receipt {
        let receipt = self.open(run);
        assert_eq!(run.book.hand_over(self.now_ms, &receipt, true), Label::Audited);
        self.commit(run);
        receipt
    }

    pub fn deliver(&mut self, record: &SignedAnswers) -> Option<Commit> {
        self.table.handle_answers(record, &self.pool);
        self.table.commit_of(record, &self.pool)
    }

    /// Commits the run's next record, due or not.
    pub fn commit(&mut self, run: &mut Run) -> Option<Commit> {
        let record = run.book.poll_record(u64::MAX)?;
        let commit = self.deliver(&record.sign(&run.key))?;
        run.book.handle_committed(&record);
        Some(commit)
    }

    pub fn label(&self, receipt: &Receipt) -> Label {
        label(receipt, &self.table.read(receipt, &self.roster))
    }
}
