"""`backup` and `restore` never destroy the last good copy, and no node takes another pool's data."""

import fcntl
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import BINARY, eventually, get, hearthmesh
from pool import Pool, small
from test_witness import SCENARIO as ONE_CHEATER

VERIFIER = "verifier:0"


def disk(pool: Pool, name: str) -> Path:
    return Path(pool.nodes[name]["data_dir"])


def await_mark(pool: Pool) -> None:
    eventually(lambda: list(disk(pool, VERIFIER).glob("of-pool-*")), "the verifier has marked its folder")


@pytest.fixture(scope="module")
def trial(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """What an earlier pool has left: a backup, and its verifier's folder."""
    folder = tmp_path_factory.mktemp("trial")
    with Pool.up(folder, small(1)) as pool:
        pool.command("backup", folder / "backup")
        await_mark(pool)
        pool.kill(VERIFIER)
        shutil.copytree(disk(pool, VERIFIER), folder / "verifier")
    return folder


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[Pool]:
    with Pool.up(tmp_path, small(1)) as pool:
        yield pool


def test_a_backup_waits_for_another_of_the_same_file(pool: Pool) -> None:
    file, partial = pool.folder / "backup", pool.folder / "backup.partial"
    pool.command("backup", file)
    whole = file.read_bytes()

    # This stands for a command that has stalled in its download.
    with partial.open("wb", buffering=0) as stalled:
        fcntl.flock(stalled, fcntl.LOCK_EX)
        stalled.write(whole[:100])
        second = subprocess.Popen([BINARY, "backup", file], cwd=pool.files)
        with pytest.raises(subprocess.TimeoutExpired):
            second.wait(2)
        stalled.write(whole[100:])
        assert partial.read_bytes() == whole
        partial.rename(file)
    assert second.wait(60) == 0
    hearthmesh("restore", file, "--data-dir", pool.folder / "restored")


def test_a_backup_replaces_neither_another_pools_nor_one_that_holds_more(pool: Pool, trial: Path) -> None:
    foreign, own = shutil.copy(trial / "backup", pool.folder / "foreign"), pool.folder / "own"
    assert "another pool" in hearthmesh("backup", foreign, cwd=pool.files, expect=2).stderr

    pool.kill(VERIFIER)
    pool.restart(VERIFIER)
    pool.command("backup", own)
    saved = own.read_bytes()
    pool.kill(*pool.named("gateway", "auditor", "verifier"))
    shutil.rmtree(disk(pool, VERIFIER))
    pool.restart(VERIFIER)
    assert "ALARM" in hearthmesh("backup", own, cwd=pool.files, expect=1).stderr
    assert own.read_bytes() == saved


def test_restore_refuses_another_pools_backup(pool: Pool, trial: Path) -> None:
    empty = pool.folder / "empty"
    by_pool_file = hearthmesh("restore", trial / "backup", "--data-dir", empty, cwd=pool.files, expect=2)
    assert "another pool" in by_pool_file.stderr
    assert not (empty / "ledger.redb").exists()

    await_mark(pool)
    pool.kill(VERIFIER)
    (disk(pool, VERIFIER) / "ledger.redb").unlink()
    by_folder = hearthmesh("restore", trial / "backup", "--data-dir", disk(pool, VERIFIER), expect=2)
    assert "another pool" in by_folder.stderr


def test_a_verifier_refuses_another_pools_ledger_however_it_came(pool: Pool, trial: Path) -> None:
    folder = disk(pool, VERIFIER)

    def lose_disk() -> None:
        pool.kill(VERIFIER)
        shutil.rmtree(folder)

    def start_in_vain() -> None:
        pool.start(VERIFIER)
        replica = pool.nodes[VERIFIER]["url"] + "/v1/replica"
        eventually(lambda: "another pool" in str(get(replica).get("fault")), "it says why it stops")

    lose_disk()
    hearthmesh("restore", trial / "backup", "--data-dir", folder)
    start_in_vain()

    lose_disk()
    shutil.copytree(trial / "verifier", folder, ignore=shutil.ignore_patterns("of-*"))
    start_in_vain()
    assert not list(folder.glob("of-pool-*")), "its own pool can still use the folder"

    lose_disk()
    shutil.copytree(trial / "verifier", folder)
    pool.start(VERIFIER).says("the data of another pool")


def test_a_ledger_that_was_founded_anew_replaces_no_backup_however_far_it_has_come(pool: Pool) -> None:
    file = pool.folder / "backup"
    pool.command("backup", file)
    pool.kill(VERIFIER)
    shutil.rmtree(disk(pool, VERIFIER))
    for _ in range(3):
        pool.restart(VERIFIER)
        pool.kill(VERIFIER)
    pool.restart(VERIFIER)
    assert "ALARM" in hearthmesh("backup", file, cwd=pool.files, expect=1).stderr


def test_fetching_evidence_spares_that_of_another_verdict_with_the_same_number(tmp_path: Path) -> None:
    with Pool.up(tmp_path, ONE_CHEATER) as pool:
        pool.catch_cheater()
        kept = tmp_path / "verdict-1/evidence"
        kept.parent.mkdir()
        kept.write_text("of a verdict that a restore has lost")
        for _ in range(2):
            fetched = hearthmesh("evidence", "fetch", 1, "--from", pool.url, "--token", pool.operator, cwd=tmp_path)
            assert kept.read_bytes() == b"of a verdict that a restore has lost"
            assert "verdict-1-2/evidence" in fetched.stdout
        hearthmesh(*fetched.stdout.splitlines()[-1].split()[1:], cwd=tmp_path)
