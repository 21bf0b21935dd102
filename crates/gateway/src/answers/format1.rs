//! Reads the answer book and the pin of format 1, and gives the ledger their rows, once. It deletes nothing.
//!
//! Invariant: good news is taken only where format 1 would have vouched for it. So an answer stays `audited` only if
//! it had settled, no stop is against it, and the pin shows that the disk has lost none of its run's bad news.

use std::{
    collections::{BTreeMap, HashSet},
    fs, io,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use aes_siv::{KeyInit, siv::Aes128Siv};
use anyhow::Result;
use hearthmesh_host::{Trusted, checksum::unpack, disk};
use hearthmesh_protocol::{
    AnswerUpdate, CheckError, Flag, Holder, Mark, PassedCheck, Roster, Serial, Signature,
    SignedAnswers, Stage, decode, encode,
};
use hearthmesh_trust::{Answers, Check, Commit, Fact, ReceiptV1, Row, Rows, RunId};
use redb::{ReadableDatabase, ReadableTable, TableDefinition, TableError};
use serde::{Deserialize, Serialize};
use tokio::{task::spawn_blocking, time::sleep};

use super::{
    AnswerBook,
    index::{self, Line},
};

/// An answer's number, and its run.
type Key = (u64, u64);

const ANSWERS: TableDefinition<Key, &[u8]> = TableDefinition::new("answers");
const FLAGS: TableDefinition<&[u8], ()> = TableDefinition::new("taints");
const HEAD: TableDefinition<(), &[u8]> = TableDefinition::new("head");
const ROWS_IN_A_RECORD: usize = 4_096;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// The small file beside the gateway's key, which showed whether its disk had gone back.
#[derive(Default, Serialize, Deserialize)]
struct Pin {
    /// The least that the book's may be.
    edition: Option<u64>,
    /// All of the book's news that the ledger may have lacked. None if that was too much.
    untold: Option<Vec<AnswerUpdate>>,
    covers_peers: bool,
    /// Taints that no other node had.
    unshared: Vec<AnswerUpdate>,
    roster: Option<u64>,
    flags: HashSet<Flag>,
    revocations: BTreeMap<Serial, Signature>,
    date_ms: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
struct Head {
    /// It grew with every write that had bad news.
    edition: u64,
    /// The runs of whose answers the book has lost no bad news.
    whole_for: Vec<u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Trust {
    #[default]
    Unsettled,
    Settled,
    Unverified,
    Checked,
    Tainted,
}

#[derive(Default, Serialize, Deserialize)]
struct OldRow {
    receipt: Option<ReceiptV1>,
    later: Vec<Holder>,
    /// The stops that its volunteers had behind them as they joined it.
    after_stops: Vec<((Stage, Mark), u64)>,
    /// Each holds the receipt, under a MAC by the gateway's key. With that a check outlived a disk.
    passed: Vec<PassedCheck>,
    ended_ms: Option<u64>,
    trust: Trust,
    was_vouched_for: bool,
    is_doubted: bool,
    witnessed: Trust,
    is_exact: bool,
    by_gateway: bool,
    /// Its latest full check, with why that had failed.
    check: Option<Option<CheckError>>,
    is_withdrawn: bool,
}

/// What format 1 left on a gateway's disk.
#[derive(Default)]
pub(crate) struct OldBook {
    /// They may be more than the ledger has.
    pub flags: Vec<Flag>,
    pub revocations: BTreeMap<Serial, Signature>,
    /// By run and number. Those of other gateways' answers are copies.
    rows: BTreeMap<(u64, u64), OldRow>,
    whole_for: Vec<u64>,
    /// This file says that it has been imported.
    mark: PathBuf,
}

impl OldBook {
    /// None if there is nothing to import. It tries for as long as the disk fails.
    pub async fn find(node: &Trusted) -> Option<Self> {
        loop {
            let node = node.clone();
            match spawn_blocking(move || Self::read(&node)).await {
                Ok(Ok(found)) => return found,
                _ => sleep(TRY_AGAIN_AFTER).await,
            }
        }
    }

    fn read(node: &Trusted) -> Result<Option<Self>> {
        let (dir, pin) = (node.data_dir.join("answers"), node.key_file.with_extension("pin"));
        let (book, mark) = (dir.join("book.redb"), dir.join("imported"));
        if mark.exists() || !book.exists() && !pin.exists() {
            return Ok(None);
        }
        let pin = match fs::read(pin) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            text => hex::decode(text?.trim_ascii()).ok().and_then(|it| unpack(&it)),
        };
        let Pin { edition, untold, unshared, flags, revocations, .. } = pin.unwrap_or_default();
        let mut old = Self { flags: Vec::from_iter(flags), revocations, mark, ..Self::default() };
        match book.exists().then(|| index::builder().open(&book)) {
            Some(Err(error)) if index::is_damage(&error) => {
                tracing::error!(%error, "the old answer book is damaged, so its answers are unverified");
            }
            Some(file) => old.read_book(&file?, edition)?,
            None => {}
        }
        untold.into_iter().flatten().chain(unshared).for_each(|update| old.add_update(update));
        let check_key = blake3::derive_key("hearthmesh passed checks", &node.identity.seed());
        old.rows.values_mut().for_each(|row| row.restore_check(check_key));
        Ok(Some(old))
    }

    fn read_book(&mut self, file: &redb::Database, pinned_edition: Option<u64>) -> Result<()> {
        let transaction = file.begin_read()?;
        let head = match transaction.open_table(HEAD) {
            // Its gateway was stopped as it made the file.
            Err(TableError::TableDoesNotExist(_)) => return Ok(()),
            table => table?.get(())?.and_then(|it| unpack::<Head>(it.value())).unwrap_or_default(),
        };
        let mut is_whole = pinned_edition.is_some_and(|it| head.edition >= it);
        for saved in transaction.open_table(ANSWERS)?.iter()? {
            match unpack::<(Key, OldRow)>(saved?.1.value()) {
                Some(((number, run), row)) => _ = self.rows.insert((run, number), row),
                None => is_whole = false,
            }
        }
        for saved in transaction.open_table(FLAGS)?.iter()? {
            self.flags.extend(unpack::<Flag>(saved?.0.value()));
        }
        self.whole_for = if is_whole { head.whole_for } else { Vec::new() };
        Ok(())
    }

    fn add_update(&mut self, update: AnswerUpdate) {
        let row = self.rows.entry((update.answer.1, update.answer.0)).or_default();
        let joined = Vec::from_iter(update.joined.into_iter().filter(|it| !row.later.contains(it)));
        row.later.extend(joined);
        row.passed.extend(update.passed);
        row.is_doubted |= update.is_doubted;
        if update.is_tainted {
            row.trust = Trust::Tainted;
        }
    }

    /// Its taints, for the outbox, which keeps them through an outage and a restore.
    pub fn taints(&self, book: &AnswerBook) -> Vec<Answers> {
        self.records(book, |old, _| (old.trust == Trust::Tainted).then(|| old.bad_news()))
    }

    /// Has the ledger `commit` all rows, and puts them in the index. The `roster` is the ledger's.
    pub async fn import<F: Future<Output = Option<Commit>>>(
        self,
        book: &AnswerBook,
        roster: &Roster,
        commit: impl Fn(SignedAnswers) -> F,
    ) {
        let retention_ms = book.retention.as_millis() as u64;
        let own_receipt = |old: &OldRow| {
            old.receipt.map(|it| it.upgrade(retention_ms)).filter(|it| it.gateway == book.gateway)
        };
        let records = self.records(book, |old, run| {
            Some(match own_receipt(old) {
                Some(receipt) => {
                    let is_stopped = old.is_stopped(&receipt.route(&old.later), roster);
                    old.upgrade(self.whole_for.contains(&run), is_stopped)
                }
                None => old.bad_news(),
            })
        });
        for record in records {
            while commit(book.sign(&record)).await.is_none() {
                sleep(TRY_AGAIN_AFTER).await;
            }
        }
        let line =
            |old: &OldRow| Some(Line { receipt: own_receipt(old)?, later: old.later.clone() });
        let lines = Arc::new(Vec::from_iter(
            self.rows.values().filter(|it| !it.is_withdrawn).filter_map(line),
        ));
        loop {
            let (index, lines, mark) = (book.index.clone(), lines.clone(), self.mark.clone());
            let finish = move || index.import(&lines).and_then(|()| Ok(disk::replace(&mark, &[])?));
            let is_finished = matches!(spawn_blocking(finish).await, Ok(Ok(())));
            // Labels do not wait for a full disk.
            book.is_imported.send_replace(true);
            if is_finished {
                return tracing::info!(
                    rows = self.rows.len(),
                    "the ledger has the old answer book"
                );
            }
            sleep(TRY_AGAIN_AFTER).await;
        }
    }

    /// With what `upgrade` makes of each row, given its run.
    fn records(
        &self,
        book: &AnswerBook,
        upgrade: impl Fn(&OldRow, u64) -> Option<Row>,
    ) -> Vec<Answers> {
        let rows = self
            .rows
            .iter()
            .filter_map(|(&(run, number), old)| Some((run, number, upgrade(old, run)?)));
        let rows = Vec::from_iter(rows);
        let record = |part: &[(u64, u64, Row)]| {
            let (mut rows, &(run, last, _)) = (Rows::default(), &part[part.len() - 1]);
            part.iter().for_each(|(_, number, row)| rows.add(*number, row));
            let expires_ms =
                ReceiptV1::time_ms(last).saturating_add(book.retention.as_millis() as u64);
            Answers::new(RunId(run), expires_ms, rows)
        };
        let runs = rows.chunk_by(|one, next| one.0 == next.0);
        runs.flat_map(|run| run.chunks(ROWS_IN_A_RECORD)).map(record).collect()
    }
}

impl OldRow {
    fn restore_check(&mut self, check_key: [u8; 32]) {
        let mut later = self.later.clone();
        later.sort();
        for &PassedCheck { number, ended_ms, is_exact, by_gateway, ref stub } in &self.passed {
            let findings = encode(&(&later, number, ended_ms, is_exact, by_gateway));
            if let Ok(receipt) = Aes128Siv::new(&check_key.into()).decrypt([findings], stub) {
                (self.receipt, self.ended_ms) = (decode(&receipt).ok(), Some(ended_ms));
                (self.is_exact, self.by_gateway) = (is_exact, by_gateway);
                self.trust = self.trust.max(Trust::Checked);
            }
        }
    }

    /// Whether somebody on its `route` was stopped after joining it.
    fn is_stopped(&self, route: &[Holder], roster: &Roster) -> bool {
        roster.stops.iter().any(|(holder, stop)| {
            route.iter().any(|it| it.identity() == holder.identity())
                && !self.after_stops.contains(&(holder.identity(), *stop))
        })
    }

    fn bad_news(&self) -> Row {
        let mut row = Row::default();
        row.later.clone_from(&self.later);
        row.set(Fact::Tainted, self.trust == Trust::Tainted);
        row.set(Fact::Doubted, self.is_doubted || self.trust == Trust::Unverified);
        row
    }

    /// For one of the gateway's own answers, of whose run the book `is_whole` or not.
    fn upgrade(&self, is_whole: bool, is_stopped: bool) -> Row {
        let (mut row, has_ended) = (self.bad_news(), self.ended_ms.is_some());
        let is_audited = has_ended && is_whole && !is_stopped && self.trust == Trust::Settled;
        row.set(Fact::Ended, has_ended && is_whole);
        row.set(Fact::Settled, is_audited);
        row.set(Fact::Doubted, self.is_doubted || !is_audited);
        row.set(Fact::Checked, has_ended && self.trust == Trust::Checked);
        row.set(Fact::Exact, self.is_exact);
        row.set(Fact::ByGateway, self.by_gateway);
        // One that was running has ended with its gateway.
        row.check =
            self.check.map(|it| Check { earlier: 0, failure: it.or(Some(CheckError::TooOld)) });
        row
    }
}
