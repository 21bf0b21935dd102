//! What many gateways of one cell have together, and how the leader deals it out.

use hearthmesh_dispatch::{ABSENCES_EVERY_MS, Clock};
use hearthmesh_judge::UNSETTLED_MAX;
use hearthmesh_protocol::{RosterUpdate, VolunteerId};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::pool::{Pool, REAL};

/// Three, and one more where merged marks are used several times.
const ROUNDS_TO_SETTLE: usize = 4;

/// Has a gateway end all the attempts that it has room for, and gives their serials.
fn fill(pool: &mut Pool, gateway: usize) -> Vec<u64> {
    std::iter::from_fn(|| Some(pool.attempt(gateway, REAL).ok()?.serial)).take(200).collect()
}

/// Keeps these gateways busy for five seconds. Gives how many attempts they then have room for at once.
fn room_of_the_busy(pool: &mut Pool, busy: &[usize]) -> usize {
    let round = |_| {
        pool.now_ms += 100;
        (0..ROUNDS_TO_SETTLE).for_each(|_| pool.sync_all());
        let room = busy.iter().map(|it| fill(pool, *it).len()).sum();
        busy.iter().for_each(|it| _ = pool.clear_audits(*it));
        room
    };
    Vec::from_iter((0..50).map(round))[49]
}

#[test]
fn a_busy_gateway_has_about_half_the_limit_however_many_others_are_idle() {
    for gateways in [2, 4, 16] {
        let room = room_of_the_busy(&mut Pool::new(1, gateways, 1), &[1]);
        assert!(room >= 60, "{room} among {gateways}");
    }
}

#[test]
fn the_quota_follows_the_load_and_is_even_when_all_are_busy() {
    let mut pool = Pool::new(1, 16, 1);
    room_of_the_busy(&mut pool, &[3]);
    room_of_the_busy(&mut pool, &[9]);
    assert!(room_of_the_busy(&mut pool, &[9]) >= 60);
    let all = Vec::from_iter(0..16);
    (0..4).for_each(|_| _ = room_of_the_busy(&mut pool, &all));
    (0..ROUNDS_TO_SETTLE).for_each(|_| pool.sync_all());
    let room = Vec::from_iter(all.into_iter().map(|gateway| fill(&mut pool, gateway).len()));
    assert!(room.iter().all(|it| (8..=11).contains(it)), "{room:?}");
}

/// The load moves about, answers are lost, gateways stall and leaders change.
#[test]
fn all_gateways_together_never_have_more_unsettled_than_promise_2_allows() {
    const GATEWAYS: usize = 8;
    let mut most_of_one = 0;
    for seed in 0..4 {
        let (mut pool, mut rng) =
            (Pool::new(1, GATEWAYS, seed), StdRng::seed_from_u64(seed.into()));
        let (mut busy, mut stalled_until_ms) = (0, [0; GATEWAYS]);
        let mut unsettled: [Vec<u64>; GATEWAYS] = Default::default();
        for _ in 0..4_000 {
            pool.now_ms += rng.random_range(0..30);
            let (now_ms, gateway) = (pool.now_ms, rng.random_range(0..GATEWAYS));
            match rng.random_range(0..1_000) {
                _ if now_ms < stalled_until_ms[gateway] => continue,
                0..3 => busy = gateway,
                3..5 => stalled_until_ms[busy] = now_ms + rng.random_range(500..3_000),
                5..7 => pool.clock = Clock::new(pool.clock.term() + 1, GATEWAYS, now_ms),
                7..60 => {
                    let (_, progress) = pool.gateways[gateway].progress(now_ms);
                    pool.tell_leader(progress, RosterUpdate::Changes(Vec::new()));
                }
                _ => pool.sync(gateway),
            }
            if pool.gateways[gateway].is_auditing(now_ms)
                && (gateway == busy || rng.random_bool(0.05))
            {
                unsettled[gateway].extend(fill(&mut pool, gateway));
                pool.clear_audits(gateway);
            }
            for (it, serials) in pool.gateways.iter_mut().zip(&mut unsettled) {
                serials
                    .retain(|serial| it.is_audited(now_ms, *serial) && it.needs_tensors(*serial));
                most_of_one = most_of_one.max(serials.len());
            }
            let all: usize = unsettled.iter().map(Vec::len).sum();
            assert!(all <= UNSETTLED_MAX as usize, "{all} at {now_ms} ms of seed {seed}");
        }
    }
    assert!(most_of_one > 60, "no quota grew: {most_of_one}");
}

#[test]
fn gateways_use_all_kv_caches_between_them_and_take_over_those_of_the_dead() {
    let mut pool = Pool::new(40, 16, 1);
    for (gateway, id) in (0..16).flat_map(|it| (0..320).map(move |id| (it, VolunteerId(id)))) {
        pool.gateways[gateway].handle_sessions_max(id, Some(24));
    }
    let mut open = |gateway: usize| {
        let start = || pool.gateways[gateway].start(0, &mut { REAL }, &[]).ok();
        let sessions = Vec::from_iter(std::iter::from_fn(start));
        sessions.iter().for_each(|it| pool.gateways[gateway].abandon(it));
        sessions.len()
    };
    // One for each gateway at each volunteer would be 640.
    let sessions: usize = (0..16).map(&mut open).sum();
    assert!((800..=960).contains(&sessions), "{sessions}");

    for _ in 0..30 {
        pool.now_ms += 100;
        pool.sync(5);
    }
    assert_eq!(pool.gateways[5].volunteers().sessions_max(), 40 * 18);
}

#[test]
fn a_large_cell_at_its_usual_load_reports_at_the_slowest_pace() {
    let (mut pool, mut rng) = (Pool::new(20, 16, 1), StdRng::seed_from_u64(1));
    let mut reports = 0;
    while pool.now_ms < 20_000 {
        pool.now_ms += 20;
        let gateway = rng.random_range(0..16);
        pool.attempt(gateway, REAL).unwrap();
        pool.clear_audits(gateway);
        for gateway in 0..16 {
            if pool.gateways[gateway].next_progress_ms() <= pool.now_ms {
                pool.sync(gateway);
                reports += 1;
            }
        }
    }
    assert!(reports <= 16 * 4 * 20, "{reports}");
}

#[test]
fn a_volunteer_is_gone_only_if_every_live_gateway_misses_it() {
    let (mut pool, [cut_off, gone]) = (Pool::new(1, 3, 1), [1, 2].map(VolunteerId));
    let pass = |pool: &mut Pool, ms: u64, live: usize| {
        for _ in 0..ms / 500 {
            pool.now_ms += 500;
            (0..live).for_each(|gateway| pool.sync(gateway));
        }
        pool.clock.handle_absent(pool.now_ms, 0, vec![gone, cut_off])
    };
    assert_eq!(pass(&mut pool, 0, 3), []);
    assert_eq!(pool.clock.handle_absent(0, 1, vec![gone]), []);
    assert_eq!(pass(&mut pool, 3_000, 2), [gone], "the third gateway is down");
    assert_eq!(pass(&mut pool, 2 * ABSENCES_EVERY_MS, 2), [], "the second misses nobody now");
}
