//! Gathers second opinions. A second that is slow, absent or in doubt spares nothing: the auditor
//! recomputes that hop itself. Nor is a second asked about a hop whose volunteer failed to open it.

use futures::future::join_all;
use hearthmesh_model::STAGES;
use hearthmesh_protocol::{
    Findings, Outcome, Stage, StageSet, decode, encode,
    message::{AuditJob, Opinion, Opinions, Review, ToVolunteer},
};

use super::{
    gather::{Gathered, time_to_open},
    openers::Openers,
};

/// Honest seconds differ a little in the level that they find, since processors sum differently.
const LEVEL_TOLERANCE: f32 = 0.1;

/// What each hop's second said.
pub(super) struct Said([Option<Opinion>; STAGES]);

pub(super) async fn ask(openers: &Openers, job: &AuditJob, gathered: &Gathered) -> Said {
    let limit = time_to_open(&job.trail.ticket) / 2;
    let ask_one = async |stage: Stage| {
        let second = job.seconds[stage.position()].filter(|_| !gathered.unopened.contains(stage));
        let link = openers.link(second?)?;
        let (input, output) = gathered.tensors_of(stage).filter(|(input, _)| input.is_finite())?;
        let class = job.trail.ticket.route[stage.position()].class;
        let review = Review { class, input: input.clone(), output: output.clone() };
        decode(&link.call(encode(&ToVolunteer::Review(review)), limit).await.ok()?).ok()
    };
    if job.seconds.iter().all(Option::is_none) {
        return Said([None; STAGES]);
    }
    let said = join_all(Stage::all().map(ask_one)).await;
    Said(std::array::from_fn(|position| said[position]))
}

impl Said {
    /// The hops that need no trusted recomputation.
    pub(super) fn cleared(&self, job: &AuditJob) -> StageSet {
        let within = |stage: &Stage| self.0[stage.position()].is_some_and(|it| !it.beyond);
        Stage::all().filter(within).collect::<StageSet>().without(job.spot_checks)
    }

    /// Holds the opinions against what the auditor found for itself.
    pub(super) fn judge(&self, job: &AuditJob, findings: &Findings) -> Opinions {
        let misled = findings.hops.iter().filter(|hop| {
            let Some(opinion) = self.0[hop.stage.position()] else { return false };
            let holds = match &hop.outcome {
                Outcome::Within(reading) | Outcome::Probed { reading, .. } => {
                    let error = (opinion.level - reading.level).abs();
                    !opinion.beyond && error <= LEVEL_TOLERANCE * (reading.level + LEVEL_TOLERANCE)
                }
                Outcome::Beyond { .. } => opinion.beyond,
                Outcome::Unseen => true,
            };
            !holds
        });
        Opinions { cleared: self.cleared(job), misled: misled.map(|hop| hop.stage).collect() }
    }
}
