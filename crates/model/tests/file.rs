//! The model file.

use hearthmesh_model::{Arithmetic, Class, Matrix, Model, ModelError};

#[test]
fn a_saved_model_is_the_same_model_and_a_changed_one_is_not() {
    let (dir, model) = (tempfile::tempdir().unwrap(), Model::generate(1, 24));
    let path = dir.path().join("model.safetensors");
    model.save(&path).unwrap();
    let opened = Model::open(&path).unwrap();
    let (x, machine) = (Matrix::new(24, vec![1.0; 48]).unwrap(), Arithmetic::noisiest(Class::Fp32));
    assert_eq!(opened.id(), model.id());
    assert_eq!(opened.block(7).run(&x, &machine), model.block(7).run(&x, &machine));
    assert_ne!(opened.block(7).run(&x, &machine), model.block(6).run(&x, &machine));

    let mut bytes = std::fs::read(&path).unwrap();
    let reopen = |bytes: &[u8]| {
        std::fs::write(dir.path().join("other"), bytes).unwrap();
        Model::open(dir.path().join("other")).map(|model| model.id())
    };
    *bytes.last_mut().unwrap() ^= 1;
    assert_ne!(reopen(&bytes).unwrap(), model.id());
    assert!(matches!(reopen(&bytes[..bytes.len() - 4]), Err(ModelError::Format(_))));
    let name = bytes.windows(9).position(|window| window == b"stage8.up").unwrap();
    bytes[name + 5] = b'9';
    assert!(matches!(reopen(&bytes), Err(ModelError::Tensor(name)) if name == "stage8.up"));
}
