//! A machine that serves several stages is one node to a gateway too.

use hearthmesh_dispatch::NoRoute;
use hearthmesh_judge::UNSETTLED_MAX;
use hearthmesh_model::Class;
use hearthmesh_protocol::{Binding, BindingState, Cell, Change, Terms, VolunteerId};

use crate::pool::{CANARY, Pool, REAL, clean, hit, seat, stage};

/// Makes one machine of these `names`.
fn join(pool: &mut Pool, names: [VolunteerId; 2]) {
    for id in names {
        let (name, key) = (pool.roster.members[&id].name, pool.roster.members[&id].key);
        let terms = Terms::named(name.serial_on_machine(names[0].0), name, Cell::FIRST);
        let (class, state) = (Class::Exact, BindingState::Unsigned);
        pool.roster.apply(Change::Bind(Binding { terms, key, member: id, name, class, state }));
    }
    pool.sync_all();
}

/// Leaves only `pipeline` to be routed through.
fn use_only(pool: &mut Pool, pipeline: u32) {
    for (id, _) in pool.roster.members.clone() {
        pool.gateways.iter_mut().for_each(|it| it.handle_reachable(id, id.0 / 8 == pipeline));
    }
}

#[test]
fn routes_take_a_machines_stages_together_unless_they_are_separated() {
    let (mut pool, machine) = (Pool::new(4, 1, 1), [seat(3, 0), seat(4, 2)]);
    join(&mut pool, machine);
    let together = |pool: &mut Pool| {
        let routes = (0..200).map(|_| pool.smooth_attempt(REAL).0.route);
        let through = routes.filter(|it| machine.iter().any(|id| it.contains(id)));
        Vec::from_iter(through.map(|it| it[2..4] == machine))
    };
    let met = together(&mut pool);
    assert!(met.len() > 25 && met.iter().all(|it| *it), "{met:?}");
    pool.roster.apply(Change::Separate(machine[0], machine[1]));
    pool.sync_all();
    let met = together(&mut pool);
    assert!(met.len() > 50 && !met.contains(&true), "{met:?}");
}

#[test]
fn a_slow_audit_through_one_stage_holds_back_its_whole_machine() {
    for is_machine in [false, true] {
        let mut pool = Pool::new(2, 2, 1);
        if is_machine {
            join(&mut pool, [seat(3, 0), seat(4, 1)]);
        }
        use_only(&mut pool, 0);
        pool.attempt(0, CANARY).unwrap();
        use_only(&mut pool, 1);
        let sent = (0..UNSETTLED_MAX).take_while(|_| {
            pool.clear_audits(1);
            pool.sync_all();
            pool.attempt(1, REAL).map_err(|why| assert_eq!(why, NoRoute::Congested)).is_ok()
        });
        assert_eq!(sent.count() as u32, UNSETTLED_MAX >> u32::from(is_machine));
    }
}

#[test]
fn a_machines_stages_share_its_room_for_unsettled_requests() {
    let mut pool = Pool::new(2, 1, 1);
    join(&mut pool, [seat(3, 0), seat(4, 1)]);
    let sent = [0, 1].map(|pipeline| {
        use_only(&mut pool, pipeline);
        (0..100).take_while(|_| pool.attempt(0, REAL).is_ok()).count() as u32
    });
    assert_eq!(sent, [100, UNSETTLED_MAX - 100]);
}

#[test]
fn a_hit_on_one_stage_has_the_other_checked_before_the_ledger_says_so() {
    let mut pool = Pool::new(2, 1, 1);
    join(&mut pool, [seat(3, 0), seat(4, 1)]);
    use_only(&mut pool, 0);
    pool.attempt(0, CANARY).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    let mut findings = clean(&order);
    findings.hops[2].outcome = hit(stage(3));
    pool.gateways[0].handle_findings(0, &order, Some(findings));
    pool.clear_audits(0);
    use_only(&mut pool, 1);
    for _ in 0..20 {
        let serial = pool.attempt(0, REAL).unwrap().serial;
        let orders = pool.clear_audits(0);
        assert!(orders.iter().any(|it| it.serial == serial && it.scope.hops.contains(stage(4))));
    }
}
