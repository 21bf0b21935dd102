//! From a request's body to a tensor that every class can hold. No I/O.

use std::borrow::Cow;

use bytes::Bytes;
use hearthmesh_model::{Element, Tensor};
use serde::Deserialize;

use super::numbers::Numbers;

/// Just inside the range of fp16, the narrowest class.
const MAX_MAGNITUDE: f32 = 60_000.0;
const MAX_ENVELOPE_BYTES: usize = 16 << 10;

/// What the pool takes.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub max_rows: usize,
    pub width: usize,
}

impl Shape {
    pub fn max_body_bytes(self) -> usize {
        /// A double in full, on an indented line of its own.
        const BYTES_A_NUMBER: usize = 48;
        self.max_rows * self.width * BYTES_A_NUMBER + MAX_ENVELOPE_BYTES
    }
}

/// How the client wants its answer.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Form {
    /// To echo.
    pub id: Option<String>,
    pub binary: bool,
}

/// What is wrong with a request.
#[derive(Debug, thiserror::Error)]
pub enum BadRequest {
    #[error("Inference-Header-Content-Length must be a number, no more than the body's length")]
    JsonLength,
    #[error("the body is not an inference request: {0:.300}")]
    Json(String),
    #[error("give exactly one input, named `x`")]
    InputName,
    #[error("the only output is named `y`")]
    OutputName,
    #[error("the datatype of `x` must be FP32, not `{0:.20}`")]
    Datatype(String),
    #[error("the shape of `x` must be [rows, {}] with 1 to {} rows, not {given:.60}", .takes.width, .takes.max_rows)]
    Shape { takes: Shape, given: String },
    #[error("give `x` either `data` or the parameter `binary_data_size`, and not both")]
    NoData,
    #[error("the shape calls for {expected} values, but `data` has {given}")]
    Count { expected: usize, given: usize },
    #[error(
        "the shape calls for {expected} bytes; binary_data_size is {declared}, and {given} follow the JSON"
    )]
    Size { expected: usize, declared: usize, given: usize },
    #[error("x[{row}, {column}] is {value}; every value must be finite")]
    NotFinite { row: usize, column: usize, value: f32 },
    #[error(
        "x[{row}, {column}] is {value:e}; every value must be within ±60,000, the range of fp16"
    )]
    OutOfRange { row: usize, column: usize, value: f32 },
}

#[derive(Deserialize)]
struct Envelope<'a> {
    id: Option<String>,
    parameters: Option<Parameters>,
    #[serde(borrow)]
    inputs: Vec<Input<'a>>,
    #[serde(borrow)]
    outputs: Option<Vec<Output<'a>>>,
}

#[derive(Deserialize)]
struct Input<'a> {
    #[serde(borrow)]
    name: Cow<'a, str>,
    #[serde(borrow)]
    datatype: Cow<'a, str>,
    shape: Vec<i64>,
    parameters: Option<Parameters>,
    data: Option<Numbers>,
}

#[derive(Deserialize)]
struct Output<'a> {
    #[serde(borrow)]
    name: Cow<'a, str>,
    parameters: Option<Parameters>,
}

/// Those of the binary extension; any other is ignored.
#[derive(Clone, Copy, Deserialize)]
struct Parameters {
    binary_data_size: Option<usize>,
    binary_data: Option<bool>,
    binary_data_output: Option<bool>,
}

/// `json_length` is the value of that header, if the request has it.
pub fn decode(
    body: Bytes,
    json_length: Option<&[u8]>,
    takes: Shape,
) -> Result<(Tensor, Form), BadRequest> {
    let length =
        json_length.map_or(Some(body.len()), |text| str::from_utf8(text).ok()?.parse().ok());
    let length = length.filter(|length| *length <= body.len()).ok_or(BadRequest::JsonLength)?;
    let envelope: Envelope = serde_json::from_slice(&body[..length])
        .map_err(|error| BadRequest::Json(error.to_string()))?;

    let outputs = envelope.outputs.unwrap_or_default();
    if outputs.iter().any(|output| output.name != "y") {
        return Err(BadRequest::OutputName);
    }
    let binary = outputs.first().and_then(|output| output.parameters?.binary_data);
    let binary = binary.or_else(|| envelope.parameters?.binary_data_output).unwrap_or(false);

    let [input] = <[Input; 1]>::try_from(envelope.inputs).map_err(|_| BadRequest::InputName)?;
    let expected = input.check(takes)? * takes.width * size_of::<f32>();
    let declared = input.parameters.and_then(|parameters| parameters.binary_data_size);
    let given = body.len() - length;
    let bytes = match (input.data, declared) {
        (Some(Numbers(bytes)), None) if given == 0 && bytes.len() == expected => bytes.into(),
        (Some(Numbers(bytes)), None) if given == 0 => {
            return Err(BadRequest::Count { expected: expected / 4, given: bytes.len() / 4 });
        }
        (None, Some(declared)) if declared == expected && given == expected => body.slice(length..),
        (None, Some(declared)) => return Err(BadRequest::Size { expected, declared, given }),
        _ => return Err(BadRequest::NoData),
    };
    check_values(&bytes, takes.width)?;
    let tensor = Tensor::new(Element::F32, takes.width, bytes).map_err(|_| BadRequest::NoData)?;
    Ok((tensor, Form { id: envelope.id, binary }))
}

impl Input<'_> {
    /// Its number of rows, if its name, type and shape are right.
    fn check(&self, takes: Shape) -> Result<usize, BadRequest> {
        if self.name != "x" {
            return Err(BadRequest::InputName);
        }
        if self.datatype != "FP32" {
            return Err(BadRequest::Datatype(self.datatype.to_string()));
        }
        let fits = |rows, width| {
            (1..=takes.max_rows as i64).contains(&rows) && width == takes.width as i64
        };
        match self.shape[..] {
            [rows, width] if fits(rows, width) => Ok(rows as usize),
            _ => Err(BadRequest::Shape { takes, given: format!("{:?}", self.shape) }),
        }
    }
}

fn check_values(bytes: &[u8], width: usize) -> Result<(), BadRequest> {
    let values = bytes.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes));
    let in_range = |value: f32| value.abs() <= MAX_MAGNITUDE;
    // No early exit, so that the loop vectorises.
    if values.clone().fold(true, |all, value| all & in_range(value)) {
        return Ok(());
    }
    values.enumerate().filter(|(_, value)| !in_range(*value)).try_for_each(|(position, value)| {
        let (row, column) = (position / width, position % width);
        Err(if value.is_finite() {
            BadRequest::OutOfRange { row, column, value }
        } else {
            BadRequest::NotFinite { row, column, value }
        })
    })
}
