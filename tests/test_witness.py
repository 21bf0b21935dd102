"""A gateway or an auditor that has seen a verdict stops a ledger that has lost it, and follows one that was restored."""

import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import eventually, get, hearthmesh
from pool import Pool
from pool.date import Date

SCENARIO = """pool = { stages = 2, pipelines = 2, spares = 0, verifiers = 1, gateways = 1, auditors = 1 }
cheater = [{ volunteer = "s2-1", share = 1.0 }]"""
VERIFIER, AUDITOR = "verifier:0", "auditor:0"


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[Pool]:
    """Its verifier's machine is lost after a verdict. There is a backup from before that, and a copy of the disk.

    Its auditor is down, so that only the gateway is a witness.
    """
    with Pool.up(tmp_path, SCENARIO) as pool:
        pool.command("backup", tmp_path / "backup")
        pool.copy_disk(VERIFIER)
        pool.catch_cheater()
        checkpoint = Path(pool.nodes["gateway:0"]["data_dir"]) / "checkpoint"
        eventually(checkpoint.exists, "the gateway has saved what it saw")
        eventually((Path(pool.nodes[AUDITOR]["data_dir"]) / "checkpoint").exists, "so has the auditor")
        pool.kill(VERIFIER, AUDITOR)
        shutil.rmtree(pool.nodes[VERIFIER]["data_dir"])
        (pool.files / "keys/verifier-0.pin").unlink(missing_ok=True)
        yield pool


@pytest.mark.parametrize("options", [["--routine"], []], ids=["routine", "stolen"])
def test_a_new_key_hides_no_lost_verdict(pool: Pool, options: list[str]) -> None:
    pool.kill("gateway:0")
    pool.command("rotate", "verifier-0", "--offline", *options)
    pool.start(VERIFIER)
    pool.start("gateway:0")

    def has_stopped() -> bool:
        assert not pool.get("/v1/verdicts"), "the gateway shows the new ledger"
        return "a gateway has seen" in str(get(pool.nodes[VERIFIER]["url"] + "/v1/replica").get("fault"))

    eventually(has_stopped, "the new ledger stops")


def test_nor_does_an_old_disk_with_a_new_key(pool: Pool) -> None:
    disk = pool.nodes[VERIFIER]["data_dir"]
    shutil.move(f"{disk}.old", disk)
    test_a_new_key_hides_no_lost_verdict(pool, [])


def test_an_auditor_is_a_witness_too_until_a_restore(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SCENARIO) as pool:
        disk, url = pool.nodes[VERIFIER]["data_dir"], pool.nodes[VERIFIER]["url"]
        checkpoint = Path(pool.nodes[AUDITOR]["data_dir"]) / "checkpoint"
        pool.command("backup", tmp_path / "backup")
        pool.copy_disk(VERIFIER)
        pool.catch_cheater()
        eventually(checkpoint.exists, "the auditor has saved what it saw")
        pool.kill(VERIFIER, "gateway:0", AUDITOR)
        # The hits that it may still carry would have the old ledger flag the cheater anew.
        checkpoint.with_name("outbox.redb").unlink(missing_ok=True)
        seen = checkpoint.read_bytes()
        shutil.rmtree(disk)
        shutil.move(f"{disk}.old", disk)
        (pool.files / "keys/verifier-0.pin").unlink(missing_ok=True)
        pool.start(VERIFIER)
        pool.start(AUDITOR)
        eventually(lambda: "has seen a verdict" in str(get(url + "/v1/replica").get("fault")), "the old ledger stops")

        pool.kill(VERIFIER)
        shutil.rmtree(disk)
        hearthmesh("restore", tmp_path / "backup", "--data-dir", disk)
        pool.start(VERIFIER)
        eventually(lambda: checkpoint.read_bytes() != seen, "the restored ledger has heard it", 60)
        eventually(lambda: get(url + "/v1/verdicts", 10), "and goes on")


def test_a_gateway_that_lives_through_a_restore_shows_the_restored_chain(pool: Pool) -> None:
    hearthmesh("restore", pool.folder / "backup", "--data-dir", pool.nodes[VERIFIER]["data_dir"])
    pool.restart(VERIFIER)
    shown = pool.ledger()
    saved = eventually(lambda: get(pool.nodes[VERIFIER]["url"] + "/v1/verdicts", 10), "the verifier answers")
    assert shown == saved["verdicts"][: len(shown)]


def test_a_checkpoint_that_takes_long_to_read_is_still_shown(pool: Pool) -> None:
    pool.kill("gateway:0")
    checkpoint = Path(pool.nodes["gateway:0"]["data_dir"]) / "checkpoint"
    saved = checkpoint.read_bytes()
    checkpoint.unlink()
    os.mkfifo(checkpoint)
    pool.start(VERIFIER)
    pool.start("gateway:0")
    eventually(lambda: pool.get("/v1/status"), "the gateway is up")
    eventually(lambda: pool.gateways[0].call("GET", "/v1/verdicts").ok, "it takes tokens without its disk")

    checkpoint.write_bytes(saved)
    replica = pool.nodes[VERIFIER]["url"] + "/v1/replica"
    eventually(lambda: "a gateway has seen" in str(get(replica).get("fault")), "the new ledger stops")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="2823: a checkpoint keeps its first date")
def test_a_checkpoint_that_was_dated_ahead_stops_no_restored_ledger(tmp_path: Path) -> None:
    date = Date(tmp_path)
    with Pool.up(tmp_path, SCENARIO) as pool:
        disk, url = pool.nodes[VERIFIER]["data_dir"], pool.nodes[VERIFIER]["url"]
        checkpoint = Path(pool.nodes[AUDITOR]["data_dir"]) / "checkpoint"
        pool.command("backup", tmp_path / "backup")
        pool.kill(VERIFIER)
        pool.nodes[VERIFIER]["command"][:0] = date.prefix
        date.set_off(600)
        pool.restart(VERIFIER)
        pool.catch_cheater()
        eventually(checkpoint.exists, "the auditor has saved what it saw")
        date.set_off(0)
        # Time to be shown the checkpoint under the right date.
        time.sleep(3)
        pool.kill(VERIFIER, "gateway:0")
        seen = checkpoint.read_bytes()
        shutil.rmtree(disk)
        (pool.files / "keys/verifier-0.pin").unlink(missing_ok=True)
        hearthmesh("restore", tmp_path / "backup", "--data-dir", disk)
        pool.start(VERIFIER)

        def has_stopped() -> bool:
            return "has seen a verdict" in str(get(url + "/v1/replica").get("fault"))

        eventually(lambda: has_stopped() or checkpoint.read_bytes() != seen, "it is shown the checkpoint", 60)
        if has_stopped():
            pytest.fail("the restored ledger stops")
