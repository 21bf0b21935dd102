"""A pool whose model thinks, has a choosy template, and comes in a file with a converter's further keys."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import pairwise
from typing import Any

import openai
import pytest
from models import small
from pool import Pool
from pool.gateway import Gateway

WORDS = ["<think>", "\nHm.", "</think>", "\n\nParis.", "Banned"]
ID = {word: 257 + at for at, word in enumerate([*WORDS, "<|im_start|>", "<|im_end|>"])}
SCRIPTS = [[ord("1"), *(ID[it] for it in [*WORDS[:4], "<|im_end|>"])], [ord("2"), ord("a"), ord("2")]]
# The model goes on from the prompt's last token.
TEMPLATE = """{% for m in messages %}{% if (m.role == 'user') != (loop.index0 % 2 == 0) %}
{{ raise_exception('roles must alternate') }}{% endif %}{{ m.content }}{% endfor %}{% if opens %}<think>{% endif %}"""
# These take llguidance more than it has: the first overflows a number, and the second has 9^12 cases.
COSTLY = {
    "overflow": {
        "properties": {"n": {"allOf": [{"type": "integer", "multipleOf": it} for it in (4294967291, 4294967279)]}}
    },
    "product": {
        "allOf": [{"anyOf": [{"properties": {f"p{a}_{b}": {"type": "integer"}}} for b in range(9)]} for a in range(12)]
    },
}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    folder = tmp_path_factory.mktemp("habits")
    vocabulary = small.byte_vocabulary(WORDS) | {"clean_spaces": False, "suppress_tokens": [ID["Banned"]]}
    vocabulary["token_type"][ID["<think>"]] = 4
    follows = dict(pair for script in SCRIPTS for pair in pairwise(script))
    model = small.write(
        folder / "model.gguf", vocabulary=vocabulary, template=TEMPLATE, follows=follows, width=256, context=16384
    )
    with Pool.up(folder, small.scenario(model)) as pool:
        yield pool


def chat(pool: Pool, *said: str, **more: Any) -> Any:
    client = openai.OpenAI(base_url=f"{pool.gateways[0].url}/v1", api_key=pool.token, max_retries=0)
    messages = [{"role": "user", "content": it} for it in said]
    return client.chat.completions.create(
        **{"model": "hearthmesh", "messages": messages, "temperature": 0, "max_tokens": 12} | more
    )


def tool(name: str, parameters: dict[str, Any], **more: Any) -> dict[str, Any]:
    return {"type": "function", "function": {"name": name, "parameters": parameters} | more}


@pytest.mark.parametrize("opens", [False, True])
def test_thinking_is_apart_from_the_content_whole_and_streamed(pool: Pool, opens: bool) -> None:
    asked = {"extra_body": {"chat_template_kwargs": {"opens": opens}}, "stop": "Hm"}
    message = chat(pool, "1", **asked).choices[0].message
    assert (message.reasoning_content, message.content) == ("Hm.", "Paris.")
    deltas = [chunk.choices[0].delta.to_dict() for chunk in chat(pool, "1", stream=True, **asked)]
    assert ["".join(it.get(key) or "" for it in deltas) for key in ("reasoning_content", "content")] == [
        "Hm.",
        "Paris.",
    ]


def test_a_schema_holds_from_the_end_of_the_thinking(pool: Pool) -> None:
    form = {"type": "json_schema", "json_schema": {"name": "it", "schema": {"enum": [7]}}}
    asked = {"extra_body": {"hearthmesh": {"coerce": True}}}
    message = chat(pool, "1", response_format=form, **asked).choices[0].message
    assert (message.reasoning_content, json.loads(message.content)) == ("Hm.", 7)
    with pytest.raises(openai.BadRequestError, match=r"`Paris\.` is no JSON"):
        chat(pool, "1", response_format=form)


def test_two_turns_of_the_user_are_joined_for_a_template_that_wants_turns_taken(pool: Pool) -> None:
    assert bytes(chat(pool, "x", "1", extra_body={"return_token_ids": True}).prompt_token_ids) == b"x\n\n1"


def test_a_token_that_the_file_bans_is_never_picked(pool: Pool) -> None:
    assert chat(pool, "2", max_tokens=2, logit_bias={ID["Banned"]: 100}).choices[0].message.content == "a2"


def test_a_repetition_penalty_counts_the_prompt_and_a_comparison_agrees(pool: Pool) -> None:
    gateway = pool.gateways[0]
    # After a 2 the logit of an a is about 256. With these biases it beats a z, unless it is halved.
    asked = {"max_tokens": 1, "temperature": 0, "logit_bias": {ord("a"): -100, ord("z"): 100}, "repetition_penalty": 2}
    for prompt, wanted in ("b2", "a"), ("a2", "z"):
        checked = asked | {"prompt": prompt, "hearthmesh": {"check": True}}
        answer = gateway.call("POST", "/v1/completions", json=checked).json()
        assert (answer["choices"][0]["text"], answer["hearthmesh"]["integrity"]) == (wanted, "checked")
    given = asked | {"prompt": "a2", "answer": {"token_ids": [ord("z")], "exact": True}}
    for penalty, status in (2, "matches"), (1, "differs"):
        found = gateway.call("POST", "/v1/comparisons", json=given | {"repetition_penalty": penalty})
        assert found.json()["status"] == status


@pytest.mark.parametrize("name", COSTLY)
def test_a_schema_that_ends_its_process_fails_only_a_strict_tool(pool: Pool, name: str) -> None:
    asked = {"tool_choice": "required", "parallel_tool_calls": False, "max_tokens": 80, "logit_bias": {ord("}"): 100}}
    asked["extra_body"] = {"hearthmesh": {"coerce": True}}
    [call] = chat(pool, "x", tools=[tool(name, COSTLY[name])], **asked).choices[0].message.tool_calls
    assert (call.function.name, call.function.arguments) == (name, "{}")
    with pytest.raises(openai.BadRequestError, match=f"`{name}`"):
        chat(pool, "x", tools=[tool(name, COSTLY[name], strict=True)], **asked)


def test_a_long_comparison_holds_up_none_of_its_users_other_requests(pool: Pool) -> None:
    long = {"prompt": [50] * 16000, "max_tokens": 1, "temperature": 0, "answer": {"token_ids": [ord("a")]}}
    short = {"model": "hearthmesh", "messages": [{"role": "user", "content": "x"}]}
    with ThreadPoolExecutor() as users:
        times = [time.monotonic()]
        comparison = users.submit(Gateway(pool.url, pool.token).call, "POST", "/v1/comparisons", json=long)
        while not wait([comparison], 0.05).done:
            assert pool.gateways[0].call("POST", "/v1/messages/count_tokens", json=short).ok
            times.append(time.monotonic())
    assert comparison.result().ok
    assert max(later - earlier for earlier, later in pairwise(times)) < (time.monotonic() - times[0]) / 2
