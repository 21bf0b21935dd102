//! Asks volunteers to open an attempt, as [`Gathering`] directs.
//!
//! Invariants:
//! - A tensor is taken only if it has the digest that was signed for it. Showing another one is the
//!   same as showing none.
//! - Silence counts against volunteers only if this auditor can reach some volunteer. That may be
//!   any, or a route could get its attempts written off by keeping silent together.
//! - Nor does the time for which this auditor was itself paused: their answers may lie unread.
//! - In a recheck, a volunteer that is still sending is not silent. It has as long as one that is away.

mod calls;
mod redo;

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use hearthmesh_dispatch::Gathering;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Digest, Stage, StageSet, Ticket, Trail,
    message::{AuditJob, OPENING_BYTES_PER_S, Open, Opening, Scope},
};
use hearthmesh_transport::Wire;
use tokio::time::{Instant, timeout_at};

pub(super) use self::calls::reaches_any;
use self::calls::{open_patiently, open_within};
use super::volunteers::Volunteers;

/// A volunteer has this long to open, and the time that the tensors take on a slow uplink.
const OPEN_TIMEOUT: Duration = Duration::from_millis(1_500);
/// How much longer it has in a recheck.
const RECHECK_TIMEOUT: Duration = Duration::from_secs(20);
/// After this part of that time, its neighbours are asked as well.
const HEDGE_PART: u32 = 4;

/// What could be had of an attempt's tensors.
pub(super) struct Gathered {
    pub(super) tensors: Vec<Option<Tensor>>,
    pub(super) unopened: StageSet,
    pub(super) withheld: StageSet,
    pub(super) late: StageSet,
    /// See [`PartEnd::lost`](hearthmesh_protocol::message::PartEnd::lost).
    pub(super) lost: StageSet,
}

impl Gathered {
    pub(super) fn tensors_of(&self, stage: Stage) -> Option<(&Tensor, &Tensor)> {
        self.tensor(stage.position()).zip(self.tensor(stage.position() + 1))
    }

    /// Takes tensor `at` from another source than its holders, whose silence then hides nothing.
    pub(super) fn infer(&mut self, at: usize, tensor: Tensor) {
        self.tensors[at].get_or_insert(tensor);
        self.withheld = self.withheld.without(StageSet::at(at.saturating_sub(1)..at));
    }

    /// The input of the stage at `position`, or past the last stage, its output.
    pub(super) fn tensor(&self, position: usize) -> Option<&Tensor> {
        self.tensors[position].as_ref()
    }
}

/// None if this auditor seems to be the one that is cut off. A test's `wire` may pad the tensors.
pub(super) async fn gather(
    volunteers: &Volunteers,
    job: &AuditJob,
    wire: Option<&dyn Wire>,
) -> Option<Gathered> {
    let AuditJob { trail, scope, part, input, output, .. } = job;
    let (ticket, ran) = (&trail.ticket, trail.signed_hops.len().min(trail.ticket.route.len()));
    let mut tensors: Vec<_> = vec![None; ticket.route.len() + 1];
    (tensors[ran], tensors[0]) = (output.clone(), input.clone());
    // The session's two ends are for its first part and its last.
    let own = Scope { answer: scope.answer && part.stages.end >= ran, ..*scope };
    let has_input = input.is_some() || part.stages.start > 0;
    let mut gathering = Gathering::new(own, ran, has_input, output.is_some());
    for (at, shown) in part.shown.0.iter().enumerate().take(ran + 1) {
        if keep(trail, &mut tensors, at, shown.clone()) {
            gathering.handle_tensor(at);
        }
    }

    let limit = time_to_open(ticket, wire.map_or(1.0, Wire::padding));
    let hedge = limit / HEDGE_PART;
    let (mut hedge_at, mut late_at, mut late) =
        (Some(Instant::now() + hedge), None, StageSet::NONE);
    let limit = if scope.patient { limit + RECHECK_TIMEOUT } else { limit };
    let (mut asks, mut asked) = (gathering.first_asks(), FuturesUnordered::new());
    let mut silent = StageSet::NONE;
    while !gathering.is_complete() {
        while let Some(ask) = asks.pop() {
            let key = ticket.route[ask.stage.position()].key;
            if volunteers.link(key).is_none() {
                asks.extend(gathering.ask_around(ask.stage));
            }
            let (request, rows) = (ticket.request, ticket.rows);
            let wanted = Open { request, rows, input: ask.input, output: ask.output };
            asked.push(async move {
                let opening = match scope.patient {
                    true => open_patiently(volunteers, key, wanted, limit).await,
                    false => open_within(volunteers, key, wanted, limit).await,
                };
                (ask, opening)
            });
        }
        let answered = match hedge_at {
            Some(at) => timeout_at(at, asked.next()).await,
            None => Ok(asked.next().await),
        };
        match answered {
            Ok(Some((ask, opening))) => {
                if opening.is_none() {
                    silent.insert(ask.stage);
                }
                if late_at.is_some_and(|at| Instant::now() > at) {
                    late = late.union(gathering.awaited());
                }
                let Opening { input, output } = opening.unwrap_or_default();
                let at = ask.stage.position();
                let input = keep(trail, &mut tensors, at, input);
                let output = keep(trail, &mut tensors, at + 1, output);
                if !gathering.handle_opening(ask, input, output) {
                    asks = gathering.ask_around(ask.stage);
                }
            }
            Ok(None) => break,
            Err(_) => {
                late = gathering.awaited();
                (hedge_at, late_at) = (None, Some(Instant::now() + hedge));
                asks = scope.openers.iter().flat_map(|stage| gathering.ask_around(stage)).collect();
            }
        }
    }
    let mut lost = StageSet::NONE;
    if scope.is_recheck() {
        let missing = (1..=ran).filter(|at| !gathering.has_tensor(*at)).collect();
        lost = redo::fill_in(volunteers, job, (&mut tensors, missing), (silent, limit)).await;
        (0..=ran).filter(|at| tensors[*at].is_some()).for_each(|at| gathering.handle_tensor(at));
    }
    let has_consequences = scope.due || scope.patient;
    if !silent.is_empty()
        && has_consequences
        && !gathering.is_complete()
        && !reaches_any(volunteers).await
    {
        return None;
    }
    tensors.iter_mut().flatten().for_each(|tensor| tensor.rewinds = ticket.rewinds.clone());
    let (unopened, withheld) = (gathering.unopened(), gathering.withheld());
    Some(Gathered { tensors, unopened, withheld, late, lost })
}

fn time_to_open(ticket: &Ticket, padding: f64) -> Duration {
    let bytes = 2.0 * f64::from(ticket.rows) * f64::from(ticket.width) * size_of::<f32>() as f64;
    OPEN_TIMEOUT + Duration::from_secs_f64(padding * bytes / OPENING_BYTES_PER_S)
}

/// Keeps `shown` as tensor `at`, if it is the one that was signed for.
fn keep(trail: &Trail, tensors: &mut [Option<Tensor>], at: usize, shown: Option<Tensor>) -> bool {
    let signed = match at.checked_sub(1) {
        Some(sender) => trail.signed_hops.get(sender).map(|signed_hop| signed_hop.output),
        None => trail.ticket.input,
    };
    let genuine =
        shown.filter(|shown| trail.ticket.fits(shown) && Some(Digest::of(shown)) == signed);
    genuine.map(|tensor| tensors[at] = Some(tensor)).is_some()
}
