//! A gateway's dealings with the verifiers: its lease and roster, its batches, and reads.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use hearthmesh_dispatch::QUICKEST_PACE_MS;
use hearthmesh_host::{date_ms, operator::Role};
use hearthmesh_protocol::{
    Batch, BatchId, PublicKey, Report, Roster, VolunteerId, encode,
    message::{Page, ToVerifier, Unavailable},
};
use hearthmesh_transport::Endpoint;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use super::{
    bindings::Bindings,
    client::Client,
    confirm,
    leader::LeaderClient,
    spool::{self, Call, Spool},
    state::{Core, State},
    updates::Updates,
};

/// Stands for news of draws among the numbers of the dispatcher's batches, which begin at 1.
const DRAWS: u64 = 0;
/// Two tries fit in a lease.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(550);
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(2);
const VOUCH_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(25);
const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A leader that saves nothing for this long is as good as none: the gateway lets its lease go.
const STUCK_AFTER: Duration = Duration::from_secs(3);
const SAVE_REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A crowd that joins at once is enrolled in few batches.
const BATCH_GAP: Duration = Duration::from_millis(5);
const HEAR_DATE_EVERY: Duration = Duration::from_secs(5);
const SIGN_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// A disk that takes longer to write what waits is said to be failing, and holds up no exit.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const WRITE_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// While the disk is slow or fails, findings still reach the spool this often, to be copied from there.
const GATHER_EVERY: Duration = Duration::from_millis(10);

pub(crate) struct Ledger {
    core: Arc<Core>,
    leader: LeaderClient,
    /// Saving a batch changed the roster, so the next progress report should not wait.
    roster_due: Notify,
    /// This incarnation's last saved batch, and the roster's version after it.
    saved: watch::Sender<(u64, u64)>,
    roster_version: watch::Sender<u64>,
    /// Whether there has been a lease since the start, and so the ledger's own roster.
    was_heard: watch::Sender<bool>,
    /// Whether the gateway has caught up. Until then it takes no token, and welcomes nobody.
    is_believed: watch::Sender<bool>,
    is_stuck: AtomicBool,
    pub(super) spool: Arc<Spool>,
    pub(super) bindings: Arc<Bindings>,
    pub(crate) updates: Mutex<Updates>,
    is_disk_failing: AtomicBool,
}

impl Ledger {
    pub(super) fn new(core: Arc<Core>, endpoint: &Endpoint) -> Arc<Self> {
        let leader = LeaderClient::new(Client::all(endpoint, &core.node, Role::Verifier));
        let (roster_due, saved, roster_version, is_stuck, is_disk_failing) = Default::default();
        let bindings = Arc::new(Bindings::open(&core.node.data_dir, core.node.pool.evidence));
        let spool = Arc::new(Spool::open(core.node.data_dir.join("spool"), bindings.clone()));
        Arc::new(Self {
            core,
            leader,
            roster_due,
            saved,
            roster_version,
            was_heard: watch::Sender::new(false),
            is_believed: watch::Sender::new(false),
            is_stuck,
            spool,
            bindings,
            updates: Mutex::default(),
            is_disk_failing,
        })
    }

    /// Its standing work, for ever.
    pub(super) async fn keep(&self) {
        tokio::join!(
            self.report_progress(),
            self.leader.keep(),
            self.report_revocations(),
            self.report_bindings(),
            self.report_lost_rechecks(),
            self.follow_date(),
            self.core.auditors.adopt_orphans(|key| self.report_erased(key)),
            self.ask_for_vouchers(),
            self.save_batches(),
            self.spool_findings(),
            self.bindings.save()
        );
    }

    pub(super) fn batches_waiting(&self) -> usize {
        self.spool.len()
    }

    /// Whether the spool cannot be written, so that a crash in an outage would lose findings.
    pub(crate) fn is_disk_failing(&self) -> bool {
        self.is_disk_failing.load(Relaxed)
    }

    /// Writes what has been found and is not saved yet, for a gateway that is about to stop. Blocks.
    pub(crate) fn flush(&self) {
        self.gather();
        let (spool, (done, is_done)) = (self.spool.clone(), mpsc::channel());
        let bindings = self.bindings.clone();
        std::thread::spawn(move || done.send((spool.keep_on_disk(), bindings.keep_on_disk())));
        _ = is_done.recv_timeout(WRITE_TIMEOUT);
    }

    /// The gateway has caught up, from a majority or from a peer that is serving.
    pub(crate) fn believe_roster(&self) {
        self.is_believed.send_replace(true);
    }

    /// Whether the gateway has caught up.
    pub(crate) fn is_believed(&self) -> bool {
        *self.is_believed.borrow()
    }

    /// Whether the gateway has caught up, or does within `limit`.
    pub(crate) async fn is_believed_within(&self, limit: Duration) -> bool {
        self.is_believed()
            || timeout(limit, self.is_believed.subscribe().wait_for(|it| *it)).await.is_ok()
    }

    /// Returns once this gateway has had the ledger's roster, and a majority has answered since.
    pub(crate) async fn heard(&self) {
        _ = self.was_heard.subscribe().wait_for(|it| *it).await;
        // A leader still gives leases for a moment after it has lost its majority, but no reads.
        while self.read("/v1/checkpoint".into()).await.is_err() {
            sleep(READ_AGAIN_AFTER).await;
        }
    }

    /// A linearizable read of a verifier's HTTP API, given as a path and a query.
    pub(crate) async fn read(&self, path: String) -> Result<Page, Unavailable> {
        self.leader.read(path).await.ok_or(Unavailable)
    }

    /// Returns once `report` is saved and this gateway's roster shows what came of it.
    pub(crate) async fn submit(&self, report: Report) -> Result<(), Unavailable> {
        let shown = async {
            let sequence = self.core.decide(|State { dispatcher, .. }, now_ms| {
                dispatcher.has_lease(now_ms).then(|| dispatcher.report(now_ms, report))
            })?;
            let (mut saved, mut roster) = (self.saved.subscribe(), self.roster_version.subscribe());
            let (_, version) = *saved.wait_for(|(saved, _)| *saved >= sequence).await.ok()?;
            roster.wait_for(|has| *has >= version).await.ok().map(drop)
        };
        timeout(SAVE_REPORT_TIMEOUT, shown).await.ok().flatten().ok_or(Unavailable)
    }

    /// Those of the volunteers that are `absent` here which, by the leader's word, all gateways miss.
    pub(super) async fn missed_by_all(&self, absent: Vec<VolunteerId>) -> Vec<VolunteerId> {
        let call = encode(&ToVerifier::Absent(absent));
        self.leader.call(call, SUBMIT_TIMEOUT).await.unwrap_or_default()
    }

    /// Tells the ledger of the revocations that it lacks, as after an outage or a restore.
    async fn report_revocations(&self) {
        loop {
            let keyring = &self.core.node.keyring;
            let missing = keyring.revocations_to_report().await.into_iter();
            // The ledger takes an earlier issuer's from verifiers alone.
            let missing = missing.filter(|it| it.is_from(&keyring.pool()));
            let has_lease = self.core.lock().dispatcher.has_lease(self.core.now_ms());
            if has_lease {
                futures::future::join_all(missing.map(|it| self.submit(Report::Notice(it)))).await;
            }
        }
    }

    /// Gives the ledger the bindings that it has lost.
    async fn report_bindings(&self) {
        loop {
            let lost = self.bindings.lost().await;
            match self.submit(Report::Bindings(lost.clone())).await {
                Ok(()) => self.bindings.handle_told(&lost),
                Err(Unavailable) => sleep(READ_AGAIN_AFTER).await,
            }
        }
    }

    /// Rechecks that wait for an absent volunteer die with their gateway, and then nobody would ever doubt its
    /// past. A start cannot know whose it has lost, so it reports everybody who is in a term for silence.
    async fn report_lost_rechecks(&self) {
        let had_spool = self.batches_waiting() > 0;
        self.heard().await;
        if had_spool {
            // Such a term may begin with one of those batches. An empty report brings the roster after them.
            while self.batches_waiting() > 0 {
                sleep(READ_AGAIN_AFTER).await;
            }
            self.insist(Report::Begun(Default::default())).await;
        }
        let roster = self.core.lock().dispatcher.roster().clone();
        let silent = roster.members.iter().filter(|(_, it)| it.orders.withheld);
        futures::future::join_all(silent.map(|(id, _)| self.insist(Report::Absent(*id)))).await;
    }

    /// Submits a `report` that does no harm if it is repeated, until it is saved.
    async fn insist(&self, report: Report) {
        while self.submit(report.clone()).await.is_err() {
            sleep(READ_AGAIN_AFTER).await;
        }
    }

    /// Learns the verifiers' date, by which invitations, tokens and answers expire, if a leader answers.
    pub(super) async fn hear_date(&self) {
        if let Some(date_ms) = self.leader.call(encode(&ToVerifier::Date), SUBMIT_TIMEOUT).await {
            self.core.node.keyring.follow_date(date_ms);
            self.core.book.hear_date(date_ms);
        }
    }

    async fn follow_date(&self) {
        _ = self.was_heard.subscribe().wait_for(|it| *it).await;
        loop {
            self.hear_date().await;
            sleep(HEAR_DATE_EVERY).await;
        }
    }

    /// Whether the ledger now knows that a finding against `volunteer` may be lost, or has no use for that.
    async fn report_erased(&self, volunteer: PublicKey) -> bool {
        let roster = self.core.lock().dispatcher.roster().clone();
        match roster.members.iter().find(|(_, it)| it.key == volunteer) {
            Some((id, _)) => self.submit(Report::Erased(*id)).await.is_ok(),
            None => self.core.lock().dispatcher.has_lease(self.core.now_ms()),
        }
    }

    /// Asks the auditors what came of the draws of gateways that have gone.
    async fn ask_for_vouchers(&self) {
        loop {
            sleep(VOUCH_EVERY).await;
            let requests = self.core.lock().dispatcher.unvouched();
            if !requests.is_empty() {
                let take = |vouchers| self.core.take_vouchers(vouchers);
                self.core.auditors.ask_what_passed(requests, take).await;
            }
        }
    }

    /// Keeps the lease, the marks and the roster fresh.
    async fn report_progress(&self) {
        let (core, mut failures, mut had_lease) = (&self.core, 0, false);
        loop {
            // The answer may hold more of the roster than a slow link carries in time. Then each
            // report that is given up leaves the next to wait behind it.
            let is_behind = !had_lease && failures > core.node.pool.verifiers.len();
            let may_report = !is_behind || self.leader.is_there().await;
            let ((asked, mut progress), is_ledgers) = core.decide(|state, now_ms| {
                (state.dispatcher.progress(now_ms), state.has_ledgers_roster)
            });
            // Progress may have written attempts off, and the book must know before they are tidied.
            core.decide(|State { dispatcher, records, flights, .. }, now_ms| {
                records.tidy(dispatcher);
                flights.tidy(now_ms);
                core.turns.lock().tidy(dispatcher);
            });
            let (had_version, began) = (progress.roster_version, Instant::now());
            if !is_ledgers {
                progress.roster_version = 0;
            }
            let told_version = progress.roster_version;
            let mut settled = match may_report && !self.is_stuck.load(Relaxed) {
                false => None,
                true if is_behind => self.leader.catch_up(progress).await,
                true => self.leader.report(progress, PROGRESS_TIMEOUT, had_lease).await,
            };
            settled.iter().for_each(|it| self.updates.lock().note(told_version, it));
            // Such an answer is no ground to ask for a lease, which would hold the other gateways up.
            let slow = settled.take_if(|_| is_behind && began.elapsed() > PROGRESS_TIMEOUT);
            failures = if settled.is_some() { 0 } else { failures + 1 };
            let (next_ms, has_lease) =
                core.decide(|State { dispatcher, presences, has_ledgers_roster, .. }, now_ms| {
                    let had = (!is_ledgers).then(|| dispatcher.roster().clone());
                    match (settled, slow) {
                        // A peer's roster may have been taken meanwhile.
                        _ if dispatcher.roster().version != had_version => {}
                        (Some(it), _) => presences.follow(dispatcher, now_ms, asked, it),
                        (_, Some(it)) => presences.adopt(dispatcher, now_ms, it.roster),
                        _ => {}
                    }
                    let Roster { version, ref register, ref flags, .. } = **dispatcher.roster();
                    let is_replaced = had.is_some_and(|it| !Arc::ptr_eq(&it, dispatcher.roster()));
                    *has_ledgers_roster |= is_replaced;
                    if is_replaced || version != *self.roster_version.borrow() {
                        core.node.keyring.follow(register);
                        self.bindings.follow(register, *has_ledgers_roster);
                        core.book.add_flags(flags);
                        self.roster_version.send_replace(version);
                    }
                    (dispatcher.next_progress_ms(), dispatcher.has_lease(now_ms))
                });
            core.room.notify_waiters();
            core.reported.notify_waiters();
            match (std::mem::replace(&mut had_lease, has_lease), has_lease) {
                (false, true) => {
                    self.was_heard.send_replace(true);
                    tracing::info!("a majority of verifiers is reachable");
                }
                (true, false) => tracing::warn!("no majority of verifiers; results are unverified"),
                _ => {}
            }
            let due = async {
                let for_a_turn = async {
                    sleep_until(began + Duration::from_millis(QUICKEST_PACE_MS.into())).await;
                    core.progress_due.notified().await;
                };
                tokio::select! { () = self.roster_due.notified() => {}, () = for_a_turn => {} }
            };
            match failures {
                0 => _ = timeout_at(core.instant(next_ms), due).await,
                _ => sleep(RETRY_AFTER).await,
            }
        }
    }

    fn gather(&self) {
        gather(&self.core, &self.spool);
    }

    fn gather_urgent(&self) {
        if self.core.lock().dispatcher.has_urgent_report() {
            self.gather();
            self.core.batch_due.notify_one();
        }
    }

    /// Goes on gathering until a `wait` for the disk is over.
    async fn gathering<T>(&self, wait: impl Future<Output = T>) -> T {
        let mut wait = std::pin::pin!(wait);
        loop {
            match timeout(GATHER_EVERY, &mut wait).await {
                Ok(ended) => return ended,
                Err(_) => self.gather_urgent(),
            }
        }
    }

    /// Puts urgent reports on disk as they come, whatever the ledger is doing.
    async fn spool_findings(&self) {
        let fail = |why: &dyn std::fmt::Display| {
            if !self.is_disk_failing.swap(true, Relaxed) {
                tracing::error!(%why, "cannot spool findings; a crash in an outage would lose them");
            }
        };
        loop {
            self.core.write_due.notified().await;
            self.gather_urgent();
            if self.spool.is_on_disk() {
                // The ledger may have saved what the disk refused.
                self.is_disk_failing.store(false, Relaxed);
                continue;
            }
            let spool = self.spool.clone();
            let mut writing = spawn_blocking(move || spool.keep_on_disk());
            let written = match self.gathering(timeout(WRITE_TIMEOUT, &mut writing)).await {
                Ok(written) => written,
                Err(_) => {
                    fail(&"the disk does not answer");
                    self.gathering(writing).await
                }
            };
            match written {
                Ok(Err(error)) => {
                    fail(&error);
                    self.gathering(sleep(WRITE_AGAIN_AFTER)).await;
                    self.core.write_due.notify_one();
                }
                _ => self.is_disk_failing.store(false, Relaxed),
            }
        }
    }

    /// Hands batches to the ledger in order, whatever the disk is doing.
    async fn save_batches(&self) {
        let (core, mut failing_since, mut first_refusal) = (&self.core, None, None);
        loop {
            if self.spool.len() == 0 {
                self.spool.extend(|| {
                    let (dispatcher, now_ms) = (&mut core.lock().dispatcher, core.now_ms());
                    dispatcher.next_draws_ms().filter(|due_ms| *due_ms <= now_ms)?;
                    let reports = vec![Report::Draws(dispatcher.poll_draws(now_ms)?)];
                    let (gateway, incarnation) = (core.index, dispatcher.incarnation());
                    let id = BatchId { gateway, incarnation, sequence: DRAWS };
                    Some(Batch { id, time_ms: date_ms(), entropy: [0; 32], reports })
                });
            }
            self.gather();
            let pool = core.node.keyring.pool();
            let Some(call) = self.spool.next_call(pool.edition) else {
                let draws_ms = core.lock().dispatcher.next_draws_ms();
                let due_ms =
                    core.lock().dispatcher.next_batch_ms().into_iter().chain(draws_ms).min();
                match due_ms {
                    Some(due_ms) => {
                        _ = timeout_at(core.instant(due_ms), core.batch_due.notified()).await
                    }
                    None => core.batch_due.notified().await,
                }
                continue;
            };
            if let Some(hit) = self.spool.unsigned_hit(&pool) {
                // It is not the leader that saves nothing, and reports must go on to bring new pool files.
                failing_since = None;
                self.is_stuck.store(false, Relaxed);
                match confirm::sign_again(&core.auditors, &pool, hit, &mut first_refusal).await {
                    // Under a later edition, a good signature may have looked like a refusal.
                    Some(signed) if core.node.keyring.pool().edition == pool.edition => {
                        self.spool.replace_signatures(&pool, signed)
                    }
                    _ => sleep(SIGN_AGAIN_AFTER).await,
                }
                continue;
            }
            let Some(version) = self.try_saving(self.send(call), &mut failing_since).await else {
                continue;
            };
            for id in self.spool.take_saved() {
                if id.sequence == DRAWS {
                    core.decide(|state, _| state.dispatcher.handle_draws_committed());
                    core.reported.notify_waiters();
                } else if core.lock().dispatcher.handle_saved(id, version) {
                    self.saved.send_replace((id.sequence, version));
                }
            }
            core.write_due.notify_one();
            if version > *self.roster_version.borrow() {
                self.roster_due.notify_one();
                sleep(BATCH_GAP).await;
            }
        }
    }

    /// Gives what `sending` does, unless the leader is replaced. A failure is followed by a pause.
    async fn try_saving(
        &self,
        sending: impl Future<Output = Option<u64>>,
        failing_since: &mut Option<Instant>,
    ) -> Option<u64> {
        let version = tokio::select! {
            biased;
            version = sending => version,
            () = self.leader.replaced() => None,
        };
        *failing_since = version.is_none().then(|| failing_since.unwrap_or_else(Instant::now));
        self.is_stuck.store(failing_since.is_some_and(|it| it.elapsed() > STUCK_AFTER), Relaxed);
        if version.is_none() {
            sleep(RETRY_AFTER).await;
        }
        version
    }

    /// Gives the roster's version once `call` is saved. If only its reply was lost, it does not go again:
    /// a link that is too slow for it would be so every time.
    async fn send(&self, call: Call) -> Option<u64> {
        let Call { message, attachments, repeats, has_edition, digests } = call;
        let is_repeat = repeats.is_some();
        if let Some(ids) = repeats
            && let saved @ Some(_) =
                self.leader.call(encode(&ToVerifier::HasSaved(ids)), SUBMIT_TIMEOUT).await?
        {
            return saved;
        }
        if is_repeat && !digests.is_empty() {
            let agrees = encode(&ToVerifier::Agrees(digests));
            if !self.leader.upload::<bool>(agrees, SUBMIT_TIMEOUT).await? {
                self.spool.send_legends();
                return None;
            }
        }
        // The ledger takes hits only from a gateway that has the same pool file.
        if is_repeat && has_edition {
            let keyring = &self.core.node.keyring;
            let own = encode(&ToVerifier::Pool(keyring.pool().text.clone()));
            let later: Option<String> = self.leader.upload(own, SUBMIT_TIMEOUT).await?;
            later.and_then(|it| keyring.swap_pool(it));
        }
        self.hand_over(attachments).await?;
        self.leader.upload(message, SUBMIT_TIMEOUT).await
    }

    /// Gives the leader those of `attachments` that it lacks, so a second try goes on from the first.
    async fn hand_over(&self, attachments: Vec<spool::Attached>) -> Option<()> {
        if attachments.is_empty() {
            return Some(());
        }
        let ask = encode(&ToVerifier::Lacks(attachments.iter().map(|(hash, _)| *hash).collect()));
        let lacking: Vec<[u8; 32]> = self.leader.call(ask, SUBMIT_TIMEOUT).await?;
        for (_, piece) in attachments.into_iter().filter(|(hash, _)| lacking.contains(hash)) {
            self.leader.upload::<()>(encode(&ToVerifier::Attach(piece)), SUBMIT_TIMEOUT).await?;
            self.is_stuck.store(false, Relaxed);
        }
        Some(())
    }
}

/// Moves the batch that is due, if one is, to the `spool`.
pub(super) fn gather(core: &Core, spool: &Spool) {
    spool.extend(|| {
        let State { dispatcher, has_ledgers_roster, .. } = &mut *core.lock();
        let batch = dispatcher.poll_batch(core.now_ms(), date_ms())?;
        // A peer's roster may have come since the last progress report.
        spool.bindings.follow(&dispatcher.roster().register, *has_ledgers_roster);
        Some(batch)
    });
}
