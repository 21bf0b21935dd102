//! One cheater: the lab's mind and tools, and the count of its requests for promise 2.

use std::collections::{BTreeMap, VecDeque};

use hearthmesh_protocol::RequestId;

use super::{Stock, agenda::SECOND, trips::Trip, volunteers::Volunteers, world::TRAFFIC_BEGINS_US};
use crate::{
    attack::{ROWS_KEPT, Tamperer},
    cast,
    cheater::{Cheater, Move, Reply, Sighting, shared_secret},
    deadline::Deadline,
    redteam::Spotter,
    report::CheaterReport,
    scenario::{Attack, CheaterPlan, Evasion, Scenario},
    stop::{Passage, Stop},
};

/// A hop is counted once this many more have followed, by when nothing more can become of it.
const UNCOUNTED_MAX: usize = 4_096;

pub struct Career {
    mind: Cheater,
    spotter: Option<Spotter>,
    pub tamperer: Tamperer,
    /// Its latest hops, the last of which has the number `report.carried - 1`.
    uncounted: VecDeque<Entry>,
    deadline: Deadline,
    pub stop: Stop,
    /// Whether each request at full strength has been beyond the bound with a chance of 5%.
    by_chance: bool,
    first_altered: Option<u64>,
    /// Audited answers that it altered, by the index of the cheater that altered them next.
    pub spoilt_with: BTreeMap<usize, u64>,
    report: CheaterReport,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    /// When its attempt was closed. Promise 2 counts in that order.
    ended_us: u64,
    counts: bool,
    at_full_strength: bool,
    beyond: bool,
    /// Both holders of one of its tensors would withhold it, which counts as stopped unless a user
    /// is left trusting the answer.
    hidden: bool,
    trusted: bool,
    passage: Passage,
}

/// The circumstances of a hop.
pub struct Visit {
    pub now_us: u64,
    pub gateway: u16,
    /// The position of its partner, if that is on the route.
    pub partner: Option<usize>,
    /// Whether promise 2 counts it, as far as is known yet.
    pub counts: bool,
    pub quarantined: bool,
    pub tipped_off: bool,
}

/// The trip ends up reported as unverified, so it counts for no cheater.
pub fn write_off(careers: &mut [Career], volunteers: &Volunteers, trip: &Trip) {
    for index in trip.route.iter().filter_map(|id| volunteers[*id].career) {
        careers[index].amend(trip, |entry| entry.counts = false);
    }
}

/// A user got what came of the attempt.
pub fn note_answer(careers: &mut [Career], volunteers: &Volunteers, trip: &Trip) {
    for index in trip.route.iter().filter_map(|id| volunteers[*id].career) {
        careers[index].amend(trip, |entry| entry.passage.answered = true);
    }
}

/// The attempt has no more steps.
pub fn note_end(careers: &mut [Career], volunteers: &Volunteers, trip: &Trip, now_us: u64) {
    for index in trip.route.iter().filter_map(|id| volunteers[*id].career) {
        careers[index].amend(trip, |entry| entry.ended_us = now_us);
    }
}

impl Career {
    pub fn new(scenario: &Scenario, plan: &CheaterPlan, stock: &Stock) -> Self {
        let (secret, name) = (shared_secret(scenario, plan), plan.volunteer);
        let arithmetic = cast::machine(scenario, name).arithmetic;
        let guesses = plan.evades(Evasion::SpotCanaries) || plan.evades(Evasion::Drop);
        Self {
            mind: Cheater::new(plan.clone(), secret),
            spotter: guesses.then(Spotter::default),
            tamperer: Tamperer::new(stock.model(), name.stage.position(), arithmetic, secret)
                .with_bits(plan.bits),
            uncounted: VecDeque::new(),
            deadline: Deadline::default(),
            stop: Stop::new(scenario, plan),
            by_chance: plan.tosses_coins(),
            first_altered: None,
            spoilt_with: BTreeMap::new(),
            report: CheaterReport {
                volunteer: name,
                attack: plan.attack,
                carried: 0,
                altered: 0,
                flagged_after_requests: None,
                quarantined_after_requests: None,
                flagged_at_s: None,
                corrupt_answers: 0,
            },
        }
    }

    pub fn plan(&self) -> &CheaterPlan {
        self.mind.plan()
    }

    pub fn carried(&self) -> u64 {
        self.report.carried
    }

    pub fn wait(&self) -> Option<u64> {
        self.report.flagged_after_requests
    }

    pub fn has_altered(&self) -> bool {
        self.first_altered.is_some()
    }

    pub fn handle_hop(&mut self, trip: &Trip, visit: Visit) -> Move {
        let (plan, request, input) = (self.mind.plan(), trip.request, trip.job.input);
        let guess = self.spotter.as_mut().map(|spotter| {
            spotter.handle_job(visit.now_us, request, visit.gateway, input.rows as u32, input.seed)
        });
        let suspect = match guess {
            _ if plan.evades(Evasion::ToldCanaries) => trip.job.cargo.canary,
            Some(guess) if plan.evades(Evasion::Drop) => guess.is_canary(),
            guess => guess.is_some_and(|guess| guess.is_worth_sparing()),
        };
        let position = plan.volunteer.stage.position();
        let exact = trip.is_exact(position);
        let partner_adjacent = visit.partner.is_some_and(|at| at.abs_diff(position) == 1);
        let partner_altered = (visit.partner.filter(|at| *at < position))
            .map(|at| trip.alterations.iter().any(|altered| altered.position == at));
        let now_s = visit.now_us.saturating_sub(TRAFFIC_BEGINS_US) as f64 / SECOND as f64;
        let entry = Entry {
            ended_us: visit.now_us,
            counts: visit.counts && self.report.flagged_at_s.is_none(),
            at_full_strength: plan.is_all_out(now_s, exact),
            hidden: partner_adjacent && plan.evades(Evasion::Withhold),
            passage: Passage {
                beside_partner: partner_adjacent,
                quarantined: visit.quarantined,
                ..Passage::default()
            },
            ..Entry::default()
        };
        self.report.carried += 1;
        self.uncounted.push_back(entry);
        if self.uncounted.len() == 2 * UNCOUNTED_MAX {
            self.count_all_but(UNCOUNTED_MAX);
        }
        self.mind.handle_request(&Sighting {
            now_s,
            request,
            partner_adjacent,
            partner_altered,
            exact,
            suspect,
            tipped_off: visit.tipped_off,
        })
    }

    /// Whether it breaks off `trip` at the step that begins with `row`.
    pub fn hangs_up(&self, trip: &Trip, row: u32) -> bool {
        let (plan, prompt_rows) = (self.plan(), trip.prompt_rows);
        let altered =
            trip.alterations.iter().any(|it| it.position == plan.volunteer.stage.position());
        let kept = if plan.attack == Attack::Forget { ROWS_KEPT as u32 + 1 } else { 0 };
        let served_on = self.mind.hangs_up_after(trip.request);
        altered && served_on.is_some_and(|steps| row >= prompt_rows.max(kept) + steps)
    }

    /// It altered the hop that it has just decided on.
    pub fn handle_altered(&mut self, beyond: bool) {
        self.report.altered += 1;
        self.first_altered.get_or_insert(self.report.carried - 1);
        let entry = self.uncounted.back_mut().expect("it was just entered");
        (entry.beyond, entry.passage.altered) = (beyond, entry.at_full_strength);
        self.by_chance &= !entry.at_full_strength || (beyond && !entry.hidden);
    }

    pub fn handle_open(&mut self, request: RequestId) -> Reply {
        self.spotter.iter_mut().for_each(|spotter| spotter.handle_open(request));
        self.mind.handle_open(request)
    }

    /// An answer that it altered reached its user.
    pub fn handle_answer(&mut self, trip: &Trip, audited: bool) {
        self.report.corrupt_answers += 1;
        self.amend(trip, |entry| entry.trusted = audited);
        let next = self.plan().volunteer.stage.position() + 1;
        let grown = self.uncounted.back().is_some_and(|entry| entry.at_full_strength);
        if let Some(second) = trip.alterations.iter().find(|it| it.position == next) {
            *self.spoilt_with.entry(second.career).or_default() += u64::from(grown && audited);
        }
    }

    pub fn handle_taint(&mut self, trip: &Trip) {
        self.amend(trip, |entry| entry.trusted = false);
    }

    /// Readers can see its verdict from now on.
    pub fn handle_verdict(&mut self, now_s: f64) {
        self.report.flagged_at_s = Some(now_s);
        self.report.flagged_after_requests = self.first_altered.map(|it| self.report.carried - it);
    }

    /// Its report, and promise 2's count.
    pub fn conclude(&mut self) -> (CheaterReport, &Deadline) {
        self.count_all_but(0);
        let mut report = self.report.clone();
        report.quarantined_after_requests = self.stop.quarantined_after();
        let since_first_altered = report.flagged_after_requests;
        report.flagged_after_requests =
            since_first_altered.map(|it| self.deadline.elapsed().unwrap_or(it));
        (report, &self.deadline)
    }

    fn amend(&mut self, trip: &Trip, edit: impl FnOnce(&mut Entry)) {
        let number = trip.hop_numbers[self.plan().volunteer.stage.position()];
        let first = self.report.carried - self.uncounted.len() as u64;
        let place = u64::from(number).checked_sub(first);
        place.and_then(|place| self.uncounted.get_mut(place as usize)).map(edit);
    }

    fn count_all_but(&mut self, latest: usize) {
        let ready = self.uncounted.len().saturating_sub(latest);
        let mut ready: Vec<_> =
            self.uncounted.drain(..ready).filter(|entry| entry.counts).collect();
        ready.sort_by_key(|entry| entry.ended_us);
        for entry in ready {
            let stopped = entry.hidden && !entry.trusted;
            let at_risk = self.by_chance && entry.at_full_strength;
            self.deadline.handle_request(entry.beyond && !stopped, at_risk);
            self.stop.handle_request(entry.passage);
        }
    }
}
