"""Machines join a cell by a shared link with the stock program, and then swap it for a cheater with the same keys."""

import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from blake3 import blake3
from common import BINARY, LAB, Process, eventually, hearthmesh
from pool import Pool

Json = dict[str, Any]

# Each cell has one honest pipeline, and `gateway:1` is in cell 1.
SCENARIO = """
[pool]
model = "tiny"
weights = "w8"
stages = 2
pipelines = 2
spares = 0
verifiers = 1
cells = 2
"""
FLAGS_TO_CLOSE = 3


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.up(tmp_path_factory.mktemp("link"), SCENARIO) as pool:
        yield pool


def join(pool: Pool, folder: str, link: str) -> Process:
    """A machine with several stages is never moved, so it keeps its names."""
    return pool.run(folder, BINARY, "volunteer", "--join", link, "--stages", 2, "--threads", 1, "--device", "cpu")


def node_key(machine: Process, invitation: bytes) -> str:
    """What the stock program derives from its key file and the invitation's serial, a varint behind the root's key."""
    serial = re.match(rb"[\x80-\xff]*.", invitation[32:], re.DOTALL)
    assert serial
    context, seed = b"hearthmesh volunteer key", bytes.fromhex((machine.folder / "volunteer.key").read_text())
    return blake3(bytes([len(context)]) + context + seed + serial[0]).hexdigest()


def turn_cheater(pool: Pool, machine: Process, plans: list[Json]) -> list[str]:
    """Has each of the machine's stages follow one of `plans` from now on. Gives its names."""
    names = [machine.says(rf"Joined as (s{stage}-\d+)") for stage in (1, 2)]
    machine.stop()
    for name, home, plan in zip(names, ["volunteer-data", "volunteer-data/plus-1"], plans, strict=True):
        script = json.loads((pool.files / "scripts" / f"{name[:2]}-0.json").read_text())
        invitation = (machine.folder / home / "place").read_bytes()
        script["machine"]["name"] = name
        script |= {
            "key": node_key(machine, invitation),
            "invitation": invitation.hex(),
            "listen": script["listen"].split(":")[0] + ":0",
            "sent_file": None,
            "cheat": {"plan": {"volunteer": name} | plan, "secret": 1, "victims": []},
        }
        path = machine.folder / f"{name}.json"
        path.write_text(json.dumps(script))
        files = ["--pool", pool.cluster["pool"], "--script", path, "--data-dir", "data"]
        pool.run(f"{machine.folder.name}-{name}", LAB, "scripted-volunteer", *files)
    return names


def ask(pool: Pool) -> Json:
    asked = {"prompt": "a river", "max_tokens": 4, "temperature": 0}
    response = pool.gateways[1].call("POST", "/v1/completions", json=asked)
    assert response.status_code == 200, response.text
    about = response.json()["hearthmesh"]
    return about | {"route": set(about["route"].split(",")), "text": response.json()["choices"][0]["text"]}


def ask_until_flagged(pool: Pool, name: str) -> list[Json]:
    answers: list[Json] = []
    eventually(lambda: answers.extend(ask(pool) for _ in range(5)) or name in pool.blamed(), f"{name} is flagged", 120)
    assert sum(name in it["route"] for it in answers) <= 2_000
    return answers


def test_a_machine_that_cheats_in_one_of_its_stages_loses_both(pool: Pool, tmp_path: Path) -> None:
    right, blamed_before = ask(pool)["text"], pool.blamed()
    machine = join(pool, "large", pool.command("invite", "--cell", 1, "--uses", 4))
    cheating = {"attack": "skip", "share": 0.5, "evade": ["withhold", "sign-among-decoys"]}
    blameless, cheater = turn_cheater(pool, machine, [{"share": 0}, cheating])
    answers = ask_until_flagged(pool, cheater)
    assert pool.blamed() - blamed_before == {cheater}

    suspect = [it for it in answers if it["text"] != right or it["route"] & {blameless, cheater}]
    assert suspect
    eventually(lambda: all(at.status(it) == "tainted" for it in suspect for at in pool.gateways), "both cells warn")
    eventually(lambda: not any(ask(pool)["route"] & {blameless, cheater} for _ in range(40)), "neither gets work")

    index = next(it["index"] for it in pool.ledger() if it["volunteer"] == cheater and it["kind"] == "flagged")
    hearthmesh("evidence", "fetch", index, "--from", pool.url, "--token", pool.operator, cwd=tmp_path)
    folder = next(tmp_path.glob("verdict-*"))
    assert "The verdict holds" in hearthmesh("evidence", "check", "evidence", cwd=folder).stdout

    machine.start()
    machine.says("flagged")
    assert machine.child.wait(60) == 1


def test_one_person_with_ever_new_keys_closes_the_link_and_its_honest_machines_stay(pool: Pool) -> None:
    link, blamed_before, cheaters = pool.command("invite", "--cell", 1, "--uses", 20), pool.blamed(), set()
    honest = join(pool, "honest", link).says(r"Joined as (s2-\d+)")
    for number in range(FLAGS_TO_CLOSE):
        machine = join(pool, f"disguise-{number}", link)
        cheater, _ = turn_cheater(pool, machine, [{"attack": "skip", "share": 1}, {"share": 0}])
        ask_until_flagged(pool, cheater)
        cheaters.add(cheater)
    join(pool, "one-more", link).says("this link is used up or closed")
    eventually(lambda: honest in ask(pool)["route"], "the honest one serves on", 60)
    assert pool.blamed() - blamed_before == cheaters
