//! One gateway's injector: the timetable, the content and the repeats together.

use hearthmesh_model::Tensor;
use hearthmesh_protocol::message::Gossip;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::{Content, Plan, RecentInputs, Schedule, Sighting, repeats::Repeats};

/// Learns from live requests, and says when to send a trip of its own, and with what input.
pub struct Injector {
    /// When trips are due.
    pub schedule: Schedule,
    recent: RecentInputs,
    content: Content,
    repeats: Repeats,
}

/// A trip that no user asked for.
pub struct Injection {
    /// Its input.
    pub input: Tensor,
    /// It was sent before, or is to be sent again.
    pub is_repeat: bool,
    /// It is an earlier trip of an input that a canary will repeat. Audit it as a user's request.
    pub is_decoy: bool,
}

impl Injector {
    /// For a model whose rows have `width` values.
    pub fn new(seed: [u8; 32], width: usize) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        Self {
            schedule: Schedule::new(rng.random()),
            recent: RecentInputs::default(),
            content: Content::new(rng.random(), width),
            repeats: Repeats::new(rng.random()),
        }
    }

    /// As [`Schedule::handle_arrival`], for a live `input` with this BLAKE3 `hash`. Also tells
    /// whether it has come to this gateway before.
    pub fn handle_arrival(
        &mut self,
        now_us: u64,
        queued: bool,
        input: &Tensor,
        hash: &[u8; 32],
    ) -> (Option<Plan>, Sighting) {
        let sighting = self.recent.note(hash);
        if !self.content.recurs_by_chance(input) {
            self.repeats.learn(hash);
        }
        self.content.observe(input, sighting);
        (self.schedule.handle_arrival(now_us, queued, input.rows() as u32), sighting)
    }

    /// Whether [`prepare`](Self::prepare) has anything to do.
    pub fn is_unready(&self) -> bool {
        self.schedule.upcoming().is_some_and(|plan| self.content.is_unready_for(plan))
    }

    /// Makes the next canary's input ahead of its time.
    pub fn prepare(&mut self) {
        if let Some(plan) = self.schedule.upcoming() {
            self.content.prepare(plan);
        }
    }

    /// What to send for a `plan` that is due.
    pub fn make(&mut self, plan: Plan) -> Injection {
        let may_decoy = self.schedule.affords_decoy();
        let (input, is_decoy) = match self.repeats.repeat(may_decoy) {
            Some(repeat) => repeat,
            None => {
                let input = self.content.make(plan);
                if !may_decoy || !self.repeats.takes(&input) {
                    return Injection { input, is_repeat: false, is_decoy: false };
                }
                (input, true)
            }
        };
        if is_decoy {
            self.schedule.handle_unspent();
        }
        Injection { input, is_repeat: true, is_decoy }
    }

    /// What to tell every other gateway. Call it about once a second.
    pub fn poll_gossip(&mut self) -> Vec<Gossip> {
        self.repeats.poll_gossip()
    }

    /// Hears what another gateway has to tell.
    pub fn handle_gossip(&mut self, gossip: Gossip) {
        self.repeats.handle_gossip(gossip);
    }
}
