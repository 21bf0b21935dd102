//! What a running node knows of whose keys, invitations and tokens are good.
//!
//! Invariants:
//! - Its pool file only ever gives way to a later edition that the root signed. That is saved, so a
//!   restart brings no revoked key back. If neither its file nor the ledger's succeeds the other, as
//!   when the operator signed two from one, the ledger's holds.
//! - It passes on no edition that it was started from and has seen the ledger lack. Only `publish` spreads that.
//! - What it has once known to be revoked stays so, whatever a later register says.
//! - Keys and addresses change while the node runs. All else in the file, the number of seats too,
//!   has it start afresh. But a new auditor is known at once, since silence towards one is a fault.
//!   So is a new cell, which shares no limit with the others.

mod members;
mod secrets;

use std::{
    collections::HashSet,
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use hearthmesh_protocol::{
    Cell, Invitation, Notice, Peer, Pool, PublicKey, Register, RegisterUpdate, Serial, Signature,
    SignedPool, Terms, decode, encode,
    message::{Refusal, ToVerifier, ToVolunteer, Unavailable},
};
use hearthmesh_transport::{Endpoint, Link};
use parking_lot::{Mutex, RwLock};
use rand::seq::IndexedRandom;
use tokio::{
    sync::{Notify, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

pub use self::secrets::RoleSecrets;
use crate::{
    Revocations, date_ms, disk,
    missed_editions::fetch_editions,
    operator::{BadToken, Grant, Role},
};

/// How soon auditors and the relay hear of a revocation.
const FOLLOW_EVERY: Duration = Duration::from_secs(2);
const SAVE_AGAIN_AFTER: Duration = Duration::from_millis(500);
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(5);
/// Four times the users that a pool is built for, in 4 MB.
const TOKENS_KEPT: usize = 1 << 17;

/// One for each node.
pub struct Keyring {
    first: Arc<Pool>,
    /// Locked by whoever writes it.
    file: Option<Arc<Mutex<PathBuf>>>,
    pool: watch::Sender<Arc<Pool>>,
    register: RwLock<Arc<Register>>,
    /// Whether that has been current at some time. One from a peer may be older than the node's pool file.
    has_heard_ledger: AtomicBool,
    /// Whether every verifier has at some time failed it in turn.
    has_missed_ledger: AtomicBool,
    earlier_members: OnceLock<members::Members>,
    gateways_members: RwLock<members::Members>,
    /// The revocations that this node has heard of.
    pub revocations: Revocations,
    /// The tokens whose signatures held. Each would otherwise cost 30 µs on every request.
    tokens: Mutex<HashSet<blake3::Hash>>,
    /// The verifiers' date, and when it was heard.
    ledgers_date: Mutex<Option<(u64, Instant)>>,
}

impl Keyring {
    /// Starts from `pool`, and keeps later editions in `file`.
    pub fn new(pool: Arc<Pool>, file: Option<PathBuf>) -> Arc<Self> {
        Self::with_revocations(pool, file, Revocations::default())
    }

    /// The same, for a node that keeps those.
    pub fn with_revocations(
        pool: Arc<Pool>,
        file: Option<PathBuf>,
        revocations: Revocations,
    ) -> Arc<Self> {
        let (first, (register, tokens)) = (pool.clone(), Default::default());
        Arc::new(Self {
            first,
            file: file.map(|path| Arc::new(Mutex::new(path))),
            pool: watch::Sender::new(pool),
            register,
            has_heard_ledger: AtomicBool::new(false),
            has_missed_ledger: AtomicBool::new(false),
            earlier_members: OnceLock::new(),
            gateways_members: RwLock::default(),
            revocations,
            tokens,
            ledgers_date: Mutex::default(),
        })
    }

    /// The latest pool file.
    pub fn pool(&self) -> Arc<Pool> {
        self.pool.borrow().clone()
    }

    /// The pool file for other nodes: the ledger's, if this one was started from an edition that the ledger lacks.
    pub fn pool_to_pass_on(&self) -> Arc<Pool> {
        let own = self.pool();
        match &self.register().pool {
            Some(saved) if self.has_heard_ledger.load(Relaxed) && own.text == self.first.text => {
                Arc::clone(saved)
            }
            _ => own,
        }
    }

    /// Notes that the register is current.
    pub fn handle_ledger_heard(&self) {
        self.has_heard_ledger.store(true, Relaxed);
    }

    /// For a node that [follows verifiers](Self::follow_verifiers): whether they have had their chance to show that the
    /// ledger lacks its pool file. All volunteers [are told](Self::keep_telling) once they have.
    pub fn has_tried_ledger(&self) -> bool {
        self.has_heard_ledger.load(Relaxed) || self.has_missed_ledger.load(Relaxed)
    }

    /// As far as this node has followed it.
    pub fn register(&self) -> Arc<Register> {
        self.register.read().clone()
    }

    /// Where `key` sits among the nodes of `role`, if it does.
    pub fn seat(&self, role: Role, key: PublicKey) -> Option<usize> {
        let pool = self.pool.borrow();
        let seat = Peer::index_in(role.peers(&pool), key)?;
        let is_in_new_cell = || self.first.gateways_in(role.peers(&pool)[seat].cell).count() == 0;
        (role == Role::Auditor || seat < role.peers(&self.first).len() || is_in_new_cell())
            .then_some(seat)
    }

    /// The same, if that node works for `cell`.
    pub fn seat_in(&self, cell: Cell, role: Role, key: PublicKey) -> Option<usize> {
        let seat = self.seat(role, key)?;
        (role.peers(&self.pool.borrow()).get(seat)?.cell == cell).then_some(seat)
    }

    /// Who sits there.
    pub fn peer(&self, role: Role, seat: usize) -> Option<Peer> {
        role.peers(&self.pool.borrow()).get(seat).cloned()
    }

    /// The same, once somebody does.
    pub async fn seated(&self, role: Role, seat: usize) -> Peer {
        let pool = self.until(|pool| seat < role.peers(pool).len()).await;
        role.peers(&pool)[seat].clone()
    }

    /// The latest pool file, once that meets a `condition`.
    pub async fn until(&self, condition: impl Fn(&Pool) -> bool) -> Arc<Pool> {
        let mut editions = self.pool.subscribe();
        editions.wait_for(|pool| condition(pool)).await.expect("the sender is in `self`").clone()
    }

    /// Returns once `peer` sits there no longer.
    pub async fn unseated(&self, role: Role, seat: usize, peer: &Peer) {
        _ = self.pool.subscribe().wait_for(|pool| role.peers(pool).get(seat) != Some(peer)).await;
    }

    /// Returns once the pool has another model than this node started with.
    pub async fn other_model(&self) {
        let own = self.first.present_model();
        _ = self.pool.subscribe().wait_for(|pool| pool.present_model() != own).await;
    }

    /// Returns once a start would find the latest edition in the node's file.
    pub async fn until_saved(&self) {
        while let Some(file) = self.file.clone() {
            let saved = spawn_blocking(move || fs::read_to_string(&*file.lock())).await;
            if matches!(saved, Ok(Ok(text)) if text == self.pool().text) {
                return;
            }
            sleep(SAVE_AGAIN_AFTER).await;
        }
    }

    /// Takes a pool file, if it is a later edition. Never waits for the disk.
    pub fn adopt(&self, next: &SignedPool) {
        self.adopt_if(next, |own| next.succeeds(own));
    }

    /// Takes a pool file that the ledger has saved, unless its own is a later edition of that.
    pub fn adopt_saved(&self, saved: &SignedPool) {
        self.adopt_if(saved, |own| !own.is_later_than(saved));
    }

    /// For a node whose register is current: gives up a later pool file that the ledger will never take.
    pub fn yield_to_ledger(&self) {
        self.register().pool.iter().for_each(|saved| self.yield_to(saved));
    }

    /// The same for one that has just read the ledger's own file from a verifier.
    pub fn yield_to(&self, saved: &SignedPool) {
        self.adopt_if(saved, |own| {
            let refusal = own.check_succession(saved).err();
            refusal
                .inspect(|why| tracing::error!(%why, "this node's pool file is refused"))
                .is_some()
        });
    }

    fn adopt_if(&self, next: &SignedPool, beats: impl Fn(&Pool) -> bool) {
        let mut before = None;
        self.pool.send_if_modified(|pool| {
            let is_taken = next.root == pool.root && next.text != pool.text && beats(pool);
            before = is_taken.then(|| std::mem::replace(pool, Arc::clone(next)));
            is_taken
        });
        let Some(before) = before else { return };
        tracing::info!(edition = next.edition, "the pool file has a new edition");
        if let Some(file) = self.file.clone() {
            let (pool, latest) = (next.clone(), self.pool.subscribe());
            thread::spawn(move || keep_saving(&file, &before, &pool, &latest));
        }
    }

    /// Takes another node's pool file if it is later, and gives its own if that is.
    pub fn swap_pool(&self, text: String) -> Option<String> {
        let own = self.pool();
        let theirs = (own.text != text).then(|| Pool::from_toml(&text).ok())??;
        SignedPool::try_from(text).iter().for_each(|it| self.adopt(it));
        own.succeeds(&theirs).then(|| own.text.clone())
    }

    /// Takes the ledger's register.
    pub fn follow(&self, register: &Arc<Register>) {
        register.pool.iter().for_each(|saved| self.adopt_saved(saved));
        let before = std::mem::replace(&mut *self.register.write(), register.clone());
        if !Arc::ptr_eq(&before, register) {
            self.revocations.extend(&register.revoked);
            // Volunteers are told again, now that it is saved.
            self.pool.send_if_modified(|_| before.pool != register.pool);
        }
    }

    /// Reads a revocation as the operator's command sends it.
    pub fn check_revocation(&self, sent: &[u8]) -> Result<(Serial, Signature), &'static str> {
        let (serial, signature) = decode(sent).map_err(|_| "this is not a revocation")?;
        let is_signed = Notice::Revoke(serial, signature).is_from(&self.pool());
        is_signed.then_some((serial, signature)).ok_or("the present issuer did not sign this")
    }

    /// For a node with no roster: asks a verifier for the register, for ever.
    pub async fn follow_verifiers(&self, endpoint: &Endpoint, on_change: impl Fn()) -> ! {
        let call = async |seat, question: ToVerifier| {
            let peer = self.peer(Role::Verifier, seat)?;
            let link = endpoint.connect(peer.key, &peer.link_address()).await.ok()?;
            link.call(encode(&question), FOLLOW_TIMEOUT).await.inspect_err(|_| link.close()).ok()
        };
        let date_at = async |seat| {
            decode::<Result<u64, Unavailable>>(&call(seat, ToVerifier::Date).await?).ok()?.ok()
        };
        let since = async |seat, version| {
            let reply = call(seat, ToVerifier::Register(version)).await?;
            decode::<Result<Option<RegisterUpdate>, Unavailable>>(&reply).ok()?.ok()
        };
        let ask = async |seat| {
            let had = self.register();
            let Some(update) = since(seat, had.version).await? else { return Some(None) };
            match had.updated(update) {
                // The ledger was restored since, so it takes the whole.
                None => Some(had.updated(since(seat, 0).await??)),
                next => Some(next),
            }
        };
        let (seats, has_failed) = (self.first.verifiers.len(), Notify::new());
        let failures_in_a_row = AtomicUsize::new(0);
        let follow = async {
            loop {
                for seat in 0..seats {
                    while let Some(news) = ask(seat).await {
                        news.inspect(|it| self.follow(it)).inspect(|_| on_change());
                        self.handle_ledger_heard();
                        self.yield_to_ledger();
                        failures_in_a_row.store(0, Relaxed);
                        let hear_date =
                            async { date_at(seat).await.map(|ms| self.follow_date(ms)) };
                        tokio::join!(hear_date, sleep(FOLLOW_EVERY));
                    }
                    if failures_in_a_row.fetch_add(1, Relaxed) + 1 == seats {
                        self.pool.send_if_modified(|_| !self.has_missed_ledger.swap(true, Relaxed));
                    }
                    has_failed.notify_one();
                }
                sleep(FOLLOW_EVERY).await;
            }
        };
        // This node's key may have been replaced, or all of theirs while it was away.
        let catch_up = async {
            loop {
                has_failed.notified().await;
                let pool = self.pool();
                // A gateway that cannot reach the ledger does not know whether that has its file.
                let is_outage = failures_in_a_row.load(Relaxed) >= seats;
                let gateway = pool.gateways.choose(&mut rand::rng()).filter(|_| is_outage);
                let urls = pool.verifiers.iter().chain(gateway).map(|it| it.url.clone()).collect();
                _ = tokio::join!(
                    timeout(FOLLOW_EVERY, ask_for_edition(self, urls)),
                    self.ask_for_members(endpoint),
                    sleep(FOLLOW_EVERY)
                );
            }
        };
        tokio::select! {
            never = follow => never,
            never = catch_up => never,
        }
    }

    /// Gives the latest pool file to the volunteers on `links`, who have no other way to hear of it.
    pub fn tell<'a>(&self, links: impl IntoIterator<Item = &'a Link>) {
        let pool = self.pool_to_pass_on();
        if pool.edition > 1 {
            let is_saved = self.register().pool.as_ref().is_some_and(|it| it.text == pool.text);
            let kind = if is_saved { ToVolunteer::SavedPool } else { ToVolunteer::Pool };
            let message = encode(&kind(pool.text.clone()));
            links.into_iter().for_each(|link| _ = link.send(message.clone()));
        }
    }

    /// Tells all of `links` whenever the pool file changes, for ever.
    pub async fn keep_telling(&self, links: impl Fn() -> Vec<Link>) {
        let mut pool = self.pool.subscribe();
        while pool.changed().await.is_ok() {
            self.tell(&links());
        }
    }

    /// Takes the verifiers' date. Invitations and tokens then expire by that, whatever this machine's says.
    pub fn follow_date(&self, date_ms: u64) {
        *self.ledgers_date.lock() = Some((date_ms, Instant::now()));
    }

    /// The verifiers' date if it has been heard, and otherwise this machine's.
    pub fn date_ms(&self) -> u64 {
        let now = |(ms, at): (u64, Instant)| ms.saturating_add(at.elapsed().as_millis() as u64);
        self.ledgers_date.lock().map_or_else(date_ms, now)
    }

    /// Whether the holder of `key` may use `invitation`.
    pub fn admit(&self, invitation: &Invitation, key: Option<PublicKey>) -> Result<Terms, Refusal> {
        let (pool, register) = (self.pool(), self.register());
        // A withdrawn link is closed to newcomers, though the ledger has yet to hear of that.
        let unused = invitation.terms.link_use().filter(|it| register.admit_use(*it) == Ok(false));
        let link = unused.map(|it| Serial::Invitation(it.link.terms().serial));
        let is_revoked = self.revocations.put_out(&register, invitation.terms)
            || link.is_some_and(|it| self.revocations.contains(it));
        match register.admit(&pool, (invitation, key), self.date_ms()) {
            Ok(_) | Err(Refusal::Expired) if is_revoked => Err(Refusal::Revoked),
            // Until it has heard from the ledger, it cannot tell a member's old invitation from a bad one.
            Err(Refusal::Expired) if register.version == 0 => Ok(invitation.terms),
            Err(_) if register.version == 0 && pool.edition > 1 => {
                let is_member = key.is_some_and(|key| self.knew_member(invitation.terms, key));
                is_member.then_some(invitation.terms).ok_or(Refusal::NotYet)
            }
            terms => terms,
        }
    }

    /// What `token` grants.
    pub fn grant<'a>(&self, token: &'a str) -> Result<Grant<'a>, BadToken> {
        let (issuer, grant) = (self.pool.borrow().issuer, Grant::claimed_by(token)?);
        let hash = blake3::keyed_hash(&issuer.0, token.as_bytes());
        if !self.tokens.lock().contains(&hash) {
            Grant::check(token, issuer)?;
            let mut tokens = self.tokens.lock();
            if tokens.len() == TOKENS_KEPT {
                tokens.clear();
            }
            tokens.insert(hash);
        }
        if grant.expires_s.is_some_and(|expires_s| expires_s <= self.date_ms() / 1000) {
            return Err(BadToken::Expired);
        }
        let is_revoked = self.revocations.contains(Serial::Token(grant.serial));
        if is_revoked { Err(BadToken::Revoked) } else { Ok(grant) }
    }
}

/// Gives `keyring` any later edition that the gateways or verifiers at `urls` have. That takes no link.
pub async fn ask_for_edition(keyring: &Keyring, urls: Vec<String>) {
    fetch_editions(keyring.pool().root, urls, |edition| keyring.adopt(edition)).await;
}

/// Tries to save `pool` for as long as that is the `latest`.
fn keep_saving(
    file: &Mutex<PathBuf>,
    before: &Pool,
    pool: &Pool,
    latest: &watch::Receiver<Arc<Pool>>,
) {
    let Err(error) = save(&file.lock(), before, pool) else { return };
    tracing::error!(%error, "cannot save the pool file; make room, or copy it here before a restart");
    while latest.borrow().text == pool.text && save(&file.lock(), before, pool).is_err() {
        thread::sleep(SAVE_AGAIN_AFTER);
    }
}

fn save(path: &Path, before: &Pool, pool: &Pool) -> io::Result<()> {
    let is_still_due = || is_due(path, before, pool).unwrap_or(false);
    while is_due(path, before, pool)? {
        disk::replace_if(path, &[pool.text.as_bytes()], is_still_due)?;
    }
    Ok(())
}

/// Nodes on one machine may share the file with each other, and with the operator. So one that cannot be parsed
/// is an error: it may be an edit that is half written.
fn is_due(path: &Path, before: &Pool, pool: &Pool) -> io::Result<bool> {
    if !fs::exists(path)? {
        return Ok(true);
    }
    let saved = Pool::from_toml(&fs::read_to_string(path)?).map_err(io::Error::other)?;
    Ok(pool.is_later_than(&saved) || saved.text == before.text)
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::{Identity, Stage};

    use super::*;
    use crate::operator::Rights;

    const ADA: Grant = Grant { rights: Rights::Operator, ..Grant::unlimited("ada", 7) };

    fn pool_of(issuer: &Identity) -> Arc<Pool> {
        Arc::new(Pool { issuer: issuer.public_key(), ..Pool::default() })
    }

    #[test]
    fn a_commands_token_expires() {
        let (issuer, now_s) = (Identity::generate(), date_ms() / 1000);
        let keyring = Keyring::new(pool_of(&issuer), None);
        let until = |expires_s| Grant { expires_s: Some(expires_s), ..ADA }.sign(&issuer).unwrap();
        let grant = Grant { expires_s: Some(now_s + 600), ..ADA };
        assert_eq!(keyring.grant(&until(now_s + 600)), Ok(grant));
        assert_eq!(keyring.grant(&until(now_s)), Err(BadToken::Expired));
    }

    #[test]
    fn a_token_expires_by_the_verifiers_date_whatever_this_machines_says() {
        let (issuer, now_s) = (Identity::generate(), date_ms() / 1000);
        let keyring = Keyring::new(pool_of(&issuer), None);
        let until = |expires_s| Grant { expires_s: Some(expires_s), ..ADA }.sign(&issuer).unwrap();
        keyring.follow_date((now_s + 7_200) * 1000);
        assert_eq!(keyring.grant(&until(now_s + 600)), Err(BadToken::Expired));
        keyring.follow_date((now_s - 7_200) * 1000);
        assert!(keyring.grant(&until(now_s - 600)).is_ok());
    }

    #[test]
    fn a_new_pool_file_holds_at_once_though_the_disk_hangs() {
        let (root, dir) = (Identity::generate(), tempfile::tempdir().unwrap());
        // Nobody writes to this pipe, so reading it never ends.
        let file = dir.path().join("pool.toml");
        assert!(std::process::Command::new("mkfifo").arg(&file).status().unwrap().success());
        let peers = || {
            let (address, url) = Default::default();
            vec![Peer {
                key: Identity::generate().public_key(),
                address,
                url,
                cell: Default::default(),
            }]
        };
        let first = Pool {
            root: root.public_key(),
            stages: 2,
            width: 1024,
            max_rows: 1,
            gateways: peers(),
            auditors: peers(),
            verifiers: peers(),
            ..Pool::default()
        };
        let next = first.sign(&root).unwrap();
        let (keyring, (done, is_done)) =
            (Keyring::new(first.into(), Some(file)), std::sync::mpsc::channel());
        thread::spawn(move || {
            keyring.adopt(&next);
            done.send(keyring.pool().edition)
        });
        assert_eq!(is_done.recv_timeout(Duration::from_secs(20)), Ok(1));
    }

    #[tokio::test]
    async fn what_was_revoked_stays_so_though_the_register_goes_back_and_the_node_restarts() {
        let (issuer, dir) = (Identity::generate(), tempfile::tempdir().unwrap());
        let start = || {
            let revocations =
                Revocations::open(dir.path().join("revoked"), &pool_of(&issuer)).unwrap();
            Keyring::with_revocations(pool_of(&issuer), None, revocations)
        };
        let terms = Terms { serial: 8, stage: Stage::FIRST, index: None, formerly: None };
        let invitation = Invitation::issue(&issuer, Pool::default().root, terms, u64::MAX);
        let revoked = [Serial::Token(7), Serial::Invitation(8)].map(|it| (it, Default::default()));
        let first = start();
        first.follow(&Arc::new(Register { revoked: revoked.into(), ..Register::default() }));
        while !first.revocations.are_saved().await {}
        for keyring in [first, start()] {
            keyring.follow(&Arc::default());
            assert_eq!(keyring.grant(&ADA.sign(&issuer).unwrap()), Err(BadToken::Revoked));
            assert_eq!(keyring.admit(&invitation, None), Err(Refusal::Revoked));
            assert_eq!(keyring.revocations.count(), 2);
        }
    }
}
