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

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join_all, ready},
};
use hearthmesh_engine::PAGE_ROWS;
use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::{
    Digest, PrefixCall, PrefixHop, Route, STEP_ROWS_MAX, Stage, StageSet, VolunteerId, decode,
    encode,
    message::{ToAuditor, ToVolunteer},
};
use hearthmesh_transport::Link;
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep, timeout},
};

use super::{
    Handles,
    turns::{Fingerprint, Owner},
};
use crate::{
    language::Completions,
    members::Crew,
    reference::Kept,
    shard::exchange::{Exchange, RESUME_TIMEOUT},
};

/// A shorter one takes less time to compute than to ask for.
pub(super) const ROWS_MIN: usize = 2 * PAGE_ROWS;
/// The routes that are remembered for a user's prefix.
const ROUTES_MAX: usize = 64;
/// How often volunteers who lack one of the operator's prefixes are looked for, and how many are taught at once.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
const TAUGHT_AT_ONCE: usize = 128;
/// A request waits so long for one of the operator's to be computed, or learnt. Sent whole, it would take a
/// home line longer, and hold up others there.
const WAIT_MAX: Duration = Duration::from_secs(4);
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
    /// Set once it is computed, and volunteers have been looked for.
    is_on_its_way: SetOnce<()>,
    /// Its caches at the reference. This is locked while they are computed.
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
    /// It is the operator's, and no stage has only coarse volunteers, who cannot hold it.
    is_everywhere: bool,
    /// Each volunteer's latest.
    lessons: HashMap<VolunteerId, Lesson>,
    /// The latest on which everybody held it.
    routes: VecDeque<Route>,
}

/// Gives whether a volunteer holds the prefix afterwards.
type Outcome = Shared<BoxFuture<'static, bool>>;

struct Lesson {
    /// The volunteer's name for its link then.
    link: u32,
    began: Instant,
    outcome: Outcome,
}

impl Lesson {
    /// Whether a volunteer that has this `link` now is due another.
    fn is_spent(&self, link: u32) -> bool {
        self.link != link
            || self.outcome.peek() == Some(&false) && self.began.elapsed() >= TEACH_AGAIN_AFTER
    }
}

impl Prefix {
    /// None if `tokens` are too few.
    pub(crate) fn new(
        handles: &Arc<Handles>,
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
            is_on_its_way: SetOnce::new(),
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

    /// Whether sessions are to begin with it.
    pub(super) fn is_ready(&self) -> bool {
        let uses = self.uses.lock();
        uses.is_everywhere || !uses.routes.is_empty()
    }

    /// Waits a little for auditors that are computing it, as they are when a gateway has just started.
    pub(super) async fn wait_for_auditors(&self) {
        if !self.is_on_its_way.initialized() && self.handles.auditors.suffice() {
            _ = timeout(WAIT_MAX, self.is_on_its_way.wait()).await;
        }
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

    /// Has every stage of `exchange` begin with it, which `prompt` does. False if one could not. That
    /// one is then taught it, and for the operator's this waits, so that the next attempt finds it.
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
                let lessons = &mut self.uses.lock().lessons;
                let over = lessons.get_mut(&id).filter(|it| it.outcome.peek().is_some());
                over.into_iter().for_each(|lesson| lesson.outcome = failed());
            }
            let taught = tokio::spawn(self.clone().teach_route(route));
            if self.is_operators() {
                _ = timeout(WAIT_MAX, taught).await;
            }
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
        if let Some(owner) = self.owner {
            // Every gateway begins with the same pipeline.
            let lot = owner as u16;
            for route in self.pipelines().into_iter().cycle().skip(lot.into()).take(TRIED_MAX) {
                if !self.is_ready() {
                    self.clone().teach_route(route).await;
                }
            }
            return;
        }
        while is_declared() {
            self.teach_everybody();
            _ = self.is_on_its_way.set(());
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
            (self.handles.reference.clone()?, self.kept.clone().try_write_owned().ok()?);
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
        let dispatcher = &self.handles.members.lock().dispatcher;
        let members = &dispatcher.roster().members;
        let is_exact =
            |id: &VolunteerId| members.get(id).is_some_and(|it| it.class == Class::Exact);
        let routes = dispatcher.volunteers().routes();
        routes.map(|route| route.into_iter().filter(is_exact).collect()).collect()
    }

    /// Those of `ids` that are linked to this gateway.
    fn pupils(&self, ids: impl IntoIterator<Item = VolunteerId>) -> Vec<Pupil> {
        let Crew { dispatcher, presences, .. } = &mut *self.handles.members.lock();
        let roster = dispatcher.roster();
        let pupil = |id| {
            let contact = &presences.of(roster, id)?.contact;
            let stage = roster.members.get(&id)?.name.stage;
            Some(Pupil { id, stage, link: contact.link.clone(), link_name: contact.waypoint.link })
        };
        ids.into_iter().filter_map(pupil).collect()
    }

    /// Begins lessons for those in `exact` who are due one, spares too. It waits for none, so a slow one holds up no other.
    fn teach_everybody(self: &Arc<Self>) {
        let roster = self.handles.members.lock().dispatcher.roster().clone();
        let exact = roster.members.iter().filter(|(_, it)| it.class == Class::Exact);
        let mut pupils = self.pupils(exact.map(|(id, _)| *id));
        let Uses { is_everywhere, lessons, .. } = &mut *self.uses.lock();
        let stages = |only_exact: bool| -> StageSet {
            let members = roster.members.values();
            members
                .filter(|it| !only_exact || it.class == Class::Exact)
                .map(|it| it.name.stage)
                .collect()
        };
        *is_everywhere = stages(true) == stages(false);
        lessons.retain(|id, _| roster.members.contains_key(id));
        let under_way = lessons.values().filter(|it| it.outcome.peek().is_none()).count();
        pupils.retain(|it| lessons.get(&it.id).is_none_or(|last| last.is_spent(it.link_name)));
        // Gateways that start together then teach different ones, and find that the rest have it.
        pupils.shuffle(&mut rand::rng());
        for pupil in pupils.into_iter().take(TAUGHT_AT_ONCE.saturating_sub(under_way)) {
            drop(self.lesson(lessons, pupil));
        }
    }

    async fn teach_route(self: Arc<Self>, route: Route) {
        let pupils = self.pupils(route).into_iter();
        let outcomes = pupils.map(|pupil| self.lesson(&mut self.uses.lock().lessons, pupil));
        let held = join_all(Vec::from_iter(outcomes)).await.into_iter().filter(|holds| *holds);
        if held.count() == self.handles.node.pool.stages {
            self.note_route(route);
        }
    }

    /// That of its latest lesson, which begins now if one is due.
    fn lesson(self: &Arc<Self>, all: &mut HashMap<VolunteerId, Lesson>, pupil: Pupil) -> Outcome {
        let (id, link) = (pupil.id, pupil.link_name);
        if all.get(&id).is_none_or(|last| last.is_spent(link)) {
            let outcome = self.clone().teach(pupil).map(|it| it.is_some()).boxed().shared();
            tokio::spawn(outcome.clone());
            all.insert(id, Lesson { link, began: Instant::now(), outcome });
        }
        all[&id].outcome.clone()
    }

    /// None unless the volunteer holds it afterwards.
    async fn teach(self: Arc<Self>, Pupil { stage, link, .. }: Pupil) -> Option<()> {
        let hop = self.hop(stage)?;
        if !holds(&link, PrefixCall::Holds(hop), RESUME_TIMEOUT).await {
            let input = std::slice::from_ref(&self.computed.get()?.tensors[stage.position()]);
            for position in (0..hop.rows).step_by(STEP_ROWS_MAX as usize) {
                let end = hop.rows.min(position + STEP_ROWS_MAX);
                let rows = Tensor::join(input, position as usize..end as usize)?;
                let call = PrefixCall::Learn(hop, position, rows);
                holds(&link, call, LEARN_TIMEOUT).await.then_some(())?;
            }
        }
        Some(())
    }
}

/// A volunteer, as it is reached now.
struct Pupil {
    id: VolunteerId,
    stage: Stage,
    link: Link,
    link_name: u32,
}

/// That of a lesson which has come to nothing.
fn failed() -> Outcome {
    let outcome = ready(false).boxed().shared();
    outcome.clone().now_or_never();
    outcome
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
