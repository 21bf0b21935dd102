"""Brings a recorded pool back to life on the programs under test, and reads all that users can see of it."""

import contextlib
import fcntl
import json
import os
import shutil
import struct
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
from common import BINARY, ROOT, eventually, get, hearthmesh
from pool import Pool
from pool.gateway import INFER, Gateway, request_for

Json = dict[str, Any]

MODELS = ("stand-in", "language")
WIDTH = 32
# Stand for the pool's folder and the program in a recorded `cluster.json`.
FOLDER, PROGRAM = "@FOLDER@", "@PROGRAM@"
# What a look-up says of an answer, and not of the moment at which it is asked.
LASTING = ("status", "exact", "time_ms", "route", "served_by", "flagged")


def ask(pool: Pool, gateway: Gateway, token: str) -> Json | None:
    """The label, route and receipt of one new answer, or None if the pool refuses."""
    rng = np.random.default_rng()
    if Path(pool.model).is_dir():
        asked = {"model": "hearthmesh", "prompt": rng.integers(10, 200, 8).tolist(), "max_tokens": 3}
        reply = gateway.call("POST", "/v1/completions", token, json=asked)
        return reply.json()["hearthmesh"] if reply.ok else None
    reply = gateway.call("POST", INFER, token, json=request_for(rng.standard_normal((1, WIDTH), "f4")))
    return reply.json()["parameters"] if reply.ok else None


def await_service(pool: Pool) -> None:
    for gateway in pool.gateways:
        gateway.session.close()

        def audits(url: str = gateway.url) -> bool:
            status = get(url + "/v1/status", 10)
            return bool(status.get("auditing") and all(status["reachable"]))

        eventually(audits, f"{gateway.url} audits", 60)


def look_up(gateway: Gateway, receipt: str, token: str) -> Json:
    """Waits out a refusal, which promises nothing."""
    reply = eventually(lambda: gateway.call("GET", f"/v1/receipts/{receipt}", token), f"{receipt} is shown")
    return {key: reply.json()[key] for key in LASTING}


def hits(pool: Pool, notes: Json) -> Json:
    """Of the volunteers that have too few to be flagged."""
    return {it: pool.gateways[0].get(f"/v1/cases/{it}", pool.operator)["hits"] for it in notes["unconvicted"]}


def read(pool: Pool, notes: Json) -> Json:
    """What users and the operator see of the recorded history. Every gateway has to say the same."""
    # Thousands of look-ups take long enough for the cheaters, which have gone, to be called away.
    rosters = {gateway: gateway.get("/v1/volunteers")["volunteers"] for gateway in pool.gateways}
    first, *others = [
        {
            "verdicts": gateway.get("/v1/verdicts")["verdicts"],
            "receipts": {it: look_up(gateway, it, notes["token"]) for it in notes["receipts"]},
            "hits": hits(pool, notes),
            "volunteers": [{key: it[key] for key in ("name", "class", "standing")} for it in rosters[gateway]],
            "revoked_token": gateway.call("GET", "/v1/tainted", notes["revoked_token"]).status_code,
        }
        for gateway in pool.gateways
    ]
    assert all(it == first for it in others), "the gateways disagree"
    listed = pool.gateways[0].get("/v1/tainted", notes["token"])["answers"]
    return first | {"listed_as_tainted": sorted({it["receipt"] for it in listed} & set(notes["receipts"]))}


@contextlib.contextmanager
def date_set_to(recorded_s: float, folder: Path) -> Iterator[None]:
    """Processes that start meanwhile have the date of the recording, when its receipts and tokens were good."""
    library, switches = folder / "machine.so", folder / "switches"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests/promises/machine.c", "-ldl"], check=True)
    switches.write_bytes(struct.pack("3q", 0, 0, round(recorded_s + 10 - time.time())))
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library), MACHINE_SWITCHES=str(switches)):
        yield


@contextlib.contextmanager
def unpacked(archive: Path, folder: Path) -> Iterator[tuple[Pool, Json]]:
    """The recorded pool, with no node running, and the recorder's notes."""
    with tarfile.open(archive) as sample:
        sample.extractall(folder, filter="data")
    cluster = folder / "pool/cluster.json"
    cluster.write_text(cluster.read_text().replace(FOLDER, str(folder)).replace(PROGRAM, str(BINARY)))
    notes = json.loads((folder / "notes.json").read_text())
    # The pool file is signed, so its address is fixed, and two runs on one machine have to take turns.
    with open(Path(tempfile.gettempdir(), f"hearthmesh-{notes['host']}.lock"), "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        with date_set_to(notes["recorded_s"], folder), Pool(folder) as pool:
            yield pool, notes


def restore_verifiers(pool: Pool, backup: Path) -> None:
    """The runbook's steps, for stopped verifiers that have lost their disks and pins."""
    for pin in pool.files.glob("keys/verifier-*.pin"):
        pin.unlink()
    for name in pool.named("verifier"):
        shutil.rmtree(pool.nodes[name]["data_dir"])
        hearthmesh("restore", backup, "--data-dir", pool.nodes[name]["data_dir"])
    pool.restart(*pool.named("verifier"))


def start_trusted_nodes(pool: Pool) -> None:
    """In the order of docs/upgrading.md."""
    pool.restart(*pool.named("verifier"))
    pool.restart(*pool.named("auditor"))
    for name in pool.named("gateway"):
        pool.start(name)
    for gateway in pool.gateways:
        eventually(lambda url=gateway.url: get(url + "/v1/status", 10).get("majority"), "it has the ledger", 60)


def start(pool: Pool, notes: Json) -> None:
    """Returns once the honest volunteers serve, and the hits that waited have had their verdict."""
    start_trusted_nodes(pool)
    for name, volunteer in notes["honest"].items():
        joined = pool.volunteer(name, volunteer["invitation"], "--class", "exact").says(r"Joined as (s\d-\d+)")
        assert joined == volunteer["name"]
    await_service(pool)
    eventually(lambda: notes["caught_in_the_outage"] in pool.blamed(), "the hits that waited are counted")
