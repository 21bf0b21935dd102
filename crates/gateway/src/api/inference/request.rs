//! From a request's body to a tensor that every class can hold. No I/O.

use std::borrow::Cow;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use hearthmesh_model::{Element, Tensor};
use serde::{Deserialize, de::IgnoredAny};

use super::numbers;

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
    // Off by default. `Assurance` in language/request.rs says what it gains, why, and when to ask.
    exact: Option<bool>,
}

/// `json_length` is the value of that header, if the request has it. An error is for the client.
pub fn decode(body: Bytes, json_length: Option<&[u8]>, takes: Shape) -> Result<(Tensor, Form)> {
    let length =
        json_length.map_or(Some(body.len()), |text| str::from_utf8(text).ok()?.parse().ok());
    let length = length.filter(|length| *length <= body.len()).context(
        "Inference-Header-Content-Length must be a number, no more than the body's length",
    )?;
    let (values, json) = numbers::cut(&body[..length], takes.width, MAX_ENVELOPE_BYTES)?;
    ensure!(json.len() <= MAX_ENVELOPE_BYTES, "apart from `data`, the JSON must fit in 16 KiB");
    let Envelope { id, parameters, inputs, outputs } = serde_json::from_slice(&json)
        .map_err(|why| anyhow!("the body is not an inference request: {:.300}", why.to_string()))?;

    let outputs = outputs.unwrap_or_default();
    ensure!(outputs.iter().all(|output| output.name == "y"), "the only output is named `y`");
    let binary = outputs.first().and_then(|output| output.parameters?.binary_data);
    let binary = binary.or_else(|| parameters?.binary_data_output).unwrap_or(false);
    let exact = parameters.and_then(|parameters| parameters.exact).unwrap_or(false);

    let (input, Shape { max_rows, width }) = match &inputs[..] {
        [input] if input.name == "x" => (input, takes),
        _ => bail!("give exactly one input, named `x`"),
    };
    let Input { datatype, shape, .. } = input;
    ensure!(datatype == "FP32", "the datatype of `x` must be FP32, not `{datatype:.20}`");
    let count = match shape[..] {
        [rows, given] if (1..=max_rows as i64).contains(&rows) && given == width as i64 => {
            rows as usize * width
        }
        _ => bail!(
            "the shape of `x` must be [rows, {width}] with 1 to {max_rows} rows, not {:.60}",
            format!("{shape:?}")
        ),
    };
    // What was cut out may have been the `data` of something else.
    let values = values.filter(|_| input.data.as_ref().is_some_and(Vec::is_empty));
    let (declared, following) =
        (input.parameters.and_then(|it| it.binary_data_size), body.len() - length);
    let bytes = match (values, declared) {
        (Some(values), None) if following == 0 => {
            let given = values.len() / size_of::<f32>();
            ensure!(given == count, "the shape calls for {count} values, but `data` has {given}");
            values.into()
        }
        (None, Some(declared)) => {
            let size = count * size_of::<f32>();
            ensure!(
                declared == size && following == size,
                "the shape calls for {size} bytes; binary_data_size is {declared}, and {following} follow the JSON"
            );
            body.slice(length..)
        }
        _ => bail!("give `x` either `data` or the parameter `binary_data_size`, and not both"),
    };
    check_values(&bytes, width)?;
    Ok((Tensor::new(Element::F32, width, bytes)?, Form { id, binary, exact }))
}

fn check_values(bytes: &[u8], width: usize) -> Result<()> {
    let values = bytes.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes));
    let in_range = |value: f32| value.abs() <= MAX_MAGNITUDE;
    // No early exit, so that the loop vectorises.
    if !values.clone().fold(true, |all, value| all & in_range(value))
        && let Some((at, value)) = values.enumerate().find(|(_, value)| !in_range(*value))
    {
        let rule = "every value must be finite and within ±60,000, the range of fp16";
        bail!("x[{}, {}] is {value:e}; {rule}", at / width, at % width);
    }
    Ok(())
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
