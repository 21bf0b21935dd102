"""The relay's key is replaced, or the relay is late, while the pool runs."""

import re
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from common import BINARY, Process, eventually, hearthmesh
from pool import Pool
from pool.machines import JOINED


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[Pool]:
    with Pool.by_hand(tmp_path, relay=True, options=["--stages", 2]) as pool:
        yield pool


def staff(pool: Pool) -> list[Process]:
    volunteers = [pool.volunteer(f"stage-{it}", pool.invite(it), "--class", "exact") for it in (1, 2)]
    eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "both have joined", 60)
    pool.await_audits()
    return volunteers


def serve_for(pool: Pool, seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        pool.gateways[0].answer()
        time.sleep(0.1)


def test_a_relay_beside_its_key_file_takes_the_new_key_and_no_volunteer_restarts(pool: Pool) -> None:
    volunteers = staff(pool)
    pool.command("rotate", "relay")
    serve_for(pool, 8)
    assert [len(re.findall(JOINED, it.log.read_text())) for it in volunteers] == [1, 1]
    # Only the relay can bring these two together.
    volunteers[1].stop()
    volunteers[1].start()
    volunteers[1].says(JOINED)
    pool.await_audits()


def test_a_relay_on_its_own_machine_stops_and_the_pool_serves_until_it_has_the_new_key(pool: Pool) -> None:
    pool.kill("relay")
    own = pool.folder / "relay"
    own.mkdir()
    files = pool.files / "pool.toml", pool.files / "keys/relay.key"
    for file in files:
        shutil.copy(file, own)
    relay = pool.run("relay", BINARY, "relay", "--key", "relay.key")
    volunteers = staff(pool)
    pool.command("rotate", "relay")
    relay.says("is not this relay's key", 20)
    serve_for(pool, 6)
    for file in files:
        shutil.copy(file, own)
    relay.start()
    serve_for(pool, 2)
    assert [len(re.findall(JOINED, it.log.read_text())) for it in volunteers] == [1, 1]


def test_the_relay_hears_of_its_new_key_at_once_though_a_verifier_is_silent(pool: Pool) -> None:
    staff(pool)
    # The relay follows the first, and would try the last before it asked in any other way.
    pool.signal("verifier:2", signal.SIGSTOP)
    pool.command("rotate", "relay", "--offline")
    pool.run("publish", BINARY, "publish", "--pool", pool.cluster["pool"])
    eventually(lambda: "new edition" in pool.log("verifier:0").read_text(), "the verifier has it", 60)
    eventually(lambda: "new edition" in pool.log("relay").read_text(), "so has the relay", 4.5)


def test_the_pool_serves_on_if_the_relay_is_unplugged_before_its_key_is_replaced(pool: Pool) -> None:
    volunteers = staff(pool)
    serve_for(pool, 3)
    pool.signal("relay", signal.SIGSTOP)
    pool.command("rotate", "relay")
    serve_for(pool, 30)
    assert not any("joins anew" in it.log.read_text() for it in volunteers)


def test_volunteers_leave_a_relay_that_holds_on_to_its_replaced_key(pool: Pool) -> None:
    """As a thief's would. This one is kept from hearing of the edition."""
    pool.kill("relay")
    own = pool.folder / "thief"
    shutil.copytree(pool.files, own, ignore=shutil.ignore_patterns("*.safetensors"))
    (own / "pool.toml").write_text(
        re.sub(r'(?m)^(address|url) = "(.*):(?!7400")\d+"', r'\1 = "\2:9"', (own / "pool.toml").read_text())
    )
    hearthmesh("publish", "--offline", cwd=own)
    pool.run("thief", BINARY, "relay")
    volunteers = staff(pool)
    pool.command("rotate", "relay")
    for volunteer in volunteers:
        volunteer.says(r"(?s)joins anew.*relay is down, or refuses")


def test_a_volunteer_that_starts_before_the_relay_joins_soon_after_that(pool: Pool) -> None:
    pool.kill("relay")
    volunteer = pool.volunteer("early", pool.invite(1), "--class", "exact")
    volunteer.says("relay is down, or refuses")
    pool.start("relay")
    # Left to itself, iroh would take over 15 s from here.
    volunteer.says(JOINED, 10)
