//! Look-backs are rationed: whoever brings one about cannot keep the auditors from their other work.

use hearthmesh_dispatch::AuditOrder;
use hearthmesh_protocol::{Cause, Stage, Standing, VolunteerId};

use crate::pool::{CANARY, Pool, REAL, clean, seat};

/// A pool with so many settled `attempts`, in which these volunteers are then looked back on.
fn looking_back(pipelines: u32, attempts: usize, suspects: &[VolunteerId]) -> Pool {
    let mut pool = Pool::new(pipelines, 1, 1);
    (0..attempts).for_each(|_| drop(pool.smooth_attempt(REAL)));
    (0..2).for_each(|_| pool.sync_all());
    suspects.iter().for_each(|id| pool.amend(*id, |it| it.orders.look_backs += 1));
    pool.sync_all();
    pool
}

fn started(pool: &mut Pool) -> Vec<AuditOrder> {
    std::iter::from_fn(|| pool.gateways[0].poll_audit()).collect()
}

#[test]
fn a_look_back_covers_the_last_256_hops_and_no_more() {
    let orders = looking_back(1, 2_000, &[seat(3, 0)]).clear_audits(0);
    let oldest = orders.iter().map(|order| order.serial).min().unwrap();
    assert!((2_000 - 256..2_000 - 250).contains(&oldest), "{oldest}");
    assert!(orders.is_sorted_by_key(|order| u64::MAX - order.serial), "the newest come first");
}

#[test]
fn settled_hops_are_looked_back_on_eight_at_a_time_and_hold_up_no_other_audit() {
    let mut pool = looking_back(1, 2_000, &[seat(3, 0), seat(6, 0)]);
    let first = started(&mut pool);
    assert_eq!(first.len(), 8);
    pool.attempt(0, CANARY).unwrap();
    assert_eq!(started(&mut pool).iter().map(|it| it.cause).collect::<Vec<_>>(), [Cause::Injected]);
    pool.gateways[0].handle_findings(0, &first[0], Some(clean(&first[0])));
    assert_eq!(started(&mut pool).len(), 1);
}

#[test]
fn a_look_back_ends_with_the_verdict() {
    let mut pool = looking_back(1, 2_000, &[seat(3, 0)]);
    assert!(pool.gateways[0].audit_backlog() > 200);
    pool.amend(seat(3, 0), |it| it.standing = Standing::Flagged);
    pool.sync_all();
    assert_eq!((started(&mut pool).len(), pool.gateways[0].audit_backlog()), (0, 0));
}

#[test]
fn look_backs_on_the_whole_pool_fill_a_bounded_queue_and_cost_no_request_its_audit() {
    let everyone = (0..16).flat_map(|pipeline| Stage::all(8).map(move |it| (it, pipeline)));
    let everyone: Vec<_> = everyone.map(|(it, at)| seat(it.position() as u8 + 1, at)).collect();
    let mut pool = looking_back(16, 4_096, &everyone);
    assert_eq!(pool.gateways[0].audit_backlog(), 16_384);
    let serial = pool.attempt(0, CANARY).unwrap().serial;
    assert!(pool.gateways[0].is_audited(0, serial) && started(&mut pool)[0].serial == serial);
}

#[test]
fn volunteers_are_told_to_drop_only_hops_that_no_audit_can_ask_for() {
    let (mut pool, mut began_ms) = (Pool::new(8, 8, 1), Vec::new());
    let given_up = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
    pool.gateways[0].abandon(&given_up);
    for _ in 0..1_000 {
        pool.now_ms += 500;
        pool.sync_all();
        began_ms.push(pool.now_ms);
        pool.smooth_attempt(REAL);
    }
    let gateway = &mut pool.gateways[0];
    let needed_ms = gateway.start(pool.now_ms, &mut { REAL }, &[]).unwrap().needed_ms;
    let oldest_ms = began_ms[gateway.forgotten_below() as usize];
    assert!((oldest_ms - 6_000..=oldest_ms).contains(&needed_ms), "{needed_ms} {oldest_ms}");
    // Its volunteers have begun too few hops to have pushed it out, but have been told to drop it.
    let (serial, _) =
        gateway.end(pool.now_ms, &given_up, hearthmesh_dispatch::Ending::Complete).unwrap();
    assert!(!gateway.is_audited(pool.now_ms, serial));
}

/// Sends so many requests beside one whose step is slow, and gives whether that one is then audited.
fn is_audited_after(pipelines: u32, others: usize) -> bool {
    let mut pool = Pool::new(pipelines, 8, 1);
    let slow = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
    for _ in 0..others {
        pool.now_ms += 100;
        pool.sync_all();
        pool.smooth_attempt(REAL);
    }
    let gateway = &mut pool.gateways[0];
    assert_eq!(gateway.start(pool.now_ms, &mut { REAL }, &[]).unwrap().needed_ms, 0);
    let (serial, _) =
        gateway.end(pool.now_ms, &slow, hearthmesh_dispatch::Ending::Complete).unwrap();
    gateway.is_audited(pool.now_ms, serial)
}

#[test]
fn nobody_is_told_to_drop_the_hops_of_an_attempt_that_is_still_out() {
    assert!(is_audited_after(8, 1_000));
}

/// One chunk can take a large model minutes.
#[test]
fn a_slow_step_is_audited_though_no_attempt_has_ended_before_it() {
    let mut pool = Pool::new(8, 8, 1);
    let slow = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
    for _ in 0..200 {
        pool.now_ms += 500;
        pool.sync_all();
    }
    let gateway = &mut pool.gateways[0];
    let (serial, _) =
        gateway.end(pool.now_ms, &slow, hearthmesh_dispatch::Ending::Complete).unwrap();
    assert!(gateway.is_audited(pool.now_ms, serial));
}
