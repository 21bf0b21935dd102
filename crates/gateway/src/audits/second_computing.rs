//! The check of an answer whose place a canary took. Trusted machines computed it, but only once, so they do so again.
//!
//! Invariants:
//! - It is called wrong only if two further computations differ from it, and the last of those used no cache.
//! - For a user who waits for the check it begins as soon as the reference has written the answer, which is long before
//!   the canary ends. So it does not delay the canary's audit, which takes as long as a real answer's check.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use hearthmesh_model::{Matrix, Model, Tensor};
use hearthmesh_protocol::displaced::Again;
use tokio::{
    sync::{Notify, OnceCell, SetOnce},
    task::spawn_blocking,
};

use super::auditors::Auditors;
use crate::{
    answers::AnswerBook,
    reference::{LastRows, Trace},
};

/// For the stand-in's inputs. A language model's tokens are few.
const INPUT_BYTES_MAX: usize = 32 << 20;

/// What computes it again: this gateway for the stand-in, and otherwise its auditors.
pub(super) type Computers<'a> = (&'a Model, &'a Auditors);

/// All stages of the stand-in, by the reference. Blocks.
pub(crate) fn run_stand_in(model: &Model, x: Matrix) -> Matrix {
    (0..model.stages()).fold(x, |x, position| model.reference(position, &x))
}

/// What one session of a displaced answer came of.
enum Origin {
    /// Of a user's, with so many rows of a declared prefix.
    Language {
        trace: Arc<SetOnce<Trace>>,
        user: u64,
        shared_rows: u32,
    },
    StandIn {
        input: Tensor,
        output: LastRows,
    },
}

/// One session of a displaced answer.
pub(crate) struct Displaced {
    origin: Origin,
    is_right: OnceCell<bool>,
}

impl Displaced {
    pub(crate) fn of_language(
        trace: Arc<SetOnce<Trace>>,
        (user, shared_rows): (u64, u32),
    ) -> Arc<Self> {
        Self::of(Origin::Language { trace, user, shared_rows })
    }

    pub(crate) fn of_stand_in(input: Tensor, answer: &Tensor) -> Arc<Self> {
        let mut output = LastRows::default();
        output.add(answer);
        Self::of(Origin::StandIn { input, output })
    }

    fn of(origin: Origin) -> Arc<Self> {
        Arc::new(Self { origin, is_right: OnceCell::new() })
    }

    /// Computes it again, unless that has been done. None if no auditor can.
    pub(crate) async fn is_right(&self, by: Computers<'_>) -> Option<bool> {
        let compare = async || {
            let is_right = self.comes_out_the_same(by, true).await.ok_or(())?
                || self.comes_out_the_same(by, false).await.ok_or(())?;
            if !is_right {
                tracing::error!(
                    "a displaced answer was wrong; test the memory of gateways and auditors"
                );
            }
            Ok::<_, ()>(is_right)
        };
        self.is_right.get_or_try_init(compare).await.ok().copied()
    }

    async fn comes_out_the_same(&self, by: Computers<'_>, may_use_cache: bool) -> Option<bool> {
        let (model, auditors, stages) = (by.0.clone(), by.1, 0..by.0.stages());
        match &self.origin {
            Origin::StandIn { input, output } => {
                let input = input.clone();
                let again = spawn_blocking(move || run_stand_in(&model, input.unpack()).into());
                Some(output.are_in(&again.await.ok()?))
            }
            &Origin::Language { ref trace, user, shared_rows } => {
                let Trace { tokens, output, conversation } = trace.wait().await;
                let (tokens, first_row) = (tokens.clone(), tokens.len() - output.count());
                if tokens.is_empty() {
                    return Some(true);
                }
                let input =
                    spawn_blocking(move || model.language()?.try_input(&tokens)).await.ok()??;
                let conversation = *conversation;
                let again = if may_use_cache {
                    let again = Again { stages, input, first_row, user, conversation, shared_rows };
                    auditors.compute_again(again).await?
                } else {
                    let among = (conversation as usize + 1, &[][..]);
                    auditors.reference(among, input, (stages.end, Some(user))).await?
                };
                Some(output.are_in(&again))
            }
        }
    }

    fn input_bytes(&self) -> usize {
        match &self.origin {
            Origin::StandIn { input, .. } => input.bytes().len(),
            Origin::Language { .. } => 0,
        }
    }
}

/// The sessions of the displaced answers that can still be checked.
#[derive(Default)]
pub(crate) struct DisplacedAnswers {
    sessions: BTreeMap<u64, Vec<Arc<Displaced>>>,
    input_bytes: usize,
    /// Those that are being checked, for as long as that lasts.
    checks: Vec<Weak<u64>>,
}

/// The check of one answer. That is at stake until this is dropped.
pub(crate) struct SecondComputing {
    answer: Arc<u64>,
    sessions: Vec<Arc<Displaced>>,
}

impl DisplacedAnswers {
    pub(crate) fn add(&mut self, answer: u64, sessions: Vec<Arc<Displaced>>) {
        if !sessions.is_empty() {
            self.input_bytes += sessions.iter().map(|it| it.input_bytes()).sum::<usize>();
            self.sessions.insert(answer, sessions);
        }
    }

    /// Lets go of the oldest, if they are not `remembered` or take too much room.
    pub(crate) fn tidy(&mut self, is_remembered: impl Fn(u64) -> bool) {
        self.checks.retain(|it| it.strong_count() > 0);
        while let Some(oldest) = self.sessions.first_entry()
            && (self.input_bytes > INPUT_BYTES_MAX || !is_remembered(*oldest.key()))
        {
            self.input_bytes -= oldest.remove().iter().map(|it| it.input_bytes()).sum::<usize>();
        }
    }

    /// None if it was not displaced, or is too old.
    pub(crate) fn begin_check(&mut self, answer: u64) -> Option<SecondComputing> {
        let (sessions, answer) = (self.sessions.get(&answer)?.clone(), Arc::new(answer));
        self.checks.push(Arc::downgrade(&answer));
        Some(SecondComputing { answer, sessions })
    }

    /// The answers that such checks may yet taint.
    pub(super) fn at_stake(&self) -> impl Iterator<Item = u64> {
        self.checks.iter().filter_map(|it| Some(*it.upgrade()?))
    }
}

impl SecondComputing {
    /// Whether all of the answer is right, and otherwise taints it. None if no auditor can say.
    pub(crate) async fn run(
        self,
        (book, committed): (&AnswerBook, &Notify),
        by: Computers<'_>,
    ) -> Option<bool> {
        let answer = book.with(|book, _| book.id_of(*self.answer));
        while let next = committed.notified()
            && !book.with(|book, now_ms| book.reopen(now_ms, &[answer]))
        {
            next.await;
        }
        let all = futures::future::join_all(self.sessions.iter().map(|it| it.is_right(by))).await;
        if all.contains(&Some(false)) {
            book.taint(answer);
            return Some(false);
        }
        (!all.contains(&None)).then_some(true)
    }
}
