//! The date, less its brief steps. No I/O.

use std::time::{Duration, Instant};

/// A date that is no further from the expected one is followed at once.
const DRIFT_MAX_MS: u64 = 2_000;
const STEP_BELIEVED_AFTER: Duration = Duration::from_secs(60);

/// The times that a book goes by, when the machine's date may be wrong either way.
pub struct Dates {
    /// For new answers. The latest that is believed, so that none expires early.
    pub now_ms: u64,
    /// For letting answers go. The earliest of all.
    pub earliest_ms: u64,
    /// For the next start to go on from.
    pub lasting_ms: u64,
    /// Answers from before this may have been dated too early.
    pub doubted_ms: u64,
}

/// All that a book knows of the date.
pub struct Calendars {
    /// Soon believes a step.
    quick: Calendar,
    /// Does only after a whole retention window.
    slow: Calendar,
    /// The verifiers' date, and when it was heard. A machine that starts with its date behind has no other way to tell.
    verifiers: Option<(u64, Instant)>,
}

impl Calendars {
    /// The time since an earlier start's `lasting_ms` counts as a step too, since it may be one.
    pub fn new((date_ms, now): (u64, Instant), lasting_ms: Option<u64>, window: Duration) -> Self {
        let slow = Calendar::new(lasting_ms.unwrap_or(date_ms), now, window);
        Self { quick: Calendar::new(date_ms, now, STEP_BELIEVED_AFTER), slow, verifiers: None }
    }

    /// The verifiers say that it is `date_ms`.
    pub fn hear(&mut self, date_ms: u64, now: Instant) {
        self.verifiers = Some((date_ms, now));
    }

    /// At an instant when the machine says `date_ms`.
    pub fn read(&mut self, date_ms: u64, now: Instant) -> Dates {
        let (quick_ms, slow_ms) = (self.quick.read(date_ms, now), self.slow.read(date_ms, now));
        let own_ms = quick_ms.max(slow_ms);
        let theirs_ms = self.verifiers.map(|heard| run_on(heard, now));
        let later_ms = theirs_ms.filter(|it| *it > own_ms + DRIFT_MAX_MS).unwrap_or(0);
        let stepped_ms = if date_ms > quick_ms { date_ms } else { self.quick.leapt_to_ms };
        Dates {
            now_ms: own_ms.max(later_ms),
            earliest_ms: quick_ms.min(slow_ms).min(date_ms),
            lasting_ms: slow_ms,
            doubted_ms: stepped_ms.max(later_ms),
        }
    }
}

/// What a date that was read at some instant is `now`, by the steady clock.
fn run_on((then_ms, then): (u64, Instant), now: Instant) -> u64 {
    then_ms.saturating_add((now - then).as_millis() as u64)
}

/// Goes on by the steady clock when the date steps, until the step has lasted for its `patience`.
struct Calendar {
    patience: Duration,
    /// The last date that it believed, and when that was.
    believed: (u64, Instant),
    /// The first date since the latest step, and when that was.
    stepped: Option<(u64, Instant)>,
    /// Where the last step ahead that it believed took it.
    leapt_to_ms: u64,
}

impl Calendar {
    fn new(date_ms: u64, now: Instant, patience: Duration) -> Self {
        Self { patience, believed: (date_ms, now), stepped: None, leapt_to_ms: 0 }
    }

    /// The time since 1970, at an instant when the machine says `date_ms`.
    fn read(&mut self, date_ms: u64, now: Instant) -> u64 {
        let expected = |since| run_on(since, now);
        let has_stepped = |since| date_ms.abs_diff(expected(since)) > DRIFT_MAX_MS;
        if has_stepped(self.believed) {
            self.stepped.take_if(|it| has_stepped(*it));
            if now - self.stepped.get_or_insert((date_ms, now)).1 < self.patience {
                return expected(self.believed);
            }
            if date_ms > expected(self.believed) {
                self.leapt_to_ms = date_ms;
            }
        }
        (self.believed, self.stepped) = ((date_ms, now), None);
        date_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_either_way_is_followed_only_once_it_has_lasted() {
        for off_ms in [1_000_000, 9_000_000] {
            let start = Instant::now();
            let mut calendar = Calendar::new(5_000_000, start, Duration::from_secs(60));
            let mut read =
                |base: u64, s| calendar.read(base + s * 1_000, start + Duration::from_secs(s));
            assert_eq!([read(off_ms, 1), read(off_ms, 50)], [5_001_000, 5_050_000]);
            assert_eq!([read(5_000_000, 55), read(off_ms, 70)], [5_055_000, 5_070_000]);
            assert_eq!(read(off_ms, 130), off_ms + 130_000);
        }
    }

    const HOUR_MS: u64 = 3_600_000;
    const TRUE_MS: u64 = 100 * HOUR_MS;

    /// Reads the calendars of a start, so many seconds later and with the date off by so many hours.
    fn after_a_start(lasting_ms: Option<u64>) -> impl FnMut(u64, i64) -> Dates {
        let (start, window) = (Instant::now(), Duration::from_millis(HOUR_MS));
        let mut calendars = Calendars::new((TRUE_MS, start), lasting_ms, window);
        move |s, off_h| {
            let date_ms = (TRUE_MS + s * 1_000).saturating_add_signed(off_h * HOUR_MS as i64);
            calendars.read(date_ms, start + Duration::from_secs(s))
        }
    }

    #[test]
    fn a_date_that_is_behind_for_minutes_makes_no_answer_old() {
        let mut read = after_a_start(None);
        for (s, off_h) in [(1, -2), (100, -2), (600, -2), (601, 0), (700, 0)] {
            assert_eq!(read(s, off_h).now_ms, TRUE_MS + s * 1_000);
        }
    }

    #[test]
    fn a_start_with_no_pin_and_its_date_behind_dates_answers_as_the_verifiers_do() {
        let (start, behind_ms) = (Instant::now(), TRUE_MS - 48 * HOUR_MS);
        let mut calendars =
            Calendars::new((behind_ms, start), None, Duration::from_millis(HOUR_MS));
        calendars.hear(TRUE_MS, start);
        for (s, base_ms) in [(1, behind_ms), (2, TRUE_MS), (30, TRUE_MS), (90, TRUE_MS)] {
            let dates = calendars.read(base_ms + s * 1_000, start + Duration::from_secs(s));
            assert_eq!([dates.now_ms, dates.doubted_ms], [TRUE_MS + s * 1_000; 2]);
        }
    }

    #[test]
    fn a_second_step_has_to_last_by_itself() {
        let mut read = after_a_start(Some(TRUE_MS - 30_000));
        for (s, off_h) in [(0, 0), (3_500, 48), (3_700, 48)] {
            assert_eq!(read(s, off_h).earliest_ms, TRUE_MS - 30_000 + s * 1_000);
        }
    }

    #[test]
    fn answers_are_doubted_until_a_step_ahead_is_believed_or_undone() {
        let mut read = after_a_start(None);
        let doubted =
            [(1, 2), (2, 0), (3, 2), (63, 2), (99, 2)].map(|it| read(it.0, it.1).doubted_ms);
        let ahead = |s: u64| TRUE_MS + 2 * HOUR_MS + s * 1_000;
        assert_eq!(doubted, [ahead(1), 0, ahead(3), ahead(63), ahead(63)]);
    }
}
