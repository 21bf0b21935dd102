//! A model check of rejoining: the real [`Survey`], [`Tally`] and [`Incarnations`], around a Raft
//! that is cut down to its promises.
//!
//! Each ballot belongs to one seat, whose leader writes one entry. A log is the set of ballots
//! whose entries it holds. Any call may happen at any time or never, which covers every partition;
//! one reply at a time may be held up for any length of time.
//!
//! With `pins`, any number of replicas may lose their disks or be restored, and what a majority has
//! pinned must outlive that.
//!
//! The larger scopes take minutes:
//! `cargo test --release -p hearthmesh-ledger --test model larger_scopes -- --ignored --nocapture`

use hearthmesh_ledger::{
    Seat,
    rejoin::{Condition, Incarnation, Incarnations, Promise, Ruling, Survey, Tally, Testimony},
};
use stateright::{Checker, Model, Property};

/// From 1.
type Ballot = u8;

/// Bit `b` is the entry of ballot `b`, and bit 0 the history before the model begins.
type Log = u8;

/// Logs compare by their last entry.
fn last(log: Log) -> u8 {
    (Log::BITS - log.leading_zeros()) as u8
}

#[derive(Clone, Debug)]
struct Scope {
    seats: usize,
    /// The seat that may campaign under each ballot.
    owners: &'static [Seat],
    restarts: u8,
    /// Seats from here on are like the one before them, and need not be restarted as well.
    restartable: Seat,
    holds_up_replies: bool,
    pins: bool,
    without: Option<Rule>,
}

/// The parts of the protocol. Leaving any one out must lose a verdict.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AdoptVote,
    KeepFloor,
    Tally,
    FollowOnlyHoldersOfThePin,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Replica {
    vote: Ballot,
    log: Log,
    known: Incarnations,
    condition: Condition,
    survey: Option<Survey<Ballot, u8>>,
    floor: u8,
    /// The entries that it knew to be committed. No loss of a disk takes it.
    pin: Log,
    office: Option<Office>,
}

/// A campaign or a leadership, under the replica's vote.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Office {
    /// What it gathers: votes, or else acknowledgements.
    wants: Promise,
    /// The seats that Raft has counted, as bits.
    counted: u8,
    tally: Tally<Ballot>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Reply {
    from: Seat,
    to: (Seat, Incarnation),
    ballot: Ballot,
    promise: Promise,
    known: Incarnations,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    replicas: Vec<Replica>,
    held_up: Option<Reply>,
    restarts: u8,
    /// The one that has lost state and not caught up.
    lost: Option<Seat>,
    /// For each ballot, the log with which it was won, or 0.
    won_with: [Log; 4],
    won_twice: bool,
    committed: Log,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(Ballot),
    /// A call for a vote, an acknowledgement or a testimony, as the caller needs.
    Call {
        from: Seat,
        to: Seat,
        is_held_up: bool,
    },
    Deliver,
    Conclude(Seat),
    Restart(Seat, Disk),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Intact,
    Empty,
    AsAtTheStart,
    WithoutItsEntries,
    Restored,
}

impl Replica {
    fn new(seats: usize) -> Self {
        let (known, condition) = (Incarnations::new(seats), Condition::Whole);
        Self { vote: 0, log: 1, known, condition, survey: None, floor: 0, pin: 0, office: None }
    }

    fn testimony(&self) -> Testimony<Ballot, u8> {
        let Self { vote, condition, .. } = *self;
        let lacks = self.is_short().then(|| last(self.pin));
        let (known, pinned) = (self.known.clone(), self.pin.count_ones().into());
        Testimony { known, condition, vote, last: last(self.log), lacks, pinned }
    }

    fn is_short(&self) -> bool {
        self.pin & !self.log != 0
    }

    fn has_caught_up(&self) -> bool {
        self.survey.is_none() && last(self.log) >= self.floor && !self.is_short()
    }

    fn begin_life(&mut self, seat: Seat, after: Incarnation, restarts: u8) {
        // Falling nonces are the worst case: a later life from the same disk compares lower.
        self.known.0[seat] = after.next(u32::MAX - u32::from(restarts));
        (self.survey, self.floor) = (Some(Survey::new(seat, self.known.0.len())), 0);
        self.office = None;
    }

    fn open_office(&mut self, seat: Seat, wants: Promise) {
        let mut tally = Tally::new(self.known.0.len());
        tally.ask(self.vote, 0);
        self.office = Some(Office { wants, counted: 1 << seat, tally });
    }
}

impl World {
    /// False if the news ended the life of the replica at `seat`.
    fn learn(&mut self, seat: Seat, theirs: &Incarnations) -> bool {
        let replica = &mut self.replicas[seat];
        let Err(later) = replica.known.learn(seat, theirs) else { return true };
        replica.condition = Condition::Damaged;
        replica.begin_life(seat, later, self.restarts);
        false
    }

    fn call(&mut self, from: Seat, to: Seat, scope: &Scope) -> Option<Reply> {
        let caller = self.replicas[from].clone();
        self.learn(to, &caller.known).then_some(())?;
        let peer = &mut self.replicas[to];
        let Some(Office { wants: promise, .. }) = caller.office else {
            let testimony = peer.testimony();
            self.learn(from, &testimony.known).then_some(())?;
            self.replicas[from].survey.as_mut()?.hear(to, testimony);
            return None;
        };
        let may_elect = last(caller.log) >= last(peer.log).max(peer.floor);
        let minds_pin = scope.without != Some(Rule::FollowOnlyHoldersOfThePin);
        if peer.survey.is_some()
            || minds_pin && peer.pin & !caller.log != 0
            || caller.vote < peer.vote
            || promise == Promise::Vote && !may_elect
        {
            return None;
        }
        (peer.vote, peer.office) = (caller.vote, None);
        if promise != Promise::Vote {
            peer.log = caller.log;
        }
        let (caller_life, ballot, known) = (caller.known.of(from), caller.vote, peer.known.clone());
        Some(Reply { from: to, to: (from, caller_life), ballot, promise, known })
    }

    fn deliver(&mut self, reply: Reply, scope: &Scope) -> Option<()> {
        let Reply { from, to: (seat, life), ballot, promise, known } = reply;
        (self.replicas[seat].known.of(seat) == life && self.learn(seat, &known)).then_some(())?;
        let replica = &mut self.replicas[seat];
        let office = replica.office.as_mut().filter(|office| office.wants == promise)?;
        let has_committed = self.committed & 1 << ballot != 0;
        (replica.vote == ballot && !has_committed).then_some(())?;
        match office.tally.rule(ballot, (from, known.of(from)), promise, &replica.known) {
            Ruling::Ignore | Ruling::Resign if scope.without != Some(Rule::Tally) => return None,
            _ => office.counted |= 1 << from,
        }
        (office.counted.count_ones() as usize > scope.seats / 2).then_some(())?;
        if promise == Promise::Vote {
            replica.log |= 1 << ballot;
            self.won_twice |= self.won_with[usize::from(ballot)] != 0;
            self.won_with[usize::from(ballot)] = replica.log;
        } else {
            self.committed |= 1 << ballot;
        }
        replica.open_office(seat, Promise::Entries(1));
        if scope.pins && promise != Promise::Vote {
            let holders = self.replicas.iter_mut().filter(|it| it.log & 1 << ballot != 0);
            holders.for_each(|holder| holder.pin = holder.log);
        }
        Some(())
    }

    fn restart(&mut self, seat: Seat, disk: Disk) {
        let blank = Replica { pin: self.replicas[seat].pin, ..Replica::new(self.replicas.len()) };
        let replica = &mut self.replicas[seat];
        match disk {
            Disk::Intact => {}
            Disk::Empty => *replica = Replica { log: 0, condition: Condition::Damaged, ..blank },
            Disk::AsAtTheStart => *replica = blank,
            Disk::WithoutItsEntries => replica.log &= 1,
            Disk::Restored => *replica = Replica { condition: Condition::Restored, ..blank },
        }
        self.lost = if disk == Disk::Intact { self.lost } else { Some(seat) };
        self.restarts += 1;
        replica.begin_life(seat, replica.known.of(seat), self.restarts);
    }
}

impl Model for Scope {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let replicas = vec![Replica::new(self.seats); self.seats];
        let (won_with, won_twice) = ([0; 4], false);
        vec![World {
            replicas,
            held_up: None,
            restarts: 0,
            lost: None,
            won_with,
            won_twice,
            committed: 0,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend((1..=self.owners.len() as Ballot).map(Action::Campaign));
        actions.extend(world.held_up.as_ref().map(|_| Action::Deliver));
        for (from, replica) in world.replicas.iter().enumerate() {
            let is_calling = replica.office.is_some() || replica.survey.is_some();
            for to in (0..self.seats).filter(|&to| to != from && is_calling) {
                actions.push(Action::Call { from, to, is_held_up: false });
                if self.holds_up_replies && replica.office.is_some() && world.held_up.is_none() {
                    actions.push(Action::Call { from, to, is_held_up: true });
                }
            }
            actions.extend(replica.survey.as_ref().map(|_| Action::Conclude(from)));
            if world.restarts < self.restarts && from < self.restartable {
                use Disk::*;
                let disks: &[_] = match self.pins {
                    true if replica.pin == 0 => &[],
                    true => &[Empty, AsAtTheStart, Restored],
                    false if world.lost.is_some_and(|lost| lost != from) => &[Intact],
                    false => &[Intact, Empty, AsAtTheStart, WithoutItsEntries],
                };
                actions.extend(disks.iter().map(|&disk| Action::Restart(from, disk)));
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        match action {
            Action::Campaign(ballot) => {
                let seat = self.owners[usize::from(ballot) - 1];
                let replica = &mut next.replicas[seat];
                replica.vote =
                    (replica.has_caught_up() && ballot > replica.vote).then_some(ballot)?;
                replica.open_office(seat, Promise::Vote);
            }
            Action::Call { from, to, is_held_up: true } => {
                next.held_up = Some(next.call(from, to, self)?)
            }
            Action::Call { from, to, .. } => {
                next.call(from, to, self).and_then(|reply| next.deliver(reply, self));
            }
            Action::Deliver => {
                next.held_up.take().and_then(|reply| next.deliver(reply, self));
            }
            Action::Conclude(seat) => {
                let replica = &mut next.replicas[seat];
                let findings = replica.survey.take()?.conclude(&replica.testimony())?;
                if self.without != Some(Rule::AdoptVote) {
                    replica.vote = findings.vote;
                }
                if self.without != Some(Rule::KeepFloor) {
                    replica.floor = findings.floor;
                }
            }
            Action::Restart(seat, disk) => next.restart(seat, disk),
        }
        for (seat, replica) in next.replicas.iter_mut().enumerate() {
            if replica.has_caught_up() {
                replica.condition = Condition::Whole;
                next.lost.take_if(|lost| *lost == seat);
            }
        }
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, world: &World| {
                let holds_earlier = |(ballot, &log): (usize, &Log)| {
                    log == 0 || world.committed & !log & ((1 << ballot) - 1) == 0
                };
                !world.won_twice && world.won_with.iter().enumerate().all(holds_earlier)
            }),
            Property::sometimes(
                "every ballot commits, with restarts",
                |scope: &Self, world: &World| {
                    world.committed.count_ones() as usize == scope.owners.len()
                        && world.restarts == scope.restarts
                        && world.replicas.iter().all(|replica| replica.survey.is_none())
                },
            ),
        ]
    }
}

const SAFETY: &str = "a ballot is won once, by a log that holds all that earlier ones ever commit";

fn explore(scope: Scope) -> impl Checker<Scope> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = scope.clone().checker().threads(threads).spawn_dfs().join();
    println!("{} states in {scope:?}", checker.unique_state_count());
    checker
}

const FIVE: Scope = Scope {
    seats: 5,
    owners: &[0, 1],
    restarts: 1,
    restartable: 3,
    holds_up_replies: false,
    pins: false,
    without: None,
};
const THREE: Scope = Scope { seats: 3, restarts: 2, holds_up_replies: true, ..FIVE };

#[test]
fn no_committed_entry_is_lost() {
    for scope in [FIVE, THREE] {
        explore(scope).assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::AdoptVote, Rule::KeepFloor, Rule::Tally] {
        let steps = explore(Scope { without: Some(rule), ..FIVE }).assert_any_discovery(SAFETY);
        println!("without {rule:?}: lost after {} steps", steps.into_actions().len());
    }
}

#[test]
fn what_a_majority_has_pinned_outlives_any_loss_of_disks() {
    let pinned =
        Scope { owners: &[0, 2], restarts: 3, holds_up_replies: false, pins: true, ..THREE };
    explore(pinned.clone()).assert_no_discovery(SAFETY);
    let without = Some(Rule::FollowOnlyHoldersOfThePin);
    explore(Scope { without, ..pinned }).assert_any_discovery(SAFETY);
}

#[test]
#[ignore = "takes hours"]
fn no_committed_entry_is_lost_with_two_restarts_among_five() {
    explore(Scope { restarts: 2, ..FIVE }).assert_properties();
}

#[test]
#[ignore = "takes minutes"]
fn no_committed_entry_is_lost_in_larger_scopes() {
    let scopes = [
        Scope { holds_up_replies: true, ..FIVE },
        Scope { restarts: 3, ..THREE },
        Scope { owners: &[0, 1, 0], ..THREE },
    ];
    for scope in scopes {
        explore(scope).assert_properties();
    }
}
