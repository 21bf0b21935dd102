"""A mixture of experts that speaks in channels, on real processes."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from common import eventually, hearthmesh
from openai import OpenAI
from pool import Pool
from pool.gateway import from_volunteers

MODEL = Path(__file__).resolve().parent.parent / "crates/model/tests/convert/families/gpt-oss"
SCENARIO = f"""
[pool]
model = "{MODEL}"
weights = "w8"
stages = 2
pipelines = 2
verifiers = 1
gateways = 1

[[cheater]]
volunteer = "s2-1"
attack = "noise"
share = 0.5
"""


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.up(tmp_path_factory.mktemp("experts"), SCENARIO) as pool:

        def is_flagged() -> bool:
            for _ in range(20):
                pool.gateways[0].call("POST", "/v1/completions", json={"prompt": "Hello there", "max_tokens": 2})
            return bool(pool.blamed())

        eventually(is_flagged, "the cheater is flagged", 90)
        yield pool


def chat(pool: Pool, **options: Any) -> Any:
    client = OpenAI(base_url=pool.url + "/v1", api_key=pool.token)
    model, messages = client.models.list().data[0].id, [{"role": "user", "content": "Is it raining?"}]
    return client.chat.completions.create(model=model, messages=messages, max_tokens=90, temperature=0, **options)


def favouring(biases: dict[str, int]) -> dict[str, int]:
    """Random weights would not end their thinking, or avoid it, by themselves."""
    vocabulary = json.loads((MODEL / "tokenizer.json").read_text())["model"]["vocab"]
    return {str(vocabulary[token]): bias for token, bias in biases.items()}


def test_only_the_cheater_is_flagged_and_its_evidence_holds(pool: Pool, tmp_path: Path) -> None:
    answer = from_volunteers(lambda: chat(pool, extra_body={"hearthmesh": {"check": True}}).hearthmesh)
    assert answer["integrity"] == "checked"
    assert pool.blamed() == {"s2-1"}
    [verdict] = [it for it in pool.ledger() if it["kind"] == "flagged"]
    hearthmesh("evidence", "fetch", verdict["index"], "--from", pool.url, "--token", pool.operator, cwd=tmp_path)
    [folder] = tmp_path.glob("verdict-*")
    assert "The verdict holds" in hearthmesh("evidence", "check", "evidence", cwd=folder).stdout


# After `<|channel|>`, an `a` begins the name of the channel for thinking.
@pytest.mark.parametrize("biases", [{"a": -100}, {"a": 50, "<|end|>": 100}], ids=["at once", "after thinking"])
def test_json_and_calls_come_without_their_channels(pool: Pool, biases: dict[str, int]) -> None:
    schema = {"type": "object", "properties": {"yes": {"const": 1}}, "required": ["yes"], "additionalProperties": False}
    form = {"type": "json_schema", "json_schema": {"name": "answer", "schema": schema}}
    more = {"logit_bias": favouring(biases), "extra_body": {"hearthmesh": {"coerce": True}}}
    message = chat(pool, response_format=form, **more).choices[0].message
    assert json.loads(message.content) == {"yes": 1}

    tools = [{"type": "function", "function": {"name": "report", "parameters": schema}}]
    message = chat(pool, tools=tools, tool_choice="required", **more).choices[0].message
    [call] = message.tool_calls
    assert not message.content and (call.function.name, json.loads(call.function.arguments)) == ("report", {"yes": 1})


def test_no_coarse_class_may_serve_it(pool: Pool, tmp_path: Path) -> None:
    command = ["volunteer", "--join", pool.url, "--invitation", pool.invite(1), "--class", "q8"]
    assert "has no class q8" in hearthmesh(*command, cwd=tmp_path, expect=2).stderr
