//! What is in a canary.
//!
//! Invariant: no user's input is copied. A canary is new rows with the pooled statistics of some
//! kind of live input, or words that many inputs share.

use hearthmesh_model::{Element, Tensor};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use rustc_hash::FxHashMap;

use super::{
    Plan, Sighting,
    ring::Ring,
    sample::{Kind, Sample},
    statistics::Statistics,
    words::{Vocabulary, Words},
};

/// Every input is measured until this many have been, so that a restarted gateway learns fast.
const EAGER_SAMPLES: u64 = 512;
/// After that, one in so many is. Which ones is secret.
const SAMPLED_ONE_IN: u32 = 16;
/// After an input with words, all rows of so many requests are noted, to learn the rarer words.
const ATTENTIVE_REQUESTS: u64 = 256;
/// Measured inputs whose mix of kinds a canary follows, for each of `LENGTHS`.
const LATEST: usize = 128;
/// Inputs of one row, of two, and of more: the fewer the rows, the less of its kind an input shows.
const LENGTHS: usize = 3;
/// Inputs of so few words are often alike, though no user repeats anything.
const RECURRING_WORDS: usize = 4;
/// Until this many are measured, an input is made no sooner than it is needed.
const FEWEST_TO_PREPARE: u64 = 64;

/// Makes canaries' inputs.
pub struct Content {
    rng: ChaCha12Rng,
    width: usize,
    requests: u64,
    samples: u64,
    latest: [Ring<Kind, LATEST>; LENGTHS],
    /// Only for kinds that are in `latest`.
    learned: FxHashMap<Kind, (Statistics, Words)>,
    vocabulary: Vocabulary,
    attentive_until: u64,
    ready: Option<Tensor>,
}

impl Content {
    /// For a model whose rows have `width` values.
    pub fn new(seed: [u8; 32], width: usize) -> Self {
        Self {
            rng: ChaCha12Rng::from_seed(seed),
            width,
            requests: 0,
            samples: 0,
            latest: Default::default(),
            learned: FxHashMap::default(),
            vocabulary: Vocabulary::new(),
            attentive_until: 0,
            ready: None,
        }
    }

    /// Learns from a live input, in the form in which it goes to the first stage.
    pub fn observe(&mut self, input: &Tensor, sighting: Sighting) {
        self.requests += 1;
        let is_sampled = self.samples < EAGER_SAMPLES || self.rng.random_ratio(1, SAMPLED_ONE_IN);
        let is_noted = is_sampled || self.requests < self.attentive_until;
        if !is_noted || sighting.is_repeat() || input.width() != self.width {
            return;
        }
        let words = self.vocabulary.note(input);
        if !words.is_empty() {
            self.attentive_until = self.requests + ATTENTIVE_REQUESTS;
        }
        if !is_sampled {
            return;
        }
        self.samples += 1;
        // A row or two that were never seen may be rare words. Longer inputs tell if they are.
        let has_words = !words.is_empty() || (input.rows() < LENGTHS && self.are_mostly_words());
        let sample = Sample::of(input, has_words);
        self.latest[length(input.rows())].push(sample.kind);
        if !self.learned.contains_key(&sample.kind) {
            self.learned.retain(|kind, _| self.latest.iter().any(|l| l.values().contains(kind)));
        }
        let (statistics, pooled_words) = self.learned.entry(sample.kind).or_default();
        statistics.learn(sample, &mut self.rng);
        pooled_words.learn(words, self.vocabulary.rare(input.element()));
    }

    /// Whether inputs like this one come again by mere chance, as canaries then do unaided.
    pub(super) fn recurs_by_chance(&self, input: &Tensor) -> bool {
        input.rows() <= RECURRING_WORDS && self.are_mostly_words()
    }

    fn are_mostly_words(&self) -> bool {
        let longest = self.latest[LENGTHS - 1].values();
        4 * longest.iter().filter(|kind| kind.has_words).count() > 3 * longest.len()
    }

    /// Whether [`prepare`](Self::prepare) has anything to do.
    pub fn is_unready_for(&self, plan: Plan) -> bool {
        self.samples >= FEWEST_TO_PREPARE && !self.is_ready_for(plan)
    }

    /// Does ahead the work of [`make`](Self::make), which takes longer than reading a request.
    pub fn prepare(&mut self, plan: Plan) {
        if self.is_unready_for(plan) {
            self.ready = Some(self.invent(plan));
        }
    }

    fn is_ready_for(&self, plan: Plan) -> bool {
        self.ready.as_ref().is_some_and(|ready| ready.rows() == plan.rows.max(1) as usize)
    }

    /// Makes the input for `plan`. Send it as it is: its element already follows live traffic.
    pub fn make(&mut self, plan: Plan) -> Tensor {
        let is_ready = self.is_ready_for(plan);
        let ready = self.ready.take_if(|_| is_ready);
        ready.unwrap_or_else(|| self.invent(plan))
    }

    fn invent(&mut self, plan: Plan) -> Tensor {
        let rows = plan.rows.max(1) as usize;
        let (shape, rng) = ((rows, self.width), &mut self.rng);
        let mut nearest_first = self.latest.iter().cycle().skip(length(rows)).take(LENGTHS);
        let Some(kind) = nearest_first.find_map(|latest| latest.pick(rng)) else {
            return Tensor::round(&Statistics::default().make(shape, rng), Element::F32);
        };
        let (statistics, words) = self.learned.get_mut(kind).expect("kept while it is in `latest`");
        if let Some(bytes) = words.make(rows, self.vocabulary.rare(kind.element), rng) {
            return Tensor::new(kind.element, self.width, bytes.into()).expect("whole rows");
        }
        let mut matrix = statistics.make(shape, rng);
        if kind.precision != kind.element {
            matrix = Tensor::round(&matrix, kind.precision).unpack();
        }
        Tensor::round(&matrix, kind.element)
    }
}

fn length(rows: usize) -> usize {
    rows.min(LENGTHS) - 1
}
