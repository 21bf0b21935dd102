//! Tells a burst, which waits, from a line that stands, which does not.
//!
//! Invariant: nobody is turned away from a line that has only stalled, or whose window is still growing. A cold start
//! and a fault both look like that, and may be over in a moment.

/// After a refusal, so much more of a wait is promised with each second. That is slower than a line grows in an
/// overload, so it never gets long again while that lasts.
const REGAINED: f32 = 0.5;
/// A rate is a mean over about so long.
const RATE_OVER_MS: f32 = 2_000.0;
/// A size is a mean over about so many requests.
const SIZE_OVER: f32 = 32.0;

/// How long a wait one line promises.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Patience {
    refused_ms: Option<u64>,
}

impl Patience {
    pub(super) fn handle_refusal(&mut self, now_ms: u64) {
        self.refused_ms = Some(now_ms);
    }

    pub(super) fn least(self, other: Self) -> Self {
        Self { refused_ms: self.refused_ms.max(other.refused_ms) }
    }

    fn ms(self, now_ms: u64) -> f32 {
        self.refused_ms.map_or(f32::MAX, |at_ms| REGAINED * (now_ms - at_ms) as f32)
    }

    /// Whether it promises as much as `most_ms`, which is all that it ever does.
    pub(super) fn is_whole(self, now_ms: u64, most_ms: u64) -> bool {
        self.ms(now_ms) >= most_ms as f32
    }

    /// Whether a turn is promised at this `place` in a line that moves so many `per_s`, if that is known.
    pub(super) fn allows(
        self,
        now_ms: u64,
        most_ms: u64,
        place: usize,
        per_s: Option<f32>,
    ) -> bool {
        match per_s {
            Some(per_s) => 1e3 * place as f32 <= per_s * self.ms(now_ms).min(most_ms as f32),
            None => self.is_whole(now_ms, most_ms),
        }
    }
}

/// How often something has happened of late.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rate {
    per_s: f32,
    at_ms: u64,
}

impl Rate {
    pub(super) fn note(&mut self, now_ms: u64) {
        *self = Self { per_s: self.per_s(now_ms) + 1e3 / RATE_OVER_MS, at_ms: now_ms };
    }

    pub(super) fn per_s(self, now_ms: u64) -> f32 {
        self.per_s * (-((now_ms - self.at_ms) as f32) / RATE_OVER_MS).exp()
    }
}

/// The mean of the latest sizes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usual {
    mean: f32,
    count: f32,
}

impl Usual {
    pub(super) fn note(&mut self, size: usize) {
        self.count = SIZE_OVER.min(self.count + 1.0);
        self.mean += (size as f32 - self.mean) / self.count;
    }

    pub(super) fn get(self) -> f32 {
        self.mean.max(1.0)
    }
}
