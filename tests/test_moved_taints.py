"""A conversation moves to another gateway while the audit of its last turn is under way, and that finds a hit."""

import contextlib
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from attacks.hostile import join
from common import eventually
from models.llama import Llama
from pool import Pool, ailments, lay_out, own_loopback_address
from test_gateway_disks import first_word
from test_moved_turns import ask, cached, words
from test_power_cuts import Answer, has_none
from test_warnings import lay_lines_around

pytestmark = pytest.mark.no_canaries("only a draw is to find the cheater")
GIVER = "gateway:0"
# While the switch exists, the last stage's file does not open. A second file says that somebody waits for it.
HUNG_STAGE = """
#include <stdio.h>
#include <string.h>
extern "C" int open64(const char *path, int flags, int mode) {
    const int here = -100, create = 0101;
    if (strstr(path, "/stage-2") && access(getenv("SWITCH"), F_OK) == 0) {
        char waits[4096];
        snprintf(waits, sizeof waits, "%s.waits", getenv("SWITCH"));
        close(syscall(SYS_openat, here, waits, create, 0600));
        stall();
    }
    return syscall(SYS_openat, here, path, flags, mode);
}
"""


@contextlib.contextmanager
def pool_with_a_spoiler(folder: Path) -> Iterator[tuple[Pool, threading.Event]]:
    """Its last stage spoils the rows of answers, and none of a prompt's, while the event is set."""
    host, is_spoiling = own_loopback_address(), threading.Event()
    hosts = dict(verifier=[host] * 3, auditor=[host] * 2, gateway=[host] * 2)
    lay_out(folder, hosts, ["--model", "tiny", "--stages", 2, "--weights", "original"])
    with Pool(folder) as pool:
        for name in pool.nodes:
            pool.start(name)
        eventually(lambda: pool.get("/v1/status").get("majority"), "the pool is up", 60)
        honest = Llama(pool, 2)

        def spoil(x: Any, _notes: Any) -> Any:
            y = honest(x)
            y[61:] *= 1.5 if is_spoiling.is_set() else 1
            return y

        join(pool, [(1, "q8", None), (2, "fp32", spoil)])
        yield pool, is_spoiling


def hold_up_hits(pool: Pool) -> Path:
    """With one auditor left, the giver has to confirm hits itself. It cannot while the switch that this gives exists."""
    pool.kill("auditor:1")
    for gateway in pool.gateways:
        eventually(lambda it=gateway: it.get("/v1/status")["auditors"] == 1, "the auditor is missed")
    (switch := pool.folder / "gateway-0.switch").touch()
    return switch


def move_a_drawn_turn(
    pool: Pool, is_spoiling: threading.Event, to: int = 1, between: int = 0, **more: Any
) -> tuple[Answer, Answer]:
    """Gives that turn, and the next. Only the rows that those do not share are spoilt."""
    giver, taker = pool.gateways
    for gateway in giver, taker:
        eventually(lambda it=gateway: ask(it, words(9))["hearthmesh"]["integrity"] != "unverified", "it audits")
    eventually(lambda: has_none(pool, "audits_pending"), "its audits end")
    is_spoiling.set()
    has_a_hit = (pool.folder / "gateway-0.switch.waits").exists
    while not has_a_hit():
        first = ask(giver, prompt := words(61), user="ada")["hearthmesh"]
        eventually(lambda: has_a_hit() or has_none(pool, "audits_pending"), "it is drawn, or settles")
    is_spoiling.clear()
    for _ in range(between):
        assert cached(reply := ask(giver, prompt := [*prompt[:60], 31], user="ada"))
        taker.status(reply["hearthmesh"])
    # It waits for the answer's end, and so for its prompt to be announced.
    taker.status(first)
    later = ask(pool.gateways[to], [*prompt[:60], 30], user="ada", **more)
    assert cached(later)
    assert giver.status(later["hearthmesh"]) in ("audited", "checked")
    return first, later["hearthmesh"]


@pytest.mark.parametrize("between", [0, 1])
def test_the_hit_of_a_draw_that_is_taken_over_taints_the_turn_that_has_moved(tmp_path: Path, between: int) -> None:
    with pool_with_a_spoiler(tmp_path) as (pool, is_spoiling):
        ailments.restart_with(pool, GIVER, HUNG_STAGE)
        eventually(lambda: (it := pool.get("/v1/status"))["auditing"] and min(it["reachable"]), "it is back", 60)
        hold_up_hits(pool)
        first, later = move_a_drawn_turn(pool, is_spoiling, between=between)
        pool.kill(GIVER)
        eventually(lambda: first_word(pool.gateways[1], first)["status"] == "tainted", "the first is tainted", 60)
        eventually(lambda: first_word(pool.gateways[1], later)["status"] == "tainted", "the later is tainted", 15)
        assert pool.gateways[1].get("/v1/verdicts")["verdicts"] == []


@pytest.mark.parametrize("turn", ["moved", "checked"])
def test_a_gateway_that_is_cut_off_warns_of_no_later_turn_that_another_calls_good(tmp_path: Path, turn: str) -> None:
    with pool_with_a_spoiler(tmp_path) as (pool, is_spoiling):
        is_whole, (giver, taker) = lay_lines_around(pool, {GIVER, "auditor:0"}, HUNG_STAGE), pool.gateways
        switch = hold_up_hits(pool)
        checked = {"to": 0, "hearthmesh": {"check": True, "exact": False}}
        first, later = move_a_drawn_turn(pool, is_spoiling, **(checked if turn == "checked" else {}))
        pool.start("auditor:1")
        eventually(lambda: taker.get("/v1/status")["auditors"] == 2, "the taker has an auditor on its side")
        is_whole.clear()
        switch.unlink()
        eventually(lambda: giver.warns_of(first), "its audit finds the hit")
        if giver.warns_of(later) and (said := first_word(taker, later)["status"]) in ("audited", "checked"):
            pytest.fail(f"it says `{said}`")
        is_whole.set()
        for gateway in giver, taker:
            eventually(lambda it=gateway: first_word(it, later)["status"] == "tainted", "it is tainted", 60)
