//! The self-test, and servers of the Open Inference Protocol that know only JSON.

use axum::{Json, Router, routing::post};
use hearthmesh_engine::{Backend, BackendError, Builtin, Remote, SelfTest};
use rand::{SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use super::*;

fn class_of(backend: &dyn Backend, model: &Model) -> Option<Class> {
    SelfTest::run(backend, &*model.block(0)).unwrap().class()
}

#[test]
fn the_self_test_finds_the_class_of_each_machine() {
    let (model, mut rng) = (Model::generate(1, 256), StdRng::seed_from_u64(1));
    for class in Class::ALL {
        for _ in 0..3 {
            let arithmetic = Arithmetic::draw(class, &mut rng);
            let found = class_of(&Builtin { block: model.block(0), arithmetic }, &model);
            assert_eq!(found, Some(class), "{arithmetic:?}");
        }
    }
}

/// Adds a constant to every value.
struct Pushed(Builtin, f32);

impl Backend for Pushed {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        let mut y = self.0.run(input)?.unpack();
        y.values_mut().iter_mut().for_each(|value| *value += self.1);
        Ok(Tensor::pack(&y))
    }
}

#[test]
fn the_self_test_warns_of_cheap_weights_and_of_a_push_inside_the_bound() {
    let (model, arithmetic) = (Model::generate(1, 256), Arithmetic::noisiest(Class::Fp32));
    let cheap = Builtin { block: model.block(0).with_weight_bits(4).into(), arithmetic };
    assert_eq!(class_of(&cheap, &model), None);

    let pushed = Pushed(Builtin { block: model.block(0), arithmetic }, 2e-3);
    let test = SelfTest::run(&pushed, &*model.block(0)).unwrap();
    assert!(test.fits.iter().any(|fit| fit.worst_drift < 1.0));
    assert_eq!(test.class(), None);
}

async fn ask(answer: fn(Value) -> Value, x: &Tensor) -> Result<Tensor, BackendError> {
    let infer = async move |Json(request): Json<Value>| {
        assert_eq!(request["inputs"][0]["name"], "x");
        Json(answer(request["inputs"][0]["data"].clone()))
    };
    let router = Router::new().route("/v2/models/mine/infer", post(infer));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/v2/models/mine", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    let x = x.clone();
    tokio::task::spawn_blocking(move || Remote::new(&url, stage(1)).run(&x)).await.unwrap()
}

fn output(name: &str, data: Value) -> Value {
    json!({"outputs": [{"name": name, "datatype": "FP32", "shape": [3, WIDTH], "data": data}]})
}

#[tokio::test]
async fn json_carries_every_bit_and_a_useless_answer_is_an_error() {
    let x = input(3);
    assert_eq!(ask(|data| output("y", data), &x).await.unwrap(), x);
    assert_eq!(ask(|data| output("y", json!([data])), &x).await.unwrap(), x);
    assert!(ask(|data| output("z", data), &x).await.is_err());
    assert!(ask(|_| output("y", json!([1, null])), &x).await.is_err());
    assert!(ask(|_| output("y", json!([1])), &x).await.is_err());
}
