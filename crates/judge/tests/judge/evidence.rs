//! Evidence holds by itself, and nothing else does: not even what the authority signs.

use hearthmesh_judge::{BadEvidence, Budget, Evidence, Ground};
use hearthmesh_model::{Arithmetic, Block, Class, Forecast, Model, Tensor};
use hearthmesh_protocol::{
    BadExhibit, Cause, Digest, Exhibit, Identity, Outcome, Report, RequestId,
};
use rand::Rng;

use crate::bench::{Bench, FOURTH, MODEL, SECRET, THIRD, WIDTH, identity};

fn recheck(file: &[u8]) -> Result<(), BadEvidence> {
    Evidence::open(file, SECRET.authority().public_key())?.check(&MODEL)
}

fn file_of(bench: &Bench) -> Vec<u8> {
    bench.verdicts[0].evidence.sign(&SECRET.authority()).to_vec()
}

/// A real hit in the last of three rows.
fn hit(bench: &mut Bench, spoil: fn(f32) -> f32) -> Outcome {
    let x = bench.input(3);
    let mut y = bench.honest(THIRD, &x);
    y.row_mut(2)[5] = spoil(y.row(2)[5]);
    bench.examine(THIRD, &x, &y, None).0
}

/// Has the judge, which believes its auditors, convict on three hits that `forge` has edited.
fn forged(mut bench: Bench, forge: impl Fn(&mut Bench, &mut Exhibit)) -> Result<(), BadEvidence> {
    for _ in 0..3 {
        let Outcome::Beyond { drift, mut exhibit } = hit(&mut bench, |y| y + 1.0) else {
            panic!("that is far beyond the bound");
        };
        forge(&mut bench, &mut exhibit);
        bench.report(THIRD, Cause::Drawn, Outcome::Beyond { drift, exhibit });
    }
    recheck(&file_of(&bench))
}

#[test]
fn true_evidence_holds_and_any_changed_byte_breaks_it() {
    let mut bench = Bench::new(Class::Bf16);
    for spoil in [|y| y + 1.0, |_| f32::NAN, |_| f32::INFINITY] {
        let outcome = hit(&mut bench, spoil);
        bench.report(THIRD, Cause::Drawn, outcome);
    }
    let file = file_of(&bench);
    assert_eq!(recheck(&file), Ok(()));
    for index in 0..file.len() {
        let mut changed = file.clone();
        changed[index] ^= 1 << (index % 8);
        assert!(recheck(&changed).is_err(), "byte {index}");
    }
    assert!(recheck(&file[..file.len() - 1]).is_err() && recheck(&[]).is_err());
    assert!(recheck(&[&file[..], &[0]].concat()).is_err());

    let evidence = &bench.verdicts[0].evidence;
    assert_eq!(recheck(&evidence.sign(&Identity::generate())), Err(BadEvidence::Unsigned));
    assert_eq!(evidence.check(&Model::generate(2, WIDTH)), Err(BadEvidence::OtherHop(1)));
    let summary = evidence.summary();
    assert_eq!((summary.ground, summary.steps.len()), (Ground::BeyondBound, 3));
}

#[test]
fn an_honest_hop_dressed_up_as_a_hit_is_refused() {
    let bench = || Bench::new(Class::Bf16);
    assert_eq!(forged(bench(), |_, _| {}), Ok(()));
    let honest_exhibit = |bench: &mut Bench, volunteer| bench.probed(volunteer, None).exhibit;

    let as_it_is = forged(bench(), |bench, exhibit| *exhibit = honest_exhibit(bench, THIRD));
    assert!(matches!(as_it_is, Err(BadEvidence::InsideBound(1, _))));
    let in_a_finer_class = forged(bench(), |bench, exhibit| {
        *exhibit = honest_exhibit(bench, THIRD);
        exhibit.hop.class = Class::Fp32;
    });
    assert_eq!(in_a_finer_class, Err(BadEvidence::Exhibit(1, BadExhibit::Unsigned)));
    let with_other_output = forged(bench(), |bench, exhibit| {
        let output_proof = exhibit.output_proof.clone();
        *exhibit = Exhibit { output_proof, ..honest_exhibit(bench, THIRD) };
    });
    assert_eq!(with_other_output, Err(BadEvidence::Exhibit(1, BadExhibit::OtherValues)));
    let with_other_row = forged(bench(), |_, exhibit| exhibit.input_rows = 0..1);
    assert_eq!(with_other_row, Err(BadEvidence::OtherRows(1)));
    let of_another = forged(bench(), |bench, exhibit| *exhibit = honest_exhibit(bench, FOURTH));
    assert_eq!(of_another, Err(BadEvidence::OtherHop(1)));
}

#[test]
fn a_verdict_under_a_loosened_budget_is_refused() {
    let loose = Budget { false_blame: 0.1, ..Budget::default() };
    let bench = Bench::with(loose, 1, Class::Bf16, 1);
    assert_eq!(forged(bench, |_, _| {}), Err(BadEvidence::LooseBudget));
}

#[test]
fn honest_probes_dressed_up_as_a_push_are_refused() {
    let mut bench = Bench::new(Class::Bf16);
    bench.open_case(THIRD);
    for _ in 0..20 {
        let mut found = bench.probed(THIRD, None);
        found.direction.fill(100);
        bench.submit(vec![Report::Probe(THIRD, found.into())]);
    }
    assert_eq!(recheck(&file_of(&bench)), Err(BadEvidence::Misstated(1)));
}

/// An honest machine errs alike on one input, so not even the authority may choose them.
#[test]
fn one_input_dressed_up_as_many_probes_is_refused() {
    let mut bench = Bench::new(Class::Bf16);
    bench.open_case(THIRD);
    let x = bench.input(1);
    let y = bench.honest(THIRD, &x);
    for _ in 0..20 {
        let found = Bench::read_probe(THIRD, bench.class, RequestId(bench.rng.random()), [&x, &y]);
        bench.submit(vec![Report::Probe(THIRD, found.into())]);
    }
    assert_eq!(recheck(&file_of(&bench)), Err(BadEvidence::ChosenInput(1)));
}

#[test]
fn evidence_publishes_canaries_rather_than_users() {
    let mut bench = Bench::new(Class::Bf16);
    let reports = [Cause::LookBack, Cause::Injected].repeat(3).into_iter().map(|cause| {
        let hit = bench.hit();
        Report::Audit(bench.audit(THIRD, cause, vec![hit]))
    });
    let reports = reports.collect();
    bench.submit(reports);
    let steps = bench.verdicts[0].evidence.summary().steps;
    assert!(steps.len() == 3 && steps.iter().all(|step| step.is_canary));
}

#[test]
fn a_sessions_evidence_holds_with_other_shadows_but_not_with_honest_rows() {
    let model = Model::tiny(8);
    let stage = model.language().unwrap().stage(2).unwrap();
    let recheck_with = |forge: fn(&mut Exhibit, Exhibit)| {
        let mut bench = Bench::with(Budget::of(&model), 3, Class::Bf16, 1);
        bench.model = model.clone();
        while bench.verdicts.is_empty() {
            // From row 20 on, a push that no row shows by itself.
            let x = stage.typical_input(80, &mut bench.rng);
            let Forecast { output: mut y, limits } = stage.forecast(&x, Class::Bf16);
            let pushes = y.values_mut().iter_mut().zip(limits.values()).skip(20 * x.width());
            pushes.for_each(|(y, limit)| *y += 0.9 * limit);
            let Outcome::Beyond { drift, mut exhibit } = bench.examine(THIRD, &x, &y, None).0
            else {
                panic!("their mean is beyond the bound");
            };
            assert!(exhibit.row > 30 && exhibit.seed != 0);
            let (input, mut honest) = (Tensor::pack(&x), exhibit.hop);
            let output = Tensor::pack(&stage.run(&x, &Arithmetic::noisiest(Class::Bf16)));
            honest.output = Digest::of(&output);
            let signed = honest.check(honest.sign(&identity(THIRD)).signature).unwrap();
            let row = exhibit.row as usize;
            forge(&mut exhibit, Exhibit::cut(&signed, (&input, 0..row + 1), (&output, row)));
            bench.report(THIRD, Cause::Drawn, Outcome::Beyond { drift, exhibit });
        }
        Evidence::open(&file_of(&bench), SECRET.authority().public_key())?.check(&model)
    };
    assert_eq!(recheck_with(|_, _| ()), Ok(()));
    // Other shadows differ by more than another processor's do.
    assert_eq!(recheck_with(|exhibit, _| exhibit.seed += 1), Ok(()));
    let framed = recheck_with(|exhibit, honest| *exhibit = honest);
    assert!(matches!(framed, Err(BadEvidence::InsideBound(1, _))), "{framed:?}");
}
