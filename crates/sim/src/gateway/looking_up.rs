//! A look-up of a receipt: commit what is known here, and then read.

use hearthmesh_trust::{Label, Next, Receipt, label};

use super::state::Gateway;
use crate::{
    bugs::Bug,
    history::{Answer, Event, Shown, Source},
    world::sleep_ms,
};

const READS_MAX: usize = 4;
const READ_AGAIN_AFTER_MS: u64 = 200;

impl Gateway {
    pub async fn look_up(&'static self, answer: Answer) {
        let world = self.world;
        let (receipt, asked) = (world.observer.receipt(answer), world.observer.moment());
        let found = self.committed_label(receipt).await;
        let warns = self.state.borrow().book.peek(&receipt) == Label::Tainted;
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
            let next = self.state.borrow_mut().book.handle_reading(&receipt, &reading);
            match next {
                Next::Show => return Some(label(&receipt, &reading)),
                Next::Commit(record) => _ = self.commit(&record).await,
                Next::Wait => sleep_ms(READ_AGAIN_AFTER_MS).await,
            }
        }
        None
    }
}
