//! A recheck in which no volunteer shows anything still tests the answer, from the gateway's two tensors.

use super::*;

/// Whether it finds the answer wrong, once the fourth stage's output is changed so. It finds the same in parts.
async fn is_wrong(mut rig: Rig, input: Matrix, change: fn(Matrix) -> Matrix) -> bool {
    let tensors = rig.tensors_from(input, |at, y| if at == 3 { change(y) } else { y });
    for identity in rig.route.clone() {
        rig.join(identity, Opening::default()).await;
    }
    let mut job = rig.job(&tensors);
    let hops = StageSet::at(4..6);
    job.scope = Scope { patient: true, answer: true, ..Scope::new(hops, hops, false) };
    let (whole, parts) = (rig.call(job.clone()).await.unwrap().0, rig.in_parts(&job).await);
    assert!(whole.hits().is_empty() && whole.divergence.is_some());
    assert_eq!(parts.divergence, whole.divergence);
    whole.taints()
}

fn rows() -> Matrix {
    Matrix::new(WIDTH, (0..2 * WIDTH).map(|at| (at as f32).sin()).collect()).unwrap()
}

fn turned(mut y: Matrix) -> Matrix {
    y.values_mut().reverse();
    y
}

#[tokio::test]
async fn the_stand_ins_answer_is_wrong_beyond_the_bound_of_its_route() {
    for class in Class::ALL {
        let rig = || Rig { class, ..Rig::new() };
        assert!(!is_wrong(rig(), rows(), |y| y).await, "{class}");
        assert!(is_wrong(rig(), rows(), turned).await, "{class}");
    }
}

#[tokio::test]
async fn a_language_models_answer_is_wrong_if_it_has_moved_and_in_exact_if_it_differs_at_all() {
    let model = Model::tiny(STAGES_DEFAULT);
    let input = model.language().unwrap().embed(&[5, 9, 2, 7]);
    let changes: [fn(Matrix) -> Matrix; 3] = [|y| y, |y| scaled(y, 1.000_1), turned];
    for (class, expected) in
        [(Class::Fp32, [false, false, true]), (Class::Exact, [false, true, true])]
    {
        for (change, expected) in changes.into_iter().zip(expected) {
            let rig = Rig { class, ..Rig::of(model.clone()) };
            assert_eq!(is_wrong(rig, input.clone(), change).await, expected, "{class}");
        }
    }
}
