//! What a volunteer can still open, after whatever happened to its disk.

use std::{fs, path::Path};

use hearthmesh_volunteer::RamFolder;

use super::*;

type Hop = (RequestId, Tensor, Tensor);

/// Of this size, the hops that stay in memory are about the last 80.
const ROWS: usize = 64;

async fn serve(rig: &mut Rig, member: &Member, count: usize) -> Vec<Hop> {
    let mut hops = Vec::new();
    for _ in 0..count {
        hops.push(rig.hop(member, ROWS).await);
        // A search for no hop waits for the disk, which is otherwise free to fall behind and drop.
        member.open(RequestId::default(), 1).await;
    }
    hops
}

/// Which hops it opens. Panics if it shows any but the right tensors.
async fn opened(member: &Member, hops: &[Hop]) -> Vec<bool> {
    let mut opened = Vec::new();
    for (request, input, output) in hops {
        let opening = member.open(*request, input.rows()).await;
        let shown = opening.input.zip(opening.output);
        assert!(shown.as_ref().is_none_or(|shown| (&shown.0, &shown.1) == (input, output)));
        opened.push(shown.is_some());
    }
    opened
}

fn files(dir: &Path) -> Vec<std::path::PathBuf> {
    let mut files: Vec<_> = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect();
    files.sort();
    files
}

async fn with_disk(dir: &Path) -> (Rig, Config) {
    let rig = Rig::new(true).await;
    let config = Config { hops_dir: Some(dir.into()), ..rig.config(stage(1)) };
    (rig, config)
}

#[tokio::test]
async fn the_last_512_hops_survive_a_restart_and_older_ones_are_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rig, config) = with_disk(dir.path()).await;
    let member = rig.join(config.clone()).await;
    let mut hops = serve(&mut rig, &member, 600).await;
    drop(member);
    let member = rig.join(config).await;
    hops.extend(serve(&mut rig, &member, 50).await);
    let opened = opened(&member, &hops).await;
    assert!(!opened[..100].contains(&true) && !opened[650 - 512..].contains(&false));
}

#[tokio::test]
async fn the_byte_limit_holds() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rig, config) = with_disk(dir.path()).await;
    let member = rig.join(Config { kept_bytes: 2 << 20, ..config }).await;
    let hops = serve(&mut rig, &member, 300).await;
    assert!(!opened(&member, &hops[160..]).await.contains(&false));
    let bytes: u64 = files(dir.path()).iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(bytes <= 2 << 20, "{bytes}");
}

#[tokio::test]
async fn torn_and_corrupt_files_lose_only_their_own_hops() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rig, config) = with_disk(dir.path()).await;
    let member = rig.join(config.clone()).await;
    let hops = serve(&mut rig, &member, 40).await;
    opened(&member, &[(RequestId::default(), input(1), input(1))]).await;
    drop(member);

    let [first, last] = &files(dir.path())[..] else { panic!("expected two files") };
    let mut bytes = fs::read(first).unwrap();
    bytes[1000] ^= 1;
    fs::write(first, bytes).unwrap();
    let bytes = fs::read(last).unwrap();
    fs::write(last, &bytes[..bytes.len() - 1]).unwrap();
    fs::write(dir.path().join("00000077.hops"), [0xff; 100]).unwrap();

    let member = rig.join(config).await;
    let opened = opened(&member, &hops).await;
    assert!(!opened[0] && !opened[39] && !opened[1..38].contains(&false));
}

#[tokio::test]
async fn it_serves_through_a_lost_and_an_unwritable_disk_and_keeps_hops_again_after() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("hops");
    let (mut rig, config) = with_disk(&dir).await;
    let member = rig.join(config).await;
    let lost = serve(&mut rig, &member, 10).await;
    member.open(RequestId::default(), 1).await;

    // The last hop is written only after it was passed on, which may make the folder once more.
    let block = || fs::remove_dir_all(&dir).and_then(|()| fs::write(&dir, "in the way"));
    block().or_else(|_| block()).unwrap();
    let unwritten = serve(&mut rig, &member, 10).await;
    assert!(!opened(&member, &unwritten).await.contains(&false));

    fs::remove_file(&dir).unwrap();
    let later = serve(&mut rig, &member, 200).await;
    assert!(!opened(&member, &later).await.contains(&false));
    assert!(!opened(&member, &lost).await.contains(&true));
}

#[tokio::test]
async fn hops_in_memory_survive_a_crash_and_reach_the_disk_only_at_a_clean_stop() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rig, config) = with_disk(dir.path()).await;
    std::mem::forget(RamFolder::open(dir.path()).unwrap());
    let member = rig.join(config.clone()).await;
    let hops = serve(&mut rig, &member, 150).await;
    drop(member);
    let ram = RamFolder::open(dir.path()).unwrap();
    let member = rig.join(config.clone()).await;
    assert!(!opened(&member, &hops).await.contains(&false));
    let memory = rustix::fs::statvfs("/dev/shm").unwrap();
    assert_eq!(files(dir.path()).len() == 1, memory.f_bavail > memory.f_blocks / 2);
    let folder = fs::read_link(dir.path().join("ram")).unwrap();
    drop((member, ram));
    assert!(!folder.exists());
    assert!(!opened(&rig.join(config).await, &hops).await.contains(&false));
}

#[test]
fn the_memory_of_a_volunteer_that_crashed_and_was_deleted_is_freed_by_the_next() {
    let [gone, live, next] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [crashed, _live] = [&gone, &live].map(|dir| RamFolder::open(dir.path()).unwrap());
    let folders = [&gone, &live].map(|dir| fs::read_link(dir.path().join("ram")).unwrap());
    std::mem::forget(crashed);
    drop(gone);
    drop(RamFolder::open(next.path()));
    assert_eq!(folders.map(|folder| folder.exists()), [false, true]);
}

#[tokio::test]
async fn hops_that_their_gateway_no_longer_needs_are_deleted_and_no_others() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rig, config) = with_disk(dir.path()).await;
    let (member, mut hops) = (rig.join(config).await, Vec::new());
    for number in 0..=250 {
        if number == 250 {
            tokio::time::sleep(Duration::from_millis(10_100)).await;
        }
        let (x, needed_ms) = (input(ROWS), if number == 250 { 100 } else { 0 });
        let ticket = Ticket { issued_ms: number, needed_ms, ..rig.ticket(&[&member.waypoint], &x) };
        let job = Job { ticket: rig.mac(ticket), signed_hops: Vec::new(), input: x };
        deliver(&member.gateway, &job);
        hops.push((job.ticket.ticket.request, job.input, rig.passed_on().await.input));
    }
    let opened = opened(&member, &hops).await;
    assert!(!opened[..100 - 32].contains(&true) && !opened[100..].contains(&false));
}
