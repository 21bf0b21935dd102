use std::{
    fs,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

use hearthmesh_protocol::encode;
use tempfile::TempDir;
use tokio::{task::JoinSet, time::sleep};

use super::{queue::ROWS_MAX, *};

const PATIENCE: Duration = Duration::from_secs(60);

fn row(giver: u16, second: u64) -> Row {
    Row { key: (second, 1, giver.into(), 0), giver, rank: 0, value: vec![7; 40].into() }
}

fn all(table: &Table) -> Vec<Row> {
    table.look(|it| it.rows(..)?.collect()).unwrap()
}

async fn until(is_so: impl Fn() -> bool) {
    let waiting = async {
        while !is_so() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, waiting).await.expect("it comes about");
}

/// Gateways that follow each other. Each can be stopped, and started again on an empty disk.
struct Gateways {
    tables: Arc<Mutex<Vec<Option<Arc<Table>>>>>,
    nodes: Vec<(TempDir, JoinSet<()>)>,
    rows_sent: Arc<AtomicUsize>,
}

impl Gateways {
    fn new(count: u16) -> Self {
        let nodes = (0..count).map(|_| (tempfile::tempdir().unwrap(), JoinSet::new())).collect();
        let tables = Arc::new(vec![None; count.into()].into());
        let mut gateways = Self { tables, nodes, rows_sent: Arc::default() };
        (0..count).for_each(|seat| gateways.lose_disk(seat));
        gateways
    }

    fn lose_disk(&mut self, seat: u16) {
        let (dir, mut tasks) = (tempfile::tempdir().unwrap(), JoinSet::new());
        let own = Table::new(Kind::Lines, dir.path(), None);
        let ring = Ring { seat, gateways: self.nodes.len() as u16 };
        own.start();
        self.tables.lock()[usize::from(seat)] = Some(own.clone());
        for peer in (0..ring.gateways).filter(|it| *it != seat) {
            let (own, tables, sent) = (own.clone(), self.tables.clone(), self.rows_sent.clone());
            tasks.spawn(async move {
                let ask = async |call: Call| {
                    let table = tables.lock()[usize::from(peer)].clone()?;
                    if let Call::Put { rows, .. } = &call {
                        sent.fetch_add(rows.len(), SeqCst);
                    }
                    table.answer(call).await
                };
                own.follow((ring, Keeper::Gateway(peer)), &ask).await;
            });
        }
        self.nodes[usize::from(seat)] = (dir, tasks);
    }

    fn table(&self, seat: u16) -> Arc<Table> {
        self.tables.lock()[usize::from(seat)].clone().unwrap()
    }

    async fn until_level(&self) {
        let seats = 0..self.nodes.len() as u16;
        until(|| seats.clone().all(|it| self.table(it).are_peers_level(1) == Some(true))).await;
    }
}

#[tokio::test]
async fn rows_outlive_every_disk_in_turn_and_go_to_no_third_gateway() {
    let mut gateways = Gateways::new(3);
    gateways.until_level().await;
    // More than may wait for a peer.
    let mut rows = Vec::from_iter((0..ROWS_MAX as u64 + 999).map(|it| row(2, it)));
    gateways.table(2).import(&rows).unwrap();
    until(|| all(&gateways.table(0)) == rows).await;
    rows[7].rank = 1;
    gateways.table(2).put(&[rows[7].clone(), row(2, 7)]);
    until(|| all(&gateways.table(0)) == rows).await;
    for seat in [2, 0, 2] {
        gateways.lose_disk(seat);
        until(|| all(&gateways.table(seat)) == rows).await;
    }
    assert_eq!(all(&gateways.table(1)), []);
}

#[tokio::test]
async fn a_new_life_costs_only_the_rows_of_the_spans_that_differ() {
    let gateways = Gateways::new(2);
    let rows = Vec::from_iter((0..1_000).map(|it| row(0, 360 * it)));
    gateways.table(0).import(&rows).unwrap();
    until(|| all(&gateways.table(1)) == rows).await;
    assert!(gateways.table(1).flush().await);
    gateways.until_level().await;
    gateways.rows_sent.store(0, SeqCst);
    gateways.table(1).remove(&[rows[555].key]).unwrap();
    gateways.table(1).memory.lock().note_loss();
    until(|| all(&gateways.table(1)) == rows).await;
    gateways.until_level().await;
    assert!(gateways.rows_sent.load(SeqCst) <= 30);
}

#[tokio::test]
async fn a_row_is_called_durable_only_once_both_disks_have_it() {
    let (gateways, keeper) = (Gateways::new(2), Some(Keeper::Gateway(1)));
    let [own, other] = [0, 1].map(|it| gateways.table(it));
    gateways.until_level().await;
    assert!(own.put_durably(&[row(0, 1)], keeper).await);
    assert!([&own, &other].iter().all(|it| it.bytes(1).1 > 0));

    for (second, hung) in [(2, &own), (3, &other)] {
        let (table, (release, is_released)) = (hung.clone(), mpsc::channel::<()>());
        thread::spawn(move || (table.write_turn.lock(), is_released.recv()).1);
        until(|| hung.write_turn.is_locked() && hung.memory.lock().saving_since.is_none()).await;
        let said =
            timeout(Duration::from_secs(2), own.put_durably(&[row(0, second)], keeper)).await;
        assert_ne!(said, Ok(true));
        drop(release);
    }

    gateways.tables.lock()[1] = None;
    assert_eq!(timeout(PATIENCE, own.put_durably(&[row(0, 4)], keeper)).await, Ok(false));
    assert!(own.put_durably(&[row(0, 5)], None).await);
}

#[tokio::test]
async fn a_spare_gives_a_lone_gateway_its_rows_back_drops_what_that_has_and_takes_no_response() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (spare, ring) =
        (Arc::new(Spare::new(dirs[0].path().into())), Ring { seat: 0, gateways: 1 });
    let start = |dir: &TempDir| {
        let (table, spare) = (Table::new(Kind::Lines, dir.path(), None), spare.clone());
        table.start();
        let own = table.clone();
        let following = tokio::spawn(async move {
            own.follow((ring, Keeper::Spare), |it| spare.answer(encode(&(Kind::Lines, it)))).await
        });
        (table, following)
    };
    let (first, following) = start(&dirs[1]);
    first.import(&[row(0, 1), row(0, 2), row(0, 3)]).unwrap();
    until(|| first.has_spare_all()).await;
    first.drop_before(2).unwrap();
    first.release_before(9).unwrap();
    let lacks_the_first = async {
        while !matches!(
            spare.answer(encode(&(Kind::Lines, Call::Page(0, Key::default())))).await,
            Some(Reply::Page(rows, _)) if rows.len() == 2
        ) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, lacks_the_first).await.unwrap();
    following.abort();

    let (second, _following) = start(&dirs[2]);
    until(|| all(&second) == [row(0, 2), row(0, 3)]).await;
    assert!(spare.answer(encode(&(Kind::Responses, Call::Digests))).await.is_none());
}

#[test]
fn no_damage_stops_a_start_or_invents_a_row() {
    let dir = tempfile::tempdir().unwrap();
    let (path, rows) = (dir.path().join("usage.redb"), [row(0, 1), row(0, 2)]);
    let open = || Table::new(Kind::Usage, dir.path(), None);
    rows.iter().for_each(|it| open().import(std::slice::from_ref(it)).unwrap());
    let sound = fs::read(&path).unwrap();
    let used = (0..sound.len()).filter(|at| sound[*at] != 0 && sound[*at] != 255);
    let flipped = used.step_by(29).map(|at| {
        let mut bytes = sound.clone();
        bytes[at] ^= 4;
        bytes
    });
    for bytes in flipped.chain([sound[..sound.len() / 2].to_vec(), b"junk".to_vec()]) {
        fs::write(&path, bytes).unwrap();
        assert!(rows.starts_with(&all(&open())));
    }
    assert!(path.with_extension("corrupt").exists());
}

#[test]
fn rows_that_find_no_room_count_as_a_loss() {
    let dir = tempfile::tempdir().unwrap();
    let table = Table::new(Kind::Lines, dir.path(), None);
    let started = table.last_loss();
    (0..ROWS_MAX as u64).for_each(|it| table.put(&[row(0, it)]));
    assert_eq!(table.last_loss(), started);
    table.put(&[row(0, u64::MAX)]);
    assert!(table.last_loss() > started && all(&table)[0] == row(0, 1));
}

#[test]
fn a_rewritten_file_has_every_row_and_nothing_that_was_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let table = Table::new(Kind::Responses, dir.path(), None);
    let with = |rank, text: &'static str| {
        Vec::from_iter((0..999).map(|it| Row { rank, value: text.into(), ..row(0, it) }))
    };
    [with(0, "stolen"), with(1, "sealed anew")].iter().for_each(|it| table.import(it).unwrap());
    table.rewrite().unwrap();
    let file = fs::read(dir.path().join("responses.redb")).unwrap();
    assert!(all(&table) == with(1, "sealed anew") && !file.windows(6).any(|it| it == b"stolen"));
}
