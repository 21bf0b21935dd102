//! Picks the next token from a row of logits.
//!
//! Invariant: a pick depends only on the logits, the settings and the tokens before it.
//! There is no generator to rewind.
//!
//! Every token gets Gumbel noise from a hash of the seed, the place and its own id, and the highest
//! sum wins. That is an exact draw, and a small change to the logits seldom changes it, so a seed
//! mostly gives the same answer on different volunteers too.

use std::{f32::consts::LN_2, sync::Arc};

use itertools::Itertools;

use crate::lanes::highest;

/// Tokens are sorted for `top_p` only within one bin of this many to a nat.
const BINS_PER_NAT: f32 = 8.0;
/// A million tokens this far below the best hold less than 2 parts in 100,000 of the mass.
const NEGLIGIBLE_NATS: f32 = 25.0;
/// As in other servers, a lower temperature is taken for 0.
const TEMPERATURE_MIN: f32 = 1e-5;
/// Sums of logits that are no larger stay finite.
const LOGIT_MAX: f32 = 1e30;

/// How to pick.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sampling {
    /// 0 picks the likeliest token.
    pub temperature: f32,
    /// Only the likeliest tokens that together have this chance may be picked.
    pub top_p: f32,
    /// Only so many of the likeliest may be, before `top_p` is applied; 0 for all.
    pub top_k: usize,
    /// Only those with this share of the likeliest one's chance may be.
    pub min_p: f32,
    /// Taken off a token's logit for each time that it is in the answer.
    pub frequency_penalty: f32,
    /// Taken off once if it is there at all.
    pub presence_penalty: f32,
    /// Divides the logit of a token that is in the prompt or the answer, or multiplies a negative one.
    /// 1 for none.
    pub repetition_penalty: f32,
    /// Only so many of the latest tokens count for that; all if `None`.
    pub repetition_window: Option<usize>,
    /// All chance comes from it.
    pub seed: u64,
    /// Report the pick's log-probability, and those of so many of the likeliest tokens.
    pub logprobs: Option<usize>,
}

impl Default for Sampling {
    fn default() -> Self {
        Self {
            temperature: 1.0,
            top_p: 1.0,
            top_k: 0,
            min_p: 0.0,
            frequency_penalty: 0.0,
            presence_penalty: 0.0,
            repetition_penalty: 1.0,
            repetition_window: None,
            seed: 0,
            logprobs: None,
        }
    }
}

/// What bears on one pick, beside the logits and the settings.
#[derive(Clone, Debug, Default)]
pub struct Steering {
    /// What came before the answer. Only the repetition penalty reads it.
    pub prompt: Arc<[u32]>,
    /// The answer so far.
    pub answer: Vec<u32>,
    /// Added to these tokens' logits. Minus infinity bans one.
    pub biases: Vec<(u32, f32)>,
    /// A bit for each token, set if it may be picked.
    pub mask: Option<Vec<u8>>,
}

impl Steering {
    /// Whether the mask lets `token` be picked.
    pub fn allows(&self, token: u32) -> bool {
        self.mask.as_ref().is_none_or(|mask| mask[token as usize / 8] >> (token % 8) & 1 == 1)
    }
}

/// A token, and what was asked about it. Log-probabilities are the model's own, before the
/// temperature or anything else is applied.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pick {
    /// Its id.
    pub token: u32,
    /// Its log-probability, if that was asked for.
    pub logprob: Option<f32>,
    /// The likeliest tokens, best first.
    pub likeliest: Vec<(u32, f32)>,
}

impl Sampling {
    /// For one of a request's several choices. The first has the request's own seed.
    pub fn of_choice(self, choice: usize) -> Self {
        Self { seed: self.seed ^ mix(choice as u64) ^ mix(0), ..self }
    }

    /// The answer's next token. `logits` are spoilt.
    pub fn pick(&self, logits: &mut [f32], steering: &Steering) -> Pick {
        // The head can overflow on finite activations, and a volunteer chooses those.
        logits.iter_mut().for_each(|it| *it = if it.abs() < LOGIT_MAX { *it } else { -LOGIT_MAX });
        let own = self.logprobs.map(|count| (logits.to_vec(), count));
        self.steer(logits, steering);

        let best = highest(logits);
        let token = if self.temperature < TEMPERATURE_MIN {
            logits.iter().position(|logit| *logit == best).unwrap_or(0)
        } else {
            self.draw(logits, best, steering.answer.len())
        };
        let Some((own, count)) = own else {
            return Pick { token: token as u32, ..Pick::default() };
        };
        let log_total = log_sum_exp(&own);
        let logprob = |logit: f32| (logit - log_total).min(0.0);
        let likeliest = likeliest(&own, count).into_iter().map(|(id, logit)| (id, logprob(logit)));
        Pick {
            token: token as u32,
            logprob: Some(logprob(own[token])),
            likeliest: likeliest.collect(),
        }
    }

    fn key(&self, place: usize) -> u64 {
        mix(mix(self.seed) ^ place as u64)
    }

    fn steer(&self, logits: &mut [f32], steering: &Steering) {
        // First, so that a bias moves a logit by just what it says.
        if self.repetition_penalty != 1.0 {
            let latest = steering.prompt.iter().chain(&steering.answer).rev();
            let mut was_seen = vec![false; logits.len()];
            for token in latest.take(self.repetition_window.unwrap_or(usize::MAX)) {
                let (logit, penalty) = (&mut logits[*token as usize], self.repetition_penalty);
                if !std::mem::replace(&mut was_seen[*token as usize], true) {
                    let penalised = if *logit > 0.0 { *logit / penalty } else { *logit * penalty };
                    *logit = penalised.clamp(-LOGIT_MAX, LOGIT_MAX);
                }
            }
        }
        steering.biases.iter().for_each(|(token, bias)| logits[*token as usize] += bias);
        if self.frequency_penalty != 0.0 || self.presence_penalty != 0.0 {
            for (token, times) in steering.answer.iter().counts() {
                logits[*token as usize] -=
                    times as f32 * self.frequency_penalty + self.presence_penalty;
            }
        }
        if steering.mask.is_some() {
            let banned = (0..).zip(&mut *logits).filter(|(token, _)| !steering.allows(*token));
            banned.for_each(|(_, logit)| *logit = f32::NEG_INFINITY);
        }
        if (1..logits.len()).contains(&self.top_k) {
            let by_merit = |a: &f32, b: &f32| b.total_cmp(a);
            let floor = *logits.to_vec().select_nth_unstable_by(self.top_k - 1, by_merit).1;
            logits.iter_mut().filter(|it| **it < floor).for_each(|it| *it = f32::NEG_INFINITY);
        }
    }

    fn draw(&self, logits: &[f32], best: f32, place: usize) -> usize {
        let (cold, key) = (self.temperature.recip(), self.key(place));
        let floor = if self.top_p < 1.0 { self.floor(logits, best) } else { f32::NEG_INFINITY };
        // A token below this needs more luck than any hash can give.
        let floor = floor.max(best - 2.0 * NEGLIGIBLE_NATS * self.temperature);
        let floor = floor.max(best + self.min_p.ln() * self.temperature);
        let (mut winner, mut score_to_beat) = (0, f32::NEG_INFINITY);
        for (token, logit) in logits.iter().enumerate().filter(|(_, logit)| **logit >= floor) {
            let (merit, hash) = ((logit - best) * cold, hash(key, token));
            if merit + most_luck(hash) > score_to_beat && merit + luck(hash) > score_to_beat {
                (winner, score_to_beat) = (token, merit + luck(hash));
            }
        }
        winner
    }

    /// The lowest logit among the likeliest tokens that together have `top_p`.
    fn floor(&self, logits: &[f32], best: f32) -> f32 {
        let cold = self.temperature.recip();
        let chance = |logit: f32| f64::from(((logit - best) * cold).exp());
        let bin_of = |logit: f32| ((best - logit) * cold * BINS_PER_NAT) as usize;
        let mut bins = [0.0; (NEGLIGIBLE_NATS * BINS_PER_NAT) as usize];
        for logit in logits {
            if let Some(bin) = bins.get_mut(bin_of(*logit)) {
                *bin += chance(*logit);
            }
        }
        let mut wanted = f64::from(self.top_p) * bins.iter().sum::<f64>();
        let mut suffices = |mass: f64| {
            let suffices = mass >= wanted;
            wanted -= if suffices { 0.0 } else { mass };
            suffices
        };
        let Some(last) = bins.into_iter().position(&mut suffices) else { return f32::MIN };
        let mut edge: Vec<_> = logits.iter().copied().filter(|it| bin_of(*it) == last).collect();
        edge.sort_unstable_by(|a, b| b.total_cmp(a));
        edge.iter().find(|it| suffices(chance(**it))).or(edge.last()).copied().unwrap_or(best)
    }
}

#[inline(always)]
fn hash(key: u64, token: usize) -> u64 {
    mix(key.wrapping_add(mix(token as u64)))
}

/// The Gumbel noise that a token with this hash gets.
fn luck(hash: u64) -> f32 {
    let uniform = ((hash >> 12) as f64 + 0.5) / (1_u64 << 52) as f64;
    -(-(-uniform).ln_1p()).ln() as f32
}

/// That noise is at most -ln(uniform), which saves nearly all the logarithms.
#[inline(always)]
fn most_luck(hash: u64) -> f32 {
    (hash.leading_zeros() + 1) as f32 * LN_2
}

fn log_sum_exp(logits: &[f32]) -> f32 {
    let best = highest(logits);
    let gaps = logits.iter().map(|logit| logit - best).filter(|gap| *gap > -NEGLIGIBLE_NATS);
    best + gaps.map(|gap| f64::from(gap.exp())).sum::<f64>().ln() as f32
}

fn likeliest(logits: &[f32], count: usize) -> Vec<(u32, f32)> {
    let (mut kept, mut floor) = (Vec::<(u32, f32)>::new(), f32::NEG_INFINITY);
    for (token, logit) in (0..).zip(if count > 0 { logits } else { &[] }) {
        if *logit > floor {
            kept.insert(kept.partition_point(|it| it.1 >= *logit), (token, *logit));
            kept.truncate(count);
            floor = kept.get(count - 1).map_or(floor, |it| it.1);
        }
    }
    kept
}

/// SplitMix64's step.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
