//! When a gateway moves machines, in virtual time.

use std::{collections::HashSet, ops::Range, sync::Arc};

use hearthmesh_dispatch::placement::{Applicant, Demand, Placer, Size, View};
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Address, Binding, BindingState, Member, Name, Orders, PublicKey, Roster, Stage, Standing,
    VolunteerId,
    placed::{LinkTerms, LinkUse},
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const DEMAND: Demand = Demand { fixed_bytes: 5 << 30, layers: 4 };
const SMALL: Demand = Demand { fixed_bytes: 50 << 20, ..DEMAND };

/// What a machine remembers.
#[derive(Clone, Copy)]
struct Machine {
    claim: LinkUse,
    last: Option<Stage>,
}

struct Pool {
    placer: Placer,
    roster: Roster,
    online: HashSet<VolunteerId>,
    machines: Vec<Machine>,
    /// How many stages each machine serves. It is listed once for each.
    run: usize,
    has_majority: bool,
    /// Whether those who ask say that their downloads get on.
    are_arriving: bool,
    now_ms: u64,
}

impl Pool {
    /// Equal machines, of which number `n` is in the stage at `n % stages`.
    fn new(stages: usize, machines: usize) -> Self {
        Self::of_runs(stages, machines, 1)
    }

    /// The same, where each `run` numbers in a row are one machine's stages.
    fn of_runs(stages: usize, machines: usize, run: usize) -> Self {
        let link = LinkTerms::new(7, 100);
        let machine =
            |n| Machine { claim: link.claim([(n / run) as u8; 32]).at_offset(n % run), last: None };
        let mut pool = Self {
            placer: Placer::new(vec![DEMAND; stages]),
            roster: Roster::default(),
            online: HashSet::new(),
            machines: (0..machines).map(machine).collect(),
            run,
            has_majority: true,
            are_arriving: false,
            now_ms: 0,
        };
        for machine in 0..machines {
            assert_eq!(pool.join(machine), machine % stages);
        }
        pool.wait(1, &Vec::from_iter(0..machines));
        pool
    }

    fn ask(&mut self, machine: usize) -> (LinkUse, Stage) {
        let Machine { claim, last } = self.machines[machine];
        let view = View {
            roster: &self.roster,
            online: &|| self.online.clone(),
            has_majority: self.has_majority,
            now_ms: self.now_ms,
        };
        let applicant = Applicant {
            claim,
            last,
            size: Size::of(20 << 30),
            stages: self.run,
            is_arriving: self.are_arriving,
        };
        self.placer.handle_offer(view, applicant, |_, _| Ok(())).unwrap().unwrap()
    }

    /// Gives the position of the stage in which it is enrolled.
    fn join(&mut self, machine: usize) -> usize {
        let (claim, stage) = self.ask(machine);
        self.machines[machine] = Machine { claim, last: Some(stage) };
        let (terms, name) = (claim.terms(stage), Name { stage, index: machine as u32 });
        let (key, class) = (PublicKey([machine as u8; 32]), Class::Exact);
        let member = VolunteerId(self.roster.members.len().try_into().unwrap());
        let binding = Binding { terms, key, member, name, class, state: BindingState::Unsigned };
        Arc::make_mut(&mut self.roster.register).bound.entry(terms.serial).or_insert(binding);
        let member = Member {
            name,
            key,
            invitation: terms.serial,
            class,
            address: Address::Tcp("home:7500".into()),
            standing: Standing::Serving,
            orders: Orders::default(),
        };
        self.roster.members.insert(self.id(machine), member);
        self.online.insert(self.id(machine));
        stage.position()
    }

    fn id(&self, machine: usize) -> VolunteerId {
        let Machine { claim, last } = self.machines[machine];
        self.roster.register.bound[&claim.terms(last.unwrap()).serial].member
    }

    fn crash(&mut self, machine: usize) {
        self.online.remove(&self.id(machine));
    }

    fn leave(&mut self, machine: usize) {
        self.crash(machine);
        let id = self.id(machine);
        self.roster.members.get_mut(&id).unwrap().standing = Standing::Away;
    }

    /// The `asking` ask each second and stay where they are. Gives the positions that they were last told.
    fn wait(&mut self, seconds: usize, asking: &[usize]) -> Vec<usize> {
        let mut told = Vec::new();
        for _ in 0..seconds {
            self.now_ms += 1_000;
            told = asking.iter().map(|machine| self.ask(*machine).1.position()).collect();
        }
        told.sort_unstable();
        told
    }
}

#[test]
fn nobody_is_moved_until_the_majority_is_back() {
    let mut pool = Pool::new(2, 3);
    pool.has_majority = false;
    pool.crash(1);
    for _ in 0..60 {
        assert_eq!(pool.wait(1, &[0, 2]), [0, 0]);
    }
    pool.has_majority = true;
    assert_eq!(pool.wait(12, &[0, 2]), [0, 1]);
}

#[test]
fn a_move_is_called_off_if_the_majority_is_lost_before_the_machine_has_left() {
    let mut pool = Pool::new(2, 3);
    pool.crash(1);
    assert_eq!(pool.wait(12, &[0, 2]), [0, 1]);
    pool.has_majority = false;
    assert_eq!(pool.wait(1, &[0, 2]), [0, 0]);
}

#[test]
fn nobody_is_moved_for_a_short_absence_but_a_long_one_is_evened_out() {
    for end in [Pool::crash, Pool::leave] {
        let mut pool = Pool::new(4, 10);
        let others = [0, 1, 2, 4, 5, 6, 7, 8, 9];
        for _ in 0..3 {
            end(&mut pool, 3);
            assert_eq!(pool.wait(300, &others), [0, 0, 0, 1, 1, 1, 2, 2, 3]);
            assert_eq!(pool.join(3), 3);
            pool.wait(5, &Vec::from_iter(0..10));
        }
        end(&mut pool, 3);
        assert_eq!(pool.wait(620, &others).iter().filter(|it| **it == 3).count(), 2);
    }
}

#[test]
fn two_rescuers_whose_downloads_get_on_are_the_only_ones_until_they_stall_or_take_too_long() {
    // Their stage would take some 430 s at 100 Mbit/s.
    for (arriving_s, stalled_s) in [(600, 35), (780, 0)] {
        let mut pool = Pool::new(2, 12);
        (1..12).step_by(2).for_each(|machine| pool.crash(machine));
        let left = [0, 2, 4, 6, 8, 10];
        pool.are_arriving = true;
        assert_eq!(pool.wait(590, &left), [0, 0, 0, 0, 1, 1]);
        pool.wait(arriving_s - 590, &left);
        pool.are_arriving = stalled_s == 0;
        let sent = pool.wait(stalled_s + 1, &left).iter().filter(|it| **it == 1).count();
        assert!(sent >= 3, "{sent}");
    }
}

#[test]
fn one_rescuer_that_says_it_is_coming_delays_the_next_no_more_than_one_that_is_silent() {
    for are_arriving in [false, true] {
        let mut pool = Pool::new(2, 8);
        (1..8).step_by(2).for_each(|machine| pool.crash(machine));
        pool.are_arriving = are_arriving;
        assert_eq!(pool.wait(12, &[0, 2, 4, 6]), [0, 0, 0, 1]);
        assert_eq!(pool.wait(20, &[0, 2, 4, 6]), [0, 0, 1, 1]);
    }
}

#[test]
fn made_up_machines_with_many_stages_on_one_large_link_keep_out_nobody_of_another() {
    let (mut placer, roster) = (Placer::new(vec![SMALL; 16]), Roster::default());
    let view = View { roster: &roster, online: &HashSet::new, has_majority: true, now_ms: 0 };
    let mut offer = |claim: LinkUse| {
        let (last, size) = (Stage::at(claim.offset()), Size::of(20 << 30));
        let applicant = Applicant { claim, last, size, stages: 16, is_arriving: false };
        placer.handle_offer(view, applicant, |_, _| Ok(()))
    };
    let large = LinkTerms::new(7, 2_048);
    for number in 0..large.uses {
        let machine = large.claim(std::array::from_fn(|at| number.to_le_bytes()[at % 2]));
        (0..16).for_each(|offset| _ = offer(machine.at_offset(offset)));
    }
    assert!(offer(LinkTerms::new(1 << 20, 1).claim([1; 32])).unwrap().is_some());
}

#[test]
fn two_rescues_at_once_leave_somebody_in_each_healthy_stage() {
    let mut pool = Pool::new(4, 6);
    pool.crash(2);
    pool.crash(3);
    assert_eq!(pool.wait(12, &[0, 1, 4, 5]), [0, 1, 2, 3]);
    // However long they take to leave.
    for _ in 0..300 {
        assert_eq!(pool.wait(1, &[0, 1, 4, 5]), [0, 1, 2, 3]);
    }
}

#[test]
fn a_move_is_called_off_if_the_machine_has_become_the_last_of_its_stage() {
    let mut pool = Pool::new(2, 3);
    pool.crash(1);
    assert_eq!(pool.wait(12, &[0, 2]), [0, 1]);
    let (sent, other) = if pool.ask(0).1 == Stage::FIRST { (2, 0) } else { (0, 2) };
    pool.crash(other);
    assert_eq!(pool.wait(1, &[sent]), [0]);
}

#[test]
fn machines_that_come_back_in_another_order_keep_their_stages_even_without_their_folders() {
    for has_folder in [true, false] {
        let mut pool = Pool::new(3, 6);
        (0..3).for_each(|machine| pool.leave(machine));
        pool.wait(60, &[3, 4, 5]);
        for machine in [2, 1, 0] {
            pool.machines[machine].last.take_if(|_| !has_folder);
            assert_eq!(pool.join(machine), machine);
        }
    }
}

#[test]
fn a_pool_whose_machines_all_rest_overnight_comes_back_as_it_was() {
    let mut pool = Pool::new(2, 4);
    [1, 3].into_iter().for_each(|machine| pool.leave(machine));
    pool.wait(1, &[0, 2]);
    [0, 2].into_iter().for_each(|machine| pool.leave(machine));
    pool.wait(30_000, &[]);
    assert_eq!([0, 2].map(|machine| pool.join(machine)), [0, 0]);
    assert_eq!(pool.wait(3, &[0, 2]), [0, 0]);
    assert_eq!([1, 3].map(|machine| pool.join(machine)), [1, 1]);
}

/// Four machines of two stages rest, and those in `order` come back, `apart_s` after each other. Each goes where it is
/// told. Gives their positions a minute later.
fn return_of_runs(order: &[usize], apart_s: usize) -> Vec<[usize; 2]> {
    let mut pool = Pool::of_runs(4, 8, 2);
    (0..8).for_each(|stage| pool.leave(stage));
    pool.wait(30_000, &[]);
    for second in 0..apart_s * order.len() + 60 {
        pool.wait(1, &[]);
        for (place, machine) in order.iter().enumerate().take(1 + second / apart_s) {
            let own = [2 * machine, 2 * machine + 1];
            let is_arriving = second == place * apart_s;
            if is_arriving || own.iter().any(|it| Some(pool.ask(*it).1) != pool.machines[*it].last)
            {
                own.into_iter().for_each(|it| pool.leave(it));
                own.into_iter().for_each(|it| _ = pool.join(it));
            }
        }
    }
    let position = |stage: usize| pool.machines[stage].last.unwrap().position();
    order.iter().map(|machine| [position(2 * machine), position(2 * machine + 1)]).collect()
}

#[test]
fn machines_with_several_stages_that_come_back_together_get_their_old_ones_in_any_order() {
    assert_eq!(return_of_runs(&[1, 0, 3, 2], 2), [[2, 3], [0, 1], [2, 3], [0, 1]]);
    assert_eq!(return_of_runs(&[0, 2, 1, 3], 2), [[0, 1], [0, 1], [2, 3], [2, 3]]);
}

#[test]
fn machines_with_several_stages_fill_a_gap_that_lasts_and_keep_the_pool_even() {
    assert_eq!(return_of_runs(&[0, 2], 30), [[0, 1], [2, 3]]);
    assert_eq!(return_of_runs(&[0, 2], 2), [[2, 3], [0, 1]]);
    assert_eq!(return_of_runs(&[0, 2, 1, 3], 30), [[0, 1], [2, 3], [2, 3], [0, 1]]);
}

#[test]
fn a_machine_with_several_stages_is_not_taken_from_a_whole_pool_that_needs_it() {
    let (mut pool, link) = (Pool::new(3, 0), LinkTerms::new(7, 100));
    for (key, offset, position) in [(0, 0, 0), (1, 0, 0), (2, 0, 2), (3, 0, 0), (3, 1, 1)] {
        let last = Stage::all(3).nth(position);
        pool.machines.push(Machine { claim: link.claim([key; 32]).at_offset(offset), last });
    }
    // These never ask again, so they cannot be moved.
    assert_eq!([0, 1, 2].map(|machine| pool.join(machine)), [0, 0, 2]);
    pool.run = 2;
    assert_eq!([3, 4].map(|machine| pool.join(machine)), [0, 1]);
    [3, 4].into_iter().for_each(|machine| pool.leave(machine));
    pool.wait(30_000, &[]);
    assert_eq!([3, 4].map(|machine| pool.join(machine)), [0, 1]);
    assert_eq!(pool.wait(60, &[3, 4]), [0, 1], "nobody else has the second stage");
}

#[test]
fn machines_with_several_stages_fill_a_gap_after_a_power_cut() {
    let mut pool = Pool::of_runs(4, 6, 2);
    (0..6).for_each(|stage| pool.crash(stage));
    pool.wait(30_000, &[]);
    let back = [0, 1, 4, 5];
    assert_eq!(back.map(|stage| pool.join(stage)), [0, 1, 0, 1]);
    assert_eq!(pool.wait(60, &back), [0, 1, 2, 3], "the last two stages stay empty");
}

#[test]
fn one_machine_is_sent_to_a_gap_of_two_stages_and_the_next_only_if_that_is_late() {
    let mut pool = Pool::of_runs(4, 10, 2);
    [2, 3, 6, 7].into_iter().for_each(|stage| pool.crash(stage));
    let left = [0, 1, 4, 5, 8, 9];
    assert_eq!(pool.wait(9, &left), [0, 0, 0, 1, 1, 1]);
    assert_eq!(pool.wait(19, &left), [0, 0, 1, 1, 2, 3]);
    assert_eq!(pool.wait(300, &left), [0, 1, 2, 2, 3, 3]);
}

#[test]
fn a_machine_that_is_alone_in_one_of_its_stages_fills_only_a_gap_that_outlasts_a_reboot() {
    let mut pool = Pool::new(3, 0);
    let hosts = [(1, 0), (1, 2), (2, 0)].map(|(stages, first)| Host::new(&mut pool, stages, first));
    hosts.iter().for_each(|it| it.join(&mut pool));
    pool.wait(20, &[2, 3]);
    pool.crash(1);
    // The first never asks again, so it cannot be moved.
    assert_eq!(pool.wait(600, &[2, 3]), [0, 1]);
    assert_eq!(pool.wait(60, &[2, 3]), [1, 2]);
}

#[test]
fn a_machine_with_several_stages_that_is_back_before_the_others_keeps_a_stage_that_it_alone_serves()
{
    let mut pool = Pool::new(4, 0);
    let hosts = [(1, 3), (2, 2)].map(|(stages, first)| Host::new(&mut pool, stages, first));
    hosts.iter().for_each(|it| it.join(&mut pool));
    [1, 2].into_iter().for_each(|stage| pool.leave(stage));
    pool.wait(30_000, &[]);
    hosts[1].join(&mut pool);
    assert_eq!(pool.wait(600, &[1, 2]), [2, 3]);
}

#[test]
fn a_machine_that_a_reboot_has_moved_is_soon_back_where_it_is_needed_if_its_stages_are_small() {
    let mut pool = Pool::new(3, 0);
    pool.placer = Placer::new(vec![SMALL; 3]);
    let hosts =
        [(1, 0), (1, 1), (1, 2), (2, 0)].map(|(run, first)| Host::new(&mut pool, run, first));
    hosts.iter().for_each(|it| it.join(&mut pool));
    pool.wait(20, &[3, 4]);
    pool.crash(2);
    assert_eq!(pool.wait(25, &[3, 4]), [1, 2]);
    assert!(hosts[3].obey(&mut pool));
    hosts[2..].iter().for_each(|it| it.join(&mut pool));
    pool.wait(60, &[3, 4]);
    [0, 1].into_iter().for_each(|machine| pool.leave(machine));
    assert_eq!(pool.wait(40, &[3, 4]), [0, 1]);
}

#[test]
#[should_panic(expected = "the last stage stays empty")]
fn known_issue_2702_a_gap_that_takes_two_moves_is_not_filled() {
    let mut pool = Pool::new(5, 0);
    let hosts = [(1, 0), (2, 0), (2, 2)].map(|(stages, first)| Host::new(&mut pool, stages, first));
    hosts.iter().for_each(|it| it.join(&mut pool));
    for _ in 0..3_600 {
        pool.wait(1, &[]);
        for host in &hosts[1..] {
            if host.obey(&mut pool) {
                host.join(&mut pool);
            }
        }
    }
    assert_eq!(heads(&pool, &hosts, 5), [1; 5], "the last stage stays empty");
}

/// A machine with any number of stages.
struct Host {
    /// Its numbers in the pool.
    own: Range<usize>,
    /// When it has booted, or fetched its stages. None while it serves.
    ready_s: Option<u64>,
}

impl Host {
    /// One that has served so many `stages` before, from the position `first` on.
    fn new(pool: &mut Pool, stages: usize, first: usize) -> Self {
        let own = pool.machines.len()..pool.machines.len() + stages;
        let claim = LinkTerms::new(7, 100).claim([own.start as u8; 32]);
        let at =
            |offset| Machine { claim: claim.at_offset(offset), last: Stage::at(first + offset) };
        pool.machines.extend((0..stages).map(at));
        Self { own, ready_s: None }
    }

    fn positions(&self, pool: &Pool) -> Vec<usize> {
        self.own.clone().map(|it| pool.machines[it].last.unwrap().position()).collect()
    }

    fn join(&self, pool: &mut Pool) {
        pool.run = self.own.len();
        self.own.clone().for_each(|it| _ = pool.join(it));
    }

    /// Asks for its places, and leaves if they are others. Gives whether it did.
    fn obey(&self, pool: &mut Pool) -> bool {
        pool.run = self.own.len();
        let is_sent = self.own.clone().any(|it| Some(pool.ask(it).1) != pool.machines[it].last);
        if is_sent {
            self.own.clone().for_each(|it| pool.leave(it));
            for machine in self.own.clone() {
                let (claim, stage) = pool.ask(machine);
                pool.machines[machine] = Machine { claim, last: Some(stage) };
            }
        }
        is_sent
    }
}

/// How many of the `hosts` serve each of so many `stages` now.
fn heads(pool: &Pool, hosts: &[Host], stages: usize) -> Vec<usize> {
    let serving = hosts.iter().filter(|it| it.ready_s.is_none());
    let served = Vec::from_iter(serving.flat_map(|it| it.positions(pool)));
    (0..stages).map(|stage| served.iter().filter(|it| **it == stage).count()).collect()
}

/// Machines of one to three stages crash or leave. Most come back within a minute, in which the gateway restarts.
#[test]
fn moves_fill_every_gap_that_one_can_and_stop_no_working_pool_and_come_to_rest() {
    const ASK_EVERY_S: u64 = 4;
    for seed in 0..120 {
        let random = &mut StdRng::seed_from_u64(seed);
        let stages = random.random_range(3..=6);
        let (mut pool, mut hosts) = (Pool::new(stages, 0), Vec::new());
        let (demand, patience_s) = [(DEMAND, 600), (SMALL, 16)][seed as usize % 2];
        pool.placer = Placer::new(vec![demand; stages]);
        for _ in 0..random.random_range(2..=7) {
            let run = *[1, 2, 2, 3].choose(random).unwrap();
            hosts.push(Host::new(&mut pool, run, random.random_range(0..=stages - run)));
        }
        hosts.iter().for_each(|it| it.join(&mut pool));
        for host in &mut hosts {
            let end = if random.random() { Pool::crash } else { Pool::leave };
            host.own.clone().for_each(|it| end(&mut pool, it));
            host.ready_s = Some(random.random_range(0..60));
        }
        hosts.retain(|_| random.random_bool(0.8));
        pool.wait(30_000, &[]);
        let (restart_s, download_s) =
            (random.random_range(0..60), [2, 100, 900][seed as usize % 3]);
        let (mut moves, mut moved_s, mut broken_s, end_s) = (0, 0, 0, 3_600 + 8 * download_s);
        for now_s in (0..end_s).step_by(ASK_EVERY_S as usize) {
            pool.wait(ASK_EVERY_S as usize, &[]);
            if (now_s..now_s + ASK_EVERY_S).contains(&restart_s) {
                pool.placer = Placer::new(vec![demand; stages]);
            }
            let before = heads(&pool, &hosts, stages);
            for host in &mut hosts {
                if host.ready_s.is_some_and(|it| now_s < it) {
                    continue;
                } else if host.obey(&mut pool) {
                    (moves, moved_s, host.ready_s) = (moves + 1, now_s, Some(now_s + download_s));
                } else if host.ready_s.take().is_some() {
                    host.join(&mut pool);
                }
            }
            let after = heads(&pool, &hosts, stages);
            let is_emptied = before.iter().zip(&after).any(|(was, is)| *was > 0 && *is == 0);
            assert!(!is_emptied || now_s > patience_s, "seed {seed}: {before:?} became {after:?}");
            if after.contains(&0) {
                // A machine that was sent just before the pool was whole hears of it at its next question.
                assert!(
                    now_s <= broken_s + 2 * ASK_EVERY_S,
                    "seed {seed}: a move stopped the pool"
                );
                broken_s = now_s;
            }
        }
        assert!(moved_s + 1_500 + download_s < end_s, "seed {seed}: they still move");
        assert!(moves <= 3 * hosts.len(), "seed {seed}: {moves} moves");
        let heads = heads(&pool, &hosts, stages);
        for own in hosts.iter().map(|it| it.positions(&pool)) {
            assert!(own.windows(2).all(|it| it[0] + 1 == it[1]), "seed {seed}: {own:?} is no run");
            let mut places = (own.len()..=stages).map(|end| end - own.len()..end);
            let would_help = |place: Range<usize>| {
                own.iter().all(|it| heads[*it] > 1 || place.contains(it))
                    && heads[place].contains(&0)
            };
            assert!(!places.any(would_help), "seed {seed}: {own:?} could fill a gap in {heads:?}");
        }
    }
}
