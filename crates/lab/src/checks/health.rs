//! When the pool had what the promises assume, going by the faults that were carried out.
//!
//! Between a sure majority and a sure lack of one lies doubt, of which nothing is demanded: a
//! replica with a full disk stops only at its next write, and a restarted one may be waiting for
//! more peers than are up.

use std::collections::BTreeMap;

use crate::{
    record::{AppliedFault, Record},
    rules::RECOVERY_S,
    scenario::{Harm, Node, PoolPlan, Scenario},
};

/// A restarted replica that has had enough peers for this long is taken to have caught up at once.
const REJOIN_S: f64 = 3.0;
/// An auditor that is back is of no use until volunteers have dialled it, and gateways pinged it.
const START_S: f64 = 2.0;

/// Stretches of time, in order and apart.
#[derive(Clone, Debug, Default)]
pub struct Spans(Vec<(f64, f64)>);

/// The pool's state over time.
pub struct Health {
    /// There surely was no majority.
    pub no_majority: Spans,
    /// There may have been none.
    pub doubtful_majority: Spans,
    /// For each cell: that, or it had no auditor.
    outages: Vec<Spans>,
    /// The leader was lost.
    elections: Spans,
    harmed: BTreeMap<Node, Spans>,
}

/// The faults on each node, from which [`Health`] is worked out.
struct FaultsByNode<'a> {
    pool: &'a PoolPlan,
    record: &'a Record,
    faults: BTreeMap<Node, Vec<&'a AppliedFault>>,
}

impl Spans {
    pub fn new(spans: impl IntoIterator<Item = (f64, f64)>) -> Self {
        let mut spans: Vec<_> = spans.into_iter().collect();
        spans.sort_by(|a, b| a.0.total_cmp(&b.0));
        spans.dedup_by(|next, kept| {
            let joins = next.0 <= kept.1;
            kept.1 = if joins { kept.1.max(next.1) } else { kept.1 };
            joins
        });
        Self(spans)
    }

    /// The times at which at least `count` of `parts` hold.
    fn at_least(count: usize, parts: &[Self]) -> Self {
        let spans = parts.iter().flat_map(|part| &part.0);
        let mut edges: Vec<f64> = spans.flat_map(|span| [span.0, span.1]).collect();
        edges.sort_by(f64::total_cmp);
        let pieces = edges.windows(2).map(|pair| (pair[0], pair[1])).filter(|span| span.0 < span.1);
        let holding = |span: (f64, f64)| parts.iter().filter(|it| it.cover(span.0, span.1)).count();
        Self::new(pieces.filter(|span| holding(*span) >= count))
    }

    pub fn iter(&self) -> impl Iterator<Item = (f64, f64)> {
        self.0.iter().copied()
    }

    /// Whether they hold at any moment of this time.
    pub fn touch(&self, from_s: f64, until_s: f64) -> bool {
        self.first_ending_after(from_s).is_some_and(|span| span.0 <= until_s)
    }

    /// Whether they hold throughout this time.
    pub fn cover(&self, from_s: f64, until_s: f64) -> bool {
        self.first_ending_after(from_s).is_some_and(|span| span.0 <= from_s && until_s <= span.1)
    }

    fn first_ending_after(&self, at_s: f64) -> Option<(f64, f64)> {
        self.0.get(self.0.partition_point(|span| span.1 < at_s)).copied()
    }
}

/// From when until when some stage had no auditor.
pub fn without_auditor(scenario: &Scenario, record: &Record) -> Vec<(f64, f64)> {
    let by_node = FaultsByNode::new(&scenario.pool, record);
    Spans::new((0..scenario.pool.cells).flat_map(|cell| by_node.no_auditor(cell).0)).0
}

impl Health {
    pub fn new(scenario: &Scenario, record: &Record) -> Self {
        let by_node = FaultsByNode::new(&scenario.pool, record);
        let doubtful_majority = by_node.doubtful_majority();
        let elections = record.faults.iter().filter(|applied| applied.hit_leader);
        let outages = |cell| Spans::new(doubtful_majority.iter().chain(by_node.no_auditor(cell).0));
        Self {
            no_majority: by_node.no_majority(),
            outages: (0..scenario.pool.cells).map(outages).collect(),
            doubtful_majority,
            elections: Spans::new(elections.map(|applied| (applied.start_s(), applied.start_s()))),
            harmed: by_node.faults.keys().map(|node| (*node, by_node.harmed(*node))).collect(),
        }
    }

    fn outages_at(&self, gateway: usize) -> &Spans {
        &self.outages[gateway % self.outages.len()]
    }

    /// When `node` was under a fault.
    pub fn harmed(&self, node: Node) -> &Spans {
        static NEVER: Spans = Spans(Vec::new());
        self.harmed.get(&node).unwrap_or(&NEVER)
    }

    /// By when the last outage, and the last fault that is ever undone, are to be over.
    pub fn recovered_s(&self) -> Option<f64> {
        let ends = |spans: &Spans| spans.0.iter().map(|span| span.1).collect::<Vec<_>>();
        let undone = self.harmed.values().flat_map(ends).filter(|end_s| end_s.is_finite());
        let troubles = self.outages.iter().chain([&self.elections]).flat_map(ends);
        let last_s = undone.chain(troubles).fold(-RECOVERY_S, f64::max);
        last_s.is_finite().then_some(last_s + RECOVERY_S)
    }

    /// Whether `gateway` had a majority and an auditor all this time, and for `RECOVERY_S` before.
    pub fn is_served(&self, gateway: usize, from_s: f64, until_s: f64) -> bool {
        let troubles = [self.outages_at(gateway), self.harmed(Node::Gateway(gateway))];
        !troubles.iter().any(|spans| spans.touch(from_s - RECOVERY_S, until_s))
    }

    /// Whether `gateway` surely reached a majority, with a leader, all this time.
    pub fn reaches_majority(&self, gateway: usize, from_s: f64, until_s: f64) -> bool {
        let troubles = [&self.doubtful_majority, self.harmed(Node::Gateway(gateway))];
        !troubles.iter().any(|spans| spans.touch(from_s, until_s))
            && !self.elections.touch(from_s - RECOVERY_S, until_s)
    }

    /// Whether an outage of `gateway`, of the majority or of all auditors has only just ended.
    pub fn is_recovering(&self, gateway: usize, at_s: f64) -> bool {
        let troubles =
            self.outages_at(gateway).iter().chain(self.harmed(Node::Gateway(gateway)).iter());
        troubles.map(|span| span.1).any(|end_s| (end_s..=end_s + RECOVERY_S).contains(&at_s))
    }

    /// Whether it [is served](Self::is_served), and the leader was not lost either.
    pub fn is_calm(&self, gateway: usize, from_s: f64, until_s: f64) -> bool {
        self.is_served(gateway, from_s, until_s)
            && !self.elections.touch(from_s - RECOVERY_S, until_s)
    }
}

impl<'a> FaultsByNode<'a> {
    fn new(pool: &'a PoolPlan, record: &'a Record) -> Self {
        let mut faults = BTreeMap::<Node, Vec<&AppliedFault>>::new();
        for applied in &record.faults {
            // No promise is waived for a gateway or an auditor whose disk is full.
            let is_hurt = |node: &&Node| {
                applied.fault.harm != Harm::FullDisk
                    || !matches!(node, Node::Gateway(_) | Node::Auditor(_))
            };
            let hurt = applied.nodes.iter().filter(is_hurt);
            hurt.for_each(|node| faults.entry(*node).or_default().push(applied));
        }
        Self { pool, record, faults }
    }

    fn of(&self, node: Node) -> impl Iterator<Item = &'a AppliedFault> {
        self.faults.get(&node).into_iter().flatten().copied()
    }

    fn harmed(&self, node: Node) -> Spans {
        Spans::new(self.of(node).map(|it| (it.start_s(), it.end_s())))
    }

    /// The fewest verifiers whose loss leaves no majority.
    fn too_many(&self) -> usize {
        self.pool.verifiers - self.pool.majority() + 1
    }

    /// When at least `count` verifiers were out. Each applied keeps its victim out from its start
    /// until the time that `until_s` gives, or not at all.
    fn verifiers_out(
        &self,
        count: usize,
        until_s: impl Fn(Node, &AppliedFault) -> Option<f64>,
    ) -> Spans {
        let out = |node| {
            Spans::new(self.of(node).filter_map(|it| Some((it.start_s(), until_s(node, it)?))))
        };
        let each: Vec<_> = (0..self.pool.verifiers).map(Node::Verifier).map(out).collect();
        Spans::at_least(count, &each)
    }

    fn no_majority(&self) -> Spans {
        self.verifiers_out(self.too_many(), |_, it| {
            (it.fault.harm != Harm::FullDisk).then(|| it.end_s())
        })
    }

    /// A replica that was restarted is out until it has caught up.
    fn doubtful_majority(&self) -> Spans {
        let short_handed = self.short_handed();
        self.verifiers_out(self.too_many(), |node, it| match it.fault.harm {
            Harm::Pause | Harm::CutOff => Some(it.end_s()),
            _ => Some(caught_up_s(self.record, node, it.end_s(), &short_handed)),
        })
    }

    /// When a restarted replica may have been unable to catch up.
    fn short_handed(&self) -> Spans {
        // It needs a majority besides itself, or else every other replica.
        let too_few = self.verifiers_out((self.too_many() - 1).max(1), |_, it| Some(it.end_s()));
        // Once two have lost their state together, or the only one has, stopping for good is the
        // right thing to do. But a pool that is seen to get over that is held to the promise again.
        let fatal = self.pool.verifiers.min(2);
        let beyond_promise = self.verifiers_out(fatal, |node, it| {
            it.fault
                .harm
                .loses_state()
                .then(|| caught_up_s(self.record, node, it.end_s(), &too_few))
        });
        let unseen = self.verifiers_out(fatal, |node, it| {
            it.fault.harm.loses_state().then(|| seen_s(self.record, node, it.end_s()))
        });
        let excused = beyond_promise
            .iter()
            .filter_map(|(from_s, _)| Some((from_s, unseen.first_ending_after(from_s)?.1)));
        Spans::new(too_few.iter().chain(excused))
    }

    /// If the last auditor of a stage goes while another is starting, the 5 s count from that one's return.
    fn no_auditor(&self, cell: usize) -> Spans {
        let unready =
            |node| Spans::new(self.of(node).map(|it| (it.start_s(), it.end_s() + START_S)));
        // Each cell has its own auditors for each part.
        let (auditors, parts) = (self.pool.auditors, self.pool.audit_parts * self.pool.cells);
        let lacking = (cell..parts).step_by(self.pool.cells).flat_map(|part| {
            let each: Vec<_> =
                (part..auditors).step_by(parts).map(Node::Auditor).map(unready).collect();
            Spans::at_least(each.len(), &each).iter().collect::<Vec<_>>()
        });
        Spans::new(lacking.map(|(from_s, ready_s)| {
            let back_s = ready_s - START_S;
            (from_s.min(back_s), back_s)
        }))
    }
}

/// When a replica that came back at `back_s` was seen to have caught up, or else had what it takes.
fn caught_up_s(record: &Record, node: Node, back_s: f64, short_handed: &Spans) -> f64 {
    let chances = std::iter::once(back_s).chain(short_handed.iter().map(|span| span.1));
    let mut chances = chances.filter(|at_s| *at_s >= back_s);
    let able_s = chances.find(|at_s| !short_handed.touch(at_s.next_up(), at_s + REJOIN_S));
    seen_s(record, node, back_s).min(able_s.unwrap_or(f64::INFINITY))
}

/// When it first answered a read, if ever.
fn seen_s(record: &Record, node: Node, back_s: f64) -> f64 {
    let reads = record.good_reads().filter(|(read, _)| read.from == node && read.start_s >= back_s);
    reads.map(|(read, _)| read.end_s).fold(f64::INFINITY, f64::min)
}
