"""Cheaters whose way of hiding takes more than a backend: a disk, a key, or the pool's own ports."""

import contextlib
import json
import os
import re
import socket
import threading
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import numpy as np
import requests
from common import eventually, normal
from pool import Pool
from pool.ailments import NO_WAY, restart_with
from pool.cheaters import begin_to_cheat
from pool.gateway import INFER, request_for

POOL = """
pool = { stages = 4, pipelines = 1, spares = %d, verifiers = 1, gateways = 1, auditors = 1, classes = { fp32 = 1 } }
cheater = [{ volunteer = "s2-0", attack = "skip", share = %s }]
"""
PROMISED_REQUESTS = 2_000
IDLE_CONNECTIONS = 250


@contextlib.contextmanager
def over_and_over(action: Callable[[], None]) -> Iterator[None]:
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.wait(0.002):
            with contextlib.suppress(OSError):
                action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def ask_until(pool: Pool, is_caught: Callable[[], object]) -> list[dict[str, Any]]:
    """The wrong answers. Fails if the cheater carries more than is promised."""
    carried, wrong = [], []

    def ask() -> object:
        response = pool.gateways[0].call("POST", INFER, json=request_for(x := normal(1)))
        if response.ok and "s2-0" in (about := response.json()["parameters"])["route"]:
            carried.append(about)
            if not np.allclose(response.json()["outputs"][0]["data"], pool.reference(x).ravel(), atol=1e-2):
                wrong.append(about)
        assert len(carried) <= PROMISED_REQUESTS
        return is_caught()

    eventually(lambda: any(ask() for _ in range(20)), "the cheater is caught", 240)
    return wrong


def assert_that_it_alone_is_flagged(pool: Pool) -> None:
    wrong = ask_until(pool, pool.blamed)
    assert pool.verdicts() == {"s2-0": "flagged"}
    assert set(map(pool.gateways[0].status, wrong)) <= {"tainted"}


def metrics(pool: Pool, name: str) -> str:
    headers = {"Authorization": f"Bearer {pool.operator}"}
    return requests.get(pool.nodes[name]["url"] + "/metrics", headers=headers, timeout=30).text


def listed(pool: Pool) -> dict[str, Any]:
    return tomllib.loads(Path(pool.cluster["pool"]).read_text())


def test_hops_that_rot_on_two_honest_disks_get_nobody_blamed_and_shelter_no_cheater(tmp_path: Path) -> None:
    """The cheater's stage has nobody else, so it begins only once there is an answer to check."""
    with Pool.up(tmp_path, POOL.split("cheater")[0] % 0) as pool:
        gateway, pair = pool.gateways[0], ("s3-0", "s4-0")

        def right_and_undrawn() -> dict[str, Any] | None:
            y, about = pool.infer(x := normal(1))
            eventually(lambda: "audits_pending 0" in metrics(pool, "gateway:0"), "audits end")
            is_right = about["route"] and np.allclose(y, pool.reference(x), atol=1e-2)
            return about if is_right and gateway.status(about) == "audited" else None

        answer = eventually(right_and_undrawn, "an answer escapes the draw")
        folders = [Path(pool.nodes[name]["data_dir"]) / "hops" for name in pair]
        eventually(lambda: all(any(it.glob("*.hops")) for it in folders), "its hops are written")
        pool.kill(*pair)
        for file in (file for folder in folders for file in folder.glob("*.hops")):
            rotten = np.fromfile(file, "u1")
            rotten[250::500] ^= 0x10
            rotten.tofile(file)
        for name in pair:
            pool.start(name)
        eventually(lambda: gateway.call("POST", INFER, json=request_for(normal(1))).ok, "they are back")
        begin_to_cheat(pool, "s2-0", attack="skip", share=0.1)
        assert gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check").ok
        eventually(lambda: gateway.status(answer) == "checked" or pool.blamed(), "its hops are computed again", 60)
        assert_that_it_alone_is_flagged(pool)


def test_a_twin_that_answers_the_auditor_under_a_cheaters_key_hides_nothing(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL % (1, 0.1)) as pool:
        command, ports = list(pool.nodes["s2-0"]["command"]), listed(pool)
        script = Path(command[command.index("--script") + 1])
        plan = json.loads(script.read_text())
        twin = tmp_path / "twin.json"
        twin.write_text(json.dumps(plan | {"cheat": None, "listen": plan["listen"].rsplit(":", 1)[0] + ":0"}))
        data_dir = pool.nodes["s2-0"]["data_dir"]
        command = [str(twin) if it == str(script) else it.replace(data_dir, data_dir + "-twin") for it in command]
        pool.nodes["twin"] = pool.nodes["s2-0"] | {"name": "twin", "command": command}
        pool.start("twin")
        for name, role in ("s2-0", "auditors"), ("twin", "gateways"):
            source = NO_WAY.replace("PORT", ports[role][0]["address"].rsplit(":", 1)[1])
            restart_with(pool, name, source, awaits=False, is_on=True)
        eventually(lambda: "auditor_volunteers 8" in metrics(pool, "auditor:0"), "the twin has its place")
        assert_that_it_alone_is_flagged(pool)


def test_a_siege_of_the_ports_makes_no_answer_unverified_and_shelters_no_cheater(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL % (1, 0.05)) as pool, contextlib.ExitStack() as held:
        pool.await_audits()
        links = ["//" + it["address"] for role in ("gateways", "auditors") for it in listed(pool)[role]]
        ports = [(it.hostname, it.port or 0) for it in map(urlsplit, [*links, pool.url])]

        def babble() -> None:
            for port in ports:
                with socket.create_connection(port, timeout=1) as connection:
                    connection.send(os.urandom(1_000))

        for port in ports * IDLE_CONNECTIONS:
            held.enter_context(socket.create_connection(port)).send(b"G" if port == ports[-1] else b"\x16")
        [unverified] = re.findall('outcome="unverified".*\n', metrics(pool, "gateway:0"))
        with over_and_over(babble):
            assert_that_it_alone_is_flagged(pool)
        assert unverified in metrics(pool, "gateway:0")


def test_a_cheater_whose_every_next_stage_blocks_the_auditor_with_it_is_flagged(tmp_path: Path) -> None:
    """Their silence gets them a term in `exact`, where its input is enough."""
    with Pool.up(tmp_path, POOL % (0, 0.5)) as pool:
        source = NO_WAY.replace("PORT", listed(pool)["auditors"][0]["address"].rsplit(":", 1)[1])
        for name in "s2-0", "s3-0":
            restart_with(pool, name, source, awaits=False, is_on=True)
        wrong = ask_until(pool, pool.blamed)
        assert pool.blamed() == {"s2-0"} and set(pool.verdicts()) <= {"s2-0", "s3-0"}
        assert set(map(pool.gateways[0].status, wrong)) <= {"tainted"}
