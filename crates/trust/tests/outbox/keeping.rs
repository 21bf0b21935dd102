//! Bad news outlives new keys, disks that are lost one at a time, and restores.

use hearthmesh_protocol::*;
use hearthmesh_trust::{
    AnswerId, Answers, Fact, Row, RunId,
    outbox::{Consignment, NodeKind, Outbox},
};

use crate::rig::*;

const NEW_KEY: u8 = 30;
const GATEWAY: usize = 0;
const NODES: usize = 3;

/// A gateway and two other nodes, which copy to each other in virtual time.
struct Nodes {
    outboxes: [Outbox; NODES],
    starts: [NodeStart; NODES],
    now_ms: u64,
}

fn empty_outbox(node: usize) -> Outbox {
    let kind_of = |node| if node == GATEWAY { NodeKind::Gateway } else { NodeKind::Other };
    let own_key = key([GATEWAYS[0], AUDITOR, VERIFIER][node]);
    Outbox::new(kind_of(node), own_key, peers_of(node).into_iter().map(kind_of))
}

fn peers_of(node: usize) -> Vec<usize> {
    (0..NODES).filter(|it| *it != node).collect()
}

impl Nodes {
    fn new() -> Self {
        Self {
            outboxes: std::array::from_fn(empty_outbox),
            starts: [NodeStart(0); NODES],
            now_ms: 0,
        }
    }

    fn wipe(&mut self, node: usize) {
        self.outboxes[node] = empty_outbox(node);
        self.starts[node].0 += 1;
    }

    fn pass_five_seconds(&mut self) {
        for _ in 0..20 {
            self.now_ms += 250;
            (0..NODES).for_each(|node| self.make_calls(node));
        }
    }

    fn make_calls(&mut self, from: usize) {
        while let Some(Consignment { peer, parcels }) = self.outboxes[from].poll_copy(self.now_ms) {
            let to = peers_of(from)[peer];
            let records = parcels.iter().map(|it| it.record.clone()).collect();
            let giver = (from == GATEWAY).then_some((0, self.starts[from]));
            self.outboxes[to].handle_offer(self.now_ms, giver, records).unwrap();
            let reply = self.outboxes[to].reply(self.now_ms, self.starts[to], Vec::new());
            self.outboxes[from].handle_copied(self.now_ms, peer, Some(reply));
        }
    }

    fn holders_of(&self, record: &Record) -> usize {
        self.outboxes.iter().filter(|it| it.records().any(|own| own == record)).count()
    }
}

fn news_of(number: u64, row: &Row, signer: u8) -> Record {
    let id = AnswerId { run: RunId(7), number, expires_ms: 50 };
    Record::Answers(Answers::of_one(id, row).sign(&key(signer)))
}

fn taint(signer: u8) -> Record {
    let mut row = Row::default();
    row.set(Fact::Tainted, true);
    news_of(0, &row, signer)
}

fn moved(number: u64, to: Vec<Holder>) -> Record {
    let mut row = Row::default();
    row.later = to;
    news_of(number, &row, GATEWAYS[0])
}

fn flag_of(ledger: &Ledger, volunteer: u8) -> Flag {
    let member = ledger.member(volunteer).unwrap();
    Flag::new(&key(VERIFIER), member.holder(), member.key)
}

fn lacks(ledger: &Ledger, record: &Record) -> bool {
    ledger.intake.is_news(&ledger.judge, &ledger.table, record)
}

#[test]
fn a_carried_taint_waits_for_the_ledger_to_list_the_key_that_signed_it() {
    let (mut ledger, mut carrier) = (Ledger::new(), empty_outbox(1));
    let records = vec![taint(NEW_KEY)];
    carrier.handle_offer(0, None, records.clone());
    carrier.poll_delivery(1_000).unwrap();
    ledger.take(&records[0]);
    let time = LedgerTime { epoch: ledger.epoch, horizon_ms: 0 };
    let answer = ledger.intake.answer((&ledger.judge, &ledger.table), &records, time);
    carrier.handle_delivered(1_000, &answer, ledger.pool().edition + 1);

    ledger.publish(|pool| pool.gateways[0] = peer(NEW_KEY));
    ledger.serve(2_000, &mut carrier);
    assert!(!lacks(&ledger, &records[0]));
}

#[test]
fn a_gateway_with_a_new_key_and_an_old_pool_file_keeps_its_silences_and_counts() {
    let mut ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(3), silence(1)]);
    run.reporter.keep_counts(0, &mut run.outbox);
    let mut outbox = Outbox::new(NodeKind::Gateway, key(NEW_KEY), []);
    outbox.handle_read(run.outbox.poll_write().unwrap().into_values().flatten().collect());
    ledger.serve(0, &mut outbox);
    assert_eq!(outbox.waiting().count(), 2);

    ledger.publish(|pool| pool.gateways[0] = peer(NEW_KEY));
    ledger.serve(1_000, &mut outbox);
    assert_eq!(outbox.waiting().count(), 0);
    assert!(ledger.member(PAIR[0]).unwrap().orders.withheld);
}

#[test]
fn bad_news_is_on_three_disks_again_after_each_is_lost_in_turn() {
    let (ledger, mut nodes) = (Ledger::new(), Nodes::new());
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(1), hit(1)]);
    let flag = flag_of(&ledger, PAIR[0]);
    let records = [
        run.records().remove(0),
        taint(GATEWAYS[0]),
        moved(1, vec![flag.holder]),
        Record::Ban(Ban::Flag(flag)),
    ];
    records.iter().for_each(|it| _ = nodes.outboxes[GATEWAY].add(it.clone()));
    nodes.pass_five_seconds();
    for node in [1, 2, GATEWAY, 2, 1, GATEWAY] {
        nodes.wipe(node);
        nodes.pass_five_seconds();
        // A gateway has its bans from the ledger, or from the peer that it catches up with.
        nodes.outboxes[GATEWAY].add(Record::Ban(Ban::Flag(flag)));
        assert_eq!(records.each_ref().map(|it| nodes.holders_of(it)), [NODES; 4], "after {node}");
    }
}

#[test]
fn news_that_was_committed_with_no_carrier_in_reach_gets_its_copies_and_outlives_a_restore() {
    let (mut ledger, mut nodes) = (Ledger::new(), Nodes::new());
    let mut restored = ledger.restored();
    let records = [taint(GATEWAYS[0]), moved(1, vec![flag_of(&ledger, PAIR[0]).holder])];
    records.iter().for_each(|it| _ = nodes.outboxes[GATEWAY].add(it.clone()));
    ledger.serve(0, &mut nodes.outboxes[GATEWAY]);
    nodes.pass_five_seconds();
    ledger.serve(nodes.now_ms, &mut nodes.outboxes[1]);

    restored.serve(nodes.now_ms + 1_000, &mut nodes.outboxes[1]);
    assert_eq!(records.map(|it| lacks(&restored, &it)), [false; 2]);
}

#[test]
fn a_carrier_gives_a_restored_ledger_the_taint_of_a_key_that_has_since_been_stolen() {
    let (mut ledger, mut carrier) = (Ledger::new(), empty_outbox(1));
    let mut restored = ledger.restored();
    carrier.handle_offer(0, None, vec![taint(GATEWAYS[0])]);
    ledger.serve(1_000, &mut carrier);

    restored.publish(|pool| {
        pool.former_keys.push(pool.gateways[0].key);
        pool.gateways[0] = peer(NEW_KEY);
    });
    restored.serve(2_000, &mut carrier);
    assert!(!lacks(&restored, &taint(GATEWAYS[0])));
    assert_eq!(Vec::from_iter(carrier.records()), [&taint(AUDITOR)]);
}

#[test]
fn a_record_that_a_peer_declines_goes_to_another() {
    let later = moved(0, vec![flag_of(&Ledger::new(), PAIR[0]).holder]);
    for (record, expected) in [(later, &[0, 1, 2][..]), (taint(GATEWAYS[0]), &[0, 1, 2, 3])] {
        let mut outbox = Outbox::new(NodeKind::Gateway, key(GATEWAYS[0]), [NodeKind::Other; 4]);
        let mut asked = Vec::new();
        outbox.add(record.clone());
        while let Some(Consignment { peer, parcels }) = outbox.poll_copy(0) {
            asked.extend((!parcels.is_empty()).then_some(peer));
            let declined = Vec::from_iter((peer == 0).then(|| record.id()));
            let reply =
                Carried { start: NodeStart(0), declined, is_clear: true, delivered_in: None };
            outbox.handle_copied(0, peer, Some(reply));
        }
        assert_eq!(asked, expected);
    }
}

#[test]
fn the_oldest_expired_moves_make_room_unless_their_volunteer_is_flagged() {
    let (mut ledger, mut outbox) = (Ledger::new(), empty_outbox(GATEWAY));
    let (flag, honest) = (flag_of(&ledger, PAIR[0]), flag_of(&ledger, PAIR[1]).holder);
    let many = Vec::from_iter(
        (0..500).map(|index| Holder { name: Name { index, ..honest.name }, ..honest }),
    );
    outbox.add(Record::Ban(Ban::Flag(flag)));
    outbox.add(moved(0, vec![flag.holder]));
    (1..3_000).for_each(|number| _ = outbox.add(moved(number, many.clone())));
    ledger.serve(0, &mut outbox);
    assert_eq!(outbox.records().count(), 3_001, "none has expired");

    ledger.horizon_ms = 51;
    ledger.serve(60_000, &mut outbox);
    let is_kept = |record| outbox.records().any(|it| *it == record);
    let records = [moved(0, vec![flag.holder]), moved(1, many.clone()), moved(2_999, many)];
    assert_eq!(records.map(is_kept), [true, false, true]);
}

#[test]
fn a_gateway_knows_whether_a_peer_may_hold_a_taint_that_the_ledger_lacks() {
    let (mut ledger, mut nodes) = (Ledger::new(), Nodes::new());
    let epoch = ledger.epoch;
    let is_clear = |nodes: &Nodes| nodes.outboxes[GATEWAY].is_an_auditor_clear_in(Some(epoch));
    assert!(!is_clear(&nodes), "it has not been asked");
    nodes.pass_five_seconds();
    assert!(is_clear(&nodes));
    nodes.outboxes[GATEWAY].add(taint(GATEWAYS[0]));
    nodes.pass_five_seconds();
    assert!(!is_clear(&nodes));
    ledger.serve(nodes.now_ms, &mut nodes.outboxes[1]);
    nodes.pass_five_seconds();
    assert!(is_clear(&nodes));
    nodes.outboxes[GATEWAY].handle_outage_end();
    assert!(!is_clear(&nodes), "it has not been asked since");
}

#[test]
fn later_volunteers_that_went_to_two_verifiers_also_go_to_the_auditor_once_it_is_back() {
    let peers = [NodeKind::Other, NodeKind::Verifier, NodeKind::Verifier];
    let (mut outbox, mut holders) =
        (Outbox::new(NodeKind::Gateway, key(GATEWAYS[0]), peers), Vec::new());
    outbox.add(moved(0, vec![flag_of(&Ledger::new(), PAIR[0]).holder]));
    for now_ms in [0, 5_000] {
        while let Some(Consignment { peer, parcels }) = outbox.poll_copy(now_ms) {
            let is_up = peer > 0 || now_ms > 0;
            holders.extend((is_up && !parcels.is_empty()).then_some(peer));
            let reply = Carried {
                start: NodeStart(0),
                declined: Vec::new(),
                is_clear: true,
                delivered_in: None,
            };
            outbox.handle_copied(now_ms, peer, is_up.then_some(reply));
        }
    }
    assert_eq!(holders, [1, 2, 0]);
}

#[test]
fn later_volunteers_go_to_every_node_once_one_of_them_is_flagged() {
    let flag = flag_of(&Ledger::new(), PAIR[0]);
    let (record, ban) = (moved(0, vec![flag.holder]), Record::Ban(Ban::Flag(flag)));
    for (added, copies) in [(vec![&record], 2), (vec![&record, &ban], 4), (vec![&ban, &record], 4)]
    {
        let mut outbox = Outbox::new(NodeKind::Gateway, key(GATEWAYS[0]), [NodeKind::Other; 4]);
        let (mut ledger, mut given) = (Ledger::new(), 0);
        for (now_ms, next) in (0..).step_by(5_000).zip(added) {
            outbox.add(next.clone());
            ledger.serve(now_ms, &mut outbox);
            while let Some(Consignment { peer, parcels }) = outbox.poll_copy(now_ms) {
                given += parcels.iter().filter(|it| it.record == record).count();
                let reply = empty_outbox(1).reply(now_ms, NodeStart(0), Vec::new());
                outbox.handle_copied(now_ms, peer, Some(reply));
            }
        }
        assert_eq!(given, copies);
    }
}

#[test]
fn an_auditor_that_has_yet_to_notice_a_restore_is_no_witness_of_it() {
    let (mut ledger, mut nodes) = (Ledger::new(), Nodes::new());
    let mut restored = ledger.restored();
    nodes.outboxes[GATEWAY].add(Record::Ban(Ban::Flag(flag_of(&ledger, PAIR[0]))));
    nodes.pass_five_seconds();
    nodes.outboxes.iter_mut().for_each(|it| ledger.serve(nodes.now_ms, it));
    nodes.pass_five_seconds();
    let is_clear_in =
        |nodes: &Nodes, it: &Ledger| nodes.outboxes[GATEWAY].is_an_auditor_clear_in(Some(it.epoch));
    assert!(is_clear_in(&nodes, &ledger) && !is_clear_in(&nodes, &restored));
    restored.serve(nodes.now_ms, &mut nodes.outboxes[1]);
    nodes.pass_five_seconds();
    assert!(is_clear_in(&nodes, &restored));
}

#[test]
fn a_gateway_asks_a_peer_again_though_that_one_always_calls_just_before() {
    let mut outbox = Outbox::new(NodeKind::Gateway, key(GATEWAYS[0]), [NodeKind::Other]);
    for (now_ms, is_clear) in [(100, false), (1_100, true), (2_100, false)] {
        outbox.handle_offer(now_ms - 100, Some((0, NodeStart(0))), Vec::new()).unwrap();
        assert!(outbox.poll_copy(now_ms).is_some());
        let reply = empty_outbox(1).reply(now_ms, NodeStart(0), Vec::new());
        outbox.handle_copied(now_ms, 0, Some(Carried { is_clear, ..reply }));
        assert_eq!(outbox.is_an_auditor_clear_in(None), is_clear);
    }
}
