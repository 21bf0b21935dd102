//! From a request's body to a tensor that every class can hold. No I/O.

use std::borrow::Cow;

use bytes::Bytes;
use hearthmesh_model::{Element, Tensor};
use serde::{Deserialize, de::IgnoredAny};

use super::numbers::{self, NotNumbers};

/// Just inside the range of fp16, the narrowest class.
const MAX_MAGNITUDE: f32 = 60_000.0;
/// The envelope is the JSON of a request, less its `data`.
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
    /// Every hop is to be in `exact`.
    pub exact: bool,
}

/// What is wrong with a request.
#[derive(Debug, thiserror::Error)]
pub enum BadRequest {
    #[error("Inference-Header-Content-Length must be a number, no more than the body's length")]
    JsonLength,
    #[error("the body is not an inference request: {0:.300}")]
    Json(String),
    #[error("`data` must be a list of finite numbers, flat or in whole rows; see byte {0}")]
    NotNumbers(usize),
    #[error("apart from `data`, the JSON must be at most {MAX_ENVELOPE_BYTES} bytes")]
    Envelope,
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
    /// Empty, since its values were cut out.
    data: Option<Vec<IgnoredAny>>,
}

#[derive(Deserialize)]
struct Output<'a> {
    #[serde(borrow)]
    name: Cow<'a, str>,
    parameters: Option<Parameters>,
}

/// Those of the binary extension, and our own `exact`; any other is ignored.
#[derive(Clone, Copy, Deserialize)]
struct Parameters {
    binary_data_size: Option<usize>,
    binary_data: Option<bool>,
    binary_data_output: Option<bool>,
    exact: Option<bool>,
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
    let cut = numbers::cut(&body[..length], takes.width, MAX_ENVELOPE_BYTES);
    let cut = cut.map_err(|NotNumbers(at)| BadRequest::NotNumbers(at))?;
    let (values, rest) = cut.map(|cut| (cut.values, cut.rest)).unzip();
    let json = rest.as_deref().unwrap_or(&body[..length]);
    if json.len() > MAX_ENVELOPE_BYTES {
        return Err(BadRequest::Envelope);
    }
    let envelope: Envelope =
        serde_json::from_slice(json).map_err(|error| BadRequest::Json(error.to_string()))?;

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
    // What was cut out may have been the `data` of something else.
    let values = values.filter(|_| input.data.is_some_and(|data| data.is_empty()));
    let bytes = match (values, declared) {
        (Some(bytes), None) if given == 0 && bytes.len() == expected => bytes.into(),
        (Some(bytes), None) if given == 0 => {
            return Err(BadRequest::Count { expected: expected / 4, given: bytes.len() / 4 });
        }
        (None, Some(declared)) if declared == expected && given == expected => body.slice(length..),
        (None, Some(declared)) => return Err(BadRequest::Size { expected, declared, given }),
        _ => return Err(BadRequest::NoData),
    };
    check_values(&bytes, takes.width)?;
    let tensor = Tensor::new(Element::F32, takes.width, bytes).map_err(|_| BadRequest::NoData)?;
    let exact = envelope.parameters.and_then(|parameters| parameters.exact).unwrap_or(false);
    Ok((tensor, Form { id: envelope.id, binary, exact }))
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

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};
    use serde_json::{Value, json};

    use super::*;

    const TAKES: Shape = Shape { max_rows: 4, width: 3 };

    fn request(id: &str, rows: &[[f32; 3]], flat: bool) -> Value {
        let data = if flat { json!(rows.as_flattened()) } else { json!(rows) };
        let input =
            json!({ "name": "x", "datatype": "FP32", "shape": [rows.len(), 3], "data": data });
        json!({ "id": id, "extra": { "data": [1], "deeper": { "data": [2] } }, "inputs": [input] })
    }

    fn rows() -> impl Strategy<Value = Vec<[f32; 3]>> {
        let any_in_range = any::<f32>().prop_filter("in range", |v| v.abs() <= MAX_MAGNITUDE);
        vec(prop::array::uniform3(prop_oneof![-9f32..9.0, any_in_range]), 1..=4)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn json_is_read_to_the_bit_whatever_surrounds_it(
            id in r#"(["\\\[\]{}:,1 ]|"data"){0,12}"#, rows in rows(), flat: bool, pretty: bool,
        ) {
            let request = request(&id, &rows, flat);
            let text = if pretty { format!("{request:#}") } else { request.to_string() };
            let (tensor, form) = decode(text.into(), None, TAKES).unwrap();
            let bits = |values: &[f32]| values.iter().map(|v| v.to_bits()).collect::<Vec<_>>();
            prop_assert_eq!(bits(tensor.unpack().values()), bits(rows.as_flattened()));
            prop_assert_eq!(form, Form { id: Some(id), ..Form::default() });
        }

        #[test]
        fn a_damaged_request_is_refused_or_gives_a_tensor_that_the_pool_takes(
            rows in rows(), flat: bool, json_length in prop::option::weighted(0.2, 0..400usize),
            damage in vec((any::<Index>(), 0..4usize, r#"[\[\]{}",:\\e0-9.-]{0,2}|NaN|.?"#), 1..4),
        ) {
            let mut body = request("id", &rows, flat).to_string().into_bytes();
            for (at, length, instead) in damage {
                let at = at.index(body.len());
                body.splice(at..body.len().min(at + length), instead.bytes());
            }
            let json_length = json_length.map(|length| length.to_string().into_bytes());
            if let Ok((tensor, _)) = decode(body.into(), json_length.as_deref(), TAKES) {
                prop_assert!(tensor.width() == 3 && tensor.rows() <= 4 && tensor.is_finite());
            }
        }
    }
}
