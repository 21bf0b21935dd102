"""Models whose layers are of two kinds, on real processes. Each stage is one layer."""

import random
from pathlib import Path
from typing import Any

import pytest
from attacks.hostile import join
from common import ROOT, eventually, hearthmesh
from pool import Pool
from pool.gateway import from_volunteers

FAMILIES = ROOT / "crates/model/tests/convert/families"
POOL = """
[pool]
model = "%s"
weights = "w8"
stages = 4
pipelines = 1
spares = 0
verifiers = 1
gateways = 1
link_delay_ms = [1, 1]
"""
CHEATER = """
[[cheater]]
volunteer = "%s"
attack = "small-cache"
share = 1.0
"""
# Held to three tokens, a random model repeats itself, so some guesses are right and many wrong.
FEW = {"logit_bias": {str(token): 50 for token in (70, 71, 72)}, "temperature": 2, "seed": 7}


# The third layer has a recurrence or a window, and the fourth has not.
@pytest.mark.parametrize("cheater", ["s3-0", "s4-0"])
@pytest.mark.parametrize("model", ["qwen3.5-moe", "gemma4-moe.gguf"])
def test_a_cheater_in_each_kind_of_layer_is_flagged_and_its_evidence_holds(
    tmp_path: Path, model: str, cheater: str
) -> None:
    assert_is_flagged(tmp_path, POOL % (FAMILIES / model), cheater)


# SmolLM3's fourth layer turns nothing, and Gemma 3's third has no window.
@pytest.mark.parametrize(
    ("model", "layers", "cheater"),
    [
        ("qwen3.5.gguf", 4, "s2-0"),
        ("qwen3.5.gguf", 4, "s4-0"),
        ("gemma4", 4, "s1-0"),
        ("gemma4", 4, "s2-0"),
        ("smollm3", 4, "s3-0"),
        ("smollm3", 4, "s4-0"),
        ("gemma3", 3, "s2-0"),
        ("gemma3", 3, "s3-0"),
        ("granite.gguf", 2, "s2-0"),
        ("glm4", 2, "s2-0"),
        ("phi3.gguf", 2, "s2-0"),
        ("fp8", 2, "s2-0"),
    ],
)
def test_so_is_one_in_each_dense_family(tmp_path: Path, model: str, layers: int, cheater: str) -> None:
    assert_is_flagged(tmp_path, POOL.replace("stages = 4", f"stages = {layers}") % (FAMILIES / model), cheater)


def assert_is_flagged(tmp_path: Path, scenario: str, cheater: str) -> None:
    with Pool.up(tmp_path, scenario + CHEATER % cheater) as pool:

        def is_anybody_blamed() -> bool:
            asked = {"prompt": "a river", "max_tokens": 2, "stream": True}
            pool.gateways[0].call("POST", "/v1/completions", json=asked)
            return bool(pool.blamed())

        eventually(is_anybody_blamed, "one is flagged", 90)
        assert pool.verdicts() == {cheater: "flagged"}
        index = pool.ledger()[0]["index"]
        hearthmesh("evidence", "fetch", index, "--from", pool.url, "--token", pool.operator, cwd=tmp_path)
    [folder] = tmp_path.glob("verdict-*")
    assert "The verdict holds" in hearthmesh("evidence", "check", "evidence", cwd=folder).stdout


def ask(pool: Pool, prompt: list[int], key: str) -> Any:
    asked = {"prompt": prompt, "max_tokens": 80, "logprobs": 0, "ignore_eos": True, "return_token_ids": True}
    asked |= {"prompt_cache_key": key, "hearthmesh": {"check": True}} | FEW
    answer = from_volunteers(
        lambda: pool.gateways[0].call("POST", "/v1/completions", json=asked).json(), lambda it: it["hearthmesh"]
    )
    assert answer["hearthmesh"]["integrity"] == "checked"
    return answer


def cached(answer: Any) -> int:
    return int(answer["usage"]["prompt_tokens_details"]["cached_tokens"])


def test_a_recurrence_gives_the_same_bits_with_guesses_and_in_a_later_turn(tmp_path: Path) -> None:
    prompt = random.Random(1).choices(range(40, 120), k=600)
    with Pool.by_hand(tmp_path, options=["--model", FAMILIES / "qwen3.5", "--stages", 2]) as pool:
        join(pool, [(1, "exact", None), (2, "exact", None)])
        first = ask(pool, prompt, "first")
        # It goes back into the first answer, as a template does that leaves out the thinking.
        longer = prompt + first["choices"][0]["token_ids"][:30] + [50, 51]
        second = ask(pool, longer, "second")

        pool.kill("gateway:0")
        pool.nodes["gateway:0"]["command"] += ["--guess-above-ms", "0"]
        pool.start("gateway:0")
        eventually(lambda: pool.get("/v1/status").get("auditing"), "the gateway is back", 60)

        def has_a_later_turn() -> bool:
            key = str(random.random())
            answers = [ask(pool, prompt, key), ask(pool, longer, key)]
            assert [it["choices"] for it in answers] == [first["choices"], second["choices"]]
            return cached(answers[1]) >= 576

        eventually(has_a_later_turn, "a later turn finds the first one's rows", 90)
        assert pool.ledger() == []


def test_an_answer_that_begins_with_a_recurrences_declared_prefix_passes_a_full_check(tmp_path: Path) -> None:
    with Pool.up(tmp_path, POOL % (FAMILIES / "qwen3.5") + "[traffic]\nsystem_prompt_tokens = 200\n") as pool:
        system = (pool.files / "system-prompt.txt").read_text()
        messages = [{"role": "system", "content": system}, {"role": "user", "content": "Why?"}]
        asked = {"messages": messages, "max_tokens": 9, "temperature": 0, "logprobs": True, "ignore_eos": True}

        def chat() -> Any:
            token, body = pool.new_token(f"user{random.getrandbits(30)}"), asked | {"hearthmesh": {"check": True}}
            return pool.gateways[0].call("POST", "/v1/chat/completions", token, json=body).json()

        def begins_with_the_prefix() -> bool:
            answer = chat()
            assert answer["hearthmesh"]["integrity"] == "checked"
            return cached(answer) >= 128 and "served_by" not in answer["hearthmesh"]

        eventually(begins_with_the_prefix, "the route holds it", 90)
        assert pool.ledger() == []
