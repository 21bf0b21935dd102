//! What a request says of how its tokens are picked. The model's file says the rest.

use std::sync::Arc;

use hearthmesh_host::http::Problem;
use hearthmesh_text::Sampling;

use super::fields::Fields;

/// A seed of ours is told to the user, and JavaScript would round a larger one.
const SEEDS: u64 = 1 << 53;

/// The fields of a [`Sampling`] that a request has given.
#[derive(Clone, Debug)]
pub(crate) struct Wishes {
    temperature: Option<f32>,
    top_p: Option<f32>,
    /// For both of these, -1 means all.
    top_k: Option<i32>,
    repetition_window: Option<i32>,
    min_p: Option<f32>,
    frequency_penalty: Option<f32>,
    presence_penalty: Option<f32>,
    repetition_penalty: Option<f32>,
    seed: Option<u64>,
    /// The seed of each choice, if it gave a list.
    seeds: Option<Arc<[u64]>>,
    /// Each API asks for these in its own way.
    pub logprobs: Option<usize>,
}

impl Wishes {
    pub fn read(fields: &mut Fields) -> Result<Self, Problem> {
        let is_list = fields.peek("seed").is_array();
        let seeds = if is_list { fields.take::<Vec<u64>>("seed")?.map(Arc::from) } else { None };
        let seed = fields.within("seed", i128::from(i64::MIN)..=u64::MAX.into())?;
        // llama.cpp's name for it.
        let repeat_penalty = fields.within("repeat_penalty", 0.01..=2.0)?;
        Ok(Self {
            temperature: fields.within("temperature", 0.0..=2.0)?,
            top_p: fields.within("top_p", 0.0..=1.0)?,
            top_k: fields.within("top_k", -1..=i32::MAX)?,
            repetition_window: fields.within("repeat_last_n", -1..=i32::MAX)?,
            min_p: fields.within("min_p", 0.0..=1.0)?,
            frequency_penalty: fields.within("frequency_penalty", -2.0..=2.0)?,
            presence_penalty: fields.within("presence_penalty", -2.0..=2.0)?,
            repetition_penalty: fields.within("repetition_penalty", 0.01..=2.0)?.or(repeat_penalty),
            // As in vLLM and llama.cpp, -1 asks for a random one.
            seed: seed.filter(|it| *it != -1).map(|it| it as u64),
            seeds,
            logprobs: None,
        })
    }

    pub fn has_seed(&self) -> bool {
        self.seed.is_some() || self.seeds.is_some()
    }

    /// The seed of each choice, for so many `prompts` with so many `choices` each. None if one seed will do.
    /// It will not where a list has none, since each prompt would then have the same draws.
    pub fn seeds(&self, prompts: usize, choices: usize) -> Result<Option<Arc<[u64]>>, Problem> {
        let count = prompts * choices;
        match &self.seeds {
            Some(seeds) if seeds.len() != count => {
                let why = format_args!("a list must have one for each of the {count} choices");
                Err(Problem::invalid("seed", why))
            }
            None if self.seed.is_none() && prompts > 1 => {
                Ok(Some((0..count).map(|_| rand::random_range(0..SEEDS)).collect()))
            }
            given => Ok(given.clone()),
        }
    }

    /// Keeps only the seed of one `choice`, if it has a list. Gives that choice's place among the draws from it.
    pub fn keep_seed_of(&mut self, choice: usize) -> Result<usize, Problem> {
        let Some(seeds) = self.seeds.take() else { return Ok(choice) };
        let missing = || Problem::invalid("seed", "the list has none for the answer's `choice`");
        self.seed = Some(*seeds.get(choice).ok_or_else(missing)?);
        Ok(0)
    }

    /// The model's `usual` sampling, changed as wished. Without a seed, one is drawn.
    pub fn over(&self, usual: Sampling) -> Sampling {
        let window = self.repetition_window.map(|it| it.try_into().ok());
        Sampling {
            temperature: self.temperature.unwrap_or(usual.temperature),
            top_p: self.top_p.unwrap_or(usual.top_p),
            top_k: self.top_k.map_or(usual.top_k, |it| it.max(0) as usize),
            min_p: self.min_p.unwrap_or(usual.min_p),
            frequency_penalty: self.frequency_penalty.unwrap_or(usual.frequency_penalty),
            presence_penalty: self.presence_penalty.unwrap_or(usual.presence_penalty),
            repetition_penalty: self.repetition_penalty.unwrap_or(usual.repetition_penalty),
            repetition_window: window.unwrap_or(usual.repetition_window),
            seed: self.seed.unwrap_or_else(|| rand::random_range(0..SEEDS)),
            logprobs: self.logprobs,
        }
    }
}
