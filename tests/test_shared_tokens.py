"""Those who share a token, and name no user, learn nothing of each other's messages from what is reused."""

import random
from collections.abc import Iterator
from typing import Any

import pytest
from pool import Pool
from test_openai import TINY

pytestmark = pytest.mark.no_canaries("they count cached tokens")
CHAT = "/v1/chat/completions"


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.up(tmp_path_factory.mktemp("shared"), TINY.replace("gateways = 1", "gateways = 2")) as pool:
        yield pool


def ask(pool: Pool, path: str, token: Any = ..., at: int = 0, **body: Any) -> dict[str, Any]:
    response = pool.gateways[at].call("POST", path, token, json={"model": "hearthmesh"} | body)
    assert response.status_code == 200, response.text
    return response.json()


def cached(answer: dict[str, Any]) -> int:
    return answer["hearthmesh"]["cached_tokens"]


def raw(pool: Pool, prompt: list[int] | str, token: Any = ..., **more: Any) -> dict[str, Any]:
    return ask(pool, "/v1/completions", token, **{"prompt": prompt, "max_tokens": 1} | more)


def digits(count: int) -> str:
    """Each is a token."""
    return "".join(random.choices("0123456789", k=count))


def said(role: str, content: str) -> dict[str, str]:
    return {"role": role, "content": content}


def chat(pool: Pool, *messages: dict[str, Any], **more: Any) -> dict[str, Any]:
    return ask(pool, CHAT, **{"messages": messages, "max_tokens": 12, "ignore_eos": True} | more)


def test_cached_tokens_is_no_oracle(pool: Pool) -> None:
    """A secret cannot be read off token by token."""
    known, secret = random.choices(range(40, 140), k=100), [205, 202, 207]
    raw(pool, [*known, *secret, 9, 9])
    for length in range(len(secret)):
        counts = {cached(raw(pool, [*known, *secret[:length], guess, 8])) for guess in range(200, 208)}
        assert counts == {0}


def test_a_miss_costs_a_guesser_nothing(pool: Pool) -> None:
    """So in a known form, a hit must look like a miss."""
    before, after = (random.choices(range(40, 140), k=count) for count in (10, 90))
    raw(pool, [*before, 211, *after])
    assert {cached(raw(pool, [*before, guess, *after])) for guess in range(200, 225)} == {0}


@pytest.mark.parametrize("at", [0, 1])
def test_a_guess_at_a_message_reuses_the_system_prompt_and_no_more_right_or_wrong(pool: Pool, at: int) -> None:
    counts = []
    for is_right in False, True:
        # An application's examples are known to all its users.
        known = [said("system", digits(200)), said("user", "1 + 1?"), said("assistant", "It is 2.")]
        chat(pool, *known, said("user", secret := digits(40)))
        guess = said("user", secret if is_right else digits(40))
        counts.append(cached(chat(pool, *known, guess, said("assistant", "Yes."), said("user", "Well?"), at=at)))
    assert counts[0] == counts[1] and 200 < counts[0] < 220


@pytest.mark.parametrize("at", [0, 1])
def test_whoever_repeats_an_answer_reuses_all_and_can_edit_a_later_question(pool: Pool, at: int) -> None:
    first = chat(pool, question := said("user", digits(100)))
    # Clients trim.
    history = [question, said("assistant", first["choices"][0]["message"]["content"].strip())]
    assert cached(chat(pool, *history, said("user", "Why?"), at=at)) >= first["usage"]["prompt_tokens"]
    assert cached(chat(pool, *history, said("user", "How?"), at=at)) > first["usage"]["prompt_tokens"]


def test_so_does_an_agent_that_repeats_a_call_under_another_id_or_only_its_id(pool: Pool) -> None:
    schema = {"type": "object", "properties": {"n": {"enum": [1, 2]}}, "required": ["n"], "additionalProperties": False}
    tools = [{"type": "function", "function": {"name": "count", "parameters": schema, "strict": True}}]
    asked = {"tools": tools, "tool_choice": "required", "parallel_tool_calls": False, "ignore_eos": False}
    asked["hearthmesh"] = {"coerce": True}
    other = {"name": "count", "arguments": "{}"}
    for change, is_known in [({"id": "x"}, True), ({"function": other}, True), ({"id": "x", "function": other}, False)]:
        first = chat(pool, question := said("user", digits(60)), **asked, max_tokens=99)
        call = first["choices"][0]["message"]["tool_calls"][0] | change
        result = said("tool", "Done.") | {"tool_call_id": call["id"]}
        second = chat(pool, question, {"role": "assistant", "tool_calls": [call]}, result, **asked)
        assert (cached(second) >= first["usage"]["prompt_tokens"]) == is_known


def test_a_raw_prompt_goes_on_from_its_answers_text(pool: Pool) -> None:
    answer = raw(pool, prompt := digits(80), max_tokens=6, ignore_eos=True)["choices"][0]["text"]
    assert cached(raw(pool, prompt + "?" + answer)) == cached(raw(pool, prompt[:-1] + "?" + answer)) == 0
    answer = raw(pool, prompt := digits(80), max_tokens=6, ignore_eos=True)["choices"][0]["text"]
    assert cached(raw(pool, prompt + answer + "?")) >= 80


def test_a_named_user_reuses_its_own_and_one_person_all_whatever_the_keys(pool: Pool) -> None:
    names = [{"user": "ann"}, {"user": "bob"}, {}, {"prompt_cache_key": "k"}, {"user": "ann"}]
    shared, own = (pool.command("token", "cy", *options) for options in ([], ["--one-person"]))
    prompt = digits(80)
    assert [cached(raw(pool, prompt, shared, **it)) for it in names] == [0, 0, 0, 0, 79]
    assert [cached(raw(pool, prompt, own, **it)) for it in names] == [0, 79, 79, 79, 79]


@pytest.mark.parametrize("at", [0, 1])
def test_a_greeting_that_anybody_gets_does_not_open_the_next_message_to_guesses(pool: Pool, at: int) -> None:
    counts = []
    for guess in "1" * 40, "2" * 40:
        # Its answer is known to the guesser too.
        first = chat(pool, hello := said("user", digits(200)), logit_bias={ord("7"): 100})
        history = [hello, said("assistant", first["choices"][0]["message"]["content"])]
        assert cached(chat(pool, *history, said("user", "1" * 80)))
        counts.append(cached(chat(pool, *history, said("user", guess + "?"), at=at)))
    assert counts[0] == counts[1] > 200
