//! One layer's weights, on a device and in a class's type.

use std::collections::BTreeMap;

use hearthmesh_audit::Shadow;
use hearthmesh_ggml::{Array, Device, Error, Type};
use hearthmesh_model::{Class, Element, Matrix, Tensor, language::Layers};

/// As [`LayerWeights`](hearthmesh_model::language::LayerWeights), with how the layer attends.
#[derive(Default)]
pub struct Layer {
    pub matrices: BTreeMap<&'static str, Array>,
    pub vectors: BTreeMap<&'static str, Array>,
    /// For each pair in a head, the positions that turn it by one radian.
    pub divisors: Vec<f32>,
    /// How many rows a row sees, itself included.
    pub window: usize,
}

impl Layer {
    /// In class `q8` the matrices stay in the file's bits, and but for `Q4_1` where the reference has them.
    pub fn load(
        device: &Device,
        stage: &Layers,
        index: usize,
        class: Class,
    ) -> Result<Self, Error> {
        let rounded = |values, width, element| {
            let matrix = Matrix::new(width, values).map_err(|_| Error::Malformed)?;
            let bytes = Tensor::round(&matrix, element).bytes().clone();
            Array::new(device, stored(element), [width, matrix.rows(), 1], bytes)
        };
        let attention = stage.architecture().attention(stage.architecture().layers.start + index);
        let mut layer = Self {
            divisors: attention.frequencies.iter().map(|it| it.recip() as f32).collect(),
            window: attention.window.unwrap_or(usize::MAX),
            ..Self::default()
        };
        for (name, vector) in &stage.layers[index].vectors {
            layer.vectors.insert(name, rounded(vector.to_f32(), vector.width(), Element::F32)?);
        }
        for (name, (it, _)) in &stage.layers[index].matrices {
            let kind = it.quantisation();
            let is_packed = class == Class::Q8 && !Shadow::spares(name, false);
            let matrix = if is_packed || kind == stored(class.element()) {
                Array::weights(device, kind, [it.width(), it.rows(), 1], it.bytes().clone())?
            } else {
                rounded(it.to_f32(), it.width(), class.element())?
            };
            layer.matrices.insert(name, matrix);
        }
        Ok(layer)
    }
}

pub fn stored(element: Element) -> Type {
    match element {
        Element::F32 | Element::Int8 => Type::F32,
        Element::F16 => Type::F16,
        Element::Bf16 => Type::BF16,
    }
}
