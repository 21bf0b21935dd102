"""Pools of a converted model, whose `exact` is the integer arithmetic, on real processes."""

import json
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from backend import with_sessions
from common import BINARY, eventually, hearthmesh, lab
from faithful import files
from models import small
from models.llama import Llama, embeddings, stage_file
from openai import OpenAI
from pool import Pool
from pool.gateway import from_volunteers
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
    options = ["--model", "tiny", "--stages", 2]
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
    assert_compared_bit_for_bit(pool, exact=True)


@pytest.mark.skipif(os.environ.get("HEARTHMESH_DEVICE", "cpu") == "cpu", reason="scripts/check-gpu runs it on a GPU")
def test_every_trusted_gpu_is_guarded(pool: Pool) -> None:
    assert all(", guarded" in pool.log(name).read_text() for name in pool.named("gateway", "auditor"))


def test_a_later_turn_takes_over_its_pages_and_is_checked(pool: Pool) -> None:
    def later_turn() -> Any:
        messages = [{"role": "user", "content": "Tell me a story. " * 12}]
        messages.append({"role": "assistant", "content": chat(pool, messages).choices[0].message.content})
        answer = chat(pool, [*messages, {"role": "user", "content": "Go on."}], check=True)
        assert answer.hearthmesh["integrity"] == "checked"
        return answer.usage.prompt_tokens_details.cached_tokens > 64

    eventually(later_turn, "volunteers serve both turns")
    assert pool.ledger() == []


def test_a_backend_serves_only_among_coarse_volunteers_and_one_exact_hop_makes_a_route_exact(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        stage, steps = Llama(pool, 1), []
        backend = pool.backend(with_sessions(lambda x, _: steps.append(len(x)) or stage(x)))
        first = pool.volunteer("first", pool.invite(1), "--backend", backend, "--class", "fp16", "--test-rows", 64)
        coarse = pool.volunteer("coarse", pool.invite(2), "--class", "fp32", "--test-rows", 64)
        first.says("Joined", within_s=180), coarse.says("Joined")
        assert (first.folder / "volunteer-data/model/stage-1.gguf").read_bytes() == stage_file(pool, 1).read_bytes()
        steps.clear()
        assert not checked_answer(pool, exact=False)["hearthmesh"].get("exact") and steps
        right = checked_answer(pool, exact=True)
        # A coarse answer is compared with the run in `f32`, from which that in integers is far off.
        asked = {"prompt": "Once", "max_tokens": 32, "seed": 5, "logprobs": 0, "return_token_ids": True}
        [choice] = from_volunteers(
            lambda: pool.gateways[0].call("POST", "/v1/completions", json=asked).json(), lambda it: it["hearthmesh"]
        )["choices"]
        asked["answer"] = {"token_ids": choice["token_ids"]}
        found = pool.gateways[0].call("POST", "/v1/comparisons", json=asked).json()
        assert found["reference_logprobs"] == pytest.approx(choice["logprobs"]["token_logprobs"], abs=0.1)

        pool.volunteer("exact", pool.invite(2), "--class", "exact").says("Joined")
        coarse.stop()
        mixed = checked_answer(pool, exact=False)
        assert mixed["hearthmesh"]["exact"] and mixed["choices"] == right["choices"]
        assert pool.ledger() == []


def test_a_session_is_scored_against_the_weights_that_a_pool_serves(pool: Pool, tmp_path: Path) -> None:
    x = embeddings(pool)[40:60]
    y = Llama(pool, 1)(x).astype("f4")
    for name, expect in [("fp32", 0), ("exact", 1)]:
        files.save(tmp_path / name, {"input": x, f"output.{name}.numpy": y}, {"layers": "0..8"})
        lab("score", tmp_path / name, "--model", pool.files / "model", expect=expect)


def test_the_self_test_gives_one_hash_for_each_stage_whatever_the_threads(pool: Pool) -> None:
    def sha256(stage: int, *more: str) -> str:
        command = ["self-test", "--model", pool.model, "--stage", stage, "--class", "exact", "--device", "cpu"]
        report = json.loads(hearthmesh(*command, "--json", *more).stdout)
        assert report["matches"] and report["device"].startswith("cpu")
        assert report["prompt_rows_per_s"] > 0 and report["step_rows_per_s"] > 0
        return report["sha256"]

    assert sha256(1, "--threads", "1") == sha256(1, "--threads", "3", "--guard") != sha256(2)


def test_init_says_how_near_the_conversion_is_and_converts_no_pools_folder(pool: Pool, tmp_path: Path) -> None:
    assert "KL" in hearthmesh("init", tmp_path / "a", "--model", "tiny", "--stages", 2).stdout
    refused = hearthmesh("init", tmp_path / "b", "--model", pool.model, "--weights", "w8", expect=2)
    assert "only a GGUF file" in refused.stderr


def test_a_model_whose_shape_does_not_fit_is_served_unconverted_unless_integers_are_asked_for(tmp_path: Path) -> None:
    options = ["--model", small.write(tmp_path / "small-heads.gguf", heads=8), "--stages", 2]
    assert "Not converted" in hearthmesh("init", tmp_path / "a", *options).stdout
    assert "heads of 8" in hearthmesh("init", tmp_path / "b", *options, "--weights", "w8", expect=2).stderr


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
        from_source = hearthmesh("evidence", "check", "evidence", "--model", "tiny", cwd=folder)
        assert "The verdict holds" in from_source.stdout
