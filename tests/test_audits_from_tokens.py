"""Routes in integers are audited from their tokens. Volunteers are asked only about the hops behind a hit."""

import json
import re
import signal
from pathlib import Path

import pytest
import requests
from common import eventually, hearthmesh
from pool import Pool
from test_power_cuts import ALL, await_rechecks, bring_back, cases, complete, lose_hops, route, stream, undrawn

POOL = """
[pool]
model = "tiny"
weights = "w8"
stages = %d
pipelines = 1
spares = 0
verifiers = 1
gateways = 1
auditors = 2
classes = { exact = 1 }
link_delay_ms = [1, 1]
"""
CHEATER = """
[[cheater]]
volunteer = "%s"
attack = "noise"
share = 1.0
evade = %s
"""


def with_cheaters(folder: Path, second: str, evade: list[str]) -> Pool:
    """Both alter every request of the only route, so the second never has the reference's input."""
    return Pool.up(folder, POOL % 4 + CHEATER % ("s2-0", ["withhold"]) + CHEATER % (second, evade))


def ask_for_a_stream(pool: Pool) -> None:
    asked = {"prompt": "a river", "max_tokens": 2, "stream": True}
    pool.gateways[0].call("POST", "/v1/completions", json=asked)


@pytest.mark.parametrize(("second", "evade"), [("s3-0", []), ("s4-0", ["withhold"])])
def test_a_second_cheater_is_flagged_if_anybody_behind_the_first_shows_an_input(
    tmp_path: Path, second: str, evade: list[str]
) -> None:
    with with_cheaters(tmp_path, second, evade) as pool:
        eventually(lambda: pool.blamed() or ask_for_a_stream(pool), "one is flagged", 60)
        eventually(lambda: len(pool.blamed()) > 1, "the other is flagged")
        assert pool.verdicts() == {"s2-0": "flagged", second: "flagged"}
        assert cases(pool) <= pool.blamed()
        for verdict in pool.ledger():
            fetch = ["evidence", "fetch", verdict["index"], "--from", pool.url, "--token", pool.operator]
            hearthmesh(*fetch, cwd=tmp_path)
    assert len(folders := list(tmp_path.glob("verdict-*"))) == 2
    for folder in folders:
        assert "The verdict holds" in hearthmesh("evidence", "check", "evidence", cwd=folder).stdout


def test_one_that_alone_hides_its_input_right_behind_a_cheater_is_flagged(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL % 4 + CHEATER % ("s2-0", []) + CHEATER % ("s3-0", ["withhold"])) as pool:
        eventually(lambda: pool.blamed() or ask_for_a_stream(pool), "the first is flagged", 60)
        eventually(lambda: len(pool.verdicts()) > 1, "the second has a verdict")
        assert pool.verdicts() == {"s2-0": "flagged", "s3-0": "flagged"}


def test_one_that_hides_its_input_together_with_the_cheater_before_it_is_stopped(tmp_path: Path) -> None:
    with with_cheaters(tmp_path, "s3-0", ["withhold"]) as pool:
        eventually(lambda: pool.blamed() or ask_for_a_stream(pool), "the first is flagged", 60)
        eventually(lambda: cases(pool) - {"s2-0"} == {"s3-0"}, "the second serves a term")
        await_rechecks(pool, [1, 1])
        assert pool.verdicts() == {"s2-0": "flagged"}, "the first one's hit explains the wrong answer"
        assert cases(pool) - {"s2-0"} == {"s3-0"}
        pool.volunteer("honest", pool.invite(2))
        eventually(lambda: "s3-0" in pool.blamed() or ask_for_a_stream(pool), "it is flagged in its term", 60)


@pytest.mark.no_canaries("the stream is to be the cheater's first request")
@pytest.mark.parametrize("cheater", ["withholds", "is switched off"])
def test_a_power_cut_behind_a_cheater_gets_no_honest_volunteer_published(tmp_path: Path, cheater: str) -> None:
    scenario = (POOL % 4).replace("pipelines = 1", "pipelines = 2").replace("[1, 1]", "[10, 10]")
    withholds = cheater == "withholds"
    with Pool.up(tmp_path, scenario + CHEATER % ("s2-0", ["withhold"] if withholds else [])) as pool:
        pool.kill("s2-0")
        # Beside these the stream is long, and so it is always drawn.
        undrawn(pool, 10)
        pool.start("s2-0")
        eventually(lambda: pool.get("/v1/status")["reachable"] == [2] * 4, "the cheater is back")
        pool.kill("s2-1")
        with stream(pool, prompt=[5] * 200) as answer:
            [honest] = [it for it in route(pool, answer) if it.startswith("s3-")]
            dark = [honest] if withholds else [honest, "s2-0"]
            pool.kill(*dark)
            lose_hops(pool, *dark)
        eventually(lambda: honest in cases(pool), "nobody shows its input", 60)
        pool.start(honest)
        if not withholds:
            # The recheck waits ten minutes for one that is away.
            eventually(lambda: pool.get("/v1/status")["reachable"][2] == 2, "the honest one is back")
            pool.start("s2-0")
        await_rechecks(pool, [2, 2])
        assert honest not in pool.verdicts()


def stored_bytes(pool: Pool, name: str) -> int:
    hops = Path(pool.nodes[name]["data_dir"]) / "hops"
    return sum(file.stat().st_size for folder in (hops, hops / "ram") for file in folder.glob("*.hops"))


@pytest.mark.parametrize(("declared", "bytes_a_value"), [("exact", 1.2), ("q8", 4.1)])
def test_every_stage_stores_two_tensors_a_hop_and_no_more(tmp_path: Path, declared: str, bytes_a_value: float) -> None:
    """docs/volunteer.md has the same figures. A canary has as many rows as the request that it displaces."""
    with Pool.up(tmp_path, (POOL % len(ALL)).replace("exact =", f"{declared} =")) as pool:
        rows, width = 400, json.loads(Path(pool.model).read_text())["width"]
        before = {name: stored_bytes(pool, name) for name in ALL}

        def added() -> list[int]:
            return [stored_bytes(pool, name) - before[name] for name in ALL]

        complete(pool, 1, prompt=[5] * rows)
        eventually(lambda: min(added()) > 2 * rows * width, "every stage has stored its hop")
        # A clean stop writes all that is left.
        for name in ALL:
            pool.signal(name, signal.SIGTERM)
        in_memory = [Path(pool.nodes[name]["data_dir"]) / "hops/ram" for name in ALL]
        eventually(lambda: not any(it.is_symlink() for it in in_memory), "they stop")
        assert max(added()) < 2 * rows * width * bytes_a_value


def test_a_power_cut_of_a_whole_route_taints_nothing_and_gives_nobody_a_term(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL % len(ALL)) as pool:
        gateway, earlier = pool.gateways[0], undrawn(pool, 20)
        with stream(pool) as broken_off:
            pool.kill(*ALL)
            lose_hops(pool, *ALL[1:])
            bring_back(pool, *ALL)
        eventually(lambda: complete(pool)["integrity"] == "audited", "it serves again")
        assert undrawn(pool, 20)
        assert gateway.status(broken_off) != "tainted"
        assert set(map(gateway.status, earlier)) == {"audited"}
        assert not cases(pool) and not pool.verdicts()


@pytest.mark.no_canaries("the count would include the audits of canaries, for which no answer waits")
def test_an_auditors_cache_is_not_shared_between_cache_keys(tmp_path: Path) -> None:
    with Pool.up(tmp_path, (POOL % 2).replace("auditors = 2", "auditors = 1")) as pool:

        def cached_after_check(key: str) -> int:
            asked = {"prompt": list(range(40, 300)), "max_tokens": 1, "prompt_cache_key": key}
            answer = pool.gateways[0].call("POST", "/v1/completions", json=asked | {"hearthmesh": {"check": True}})
            assert answer.json()["hearthmesh"]["integrity"] == "checked"
            headers = {"Authorization": f"Bearer {pool.operator}"}
            metrics = requests.get(pool.nodes["auditor:0"]["url"] + "/metrics", headers=headers, timeout=30).text
            return int(re.findall(r"^hearthmesh_auditor_cached_rows_total (\d+)", metrics, re.M)[0])

        assert cached_after_check("alice") == cached_after_check("eve") == 0 < cached_after_check("alice")
