//! Declared prefixes: first rows that many sessions share, which a volunteer holds as it does its weights.
//!
//! A gateway gives it their input and a trusted node's digest of their output. No neighbour has a part in
//! that, and nothing of it goes over the volunteer's uplink.
//!
//! Invariants:
//! - A prefix is held only if two runs gave the trusted output and the same keys and values. One flipped
//!   bit there would otherwise be a hit in every session that begins with it.
//! - Its rows are hashed again at each use, as its pages are checked at each reading.
//! - A session that begins with it signs for those rows, and begins a KV cache of its own. So each hit on a
//!   spoilt prefix counts.

use std::sync::Arc;

use hearthmesh_engine::Step;
use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::{
    Digest, MacKey, PrefixCall, PrefixHop, STEP_ROWS_MAX, encode, message::Resume,
};
use hearthmesh_transport::Reply;
use tokio::sync::oneshot;

use super::{
    NICENESS, Node,
    sessions::{Prefix, Session},
};

impl Node {
    /// Answers a `call` from this `gateway`.
    pub(super) fn handle_prefix(self: Arc<Self>, gateway: u16, call: PrefixCall, reply: Reply) {
        let Some((_, mac_key)) = self.gateway(gateway) else { return };
        match call {
            PrefixCall::Holds(hop) => reply.send(encode(&self.sessions.prefix(&hop).is_some())),
            PrefixCall::Learn(hop, position, rows) => {
                let lessons = &self.lessons;
                let is_taken = (hop.rows as usize) < self.config.pool.max_rows
                    && lessons.add((gateway, hop), position, rows);
                let Some(input) = lessons.take_whole((gateway, hop)) else {
                    return reply.send(encode(&is_taken));
                };
                tokio::spawn(async move {
                    reply.send(encode(&self.learn(hop, input, mac_key).await.is_some()));
                });
            }
            PrefixCall::Begin { hop, request, begun } => match self.sessions.prefix(&hop) {
                Some(prefix) => {
                    let resume = Resume { earlier: prefix.holder, request, rows: hop.rows, begun };
                    self.begin(prefix, (gateway, mac_key), resume, reply);
                }
                None => reply.send(encode(&false)),
            },
        }
    }

    /// One at a time, so that a prefix which several gateways give is computed for the first alone.
    async fn learn(self: Arc<Self>, hop: PrefixHop, input: Tensor, mac_key: MacKey) -> Option<()> {
        let _turn = self.lessons.turn.lock().await;
        if self.sessions.prefix(&hop).is_some() {
            return Some(());
        }
        let (rows, sessions_max) = (hop.rows, self.config.backend.sessions_max());
        let runs = self.sessions.open_own(rows, sessions_max, (Class::Exact, mac_key))?;
        self.queue.free(self.sessions.make_room(sessions_max));
        let ((done, outcome), node) = (oneshot::channel(), self.clone());
        let work = move || {
            hearthmesh_system::give_way(NICENESS);
            let is_held = node.compute_twice(hop, &input, &runs).is_some_and(|output| {
                let (holder, tensors) = (runs[0].request, [input, output]);
                node.sessions.hold(Prefix { hop, holder, tensors })
            });
            for run in runs.into_iter().skip(usize::from(is_held)) {
                node.sessions.close(run.request);
                node.config.exact.close(run.number);
            }
            _ = done.send(is_held);
        };
        std::thread::Builder::new().name("prefix".into()).spawn(work).ok()?;
        outcome.await.ok()?.then_some(())
    }

    /// The output for `input`, if both `runs` have the digests of `hop` and leave equal caches.
    fn compute_twice(
        &self,
        hop: PrefixHop,
        input: &Tensor,
        runs: &[Arc<Session>; 2],
    ) -> Option<Tensor> {
        (Digest::of(input) == hop.digests[0]).then_some(())?;
        let compute = |run| self.compute(run, input).filter(|it| Digest::of(it) == hop.digests[1]);
        let (output, _) = (compute(&runs[0])?, compute(&runs[1])?);
        self.config.exact.caches_agree(runs[0].number, runs[1].number).then_some(output)
    }

    /// In steps, so that users' sessions take turns with it.
    fn compute(&self, run: &Arc<Session>, input: &Tensor) -> Option<Tensor> {
        let (rows, mut outputs) = (input.rows(), Vec::new());
        for position in (0..rows).step_by(STEP_ROWS_MAX as usize) {
            let end = rows.min(position + STEP_ROWS_MAX as usize);
            let input = Tensor::join(std::slice::from_ref(input), position..end)?;
            let step = Step { session: run.number, position, input, dither: run.dither };
            outputs.push(self.config.exact.run_steps(&[step]).pop()?.ok()?);
        }
        Tensor::join(&outputs, 0..rows)
    }

    fn begin(
        self: Arc<Self>,
        prefix: Arc<Prefix>,
        (gateway, mac_key): (u16, MacKey),
        resume: Resume,
        reply: Reply,
    ) -> Option<()> {
        let [holder, session] = self.sessions.share(&prefix, (gateway, mac_key), resume.request)?;
        self.queue.free(self.sessions.make_room(self.config.backend.sessions_max()));
        if !self.config.exact.fork(holder.number, session.number, resume.rows as usize) {
            self.close(holder.request);
            return None;
        }
        self.membership.note_begun(gateway, resume.begun);
        let (node, begun) = (self.clone(), self.membership.begun(gateway));
        let bytes = prefix.tensors.iter().map(|tensor| tensor.bytes().len()).sum();
        self.store.keep_first((gateway, begun), bytes, move || {
            let Some(step) = session.take_over(prefix.tensors.clone(), prefix.hop.digests) else {
                tracing::warn!("a bit has flipped in a shared prefix, which is dropped");
                node.close(holder.request);
                return None;
            };
            node.config.conduct.resumed(&resume, [&step.input, step.output.as_ref()?]);
            *session.signed.lock() = Some((resume.rows, step.digests));
            reply.send(encode(&true));
            Some(step)
        })
    }
}
