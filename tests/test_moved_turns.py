"""Conversations whose turns come to any of 12 gateways, as behind a plain balancer. The faults come last."""

import random
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from attacks.hostile import join
from common import eventually
from models.llama import Llama
from pool import Pool
from pool.gateway import Gateway

SCENARIO = """
[pool]
model = "tiny"
weights = "w8"
stages = 2
pipelines = 2
verifiers = 1
auditors = 1
gateways = 12
"""


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    with Pool.up(tmp_path_factory.mktemp("moved"), SCENARIO) as pool:
        yield pool


def words(count: int) -> list[int]:
    return [random.randrange(40, 120) for _ in range(count)]


def ask(gateway: Gateway, prompt: list[int], token: Any = ..., **more: Any) -> dict[str, Any]:
    body = dict(prompt=prompt, max_tokens=8, temperature=0, logprobs=0, ignore_eos=True, return_token_ids=True)
    response = gateway.call("POST", "/v1/completions", token, json=body | more)
    assert response.status_code == 200, response.text
    return response.json()


def cached(answer: dict[str, Any]) -> int:
    return answer["usage"]["prompt_tokens_details"]["cached_tokens"]


def reply_to(gateway: Gateway) -> list[int]:
    """The next prompt of a conversation whose first turn volunteers have served for this gateway."""
    while (answer := ask(gateway, prompt := words(60)))["hearthmesh"].get("served_by"):
        pass
    return prompt + answer["choices"][0]["token_ids"] + words(20)


def test_over_half_of_all_prompt_tokens_are_reused_though_one_token_has_all_conversations(pool: Pool) -> None:
    prompts, answers = [words(50) for _ in range(96)], []
    with ThreadPoolExecutor(8) as users:
        for _ in range(4):
            turns = list(users.map(lambda prompt: ask(random.choice(pool.gateways), prompt), prompts))
            prompts = [a + b["choices"][0]["token_ids"] + words(50) for a, b in zip(prompts, turns, strict=True)]
            answers += turns
    share = sum(map(cached, answers)) / sum(answer["usage"]["prompt_tokens"] for answer in answers)
    print(f"{share:.3f} of all prompt tokens were reused")
    assert share >= 0.5


def test_a_moved_turn_has_the_same_bits_is_checked_and_is_only_its_own_users(pool: Pool) -> None:
    eve = pool.new_token("eve")

    def moves() -> bool:
        prompt = reply_to(pool.gateways[0])
        cold = ask(pool.gateways[1], prompt, eve)
        assert cached(cold) == cached(ask(pool.gateways[1], prompt, prompt_cache_key="other")) == 0
        warm = ask(pool.gateways[1], prompt, hearthmesh={"check": True})
        assert warm["choices"] == cold["choices"]
        assert pool.gateways[2].status(warm["hearthmesh"]) == "checked"
        return cached(warm) == 67

    eventually(moves, "a turn moves")
    assert pool.ledger() == []


def test_any_gateway_goes_on_from_a_response_or_an_item_for_its_own_user_alone(pool: Pool) -> None:
    def respond(at: int, token: Any = ..., **body: Any) -> Any:
        return pool.gateways[at].call("POST", "/v1/responses", token, json={"max_output_tokens": 4} | body)

    first = respond(0, input="Tell me all about the sea, and why it is salty.", ignore_eos=True).json()
    reference = {"type": "item_reference", "id": first["output"][0]["id"]}
    question = {"role": "user", "content": "Why?"}
    for body in [{"previous_response_id": first["id"], "input": "Why?"}, {"input": [question, reference, question]}]:
        here, there = (respond(at, **body).json()["usage"]["input_tokens"] for at in (0, 5))
        assert here == there
        assert respond(6, pool.new_token("eve"), **body).status_code == 400


def test_a_gateway_that_hangs_or_is_dead_costs_only_a_replay(pool: Pool) -> None:
    hung, dead = pool.named("gateway")[-2:]
    prompts = [reply_to(gateway) for gateway in pool.gateways[-2:]]
    right = [ask(pool.gateways[1], prompt, prompt_cache_key="apart")["choices"] for prompt in prompts]
    pool.signal(hung, signal.SIGSTOP)
    pool.kill(dead)
    answers = [ask(pool.gateways[0], prompt) for prompt in prompts]
    pool.signal(hung, signal.SIGCONT)
    assert [(cached(answer), answer["choices"]) for answer in answers] == [(0, choices) for choices in right]


def test_a_displaced_conversation_goes_on_from_its_auditors_caches_at_any_gateway(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """An auditor that did not hand its caches on would fail the step, and volunteers would finish the answer."""
    monkeypatch.setenv("HEARTHMESH_CANARY_SHARE", "0.5")
    with Pool.up(tmp_path, SCENARIO.replace("gateways = 12", "gateways = 2")) as pool:

        def stays_displaced() -> bool:
            prompt = words(150)
            for turn in range(4):
                answer = ask(pool.gateways[turn % 2], prompt)
                if not answer["hearthmesh"].get("served_by") or turn and cached(answer) < 150:
                    return False
                afresh = ask(pool.gateways[0], prompt, prompt_cache_key=str(random.random()))
                assert (cached(afresh), afresh["choices"]) == (0, answer["choices"])
                prompt = prompt + answer["choices"][0]["token_ids"] + words(40)
            return True

        eventually(stays_displaced, "one conversation is displaced for four turns", 120)


def test_a_taint_follows_the_caches_to_the_gateway_that_took_them_over(tmp_path: Path) -> None:
    def moves_before_it_is_drawn() -> bool:
        (folder := tmp_path / str(random.random())).mkdir()
        options = ["--model", "tiny", "--stages", 2, "--weights", "original"]
        with Pool.by_hand(folder, options=options, gateways=2) as pool:
            honest = Llama(pool, 2)

            def spoil_a_row_that_is_not_reused(x: Any, _notes: Any) -> Any:
                y = honest(x)
                y[50:51] *= 1.5 if len(x) == 61 else 1
                return y

            join(pool, [(1, "q8", None), (2, "fp32", spoil_a_row_that_is_not_reused)])
            giver, taker = pool.gateways
            for gateway in pool.gateways:
                eventually(lambda it=gateway: ask(it, words(9))["hearthmesh"]["integrity"] != "unverified", "it audits")
            first = ask(giver, prompt := words(61), user="ada")["hearthmesh"]
            later = ask(taker, [*prompt[:40], 30], user="ada")
            # If the taint came in mid-answer, that was made again on new caches, and tells of no reuse.
            if first.get("served_by") or not cached(later):
                return False
            giver.call("POST", f"/v1/receipts/{first['receipt']}/check")
            eventually(lambda: taker.status(later["hearthmesh"]) == "tainted", "the later turn is tainted")
            assert pool.ledger() == []
            return True

    eventually(moves_before_it_is_drawn, "a spoilt turn moves", 120)


def test_a_conversation_keeps_its_coin_at_another_gateway_though_it_is_too_old_to_move(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Otherwise only a real one is sent again whole. That 30 new coins fall alike has a chance of one in a billion."""
    monkeypatch.setenv("HEARTHMESH_CANARY_SHARE", "0.5")
    scenario = SCENARIO.replace("gateways = 12", "gateways = 2").replace("pipelines = 2", "pipelines = 1\nspares = 0")
    with Pool.up(tmp_path, scenario) as pool, ThreadPoolExecutor(8) as users:
        (first, other), prompts = pool.gateways, [words(60) for _ in range(30)]

        def is_displaced(gateway: Gateway, prompt: list[int]) -> bool:
            return bool(ask(gateway, prompt, max_tokens=1, user="ada")["hearthmesh"].get("served_by"))

        before, crowd = [is_displaced(first, it) for it in prompts], pool.new_token("crowd")
        # A cache is too old after 1,024 further sessions.
        list(users.map(lambda _: ask(first, words(2), crowd, max_tokens=1), range(1_100)))
        if [is_displaced(other, it + words(20)) for it in prompts] != before:
            pytest.fail("some have new coins")
