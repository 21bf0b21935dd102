use hearthmesh_model::Class;
use hearthmesh_protocol::{Address, Cell, RegisterUpdate, Stage, Terms, decode, digest_of, encode};

use super::{seating::*, *};

fn application(stage: usize, index: u32) -> Enrolment {
    let serial = (stage as u64) << 32 | u64::from(index);
    let stage = Stage::at(stage).unwrap();
    Enrolment {
        invitation: Terms { serial, stage, index: Some(index), formerly: None }.into(),
        key: PublicKey(digest_of("key", &serial)),
        class: Class::Bf16,
        address: Address::Tcp(String::new()),
    }
}

/// Enrols the last first, to show that the order does not matter.
fn pool(pipelines: u32) -> Membership {
    let mut pool = Membership::default();
    for index in (0..pipelines).rev() {
        (0..8).for_each(|stage| _ = pool.enrol(&application(stage, index), &[0; 32]));
    }
    pool
}

fn at(pool: &Membership, stage: usize, pipeline: usize) -> VolunteerId {
    pool.roster.seats[stage][pipeline].unwrap()
}

fn neighbours(pool: &Membership) -> impl Iterator<Item = (VolunteerId, VolunteerId)> {
    let rows = pool.roster.seats.windows(2);
    rows.flat_map(|rows| rows[0].iter().zip(&rows[1])).filter_map(|(a, b)| a.zip(*b))
}

fn run(pool: &mut Membership, for_ms: u64, mut each_second: impl FnMut(&Membership)) {
    for now_ms in (pool.now_ms..pool.now_ms + for_ms).step_by(1000) {
        pool.advance(now_ms, &digest_of("entropy", &now_ms));
        each_second(pool);
    }
}

#[test]
fn a_new_pool_sits_as_it_is_named_and_a_newcomer_takes_a_leavers_seat() {
    let mut pool = pool(6);
    run(&mut pool, ROUND_MS, |_| {});
    for (stage, pipeline) in (0..8).flat_map(|stage| (0..6).map(move |at| (stage, at))) {
        assert_eq!(pool.member(at(&pool, stage, pipeline)).unwrap().name.index, pipeline as u32);
    }
    pool.leave(at(&pool, 2, 1));
    assert_eq!(pool.enrol(&application(2, 6), &[0; 32]), Enrolled::Newcomer(at(&pool, 2, 1)));
}

/// Gives those that are forgotten meanwhile.
fn pass_hours(pool: &mut Membership, hours: u64) -> Vec<VolunteerId> {
    (0..hours).flat_map(|_| pool.advance(pool.now_ms + 3_600_000, &[0; 32])).collect()
}

#[test]
fn a_date_that_leaps_does_not_make_the_pool_forget_a_leaver() {
    let mut pool = pool(2);
    let id = at(&pool, 0, 0);
    pool.leave(id);
    for days in [1, 2, 400] {
        assert_eq!(pool.advance(pool.now_ms + days * FORGET_AFTER_MS, &[0; 32]), []);
    }
    assert_eq!([pass_hours(&mut pool, 20), pass_hours(&mut pool, 1)], [vec![], vec![id]]);
}

#[test]
fn an_invitation_and_its_key_are_bound_even_once_their_member_is_forgotten() {
    let mut pool = pool(2);
    let (id, own) = (at(&pool, 0, 0), application(0, 0));
    let version = pool.roster.version;
    assert_eq!((pool.enrol(&own, &[0; 32]), pool.roster.version), (Enrolled::Known(id), version));
    pool.leave(id);
    assert_eq!(
        pool.enrol(&Enrolment { class: Class::Fp32, ..own.clone() }, &[0; 32]),
        Enrolled::Reclassed(id)
    );
    pool.leave(id);
    assert_eq!(pass_hours(&mut pool, 24), [id]);
    assert_eq!(
        pool.enrol(&Enrolment { key: PublicKey([7; 32]), ..own.clone() }, &[0; 32]),
        Enrolled::Refused
    );
    assert_eq!(
        pool.enrol(&Enrolment { key: own.key, ..application(0, 9) }, &[0; 32]),
        Enrolled::Refused
    );
    let Enrolled::Newcomer(again) = pool.enrol(&own, &[0; 32]) else { panic!("it may come back") };
    assert!(again != id && pool.member(again).unwrap().name.index == 0);
}

/// Enrols newcomers that ask for these indices in a pool of two pipelines, and again in reverse.
fn check_names_after_a_restore(wanted: &[u32]) {
    let newcomer = |(place, index): (usize, &u32)| {
        let mut enrolment = application(0, 2 + place as u32);
        enrolment.invitation.terms.index = Some(*index);
        enrolment
    };
    let late: Vec<_> = wanted.iter().enumerate().map(newcomer).collect();
    let names = |order: Vec<&Enrolment>| {
        let mut restored = pool(2);
        order.into_iter().for_each(|enrolment| _ = restored.enrol(enrolment, &[0; 32]));
        Vec::from_iter(restored.roster.register.bound.values().map(|it| (it.key, it.name)))
    };
    assert!(names(late.iter().collect()) == names(late.iter().rev().collect()), "names moved");
}

#[test]
fn a_restored_ledger_gives_the_same_names_in_whatever_order_volunteers_come_back() {
    // Two ask for names that founders have, as after the operator has lost count.
    check_names_after_a_restore(&[2, 3, 0, 1]);
}

#[test]
fn two_invitations_for_one_name_keep_their_identities_in_a_restore() {
    let identities = |order: [u32; 2]| {
        let mut restored = pool(2);
        for mut enrolment in order.map(|it| application(0, it)) {
            enrolment.invitation.terms.index = Some(2);
            restored.enrol(&enrolment, &[0; 32]);
        }
        BTreeSet::from_iter(
            restored
                .roster
                .members
                .values()
                .map(|it| (it.holder_by_invitation().identity(), it.key)),
        )
    };
    assert_eq!(identities([2, 3]), identities([3, 2]));
}

#[test]
fn the_flagged_and_the_revoked_never_come_back() {
    let mut pool = pool(2);
    let flagged = at(&pool, 0, 0);
    pool.leave(flagged);
    pool.flag(flagged, Grounds::Exact);
    pool.revoke(
        Serial::Invitation(application(1, 0).invitation.terms.serial),
        Signature::default(),
    );
    pool.revoke(
        Serial::Invitation(application(1, 5).invitation.terms.serial),
        Signature::default(),
    );
    for hours in [0, 48] {
        pass_hours(&mut pool, hours);
        for (stage, index) in [(0, 0), (1, 0), (1, 5)] {
            assert_eq!(pool.enrol(&application(stage, index), &[0; 32]), Enrolled::Refused);
        }
    }
    assert!(pool.roster.is_flagged(flagged));
    assert_eq!(pool.roster.seats.iter().flatten().flatten().count(), 2 * 8 - 2);
}

#[test]
fn dealing_is_gradual_and_mixes_the_pool_and_separations_expire() {
    let mut pool = pool(41);
    let pairs: Vec<_> = neighbours(&pool).step_by(3).collect();
    pairs.iter().for_each(|&(upstream, downstream)| assert!(pool.separate(upstream, downstream)));
    let (watched, mut met, mut version) = (at(&pool, 0, 0), BTreeSet::new(), pool.roster.version);
    run(&mut pool, 60 * ROUND_MS, |pool| {
        assert_eq!(
            pool.roster.seats.iter().flatten().flatten().collect::<BTreeSet<_>>().len(),
            328
        );
        assert!(pool.roster.version - std::mem::replace(&mut version, pool.roster.version) < 64);
        met.extend(neighbours(pool).filter(|pair| pair.0 == watched));
    });
    assert!(met.len() > 20, "met only {} of 41", met.len());
    assert_eq!(pool.roster.separated.len(), pairs.len());
    let hours_left = (SEPARATION_MS - pool.now_ms).div_ceil(3_600_000);
    pass_hours(&mut pool, hours_left);
    assert!(pool.roster.separated.is_empty());
}

#[test]
fn a_date_that_leaps_ends_no_separation() {
    let mut pool = pool(3);
    pool.separate(at(&pool, 0, 0), at(&pool, 1, 0));
    pool.advance(pool.now_ms + 2 * SEPARATION_MS, &[0; 32]);
    let hours = [SEPARATION_MS / 3_600_000 - 2, 1];
    let left = hours.map(|hours| {
        pass_hours(&mut pool, hours);
        pool.roster.separated.len()
    });
    assert_eq!(left, [1, 0]);
}

/// Users and neighbours can bring separations about, and one with no neighbour left gets no work.
#[test]
fn nobody_is_kept_from_more_than_half_of_a_stage_and_the_latest_separations_stand() {
    let mut pool = pool(5);
    let victim = at(&pool, 3, 0);
    let [before, after] = [2, 4].map(|stage| [0, 1, 2, 3, 4].map(|it| at(&pool, stage, it)));
    for (upstream, downstream) in before.into_iter().zip(after) {
        assert!(pool.separate(upstream, victim) && pool.separate(victim, downstream));
    }
    let latest = [3, 4].map(|it| [(before[it], victim), (victim, after[it])]);
    assert_eq!(pool.roster.separated, latest.into_iter().flatten().collect());
}

#[test]
fn a_shrunken_pool_closes_ranks() {
    let mut pool = pool(9);
    for (stage, step) in (0..8).flat_map(|stage| (0..4).map(move |step| (stage, step))) {
        pool.leave(at(&pool, stage, (stage + 2 * step) % 8));
    }
    run(&mut pool, ROUND_MS + 2000, |_| {});
    assert_eq!((pool.roster.all_pipelines(), neighbours(&pool).count()), (5, 5 * (8 - 1)));
}

#[test]
fn followers_and_restored_replicas_keep_up() {
    let mut pool = pool(40);
    let mut restored: Membership = decode(&encode(&pool)).unwrap();
    let (mut follower, first_version) = (pool.roster.clone(), pool.roster.version);
    run(&mut pool, 50 * ROUND_MS, |pool| match pool.since(follower.version) {
        RosterUpdate::Changes(changes) => changes.into_iter().for_each(|c| follower.apply(c)),
        RosterUpdate::Whole(_) => panic!("it is only a second behind"),
    });
    run(&mut restored, 50 * ROUND_MS, |_| {});
    assert!(follower == pool.roster && restored == pool);
    for version in [0, first_version, pool.roster.version + 1] {
        assert!(matches!(pool.since(version), RosterUpdate::Whole(_)));
    }
}

#[test]
fn each_cell_is_dealt_by_itself_and_nobody_ever_sits_in_another() {
    let (mut pool, cell_of) = (Membership::default(), |index| Cell::in_turn(index as usize, 3));
    for (index, stage) in (0..30).flat_map(|index| (0..8).map(move |stage| (index, stage))) {
        let enrolment = application(stage, index);
        let Terms { serial, stage, .. } = enrolment.invitation.terms;
        let invitation = Terms::named(serial, Name { stage, index }, cell_of(index)).into();
        pool.enrol(&Enrolment { invitation, ..enrolment }, &[0; 32]);
    }
    let mut met = BTreeSet::new();
    run(&mut pool, 40 * ROUND_MS, |pool| {
        met.extend(neighbours(pool));
        for (cell, seats) in Cell::all(3).map(|it| (it, pool.roster.seats_in(it))) {
            assert_eq!((seats.pipelines(), seats.holders().count()), (10, 80));
            assert!(seats.holders().all(|id| cell_of(pool.member(id).unwrap().name.index) == cell));
        }
    });
    assert!(met.len() > 3 * 7 * 10 * 10 * 9 / 10, "only {} pairs have met", met.len());
}

#[test]
fn a_register_follows_by_its_changes_alone_and_notices_another_history() {
    let (mut pool, mut restored) = (pool(6), pool(6));
    pool.enrol(&application(0, 6), &[0; 32]);
    restored.enrol(&application(1, 6), &[0; 32]);
    let had = pool.roster.register.clone();
    pool.enrol(&application(0, 7), &[0; 32]);
    run(&mut pool, 2 * ROUND_MS, |_| {});
    pool.revoke(Serial::Token(1), Signature::default());

    let changes = pool.register_since(had.version).unwrap();
    assert_eq!(changes.len(), 2);
    let update = RegisterUpdate::Changes(changes, pool.roster.register.digest());
    assert_eq!(had.updated(update.clone()), Some(pool.roster.register.clone()));
    assert_eq!(restored.roster.register.updated(update), None);
    run(&mut pool, 300 * ROUND_MS, |_| {});
    assert_eq!(pool.register_since(had.version), None);
}
