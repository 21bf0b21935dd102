//! What happened in one schedule: what was true, what the ledger committed, and what users were told.

use hearthmesh_ledger::Hash;
use hearthmesh_protocol::{Cause, Holder, PublicKey, RequestId, Standing};
use hearthmesh_trust::{AnswerId, Label};

/// Promise 4's limit for a gateway to notice that it has no majority.
pub const MARKED_WITHIN_MS: u64 = 2_000;

/// A trusted node's number. The verifiers come first, then the gateways, then the auditors.
pub type NodeId = usize;

/// An answer's number among all that the schedule has begun.
pub type Answer = usize;

/// One volunteer's part in one attempt.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Hop {
    /// The last digits of the attempt's id.
    attempt: u64,
    pub volunteer: PublicKey,
}

/// Something that outboxes have to see into the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum News {
    Hit(Hop),
    Taint {
        run: u64,
        number: u64,
    },
    /// That answer went on through this later volunteer.
    Move {
        run: u64,
        number: u64,
        to: Holder,
    },
    Flag(PublicKey),
    Revocation {
        token: u64,
    },
}

/// Who gave a label.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// The gateway, with the answer.
    Response,
    /// Any gateway, later.
    LookUp,
    /// Nobody asked: it is what the ledger would say from this entry on.
    Ledger,
}

/// A label that was given.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    pub answer: Answer,
    pub label: Label,
    pub source: Source,
    /// When the question was asked.
    pub asked: Moment,
    /// The latest time at which a majority was together, as of the gateway's last reply from any verifier.
    pub majority_ms: u64,
}

/// What the ledger has on one volunteer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Case {
    pub volunteer: PublicKey,
    /// None if it is no member.
    pub standing: Option<Standing>,
    pub invitation: Option<u64>,
    /// Its hits in the findings that the log has taken.
    pub hits_taken: u32,
    /// By the judge's count, which ends with a flag.
    pub hits: u32,
    pub hops: u64,
    /// Whether every hop of it is audited.
    pub is_watched: bool,
}

/// A place in the history. Many events may share one millisecond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    place: usize,
    pub ms: u64,
}

/// One thing that happened.
#[derive(Clone, Debug)]
pub enum Event {
    // Faults.
    /// For the narration alone.
    Note(#[allow(dead_code)] String),
    DiskLost(NodeId),
    /// Two processes run in one gateway's seat.
    Cloned,
    /// A node's key has been replaced as stolen.
    Stolen,
    /// Every verifier has gone back to the backup with this number.
    Restored(usize),

    // What gateways, volunteers and auditors did.
    /// A gateway begins to take tokens. It is `briefed` if a peer that was serving has answered it.
    Serving {
        node: NodeId,
        started_ms: u64,
        majority_ms: u64,
        briefed: bool,
    },
    /// It is that volunteer's `ordinal`th hop for its run.
    HopBegun {
        hop: Hop,
        ordinal: u64,
        is_wrong: bool,
    },
    AnswerBegun {
        answer: Answer,
        id: AnswerId,
    },
    /// A volunteer who is not on its first route is about to serve the answer, which is this `news`.
    Moved {
        answer: Answer,
        volunteer: PublicKey,
        news: News,
    },
    /// The hop's output went into the answer. It `is_sound` if it is right, whether or not an auditor would be shown it.
    Served {
        answer: Answer,
        hop: Hop,
        is_sound: bool,
    },
    /// The hop's attempt has ended under live sampling, and cannot settle without this audit of the hop.
    Drawn(Hop, Cause),
    /// Its attempt has become unverified before the audit began, so no answer rests on the draw.
    WrittenOff(Hop),
    /// An auditor has asked for the hop, so its volunteer knows that it was drawn.
    Asked(Hop),
    /// An auditor has found it right.
    Passed(Hop),
    /// Its gateway has had the findings on it.
    AuditEnded(Hop),
    /// A gateway has had a refused hit signed again: one of its own key's, or another's.
    Repaired {
        is_own: bool,
    },
    /// A disk has synced a record with this news.
    Saved {
        node: NodeId,
        news: News,
    },
    /// The same, on the machine of a gateway that has been cloned. No process will ever read that disk.
    SavedInVain {
        node: NodeId,
        news: News,
    },
    /// The ledger still lacks news that a gateway has had for some time, while its own disk has worked or not,
    /// and so many `peers` with working disks have been in its reach all along.
    Waiting {
        news: News,
        has_own_disk: bool,
        peers: usize,
    },

    // What the ledger committed.
    /// The log has taken a finding with this hit. It `is_vouched_for` if keys that the ledger lists have signed it.
    HitTaken {
        hop: Hop,
        is_vouched_for: bool,
    },
    CaseChanged(Case),
    /// The answer is settled and `audited`.
    Settled(Answer),
    /// Some answer that was settled is being looked at again.
    Reopened,
    /// From now on any look-up would call the answer good on the ledger's word alone, or no longer would.
    Vouched {
        answer: Answer,
        is_vouched_for: bool,
    },
    /// The table has this later volunteer.
    MoveTaken(News),
    /// The table says that it has the answer's whole route.
    EndTaken(Answer),
    /// The log has opened the draw of this attempt.
    DrawTaken(RequestId),
    Revoked {
        token: u64,
    },

    // What users and the operator were told.
    Shown(Shown),
    /// A look-up was refused, with a warning of a taint or without.
    Refused {
        warns: bool,
    },
    /// A gateway has warned of the answer, or would if it were asked without a majority.
    Warned {
        answer: Answer,
        /// Whether that is for a flag on its route, and for no audit of its own.
        is_of_flag: bool,
    },
    Verdicts {
        asked: Moment,
        hashes: Vec<Hash>,
    },
    /// `revoke` has said that no gateway will take the token again.
    Confirmed {
        token: u64,
        asked: Moment,
    },
    /// A gateway that serves would take these tokens, which the operator has begun to revoke.
    WouldTake {
        node: NodeId,
        tokens: Vec<u64>,
    },

    /// Long after the last fault, a gateway has given a request this `label`, or refused it. A volunteer that withholds
    /// tensors leaves answers unverified without any fault.
    Probed {
        label: Option<Label>,
        has_withholder: bool,
    },
    /// The schedule is over. It lists what the pool has left undone.
    End {
        undone: Vec<String>,
        replicas_agree: bool,
    },
}

/// Events in the order in which they happened.
#[derive(Debug, Default)]
pub struct History(Vec<(Moment, Event)>);

impl Hop {
    pub fn new(request: RequestId, volunteer: PublicKey) -> Self {
        Self { attempt: (u128::from_le_bytes(request.0) % 1_000_000_000_000) as u64, volunteer }
    }

    pub fn is_of(self, request: RequestId) -> bool {
        self == Self::new(request, self.volunteer)
    }
}

impl News {
    pub fn taint(id: AnswerId) -> Self {
        Self::Taint { run: id.run.0, number: id.number }
    }

    pub fn moved(id: AnswerId, to: Holder) -> Self {
        Self::Move { run: id.run.0, number: id.number, to }
    }
}

impl History {
    /// The moment of the next event, if that comes at this time.
    pub fn moment(&self, ms: u64) -> Moment {
        Moment { place: self.0.len(), ms }
    }

    pub fn push(&mut self, ms: u64, event: Event) {
        self.0.push((self.moment(ms), event));
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Moment, &Event)> {
        self.0.iter().map(|(at, event)| (*at, event))
    }

    /// The events since the last restore.
    pub fn of_last_ledger(&self) -> impl Iterator<Item = &Event> {
        let restore = self.0.iter().rposition(|(_, event)| matches!(event, Event::Restored(_)));
        self.0[restore.unwrap_or(0)..].iter().map(|(_, event)| event)
    }

    pub fn has_restore_between(&self, first: Moment, last: Moment) -> bool {
        self.0[first.place..last.place].iter().any(|(_, event)| matches!(event, Event::Restored(_)))
    }

    pub fn labels(&self) -> impl DoubleEndedIterator<Item = (Moment, Shown)> {
        self.iter().filter_map(|(at, event)| match event {
            Event::Shown(shown) => Some((at, *shown)),
            _ => None,
        })
    }

    /// Each pair of labels of one answer where the first was given before the second was asked for, with the moment
    /// of the second. A response speaks from memory, so it comes second only if it is good, and later than any lease lasts.
    pub fn successive_labels(&self) -> Vec<(Shown, Shown, Moment)> {
        let mut labels = Vec::from_iter(self.labels());
        labels.sort_by_key(|(_, shown)| shown.answer);
        let mut pairs = Vec::new();
        for of_one_answer in labels.chunk_by(|(_, a), (_, b)| a.answer == b.answer) {
            for &(at, later) in of_one_answer {
                let is_bound_by = |given: Moment| match later.source {
                    Source::Response => is_good(later.label) && at.ms > given.ms + MARKED_WITHIN_MS,
                    Source::LookUp | Source::Ledger => given < later.asked,
                };
                let earlier = of_one_answer.iter().filter(|(given, _)| is_bound_by(*given));
                pairs.extend(earlier.map(|&(_, earlier)| (earlier, later, at)));
            }
        }
        pairs
    }

    /// What the ledger says of an answer in the end.
    pub fn final_label(&self, answer: Answer) -> Option<Label> {
        let is_final = |it: &Shown| it.answer == answer && it.source == Source::Ledger;
        self.labels().map(|(_, shown)| shown).rfind(is_final).map(|shown| shown.label)
    }

    /// The news that some disk has saved and was not lost with, each with the moment at which it was saved.
    pub fn surviving_news(&self) -> Vec<(Moment, News)> {
        self.surviving_copies().into_iter().map(|(_, at, news)| (at, news)).collect()
    }

    /// The same, each with the node whose disk that is.
    pub fn surviving_copies(&self) -> Vec<(NodeId, Moment, News)> {
        let mut saved = Vec::new();
        for (at, event) in self.iter() {
            match *event {
                Event::Saved { node, news } => saved.push((node, at, news)),
                Event::DiskLost(lost) => saved.retain(|(node, ..)| *node != lost),
                _ => {}
            }
        }
        saved
    }

    pub fn hash(&self) -> [u8; 32] {
        blake3::hash(format!("{self:?}").as_bytes()).into()
    }
}

/// Whether a user may rely on an answer with this label.
pub fn is_good(label: Label) -> bool {
    matches!(label, Label::Audited | Label::Checked)
}
