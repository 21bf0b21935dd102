//! One declared prefix: first tokens that many prompts share, such as a system prompt, and that volunteers hold
//! as they do their weights.
//!
//! Auditors compute it. Each volunteer is then given its stage's input, and the digest that its
//! output must have.
//!
//! Invariant: who is taught a prefix, and when, never depends on the canaries' coin.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use hearthmesh_engine::PAGE_ROWS;
use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::{
    Digest, PrefixCall, PrefixHop, Route, STEP_ROWS_MAX, Stage, VolunteerId, decode, encode,
    message::{ToAuditor, ToVolunteer},
};
use hearthmesh_transport::Link;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::{
    Handles,
    turns::{Fingerprint, Owner},
};
use crate::{
    language::Completions,
    members::Crew,
    reference::{Kept, Reference},
    shard::exchange::{Exchange, RESUME_TIMEOUT},
};

/// A shorter one takes less time to compute than to ask for.
pub(super) const ROWS_MIN: usize = 2 * PAGE_ROWS;
/// The routes that are remembered for a user's prefix.
const ROUTES_MAX: usize = 64;
/// How often volunteers who lack one of the operator's prefixes are looked for, and how many pipelines
/// are taught at once.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
const TAUGHT_AT_ONCE: usize = 16;
/// A user's prefix is offered to so many pipelines, until one has learnt it.
const TRIED_MAX: usize = 3;
/// A volunteer that could not learn a prefix, or has dropped it, is sent it again no sooner than this.
const TEACH_AGAIN_AFTER: Duration = Duration::from_secs(60);
const LEARN_TIMEOUT: Duration = Duration::from_secs(300);

/// One declared prefix.
pub(crate) struct Prefix {
    /// Those of its tokens that fill whole pages.
    pub(crate) tokens: Vec<u32>,
    /// With those that do not.
    pub(crate) declared: usize,
    /// Stands for the user who declared it, and is another for each prefix. None for the operator's.
    owner: Option<Fingerprint>,
    /// In whose share of the auditors it is computed, so that it holds up no audit. The operator's have 0.
    user: u64,
    handles: Arc<Handles>,
    computed: OnceLock<Computed>,
    /// None in a pool without canaries.
    reference: Option<Arc<Reference>>,
    /// Its caches there. This is locked while they are computed.
    kept: Arc<tokio::sync::RwLock<Option<Arc<Kept>>>>,
    uses: Mutex<Uses>,
}

/// Each stage's input and then the last one's output, as an auditor has computed them.
struct Computed {
    tensors: Vec<Tensor>,
    digests: Vec<Digest>,
}

#[derive(Default)]
struct Uses {
    /// An auditor has been asked to compute it.
    is_wanted: bool,
    /// Those that are known to hold it, each with its name for its link then.
    holders: HashMap<VolunteerId, u32>,
    /// When each was last sent it, on that link.
    taught: HashMap<(VolunteerId, u32), Instant>,
    /// The latest on which everybody held it.
    routes: VecDeque<Route>,
}

impl Prefix {
    /// None if `tokens` are too few.
    pub(crate) fn new(
        handles: &Arc<Handles>,
        reference: Option<Arc<Reference>>,
        tokens: &[u32],
        owner: Option<Owner>,
    ) -> Option<Arc<Self>> {
        let rows = tokens.len() / PAGE_ROWS * PAGE_ROWS;
        (rows >= ROWS_MIN).then_some(())?;
        Some(Arc::new(Self {
            tokens: tokens[..rows].into(),
            declared: tokens.len(),
            owner: owner
                .and_then(|it| handles.turns.lock().fingerprints(it, &tokens[..rows]).pop()),
            user: owner.map_or(0, |(user, _)| user),
            handles: handles.clone(),
            computed: OnceLock::new(),
            reference,
            kept: Arc::default(),
            uses: Mutex::default(),
        }))
    }

    /// Whether all users share it.
    pub(super) fn is_operators(&self) -> bool {
        self.owner.is_none()
    }

    /// A route to try first. All volunteers are taught the operator's, so its sessions are dealt as ever.
    pub(crate) fn route(&self) -> Option<Route> {
        let routes = &self.uses.lock().routes;
        routes.iter().copied().choose(&mut rand::rng()).filter(|_| !self.is_operators())
    }

    /// Whether some route has held it.
    pub(super) fn is_ready(&self) -> bool {
        !self.uses.lock().routes.is_empty()
    }

    /// The last row of a prompt has to be sent, for a token to come of it.
    pub(super) fn begins(&self, prompt: &[u32]) -> bool {
        prompt.len() > self.tokens.len() && prompt.starts_with(&self.tokens)
    }

    fn hop(&self, stage: Stage) -> Option<PrefixHop> {
        let digests = *self.computed.get()?.digests.get(stage.position()..)?.first_chunk()?;
        Some(PrefixHop { owner: self.owner, rows: self.tokens.len() as u32, digests })
    }

    fn note_route(&self, route: Route) {
        let routes = &mut self.uses.lock().routes;
        routes.retain(|it| *it != route);
        routes.push_front(route);
        routes.truncate(ROUTES_MAX);
    }

    /// Has every stage of `exchange` begin with it, which `prompt` does. False if one could not.
    pub(crate) async fn begin(self: &Arc<Self>, exchange: &mut Exchange, prompt: &Tensor) -> bool {
        let (request, route) = (exchange.departure.request, exchange.departure.route);
        let calls = Stage::all(route.len()).zip(exchange.links()).zip(exchange.begun);
        let calls = calls.map(|((stage, link), begun)| {
            let hop = self.hop(stage).expect("it was ready");
            holds(link, PrefixCall::Begin { hop, request, begun }, RESUME_TIMEOUT)
        });
        let held = join_all(Vec::from_iter(calls)).await;
        let tensors = &self.computed.get().expect("it was ready").tensors;
        exchange.take_over(prompt, &tensors[route.len()..]);
        if held.contains(&false) {
            for (id, _) in route.into_iter().zip(held).filter(|(_, holds)| !holds) {
                self.uses.lock().holders.remove(&id);
            }
            tokio::spawn(self.clone().teach_route(route));
            return false;
        }
        self.note_route(route);
        true
    }

    /// Has it made ready, unless that has begun.
    pub(super) fn want(self: &Arc<Self>, language: &Arc<Completions>) {
        if !std::mem::replace(&mut self.uses.lock().is_wanted, true) {
            tokio::spawn(self.clone().make_ready(language.clone()));
        }
    }

    /// Has it computed. Then teaches a user's to one pipeline, and the operator's to all while it is declared.
    async fn make_ready(self: Arc<Self>, language: Arc<Completions>) {
        let is_declared = || Arc::strong_count(&self) > 1;
        while is_declared() && self.compute(&language).await.is_none() {
            sleep(REVIEW_EVERY).await;
        }
        self.teach_reference();
        let teach = |route| self.clone().teach_route(route);
        if let Some(owner) = self.owner {
            // Every gateway begins with the same pipeline.
            let lot = owner as u16;
            for route in self.pipelines().into_iter().cycle().skip(lot.into()).take(TRIED_MAX) {
                if !self.is_ready() {
                    teach(route).await;
                }
            }
            return;
        }
        while is_declared() {
            stream::iter(self.pipelines()).for_each_concurrent(TAUGHT_AT_ONCE, teach).await;
            sleep(REVIEW_EVERY).await;
        }
    }

    async fn compute(&self, language: &Completions) -> Option<()> {
        let auditors = &self.handles.auditors;
        auditors.suffice().then_some(())?;
        let tokens = self.tokens.clone();
        let mut tensors = vec![language.aside(move |model| model.embed(&tokens)).await];
        for position in 0..self.handles.node.pool.stages {
            let (stages, input) = (position..position + 1, &tensors[position]);
            let call = |_| {
                ToAuditor::Reference(
                    stages.clone(),
                    input.clone(),
                    Default::default(),
                    Some(self.user),
                )
            };
            let run = || async {
                let everybody = (rand::random::<u16>().into(), &[][..]);
                Some(auditors.ask::<Tensor>(everybody, position, call).await?.0)
            };
            let output = repeated_output(run).await?;
            let element = self.handles.node.model.exact_element();
            tensors.push(language.aside(move |_| Tensor::round(&output.unpack(), element)).await);
        }
        let hash = |_: &_| Computed { digests: tensors.iter().map(Digest::of).collect(), tensors };
        self.computed.set(language.aside(hash).await).ok()
    }

    /// The caches with which a displaced answer can begin, so that a floor need not count their rows. If
    /// auditors have lost them, they are computed again for later sessions.
    pub(crate) fn kept(&self) -> Option<Arc<Kept>> {
        let kept = self.kept.try_read().ok()?.clone().filter(|kept| !kept.is_lost());
        if kept.is_none() {
            self.teach_reference();
        }
        kept
    }

    fn teach_reference(&self) -> Option<()> {
        let (reference, mut kept) =
            (self.reference.clone()?, self.kept.clone().try_write_owned().ok()?);
        let (user, tokens) = (self.user, self.tokens.clone());
        tokio::spawn(async move {
            *kept = reference.compute(user, &tokens).await.map(Arc::from);
            if kept.is_none() {
                sleep(REVIEW_EVERY).await;
            }
        });
        Some(())
    }

    /// Those of each pipeline's volunteers that serve in `exact`.
    fn pipelines(&self) -> Vec<Route> {
        let roster = self.handles.members.lock().dispatcher.roster().clone();
        let is_exact =
            |id: &VolunteerId| roster.members.get(id).is_some_and(|it| it.class == Class::Exact);
        let (stages, seats) =
            (self.handles.node.pool.stages, roster.seats_in(self.handles.node.cell()));
        Vec::from_iter((0..seats.pipelines()).map(|at| -> Route {
            let seated = Stage::all(stages).filter_map(|stage| *seats.at(stage).get(at)?);
            seated.filter(is_exact).collect()
        }))
    }

    async fn teach_route(self: Arc<Self>, route: Route) {
        let lessons = Vec::from_iter(route.into_iter().map(|id| self.teach(id)));
        if join_all(lessons).await.iter().flatten().count() == self.handles.node.pool.stages {
            self.note_route(route);
        }
    }

    /// None unless the volunteer holds it afterwards.
    async fn teach(&self, id: VolunteerId) -> Option<()> {
        let (contact, stage) = {
            let Crew { dispatcher, presences, .. } = &mut *self.handles.members.lock();
            let roster = dispatcher.roster();
            (presences.of(roster, id)?.contact.clone(), roster.members.get(&id)?.name.stage)
        };
        let (hop, link) = (self.hop(stage)?, contact.waypoint.link);
        {
            let Uses { holders, taught, .. } = &mut *self.uses.lock();
            if holders.get(&id) == Some(&link) {
                return Some(());
            }
            taught.retain(|_, at| at.elapsed() < TEACH_AGAIN_AFTER);
            if taught.contains_key(&(id, link)) {
                return None;
            }
            taught.insert((id, link), Instant::now());
        }
        if !holds(&contact.link, PrefixCall::Holds(hop), RESUME_TIMEOUT).await {
            let input = std::slice::from_ref(&self.computed.get()?.tensors[stage.position()]);
            for position in (0..hop.rows).step_by(STEP_ROWS_MAX as usize) {
                let end = hop.rows.min(position + STEP_ROWS_MAX);
                let rows = Tensor::join(input, position as usize..end as usize)?;
                let call = PrefixCall::Learn(hop, position, rows);
                holds(&contact.link, call, LEARN_TIMEOUT).await.then_some(())?;
            }
        }
        self.uses.lock().holders.insert(id, link);
        Some(())
    }
}

/// A volunteer's answer to `call`.
async fn holds(link: &Link, call: PrefixCall, limit: Duration) -> bool {
    let reply = link.call(encode(&ToVolunteer::Prefix(call)), limit).await;
    reply.is_ok_and(|reply| decode(&reply).is_ok_and(|holds: bool| holds))
}

/// The output of a stage, if two runs agree. A bit that flipped in an only run would give a
/// digest that no volunteer can meet.
async fn repeated_output<F: Future<Output = Option<Tensor>>>(
    mut run: impl FnMut() -> F,
) -> Option<Tensor> {
    let first = run().await?;
    (run().await? == first).then_some(first)
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use hearthmesh_model::Matrix;

    use super::*;

    #[tokio::test]
    async fn no_output_is_taken_in_which_a_bit_has_flipped() {
        let [right, flipped] = [1.0f32.to_bits(), 1.0f32.to_bits() ^ 1]
            .map(|bits| Tensor::from(Matrix::new(1, vec![f32::from_bits(bits)]).unwrap()));
        for (runs, taken) in
            [([&flipped, &right], None), ([&right, &flipped], None), ([&right; 2], Some(&right))]
        {
            let mut runs = runs.into_iter().cloned();
            assert_eq!(repeated_output(|| ready(runs.next())).await.as_ref(), taken);
        }
    }
}
