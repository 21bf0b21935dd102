//! Servers of the Open Inference Protocol that know only JSON.

use axum::{Json, Router, routing::post};
use hearthmesh_engine::{Backend, BackendError, Remote};
use serde_json::{Value, json};

use super::*;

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
