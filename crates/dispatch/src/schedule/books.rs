//! Who holds what, and whether a request may have more.
//!
//! Invariants:
//! - A user gets more of a resource only in proportion to what would be left of it. So there is
//!   room for a user who has none.
//! - What a request takes is known, tested as a whole, and booked, before it starts.
//! - Memory is never overbooked, and the largest request fits beside all that any one user holds.
//! - Short sessions do not wait for others' caches, nor short prompts for long ones.
//! - No user has over four fifths of the pool's caches, however short its sessions are.
//! - Those who have many sessions shut out nobody who has few, however long those last.
//! - Nor do full windows shut out for long a user who has sessions, unless it is heavy.
//! - What heavy users hold of a window does not count against anybody else.

use std::ops::{Index, IndexMut};

use super::{
    resources::{
        Growth, HELD_FOR_EACH_FREE, Lack, Needs, REQUESTS_IN_MEMORY, RESOURCES,
        ROWS_FOR_A_SHORT_SESSION, Refusal, Resource, Room, Wants,
    },
    windows::Windows,
};
use crate::{LIKELY_ANSWER_ROWS, SHORT_SESSION_ROWS};

/// A window grows only while it is nearly full, so a user may hold more of that for each unit that stays free.
const HELD_IN_A_WINDOW: usize = 16;
/// A request that is due may begin while a window holds up to so many times what it should, or what has been on time.
/// It is less than the two by which a window can fall short of what it holds, or an overdraft would have no end.
const OVERDRAFT: f32 = 1.8;
/// Each user may have an even share of this part of the window, whatever others hold, or of the second among so few users.
/// With more, gateways' shares would not converge.
const EVEN_PART: (f32, f32, usize) = (0.4, 0.9, 48);
/// A user may begin sessions at this part of an even share of the pool's speed, but only one in so many milliseconds.
const TRICKLE: (f32, u64) = (0.5, 5_000);
/// A prompt is short if a long one books so many times its rows. For it, those count as many times less.
const SHORT_PROMPTS_IN_A_LONG: usize = 4;

/// So much of each resource.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Amounts {
    each: [usize; RESOURCES],
    /// That part of the [`Resource::Work`] which is of long prompts.
    long_work: usize,
}

impl Index<Resource> for Amounts {
    type Output = usize;

    fn index(&self, what: Resource) -> &usize {
        &self.each[what as usize]
    }
}

impl IndexMut<Resource> for Amounts {
    fn index_mut(&mut self, what: Resource) -> &mut usize {
        &mut self.each[what as usize]
    }
}

impl Amounts {
    pub(super) fn add(&mut self, more: &Self) {
        self.each.iter_mut().zip(more.each).for_each(|(amount, more)| *amount += more);
        self.long_work += more.long_work;
    }

    pub(super) fn subtract(&mut self, less: &Self) {
        self.each.iter_mut().zip(less.each).for_each(|(amount, less)| *amount -= less);
        self.long_work -= less.long_work;
    }

    /// What it has of `these`.
    pub(super) fn only(&self, these: &[Resource]) -> Self {
        let long_work = if these.contains(&Resource::Work) { self.long_work } else { 0 };
        let mut part = Self { long_work, ..Self::default() };
        these.iter().for_each(|what| part[*what] = self[*what]);
        part
    }
}

/// The books as one request sees them.
#[derive(Clone, Copy)]
pub(super) struct Books<'a> {
    pub(super) room: &'a Room,
    pub(super) windows: &'a Windows,
    /// By all users, by its own, and by itself.
    pub(super) used: Amounts,
    pub(super) own: Amounts,
    pub(super) held: Amounts,
    /// How many users have sessions.
    pub(super) users: usize,
    /// By heavy users, unless its own is one.
    pub(super) excused: Amounts,
    /// It has waited for so long that it goes ahead of its user's share of windows and caches.
    pub(super) is_due: bool,
    /// It came so long after the last of its user's that got sessions. A heavy user's never did.
    pub(super) after_ms: u64,
}

impl Books<'_> {
    /// Books what a request needs as a whole, and what one session does. Then books that for as many more of its
    /// sessions as fit. Gives how many it has.
    pub(super) fn start(&mut self, Wants { whole, sessions }: &Wants) -> Result<usize, Refusal> {
        let Some((sessions, Needs { work, rows, input_bytes })) = *sessions else {
            return self.take(whole).map(|()| 0);
        };
        let session = [
            (Resource::Sessions, 1),
            (Resource::InputBytes, input_bytes),
            (Resource::Work, work.min(self.long_prompt_rows())),
            (Resource::Caches, usize::from(rows.is_some())),
            (Resource::CacheRows, rows.map_or(0, |rows| self.rows_to_book(rows, sessions))),
        ];
        let is_short =
            sessions == 1 && rows.is_some_and(|it| it.most <= SHORT_SESSION_ROWS as usize);
        let is_owed = rows.is_some_and(|it| self.is_owed(it.most));
        // A short one takes whichever kind of room is free first, since its user's others wait behind it.
        let without_rows = whole.iter().chain(&session[..4]).chain(&[(Resource::ShortSessions, 1)]);
        if !is_short || self.take_past(is_owed, without_rows).is_err() {
            self.take_past(is_owed, whole.iter().chain(&session))?;
        }
        self.is_due = false;
        Ok(1 + (1..sessions).take_while(|_| self.take(&session).is_ok()).count())
    }

    /// Whether a session of at most so many `rows` may begin however full the windows are. They can stay full for as long
    /// as an answer takes, after a fault or the first wave of an overload. All such sessions together come at half of the
    /// rate at which the pool gets through them, so it still drains.
    fn is_owed(&self, rows: usize) -> bool {
        let (part, every_ms) = TRICKLE;
        let share = |per_s: f32| part * per_s / self.users as f32;
        let per_s = self.windows.tokens_per_s(self.used[Resource::Sessions]).map_or(0.0, share);
        self.own[Resource::Sessions] > 0
            && self.after_ms >= every_ms
            && per_s * self.after_ms as f32 / 1e3 >= rows as f32
    }

    /// Books all that is `wanted`, or nothing.
    pub(super) fn take<'w>(
        &mut self,
        wanted: impl IntoIterator<Item = &'w (Resource, usize)>,
    ) -> Result<(), Refusal> {
        self.take_past(false, wanted)
    }

    /// Likewise, and if it `is_owed` that, whatever the windows hold.
    fn take_past<'w>(
        &mut self,
        is_owed: bool,
        wanted: impl IntoIterator<Item = &'w (Resource, usize)>,
    ) -> Result<(), Refusal> {
        let (mut taken, mut refusal) = (Amounts::default(), None);
        for &(what, more) in wanted.into_iter().filter(|(_, more)| *more > 0) {
            match self.grant(what, more) {
                Ok(granted) => taken[what] += granted,
                Err(never @ Refusal::TooLarge { .. }) => return Err(never),
                Err(why) => refusal = refusal.or(Some(why)),
            }
        }
        refusal.map_or(Ok(()), Err)?;
        if !is_owed {
            self.fit_windows(&taken)?;
        }
        if taken[Resource::Work] >= self.long_prompt_rows() {
            taken.long_work = taken[Resource::Work];
        }
        [&mut self.used, &mut self.own, &mut self.held].into_iter().for_each(|it| it.add(&taken));
        Ok(())
    }

    /// How much is booked for one who wants so much `more` of `what`.
    fn grant(&self, what: Resource, wanted: usize) -> Result<usize, Refusal> {
        let (each, all) = self.room.limits(what);
        // A body that is arriving is measured by the others, so that one of any size gets in.
        let (mine, more) =
            if what == Resource::BodyBytes { (self.held[what], 0) } else { (0, wanted) };
        let (own, free) = (self.own[what] - mine, all.saturating_sub(self.used[what] - mine));
        let share = free.saturating_sub(more).saturating_mul(HELD_FOR_EACH_FREE);
        let (fits, bytes) = (own + more <= each.min(share), self.held[what] + more);
        match (what, what.memory_for()) {
            (_, Some(purpose)) if bytes > all / REQUESTS_IN_MEMORY => {
                Err(Refusal::TooLarge { purpose, bytes, limit: all / REQUESTS_IN_MEMORY })
            }
            // Audits go first.
            (Resource::PrivateAnswers, _) if self.windows.are_auditors_behind(self.room) => {
                Err(Refusal::Full(Lack::Auditors))
            }
            (Resource::CacheRows, _) if self.is_due && more <= free => Ok(more),
            _ if own > 0 && !fits => Err(Refusal::OverShare(what.lack())),
            _ if free == 0 => Err(Refusal::Full(what.lack())),
            // A user's first session may be longer than its share of the caches, since most answers
            // end long before `max_tokens`, and it waits for its route's rows. But it books no
            // more than that share, or others' requests would wait for rows that nobody uses.
            (Resource::CacheRows, _) if !fits => {
                let share = free / (HELD_FOR_EACH_FREE + 1) * HELD_FOR_EACH_FREE;
                Ok(more.min(share.max(ROWS_FOR_A_SHORT_SESSION)))
            }
            (_, Some(_)) if !fits => Err(Refusal::Full(what.lack())),
            _ => Ok(wanted),
        }
    }

    fn fit_windows(&self, taken: &Amounts) -> Result<(), Refusal> {
        if !self.room.has_sessions || self.room.is_down() || taken[Resource::Sessions] == 0 {
            return Ok(());
        }
        let mut counted = self.used;
        counted.subtract(&self.excused);
        if taken[Resource::Work] <= self.long_prompt_rows() / SHORT_PROMPTS_IN_A_LONG {
            counted[Resource::Work] -=
                counted.long_work - counted.long_work / SHORT_PROMPTS_IN_A_LONG;
        }
        let (sessions, for_sessions) = self.windows.sessions(self.room);
        let windows = [
            (Resource::Sessions, sessions, self.windows.peak(), for_sessions),
            (Resource::Work, self.windows.prompt_rows(self.room), 0, Lack::Prompts),
        ];
        let own = self.own[Resource::Sessions];
        let (users, (usual, among_few, few)) = (self.users + usize::from(own == 0), EVEN_PART);
        let even_part = if users <= few { among_few } else { usual };
        let is_light = ((own + 1) * users) as f32 <= even_part * sessions as f32;
        for (what, window, peak, lack) in windows {
            let fits = match what {
                Resource::Sessions if is_light => true,
                _ if self.is_due => (counted[what] as f32) < OVERDRAFT * window.max(peak) as f32,
                _ => self.own[what] < HELD_IN_A_WINDOW * window.saturating_sub(counted[what]),
            };
            if !fits {
                return Err(Refusal::Full(lack));
            }
        }
        Ok(())
    }

    fn long_prompt_rows(&self) -> usize {
        if self.room.has_sessions { self.windows.long_prompt_rows(self.room) } else { usize::MAX }
    }

    /// What each of a request's `sessions` books of the caches.
    fn rows_to_book(&self, Growth { prompt, most }: Growth, sessions: usize) -> usize {
        let books_likely =
            self.room.is_paged && self.own[Resource::CacheRows] == 0 && sessions == 1;
        let rows = if books_likely { most.min(prompt + LIKELY_ANSWER_ROWS as usize) } else { most };
        self.room.cache_sizes.taken_by(rows.try_into().unwrap_or(u32::MAX)) as usize
    }
}
