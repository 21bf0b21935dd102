//! The scheduler in virtual time: alone, and before a model of a pool.

mod loads;
mod pulse;
mod shares;
mod waits;
mod world;

use super::*;
use crate::CacheSizes;

const PLANNED_ROWS: usize = 2_048;
const ROOM: Room = Room {
    has_sessions: true,
    pipelines: 2,
    share: 1.0,
    volunteers: 16,
    sessions: 100,
    cache_sizes: CacheSizes { planned_rows: PLANNED_ROWS as u32, page_rows: 1_024 },
    is_paged: false,
    is_floor_at_cap: false,
    input_bytes: 4 << 30,
    machine_bytes: 0,
    connections: 6_144,
};

/// A request's rows of prompt, its choices, and the most rows of each.
type Size = (usize, usize, usize);

fn wants((prompt, choices, most): Size) -> Wants {
    let needs = Needs { work: prompt, rows: Some(Growth { prompt, most }), input_bytes: 1 };
    Wants { whole: Vec::new(), sessions: Some((choices, needs)) }
}

/// A scheduler whose requests are read in no time.
struct Desk {
    scheduler: Scheduler,
    now_ms: u64,
    unread: FxHashMap<Number, Wants>,
    /// How many sessions each got, or why none, with when.
    outcomes: FxHashMap<Number, (Result<usize, Refusal>, u64)>,
    /// Those of them that nobody has looked at.
    news: Vec<Number>,
    fills_auditors: Option<User>,
}

impl Desk {
    fn cold(room: Room) -> Self {
        let mut scheduler = Scheduler::default();
        scheduler.handle_room(room);
        let (unread, outcomes, news) = Default::default();
        Self { scheduler, now_ms: 0, unread, outcomes, news, fills_auditors: None }
    }

    /// Its windows are wide open.
    fn new(room: Room) -> Self {
        let mut desk = Self::cold(room);
        let pulse = Pulse { period_ms: 1_000, prompt_rows: 1 << 30, ..Pulse::default() };
        desk.scheduler.windows.handle_pulse(0, pulse, 1 << 20, &room);
        desk
    }

    fn send(&mut self, user: User, wants: Wants) -> Result<Number, Refusal> {
        let number = self.scheduler.open(self.now_ms, user)?;
        self.unread.insert(number, wants);
        self.scheduler.join(self.now_ms, number);
        self.poll();
        Ok(number)
    }

    fn poll(&mut self) {
        let (full, no) = (self.fills_auditors, Err(Refusal::OverShare(Lack::Auditors)));
        let auditors = |user| if Some(user) == full { no } else { Ok(()) };
        while let Some((number, decision)) = self.scheduler.poll(self.now_ms, &auditors) {
            let outcome = match decision {
                Decision::Turn => {
                    self.scheduler.ask(number, self.unread[&number].clone());
                    continue;
                }
                Decision::Start { at_once, .. } => Ok(at_once),
                Decision::Refuse(why) => Err(why),
            };
            match outcome {
                Ok(_) => self.scheduler.leave(number),
                Err(_) => self.scheduler.close(self.now_ms, number),
            }
            self.unread.remove(&number);
            assert!(self.outcomes.insert(number, (outcome, self.now_ms)).is_none());
            self.news.push(number);
        }
    }

    fn close(&mut self, number: Number) {
        self.scheduler.close(self.now_ms, number);
        self.poll();
    }

    fn pass(&mut self, ms: u64) {
        for _ in 0..ms / TICK_MS {
            self.now_ms += TICK_MS;
            self.poll();
        }
    }

    fn outcome(&self, number: Number) -> Option<Result<usize, Refusal>> {
        self.outcomes.get(&number).map(|it| it.0)
    }

    /// The request and its sessions, if it need not wait.
    fn at_once(&mut self, user: User, size: Size) -> Option<(Number, usize)> {
        let number = self.send(user, wants(size)).ok()?;
        if self.outcome(number).is_none() {
            self.close(number);
        }
        Some((number, self.outcome(number)?.ok()?))
    }

    /// As many such requests as need not wait.
    fn grab(&mut self, user: User, size: Size) -> Vec<(Number, usize)> {
        std::iter::from_fn(|| self.at_once(user, size)).collect()
    }

    fn used(&self, what: Resource) -> usize {
        self.scheduler.used[what]
    }

    /// Each of `requests` comes at its time, and its session lasts as long as `lasts_ms` says of its place and start.
    /// Gives each one's wait, and whether it was let in.
    fn serve(
        &mut self,
        requests: impl IntoIterator<Item = (u64, User, Wants)>,
        lasts_ms: impl Fn(usize, u64) -> u64,
    ) -> Vec<(u64, bool)> {
        let (mut requests, mut ends) = (requests.into_iter().peekable(), Vec::new());
        let (mut sent, mut all) = (FxHashMap::default(), Vec::new());
        self.news.clear();
        while requests.peek().is_some() || self.scheduler.waiting > 0 {
            while let Some((_, user, wants)) = requests.next_if(|it| it.0 <= self.now_ms) {
                sent.extend(
                    self.send(user, wants).map(|number| (number, (all.len(), self.now_ms))),
                );
                all.push((0, false));
            }
            let now_ms = self.now_ms;
            ends.extract_if(.., |(at_ms, _)| *at_ms <= now_ms).for_each(|(_, it)| self.close(it));
            self.pass(TICK_MS);
            self.scheduler.windows.answered_ms = Some(self.now_ms);
            for number in std::mem::take(&mut self.news) {
                let ((place, came_ms), (outcome, at_ms)) = (sent[&number], self.outcomes[&number]);
                all[place] = (at_ms - came_ms, outcome.is_ok());
                if outcome.is_ok() {
                    self.scheduler.release(self.now_ms, number, &[Resource::Work]);
                    ends.push((at_ms + lasts_ms(place, at_ms), number));
                }
            }
        }
        all
    }
}
