"""Records all that a release stores, for test_upgrade.py. Run it once for each release, with that release's programs:

    cd tests && HEARTHMESH_PROGRAMS=FOLDER python -m upgrade.record

For each kind of model it writes formats/VERSION/MODEL.tar.xz, the folders of a stopped pool with keys that guard
nothing, and MODEL.json, what that release itself shows when it is started on them again.
"""

import json
import os
import signal
import tarfile
import tempfile
import time
from functools import partial
from pathlib import Path

from common import BINARY, Process, eventually, get
from pool import Pool

from formats import FORMATS, versions
from upgrade import sample
from upgrade.sample import Json

# Enough that some answers of every period are computed by trusted machines.
CANARY_SHARE = "0.1"
ANSWERS_PER_PERIOD = 24


class History:
    """Takes a pool through every event that leaves something on a disk, and notes what users were given."""

    def __init__(self, pool: Pool) -> None:
        self.pool = pool
        self.running: list[Process] = []
        self.notes: Json = {"host": pool.nodes["gateway:0"]["host"], "honest": {}, "receipts": {}}

    def join_honestly(self, folder: str, stage: int) -> None:
        invitation = self.pool.invite(stage)
        self.running.append(self.pool.volunteer(folder, invitation, "--class", "exact"))
        self.notes["honest"][folder] = {"invitation": invitation, "name": self.running[-1].says(r"Joined as (\S+\d)")}

    def join_to_cheat(self, folder: str) -> tuple[Process, str]:
        backend = self.pool.backend(lambda x, **_: x)
        options = ("--backend", backend, "--class", "fp32", "--skip-self-test")
        cheater = self.pool.volunteer(folder, self.pool.invite(2), *options)
        return cheater, cheater.says(r"Joined as (s\d-\d+)")

    def ask(self, period: str, gateway: int) -> Json:
        answer = sample.ask(self.pool, self.pool.gateways[gateway], self.notes["token"]) or {}
        if answer:
            self.notes["receipts"][answer["receipt"]] = period
        return answer

    def check(self, answer: Json) -> str:
        """The label after a full check. In an outage only a taint is told, as a refusal's warning."""
        gateway, path = self.pool.gateways[0], f"/v1/receipts/{answer['receipt']}"
        gateway.call("POST", path + "/check", self.notes["token"])

        def outcome() -> str | None:
            known = gateway.call("GET", path, self.notes["token"]).json()
            is_running = (known.get("check") or {}).get("state") == "running"
            return None if is_running else known.get("status") or known.get("warning")

        return str(eventually(outcome, "the check ends"))

    def serve(self, period: str) -> None:
        """Answers from both gateways, two of them checked in full."""
        answers = [
            eventually(partial(self.ask, period, turn % 2), "the pool answers") for turn in range(ANSWERS_PER_PERIOD)
        ]
        assert [self.check(it) for it in answers[:2]] == ["checked"] * 2

    def stop_gateways(self) -> None:
        for name in self.pool.named("gateway"):
            self.pool.signal(name, signal.SIGTERM)
        for gateway, name in zip(self.pool.gateways, self.pool.named("gateway"), strict=True):
            gateway.session.close()
            assert self.pool.has_ended(name, 60)

    def lose_the_majority(self) -> None:
        self.pool.kill(*self.pool.named("verifier"))
        for gateway in self.pool.gateways:
            eventually(lambda url=gateway.url: not get(url + "/v1/status", 10)["majority"], "the outage is noticed")

    def restore(self, backup: Path) -> None:
        pool = self.pool
        self.stop_gateways()
        pool.kill(*pool.named("verifier"))
        sample.restore_verifiers(pool, backup)
        pool.restart(*pool.named("gateway"))
        sample.await_service(pool)

    def live(self) -> None:
        pool, notes = self.pool, self.notes
        self.join_honestly("first", 1)
        self.join_honestly("second", 2)
        pool.command("rotate", "issuer")
        notes["token"], notes["revoked_token"] = pool.new_token("ada"), pool.new_token("bob")
        pool.operator = pool.cluster["operator_token"] = pool.command("token", "operator", "--operator")
        pool.token = pool.cluster["token"] = notes["token"]
        for gateway in pool.gateways:
            gateway.token = notes["token"]
        sample.await_service(pool)
        self.serve("at first")

        cheater, name = self.join_to_cheat("caught")
        eventually(lambda: [self.ask("with a cheater", it) for it in (0, 1)] and name in pool.blamed(), "a flag", 120)
        cheater.stop()
        pool.command("revoke", "token", "bob")
        pool.command("backup", pool.folder / "ledger.backup")

        self.join_honestly("after-the-backup", 1)
        self.serve("between a backup and its restore")
        self.restore(pool.folder / "ledger.backup")
        self.serve("after a restore")

        self.lose_the_majority()
        for turn in range(ANSWERS_PER_PERIOD):
            self.ask("in an outage that has ended", turn % 2)
        pool.restart(*pool.named("verifier"))
        sample.await_service(pool)

        pool.command("rotate", "gateway-1", "--routine")
        pool.kill("gateway:1")
        pool.restart("gateway:1")
        sample.await_service(pool)
        self.serve("after a rotation")
        notes["unused_invitation"] = pool.invite(2)
        self.leave_hits_waiting()

    def leave_hits_waiting(self) -> None:
        """Enough to convict one volunteer, at the first gateway, and too few to convict another, at the second."""
        cheaters = {name: cheater for cheater, name in map(self.join_to_cheat, ["one", "another"])}
        eventually(lambda: self.pool.get("/v1/status")["reachable"] == [2, 3], "both have joined")
        time.sleep(2)
        self.lose_the_majority()
        period, honest = "in an outage that lasts", self.running[1]
        honest.stop(signal.SIGTERM)
        # One of the two is a spare, which gets work only when the other has gone.
        answer = eventually(lambda: (it := self.ask(period, 1)).get("route") and it, "a cheater answers")
        assert self.check(answer) == "tainted"
        name = answer["route"].split(",")[-1]
        cheaters.pop(name).stop()
        [(other_name, other)] = cheaters.items()
        for answer in filter(None, [self.ask(period, 0) for _ in range(ANSWERS_PER_PERIOD)]):
            # Trusted machines have computed one that a canary displaced.
            assert not answer["route"] or self.check(answer) == "tainted", answer
        other.stop()
        self.notes |= {"caught_in_the_outage": other_name, "unconvicted": [name]}
        time.sleep(3)

    def end(self) -> None:
        self.stop_gateways()
        self.pool.kill(*self.pool.named("auditor"))
        for volunteer in self.running:
            volunteer.stop(signal.SIGTERM)
        self.notes["recorded_s"] = time.time()


def pack(pool: Pool, notes: Json, archive: Path) -> None:
    for node in pool.cluster["processes"]:
        del node["pid"]
    cluster = json.dumps(pool.cluster, indent=1)
    cluster = cluster.replace(str(pool.folder), sample.FOLDER).replace(str(BINARY), sample.PROGRAM)
    (pool.files / "cluster.json").write_text(cluster)
    (pool.folder / "notes.json").write_text(json.dumps(notes, indent=1))

    def if_stored(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
        """Leaves out logs, and volunteers' links to their folders in memory."""
        return None if member.issym() or member.name.endswith(("/log", ".log")) else member

    with tarfile.open(archive, "w:xz", preset=9) as packed:
        packed.add(pool.folder, ".", filter=if_stored)


def write_shown(shown: Json, file: Path) -> None:
    """With a line for each receipt."""
    file.write_text(json.dumps(shown, separators=(",", ":")).replace('},"', '},\n"') + "\n")


def model_for(kind: str, folder: Path) -> str:
    """What `init --model` takes. The stand-in is narrow, to keep the sample small."""
    if kind == "language":
        return "tiny"
    with Pool.up(folder / "narrow", f"pool = {{ stages = 2, pipelines = 1, width = {sample.WIDTH} }}") as pool:
        return str(pool.model)


def record(kind: str, scratch: Path, pinned: Path, history_of: type[History] = History) -> None:
    (scratch / "live").mkdir()
    options = ["--stages", 2, "--model", model_for(kind, scratch)]
    if kind == "language":
        # On converted weights a cheater's backend is not called beside honest volunteers in `exact`.
        options += ["--weights", "original"]
    archive = pinned / f"{kind}.tar.xz"
    with Pool.by_hand(scratch / "live", options=options, gateways=2) as pool:
        history = history_of(pool)
        history.live()
        history.end()
        pack(pool, history.notes, archive)
    with sample.unpacked(archive, scratch / "again") as (pool, notes):
        sample.start(pool, notes)
        time.sleep(3)
        shown = sample.read(pool, notes)
    write_shown(shown, pinned / f"{kind}.json")


def main() -> None:
    os.environ["HEARTHMESH_CANARY_SHARE"] = CANARY_SHARE
    for kind in sample.MODELS:
        with tempfile.TemporaryDirectory() as scratch:
            record(kind, Path(scratch), FORMATS / str(versions()[-1]))


if __name__ == "__main__":
    main()
