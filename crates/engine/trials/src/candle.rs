//! A stage on candle's operators. Its own layers are private, and serve one session.

use std::{collections::HashMap, fs::File};

use candle_core::{
    D, Device, Module, Result, Tensor,
    quantized::{QMatMul, gguf_file::Content},
};
use candle_nn::{kv_cache::KvCache, ops, rotary_emb};

use crate::{Engine, Rows};

pub struct Candle {
    gemma: bool,
    width: usize,
    head_size: usize,
    epsilon: f32,
    layers: Vec<Layer>,
    caches: HashMap<(usize, usize), KvCache>,
}

struct Layer {
    matrices: HashMap<String, QMatMul>,
    gains: HashMap<String, Tensor>,
    window: usize,
    cos: Tensor,
    sin: Tensor,
}

impl Candle {
    /// `first` is the number that the file's first layer had in the whole model.
    pub fn open(path: &str, first: usize, rows: usize, quantised: bool) -> Result<Self> {
        let mut file = File::open(path)?;
        let content = Content::read(&mut file)?;
        let family = content.metadata["general.architecture"].to_string()?.clone();
        let key = |name: &str| &content.metadata[&format!("{family}.{name}")];
        let gemma = family == "gemma3";
        let head_size = if gemma { "attention.key_length" } else { "rope.dimension_count" };
        let head_size = key(head_size).to_u32()? as usize;
        let mut layers = Vec::new();
        for index in 0..key("block_count").to_u32()? as usize {
            let (mut matrices, mut gains) = (HashMap::new(), HashMap::new());
            for name in content.tensor_infos.keys() {
                let Some(short) = name.strip_prefix(&format!("blk.{index}.")) else { continue };
                let short = short.trim_end_matches(".weight").to_owned();
                let tensor = content.tensor(&mut file, name, &Device::Cpu)?;
                if tensor.rank() == 1 {
                    gains.insert(short, tensor.dequantize(&Device::Cpu)?);
                } else if quantised {
                    matrices.insert(short, QMatMul::from_qtensor(tensor)?);
                } else {
                    matrices.insert(short, QMatMul::Tensor(tensor.dequantize(&Device::Cpu)?));
                }
            }
            let (window, base) = match gemma && (first + index) % 6 != 5 {
                true => (key("attention.sliding_window").to_u32()? as usize, 10_000.0),
                false => (usize::MAX, key("rope.freq_base").to_f32()?),
            };
            let angles = (0..rows).flat_map(|position| {
                let pairs = (0..head_size).step_by(2);
                pairs.map(move |at| position as f32 / base.powf(at as f32 / head_size as f32))
            });
            let angles = Tensor::from_iter(angles, &Device::Cpu)?.reshape((rows, ()))?;
            layers.push(Layer { matrices, gains, window, cos: angles.cos()?, sin: angles.sin()? });
        }
        let width = key("embedding_length").to_u32()? as usize;
        let epsilon = key("attention.layer_norm_rms_epsilon").to_f32()?;
        Ok(Self { gemma, width, head_size, epsilon, layers, caches: HashMap::new() })
    }

    fn forward(&mut self, steps: &[Rows]) -> Result<Vec<f32>> {
        let values = steps.iter().flat_map(|step| step.x.iter().copied());
        let mut x = Tensor::from_iter(values, &Device::Cpu)?.reshape(((), self.width))?;
        let (all, size) = (x.dim(0)?, self.head_size);
        for (index, layer) in self.layers.iter().enumerate() {
            let norm = |name: &str, x: Tensor| match layer.gains.get(name) {
                Some(gain) => ops::rms_norm(&x, gain, self.epsilon),
                None => Ok(x),
            };
            let times = |name: &str, x: &Tensor| layer.matrices[name].forward(x);
            let n = norm("attn_norm", x.clone())?;
            let q = norm("attn_q_norm", times("attn_q", &n)?.reshape((all, (), size))?)?;
            let k = norm("attn_k_norm", times("attn_k", &n)?.reshape((all, (), size))?)?;
            let v = times("attn_v", &n)?.reshape((all, (), size))?;
            let (mut attended, mut at) = (Vec::new(), 0);
            for step in steps {
                let (rows, position) = (step.x.len() / self.width, step.position);
                let own = |x: &Tensor| x.narrow(0, at, rows)?.transpose(0, 1)?.contiguous();
                let (cos, sin) =
                    (layer.cos.narrow(0, position, rows)?, layer.sin.narrow(0, position, rows)?);
                let rope = if self.gemma { rotary_emb::rope } else { rotary_emb::rope_i };
                let turned = |x: &Tensor| rope(&own(x)?.unsqueeze(0)?, &cos, &sin)?.squeeze(0);
                let cache = self.caches.entry((step.session, index));
                let (k, v) = cache
                    .or_insert_with(|| KvCache::new(1, 256))
                    .append(&turned(&k)?, &own(&v)?)?;
                let start = (position + 1).saturating_sub(layer.window);
                let seen = position + rows - start;
                let (k, v) = (k.narrow(1, start, seen)?, v.narrow(1, start, seen)?);
                let q = (turned(&q)?.reshape((k.dim(0)?, (), size))? / (size as f64).sqrt())?;
                let mut scores = q.matmul(&k.t()?)?.reshape(((), rows, seen))?;
                if rows > 1 {
                    let mask = (position..position + rows).flat_map(|row| {
                        let shown = move |key: usize| key <= row && row - key < layer.window;
                        (start..start + seen)
                            .map(move |key| if shown(key) { 0.0 } else { f32::MIN })
                    });
                    scores = scores.broadcast_add(
                        &Tensor::from_iter(mask, &Device::Cpu)?.reshape((rows, seen))?,
                    )?;
                }
                let mixed =
                    ops::softmax_last_dim(&scores)?.reshape((k.dim(0)?, (), seen))?.matmul(&v)?;
                attended.push(
                    mixed.reshape(((), rows, size))?.transpose(0, 1)?.flatten_from(D::Minus2)?,
                );
                at += rows;
            }
            x = (x + norm(
                "post_attention_norm",
                times("attn_output", &Tensor::cat(&attended, 0)?)?,
            )?)?;
            let n = norm("ffn_norm", x.clone())?;
            let gate = times("ffn_gate", &n)?;
            let hidden =
                (if self.gemma { gate.gelu()? } else { gate.silu()? } * times("ffn_up", &n)?)?;
            x = (x + norm("post_ffw_norm", times("ffn_down", &hidden)?)?)?;
        }
        x.flatten_all()?.to_vec1()
    }
}

impl Engine for Candle {
    fn run(&mut self, steps: &[Rows]) -> Vec<f32> {
        self.forward(steps).unwrap()
    }
}
