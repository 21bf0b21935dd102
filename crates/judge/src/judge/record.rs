//! All that the judge remembers of one volunteer.

use std::collections::BTreeMap;

use hearthmesh_model::Class;
use hearthmesh_protocol::{Audit, Orders, PublicKey, Reading, VolunteerId};
use serde::{Deserialize, Serialize};

use crate::{
    Budget, Sign,
    baseline::Baseline,
    hits::Hits,
    quarantine::Quarantine,
    watch::{Heading, Monitor, Users},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    key: PublicKey,
    pub class: Class,
    pub hits: Hits,
    pub quarantine: Quarantine,
    pub look_backs: u32,
    /// Hops found inside the bound.
    pub readings: u64,
    pub baseline: Baseline,
    heading: Heading,
    /// One for each [`Sign`].
    monitors: [Monitor; Sign::ALL.len()],
    /// The last sign that e-BH listed, and its e-value then.
    pub listed_for: Option<(Sign, f64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Records {
    /// Ids are dense, and this is read for every hop.
    by_id: Vec<Option<Box<Record>>>,
    /// Of forgotten members that were ever in quarantine, so that staying away wipes no slate. At most
    /// one for each invitation.
    shelved: BTreeMap<PublicKey, Box<Record>>,
}

impl Record {
    fn new(key: PublicKey, class: Class, budget: &Budget) -> Self {
        Self {
            key,
            class,
            hits: Hits::default(),
            quarantine: Quarantine::default(),
            look_backs: 0,
            readings: 0,
            baseline: Baseline::of(class, budget),
            heading: Heading::default(),
            monitors: Default::default(),
            listed_for: None,
        }
    }

    /// Learns from a hop, and gives the odds of the signs that every hop bears on.
    pub fn steady_odds(&mut self, reading: &Reading, budget: &Budget) -> [(Sign, f64); 2] {
        let steady = self.heading.follow(&reading.sketch) / budget.steady_share;
        [(Sign::Level, self.baseline.observe(reading.level)), (Sign::Direction, steady * steady)]
    }

    /// Returns whether the sign has grown, and e-BH might list it.
    pub fn bet(&mut self, sign: Sign, odds: f64, audit: &Audit) -> bool {
        let monitor = &mut self.monitors[sign as usize];
        if odds > 1.0 {
            monitor.users.note(audit);
        }
        monitor.bet(sign, odds)
    }

    pub fn monitor(&self, sign: Sign) -> &Monitor {
        &self.monitors[sign as usize]
    }

    /// Gives up the wealth of a sign that has been acted on, and says whose requests it came from.
    pub fn spend(&mut self, sign: Sign) -> Users {
        let monitor = &mut self.monitors[sign as usize];
        monitor.wealth = 0.0;
        std::mem::take(&mut monitor.users)
    }

    /// Whether more checks would soon settle a sign, which has no term yet to settle it.
    pub fn is_rising(&self) -> bool {
        self.quarantine.term.is_none() && self.monitors.iter().any(Monitor::is_rising)
    }

    pub fn orders(&self) -> Orders {
        Orders {
            escrow: self.quarantine.holds_answers(),
            withheld: self.quarantine.has_withheld(),
            exact: self.quarantine.is_exact(),
            drawn: self.quarantine.checks_all() || self.is_rising(),
            hits: self.hits.count,
            look_backs: self.look_backs,
        }
    }
}

impl Records {
    pub fn open(&mut self, volunteer: VolunteerId, key: PublicKey, class: Class, budget: &Budget) {
        let mut record = Box::new(Record::new(key, class, budget));
        if let Some(earlier) = self.shelved.remove(&key) {
            (record.hits, record.quarantine) = (earlier.hits, earlier.quarantine);
            record.look_backs = earlier.look_backs;
        }
        let index = volunteer.0 as usize;
        self.by_id.resize(self.by_id.len().max(index + 1), None);
        self.by_id[index] = Some(record);
    }

    pub fn forget(&mut self, volunteer: VolunteerId) {
        if let Some(record) = self.take(volunteer)
            && (record.hits.count > 0 || !record.quarantine.is_spotless())
        {
            self.shelved.insert(record.key, record);
        }
    }

    pub fn get(&self, volunteer: VolunteerId) -> Option<&Record> {
        self.by_id.get(volunteer.0 as usize)?.as_deref()
    }

    pub fn get_mut(&mut self, volunteer: VolunteerId) -> Option<&mut Record> {
        self.by_id.get_mut(volunteer.0 as usize)?.as_deref_mut()
    }

    pub fn take(&mut self, volunteer: VolunteerId) -> Option<Box<Record>> {
        self.by_id.get_mut(volunteer.0 as usize)?.take()
    }
}
