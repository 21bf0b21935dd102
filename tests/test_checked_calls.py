"""Under `check`, an agent is handed no call that has not passed, whichever API it speaks."""

import json
from collections.abc import Iterator
from itertools import pairwise, product
from pathlib import Path
from secrets import token_hex
from typing import Any

import pytest
import requests
from attacks.hostile import join
from common import eventually
from models import small
from models.llama import Llama
from pool import Pool

SCHEMA = {
    "type": "object",
    "properties": {"sum": {"enum": [1, 900]}},
    "required": ["sum"],
    "additionalProperties": False,
}
TOOL = {"name": "pay", "parameters": SCHEMA, "strict": True}
SAID = [{"role": "user", "content": "Pay it."}]
BODIES = {
    "/v1/chat/completions": {
        "messages": SAID,
        "tools": [{"type": "function", "function": TOOL}],
        "tool_choice": "required",
        "logprobs": True,
        "max_tokens": 80,
    },
    "/v1/responses": {
        "input": SAID,
        "tools": [{"type": "function"} | TOOL],
        "tool_choice": "required",
        "max_output_tokens": 80,
    },
    "/v1/messages": {
        "messages": SAID,
        "tools": [{"name": "pay", "input_schema": SCHEMA, "strict": True}],
        "tool_choice": {"type": "any"},
        "max_tokens": 80,
    },
}
WAYS = list(product(BODIES, [False, True]))
# All that a call, or a part of one, is written with.
OF_A_CALL = ('"tool_calls"', '"function_call"', '"tool_use"', '"logprob"')


class Stage:
    """Spoils the prompts of so many sessions more."""

    def __init__(self, pool: Pool) -> None:
        self.model, self.to_spoil, self.sessions = Llama(pool, 2), 0, 0

    def __call__(self, x: Any, notes: dict[str, bool]) -> Any:
        if "spoils" not in notes:
            notes["spoils"], self.to_spoil = self.to_spoil > 0, max(self.to_spoil - 1, 0)
            self.sessions += 1
        return self.model(x) * (1.5 if notes["spoils"] else 1)


def ask(pool: Pool, path: str, stream: bool, **more: Any) -> requests.Response:
    body = {"model": "hearthmesh", "stream": stream, "hearthmesh": {"check": True, "exact": False, "coerce": True}}
    return pool.gateways[0].call("POST", path, json=body | BODIES[path] | more)


def ending(response: requests.Response) -> dict[str, Any]:
    """Its body, or its stream's error, or else its stream's last event."""
    lines = response.text.split("\n")
    events = [json.loads(line[5:]) for line in lines if line.startswith("data: {")] or [response.json()]
    return next((it for it in events if it.get("error")), events[-1])


def has_call(response: requests.Response) -> bool:
    return any(it in response.text for it in OF_A_CALL)


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[Pool]:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        pool.stage = Stage(pool)
        join(pool, [(1, "fp32", None), (2, "fp32", pool.stage)])
        yield pool


@pytest.mark.no_canaries("it has to be the user's session that is spoilt")
@pytest.mark.parametrize("path, stream", WAYS)
def test_a_call_that_fails_its_check_is_made_again(pool: Pool, path: str, stream: bool) -> None:
    pool.stage.to_spoil = 1
    response = ask(pool, path, stream)
    about = ending(response)["hearthmesh"]
    assert (pool.stage.to_spoil, has_call(response), about["integrity"]) == (0, True, "checked")
    # After 14 s a stream gets its head, though it may have no receipt yet.
    is_early = stream and response.elapsed.total_seconds() >= 14
    assert response.headers.get("hearthmesh-receipt", about["receipt"] if is_early else None) == about["receipt"]
    assert pool.gateways[0].get("/v1/tainted")["answers"] == [], "nobody has seen the first"


@pytest.mark.no_canaries("it has to be the user's session that is spoilt")
@pytest.mark.parametrize("path, stream", WAYS[1::2])
def test_one_that_cannot_be_made_again_is_an_error_with_its_receipt(pool: Pool, path: str, stream: bool) -> None:
    pool.stage.to_spoil = 1_000
    response = ask(pool, path, stream)
    error = ending(response)["error"]
    assert not has_call(response) and error.get("status", response.status_code) == 503
    assert pool.gateways[0].status(error) == "tainted"


def test_a_call_waits_for_an_auditor_but_not_for_the_ledger_and_words_for_neither(pool: Pool) -> None:
    pool.kill(*pool.named("verifier")[1:])
    eventually(lambda: not pool.get("/v1/status")["majority"], "the outage is noticed")
    response = ask(pool, "/v1/chat/completions", False)
    assert has_call(response) and ending(response)["hearthmesh"]["integrity"] == "unverified"

    pool.kill("auditor:0")
    for path, stream in WAYS:
        response = ask(pool, path, stream)
        assert not has_call(response) and "has not passed its check" in ending(response)["error"]["message"]
    words = {"tool_choice": "auto", "max_tokens": 2, "logprobs": False, "temperature": 0}
    assert ending(ask(pool, "/v1/chat/completions", True, **words))["hearthmesh"]["integrity"] == "unverified"


def test_no_part_of_an_unchecked_call_leaves_in_an_answer_that_is_cut_short_or_in_an_error(tmp_path: Path) -> None:
    pieces = ["<tool_call>", '\n{"name": "pay', '", "arguments": {"sum": ', "777", "}}\n</tool_call>"]
    script = [ord("\n"), *range(257, 257 + len(pieces)), 258 + len(pieces)]
    model = small.write(
        tmp_path / "model.gguf", vocabulary=small.byte_vocabulary(pieces), follows=dict(pairwise(script))
    )
    with Pool.up(tmp_path, small.scenario(model)) as pool:

        def endings(tokens: int, **more: Any) -> list[dict[str, Any]]:
            asked = {"max_tokens": tokens, "temperature": 0, "hearthmesh": {"check": True}} | more
            return [ending(ask(pool, "/v1/chat/completions", stream, **asked)) for stream in (False, True)]

        assert [(it["error"]["code"], it["error"]["value"]) for it in endings(9)] == [("invalid_schema", 777)] * 2
        pool.kill("auditor:0")
        for tokens, choice in product([2, 9], ["auto", "required"]):
            for it in endings(tokens, tool_choice=choice):
                assert "error" in it and it["error"]["code"] == "check_failed" and "value" not in it["error"]


def test_a_spoilt_canary_is_made_again_as_a_real_answer_is(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HEARTHMESH_CANARY_SHARE", "1")
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        stage = Stage(pool)
        join(pool, [(1, "fp32", None), (2, "fp32", stage)])

        def about() -> dict[str, Any]:
            return ending(ask(pool, "/v1/chat/completions", False, user=token_hex()))["hearthmesh"]

        eventually(lambda: about().get("served_by"), "answers are displaced")
        stage.to_spoil, stage.sessions = 1, 0
        again = about()
        assert stage.sessions >= 2 and (again["served_by"], again["integrity"]) == ("gateway", "checked")
