//! How many sessions, and how many rows of prompts, keep the pool busy and nobody waiting in it.
//!
//! By Little's law, tokens take their allowed time if there are as many sessions as get a token in that time. So the
//! window of sessions is those that there are, scaled by how early or late their tokens come. All gateways that share
//! a line see the same lateness. Each adds a few sessions, which counts for more at a small one, so their shares converge.
//!
//! The window of prompts is the rows that come back in a trip and most of a second. A request holds its rows until its
//! first token. So whatever else holds first tokens up, such as settlement or the floor, closes this window too.
//!
//! Auditors hear of a session only as it ends. So once they fall behind, sessions are held to what they get through in a
//! session's time. Waiting for them to catch up would let the next wave in.

use super::{
    patience::Usual,
    pulse::{Audits, Pulse, Tokens},
    resources::{Lack, Room},
};
use crate::limits::WAIT_MAX_MS;

/// The most by which a window of sessions grows in a period, and shrinks.
const GAINS: [f32; 2] = [2.0, 0.5];
/// It takes the greatest until tokens come this near to being late, and again once none has for so long.
const PROBING: (f32, u64) = (0.91, 10_000);
/// So it does at once if they come as early as this.
const IDLE: f32 = 0.7;
/// On far routes, batches and a busy machine also make tokens a little late, with room to spare. So lateness holds the
/// window back only once it has been this great, as an overload soon makes it, and then for so long.
const SATURATED: (f32, u64) = (1.3, 120_000);
/// A fault does that too, so the sessions must also be so many times their mean over about so many
/// milliseconds in which tokens were at most as late.
const GROWN: (f32, f32) = (1.2, 30_000.0);
/// Until then the window is what would make it this great.
const LATENESS_IN_DOUBT: f32 = 1.34;
/// Once it is held back, each period moves it this share of the way to what that has shown. Whole steps would let sessions in by
/// waves, and leave the pool idle between them.
const STEP: f32 = 0.3;
/// It begins that step from at most so many times the sessions.
const UNUSED_MAX: f32 = 1.2;
/// The most sessions that were on time, and the most rows, are remembered for about so long.
const PEAK_OVER_MS: f32 = 60_000.0;
/// While the floor is at its cap, it takes no more than this.
const GAIN_AT_CAP: f32 = 0.9;
/// Auditors limit the sessions from when their backlog is so full, until it has not been for so long.
const BEHIND: (f32, u64) = (0.5, 60_000);
/// They are then given so many times what they get through: at least, and with no backlog. A full one gives 1, and
/// one that is several times that has to be worked off within a session's time.
const AUDITED_GAINS: [f32; 2] = [0.1, 1.25];
/// What that is, is a mean over about so long. Few sessions are drawn, so it takes time to show.
const AUDITED_OVER_MS: f32 = 10_000.0;
/// The fewest sessions for each pipeline, and in all. With so few, a busy machine is a likelier cause of lateness.
const SESSIONS_MIN: (f64, usize) = (4.0, 64);
/// That is, unless their tokens alone would take this share of the uplinks.
const UPLINK_SHARE: f32 = 0.5;
/// If tokens have been late for so long, and are with this share of the sessions that were on time, sessions are
/// not the cause.
const FUTILE: (u64, f32) = (5_000, 0.6);
/// So many times their lateness is then excused. Unless it has come in a jump, it is no more than the second: a gateway
/// that another has squeezed would otherwise squeeze that one in turn, for ever.
const EXCUSE: (f32, f32) = (1.18, 1.3);
/// An excuse fades over about so long.
const EXCUSED_FOR_MS: f32 = 1_800_000.0;
/// The fewest rows of prompts for each pipeline, and on near routes outside an overload, where batches gain by more.
const PROMPT_ROWS_MIN: [f64; 2] = [256.0, 8_192.0];
/// What prompts may wait for each other.
const PROMPTS_QUEUE_S: f32 = 0.7;
/// Their usual rate is a mean over about so long.
const RATE_OVER_MS: f32 = 4_000.0;
/// Tokens that come earlier than this show that the pool could give so many times as many.
const EARLY: (f32, f32) = (0.95, 2.0);
/// A rate of rows that is so many times the usual is still growing.
const GROWING: f32 = 1.5;
/// One prompt keeps one pipeline busy, however long it is. It books that one's part of the window, and so much less,
/// so that the next is there when it ends.
const PROMPTS_IN_A_PIPELINE: f64 = 1.1;

#[derive(Debug, Default)]
pub(super) struct Windows {
    /// Others than heavy users have lately been refused.
    pub(super) is_overloaded: bool,
    sessions: f32,
    /// The most that have lately been on time.
    peak: f32,
    /// Of the last few periods.
    lateness: f32,
    /// When tokens last came near to being late.
    loaded_ms: Option<u64>,
    usual_sessions: f32,
    saturated_ms: Option<u64>,
    late_since_ms: Option<u64>,
    /// When anything last came back.
    pub(super) answered_ms: Option<u64>,
    /// By how much they may be later than the meter allows.
    excess: f32,
    /// The latest that came.
    tokens: Option<Tokens>,
    /// Rows of prompts a second: in the last period, and usually.
    rows_per_s: Option<(f32, f32)>,
    are_prompts_growing: bool,
    usual_tokens_per_s: f32,
    peak_tokens_per_s: f32,
    peak_rows_per_s: f32,
    session_ms: Usual,
    /// The sessions that auditors get through in a second, their backlog, and when that was last long.
    audited_per_s: f32,
    backlog: f32,
    behind_ms: Option<u64>,
}

impl Windows {
    /// A period has ended, and so many `sessions` are under way.
    pub(super) fn handle_pulse(&mut self, now_ms: u64, pulse: Pulse, sessions: usize, room: &Room) {
        self.tokens = pulse.tokens.or(self.tokens);
        self.review_audits(now_ms, pulse);
        // A stall shows nothing.
        if pulse.tokens.is_none() && pulse.prompt_rows == 0 {
            return;
        }
        self.answered_ms = Some(now_ms);
        let latest = pulse.prompt_rows as f32 * 1e3 / pulse.period_ms as f32;
        let usual = self.rows_per_s.map_or(0.0, |(_, usual)| usual);
        let weight = (pulse.period_ms as f32 / RATE_OVER_MS).min(1.0);
        self.are_prompts_growing = latest > GROWING * usual;
        let (_, usual) = *self.rows_per_s.insert((latest, usual + weight * (latest - usual)));
        let kept = (-(pulse.period_ms as f32) / PEAK_OVER_MS).exp();
        let tokens_per_s = pulse.tokens.map_or(0.0, |it| sessions as f32 / it.took_s);
        self.usual_tokens_per_s += STEP * (tokens_per_s - self.usual_tokens_per_s);
        self.peak_tokens_per_s = self.usual_tokens_per_s.max(kept * self.peak_tokens_per_s);
        self.peak_rows_per_s = usual.max(kept * self.peak_rows_per_s);

        let latest = pulse.tokens.map_or(1.0 / GAINS[0], |it| {
            self.excuse(now_ms, it.lateness, sessions as f32, pulse.period_ms as f32)
        });
        let most = if room.is_floor_at_cap { GAIN_AT_CAP } else { GAINS[0] };
        let (gain, count) = (latest.recip().clamp(GAINS[1], most), sessions as f32);
        self.lateness += STEP * (latest.min(1.0 / GAINS[1]) - self.lateness);
        let far = self.tokens.filter(|it| it.is_far && !room.is_floor_at_cap);
        let weight = (pulse.period_ms as f32 / GROWN.1).min(1.0);
        if latest.max(self.lateness) <= GROWN.0 {
            self.usual_sessions += weight * (count - self.usual_sessions);
        }
        if self.lateness > SATURATED.0 && count > GROWN.0 * self.usual_sessions {
            self.saturated_ms = Some(now_ms);
        }
        self.saturated_ms.take_if(|at_ms| now_ms > *at_ms + SATURATED.1);
        let is_in_doubt = far.is_some() && self.saturated_ms.is_none();
        if self.lateness > PROBING.0 || gain < 1.0 {
            self.loaded_ms = Some(now_ms);
        }
        self.loaded_ms.take_if(|at_ms| {
            is_in_doubt || now_ms > *at_ms + PROBING.1 || gain >= 1.0 && self.lateness < IDLE
        });
        let (shown, before) = (gain * count + 1.0 + count.sqrt() / 8.0, self.sessions);
        let from = before.min(if gain < 1.0 { count } else { UNUSED_MAX * count });
        // It keeps the sessions that the best rate of late needs, in case that lateness was chance.
        let filling = far.filter(|_| self.lateness <= SATURATED.0).map(|it| self.trip_s(it));
        let filling = filling.map_or(0.0, |trip_s| self.peak_tokens_per_s * trip_s);
        self.sessions = match self.loaded_ms {
            None if is_in_doubt && latest > PROBING.0 => {
                (LATENESS_IN_DOUBT / latest).max(GAINS[1]) * count
            }
            None => before.max(most * count),
            Some(_) => filling.max(from + STEP * (shown - from)),
        };
    }

    /// Whether the trips of the moment may have a queue in them.
    pub(super) fn is_late(&self) -> bool {
        self.lateness > 1.0
    }

    fn review_audits(&mut self, now_ms: u64, Pulse { period_ms, audits, .. }: Pulse) {
        // An outage is no reason to refuse anybody.
        let Some(Audits { passed, backlog }) = audits else {
            return (self.backlog, self.behind_ms) = (0.0, None);
        };
        if backlog >= BEHIND.0 {
            self.behind_ms = Some(now_ms);
        }
        self.behind_ms.take_if(|at_ms| now_ms > *at_ms + BEHIND.1);
        let (latest, weight) =
            (passed * 1e3 / period_ms as f32, period_ms as f32 / AUDITED_OVER_MS);
        // Auditors that have nothing to do show nothing of their speed.
        if self.behind_ms.is_none() || backlog > 0.0 || latest > self.audited_per_s {
            self.audited_per_s += weight.min(1.0) * (latest - self.audited_per_s);
        }
        self.backlog = backlog;
    }

    /// A request's sessions have lasted so long.
    pub(super) fn handle_end(&mut self, lasted_ms: u64) {
        self.session_ms.note(lasted_ms as usize);
    }

    pub(super) fn are_auditors_behind(&self, room: &Room) -> bool {
        room.is_floor_at_cap || self.backlog >= BEHIND.0
    }

    /// How many sessions a second auditors can take, if they have lately been behind.
    pub(super) fn audited_per_s(&self) -> Option<f32> {
        let [least, most] = AUDITED_GAINS;
        let gain = least.max(most - (most - 1.0) * self.backlog);
        self.behind_ms.map(|_| gain * self.audited_per_s)
    }

    /// Takes the `latest` lateness with so many `sessions`, and gives what of it is not excused.
    fn excuse(&mut self, now_ms: u64, latest: f32, sessions: f32, period_ms: f32) -> f32 {
        let excused = (1.0 + self.excess).min(EXCUSE.0 * latest).max(1.0);
        self.excess = (excused - 1.0) * (-period_ms / EXCUSED_FOR_MS).exp();
        if latest <= excused {
            self.peak = sessions.max(self.peak * (-period_ms / PEAK_OVER_MS).exp());
            self.late_since_ms = None;
        } else if now_ms >= *self.late_since_ms.get_or_insert(now_ms) + FUTILE.0
            && sessions <= FUTILE.1 * self.peak
        {
            let most = if latest > EXCUSE.1 * excused { f32::MAX } else { EXCUSE.1.max(excused) };
            (self.excess, self.peak) = (most.min(EXCUSE.0 * latest) - 1.0, sessions);
        }
        latest / (1.0 + self.excess)
    }

    fn trip_s(&self, tokens: Tokens) -> f32 {
        tokens.unloaded_s * (1.0 + self.excess)
    }

    fn sessions_min(&self, room: &Room) -> usize {
        let fit = self.tokens.map_or(f32::MAX, |it| UPLINK_SHARE * it.unloaded_s / it.sending_s);
        let [least, fit] =
            [SESSIONS_MIN.0, fit.into()].map(|it| (it * room.own_pipelines()) as usize);
        least.max(fit.min(SESSIONS_MIN.1))
    }

    /// With what one lacks who finds it full.
    pub(super) fn sessions(&self, room: &Room) -> (usize, Lack) {
        let sessions = (self.sessions as usize).max(self.sessions_min(room));
        let audited = self.audited_per_s().map(|it| it * self.session_ms.get() / 1e3);
        match audited.map(|it| (it as f64).max(SESSIONS_MIN.0 * room.own_pipelines()) as usize) {
            Some(audited) if audited < sessions => (audited, Lack::Auditors),
            _ if room.is_floor_at_cap => (sessions, Lack::Auditors),
            _ => (sessions, Lack::Sessions),
        }
    }

    /// The most tokens that the pool has lately given in a second, or now gives its `sessions`. None until one has come back.
    pub(super) fn tokens_per_s(&self, sessions: usize) -> Option<f32> {
        let Tokens { took_s, lateness, .. } = self.tokens?;
        let spare = if lateness < EARLY.0 && !self.is_overloaded { EARLY.1 } else { 1.0 };
        Some(self.peak_tokens_per_s.max(spare * sessions as f32 / took_s))
    }

    pub(super) fn is_answering(&self, now_ms: u64) -> bool {
        self.answered_ms.is_some_and(|at_ms| now_ms < at_ms + WAIT_MAX_MS)
    }

    /// What the latest took.
    pub(super) fn token_s(&self) -> f32 {
        self.tokens.map_or(0.0, |it| it.took_s)
    }

    /// The most sessions that have lately been on time.
    pub(super) fn peak(&self) -> usize {
        self.peak as usize
    }

    /// Whether a request may have this `lack` only because its window has yet to grow.
    pub(super) fn is_growing(&self, lack: Lack) -> bool {
        match lack {
            Lack::Sessions => self.loaded_ms.is_none() && self.lateness <= SATURATED.0,
            Lack::Prompts => self.are_prompts_growing,
            _ => false,
        }
    }

    pub(super) fn prompt_rows(&self, room: &Room) -> usize {
        let is_near = self.tokens.is_some_and(|it| !it.is_far) && !self.is_overloaded;
        let least = PROMPT_ROWS_MIN[usize::from(is_near)] * room.own_pipelines();
        let rows_per_s = self.rows_per_s.map_or(0.0, |(latest, usual)| latest.max(usual));
        let rows = rows_per_s * (self.tokens.map_or(0.0, |it| self.trip_s(it)) + PROMPTS_QUEUE_S);
        (rows as usize).max(least as usize)
    }

    /// The most that one prompt books.
    pub(super) fn long_prompt_rows(&self, room: &Room) -> usize {
        (self.prompt_rows(room) as f64 / (PROMPTS_IN_A_PIPELINE * room.own_pipelines())) as usize
    }

    /// None until some have come back. A pool that `is_calm` has not had to show what it can.
    pub(super) fn prompt_rows_per_s(&self, is_calm: bool) -> Option<f32> {
        self.rows_per_s
            .map(|(latest, usual)| if is_calm { latest.max(self.peak_rows_per_s) } else { usual })
    }
}
