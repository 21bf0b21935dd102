"""Volunteers join by one link, and the pool places and moves them. Owners pause them, and see what they gave."""

import json
import re
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from common import BINARY, Process, eventually, hearthmesh
from pool import Pool
from pool.machines import by_link
from test_exact import checked_answer

STAGES = 4
# A gateway plans every 5 s, and a machine asks every 4 s.
MOVES_WITHIN_S = 13
MEMORIES_MIB = [400, 2400, 600, 400, 800, 1600, 400, 1200, 600, 800, 2400, 400] * 2


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.by_hand(tmp_path_factory.mktemp("joining"), options=["--model", "tiny", "--stages", STAGES]) as pool:
        yield pool


@pytest.fixture(scope="module")
def link(pool: Pool) -> str:
    return pool.command("invite", "--uses", len(MEMORIES_MIB))


@pytest.fixture(scope="module")
def machines(pool: Pool, link: str) -> list[Process]:
    machines = [join(pool, f"machine-{number}", link, mib) for number, mib in enumerate(MEMORIES_MIB)]
    for machine in machines:
        machine.says("Joined as")
    # A move that is still under way could fill a stage that a test empties.
    seen: dict[frozenset[str], float] = {}

    def is_at_rest() -> bool:
        serving, now = frozenset(online(pool)), time.monotonic()
        return len(serving) == len(machines) and now - seen.setdefault(serving, now) > MOVES_WITHIN_S

    eventually(is_at_rest, "nobody moves any more", 120)
    return machines


def join(pool: Pool, folder: str, link: str, mib: int) -> Process:
    return pool.run(folder, BINARY, "volunteer", "--join", link, "--memory-mib", mib, "--threads", 1, "--device", "cpu")


def name_of(machine: Process) -> str:
    return re.findall(r"Joined as (s\d+-\d+)", machine.log.read_text())[-1]


def online(pool: Pool) -> set[str]:
    listed = pool.get("/v1/volunteers")["volunteers"]
    return {it["name"] for it in listed if it["online"] and it["standing"] == "serving"}


def standing(machine: Process) -> dict[str, Any]:
    return json.loads(hearthmesh("standing", "--json", cwd=machine.folder).stdout)


def test_unequal_machines_fill_the_stages_evenly(pool: Pool, machines: list[Process]) -> None:
    too_small = join(pool, "too-small", pool.command("invite"), 1)
    fixed_mib = int(too_small.says(r"smallest stage needs over (\d+) MiB"))
    assert not (too_small.folder / "volunteer-data" / "model").exists()

    def evenness() -> float:
        """The smallest stage over the mean, which no placement can beat."""
        spare, serving = [0] * STAGES, online(pool)
        for name, mib in zip(map(name_of, machines), MEMORIES_MIB, strict=True):
            spare[int(name[1]) - 1] += (mib - fixed_mib) * (name in serving)
        return min(spare) * STAGES / (sum(MEMORIES_MIB) - fixed_mib * len(machines))

    eventually(lambda: evenness() >= 0.8, "the stages are even", 60)
    print(f"the smallest stage has {evenness():.2f} of the mean")
    checked_answer(pool)


def test_a_link_takes_no_more_than_its_uses(pool: Pool, link: str, machines: list[Process]) -> None:
    late = join(pool, "late", link, 800)
    late.says("this link is used up or closed")
    assert late.child.wait(30) == 1
    join(pool, "cut", link[:-5], 800).says("cut short")


def test_a_stage_that_loses_everybody_is_filled_again(pool: Pool, machines: list[Process]) -> None:
    before = checked_answer(pool)
    lost = {name_of(it): it for it in machines if name_of(it).startswith("s2-")}
    for machine in lost.values():
        machine.stop()
    lost_at = time.monotonic()
    eventually(lambda: any(it.startswith("s2-") for it in online(pool) - set(lost)), "somebody has moved", 60)
    assert checked_answer(pool)["choices"] == before["choices"]
    print(f"it served again after {time.monotonic() - lost_at:.1f} s")
    assert pool.blamed() == set()


def test_an_owner_pauses_a_machine_and_sees_what_it_gave_over_its_life(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, relay=True, options=["--model", "tiny", "--stages", 2]) as pool:
        links = [pool.command("invite", "--name", owner) for owner in ("lin", "max")]
        machine, other = (pool.run(f"home-{at}", BINARY, "volunteer", "--join", link) for at, link in enumerate(links))
        name = machine.says(r"Joined as (s\d+-\d+)")
        other.says("Joined")
        tokens = checked_answer(pool)["usage"]["prompt_tokens"]
        eventually(lambda: pool.get(f"/v1/volunteers/{name}").get("tokens", 0) >= tokens, "its page shows its work")

        hearthmesh("pause", cwd=machine.folder)
        machine.says("Paused")
        eventually(lambda: name not in online(pool), "it has left")
        first = standing(machine)
        assert first["paused"] and first["requests"] >= 1 and first["tokens"] >= tokens and first["hours"] > 0

        machine.stop()
        machine.start()
        machine.says("Paused")
        hearthmesh("resume", cwd=machine.folder)
        assert machine.says(r"Joined as (s\d+-\d+)") == name
        checked_answer(pool)
        counts = ("requests", "tokens", "hours")
        eventually(lambda: all(standing(machine)[it] > first[it] for it in counts), "it counts on")

        assert f"used by {name}" in pool.command("list")
        pool.command("revoke", "invitation", "lin")
        machine.says("the operator withdrew the invitation")


def test_a_machine_moves_though_its_links_gateway_is_down(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, gateways=2, options=["--model", "tiny", "--stages", 2]) as pool:
        link = pool.command("invite", "--uses", 4)
        machines = [join(pool, f"machine-{number}", link, 800) for number in range(4)]
        lost = [it for it in machines if it.says(r"Joined as (s\d)") == "s1"]
        before = checked_answer(pool)
        pool.kill("gateway:0")
        for machine in lost:
            machine.stop()
        pool.gateways.pop(0)
        pool.url, gone = pool.gateways[0].url, set(map(name_of, lost))
        eventually(lambda: any(it.startswith("s1-") for it in online(pool) - gone), "somebody has moved", 60)
        assert checked_answer(pool)["choices"] == before["choices"]


def test_one_process_serves_several_adjacent_stages(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 3]) as pool:
        link = pool.command("invite", "--uses", 3)
        join(pool, "small", link, 400).says("Joined as s1-")
        large = pool.run("large", BINARY, "volunteer", "--join", link, "--stages", 2)
        large.says("Joined as s2-")
        large.says("Joined as s3-")
        tokens = checked_answer(pool)["usage"]["prompt_tokens"]
        hearthmesh("pause", cwd=large.folder)
        eventually(lambda: len(online(pool)) == 1, "both its names have left")
        assert standing(large)["tokens"] >= 2 * tokens
        hearthmesh("resume", cwd=large.folder)
        checked_answer(pool)
        assert large.stop(signal.SIGTERM) == 0 and pool.ledger() == []
        pool.run("alone", BINARY, "volunteer", "--join", pool.command("invite"), "--stages", 2).says("--uses 2")


@pytest.mark.parametrize(("how", "code"), [(signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL)])
def test_machines_with_several_stages_come_back_to_their_own_and_one_moves_if_others_stay_away(
    tmp_path: Path, how: signal.Signals, code: int
) -> None:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 4]) as pool:
        link, machines = pool.command("invite", "--uses", 6), []
        for number in range(3):
            machines.append(by_link(pool, f"run-{number}", link, "--stages", 2))
            eventually(lambda: len(online(pool)) == 2 * len(machines), "it serves both its stages", 60)
        stages = [sorted(re.findall(r"Joined as s(\d)", it.log.read_text())) for it in machines]
        twins = [it for it, own in zip(machines, stages, strict=True) if stages.count(own) == 2]
        assert [it.stop(how) for it in machines] == [code] * 3
        # The gateway forgets them.
        time.sleep(17)
        for twin in twins:
            twin.start()
            assert twin.says(r"needs this machine in stage (\d)") == max(stages, key=stages.count)[0]
        eventually(lambda: pool.get("/v1/status").get("reachable") == [1, 1, 1, 1], "one has filled the gap", 90)
        checked_answer(pool)


def test_a_machine_has_all_its_stages_before_it_fetches_any(tmp_path: Path) -> None:
    """A gateway forgets it in a download of ten minutes, and could then give it no adjacent one."""
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 4]) as pool:
        machine = by_link(pool, "run", pool.command("invite", "--uses", 2), "--stages", 2)
        said_first = machine.says(r"(?s)(.*?)Fetching")
        assert re.findall(r"needs this machine in stage (\d)", said_first) == ["1", "2"]
