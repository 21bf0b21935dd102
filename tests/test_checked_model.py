"""A program that can set only an address, a key and a model's name gets only what has been recomputed, or an error."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import requests
from attacks.hostile import join
from common import eventually, normal
from pool import Pool, small
from pool.gateway import INFER, request_for
from test_checked_calls import Stage, ending

CHECKED = "hearthmesh:checked"
SAID = [{"role": "user", "content": "Hello"}]
BODIES = {
    "/v1/chat/completions": {"messages": SAID, "max_tokens": 6},
    "/v1/completions": {"prompt": "Hello", "max_tokens": 6},
    "/v1/responses": {"input": SAID, "max_output_tokens": 6},
    "/v1/messages": {"messages": SAID, "max_tokens": 6},
}
# Only in a coarse class can a test's own backend serve.
COARSE = {"hearthmesh": {"exact": False}}


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[Pool]:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        pool.stage = Stage(pool)
        join(pool, [(1, "fp32", None), (2, "fp32", pool.stage)])
        yield pool


def ask(pool: Pool, path: str, by: str, **more: Any) -> requests.Response:
    token = pool.command("token", "ada", "--check") if by == "token" else pool.token
    body = {"model": CHECKED if by == "name" else "hearthmesh", "ignore_eos": True}
    return pool.gateways[0].call("POST", path, token, json=body | BODIES[path] | COARSE | more)


def has_only_an_error(response: requests.Response) -> bool:
    events = [json.loads(line[5:]) for line in response.text.split("\n") if line.startswith("data: {")]
    return all(it.get("type") == "ping" or "error" in it for it in events or [response.json()])


@pytest.mark.no_canaries("it has to be the user's session that is spoilt")
@pytest.mark.parametrize("path, by", [("/v1/chat/completions", "name"), ("/v1/responses", "token")])
def test_a_stream_of_words_that_fails_its_check_is_made_again(pool: Pool, path: str, by: str) -> None:
    pool.stage.to_spoil = 1
    response = ask(pool, path, by, stream=True)
    about = ending(response)["hearthmesh"]
    assert (pool.stage.to_spoil, about["integrity"]) == (0, "checked") and pool.stage.sessions >= 2
    assert pool.gateways[0].get("/v1/tainted")["answers"] == [], "nobody has seen the first"


def test_without_an_auditor_no_word_leaves_whatever_the_request_says(pool: Pool) -> None:
    pool.kill("auditor:0")
    eventually(lambda: pool.get("/v1/status").get("auditors") == 0, "the auditor is missed")
    for path in BODIES:
        for by, stream in ("name", True), ("token", False):
            response = ask(pool, path, by, stream=stream, hearthmesh={"exact": False, "check": False})
            assert has_only_an_error(response) and "has not passed its check" in ending(response)["error"]["message"]
    assert ask(pool, "/v1/completions", "neither").json()["hearthmesh"]["integrity"] == "unverified"


def test_the_stand_in_gives_a_token_for_checked_answers_no_other(tmp_path: Path) -> None:
    with Pool.up(tmp_path, small(1)) as pool:
        token = pool.command("token", "ada", "--check")
        refusal = pool.gateways[0].call("POST", INFER, token, json=request_for(normal(1)))
        assert refusal.status_code == 403 and "checked" in refusal.text
