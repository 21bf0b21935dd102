//! Whom an auditor asks for the tensors of an attempt, and what their silence means.
//!
//! Tensor `i` lies between stage `i` and stage `i + 1`, which both hold it. The gateway is the
//! second holder of the first and of the last.

use hearthmesh_protocol::{Stage, StageSet, message::Scope};

/// A question to one volunteer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ask {
    /// Whom to ask.
    pub stage: Stage,
    /// Whether its input is wanted.
    pub input: bool,
    /// Whether its output is wanted.
    pub output: bool,
}

/// The gathering of one audit's tensors. Each mask has a bit for each tensor.
#[derive(Clone, Copy, Debug)]
pub struct Gathering {
    scope: Scope,
    ran: StageSet,
    missing: u32,
    sender_asked: u32,
    receiver_asked: u32,
    unopened: StageSet,
}

impl Gathering {
    /// For an attempt on which `ran` stages ran. The gateway may have supplied the two ends.
    pub fn new(scope: Scope, ran: usize, has_input: bool, has_output: bool) -> Self {
        // The reference's own run begins with the first tensor, and is compared with the last.
        let ends = 1 | u32::from(scope.answer) << ran;
        let needed =
            scope.hops.iter().fold(ends, |mask, stage| mask | input_of(stage) | output_of(stage));
        let held = u32::from(has_input) | u32::from(has_output) << ran;
        Self {
            scope,
            ran: StageSet::first(ran),
            missing: needed & !held,
            sender_asked: 0,
            receiver_asked: 0,
            unopened: StageSet::NONE,
        }
    }

    /// Tensor `at` has come by another way, and matches the signed hops.
    pub fn handle_tensor(&mut self, at: usize) {
        self.missing &= !(1 << at);
    }

    /// The first questions: to the scope's openers, and for what they do not hold, to its hops or any holder.
    pub fn first_asks(&mut self) -> Vec<Ask> {
        let mut asks = self.ask(self.scope.openers, self.missing);
        for holders in [self.scope.hops, self.ran] {
            let unasked = self.missing & !(self.sender_asked | self.receiver_asked);
            asks.extend(self.ask(holders, unasked));
        }
        asks
    }

    /// Questions to the other holders of what `stage` was asked for and has not shown.
    pub fn ask_around(&mut self, stage: Stage) -> Vec<Ask> {
        let neighbours =
            stage.previous().into_iter().chain(stage.next(self.ran.iter().count())).collect();
        self.ask(neighbours, self.missing & (input_of(stage) | output_of(stage)))
    }

    /// Takes an answer: whether it held an input and an output that match the signed hops. No answer
    /// by the deadline is one with neither. False if the volunteer failed to open.
    pub fn handle_opening(&mut self, ask: Ask, input: bool, output: bool) -> bool {
        let stage = ask.stage;
        self.missing &= !(input_of(stage) * u32::from(input));
        self.missing &= !(output_of(stage) * u32::from(output));
        let opened = (input || !ask.input) && (output || !ask.output);
        if !opened {
            self.unopened.insert(stage);
        }
        opened
    }

    /// Whether every tensor that is needed is there.
    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }

    /// Whether tensor `at` is there, if it was needed.
    pub fn has_tensor(&self, at: usize) -> bool {
        self.missing & 1 << at == 0
    }

    /// Whether both tensors of `stage` are there, if they were needed.
    pub fn can_recompute(&self, stage: Stage) -> bool {
        self.missing & (input_of(stage) | output_of(stage)) == 0
    }

    /// Those that were asked for a tensor that is still missing.
    pub fn awaited(&self) -> StageSet {
        let asked =
            |stage| self.sender_asked & output_of(stage) | self.receiver_asked & input_of(stage);
        self.ran.iter().filter(|stage| self.missing & asked(*stage) != 0).collect()
    }

    /// Those that failed to open an attempt that they must still hold.
    pub fn unopened(&self) -> StageSet {
        if self.scope.due { self.unopened } else { StageSet::NONE }
    }

    /// Those whose output neither they nor the next stage showed, though both must hold it.
    pub fn withheld(&self) -> StageSet {
        let by_both = self.missing & self.sender_asked & self.receiver_asked;
        self.ran.iter().filter(|stage| self.scope.due && by_both & output_of(*stage) != 0).collect()
    }

    fn ask(&mut self, stages: StageSet, wanted: u32) -> Vec<Ask> {
        let asks = stages.intersection(self.ran).iter().filter_map(|stage| {
            let input = wanted & input_of(stage) & !self.receiver_asked;
            let output = wanted & output_of(stage) & !self.sender_asked;
            self.receiver_asked |= input;
            self.sender_asked |= output;
            (input | output != 0).then_some(Ask { stage, input: input != 0, output: output != 0 })
        });
        asks.collect()
    }
}

fn input_of(stage: Stage) -> u32 {
    1 << stage.position()
}

fn output_of(stage: Stage) -> u32 {
    input_of(stage) << 1
}
