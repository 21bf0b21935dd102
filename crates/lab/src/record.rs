//! What clients sent and got during a drill, and what was done to the pool meanwhile. The promise
//! checks see nothing else. Times are in seconds from the start of the traffic.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    sync::Arc,
};

use hearthmesh_protocol::Name;
use serde::{Deserialize, Serialize};

use crate::scenario::{Fault, Node};

/// What [`Record::save`] calls its file.
pub const FILE_NAME: &str = "record.json";

/// One drill.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// When the traffic started, in seconds since 1970.
    pub zero_unix_s: f64,
    /// The values in a row of the model.
    #[serde(default)]
    pub width: usize,
    /// Every request, in the order in which they were due.
    pub exchanges: Vec<Exchange>,
    /// Every read of the verdicts.
    pub reads: Vec<Read>,
    /// Every fault that was carried out.
    pub faults: Vec<AppliedFault>,
    /// What each cheater says that it carried and altered.
    pub cheater_hops: BTreeMap<Name, Vec<LoggedHop>>,
    /// When volunteers were told to leave.
    pub departures: BTreeMap<Name, f64>,
    /// For each flagged cheater that came back under a new key: whether it was let in.
    pub comebacks: BTreeMap<Name, bool>,
    /// For each verdict that blames: whether its evidence stood an offline check.
    pub evidence: BTreeMap<u64, bool>,
    /// Why, for those whose evidence did not.
    #[serde(default)]
    pub evidence_faults: BTreeMap<u64, String>,
    /// Receipts about which their own gateway would not answer, though it had a majority.
    pub refused_receipts: Vec<String>,
    /// Audits that gateways had yet to finish at the end.
    pub audits_left: u64,
    /// Processes that ended by themselves, and how.
    pub crashes: Vec<String>,
    /// Volunteers that signed the reference in place of some result of their own.
    #[serde(default)]
    pub replacers: Vec<String>,
    /// The stretches of time in which the pool was seen to have CPU to spare.
    #[serde(default)]
    pub room: Vec<(f64, f64)>,
    /// Each time that a gateway listed a volunteer as in quarantine: when, and its speed there as a share
    /// of its usual one. They are asked once a second.
    #[serde(default)]
    pub quarantines: BTreeMap<Name, Vec<(f64, f64)>>,
    /// Now and then: the time, and the processor time that gateways and volunteers had used by then.
    #[serde(default)]
    pub cpu_s: Vec<(f64, f64)>,
    /// When the last read ended.
    pub end_s: f64,
}

/// One request, and what came of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    /// When it was due.
    pub due_s: f64,
    /// When it was sent to the gateway that had the last word.
    pub sent_s: f64,
    /// When that word came.
    pub done_s: f64,
    /// That gateway.
    pub gateway: usize,
    /// Who sent it.
    pub user: u32,
    /// The fingerprint of its input.
    pub input: u64,
    /// The rows of that input.
    #[serde(default)]
    pub rows: usize,
    /// The gateways that gave an error before that, with what they said.
    pub refusals: Vec<(usize, String)>,
    /// The answer, or why there is none.
    pub outcome: Result<Answer, String>,
}

/// What a user got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// Whether it was not marked `unverified`. A cancelled stream has no mark, so its receipt says.
    pub audited: bool,
    /// That mark, if it was `checked` or `tainted`, which says nothing of the sampling.
    #[serde(default)]
    pub decided: Option<ReceiptStatus>,
    /// All who served it. Empty if the gateway did, or if it was cancelled and its receipt could not be
    /// looked up.
    pub route: Vec<Name>,
    /// Whether it says that the gateway computed it, while a canary took its place. If it has a route too, those
    /// volunteers took over from an auditor that failed.
    #[serde(default)]
    pub by_gateway: bool,
    /// Its receipt's id.
    pub receipt: String,
    /// Whether all of it was to be in `exact`, which allows no noise at all.
    #[serde(default)]
    pub exact: bool,
    /// The tokens of its prompt that were taken over from an earlier turn.
    #[serde(default)]
    pub cached_tokens: u32,
    /// Whether it is the reference, within the route's noise; none if it was not checked.
    pub right: Option<bool>,
    /// What its receipt said after the run, if it was looked up.
    pub later: Option<ReceiptStatus>,
    /// Present with a language model.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<Stream>,
}

/// A greedy completion.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stream {
    /// The tokens of its prompt.
    pub prompt: Vec<u32>,
    /// The model's end tokens, if they were kept out of it until one ended it.
    pub ends: Vec<u32>,
    /// The tokens that came, without that one.
    pub tokens: Vec<u32>,
    /// When each came.
    pub times_s: Vec<f64>,
    /// Whether its user hung up after those.
    pub cancelled: bool,
    /// The fingerprints of the inputs with which it may have begun again, after a lost volunteer.
    pub replays: Vec<u64>,
    /// None if it was not checked.
    pub miss: Option<Miss>,
    /// The other streams of its request, at gateways that failed or fell silent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub broken: Vec<BrokenStream>,
}

/// One that began and came to nothing. Its volunteers were given work all the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BrokenStream {
    /// Who sent it.
    pub gateway: usize,
    /// The id in its chunks.
    pub receipt: String,
    /// When its first token came.
    pub first_s: f64,
    /// By that receipt. Empty if the look-up failed, or no volunteer served it.
    pub route: Vec<Name>,
}

/// How far below its own choices the reference rates a stream's worst tokens.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Miss {
    /// The most for any token.
    pub nats: f32,
    /// Some token's distribution was at least so far from the reference's, in KL divergence.
    pub distance: f32,
    /// Above 1 is a wrong answer. Otherwise it is only an upper limit.
    pub of_allowance: f32,
}

/// What a gateway says of a past answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReceiptStatus {
    /// It came back under live secret sampling.
    Audited,
    /// It did not, or could not be audited after all.
    Unverified,
    /// All its hops were recomputed, and passed.
    Checked,
    /// It is to be distrusted.
    Tainted,
    /// It is no longer known.
    Expired,
}

/// One read of all verdicts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// Who was asked.
    pub from: Node,
    /// When.
    pub start_s: f64,
    /// When it answered, or was given up on.
    pub end_s: f64,
    /// None if it refused or did not answer.
    pub verdicts: Option<Arc<[Verdict]>>,
}

/// A verdict, as readers see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// From 1.
    pub index: u64,
    /// Only `flagged` is blame.
    pub kind: String,
    /// Whom it is about.
    pub volunteer: Name,
    /// Its link in the chain.
    pub hash: String,
}

/// A fault, as it was carried out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppliedFault {
    /// With the times at which it really began and was undone.
    pub fault: Fault,
    /// Whom it hit.
    pub nodes: Vec<Node>,
    /// Whether the leader was among them, or may have been.
    pub hit_leader: bool,
}

/// A cheater's own account of one hop, which is all the steps of one attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoggedHop {
    /// When the gateway issued the last ticket.
    pub issued_s: f64,
    /// When the cheater passed on the first step.
    #[serde(default)]
    pub began_s: f64,
    /// When it passed on the last.
    pub at_s: f64,
    /// The gateway's index.
    pub gateway: usize,
    /// The fingerprint of the attempt's first input.
    pub input: u64,
    /// Whether it was asked for `exact`, where any change is beyond the bound.
    #[serde(default)]
    pub exact: bool,
    /// Whether it passed on anything but the honest result and receipt.
    pub altered: bool,
    /// Whether what it passed on is beyond its noise bound.
    pub beyond: bool,
    /// Whether it altered the hop next to a partner, and both would withhold it.
    pub hidden_by_both: bool,
}

/// Enough of a hash, key or id to tell it from all others of a run. An input's is that of the hash
/// that its tickets carry.
pub(crate) fn fingerprint(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[0])
}

impl Record {
    /// Writes it into `dir`, as JSON.
    pub fn save(&self, dir: &Path) -> io::Result<()> {
        let partial = dir.join(FILE_NAME).with_extension("partial");
        let mut file = BufWriter::new(File::create(&partial)?);
        serde_json::to_writer(&mut file, self)?;
        file.flush()?;
        std::fs::rename(partial, dir.join(FILE_NAME))
    }

    /// The requests that were answered.
    pub fn answers(&self) -> impl Iterator<Item = (&Exchange, &Answer)> + Clone {
        self.exchanges.iter().filter_map(|it| Some((it, it.outcome.as_ref().ok()?)))
    }

    /// What those began with elsewhere, as far as its volunteers are known.
    pub fn broken_streams(&self) -> impl Iterator<Item = &BrokenStream> {
        let streams = self.answers().filter_map(|(_, answer)| answer.stream.as_ref());
        streams.flat_map(|it| &it.broken).filter(|it| !it.route.is_empty())
    }

    /// The answers that were read to the end, where a gateway marks them.
    pub fn marked_answers(&self) -> impl Iterator<Item = (&Exchange, &Answer)> {
        self.answers().filter(|(_, answer)| !answer.is_cancelled())
    }

    /// The reads that succeeded.
    pub fn good_reads(&self) -> impl Iterator<Item = (&Read, &[Verdict])> {
        self.reads.iter().filter_map(|read| Some((read, read.verdicts.as_deref()?)))
    }

    /// Everyone whom any reader saw blamed, and when that was first seen.
    pub fn flagged(&self) -> BTreeMap<Name, f64> {
        let mut flagged = BTreeMap::new();
        for (read, verdicts) in self.good_reads() {
            for verdict in verdicts.iter().filter(|verdict| verdict.blames()) {
                let seen_s = flagged.entry(verdict.volunteer).or_insert(read.end_s);
                *seen_s = read.end_s.min(*seen_s);
            }
        }
        flagged
    }
}

impl Exchange {
    /// How an outcome begins if no gateway gave an answer or an error in time.
    pub const NO_WORD: &str = "no answer";

    /// From when it was due; none if it failed.
    pub fn latency_ms(&self) -> Option<f64> {
        self.outcome.is_ok().then_some((self.done_s - self.due_s) * 1e3)
    }
}

impl Answer {
    /// Whether it is known who computed it.
    pub fn has_known_route(&self) -> bool {
        self.by_gateway || !self.route.is_empty()
    }

    /// Whether the pool has said that it is the reference's, bit for bit, whoever served it.
    pub fn is_certified(&self) -> bool {
        self.exact && self.later == Some(ReceiptStatus::Checked)
    }

    /// Whether its user hung up in mid-stream.
    pub fn is_cancelled(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.cancelled)
    }
}

impl Verdict {
    /// Whether it is of the kind `flagged`.
    pub fn blames(&self) -> bool {
        self.kind == "flagged"
    }
}

impl AppliedFault {
    /// When it began.
    pub fn start_s(&self) -> f64 {
        self.fault.at_s
    }

    /// When it was undone; infinite if never.
    pub fn end_s(&self) -> f64 {
        self.fault.at_s + self.fault.for_s.unwrap_or(f64::INFINITY)
    }
}
