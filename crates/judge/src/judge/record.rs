//! All that the judge remembers of one volunteer.

use std::collections::BTreeMap;

use hearthmesh_model::Class;
use hearthmesh_protocol::{Excess, Orders, PublicKey, Reading, VolunteerId};
use serde::{Deserialize, Serialize};

use crate::{
    Sign,
    baseline::Baseline,
    escrow::Escrow,
    hits::Hits,
    watch::{CLOSE_ALIGNMENT, Heading, Monitor, rare_odds, span_odds},
};

/// Readings for which a sign is let be after the first case that it opened in vain.
const REST_READINGS: u64 = 256;
/// Each later rest is twice as long, up to this many times over.
const REST_DOUBLINGS_MAX: u32 = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    key: PublicKey,
    pub hits: Hits,
    pub escrow: Escrow,
    pub look_backs: u32,
    /// Hops found inside the bound.
    pub readings: u64,
    pub baseline: Baseline,
    heading: Heading,
    /// One for each [`Sign`].
    watches: [Watch; Sign::ALL.len()],
    /// Direction cases so far; the number of the latest.
    pub cases: u32,
    /// It is to be screened until it has this many readings.
    screened_until: u64,
}

/// One sign of one volunteer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Watch {
    pub monitor: Monitor,
    /// Who served the stage before, when the sign last showed.
    pub upstream: Option<VolunteerId>,
    /// Cases that it opened in vain.
    pub false_alarms: u32,
    /// It opens no case before this many readings.
    rests_until: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Records {
    /// Ids are dense, and this is read for every hop.
    by_id: Vec<Option<Box<Record>>>,
    /// Of forgotten members that were ever in escrow, so that staying away wipes no slate. At most
    /// one for each invitation.
    shelved: BTreeMap<PublicKey, Box<Record>>,
}

impl Record {
    fn new(key: PublicKey, class: Class) -> Self {
        Self {
            key,
            hits: Hits::default(),
            escrow: Escrow::default(),
            look_backs: 0,
            readings: 0,
            baseline: Baseline::of(class),
            heading: Heading::default(),
            watches: Default::default(),
            cases: 0,
            screened_until: 0,
        }
    }

    /// Takes a hop that is inside the bound, and calls `note` with each sign that it strengthens.
    /// The rounding of a repeated input repeats too, so that says nothing new. Only an excess counts
    /// there, or colluders would keep to popular inputs.
    pub fn read(
        &mut self,
        reading: &Reading,
        is_repeat: bool,
        mut note: impl FnMut(Sign, &mut Watch),
    ) {
        self.readings += 1;
        let mut bet = |sign: Sign, odds| {
            let watch = &mut self.watches[sign as usize];
            if watch.monitor.bet(sign, odds) {
                note(sign, watch);
            }
        };
        if reading.alignment.is_some() {
            bet(Sign::Excess, rare_odds(reading.excess == Excess::Joint));
        }
        if is_repeat {
            return;
        }
        bet(Sign::Level, self.baseline.observe(reading.level));
        bet(Sign::Direction, self.heading.follow(&reading.sketch));
        if let Some(alignment) = reading.alignment {
            bet(Sign::Span, span_odds(alignment));
            bet(Sign::RareSpan, rare_odds(alignment > CLOSE_ALIGNMENT));
            bet(Sign::LopsidedExcess, rare_odds(reading.excess == Excess::Lopsided));
        }
    }

    pub fn watch(&self, sign: Sign) -> &Watch {
        &self.watches[sign as usize]
    }

    pub fn is_resting(&self, sign: Sign) -> bool {
        self.readings < self.watch(sign).rests_until
    }

    /// Gives up the wealth of a sign that has been acted on.
    pub fn spend(&mut self, sign: Sign) {
        self.watches[sign as usize].monitor.wealth = 0.0;
    }

    /// Lets a sign be for a while, so that its cases grow only with the logarithm of the work.
    pub fn rest(&mut self, sign: Sign) {
        self.spend(sign);
        let watch = &mut self.watches[sign as usize];
        watch.rests_until = self.readings + rest_readings(watch.false_alarms);
        watch.false_alarms += 1;
    }

    /// Calls for screening for as long as a sign rests after so many `earlier` cases.
    pub fn extend_screening(&mut self, earlier: u32) {
        self.screened_until = self.screened_until.max(self.readings + rest_readings(earlier));
    }

    pub fn needs_screening(&self) -> bool {
        self.readings < self.screened_until
    }

    pub fn orders(&self, is_screened: bool, is_probed: bool) -> Orders {
        Orders {
            escrow: self.escrow.requests_left() > 0,
            exact: false,
            hits: self.hits.count,
            screen: is_screened || is_probed,
            look_backs: self.look_backs,
            probe: is_probed.then_some(self.cases),
        }
    }
}

fn rest_readings(earlier: u32) -> u64 {
    REST_READINGS << earlier.min(REST_DOUBLINGS_MAX)
}

impl Records {
    pub fn open(&mut self, volunteer: VolunteerId, key: PublicKey, class: Class) {
        let mut record = Box::new(Record::new(key, class));
        if let Some(earlier) = self.shelved.remove(&key) {
            (record.hits, record.escrow) = (earlier.hits, earlier.escrow);
            record.look_backs = earlier.look_backs;
        }
        let index = volunteer.0 as usize;
        self.by_id.resize(self.by_id.len().max(index + 1), None);
        self.by_id[index] = Some(record);
    }

    pub fn forget(&mut self, volunteer: VolunteerId) {
        if let Some(record) = self.take(volunteer)
            && (record.hits.count > 0 || record.escrow != Escrow::default())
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
