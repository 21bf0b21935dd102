//! One answer: the [`Generator`] that a session drives, and the [`Reader`] at its other end.
//!
//! Invariants:
//! - The reader gets released tokens only, each once and in order, unless the answer is made again.
//! - The session never waits for the reader. What piles up for a slow one is at most `max_tokens`.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use async_trait::async_trait;
use hearthmesh_dialects::{Finish, Piece, Settings};
use hearthmesh_grammar::{Choice, Grammar, Step, Verdict};
use hearthmesh_model::Tensor;
use hearthmesh_text::{Decoder, Pick, Sampling, Steering};
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    task::spawn_blocking,
};

use super::{
    Completions,
    drafts::Outlook,
    guessing::Guesser,
    head::{Order, Picked},
};
use crate::{
    answers::Entry,
    generator::{Drafted, Further, Generator},
    trips::Trip,
};

/// A row waits for company at the head for at most this share of its time among the volunteers.
const LINGER_SHARE: f32 = 0.25;
const LINGER_MAX: Duration = Duration::from_millis(40);

/// The user's end. To drop it is to hang up.
pub struct Reader {
    /// Closes when the session has ended. Boxed, since a channel always has room for dozens.
    pub pieces: UnboundedReceiver<Box<Piece>>,
    /// Set before the first piece comes.
    pub receipt: Arc<OnceLock<String>>,
}

/// The session's end.
pub struct Completion {
    pub(super) shared: Arc<Completions>,
    _counted: Arc<()>,
    pub(super) settings: Arc<Settings>,
    /// Among all of its request's.
    choice: usize,
    /// For its first piece.
    prompt_outputs: Vec<Tensor>,
    /// It is offered each pick, and says what may be shown.
    pub grammar: Option<Grammar>,
    /// Every token picked, released or not.
    pub(super) tokens: Vec<u32>,
    /// How many of them earlier sessions picked. The present one has those in its prompt, and counts from there.
    had: usize,
    /// If the gateway guesses.
    guesser: Option<Guesser>,
    reader: UnboundedSender<Box<Piece>>,
    receipt: Arc<OnceLock<String>>,
    released: usize,
    /// As it was after the last token released.
    decoder: Decoder,
    /// Each with the decoder as it was after it.
    unreleased: VecDeque<(Piece, Decoder)>,
    pub(super) last_picked: Option<Instant>,
    hung_up: OnceLock<()>,
}

impl Completion {
    /// Both ends of an answer.
    pub fn new(shared: Arc<Completions>, settings: Settings) -> (Self, Reader) {
        let (mut one, reader) = Self::several(shared, vec![Settings { choices: 1, ..settings }]);
        (one.remove(0), reader)
    }

    /// All the choices for each prompt's `settings` in turn, for one reader.
    pub fn several(shared: Arc<Completions>, settings: Vec<Settings>) -> (Vec<Self>, Reader) {
        let ((reader, pieces), receipt) = (unbounded_channel(), Arc::new(OnceLock::new()));
        let settings =
            settings.into_iter().map(Arc::new).flat_map(|it| vec![it.clone(); it.choices]);
        let each = settings.enumerate().map(|(choice, settings)| Self {
            _counted: shared.head.sessions.clone(),
            receipt: receipt.clone(),
            ..Self::blank(shared.clone(), settings, choice, reader.clone())
        });
        (Vec::from_iter(each).into_boxed_slice().into(), Reader { pieces, receipt })
    }

    /// The same choice from its session's start, with this one's grammar. Nobody reads it, and the head does not
    /// wait for it.
    pub(super) fn twin(&mut self) -> Self {
        let (shared, settings) = (self.shared.clone(), self.settings.clone());
        let twin = Self::blank(shared, settings, self.choice, unbounded_channel().0);
        Self {
            grammar: self.grammar.take(),
            tokens: self.tokens.clone(),
            had: self.had,
            released: self.had,
            decoder: self.decoder.clone(),
            ..twin
        }
    }

    fn blank(
        shared: Arc<Completions>,
        settings: Arc<Settings>,
        choice: usize,
        reader: UnboundedSender<Box<Piece>>,
    ) -> Self {
        Self {
            _counted: Arc::default(),
            decoder: shared.model.text.calls().decoder(&settings.allowed),
            shared,
            settings,
            choice,
            prompt_outputs: Vec::new(),
            grammar: None,
            tokens: Vec::new(),
            had: 0,
            guesser: None,
            reader,
            receipt: Arc::default(),
            released: 0,
            unreleased: VecDeque::with_capacity(1),
            last_picked: None,
            hung_up: OnceLock::new(),
        }
    }

    /// What bears on the model's own next pick.
    pub(super) fn steering(&self) -> Steering {
        let Settings { min_tokens, ignore_eos, ref biases, .. } = *self.settings;
        let (text, answer) = (&self.shared.model.text, self.tokens.clone());
        let prompt = self.settings.prompt.clone();
        let mut steering =
            Steering { prompt, answer, biases: biases.clone(), ..Steering::default() };
        steering.biases.extend(text.suppressed().iter().map(|it| (*it, f32::NEG_INFINITY)));
        if self.tokens.len() < min_tokens {
            let ends = text.ends().iter().filter(|_| !ignore_eos).chain(&self.settings.stop_tokens);
            steering.biases.extend(ends.map(|end| (*end, f32::NEG_INFINITY)));
        }
        steering
    }

    /// All its tokens, whichever session picked them.
    pub fn answer(&self) -> &[u32] {
        &self.tokens
    }

    /// How many tokens it has, released or not.
    pub fn picked(&self) -> usize {
        self.tokens.len()
    }

    /// How many its present session may pick in all.
    pub fn tokens_left(&self) -> usize {
        self.settings.max_tokens - self.had
    }

    /// Whether the session heard that its user had hung up.
    pub fn was_cancelled(&self) -> bool {
        self.hung_up.get().is_some()
    }

    pub(super) fn sampling(&self) -> Sampling {
        let Settings { sampling, ref seeds, choices, .. } = *self.settings;
        match seeds {
            Some(seeds) => Sampling { seed: seeds[self.choice], ..sampling },
            None => sampling.of_choice(self.choice % choices),
        }
    }

    /// A token from the last row of `output`.
    pub(super) async fn ask_head(
        &mut self,
        output: Tensor,
        sampling: Sampling,
        steering: Steering,
    ) -> Picked {
        let away = self.last_picked.map_or(Duration::ZERO, |at| at.elapsed());
        let due = Instant::now() + away.mul_f32(LINGER_SHARE).min(LINGER_MAX);
        let order = Order { output, sampling, steering, due, keeps_logits: self.grammar.is_some() };
        let picked = self.shared.head.pick(&self.shared.model, order).await;
        self.last_picked = Some(Instant::now());
        picked
    }

    /// Makes the model's `own` pick its next token. If its grammar bans that, it picks again from the `logits`.
    pub(super) async fn choose(&mut self, own: Pick, mut logits: Vec<f32>) -> Piece {
        let (mut choice, mut pick) = (Choice { own: own.token, instead: None }, own);
        let (place, is_last) = (self.picked(), self.picked() + 1 >= self.settings.max_tokens);
        loop {
            let Some(grammar) = &mut self.grammar else { return self.take(pick, None) };
            let mask = match grammar.offer(place, choice, is_last).await {
                Verdict::Taken(step) => return self.take(pick, Some(step)),
                Verdict::Banned(mask) => Some(mask),
            };
            let (sampling, steering) = (self.sampling(), Steering { mask, ..self.steering() });
            let again = spawn_blocking(move || (sampling.pick(&mut logits, &steering), logits));
            (pick, logits) = again.await.expect("a panic ends the process");
            choice.instead = Some(pick.token);
        }
    }

    /// Makes `pick` its next token, which is that `step` of its grammar if it has one.
    fn take(&mut self, pick: Pick, step: Option<Step>) -> Piece {
        let Settings { max_tokens, min_tokens, ignore_eos, ref stops, .. } = *self.settings;
        let (place, text) = (self.picked(), &self.shared.model.text);
        let has_failed = step.as_ref().is_some_and(|it| it.failure.is_some());
        let shaped = step.map(|it| it.text);
        let (mut decoder, mut shown, stopped) = self.decode(pick.token, shaped.as_deref());
        let is_an_end = !ignore_eos && text.ends().contains(&pick.token)
            || self.settings.stop_tokens.contains(&pick.token);
        let mut finish = if stopped || is_an_end || has_failed {
            Some(Finish::Stop)
        } else {
            (place + 1 >= max_tokens).then_some(Finish::Length)
        };
        if finish.is_some() {
            let (rest, stopped) = decoder.finish(if place < min_tokens { &[] } else { stops });
            shown += &rest;
            finish = if stopped { Some(Finish::Stop) } else { finish };
        }
        let piece = Piece {
            choice: self.choice,
            is_first: place == 0,
            pick,
            text: shown,
            finish,
            prompt_outputs: std::mem::take(&mut self.prompt_outputs),
            shaped,
        };
        self.push(piece.clone(), decoder);
        piece
    }

    /// The decoder after a next `token`, what may then be shown, and whether a stop string has come.
    fn decode(&self, token: u32, shaped: Option<&[u8]>) -> (Decoder, String, bool) {
        let Settings { min_tokens, ref stops, .. } = *self.settings;
        let mut decoder = self.unreleased.back().map_or(&self.decoder, |it| &it.1).clone();
        let is_shown = !self.settings.stop_tokens.contains(&token);
        let bytes =
            shaped.unwrap_or(if is_shown { self.shared.model.text.shown(token) } else { &[] });
        let (shown, stopped) = match self.picked() < min_tokens {
            true => (decoder.push_without_stopping(bytes, stops), false),
            false => decoder.push(bytes, stops),
        };
        (decoder, shown, stopped)
    }

    /// The same for a token that its [twin](Self::twin) took.
    pub(super) fn adopt(&mut self, piece: Piece) {
        let (decoder, ..) = self.decode(piece.pick.token, piece.shaped.as_deref());
        self.push(piece, decoder);
    }

    /// Readies it for another session, after the tokens that were released. Gives that session's prompt, in
    /// tokens and as the first stage takes it.
    pub fn resume(&mut self) -> (Vec<u32>, Tensor) {
        self.guesser = None;
        self.forget_after(self.released);
        self.had = self.released;
        let prompt = [&self.settings.prompt[..], &self.tokens].concat();
        let rows = self.shared.model.embed(&prompt);
        (prompt, rows)
    }

    /// Keeps only its first `count` tokens, which are all that were released, or more.
    fn forget_after(&mut self, count: usize) {
        self.unreleased.truncate(count - self.released);
        self.guesser.iter_mut().for_each(|it| it.forget(self.tokens.len() - count));
        self.tokens.truncate(count);
    }

    fn push(&mut self, piece: Piece, decoder: Decoder) {
        self.tokens.push(piece.pick.token);
        self.guesser.iter_mut().for_each(|it| it.push(piece.pick.token));
        self.unreleased.push_back((piece, decoder));
    }

    /// What guesses go by, unless none is wanted on this `trip`.
    fn outlook(&self, trip: Trip) -> Option<Outlook> {
        // The last token needs no row.
        let rows_left = self.settings.max_tokens.saturating_sub(self.picked() + 1);
        (rows_left > 0 && trip.on_links >= self.shared.guessing.get()?.above).then(|| Outlook {
            sampling: self.sampling(),
            steering: self.steering(),
            rows_left,
        })
    }

    /// The tokens whose rows it [guesses](Generator::guess).
    pub(super) async fn guess_tokens(&mut self, trip: Trip) -> Option<Vec<u32>> {
        let outlook = self.outlook(trip)?;
        let tokens = match self.guesser.as_mut()? {
            Guesser::Drafts(drafts) => drafts.guess(trip, outlook).await?,
            Guesser::LookUp(it) => it.guess().into_iter().take(outlook.rows_left).collect(),
        };
        (!tokens.is_empty()).then_some(tokens)
    }

    /// The tokens of [further](Generator::take_further) ones, and the place of the first in its session's answer.
    pub(super) fn further_tokens(&mut self, drafted: Drafted) -> Option<(usize, Vec<u32>)> {
        let Guesser::Drafts(drafts) = self.guesser.as_mut()? else { return None };
        let (before, tokens) = drafts.take(&self.tokens, drafted)?;
        Some((self.tokens().len() + before, tokens))
    }
}

#[async_trait]
impl Generator for Completion {
    async fn pick(&mut self, output: Tensor) -> Option<Tensor> {
        let Picked { pick, next, logits } =
            self.ask_head(output, self.sampling(), self.steering()).await;
        let embedded = pick.token;
        let Piece { pick: Pick { token, .. }, finish, .. } = self.choose(pick, logits).await;
        finish
            .is_none()
            .then(|| if token == embedded { next } else { self.shared.model.embed(&[token]) })
    }

    fn release(&mut self, count: usize, entry: Option<&Entry>) {
        if let Some(entry) = entry {
            self.receipt.get_or_init(|| entry.id.clone());
        }
        for (piece, decoder) in
            self.unreleased.drain(..(self.had + count).saturating_sub(self.released))
        {
            self.decoder = decoder;
            self.released += 1;
            _ = self.reader.send(piece.into());
        }
    }

    fn rewind(&mut self, count: usize) {
        self.forget_after(self.had + count);
    }

    fn restart(&mut self) {
        self.decoder = self.shared.model.text.calls().decoder(&self.settings.allowed);
        (self.had, self.released, self.guesser) = Default::default();
        self.forget_after(0);
    }

    async fn cancelled(&self) {
        self.reader.closed().await;
        self.hung_up.get_or_init(|| ());
    }

    fn begin(&mut self, prompt: &[u32]) {
        self.guesser = self.shared.guessing.get().map(|it| it.begin(prompt));
    }

    fn hear_outputs(&mut self, outputs: &[Tensor]) {
        if self.settings.scores_prompt && self.tokens.is_empty() {
            self.prompt_outputs = outputs.to_vec();
        }
    }

    fn may_guess(&self) -> bool {
        self.guesser.is_some()
    }

    async fn guess(&mut self, trip: Trip) -> Option<Tensor> {
        let tokens = self.guess_tokens(trip).await?;
        Some(self.shared.model.embed(&tokens))
    }

    fn guess_further(&mut self, trip: Trip, sent: usize) -> Option<Further> {
        let outlook = self.outlook(trip)?;
        let Guesser::Drafts(drafts) = self.guesser.as_mut()? else { return None };
        drafts.guess_further(trip, sent, outlook)
    }

    fn take_further(&mut self, drafted: Drafted) -> Option<Tensor> {
        let (_, tokens) = self.further_tokens(drafted)?;
        Some(self.shared.model.embed(&tokens))
    }

    fn tokens(&self) -> &[u32] {
        &self.tokens[self.had..]
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use hearthmesh_audit::Calibrated;
    use hearthmesh_grammar::{Rules, Wishes};
    use hearthmesh_model::{
        Model,
        language::{Quantisation, Stored, tiny},
    };
    use hearthmesh_text::Allowed;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use serde_json::json;

    use super::*;

    /// Drives `generator` with no stages between the ends. Every `rewind_every` tokens it first
    /// picks three from wrong rows, and takes them back.
    async fn answer(shared: Arc<Completions>, rewind_every: usize) -> Vec<Piece> {
        let sampling = Sampling {
            temperature: 1.5,
            top_p: 0.9,
            seed: 1,
            frequency_penalty: 0.5,
            // A last bit of a logit hardly ever changes a token, but it shows in these.
            logprobs: Some(20),
            ..Sampling::default()
        };
        let stops = vec!["e never".into(), "t never".into()];
        let settings =
            Settings { sampling, max_tokens: 200, ignore_eos: true, stops, ..Settings::default() };
        let (mut generator, mut reader) = Completion::new(shared.clone(), settings);
        let mut next = Some(shared.model.embed(&[5, 6, 7]));
        while let Some(row) = next {
            let picked = generator.picked();
            if picked % rewind_every == 1 {
                for wrong in 100..103 {
                    generator.pick(shared.model.embed(&[wrong])).await;
                }
                generator.rewind(picked);
            }
            next = generator.pick(row).await;
            generator.release(generator.picked().saturating_sub(2), None);
        }
        assert_eq!(reader.pieces.len(), 198, "only what was released is shown");
        generator.release(200, None);
        std::iter::from_fn(|| reader.pieces.try_recv().ok().map(|it| *it)).collect()
    }

    #[tokio::test]
    async fn a_schema_is_kept_through_any_rows_and_any_rewinds() {
        let word = json!({ "type": "string", "pattern": "^[a-z ]{3,9}$" });
        let schema = json!({ "type": "array", "items": word, "minItems": 4, "maxItems": 4 });
        let shared = Completions::open(&Model::tiny(2), 4096, "Hello").unwrap().unwrap();
        let allowed = Allowed { schema: Some(schema), ..Allowed::default() };
        let rules =
            Rules::new(&shared.model.text, &allowed, Wishes { coerces: true, bans_ends: false })
                .unwrap();
        for seed in 0..30 {
            let (mut rng, sampling) =
                (StdRng::seed_from_u64(seed), Sampling { seed, ..Sampling::default() });
            let settings = Settings {
                sampling,
                max_tokens: 200,
                stops: vec!["e".into()],
                allowed: allowed.clone(),
                ..Settings::default()
            };
            let (mut answer, mut reader) = Completion::new(shared.clone(), settings);
            answer.grammar = Some(Grammar::on_a_thread(&shared.model.text, rules.clone()).unwrap());
            let mut released = 0;
            loop {
                let goes_on =
                    answer.pick(shared.model.embed(&[rng.random_range(0..300)])).await.is_some();
                let count = rng.random_range(released..=answer.picked());
                if rng.random_ratio(1, 4) && count < answer.picked() {
                    answer.rewind(count);
                } else if !goes_on {
                    break answer.release(answer.picked(), None);
                } else if rng.random_ratio(1, 3) {
                    released = count;
                    answer.release(count, None);
                }
            }
            let pieces: Vec<_> =
                std::iter::from_fn(|| reader.pieces.try_recv().ok().map(|it| *it)).collect();
            assert_eq!(pieces.last().unwrap().finish, Some(Finish::Stop));
            let text: String = pieces.into_iter().map(|piece| piece.text).collect();
            let words: [String; 4] = serde_json::from_str(&text).expect(&text);
            assert!(words.iter().all(|word| (3..=9).contains(&word.len())), "{text}");
        }
    }

    /// A product may take another way for each type of weights, and for few rows or many.
    #[tokio::test]
    async fn neither_rewinds_nor_company_in_a_batch_change_an_answer() {
        for kind in [Quantisation::Q8_0, Quantisation::F32] {
            let mut file = tiny();
            let head = file.tensors.get_mut("output.weight").unwrap();
            *head = Stored::quantise(&head.to_f32(), head.width(), kind);
            answers_alike(Model::split(file, 2).unwrap()).await;
        }
    }

    async fn answers_alike(model: Model) {
        let shared = Completions::open(&model, 4096, "Hello").unwrap().unwrap();
        let alone = answer(shared.clone(), 1).await;
        assert_eq!(alone.last().unwrap().finish, Some(Finish::Length));
        for in_company in join_all((2..40).map(|every| answer(shared.clone(), every))).await {
            assert_eq!(in_company, alone);
        }
    }
}
