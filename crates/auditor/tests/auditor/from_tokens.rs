//! Audits of routes in integers. No volunteer is there, so an audit that asked for a tensor would fail.

use std::{
    ops::Range,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use hearthmesh_exact::{
    Chunk, Device, DeviceError, Head, HeadKernel, Rows, StageKernel,
    cpu::{Cpu, CpuOptions},
};
use hearthmesh_model::{
    Rewind, Rewinds, Tokens,
    language::{Compute, convert::Weights},
};

use super::*;

/// A session, and what its volunteers have made of it.
#[derive(Clone, Default)]
struct Served {
    tokens: Vec<u32>,
    rewinds: Rewinds,
    owner: u64,
    shared_rows: u32,
    /// The positions of those that alter its first row.
    cheaters: Vec<usize>,
}

fn rig() -> Rig {
    let (model, _) = Model::convert(Path::new("tiny"), STAGES_DEFAULT, Weights::W8).unwrap();
    Rig { class: Class::Exact, ..Rig::of(model) }
}

fn served(parts: &[Range<u32>]) -> Served {
    Served { tokens: parts.iter().cloned().flatten().collect(), ..Served::default() }
}

fn job(rig: &Rig, served: &Served) -> AuditJob {
    let model = &rig.node.model;
    let mut tensors = vec![model.language().unwrap().input(&served.tokens)];
    for at in 0..STAGES_DEFAULT {
        tensors[at].rewinds = served.rewinds.clone();
        let mut y = model.reference(at, &tensors[at].unpack());
        if served.cheaters.contains(&at) {
            y.row_mut(0).iter_mut().for_each(|value| *value *= 1.1);
        }
        tensors.push(Tensor::round(&y, model.exact_element()));
    }
    let mut job = AuditJob { input: None, output: None, ..rig.job(&tensors) };
    (job.scope.owner, job.scope.shared_rows) = (Some(served.owner), served.shared_rows);
    (job.part.tokens, job.part.is_last) = (Tokens::of(&tensors[0], true), true);
    job
}

/// The rows that the audit of an honest session takes from the cache.
async fn cached_rows(rig: &mut Rig, served: &Served) -> u32 {
    let (findings, end) = rig.call(job(rig, served)).await.unwrap();
    assert_eq!(
        (findings.cleared(), findings.divergence),
        (StageSet::first(STAGES_DEFAULT), Some(0.0))
    );
    end.cached_rows
}

#[tokio::test]
async fn the_first_wrong_hash_is_a_hit_whose_evidence_stands_alone_even_outside_the_scope() {
    let mut rig = rig();
    for (cheaters, hops) in [(vec![0], 0..8), (vec![2, 5], 0..8), (vec![7], 0..8), (vec![2], 5..6)]
    {
        let first = Stage::at(cheaters[0]).unwrap();
        let mut job = job(&rig, &Served { cheaters, ..served(&[3..40, 3..40]) });
        job.scope.hops = StageSet::at(hops.clone());
        let (findings, _) = rig.call(job).await.unwrap();
        assert_eq!(
            findings.cleared(),
            StageSet::at(hops).intersection(StageSet::first(first.position()))
        );
        let Some(Finding { stage, outcome: Outcome::Beyond { drift, row_proof } }) =
            findings.hops.last()
        else {
            panic!("no hit");
        };
        assert!(*stage == first && findings.attestations.len() == 1);
        assert!(is_hit(&rig.node.model, row_proof, *drift));
    }
}

#[tokio::test]
async fn a_later_turn_computes_only_new_rows_and_another_user_shares_only_a_declared_prefix() {
    let mut rig = rig();
    assert_eq!(cached_rows(&mut rig, &served(&[3..100, 3..50])).await, 0);
    let second = served(&[3..100, 3..162]);
    assert_eq!(cached_rows(&mut rig, &second).await, 128);
    assert_eq!(cached_rows(&mut rig, &second).await, 192, "it ends with a whole page");
    assert_eq!(cached_rows(&mut rig, &served(&[3..100, 4..100])).await, 64, "an edit");
    assert_eq!(cached_rows(&mut rig, &Served { owner: 1, ..second.clone() }).await, 0);
    for (owner, rows) in [(2, 0), (3, 64)] {
        let declared = Served { owner, shared_rows: 100, ..second.clone() };
        assert_eq!(cached_rows(&mut rig, &declared).await, rows);
    }
}

#[tokio::test]
async fn a_row_that_was_altered_is_a_hit_though_the_cache_has_its_page() {
    let (mut rig, honest) = (rig(), served(&[3..100, 3..100]));
    cached_rows(&mut rig, &honest).await;
    let spoilt = job(&rig, &Served { cheaters: vec![4], ..honest.clone() });
    assert_eq!(rig.call(spoilt).await.unwrap().0.hits(), StageSet::at(4..5));
    assert_eq!(cached_rows(&mut rig, &honest).await, 192);
}

/// A device or its kernel, which gets wrong what it is to compute without the guard, if it is told to.
struct Card<Inner>(Inner, Arc<AtomicBool>);

impl Device for Card<Cpu> {
    fn name(&self) -> String {
        "card".into()
    }

    fn load_stage(
        &self,
        stage: &hearthmesh_exact::Stage,
        pages: usize,
    ) -> Result<Box<dyn StageKernel>, DeviceError> {
        Ok(Box::new(Card(self.0.load_stage(stage, pages)?, self.1.clone())))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        self.0.load_head(head)
    }
}

impl StageKernel for Card<Box<dyn StageKernel>> {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        self.0.run(chunks, input)
    }

    fn run_guarding(
        &mut self,
        chunks: &[Chunk<'_>],
        are_guarded: &[bool],
        input: &Rows,
    ) -> Result<Rows, DeviceError> {
        let mut output = self.0.run(chunks, input)?;
        if let Some(at) = are_guarded.iter().position(|it| !it) {
            let row: usize = chunks[..at].iter().map(|it| it.rows).sum();
            output.values[row * input.width] ^= i8::from(self.1.load(Relaxed));
        }
        Ok(output)
    }
}

#[tokio::test]
async fn an_audit_has_no_guard_and_a_flip_in_it_blames_nobody_and_empties_the_cache() {
    let (model, _) = Model::convert(Path::new("tiny"), STAGES_DEFAULT, Weights::W8).unwrap();
    let (cpu, flips) = (Cpu::new(CpuOptions::default()).unwrap(), Arc::<AtomicBool>::default());
    let device = Arc::new(Card(cpu, flips.clone()));
    model.compute_on(Compute { device, cache_bytes: 0, cache_rows_min: 4096 });
    let mut rig = Rig { class: Class::Exact, ..Rig::of(model) };
    let rewinds = Rewinds(Vec::from_iter((0..10).map(|at| Rewind { row: 80 + 3 * at, back: 2 })));
    let guessed = Served { rewinds, ..served(&[3..100, 3..20]) };
    assert_eq!(cached_rows(&mut rig, &guessed).await, 0);
    for (is_wrong, cached) in [(false, 64), (true, 0), (false, 0), (false, 64)] {
        flips.store(is_wrong, Relaxed);
        assert_eq!(cached_rows(&mut rig, &guessed).await, cached);
    }
}

#[tokio::test]
async fn pages_that_a_rewind_went_back_over_are_neither_kept_nor_used() {
    let (mut rig, plain) = (rig(), served(&[3..100, 3..110]));
    let guessed = Served { rewinds: Rewinds(vec![Rewind { row: 130, back: 4 }]), ..plain.clone() };
    assert_eq!(cached_rows(&mut rig, &guessed).await, 0);
    assert_eq!(cached_rows(&mut rig, &plain).await, 64);
    assert_eq!(cached_rows(&mut rig, &guessed).await, 64);
}

#[tokio::test]
async fn each_part_of_an_audit_has_a_cache_of_its_own() {
    let mut rig = rig();
    for (tokens, cached) in [(3..50, 0), (3..120, 128)] {
        let (whole, mut baton) = (job(&rig, &served(&[3..100, tokens])), Bytes::new());
        for stages in [0..3, 3..5, 5..STAGES_DEFAULT] {
            let (hops, is_last) = (StageSet::at(stages.clone()), stages.end == STAGES_DEFAULT);
            let part = Part { stages, baton, is_last, ..whole.part.clone() };
            let job = AuditJob { scope: Scope { hops, ..whole.scope }, part, ..whole.clone() };
            let (findings, end) = rig.call(job).await.unwrap();
            assert_eq!((findings.cleared(), end.cached_rows), (hops, cached));
            baton = end.baton;
        }
    }
}

#[tokio::test]
async fn a_draw_that_has_not_passed_whole_is_kept_for_the_heir_of_its_gateway() {
    let mut rig = rig();
    for (end, cheaters, is_kept) in [(8, vec![], false), (4, vec![], true), (8, vec![6], true)] {
        let mut job = job(&rig, &Served { cheaters, ..served(&[3..9, 3..9]) });
        (job.scope.hops, job.part.stages, job.part.is_last) =
            (StageSet::first(end), 0..end, end == 8);
        rig.call(job.clone()).await.unwrap();
        let heir = rig.dial(rig.gateway.clone(), Opening::default()).await;
        let call = encode(&ToAuditor::Passed(vec![job.trail.ticket.request]));
        let Vouchers { jobs, .. } = decode(&heir.call(call, LONG).await.unwrap()).unwrap();
        let kept = jobs.into_iter().map(|it| (it.trail, it.part.tokens));
        assert!(kept.eq(is_kept.then_some((job.trail, job.part.tokens))));
    }
}
