//! The numbers that the classifier is given for one hop. NaN stands for "there is none".

use serde::Serialize;

use super::{
    content::Content,
    history::{Around, Past},
    tap::{Follows, TappedHop},
};

/// How many earlier hops are searched for a twin or a near copy.
const SEARCHED: usize = 1024;

/// Lengths that differ by at most these shares are twins, near neighbours and far ones.
const NEIGHBOURS: [f64; 3] = [0.0, 0.04, 0.2];

/// Which features the classifier gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Clues {
    /// Sizes with their twins and neighbours, class, gaps, local rate, source, route and ids.
    Traffic,
    /// The same without the class, the longest gap between tokens and most twins and neighbours, and held out by time even where a
    /// trace is looped. Earlier versions judged by this.
    OldTraffic,
    /// Exact and near repeats.
    Repeats,
    /// Statistics of the values.
    Content,
    /// Traffic, repeats and content together.
    Everything,
}

impl Clues {
    /// The first two need no tensors.
    pub(super) const ALL: [Self; 5] =
        [Self::Traffic, Self::OldTraffic, Self::Repeats, Self::Content, Self::Everything];
}

/// One hop and what its coalition knew by then.
pub(super) struct Case<'a> {
    pub hop: &'a TappedHop,
    pub past: Past<'a>,
    /// A gift that no real volunteer gets: the labels of earlier attempts, to show up any timetable.
    pub is_canary: &'a dyn Fn(&TappedHop) -> bool,
}

impl Case<'_> {
    pub(super) fn features(&self, clues: Clues) -> Vec<f64> {
        match clues {
            Clues::Traffic => {
                let likeness = [&self.past.stream, &self.past.stage].map(|a| self.likeness(a));
                let mut more =
                    vec![u8::from(self.hop.is_exact).into(), self.hop.longest_gap_us as f64];
                more.extend(self.hop.guessed.features());
                [self.features(Clues::OldTraffic), likeness.concat(), more, self.turn()].concat()
            }
            Clues::OldTraffic => {
                let rhythm = [&self.past.stream, &self.past.stage].map(|a| self.rhythm(a)).concat();
                [self.size(), self.answer(), self.timing(), rhythm, self.source(), self.ids()]
                    .concat()
            }
            Clues::Repeats => self.repeats(),
            Clues::Content => self.content(),
            Clues::Everything => {
                [Clues::Traffic, Clues::Repeats, Clues::Content].map(|c| self.features(c)).concat()
            }
        }
    }

    fn size(&self) -> Vec<f64> {
        let (rows, stream) = (f64::from(self.hop.rows), &self.past.stream);
        let beside = |other: Option<&TappedHop>| or_nan(other.map(|o| rows / f64::from(o.rows)));
        let rank = |count| mean(stream.latest(count).map(|other| other.rows < self.hop.rows));
        let is_twin = |other: &TappedHop| other.rows == self.hop.rows;
        let twin = stream.latest(SEARCHED).position(is_twin);
        // Whether sizes like this one have lately been more common than they are in the long run.
        let band = |hop: &TappedHop| u64::from(hop.rows.max(1)).pow(2).ilog2();
        let share = |count| mean(stream.latest(count).map(|other| band(other) == band(self.hop)));
        let usual = share(4 * SEARCHED);
        let excess = |count| (share(count) - usual) / usual.sqrt();
        vec![
            excess(32),
            excess(256),
            rows,
            rows % 2.0,
            self.hop.value_bytes[0].into(),
            self.hop.value_bytes[1].into(),
            beside(stream.back(1)),
            beside(stream.back(2)),
            rank(16),
            rank(256),
            or_nan(twin.map(|steps| steps as f64)),
            mean(stream.latest(32).map(is_twin)),
            mean(stream.latest(SEARCHED).map(is_twin)),
        ]
    }

    /// How a session went on after its prompt. The stand-in's has no such part.
    fn answer(&self) -> Vec<f64> {
        let (hop, stream) = (self.hop, &self.past.stream);
        let Some(later_us) = hop.later_us else { return vec![f64::NAN; 10] };
        let [first_us, last_us, closed_us] = later_us.map(|it| it as f64 - hop.at_us as f64);
        let tokens = f64::from(hop.tokens);
        let is_twin = |other: &TappedHop| (other.rows, other.tokens) == (hop.rows, hop.tokens);
        vec![
            tokens,
            tokens / f64::from(hop.rows),
            mean(stream.latest(256).map(|other| other.tokens < hop.tokens)),
            mean(stream.latest(SEARCHED).map(|other| other.tokens == hop.tokens)),
            or_nan(stream.latest(SEARCHED).position(is_twin).map(|steps| steps as f64)),
            first_us,
            first_us / f64::from(hop.rows),
            (last_us - first_us) / (tokens - 1.0).max(1.0),
            closed_us,
            closed_us - last_us,
        ]
    }

    /// How a later turn follows the one before it.
    fn turn(&self) -> Vec<f64> {
        let Some(Follows { reused, earlier, pause_us, turns, .. }) = self.hop.follows else {
            return vec![f64::NAN; 10];
        };
        let [reused, prompt, tokens, rows, turns] =
            [reused, earlier[0], earlier[1], self.hop.rows, turns].map(f64::from);
        let (pause_us, all) = (pause_us as f64, prompt + tokens);
        let lengths =
            [reused, prompt, tokens, rows - reused, rows - all, all - reused, reused - prompt];
        [&lengths[..], &[turns, pause_us, pause_us / (tokens + 1.0)]].concat()
    }

    /// How near other sessions come to this one: in the prompt's length, the answer's, and both.
    fn likeness(&self, around: &Around) -> Vec<f64> {
        let apart = |a: u32, b: u32| f64::from(a.abs_diff(b)) / f64::from(a.max(b).max(1));
        let distances = |other: &TappedHop| {
            let (prompt, answer) =
                (apart(other.rows, self.hop.rows), apart(other.tokens, self.hop.tokens));
            [prompt, answer, prompt.max(answer)]
        };
        let before: Vec<_> = around.latest(SEARCHED).map(distances).collect();
        let after: Vec<_> = around.after.iter().map(|other| distances(other)).collect();
        let mut features = Vec::new();
        for length in 0..3 {
            let latest = |count| before.iter().take(count).map(|it| it[length]);
            features.extend([4, 32, SEARCHED].map(|count| latest(count).fold(f64::NAN, f64::min)));
            features.push(after.iter().map(|it| it[length]).fold(f64::NAN, f64::min));
            for reach in NEIGHBOURS {
                let are_near = |count| latest(count).map(|distance| distance <= reach);
                features
                    .push(or_nan(are_near(SEARCHED).position(|it| it).map(|steps| steps as f64)));
                features.extend([16, 128, SEARCHED].map(|count| mean(are_near(count))));
            }
        }
        // A later turn's prompt holds an earlier session, and a little more.
        let added = |other: &TappedHop| self.hop.rows.checked_sub(other.rows + other.tokens + 1);
        let least_added = |count| around.latest(count).filter_map(added).min().map(f64::from);
        features.extend([16, 256].map(|count| or_nan(least_added(count))));
        features
    }

    fn timing(&self) -> Vec<f64> {
        let hop = self.hop;
        let mut features = [&self.past.stream, &self.past.stage].map(|a| self.gaps(a)).concat();
        let offsets_ms = self.past.issued.iter().map(|t| t.issued_ms as i64 - hop.issued_ms as i64);
        for range in [0..=0, -1..=-1, -4..=-1, -16..=-1, -128..=-1, 1..=1, 1..=4, 1..=16] {
            features.push(offsets_ms.clone().filter(|ms| range.contains(ms)).count() as f64);
        }
        features.extend([
            or_nan(offsets_ms.clone().filter(|ms| *ms < 0).max().map(|ms| ms as f64)),
            or_nan(offsets_ms.filter(|ms| *ms > 0).min().map(|ms| ms as f64)),
            hop.at_us as f64 - hop.issued_ms as f64 * 1e3,
            (hop.signed_us - hop.at_us) as f64,
            // Timers tick on round numbers.
            (hop.at_us % 1000) as f64,
            (hop.issued_ms % 10) as f64,
            (hop.issued_ms % 1000) as f64,
        ]);
        features
    }

    /// The time taken by the last 1, 2, 4 ... hops gives the local rate at every scale.
    fn gaps(&self, around: &Around) -> Vec<f64> {
        let since = |steps| or_nan(around.back(steps).map(|o| (self.hop.at_us - o.at_us) as f64));
        let mut features = [1, 2, 4, 8, 32, 128, 1024].map(since).to_vec();
        features.extend([
            since(2) - since(1),
            since(1) / since(8),
            since(1) / since(128),
            since(8) / since(128),
            or_nan(around.after.first().map(|next| (next.at_us - self.hop.at_us) as f64)),
            or_nan(around.after.get(1).map(|next| (next.at_us - self.hop.at_us) as f64)),
            around.after.len() as f64,
        ]);
        features
    }

    /// Where this hop falls in the beat of the last canaries, by the clock and by count. The earlier turns of its own
    /// conversation are left out: they had its coin, so their labels are its own.
    fn rhythm(&self, around: &Around) -> Vec<f64> {
        let counts = |other: &TappedHop| other.input != self.hop.input && (self.is_canary)(other);
        let hops = around.latest(SEARCHED).zip(1..).filter(|(other, _)| counts(other));
        let ago = hops.map(|(other, steps)| [(self.hop.at_us - other.at_us) as f64, steps.into()]);
        let ago: Vec<[f64; 2]> = ago.take(8).collect();
        let off_beat = |unit: usize| {
            let intervals = ago.windows(2).map(|pair| pair[1][unit] - pair[0][unit]);
            let beats =
                or_nan(ago.first().map(|last| last[unit])) / intervals.fold(f64::NAN, f64::min);
            (beats - beats.round().max(1.0)).abs()
        };
        vec![off_beat(0), off_beat(1)]
    }

    fn source(&self) -> Vec<f64> {
        let (hop, stream) = (self.hop, &self.past.stream);
        let same_route = |other: &TappedHop| other.route == hop.route;
        let mut features = hop.route.into_iter().map(f64::from).collect::<Vec<_>>();
        features.extend([
            hop.gateway.into(),
            hop.position.into(),
            mean(self.past.stage.latest(64).map(|other| other.gateway == hop.gateway)),
            mean(stream.latest(64).map(same_route)),
            or_nan(stream.latest(SEARCHED).position(same_route).map(|steps| steps as f64)),
        ]);
        features
    }

    fn ids(&self) -> Vec<f64> {
        let id = self.hop.request;
        let step = self.past.stream.back(1).map(|last| f64::from((id ^ last.request).count_ones()));
        vec![(id >> 56) as f64, (id & 0xff) as f64, id.count_ones().into(), or_nan(step)]
    }

    fn repeats(&self) -> Vec<f64> {
        let (own, same) = (&self.hop.content, self.past.same_input);
        let others = self.past.stage.latest(SEARCHED).map(|other| &other.content);
        let nearest = |bits: &mut dyn Iterator<Item = u64>| {
            or_nan(bits.map(u64::count_ones).min().map(f64::from))
        };
        let scales = others.clone().map(|other| (other.statistics[0] - own.statistics[0]).abs());
        vec![
            same.len() as f64,
            or_nan(same.last().map(|last| (self.hop.at_us - last.at_us) as f64)),
            nearest(&mut others.clone().map(|other| other.signs ^ own.signs)),
            nearest(&mut others.map(|other| other.sizes ^ own.sizes)),
            scales.fold(f32::NAN, f32::min).into(),
        ]
    }

    fn content(&self) -> Vec<f64> {
        let Content { statistics, totals, .. } = self.hop.content;
        let form = [self.hop.position, self.hop.value_bytes[0], self.hop.value_bytes[1]];
        let all = statistics.into_iter().chain(totals).chain(form.map(f32::from));
        all.map(f64::from).chain([self.hop.rows.into()]).collect()
    }
}

fn or_nan(value: Option<f64>) -> f64 {
    value.unwrap_or(f64::NAN)
}

fn mean(tests: impl Iterator<Item = bool>) -> f64 {
    let (passed, all) =
        tests.fold((0, 0), |(passed, all), test| (passed + u32::from(test), all + 1));
    f64::from(passed) / f64::from(all)
}

#[cfg(test)]
mod tests {
    use super::{super::history::History, *};

    /// Of the last of twelve hops, which have these inputs in turn. Those with the `canary`'s are canaries.
    fn features(inputs: u64, canary: Option<u64>) -> Vec<u64> {
        let hop = |it: u64| TappedHop {
            at_us: 100 * it,
            signed_us: 100 * it,
            request: it,
            input: it % inputs,
            route: [0].into_iter().collect(),
            ..Default::default()
        };
        let hops = Vec::from_iter((1..=12).map(hop));
        let (history, is_canary) =
            (History::new(&hops), &|it: &TappedHop| Some(it.input) == canary);
        let case = Case { hop: &hops[11], past: history.past(&hops[11]), is_canary };
        case.features(Clues::Everything).into_iter().map(f64::to_bits).collect()
    }

    #[test]
    fn the_classifier_is_told_the_labels_of_other_conversations_and_not_that_of_its_own() {
        assert_eq!(features(3, Some(0)), features(3, None));
        assert_ne!(features(3, Some(1)), features(3, None));
    }
}
