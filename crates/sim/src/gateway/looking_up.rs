//! A look-up of a receipt: commit what is known here, and then read.

use hearthmesh_trust::{AnswerId, Fact, Label, Next, Receipt, RunId, label};

use super::state::Gateway;
use crate::{
    bugs::Bug,
    history::{Answer, Event, Shown, Source},
    world::sleep_ms,
};

const READS_MAX: usize = 4;
const READ_AGAIN_AFTER_MS: u64 = 200;
const ASK_LIMIT_MS: u64 = 1_500;
const CHASES: usize = 2;
const CHASE_GAP_MS_MAX: u64 = 4_000;

impl Gateway {
    pub async fn look_up(&'static self, answer: Answer) {
        let world = self.world;
        let (receipt, asked) = (world.observer.receipt(answer), world.observer.moment());
        let found = self.committed_label(receipt).await;
        let warns = self.would_warn_of(&receipt);
        if warns && found.is_none() {
            let is_of_flag = !self.state.borrow().book.row(receipt.id).has(Fact::Tainted);
            world.log(Event::Warned { answer, is_of_flag });
        }
        let majority_ms = self.node.majority_ms.get();
        world.log(match found {
            Some(label) => {
                Event::Shown(Shown { answer, label, source: Source::LookUp, asked, majority_ms })
            }
            None => Event::Refused { warns },
        });
    }

    async fn committed_label(&'static self, receipt: Receipt) -> Option<Label> {
        self.is_serving.get().then_some(())?;
        if self.world.has(Bug::EarlyTaint)
            && self.state.borrow().book.peek(&receipt) == Label::Tainted
        {
            return Some(Label::Tainted);
        }
        for _ in 0..READS_MAX {
            let read = self
                .verifiers
                .read(self.node, move |state| state.answers.read(&receipt, state.judge.roster()));
            let reading = read.await?;
            let mut is_vouched_for = true;
            if label(&receipt, &reading) == Label::Audited && !self.world.has(Bug::RunNotAsked) {
                for open_at in &reading.open_at {
                    is_vouched_for &= self.ask(*open_at, receipt.id).await == Some(true);
                }
            }
            let next = self.state.borrow_mut().book.handle_reading(&receipt, &reading);
            match next {
                Next::Show if is_vouched_for => return Some(label(&receipt, &reading)),
                Next::Commit(record) => _ = self.commit(&record).await,
                Next::Show | Next::Wait => sleep_ms(READ_AGAIN_AFTER_MS).await,
            }
        }
        None
    }

    /// Whether the `run` in this `seat` vouches for an `answer`.
    async fn ask(&'static self, (seat, run): (u16, RunId), answer: AnswerId) -> Option<bool> {
        if seat == self.seat {
            return Some(self.vouches_for(run, answer));
        }
        let peer = self.world.plan.gateways.start + usize::from(seat);
        let vouch = async move |it| Some(self.gateways.of(it).vouches_for(run, answer));
        self.world.call((self.node, peer), ASK_LIMIT_MS, vouch).await
    }

    fn vouches_for(&'static self, run: RunId, answer: AnswerId) -> bool {
        self.decide(|state, now_ms| state.dispatcher.is_auditing(now_ms));
        self.state.borrow().book.vouches_for(run, answer)
    }

    fn would_warn_of(&self, receipt: &Receipt) -> bool {
        self.state.borrow().book.peek(receipt) == Label::Tainted
    }

    /// The user of an `answer` that an audit has just tainted asks every gateway about it.
    pub(super) async fn chase_taint(&'static self, answer: Answer) {
        for _ in 0..CHASES {
            for gateway in self.gateways.alive() {
                gateway.node.spawn(gateway.look_up(answer));
            }
            self.world.cluster.wait_up_to(CHASE_GAP_MS_MAX).await;
        }
    }
}
