//! A gateway's regular report to the leader, which keeps its lease and its roster fresh; and volunteers' hellos.

use hearthmesh_protocol::{Ban, Record, Report, Standing};
use hearthmesh_trust::Tidying;
use tokio::time::{Duration, timeout};

use super::state::{Gateway, State, at_stake};
use crate::world::sleep_ms;

/// Two tries fit in a lease.
const PROGRESS_LIMIT: Duration = Duration::from_millis(550);
const TRY_AGAIN_AFTER_MS: u64 = 100;
const HELLO_EVERY_MS: u64 = 500;

impl Gateway {
    pub(super) async fn keep_reporting_progress(&'static self) {
        let mut hello_due_ms = 0;
        loop {
            let wait_ms = match self.report_progress().await {
                Some(()) => self
                    .state
                    .borrow()
                    .dispatcher
                    .next_progress_ms()
                    .saturating_sub(self.node.now_ms()),
                None => TRY_AGAIN_AFTER_MS,
            };
            if self.is_serving.get() && self.node.now_ms() >= hello_due_ms {
                hello_due_ms = self.node.now_ms() + HELLO_EVERY_MS;
                self.decide(|state, now_ms| self.hear_hellos(state, now_ms));
            }
            sleep_ms(wait_ms).await;
        }
    }

    async fn report_progress(&'static self) -> Option<()> {
        let (asked, mut progress) = self.decide(|state, now_ms| state.dispatcher.progress(now_ms));
        // That may have written attempts off, which the book had to know before any is settled.
        self.decide(|State { dispatcher, book, links, .. }, now_ms| {
            let tidying = Tidying {
                finished_below: dispatcher.finished_below(),
                forgotten_below: dispatcher.forgotten_below(),
                remembers: &|serial| dispatcher.remembers(serial),
                at_stake: at_stake(book, links, dispatcher.second_looks()),
            };
            links.tidy(now_ms, book, tidying);
        });
        let had_version = progress.roster_version;
        if !self.state.borrow().has_ledgers_roster {
            progress.roster_version = 0;
        }
        let report = self.verifiers.ask_leader(self.node, async |leader| leader.settle(progress));
        let settled = timeout(PROGRESS_LIMIT, report).await.ok()??;
        self.decide(|state, now_ms| {
            let time = settled.ledger?;
            if state.reporter.handle_epoch(time.epoch) {
                // The answer's changes are to another history, so the next report asks for the whole roster.
                state.has_ledgers_roster = false;
                state.dispatcher.handle_restore();
                return None;
            }
            // A peer's roster may have been taken meanwhile.
            (state.dispatcher.roster().version == had_version).then_some(())?;
            if !std::mem::replace(&mut state.has_ledgers_roster, true) {
                // The next roster's ids may be others'.
                self.gather(state, u64::MAX);
                state.reporter.remember_members(state.dispatcher.roster());
            }
            state.book.handle_ledger_time(now_ms, time);
            state.dispatcher.handle_settled(now_ms, asked, settled);
            self.follow_roster(state);
            Some(())
        })
    }

    /// Tells all other parts of the roster that the dispatcher now has.
    pub(super) fn follow_roster(&self, State { dispatcher, book, .. }: &mut State) {
        let roster = dispatcher.roster().clone();
        self.node.keyring.follow(&roster.register);
        book.follow(&roster);
        book.add_flags(&roster.flags);
        book.flags().iter().for_each(|flag| dispatcher.handle_flag(flag.key));
        let flags = book.flags().iter().copied().map(Ban::Flag);
        let bans = flags.chain(roster.register.signed_bindings().map(Ban::Spent));
        for ban in bans.filter(|ban| !self.node.outbox.borrow().bans().contains(ban)) {
            self.node.change_outbox(|outbox, _| outbox.add(Record::Ban(ban)));
        }
        for (id, member) in &roster.members {
            let volunteer = self.world.volunteer(member.key);
            let is_welcome = volunteer.is_present.get() && member.standing == Standing::Serving;
            dispatcher.handle_reachable(*id, is_welcome);
            if is_welcome {
                volunteer.binding.set(roster.register.bound.get(&member.invitation).copied());
            }
        }
    }

    /// Each volunteer that is present and has no place on the roster asks for one, and shows its binding.
    fn hear_hellos(&self, State { dispatcher, .. }: &mut State, now_ms: u64) {
        let roster = dispatcher.roster().clone();
        for volunteer in self.world.volunteers.iter().filter(|it| it.is_present.get()) {
            let member = roster.members.values().find(|it| it.key == volunteer.key);
            if !dispatcher.has_lease(now_ms)
                || member.is_some_and(|it| it.standing != Standing::Away)
            {
                continue;
            }
            let holder = roster.register.bound.get(&volunteer.invitation.terms.serial);
            if let Some(lost) = volunteer.binding.get().filter(|it| roster.register.lacks(it)) {
                dispatcher.report(now_ms, Report::Bindings(vec![lost]));
            } else if holder.is_none_or(|it| it.key == volunteer.key) {
                dispatcher.report(now_ms, Report::Enrol(volunteer.enrolment()));
            }
        }
    }
}
