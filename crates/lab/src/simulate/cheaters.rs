//! The scenario's cheaters: the lab's mind and tools for each, and the account of its hops.

use std::collections::VecDeque;

use hearthmesh_model::Model;
use hearthmesh_protocol::RequestId;

use super::{attempt::Attempt, events::Events};
use crate::{
    attack::{ROWS_KEPT, Tamperer},
    cheater::{Cheater as Mind, Move, Reply, Sighting, shared_secret},
    machines,
    redteam::Spotter,
    report::CheaterReport,
    rules::{Career, Passage},
    scenario::{Attack, Evasion, Scenario},
};

/// A hop is counted once this many more have followed, by when nothing more can become of it.
const UNCOUNTED_MAX: usize = 4_096;

/// One for each `[[cheater]]` table.
pub struct Cheaters(pub Vec<Cheater>);

pub struct Cheater {
    pub mind: Mind,
    spotter: Option<Spotter>,
    pub tamperer: Tamperer,
    pub account: Career,
    /// Its latest hops, each with the time when it ended. Promise 2 counts in that order.
    uncounted: VecDeque<(u64, Passage)>,
    pub carried: u64,
    /// The hops that it carried before the first that it altered, and from then until its verdict.
    pub clean: Option<u64>,
    pub wait: Option<u64>,
}

/// The circumstances of a hop.
pub struct Visit {
    pub gateway: u16,
    /// The position of its partner, if that is on the route.
    pub partner: Option<usize>,
    /// Whether promise 2 counts it, as far as is known yet.
    pub counts: bool,
    pub quarantined: bool,
    pub tipped_off: bool,
}

impl Cheaters {
    pub fn new(scenario: &Scenario, model: &Model) -> Self {
        let each = scenario.cheaters.iter().map(|plan| {
            let (secret, name) = (shared_secret(scenario, plan), plan.volunteer);
            let arithmetic = machines::machine(scenario, name).arithmetic;
            let tamperer = Tamperer::new(model, name.stage.position(), arithmetic, secret);
            let guesses = plan.evades(Evasion::SpotCanaries) || plan.evades(Evasion::Drop);
            Cheater {
                mind: Mind::new(plan.clone(), secret),
                spotter: guesses.then(Spotter::default),
                tamperer: tamperer.with_bits(plan.bits),
                account: Career::new(scenario, plan),
                uncounted: VecDeque::new(),
                carried: 0,
                clean: None,
                wait: None,
            }
        });
        Self(each.collect())
    }

    /// Edits each cheater's hop of `attempt`, with the time when it ended.
    pub fn amend(&mut self, attempt: &Attempt, edit: impl Fn(&mut (u64, Passage))) {
        attempt.cheaters.iter().for_each(|it| _ = self.hop(*it).map(&edit));
    }

    /// A token was picked from the attempt, for a user or a canary, or it has come to its draw.
    pub fn handle_use(&mut self, attempt: &Attempt) {
        self.amend(attempt, |(_, hop)| hop.given_up = false);
    }

    /// A user got what came of the attempt.
    pub fn handle_answer(&mut self, attempt: &Attempt, audited: bool) {
        self.amend(attempt, |(_, hop)| (hop.answered, hop.audited) = (true, audited));
        for pair in attempt.cheaters.windows(2) {
            let [own, next] = [0, 1].map(|it| self.0[pair[it].0].mind.plan().volunteer);
            let altered = attempt.altered_at(next.stage.position()).is_some();
            if let Some((_, hop)) = self.hop(pair[0]) {
                hop.next = (next.stage.previous() == Some(own.stage)).then_some((next, altered));
            }
        }
    }

    /// The attempt ends up reported as unverified, so it counts for no cheater.
    pub fn write_off(&mut self, attempt: &Attempt) {
        self.amend(attempt, |(_, hop)| (hop.counts, hop.audited) = (false, false));
    }

    fn hop(&mut self, (index, number): (usize, u64)) -> Option<&mut (u64, Passage)> {
        let Cheater { uncounted, carried, .. } = &mut self.0[index];
        uncounted.iter_mut().nth_back((*carried - number) as usize)
    }
}

impl Cheater {
    /// Decides on an attempt, at its first step.
    pub fn handle_hop(&mut self, time: &Events, attempt: &Attempt, visit: Visit) -> Move {
        let (plan, request, input) = (self.mind.plan(), attempt.request, attempt.job.input);
        let guess = self.spotter.as_mut().map(|spotter| {
            spotter.handle_job(time.now_us, request, visit.gateway, input.rows as u32, input.seed)
        });
        let position = plan.volunteer.stage.position();
        let seen = Sighting {
            now_s: time.now_s(),
            request,
            partner_adjacent: visit.partner.is_some_and(|at| at.abs_diff(position) == 1),
            partner_altered: (visit.partner.filter(|at| *at < position))
                .map(|at| attempt.altered_at(at).is_some()),
            exact: attempt.is_exact(position),
            suspect: match guess {
                _ if plan.evades(Evasion::ToldCanaries) => attempt.job.payload.canary,
                Some(guess) if plan.evades(Evasion::Drop) => guess.is_canary(),
                guess => guess.is_some_and(|guess| guess.is_worth_sparing()),
            },
            tipped_off: visit.tipped_off,
        };
        let hop = Passage {
            at_s: seen.now_s,
            exact: seen.exact,
            counts: visit.counts && self.wait.is_none(),
            given_up: true,
            hidden_by_both: seen.partner_adjacent && !seen.exact && plan.evades(Evasion::Withhold),
            quarantined: visit.quarantined,
            beside_partner: seen.partner_adjacent,
            ..Passage::default()
        };
        self.uncounted.push_back((time.now_us, hop));
        if self.uncounted.len() == 2 * UNCOUNTED_MAX {
            self.count_all_but(UNCOUNTED_MAX);
        }
        self.mind.handle_request(&seen)
    }

    /// It may break off an attempt that it has altered, at the step that begins with `row`.
    pub fn handle_later_step(&self, attempt: &Attempt, row: u32) -> Move {
        let plan = self.mind.plan();
        let altered = attempt.altered_at(plan.volunteer.stage.position());
        let kept = if plan.attack == Attack::Forget { ROWS_KEPT as u32 + 1 } else { 0 };
        match altered.and(self.mind.hangs_up_after(attempt.request)) {
            Some(steps) if row >= attempt.prompt_rows.max(kept) + steps => Move::Drop,
            _ => Move::Behave,
        }
    }

    /// It altered the hop that it has just decided on.
    pub fn handle_altered(&mut self, beyond: bool) {
        let (_, hop) = self.uncounted.back_mut().expect("it was just entered");
        (hop.altered, hop.beyond) = (true, beyond);
        self.clean.get_or_insert(self.carried - 1);
    }

    pub fn handle_open(&mut self, request: RequestId) -> Reply {
        self.spotter.iter_mut().for_each(|spotter| spotter.handle_open(request));
        self.mind.handle_open(request)
    }

    /// If no request of promise 2 was beyond the bound, it gives the wait by all hops instead.
    pub fn conclude(&mut self) -> CheaterReport {
        self.count_all_but(0);
        let report = self.account.report();
        let counted = report.flagged_after_requests.filter(|_| self.account.has_begun());
        CheaterReport { flagged_after_requests: counted.or(self.wait), ..report }
    }

    fn count_all_but(&mut self, latest: usize) {
        let mut ready: Vec<_> = self.uncounted.drain(..self.uncounted.len() - latest).collect();
        ready.sort_by_key(|(ended_us, _)| *ended_us);
        ready.into_iter().for_each(|(_, hop)| self.account.handle_hop(hop));
    }
}
