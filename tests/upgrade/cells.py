"""The sample `cells`: a pool of two cells, with links and their members, later routes, and a changed model.

    cd tests && HEARTHMESH_PROGRAMS=FOLDER python -m upgrade.cells

That records it with a release's programs, as record.py does for its samples. test_upgrade_cells.py opens it.
"""

import signal
import tempfile
import time
from functools import partial
from pathlib import Path

from common import BINARY, Process, eventually, get
from pool import Pool, lay_out, own_loopback_address

from formats import FORMATS, versions
from upgrade import record, sample
from upgrade.sample import Json

NEW_MAX_ROWS = 1000


def run_member(pool: Pool, folder: str, options: list[str]) -> Process:
    return pool.run(folder, BINARY, "volunteer", "--threads", 1, "--device", "cpu", *options)


def ask(pool: Pool, cell: int) -> Json:
    """The choices of one request take several routes. Empty if the pool refuses."""
    reply = pool.gateways[cell].call("POST", "/v1/completions", json={"prompt": "Once", "max_tokens": 2, "n": 4})
    return dict(reply.json()["hearthmesh"]) if reply.ok else {}


class History:
    """Takes the pool through what record.py leaves out, and notes what users and volunteers were given."""

    def __init__(self, pool: Pool) -> None:
        self.pool = pool
        self.running: dict[str, Process] = {}
        host = pool.nodes["gateway:0"]["host"]
        self.notes: Json = {"host": host, "token": pool.token, "members": {}, "receipts": {}}

    def join(self, folder: str, link: str, *options: str) -> None:
        words = ["--join", link, *options]
        self.running[folder] = run_member(self.pool, folder, words)
        self.notes["members"][folder] = {"options": words, "name": self.running[folder].says(r"Joined as (s\d-\d+)")}

    def ask(self, period: str, cell: int) -> Json:
        if answer := ask(self.pool, cell):
            self.notes["receipts"][answer["receipt"]] = period
        return answer

    def serve(self, period: str) -> None:
        for turn in range(record.ANSWERS_PER_PERIOD):
            eventually(partial(self.ask, period, turn % 2), "the pool answers", 120)

    def let_machines_in(self) -> None:
        pool = self.pool
        self.notes["open_link"] = pool.command("invite", "--cell", 0, "--uses", 8)
        for number in range(4):
            self.join(f"shared-{number}", self.notes["open_link"])
        self.join("large", pool.command("invite", "--cell", 1, "--uses", 2), "--stages", "2")
        club = pool.command("invite", "--cell", 1, "--uses", 4, "--name", "club")
        self.join("of-a-closed-link", club)
        self.join("revoked", club)
        self.notes["revoked"] = self.notes["members"].pop("revoked")
        pool.command("revoke", "invitation", self.notes["revoked"]["name"])
        self.running.pop("revoked").stop()
        pool.command("revoke", "invitation", "club")

    def catch_a_cheater(self) -> None:
        pool = self.pool
        options = ("--backend", pool.backend(lambda x, **_: x), "--class", "fp32", "--skip-self-test")
        cheater = pool.volunteer("caught", pool.command("invite", "--cell", 0, "--stage", 2), *options)
        name = cheater.says(r"Joined as (s\d-\d+)")
        # A volunteer with no pipeline of its own is a spare, and gets no work.
        word = pool.command("invite", "--cell", 0, "--stage", 1)
        self.join("by-a-word", pool.url, "--invitation", word)
        eventually(lambda: self.ask("with a cheater", 0) and name in pool.blamed(), "a flag", 120)
        cheater.stop()

    def change_model(self) -> None:
        self.pool.command("change-model", "tiny", "--max-rows", NEW_MAX_ROWS)
        for gateway in self.pool.gateways:
            eventually(lambda url=gateway.url: get(url + "/v1/status").get("max_rows") == NEW_MAX_ROWS, "a restart", 60)
        sample.await_service(self.pool)

    def live(self) -> None:
        pool = self.pool
        self.let_machines_in()
        sample.await_service(pool)
        self.serve("at first")
        self.catch_a_cheater()
        self.change_model()
        self.serve("on the new model")
        pool.command("backup", pool.folder / "ledger.backup")
        self.serve("after the backup")
        time.sleep(3)
        pool.kill(*pool.named("verifier"))
        time.sleep(3)
        self.serve("in an outage that lasts")

    def end(self) -> None:
        for name in self.pool.named("gateway"):
            self.pool.signal(name, signal.SIGTERM)
            assert self.pool.has_ended(name, 60)
        self.pool.kill(*self.pool.named("auditor"))
        for machine in self.running.values():
            machine.stop(signal.SIGTERM)
        self.notes["recorded_s"] = time.time()


def start(pool: Pool, notes: Json) -> None:
    """Returns once every member serves, from its old folder and under its old name."""
    sample.start_trusted_nodes(pool)
    for folder, member in notes["members"].items():
        run_member(pool, folder, member["options"]).says(rf"Joined as {member['name']}\b")
    sample.await_service(pool)


def read(pool: Pool, notes: Json) -> Json:
    """What users and the operator see of the recorded history. Both cells have to say the same of it."""
    first, second = [
        {
            "verdicts": gateway.get("/v1/verdicts")["verdicts"],
            "receipts": {it: sample.look_up(gateway, it, notes["token"]) for it in notes["receipts"]},
            "listed_as_tainted": sorted(it["receipt"] for it in gateway.get("/v1/tainted")["answers"]),
        }
        for gateway in pool.gateways
    ]
    assert first == second, "the gateways disagree"
    rosters = [gateway.get("/v1/volunteers")["volunteers"] for gateway in pool.gateways]
    return first | {"volunteers": [{it["name"]: it["standing"] for it in roster} for roster in rosters]}


def record_in(scratch: Path, pinned: Path) -> None:
    host = own_loopback_address()
    hosts = {"verifier": [host] * 3, "auditor": [host] * 2, "gateway": [host] * 2}
    (scratch / "live").mkdir()
    lay_out(scratch / "live", hosts, ["--stages", 2, "--cells", 2, "--model", "tiny", "--weights", "original"])
    with Pool(scratch / "live") as pool:
        sample.start_trusted_nodes(pool)
        history = History(pool)
        history.live()
        history.end()
        record.pack(pool, history.notes, pinned / "cells.tar.xz")
    with sample.unpacked(pinned / "cells.tar.xz", scratch / "again") as (pool, notes):
        start(pool, notes)
        time.sleep(3)
        record.write_shown(read(pool, notes), pinned / "cells.json")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        record_in(Path(folder), FORMATS / str(versions()[-1]))
