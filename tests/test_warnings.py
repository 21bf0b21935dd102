"""What look-ups, lists and streams of taints say while other nodes are away, and once an answer is old."""

import contextlib
import json
import math
import shutil
import signal
import socket
import threading
import time
import tomllib
from pathlib import Path

import pytest
import requests
from common import eventually, hearthmesh, normal
from pool import CHEATER, WITH_CHEATER, Pool, ailments
from pool.gateway import Gateway
from pool.wrong_answer import undrawn_wrong_answer
from test_date_steps import pool_with_a_date
from test_gateway_disks import (
    OWNER,
    PEER,
    POOL,
    check_held_up,
    come_back,
    first_word,
    look_up,
    outbox_of,
    settled_answers,
    taint_in_an_outage,
)
from test_hung_disks import hang_on

SMALL = "pool = { stages = 2, pipelines = 1, spares = 0, gateways = 2, auditors = 1, verifiers = 1 }"
DAY_S = 86_400
# No look-up shows when an answer has settled.
SETTLING_S = 4


def test_no_gateway_says_audited_while_all_who_hold_a_taint_are_away(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        spoilt, _ = taint_in_an_outage(pool, PEER)
        pool.kill(OWNER, "auditor:0", "verifier:2")
        outbox_of(pool, "verifier:2").unlink()
        pool.restart(*pool.named("verifier"))
        come_back(pool, "same", PEER)

        assert first_word(pool.gateways[1], spoilt)["status"] == "unverified"
        pool.start("auditor:0")
        eventually(lambda: first_word(pool.gateways[1], spoilt)["status"] == "tainted", "its holder delivers it")


def test_nor_does_one_that_has_hung_meanwhile(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        spoilt, other = settled_answers(pool)
        time.sleep(SETTLING_S)
        with check_held_up(pool, spoilt):
            pool.signal(PEER, signal.SIGSTOP)
            pool.kill(OWNER, "auditor:0")
        time.sleep(3)
        pool.signal(PEER, signal.SIGCONT)
        assert [first_word(pool.gateways[1], it)["status"] for it in (spoilt, other)] == ["unverified", "audited"]


class LineThatCanBeCut(ailments.Line):
    """Carries nothing, and closes nothing, while `is_whole` is not set."""

    def __init__(self, far: str, is_whole: threading.Event) -> None:
        self.is_whole = is_whole
        host, port = far.rsplit(":", 1)
        super().__init__((host, int(port)))

    def carry(self, source: socket.socket, sink: socket.socket, _is_reply: bool) -> None:
        with contextlib.suppress(OSError):
            while piece := source.recv(8192):
                self.is_whole.wait()
                sink.sendall(piece)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def lay_lines_around(pool: Pool, side: set[str], ailment: str = "") -> threading.Event:
    """Gives what has to be set for the trusted nodes on this `side` to reach the others. All get that `ailment`."""
    listed, is_whole = tomllib.loads((pool.files / "pool.toml").read_text()), threading.Event()
    is_whole.set()
    pool.callback(is_whole.set)
    trusted = pool.named("gateway", "auditor", "verifier")
    addresses = {name: listed[name.split(":")[0] + "s"][int(name[-1])]["address"] for name in trusted}
    ports = {it: pool.enter_context(LineThatCanBeCut(it, is_whole)).port for it in addresses.values()}
    for name in trusted:
        beyond = [addresses[it] for it in trusted if (it in side) != (name in side)]
        ailments.restart_with(pool, name, ailment + ailments.detours({it: ports[it] for it in beyond}))

    def is_back(gateway: Gateway) -> bool:
        status = gateway.get("/v1/status")
        return bool(status["auditing"] and status["auditors"] == 2 and min(status["reachable"]))

    for gateway in pool.gateways:
        gateway.session.close()
    eventually(lambda: all(map(is_back, pool.gateways)), "all is back", 60)
    return is_whole


@pytest.mark.parametrize("asked", ["before the cut", "after it"])
def test_one_partition_gives_no_audited_after_a_warning(tmp_path: Path, asked: str) -> None:
    with Pool.up(tmp_path, POOL.replace("auditors = 1", "auditors = 2") + "pipelines = 1") as pool:
        is_whole, (owner, peer) = lay_lines_around(pool, {OWNER, "auditor:0"}), pool.gateways
        wrong, right = settled_answers(pool)
        time.sleep(SETTLING_S)
        with check_held_up(pool, wrong) if asked == "before the cut" else contextlib.nullcontext():
            is_whole.clear()
            eventually(lambda: not owner.get("/v1/status")["majority"], "the cut is seen")
        if asked == "before the cut":
            eventually(lambda: owner.warns_of(wrong), "its check finds the hit", 60)
            assert first_word(peer, wrong)["status"] == "unverified"
        else:
            assert owner.call("POST", f"/v1/receipts/{wrong['receipt']}/check").status_code == 202
            until = time.monotonic() + 6
            while time.monotonic() < until:
                assert not owner.warns_of(wrong), "the check has not waited for the ledger"
                time.sleep(0.2)
        assert first_word(peer, right)["status"] == "audited"
        is_whole.set()
        eventually(lambda: first_word(peer, wrong)["status"] == "tainted", "it is tainted once the cut heals", 60)


def test_a_running_check_leaves_an_answer_audited_at_every_gateway(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        _, answer = settled_answers(pool)
        time.sleep(SETTLING_S)
        with check_held_up(pool, answer):
            said = [look_up(gateway, answer).json() for gateway in pool.gateways]
            assert [(it["status"], it["check"]["state"]) for it in said] == [("audited", "running")] * 2
        eventually(lambda: first_word(pool.gateways[1], answer)["status"] == "checked", "it passes", 60)


def test_a_list_is_not_complete_without_the_answers_of_a_retired_gateway(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SMALL) as pool:
        first, last = pool.gateways
        first_word(last, last.answer())
        pool.kill(PEER)
        file = pool.files / "pool.toml"
        tables = file.read_text().split("\n\n")
        tables.remove([it for it in tables if it.startswith("[[gateways]]")][-1])
        file.write_text("\n\n".join(tables))
        pool.command("publish")
        eventually(lambda: first.call("GET", "/v1/pool.toml").text.count("[[gateways]]") == 1, "it has the file")
        assert not first.get("/v1/tainted")["complete"]


def test_a_silent_gateway_does_not_delay_the_taints_of_another(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        gateway, spoilt = pool.gateways[0], undrawn_wrong_answer(pool)
        gateway.call("POST", f"/v1/receipts/{spoilt['receipt']}/check")
        eventually(lambda: first_word(gateway, spoilt)["status"] == "tainted", "its check finds the hit", 60)
        pool.signal(PEER, signal.SIGSTOP)

        def is_told_before_a_call_could_time_out() -> bool:
            began = time.monotonic()
            with gateway.call("GET", "/v1/tainted", headers={"Accept": "text/event-stream"}, stream=True) as events:
                told = (json.loads(it[5:])["receipt"] for it in events.iter_lines(1) if it.startswith(b"data:"))
                return spoilt["receipt"] in told and time.monotonic() - began < 1.5

        eventually(is_told_before_a_call_could_time_out, "a stream does not wait for the other gateway")
        pool.kill(PEER)


def test_the_check_of_an_expired_answer_is_refused_for_good(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HEARTHMESH_RETENTION_S", "1")
    with Pool.up(tmp_path, SMALL) as pool:
        gateway = pool.gateways[0]
        answer = gateway.answer()
        eventually(lambda: first_word(gateway, answer)["status"] == "expired", "it expires", 60)
        assert gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check").status_code == 410


@pytest.mark.parametrize("days", [3, -3])
def test_a_gateway_that_starts_in_an_outage_takes_the_date_from_its_peer(tmp_path: Path, days: int) -> None:
    with pool_with_a_date(tmp_path, SMALL) as (pool, step):
        starter, peer = pool.gateways
        token = pool.command("token", "ada", "--days", 1).strip()
        pool.kill("verifier:0", OWNER)
        step(days * DAY_S)
        come_back(pool, "empty")
        eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1], "its volunteers are back", 60)
        answer = starter.answer(token)
        pool.restart("verifier:0")
        path = f"/v1/receipts/{answer['receipt']}"
        shown = eventually(lambda: peer.call("GET", path, token) or None, "the ledger is back").json()
        # It is `checked` if it happened to be drawn.
        assert shown["status"] in ("unverified", "checked")
        assert abs(shown["time_ms"] / 1_000 - time.time()) < DAY_S


def test_an_auditor_whose_disk_hangs_says_so_before_any_gateway_has_to_guess(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL + 'model = "tiny"\nstages = 2\npipelines = 1') as pool:
        gateway, auditor = pool.gateways[0], pool.nodes["auditor:0"]
        # The gateways too, so that no earlier answer is audited before the disk hangs.
        pool.kill("auditor:0", OWNER, PEER)
        own_model = shutil.copytree(pool.files / "model", tmp_path / "model")
        auditor["command"] += ["--model", own_model]
        pool.restart("auditor:0")
        # It reads each again for its first coarse audit.
        for file in own_model.glob("stage-*"):
            hang_on(file)
        come_back(pool, "same")

        def complete() -> str:
            reply = gateway.call("POST", "/v1/completions", json={"prompt": "Hello", "max_tokens": 2})
            return str(reply.json().get("hearthmesh", {}).get("integrity"))

        def says_so() -> bool:
            complete()
            return "hangs" in requests.get(auditor["url"] + "/readyz", timeout=30).text

        eventually(says_so, "an audit hangs", 60)
        eventually(lambda: complete() == "unverified", "the gateway hears of it")
        assert "ends no audit" not in pool.log(OWNER).read_text()
        pool.kill("auditor:0")


def test_so_does_one_whose_threads_hang_and_it_counts_again_when_they_go_on(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SMALL) as pool:
        hang = ailments.restart_hung(pool, "auditor:0")

        def label() -> str:
            return str(pool.infer(normal(256))[1]["integrity"])

        def says_so() -> bool:
            label()
            return "threads hang" in requests.get(pool.nodes["auditor:0"]["url"] + "/readyz", timeout=30).text

        eventually(says_so, "an audit hangs")
        eventually(lambda: label() == "unverified", "the gateway hears of it")
        assert "ends no audit" not in pool.log(OWNER).read_text()
        hang.unlink()
        eventually(lambda: label() == "audited", "audits go on")


class NarrowLine(ailments.Line):
    """As a path that drops large packets: once it is narrow, a connection stalls at the first."""

    is_narrow = False

    def carry(self, source: socket.socket, sink: socket.socket, _is_reply: bool) -> None:
        is_stalled = False
        with contextlib.suppress(OSError):
            while piece := source.recv(8192):
                is_stalled |= self.is_narrow and len(piece) > 1_400
                if not is_stalled:
                    sink.sendall(piece)
            sink.shutdown(socket.SHUT_RDWR)


def test_an_auditor_that_gets_pings_and_no_jobs_does_not_count(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SMALL) as pool:
        [auditor] = tomllib.loads((pool.files / "pool.toml").read_text())["auditors"]
        host, port = auditor["address"].rsplit(":", 1)
        line = pool.enter_context(NarrowLine((host, int(port))))
        ailments.restart_with(pool, OWNER, ailments.detours({auditor["address"]: line.port}))
        eventually(lambda: (it := pool.get("/v1/status"))["auditing"] and it["reachable"] == [1, 1], "it audits")
        line.is_narrow = True
        eventually(lambda: pool.infer(normal(16)) and not pool.get("/v1/status")["auditors"], "a job stalls", 60)
        until = time.monotonic() + 8
        while time.monotonic() < until:
            assert not pool.get("/v1/status")["auditors"]
            time.sleep(0.1)


def lose_the_taint_but_for(pool: Pool, disk: str, *away: str) -> list[dict[str, object]]:
    """Gives two answers, of which one was tainted in an outage. Only the nodes that stay `away` still hold that."""
    answers = taint_in_an_outage(pool, PEER, settling_s=SETTLING_S)
    trusted = pool.named("verifier", "auditor", "gateway")
    pool.kill(*trusted)
    for name in set(trusted) - set(away):
        outbox_of(pool, name).unlink(missing_ok=True)
    for name in set(trusted) - {OWNER, *away}:
        pool.start(name)
    come_back(pool, disk)
    eventually(lambda: pool.gateways[0].call("GET", "/v1/verdicts").ok, "the ledger is back", 60)
    return list(answers)


def test_a_taint_whose_every_copy_is_destroyed_before_it_is_saved_leaves_no_list_complete(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        answers = lose_the_taint_but_for(pool, "old")
        for gateway in pool.gateways:
            # The ledger knew that the first was being checked, and no more.
            said = [first_word(gateway, it) for it in answers]
            assert [(it["status"], it["flagged"]) for it in said] == [("unverified", []), ("audited", [])]
            listed = gateway.get("/v1/tainted")
            assert not listed["complete"]
            assert not {it["receipt"] for it in listed["answers"]} & {it["receipt"] for it in said}
            assert (listed["complete_from_ms"] or math.inf) > max(it["time_ms"] for it in said)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_no_gateway_vouches_on_the_word_of_an_auditor_that_has_lost_its_disk(tmp_path: Path, disk: str) -> None:
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        spoilt, _ = taint_in_an_outage(pool, PEER, settling_s=SETTLING_S)
        pool.kill(OWNER, "auditor:0", "verifier:2")
        outbox = outbox_of(pool, "auditor:0")
        outbox.unlink()
        if disk == "old":
            shutil.copy(Path(f"{outbox.parent}.old", outbox.name), outbox)
        # Those two prove that they are caught up only with the third, whose copy is put aside meanwhile.
        outbox_of(pool, "verifier:2").rename(tmp_path / "aside")
        pool.restart(*pool.named("verifier"))
        pool.kill("verifier:2")
        (tmp_path / "aside").replace(outbox_of(pool, "verifier:2"))
        pool.restart("auditor:0")
        come_back(pool, "old")
        eventually(lambda: pool.gateways[0].call("GET", "/v1/verdicts").ok, "the ledger goes on", 60)
        come_back(pool, "same", PEER)
        assert [first_word(it, spoilt)["status"] for it in pool.gateways] == ["unverified"] * 2
        pool.start("verifier:2")
        eventually(lambda: first_word(pool.gateways[1], spoilt)["status"] == "tainted", "its holder delivers it")


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_gateway_that_has_lost_its_outbox_does_not_vouch_with_the_auditors_away(tmp_path: Path, disk: str) -> None:
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        owner, [spoilt, _] = pool.gateways[0], lose_the_taint_but_for(pool, disk, "auditor:0")
        assert [first_word(it, spoilt)["status"] for it in pool.gateways] == ["unverified"] * 2
        pool.start("auditor:0")
        eventually(lambda: first_word(owner, spoilt)["status"] == "tainted", "its holder delivers it")


def test_after_a_restore_a_gateway_with_no_disk_takes_no_taint_back_while_its_holder_is_away(tmp_path: Path) -> None:
    with Pool.up(tmp_path, WITH_CHEATER) as pool:
        gateway, backup, verifiers = pool.gateways[0], tmp_path / "backup", pool.named("verifier")
        pool.command("backup", backup)
        spoilt = next(it for it in pool.catch_cheater() if CHEATER in it["route"].split(","))
        assert gateway.status(spoilt) == "tainted"
        # Time for a gateway to hear of the flag, and to give it to the auditor.
        time.sleep(4)
        pool.kill(OWNER, PEER, "auditor:0", *verifiers)
        for pin in pool.files.rglob("*.pin"):
            pin.unlink()
        for name in verifiers:
            shutil.rmtree(pool.nodes[name]["data_dir"])
            hearthmesh("restore", backup, "--data-dir", pool.nodes[name]["data_dir"])
        pool.restart(*verifiers)
        come_back(pool, "empty")

        def names_the_cause() -> bool:
            reply = look_up(gateway, spoilt)
            assert reply.status_code == 503, reply.text
            return "any auditor" in reply.text

        eventually(names_the_cause, "the look-up is refused", 60)
        pool.start("auditor:0")
        assert first_word(gateway, spoilt)["status"] == "tainted"


def test_no_look_up_of_a_settled_answer_waits_for_a_node_that_is_away(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL + "pipelines = 1") as pool:
        gateway, (_, answer) = pool.gateways[0], settled_answers(pool)
        time.sleep(SETTLING_S)
        pool.kill(OWNER, PEER, "auditor:0")
        come_back(pool, "empty")
        assert first_word(gateway, answer)["status"] == "audited"
