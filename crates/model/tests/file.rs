//! The model file.

use hearthmesh_audit::Calibrated;
use hearthmesh_emulator::{Arithmetic, Emulate};
use hearthmesh_model::{Class, Element, Matrix, Model, ModelError, Tensor, WIDTH_MIN};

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

#[test]
fn a_model_that_the_noise_bound_does_not_cover_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let open = |width, last_weight: f32| {
        let mut bytes = Model::generate(1, width).to_file().unwrap();
        *bytes.last_chunk_mut().unwrap() = last_weight.to_le_bytes();
        let path = dir.path().join(format!("{width}-{last_weight}"));
        std::fs::write(&path, bytes).unwrap();
        Model::open(path)?.check_weights()
    };
    open(WIDTH_MIN, 0.75).unwrap();
    assert!(matches!(open(WIDTH_MIN - 1, 0.75), Err(ModelError::Narrow(15))));
    assert!(matches!(open(WIDTH_MIN, 257.0), Err(ModelError::Inexact(_, Class::Bf16))));
    assert!(matches!(open(WIDTH_MIN, 65536.0), Err(ModelError::Inexact(_, Class::Fp16))));
}

#[test]
fn the_first_row_of_a_tensor_keeps_no_other_in_memory() {
    let all = [Tensor::round(&Matrix::zeros(256, 64), Element::F32)];
    let row = Tensor::join(&all, 0..1).unwrap();
    assert!(!all[0].bytes().as_ptr_range().contains(&row.bytes().as_ptr()));
}
