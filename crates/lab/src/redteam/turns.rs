//! Which turn of its conversation each attempt is, going by the rows that the first stage was sent.
//!
//! A later turn is sent whole if its volunteers cannot take over the rows of the turn before, and so is every retry.
//! Both then have the first input of their conversation, as a replay of it would.

use std::hash::BuildHasher;

use hearthmesh_dispatch::CHUNK_ROWS_MIN;
use hearthmesh_protocol::STEP_ROWS_MAX;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{
    replays::RETRIES_MS,
    tap::{Follows, TappedHop, Texts},
};

/// A drill could use up all turns that add fewer rows.
const NEW_ROWS_MIN: u32 = 2;

/// Sets the `turn` of all `hops`. Those of the first stage also learn what they `added`,
/// and what they follow if they were sent whole.
pub(super) fn link(hops: &mut [TappedHop], texts: &Texts) {
    let mut by_input = FxHashMap::<u64, Vec<(TappedHop, &[u32])>>::default();
    let mut turns = FxHashMap::default();
    let carriers = carriers(hops, texts);
    let is_placed = |hop: &TappedHop| hop.position == 0 && !carriers.contains_key(&hop.request);
    let mut firsts = Vec::from_iter(hops.iter_mut().filter(|hop| is_placed(hop)));
    // As they were sent. A volunteer that has stalled may begin an attempt after its retry, which takes over no rows.
    firsts.sort_by_key(|hop| (hop.issued_ms, hop.follows.is_none()));
    for hop in firsts {
        let Some(text) = texts.get(&hop.request) else { continue };
        let Some(prompt) = text.get(..hop.rows as usize) else { continue };
        let earlier = by_input.entry(hop.input).or_default();
        let shared = |text: &[u32]| text.iter().zip(prompt).take_while(|(a, b)| a == b).count();
        let nearest = earlier.iter().map(|(it, text)| (it, shared(text) as u32));
        if let (None, Some((nearest, shared))) = (hop.follows, nearest.max_by_key(|it| it.1)) {
            // A retry may have one row more, that of the last token that was picked.
            if shared > nearest.rows && hop.rows > shared + 1 {
                hop.follows = Some(Follows::new(nearest, 0, hop.at_us));
                hop.known_rows = shared;
            } else {
                hop.turn = nearest.turn;
            }
        }
        if hop.follows.is_some() {
            hop.turn = Some(hop.request);
        }
        hop.added = added(hop, prompt);
        turns.extend(hop.turn.map(|turn| (hop.request, turn)));
        earlier.push((*hop, text));
    }
    for hop in hops {
        let request = carriers.get(&hop.request).unwrap_or(&hop.request);
        hop.turn = turns.get(request).copied().or(hop.follows.map(|_| hop.request));
    }
}

/// The rows of a whole prompt that broke off may all be an earlier turn's, and do not show which turn it is. So for each such
/// request, this gives the nearest one in which the same gateway took those rows as far as a token.
fn carriers(hops: &[TappedHop], texts: &Texts) -> FxHashMap<u64, u64> {
    let firsts = hops.iter().filter(|hop| hop.position == 0).filter_map(|hop| {
        let text = texts.get(&hop.request)?;
        Some(((hop.gateway, text.get(..STEP_ROWS_MAX as usize)?), hop, text))
    });
    let mut answered = FxHashMap::<_, Vec<_>>::default();
    for (start, hop, text) in firsts.clone().filter(|it| it.1.tokens > 0) {
        answered.entry(start).or_default().push((hop, text));
    }
    let broken_off = firsts.filter(|(_, hop, _)| hop.tokens == 0 && hop.follows.is_none());
    let carried = broken_off.filter_map(|(start, hop, text)| {
        let apart_ms = |other: &TappedHop| other.issued_ms.abs_diff(hop.issued_ms);
        let near = answered.get(&start)?.iter().filter(|it| apart_ms(it.0) <= RETRIES_MS);
        let (carrier, _) =
            near.filter(|it| it.1.starts_with(text)).min_by_key(|it| apart_ms(it.0))?;
        Some((hop.request, carrier.request))
    });
    carried.collect()
}

/// See [`TappedHop::added`].
fn added(hop: &TappedHop, prompt: &[u32]) -> Option<u64> {
    let rows = (hop.rows - hop.known_rows).min(STEP_ROWS_MAX);
    // Short chunks of a prompt that then broke off may hold nothing but the chat template.
    let may_be_cut = hop.tokens == 0 && rows < STEP_ROWS_MAX && rows.is_multiple_of(CHUNK_ROWS_MIN);
    let new = &prompt[hop.known_rows as usize..][..rows as usize];
    (rows >= NEW_ROWS_MIN && !may_be_cut).then(|| FxBuildHasher.hash_one(new))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::{
        super::replays::{is_later_turn_replayed, is_replayed},
        *,
    };

    /// Each of 100 canaries and 1,000 users' conversations is sent whole with all these `prompts`, and is given 10 tokens
    /// each time, which count on from the prompt's last row. Rows from 5,000 on are the same in all conversations.
    fn finds_a_replay(prompts: &[&[Range<u32>]]) -> bool {
        finds_one_if(prompts, true)
    }

    fn finds_one_if(prompts: &[&[Range<u32>]], is_first_stage_tapped: bool) -> bool {
        let (mut hops, mut texts) = (Vec::new(), Texts::default());
        for (input, prompt) in (0..1_100).flat_map(|it| prompts.iter().map(move |one| (it, one))) {
            let mut text = Vec::from_iter(prompt.iter().cloned().flatten());
            let (request, rows, last) = (hops.len() as u64, text.len(), text[text.len() - 1]);
            text.extend(last + 1..=last + 10);
            text.iter_mut().filter(|it| **it < 5_000).for_each(|it| *it += 10_000 * input as u32);
            texts.extend(is_first_stage_tapped.then_some((request, text)));
            let rows = rows as u32;
            hops.push(TappedHop { request, input, rows, tokens: 10, ..Default::default() });
        }
        link(&mut hops, &texts);
        let sent = (0..1_000).map(|it| (it, 1)).collect();
        is_replayed(&Vec::from_iter(&hops), &sent, false) || is_later_turn_replayed(&hops, &sent)
    }

    const FIRST: &[Range<u32>] = &[0..128, 128..200];
    const SECOND: &[Range<u32>] = &[0..210, 1_000..1_050];

    #[test]
    fn a_later_turn_that_is_sent_whole_is_no_replay_and_nor_is_its_retry() {
        assert!(!finds_a_replay(&[FIRST, SECOND]));
        assert!(!finds_a_replay(&[FIRST, SECOND, &[0..210, 1_000..1_061]]));
        assert!(!finds_a_replay(&[FIRST, SECOND, &[0..210, 1_000..1_055, 2_000..2_050]]));
    }

    #[test]
    #[should_panic(expected = "it passes for a replay")]
    fn known_issue_2045_a_later_turn_that_passes_no_tapped_first_stage_is_taken_for_one() {
        assert!(!finds_one_if(&[FIRST, SECOND], false), "it passes for a replay");
    }

    #[test]
    fn an_old_canary_that_is_only_made_longer_or_goes_on_twice_is_a_replay() {
        assert!(finds_a_replay(&[FIRST, FIRST]));
        assert!(finds_a_replay(&[FIRST, &[0..200, 1_000..1_050]]));
        assert!(finds_a_replay(&[FIRST, SECOND, SECOND]));
        assert!(finds_a_replay(&[FIRST, SECOND, &[0..210, 2_000..2_070]]));
    }

    /// Each of 100 canaries is sent whole so often: by that gateway, with the first so many rows of its conversation, and for
    /// so many tokens. So is each of 1,000 users' conversations.
    fn finds_one_among(attempts: &[(u16, u32, u32)]) -> bool {
        let (mut hops, mut texts) = (Vec::new(), Texts::default());
        for input in 0..1_100 {
            for &(gateway, rows, tokens) in attempts {
                let (request, issued_ms) = (hops.len() as u64, 100 * hops.len() as u64);
                texts.insert(
                    request,
                    (10_000 * input as u32..).take((rows + tokens) as _).collect(),
                );
                let hop = TappedHop { request, issued_ms, input, gateway, ..Default::default() };
                hops.push(TappedHop { rows, tokens, ..hop });
            }
        }
        link(&mut hops, &texts);
        let sent = (0..1_000).map(|it| (it, 1)).collect();
        is_replayed(&Vec::from_iter(&hops), &sent, false) || is_later_turn_replayed(&hops, &sent)
    }

    #[test]
    fn a_moved_turn_that_breaks_off_in_its_old_rows_is_no_replay_if_its_gateway_then_adds_new_ones()
    {
        assert!(!finds_one_among(&[(0, 200, 10), (1, 128, 0), (1, 260, 10)]));
        assert!(finds_one_among(&[(0, 200, 10), (1, 128, 0)]));
        assert!(finds_one_among(&[(0, 200, 10), (1, 128, 0), (1, 200, 10)]));
        assert!(finds_one_among(&[(0, 200, 10), (1, 128, 0), (2, 260, 10)]));
    }

    /// A canary's second turn comes whole, and then on the first turn's caches. Their tickets have these dates.
    fn is_replayed_if_issued_at([whole_ms, resumed_ms]: [u64; 2]) -> bool {
        let first = TappedHop { input: 7, rows: 200, tokens: 10, ..Default::default() };
        let whole = TappedHop { request: 1, rows: 260, issued_ms: whole_ms, ..first };
        let follows = Some(Follows::new(&first, 210, 0));
        let resumed =
            TappedHop { request: 2, issued_ms: resumed_ms, follows, known_rows: 210, ..whole };
        let texts = [(0, 210), (1, 270), (2, 260)].map(|(it, rows)| (it, (0..rows).collect()));
        let mut hops = [first, whole, resumed];
        link(&mut hops, &texts.into_iter().collect());
        is_later_turn_replayed(&hops, &Default::default())
    }

    #[test]
    fn a_retry_that_overtakes_its_attempt_is_no_replay_and_a_turn_that_is_sent_again_is() {
        assert!(!is_replayed_if_issued_at([900, 100]) && !is_replayed_if_issued_at([100, 100]));
        assert!(is_replayed_if_issued_at([100, 900]));
    }

    #[test]
    fn a_later_turn_that_is_sent_whole_has_to_add_new_rows() {
        assert!(finds_a_replay(&[FIRST, &[0..210, 5_000..5_000 + NEW_ROWS_MIN]]));
    }
}
