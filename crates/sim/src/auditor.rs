//! Auditors without arithmetic: they are told how each hop came out, and sign real findings on that.

use hearthmesh_model::{Matrix, Tensor};
use hearthmesh_protocol::{
    Attestation, Digest, Finding, Findings, Outcome, Reading, RequestId, RowProof, Stage,
    message::Scope,
};

use crate::{
    courier,
    history::{Event, Hop, NodeId},
    node::Node,
    plan::STAGES,
    verifier::Verifiers,
    volunteers::{CLASS, Volunteer, Work},
    world::{World, sleep_ms},
};

const FOLLOW_EVERY_MS: u64 = 2_000;
const AUDIT_MS_MAX: u64 = 1_500;

/// What the volunteers of one attempt did, by stage.
#[derive(Clone, Copy)]
pub struct Trail {
    pub request: RequestId,
    pub hops: [(&'static Volunteer, Work); STAGES],
}

impl Trail {
    pub fn hop(&self, stage: Stage) -> Hop {
        Hop::new(self.request, self.hops[stage.position()].0.key)
    }

    /// The proof of a hit at `stage`, on a row that stands for any.
    fn row_proof(&self, stage: Stage) -> RowProof {
        let (volunteer, _) = self.hops[stage.position()];
        let tensor = Tensor::pack(&Matrix::zeros(1, 8));
        let hop = hearthmesh_protocol::Hop {
            rewinds: None,
            request: self.request,
            first: self.request,
            model: [0; 32],
            stage,
            volunteer: volunteer.key,
            class: CLASS,
            rows: 1,
            width: 8,
            input: Digest::of(&tensor),
            output: Digest::of(&tensor),
        };
        let signed = hop.check(hop.sign(&volunteer.identity).signature).expect("just signed");
        RowProof::cut(&signed, (&tensor, 0..1), (&tensor, 0))
    }
}

/// Starts the auditor that is node `id`.
pub fn start(verifiers: &'static Verifiers, id: NodeId) {
    let node = verifiers.world.boot(id, Default::default());
    courier::start(verifiers, node);
    node.spawn(async move {
        loop {
            let register =
                verifiers.ask_leader(node, async |leader| Some(leader.node.keyring.register()));
            match register.await {
                Some(register) => {
                    node.keyring.follow(&register);
                    node.wake();
                    sleep_ms(FOLLOW_EVERY_MS).await;
                }
                None => sleep_ms(FOLLOW_EVERY_MS / 4).await,
            }
        }
    });
}

/// Makes an audit, as `auditor`.
pub async fn examine(world: &World, auditor: &Node, trail: Trail, scope: Scope) -> Findings {
    scope.hops.iter().for_each(|stage| world.log(Event::Asked(trail.hop(stage))));
    world.cluster.wait_up_to(AUDIT_MS_MAX).await;
    let mut findings = Findings::default();
    for stage in scope.hops.iter() {
        let (volunteer, work) = trail.hops[stage.position()];
        let outcome = match work {
            Work::Right => Outcome::Within(Reading::default()),
            Work::Wrong => Outcome::Beyond { drift: 2.0, row_proof: trail.row_proof(stage).into() },
            Work::Withheld | Work::Spoilt => Outcome::Unseen,
        };
        let finding = Finding { stage, outcome };
        let sign = || Attestation::new(&auditor.identity, &finding, trail.request, volunteer.key);
        match work {
            Work::Right => world.log(Event::Passed(trail.hop(stage))),
            Work::Wrong => findings.attestations.push(sign()),
            Work::Withheld | Work::Spoilt => {
                findings.witnessed.push(sign());
                findings.doubt_pair(stage, STAGES);
            }
        }
        findings.hops.push(finding);
    }
    let has = |work| trail.hops.iter().any(|hop| hop.1 == work);
    let nats = if has(Work::Spoilt) { f32::MAX } else { 0.0 };
    findings.divergence = (scope.answer && !has(Work::Wrong)).then_some(nats);
    if scope.due {
        auditor.passes.borrow_mut().note(trail.request, findings.cleared());
    }
    findings
}

/// Signs a `hit` that another has found, as `auditor`. Nobody here makes up a false one.
pub fn confirm(auditor: &Node, hit: &Finding) -> Option<Attestation> {
    let Outcome::Beyond { row_proof, .. } = &hit.outcome else { return None };
    Some(Attestation::new(&auditor.identity, hit, row_proof.hop.request, row_proof.hop.volunteer))
}
