"""Honest volunteers go away in mid-stream, and come back with their hops or without. Nobody cheats."""

import json
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from common import eventually, normal
from pool import Pool

POOL = """
[pool]
model = "tiny"
stages = 3
pipelines = 1
spares = 0
verifiers = 1
gateways = 1
auditors = 1
classes = { %s = 1 }
link_delay_ms = [1, 1]
"""
ALL = ("s1-0", "s2-0", "s3-0")
# Prompts of 400 tokens that fill the gateway's room for finished attempts twice over.
PUSHED_OUT_BY = 150
Answer = dict[str, Any]


def request(tokens: int, **more: Any) -> dict[str, Any]:
    return {"model": "hearthmesh", "prompt": "a river", "max_tokens": tokens, "ignore_eos": True} | more


def complete(pool: Pool, tokens: int = 2, **more: Any) -> Answer:
    response = pool.gateways[0].call("POST", "/v1/completions", json=request(tokens, **more))
    assert response.ok, response.text
    return response.json()["hearthmesh"]


def undrawn(pool: Pool, count: int) -> list[Answer]:
    answers = [complete(pool) for _ in range(count)]
    gateway = pool.gateways[0]
    eventually(lambda: "audits_pending 0" in gateway.call("GET", "/metrics", pool.operator).text, "the audits end")
    return [it for it in answers if it["route"] and gateway.status(it) == "audited"]


def route(pool: Pool, answer: Answer) -> list[str]:
    return pool.gateways[0].get(f"/v1/receipts/{answer['receipt']}")["route"]


def cases(pool: Pool) -> set[str]:
    return {it["volunteer"] for it in pool.gateways[0].get("/v1/cases", pool.operator)["cases"]}


def has_none(pool: Pool, metric: str) -> bool:
    return f"{metric} 0" in pool.gateways[0].call("GET", "/metrics", pool.operator).text


def await_rechecks(pool: Pool, reachable: list[int]) -> None:
    """Until so many volunteers of the last stages are `reachable`, their rechecks have ended, and all is saved."""
    eventually(lambda: pool.get("/v1/status")["reachable"][-len(reachable) :] == reachable, "they are back")
    quiet_since = time.monotonic()

    def is_quiet() -> bool:
        nonlocal quiet_since
        if not (has_none(pool, "audits_pending") and has_none(pool, "findings_waiting")):
            quiet_since = time.monotonic()
        return time.monotonic() > quiet_since + 2

    eventually(is_quiet, "the rechecks end", 90)


def lose_hops(pool: Pool, *names: str) -> None:
    for name in names:
        lose_hops_in(Path(pool.nodes[name]["data_dir"]) / "hops")


def lose_hops_in(hops: Path) -> None:
    if (hops / "ram").is_symlink():
        shutil.rmtree((hops / "ram").readlink())
    shutil.rmtree(hops)


def change_class(pool: Pool, name: str, former: str, new: str) -> None:
    """From its next start on."""
    command = pool.nodes[name]["command"]
    script = Path(command[command.index("--script") + 1])
    script.write_text(script.read_text().replace(f'"{former}"', f'"{new}"'))


def bring_back(pool: Pool, *names: str) -> None:
    for name in names:
        pool.start(name)
    eventually(lambda: pool.get("/v1/status")["reachable"] == [1] * 3, "all are back")


def await_stop(pool: Pool, pair: list[str], earlier: list[Answer]) -> None:
    """Published or not, it shows in the labels of the pair's `earlier` answers."""
    theirs = [it for it in earlier if set(pair) & set(route(pool, it))]
    eventually(lambda: set(map(pool.gateways[0].status, theirs)) == {"unverified"}, "their past is doubted", 90)
    eventually(lambda: has_none(pool, "findings_waiting"), "all is saved")


@contextmanager
def stream(pool: Pool, **more: Any) -> Iterator[Answer]:
    """An answer that volunteers have begun, and that goes on for long."""
    while True:
        body = request(400, stream=True, **more)
        with pool.gateways[0].call("POST", "/v1/completions", json=body, stream=True) as response:
            chunks = (line for line in response.iter_lines(chunk_size=None) if line)
            answer = {"receipt": json.loads(next(chunks).removeprefix(b"data: "))["id"]}
            # The gateway computes it itself if a canary took its place.
            if route(pool, answer):
                yield answer
                return


@pytest.mark.parametrize(("coarse", "stages"), [("q8", slice(3)), ("bf16", slice(2)), ("fp16", slice(1, 3))])
def test_neighbours_that_lose_power_compute_their_hops_again_and_lose_nothing(
    tmp_path: Path, coarse: str, stages: slice
) -> None:
    with Pool.up(tmp_path, POOL.replace("pipelines = 1", "pipelines = 2") % coarse) as pool:
        gateway, earlier = pool.gateways[0], undrawn(pool, 40)
        with stream(pool) as broken_off:
            cut = route(pool, broken_off)[stages]
            pool.kill(*cut)
            lose_hops(pool, *cut)
            eventually(lambda: cases(pool) == set(cut), "they are in quarantine")
            for name in cut:
                pool.start(name)
            eventually(lambda: pool.ledger() or not cases(pool), "their terms are undone, or published")
        assert not pool.ledger()
        assert gateway.status(broken_off) != "tainted"
        assert set(map(gateway.status, earlier)) <= {"audited", "checked"}


@pytest.mark.parametrize(("weights", "stages"), [("original", slice(2)), ("original", slice(3)), ("w8", slice(2))])
def test_they_lose_nothing_though_their_gateway_loses_power_and_its_disk_too(
    tmp_path: Path, weights: str, stages: slice
) -> None:
    with Pool.up(tmp_path, POOL.replace("pipelines = 1", f'pipelines = 2\nweights = "{weights}"') % "q8") as pool:
        gateway = pool.gateways[0]
        eventually(lambda: complete(pool)["integrity"] == "audited", "it audits")
        with stream(pool) as broken_off:
            cut = route(pool, broken_off)[stages]
            pool.kill(*cut)
            lose_hops(pool, *cut)
            eventually(lambda: cases(pool) == set(cut), "they are in quarantine")
        eventually(lambda: has_none(pool, "findings_waiting"), "all is saved")
        pool.kill("gateway:0")
        shutil.rmtree(pool.nodes["gateway:0"]["data_dir"])
        pool.restart("gateway:0")
        for name in cut:
            pool.start(name)
        eventually(lambda: pool.ledger() or not cases(pool), "their terms are undone, or published")
        assert not pool.ledger()
        assert gateway.status(broken_off) != "tainted"


@pytest.mark.parametrize("restarts", [False, True])
def test_nor_does_a_pair_of_the_stand_in_whose_gateway_has_dropped_its_tensors(tmp_path: Path, restarts: bool) -> None:
    scenario = POOL.replace('model = "tiny"\n', "").replace("pipelines = 1", "pipelines = 2") % "bf16"
    with Pool.up(tmp_path, scenario) as pool:
        gateway, rows = pool.gateways[0], normal(64)

        def unaudited() -> Answer | None:
            answer = pool.infer(rows)[1]
            eventually(lambda: has_none(pool, "audits_pending"), "the audits end")
            return answer if answer["route"] and gateway.status(answer) == "audited" else None

        answer = eventually(unaudited, "one is not drawn")
        cut = route(pool, answer)[:2]
        for name in cut:
            pool.signal(name, signal.SIGSTOP)
        assert gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check").ok
        eventually(lambda: cases(pool) == set(cut), "they are in quarantine", 90)
        pool.kill(*cut)
        lose_hops(pool, *cut)
        eventually(lambda: has_none(pool, "findings_waiting"), "all is saved")
        if restarts:
            pool.kill("gateway:0")
            pool.restart("gateway:0")
        else:
            # More than the gateway keeps of finished attempts' tensors.
            for _ in range(400):
                pool.infer(rows)
            eventually(lambda: has_none(pool, "audits_pending"), "the first recheck ends", 90)
        for name in cut:
            pool.start(name)
        eventually(lambda: not cases(pool), "their terms are undone", 60)


def test_those_that_cannot_repeat_lost_hops_taint_no_earlier_answer_and_serve_terms_in_exact(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL % "q8") as pool:
        gateway, earlier = pool.gateways[0], undrawn(pool, 40)
        with stream(pool):
            pool.kill(*ALL)
            lose_hops(pool, *ALL)
            for name in ALL:
                change_class(pool, name, "q8", "bf16")
            bring_back(pool, *ALL)
            eventually(lambda: cases(pool) == set(ALL), "all are in quarantine")
        eventually(lambda: set(map(gateway.status, earlier)) == {"unverified"}, "their past is looked into")
        assert complete(pool)["exact"]
        assert not pool.blamed()


def test_a_pair_that_cannot_repeat_its_bits_leaves_a_right_answer_unverified_and_is_not_published(
    tmp_path: Path,
) -> None:
    with Pool.up(tmp_path, POOL.replace("pipelines = 1", "pipelines = 2") % "q8") as pool:
        eventually(lambda: complete(pool)["integrity"] == "audited", "it audits")
        gateway, earlier = pool.gateways[0], undrawn(pool, 30)
        with stream(pool) as answer:
            pair = route(pool, answer)[:2]
            pool.kill(*pair)
            lose_hops(pool, *pair)
            eventually(lambda: cases(pool) == set(pair), "both are in quarantine")
        for name in pair:
            change_class(pool, name, "q8", "bf16")
            pool.start(name)
        await_stop(pool, pair, earlier)
        assert gateway.status(answer) == "unverified"
        assert cases(pool) == set(pair) and not pool.ledger()


def test_the_check_of_an_exact_answer_needs_no_volunteer(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL % "exact") as pool:
        gateway, [answer, *_] = pool.gateways[0], undrawn(pool, 10)
        # The gateway drops its own tensors to make room for these, and remembers the attempt.
        for number in range(PUSHED_OUT_BY):
            complete(pool, 1, prompt=[5 + number % 200] + [5] * 400)
        pool.kill(*ALL)
        assert gateway.call("POST", f"/v1/receipts/{answer['receipt']}/check").ok
        eventually(lambda: gateway.status(answer) == "checked", "it is checked", 10)


def test_a_gateways_restart_does_not_let_an_absent_pair_keep_its_past(tmp_path: Path) -> None:
    """A pair that withholds a drawn tensor by playing dead looks just like this one."""
    with Pool.up(tmp_path, POOL.replace("pipelines = 1", "pipelines = 2") % "q8") as pool:
        eventually(lambda: complete(pool)["integrity"] == "audited", "it audits")
        gateway, earlier = pool.gateways[0], undrawn(pool, 30)
        # The stream moves to the other pipeline, and the attempt that it leaves is always audited.
        with stream(pool) as answer:
            pair = route(pool, answer)[:2]
            pool.kill(*pair)
            eventually(lambda: cases(pool) >= set(pair), "both are in quarantine")
        theirs = [it for it in earlier if set(pair) & set(route(pool, it))]
        lose_hops(pool, *pair)
        # A list is made only once the book is saved.
        gateway.get("/v1/tainted")
        pool.kill("gateway:0")
        pool.restart("gateway:0")
        for name in pair:
            change_class(pool, name, "q8", "bf16")
            pool.start(name)
        eventually(lambda: pool.get("/v1/status")["reachable"] == [2] * 3, "all are back")
        eventually(lambda: set(map(gateway.status, theirs)) == {"unverified"}, "their past is doubted")


@pytest.mark.parametrize("hops", ["kept", "lost"])
def test_a_recheck_outlives_its_gateway_and_undoes_the_term_or_stops_the_pair(tmp_path: Path, hops: str) -> None:
    with Pool.up(tmp_path, POOL.replace("pipelines = 1", "pipelines = 2") % "q8") as pool:
        eventually(lambda: complete(pool)["integrity"] == "audited", "it audits")
        earlier = undrawn(pool, 30)
        with stream(pool) as answer:
            pair = route(pool, answer)[:2]
            for name in pair:
                pool.signal(name, signal.SIGSTOP)
            eventually(lambda: cases(pool) >= set(pair), "both are in quarantine")
        pool.kill("gateway:0", "auditor:0")
        shutil.rmtree(pool.nodes["gateway:0"]["data_dir"])
        if hops == "lost":
            pool.kill(*pair)
            lose_hops(pool, *pair)
            for name in pair:
                change_class(pool, name, "q8", "bf16")
        for name in pair:
            pool.start(name) if hops == "lost" else pool.signal(name, signal.SIGCONT)
        pool.restart("auditor:0", "gateway:0")
        if hops == "lost":
            await_stop(pool, pair, earlier)
            assert cases(pool) == set(pair)
        else:
            eventually(lambda: not cases(pool), "their terms are undone")
        assert not pool.ledger()
