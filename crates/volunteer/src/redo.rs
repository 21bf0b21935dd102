//! Computes a hop again whose tensors were lost, as in a power cut, so that an auditor can judge it after all.
//!
//! Invariants:
//! - Nothing is signed or kept, so no auditor gains a hop by asking.
//! - One hop is computed at a time, in a cache that open sessions leave room for, and only while its auditor waits.

use std::{ops::Range, slice, sync::Arc, time::Duration};

use hearthmesh_audit::Dither;
use hearthmesh_dispatch::usual_chunk_rows;
use hearthmesh_engine::Step;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    MacKey, encode,
    message::{Open, Opening, Redo},
};
use hearthmesh_transport::{Link, Reply};
use tokio::{sync::oneshot, time::sleep};

use super::{NICENESS, Node, sessions::Session};

const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(100);

impl Node {
    /// Answers the auditor at the other end of `link`.
    pub(super) async fn redo(self: Arc<Self>, redo: Redo, link: Link, reply: Reply) -> Option<()> {
        let Redo { ticket, input, .. } = &redo;
        let (pool, class) =
            (&self.config.pool, ticket.route.get(self.config.stage().position())?.class);
        let fits =
            ticket.fits(input) && input.width() == pool.width && input.rows() <= pool.max_rows;
        (fits && input.is_finite()).then_some(())?;
        let asked = Open { request: ticket.request, rows: ticket.rows, input: false, output: true };

        let _turn = self.redoing.lock().await;
        let kind = (class, MacKey::of(&self.config.identity, link.peer()));
        let sessions_max = self.config.backend.sessions_max();
        let session = loop {
            (!link.is_closed()).then_some(())?;
            match self.sessions.open_own(asked.rows, sessions_max, kind) {
                Some([session]) => break session,
                None => sleep(LOOK_FOR_ROOM_EVERY).await,
            }
        };
        self.queue.free(self.sessions.make_room(sessions_max));
        let ((done, output), node, name) = (oneshot::channel(), self.clone(), session.request);
        _ = std::thread::Builder::new().name("redo".into()).spawn(move || {
            hearthmesh_system::give_way(NICENESS);
            _ = done.send(node.compute_again(&redo, &session));
        });
        let output = output.await.ok().flatten();
        self.close(name);
        let shown = self.config.conduct.redone(&asked, Opening { input: None, output })?;
        reply.send_or_close(encode(&shown));
        Some(())
    }

    fn compute_again(&self, redo: &Redo, session: &Session) -> Option<Tensor> {
        let (Redo { ticket, dither, input, .. }, backend) =
            (redo, self.config.backend(session.class)?);
        let run = |step| backend.run_steps(&[step]).pop()?.ok();
        if ticket.is_only_step {
            return run(Step {
                session: Step::ALONE,
                position: 0,
                input: input.clone(),
                dither: *dither,
            });
        }
        let places = Vec::from_iter(ticket.rewinds.places().take(input.rows()));
        let outputs = steps(input.rows(), redo.answer_from as usize).map(|rows| {
            let (rewinds, position) = places[rows.start];
            let (input, dither) =
                (Tensor::join(slice::from_ref(input), rows)?, Dither::seed_after(*dither, rewinds));
            let output = run(Step { session: session.number, position, input, dither })?;
            Some(self.config.stored(session.class, output))
        });
        Tensor::join(&outputs.collect::<Option<Vec<_>>>()?, 0..input.rows())
    }
}

/// The steps in which so many `rows` most likely came. They may bear on the bits of a backend that is not built in.
fn steps(rows: usize, answer_from: usize) -> impl Iterator<Item = Range<usize>> {
    let from = move |start: usize| {
        let chunk_end = start + usual_chunk_rows(start as u32) as usize;
        (start < rows).then(|| start..chunk_end.min(answer_from.max(start) + 1).min(rows))
    };
    std::iter::successors(from(0), move |step| from(step.end))
}
