//! The check of promises 1 and 2, and that every replica's judge counted each batch exactly once.
//!
//! Blame is held against what the volunteers really did. The judge's state, baselines and running
//! tests included, is held against a judge that never crashed and was given each batch once, in the
//! order that readers saw.

use std::collections::BTreeSet;

use hearthmesh_judge::{HITS_MIN, Tally};
use hearthmesh_ledger::Machine;
use hearthmesh_model::STAGES_DEFAULT;
use hearthmesh_node::verifier::Court;
use hearthmesh_protocol::{Audit, Batch, Name, Outcome, Report, encode};

use crate::{
    docket::{Conduct, Docket},
    history::{Event, Subject, Verdict, Violation},
    stock::{SECRET, STOCK, VOLUNTEERS},
};

/// Checks a history that keeps promise 3, and gives what the judge has seen by its end.
pub fn check(history: &[Event], docket: &Docket) -> Result<Tally, Violation> {
    let reads = history.iter().filter_map(|event| match event {
        Event::Read { seat, verdicts, judge, .. } => Some((*seat, verdicts, *judge)),
        _ => None,
    });
    let chain = reads.clone().map(|(_, verdicts, _)| &verdicts[..]).max_by_key(|all| all.len());
    let chain = chain.unwrap_or_default();
    check_blame(chain, docket)?;

    let mut court = Court::new(SECRET.authority(), Default::default());
    let (mut states, mut files) = (vec![blake3::hash(&court.snapshot())], Vec::new());
    for (place, Verdict { subject, .. }) in chain.iter().enumerate() {
        let index = place + 1;
        match *subject {
            Subject::Flagged(_, evidence_hash) => files.push(evidence_hash),
            Subject::Counted(command, _) => {
                let drafts = court.apply(&encode(&docket.news(command)));
                let expected = drafts.iter().map(|draft| *blake3::hash(&draft.evidence).as_bytes());
                if !expected.eq(files.drain(..)) {
                    return Err(Violation::OtherVerdicts { index });
                }
                states.push(blake3::hash(&court.snapshot()));
            }
        }
    }
    for (seat, (commands, state)) in reads.filter_map(|(seat, _, judge)| Some((seat, judge?))) {
        if states.get(commands).is_some_and(|expected| *expected != state) {
            return Err(Violation::OtherJudge { seat, commands });
        }
    }
    Ok(court.judge.tally())
}

/// A command's own verdict follows those that the judge made of it.
fn check_blame(chain: &[Verdict], docket: &Docket) -> Result<(), Violation> {
    let (mut flagged, mut misdeeds) = ([false; VOLUNTEERS], Misdeeds::default());
    for verdict in chain {
        match verdict.subject {
            Subject::Flagged(name, _) => {
                let id = name.index as usize * STAGES_DEFAULT + name.stage.position();
                let cheats =
                    matches!(docket.conducts[id], Conduct::LeavesBound(_) | Conduct::Pushes(_));
                if !cheats || std::mem::replace(&mut flagged[id], true) {
                    return Err(Violation::FalseBlame(name));
                }
            }
            Subject::Counted(command, _) => {
                docket.news(command).iter().for_each(|batch| misdeeds.add(batch, docket));
                let missed = |id: &usize| !flagged[*id] && misdeeds.convict(*id);
                if let Some(id) = (0..VOLUNTEERS).find(missed) {
                    let stage = STOCK[id].enrolment.terms.stage;
                    return Err(Violation::Missed(Name {
                        stage,
                        index: (id / STAGES_DEFAULT) as u32,
                    }));
                }
            }
        }
    }
    Ok(())
}

/// For each cheater, the different hops that the ledger has been shown against it.
#[derive(Default)]
struct Misdeeds([BTreeSet<[u8; 16]>; VOLUNTEERS]);

impl Misdeeds {
    fn add(&mut self, batch: &Batch, docket: &Docket) {
        for report in &batch.reports {
            let Report::Audit(Audit { route, findings, .. }) = report else { continue };
            for (id, hop) in route.iter().map(|id| id.0 as usize).zip(&findings.hops) {
                if let (
                    Conduct::LeavesBound(_) | Conduct::Pushes(_),
                    Outcome::Beyond { exhibit, .. },
                ) = (docket.conducts[id], &hop.outcome)
                {
                    self.0[id].insert(exhibit.hop.request.0);
                }
            }
        }
    }

    fn convict(&self, id: usize) -> bool {
        self.0[id].len() >= HITS_MIN as usize
    }
}
