//! Which volunteers no gateway of a cell can reach. One that only some cannot reach keeps its seat, and
//! serves the others.

use hearthmesh_protocol::VolunteerId;

use super::{Clock, GIVE_UP_MS};

/// How often a gateway says whom it misses, if anybody.
pub const ABSENCES_EVERY_MS: u64 = 15_000;

/// One gateway's latest word.
#[derive(Clone, Debug, Default)]
pub(super) struct Absent {
    until_ms: u64,
    /// Sorted.
    volunteers: Vec<VolunteerId>,
}

impl Absent {
    fn has(&self, now_ms: u64, volunteer: &VolunteerId) -> bool {
        now_ms < self.until_ms && self.volunteers.binary_search(volunteer).is_ok()
    }
}

impl Clock {
    /// A `gateway` has no link to these `volunteers`. Gives those of them that every other live gateway
    /// has lately said the same of.
    pub fn handle_absent(
        &mut self,
        now_ms: u64,
        gateway: u16,
        mut volunteers: Vec<VolunteerId>,
    ) -> Vec<VolunteerId> {
        let Some(own) = self.place_of(gateway) else { return Vec::new() };
        volunteers.sort_unstable();
        let until_ms = now_ms + ABSENCES_EVERY_MS * 3 / 2;
        self.absent[own] = Absent { until_ms, volunteers: volunteers.clone() };
        for (heard, absent) in self.gateways.iter().zip(&self.absent) {
            if now_ms < heard.at_ms + GIVE_UP_MS {
                volunteers.retain(|it| absent.has(now_ms, it));
            }
        }
        volunteers
    }
}
