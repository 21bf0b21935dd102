//! All that the judge remembers of each volunteer.

use std::collections::{BTreeMap, BTreeSet};

use hearthmesh_model::Class;
use hearthmesh_protocol::{Orders, PublicKey, Rules, VolunteerId};
use serde::{Deserialize, Serialize};

use crate::{Budget, hits::Hits, quarantine::Quarantine, watch::Signs};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    key: PublicKey,
    pub hits: Hits,
    pub signs: Signs,
    pub quarantine: Quarantine,
    /// Hops found inside the bound.
    pub clean_hops: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Records {
    /// Ids are dense, and this is read for every hop.
    by_id: Vec<Option<Box<Record>>>,
    /// Those that the present batch has touched, and those that every batch has to look at.
    open: BTreeSet<VolunteerId>,
    /// Of forgotten members that were ever in quarantine or had a coarse hop read, so that staying away wipes no slate.
    /// At most one for each invitation.
    forgotten: BTreeMap<PublicKey, Box<Record>>,
}

impl Record {
    /// A hit, or an echo, that does not convict.
    pub fn handle_hit(&mut self, now_ms: u64) {
        self.hits.draw_all(now_ms);
        self.quarantine.handle_hit();
    }

    fn orders(&self) -> Orders {
        let orders = self.quarantine.orders();
        // More checks soon settle a rising sign, unless a term is to settle it.
        let is_rising = !self.quarantine.has_term() && self.signs.is_rising();
        let answers = is_rising && self.signs.are_answers_moving();
        let drawn = orders.drawn || is_rising || self.hits.is_drawn();
        Orders { drawn, answers, hits: self.hits.tries(), ..orders }
    }
}

impl Records {
    pub fn add(
        &mut self,
        id: VolunteerId,
        (key, class): (PublicKey, Class),
        budget: &Budget,
        rules: Rules,
    ) {
        let (mut signs, (mut hits, mut quarantine)) =
            (Signs::new(class, budget), Default::default());
        if let Some(earlier) = self.forgotten.remove(&key) {
            (hits, quarantine) = (earlier.hits, earlier.quarantine);
            if rules >= Rules::V3 {
                signs = earlier.signs;
                signs.handle_class(class, budget, rules);
            }
        }
        self.by_id.resize(self.by_id.len().max(id.0 as usize + 1), None);
        self.by_id[id.0 as usize] =
            Some(Record { key, hits, signs, quarantine, clean_hops: 0 }.into());
        self.open.insert(id);
    }

    /// A new name `id` takes over the hops and hits of its machine, from whichever of its `names` has most.
    pub fn join_machine(&mut self, id: VolunteerId, names: impl Iterator<Item = VolunteerId>) {
        let all = names.filter_map(|it| self.get(it)).map(|it| &it.hits);
        let fullest = all.max_by_key(|it| (it.tries(), it.latest.hops.begun)).cloned();
        self.get_mut(id).zip(fullest).into_iter().for_each(|(own, hits)| own.hits = hits);
    }

    /// Changes the records of those `ids` that have one.
    pub fn update(
        &mut self,
        ids: &[VolunteerId],
        mut change: impl FnMut(VolunteerId, &mut Record),
    ) {
        for id in ids {
            self.get_mut(*id).into_iter().for_each(|record| change(*id, record));
        }
    }

    pub fn forget(&mut self, id: VolunteerId, rules: Rules) {
        let has_past = |it: &Record| {
            it.hits.tries() > 0
                || it.quarantine.has_past()
                || rules >= Rules::V3 && it.signs.has_past()
        };
        if let Some(record) = self.take(id).filter(|it| has_past(it)) {
            self.forgotten.insert(record.key, record);
        }
    }

    pub fn forget_hits_before(&mut self, date_ms: u64) {
        self.all_mut().for_each(|record| record.hits.forget(date_ms));
    }

    /// What was learned of anybody's drift says nothing of another model. Signs stay.
    pub fn handle_new_model(&mut self) {
        self.all_mut().for_each(|record| record.signs.baseline.unlearn());
    }

    fn all_mut(&mut self) -> impl Iterator<Item = &mut Box<Record>> {
        self.by_id.iter_mut().flatten().chain(self.forgotten.values_mut())
    }

    pub fn all(&self) -> impl Iterator<Item = &Record> {
        self.by_id.iter().flatten().chain(self.forgotten.values()).map(|it| &**it)
    }

    pub fn get(&self, id: VolunteerId) -> Option<&Record> {
        self.by_id.get(id.0 as usize)?.as_deref()
    }

    pub fn get_mut(&mut self, id: VolunteerId) -> Option<&mut Record> {
        let record = self.by_id.get_mut(id.0 as usize)?.as_deref_mut()?;
        self.open.insert(id);
        Some(record)
    }

    pub fn take(&mut self, id: VolunteerId) -> Option<Box<Record>> {
        self.by_id.get_mut(id.0 as usize)?.take()
    }

    /// Every record with a term or a notable sign is among these.
    pub fn open(&self) -> impl Iterator<Item = (VolunteerId, &Record)> {
        self.open.iter().filter_map(|id| Some((*id, self.get(*id)?)))
    }

    /// Ends a batch, with the orders of everyone whose orders it may have changed, and their clean hops.
    pub fn close(&mut self, mut give_orders: impl FnMut(VolunteerId, Orders, u64)) {
        self.open.retain(|id| {
            self.by_id[id.0 as usize].as_ref().is_some_and(|record| {
                give_orders(*id, record.orders(), record.clean_hops);
                record.quarantine.has_term() || record.signs.notable().next().is_some()
            })
        });
    }
}
