//! What a transformer's layers compute, read from a file's metadata.
//!
//! A family's file says only how it departs from [`Architecture::usual`], in its layer and in its
//! numbers. To add a family, write such a file and name it in [`FAMILIES`].
//!
//! Invariant: a file is computed as all of its keys say. One with a key that is neither read nor
//! known to be harmless is refused.

mod experts;
mod gemma3;
mod gemma4;
mod glm4;
mod gpt_oss;
mod granite;
mod keys;
mod llama;
mod mistral3;
mod phi3;
mod qwen;
mod qwen35;
mod smollm3;
pub(super) mod yarn;

use std::ops::Range;

use bytemuck::{bytes_of, cast_slice};
use hearthmesh_exact::{self as exact, Shape};

pub use self::experts::Experts;
use self::keys::{Keys, SIZE_MAX};
pub(super) use super::gguf::ROTARY_FACTORS;
use super::{
    gguf::{Gguf, UNTURNED},
    layer::{ATTENTION, Chain, FEED_FORWARD, Operator},
};
use crate::{Class, ModelError, Seal, WIDTH_MIN};

type Depart = fn(&mut Architecture, &Keys) -> Result<(), ModelError>;

/// By GGUF's names for them.
const FAMILIES: [(&str, Depart); 14] = [
    ("llama", llama::depart),
    ("qwen2", qwen::depart),
    ("qwen3", qwen::depart),
    ("qwen3moe", qwen::depart),
    ("qwen35", qwen35::depart),
    ("qwen35moe", qwen35::depart),
    ("gemma3", gemma3::depart),
    (gemma4::NAME, gemma4::depart),
    ("mistral3", mistral3::depart),
    (gpt_oss::NAME, gpt_oss::depart),
    ("smollm3", smollm3::depart),
    ("granite", granite::depart),
    ("glm4", glm4::depart),
    ("phi3", phi3::depart),
];

/// In a stage's file: the number that its first layer has in the whole model, and how many that has.
pub(super) const FIRST_LAYER_KEY: &str = "hearthmesh.first_layer";
pub(super) const MODEL_LAYERS_KEY: &str = "hearthmesh.model_layers";
const KV_HEADS: &str = "attention.head_count_kv";
const WINDOW: &str = "attention.sliding_window";

/// The shape of a model. If its layers are of two kinds, [`Self::at`] gives that of each.
#[derive(Clone, Debug)]
pub struct Architecture {
    /// GGUF's name for it.
    pub family: String,
    /// What each layer computes.
    pub layer: Chain,
    /// The layers that this file holds, by their numbers in the whole model.
    pub layers: Range<usize>,
    /// The most rows in a session.
    pub context_length: usize,
    /// Those that its makers allow, which may be more.
    pub published_context: usize,
    /// The values in a row.
    pub width: usize,
    /// The values inside the feed-forward block, or inside one expert.
    pub hidden: usize,
    /// The same for a block that runs beside the experts, if one does.
    pub hidden_beside: Option<usize>,
    /// If it is a mixture of them.
    pub experts: Option<Experts>,
    /// Whether each head's softmax has a further score, which is learned and takes weight from all rows.
    pub has_sinks: bool,
    /// If it has a recurrence in place of attention, the rows that its convolution spans. Then `heads` are
    /// heads of values, and `kv_heads` those of queries and of keys.
    pub taps: Option<usize>,
    /// Heads of queries.
    pub heads: usize,
    /// Heads of keys and values. Each serves a run of neighbouring heads of queries.
    pub kv_heads: usize,
    /// The values in a head.
    pub head_size: usize,
    /// Added to a row's mean square in every norm.
    pub epsilon: f32,
    /// Multiplies the products of queries and keys.
    pub attention_scale: f32,
    /// Multiplies the embedding.
    pub embedding_scale: f32,
    /// Applied to the feed-forward block's gate.
    pub activation: Activation,
    /// Which values of a head are rotated together.
    pub pairing: Pairing,
    /// Logits are bent so that they stay below this in size.
    pub logit_cap: Option<f32>,
    /// Whether no coarse class may serve it, since no tight noise bound is known for its operations.
    pub is_exact_only: bool,
    global: Attention,
    /// That of all but the last of every so many layers.
    local: Option<(usize, Box<Self>)>,
    seal: Seal,
}

/// The function of the feed-forward block's gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activation {
    /// `x / (1 + exp(-x))`.
    Silu,
    /// GELU, in its approximation by `tanh`.
    Gelu,
    /// `x / (1 + exp(-1.702 x))` of a gate that is held below 7. What it multiplies is held to 7 in size,
    /// and then has 1 added.
    Clamped,
}

/// The pairs that a position rotates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pairing {
    /// Values `2i` and `2i + 1`.
    Adjacent,
    /// Values `i` and `i + head_size / 2`; ggml calls this NeoX.
    Halves,
}

/// How one layer attends.
#[derive(Clone, Debug)]
pub struct Attention {
    /// How many rows a row sees, itself included; all earlier ones if `None`.
    pub window: Option<usize>,
    /// For each pair, the angle by which one position turns it. Any scaling is included.
    pub frequencies: Vec<f64>,
    /// The frequencies are powers of this, before any scaling.
    pub base: f64,
    /// What each was then divided by.
    pub scaling: Vec<f32>,
}

impl Attention {
    fn new(window: Option<usize>, base: f64, head_size: usize) -> Self {
        let ratio = libm::pow(base, -2.0 / head_size as f64);
        Self {
            window,
            frequencies: (0..head_size / 2).map(|pair| libm::pow(ratio, pair as f64)).collect(),
            base,
            scaling: vec![1.0; head_size / 2],
        }
    }
}

impl Architecture {
    /// One layer of the usual kind, with rows of `width` values and no heads yet.
    pub(crate) fn usual(family: &str, width: usize, hidden: usize, context_length: usize) -> Self {
        Self {
            family: family.into(),
            layer: &[ATTENTION, FEED_FORWARD],
            layers: 0..1,
            context_length,
            published_context: context_length,
            width,
            hidden,
            hidden_beside: None,
            experts: None,
            has_sinks: false,
            taps: None,
            logit_cap: None,
            is_exact_only: false,
            heads: 0,
            kv_heads: 0,
            head_size: 0,
            epsilon: 1e-6,
            attention_scale: 1.0,
            embedding_scale: 1.0,
            activation: Activation::Silu,
            pairing: Pairing::Halves,
            global: Attention::new(None, 1.0, 0),
            local: None,
            seal: Seal::default(),
        }
    }

    /// Reads a whole model's file, or a stage's.
    pub fn of(file: &Gguf) -> Result<Self, ModelError> {
        let family = file.metadata.text("general.architecture").unwrap_or("unnamed");
        let Some((_, depart)) = FAMILIES.iter().find(|(name, _)| *name == family) else {
            let served = FAMILIES.map(|(name, _)| name).join(", ");
            let why = format!("it is a `{family}` model; {served} are served");
            return Err(ModelError::Unsupported(why));
        };
        let keys = Keys::new(&file.metadata, family);
        let mut architecture = Self::common(file, &keys)?;
        depart(&mut architecture, &keys)?;
        if experts::are_named(&keys) && architecture.experts.is_none() {
            let why =
                format!("it is a mixture of experts, and no `{family}` of that kind is served");
            return Err(ModelError::Unsupported(why));
        }
        keys.refuse_the_rest()?;
        architecture.is_exact_only |= architecture.experts.is_some();
        Ok(architecture)
    }

    /// Panics if any of its numbers has changed since the first call. Call it after they were used.
    pub(super) fn assert_intact(&self) {
        let (period, global) = (self.local.as_ref().map_or(0, |it| it.0), &self.global);
        let scales = [
            self.epsilon,
            self.attention_scale,
            self.embedding_scale,
            self.logit_cap.unwrap_or(0.0),
        ];
        let Experts { count, chosen, shares_last } = self.experts.unwrap_or_default();
        let shape =
            [self.width, self.hidden, self.heads, self.kv_heads, self.head_size, count, chosen];
        let choices = [self.layers.start, period, self.activation as usize, self.pairing as usize];
        let spans = [
            global.window.unwrap_or(0),
            self.taps.unwrap_or(0),
            self.hidden_beside.unwrap_or(0),
            shares_last.into(),
        ];
        let rotary =
            [cast_slice(&global.frequencies), bytes_of(&global.base), cast_slice(&global.scaling)];
        let plain = [bytes_of(&scales), bytes_of(&shape), bytes_of(&choices), bytes_of(&spans)];
        self.seal.assert_holds(rotary.into_iter().chain(plain));
        self.local.iter().for_each(|(_, local)| local.assert_intact());
    }

    /// Tells the operator if it gets less context than it was published with.
    pub fn warn_of_less_context(&self) {
        let Self { context_length, published_context, .. } = self;
        if context_length < published_context {
            tracing::warn!(
                "this model gets a context of {context_length} tokens, and not the {published_context} that it \
                 was published with: beyond that it treats positions in a way that is not served"
            );
        }
    }

    /// Whether a row sees earlier ones. Only the stand-in's do not.
    pub fn attends(&self) -> bool {
        self.heads > 0
    }

    /// The coarse classes that its volunteers may have.
    pub fn classes(&self) -> &'static [Class] {
        if self.attends() { &Class::LANGUAGE } else { &Class::ALL }
    }

    /// The name of the norm before the feed-forward block or the experts.
    pub(super) fn feed_forward_norm(&self) -> &'static str {
        match self.layer {
            [_, Operator::Residual([Operator::Norm(name), ..]), ..] => name,
            [_, Operator::Residual([Operator::Sum([_, [Operator::Norm(name), ..]]), ..]), ..] => {
                name
            }
            _ => unreachable!("every branch begins with a norm"),
        }
    }

    /// How `layer` attends, by its number in the whole model.
    pub fn attention(&self, layer: usize) -> &Attention {
        &self.at(layer).global
    }

    /// The model as if all its layers were like `layer`, by its number in the whole model.
    pub fn at(&self, layer: usize) -> &Self {
        match &self.local {
            Some((period, local)) if !(layer + 1).is_multiple_of(*period) => local,
            _ => self,
        }
    }

    /// Each kind of layer that it has.
    pub(super) fn kinds(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.local.as_ref().map(|(_, local)| &**local))
    }

    /// About what the KV cache of these `layers` takes for each row, in integers.
    pub fn cached_row_bytes(&self, layers: Range<usize>) -> usize {
        let each = layers.map(|layer| self.at(layer));
        each.map(|it| it.shape().cached_row_bytes(it.taps.is_some())).sum()
    }

    /// As the integer arithmetic has it.
    pub(super) fn shape(&self) -> Shape {
        Shape {
            width: self.width,
            hidden: self.hidden,
            heads: self.heads,
            kv_heads: self.kv_heads,
            head_size: self.head_size,
            epsilon: self.epsilon,
            score_scale: Shape::score_scale_for(self.attention_scale, self.head_size),
            activation: match self.activation {
                Activation::Silu => exact::Activation::Silu,
                Activation::Gelu => exact::Activation::Gelu,
                Activation::Clamped => exact::Activation::Clamped,
            },
        }
    }

    /// Gives the shape of all but the last of every so many layers, which so far is the same, to be changed.
    fn alternate(&mut self, period: usize) -> &mut Self {
        &mut self.local.insert((period, Box::new(self.clone()))).1
    }

    fn common(file: &Gguf, keys: &Keys) -> Result<Self, ModelError> {
        let (width, heads) = (keys.size("embedding_length")?, keys.size("attention.head_count")?);
        let is_gemma4 = keys.family == gemma4::NAME;
        let kv_heads = match keys.list(KV_HEADS, is_gemma4) {
            Some(each) => each.last().copied().unwrap_or(0),
            None => keys.size_or(KV_HEADS, heads)?,
        };
        let head_size = keys.size_or("attention.key_length", width / heads)?;
        let whole_heads = head_size > 0 && head_size.is_multiple_of(2) && head_size <= 1 << 12;
        if width < WIDTH_MIN || !heads.is_multiple_of(kv_heads) || !whole_heads {
            let shape = format!("{heads} heads of {head_size} on {kv_heads}, in rows of {width}");
            return Err(ModelError::Damaged(format!("it claims {shape}")));
        }
        let scaling = keys.text("rope.scaling.type").unwrap_or("linear");
        let differs = |key, usual: usize| keys.number(key).is_some_and(|it| it != usual as f64);
        // Gemma's layers with windows would need a scale of their own.
        let is_yarn = scaling == "yarn" && !keys.family.starts_with("gemma");
        let is_known = is_yarn
            || ["none", "linear"].contains(&scaling)
            || (keys.family, scaling) == ("phi3", phi3::LONG);
        let refusals = [
            (differs("attention.value_length", head_size), "has keys and values of two sizes"),
            (differs("rope.dimension_count", head_size), "rotates only a part of each head"),
            (differs("attn_logit_softcapping", 0), "caps its attention scores"),
            (!is_gemma4 && differs("final_logit_softcapping", 0), "caps its logits"),
            (differs("attention.causal", 1), "lets rows see later ones (`attention.causal`)"),
            (
                !is_yarn && differs("rope.scaling.attn_factor", 1),
                "has a `rope.scaling.attn_factor`",
            ),
            (!is_known, "has another `rope.scaling.type`"),
            (
                file.metadata.integer("split.count") > Some(1),
                "is one file of several; join them with `llama-gguf-split --merge`",
            ),
        ];
        if let Some((_, why)) = refusals.iter().find(|(holds, _)| *holds) {
            return Err(ModelError::Unsupported(format!("it {why}")));
        }

        let mut global = Attention::new(None, keys.positive_or("rope.freq_base", 1e4)?, head_size);
        let frequencies = &mut global.frequencies;
        // The second is the older name of the first. A factor of 0 means none.
        let names = ["rope.scaling.factor", "rope.scale_linear"];
        let stretch = match names.map(|key| Some((key, keys.number(key)?))).iter().flatten().next()
        {
            Some(&(key, factor)) if scaling != "none" && factor != 0.0 => {
                keys.positive_or(key, 1.0)?
            }
            _ => 1.0,
        };
        let (divisors, sharpening) = if is_yarn {
            (
                yarn::divisors(keys, stretch, global.base, head_size / 2)?,
                yarn::sharpening(keys, stretch)?,
            )
        } else {
            (vec![stretch; head_size / 2], 1.0)
        };
        frequencies.iter_mut().zip(&divisors).for_each(|(frequency, by)| *frequency /= by);
        global.scaling = divisors.into_iter().map(|it| it as f32).collect();
        if file.tensors.contains_key(ROTARY_FACTORS) {
            let mut factors = file.tensor(ROTARY_FACTORS, 1, head_size / 2)?.to_f32();
            factors.iter_mut().filter(|it| **it >= UNTURNED).for_each(|it| *it = f32::INFINITY);
            global.scaling.iter_mut().zip(&factors).for_each(|(it, factor)| *it *= factor);
            frequencies.iter_mut().zip(factors).for_each(|(it, factor)| *it /= f64::from(factor));
        }
        let first = file.metadata.integer(FIRST_LAYER_KEY).unwrap_or(0).min(SIZE_MAX) as usize;
        let has_only_experts =
            experts::are_named(keys) && !file.metadata.has(&keys.full("feed_forward_length"));
        let hidden = keys.size(if has_only_experts {
            "expert_feed_forward_length"
        } else {
            "feed_forward_length"
        })?;
        let context = keys.size("context_length")?;
        // A window that holds the whole context is none. A family that has windows reads it again.
        if keys
            .metadata
            .number(&keys.full(WINDOW))
            .is_some_and(|it| it == 0.0 || it >= context as f64)
        {
            keys.number(WINDOW);
        }
        Ok(Self {
            layers: first..first + keys.size("block_count")?,
            heads,
            kv_heads,
            head_size,
            epsilon: keys.positive_or("attention.layer_norm_rms_epsilon", 1e-6)? as f32,
            attention_scale: (head_size as f32).sqrt().recip() * sharpening,
            global,
            ..Self::usual(keys.family, width, hidden, context)
        })
    }
}
