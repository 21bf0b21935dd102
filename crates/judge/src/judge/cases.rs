//! From signs on real traffic to cases, and from cases back to ordinary service.
//!
//! Cases cost trusted CPU, and anyone who chooses inputs can raise a sign. So:
//! - only the e-BH watch list opens cases, those that never raised a false alarm first;
//! - direction cases are limited by [`Judge::case_slots`], and look-backs by [`HOPS_PER_LOOK_BACK`];
//! - every case ends, and a sign that opened one in vain rests for longer each time.
//!
//! A suspect can tell a probe, and answer it honestly. So it is screened from the
//! moment that the sign of direction shows, through its case, and through the rest that follows.

use hearthmesh_protocol::{Name, Standing, VolunteerId};
use serde::{Deserialize, Serialize};

use super::{Judge, record::Record};
use crate::{
    Sign,
    probes::{Probe, Trial},
    watch::discoveries,
};

/// A case is dropped after this many readings, one for each request, if probes do not come.
const CASE_READINGS_MAX: u64 = 5000;
/// Or after this long, if requests do not come either.
const CASE_MS_MAX: u64 = 6 * 3_600_000;
/// The checked hops that earn one look-back for a departure: it adds about 1% to them.
const HOPS_PER_LOOK_BACK: u64 = 50_000;
/// Look-backs that may be taken in advance.
const LOOK_BACKS_AHEAD: u64 = 2;

/// An open direction case.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Case {
    pub trial: Trial,
    /// Those that the trial counted.
    pub probes: Vec<Probe>,
    /// Who served the stage before when the sign showed.
    upstream: Option<VolunteerId>,
    opened_ms: u64,
    opened_at_reading: u64,
}

/// A volunteer on the watch list or with an open case. For operators only.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watched {
    /// Its public name.
    pub volunteer: Name,
    /// What puts it on the watch list, strongest first, each with its e-value.
    pub signs: Vec<(Sign, f64)>,
    /// Rows beyond the bound, too few to convict.
    pub hits: usize,
    /// Requests still to be served in escrow, for a hit or for failing to open.
    pub escrow_requests: u32,
    /// Whether answers that carry its push are turned back.
    pub screened: bool,
    /// Probes so far in its direction case, if one is open.
    pub probes: Option<usize>,
    /// Its learned baseline, as a share of the noise bound.
    pub baseline: f32,
}

impl Judge {
    /// Those that e-BH lists, strongest first, and then all others under orders.
    pub fn watch_list(&self) -> Vec<Watched> {
        let listed = self.listed();
        let members = &self.roster().members;
        let ordered = members.iter().filter(|(_, member)| {
            member.standing == Standing::Serving && (member.orders.escrow || member.orders.screen)
        });
        let mut seen = std::collections::BTreeSet::new();
        let ids = listed.iter().map(|(_, id, _)| id).chain(ordered.map(|(id, _)| id));
        let watched = ids.filter(|id| seen.insert(**id)).filter_map(|id| {
            let record = self.records.get(*id)?;
            let own = listed.iter().filter(|(_, listed, _)| listed == id);
            Some(Watched {
                volunteer: members.get(id)?.name,
                signs: own.map(|(e_value, _, sign)| (*sign, *e_value)).collect(),
                hits: record.hits.count as usize,
                escrow_requests: record.escrow.requests_left(),
                screened: members.get(id)?.orders.screen,
                probes: self.cases.get(id).map(|case| case.probes.len()),
                baseline: record.baseline.level,
            })
        });
        watched.collect()
    }

    /// Closes the cases that are over, and opens those that are due. Runs after every batch.
    pub(super) fn tend_cases(&mut self) {
        self.close_cases();
        let records = &self.records;
        self.notable.retain(|(volunteer, sign)| {
            records.get(*volunteer).is_some_and(|record| record.watch(*sign).monitor.is_notable())
        });
        let listed = self.listed();
        let due = listed.iter().filter_map(|&(_, volunteer, sign)| {
            let record = self.records.get(volunteer)?;
            let watch = record.watch(sign);
            let is_due = self.is_serving(volunteer) && !record.is_resting(sign);
            is_due.then_some((watch.false_alarms, volunteer, sign, watch.upstream))
        });
        let mut due: Vec<_> = due.collect();
        due.sort_by_key(|(false_alarms, ..)| *false_alarms);
        for (_, volunteer, sign, upstream) in due {
            match sign {
                Sign::Level => self.look_into_departure(volunteer),
                Sign::Direction => self.open_case(volunteer, upstream),
                Sign::Span | Sign::RareSpan | Sign::Excess => self.part(volunteer, sign, upstream),
                // A lone volunteer near its bound shows this beside anyone. Parting it from one
                // after another would unseat the honest, and displace separations that matter.
                Sign::LopsidedExcess => {
                    let is_first = |it: &_| !self.membership.has_separation(*it, volunteer);
                    self.part(volunteer, sign, upstream.filter(is_first))
                }
            };
        }
        for (_, volunteer, _) in listed.into_iter().filter(|it| it.2 == Sign::Direction) {
            self.screen(volunteer, 0);
        }
        self.end_screenings();
    }

    /// Screens one that has no open case, if there is room, for longer with more `earlier` ones.
    fn screen(&mut self, volunteer: VolunteerId, earlier: u32) -> Option<()> {
        if self.cases.contains_key(&volunteer) {
            return None;
        }
        self.records.get_mut(volunteer)?.extend_screening(earlier);
        // Those who are away cost nothing, and keep their places: leaving is no way out.
        let taken = self.screened.iter().filter(|id| self.is_serving(**id)).count();
        if taken < self.case_slots() && self.screened.insert(volunteer) {
            self.give_orders(volunteer);
        }
        Some(())
    }

    fn end_screenings(&mut self) {
        let is_over =
            |id: &VolunteerId| !self.records.get(*id).is_some_and(Record::needs_screening);
        let over: Vec<_> = self.screened.extract_if(.., is_over).collect();
        over.into_iter().for_each(|volunteer| self.give_orders(volunteer));
    }

    /// The discoveries of e-BH over every sign of every member, strongest first.
    fn listed(&self) -> Vec<(f64, VolunteerId, Sign)> {
        let notable = self.notable.iter().filter_map(|&(volunteer, sign)| {
            Some((self.records.get(volunteer)?.watch(sign).monitor.wealth, volunteer, sign))
        });
        let mut ranked: Vec<_> = notable.collect();
        ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
        let tests = Sign::ALL.len() * self.roster().members.len();
        ranked.truncate(discoveries(ranked.iter().map(|(e_value, ..)| *e_value), tests));
        ranked
    }

    /// A drift that has risen may have crossed the bound where the draw did not look. If it has
    /// not, it is as honest as a driver update.
    fn look_into_departure(&mut self, volunteer: VolunteerId) -> Option<()> {
        let earned = self.tally.clean_hops;
        if self.look_back_debt > earned + (LOOK_BACKS_AHEAD - 1) * HOPS_PER_LOOK_BACK {
            return None;
        }
        self.look_back_debt = self.look_back_debt.max(earned) + HOPS_PER_LOOK_BACK;
        self.tally.departures += 1;
        let record = self.records.get_mut(volunteer)?;
        record.look_backs += 1;
        record.baseline.accept();
        record.rest(Sign::Level);
        self.give_orders(volunteer);
        Some(())
    }

    /// Evidence about a pair separates the pair, and blames neither.
    fn part(
        &mut self,
        volunteer: VolunteerId,
        sign: Sign,
        upstream: Option<VolunteerId>,
    ) -> Option<()> {
        self.records.get_mut(volunteer)?.spend(sign);
        self.separate(upstream?, volunteer);
        Some(())
    }

    fn open_case(&mut self, volunteer: VolunteerId, upstream: Option<VolunteerId>) -> Option<()> {
        if self.cases.contains_key(&volunteer) || self.cases.len() >= self.case_slots() {
            return None;
        }
        let record = self.records.get_mut(volunteer)?;
        record.cases += 1;
        let (opened_ms, opened_at_reading) = (self.clock.now_ms, record.readings);
        let (trial, probes) = Default::default();
        let case = Case { trial, probes, upstream, opened_ms, opened_at_reading };
        self.cases.insert(volunteer, case);
        self.screened.remove(&volunteer);
        self.tally.cases += 1;
        self.give_orders(volunteer);
        Some(())
    }

    fn close_cases(&mut self) {
        let is_over = |(volunteer, case): &(&VolunteerId, &Case)| {
            let readings = self.records.get(**volunteer).map_or(u64::MAX, |it| it.readings);
            case.trial.is_futile()
                || !self.is_serving(**volunteer)
                || readings - case.opened_at_reading > CASE_READINGS_MAX
                || self.clock.now_ms - case.opened_ms > CASE_MS_MAX
        };
        let over: Vec<_> = self.cases.iter().filter(is_over).map(|(id, _)| *id).collect();
        for volunteer in over {
            let case = self.cases.remove(&volunteer).expect("it was just listed");
            self.tally.acquittals += 1;
            self.screen(volunteer, self.records.get(volunteer).map_or(0, |it| it.cases - 1));
            self.give_orders(volunteer);
            // One that leaves in mid-case keeps its sign, and has a new case when it is back.
            if self.is_serving(volunteer) {
                self.acquit(volunteer, &case);
            }
        }
    }

    /// The sign showed behind one volunteer and not on probes. That one framed it, or the
    /// two cheat only side by side: nothing tells which, so they are parted.
    fn acquit(&mut self, volunteer: VolunteerId, case: &Case) -> Option<()> {
        self.records.get_mut(volunteer)?.rest(Sign::Direction);
        let upstream = case.upstream.filter(|_| case.trial.is_futile())?;
        self.separate(upstream, volunteer);
        Some(())
    }

    /// Direction cases that may be open at once. In a large pool, screening then checks at most one
    /// hop for every 16 requests. As many volunteers again may be screened with no case open.
    fn case_slots(&self) -> usize {
        (self.roster().pipelines() / 16).max(8)
    }

    fn is_serving(&self, volunteer: VolunteerId) -> bool {
        self.membership.member(volunteer).is_some_and(|it| it.standing == Standing::Serving)
    }
}
