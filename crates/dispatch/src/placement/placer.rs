//! Keeps track of the machines that ask a gateway where to serve, and decides when one is to move.
//!
//! Nothing here is saved: machines ask every few seconds, so a gateway that starts soon knows them all again.
//! The ledger has the last word on each enrolment; see [`Roster::admit_use`].
//!
//! Invariants:
//! - Nobody is moved without a majority, since nobody could be enrolled in another stage.
//! - Nobody is moved to even out an absence that has lasted under [`ABSENCE_MS`].
//! - A machine counts for one stage only: from the moment that it is sent, for the new one.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use hearthmesh_protocol::{
    Roster, Stage, Standing, VolunteerId, message::Refusal, placed::LinkUse,
};

use super::{Demand, Help, Layout, Machine, Move, Size};

const PLAN_EVERY_MS: u64 = 1_000;
/// A stage with nobody online gets help after this long, which lets a volunteer restart. If that help does not
/// arrive, more is sent at doubling intervals.
const RESCUE_AFTER_MS: u64 = 10_000;
const RESCUE_WAIT_MS_MAX: u64 = 600_000;
/// A move that empties a further stage first waits about as long as its download takes, since the gap's own machine
/// may be back sooner. This is 100 Mbit/s, of the memory that its stages take, which is more than their files.
const DOWNLOAD_BYTES_PER_MS: u64 = 12_500;
/// Moves that only even things out come no faster, nor sooner after a newcomer.
const IMPROVE_EVERY_MS: u64 = 5_000;
/// A machine that has not asked for so long cannot be told to move. If it is offline too, it is gone.
const SILENCE_MS: u64 = 15_000;
/// No more are sent to an empty stage while so many rescuers say that they are getting on. One could be lying, or slow.
const RESCUERS_ENOUGH: usize = 2;
/// A rescuer's word holds for the first time at a stretch, and in all for the second and for what
/// [`DOWNLOAD_BYTES_PER_MS`] gives.
const STALL_MS: u64 = 30_000;
const PATIENCE_MS: u64 = 300_000;
/// Longer than a reboot, or a short game.
const ABSENCE_MS: u64 = 600_000;
/// So long a machine that is on its way to a stage counts for it.
const ARRIVAL_MS: u64 = 600_000;
const MACHINES_MAX: usize = 1 << 15;

/// One for each gateway.
pub struct Placer {
    demands: Vec<Demand>,
    /// By their uses, without the numbers.
    machines: BTreeMap<LinkUse, Known>,
    /// The members that were online lately: when, and with what size if they said.
    seen: BTreeMap<VolunteerId, (u64, Option<Size>)>,
    /// For each stage that has nobody online.
    rescues: Vec<Option<Rescue>>,
    plan_at_ms: u64,
    improve_at_ms: u64,
}

struct Known {
    number: u16,
    stage: Stage,
    size: Size,
    /// How many its machine serves. A run of several is never broken up.
    stages: usize,
    asked_ms: u64,
    /// Until when it counts for its stage without being online there.
    counts_until_ms: u64,
    /// For the first of several stages that have come back: when to see whether others need their machine more.
    review_ms: Option<u64>,
    /// If it was sent to an empty stage: until when its word that it is coming may count, and until when it does.
    patience_ms: u64,
    holds_ms: u64,
}

#[derive(Clone, Copy)]
struct Rescue {
    due_ms: u64,
    wait_ms: u64,
}

impl Rescue {
    fn first(now_ms: u64) -> Self {
        Self { due_ms: now_ms + RESCUE_AFTER_MS, wait_ms: RESCUE_AFTER_MS }
    }

    /// Somebody has been sent.
    fn put_off(&mut self, now_ms: u64) {
        self.wait_ms = RESCUE_WAIT_MS_MAX.min(2 * self.wait_ms);
        self.due_ms = now_ms + self.wait_ms;
    }
}

/// The pool as the gateway sees it now.
#[derive(Clone, Copy)]
pub struct View<'a> {
    /// The ledger's.
    pub roster: &'a Roster,
    /// Gives those that have a live link to this gateway. That takes a while, and is seldom needed.
    pub online: &'a dyn Fn() -> HashSet<VolunteerId>,
    /// Whether the ledger can enrol anybody now.
    pub has_majority: bool,
    /// By a clock that never goes back.
    pub now_ms: u64,
}

/// A machine that asks where to serve.
#[derive(Clone, Copy)]
pub struct Applicant {
    /// Its claim on a link.
    pub claim: LinkUse,
    /// The stage that it says it was last given.
    pub last: Option<Stage>,
    /// What it offers for one stage.
    pub size: Size,
    /// How many adjacent stages it serves.
    pub stages: usize,
    /// Whether it says that it has got further with fetching or loading its stage.
    pub is_arriving: bool,
}

impl Placer {
    /// For a pool whose stages have these `demands`.
    pub fn new(demands: Vec<Demand>) -> Self {
        let rescues = vec![None; demands.len()];
        let (machines, seen) = Default::default();
        Self { demands, machines, seen, rescues, plan_at_ms: 0, improve_at_ms: 0 }
    }

    /// The use and the stage for an `applicant`. None if it fits no stage.
    /// `admit` says whether the link lets it in; nothing is kept of one that it does not.
    pub fn handle_offer(
        &mut self,
        view: View,
        applicant: Applicant,
        admit: impl Fn(LinkUse, Stage) -> Result<(), Refusal>,
    ) -> Result<Option<(LinkUse, Stage)>, Refusal> {
        let Applicant { claim, size, stages, .. } = applicant;
        let (machine, own) = (claim.numbered(0), self.number(view.roster, claim)?);
        let Some(stage) = self.stage_for(view, own, applicant) else { return Ok(None) };
        admit(own, stage)?;
        match view.roster.admit_use(own.terms(stage)) {
            // It has yet to leave the stage that it moves from.
            Ok(()) | Err(Refusal::NotYet) => {}
            Err(refusal) => return Err(refusal),
        }
        let before = self.machines.get(&machine);
        // One large link has enough further stages to fill the list, so those get only half of it.
        let machines_max = if own.offset() == 0 { MACHINES_MAX } else { MACHINES_MAX / 2 };
        if before.is_none() && self.machines.len() >= machines_max {
            self.plan(view);
            return Err(Refusal::NotYet);
        }
        let counts_until_ms = match before.filter(|it| it.stage == stage) {
            Some(before) => before.counts_until_ms,
            None => {
                self.improve_at_ms = view.now_ms + IMPROVE_EVERY_MS;
                view.now_ms + ARRIVAL_MS
            }
        };
        let is_run_back = || {
            let names = self.names_of(view, own).map(|id| view.roster.members.get(&id));
            let mut are_serving =
                names.map(|it| it.is_some_and(|it| it.standing == Standing::Serving)).peekable();
            stages > 1
                && own.offset() == 0
                && are_serving.peek().is_some()
                && !are_serving.any(|it| it)
        };
        let was_silent = before.is_none_or(|it| view.now_ms >= it.asked_ms + SILENCE_MS);
        let review_ms = match was_silent && is_run_back() {
            true => Some(view.now_ms + RESCUE_AFTER_MS),
            false => before.and_then(|it| it.review_ms),
        };
        let (number, asked_ms) = (own.number, view.now_ms);
        let (patience_ms, mut holds_ms) = before
            .filter(|it| it.stage == stage)
            .map_or((0, 0), |it| (it.patience_ms, it.holds_ms));
        if applicant.is_arriving {
            holds_ms = patience_ms.min(view.now_ms + STALL_MS);
        }
        if before.is_none() {
            // So one link has no more machines here than it has uses.
            let is_own = |other: &LinkUse| other.at_offset(0) == own.at_offset(0);
            self.machines
                .retain(|other, it| (other.link, it.number) != (own.link, number) || is_own(other));
        }
        let known = Known {
            number,
            stage,
            size,
            stages,
            asked_ms,
            counts_until_ms: counts_until_ms.max(holds_ms),
            review_ms,
            patience_ms,
            holds_ms,
        };
        self.machines.insert(machine, known);
        self.plan(view);
        Ok(Some((own, self.machines[&machine].stage)))
    }

    /// The use that is bound to this machine, or else its first stage's, or else a free one: for choice, one that no other has been promised.
    fn number(&self, roster: &Roster, claim: LinkUse) -> Result<LinkUse, Refusal> {
        let machine = claim.numbered(0);
        let bound = Vec::from_iter(roster.register.uses_of(claim.link).map(|(it, _)| it));
        // A restore can have given it a second.
        let own = bound.iter().filter(|it| it.numbered(0) == machine);
        if let Some(own) = own.min_by_key(|it| **it != claim) {
            return Ok(*own);
        }
        let taken = BTreeSet::from_iter(bound.iter().map(|it| it.number));
        if roster.register.has_one_use_a_machine(claim.link) {
            let first = claim.at_offset(0);
            let held = bound.iter().filter(|it| it.at_offset(0) == first).map(|it| it.number);
            let promised = self.machines.get(&first).map(|it| it.number);
            if let Some(number) = held.chain(promised.filter(|it| !taken.contains(it))).next() {
                return Ok(claim.numbered(number));
            }
        }
        let others =
            self.machines.iter().filter(|(it, _)| it.link == claim.link && **it != machine);
        let promised_ms = BTreeMap::from_iter(others.map(|(_, it)| (it.number, it.asked_ms)));
        let wanted = self.machines.get(&machine).map_or(claim.number, |it| it.number);
        let free = (1..=claim.link.uses).filter(|number| !taken.contains(number));
        let best = free.min_by_key(|number| (promised_ms.get(number), *number != wanted));
        best.map(|number| claim.numbered(number)).ok_or(Refusal::LinkClosed)
    }

    /// Where it has something on its record; else where it was sent; else where it serves; else beside its
    /// machine's first stage; else where it was before; else where a run of so many stages is needed.
    fn stage_for(&self, view: View, own: LinkUse, applicant: Applicant) -> Option<Stage> {
        let names = self.names_of(view, own).filter_map(|id| view.roster.members.get(&id));
        let marked = names.clone().filter(|it| it.orders.is_marked());
        if let Some(marked) = marked.max_by_key(|it| it.standing == Standing::Serving) {
            return Some(marked.name.stage);
        }
        let serving = names.clone().find(|it| it.standing == Standing::Serving);
        let serving = serving.map(|it| it.name.stage);
        let fits = |stage: &Stage| self.fits(stage.position(), applicant.size);
        let origin = serving.or(applicant.last).filter(fits);
        let known = self.machines.get(&own.numbered(0));
        let sent = known.filter(|it| it.stages == applicant.stages).map(|it| match origin {
            Some(from) if from != it.stage && it.stages == 1 => {
                let is_stranded = serving.is_some() && !view.has_majority;
                if is_stranded || !self.is_manned(view, from) { from } else { it.stage }
            }
            _ => it.stage,
        });
        let first = self.machines.get(&own.at_offset(0));
        let beside = first
            .and_then(|it| Stage::all(self.demands.len()).nth(it.stage.position() + own.offset()));
        let needed = || {
            let (layout, _) = self.layout(view, &(view.online)());
            Stage::at(layout.place(applicant.size, applicant.stages)?)
        };
        let present = sent.or(serving).or(beside).filter(fits);
        present.or_else(|| self.former_stage(view, own, applicant)).or_else(needed)
    }

    /// The stage of a machine that comes back, if it can have it again.
    fn former_stage(&self, view: View, own: LinkUse, applicant: Applicant) -> Option<Stage> {
        // One that has lost its folder does not know where it was.
        let served = Stage::all(self.demands.len());
        let newest = served.filter_map(|stage| Some((member_id(view, own, stage)?, stage))).max();
        let stage = applicant.last.or(newest.map(|(_, stage)| stage))?;
        let first = stage.position().checked_sub(own.offset())?;
        let mut positions = first..first + applicant.stages;
        positions.all(|position| self.fits(position, applicant.size)).then_some(stage)
    }

    /// Moves each machine with several stages that came back a while ago, if others have stayed away and their stages
    /// need it more. Only a rescue moves it later, so this waits until they have had time to come back too.
    fn review_runs(&mut self, view: View, online: &HashSet<VolunteerId>) {
        let due =
            self.machines.iter().filter(|(_, it)| it.review_ms.is_some_and(|ms| ms <= view.now_ms));
        for (first, stages) in Vec::from_iter(due.map(|(machine, it)| (*machine, it.stages))) {
            let run = Vec::from_iter((0..stages).map(|offset| first.at_offset(offset)));
            if !run.iter().all(|it| self.machines.contains_key(it)) {
                continue;
            }
            let needed = self.needier_run(view, online, &run);
            self.machines.entry(first).and_modify(|it| it.review_ms = None);
            let moves = needed
                .into_iter()
                .flat_map(|to| (0..stages).map(move |machine| Move { machine, to: to + machine }));
            self.send_help(moves.collect(), &run, view.now_ms);
        }
    }

    /// The first position of the stages that have fewer machines than those of this `run`, if it can go there.
    fn needier_run(
        &self,
        view: View,
        online: &HashSet<VolunteerId>,
        run: &[LinkUse],
    ) -> Option<usize> {
        if run.iter().any(|it| self.is_marked(view, it)) {
            return None;
        }
        let (mut layout, listed) = self.layout_with_absent(view, online);
        let mut listed = listed.iter();
        layout.machines.retain(|_| listed.next().is_none_or(|it| !run.contains(it)));
        let heads_from = |first: usize| {
            let heads_at =
                |position| layout.machines.iter().filter(|it| it.stage == position).count();
            let mut heads = Vec::from_iter((first..first + run.len()).map(heads_at));
            heads.sort_unstable();
            heads
        };
        let Known { stage, size, .. } = self.machines[&run[0]];
        // A move leaves all its stages for a while, even one that it is to have again.
        if !run.iter().all(|it| layout.is_manned(self.machines[it].stage.position())) {
            return None;
        }
        let needed = layout.place(size, run.len())?;
        (heads_from(needed) < heads_from(stage.position())).then_some(needed)
    }

    /// The machines with several stages that can be told to move, each as its indices in a `layout`.
    fn movable_runs(&self, view: View, layout: &Layout, listed: &[LinkUse]) -> Vec<Vec<usize>> {
        let movable = |own: LinkUse| {
            let index = listed.binary_search(&own).ok()?;
            let listens = view.now_ms < self.machines[&own].asked_ms + SILENCE_MS;
            let is_movable =
                listens && layout.machines[index].is_online && !self.is_marked(view, &own);
            is_movable.then_some(index)
        };
        let firsts = self.machines.iter().filter(|(own, it)| own.offset() == 0 && it.stages > 1);
        let run = |(first, known): (&LinkUse, &Known)| {
            (0..known.stages).map(|offset| movable(first.at_offset(offset))).collect()
        };
        firsts.filter_map(run).collect()
    }

    /// Whether any name of a known `machine` has something on its record.
    fn is_marked(&self, view: View, machine: &LinkUse) -> bool {
        let names = self.names_of(view, machine.numbered(self.machines[machine].number));
        names.filter_map(|id| view.roster.members.get(&id)).any(|it| it.orders.is_marked())
    }

    fn fits(&self, position: usize, size: Size) -> bool {
        self.demands.get(position).is_some_and(|it| it.capacity(size).is_some())
    }

    /// Whether `stage` has somebody online who has not been sent away.
    fn is_manned(&self, view: View, stage: Stage) -> bool {
        self.layout(view, &(view.online)()).0.is_manned(stage.position())
    }

    /// The members that this use has been, in any stage.
    fn names_of<'a>(
        &self,
        view: View<'a>,
        own: LinkUse,
    ) -> impl Iterator<Item = VolunteerId> + Clone + use<'a> {
        (0..self.demands.len())
            .filter_map(move |position| member_id(view, own, Stage::at(position)?))
    }

    fn plan(&mut self, view: View) {
        let now_ms = view.now_ms;
        if now_ms < self.plan_at_ms {
            return;
        }
        self.plan_at_ms = now_ms + PLAN_EVERY_MS;
        let online = (view.online)();
        self.seen.retain(|_, (seen_ms, _)| now_ms < *seen_ms + ABSENCE_MS);
        self.seen.extend(online.iter().map(|id| (*id, (now_ms, None))));
        self.machines.retain(|machine, it| {
            let id = member_id(view, machine.numbered(it.number), it.stage);
            if let Some(id) = id.filter(|id| online.contains(id)) {
                (it.counts_until_ms, it.patience_ms, it.holds_ms) = (now_ms + SILENCE_MS, 0, 0);
                self.seen.insert(id, (now_ms, Some(it.size)));
            }
            now_ms < it.counts_until_ms.max(it.asked_ms + SILENCE_MS)
        });
        if !view.has_majority {
            // Those who wait to be enrolled get their time once it is back.
            self.rescues.fill(None);
            self.improve_at_ms = now_ms + IMPROVE_EVERY_MS;
            return;
        }
        self.review_runs(view, &online);
        for stage in 0..self.demands.len() {
            self.rescue(view, &online, stage);
        }
        if now_ms >= self.improve_at_ms {
            self.improve_at_ms = now_ms + IMPROVE_EVERY_MS;
            let (layout, listed) = self.layout_with_absent(view, &online);
            self.send(layout.improve(), &listed, now_ms);
        }
    }

    /// Those on their way do not count here, since asking for a place costs a liar nothing.
    fn rescue(&mut self, view: View, online: &HashSet<VolunteerId>, stage: usize) {
        let ((layout, listed), now_ms) = (self.layout(view, online), view.now_ms);
        if layout.is_manned(stage) {
            self.rescues[stage] = None;
            return;
        }
        let is_coming = |it: &Known| it.stage.position() == stage && now_ms < it.holds_ms;
        let coming = self.machines.iter().filter(|it| is_coming(it.1)).map(|it| it.0.at_offset(0));
        if BTreeSet::from_iter(coming).len() >= RESCUERS_ENOUGH {
            return;
        }
        let single = layout.rescue(stage).map(|it| Help { moves: vec![it], stopped_for_bytes: 0 });
        let help = single
            .or_else(|| layout.rescue_by_run(stage, &self.movable_runs(view, &layout, &listed)));
        let first = Rescue::first(now_ms);
        let rescue = self.rescues[stage].get_or_insert(first);
        let Some(Help { moves, stopped_for_bytes }) = help else {
            // When a whole pool comes back, the quickest are not sent where the others are about to be.
            rescue.due_ms = rescue.due_ms.max(first.due_ms);
            return;
        };
        if now_ms
            >= rescue.due_ms + RESCUE_WAIT_MS_MAX.min(stopped_for_bytes / DOWNLOAD_BYTES_PER_MS)
        {
            self.send_help(moves, &listed, now_ms);
        }
    }

    /// Each stage that these `moves` fill waits for them before it gets more.
    fn send_help(&mut self, moves: Vec<Move>, listed: &[LinkUse], now_ms: u64) {
        self.send(moves.iter().copied(), listed, now_ms);
        let bytes: u64 = moves.iter().map(|it| self.demands[it.to].fixed_bytes).sum();
        for Move { machine, to } in moves {
            self.rescues[to].get_or_insert(Rescue::first(now_ms)).put_off(now_ms);
            let known = self.machines.get_mut(&listed[machine]).expect("it was just sent");
            known.patience_ms = now_ms + PATIENCE_MS + bytes / DOWNLOAD_BYTES_PER_MS;
        }
    }

    fn send(&mut self, moves: impl IntoIterator<Item = Move>, listed: &[LinkUse], now_ms: u64) {
        for Move { machine, to } in moves {
            let known = self.machines.get_mut(&listed[machine]).expect("only the known can move");
            known.stage = Stage::at(to).expect("each demand is a stage's");
            known.counts_until_ms = now_ms + ARRIVAL_MS;
        }
    }

    /// The same as [`Self::layout`], and behind those the members that may be back soon, as if on their way.
    fn layout_with_absent(
        &self,
        view: View,
        online: &HashSet<VolunteerId>,
    ) -> (Layout<'_>, Vec<LinkUse>) {
        let (mut layout, listed) = self.layout(view, online);
        let names = |it: &LinkUse| self.names_of(view, it.numbered(self.machines[it].number));
        let counted = BTreeSet::from_iter(listed.iter().flat_map(names));
        let usual = median_size(&layout.machines);
        let absent =
            self.seen.iter().filter(|(id, _)| !online.contains(id) && !counted.contains(id));
        layout.machines.extend(absent.filter_map(|(id, (_, size))| {
            let member = view.roster.members.get(id)?;
            let (stage, size) = (member.name.stage.position(), size.unwrap_or(usual));
            let may_return = matches!(member.standing, Standing::Serving | Standing::Away);
            let machine = Machine { stage, size, is_online: false, is_movable: false };
            (may_return && stage < self.demands.len()).then_some(machine)
        }));
        (layout, listed)
    }

    /// Also gives whom its first machines stand for, in order. The others have said nothing of their size, and are taken
    /// to be of the median.
    fn layout(&self, view: View, online: &HashSet<VolunteerId>) -> (Layout<'_>, Vec<LinkUse>) {
        let members = online.iter().filter_map(|id| Some((*id, view.roster.members.get(id)?)));
        let mut serving = BTreeMap::from_iter(members.filter(|(_, it)| {
            it.standing == Standing::Serving && it.name.stage.position() < self.demands.len()
        }));
        let (mut machines, mut listed) = (Vec::new(), Vec::new());
        for (machine, known) in &self.machines {
            let own = machine.numbered(known.number);
            let member = member_id(view, own, known.stage).and_then(|id| serving.remove(&id));
            if member.is_some() || view.now_ms < known.counts_until_ms {
                // It is about to leave any other stage in which it is still online.
                for other in self.names_of(view, own) {
                    serving.remove(&other);
                }
                let listens = view.now_ms < known.asked_ms + SILENCE_MS;
                listed.push(*machine);
                machines.push(Machine {
                    stage: known.stage.position(),
                    size: known.size,
                    is_online: member.is_some(),
                    is_movable: listens
                        && known.stages == 1
                        && member.is_some_and(|it| !it.orders.is_marked()),
                });
            }
        }
        let size = median_size(&machines);
        machines.extend(serving.values().map(|it| Machine {
            stage: it.name.stage.position(),
            size,
            is_online: true,
            is_movable: false,
        }));
        (Layout { demands: &self.demands, machines }, listed)
    }
}

fn median_size(machines: &[Machine]) -> Size {
    let mut sizes = Vec::from_iter(machines.iter().map(|it| it.size));
    sizes.sort_unstable();
    sizes.get(sizes.len() / 2).copied().unwrap_or(Size::of(u64::MAX))
}

fn member_id(view: View, own: LinkUse, stage: Stage) -> Option<VolunteerId> {
    view.roster.register.bound.get(&own.terms(stage).serial).map(|it| it.member)
}
