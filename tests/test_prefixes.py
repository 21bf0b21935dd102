"""Declared prefixes on real processes: the operator's, a token's own, and a cheater who spoils one."""

import random
import string
from collections.abc import Iterator
from typing import Any

import pytest
from common import eventually
from pool import Pool

SCENARIO = """
[pool]
model = "tiny"
weights = "w8"
stages = 3
pipelines = 2
verifiers = 1
gateways = 2

[traffic]
system_prompt_tokens = 200
"""
CHEATER = """
[[cheater]]
volunteer = "s2-0"
attack = "spoil-prefix"
share = 0.3
"""
Answer = dict[str, Any]


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HEARTHMESH_CANARY_SHARE", "0.1")
        with Pool.up(tmp_path_factory.mktemp("prefixes"), SCENARIO) as pool:
            yield pool


def operators(pool: Pool) -> str:
    return (pool.files / "system-prompt.txt").read_text()


def nonsense(letters: int) -> str:
    return "".join(random.choices(string.ascii_letters, k=letters))


def chat(pool: Pool, system: Any, token: Any = ..., question: str = "", at: int = 0, **more: Any) -> Answer:
    messages = [{"role": "system", "content": system}, {"role": "user", "content": question or nonsense(40)}]
    body = dict(messages=messages, max_tokens=6, temperature=0, logprobs=True, ignore_eos=True)
    response = pool.gateways[at].call("POST", "/v1/chat/completions", token, json=body | more)
    assert response.status_code == 200, response.text
    return response.json()


def cached(answer: Answer) -> int:
    return answer["usage"]["prompt_tokens_details"]["cached_tokens"]


def is_from_volunteers(answer: Answer) -> bool:
    return "served_by" not in answer["hearthmesh"]


def test_a_gateways_first_request_has_the_operators_prefix_even_in_a_plain_prompt(pool: Pool) -> None:
    def has_it_at_once() -> bool:
        pool.kill("gateway:1")
        pool.restart("gateway:1")
        body = {"prompt": operators(pool) + nonsense(9), "max_tokens": 2}
        response = pool.gateways[1].call("POST", "/v1/completions", json=body)
        return response.status_code == 200 and cached(response.json()) == 192

    # A request waits only some seconds for a prefix, which a busy machine may need for it.
    eventually(has_it_at_once, "the first request begins with it", 120)


def test_every_user_has_the_operators_prefix_on_every_route_and_passes_a_full_check(pool: Pool) -> None:
    routes = set()

    def all_routes_have_it() -> bool:
        token, at = pool.new_token(nonsense(9).lower()), random.randrange(2)
        answer = chat(pool, operators(pool) + "Be brief.", token, at=at, hearthmesh={"check": True})
        assert answer["hearthmesh"]["integrity"] == "checked" and cached(answer) in (0, 192)
        routes.update([(at, answer["hearthmesh"]["route"])] if cached(answer) else [])
        return len(routes) >= 4

    eventually(all_routes_have_it, "both pipelines hold it, for both gateways", 120)


def test_a_displaced_answer_has_the_bits_of_one_that_began_with_the_prefix(pool: Pool) -> None:
    # Each key is a conversation of its own, with a coin of its own.
    answers = (chat(pool, operators(pool), question="Why?", prompt_cache_key=str(key)) for key in range(2_000))
    warm = next(answer for answer in answers if cached(answer))
    displaced = next(answer for answer in answers if not is_from_volunteers(answer))
    assert warm["choices"] == displaced["choices"]
    assert pool.ledger() == []


@pytest.mark.parametrize("way", ["cache_control", "prompt_cache_key"])
def test_what_a_token_declares_serves_its_own_conversations_and_nobody_elses(pool: Pool, way: str) -> None:
    system: Any = nonsense(150)
    more: dict[str, Any] = {way: "shop"}
    if way == "cache_control":
        system, more = [{"type": "text", "text": system, way: {"type": "ephemeral"}}], {}
    eventually(lambda: cached(chat(pool, system, **more)) == 128, "its conversations share the prefix")
    assert [cached(chat(pool, system, pool.new_token(f"{way[0]}{at}"), **more)) for at in range(3)] == [0] * 3
    assert cached(chat(pool, system, prompt_cache_key="another")) == 0


def test_a_prefix_may_be_far_larger_than_any_message_to_a_volunteer(pool: Pool) -> None:
    system = nonsense(3_000)
    whole_pages = range(2_048, 3_072, 64)
    eventually(lambda: cached(chat(pool, system, prompt_cache_key="long")) in whole_pages, "they share it", 120)


def test_a_volunteer_that_restarts_costs_replays_until_it_has_learnt_the_prefix_again(pool: Pool) -> None:
    right = chat(pool, operators(pool), question="How?")["choices"]
    pool.kill("s2-1")
    pool.start("s2-1")

    def serves_it() -> bool:
        answer = chat(pool, operators(pool), question="How?", prompt_cache_key=nonsense(9))
        assert answer["choices"] == right
        return cached(answer) == 192 and "s2-1" in answer["hearthmesh"]["route"]

    eventually(serves_it, "it holds the prefix again", 60)


@pytest.mark.no_canaries("after a spoilt canary the cheater is in quarantine, where no wrong answer gets out")
def test_whoever_spoils_its_cache_of_a_prefix_is_flagged_and_its_wrong_answers_are_tainted(
    tmp_path: Any, pool: Pool
) -> None:
    # An honest pool gives the right answer. A check in the other could catch the cheater before any user has met it.
    right = chat(pool, operators(pool), question="Who?", hearthmesh={"check": True})
    while right["hearthmesh"]["integrity"] != "checked":
        right = chat(pool, operators(pool), question="Who?", hearthmesh={"check": True})
    with Pool.up(tmp_path, SCENARIO + CHEATER) as pool:
        answers: list[Answer] = []
        while not pool.blamed():
            assert len(answers) < 2_000
            answers += [chat(pool, operators(pool), question="Who?", prompt_cache_key=nonsense(9)) for _ in range(10)]
        assert list(pool.blamed()) == ["s2-0"]
        wrong = [answer["hearthmesh"] for answer in answers if answer["choices"] != right["choices"]]
        assert 0 < len(wrong) < len(answers)
        assert all(pool.gateways[0].status(about) == "tainted" for about in wrong)
