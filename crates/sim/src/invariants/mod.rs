//! What has to hold in every history. Each invariant has a file, which reads nothing but the history.

/// Ends a check with a message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($message)+));
        }
    };
}

mod audits_are_not_cut_short;
mod bad_news_is_copied;
mod draws_hold_settlement;
mod ends_have_their_routes;
mod everything_resumes;
mod flags_taint;
mod hits_count_once;
mod hits_have_their_hops;
mod honest_are_never_flagged;
mod invitations_keep_their_hits;
mod labels_are_true;
mod lost_copies_are_replaced;
mod no_label_is_guessed;
mod replaced_keys_say_nothing;
mod revocations_hold;
mod saved_bans_return;
mod saved_hits_count;
mod saved_taints_are_shown;
mod starts_catch_up;
mod taints_stay;
mod unverified_never_rises;
mod verdicts_stay;
mod warnings_stand;

use serde::{Deserialize, Serialize};

use crate::history::History;

/// An invariant that a history breaks.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// The name of its file.
    pub invariant: String,
    pub what: String,
}

/// Gives the first invariant that `history` breaks.
pub fn check(history: &History) -> Result<(), Violation> {
    macro_rules! in_turn {
        ($($name:ident),+ $(,)?) => {$(
            let named = |what| Violation { invariant: stringify!($name).into(), what };
            $name::check(history).map_err(named)?;
        )+};
    }
    in_turn!(
        // Promise 1.
        honest_are_never_flagged,
        hits_count_once,
        hits_have_their_hops,
        invitations_keep_their_hits,
        replaced_keys_say_nothing,
        // Promise 3.
        verdicts_stay,
        // Promise 4: nothing is guessed.
        starts_catch_up,
        no_label_is_guessed,
        // Labels, draws and revocations.
        taints_stay,
        unverified_never_rises,
        flags_taint,
        ends_have_their_routes,
        labels_are_true,
        audits_are_not_cut_short,
        draws_hold_settlement,
        revocations_hold,
        warnings_stand,
        // Promise 4: delayed is not dropped.
        bad_news_is_copied,
        saved_hits_count,
        saved_taints_are_shown,
        saved_bans_return,
        everything_resumes,
        lost_copies_are_replaced,
    );
    Ok(())
}
