//! Tells a volunteer that has gone from a pool that is busy, by how the others answer meanwhile.
//!
//! To take one for gone moves all its streams. That can be done early only if its silence stands out: others answer
//! promptly, it has done so itself, and this gateway has been listening all the time.

use std::time::Duration;

/// A pong that takes longer is tardy. One packet that TCP has to send again makes it so.
pub(super) const PROMPT: Duration = Duration::from_millis(200);
/// So many must have answered promptly, and so many times as many as were tardy.
const WITNESSES: (u64, u64) = (3, 10);
/// A timer that fires later than this shows that the gateway has been held up itself.
const HELD_UP: Duration = Duration::from_millis(50);

/// Counts all that a gateway has had.
#[derive(Clone, Copy, Default)]
pub(super) struct Pongs {
    prompt: u64,
    tardy: u64,
}

impl Pongs {
    pub(super) fn count(&mut self, took: Duration) {
        *if took <= PROMPT { &mut self.prompt } else { &mut self.tardy } += 1;
    }

    /// Whether a silence stands out that began when the counts were those `before`, and that is looked at so `late`.
    pub(super) fn show_up(self, before: Self, late: Duration) -> bool {
        let (prompt, tardy) = (self.prompt - before.prompt, self.tardy - before.tardy);
        late <= HELD_UP && prompt >= WITNESSES.0.max(WITNESSES.1 * tardy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silence_stands_out_only_among_prompt_answers_that_the_gateway_was_there_to_hear() {
        let stands_out = |prompt, tardy, late_ms| {
            let before = Pongs { prompt: 1_000, tardy: 1_000 };
            let mut pongs = before;
            (0..prompt).for_each(|_| pongs.count(PROMPT / 2));
            (0..tardy).for_each(|_| pongs.count(2 * PROMPT));
            pongs.show_up(before, Duration::from_millis(late_ms))
        };
        assert!(stands_out(7, 0, 2) && stands_out(800, 20, 2));
        assert!(!stands_out(0, 0, 2), "its own line may be down");
        assert!(!stands_out(7, 1, 2) && !stands_out(600, 200, 2), "the pool is busy");
        assert!(!stands_out(7, 0, 300), "the pong may be waiting to be read");
    }
}
