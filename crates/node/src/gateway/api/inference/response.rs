//! From an answer to a response. No I/O.

use std::io::Write;

use axum::{
    body::Body,
    http::{HeaderValue, header},
    response::Response,
};

use super::{JSON_LENGTH, MODEL, VERSION, numbers, request::Form};
use crate::gateway::api::{Answer, Served};

const ENVELOPE_BYTES: usize = 512;
/// As in `-0.012345678,`; the buffer grows if that is too few.
const BYTES_A_NUMBER: usize = 13;

/// Written by hand, since only the client's id can need escaping.
pub fn encode(Answer { output, served }: &Answer, form: &Form) -> Response {
    let Served { entry, route, audited, exact } = served;
    let output = output.unpack();
    let (rows, width, values) = (output.rows(), output.width(), output.values());
    let bytes_each = if form.binary { size_of::<f32>() } else { BYTES_A_NUMBER };
    let mut body = Vec::with_capacity(ENVELOPE_BYTES + values.len() * bytes_each);

    _ = write!(body, r#"{{"model_name":"{MODEL}","model_version":"{VERSION}","#);
    if let Some(id) = &form.id {
        _ = write!(body, r#""id":{},"#, serde_json::Value::from(id.as_str()));
    }
    let integrity = if *audited { "audited" } else { "unverified" };
    let exact = if *exact { r#""exact":true,"# } else { "" };
    _ = write!(body, r#""parameters":{{{exact}"integrity":"{integrity}","route":""#);
    for name in route.iter() {
        _ = write!(body, "{name},");
    }
    body.pop();
    _ = write!(body, r#"","receipt":"{}"}},"#, entry.receipt);
    _ = write!(body, r#""outputs":[{{"name":"y","datatype":"FP32","shape":[{rows},{width}],"#);

    let mut response = Response::new(Body::empty());
    let media_type = if form.binary {
        _ = write!(body, r#""parameters":{{"binary_data_size":{}}}}}]}}"#, size_of_val(values));
        response.headers_mut().insert(JSON_LENGTH, body.len().into());
        body.extend(values.iter().flat_map(|value| value.to_le_bytes()));
        "application/octet-stream"
    } else {
        body.extend_from_slice(br#""data":["#);
        numbers::write(values, &mut body);
        body.extend_from_slice(b"]}]}");
        "application/json"
    };
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(media_type));
    *response.body_mut() = body.into();
    response
}
