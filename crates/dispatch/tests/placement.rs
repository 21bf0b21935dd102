//! Placement, on seeded pools of unequal machines.

use hearthmesh_dispatch::placement::{Demand, Layout, Machine, Size};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

const GIB: u64 = 1 << 30;
const STAGE: Demand = Demand { fixed_bytes: 3 * GIB, layers: 4 };

fn join(layout: &mut Layout, memory_bytes: u64) {
    let size = Size::of(memory_bytes);
    let stage = layout.place(size, 1).unwrap();
    layout.machines.push(Machine { stage, size, is_online: true, is_movable: true });
}

/// Gives the number of moves.
fn settle(layout: &mut Layout) -> usize {
    let mut count = 0;
    while let moves @ [_, ..] = &layout.improve()[..] {
        moves.iter().for_each(|it| layout.machines[it.machine].stage = it.to);
        count += moves.len();
        assert!(count < 100, "it never comes to rest");
    }
    count
}

/// The smallest stage's capacity over the mean, which no placement can beat.
fn evenness(layout: &Layout) -> f64 {
    let mut all = vec![0.0; layout.demands.len()];
    layout.machines.iter().for_each(|it| all[it.stage] += STAGE.capacity(it.size).unwrap());
    all.iter().copied().fold(f64::MAX, f64::min) * all.len() as f64 / all.iter().sum::<f64>()
}

/// Whether machines with these capacities, largest first, can give each stage what it `lacks`.
fn can_cover(capacities: &[u64], lacks: &mut [u64]) -> bool {
    if capacities.iter().sum::<u64>() < lacks.iter().sum() {
        return false;
    }
    let Some((first, rest)) = capacities.split_first() else { return true };
    (0..lacks.len()).any(|stage| {
        let before = lacks[stage];
        if lacks[..stage].contains(&before) {
            return false;
        }
        lacks[stage] = before.saturating_sub(*first);
        let can = can_cover(rest, lacks);
        lacks[stage] = before;
        can
    })
}

#[test]
fn the_smallest_stage_has_four_fifths_of_what_the_best_placement_gives() {
    for stages in [2, 4, 6, 8] {
        let (demands, mut worst, mut moves) = (vec![STAGE; stages], [1.0f64; 2], 0);
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut layout = Layout { demands: &demands, machines: Vec::new() };
            for _ in 0..24 {
                join(&mut layout, [4, 6, 8, 12, 16, 24].choose(&mut random).unwrap() * GIB);
            }
            worst[0] = worst[0].min(evenness(&layout));
            moves += settle(&mut layout);
            worst[1] = worst[1].min(evenness(&layout));
            let spare_gib = |it: &Machine| it.size.memory_bytes / GIB - 3;
            let of = |stage| layout.machines.iter().filter(move |it| it.stage == stage);
            let least: u64 = (0..stages).map(|it| of(it).map(spare_gib).sum()).min().unwrap();
            let mut all = Vec::from_iter(layout.machines.iter().map(spare_gib));
            all.sort_by(|a, b| b.cmp(a));
            assert!(!can_cover(&all, &mut vec![least * 5 / 4 + 1; stages]), "{stages}, {seed}");
        }
        println!("{stages} stages: at worst {worst:.2?} of the mean; {moves} moves in 200 pools");
    }
}

#[test]
fn a_machine_that_claims_to_be_huge_does_not_get_a_stage_to_itself() {
    let mut layout = Layout { demands: &[STAGE; 4], machines: Vec::new() };
    join(&mut layout, 1 << 40);
    (0..23).for_each(|_| join(&mut layout, 8 * GIB));
    settle(&mut layout);
    let its_stage = layout.machines[0].stage;
    assert_eq!(layout.machines.iter().filter(|it| it.stage == its_stage).count(), 3);
}

#[test]
fn machines_that_ask_for_a_place_and_never_come_push_nobody_out() {
    let mut layout = Layout { demands: &[STAGE; 2], machines: Vec::new() };
    (0..4).for_each(|_| join(&mut layout, 8 * GIB));
    let phantom =
        Machine { stage: 0, size: Size::of(1 << 40), is_online: false, is_movable: false };
    layout.machines.extend([phantom; 4]);
    assert_eq!(settle(&mut layout), 0);
}

#[test]
fn a_large_card_gets_the_run_with_the_weakest_stages() {
    let mut layout = Layout { demands: &[STAGE; 5], machines: Vec::new() };
    (0..2).for_each(|_| join(&mut layout, 8 * GIB));
    assert_eq!([3, 5, 6].map(|it| layout.place(Size::of(8 * GIB), it)), [Some(2), Some(0), None]);
}

#[test]
fn nobody_goes_where_it_does_not_fit_and_no_stage_is_emptied_to_fill_another() {
    let demands = [STAGE, Demand { fixed_bytes: 6 * GIB, ..STAGE }];
    let mut layout = Layout { demands: &demands, machines: Vec::new() };
    assert_eq!(layout.place(Size::of(2 * GIB), 1), None);
    join(&mut layout, 8 * GIB);
    assert_eq!((layout.rescue(1), layout.improve()), (None, Vec::new()));
    join(&mut layout, 4 * GIB);
    assert_eq!(layout.machines[1].stage, 0);
    assert_eq!(layout.rescue(1).map(|it| it.machine), Some(0));
}
