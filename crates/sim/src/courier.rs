//! Stands in for the shell around each trusted node's outbox: its disk, and its calls to the leader and to other nodes.

use std::sync::Arc;

use hearthmesh_host::operator::Role;
use hearthmesh_protocol::{Ban, Carried, Offered, Parcel, Record, Serial};
use hearthmesh_trust::{
    Answers, Fact,
    outbox::{Consignment, Stored, is_worth_carrying},
};

use crate::{
    history::{Event, Hop, News, NodeId},
    node::Node,
    verifier::Verifiers,
    world::{World, sleep_ms},
};

const COPY_LIMIT_MS: u64 = 1_500;
const DELIVER_AGAIN_AFTER_MS: u64 = 150;
const LOOK_EVERY_MS: u64 = 250;
const SYNC_MS_MAX: u64 = 100;
/// Time for an outbox to give up on every peer that is silent, two at a time.
const COPIED_WITHIN_MS: u64 = 7_000;

/// Reads the disk of a `node` that has just started, and then does what its outbox asks for.
pub fn start(verifiers: &'static Verifiers, node: &'static Node) {
    let world = verifiers.world;
    let all = Vec::from_iter(node.disk.records.borrow().values().cloned());
    all.iter().for_each(|stored| heed(node, &stored.parcel.record));
    node.change_outbox(|outbox, _| outbox.handle_read(all));
    node.spawn(keep_writing(world, node));
    node.spawn(keep_delivering(verifiers, node));
    node.spawn(keep_copying(world, node));
}

async fn keep_writing(world: &World, node: &Node) {
    loop {
        let Some(changes) = node.outbox.borrow_mut().poll_write() else {
            node.idle_until(None).await;
            continue;
        };
        world.cluster.wait_up_to(SYNC_MS_MAX).await;
        while node.disk.hangs.get() > 0 {
            sleep_ms(SYNC_MS_MAX).await;
        }
        for (id, change) in changes {
            let Some(stored) = change else {
                node.disk.records.borrow_mut().remove(&id);
                continue;
            };
            if world.is_its_seats(node) {
                log_saved(world, node.id, &stored);
            } else {
                for news in news_in(&stored.parcel.record) {
                    world.log(Event::SavedInVain { node: node.id, news });
                }
            }
            node.disk.records.borrow_mut().insert(id, stored);
        }
        node.change_outbox(|outbox, _| outbox.handle_written());
    }
}

async fn keep_delivering(verifiers: &'static Verifiers, node: &'static Node) {
    loop {
        let Some(parcels) = node.outbox.borrow_mut().poll_delivery(node.now_ms()) else {
            let due_ms = node.outbox.borrow().next_delivery_ms();
            node.idle_until(due_ms).await;
            continue;
        };
        if deliver(verifiers, node, records_of(&parcels)).await.is_none() {
            sleep_ms(DELIVER_AGAIN_AFTER_MS).await;
        }
    }
}

async fn deliver(
    verifiers: &'static Verifiers,
    node: &'static Node,
    records: Vec<Record>,
) -> Option<()> {
    let edition = node.keyring.pool().edition;
    records.iter().for_each(|record| verifiers.world.overhear(record));
    let answer = verifiers
        .ask_leader(node, async move |leader| leader.deliver(records, edition).await)
        .await?;
    node.change_outbox(|outbox, now_ms| outbox.handle_delivered(now_ms, &answer, edition));
    if answer.edition != edition && !answer.refused.is_empty() {
        let own = node.pool_file();
        let theirs = verifiers.ask_leader(node, async move |leader| {
            leader.node.keyring.adopt(&own);
            Some(leader.node.pool_file())
        });
        node.keyring.adopt(&theirs.await?);
    }
    Some(())
}

async fn keep_copying(world: &'static World, node: &'static Node) {
    let mut revocations = 0;
    loop {
        let known = node.keyring.revocations.all();
        if std::mem::replace(&mut revocations, known.len()) != known.len() {
            for (serial, signature) in known {
                node.change_outbox(|outbox, _| {
                    outbox.add(Record::Ban(Ban::Revocation(serial, signature)))
                });
            }
        }
        let due = std::iter::from_fn(|| node.outbox.borrow_mut().poll_copy(node.now_ms()));
        due.for_each(|consignment| node.spawn(copy(world, node, consignment)));
        node.idle_until(Some(node.now_ms() + LOOK_EVERY_MS)).await;
    }
}

async fn copy(
    world: &'static World,
    node: &'static Node,
    Consignment { peer, parcels }: Consignment,
) {
    let records = records_of(&parcels);
    let taken = world
        .call((node, node.peers[peer]), COPY_LIMIT_MS, async |it| carry(it, node, records).await)
        .await;
    node.change_outbox(|outbox, now_ms| outbox.handle_copied(now_ms, peer, taken));
}

/// Takes the `records` that a `giver` offers, and returns once they are on disk.
async fn carry(node: &Node, giver: &Node, records: Vec<Record>) -> Option<Carried> {
    let (records, declined): (Vec<_>, _) =
        records.into_iter().partition(|record| is_worth_carrying(record, &node.keyring.pool()));
    let peer = node.peers.iter().position(|id| *id == giver.id && giver.role == Role::Gateway);
    let giver = peer.map(|peer| (peer, giver.start));
    records.iter().for_each(|record| heed(node, record));
    let Offered::Taken(ids) =
        node.change_outbox(|outbox, now_ms| outbox.handle_offer(now_ms, giver, records))?
    else {
        unreachable!("no proof here is large enough to travel in pieces");
    };
    node.until(|| ids.iter().all(|id| node.outbox.borrow().is_written(*id))).await;
    let declined = declined.iter().map(Record::id).collect();
    Some(node.outbox.borrow().reply(node.now_ms(), node.start, declined))
}

/// Acts on a record that this process has not made itself.
fn heed(node: &Node, record: &Record) {
    if let Record::Ban(Ban::Revocation(serial, signature)) = *record {
        node.keyring.revocations.extend(&[(serial, signature)].into());
    }
    node.listener.get().inspect(|listener| listener(record));
}

fn records_of(parcels: &[Arc<Parcel>]) -> Vec<Record> {
    parcels.iter().map(|parcel| parcel.record.clone()).collect()
}

/// Tells the history of the news in a record that the disk of `node` has.
pub fn log_saved(world: &World, node: NodeId, stored: &Stored) {
    news_in(&stored.parcel.record)
        .into_iter()
        .for_each(|news| world.log(Event::Saved { node, news }));
}

/// How many records wait at `node`. A carrier that has given a hit away for repair asks about it ever more seldom, so
/// its copy does not count once the ledger has that hit.
pub fn records_owed(world: &World, node: &Node) -> usize {
    let is_spare = |record: &Record| {
        let hits = record.finding().map(|_| news_in(record)).unwrap_or_default();
        !world.plan.gateways.contains(&node.id)
            && !hits.is_empty()
            && hits.iter().all(|hit| world.observer.is_committed(*hit))
    };
    node.outbox.borrow().waiting().filter(|record| !is_spare(record)).count()
}

pub fn news_in(record: &Record) -> Vec<News> {
    match record {
        Record::Finding(finding) => {
            let hops = finding.body.hits().map(|(_, proof)| proof.hop);
            hops.map(|hop| News::Hit(Hop::new(hop.request, hop.volunteer))).collect()
        }
        Record::Answers(signed) => {
            let Answers { run, rows, .. } =
                hearthmesh_protocol::decode(&signed.body).expect("a record");
            let (run, mut news) = (run.0, Vec::new());
            news.extend(rows.with(Fact::Tainted).iter().map(|number| News::Taint { run, number }));
            for (number, later) in rows.moves() {
                news.extend(later.into_iter().map(|to| News::Move { run, number, to }));
            }
            news
        }
        Record::Ban(Ban::Flag(flag)) => vec![News::Flag(flag.key)],
        Record::Ban(Ban::Revocation(Serial::Token(token), _)) => {
            vec![News::Revocation { token: *token }]
        }
        Record::Ban(_) | Record::Counts(_) => Vec::new(),
    }
}

/// Tells the history how many disks a gateway has had in reach for its `news`, whenever they should have it by now.
pub async fn watch_spreading(world: &World, node: &Node, news: News) {
    let (mut peers, mut has_own_disk) = (node.peers.clone(), true);
    for step in 1..=COPIED_WITHIN_MS / SYNC_MS_MAX {
        let due_ms = node.now_ms() + SYNC_MS_MAX;
        sleep_ms(SYNC_MS_MAX).await;
        let was_paused = node.now_ms() > due_ms + 1;
        if was_paused
            || world.observer.is_committed(news)
            || world.cluster.weather.lock().mishaps > 0.0
        {
            return;
        }
        peers.retain(|peer| {
            world.is_in_reach(node, *peer) && world.disks[*peer].get().hangs.get() == 0
        });
        has_own_disk &= node.disk.hangs.get() == 0 && world.is_its_seats(node);
        // A call may be under way at first, and each two silent peers cost another.
        let rounds = 1 + (node.peers.len() - peers.len()).div_ceil(2) as u64;
        let are_peers_due = step * SYNC_MS_MAX > rounds * (COPY_LIMIT_MS + LOOK_EVERY_MS) + 1_000;
        if step.is_multiple_of(10) {
            let peers = if are_peers_due { peers.len() } else { 0 };
            world.log(Event::Waiting { news, has_own_disk, peers });
        }
    }
}
