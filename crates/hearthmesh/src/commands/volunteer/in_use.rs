//! Whether a person or another program is using the machine, for `--when-idle`.

mod kin;

use std::{
    path::Path,
    thread::available_parallelism,
    time::{Duration, Instant},
};

use hearthmesh_engine::cards_held_by_others;
use hearthmesh_system::{Input, processor_times};

use self::kin::Kin;

const PROCESSES: &str = "/proc";
const SAMPLE_EVERY: Duration = Duration::from_secs(2);
/// Leaving costs a new load of the weights, so a short burst is let pass.
const BUSY_SAMPLES: u32 = 3;
/// Other programs may have this share of the processors, but not all of one.
const PROCESSORS_SHARE_MAX: f64 = 0.25;
const PROCESSORS_MAX: f64 = 0.8;
/// A desktop holds less of a card, and a game more.
const CARD_SHARE_MAX: f64 = 0.25;
/// While it serves, what others hold may grow by so much, or by half of what was left if that is less.
const CARD_GROWTH_MAX: f64 = 0.1;

/// What the volunteer is doing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Resting,
    /// It fetches or loads its stages.
    Preparing,
    Serving,
}

/// Looks at the keyboard, the processors and the cards.
pub struct Signs {
    input: Input,
    sampled: Instant,
    times: Option<[u64; 2]>,
    kin: Kin,
    busy_samples: u32,
    /// What others held of each card when it began to serve. A driver may count this program's own memory among that.
    card_shares: Option<Vec<f64>>,
}

impl Signs {
    /// Blocks until there is a first sample to look at.
    pub fn new() -> Self {
        let (mut input, sampled, times) = (Input::default(), Instant::now(), processor_times());
        let mut kin = Kin::default();
        kin.ticks_since(Path::new(PROCESSES));
        input.idle_time();
        if let Some(advice) = input.advice() {
            tracing::warn!("--when-idle notices no keyboard or mouse outside terminals; {advice}");
        }
        std::thread::sleep(SAMPLE_EVERY);
        Self { input, sampled, times, kin, busy_samples: BUSY_SAMPLES - 1, card_shares: None }
    }

    /// Who is using the machine, or has typed on it within the `quiet` time; and how long ago that was.
    pub fn user(&mut self, phase: Phase, quiet: Duration) -> Option<(String, Duration)> {
        let person = self.input.idle_time().filter(|idle| *idle < quiet);
        let program = (self.sampled.elapsed() >= SAMPLE_EVERY).then(|| self.program(phase));
        let program = program.flatten().map(|it| (it, Duration::ZERO));
        program.or(person.map(|idle| ("somebody is using this machine".into(), idle)))
    }

    fn program(&mut self, phase: Phase) -> Option<String> {
        self.sampled = Instant::now();
        let before = std::mem::replace(&mut self.times, processor_times());
        let pools = self.kin.ticks_since(Path::new(PROCESSES));
        let is_busy = before.zip(self.times).is_some_and(|([all, others], now)| {
            let share = now[1].saturating_sub(others + pools) as f64
                / now[0].saturating_sub(all).max(1) as f64;
            let processors = available_parallelism().map_or(1, usize::from) as f64;
            share > PROCESSORS_SHARE_MAX || share * processors > PROCESSORS_MAX
        });
        self.busy_samples = if is_busy { self.busy_samples.saturating_add(1) } else { 0 };
        if self.busy_samples >= BUSY_SAMPLES {
            return Some("another program is using the processor".into());
        }
        let cards = (phase != Phase::Preparing).then(cards_held_by_others)?;
        if phase == Phase::Serving {
            self.card_shares.get_or_insert_with(|| cards.iter().map(|it| it.1).collect());
        }
        let most = |at: usize| match self.card_shares.as_ref().and_then(|it| it.get(at)) {
            Some(first) => first + CARD_GROWTH_MAX.min((1.0 - first) / 2.0),
            None => CARD_SHARE_MAX,
        };
        let (_, (name, _)) =
            cards.iter().enumerate().find(|(at, (_, share))| *share > most(*at))?;
        Some(format!("another program is using the {name}"))
    }
}
