//! Stored responses, for requests that refer to them by id. They are sealed rows of a
//! [copied table](hearthmesh_host::copies).
//!
//! Clients that keep their own history send references all the same: Vercel's AI SDK does for every earlier answer,
//! unless it is told not to.
//!
//! Invariants:
//! - A response is called stored only once it is synced here and at the next gateway, if there is one.
//! - It is then kept for [`KEPT_FOR`], or until its user deletes it, and never dropped for room. Whoever has no room
//!   gets nothing more stored, but can go on from its [latest](unstored).
//! - A row that was on the disk at the start is given only after its other keeper has been heard: it may be deleted.
//! - Nobody recalls what was another user's.
//! - Every row of a private response says so, and only a private request may recall it.
//! - A row shows nothing without the gateways' secret. Once the ledger has saved a new one, each is sealed anew.

mod format3;
mod sealing;
mod unstored;

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use anyhow::Result;
use futures::future::BoxFuture;
use hearthmesh_dialects::PRIVATE_MARK;
use hearthmesh_host::{
    Trusted,
    copies::{Keeper, Key, Kind, Row, Table},
    keyring::RoleSecrets,
    operator::UserId,
};
use hearthmesh_trust::Receipt;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

use self::{
    sealing::{Dates, Sealed},
    unstored::Unstored,
};
use crate::answers::{AnswerBook, KEPT_FOR};

/// A response's end waits no longer for disks.
const STORE_WAIT_MAX: Duration = Duration::from_secs(2);
const READ_WAIT_MAX: Duration = Duration::from_secs(4);
/// A user may hold this fraction of the room that is free, so some is always left for the next.
const SHARE_OF_FREE_ROOM: u64 = 4;
/// How soon it notices that the gateways have a new secret.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const LOOKS_BETWEEN_DROPS: u64 = 600;
const SEALED_ANEW_AT_ONCE: usize = 64;
/// The rank of an empty row that stands for a deleted one. Any other's is the number of its secret.
const DELETED: u64 = u64::MAX;

/// All users' responses.
pub struct Store {
    pub table: Arc<Table>,
    book: Arc<AnswerBook>,
    secrets: RoleSecrets,
    bytes_max: u64,
    old_folder: PathBuf,
    /// The table has all of that folder that so many of the gateways' secrets open.
    secrets_tried: watch::Sender<usize>,
    /// No row that the disk had at the start comes after this one.
    last_found: OnceLock<Option<Key>>,
    unstored: Mutex<Unstored>,
}

/// One request's view of its user's responses.
#[derive(Clone)]
pub struct Shelf {
    store: Arc<Store>,
    pub user: UserId,
    /// The request is.
    is_private: bool,
    /// What the request refers to.
    fetched: Arc<Mutex<HashMap<String, Arc<str>>>>,
}

/// The id of the response that `id` names, or names an item of. That is a receipt's.
pub fn response_in<'a>(book: &AnswerBook, id: &'a str) -> &'a str {
    // An item's id is its kind, its index and its response's.
    let is_items = |index: &str| index.parse::<usize>().is_ok() && book.key.decrypt(id).is_none();
    match Vec::from_iter(id.splitn(3, '_'))[..] {
        [_, index, response] if is_items(index) => response,
        _ => id,
    }
}

/// For the response that has this `receipt`, or an item of it.
fn key_of(receipt: &Receipt, id: &str) -> Key {
    let hash = blake3::hash(id.as_bytes());
    let [first, second] = [0, 1].map(|at| u64::from_le_bytes(hash.as_bytes().as_chunks().0[at]));
    (receipt.time_ms / 1_000, receipt.user, first, second)
}

impl Store {
    /// Its rows take at most `bytes_max`.
    pub fn new(node: &Trusted, book: Arc<AnswerBook>, bytes_max: u64) -> Arc<Self> {
        Self::in_folder(&node.data_dir, node.secrets(), book, bytes_max).into()
    }

    fn in_folder(
        data_dir: &std::path::Path,
        secrets: RoleSecrets,
        book: Arc<AnswerBook>,
        bytes_max: u64,
    ) -> Self {
        let table = Table::new(Kind::Responses, data_dir, None);
        let (old_folder, secrets_tried) = (data_dir.join("responses"), watch::Sender::default());
        let (last_found, unstored) = Default::default();
        Self { table, book, secrets, bytes_max, old_folder, secrets_tried, last_found, unstored }
    }

    pub fn shelf(self: &Arc<Self>, user: UserId) -> Shelf {
        Shelf { store: self.clone(), user, is_private: false, fetched: Arc::default() }
    }

    /// Begins to save, to seal anew, and to drop what is old.
    pub fn start(self: &Arc<Self>) {
        let store = self.clone();
        self.table.start();
        thread::spawn(move || {
            let mut sealed_under = None;
            for look in 0.. {
                if store.take_in_old_files().is_ok() && store.last_found.get().is_none() {
                    _ = store.table.look(|it| Ok(store.last_found.set(it.last_saved_key()?)));
                }
                _ = store.follow_secret(&mut sealed_under);
                if look % LOOKS_BETWEEN_DROPS == 0
                    && let Some(times) = store.book.times_before(KEPT_FOR)
                {
                    _ = store.drop_before(times);
                }
                thread::sleep(LOOK_EVERY);
            }
        });
    }

    /// The JSON list of items that a `user`'s `id` stands for, if this gateway has it. None if it cannot say.
    pub async fn read(self: &Arc<Self>, user: UserId, id: &str) -> Option<Option<String>> {
        let receipt = self.book.key.decrypt(response_in(&self.book, id))?;
        if receipt.user != user.0 {
            return Some(None);
        }
        let (mut tried, known) = (self.secrets_tried.subscribe(), self.secrets.all().len());
        let has_old_files = timeout(READ_WAIT_MAX, tried.wait_for(|it| *it >= known));
        let key = key_of(&receipt, id);
        let row = match self.table.get(key, READ_WAIT_MAX).await? {
            Some(row) => row,
            None => {
                has_old_files.await.ok()?.ok()?;
                let row = self.table.get(key, READ_WAIT_MAX).await?;
                let Some(row) = row.or_else(|| self.unstored.lock().get(user, key)) else {
                    return Some(None);
                };
                row
            }
        };
        if row.rank == DELETED {
            return Some(None);
        }
        self.would_know_of_deletion(&receipt, key).await.then_some(())?;
        let secret = self.secrets.all().get(row.rank as usize)?.clone();
        spawn_blocking(move || Sealed::of(&row)?.open(row.key, &secret)).await.ok()
    }

    /// Of the row with this `key`. Both keepers sync a deletion, so only a disk that has gone back can lack one.
    async fn would_know_of_deletion(&self, receipt: &Receipt, key: Key) -> bool {
        let ring = self.book.ring();
        let other = ring.keepers_of(receipt.gateway).into_iter().find(|it| *it != ring.seat);
        let is_new = receipt.id.run == self.book.run
            || self.last_found.get().is_some_and(|last| *last < Some(key));
        let Some(other) = other.filter(|_| !is_new) else { return true };
        let catching_up = self.table.has_caught_up_with(Keeper::Gateway(other));
        timeout(READ_WAIT_MAX, catching_up).await == Ok(true)
    }

    /// Deletes a `user`'s response and its items, here and at the next gateway. Says whether it was there. None unless
    /// both have synced that.
    pub async fn delete(self: &Arc<Self>, user: UserId, id: &str) -> Option<bool> {
        #[derive(Deserialize)]
        struct Item {
            #[serde(default)]
            id: Value,
        }
        let receipt = self.book.key.decrypt(id).filter(|it| it.user == user.0)?;
        let json = self.read(user, id).await?;
        let items: Vec<Item> = json.as_deref().map_or(Ok(Vec::new()), serde_json::from_str).ok()?;
        let ids = items.iter().filter_map(|it| it.id.as_str()).filter(|it| it.ends_with(id));
        let (giver, rank) = (receipt.gateway, DELETED);
        let row = |id| Row { key: key_of(&receipt, id), giver, rank, value: Default::default() };
        let rows = Vec::from_iter(ids.chain([id]).map(row));
        let deleting = self.table.put_durably(&rows, self.book.ring().next());
        (timeout(STORE_WAIT_MAX, deleting).await == Ok(true)).then_some(json.is_some())
    }

    /// The row for the `json` that an `id` of the response with this `receipt` stands for.
    fn row(&self, receipt: &Receipt, id: &str, json: &str) -> Row {
        let dates = Dates { stored_ms: self.book.date_ms(), expires_ms: receipt.id.expires_ms };
        self.seal((key_of(receipt, id), receipt.gateway), dates, json)
    }

    fn seal(&self, (key, giver): (Key, u16), dates: Dates, json: &str) -> Row {
        let (present, all) = (self.secrets.present(), self.secrets.all());
        let number = present.min(all.len() - 1);
        Row { key, giver, rank: number as u64, value: Sealed::make(key, dates, json, &all[number]) }
    }

    fn has_room(&self, user: UserId, rows: &[Row]) -> bool {
        let (all, own) = self.table.bytes(user.0);
        let more: u64 = rows.iter().map(|it| it.value.len() as u64).sum();
        own + more <= self.bytes_max.saturating_sub(all) / SHARE_OF_FREE_ROOM
    }
}

// Everything here blocks.
impl Store {
    fn take_in_old_files(&self) -> Result<()> {
        let secrets = self.secrets.all();
        if *self.secrets_tried.borrow() < secrets.len() {
            format3::take_each(&self.old_folder, &secrets, |number, id, json| {
                let Some(receipt) = self.book.key.decrypt(response_in(&self.book, id)) else {
                    return Ok(false);
                };
                let (key, stored_ms) = (key_of(&receipt, id), self.book.date_ms());
                let dates = Dates { stored_ms, expires_ms: receipt.id.expires_ms };
                let value = Sealed::make(key, dates, json, &secrets[number]);
                self.table.import(&[Row {
                    key,
                    giver: receipt.gateway,
                    rank: number as u64,
                    value,
                }])?;
                Ok(true)
            })?;
            self.secrets_tried.send_replace(secrets.len());
        }
        Ok(())
    }

    /// Seals anew what an earlier secret has, unless all is known to be `sealed_under` the present one.
    fn follow_secret(&self, sealed_under: &mut Option<usize>) -> Result<()> {
        let (is_saved, present) = (self.secrets.is_present_saved(), self.secrets.present());
        if !is_saved || *sealed_under == Some(present) {
            return Ok(());
        }
        // The keeper's rows may have replaced this gateway's first.
        let (mut from, mut has_stale_pages) = (Some(Key::default()), sealed_under.is_some());
        while let Some(first) = from.filter(|_| present > 0) {
            let mut rows: Vec<Row> =
                self.table.look(|it| it.rows(first..)?.take(SEALED_ANEW_AT_ONCE + 1).collect())?;
            from = rows.get(SEALED_ANEW_AT_ONCE).map(|it| it.key);
            rows.retain(|it| it.rank < present as u64);
            let secrets = self.secrets.all();
            let anew = Vec::from_iter(rows.iter().filter_map(|row| {
                let sealed = Sealed::of(row)?;
                let json = sealed.open(row.key, secrets.get(row.rank as usize)?)?;
                Some(self.seal((row.key, row.giver), sealed.dates, &json))
            }));
            has_stale_pages |= !anew.is_empty();
            self.table.import(&anew)?;
        }
        if has_stale_pages {
            self.table.save();
            self.table.rewrite()?;
        }
        *sealed_under = Some(present);
        Ok(())
    }

    /// Drops what is old by both the date and the ledger's time, so that one clock which is wrong drops nothing.
    fn drop_before(&self, (date_ms, horizon_ms): (u64, u64)) -> Result<()> {
        let is_old = |it: Sealed| it.dates.stored_ms < date_ms && it.dates.expires_ms < horizon_ms;
        let keys = self.table.look(|view| {
            let mut keys = Vec::new();
            for row in view.rows(..(date_ms / 1_000, 0, 0, 0))? {
                let row = row?;
                if Sealed::of(&row).is_some_and(|it| !is_old(it)) {
                    break;
                }
                keys.push(row.key);
            }
            Ok(keys)
        })?;
        self.table.remove(&keys)
    }
}

impl hearthmesh_dialects::Shelf for Shelf {
    fn keep(&self, id: String, input: String, output: Vec<Value>) -> BoxFuture<'static, bool> {
        Box::pin(self.clone().store(id, input, output))
    }
}

impl Shelf {
    /// For the response to a request that `is_private`, or is not.
    pub fn for_response(self, is_private: bool) -> Self {
        Self { is_private, ..self }
    }

    /// Keeps a response under its `id`, with its `input` as a JSON list, and each item of its `output`. Says whether
    /// it may be called stored. If only a disk or a gateway was lacking, it is kept all the same.
    pub async fn store(self, id: String, input: String, output: Vec<Value>) -> bool {
        let store = self.store.clone();
        let end = match self.is_private {
            true => format!(",{}]", json!({ "type": PRIVATE_MARK })),
            false => "]".into(),
        };
        let seal = move || {
            let (receipt, mut rows) = (store.book.key.decrypt(&id)?, Vec::new());
            let mut all = input.strip_suffix(']').expect("it is a list").to_owned();
            for item in &output {
                all += if all == "[" { "" } else { "," };
                all += &item.to_string();
                rows.push(store.row(&receipt, item["id"].as_str()?, &format!("[{item}{end}")));
            }
            rows.push(store.row(&receipt, &id, &(all + &end)));
            Some(rows)
        };
        let Self { store, user, .. } = self;
        let storing = async {
            let rows = spawn_blocking(seal).await.ok()??;
            if !store.has_room(user, &rows) {
                store.unstored.lock().keep(user, rows);
                return None;
            }
            Some(store.table.put_durably(&rows, store.book.ring().next()).await)
        };
        timeout(STORE_WAIT_MAX, storing).await == Ok(Some(true))
    }

    /// Has the request [recall](Self::recall) this JSON list of items for an `id`.
    pub fn put(&self, id: String, json: String) {
        self.fetched.lock().insert(id, json.into());
    }

    /// The JSON list of items that this `id` stands for, if that has been fetched.
    pub fn recall(&self, id: &str) -> Option<Arc<str>> {
        self.fetched.lock().get(id).cloned()
    }
}

#[cfg(test)]
mod tests;
