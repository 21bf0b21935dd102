"""Pools of a converted model, whose `exact` is the integer arithmetic, on real processes."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from common import BINARY, eventually, hearthmesh
from openai import OpenAI
from pool import Pool
from test_exact import assert_compared_bit_for_bit, checked_answer

CHEATERS = """
[pool]
model = "tiny"
weights = "w8"
stages = 3
pipelines = 2
verifiers = 1
gateways = 1
flip_rate = 0.02

[[cheater]]
volunteer = "s1-0"
attack = "cheaper"
share = 0.5

[[cheater]]
volunteer = "s2-1"
attack = "noise"
share = 0.5
"""


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    options = ["--model", "tiny", "--stages", 2, "--weights", "w8"]
    with Pool.by_hand(tmp_path_factory.mktemp("integers"), options=options) as pool:
        for stage, more in [(1, []), (2, ["--device", "cpu", "--guard"])]:
            command = [BINARY, "volunteer", "--join", pool.url, "--invitation", pool.invite(stage), *more]
            volunteer = pool.run(f"stage-{stage}", *command)
            volunteer.says("Computing on .*guarded" if more else "Computing on ")
            volunteer.says("Joined")
        checked_answer(pool)
        yield pool


def chat(pool: Pool, messages: list[Any], **wishes: bool) -> Any:
    client = OpenAI(base_url=pool.url + "/v1", api_key=pool.token)
    more = {"hearthmesh": wishes, "ignore_eos": True}
    return client.chat.completions.create(model="tiny", messages=messages, max_tokens=8, temperature=0, extra_body=more)


def test_an_answer_has_the_same_bits_each_time_and_is_checked_and_compared(pool: Pool) -> None:
    first, second = checked_answer(pool), checked_answer(pool)
    assert first["choices"] == second["choices"] and first["hearthmesh"]["exact"]
    assert_compared_bit_for_bit(pool)


def test_a_later_turn_takes_over_its_pages_and_is_checked(pool: Pool) -> None:
    def later_turn() -> Any:
        messages = [{"role": "user", "content": "Tell me a story. " * 12}]
        messages.append({"role": "assistant", "content": chat(pool, messages).choices[0].message.content})
        answer = chat(pool, [*messages, {"role": "user", "content": "Go on."}], check=True)
        assert answer.hearthmesh["integrity"] == "checked"
        return answer.usage.prompt_tokens_details.cached_tokens > 64

    eventually(later_turn, "volunteers serve both turns")
    assert pool.ledger() == []


@pytest.mark.parametrize("options", [["--class", "q8"], ["--backend", "http://127.0.0.1:9/v2/models/m"]])
def test_a_coarse_volunteer_is_told_why_it_cannot_serve(pool: Pool, tmp_path: Path, options: list[str]) -> None:
    command = ["volunteer", "--join", pool.url, "--invitation", pool.invite(1), *options]
    assert "only in the class exact" in hearthmesh(*command, cwd=tmp_path, expect=2).stderr


def test_the_self_test_gives_one_hash_for_each_stage_whatever_the_threads(pool: Pool) -> None:
    def sha256(stage: int, *more: str) -> str:
        command = ["self-test", "--model", pool.model, "--stage", stage, "--class", "exact", "--device", "cpu"]
        report = json.loads(hearthmesh(*command, "--json", *more).stdout)
        assert report["matches"] and report["device"].startswith("cpu")
        assert report["prompt_rows_per_s"] > 0 and report["step_rows_per_s"] > 0
        return report["sha256"]

    assert sha256(1, "--threads", "1") == sha256(1, "--threads", "3", "--guard") != sha256(2)


def test_init_says_how_near_the_conversion_is_and_converts_no_pools_folder(pool: Pool, tmp_path: Path) -> None:
    assert "KL" in hearthmesh("init", tmp_path / "a", "--model", "tiny", "--stages", 2, "--weights", "w8").stdout
    refused = hearthmesh("init", tmp_path / "b", "--model", pool.model, "--weights", "w8", expect=2)
    assert "only a GGUF file" in refused.stderr


def test_cheaters_are_flagged_on_evidence_and_guarded_cards_that_flip_bits_are_not(tmp_path: Path) -> None:
    with Pool.up(tmp_path, CHEATERS) as pool:

        def are_both_flagged() -> bool:
            for _ in range(20):
                pool.gateways[0].call("POST", "/v1/completions", json={"prompt": "Hello there", "max_tokens": 2})
            return len(pool.blamed()) >= 2

        eventually(are_both_flagged, "both cheaters are flagged", 90)
        assert pool.blamed() == {"s1-0", "s2-1"}
        for verdict in [it for it in pool.ledger() if it["kind"] == "flagged"]:
            fetch = ["evidence", "fetch", verdict["index"], "--from", pool.url, "--token", pool.operator]
            hearthmesh(*fetch, cwd=tmp_path)
    assert len(folders := list(tmp_path.glob("verdict-*"))) == 2
    for folder in folders:
        assert "The verdict holds" in hearthmesh("evidence", "check", "evidence", cwd=folder).stdout
