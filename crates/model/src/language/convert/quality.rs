//! How far a converted model lies from its source, on text that calibration never saw.
//!
//! The converted side is computed as a pool computes it, with rounded rows between the stages.

use std::{fmt, io};

use hearthmesh_exact::{
    Chunk, Device, DeviceError, Head, PAGE_ROWS, Rows, Stage,
    cpu::{Cpu, CpuOptions},
};
use rayon::prelude::*;

use super::Weights;
use crate::{
    Matrix, ModelError,
    language::{Ends, Layers, reference::cap},
};

/// Rows whose logits are in memory at once.
const LOGIT_ROWS: usize = 128;

/// The two models' predictions at each position of the held-out text.
#[derive(Clone, Debug)]
pub struct Quality(pub Vec<Comparison>);

/// The two models' predictions of one token.
#[derive(Clone, Copy, Debug)]
pub struct Comparison {
    /// The Kullback-Leibler divergence from the source's, in nats.
    pub divergence: f64,
    /// Whether both find the same token likeliest.
    pub agrees: bool,
}

impl Quality {
    /// The mean divergence.
    pub fn divergence(&self) -> f64 {
        self.0.iter().map(|it| it.divergence).sum::<f64>() / self.0.len() as f64
    }

    /// The share of positions at which the models agree.
    pub fn agreement(&self) -> f64 {
        self.0.iter().filter(|it| it.agrees).count() as f64 / self.0.len() as f64
    }

    /// Each limit is several times what any trained model that was tried has.
    pub(super) fn check(&self, weights: Weights) -> Result<(), ModelError> {
        let (limit, advice) = match weights {
            Weights::W8 => (0.05, "the integer arithmetic cannot serve this model"),
            Weights::W4 => (0.3, "convert it to w8 instead"),
        };
        if self.divergence() <= limit {
            return Ok(());
        }
        let why =
            format!("it converts badly to {weights}: {self}, where {limit} is allowed; {advice}");
        Err(ModelError::Unsupported(why))
    }
}

impl fmt::Display for Quality {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            to,
            "the same likeliest token at {:.1}% of {} held-out positions, and a KL divergence from \
             the source of {:.4}",
            100.0 * self.agreement(),
            self.0.len(),
            self.divergence()
        )
    }
}

/// The held-out sessions on their way through both models.
pub(super) struct Trial {
    device: Cpu,
    pub sessions: Vec<(Matrix, Rows)>,
}

impl Trial {
    pub fn new(ends: &Ends, embedding: &Rows, sessions: &[Vec<u32>]) -> Result<Self, ModelError> {
        let embed = |tokens: &Vec<u32>| {
            let mut rows = Rows::new(embedding.width);
            for token in tokens.iter().map(|token| *token as usize) {
                rows.append(&embedding.slice(token..token + 1));
            }
            (ends.embed(tokens), rows)
        };
        let device = Cpu::new(CpuOptions::default()).map_err(failed)?;
        Ok(Self { device, sessions: sessions.iter().map(embed).collect() })
    }

    /// Takes them through the next stage.
    pub fn pass(&mut self, source: &Layers, converted: &Stage) -> Result<(), ModelError> {
        self.sessions.par_iter_mut().for_each(|(floats, _)| *floats = source.reference(floats));
        let longest = self.sessions.iter().map(|(floats, _)| floats.rows()).max().unwrap_or(1);
        let pages: Vec<u32> = (0..longest.div_ceil(PAGE_ROWS) as u32).collect();
        let mut kernel = self.device.load_stage(converted, pages.len()).map_err(failed)?;
        for (_, integers) in &mut self.sessions {
            let chunk = Chunk { pages: &pages, position: 0, rows: integers.count() };
            *integers = kernel.run(&[chunk], integers).map_err(failed)?;
        }
        Ok(())
    }

    pub fn finish(self, source: &Ends, converted: &Head) -> Result<Quality, ModelError> {
        let (mut comparisons, tokens) = (Vec::new(), source.vocabulary());
        let mut kernel = self.device.load_head(converted).map_err(failed)?;
        for (floats, integers) in &self.sessions {
            for first in (0..floats.rows()).step_by(LOGIT_ROWS) {
                let rows = first..floats.rows().min(first + LOGIT_ROWS);
                let theirs = source.logits(&floats.slice(rows.clone()));
                let mut ours = kernel.logits(&integers.slice(rows)).map_err(failed)?;
                cap(&mut ours, source.architecture().logit_cap);
                let pairs = theirs.values().par_chunks(tokens).zip(ours.par_chunks(tokens));
                comparisons.par_extend(pairs.map(|(theirs, ours)| compare(theirs, ours)));
            }
        }
        Ok(Quality(comparisons))
    }
}

fn failed(error: DeviceError) -> ModelError {
    io::Error::other(error).into()
}

fn compare(source: &[f32], converted: &[f32]) -> Comparison {
    let likeliest = |logits: &[f32]| {
        (1..logits.len()).fold(0, |best, at| if logits[at] > logits[best] { at } else { best })
    };
    let (best, other_best) = (likeliest(source), likeliest(converted));
    let (mut total, mut other_total, mut gaps) = (0.0, 0.0, 0.0);
    for (logit, other) in source.iter().zip(converted) {
        let (logit, other) = (logit - source[best], other - converted[other_best]);
        let term = f64::from(logit.exp());
        total += term;
        other_total += f64::from(other.exp());
        gaps += term * f64::from(logit - other);
    }
    Comparison { divergence: gaps / total + (other_total / total).ln(), agrees: best == other_best }
}
