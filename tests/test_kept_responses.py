"""A response can be referred to after its gateway has restarted."""

import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from common import eventually, hearthmesh
from pool import Pool
from pool.gateway import Gateway

TINY = "pool = { model = 'tiny', stages = 2, pipelines = 1, spares = 0, gateways = 2, verifiers = 1, auditors = 1 }"
QUESTION = "Tell me all about the sea, and why it is salty."


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[Pool]:
    with Pool.up(tmp_path, TINY) as pool:
        yield pool


def respond(gateway: Gateway, token: Any = ..., **body: Any) -> Any:
    return gateway.call("POST", "/v1/responses", token, json={"max_output_tokens": 4} | body)


def saved(pool: Pool) -> set[bytes]:
    files = Path(pool.nodes["gateway:0"]["data_dir"]).glob("responses/*")
    return {it.read_bytes() for it in files if not it.suffix} - {b""}


def store(pool: Pool) -> dict[str, Any]:
    """Has the first gateway save a response, and gives a request that refers to it."""
    before = len(saved(pool))
    first = respond(pool.gateways[0], input=QUESTION, ignore_eos=True).json()
    eventually(lambda: len(saved(pool)) == before + 1 + len(first["output"]), "it is saved, with its items", 10)
    return {"previous_response_id": first["id"], "input": "Why?", "store": False}


def replace(pool: Pool, node: str, *options: str) -> None:
    pool.kill(node)
    pool.command("rotate", node.replace(":", "-"), *options)
    pool.restart(node)


def test_a_response_outlives_its_gateways_process_sealed_and_for_its_own_user_alone(pool: Pool) -> None:
    later = store(pool)
    tokens = respond(pool.gateways[0], **later).json()["usage"]["input_tokens"]
    assert not any(b"salty" in it for it in saved(pool))
    pool.kill("gateway:0")
    pool.restart("gateway:0")
    for gateway in pool.gateways:
        assert respond(gateway, **later).json()["usage"]["input_tokens"] == tokens
        assert respond(gateway, pool.new_token("eve"), **later).status_code == 400


@pytest.mark.parametrize("options", [["--routine"], []])
def test_responses_outlive_their_gateways_key_after_anothers_was_stolen(pool: Pool, options: list[str]) -> None:
    before = store(pool)
    replace(pool, "gateway:1")
    after = store(pool)
    replace(pool, "gateway:0", *options)
    assert [respond(pool.gateways[0], **it).status_code for it in (before, after)] == [200, 200]


def test_a_theft_has_responses_sealed_anew_and_a_start_from_an_old_pool_file_loses_none(pool: Pool) -> None:
    gateway, latest, old = pool.nodes["gateway:0"], pool.cluster["pool"], pool.files / "old.toml"
    later = store(pool)
    open_to_the_thief = saved(pool)
    shutil.copy(latest, old)
    replace(pool, "gateway:1")
    eventually(lambda: not saved(pool) & open_to_the_thief, "no file is as it was", 20)
    pool.kill("gateway:0")
    gateway["command"] = [word.replace(latest, str(old)) for word in gateway["command"]]
    pool.start("gateway:0")
    deadline = time.monotonic() + 60
    while (status := respond(pool.gateways[1], **later).status_code) == 503:
        assert time.monotonic() < deadline
    assert status == 200 and respond(pool.gateways[0], **later).ok


def test_a_start_from_an_edition_that_is_then_dropped_loses_no_response(pool: Pool) -> None:
    later, gateway = store(pool), pool.nodes["gateway:0"]
    pool.kill("gateway:0")
    desk = shutil.copytree(pool.files, pool.folder / "desk", ignore=shutil.ignore_patterns("logs"))
    hearthmesh("rotate", "gateway-0", "--offline", cwd=desk)
    stray = pool.run(
        "desk", *(word.replace(str(pool.files), str(desk)) for word in gateway["command"][:-1]), gateway["command"][-1]
    )
    stray.says("serving HTTP")
    time.sleep(2)
    stray.stop()
    pool.restart("gateway:0")
    assert respond(pool.gateways[0], **later).status_code == 200


def test_a_client_is_told_to_try_again_only_while_the_responses_gateway_is_away(pool: Pool) -> None:
    later, other = store(pool), pool.gateways[1]
    unkept = later | {"previous_response_id": respond(pool.gateways[0], input=QUESTION, store=False).json()["id"]}
    pool.kill("gateway:0")
    refusal = respond(other, **later)
    assert refusal.status_code == 503 and "Retry-After" in refusal.headers
    assert respond(other, pool.new_token("eve"), **later).status_code == 400
    pool.start("gateway:0")
    assert eventually(lambda: {respond(other, **later).status_code} - {503}, "its gateway is back", 60) == {200}
    assert eventually(lambda: {respond(other, **unkept).status_code} - {503}, "it has caught up", 60) == {400}


@pytest.mark.xfail(strict=True, reason="the rest of K95: only the gateway that gave a response keeps it")
def test_a_response_can_be_referred_to_while_its_gateway_is_down(pool: Pool) -> None:
    first = respond(pool.gateways[0], input=QUESTION).json()
    pool.kill("gateway:0")
    assert respond(pool.gateways[1], previous_response_id=first["id"], input="Why?").status_code == 200
