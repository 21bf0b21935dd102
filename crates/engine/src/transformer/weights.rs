//! One layer's weights, on a device and in a class's type.

use hearthmesh_ggml::{Array, Device, Error, Type};
use hearthmesh_model::{
    Class, Element, Matrix, Tensor,
    language::{Architecture, Gguf, Stored},
};

pub struct Linear {
    pub matrix: Array,
    pub bias: Option<Array>,
}

/// A layer has each norm whose gains its file has.
pub struct Layer {
    pub attention_norm: Option<Array>,
    pub query: Linear,
    pub key: Linear,
    pub value: Linear,
    pub query_norm: Option<Array>,
    pub key_norm: Option<Array>,
    pub output: Linear,
    pub attention_output_norm: Option<Array>,
    pub feed_norm: Option<Array>,
    pub gate: Linear,
    pub up: Linear,
    pub down: Linear,
    pub feed_output_norm: Option<Array>,
    /// For each pair in a head, the positions that turn it by one radian.
    pub divisors: Array,
    /// How many rows a row sees, itself included.
    pub window: usize,
}

impl Layer {
    /// In class `q8` the matrices stay as the file has them, and where it is mapped.
    pub fn load(
        device: &Device,
        file: &Gguf,
        model: &Architecture,
        index: usize,
        class: Class,
    ) -> Result<Self, Error> {
        let rounded = |values, width, element| {
            let matrix = Matrix::new(width, values).map_err(|_| Error::Malformed)?;
            let bytes = Tensor::round(&matrix, element).bytes().clone();
            Array::new(device, stored(element), [width, matrix.rows(), 1], bytes)
        };
        let find = |name: &str, part| file.tensors.get(&format!("blk.{index}.{name}.{part}"));
        let vector = |it: &Stored| rounded(it.to_f32(), it.width(), Element::F32);
        let norm = |name| find(name, "weight").map(vector).transpose();
        let linear = |name| {
            let it = find(name, "weight").ok_or(Error::Malformed)?;
            let kind = it.quantisation();
            let matrix = if class == Class::Q8 || kind == stored(class.element()) {
                Array::new(device, kind, [it.width(), it.rows(), 1], it.bytes().clone())?
            } else {
                rounded(it.to_f32(), it.width(), class.element())?
            };
            Ok(Linear { matrix, bias: find(name, "bias").map(vector).transpose()? })
        };
        let attention = model.attention(model.layers.start + index);
        let divisors = attention.frequencies.iter().map(|it| it.recip() as f32).collect();
        Ok(Self {
            attention_norm: norm("attn_norm")?,
            query: linear("attn_q")?,
            key: linear("attn_k")?,
            value: linear("attn_v")?,
            query_norm: norm("attn_q_norm")?,
            key_norm: norm("attn_k_norm")?,
            output: linear("attn_output")?,
            attention_output_norm: norm("post_attention_norm")?,
            feed_norm: norm("ffn_norm")?,
            gate: linear("ffn_gate")?,
            up: linear("ffn_up")?,
            down: linear("ffn_down")?,
            feed_output_norm: norm("post_ffw_norm")?,
            divisors: rounded(divisors, model.head_size / 2, Element::F32)?,
            window: attention.window.unwrap_or(usize::MAX),
        })
    }
}

pub fn stored(element: Element) -> Type {
    match element {
        Element::F32 => Type::F32,
        Element::F16 => Type::F16,
        Element::Bf16 => Type::BF16,
    }
}
