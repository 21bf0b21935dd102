//! What a trial's requests show, beside the limits. Nothing here does I/O.

use std::{collections::BTreeMap, fmt, ops::Range};

use super::users::{Asked, End};
use crate::report::Latency;

/// A refusal is in time within this, and a first token may be so much later than in an idle pool.
const PROMPT_S: f64 = 2.0;
/// A gap may be so many times what it is in an idle pool.
const SLOWER: f64 = 1.25;
/// Work is counted from so long after an overload begins, and refusals until so long after it ends.
const SETTLE_S: f64 = 5.0;
/// The lightest users, and the heaviest, are those who together send this share of all requests.
const TAIL_SHARE: f64 = 0.25;

pub struct Figure {
    name: &'static str,
    value: f64,
    limit: Limit,
}

pub enum Limit {
    AtMost(f64),
    AtLeast(f64),
    /// It only explains another figure.
    None,
}

/// Medians, in seconds.
#[derive(Clone, Copy)]
pub struct Waits {
    pub first_s: f64,
    pub gap_s: f64,
}

impl Figure {
    pub fn new(name: &'static str, value: f64, limit: Limit) -> Self {
        Self { name, value, limit }
    }

    /// A count that has to be zero.
    pub fn none(name: &'static str, count: usize) -> Self {
        Self::new(name, count as f64, Limit::AtMost(0.0))
    }

    pub fn holds(&self) -> bool {
        match self.limit {
            Limit::AtMost(most) => self.value <= most,
            Limit::AtLeast(least) => self.value >= least,
            Limit::None => true,
        }
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let round = |value: f64| (value * 100.0).round() / 100.0;
        let mark = if self.holds() { "ok" } else { "MISSED" };
        let (mark, limit) = match self.limit {
            Limit::AtMost(most) => (mark, format!("  at most {}", round(most))),
            Limit::AtLeast(least) => (mark, format!("  at least {}", round(least))),
            Limit::None => ("", String::new()),
        };
        write!(f, "  {mark:6} {:62} {:8}{limit}", self.name, round(self.value))
    }
}

impl Waits {
    /// Not a number if none of `asked` began.
    pub fn of<'a>(asked: impl Iterator<Item = &'a Asked> + Clone) -> Self {
        let firsts = asked.clone().filter_map(|it| Some(it.times_s.first()? - it.due_s));
        let gaps = asked.flat_map(|it| it.times_s.windows(2)).map(|it| it[1] - it[0]);
        Self { first_s: median(firsts), gap_s: median(gaps) }
    }

    /// Whether they are as in an `idle` pool, but for chance.
    pub fn are_like(self, idle: Self) -> bool {
        self.first_s <= SLOWER * idle.first_s && self.gap_s <= SLOWER * idle.gap_s
    }
}

/// Not a number if there are no `values`.
pub fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = values.map(Some).peekable();
    if values.peek().is_some() { Latency::of(values).p50 } else { f64::NAN }
}

/// The share of `all` that are so, in percent.
fn percent<T>(all: impl Iterator<Item = T>, is_so: impl Fn(T) -> bool) -> f64 {
    let (so, all) = all.fold((0, 0), |(so, all), it| (so + u32::from(is_so(it)), all + 1));
    100.0 * f64::from(so) / f64::from(all.max(1))
}

fn has_failed(asked: &Asked) -> bool {
    asked.answer().is_none()
}

/// What no load excuses.
pub fn always(asked: &[Asked]) -> Vec<Figure> {
    let count = |is_so: fn(&Asked) -> bool| asked.iter().filter(|it| is_so(it)).count();
    let answers = asked.iter().filter_map(Asked::answer);
    vec![
        Figure::none(
            "answers that broke off",
            count(|it| has_failed(it) && !it.times_s.is_empty()),
        ),
        Figure::none("requests that hung", count(|it| matches!(it.end, End::Hung))),
        Figure::none(
            "failures that were no 429 or 503 with Retry-After",
            count(|it| matches!(it.end, End::Failed(_)) && it.times_s.is_empty()),
        ),
        Figure::new("unverified answers, %", percent(answers, |it| !it.audited), Limit::None),
    ]
}

/// That at most one in a thousand of `asked` got no answer.
pub fn served<'a>(name: &'static str, asked: impl Iterator<Item = &'a Asked>) -> Figure {
    Figure::new(name, percent(asked, has_failed), Limit::AtMost(0.1))
}

/// For requests, in the order in which they were due, that were too many `during` a time.
pub fn overload(asked: &[Asked], during: Range<f64>, best: f64, idle: Waits) -> Vec<Figure> {
    let counted = during.start + SETTLE_S..during.end;
    let good = asked.iter().filter(|it| it.answer().is_some_and(|it| it.audited));
    let tokens = good.map(|it| it.work(&counted)).sum::<usize>();
    let work = tokens as f64 / (counted.end - counted.start);

    let within = || asked.iter().filter(|it| during.contains(&it.due_s));
    let not_behind = not_behind_their_own(asked);
    let not_behind = || not_behind.iter().copied().filter(|it| during.contains(&it.due_s));
    let in_time = |some: &mut dyn Iterator<Item = &Asked>| {
        100.0 - percent(some.filter(|it| has_failed(it)), |it| it.done_s - it.due_s > PROMPT_S)
    };
    let (all, first_s) = (Waits::of(within()), Waits::of(not_behind()).first_s);
    let last_s =
        asked.iter().filter(|it| has_failed(it)).map(|it| it.due_s).fold(during.end, f64::max);
    let [light, heavy] = failed_by_weight(within());
    use Limit::{AtLeast, AtMost};
    vec![
        Figure::new("work, % of the best", 100.0 * work / best, AtLeast(90.0)),
        Figure::new("failures within 2 s, %", in_time(&mut not_behind()), AtLeast(95.0)),
        Figure::new("  with those behind their user's own", in_time(&mut within()), Limit::None),
        Figure::new("failed of the heaviest users' requests, %", heavy, Limit::None),
        Figure::new("failed of the lightest users' requests, %", light, AtMost(0.75 * heavy)),
        Figure::new(
            "median first token, s later than idle",
            first_s - idle.first_s,
            AtMost(PROMPT_S),
        ),
        Figure::new(
            "  with those behind their user's own",
            all.first_s - idle.first_s,
            Limit::None,
        ),
        Figure::new("median gap, times the idle one", all.gap_s / idle.gap_s, AtMost(SLOWER)),
        Figure::new(
            "the last that failed came, s after the overload",
            last_s - during.end,
            AtMost(SETTLE_S),
        ),
    ]
}

/// Leaves out each request that still waited after 2 s, while an earlier one of its user did at that gateway.
fn not_behind_their_own(asked: &[Asked]) -> Vec<&Asked> {
    let mut waits_until_s = BTreeMap::new();
    let is_free = |it: &&Asked| {
        let earlier_s = waits_until_s.entry((it.user, it.gateway)).or_insert(0f64);
        let is_behind = earlier_s.min(it.heard_s()) > it.due_s + PROMPT_S;
        *earlier_s = earlier_s.max(it.heard_s());
        !is_behind
    };
    asked.iter().filter(is_free).collect()
}

/// The percentage that failed of the lightest users' requests, and of the heaviest.
fn failed_by_weight<'a>(asked: impl Iterator<Item = &'a Asked>) -> [f64; 2] {
    let mut by_user = BTreeMap::<_, Vec<_>>::new();
    asked.for_each(|it| by_user.entry(it.user).or_default().push(it));
    let mut users: Vec<_> = by_user.into_values().collect();
    users.sort_by_key(Vec::len);
    let tail = TAIL_SHARE * users.iter().map(Vec::len).sum::<usize>() as f64;
    [false, true].map(|is_heavy| {
        if is_heavy {
            users.reverse();
        }
        let mut taken = Vec::new();
        for requests in &users {
            if (taken.len() as f64) < tail {
                taken.extend(requests);
            }
        }
        percent(taken.into_iter(), has_failed)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Answer;

    const IDLE: Waits = Waits { first_s: 0.3, gap_s: 0.2 };
    const HEAVY: u32 = 0;

    fn answered(user: u32, due_s: f64, Waits { first_s, gap_s }: Waits) -> Asked {
        let times_s: Vec<_> = (0..10).map(|it| due_s + first_s + gap_s * f64::from(it)).collect();
        let end = End::Answered(Answer { audited: true, ..Answer::default() }.into());
        Asked { user, gateway: 0, due_s, prompt_work: 0, done_s: times_s[9], times_s, end }
    }

    fn refused(user: u32, due_s: f64, after_s: f64) -> Asked {
        let (done_s, end) = (due_s + after_s, End::Refused(String::new()));
        Asked { user, gateway: 0, due_s, prompt_work: 0, times_s: Vec::new(), done_s, end }
    }

    /// For a minute ten light users a second are answered, and one heavy user is refused as often.
    /// Gives the figures that are missed once each request has had a `change`.
    fn missed(change: impl Fn(Asked) -> Asked) -> Vec<&'static str> {
        let pair = |it: u32| {
            let due_s = f64::from(it) / 10.0;
            [answered(it + 1, due_s, IDLE), refused(HEAVY, due_s, 0.5)]
        };
        let asked: Vec<_> = (0..600).flat_map(pair).map(change).collect();
        let figures = always(&asked).into_iter().chain(overload(&asked, 0.0..60.0, 100.0, IDLE));
        figures.filter(|it| !it.holds()).map(|it| it.name).collect()
    }

    #[test]
    fn each_way_to_fail_in_an_overload_misses_its_own_figure() {
        let misses = |word: &str, change: &dyn Fn(Asked) -> Asked| {
            let missed = missed(change);
            assert!(missed.len() == 1 && missed[0].contains(word), "{word}: {missed:?}");
        };
        assert_eq!(missed(|it| it), [""; 0]);
        let slowed = |waits| {
            move |it: Asked| if it.user == HEAVY { it } else { answered(it.user, it.due_s, waits) }
        };
        misses("first token", &slowed(Waits { first_s: 2.4, ..IDLE }));
        misses("gap", &slowed(Waits { gap_s: 0.26, ..IDLE }));
        let failed = || End::Failed(String::new());
        misses("broke off", &|it| if it.user == 7 { Asked { end: failed(), ..it } } else { it });
        let is_first = |it: &Asked| it.user == HEAVY && it.due_s == 0.0;
        misses("hung", &|it| if is_first(&it) { Asked { end: End::Hung, ..it } } else { it });
        misses("Retry-After", &|it| if is_first(&it) { Asked { end: failed(), ..it } } else { it });
        misses("after the overload", &|it| {
            if it.user == 600 { refused(600, 65.1, 0.1) } else { it }
        });
        misses("work", &|it| match it.user % 8 {
            1 => Asked { end: End::Answered(Box::default()), ..it },
            _ => it,
        });
        misses("within 2 s", &|it| {
            if it.user % 15 == 1 { refused(it.user, it.due_s, 2.1) } else { it }
        });
        misses("lightest", &|it| match it.user {
            HEAVY => Asked { user: 1000 + (it.due_s * 10.0).round() as u32, ..it },
            _ => Asked { user: HEAVY, ..it },
        });
    }

    #[test]
    fn only_a_wait_behind_the_users_own_request_at_that_gateway_is_excused() {
        let elsewhere = Asked { gateway: 1, ..refused(1, 1.0, 9.0) };
        let asked = [
            refused(1, 0.0, 9.0),
            refused(1, 0.5, 9.0),
            elsewhere,
            refused(2, 2.0, 9.0),
            refused(1, 3.0, 1.0),
            refused(1, 8.0, 9.0),
        ];
        let held: Vec<_> = not_behind_their_own(&asked).iter().map(|it| it.due_s).collect();
        assert_eq!(held, [0.0, 1.0, 2.0, 3.0, 8.0]);
    }
}
