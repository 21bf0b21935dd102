//! The reference as a gateway runs it, for the answers whose place a canary took.
//!
//! Invariants:
//! - It takes a few threads, a chunk of rows at a time, first for the answer that the [`Pace`] wants soonest.
//!   No one user has all of them.
//! - The pace hears of the machine's load only from probes. Those are due at fixed times, and no displaced
//!   answer is worked on beside one.
//! - No one user books much over half of its room for KV caches, and one who has little never waits to book.
//! - It takes any number of answers, so no coin is ever ignored. Their caches stay within twice that
//!   room, and one for each thread: the longest give way, and are computed again later. Those of answers
//!   that have ended have as much room again, on the [`Shelf`].

mod shelf;

use std::{
    collections::BTreeMap,
    iter::successors,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::available_parallelism,
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use hearthmesh_dispatch::SessionError;
use hearthmesh_model::{Element, ExactSession, ExactStage, Matrix, Model, Tensor};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    sync::{Notify, RwLock, oneshot},
    task::spawn_blocking,
    time::{Instant, sleep_until, timeout},
};

use self::shelf::{Shelf, Stored, Ticket};
use super::pace::{Pace, Place};

/// Rows that are computed before another answer has its turn.
const CHUNK_ROWS: usize = 48;
/// Half of the cores, within these.
const THREADS: (usize, usize) = (2, 4);
/// The room for KV caches is this, or so many whole contexts if that is more.
const ROOM_BYTES: usize = 1 << 30;
const CONTEXTS_MIN: usize = 4;
/// Each answer counts as at least one part in so many of the room.
const ANSWERS_MAX: usize = 128;
/// A user who has booked under one part in so many of the room is let in, whatever others have booked.
const SURE_PART: usize = 8;
/// A session that finds no room in this time is refused.
const ROOM_WAIT: Duration = Duration::from_secs(20);
/// Each timing is the least of so many, or of as many as fit in this time.
const TIMINGS: usize = 3;
const TIMING_MAX: Duration = Duration::from_millis(300);
/// For a thread to wake, and to be heard from.
const WAKING_S: f64 = 1e-4;
/// What a product in attention costs, in those with weights: in a prompt, and for a token.
const ATTENTION_COSTS: [f64; 2] = [1.5, 4.0];
/// The chunk that may hold up another answer is taken to be this far into its prompt.
const USUAL_ROWS: usize = 1_024;
/// Chunks that are further in than this are smaller, so that none takes over twice as long as that one.
const FAR_ROWS: usize = 2 * USUAL_ROWS;
/// A probe is a step of a prompt and then steps of one row. Each part is about this much work, but
/// has at least, and at most, so many rows.
const PROBE_PART_S: f64 = 0.008;
const PROBE_ROWS: usize = 8;
/// Probes come so often, or after so many times what one takes with the chunk that it may wait for.
const PROBE_EVERY_S: f64 = 0.5;
const PROBE_EVERY_TIMES: f64 = 8.0;

/// An answer's KV caches, one for each stage, with the rows in them.
type Caches = (Vec<ExactSession>, usize);

/// The right to a displaced answer's caches, for a later turn.
pub(super) type Kept = Ticket<Caches>;

pub(super) struct Reference {
    stages: Vec<ExactStage>,
    pub(super) costs: Costs,
    pub(super) pace: Arc<Pace>,
    /// In rows.
    room: usize,
    seats: Mutex<Seats>,
    shelf: Arc<Shelf<Caches>>,
    next_seat: AtomicU64,
    freed: Notify,
    /// Each step has a share of it, and a probe all of it.
    machine: Arc<RwLock<()>>,
    /// The input of each of a probe's steps.
    probe: Vec<Matrix>,
}

/// The seconds that its work takes on an idle core.
#[derive(Clone, Copy, Default)]
pub(super) struct Costs {
    /// In a whole chunk, and alone.
    row: f64,
    lone_row: f64,
    /// What a row's attention to each earlier one would take, at the speed of products with weights.
    attention: f64,
    head: f64,
    pub(super) probe: f64,
}

/// Who has the threads and the caches.
struct Seats {
    /// Oldest first.
    all: BTreeMap<u64, Taken>,
    threads: usize,
    rows_max: usize,
}

struct Taken {
    place: Arc<Place>,
    /// The rows that it may come to have, the most that its conversation has had, and those that its caches are counted for.
    booked: usize,
    given: usize,
    held: usize,
    /// None while they are in use, and once they have given way.
    caches: Option<Caches>,
    /// On its user's clock.
    due: f64,
    /// It keeps its thread between two steps, or the more urgent would have only every other turn.
    has_thread: bool,
    waiter: Option<oneshot::Sender<()>>,
}

/// One answer's share of the reference.
pub(super) struct Seat {
    claim: Arc<Claim>,
    /// All its rows so far, in chunks.
    input: Vec<Tensor>,
    rows: usize,
}

/// It outlasts its seat if a step does.
struct Claim {
    reference: Arc<Reference>,
    number: u64,
}

impl Reference {
    /// Loads every stage of `model` and times them, for this `share` of sessions of up to `context` rows.
    /// Blocks.
    pub(super) fn open(model: &Model, context: usize, share: f64) -> Result<Arc<Self>> {
        let stages = (0..model.stages()).map(|position| model.exact(position));
        let stages = stages.collect::<Result<Vec<_>, _>>()?;
        let kept = |it: &ExactStage| {
            let shape = it.architecture();
            2 * shape.layers.len() * shape.kv_heads * shape.head_size
        };
        let row_bytes = size_of::<f32>() * stages.iter().map(kept).sum::<usize>();
        let threads = (available_parallelism()?.get() / 2).clamp(THREADS.0, THREADS.1);
        let room = (ROOM_BYTES / row_bytes.max(1)).max(CONTEXTS_MIN * context);
        let (costs, probe) = Costs::measure(&stages, model);
        Ok(Arc::new(Self {
            costs,
            probe,
            machine: Arc::default(),
            stages,
            pace: Pace::new(share, threads),
            room,
            seats: Seats { all: BTreeMap::new(), threads, rows_max: 2 * room }.into(),
            shelf: Shelf::new(room),
            next_seat: 0.into(),
            freed: Notify::new(),
        }))
    }

    /// Waits until `user` has booked little, or less than is free. Every session does so before its coin
    /// is tossed: a canary that was skipped or refused afterwards would give the others away.
    pub(super) async fn admit(&self, user: u64, waited: Duration) -> Result<(), SessionError> {
        let has_room = || {
            let seats = self.seats.lock();
            let own: usize =
                seats.all.values().filter(|it| it.place.user == user).map(|it| it.booked).sum();
            own < self.room / SURE_PART
                || own + seats.all.values().map(|it| it.booked).sum::<usize>() < self.room
        };
        let admitted = async {
            while let freed = self.freed.notified()
                && !has_room()
            {
                freed.await;
            }
        };
        timeout(ROOM_WAIT.saturating_sub(waited), admitted)
            .await
            .map_err(|_| SessionError::Overloaded)
    }

    /// For the answer of the session in this `place`, which may grow to so many `rows`.
    pub(super) fn seat(self: &Arc<Self>, place: Arc<Place>, rows: usize) -> Seat {
        let (number, booked) =
            (self.next_seat.fetch_add(1, Relaxed), rows.max(self.room / ANSWERS_MAX));
        let (due, (given, held, caches, has_thread, waiter)) = (place.began, Default::default());
        let taken = Taken { place, booked, given, held, caches, due, has_thread, waiter };
        self.seats.lock().all.insert(number, taken);
        Seat { claim: Claim { reference: self.clone(), number }.into(), input: Vec::new(), rows: 0 }
    }

    /// Tells the pace how busy the machine is, for ever. A probe may have had to wait for a displaced
    /// answer's step, so what it found is told only when the next is due.
    pub(super) async fn keep_probing(self: &Arc<Self>) {
        let every_s =
            PROBE_EVERY_S.max(PROBE_EVERY_TIMES * (self.costs.probe + self.costs.chunk()));
        let (began, threads) = (Instant::now(), self.seats.lock().threads);
        loop {
            let alone = self.machine.write().await;
            let took_s: f64 = join_all((0..threads).map(|_| self.probe())).await.iter().sum();
            drop(alone);
            let next = (began.elapsed().as_secs_f64() / every_s).floor() + 1.0;
            sleep_until(began + Duration::from_secs_f64(next * every_s)).await;
            self.pace.note_probe(took_s / threads as f64 / self.costs.probe);
        }
    }

    /// The seconds that one thread takes for it.
    async fn probe(self: &Arc<Self>) -> f64 {
        let began = Instant::now();
        for step in 0..self.probe.len() {
            let this = self.clone();
            _ = spawn_blocking(move || forward_alone(&this.stages, &this.probe[step])).await;
        }
        began.elapsed().as_secs_f64()
    }
}

/// The last stage's output for the rows `x`, which follow those in `caches`. Blocks.
fn forward(x: Matrix, caches: &mut [ExactSession]) -> Matrix {
    caches.iter_mut().fold(x, |x, cache| cache.forward(&x))
}

/// The caches of an answer that has no rows yet.
fn begin(stages: &[ExactStage]) -> Vec<ExactSession> {
    stages.iter().map(ExactStage::begin).collect()
}

/// These `rows` of an answer, a step's at a time.
fn chunks(rows: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let from = move |first: usize| {
        let count = (CHUNK_ROWS / (1 + first / FAR_ROWS)).max(1);
        (first < rows.end).then(|| first..rows.end.min(first + count))
    };
    successors(from(rows.start), move |last| from(last.end))
}

/// Only takes the time that the rows `x` do, after no others.
fn forward_alone(stages: &[ExactStage], x: &Matrix) {
    forward(x.clone(), &mut begin(stages));
}

impl Costs {
    /// Also gives the steps of a probe.
    fn measure(stages: &[ExactStage], model: &Model) -> (Self, Vec<Matrix>) {
        // A busy machine does not move a thread's own clock. But nor does the work of a device.
        let clock = if model.is_converted() { ClockId::Monotonic } else { ClockId::ThreadCPUTime };
        let x = |rows| {
            let mut x = Matrix::zeros(rows, model.width());
            x.values_mut().iter_mut().zip(0..).for_each(|(it, at)| *it = (at % 7 - 3) as f32);
            x
        };
        let of = |rows| time(clock, || forward_alone(stages, &x(rows)));
        let (lone_row, row) = (of(1), of(CHUNK_ROWS) / CHUNK_ROWS as f64);
        let (mut weights, mut products) = (0, 0);
        for stage in stages {
            let shape = stage.architecture();
            weights += stage.weights();
            products += 2 * shape.layers.len() * shape.heads * shape.head_size;
        }
        let head = model.language().map_or(0.0, |it| time(clock, || _ = it.logits(&x(1))));
        let mut steps = vec![x(1); ((PROBE_PART_S / lone_row) as usize).clamp(1, PROBE_ROWS)];
        steps.push(x(((PROBE_PART_S / row) as usize).clamp(PROBE_ROWS, CHUNK_ROWS)));
        let probe = time(clock, || steps.iter().for_each(|x| forward_alone(stages, x)))
            + WAKING_S * steps.len() as f64;
        let attention = row * products as f64 / weights as f64;
        (Self { row, lone_row, attention, head, probe }, steps)
    }

    /// Of so many `rows` in one step, after so many `earlier` ones.
    fn step(self, earlier: usize, rows: usize) -> f64 {
        let products = rows as f64 * (earlier as f64 + rows as f64 / 2.0);
        let attention = ATTENTION_COSTS[usize::from(rows == 1)] * self.attention * products;
        WAKING_S + self.lone_row.max(self.row * rows as f64) + attention
    }

    fn pick(self) -> f64 {
        WAKING_S + self.head
    }

    /// Of these `rows` of a prompt, with its first token.
    pub(super) fn prompt(self, rows: Range<usize>) -> f64 {
        chunks(rows).map(|it| self.step(it.start, it.len())).sum::<f64>() + self.pick()
    }

    /// Of so many `tokens` more.
    pub(super) fn tokens(self, rows: usize, tokens: usize) -> f64 {
        (self.step(rows + tokens / 2, 1) + self.pick()) * tokens as f64
    }

    /// Of a long step, which nothing interrupts.
    pub(super) fn chunk(self) -> f64 {
        self.step(USUAL_ROWS, CHUNK_ROWS)
    }
}

/// The least seconds that `work` takes by `clock`.
fn time(clock: ClockId, work: impl Fn()) -> f64 {
    let now = || Duration::try_from(clock_gettime(clock)).unwrap_or_default();
    let began = now();
    let timings = (0..TIMINGS).take_while(|count| *count == 0 || now() - began < TIMING_MAX);
    let timings = timings.map(|_| {
        let before = now();
        work();
        now() - before
    });
    timings.min().unwrap_or_default().as_secs_f64()
}

impl Seats {
    /// Gives each free thread to the most urgent answer that has room, and makes that room.
    fn hand_out(&mut self) {
        // By doublings, so that two answers do not take turns at computing each other's caches again.
        let rank = |(number, it): (&u64, &Taken)| (it.given.max(1).ilog2(), *number);
        let held = |all: &BTreeMap<u64, Taken>| all.values().map(|it| it.held).sum::<usize>();
        while let busy = self.all.values().filter(|it| it.has_thread)
            && let busy = Vec::from_iter(busy.map(|it| it.place.user))
            && busy.len() < self.threads
        {
            let leaves_a_thread = |seat: &Taken| {
                busy.iter().filter(|user| **user == seat.place.user).count() + 1 < self.threads
            };
            let in_all = held(&self.all);
            let has_room = |seat: &(&u64, &Taken)| {
                let before = self.all.iter().filter(|it| rank(*it) < rank(*seat));
                in_all + seat.1.given - seat.1.held <= self.rows_max
                    || before.map(|it| it.1.held).sum::<usize>() + seat.1.given <= self.rows_max
            };
            let waiting =
                self.all.iter().filter(|it| it.1.waiter.is_some() && leaves_a_thread(it.1));
            let dues =
                waiting.filter(has_room).map(|(number, it)| (*number, it.place.common(it.due)));
            let Some((next, _)) = dues.min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
            let seat = self.seat(next);
            (seat.has_thread, seat.held) = (true, seat.given);
            _ = seat.waiter.take().map(|it| it.send(()));
            while held(&self.all) > self.rows_max
                && let Some((_, last)) = self.all.iter().filter(|it| it.1.held > 0).map(rank).max()
            {
                let seat = self.seat(last);
                (seat.held, seat.caches) = (0, None);
            }
        }
    }

    fn seat(&mut self, number: u64) -> &mut Taken {
        self.all.get_mut(&number).expect("it is kept as long as its claim")
    }
}

impl Seat {
    /// Has its caches kept when it ends, for as long as what this gives is.
    pub(super) fn keep(&self) -> Kept {
        self.claim.reference.shelf.reserve(self.claim.number)
    }

    /// Begins with these `rows`, which an earlier turn has computed and `kept`. Any that its caches lack
    /// are computed again.
    pub(super) async fn take_over(&mut self, kept: Option<Kept>, rows: Tensor) {
        (self.rows, self.input) = (rows.rows(), vec![rows]);
        let Some(kept) = kept else { return };
        let Some(Stored { rows, caches: (mut caches, cached), .. }) = kept.redeem().await else {
            return;
        };
        let cached = cached.min(self.rows);
        caches.iter_mut().for_each(|cache| cache.truncate(cached));
        self.claim
            .change(|it| (it.given, it.held, it.caches) = (rows, rows, Some((caches, cached))));
    }

    /// The last stage's output for the answer's next `rows`, in chunks.
    pub(super) async fn forward(&mut self, rows: Tensor) -> Vec<Tensor> {
        let (first, count, rows) = (self.input.len(), rows.rows(), [rows]);
        let (reference, mut outputs) = (&self.claim.reference, Vec::new());
        let mut earlier = self.rows;
        self.rows += count;
        self.claim.change(|it| it.given = it.given.max(self.rows));
        let chunk = |it: Range<usize>| Tensor::join(&rows, it.start - earlier..it.end - earlier);
        self.input.extend(chunks(earlier..earlier + count).filter_map(chunk));
        for x in &self.input[first..] {
            self.claim.charge(reference.costs.step(earlier, x.rows()));
            outputs.push(loop {
                if let Some(output) = self.step(earlier, x).await {
                    break output;
                }
            });
            earlier += x.rows();
        }
        outputs
    }

    /// The output for `x`, which follows so many `earlier` rows. None if its caches lack some of those,
    /// which it then has a chunk more of.
    async fn step(&self, earlier: usize, x: &Tensor) -> Option<Tensor> {
        let claim = &self.claim;
        claim.wait_for_thread().await;
        let kept = claim.change(|it| it.caches.take());
        let (mut caches, cached) = kept.unwrap_or_else(|| (begin(&claim.reference.stages), 0));
        let lacking = chunks(cached..earlier).next();
        let x =
            lacking.and_then(|rows| Tensor::join(&self.input, rows)).unwrap_or_else(|| x.clone());
        let (rows, work) = (cached + x.rows(), claim.reference.costs.step(cached, x.rows()));
        // The step puts the caches back itself, since its user may hang up meanwhile and send a later turn.
        let owner = claim.clone();
        let step = move || {
            let output = forward(x.unpack(), &mut caches);
            owner.change(|it| it.caches = (it.held > 0).then_some((caches, rows)));
            Tensor::round(&output, Element::F32)
        };
        let output = claim.run(step).await;
        if cached < earlier {
            // The pace allows for no row twice, so this waits behind the answers that are on time.
            claim.charge(work);
        }
        (cached == earlier).then_some(output)
    }

    /// Does the work of picking a token on one of the reference's threads.
    pub(super) async fn pick<T: Send + 'static>(
        &self,
        pick: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.claim.charge(self.claim.reference.costs.pick());
        self.claim.wait_for_thread().await;
        self.claim.run(pick).await
    }

    /// Leaves its thread to others, while it waits for something else.
    pub(super) fn rest(&self) {
        self.claim.leave_thread(None);
    }
}

impl Claim {
    fn change<T>(&self, change: impl FnOnce(&mut Taken) -> T) -> T {
        change(self.reference.seats.lock().seat(self.number))
    }

    /// Its next step is due so much `work` after its last.
    fn charge(&self, work: f64) {
        let mut seats = self.reference.seats.lock();
        let (users, newer) = (seats.all.values().rev(), seats.all.range(self.number + 1..).count());
        let stretch = self.reference.pace.stretch(users.map(|it| it.place.user), newer);
        seats.seat(self.number).due += work * stretch;
    }

    fn leave_thread(&self, waiter: Option<oneshot::Sender<()>>) {
        let mut seats = self.reference.seats.lock();
        let seat = seats.seat(self.number);
        (seat.has_thread, seat.waiter) = (false, waiter);
        seats.hand_out();
    }

    async fn wait_for_thread(&self) {
        let (waiter, granted) = oneshot::channel();
        self.leave_thread(Some(waiter));
        _ = granted.await;
    }

    async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let held = (self.clone(), self.reference.machine.clone().read_owned().await);
        spawn_blocking(move || (step(), drop(held)).0).await.expect("a panic ends the process")
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut seats = self.reference.seats.lock();
        let Taken { place, given: rows, caches, .. } =
            seats.all.remove(&self.number).expect("it is kept as long as its claim");
        seats.hand_out();
        drop(seats);
        let stored = caches.map(|caches| Stored { user: place.user, rows, caches });
        self.reference.shelf.put(self.number, stored);
        self.reference.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use hearthmesh_audit::Calibrated;

    use super::*;

    fn seat(reference: &Arc<Reference>, user: u64, rows: usize) -> Seat {
        reference.seat(reference.pace.enter(user), rows)
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_whose_every_answer_is_displaced_is_refused_while_others_are_let_in() {
        for rows in [1, 1 << 30] {
            let reference = Reference::open(&Model::tiny(2), rows, 1.0).unwrap();
            let mut seats = vec![];
            while reference.admit(1, Duration::ZERO).await.is_ok() {
                seats.push(seat(&reference, 1, rows));
            }
            assert!((2..=ANSWERS_MAX / 2 + 1).contains(&seats.len()), "{}", seats.len());
            assert_eq!(reference.admit(2, Duration::ZERO).now_or_never(), Some(Ok(())));
            let (admitted, ()) =
                tokio::join!(reference.admit(1, Duration::ZERO), async { seats.clear() });
            assert_eq!(admitted, Ok(()));
            assert!(reference.seats.lock().all.is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn users_who_fill_the_room_together_shut_nobody_else_out() {
        let (context, model, mut seats) = (1 << 30, Model::tiny(2), vec![]);
        let reference = Reference::open(&model, context, 1.0).unwrap();
        let row = Tensor::round(&model.language().unwrap().embed(&[5]), Element::F32);
        for user in 1..100 {
            for rows in [context / 100, context - 1].into_iter().cycle() {
                if reference.admit(user, Duration::ZERO).await.is_err() {
                    break;
                }
                seats.push(seat(&reference, user, rows));
            }
            let admitted = || reference.admit(0, Duration::ZERO).now_or_never();
            assert_eq!(admitted(), Some(Ok(())), "after {user} users");
            let mut own = seat(&reference, 0, context / 4);
            assert_eq!(admitted(), Some(Ok(())), "after {user} users");
            assert_eq!(own.forward(row.clone()).await.len(), 1);
        }
    }

    #[tokio::test]
    async fn answers_that_overfill_the_room_all_end_right_and_their_caches_stay_within_it() {
        let (model, rows_max) = (Model::tiny(2), 400);
        let reference = Reference::open(&model, 200, 1.0).unwrap();
        let embed = |it: &[u32]| Tensor::round(&model.language().unwrap().embed(it), Element::F32);
        let answer = async |user: u32| {
            let mut seat = seat(&reference, user.into(), 200);
            let mut outputs = seat.forward(embed(&vec![user + 5; 10 * user as usize + 1])).await;
            for token in 0..80 {
                outputs.extend(seat.forward(embed(&[token])).await);
                let seats = reference.seats.lock();
                let cached = seats.all.values().filter_map(|it| Some(it.caches.as_ref()?.1));
                assert!(cached.sum::<usize>() <= seats.rows_max);
            }
            Vec::from_iter(outputs.iter().map(|it| it.bytes().to_vec()))
        };
        let with_room = join_all((0..12).map(&answer)).await;
        reference.seats.lock().rows_max = rows_max;
        assert!(join_all((0..12).map(&answer)).await == with_room);
    }

    #[tokio::test]
    async fn a_later_turn_computes_only_the_rows_that_were_not_kept_and_gives_the_same_bits() {
        let model = Model::tiny(2);
        let reference = Reference::open(&model, 400, 1.0).unwrap();
        let embed = |it: &[u32]| Tensor::round(&model.language().unwrap().embed(it), Element::F32);
        let tokens = Vec::from_iter(5..205);
        let whole = seat(&reference, 1, 400).forward(embed(&tokens)).await;
        // The earlier turn has exactly the 150 common rows, or went on otherwise, or lacks the last.
        for (common, other) in [(150, 0), (150, 40), (149, 0)] {
            let mut earlier = seat(&reference, 1, 400);
            let kept = earlier.keep();
            earlier.forward(embed(&[&tokens[..common], &vec![7; other]].concat())).await;
            drop(earlier);
            let mut later = seat(&reference, 1, 400);
            later.take_over(Some(kept), embed(&tokens[..150])).await;
            assert_eq!(later.claim.change(|it| Some(it.caches.as_ref()?.1)), Some(common));
            let outputs = later.forward(embed(&tokens[150..])).await;
            assert_eq!(Tensor::join(&outputs, 0..50), Tensor::join(&whole, 150..200));
        }
    }

    #[tokio::test]
    async fn no_step_of_a_long_prompt_holds_up_a_probe_for_longer_than_others_allow_for() {
        let (model, rows) = (Model::tiny(2), 4_000);
        let reference = Reference::open(&model, rows, 1.0).unwrap();
        let prompt = Tensor::round(&model.language().unwrap().embed(&vec![5; rows]), Element::F32);
        let (costs, mut earlier) = (reference.costs, 0);
        for output in seat(&reference, 1, rows).forward(prompt).await {
            assert!(costs.step(earlier, output.rows()) <= 2.0 * costs.chunk(), "row {earlier}");
            earlier += output.rows();
        }
        assert_eq!(earlier, rows);
    }

    #[tokio::test]
    async fn one_users_stuck_steps_leave_a_thread_for_another() {
        let reference = Reference::open(&Model::tiny(2), 64, 1.0).unwrap();
        let own = Vec::from_iter((0..2 * THREADS.1).map(|_| seat(&reference, 1, 1)));
        let (other, gate) = (seat(&reference, 2, 1), Arc::new(tokio::sync::Semaphore::new(0)));
        let stuck = own.into_iter().map(async |seat| {
            let gate = gate.clone();
            seat.pick(move || drop(futures::executor::block_on(gate.acquire()))).await;
        });
        let other = async {
            let picked = timeout(Duration::from_secs(60), other.pick(|| ())).await;
            gate.close();
            picked.expect("it had no thread");
        };
        tokio::join!(biased; join_all(stuck), other);
    }

    /// Here every step takes far longer than it should, by the real clock and by the paused one.
    #[tokio::test(start_paused = true)]
    async fn no_step_of_a_displaced_answer_on_a_busy_machine_moves_the_pace_even_for_a_moment() {
        let (model, mut both) = (Model::tiny(2), Vec::new());
        for is_displaced in [false, true] {
            let mut reference = Reference::open(&model, 4096, 0.02).unwrap();
            Arc::get_mut(&mut reference).unwrap().costs =
                Costs { attention: 1e-12, lone_row: 1e-9, head: 1e-9, ..Costs::default() };
            let (place, mut readings) = (reference.pace.enter(1), Vec::new());
            let mut seat = is_displaced.then(|| reference.seat(place.clone(), 310));
            for rows in [300, 1, 1, 1, 0, 0] {
                seat = seat.filter(|_| rows > 0);
                let busy = async {
                    let _machine = reference.machine.write().await;
                    tokio::time::sleep(Duration::from_secs(1)).await;
                };
                let step = async {
                    let Some(seat) = &mut seat else { return };
                    let x = model.language().unwrap().embed(&vec![5; rows]);
                    seat.forward(Tensor::round(&x, Element::F32)).await;
                    seat.pick(|| ()).await;
                };
                tokio::join!(biased; busy, step);
                place.wait_for_prompt(0.0, 0.0, 0.0).await;
                readings.push(place.now());
            }
            both.push(readings);
        }
        assert!(both[0].iter().zip(&both[1]).all(|(a, b)| (a - b).abs() < 1e-6), "{both:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn neither_the_number_of_displaced_answers_nor_their_time_moves_the_pace() {
        let (model, mut readings) = (Model::tiny(2), Vec::new());
        for displaced in [0, 1, 40] {
            let reference = Reference::open(&model, 64, 0.02).unwrap();
            let places = Vec::from_iter((0..40).map(|user| reference.pace.enter(user)));
            let seats = places[..displaced].iter().map(|it| reference.seat(it.clone(), 1));
            let seats = Vec::from_iter(seats);
            let (opener, gate) = oneshot::channel::<()>();
            let slow = async {
                let Some(seat) = seats.first() else { return };
                _ = seat.pick(|| gate.blocking_recv()).await;
            };
            let passing = async {
                tokio::time::advance(Duration::from_secs(1)).await;
                drop(opener);
            };
            tokio::join!(biased; slow, passing);
            tokio::time::advance(Duration::from_secs(1)).await;
            readings.push((1e6 * (places[0].now() - places[0].began)).round());
        }
        assert_eq!(readings, [readings[0]; 3]);
    }

    #[tokio::test]
    async fn one_users_work_does_not_hold_up_anothers() {
        let reference = Reference::open(&Model::tiny(2), 64, 1.0).unwrap();
        let steps = Mutex::new(0);
        let work = async |seat: Seat, count| {
            for _ in 0..count {
                seat.pick(|| ()).await;
                *steps.lock() += 1;
            }
            *steps.lock()
        };
        let own = Vec::from_iter((0..16).map(|_| seat(&reference, 1, 1)));
        let other = seat(&reference, 2, 1);
        // As if they had come at one moment.
        reference.seats.lock().all.values_mut().for_each(|it| it.due = it.place.began);
        let own = join_all(own.into_iter().map(|it| work(it, 100)));
        let (_, by_then) = tokio::join!(own, async { work(other, 1).await });
        assert!(by_then < 400, "{by_then}");
    }
}
