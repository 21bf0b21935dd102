//! Lets a model write a token of its own that its mask bans, where the answer may still come to fit.
//!
//! Such tokens are [on trial](crate::language::grammar), and are held from the reader. If the model does not bring
//! them to a good end by itself, they are taken back. Their session ends there, and another goes on from
//! before them, as a later turn would, so volunteers and canaries meet nothing new.
//!
//! Invariant: an answer that would fit its schemas with no mask has the same tokens with one.

use std::mem::take;

use hearthmesh_text::{CallReader, Part, Pick};

use super::{Completion, Piece};
use crate::language::grammar::{Admission, Respelling, SEPARATORS};

/// Each costs a session. After so many, an answer has no more trials.
const TAKINGS_BACK_MAX: usize = 8;

/// A model that knows how to call may have to be led away from words, and to the tool that is forced.
const BANS_IN_CALL_MAX: usize = 2;

/// Whether a token is sure to stay in its answer.
#[derive(Clone, Debug, PartialEq)]
pub enum Standing {
    /// It does, unless it is on trial.
    Admitted(Admission),
    /// It has lost the trial of the tokens before it, and ends its session.
    Refuted,
}

impl Default for Standing {
    fn default() -> Self {
        Self::Admitted(Admission::default())
    }
}

/// One answer's trials.
#[derive(Clone, Default)]
pub(super) struct Trials {
    /// The released tokens that are on trial, perhaps after one that [awaits](Admission::awaits_the_next) them.
    held: Vec<Piece>,
    /// Where each lost one began.
    lost: Vec<usize>,
    /// In the order of their places.
    pub(super) bans: Vec<Ban>,
}

/// A place at which an answer has another token than the model's own.
#[derive(Clone)]
pub(super) struct Ban {
    pub(super) place: usize,
    /// That token says something else.
    pub(super) leads: bool,
}

impl Trials {
    /// Takes a released `piece`, and gives those that the reader may now have.
    pub(super) fn release(&mut self, piece: Piece) -> Vec<Piece> {
        let waiting = match &piece.standing {
            Standing::Admitted(it) if !it.is_on_trial => {
                usize::from(it.awaits_the_next && piece.finish.is_none())
            }
            _ => {
                self.held.push(piece);
                return Vec::new();
            }
        };
        self.held.push(piece);
        for at in 0..self.held.len() {
            respell_the_last(&mut self.held[..=at]);
        }
        self.held.drain(..self.held.len() - waiting).collect()
    }

    /// If the last of so many `released` tokens has lost a trial, forgets that trial's. Gives how many stay.
    pub(super) fn take_back(&mut self, released: usize) -> Option<usize> {
        self.held.last().filter(|it| it.standing == Standing::Refuted)?;
        let stays = |it: &Piece| matches!(&it.standing, Standing::Admitted(it) if !it.is_on_trial);
        let taken = self.held.split_off(self.held.partition_point(stays));
        Some(*self.lost.push_mut(released - taken.len()))
    }
}

/// Applies the respellings that the last of `pieces` has left. It then has the text of them all.
fn respell_the_last(pieces: &mut [Piece]) {
    let [earlier @ .., Piece { standing: Standing::Admitted(admission), text, .. }] = pieces else {
        return;
    };
    let (regrouping, respellings) = (admission.regrouping.take(), take(&mut admission.respellings));
    if regrouping.is_some() || !respellings.is_empty() {
        text.insert_str(0, &String::from_iter(earlier.iter_mut().map(|it| take(&mut it.text))));
        Respelling::apply(regrouping.as_slice(), text);
        Respelling::apply(&respellings, text);
    }
}

impl Completion {
    /// Makes the model's own token its next, if that is admitted, and else the one that `pick` has.
    pub(in crate::language) async fn choose(&mut self, mut pick: Pick) -> Piece {
        let place = self.picked();
        let in_call = pick.banned.and_then(|_| self.bans_in_call());
        // One that had to be led to a call has chosen no tool, nor any spelling.
        let is_own_call = matches!(in_call, Some([] | [Ban { leads: false, .. }]));
        let may_try = pick.banned.is_some_and(|it| self.may_try(it.0, in_call.is_some()));
        let own = pick.banned.filter(|_| may_try);
        let (mut admission, mut is_lost) = (Admission::default(), false);
        if let Some(grammar) = &mut self.grammar {
            admission.is_on_trial = grammar.reply().await.is_ok_and(|it| it.is_on_trial);
            if let Some((token, logprob)) = own
                && let Some(admitted) = grammar.admission(token).await
                && (is_own_call || !admitted.leaves_the_frame)
                && (self.trials.lost.len() < TAKINGS_BACK_MAX || !admitted.is_on_trial)
            {
                (pick, admission) = (Pick { token, logprob, banned: None, ..pick }, admitted);
            }
            let is_last = place + 1 >= self.settings.max_tokens;
            is_lost = admission.is_on_trial
                && (pick.banned.is_some() || (is_last && admission.is_hopeless));
            // An answer that is cut short keeps the model's own tokens, if they might have come to fit.
            admission.is_on_trial &= !is_last;
            admission.awaits_the_next = self.separator_in(pick.token) == Some(b',');
        }
        self.take(pick, if is_lost { Standing::Refuted } else { Standing::Admitted(admission) })
            .await
    }

    /// A model that had to be led to its JSON does not know the keys, and would invent them without end.
    /// Its numbers are still its own, and so is all in a call if it `knows_calls`.
    fn may_try(&self, token: u32, knows_calls: bool) -> bool {
        let (Trials { lost, bans, .. }, text) = (&self.trials, &self.shared.model.text);
        let is_numeral = |token: u32| {
            let shown = text.shown(token);
            shown.iter().any(u8::is_ascii_digit)
                || matches!(shown, [.., b'-'] | b"." | [b'e' | b'E'] | [b'e' | b'E', b'+'])
        };
        let is_at_a_number =
            is_numeral(token) || self.separator_in(token).is_some() || self.is_on_trial();
        !lost.contains(&self.picked())
            && (is_at_a_number || knows_calls || !bans.iter().any(|it| it.leads))
    }

    /// The byte with which a next `token` ends, if that follows a digit and may be a separator in its number.
    fn separator_in(&self, token: u32) -> Option<u8> {
        let latest = self.tokens.last().into_iter().chain([&token]);
        let mut bytes = latest.flat_map(|it| self.shared.model.text.shown(*it)).rev();
        let last = bytes.next().filter(|it| SEPARATORS.contains(it))?;
        bytes.next().filter(|it| it.is_ascii_digit()).and(Some(*last))
    }

    /// The bans in the call that is being written, or that may follow, if those are few.
    fn bans_in_call(&self) -> Option<&[Ban]> {
        let (allowed, text) = (&self.settings.allowed, &self.shared.model.text);
        let few_from = |start: usize| {
            let bans = &self.trials.bans;
            let since = &bans[bans.partition_point(|it| it.place < start)..];
            (since.len() <= BANS_IN_CALL_MAX && !allowed.tools.is_empty()).then_some(since)
        };
        // This saves a pass over the answer for each token of a model that is led all the way.
        few_from(self.picked().saturating_sub(BANS_IN_CALL_MAX + 1))?;
        let (mut reader, mut start) = (CallReader::new(text.calls(), allowed), 0);
        for (place, token) in self.tokens.iter().enumerate() {
            for part in reader.push(&String::from_utf8_lossy(text.shown(*token)), false) {
                match part {
                    Part::Argument(_) if !reader.is_in_arguments() => start = place + 1,
                    // The answer is JSON of its own schema.
                    Part::Words(_) if allowed.schema.is_some() => return None,
                    _ => {}
                }
            }
        }
        few_from(start)
    }

    fn is_on_trial(&self) -> bool {
        let latest = self.unreleased.back().map(|it| &it.0).or(self.trials.held.last());
        latest.is_some_and(|it| matches!(&it.standing, Standing::Admitted(it) if it.is_on_trial))
    }

    /// Whether `pick` says something else than the model would have. Blanks say nothing, nor does the
    /// fence that a model likes to put around its JSON. After a part of its own token, it can still say the rest.
    pub(super) fn leads(&self, pick: &Pick) -> bool {
        let text = &self.shared.model.text;
        pick.banned.is_some_and(|(own, _)| {
            let [own, taken] = [own, pick.token].map(|it| text.shown(it));
            let is_blank = |it: &[u8]| !it.is_empty() && it.trim_ascii().is_empty();
            let mut rest = own.iter().filter(|it| !it.is_ascii_whitespace());
            let mut part = taken.iter().filter(|it| !it.is_ascii_whitespace());
            !(is_blank(own)
                || is_blank(taken)
                || own.trim_ascii() == taken.trim_ascii()
                || (!taken.is_empty() && part.all(|it| rest.next() == Some(it)))
                || own.starts_with(b"``"))
        })
    }
}
