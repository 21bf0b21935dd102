//! All that is true of one attempt, of which a real gateway would know only a part.

use hearthmesh_dispatch::Payload;
use hearthmesh_model::{Matrix, STAGES_MAX};
use hearthmesh_protocol::{RequestId, Route, Stage, StageSet};

use crate::{
    arrivals::{InputPlan, Turn},
    scenario::Attack,
};

/// A user's request.
#[derive(Clone, Copy, Default)]
pub struct Job {
    pub due_us: u64,
    pub input: InputPlan,
    /// The tokens after which its user hangs up.
    pub cancel_after: Option<usize>,
    pub payload: Payload,
    pub turn: Turn,
}

impl Job {
    /// Whether it has an earlier turn, or a later one.
    pub fn is_in_conversation(&self) -> bool {
        self.turn.added.is_some() || self.turn.goes_on
    }
}

#[derive(Default)]
pub struct Attempt {
    /// Its `input` has all the rows that the attempt will have if nothing goes wrong, and is made up if
    /// it is a canary.
    pub job: Job,
    pub request: RequestId,
    pub route: Route,
    /// The stages that are asked for `exact`.
    pub exact: StageSet,
    /// The number of its session at the gateway.
    pub session: u64,
    /// When its latest step left.
    pub sent_us: u64,
    /// The rows that it began with, and those that have left.
    pub prompt_rows: u32,
    pub sent_rows: u32,
    /// For each stage that has begun: its place among its volunteer's hops, from 1.
    pub hop_numbers: [u32; STAGES_MAX],
    /// And how many that volunteer had begun for this gateway, at the latest step.
    pub stepped_at: [u32; STAGES_MAX],
    /// How many stages came back signed.
    pub ran: usize,
    /// The position of the stage that it will never get past.
    pub lost_at: Option<usize>,
    /// When each stage passes its latest step on, as far as that is known.
    pub passed_on_us: Vec<u64>,
    /// Whether a step is on its way.
    pub is_out: bool,
    /// Whether a user has its answer, and would be told that it is audited.
    pub is_vouched_for: bool,
    /// Whether that answer counts as on time for as long as it stays audited.
    pub is_on_time: bool,
    /// The cheaters that it has reached, each with the hops that it had carried by then.
    pub cheaters: Vec<(usize, u64)>,
    /// In order of stage.
    pub alterations: Vec<Alteration>,
}

/// What a cheater did to an attempt.
pub struct Alteration {
    pub position: usize,
    pub cheat: Cheat,
    /// Whether an audit would find a hit.
    pub beyond: bool,
    pub finite: bool,
    /// What it alone does to the answer, if it was drawn from the stock.
    pub divergence: f32,
    /// If it was really computed.
    pub output: Option<Matrix>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Cheat {
    pub attack: Attack,
    /// The bits of an `f32`, so that it can be a key.
    pub strength: u32,
    /// Of the weights, for `cheaper`.
    pub bits: u32,
}

impl Attempt {
    /// Whether the stage at `position` is asked for `exact`.
    pub fn is_exact(&self, position: usize) -> bool {
        Stage::at(position).is_some_and(|stage| self.exact.contains(stage))
    }

    pub fn altered_at(&self, position: usize) -> Option<&Alteration> {
        self.alterations.iter().find(|it| it.position == position)
    }
}
