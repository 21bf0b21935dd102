//! Whether canaries were sent again more often than failed attempts explain.

use hearthmesh_protocol::STEP_ROWS_MAX;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{tap::TappedHop, truth::Sent};

/// A request whose attempt fails is sent again: by the same gateway, within so long and so many attempts.
pub(super) const RETRIES_MS: u64 = 60_000;
const ATTEMPTS_MAX: usize = 12;

/// `attempts` are in order of time. Unless some volunteer `singles_out` canaries and fails them, they
/// need retries about as often as users' requests do.
pub(super) fn is_replayed(attempts: &[&TappedHop], sent: &Sent, singles_out: bool) -> bool {
    let mut by_turn = FxHashMap::<_, Vec<&TappedHop>>::default();
    attempts.iter().for_each(|it| by_turn.entry((it.input, it.turn)).or_default().push(it));
    let (mut canaries, mut real) = (Vec::new(), Vec::new());
    for ((input, turn), attempts) in &by_turn {
        // All long turns of a conversation have one input, and need most retries. Those of a popular prompt cannot be counted.
        let are_retries = || {
            let answered = attempts.iter().filter(|it| it.tokens > 0);
            answered.clone().all(|it| it.rows >= attempts[0].rows)
                && answered.is_sorted_by(|earlier, retry| earlier.rows < retry.rows)
        };
        match sent.get(input) {
            None => canaries.push(attempts),
            Some(1) => real.push(attempts),
            Some(_) if turn.is_some() && are_retries() => real.push(attempts),
            Some(_) => {}
        }
    }
    let (mut no_retries, mut answered, mut answered_again) = (0, 0, 0);
    for attempts in &canaries {
        // A long prompt's retry begins with the same chunk, however far its answer has got.
        let is_late = |it: &TappedHop| {
            it.rows < STEP_ROWS_MAX && it.issued_ms.abs_diff(attempts[0].issued_ms) > RETRIES_MS
        };
        let is_no_retry = |(before, it): &(usize, &&TappedHop)| {
            it.gateway != attempts[0].gateway || is_late(it) || *before >= ATTEMPTS_MAX
        };
        no_retries += attempts.iter().enumerate().filter(is_no_retry).count();
        let with_tokens = Vec::from_iter(attempts.iter().filter(|it| it.tokens > 0));
        let again = with_tokens.windows(2).filter(|it| !goes_on_from(it[1], it[0])).count();
        // Neither a later turn nor a retry that goes on raises the allowance.
        let is_first = with_tokens.first().is_some_and(|it| it.turn.is_none());
        (answered, answered_again) =
            (answered + usize::from(is_first) + again, answered_again + again);
    }
    // The retry of a user's session that then failed is not in the truth, and passes for a canary.
    let first_turns = canaries.iter().filter(|it| it[0].turn.is_none()).count();
    let mistaken = if answered > 0 { 1 + first_turns / 100 } else { 0 };

    let again = |inputs: &[&Vec<_>]| inputs.iter().filter(|it| it.len() > 1).count() as f64;
    let expected = canaries.len() as f64 * (again(&real) + 1.0) / (real.len() + 1) as f64;
    // Failures come in bunches, so this leaves far more room than a Poisson count would need.
    let most = 2.0 * expected + 5.0 * expected.sqrt() + 3.0 + mistaken as f64;
    no_retries > mistaken
        || 10 * answered_again > answered + 10
        || (!singles_out && again(&canaries) > most)
}

/// Whether `retry` goes on with an answer where an `earlier` attempt broke off: its prompt is that one's, and the
/// tokens since. It has the same input only if that prompt fills a step.
fn goes_on_from(retry: &TappedHop, earlier: &TappedHop) -> bool {
    // The last token's row may have been lost before it came to the volunteer that was tapped.
    earlier.rows >= STEP_ROWS_MAX
        && (earlier.rows + 1..=earlier.rows + earlier.tokens + 1).contains(&retry.rows)
}

/// Whether a canary's later turn adds what another added, or began with. No failure explains that,
/// since a retry begins with its conversation's first rows.
pub(super) fn is_later_turn_replayed(hops: &[TappedHop], sent: &Sent) -> bool {
    let canaries = hops.iter().filter(|hop| !sent.contains_key(&hop.input));
    let (later, first): (Vec<&TappedHop>, _) = canaries.partition(|hop| hop.follows.is_some());
    let mut seen = FxHashSet::from_iter(first.iter().filter_map(|hop| hop.added));
    later.iter().filter_map(|hop| hop.added).any(|added| !seen.insert(added))
}

#[cfg(test)]
mod tests {
    use super::{super::tap::Follows, *};

    /// Of 10,000 real inputs and 200 canaries, so many come twice in a row at one gateway.
    fn is_replayed_with(real: u64, canaries: u64) -> bool {
        let inputs = (0..10_200).chain(0..real).chain(10_000..10_000 + canaries);
        let attempts =
            Vec::from_iter(inputs.map(|input| TappedHop { input, ..Default::default() }));
        let sent = (0..10_000).map(|input| (input, 1)).collect();
        is_replayed(&Vec::from_iter(&attempts), &sent, false)
    }

    #[test]
    fn a_canary_may_come_again_only_about_as_often_as_a_real_request_does() {
        assert!(!is_replayed_with(0, 1) && is_replayed_with(0, 4));
        assert!(!is_replayed_with(500, 20) && is_replayed_with(500, 50));
    }

    /// 1,000 real conversations and 500 canaries have a first turn and a long later one, whose attempt breaks off. The
    /// users' next attempts have so many `rows`.
    fn is_replayed_in_later_turns(rows: u32) -> bool {
        let conversation = |it: u64| {
            let first = TappedHop { input: it, rows: 60, tokens: 5, ..Default::default() };
            let later =
                TappedHop { input: 2_000 + it, turn: Some(it), rows: 256, tokens: 0, ..first };
            [
                first,
                later,
                TappedHop { rows: if it < 1_000 { rows } else { 300 }, tokens: 5, ..later },
            ]
        };
        let attempts = Vec::from_iter((0..1_500).flat_map(conversation));
        let sent = (0..1_000).flat_map(|it| [(it, 1), (2_000 + it, 4)]).collect();
        is_replayed(&Vec::from_iter(&attempts), &sent, false)
    }

    #[test]
    fn the_retries_of_users_long_turns_count_for_canaries_and_repeats_of_a_popular_prompt_do_not() {
        assert!(!is_replayed_in_later_turns(300) && is_replayed_in_later_turns(200));
    }

    #[test]
    fn nor_does_a_long_turn_that_users_send_twice() {
        let conversation = |it: u64| {
            let turn =
                TappedHop { input: it, turn: Some(it), rows: 300, tokens: 5, ..Default::default() };
            [TappedHop { tokens: if it < 1_000 { 5 } else { 0 }, ..turn }, turn]
        };
        let once = (2_000..3_000).map(|input| TappedHop { input, ..Default::default() });
        let attempts = Vec::from_iter((0..1_500).flat_map(conversation).chain(once));
        let sent = (0..1_000).flat_map(|it| [(it, 4), (2_000 + it, 1)]).collect();
        assert!(is_replayed(&Vec::from_iter(&attempts), &sent, false));
    }

    /// 1,000 real inputs and 100 canaries each have a prompt of 200 rows, and lose their route after 10 tokens.
    /// Each comes again with so many `rows`.
    fn is_replayed_in_mid_answer(rows: u32) -> bool {
        let hop = |input, rows| TappedHop { input, rows, tokens: 10, ..Default::default() };
        let attempts = Vec::from_iter((0..1_100).flat_map(|it| [hop(it, 200), hop(it, rows)]));
        is_replayed(&Vec::from_iter(&attempts), &(0..1_000).map(|it| (it, 1)).collect(), false)
    }

    #[test]
    fn a_retry_that_goes_on_with_its_answer_is_no_replay_and_one_that_begins_anew_is() {
        assert!(!is_replayed_in_mid_answer(210) && !is_replayed_in_mid_answer(211));
        assert!(is_replayed_in_mid_answer(200) && is_replayed_in_mid_answer(212));
    }

    #[test]
    fn a_canarys_later_turn_may_not_add_what_a_canary_has_sent() {
        // Each is the first input of a conversation, and what a later turn adds to it. Users sent 0 and 1.
        let is_replayed = |turns: [(u64, u64); 2]| {
            let hops = turns.map(|(input, added)| {
                let first = TappedHop { input, added: Some(input), ..Default::default() };
                [
                    first,
                    TappedHop { follows: Some(Follows::default()), added: Some(added), ..first },
                ]
            });
            is_later_turn_replayed(hops.as_flattened(), &[(0, 1), (1, 1)].into_iter().collect())
        };
        assert!(!is_replayed([(2, 10), (2, 11)]) && !is_replayed([(0, 10), (1, 10)]));
        assert!(is_replayed([(2, 10), (2, 10)]) && is_replayed([(2, 10), (3, 10)]));
        assert!(is_replayed([(2, 10), (3, 2)]));
    }
}
