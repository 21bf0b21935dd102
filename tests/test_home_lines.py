"""A volunteer at home, whose line goes down, changes its address, and is measured from outside."""

import os
import re
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import IO

import pytest
from common import BINARY, eventually, hearthmesh
from pool import Pool
from pool.ailments import NO_WAY, preloaded
from pool.machines import JOINED, JOINED_AGAIN, by_word, complete
from test_nat import inside, new_namespace, sh  # noqa: F401

POOL_HOST, HOME_HOST = "10.9.0.1", "10.9.0.2"
COUNT_AND_BLOCK_UDP = f"""
table ip line {{
    counter up {{ }}
    chain arrive {{
        type filter hook prerouting priority -300;
        ip saddr {HOME_HOST} counter name up
        ip saddr {HOME_HOST} meta l4proto udp drop
    }}
}}
"""


@pytest.fixture
def home(new_namespace: Callable[[], IO[str]]) -> Iterator[IO[str]]:  # noqa: F811
    """A namespace with a line to another, in which the test runs."""
    with inside(new_namespace()):
        home = new_namespace()
        sh(f"""ip link add pool type veth peer name home netns /proc/{os.getpid()}/fd/{home.fileno()}
               ip addr add {POOL_HOST}/24 dev pool; ip link set pool up""")
        with inside(home):
            sh(f"ip addr add {HOME_HOST}/24 dev home; ip link set home up gso_max_segs 1")
        yield home


@pytest.fixture
def pool(home: IO[str], tmp_path: Path) -> Iterator[Pool]:
    with Pool.by_hand(tmp_path, POOL_HOST, relay=True, options=["--model", "tiny", "--stages", 3]) as pool:
        for neighbour in [by_word(pool, f"stage-{stage}", stage) for stage in (1, 3)]:
            neighbour.says(JOINED)
        yield pool


def sent_kbit() -> float:
    return int(re.findall(r"bytes (\d+)", sh("nft list counter ip line up").stdout)[0]) / 125


def test_it_waits_for_a_network_that_is_down_when_its_rest_ends(home: IO[str], pool: Pool) -> None:
    with inside(home):
        machine = by_word(pool, "machine", 2)
        name = machine.says(JOINED)
        hearthmesh("pause", cwd=machine.folder)
        sh("ip link set home down")
        hearthmesh("resume", cwd=machine.folder)
        machine.says("there is no route to the pool")
        sh("ip link set home up")
    assert machine.says(JOINED_AGAIN) == name


def test_it_takes_no_leave_from_an_address_that_it_has_lost(home: IO[str], pool: Pool) -> None:
    with inside(home):
        machine = by_word(pool, "machine", 2)
        name = machine.says(JOINED)
        sh(f"ip addr del {HOME_HOST}/24 dev home; ip addr add 10.9.0.3/24 dev home")
    machine.says("address has changed")
    # TCP would take 20 s to give its links up.
    machine.says(r"after \d+ hops", within_s=10)
    assert machine.says(JOINED_AGAIN) == name
    eventually(lambda: complete(pool).ok, "the pool answers", 60)


@pytest.mark.no_canaries("the pace that hides them, and not the cap, would limit what it sends")
def test_its_cap_holds_for_the_packets_that_go_through_the_relay(home: IO[str], pool: Pool) -> None:
    cap_kbit = 500

    sh("nft -f -", input=COUNT_AND_BLOCK_UDP)
    with inside(home):
        by_word(pool, "machine", 2, "--upload-kbit", cap_kbit).says(JOINED)
    eventually(lambda: complete(pool).ok, "the pool answers", 60)
    with ThreadPoolExecutor(6) as users:
        try:
            for user in range(6):
                users.submit(complete, pool, [10 + user] * 8, 1000)
            eventually(lambda: sent_kbit() > 4 * cap_kbit, "it is at work", 60)
            began, before = time.monotonic(), sent_kbit()
            eventually(lambda: sent_kbit() > before + 10 * cap_kbit, "it has sent ten seconds' worth", 120)
            rate_kbit = (sent_kbit() - before) / (time.monotonic() - began)
        finally:
            pool.kill("gateway:0")
    print(f"it sent {rate_kbit:.0f} kbit/s")
    assert rate_kbit < 1.1 * cap_kbit


K89 = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K89: openings are not paced, since a late one means quarantine"
)


def start_out_of_the_auditors_reach(pool: Pool, stage: int) -> None:
    [auditor] = tomllib.loads(Path(pool.cluster["pool"]).read_text())["auditors"]
    prefix, switch = preloaded(pool.folder, "hidden", NO_WAY.replace("PORT", auditor["address"].rsplit(":", 1)[1]))
    switch.touch()
    options = "--invitation", pool.invite(stage), "--class", "q8", "--threads", 1, "--device", "cpu"
    pool.run("hidden", *prefix, BINARY, "volunteer", "--join", pool.url, *options).says(JOINED)


@pytest.mark.no_canaries("its one answer must come from volunteers")
@pytest.mark.parametrize("weights", ["w8", pytest.param("original", marks=K89)])
def test_its_cap_holds_while_it_shows_tensors_to_an_auditor(home: IO[str], tmp_path: Path, weights: str) -> None:
    cap_kbit = 500
    sh("nft -f -", input=COUNT_AND_BLOCK_UDP)
    with Pool.by_hand(tmp_path, POOL_HOST, options=["--model", "tiny", "--stages", 2, "--weights", weights]) as pool:
        # Or a coin would decide which of the two shows the tensor between them.
        start_out_of_the_auditors_reach(pool, 1)
        with inside(home):
            by_word(pool, "machine", 2, "--class", "q8", "--upload-kbit", cap_kbit).says(JOINED)

        def check_a_long_answer() -> None:
            receipt = complete(pool, [10] * 2000).json()["id"]
            assert pool.gateways[0].call("POST", f"/v1/receipts/{receipt}/check").ok
            eventually(lambda: pool.gateways[0].status({"receipt": receipt}) == "checked", "it is checked", 60)

        with ThreadPoolExecutor(1) as user:
            checked, rates_kbit = user.submit(check_a_long_answer), []
            while not checked.done():
                began, before = time.monotonic(), sent_kbit()
                time.sleep(2)
                rates_kbit.append((sent_kbit() - before) / (time.monotonic() - began))
        checked.result()
        print(f"it sent {[round(it) for it in rates_kbit]} kbit/s")
        if max(rates_kbit) >= 1.1 * cap_kbit:
            pytest.fail("it has passed its cap")


@pytest.mark.no_canaries("its one answer must come from volunteers")
def test_under_a_high_cap_too_it_sends_no_burst_of_tensors(home: IO[str], tmp_path: Path) -> None:
    sh("nft -f -", input=COUNT_AND_BLOCK_UDP)
    with Pool.by_hand(tmp_path, POOL_HOST, options=["--model", "tiny", "--stages", 2, "--weights", "w8"]) as pool:
        by_word(pool, "first", 1, "--class", "q8").says(JOINED)
        with inside(home):
            by_word(pool, "machine", 2, "--class", "q8", "--upload-kbit", 10_000).says(JOINED)

        def is_checked(receipt: str) -> bool:
            return bool(pool.gateways[0].status({"receipt": receipt}) == "checked")

        for word in range(10, 14):
            receipt, before = complete(pool, [word] * 2000).json()["id"], sent_kbit()
            assert pool.gateways[0].call("POST", f"/v1/receipts/{receipt}/check").ok
            eventually(partial(is_checked, receipt), "it is checked", 60)
            assert sent_kbit() - before < 500
