//! Which audits to start: those of draws, of other gateways' draws, and of full checks.

use hearthmesh_protocol::{Cause, DrawNews, OpenDraw, RequestId, StageSet};

use super::Dispatcher;
use crate::{
    attempts::{CheckError, Departure, Ended, FullCheck},
    audits::{AuditOrder, Kind},
};

impl Dispatcher {
    /// Whether any auditor is ready.
    pub fn handle_auditors(&mut self, now_ms: u64, any_ready: bool) {
        self.has_auditor = any_ready;
        self.draws.cut_off_ms.take_if(|_| any_ready);
        self.is_auditing(now_ms);
    }

    /// The next audit to start, for a gateway that labels no answers.
    pub fn poll_audit(&mut self) -> Option<AuditOrder> {
        self.poll_audit_if(|_| true)
    }

    /// The next audit to start. One that settlement does not wait for may taint answers that the ledger holds as
    /// settled. Unless its attempt `is_open`, it waits for [`handle_reopened`](Self::handle_reopened).
    pub fn poll_audit_if(&mut self, is_open: impl FnMut(u64) -> bool) -> Option<AuditOrder> {
        let mut order = self.queue.start(
            &mut self.attempts,
            &self.volunteers,
            (self.has_auditor, &self.holdings),
            (if self.was_auditing { self.outbox.acted_on() } else { u64::MAX }, is_open),
        )?;
        let &Ended { ref departure, ended_after, audited, is_long, .. } =
            self.attempts.get(order.serial)?;
        let Departure { request, route, .. } = *departure;
        if order.kind() != Kind::Due
            || !audited
            || order.draw.is_some()
            || self.draw.is_extra(order.serial)
        {
            return Some(order);
        }
        if !departure.is_held(&self.volunteers) {
            // Its volunteers are excused, so the undrawn attempts around it cannot be vouched for either.
            self.write_off();
            return Some(order);
        }
        // A long session is always drawn, so it has no draw to lose; and its user can make it give way.
        if !is_long && order.cause != Cause::LookBack {
            let draw = OpenDraw { request, ended_after, route, hops: order.scope.hops };
            order.draw = Some(self.draws.open(order.serial, draw));
        } else {
            self.keep_if_old(order.serial);
        }
        Some(order)
    }

    /// The ledger may have reopened answers that audits wait for.
    pub fn handle_reopened(&mut self) {
        self.queue.release();
    }

    /// The attempts that an audit may yet taint, though settlement does not wait for it.
    pub fn second_looks(&self) -> impl Iterator<Item = u64> {
        self.queue.second_looks().chain(self.postponed.serials())
    }

    /// Whether an audit that was started may go to an auditor. No volunteer must learn of a draw that
    /// counts before it [is committed](Self::handle_draws_committed).
    pub fn may_ask(&mut self, now_ms: u64, order: &AuditOrder) -> bool {
        order.draw.is_none_or(|number| number <= self.draws.logged.count)
            || !self.is_audited(now_ms, order.serial)
    }

    /// When [`poll_draws`](Self::poll_draws) is next due, if the log lacks anything and nothing is under way.
    pub fn next_draws_ms(&self) -> Option<u64> {
        self.draws.next_news_ms()
    }

    /// What the log lacks of the draws, whether or not that is due yet. It has to be submitted until it is committed.
    pub fn poll_draws(&mut self, now_ms: u64) -> Option<DrawNews> {
        self.next_draws_ms()?;
        Some(self.draws.take_news(now_ms, self.attempts.serials().end))
    }

    /// That news is committed, so the audits of its draws may go to the auditors.
    pub fn handle_draws_committed(&mut self) {
        for serial in self.draws.handle_committed() {
            // Nobody has been asked to open it yet, and it may have been pushed out meanwhile.
            let is_gone = |it: &Ended| it.audited && !it.departure.is_held(&self.volunteers);
            if self.attempts.get(serial).is_some_and(is_gone) {
                self.write_off();
            }
            self.keep_if_old(serial);
        }
    }

    /// The draws of gateways that have gone, about which the auditors are to be asked.
    pub fn unvouched(&self) -> Vec<RequestId> {
        self.draws.unvouched().collect()
    }

    /// An auditor says that these hops of those have passed.
    pub fn handle_passed(&mut self, passed: &[(RequestId, StageSet)]) {
        passed.iter().for_each(|(request, hops)| self.draws.handle_passed(*request, *hops));
    }

    /// An auditor has kept the job of one of those. Gives the hops to audit, unless that is needless or
    /// has begun. It then has to come to [`end_takeover`](Self::end_takeover).
    pub fn begin_takeover(&mut self, request: RequestId) -> Option<StageSet> {
        self.draws.begin_takeover(request)
    }

    /// That audit has ended. The hops that have not `passed` are reported as erased.
    pub fn end_takeover(&mut self, request: RequestId, passed: StageSet) {
        self.draws.end_takeover(request, passed);
    }

    /// Audits that wait or are under way.
    pub fn audit_backlog(&self) -> usize {
        self.queue.len()
    }

    /// The attempts whose tensors are being asked for again. They hold nobody up, but may yet be tainted.
    pub fn rechecks(&self) -> impl Iterator<Item = u64> {
        self.queue.serials(Kind::Recheck)
    }

    /// Queues the check of whatever no other audit of an attempt has cleared.
    pub fn check_in_full(&mut self, serial: u64) -> Result<(), CheckError> {
        let state = self.attempts.get(serial).ok_or(CheckError::TooOld)?.audits.full_check;
        let order = AuditOrder::patient(serial, StageSet::NONE, true, Cause::Asked);
        let is_running = matches!(state, FullCheck::Waiting | FullCheck::UnderWay { .. });
        let is_accepted = is_running || self.queue.push(order, &mut self.attempts);
        if is_accepted { Ok(()) } else { Err(CheckError::Unable) }
    }

    /// Whether the check of a canary is over, so long after it was asked for. One that was not drawn may have had an audit
    /// all the same. A real attempt would have that still to come, so the check takes as long.
    pub fn has_canarys_check_ended(&self, serial: u64, waited_ms: u64) -> bool {
        self.full_check(serial).is_some()
            && self.attempts.get(serial).is_none_or(|it| waited_ms >= it.audits.extra_ms)
    }

    /// How the check of an attempt has ended, if it has. A taint ends it well.
    pub fn full_check(&self, serial: u64) -> Option<Result<(), CheckError>> {
        let Some(attempt) = self.attempts.get(serial) else { return Some(Err(CheckError::TooOld)) };
        match attempt.audits.full_check {
            _ if attempt.is_decided(&self.volunteers) => Some(Ok(())),
            FullCheck::Ended(why) => Some(Err(why)),
            _ => None,
        }
    }
}
