//! A language session in a pool that has canaries. It keeps above its floor. If it is a canary, it
//! steps along with the answer whose place it took, which the reference writes ahead.
//!
//! Invariants:
//! - The user gets the reference's tokens only, each when the canary's is released. So a canary ends,
//!   or is hung up on, when the user's own session would have.
//! - A canary waits for the user's grammar as long as that session would, and has as many rows guessed,
//!   and guessed right.
//! - No token, bias, grammar or seed of a user's goes into a canary.

use std::{sync::Arc, thread, time::Duration};

use async_trait::async_trait;
use futures::FutureExt;
use hearthmesh_dialects::Piece;
use hearthmesh_dispatch::SessionError;
use hearthmesh_grammar::Grammar;
use hearthmesh_model::Tensor;
use hearthmesh_text::{Sampling, Steering};
use parking_lot::Mutex;
use rand::Rng;
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    task::{JoinHandle, spawn_blocking},
    time::{Instant, sleep, sleep_until},
};

use super::{Completion, Completions, ShortPrompts, head::Picked};
use crate::{
    answers::Entry,
    floor::Floor,
    generator::{Generator, Trip},
    reference::{Kept, Seat},
};

/// A bias that outweighs any logit.
const DECISIVE: f32 = 1e4;
/// Timers tick so often.
const TICK: Duration = Duration::from_millis(1);
/// A row that is no token's has each of its values from one of so many.
const MIXED_TOKENS: usize = 16;

/// A made-up prompt.
pub struct MadeUp {
    /// What the first stage takes.
    pub rows: Tensor,
    tokens: Vec<u32>,
}

/// What turns a session into a canary.
pub(crate) struct Displaced {
    /// The user's.
    pub prompt: Vec<u32>,
    pub made_up: MadeUp,
    /// Where the user's answer is computed.
    pub seat: Seat,
}

/// The generator of one session.
pub struct Paced<'a> {
    answer: &'a mut Completion,
    floor: &'a Floor,
    /// Until its first token, if that has one.
    deadline: Option<Instant>,
    is_refused: bool,
    canary: Option<Canary>,
}

/// A token of the displaced answer, how long its grammar took to allow it, and when it was ready.
type Written = (Piece, Duration, Instant);

struct Canary {
    writer: JoinHandle<Option<Grammar>>,
    news: UnboundedReceiver<Written>,
    kept: Option<Arc<Kept>>,
    /// All that has come from the writer. A rewind takes back none of it.
    written: Vec<Written>,
    /// Its own prompt, and then its own answer.
    tokens: Vec<u32>,
    seed: u64,
    /// What was last guessed of the user's answer, and from which place on.
    guessed: Mutex<(usize, Vec<u32>)>,
    is_late: bool,
    /// The token that it is waiting for, by its place.
    awaited: Option<usize>,
    /// The K that would have been enough so far, and what its user's grammar has taken, which every session waits for.
    need: f64,
    grammar_took: Duration,
    /// The reference has failed, and all that it wrote has been taken.
    is_stranded: bool,
}

impl Completions {
    /// A new prompt of so many `tokens`, which begins with those `kept` from an earlier turn, and with
    /// that one's first row. If none of that length is left, its first row is no token's, and so is new.
    /// A first turn begins with its user's declared `prefix`. One that will not be sent needs no list of `short` ones.
    pub async fn make_up(
        &self,
        (kept, tokens): (Option<(Vec<u32>, Tensor)>, usize),
        prefix: Vec<u32>,
        short: Option<Arc<Mutex<ShortPrompts>>>,
    ) -> MadeUp {
        let (model, prompts) = (self.model.clone(), self.prompts.clone());
        let made = spawn_blocking(move || {
            let ((kept, first), rng) = (kept.unzip(), &mut rand::rng());
            let kept = kept.unwrap_or(prefix);
            let claim = |it: &[u32]| short.as_ref().is_none_or(|list| list.lock().claim(it));
            let added = if kept.is_empty() {
                prompts.compose(&model.text, tokens, |it| it.len() == tokens && claim(it), rng).ok()
            } else {
                prompts.go_on(&model.text, &kept, tokens - kept.len(), claim, rng)
            };
            let added = added.unwrap_or_default();
            let is_new = added.len() == tokens || !kept.is_empty();
            let mut any = |count| {
                Vec::from_iter(
                    (0..count).map(|_| rng.random_range(0..model.text.vocabulary()) as u32),
                )
            };
            let mut made_up = [kept, added].concat();
            made_up.extend(any(tokens.saturating_sub(made_up.len())));
            made_up.truncate(tokens);
            let mut rows = model.embed(&made_up);
            let mixed = || (!is_new).then(|| mix(&model.embed(&any(MIXED_TOKENS))));
            if let Some(first) = first.or_else(mixed) {
                rows = rows.with_first_row(&first).expect("it is one row like the others");
            }
            MadeUp { rows, tokens: made_up }
        });
        made.await.expect("a panic ends the process")
    }
}

/// A row that has each of its values from any of `rows`.
fn mix(rows: &Tensor) -> Tensor {
    let mut values = rows.unpack();
    for at in 0..rows.width() {
        values.row_mut(0)[at] = values.row(rand::random_range(0..rows.rows()))[at];
    }
    Tensor::round(&values.slice(0..1), rows.element())
}

impl Completion {
    /// Whether it needs the last stage's output for every row of its prompt, which no cache holds.
    pub fn scores_prompt(&self) -> bool {
        self.settings.scores_prompt
    }
}

impl<'a> Paced<'a> {
    pub(crate) fn new(
        answer: &'a mut Completion,
        floor: &'a Floor,
        waited: Option<Duration>,
    ) -> Self {
        Self {
            answer,
            floor,
            deadline: waited.map(|it| floor.deadline(it)),
            is_refused: false,
            canary: None,
        }
    }

    /// Its session takes the floor's refusal for a hang-up.
    pub fn explain(&self, why: SessionError) -> SessionError {
        if self.is_refused { SessionError::Overloaded } else { why }
    }

    /// Waits until the session may leave. It becomes a canary meanwhile, if its user's prompt is
    /// `displaced`, and the reference begins on that prompt. A canary would have so many `new_rows` made up.
    pub(crate) async fn wait_to_leave(
        &mut self,
        new_rows: usize,
        displaced: impl Future<Output = Option<Displaced>>,
    ) -> Result<(), SessionError> {
        let listed = self.floor.listed(new_rows);
        let displaced = displaced.await;
        let is_late = listed.is_some_and(|it| it < Instant::now());
        self.canary = displaced.map(|Displaced { prompt, made_up, seat }| {
            let need = listed.map_or(0.0, |_| self.floor.need_to_list());
            if is_late {
                self.floor.note_late(need);
            }
            let (sender, news) = unbounded_channel();
            let (answer, kept) = (self.answer.twin(), Some(seat.keep()));
            let writer =
                tokio::spawn(write(answer, (prompt, self.floor.rows().start), seat, sender));
            let (tokens, seed) = (made_up.tokens, rand::random());
            let (written, guessed) = Default::default();
            Canary {
                writer,
                news,
                kept,
                written,
                tokens,
                seed,
                guessed,
                is_late,
                awaited: None,
                need,
                grammar_took: Duration::ZERO,
                is_stranded: false,
            }
        });
        let ready = async {
            if let Some(listed) = listed {
                // Every other such session leaves at a tick.
                if is_late { sleep(TICK).await } else { sleep_until(listed).await }
            }
            self.floor.wait_to_leave().await;
        };
        tokio::select! {
            biased;
            () = self.cancelled() => Err(SessionError::Cancelled),
            () = ready => Ok(()),
        }
    }

    /// Whether it is a canary that has ended early, since the reference could not finish its user's answer.
    pub fn is_stranded(&self) -> bool {
        self.canary.as_ref().is_some_and(|it| it.is_stranded)
    }

    /// Stops the reference, and waits until it has. True if this was a canary that had to wait for it.
    pub async fn end(self) -> bool {
        if self.answer.was_cancelled() {
            self.floor.note_choosing();
        }
        let Some(mut canary) = self.canary else { return false };
        // No floor could have hidden that an auditor failed.
        if !canary.is_stranded {
            canary
                .awaited
                .into_iter()
                .for_each(|it| canary.note(self.floor, it, Instant::now(), true));
            self.floor.note_end(canary.need);
        }
        drop(canary.news);
        self.answer.grammar = canary.writer.await.expect("a panic ends the process");
        canary.is_late || canary.is_stranded
    }
}

impl Canary {
    /// Waits for the displaced `answer`'s next token, and as long as its grammar took to allow it. False if
    /// none will come.
    async fn wait_for_token(&mut self, answer: &Completion, floor: &Floor) -> bool {
        let (place, wanted) = (answer.tokens().len(), Instant::now());
        if place == self.written.len() {
            // It counts as late if it is cancelled meanwhile.
            self.awaited = Some(place);
            let Some(written @ (_, grammar_took, ready)) = self.news.recv().await else {
                self.is_stranded = true;
                return false;
            };
            self.written.push(written);
            (self.awaited, self.grammar_took) = (None, self.grammar_took + grammar_took);
            self.note(floor, place, ready, ready > wanted + grammar_took);
        }
        let grammar_took = self.written[place].1;
        let allowed = wanted + grammar_took;
        if !grammar_took.is_zero() {
            // A timer would round that up to its next tick, which is far more than most tokens take.
            let ticks = allowed.checked_sub(2 * TICK).filter(|it| *it > Instant::now());
            if let Some(ticks) = ticks {
                sleep_until(ticks).await;
            }
            let rest = allowed.saturating_duration_since(Instant::now());
            spawn_blocking(move || thread::sleep(rest)).await.expect("a panic ends the process");
        }
        true
    }

    /// The token at `place` was `ready` then.
    fn note(&mut self, floor: &Floor, place: usize, ready: Instant, is_late: bool) {
        self.need = self.need.max(floor.need(place, ready - self.grammar_took));
        if is_late {
            self.is_late = true;
            floor.note_late(self.need);
        }
    }

    /// Stands in for a guess of the user's token at `place`. Its prompt has so many `rows`.
    fn guess(&self, rows: usize, place: usize) -> u32 {
        self.tokens[(rows / 2 + place) % rows]
    }
}

#[async_trait]
impl Generator for Paced<'_> {
    async fn wait_to_pick(&mut self) -> bool {
        let Self { answer, floor, deadline, is_refused, canary } = self;
        let ready = async {
            tokio::select! {
                biased;
                () = floor.wait_for_token(answer.tokens().len()) => *deadline = None,
                () = floor.refused(*deadline) => {
                    *is_refused = true;
                    return false;
                }
            }
            match canary {
                Some(canary) => canary.wait_for_token(answer, floor).await,
                None => true,
            }
        };
        tokio::select! {
            biased;
            is_ready = ready => is_ready,
            () = answer.cancelled() => false,
        }
    }

    async fn pick(&mut self, output: Tensor) -> Option<Tensor> {
        let (place, rows, answer) =
            (self.answer.tokens().len(), self.floor.rows().end, &mut *self.answer);
        if place == 0 {
            self.floor.note_first_token();
        }
        let Some(canary) = &mut self.canary else { return answer.pick(output).await };
        let piece = canary.written[place].0.clone();
        let ends = answer.shared.model.text.ends().iter().filter(|_| !answer.settings.ignore_eos);
        let mut biases: Vec<_> = ends.map(|end| (*end, -DECISIVE)).collect();
        let (first, guessed) = &*canary.guessed.get_mut();
        if let Some(guessed) = place.checked_sub(*first).and_then(|at| guessed.get(at)) {
            let bias = if *guessed == piece.pick.token { 2.0 * DECISIVE } else { -DECISIVE };
            biases.push((canary.guess(rows, place), bias));
        }
        let (prompt, so_far) = canary.tokens.split_at(rows);
        let steering = Steering {
            prompt: prompt.into(),
            answer: so_far.into(),
            biases,
            ..Steering::default()
        };
        let sampling = Sampling { seed: canary.seed, ..answer.settings.sampling };
        let Picked { pick: own, next, .. } = answer.ask_head(output, sampling, steering).await;
        canary.tokens.push(own.token);
        let goes_on = piece.finish.is_none();
        answer.adopt(piece);
        goes_on.then_some(next)
    }

    fn release(&mut self, count: usize, entry: Option<&Entry>) {
        self.answer.release(count, entry);
    }

    fn rewind(&mut self, count: usize) {
        self.answer.rewind(count);
        let rows = self.floor.rows().end + count;
        self.canary.iter_mut().for_each(|canary| canary.tokens.truncate(rows));
    }

    async fn cancelled(&self) {
        self.answer.cancelled().await;
    }

    fn begin(&mut self, prompt: &[u32]) {
        self.answer.begin(prompt);
    }

    fn hear_outputs(&mut self, outputs: &[Tensor]) {
        if self.canary.is_none() {
            self.answer.hear_outputs(outputs);
        }
    }

    fn may_guess(&self) -> bool {
        self.answer.may_guess()
    }

    async fn guess(&mut self, mut trip: Trip) -> Option<Tensor> {
        // The links cost nothing to a session that keeps up with its floor.
        if self.floor.wait_for_token(self.answer.tokens().len()).now_or_never().is_none() {
            trip.on_links = Duration::ZERO;
        }
        let Some(canary) = &self.canary else { return self.answer.guess(trip).await };
        let (first, guessed) = (self.answer.tokens().len(), self.answer.guess_tokens(trip).await?);
        let own =
            (first..first + guessed.len()).map(|place| canary.guess(self.floor.rows().end, place));
        *canary.guessed.lock() = (first, guessed);
        Some(self.answer.shared.model.embed(&Vec::from_iter(own)))
    }

    fn tokens(&self) -> &[u32] {
        self.answer.tokens()
    }

    fn made_up(&self) -> Option<&[u32]> {
        self.canary.as_ref().map(|canary| &canary.tokens[..])
    }

    fn take_kept(&mut self) -> Option<Arc<Kept>> {
        self.canary.as_mut()?.kept.take()
    }
}

/// Writes the whole `answer` by the reference, or until that fails or nobody reads it. Its auditors may have so many `reused` rows.
/// Gives back its grammar.
async fn write(
    mut answer: Completion,
    (prompt, reused): (Vec<u32>, usize),
    mut seat: Seat,
    reader: UnboundedSender<Written>,
) -> Option<Grammar> {
    let scores_prompt = answer.scores_prompt();
    // A first call to the auditor just now would hold up the canary's prompt, which volunteers can time.
    sleep(2 * TICK).await;
    loop {
        let last = answer.tokens().last().copied();
        let outputs = async {
            match last {
                Some(token) => Some(vec![seat.go_on(token).await?]),
                None => seat.begin(&prompt, reused, scores_prompt).await,
            }
        };
        let mut outputs = tokio::select! {
            biased;
            () = reader.closed() => break,
            outputs = outputs => outputs.unwrap_or_default(),
        };
        answer.hear_outputs(&outputs);
        let Some(output) = outputs.pop() else { break };
        let (model, has_grammar) = (answer.shared.model.clone(), answer.grammar.is_some());
        let (sampling, steering) = (answer.sampling(), answer.steering());
        let picked = spawn_blocking(move || {
            let last = output.unpack().slice(output.rows() - 1..output.rows());
            let mut logits = model.language().logits(&last);
            let kept = if has_grammar { logits.row(0).to_vec() } else { Vec::new() };
            (sampling.pick(logits.row_mut(0), &steering), kept)
        });
        let ((pick, logits), asked) =
            (picked.await.expect("a panic ends the process"), Instant::now());
        let piece = answer.choose(pick, logits).await;
        let took = if has_grammar { asked.elapsed() } else { Duration::ZERO };
        let is_last = piece.finish.is_some();
        _ = reader.send((piece, took, Instant::now()));
        answer.release(answer.tokens().len(), None);
        if is_last {
            break;
        }
    }
    answer.grammar
}

#[cfg(test)]
mod tests {
    use hearthmesh_audit::Calibrated;
    use hearthmesh_model::Model;

    use super::*;
    use crate::{language::Guessing, reference::tests::open};
    use hearthmesh_dialects::Settings;

    /// Here volunteers take no time, and a clock that is paused lets the reference take none either.
    #[tokio::test(start_paused = true)]
    async fn a_session_keeps_the_pace_whether_or_not_it_is_a_canary() {
        let (model, dir) = (Model::tiny(2), tempfile::tempdir().unwrap());
        let shared = Completions::open(&model, 4096, "Hello").unwrap().unwrap();
        let (reference, _) = open(4096, 0.02);
        let (costs, prompt) = (reference.costs().unwrap(), shared.model.embed(&[5; 200]));
        let short = Arc::new(Mutex::new(ShortPrompts::open(dir.path(), 0, 1).unwrap()));
        let mut both = Vec::new();
        for is_canary in [false, true] {
            let settings = Settings { max_tokens: 30, ignore_eos: true, ..Settings::default() };
            let (mut answer, _reader) = Completion::new(shared.clone(), settings);
            let (began, floor) = (Instant::now(), reference.floors.enter(1, 0..200));
            let mut paced = Paced::new(&mut answer, &floor, None);
            let displaced = async {
                let seat = is_canary.then(|| Seat::new(&reference, floor.schedule(), 230, None))?;
                let made_up = shared.make_up((None, 200), Vec::new(), Some(short.clone())).await;
                Some(Displaced { prompt: vec![5; 200], made_up, seat })
            };
            let session = async {
                paced.wait_to_leave(200, displaced).await.unwrap();
                let (mut times, mut next) = (vec![began.elapsed()], Some(prompt.clone()));
                while let Some(rows) = next {
                    assert!(paced.wait_to_pick().await);
                    next = paced.pick(rows).await;
                    times.push(began.elapsed());
                }
                times
            };
            let times = session.await;
            assert!(!paced.end().await, "it was late");
            assert!(times[0] < Duration::from_millis(30), "it left after {:?}", times[0]);
            assert!(times[1].as_secs_f64() >= costs.prompt(0..200).at(1.5));
            assert!((times[30] - times[1]).as_secs_f64() >= costs.tokens(200, 29).at(1.5));
            both.push(times);
        }
        assert_eq!(both[0], both[1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_canary_has_the_guesses_and_the_ending_of_the_session_that_it_displaced() {
        let shared = Completions::open(&Model::tiny(2), 4096, "Hello").unwrap().unwrap();
        shared.guessing.get_or_init(|| Guessing::new(Some(Duration::ZERO), None).unwrap());
        let ((reference, _), prompt) = (open(4096, 0.02), Vec::from_iter(40..100));
        // For each token: whether it had been guessed, and if not how many rows are guessed with it.
        let steps = async |seed, is_canary: bool| {
            // Held to three tokens it repeats itself, so some guesses are right and many wrong.
            let settings = Settings {
                sampling: Sampling { temperature: 2.0, seed, ..Sampling::default() },
                biases: vec![(70, 50.0), (71, 50.0), (72, 50.0)],
                stop_tokens: vec![72; usize::from(seed % 2 == 0)],
                max_tokens: 40,
                ..Settings::default()
            };
            let (mut answer, _reader) = Completion::new(shared.clone(), settings);
            let floor = reference.floors.enter(1, 0..60);
            let mut paced = Paced::new(&mut answer, &floor, None);
            let displaced = async {
                let seat = is_canary.then(|| Seat::new(&reference, floor.schedule(), 100, None))?;
                let made_up = shared.make_up((None, 60), Vec::new(), None).await;
                Some(Displaced { prompt: prompt.clone(), made_up, seat })
            };
            paced.wait_to_leave(60, displaced).await.unwrap();
            paced.begin(&prompt);
            let (mut steps, mut guessed) = (Vec::new(), Vec::<Tensor>::new());
            let mut output = shared.model.embed(paced.made_up().unwrap_or(&prompt));
            loop {
                assert!(paced.wait_to_pick().await);
                let Some(row) = paced.pick(output).await else { break steps };
                let was_guessed = guessed.pop().is_some_and(|it| it.bytes() == row.bytes());
                if !was_guessed {
                    let rows = Vec::from_iter(paced.guess(Trip::default()).await);
                    let places = (0..rows.first().map_or(0, Tensor::rows)).rev();
                    guessed = places.map(|at| Tensor::join(&rows, at..at + 1).unwrap()).collect();
                }
                steps.push((was_guessed, guessed.len()));
                output = row;
            }
        };
        let mut all = Vec::new();
        for seed in 0..20 {
            all.push(steps(seed, false).await);
            assert_eq!(steps(seed, true).await, all[all.len() - 1], "with seed {seed}");
        }
        assert!(all.iter().any(|it| it.len() < 39) && all.iter().any(|it| it.len() == 39));
        assert!(all.iter().flatten().filter(|it| it.0).count() >= 10, "{all:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_who_hangs_up_may_be_choosing_its_displaced_answers() {
        let shared = Completions::open(&Model::tiny(2), 4096, "Hello").unwrap().unwrap();
        let (reference, _) = open(4096, 0.02);
        for hangs_up in [false, true] {
            let (mut answer, reader) = Completion::new(shared.clone(), Settings::default());
            let (_reader, floor) = ((!hangs_up).then_some(reader), reference.floors.enter(1, 0..9));
            let mut paced = Paced::new(&mut answer, &floor, None);
            assert_eq!(paced.wait_to_pick().await, !hangs_up);
            paced.end().await;
            assert_eq!(reference.floors.may_choose(1), hangs_up);
        }
    }

    #[tokio::test]
    async fn prompts_of_one_token_neither_run_out_nor_come_twice() {
        let dir = tempfile::tempdir().unwrap();
        let shared = Completions::open(&Model::tiny(2), 4096, "Hello").unwrap().unwrap();
        let short = Arc::new(Mutex::new(ShortPrompts::open(dir.path(), 0, 1).unwrap()));
        let mut sent = std::collections::HashSet::new();
        for _ in 0..2 * shared.model.text.vocabulary() {
            let MadeUp { rows, tokens, .. } =
                shared.make_up((None, 1), Vec::new(), Some(short.clone())).await;
            assert!(rows.rows() == 1 && sent.insert(rows.bytes().to_vec()));
            let later = shared
                .make_up((Some((tokens, rows.clone())), 9), Vec::new(), Some(short.clone()))
                .await
                .rows;
            assert!(later.rows() == 9 && later.bytes().starts_with(rows.bytes()));
        }
    }

    /// Whether so many canaries, which add so many `tokens` to one prefix or each to an earlier turn, all add others.
    async fn additions_are_new(count: u32, tokens: usize, is_later_turn: bool) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let shared = Completions::open(&Model::tiny(2), 4096, "Hello").unwrap().unwrap();
        let short = Arc::new(Mutex::new(ShortPrompts::open(dir.path(), 0, 1).unwrap()));
        let mut sent = std::collections::HashSet::new();
        for number in 0..count {
            let earlier = vec![5, number % 100, number / 100];
            let kept = is_later_turn.then(|| (earlier, shared.model.embed(&[5])));
            let made = shared.make_up((kept, 3 + tokens), vec![5; 3], Some(short.clone())).await;
            sent.insert(made.tokens[3..].to_vec());
        }
        sent.len() == count as usize
    }

    #[tokio::test]
    async fn a_few_tokens_that_are_added_to_a_prefix_or_a_turn_do_not_come_twice() {
        for is_later_turn in [false, true] {
            assert!(additions_are_new(200, 1, is_later_turn).await);
            assert!(additions_are_new(2_000, 2, is_later_turn).await);
        }
    }

    #[tokio::test]
    #[should_panic(expected = "one came twice")]
    async fn known_issue_k82_single_tokens_to_add_to_a_prefix_run_out() {
        assert!(additions_are_new(1_100, 1, false).await, "one came twice");
    }
}
