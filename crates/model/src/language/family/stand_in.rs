//! The stand-in: one layer for each stage, with no attention and no gains in its norm.

use super::{Activation, Architecture, Attention, Pairing};
use crate::{
    Weights,
    language::{Gguf, Layers, Quantisation, Stored},
    stand_in::WEIGHT_STEPS,
};

/// Added to a row's mean square.
pub(crate) const EPSILON: f32 = 1e-6;

/// Copies `weights`, since GGUF's matrices are the other way round.
pub(crate) fn layers(weights: &Weights) -> Layers {
    let (width, hidden, mut file) = (weights.width(), weights.hidden(), Gguf::default());
    let [gate, up, down] = weights.matrices();
    let gains = vec![1.0; width];
    for (name, matrix, inputs) in [
        ("norm", &gains[..], width),
        ("gate", gate, width),
        ("up", up, width),
        ("down", down, hidden),
    ] {
        let outputs = matrix.len() / inputs;
        let columns = (0..outputs).flat_map(|column| matrix[column..].iter().step_by(outputs));
        let values: Vec<f32> = columns.copied().collect();
        // An audit waits mostly for memory, so weights that are bytes in disguise are kept as bytes.
        let stored = |kind| Stored::in_steps(&values, inputs, kind, |_| WEIGHT_STEPS.recip());
        let bytes = inputs.is_multiple_of(32).then(|| stored(Quantisation::Q8_0));
        let stored =
            bytes.filter(|it| it.to_f32() == values).unwrap_or_else(|| stored(Quantisation::F32));
        file.tensors.insert(format!("blk.0.ffn_{name}.weight"), stored);
    }
    let architecture = Architecture {
        family: "stand-in".into(),
        layers: 0..1,
        // Its rows stand alone, so this only limits what the self-test sends.
        context_length: 256,
        width,
        hidden,
        heads: 0,
        kv_heads: 0,
        head_size: 0,
        epsilon: EPSILON,
        attention_scale: 1.0,
        embedding_scale: 1.0,
        near: Architecture::NEAR,
        activation: Activation::Silu,
        pairing: Pairing::Halves,
        further_norms: &[],
        global: Attention { window: None, frequencies: Vec::new(), ratio: 1.0 },
        local: None,
    };
    Layers::with(architecture, &file).expect("the shapes of weights fit each other")
}
