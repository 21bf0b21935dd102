//! Writes the history. It sees each entry of the log as the first replica applies it, and notes every label and case
//! that changes. So each look-up that anybody could have made is checked, not only those that users did make.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use hearthmesh_judge::{Judge, Profile};
use hearthmesh_protocol::{Member, PublicKey, RequestId, Serial, Standing};
use hearthmesh_trust::{Fact, Label, Receipt, RunId, label};
use hearthmesh_verifier::StateMachine;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::history::{Answer, Case, Event, History, Hop, Moment, News, Shown, Source, is_good};

pub struct Observer {
    /// Is told of each new flag.
    pub flagged: Notify,
    began: Instant,
    narrates: bool,
    volunteers: Vec<PublicKey>,
    history: Mutex<History>,
    majority_ms: AtomicU64,
    answers: Mutex<Vec<Followed>>,
    ledger: Mutex<Committed>,
}

/// An answer, and what the ledger last said of it.
struct Followed {
    receipt: Receipt,
    label: Label,
    is_settled: bool,
    is_reopened: bool,
    is_good_unasked: bool,
}

/// What has been seen of the ledger since its last restore.
#[derive(Default)]
struct Committed {
    entries: u64,
    cases: Vec<Case>,
    news: BTreeSet<News>,
    ends: BTreeSet<Answer>,
}

impl Observer {
    pub fn new(volunteers: Vec<PublicKey>, narrates: bool) -> Self {
        Self {
            flagged: Notify::new(),
            began: Instant::now(),
            narrates,
            volunteers,
            history: Mutex::default(),
            majority_ms: AtomicU64::default(),
            answers: Mutex::default(),
            ledger: Mutex::default(),
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    pub fn moment(&self) -> Moment {
        self.history.lock().moment(self.now_ms())
    }

    pub fn log(&self, event: Event) {
        if self.narrates {
            eprintln!("{:>6} ms  {event:?}", self.now_ms());
        }
        self.history.lock().push(self.now_ms(), event);
    }

    pub fn take_history(&self) -> History {
        std::mem::take(&mut self.history.lock())
    }

    /// The latest time since which some replica has heard from a majority.
    pub fn majority_ms(&self) -> u64 {
        self.majority_ms.load(Relaxed).min(self.now_ms())
    }

    pub fn handle_majority(&self, since_ms: u64) {
        self.majority_ms.fetch_max(since_ms, Relaxed);
    }

    /// A gateway has begun an answer. Two that nothing in their receipts tells apart are one to the ledger, and here.
    pub fn handle_receipt(&self, receipt: Receipt) -> Answer {
        let mut answers = self.answers.lock();
        let same =
            answers.iter().position(|it| News::taint(it.receipt.id) == News::taint(receipt.id));
        let answer = same.unwrap_or(answers.len());
        answers.extend(same.is_none().then_some(Followed {
            receipt,
            label: Label::NotEnded,
            is_settled: false,
            is_reopened: false,
            is_good_unasked: false,
        }));
        self.log(Event::AnswerBegun { answer, id: receipt.id });
        answer
    }

    /// The one that a `run` has given this `number`.
    pub fn answer_of(&self, run: RunId, number: u64) -> Option<Answer> {
        let is_it = |it: &Followed| (it.receipt.id.run, it.receipt.id.number) == (run, number);
        self.answers.lock().iter().position(is_it)
    }

    pub fn answers(&self) -> usize {
        self.answers.lock().len()
    }

    pub fn receipt(&self, answer: Answer) -> Receipt {
        self.answers.lock()[answer].receipt
    }

    /// Whether the ledger has taken `news` since its last restore, or has no more use for it.
    pub fn is_committed(&self, news: News) -> bool {
        let ledger = self.ledger.lock();
        let mut flagged = ledger.cases.iter().filter(|it| it.standing == Some(Standing::Flagged));
        ledger.news.contains(&news)
            || flagged.any(|it| matches!(news, News::Hit(hop) if hop.volunteer == it.volunteer))
    }

    pub fn handle_restore(&self, backup: usize) {
        *self.ledger.lock() = Committed::default();
        self.log(Event::Restored(backup));
    }

    /// A replica has come to this `state` after so many `entries`, whose findings had these `hits`. Each is marked with
    /// whether listed keys vouched for it. The last entry opened the `draws` of these attempts.
    pub fn handle_entry(
        &self,
        entries: u64,
        state: &StateMachine,
        hits: &[(Hop, bool)],
        draws: impl Iterator<Item = RequestId>,
    ) {
        let ledger = &mut *self.ledger.lock();
        if entries <= ledger.entries {
            return;
        }
        ledger.entries = entries;
        draws.for_each(|it| self.log(Event::DrawTaken(it)));
        for &(hop, is_vouched_for) in hits {
            if ledger.news.insert(News::Hit(hop)) {
                self.log(Event::HitTaken { hop, is_vouched_for });
            }
        }
        for serial in state.judge.roster().register.revoked.keys() {
            if let Serial::Token(token) = *serial
                && ledger.news.insert(News::Revocation { token })
            {
                self.log(Event::Revoked { token });
            }
        }
        let cases =
            Vec::from_iter(self.volunteers.iter().map(|key| case_of(*key, &state.judge, hits)));
        for case in &cases {
            if !ledger.cases.iter().any(|before| *case == Case { hops: case.hops, ..*before }) {
                self.log(Event::CaseChanged(*case));
                if case.standing == Some(Standing::Flagged) {
                    self.flagged.notify_one();
                }
            }
        }
        ledger.cases = cases;
        self.note_labels(state, ledger);
    }

    fn note_labels(&self, state: &StateMachine, Committed { news, ends, .. }: &mut Committed) {
        for (answer, followed) in self.answers.lock().iter_mut().enumerate() {
            let reading = state.answers.read(&followed.receipt, state.judge.roster());
            let label = label(&followed.receipt, &reading);
            if std::mem::replace(&mut followed.label, label) != label {
                let (asked, majority_ms) = (self.moment(), self.majority_ms());
                self.log(Event::Shown(Shown {
                    answer,
                    label,
                    source: Source::Ledger,
                    asked,
                    majority_ms,
                }));
            }
            if reading.row.has(Fact::Settled)
                && !reading.open_at.is_empty()
                && !followed.is_reopened
            {
                followed.is_reopened = true;
                self.log(Event::Reopened);
            }
            if label == Label::Audited && reading.row.has(Fact::Settled) && !followed.is_settled {
                followed.is_settled = true;
                self.log(Event::Settled(answer));
            }
            let is_good_unasked =
                is_good(label) && (label == Label::Checked || reading.open_at.is_empty());
            if std::mem::replace(&mut followed.is_good_unasked, is_good_unasked) != is_good_unasked
            {
                self.log(Event::Vouched { answer, is_vouched_for: is_good_unasked });
            }
            for later in &reading.row.later {
                let moved = News::moved(followed.receipt.id, *later);
                if news.insert(moved) {
                    self.log(Event::MoveTaken(moved));
                }
            }
            if reading.row.is_route_complete() && ends.insert(answer) {
                self.log(Event::EndTaken(answer));
            }
            if label == Label::Tainted {
                news.insert(News::taint(followed.receipt.id));
            }
        }
    }
}

fn case_of(volunteer: PublicKey, judge: &Judge, hits: &[(Hop, bool)]) -> Case {
    let member = judge.roster().members.iter().find(|(_, it)| it.key == volunteer);
    let profile = member.and_then(|(id, _)| Profile::of_member(judge, *id));
    let member = member.map(|(_, member)| member);
    let is_watched =
        |it: &Member| it.orders.drawn || it.orders.quarantined || it.standing == Standing::Flagged;
    Case {
        volunteer,
        standing: member.map(|it| it.standing),
        invitation: member.map(|it| it.invitation),
        hits_taken: hits.iter().filter(|(hop, _)| hop.volunteer == volunteer).count() as u32,
        hits: profile.as_ref().map_or(0, |it| it.hits),
        hops: profile.map_or(0, |it| it.hops),
        is_watched: member.is_some_and(is_watched),
    }
}
