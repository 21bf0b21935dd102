//! Whether there is room for one more unsettled attempt, and for its tensors.

use hearthmesh_judge::UNSETTLED_MAX;
use hearthmesh_protocol::{GATEWAYS_MAX, Route, VolunteerId};

use super::Dispatcher;
use crate::{attempts::Departure, settlement::Pressure, volunteers::Volunteer};
/// Fewer unsettled attempts than this meet at one volunteer by chance, and are no cause to report faster.
const CROWD_MIN: usize = 6;

const _: () = assert!(GATEWAYS_MAX <= UNSETTLED_MAX as usize, "every gateway needs a share");

impl Dispatcher {
    /// There is memory to keep the input and output of so many `rows` for audits.
    pub fn handle_memory(&mut self, rows: u64) {
        self.holdings.own_rows_max = Some(rows);
    }

    /// The same for the auditors, whose memory all gateways of the cell share.
    pub fn handle_auditors_memory(&mut self, rows: u64) {
        self.holdings.auditors_rows_max = Some(rows);
    }

    /// Whether an attempt could be audited, if only there were room for one more unsettled.
    pub(crate) fn lacks_room(&mut self, now_ms: u64, departure: &Departure) -> bool {
        self.is_auditing(now_ms)
            && departure.is_held(&self.volunteers)
            && (self.is_at_quota(&departure.route)
                || self.lacks_memory(now_ms, departure.payload.user, departure.rows))
    }

    /// Whether so many more `rows` of `user` cannot be kept. Then reports to the leader are sped up.
    pub(super) fn lacks_memory(&mut self, now_ms: u64, user: Option<u64>, rows: u32) -> bool {
        let lacks = !self.holdings.has_room(user, rows);
        if lacks {
            self.settlement.press(Pressure::Busy);
            self.lacked_memory_ms = Some(now_ms);
        }
        lacks
    }

    /// This gateway's part of all that its cell's gateways have together, which the leader deals out by load.
    pub fn share(&self) -> f64 {
        self.volunteers.share.size()
    }

    /// This gateway's share of the attempts through one volunteer that may be unsettled.
    pub(super) fn quota(&self) -> usize {
        self.quota.get() as usize
    }

    /// Its part, in the same proportion, of another `limit` that holds over all gateways.
    pub(super) fn by_quota(&self, limit: u64) -> u64 {
        limit * u64::from(self.quota.get()) / u64::from(UNSETTLED_MAX)
    }

    /// Whether anybody on `route` has used up the quota. Well before that, reports to the leader are sped up.
    fn is_at_quota(&mut self, route: &Route) -> bool {
        let (quota, settlement) = (self.quota(), &self.settlement);
        let has_used = |count| {
            let test = |id, it: &Volunteer| it.has_unsettled(count, || settlement.below(id));
            !self.volunteers.on(route, test).is_empty()
        };
        let crowd = CROWD_MIN.min(quota * 2 / 3);
        if !has_used(crowd.max(quota / 4)) {
            return false;
        }
        // Half, since a gateway that still has room holds the marks of one that has none.
        let (is_congested, is_full) = (has_used(crowd.max(quota / 2)), has_used(quota));
        self.settlement.press(if is_congested { Pressure::Congested } else { Pressure::Busy });
        is_full
    }

    /// Whether requests wait for settlement, and not only for KV caches.
    pub(super) fn is_short_of_room(&self, now_ms: u64) -> bool {
        let (half, settlement) = (self.quota() / 2, &self.settlement);
        let is_crowded = |id: VolunteerId| {
            self.volunteers
                .get(id)
                .is_some_and(|it| it.has_unsettled(half, || settlement.below(id)))
        };
        settlement.lacks_room_since(now_ms).is_some_and(|since_ms| {
            self.lacked_memory_ms >= Some(since_ms)
                || self.volunteers.seats().holders().any(is_crowded)
        })
    }

    /// Whether answers go out unverified since nothing settles, though there is a lease and an auditor.
    pub fn is_held_up(&self, now_ms: u64) -> bool {
        self.settlement.is_stuck(now_ms) && self.is_short_of_room(now_ms)
    }
}
