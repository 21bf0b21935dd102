//! Picks the next token from a row of logits.
//!
//! Invariant: a pick depends only on the logits, the settings and the tokens before it. There is no generator
//! to rewind, and no function of the system's own, whose last bit may differ between machines.
//!
//! Every token gets Gumbel noise from a hash of the seed, the place and its own id, and the highest
//! sum wins. That is an exact draw, and a small change to the logits seldom changes it, so a seed
//! mostly gives the same answer on different volunteers too, and a draft with the same seed mostly agrees.

use std::{f32::consts::LN_2, sync::Arc};

use itertools::Itertools;
use multiversion::multiversion;

use hearthmesh_model::lanes::highest;

/// Tokens are tested so many at once, and looked at singly only if one of them may matter.
const RUN: usize = 256;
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

fn has(bits: &[u8], token: usize) -> bool {
    bits.get(token / 8).is_some_and(|byte| byte >> (token % 8) & 1 == 1)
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
        let token = self.choose(logits, steering.answer.len());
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
        if let Some(mask) = &steering.mask {
            let banned = logits.iter_mut().enumerate().filter(|(token, _)| !has(mask, *token));
            banned.for_each(|(_, logit)| *logit = f32::NEG_INFINITY);
        }
    }

    fn choose(&self, logits: &mut [f32], place: usize) -> usize {
        if (1..logits.len()).contains(&self.top_k) {
            let by_merit = |a: &f32, b: &f32| b.total_cmp(a);
            let floor = *logits.to_vec().select_nth_unstable_by(self.top_k - 1, by_merit).1;
            logits.iter_mut().filter(|it| **it < floor).for_each(|it| *it = f32::NEG_INFINITY);
        }
        let best = highest(logits);
        if self.temperature < TEMPERATURE_MIN {
            place_of(logits, best)
        } else {
            self.draw(logits, best, place)
        }
    }

    fn draw(&self, logits: &[f32], best: f32, place: usize) -> usize {
        let (cold, key) = (self.temperature.recip(), self.key(place));
        let floor = if self.top_p < 1.0 { self.floor(logits, best) } else { f32::NEG_INFINITY };
        // A token below this needs more luck than any hash can give.
        let floor = floor.max(best - 2.0 * NEGLIGIBLE_NATS * self.temperature);
        let floor = floor.max(best + libm::log(self.min_p.into()) as f32 * self.temperature);
        let mut winner = place_of(logits, best);
        let mut score_to_beat = luck(hash(key, winner));
        let mut hopes = [0.0; RUN];
        for (first, run) in (0..).step_by(RUN).zip(logits.chunks(RUN)) {
            if highest(run) < floor {
                continue;
            }
            let hopes = &mut hopes[..run.len()];
            write_hopes(run, (best, cold), (key, first), hopes);
            if highest(hopes) <= score_to_beat {
                continue;
            }
            for ((token, logit), hope) in (first..).zip(run).zip(hopes) {
                if *hope > score_to_beat && *logit >= floor {
                    let score = (logit - best) * cold + luck(hash(key, token));
                    if score > score_to_beat {
                        (winner, score_to_beat) = (token, score);
                    }
                }
            }
        }
        winner
    }

    /// The lowest logit among the likeliest tokens that together have `top_p`.
    fn floor(&self, logits: &[f32], best: f32) -> f32 {
        let cold = self.temperature.recip();
        let chance = |logit: f32| f64::from(exp((logit - best) * cold));
        let bin_of = |logit: f32| ((best - logit) * cold * BINS_PER_NAT) as u8 as usize;
        let mut bins = [0.0; (NEGLIGIBLE_NATS * BINS_PER_NAT) as usize];
        for_each_chance(logits, (best, cold), |logit, chance| {
            bins[bin_of(logit).min(bins.len() - 1)] += chance;
        });
        let mut wanted = f64::from(self.top_p) * bins.iter().sum::<f64>();
        let mut suffices = |mass: f64| {
            let suffices = mass >= wanted;
            wanted -= if suffices { 0.0 } else { mass };
            suffices
        };
        let Some(last) = bins.into_iter().position(&mut suffices) else { return f32::MIN };
        let reaching = logits.chunks(RUN).filter(|run| bin_of(highest(run)) <= last);
        let mut edge = Vec::from_iter(reaching.flatten().copied().filter(|it| bin_of(*it) == last));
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
    -libm::log(-libm::log1p(-uniform)) as f32
}

/// That noise is at most -ln(uniform), which saves nearly all the logarithms.
#[inline(always)]
fn most_luck(hash: u64) -> f32 {
    (hash.leading_zeros() + 1) as f32 * LN_2
}

/// The first token with this `logit`, or else token 0.
fn place_of(logits: &[f32], logit: f32) -> usize {
    let first = RUN * logits.chunks(RUN).position(|run| highest(run) >= logit).unwrap_or(0);
    first + logits[first..].iter().position(|it| *it == logit).unwrap_or(0)
}

/// Writes the most that each of `logits` can score. They are those from the `first` token on.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512cd+avx512vl", "x86_64+avx2+lzcnt"))]
fn write_hopes(
    logits: &[f32],
    (best, cold): (f32, f32),
    (key, first): (u64, usize),
    hopes: &mut [f32],
) {
    for (at, (hope, logit)) in hopes.iter_mut().zip(logits).enumerate() {
        *hope = (logit - best) * cold + most_luck(hash(key, first + at));
    }
}

/// Calls `visit` with logits and their chances over that of the `best`. A negligible one has 0, or is left out.
fn for_each_chance(logits: &[f32], (best, cold): (f32, f32), mut visit: impl FnMut(f32, f64)) {
    let counts = |logit: f32| (logit - best) * cold > -NEGLIGIBLE_NATS;
    let mut chances = [0.0; RUN];
    for run in logits.chunks(RUN).filter(|run| counts(highest(run))) {
        write_chances(run, (best, cold), &mut chances);
        for (logit, chance) in run.iter().zip(chances) {
            visit(*logit, chance.into());
        }
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn write_chances(logits: &[f32], (best, cold): (f32, f32), chances: &mut [f32]) {
    for (chance, logit) in chances.iter_mut().zip(logits) {
        let gap = (logit - best) * cold;
        *chance = if gap > -NEGLIGIBLE_NATS { exp(gap) } else { 0.0 };
    }
}

/// `e^x` for `x` from -700 to 0, nearly always to the nearest float. Unlike a library's, it vectorises.
#[inline(always)]
fn exp(x: f32) -> f32 {
    // Floats of this size are whole numbers, so the addition does the rounding.
    const SHIFT: f64 = (3_u64 << 51) as f64;
    let shifted = f64::from(x) * std::f64::consts::LOG2_E + SHIFT;
    let rest = f64::from(x) - (shifted - SHIFT) * std::f64::consts::LN_2;
    let factorials = [362_880.0, 40_320.0, 5_040.0, 720.0, 120.0, 24.0, 6.0, 2.0, 1.0, 1.0];
    let series: f64 = factorials.iter().fold(0.0, |sum, factorial| sum * rest + 1.0 / factorial);
    f64::from_bits(series.to_bits().wrapping_add(shifted.to_bits() << 52)) as f32
}

fn log_sum_exp(logits: &[f32]) -> f32 {
    let (best, mut total) = (highest(logits), 0.0);
    for_each_chance(logits, (best, 1.0), |_, chance| total += chance);
    best + libm::log(total) as f32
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
