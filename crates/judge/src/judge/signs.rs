//! From hops inside the bound to the watch list, and from there to a term in `exact`.

use hearthmesh_model::Class;
use hearthmesh_protocol::{Audit, Cause, Name, Reading, Stage, StageSet, Standing, VolunteerId};
use serde::{Deserialize, Serialize};

use super::Judge;
use crate::{
    Sign,
    quarantine::Claim,
    watch::{CLOSE_ALIGNMENT, discoveries, rare_odds},
};

/// Whether each shows on a hop, if that can be told.
type RareSigns = [(Sign, Option<bool>); 3];

/// A volunteer that is in quarantine or due there. For operators only.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watched {
    /// Its public name.
    pub volunteer: Name,
    /// The signs that put it on the watch list for its present term, each with its e-value.
    pub signs: Vec<(Sign, f64)>,
    /// Rows beyond the bound, too few to convict.
    pub hits: usize,
    /// Requests still to be served in quarantine.
    pub escrow_requests: u32,
    /// Whether it serves them in `exact` now.
    pub exact: bool,
    /// Its learned baseline, as a share of the noise bound.
    pub baseline: f32,
}

impl Judge {
    /// All who serve, and are in quarantine or due there.
    pub fn watch_list(&self) -> Vec<Watched> {
        let watched = self.roster().members.iter().filter_map(|(id, member)| {
            let record = self.records.get(*id)?;
            let escrow_requests = record.quarantine.requests_left();
            (member.standing == Standing::Serving && escrow_requests > 0).then(|| Watched {
                volunteer: member.name,
                signs: record.quarantine.term.as_ref().and(record.listed_for).into_iter().collect(),
                hits: record.hits.count as usize,
                escrow_requests,
                exact: member.orders.exact,
                baseline: record.baseline.level,
            })
        });
        watched.collect()
    }

    /// Takes the hops of `audit` that are inside the bound.
    pub(super) fn weigh_readings(&mut self, audit: &Audit) {
        let findings = &audit.findings;
        let readings =
            || findings.hops.iter().filter_map(|hop| Some((hop.stage, hop.outcome.reading()?)));
        // What is found between two hops is held against both.
        let (mut compared, mut alike) = (StageSet::NONE, StageSet::NONE);
        for (stage, reading) in readings() {
            let Some(alignment) = reading.alignment else { continue };
            let pair = stage.previous().into_iter().chain([stage]).collect();
            compared = compared.union(pair);
            if reading.excess || (alignment > CLOSE_ALIGNMENT && !audit.repeat) {
                alike = alike.union(pair);
            }
        }
        // A bad hop explains whatever is odd after it. A user who asks for a check may have picked the answer.
        let first_bad = findings.hits().union(findings.far()).iter().next();
        let tests_answer =
            findings.divergence.is_some() && first_bad.is_none() && audit.cause != Cause::Asked;
        for (stage, reading) in readings() {
            let rare = [
                (Sign::Row, Some(reading.has_loud_row)),
                (Sign::Neighbour, compared.contains(stage).then(|| alike.contains(stage))),
                (Sign::Answer, tests_answer.then(|| findings.moved_answer())),
            ];
            let is_telling = first_bad.is_none_or(|bad| stage < bad);
            self.weigh_reading(audit, stage, is_telling.then_some((reading, rare)));
        }
    }

    fn weigh_reading(
        &mut self,
        audit: &Audit,
        stage: Stage,
        found: Option<(&Reading, RareSigns)>,
    ) -> Option<()> {
        let volunteer = audit.route[stage.position()];
        let record = self.records.get_mut(volunteer)?;
        let is_exact = audit.exact.contains(stage) || record.class == Class::Exact;
        self.tally.clean_hops += 1;
        record.readings += 1;
        let (has_ended, was_rising) =
            (record.quarantine.serve(audit, is_exact), record.is_rising());
        if let Some((reading, rare)) = found.filter(|_| !is_exact) {
            // The rounding of a repeated input repeats too, which would pass for a habit. The rare
            // signs do count there, or cheaters would keep to popular inputs.
            let steady = (!audit.repeat).then(|| record.steady_odds(reading, &self.budget));
            let rare = rare.into_iter().filter_map(|(sign, shows)| Some((sign, rare_odds(shows?))));
            for (sign, odds) in steady.into_iter().flatten().chain(rare) {
                if record.bet(sign, odds, audit) {
                    self.notable.insert((volunteer, sign));
                }
            }
        }
        if has_ended || was_rising != record.is_rising() {
            self.give_orders(volunteer);
        }
        Some(())
    }

    /// The input of a later hop was far from the reference's, from this stage on.
    pub(super) fn weigh_departure(&mut self, audit: &Audit, stage: Stage) -> Option<()> {
        let volunteer = audit.route[stage.position()];
        let record = self.records.get_mut(volunteer).filter(|_| !audit.exact.contains(stage))?;
        if record.bet(Sign::Neighbour, rare_odds(true), audit) {
            self.notable.insert((volunteer, Sign::Neighbour));
        }
        self.give_orders(volunteer);
        Some(())
    }

    /// Acts on the discoveries of e-BH over every sign of every member. Runs after every batch.
    pub(super) fn act_on_signs(&mut self) {
        let records = &self.records;
        let mut listed = Vec::new();
        self.notable.retain(|&(volunteer, sign)| {
            let monitor = records.get(volunteer).map(|record| record.monitor(sign));
            let notable = monitor.filter(|monitor| monitor.is_notable());
            notable.inspect(|monitor| listed.push((monitor.wealth, volunteer, sign))).is_some()
        });
        listed.sort_by(|a, b| b.0.total_cmp(&a.0));
        let tests = Sign::ALL.len() * self.roster().members.len();
        listed.truncate(discoveries(listed.iter().map(|(e_value, ..)| *e_value), tests));
        for (e_value, volunteer, sign) in listed {
            let Some(record) = self.records.get_mut(volunteer) else { continue };
            let is_widely_seen = record.spend(sign).are_several();
            // As after a driver update. It may still have crossed the bound where the draw did not look.
            let is_explained = sign == Sign::Level && record.baseline.accept();
            self.tally.departures += u64::from(sign == Sign::Level);
            if is_explained {
                record.look_backs += 1;
            } else {
                record.listed_for = Some((sign, e_value));
                self.send_to_exact(volunteer, Claim { is_widely_seen, has_hits: false });
            }
            self.give_orders(volunteer);
        }
    }

    pub(super) fn send_to_exact(&mut self, volunteer: VolunteerId, claim: Claim) {
        let Some(record) = self.records.get_mut(volunteer) else { return };
        if record.quarantine.send_to_exact(claim, self.hops_begun) {
            record.look_backs += 1;
            self.tally.terms += 1;
            self.with_terms.insert(volunteer);
        }
    }
}
