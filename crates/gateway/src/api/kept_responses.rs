//! Recent responses, for requests that refer to them by id.
//!
//! This is a cache in one gateway's memory and [on its disk](files), which the others can ask. Clients that keep their own history
//! send references all the same: Vercel's AI SDK does for every earlier answer, unless it is told not to.
//!
//! Invariants:
//! - Nobody recalls what was another user's.
//! - It holds at most [`BYTES_MAX`]. Whoever holds the most gives way, with their least used.

mod files;

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::{
        Arc, OnceLock,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
    time::Duration,
};

use hearthmesh_host::operator::UserId;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::watch;

pub use self::files::Files;

const BYTES_MAX: usize = 256 << 20;
/// What an entry takes beside its JSON, at most.
const ENTRY_BYTES: usize = 1024;

/// So many changes may wait for the disk. Any further one is not saved.
const UNSAVED_MAX: usize = 1 << 14;
/// How soon it notices that the gateways have a new secret.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// All users' responses.
#[derive(Default)]
pub struct Store {
    state: Mutex<State>,
    files: OnceLock<Arc<Files>>,
    /// It has all of its disk that so many of the gateways' secrets open.
    secrets_tried: watch::Sender<usize>,
}

/// One user's view of the store.
#[derive(Clone)]
pub struct Shelf {
    store: Arc<Store>,
    pub user: UserId,
}

#[derive(Default)]
struct State {
    users: HashMap<UserId, Holding>,
    bytes: usize,
    /// How many times anything was kept or recalled.
    uses: u64,
    /// Told of each entry that has come or gone.
    saver: Option<SyncSender<(UserId, String)>>,
}

#[derive(Default)]
struct Holding {
    /// By the number of their last use.
    entries: BTreeMap<u64, Entry>,
    last_uses: HashMap<String, u64>,
    bytes: usize,
}

struct Entry {
    id: String,
    json: Arc<str>,
}

impl Store {
    /// Starts the thread that takes in what `files` have, and then keeps them up to date.
    pub fn keep_in(self: &Arc<Self>, files: Files) {
        let (store, (saver, changes)) = (self.clone(), sync_channel(UNSAVED_MAX));
        self.state.lock().saver = Some(saver);
        let files = self.files.get_or_init(|| files.into()).clone();
        thread::spawn(move || store.keep_saved(&files, &changes));
    }

    fn keep_saved(&self, files: &Files, changes: &Receiver<(UserId, String)>) -> ! {
        let (mut last_secrets, mut outdated) = (None, VecDeque::new());
        loop {
            let may_seal_anew = files.secrets.is_present_saved();
            let secrets = (files.secrets.all().len(), files.present_secret());
            if last_secrets.replace(secrets) != Some(secrets) {
                outdated = self.load(files);
                self.secrets_tried.send_modify(|tried| *tried = secrets.0.max(*tried));
                continue;
            }
            let has_work = may_seal_anew && !outdated.is_empty();
            let wait = if has_work { Duration::ZERO } else { LOOK_EVERY };
            // What cannot be written is still in memory, and the answer book tells of a failing disk.
            if let Ok((user, id)) = changes.recv_timeout(wait) {
                let json = self.state.lock().peek(user, &id);
                _ = files.write(user, &id, json.as_deref());
            } else if has_work && let Some((user, id)) = outdated.pop_front() {
                let json = self.state.lock().peek(user, &id);
                _ = json.map(|json| files.seal_anew(user, &id, &json));
            }
        }
    }

    /// Takes in what it lacks of `files`. Gives those that have to be sealed anew, the oldest first.
    fn load(&self, files: &Files) -> VecDeque<(UserId, String)> {
        let take = |((user, id, json), is_outdated): ((_, String, String), bool)| {
            let mut state = self.state.lock();
            if state.peek(user, &id).is_none() {
                state.put(user, id.clone(), json.into());
                state.make_room();
            }
            is_outdated.then_some((user, id))
        };
        files.read_all().filter_map(take).collect()
    }

    pub fn shelf(self: &Arc<Self>, user: UserId) -> Shelf {
        Shelf { store: self.clone(), user }
    }
}

impl Shelf {
    /// Keeps a response under its `id`, with its `input` as a JSON list, and each item of its `output`.
    pub fn keep_response(&self, id: &str, input: &str, output: &[Value]) {
        let mut all = input.strip_suffix(']').expect("it is a list").to_owned();
        for item in output {
            all += if all == "[" { "" } else { "," };
            all += &item.to_string();
            self.keep(item["id"].as_str().unwrap_or_default(), json!([item]).to_string());
        }
        self.keep(id, all + "]");
    }

    /// Keeps the JSON list of items that this `id` stands for.
    pub fn keep(&self, id: &str, json: String) {
        let state = &mut *self.store.state.lock();
        state.put(self.user, id.into(), json.into());
        state.note_change(self.user, id);
        state.make_room();
    }

    /// Waits until it has what was kept before a restart, under any secret that it knows.
    pub async fn loaded(&self) {
        let Store { files, secrets_tried, .. } = &*self.store;
        let known = files.get().map_or(0, |it| it.secrets.all().len());
        _ = secrets_tried.subscribe().wait_for(|tried| *tried >= known).await;
    }

    /// The JSON list of items that this `id` stands for.
    pub fn recall(&self, id: &str) -> Option<Arc<str>> {
        let state = &mut *self.store.state.lock();
        let entry = state.take(self.user, id)?;
        state.put(self.user, entry.id, entry.json.clone());
        Some(entry.json)
    }
}

impl State {
    fn make_room(&mut self) {
        while self.bytes > BYTES_MAX {
            let (&user, _) = self.users.iter().max_by_key(|it| it.1.bytes).expect("one holds it");
            let (_, oldest) = self.users[&user].entries.first_key_value().expect("it holds some");
            let id = oldest.id.clone();
            self.take(user, &id);
            self.note_change(user, &id);
        }
    }

    fn note_change(&self, user: UserId, id: &str) {
        self.saver.iter().for_each(|it| _ = it.try_send((user, id.into())));
    }

    fn peek(&self, user: UserId, id: &str) -> Option<Arc<str>> {
        let holding = self.users.get(&user)?;
        Some(holding.entries.get(holding.last_uses.get(id)?)?.json.clone())
    }

    fn put(&mut self, user: UserId, id: String, json: Arc<str>) {
        self.take(user, &id);
        let (holding, bytes) = (self.users.entry(user).or_default(), json.len() + ENTRY_BYTES);
        self.uses += 1;
        self.bytes += bytes;
        holding.bytes += bytes;
        holding.last_uses.insert(id.clone(), self.uses);
        holding.entries.insert(self.uses, Entry { id, json });
    }

    fn take(&mut self, user: UserId, id: &str) -> Option<Entry> {
        let holding = self.users.get_mut(&user)?;
        let entry = holding.entries.remove(&holding.last_uses.remove(id)?)?;
        let bytes = entry.json.len() + ENTRY_BYTES;
        self.bytes -= bytes;
        holding.bytes -= bytes;
        if holding.entries.is_empty() {
            self.users.remove(&user);
        }
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_is_its_own_users_and_a_flood_pushes_out_only_the_flooders_unused() {
        let store = Arc::new(Store::default());
        let [ada, flooder] = [1, 2].map(|user| store.shelf(UserId(user)));
        ada.keep_response("first", "[1]", &[json!({ "id": "item" })]);
        assert_eq!(flooder.recall("first"), None);
        for at in 0..300 {
            flooder.keep(&at.to_string(), "x".repeat(1 << 20));
            assert!(flooder.recall("0").is_some() && store.state.lock().bytes <= BYTES_MAX);
        }
        assert!(flooder.recall("1").is_none() && flooder.recall("299").is_some());
        assert_eq!(ada.recall("first").as_deref(), Some(r#"[1,{"id":"item"}]"#));
        assert_eq!(ada.recall("item").as_deref(), Some(r#"[{"id":"item"}]"#));
    }
}
