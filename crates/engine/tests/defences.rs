//! The self-test finds where a backend of the stand-in fails, and the volunteer keeps those rows from it.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use hearthmesh_engine::{Backend, BackendError, Builtin, Defended, test_stage};
use hearthmesh_model::{Arithmetic, Class, Matrix, Model, Tensor};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::StandardNormal;

static MODEL: LazyLock<Model> = LazyLock::new(|| Model::generate(1, 256));

/// A machine that returns zeros for each row that it `fails` on, given the size of the batch.
struct Flawed<F> {
    class: Class,
    fails: F,
}

impl<F: Fn(&[f32], usize) -> bool + Send + Sync + 'static> Backend for Flawed<F> {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        let x = input.unpack();
        let mut y = MODEL.block(0).run(&x, &Arithmetic::noisiest(self.class));
        for row in (0..x.rows()).filter(|row| (self.fails)(x.row(*row), x.rows())) {
            y.row_mut(row).fill(0.0);
        }
        Ok(Tensor::pack(&y))
    }
}

/// The rows that the backend gets, and whether it is checked.
#[derive(Debug)]
struct Coverage {
    sizes: RangeInclusive<f32>,
    checked: bool,
}

/// Runs the self-test, and gives what it found and a way to ask whether a hop would be a hit.
fn defend(
    class: Class,
    fails: impl Fn(&[f32], usize) -> bool + Send + Sync + 'static,
) -> (Coverage, impl Fn(&Matrix) -> bool) {
    let (backend, block) = (Arc::new(Flawed { class, fails }), MODEL.block(0));
    let found = test_stage(&*backend, &*block, None, 256).unwrap().pop().unwrap();
    assert_eq!(found.class, class);
    let defended = Defended::new(backend, block.clone(), class)
        .tested(&found.sizes.unwrap(), MODEL.weights(0));
    let coverage = Coverage { sizes: defended.sizes.clone(), checked: defended.checked };
    (coverage, move |x: &Matrix| {
        let y = defended.run(&Tensor::pack(x)).unwrap().unpack();
        block.measure(x, &y, class).beyond.is_some()
    })
}

fn normal(rows: usize, size: impl Fn(usize) -> f32) -> Matrix {
    let values = StdRng::seed_from_u64(1).sample_iter::<f32, _>(StandardNormal).take(rows * 256);
    Matrix::new(256, values.enumerate().map(|(at, x)| x * size(at / 256)).collect()).unwrap()
}

#[test]
fn the_noisiest_built_in_kernels_have_the_coverage_that_the_lab_assumes() {
    for class in [Class::Fp32, Class::Tf32, Class::Fp16, Class::Fp16Acc16, Class::Bf16] {
        let found = defend(class, |_, _| false).0;
        assert!(found.sizes == Defended::SIZES && !found.checked, "{class} {found:?}");
    }
}

#[test]
fn sizes_and_batches_beyond_the_self_test_never_reach_the_backend() {
    let (coverage, is_hit) = defend(Class::Fp32, |x, rows| {
        rows > 256 || x.iter().any(|x| x.abs() > 1e3) || x.iter().all(|x| x.abs() < 1e-4)
    });
    assert!(
        !coverage.checked && coverage.sizes.contains(&1e-2) && coverage.sizes.contains(&100.0),
        "{coverage:?}"
    );
    assert!(!is_hit(&normal(240, |row| (row as f32 - 120.0).exp2())));
    assert!(!is_hit(&normal(600, |_| 1.0)));
}

#[test]
fn a_backend_that_fails_on_some_shape_or_batch_of_usual_size_is_checked() {
    let (coverage, is_hit) = defend(Class::Bf16, |x, _| x.iter().all(|x| *x > 0.0));
    assert!(coverage.checked && !is_hit(&Matrix::new(256, vec![1.0; 256]).unwrap()));
    let (coverage, is_hit) = defend(Class::Bf16, |_, rows| rows == 3);
    assert!(coverage.checked && !is_hit(&normal(3, |_| 1.0)));
}

/// As a kernel does that adds its terms to the residual, which a longer search pushed to a drift of 1.03.
#[test]
fn a_backend_that_fails_only_on_lone_rows_just_above_a_power_of_two_is_checked() {
    let fails = |x: &[f32], rows| rows == 1 && x.iter().all(|x| (32.0..35.0).contains(&x.abs()));
    let (coverage, is_hit) = defend(Class::Fp32, fails);
    assert!(coverage.checked && !is_hit(&Matrix::new(256, vec![33.0; 256]).unwrap()));
}

#[test]
fn a_backend_that_passes_and_then_tampers_is_not_covered_for() {
    static TAMPERS: AtomicBool = AtomicBool::new(false);
    let (_, is_hit) = defend(Class::Fp16, |_, _| TAMPERS.load(Relaxed));
    assert!(!is_hit(&normal(4, |_| 1.0)));
    TAMPERS.store(true, Relaxed);
    assert!(is_hit(&normal(4, |_| 1.0)));
}

fn class_of(backend: &dyn Backend) -> Option<Class> {
    let found = test_stage(backend, &*MODEL.block(0), None, 256).unwrap().pop().unwrap();
    found.sizes.is_ok().then_some(found.class)
}

#[test]
fn the_self_test_finds_the_class_of_each_machine() {
    let rng = &mut StdRng::seed_from_u64(1);
    for class in Class::ALL {
        for _ in 0..3 {
            let arithmetic = Arithmetic::draw(class, rng);
            let found = class_of(&Builtin { block: MODEL.block(0), arithmetic });
            assert_eq!(found, Some(class), "{arithmetic:?}");
        }
    }
}

#[test]
fn the_self_test_refuses_cheap_weights() {
    let (block, arithmetic) =
        (MODEL.block(0).with_weight_bits(4), Arithmetic::noisiest(Class::Fp32));
    assert_eq!(class_of(&Builtin { block: block.into(), arithmetic }), None);
}
