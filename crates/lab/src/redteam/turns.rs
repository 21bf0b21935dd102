//! Which turn of its conversation each attempt is, going by the rows that the first stage was sent.
//!
//! A later turn is sent whole if its volunteers cannot take over the rows of the turn before, and so is every retry.
//! Both then have the first input of their conversation, as a replay of it would.

use std::hash::BuildHasher;

use hearthmesh_dispatch::CHUNK_ROWS_MIN;
use hearthmesh_protocol::STEP_ROWS_MAX;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::tap::{Follows, TappedHop, Texts};

/// A drill could use up all turns that add fewer rows.
const NEW_ROWS_MIN: u32 = 2;

/// Sets the `turn` of all `hops`, which are in order of time. Those of the first stage also learn what they `added`,
/// and what they follow if they were sent whole.
pub(super) fn link(hops: &mut [TappedHop], texts: &Texts) {
    let mut by_input = FxHashMap::<u64, Vec<(TappedHop, &[u32])>>::default();
    let mut turns = FxHashMap::default();
    for hop in hops.iter_mut().filter(|hop| hop.position == 0) {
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
        hop.turn = turns.get(&hop.request).copied().or(hop.follows.map(|_| hop.request));
    }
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

    #[test]
    fn a_later_turn_that_is_sent_whole_has_to_add_new_rows() {
        assert!(finds_a_replay(&[FIRST, &[0..210, 5_000..5_000 + NEW_ROWS_MIN]]));
    }
}
