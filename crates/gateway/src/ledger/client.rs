//! A gateway's lease, its roster and reads of the ledger.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use hearthmesh_dispatch::QUICKEST_PACE_MS;
use hearthmesh_host::{Client, Courier, Trusted, operator::Role};
use hearthmesh_protocol::{
    Ban, Member, PublicKey, Record, Report, Roster, RosterUpdate, SignedAnswers, Standing,
    VolunteerId, encode,
    message::{Page, ToVerifier, Unavailable},
};
use hearthmesh_transport::Endpoint;
use hearthmesh_trust::{Answers, Commit, reporter::Reporter};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use super::{leader::LeaderClient, updates::Updates};
use crate::{
    answers::AnswerBook,
    audits::auditors::Auditors,
    members::{Crew, Members},
};

/// Two tries fit in a lease.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(550);
pub(super) const SUBMIT_TIMEOUT: Duration = Duration::from_secs(2);
const VOUCH_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(25);
const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);
const SAVE_REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// A gateway that has not heard the ledger so long after its start is in an outage.
const FIRST_HEARD_WITHIN: Duration = Duration::from_secs(5);
const HEAR_DATE_EVERY: Duration = Duration::from_secs(5);

/// What passes between the dispatcher's owner and the loops that talk to the ledger.
#[derive(Default)]
pub(crate) struct Signals {
    pub(crate) batch_due: Notify,
    /// A turn waits for the leader's leave.
    pub(crate) progress_due: Notify,
    /// There may be a numbered batch to submit.
    pub(crate) submit_due: Notify,
    /// Draws have been committed, or a progress report has been answered or has failed.
    pub(crate) reported: Notify,
}

/// What a [`Ledger`] is given.
pub(crate) struct Handles {
    pub(crate) node: Trusted,
    pub(crate) book: Arc<AnswerBook>,
    pub(crate) members: Members,
    pub(crate) auditors: Arc<Auditors>,
    pub(crate) signals: Arc<Signals>,
    /// Lets go of what the dispatcher no longer needs.
    pub(crate) tidy: Box<dyn Fn() + Send + Sync>,
}

pub(crate) struct Ledger {
    pub(super) node: Trusted,
    pub(super) index: u16,
    pub(super) book: Arc<AnswerBook>,
    pub(super) members: Members,
    pub(super) auditors: Arc<Auditors>,
    pub(super) signals: Arc<Signals>,
    tidy: Box<dyn Fn() + Send + Sync>,
    pub(super) leader: LeaderClient,
    /// Saving a batch changed the roster, so the next progress report should not wait.
    pub(super) roster_due: Notify,
    /// This incarnation's last saved batch, and the roster's version after it.
    pub(super) saved: watch::Sender<(u64, u64)>,
    pub(super) roster_version: watch::Sender<u64>,
    /// Whether there has been a lease since the start, and so the ledger's own roster.
    was_heard: watch::Sender<bool>,
    started: Instant,
    /// Whether the gateway has caught up. Until then it takes no token, and welcomes nobody.
    is_believed: watch::Sender<bool>,
    pub(super) is_stuck: AtomicBool,
    /// Whether the leader has answered the latest progress report, with a lease or without.
    pub(crate) is_answered: AtomicBool,
    pub(crate) courier: Arc<Courier>,
    /// Locked before the state and the outbox.
    pub(super) reporter: Mutex<Reporter>,
    pub(crate) updates: Mutex<Updates>,
}

impl Ledger {
    pub(crate) fn new(
        Handles { node, book, members, auditors, signals, tidy }: Handles,
        (index, run): (u16, u64),
        endpoint: &Endpoint,
    ) -> std::io::Result<Arc<Self>> {
        let leader = LeaderClient::new(Client::all(endpoint, &node, Role::Verifier));
        let (roster_due, saved, roster_version, is_stuck) = Default::default();
        let told = book.clone();
        let listener = move |record: &Record| match record {
            Record::Ban(Ban::Flag(flag)) => told.add_flags(&[*flag]),
            Record::Answers(signed) => {
                Answers::open(signed).iter().for_each(|it| told.with(|book, _| book.hear(it)))
            }
            _ => {}
        };
        let courier = Courier::start(&node, Role::Gateway, endpoint, Box::new(listener))?;
        let reporter = Reporter::new(index, run, node.identity.clone()).into();
        Ok(Arc::new(Self {
            node,
            index,
            book,
            members,
            auditors,
            signals,
            tidy,
            leader,
            roster_due,
            saved,
            roster_version,
            was_heard: watch::Sender::new(false),
            started: Instant::now(),
            is_believed: watch::Sender::new(false),
            is_stuck,
            is_answered: AtomicBool::new(false),
            courier,
            reporter,
            updates: Mutex::default(),
        }))
    }

    /// Its standing work, for ever.
    pub(crate) async fn keep(self: &Arc<Self>) {
        tokio::join!(
            self.report_progress(),
            self.leader.keep(),
            self.import_format_1(),
            self.adopt_rechecks(),
            self.follow_date(),
            self.auditors.adopt_orphans(|key| self.report_erased(key)),
            self.ask_for_vouchers(),
            self.keep_reporting(),
            self.keep_bans(),
            self.report_absences()
        );
    }

    /// While there is no lease: takes a peer's `later` roster, and the flags that only the answer book has.
    /// With or without one, sends away the volunteers that it knows to be revoked.
    pub(crate) fn adopt(&self, later: Option<Roster>) {
        self.members.decide(|Crew { dispatcher, presences, has_ledgers_roster, .. }, now_ms| {
            let own = dispatcher.roster().clone();
            let mut roster =
                later.filter(|it| it.version > own.version).map_or(own.clone(), Arc::new);
            for flag in self.book.flags() {
                let lags = |it: &Member| it.has(&flag) && it.standing != Standing::Flagged;
                if roster.members.values().any(lags) {
                    let members = Arc::make_mut(&mut roster).members.values_mut();
                    members.filter(|it| lags(it)).for_each(|it| it.standing = Standing::Flagged);
                }
            }
            if !dispatcher.has_lease(now_ms) && !Arc::ptr_eq(&roster, &own) {
                self.node.keyring.follow(&roster.register);
                *has_ledgers_roster &= roster.version == own.version;
                let whole = RosterUpdate::Whole(Arc::unwrap_or_clone(roster).into());
                presences.adopt(dispatcher, now_ms, whole);
            }
            presences.dismiss_revoked(dispatcher, &self.node.keyring.revocations);
        });
        self.members.room.notify_waiters();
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

    /// Returns once this gateway has had the ledger's roster, or has had its time to get that.
    pub(crate) async fn heard_or_missed(&self) {
        let mut was_heard = self.was_heard.subscribe();
        _ = timeout_at(self.started + FIRST_HEARD_WITHIN, was_heard.wait_for(|it| *it)).await;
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
            let sequence = self.members.decide(|Crew { dispatcher, .. }, now_ms| {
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

    /// Returns once the ledger has saved a `record` of answers. None if that fails.
    pub(crate) async fn commit(&self, record: SignedAnswers) -> Option<Commit> {
        tokio::select! {
            biased;
            commit = self.leader.upload(encode(&ToVerifier::Answers(record)), SUBMIT_TIMEOUT) => commit,
            () = self.leader.replaced() => None,
        }
    }

    /// Submits a `report` that does no harm if it is repeated, until it is saved.
    pub(super) async fn insist(&self, report: Report) {
        while self.submit(report.clone()).await.is_err() {
            sleep(READ_AGAIN_AFTER).await;
        }
    }

    /// Learns the verifiers' date, by which invitations and tokens expire, if a leader answers.
    pub(crate) async fn hear_date(&self) {
        if let Some(date_ms) = self.leader.call(encode(&ToVerifier::Date), SUBMIT_TIMEOUT).await {
            self.node.keyring.follow_date(date_ms);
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
        let roster = self.members.lock().dispatcher.roster().clone();
        match roster.members.iter().find(|(_, it)| it.key == volunteer) {
            Some((id, _)) => self.submit(Report::Erased(*id)).await.is_ok(),
            None => self.members.lock().dispatcher.has_lease(self.members.now_ms()),
        }
    }

    /// Asks the auditors what came of the draws of gateways that have gone.
    async fn ask_for_vouchers(self: &Arc<Self>) {
        loop {
            sleep(VOUCH_EVERY).await;
            let requests = self.members.lock().dispatcher.unvouched();
            if !requests.is_empty() {
                let take = |vouchers| self.take_vouchers(vouchers);
                self.auditors.ask_what_passed(requests, take).await;
            }
        }
    }

    /// Starts the gateway afresh if it has been resumed from a snapshot of its memory, which breaks all its links.
    /// That was last ruled out after so many `dials`. None if the leader cannot say.
    async fn rule_out_resumption(&self, dials: &mut u64) -> Option<()> {
        let (dials_now, next) = (Client::dials(), self.reporter.lock().next_batch());
        if dials_now != *dials {
            let call = encode(&ToVerifier::HasSaved(vec![next]));
            let saved: Option<u64> = self.leader.call(call, SUBMIT_TIMEOUT).await?;
            if saved.is_some() && self.reporter.lock().next_batch() == next {
                tracing::error!("this gateway was resumed from a snapshot, so it starts afresh");
                self.flush();
                panic!("cannot start afresh: {}", hearthmesh_system::start_afresh());
            }
            *dials = dials_now;
        }
        Some(())
    }

    /// Keeps the lease, the marks and the roster fresh.
    async fn report_progress(&self) {
        let mut dials = 0;
        let (mut failures, mut had_lease) = (0, false);
        loop {
            // The answer may hold more of the roster than a slow link carries in time. Then each
            // report that is given up leaves the next to wait behind it.
            let is_behind = !had_lease && failures > self.node.pool.verifiers.len();
            let may_report = !is_behind || self.leader.is_there().await;
            let ((asked, mut progress), is_ledgers) = self.members.decide(|state, now_ms| {
                (state.dispatcher.progress(now_ms), state.has_ledgers_roster)
            });
            // Progress may have written attempts off, and the book must know before they are tidied.
            (self.tidy)();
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
            if settled.is_some() && self.rule_out_resumption(&mut dials).await.is_none() {
                settled = None;
            }
            let epoch = settled.as_ref().and_then(|it| it.ledger).map(|it| it.epoch);
            if epoch.is_some_and(|it| self.reporter.lock().handle_epoch(it)) {
                // The answer's changes are to another roster than this gateway has.
                self.members.decide(|state, _| {
                    state.has_ledgers_roster = false;
                    state.dispatcher.handle_restore();
                });
                continue;
            }
            if settled.is_some() && !is_ledgers {
                self.part_with_roster();
            }
            self.is_answered.store(settled.is_some(), Relaxed);
            settled.iter().for_each(|it| self.updates.lock().note(told_version, it));
            // Such an answer is no ground to ask for a lease, which would hold the other gateways up.
            let slow = settled.take_if(|_| is_behind && began.elapsed() > PROGRESS_TIMEOUT);
            failures = if settled.is_some() { 0 } else { failures + 1 };
            // A gateway that has hung renews a lapsed lease with no round in which it lacks one.
            if settled.is_some() && !self.members.lock().dispatcher.has_lease(self.members.now_ms())
            {
                self.courier.change(|outbox, _| outbox.handle_outage_end());
            }
            let (next_ms, has_lease) = self.members.decide(
                |Crew { dispatcher, presences, has_ledgers_roster, .. }, now_ms| {
                    let had = (!is_ledgers).then(|| dispatcher.roster().clone());
                    let time = settled.iter().chain(&slow).find_map(|it| it.ledger);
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
                    *has_ledgers_roster &= time.is_none_or(|it| {
                        self.book.hear_leader(it, dispatcher.roster(), is_replaced)
                    });
                    if is_replaced || version != *self.roster_version.borrow() {
                        self.node.keyring.follow(register);
                        self.book.add_flags(flags);
                        self.roster_version.send_replace(version);
                    }
                    (dispatcher.next_progress_ms(), dispatcher.has_lease(now_ms))
                },
            );
            self.members.room.notify_waiters();
            self.signals.reported.notify_waiters();
            match (std::mem::replace(&mut had_lease, has_lease), has_lease) {
                (false, true) => {
                    self.node.keyring.handle_ledger_heard();
                    self.was_heard.send_replace(true);
                    tracing::info!("a majority of verifiers is reachable");
                }
                (true, false) => tracing::warn!("no majority of verifiers; results are unverified"),
                _ => {}
            }
            let due = async {
                let for_a_turn = async {
                    sleep_until(began + Duration::from_millis(QUICKEST_PACE_MS.into())).await;
                    self.signals.progress_due.notified().await;
                };
                tokio::select! { () = self.roster_due.notified() => {}, () = for_a_turn => {} }
            };
            match failures {
                0 => _ = timeout_at(self.members.instant(next_ms), due).await,
                _ => sleep(RETRY_AFTER).await,
            }
        }
    }
}
