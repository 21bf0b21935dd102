"""A response can be referred to after its gateway has restarted."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from common import eventually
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


def test_a_response_outlives_its_gateways_process_sealed_and_for_its_own_user_alone(pool: Pool, tmp_path: Path) -> None:
    first = respond(pool.gateways[0], input=QUESTION, ignore_eos=True).json()
    later = {"previous_response_id": first["id"], "input": "Why?", "store": False}
    tokens = respond(pool.gateways[0], **later).json()["usage"]["input_tokens"]

    def saved() -> list[bytes]:
        return [it.read_bytes() for it in tmp_path.glob("**/responses/*") if it.stat().st_size]

    eventually(lambda: len(saved()) == 1 + len(first["output"]), "it is saved, with its items", 10)
    assert not any(b"salty" in it for it in saved())
    pool.kill("gateway:0")
    pool.restart("gateway:0")
    for gateway in pool.gateways:
        assert respond(gateway, **later).json()["usage"]["input_tokens"] == tokens
        assert respond(gateway, pool.new_token("eve"), **later).status_code == 400


@pytest.mark.xfail(strict=True, reason="the rest of K95: only the gateway that gave a response keeps it")
def test_a_response_can_be_referred_to_while_its_gateway_is_down(pool: Pool) -> None:
    first = respond(pool.gateways[0], input=QUESTION).json()
    pool.kill("gateway:0")
    assert respond(pool.gateways[1], previous_response_id=first["id"], input="Why?").status_code == 200
