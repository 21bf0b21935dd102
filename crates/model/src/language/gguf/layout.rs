//! The usual layout of a model's tensors: one for each operator, heads that are rotated whole, and no scale that
//! weights can take in. A file is brought into it as it is opened, so that nothing later knows of any other.
//!
//! Invariants:
//! - A file in the usual layout is not changed.
//! - What does not fit its keys is left as it is, for its family to refuse.

use std::collections::{BTreeMap, BTreeSet};

use super::{Gguf, Quantisation, Stored, scales};
use crate::{ModelError, language::layer::BESIDE};

/// What each pair's frequency is divided by. Llama 3 stretches long wavelengths so.
pub(in crate::language) const ROTARY_FACTORS: &str = "rope_freqs.weight";
/// A pair with such a factor does not turn.
pub(in crate::language) const UNTURNED: f32 = 1e30;
const KINDS: [&str; 2] = ["weight", "bias"];

struct Layout {
    file: Gguf,
    family: String,
}

impl Gguf {
    /// The same model in that layout. No matrix is read yet.
    pub(in crate::language) fn in_usual_layout(self) -> Result<Self, ModelError> {
        let family = self.metadata.text("general.architecture").unwrap_or_default().into();
        let mut layout = Layout { file: self, family };
        layout.drop_drafting_layers();
        layout.scale_gemma4s_routers();
        layout.file = scales::fold(layout.file)?;
        layout.score_merges();
        let layers = layout.file.tensors.keys().filter_map(|name| layer_of(name));
        for layer in BTreeSet::from_iter(layers) {
            let at = &format!("blk.{layer}.");
            layout.split_merged(at);
            match &*layout.family {
                "qwen35" | "qwen35moe" => layout.arrange_qwen35(at),
                "gemma4" => layout.complete_gemma4(at),
                _ => {}
            }
        }
        match &*layout.family {
            "granite" => layout.take_in_scales(),
            "phi3" => {
                layout.take_short_factors();
                layout.rotate_whole_heads(true);
            }
            "qwen35" | "qwen35moe" => _ = layout.rotate_whole_heads(true),
            "glm4" => _ = layout.rotate_whole_heads(false),
            _ => {}
        }
        Ok(layout.file)
    }
}

/// SentencePiece's scores for `tokens`, of which only the order matters. That is the order of the `merges`.
pub(in crate::language) fn scores_by_merges(tokens: &[String], merges: &[String]) -> Vec<i32> {
    let merged = merges.iter().map(|merge| merge.replace(' ', ""));
    let ranks = BTreeMap::from_iter(merged.enumerate().rev().map(|(rank, it)| (it, rank)));
    tokens.iter().map(|token| -(*ranks.get(token).unwrap_or(&merges.len()) as i32)).collect()
}

fn layer_of(name: &str) -> Option<usize> {
    name.strip_prefix("blk.")?.split_once('.')?.0.parse().ok()
}

impl Layout {
    fn key(&self, name: &str) -> String {
        format!("{}.{name}", self.family)
    }

    fn size(&self, name: &str) -> Option<usize> {
        let size = self.file.metadata.integer(&self.key(name));
        size.filter(|it| (1..1 << 24).contains(it)).map(|it| it as usize)
    }

    fn take_number(&mut self, name: &str) -> Option<f64> {
        let key = self.key(name);
        self.file.metadata.number(&key).inspect(|_| self.file.metadata.retain(|it| it != key))
    }

    fn head_size(&self) -> Option<usize> {
        let usual = || Some(self.size("embedding_length")? / self.size("attention.head_count")?);
        self.size("attention.key_length").or_else(usual).filter(|it| (1..=1 << 12).contains(it))
    }

    fn has(&self, stem: &str) -> bool {
        self.file.tensors.contains_key(&format!("{stem}.weight"))
    }

    fn rename(&mut self, at: &str, old: &str, new: &str) {
        let tensors = &mut self.file.tensors;
        if !tensors.contains_key(&format!("{at}{new}"))
            && let Some(tensor) = tensors.remove(&format!("{at}{old}"))
        {
            tensors.insert(format!("{at}{new}"), tensor);
        }
    }

    /// Changes the rows of the weights and biases of all layers that have one of these `names`.
    fn change_all(&mut self, names: &[&str], change: impl Fn(&Stored) -> Stored) {
        for (name, tensor) in &mut self.file.tensors {
            if name.rsplit('.').nth(1).is_some_and(|it| names.contains(&it)) {
                *tensor = tensor.by_rows(&change);
            }
        }
    }

    /// Cuts a matrix and its biases into `parts`. They take so many rows in turn, and do so in each of `blocks`.
    fn split(&mut self, at: &str, whole: &str, blocks: usize, parts: &[(&str, usize)]) {
        let each: usize = parts.iter().map(|(_, rows)| rows).sum();
        if parts.iter().any(|(part, _)| *part != whole && self.has(&format!("{at}{part}"))) {
            return;
        }
        for kind in KINDS {
            let name = format!("{at}{whole}.{kind}");
            let fitting = self
                .file
                .tensors
                .get(&name)
                .filter(|it| Some(it.results()) == blocks.checked_mul(each));
            let Some(tensor) = fitting.cloned() else { continue };
            self.file.tensors.remove(&name);
            let mut first = 0;
            for &(part, rows) in parts {
                let own = tensor.by_rows(|all| match blocks {
                    1 => all.slice(first..first + rows),
                    _ => {
                        all.picked(blocks * rows, move |row| row / rows * each + first + row % rows)
                    }
                });
                self.file.tensors.insert(format!("{at}{part}.{kind}"), own);
                first += rows;
            }
        }
    }

    /// Some models come with further layers that guess the token after next. No answer depends on them.
    fn drop_drafting_layers(&mut self) -> Option<()> {
        let all = self.size("block_count")?;
        let kept = all
            .checked_sub(self.file.metadata.integer(&self.key("nextn_predict_layers"))? as usize)?;
        self.take_number("nextn_predict_layers");
        self.file
            .tensors
            .retain(|name, _| layer_of(name).is_none_or(|it| !(kept..all).contains(&it)));
        let [count, kinds] = ["block_count", "attention.recurrent_layers"].map(|it| self.key(it));
        self.file.metadata.set_integer(&count, kept);
        let listed = self.file.metadata.numbers(&kinds)?;
        self.file
            .metadata
            .set_integers(&kinds, &Vec::from_iter(listed.iter().take(kept).map(|it| *it as i32)));
        Some(())
    }

    /// Gemma 4's vocabulary is SentencePiece's, but comes with merges in place of scores.
    fn score_merges(&mut self) -> Option<()> {
        let [model, tokens, merges, scores] =
            ["model", "tokens", "merges", "scores"].map(|it| format!("tokenizer.ggml.{it}"));
        let metadata = &mut self.file.metadata;
        metadata.text(&model).filter(|it| *it == "gemma4")?;
        metadata.set_integers(
            &scores,
            &scores_by_merges(&metadata.texts(&tokens)?, &metadata.texts(&merges)?),
        );
        metadata.set_text(&model, "llama");
        metadata.retain(|key| key != merges);
        Some(())
    }

    /// Matrices that take the same rows may come as one.
    fn split_merged(&mut self, at: &str) -> Option<()> {
        if let Some(hidden) = self.size("feed_forward_length") {
            self.split(at, "ffn_up", 1, &[("ffn_gate", hidden), ("ffn_up", hidden)]);
        }
        let hidden = self.size("expert_feed_forward_length").or(self.size("feed_forward_length"));
        if let Some((count, hidden)) = self.size("expert_count").zip(hidden) {
            self.split(
                at,
                "ffn_gate_up_exps",
                count,
                &[("ffn_gate_exps", hidden), ("ffn_up_exps", hidden)],
            );
        }
        if self.has(&format!("{at}ssm_conv1d")) {
            let (heads, values) = (self.size("ssm.time_step_rank")?, self.size("ssm.inner_size")?);
            let channels =
                2 * self.size("ssm.group_count")? * self.size("ssm.state_size")? + values;
            self.split(at, "attn_qkv_gate", 1, &[("attn_qkv", channels), ("attn_gate", values)]);
            self.split(at, "ssm_beta_alpha", 1, &[("ssm_beta", heads), ("ssm_alpha", heads)]);
            return Some(());
        }
        let keys = self.size("attention.head_count_kv")? * self.head_size()?;
        let all = self.file.tensors.get(&format!("{at}attn_qkv.weight"))?.rows();
        let queries = all.checked_sub(2 * keys).filter(|it| *it > 0)?;
        self.split(at, "attn_qkv", 1, &[("attn_q", queries), ("attn_k", keys), ("attn_v", keys)]);
        Some(())
    }

    /// Each head's gate follows its queries, and the shared expert becomes the last.
    fn arrange_qwen35(&mut self, at: &str) {
        if let Some((heads, size)) = self.size("attention.head_count").zip(self.head_size()) {
            self.split(at, "attn_q", heads, &[("attn_q", size), ("attn_gate", size)]);
        }
        self.rename(at, "ssm_a", "ssm_a.weight");
        self.rename(at, "ssm_dt.bias", "ssm_alpha.bias");
        self.rename(at, "ssm_out.weight", "attn_output.weight");
        let Some(count) = self.size("expert_count") else { return };
        for matrix in ["ffn_gate", "ffn_up", "ffn_down"] {
            self.rename(at, &format!("{matrix}_shexp.weight"), &format!("{matrix}.{count}.weight"));
        }
        let [router, shared] = ["", "_shexp"].map(|it| format!("{at}ffn_gate_inp{it}.weight"));
        let tensors = &mut self.file.tensors;
        if let (Some(first), Some(last)) = (tensors.get(&router), tensors.get(&shared))
            && first.width() == last.width()
        {
            let both = Stored::quantise(
                &[first.to_f32(), last.to_f32()].concat(),
                first.width(),
                Quantisation::F32,
            );
            tensors.insert(router, both);
            tensors.remove(&shared);
        }
    }

    /// Some layers make their values with the keys' matrix, and the norm on values has no gains.
    fn complete_gemma4(&mut self, at: &str) {
        let tensors = &mut self.file.tensors;
        if let Some(keys) = tensors.get(&format!("{at}attn_k.weight")).cloned() {
            tensors.entry(format!("{at}attn_v.weight")).or_insert(keys);
        }
        if let Some(size) = tensors.get(&format!("{at}attn_k_norm.weight")).map(Stored::width) {
            let ones = Stored::quantise(&vec![1.0; size], size, Quantisation::F32);
            tensors.entry(format!("{at}attn_v_norm.weight")).or_insert(ones);
        }
        // The router's norm has other gains than the experts', so those go into their matrices.
        let Some(gains) = tensors.remove(&format!("{at}pre_ffw_norm_2.weight")) else { return };
        let ones = Stored::quantise(&vec![1.0; gains.width()], gains.width(), Quantisation::F32);
        tensors.insert(format!("{at}experts_norm.weight"), ones);
        for matrix in ["ffn_gate_exps", "ffn_up_exps"] {
            self.scale_columns(&format!("{at}{matrix}.weight"), gains.to_f32());
        }
        let norms =
            [("post_ffw_norm_1", "post_dense_norm"), ("post_ffw_norm_2", "post_experts_norm")];
        for (old, new) in ["ffn_gate", "ffn_up", "ffn_down"].into_iter().zip(BESIDE).chain(norms) {
            self.rename(at, &format!("{old}.weight"), &format!("{new}.weight"));
        }
    }

    /// Unlike any other scale, such a router's is one for each column. It is then divided by the root of their number.
    fn scale_gemma4s_routers(&mut self) {
        let is_it =
            |name: &&String| self.family == "gemma4" && name.ends_with("ffn_gate_inp.scale");
        for name in Vec::from_iter(self.file.tensors.keys().filter(is_it).cloned()) {
            let scales = self.file.tensors.remove(&name).expect("it was just found").to_f32();
            let factors = scales.iter().map(|it| it / (scales.len() as f32).sqrt()).collect();
            self.scale_columns(&name.replace(".scale", ".weight"), factors);
        }
    }

    /// A matrix that the `factors` do not fit is dropped, and so will be missed.
    fn scale_columns(&mut self, name: &str, factors: Vec<f32>) {
        let Some(whole) = self.file.tensors.remove(name).filter(|it| it.width() == factors.len())
        else {
            return;
        };
        let scaled = Stored::computed(whole.rows(), whole.width(), move |row, to| {
            whole.dequantise(row..row + 1, to);
            to.iter_mut().zip(&factors).for_each(|(value, factor)| *value *= factor);
        });
        self.file.tensors.insert(name.into(), scaled);
    }

    /// Granite multiplies each branch, and divides its logits.
    fn take_in_scales(&mut self) {
        for (name, tensors) in [
            ("residual_scale", &["attn_output", "ffn_down"][..]),
            ("logit_scale", &["output_norm"]),
        ] {
            let key = self.key(name);
            if let Some(scale) =
                self.file.metadata.number(&key).filter(|it| *it > 0.0 && *it != 1.0)
            {
                let factor = if name == "logit_scale" { scale.recip() } else { scale } as f32;
                self.change_all(tensors, |it| it.scaled(move |_| factor));
                self.file.metadata.set_number(&key, 1.0);
            }
        }
    }

    /// Phi's factors for short sessions are the ones that are served. They lengthen what they turn.
    fn take_short_factors(&mut self) -> Option<()> {
        let (size, turned) = (self.head_size()?, self.size("rope.dimension_count")?);
        let short = self.file.tensors.remove("rope_factors_short.weight")?;
        self.file.tensors.remove("rope_factors_long.weight");
        self.file.tensors.insert(ROTARY_FACTORS.into(), short);
        self.file.metadata.set_text(&self.key("rope.scaling.type"), "longrope");
        let factor = self.take_number("rope.scaling.attn_factor")? as f32;
        let lengthened =
            |it: &Stored| it.scaled(move |row| if row % size < turned { factor } else { 1.0 });
        self.change_all(&["attn_q", "attn_k"], lengthened);
        Some(())
    }

    /// Where only the first values of a head turn, the others become pairs that stand still. If pairs are `halves`,
    /// each second value moves to half a head from its first.
    fn rotate_whole_heads(&mut self, halves: bool) -> Option<()> {
        let size = self.head_size().filter(|it| it.is_multiple_of(2))?;
        let turned =
            self.size("rope.dimension_count").filter(|it| *it < size && it.is_multiple_of(2))?;
        let (half, pairs) = (size / 2, turned / 2);
        let mut factors =
            self.file.tensors.get(ROTARY_FACTORS).map_or(vec![1.0; pairs], Stored::to_f32);
        factors.extend(vec![UNTURNED; half - pairs]);
        let factors = Stored::quantise(&factors, factors.len(), Quantisation::F32);
        self.file.tensors.insert(ROTARY_FACTORS.into(), factors);
        // With this base, the first pairs of a whole head have the frequencies of the part.
        let base = libm::pow(
            self.take_number("rope.freq_base").unwrap_or(1e4),
            size as f64 / turned as f64,
        );
        self.file.metadata.set_number(&self.key("rope.freq_base"), base as f32);
        self.file.metadata.set_integer(&self.key("rope.dimension_count"), size);
        let source = move |row: usize| match row % size {
            at if (pairs..half).contains(&at) => row + pairs,
            at if (half..half + pairs).contains(&at) => row - half + pairs,
            _ => row,
        };
        let moved = |it: &Stored| match it.rows().is_multiple_of(size) {
            true => it.picked(it.rows(), source),
            false => it.clone(),
        };
        halves.then(|| self.change_all(&["attn_q", "attn_k", "attn_q_norm", "attn_k_norm"], moved))
    }
}
