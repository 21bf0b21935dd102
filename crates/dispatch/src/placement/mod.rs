//! Which stage each machine should serve, so that the weakest stage is as strong as it can be.
//!
//! A machine's memory is only its own word, so heads count before memory does.
//!
//! Invariants:
//! - No machine is sent to a stage that it does not fit.
//! - No move takes the last machine that is online out of a stage. One with several may have to fetch such a stage
//!   again, but only while another is empty.
//! - Whatever memory its machines claim, a stage with too few of them is the first to get another.

mod placer;

use std::ops::Range;

pub use placer::{Applicant, Placer, View};

/// A move costs a download, so it must make the weaker stage so much stronger.
const WORTH_A_MOVE: f64 = 1.05;
/// With fewer, one liar or one failure leaves a stage with nobody.
const HEADS_MIN: usize = 2;

/// What a stage asks of a machine.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// The memory that it takes with no session open.
    pub fixed_bytes: u64,
    /// A session's cache grows with these.
    pub layers: usize,
}

/// What a machine offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size {
    /// In all.
    pub memory_bytes: u64,
    /// The most of that which may go to sessions' caches.
    pub cache_bytes: u64,
}

impl Size {
    /// That of a machine whose caches get all that the weights leave.
    pub fn of(memory_bytes: u64) -> Self {
        Self { memory_bytes, cache_bytes: u64::MAX }
    }
}

impl Demand {
    /// The room for sessions in a machine of this size, in bytes for each layer. None if it does not fit.
    pub fn capacity(&self, size: Size) -> Option<f64> {
        let spare = size.memory_bytes.checked_sub(self.fixed_bytes).filter(|it| *it > 0)?;
        Some(spare.min(size.cache_bytes) as f64 / self.layers as f64)
    }
}

/// A volunteer, as placement sees it.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// The position of the stage that it serves, or is on its way to.
    pub stage: usize,
    /// What it says it has.
    pub size: Size,
    /// Whether it serves that stage now.
    pub is_online: bool,
    /// Whether the pool may send it elsewhere.
    pub is_movable: bool,
}

/// Sends the machine with this index to the stage at that position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    /// Its index in [`Layout::machines`].
    pub machine: usize,
    /// The stage's position.
    pub to: usize,
}

/// What is to be done for a stage that has nobody online.
struct Help {
    moves: Vec<Move>,
    /// The size of what the machine has to fetch while a stage that it alone serves has nobody. Zero if there is no such stage.
    stopped_for_bytes: u64,
}

/// Who is where.
pub struct Layout<'a> {
    /// One for each stage.
    pub demands: &'a [Demand],
    /// All that serve, or soon will.
    pub machines: Vec<Machine>,
}

/// Compared by heads first.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
struct Strength {
    heads: usize,
    capacity: f64,
    /// Those of its heads that are only on their way.
    arriving: usize,
}

impl Layout<'_> {
    /// The first of so many adjacent `stages` that a newcomer fits, with this `size` for each. Of such runs it is
    /// the one whose weakest stage is weakest, and then its second weakest, and so on.
    pub fn place(&self, size: Size, stages: usize) -> Option<usize> {
        let order = self.weakest_first(&self.strengths());
        first_in(&order, self.runs_for(size, stages)).map(|run| run.start)
    }

    /// Each run of so many adjacent `stages` that a machine fits, with this `size` for each.
    fn runs_for(&self, size: Size, stages: usize) -> impl Iterator<Item = Range<usize>> {
        let runs = (stages..=self.demands.len()).map(move |end| end - stages..end);
        runs.filter(move |run| {
            self.demands[run.clone()].iter().all(|it| it.capacity(size).is_some())
        })
    }

    /// Whether somebody is online in the stage at this position.
    pub fn is_manned(&self, stage: usize) -> bool {
        self.machines.iter().any(|it| it.stage == stage && it.is_online)
    }

    /// Somebody for a stage that has nobody online: whoever leaves the strongest stage behind.
    pub fn rescue(&self, to: usize) -> Option<Move> {
        let strengths = self.strengths();
        let options = self.spare().into_iter().filter_map(|machine| {
            let [left, _] = self.after(&strengths, Move { machine, to }, None)?;
            Some((left, Move { machine, to }))
        });
        strongest(options)
    }

    /// The same, where only a machine with several stages is to spare. Each of `runs` lists one's indices, all online.
    /// It keeps any stage in which it is alone.
    fn rescue_by_run(&self, to: usize, runs: &[Vec<usize>]) -> Option<Help> {
        let strengths = self.strengths();
        let online = |stage: usize| strengths[stage].heads - strengths[stage].arriving;
        let mut order = self.weakest_first(&strengths);
        order.sort_by_key(|stage| online(*stage) > 0);
        let options = runs.iter().filter_map(|run| {
            let own = Vec::from_iter(run.iter().map(|it| self.machines[*it].stage));
            let others_in =
                |stage: &usize| online(*stage) - own.iter().filter(|it| *it == stage).count();
            let kept = Vec::from_iter(own.iter().filter(|it| others_in(it) == 0));
            let places = self.runs_for(self.machines[run[0]].size, run.len());
            let place =
                first_in(&order, places.filter(|it| kept.iter().all(|own| it.contains(own))))?;
            let is_needed = place.contains(&to) && (kept.is_empty() || strengths[to].heads == 0);
            let bytes = self.demands[place.clone()].iter().map(|it| it.fixed_bytes).sum();
            let moves = run.iter().zip(place).map(|(&machine, to)| Move { machine, to }).collect();
            let help = Help { moves, stopped_for_bytes: if kept.is_empty() { 0 } else { bytes } };
            is_needed.then(|| (own.iter().map(others_in).min(), help))
        });
        options.max_by_key(|(fewest_left, _)| *fewest_left).map(|(_, help)| help)
    }

    /// The move, or the swap, that does most for the weakest stage that can be helped. Empty if none is worth it.
    pub fn improve(&self) -> Vec<Move> {
        let (strengths, spare) = (self.strengths(), self.spare());
        let help = |to: usize| {
            let now = self.ranked(strengths[to]);
            let wanted = Strength { capacity: now.capacity * WORTH_A_MOVE, ..now };
            let own = spare.iter().copied().filter(|it| self.machines[*it].stage == to);
            let best = |back: Option<usize>| {
                strongest(spare.iter().filter_map(|&machine| {
                    let [left, helped] = self.after(&strengths, Move { machine, to }, back)?;
                    let weaker = if left < helped { left } else { helped };
                    (weaker > wanted).then_some((weaker, (weaker, (machine, back))))
                }))
            };
            let swap = || strongest(own.filter_map(|back| best(Some(back))));
            let (machine, back) = best(None).map(|(_, it)| it).or_else(swap)?;
            let back = back.map(|back| Move { machine: back, to: self.machines[machine].stage });
            Some([Move { machine, to }].into_iter().chain(back).collect())
        };
        self.weakest_first(&strengths).into_iter().find_map(help).unwrap_or_default()
    }

    fn strengths(&self) -> Vec<Strength> {
        let mut strengths = vec![Strength::default(); self.demands.len()];
        for &Machine { stage, size, is_online, .. } in &self.machines {
            strengths[stage].arriving += usize::from(!is_online);
            strengths[stage].heads += 1;
            strengths[stage].capacity += self.demands[stage].capacity(size).unwrap_or(0.0);
        }
        strengths
    }

    /// Heads count only up to half of a fair share.
    fn ranked(&self, strength: Strength) -> Strength {
        let enough = HEADS_MIN.max(self.machines.len() / self.demands.len() / 2);
        Strength { heads: strength.heads.min(enough), ..strength }
    }

    fn weakest_first(&self, strengths: &[Strength]) -> Vec<usize> {
        let mut stages = Vec::from_iter(0..strengths.len());
        stages.sort_by(|a, b| order(&self.ranked(strengths[*a]), &self.ranked(strengths[*b])));
        stages
    }

    /// Those that may move, and that leave somebody online behind. Of one stage's machines whose sizes are
    /// within about a tenth, one stands for all, which keeps the search for swaps short in a large pool.
    fn spare(&self) -> Vec<usize> {
        let mut online = vec![0; self.demands.len()];
        self.machines.iter().for_each(|it| online[it.stage] += usize::from(it.is_online));
        let is_spare = |it: &Machine| it.is_movable && it.is_online && online[it.stage] > 1;
        let kind = |index: &usize| {
            let Machine { stage, size, .. } = self.machines[*index];
            (
                stage,
                [size.memory_bytes, size.cache_bytes].map(|it| ((it as f64).log2() * 8.0) as u32),
            )
        };
        let all = 0..self.machines.len();
        let mut spare = Vec::from_iter(all.filter(|it| is_spare(&self.machines[*it])));
        spare.sort_by_cached_key(kind);
        spare.dedup_by_key(|it| kind(it));
        spare
    }

    /// The stage that is left and the one that is joined, after a move and perhaps one `back` the other way.
    fn after(&self, now: &[Strength], step: Move, back: Option<usize>) -> Option<[Strength; 2]> {
        let stages = [self.machines[step.machine].stage, step.to];
        let mut after = stages.map(|stage| now[stage]);
        // Asking for a place costs nothing, so only those online count for the stage that is left.
        after[0].heads -= after[0].arriving;
        let moves = [(step.machine, 0, 1)].into_iter().chain(back.map(|it| (it, 1, 0)));
        for (machine, from, to) in moves {
            let size = self.machines[machine].size;
            let capacity = |side: usize| self.demands[stages[side]].capacity(size);
            after[from].heads -= 1;
            after[from].capacity -= capacity(from).unwrap_or(0.0);
            after[to].heads += 1;
            after[to].capacity += capacity(to)?;
        }
        (stages[0] != stages[1]).then(|| after.map(|it| self.ranked(it)))
    }
}

/// Of these `runs`, the one with the stage that comes first in this `order`, and then the second, and so on.
fn first_in(order: &[usize], runs: impl Iterator<Item = Range<usize>>) -> Option<Range<usize>> {
    runs.max_by_key(|run| Vec::from_iter(order.iter().map(|it| run.contains(it))))
}

fn order(a: &Strength, b: &Strength) -> std::cmp::Ordering {
    a.heads.cmp(&b.heads).then(a.capacity.total_cmp(&b.capacity))
}

fn strongest<T>(options: impl Iterator<Item = (Strength, T)>) -> Option<T> {
    options.max_by(|a, b| order(&a.0, &b.0)).map(|(_, it)| it)
}
