"""The operator changes the pool file while two honest neighbours are away from a recheck."""

import contextlib
import re
import shutil
import signal
import time
from pathlib import Path

import pytest
from common import Process, eventually, hearthmesh
from pool import Pool, has_stopped
from pool.machines import JOINED, by_word, complete, tiny_pool
from test_power_cuts import POOL, cases, lose_hops_in, request


def lower_max_rows(pool: Pool) -> None:
    file = Path(pool.cluster["pool"])
    file.write_text(re.sub(r"(?m)^max_rows = \d+", "max_rows = 20", file.read_text()))
    pool.command("publish")


def has_written_its_hops(machine: Process) -> bool:
    """No step waits for a volunteer's disk thread, which sleeps once it has nothing to write."""
    for thread in Path(f"/proc/{machine.child.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if "(disk) S" in (thread / "stat").read_text():
                return True
    return False


def kill_the_first_two(machines: list[Process]) -> None:
    """In mid-stream, with every step that has come back in their files. The last one holds the stream up meanwhile."""
    *pair, last = machines
    last.child.send_signal(signal.SIGSTOP)
    while not has_stopped(last.child.pid):
        time.sleep(0.001)
    # For the step that is on its way there.
    time.sleep(0.05)
    while not all(map(has_written_its_hops, pair)):
        time.sleep(0.001)
    for machine in pair:
        machine.child.kill()
    for machine in pair:
        machine.stop()
    last.child.send_signal(signal.SIGCONT)


@pytest.mark.no_canaries("its one stream must come from volunteers")
@pytest.mark.parametrize(
    ("change", "has_hops"),
    [
        ("model", True),
        ("max_rows", True),
        ("model without its folder", True),
        ("model", False),
        ("max_rows", False),
        ("model", "the second"),
    ],
)
def test_the_pair_is_not_stopped(tmp_path: Path, change: str, has_hops: bool | str) -> None:
    with tiny_pool(tmp_path, stages=3) as pool:
        machines = [by_word(pool, f"stage-{stage}", stage, "--class", "fp32") for stage in (1, 2, 3)]
        names = [it.says(JOINED) for it in machines]
        # Beside these the stream is long, and so it is always drawn.
        for _ in range(10):
            eventually(lambda: complete(pool).json().get("hearthmesh", {}).get("integrity") == "audited", "it audits")
        body = request(900, stream=True, prompt=[5] * 200)
        with pool.gateways[0].call("POST", "/v1/completions", json=body, stream=True) as stream:
            chunks = stream.iter_lines(chunk_size=None)
            next(chunks)
            kill_the_first_two(machines)
        eventually(lambda: cases(pool) == set(names[:2]), "the pair awaits a recheck")
        if change == "max_rows":
            lower_max_rows(pool)
        else:
            pool.command("change-model", "tiny", "--weights", "original", "--max-rows", 20)
        eventually(lambda: pool.get("/v1/status").get("max_rows") == 20, "the gateway follows", 90)
        pool.kill(*pool.named("auditor"))
        if change == "model without its folder":
            shutil.rmtree(pool.files / "model")
        pool.restart(*pool.named("auditor"))
        for machine in machines[:2]:
            # The second holds the first one's output, and the log has the tokens of its input.
            if not has_hops or (has_hops == "the second" and machine is machines[0]):
                lose_hops_in(next(machine.folder.rglob("hops")))
            machine.start()
        eventually(lambda: complete(pool, [5]).ok, "the pair is back", 90)
        if change == "model without its folder" or not has_hops:
            # Several rounds of asking for lost rechecks.
            time.sleep(8)
            assert (
                cases(pool) == set(names[:2]) and complete(pool, [5]).json()["hearthmesh"]["integrity"] != "unverified"
            )
        else:
            eventually(lambda: pool.ledger() or not cases(pool), "their terms are undone, or published", 90)
        assert not pool.ledger()


def test_a_pair_that_withholds_is_stopped_while_the_nodes_still_lack_the_next_model(tmp_path: Path) -> None:
    ways = 'attack = "skip"\nshare = 1.0\nevade = ["withhold", "behave-when-exact"]\n'
    pair = [f'[[cheater]]\nvolunteer = "s{it}-0"\npartner = "s{3 - it}-0"\n{ways}' for it in (1, 2)]
    with Pool.up(tmp_path, POOL % "fp32" + "".join(pair)) as pool:
        desk = shutil.copytree(pool.files, tmp_path / "desk", ignore=shutil.ignore_patterns("logs", "hops"))
        changed = hearthmesh("change-model", "tiny", "--weights", "original", "--pool", desk / "pool.toml")
        assert "The ledger has saved it" in changed.stdout

        def is_stopped() -> bool:
            complete(pool)
            return "stopped" in [it["kind"] for it in pool.ledger()]

        eventually(is_stopped, "the pair is stopped", 90)
