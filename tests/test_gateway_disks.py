"""A gateway that comes back catches up before it answers, and takes back nothing that it has shown."""

import contextlib
import shutil
import signal
import socket
import struct
import subprocess
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from common import ROOT, eventually, fetch
from pool import Pool
from pool.cheaters import begin_to_cheat
from pool.gateway import Gateway, from_volunteers
from pool.wrong_answer import undrawn_wrong_answer

OWNER, PEER, MAJORITY = "gateway:0", "gateway:1", ("verifier:0", "verifier:1")
POOL = "[pool]\nspares = 0\ngateways = 2\nauditors = 1\nverifiers = 3\nclasses = { fp32 = 1 }\n"


def come_back(pool, how, name=OWNER):
    """Kills a gateway, and starts it on the `same` disk, or an `old`, `empty` or `damaged` one."""
    disk = Path(pool.nodes[name]["data_dir"])
    pool.kill(name)
    if how in ("old", "empty"):
        shutil.rmtree(disk)
    if how == "old":
        shutil.copytree(f"{disk}.old", disk)
    if how == "damaged":
        for file in disk.rglob("*.redb"):
            file.write_bytes(bytes(byte ^ 2 for byte in file.read_bytes()))
    pool.gateways[int(name[-1])].session.close()
    pool.start(name)
    eventually(lambda: fetch(pool.nodes[name]["url"] + "/healthz"), f"{name} listens")


def preload(pool, source, **variables):
    """Starts the owner again, with some of libc's calls taken from that file."""
    library = pool.folder / "preloaded.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests" / source, "-ldl"], check=True)
    pool.nodes[OWNER]["command"][:0] = ["env", f"LD_PRELOAD={library}", *(f"{name}={value}" for name, value in variables.items())]
    come_back(pool, "same")
    eventually(lambda: (it := pool.get("/v1/status"))["auditing"] and sum(it["reachable"]) == len(pool.named("volunteer")), "all is back")


def look_up(gateway, answer):
    return gateway.call("GET", f"/v1/receipts/{answer['receipt']}")


def first_word(gateway, answer):
    """The first thing that it says of an answer, but for refusals."""
    return eventually(lambda: look_up(gateway, answer) or None, "it says something").json()


def lose_majority(pool):
    pool.kill(*MAJORITY)
    eventually(lambda: not pool.get("/v1/status")["majority"], "the loss is seen")


def settled_answers(pool):
    """A wrong one and a right one, both `audited` in the ledger."""
    owner, wrong = pool.gateways[0], undrawn_wrong_answer(pool)
    answers = [from_volunteers(owner.answer) for _ in range(30)]
    metrics = lambda: owner.call("GET", "/metrics", pool.operator).text
    eventually(lambda: "hearthmesh_audits_pending 0" in metrics(), "their audits end")
    assert owner.status(wrong) == "audited"
    return wrong, next(answer for answer in answers if owner.status(answer) == "audited")


@contextlib.contextmanager
def check_held_up(pool: Pool, answer: dict[str, object]) -> Iterator[None]:
    """The check of a settled answer begins only with a majority. This one has begun, and waits for a tensor meanwhile."""
    holders = "s4-0", "s5-0"
    for name in holders:
        pool.signal(name, signal.SIGSTOP)
    try:
        assert pool.gateways[0].call("POST", f"/v1/receipts/{answer['receipt']}/check").status_code == 202
        # That reply has waited for one commit, and the reopening may be in the next.
        time.sleep(1)
        yield
    finally:
        for name in holders:
            pool.signal(name, signal.SIGCONT)


def taint_in_an_outage(pool, *also_down, settling_s=0):
    """Two answers that were `audited` when the owner's disk was copied. The first is then tainted, with no verdict behind it."""
    owner, (spoilt, other) = pool.gateways[0], settled_answers(pool)
    time.sleep(settling_s)
    pool.copy_disk(OWNER)
    pool.copy_disk("auditor:0")
    holders = OWNER, "auditor:0", "verifier:2" if PEER in also_down else PEER
    with check_held_up(pool, spoilt):
        lose_majority(pool)
        pool.kill(*also_down)
        kept = {name: records_at(pool, name) for name in holders}
    eventually(lambda: owner.warns_of(spoilt), "its check finds the hit", 60)
    eventually(lambda: all(records_at(pool, name) - kept[name] for name in holders), "those in reach are told")
    return spoilt, other


def records_at(pool, name):
    """What follows the owner's key in that node's outbox, deleted pages too. A taint is written before its hit."""
    key = bytes.fromhex(tomllib.loads((pool.files / "pool.toml").read_text())["gateways"][0]["key"])
    file = outbox_of(pool, name)
    return {it[:96] for it in (file.read_bytes() if file.exists() else b"").split(key)[1:]}


def outbox_of(pool, name):
    return Path(pool.nodes[name]["data_dir"], "outbox.redb")


def test_a_taint_from_an_outage_outlives_every_disk_in_turn(tmp_path):
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        spoilt, other = taint_in_an_outage(pool)
        for how in "same", "old", "empty", "damaged":
            come_back(pool, how)
            eventually(lambda: pool.gateways[0].call("GET", "/v1/models").status_code != 503, "it has caught up")
            assert [it.warns_of(spoilt) for it in pool.gateways] == [True] * 2, how
            assert {look_up(pool.gateways[0], it).status_code for it in (spoilt, other)} == {503}, how
            listed = pool.gateways[0].get("/v1/tainted")
            assert not listed["complete"] and (how != "same" or spoilt["receipt"] in [it["receipt"] for it in listed["answers"]])

        pool.restart(*MAJORITY)
        come_back(pool, "empty", PEER)
        assert first_word(pool.gateways[1], spoilt)["status"] == "tainted"
        assert first_word(pool.gateways[0], other)["status"] in ("audited", "unverified")


@pytest.fixture(scope="module")
def lone_loss(tmp_path_factory):
    """Goes back to a taint that neither a gateway nor a majority could be given. Of the outboxes that held it, just one is left."""
    with Pool.up(tmp_path_factory.mktemp("lone"), POOL + "pipelines = 1") as pool:
        answers, trusted = taint_in_an_outage(pool, PEER), [OWNER, PEER, "auditor:0", *pool.named("verifier")]
        pool.kill(*trusted)
        folders = [pool.files / "keys", *(pool.nodes[name]["data_dir"] for name in trusted)]
        for folder in folders:
            shutil.copytree(folder, f"{folder}.then")

        def replay(left, how, *away):
            pool.kill(*trusted)
            for folder in folders:
                shutil.rmtree(folder)
                shutil.copytree(f"{folder}.then", folder)
            for holder in set(trusted) - {left}:
                outbox_of(pool, holder).unlink(missing_ok=True)
            for name in set(trusted) - {OWNER, *away}:
                pool.start(name)
                eventually(lambda: fetch(pool.nodes[name]["url"] + "/healthz"), f"{name} listens")
            come_back(pool, how)
            return pool.gateways[0], answers[0]
        yield replay


@pytest.mark.parametrize("holder, how", [(OWNER, "same"), ("auditor:0", "old"), ("verifier:2", "damaged")])
def test_a_taint_outlives_all_disks_but_any_one_that_holds_it(lone_loss, holder, how):
    owner, spoilt = lone_loss(holder, how, *{PEER, "auditor:0"} - {holder})
    if holder == OWNER:
        assert first_word(owner, spoilt)["status"] == "tainted"
    eventually(lambda: first_word(owner, spoilt)["status"] == "tainted", "its holder delivers it")
    assert not owner.get("/v1/tainted")["complete"]


def hanging_disks(pool):
    """Gives the switch for all of the owner's disks."""
    switches = pool.folder / "switches"
    switches.write_bytes(bytes(24))
    preload(pool, "promises/machine.c", MACHINE_SWITCHES=switches)

    def switch(hangs):
        with switches.open("r+b") as file:
            file.write(struct.pack("q", hangs))
    return switch


def test_a_taint_that_was_shown_while_all_disks_hung_is_not_forgotten_by_a_start_that_reaches_nobody(tmp_path):
    # A gateway that has to confirm a hit by itself needs its disk for that.
    with Pool.up(tmp_path, POOL.replace("auditors = 1", "auditors = 2") + "pipelines = 1") as pool:
        owner, hang = pool.gateways[0], hanging_disks(pool)
        spoilt, other = settled_answers(pool)
        look = lambda answer: owner.call("GET", f"/v1/receipts/{answer['receipt']}").json().get("status")
        hang(True)
        assert owner.call("POST", f"/v1/receipts/{spoilt['receipt']}/check").status_code == 202
        eventually(lambda: look(spoilt) == "tainted", "its check finds the hit", 60)
        others = [PEER, *pool.named("auditor", "verifier")]
        pool.kill(OWNER, *others)
        hang(False)
        come_back(pool, "same")
        assert look_up(owner, spoilt).status_code == 503
        pool.restart(*pool.named("verifier"))
        assert first_word(owner, spoilt)["status"] == "tainted"
        # It was never reopened, so no auditor can hold a taint of it.
        assert first_word(owner, other)["status"] in ("audited", "unverified")


def test_a_request_waits_for_a_gateway_that_starts_on_a_hung_disk(tmp_path):
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        hang, url = hanging_disks(pool), urlsplit(pool.url)
        hang(True)
        pool.kill(OWNER)
        pool.start(OWNER)

        def connect():
            with contextlib.suppress(ConnectionRefusedError):
                return socket.create_connection((url.hostname, url.port), 60)
        with eventually(connect, "its port is open") as user:
            user.sendall(b"GET /healthz HTTP/1.1\r\nHost: gateway\r\n\r\n")
            hang(False)
            assert user.makefile().readline().split()[1] == "200"


def test_what_a_check_found_outlives_a_kill_at_that_moment_and_any_disk(tmp_path):
    with Pool.up(tmp_path, POOL + 'pipelines = 1\nmodel = "tiny"\nstages = 2') as pool:
        asked = {"prompt": "Hello", "max_tokens": 4, "hearthmesh": {"check": True}}
        ask = lambda: pool.gateways[0].call("POST", "/v1/completions", json=asked).json().get("hearthmesh", {})
        pool.copy_disk(OWNER)
        for how in "same", "same", "same", "old", "empty", "damaged":
            answer = eventually(lambda: (it := ask()).get("integrity") == "checked" and it, "an answer is checked")
            come_back(pool, how)
            said = first_word(pool.gateways[0], answer)
            assert (said["status"], said.get("exact")) == ("checked", True), how


def checked_answer(pool):
    asked = {"prompt": "Hello", "max_tokens": 4, "hearthmesh": {"check": True}}
    ask = lambda: pool.gateways[0].call("POST", "/v1/completions", json=asked).json().get("hearthmesh", {})
    return eventually(lambda: (it := ask()).get("integrity") == "checked" and it, "an answer is checked")


def test_what_a_check_found_outlives_the_disks_and_keys_of_a_lone_gateway_unless_its_own_key_was_stolen(tmp_path):
    with Pool.up(tmp_path, POOL.replace("gateways = 2", "gateways = 1") + 'pipelines = 1\nmodel = "tiny"\nstages = 2') as pool:
        pool.copy_disk(OWNER)
        answers = []
        for how in "empty", "old", "same", "empty":
            answers.append(checked_answer(pool))
            pool.command("rotate", "gateway-0", "--routine")
            come_back(pool, how)
            assert {first_word(pool.gateways[0], it)["status"] for it in answers} == {"checked"}, how

        doubtful = checked_answer(pool)
        pool.command("rotate", "gateway-0")
        for how in "same", "empty":
            come_back(pool, how)
            assert first_word(pool.gateways[0], doubtful)["status"] == "unverified", how
            assert {first_word(pool.gateways[0], it)["status"] for it in answers} == {"checked"}, how


def test_a_check_that_ends_without_a_majority_is_called_checked_only_once_there_is_one(tmp_path):
    with Pool.up(tmp_path, POOL + 'pipelines = 1\nmodel = "tiny"\nstages = 2') as pool:
        owner, asked = pool.gateways[0], {"prompt": "Hello", "max_tokens": 4, "hearthmesh": {"check": True}}
        lose_majority(pool)
        about = owner.call("POST", "/v1/completions", json=asked).json()["hearthmesh"]
        assert (about["integrity"], about["check"]["state"]) == ("unverified", "failed")
        assert look_up(owner, about).status_code == 503
        pool.restart(*MAJORITY)
        assert first_word(owner, about)["status"] == "checked"


def test_a_gateway_that_is_cut_off_from_the_ledger_shows_no_label_and_warns_of_what_its_peer_knows(tmp_path):
    with Pool.up(tmp_path, POOL + 'pipelines = 2\nmodel = "tiny"\nstages = 2\n') as pool:
        preload(pool, "pool/no_dial.c", NO_DIAL=tmp_path / "cut")
        owner, peer = pool.gateways
        ask = lambda gateway, n: gateway.call("POST", "/v1/completions", json={"prompt": "Hello", "max_tokens": 2, "n": n}).json().get("hearthmesh")
        answer = eventually(lambda: (it := ask(owner, 2)) and "s2-0" in it["route"].split(",")[2:] and it, "it serves a second choice")
        begin_to_cheat(pool, "s2-0", share=1.0, strength=4)
        (tmp_path / "cut").write_text(" ".join(it["address"] for it in tomllib.loads((pool.files / "pool.toml").read_text())["verifiers"]))
        pool.kill(*pool.named("verifier"))
        pool.restart(*pool.named("verifier"))
        eventually(lambda: not owner.get("/v1/status")["majority"], "its lease has run out")
        eventually(lambda: [ask(peer, 1) for _ in range(20)] and peer.call("GET", "/v1/verdicts").json().get("verdicts"), "it is flagged", 90)
        assert not owner.get("/v1/status")["majority"]
        assert look_up(owner, answer).status_code == 503
        assert peer.status(answer) == "tainted"
        eventually(lambda: owner.warns_of(answer), "its peer tells it")


def test_look_ups_on_a_hung_disk_stop_no_completion(tmp_path):
    with Pool.up(tmp_path, POOL + 'pipelines = 2\nmodel = "tiny"\nstages = 2\n') as pool:
        hang = hanging_disks(pool)
        ask = lambda: pool.gateways[0].call("POST", "/v1/completions", json={"prompt": "Hello", "max_tokens": 2}).json()["hearthmesh"]
        answer = eventually(lambda: "s2-0" in (it := ask())["route"] and it, "the cheater serves")
        begin_to_cheat(pool, "s2-0", share=1.0, strength=4)
        eventually(lambda: [ask() for _ in range(20)] and pool.blamed(), "it is flagged", 90)
        hang(True)
        ask()
        with ThreadPoolExecutor(600) as users:
            said = users.map(lambda user: Gateway(pool.url, pool.operator).call("GET", f"/v1/receipts/{answer['receipt']}"), range(600))
            assert {it.json()["status"] for it in said if it.status_code != 429} == {"tainted"}
        assert ask()["integrity"] != "tainted"
