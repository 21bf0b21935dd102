//! An auditor: it gathers an attempt's tensors by the production rule, and scores each hop.

use std::cmp::Reverse;

use hearthmesh_dispatch::{Ask, Gathering};
use hearthmesh_model::Class;
use hearthmesh_protocol::{Findings, StageSet, message::Scope};

use super::{
    attempt::Attempt,
    events::{MS, SECOND},
    pool::Pool,
    uplink::Upload,
};
use crate::{cheater::Reply, lines::with_headers, scenario::Node};

/// How long an auditor waits for a volunteer that says nothing.
pub const OPENING_DEADLINE_US: u64 = 2 * SECOND;
/// Where uplinks are limited, it adds the time of two tensors on one of so many bytes a microsecond.
const SLOW_UPLINK_BYTES_PER_US: u64 = 1;
/// After this part of that time, it asks the neighbours too.
const HEDGE_PART: u64 = 4;
/// The time of an audit, beside its arithmetic.
const AUDIT_US: u64 = MS;
/// The weights that an auditor applies to a row in a microsecond.
const WEIGHTS_PER_US: f64 = 6.0 * 256.0 * 256.0 / 10.0;

/// How long the audit takes, and what it finds. The `gateway` may still hold the attempt's two ends.
pub fn audit(
    pool: &mut Pool,
    attempt: &Attempt,
    scope: Scope,
    (gateway, holds_ends): (usize, bool),
) -> (u64, Findings) {
    // A language model's tokens are kept for as long as their attempt is remembered.
    let has_input = holds_ends || pool.scenario.pool.model.is_some();
    if scope.from_tokens && has_input {
        return audit_from_tokens(pool, attempt, scope);
    }
    let mut gathering = Gathering::new(scope, attempt.ran, has_input, holds_ends);
    let (mut asks, mut answers) = (gathering.first_asks(), Vec::new());
    let is_limited = pool.volunteers[attempt.route[0]].uplink.is_some();
    let bytes = 2 * u64::from(attempt.sent_rows) * pool.lines.row_bytes(Class::Exact) as u64;
    let deadline_us =
        OPENING_DEADLINE_US + if is_limited { bytes / SLOW_UPLINK_BYTES_PER_US } else { 0 };
    let (mut waited_us, mut hedge_us, mut late) =
        (0, Some(deadline_us / HEDGE_PART), StageSet::NONE);
    while !gathering.is_complete() {
        for ask in asks.drain(..) {
            let (wait_us, input, output) =
                open(pool, attempt, gateway, ask).unwrap_or((deadline_us, false, false));
            answers.push(match wait_us <= deadline_us || scope.patient {
                true => (waited_us + wait_us, ask, input, output),
                false => (waited_us + deadline_us, ask, false, false),
            });
        }
        answers.sort_by_key(|(at_us, ..)| Reverse(*at_us));
        let Some(&(at_us, ask, input, output)) = answers.last() else { break };
        if let Some(hedge_us) = hedge_us.take_if(|hedge_us| *hedge_us < at_us) {
            (waited_us, late) = (hedge_us, gathering.awaited());
            asks.extend(scope.openers.iter().flat_map(|it| gathering.ask_around(it)));
            continue;
        }
        answers.pop();
        waited_us = at_us;
        if waited_us > 2 * deadline_us / HEDGE_PART {
            late = late.union(gathering.awaited());
        }
        if !gathering.handle_opening(ask, input, output) {
            asks = gathering.ask_around(ask.stage);
        }
    }

    let by_hash = judge_by_hash(attempt, scope, &mut gathering);
    let shown = scope.hops.iter().filter(|it| gathering.can_recompute(*it));
    let seen = by_hash.union(shown.collect());
    let found = pool.meter.examine(attempt, &pool.volunteers.arithmetics(attempt), scope, seen);
    let (unopened, withheld) = (gathering.unopened(), gathering.withheld());
    let work_us = recompute(pool, attempt, seen.iter().count());
    (AUDIT_US + waited_us + work_us, Findings { unopened, withheld, late, ..found })
}

/// Runs a route that is all `exact` from its first stage to its first hit, and asks nobody.
fn audit_from_tokens(pool: &mut Pool, attempt: &Attempt, scope: Scope) -> (u64, Findings) {
    let last = scope.hops.iter().last().filter(|_| !scope.answer);
    let end = last.map_or(attempt.ran, |stage| stage.position() + 1);
    let (run, arithmetics) = (StageSet::first(end), pool.volunteers.arithmetics(attempt));
    let mut found = pool.meter.examine(attempt, &arithmetics, Scope { hops: run, ..scope }, run);
    let hit = found.hits().iter().next();
    let reached = hit.map_or(end, |stage| stage.position() + 1);
    found.hops.truncate(reached);
    found.hops.retain(|hop| scope.hops.contains(hop.stage) || hit == Some(hop.stage));
    (AUDIT_US + recompute(pool, attempt, reached), found)
}

/// Counts so many `hops` as recomputed, and gives the time that takes.
fn recompute(pool: &mut Pool, attempt: &Attempt, hops: usize) -> u64 {
    pool.scorecard.report.hops.recomputed_by_trusted += hops as u64;
    let rows = (hops * attempt.job.input.rows) as f64;
    (pool.meter.stock.stage_weights / WEIGHTS_PER_US * rows) as u64
}

/// The hops in `exact` whose inputs are known. One that is right has the reference's output, which is then known too.
fn judge_by_hash(attempt: &Attempt, scope: Scope, gathering: &mut Gathering) -> StageSet {
    let is_right = |at| attempt.is_exact(at) && attempt.altered_at(at).is_none();
    let mut judged = StageSet::NONE;
    for stage in scope.hops.intersection(attempt.exact).iter() {
        let at = stage.position();
        if gathering.has_tensor(at) || gathering.has_tensor(0) && (0..at).all(is_right) {
            judged.insert(stage);
            if is_right(at) {
                (at..=at + 1).for_each(|at| gathering.handle_tensor(at));
            }
        }
    }
    judged
}

/// How long a volunteer takes to answer, and whether it shows the input and output that it signed. None if it
/// is silent.
fn open(pool: &mut Pool, attempt: &Attempt, gateway: usize, ask: Ask) -> Option<(u64, bool, bool)> {
    let (at, id) = (ask.stage.position(), attempt.route[ask.stage.position()]);
    let volunteer = &pool.volunteers[id];
    if !volunteer.answers() {
        return volunteer.is_dead().then_some((0, false, false));
    }
    let cheater = volunteer.cheater.map(|index| &mut pool.cheaters.0[index]);
    let reply = cheater.map_or(Reply::Show, |it| it.handle_open(attempt.request));
    let shows = volunteer.holds(attempt, gateway) && reply != Reply::Withhold;

    let mut auditors = pool.scenario.pool.indices_in(volunteer.cell, pool.auditors.len());
    let lot = usize::from(attempt.request.0[1]) % auditors.len();
    let auditor = Node::Auditor(auditors.nth(lot)?);
    let delay_us = volunteer.delay_us + pool.apart_us(Node::Volunteer(volunteer.name), auditor);
    let tensors = usize::from(shows && ask.input) + usize::from(shows && ask.output);
    let bytes = with_headers(
        tensors * attempt.sent_rows as usize * pool.row_bytes(id, attempt.is_exact(at)),
    );
    let upload_us = volunteer.uplink.as_ref().map_or(0, |it| it.forecast_us(auditor, bytes as f64));
    let wait_us = 2 * delay_us + volunteer.health.opening_us + upload_us;
    pool.scorecard.handle_sent(bytes, 0);
    pool.handle_upload(id, Upload { to: auditor, bytes: bytes as f64, arrival: None });
    Some((wait_us, shows && ask.input, shows && ask.output && reply != Reply::Lie))
}
