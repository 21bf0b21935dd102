//! What the gateways tell the judge in one schedule, and the truth behind it.
//!
//! Invariant: a command's batches depend only on the seed and on that command, so the check can make
//! them again.

use hearthmesh_judge::HITS_MIN;
use hearthmesh_model::STAGES_DEFAULT;
use hearthmesh_protocol::{
    Audit, Batch, BatchId, Cause, Finding, Findings, Outcome, Report, RequestId, Stage, VolunteerId,
};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::{
    history::Command,
    stock::{STOCK, VOLUNTEERS},
};

const BATCHES: u32 = 2;
const AUDITS: usize = 6;
/// A writer saves about this many commands in a schedule, and cheaters begin all through them.
const USUAL_COMMANDS: u32 = 12;
/// A gateway starts again after so many commands, under a new incarnation.
const COMMANDS_PER_LIFE: u32 = 5;
/// By the dates on the batches, so that seats are dealt again within a schedule.
const COMMAND_MS: u64 = 50_000;
/// About one hit in a command, so that a running test spans several.
const BAD_SHARE: f64 = 0.15;

/// What a volunteer really does. Cheaters begin at a command's number.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// Honest, with one hit fewer than convicts. Each is reported again and again.
    Glitches,
    /// Honest, but hits of another key are held against its id, as from before a restored ledger.
    Namesake,
    /// Honest, but users repeat one input, so that it gets a term in `exact`.
    Framed,
    LeavesBound(u32),
    /// On every hop, of which some are in `exact`, but it serves none before.
    Pushes(u32),
}

pub struct Docket {
    seed: u64,
    /// By id.
    pub conducts: [Conduct; VOLUNTEERS],
}

impl Docket {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let mut start = || rng.random_range(1..=USUAL_COMMANDS);
        let mut firsts = vec![Conduct::Framed, Conduct::Pushes(start())];
        let mut others: Vec<_> =
            (0..STAGES_DEFAULT).map(|_| Conduct::LeavesBound(start())).collect();
        others.extend([Conduct::Glitches, Conduct::Glitches, Conduct::Namesake]);
        others.resize(VOLUNTEERS - firsts.len(), Conduct::Honest);
        firsts.shuffle(&mut rng);
        others.shuffle(&mut rng);
        let conduct = |id| if id % STAGES_DEFAULT == 0 { firsts.pop() } else { others.pop() };
        let conducts = std::array::from_fn(conduct).map(|it| it.expect("one for each"));
        Self { seed, conducts }
    }

    /// The batches of a call. A gateway that missed an answer sends the saved along with the new.
    pub fn call(&self, command: Command) -> Vec<Batch> {
        let before = Command { number: command.number - 1, ..command };
        let repeats =
            (before.number > 0 && self.rng(command, BATCHES).random_ratio(1, 3)).then_some(before);
        repeats.into_iter().chain([command]).flat_map(|command| self.news(command)).collect()
    }

    /// The batches that no earlier command had.
    pub fn news(&self, command: Command) -> Vec<Batch> {
        (0..BATCHES).map(|place| self.batch(command, place)).collect()
    }

    fn rng(&self, Command { writer, number }: Command, place: u32) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(u64::from(number) << 16 | u64::from(writer) << 8 | u64::from(place));
        rng
    }

    fn batch(&self, command: Command, place: u32) -> Batch {
        let (Command { writer, number }, rng) = (command, &mut self.rng(command, place));
        let enrol = |id: usize| Report::Enrol(STOCK[id].enrolment.clone());
        let mut reports: Vec<_> = match (number, place) {
            // A gateway gives no work to those whose enrolment is not saved.
            (1, 0) => (0..VOLUNTEERS).map(enrol).collect(),
            _ => (0..AUDITS).map(|_| Report::Audit(self.audit(number, rng))).collect(),
        };
        if rng.random_ratio(1, 4) {
            let id = rng.random_range(0..STAGES_DEFAULT);
            reports.extend([Report::Leave(VolunteerId(id as u32)), enrol(id)]);
        }
        let id = BatchId {
            gateway: writer.into(),
            incarnation: (number / COMMANDS_PER_LIFE).into(),
            sequence: (number % COMMANDS_PER_LIFE * BATCHES + place + 1).into(),
        };
        Batch { id, time_ms: u64::from(number) * COMMAND_MS, entropy: rng.random(), reports }
    }

    fn audit(&self, number: u32, rng: &mut impl Rng) -> Audit {
        let route: hearthmesh_protocol::Route = (0..STAGES_DEFAULT)
            .map(|position| {
                let id =
                    rng.random_range(0..VOLUNTEERS / STAGES_DEFAULT) * STAGES_DEFAULT + position;
                let is_early = matches!(self.conducts[id], Conduct::Pushes(from) if number < from);
                VolunteerId(if is_early { twin(id) } else { id } as u32)
            })
            .collect();
        let cause = *[Cause::Injected, Cause::Injected, Cause::Drawn, Cause::Escrow]
            .choose(rng)
            .expect("a cause");
        let finding = |(stage, id): (Stage, &VolunteerId)| Finding {
            stage,
            outcome: self.outcome(id.0 as usize, number, cause, rng),
        };
        let hops = Stage::all(STAGES_DEFAULT).zip(&route).map(finding).collect();
        let mut findings = Findings { hops, ..Findings::default() };
        if rng.random_ratio(1, 50) {
            findings.doubt_pair(
                Stage::at(rng.random_range(1..STAGES_DEFAULT - 1)).expect("a stage"),
                STAGES_DEFAULT,
            );
        }
        Audit {
            request: RequestId(rng.random()),
            route,
            cause,
            repeat: false,
            exact: Default::default(),
            user: None,
            is_whole: true,
            begun_after_ms: 0,
            findings,
        }
    }

    fn outcome(&self, id: usize, number: u32, cause: Cause, rng: &mut impl Rng) -> Outcome {
        let (own, is_bad) = (&STOCK[id], rng.random_bool(BAD_SHARE));
        let outcomes = match self.conducts[id] {
            Conduct::Glitches if is_bad => &own.hits[..HITS_MIN as usize - 1],
            Conduct::Namesake if is_bad => &STOCK[twin(id)].hits,
            Conduct::Framed if cause != Cause::Injected => &own.honest[..1],
            Conduct::LeavesBound(from) if is_bad && number >= from => &own.hits,
            Conduct::Pushes(_) if is_bad => &own.exact_hits,
            Conduct::Pushes(_) => &own.pushes,
            _ => &own.honest,
        };
        outcomes.choose(rng).expect("a stock").clone()
    }
}

/// The other volunteer of its stage.
fn twin(id: usize) -> usize {
    (id + STAGES_DEFAULT) % VOLUNTEERS
}
