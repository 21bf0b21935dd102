"""Real volunteers in the class `exact`, and a pool that takes no other."""

import shutil

import pytest
import requests
from backend import with_sessions
from common import BINARY, eventually, hearthmesh
from models.llama import Llama
from pool import Pool
from pool.gateway import from_volunteers


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool.by_hand(tmp_path_factory.mktemp("exact"), options=["--model", "tiny", "--stages", 2, "--exact"]) as pool:
        yield pool


def checked_answer(pool, **wishes):
    asked = {"model": "tiny", "prompt": "Once upon a time " * 30, "max_tokens": 12, "ignore_eos": True}
    asked |= {"temperature": 0, "logprobs": 5}
    headers = {"Authorization": f"Bearer {pool.token}"}
    ask = lambda **more: requests.post(pool.url + "/v1/completions", json=asked | more, headers=headers, timeout=60)
    eventually(lambda: ask() and pool.get("/v1/status").get("auditing"), "both stages serve, and are audited")
    answer = from_volunteers(lambda: ask(hearthmesh={"check": True, **wishes}).json(), lambda it: it["hearthmesh"])
    assert answer["hearthmesh"]["integrity"] == "checked"
    assert pool.gateways[0].get(f"/v1/receipts/{answer['id']}")["exact"] == answer["hearthmesh"].get("exact", False)
    return answer


def test_a_processor_serves_exact_by_default(pool):
    assert "class is exact" in hearthmesh("self-test", "--model", pool.files / "model").stdout


def test_an_exact_pool_turns_a_coarse_volunteer_away(pool):
    pool.volunteer("coarse", pool.invite(1), "--class", "q8").says("does not take that class")


@pytest.mark.parametrize("part, complaint", [("version = ", "of the reference"), ('answers = ["', "known answer")])
def test_volunteers_and_auditors_of_another_reference_decline_to_start(pool, tmp_path, part, complaint):
    shutil.copytree(pool.files, tmp_path, dirs_exist_ok=True)
    file = tmp_path / "pool.toml"
    file.write_text(file.read_text().replace(part, part + "1"))
    hearthmesh("publish", "--offline", cwd=tmp_path)
    auditor = ["auditor", "--key", "keys/auditor-0.key", "--data-dir", "data", "--http", "127.0.0.1:0"]
    for command in (["volunteer", "--invitation", pool.invite(1)], auditor):
        assert complaint in hearthmesh(*command, cwd=tmp_path, expect=2).stderr


def test_an_answer_has_the_same_bits_each_time_and_is_checked(pool):
    for stage, vectors in [(1, "avx2"), (2, "none")]:
        command = ["env", f"HEARTHMESH_SIMD={vectors}", BINARY, "volunteer", "--join", pool.url]
        pool.run(f"stage-{stage}", *command, "--invitation", pool.invite(stage)).says("Joined")
    first, second = checked_answer(pool), checked_answer(pool)
    assert first["choices"] == second["choices"] and first["hearthmesh"]["exact"]


def assert_compared_bit_for_bit(pool, **more):
    """An answer that is `exact` though its request did not ask for that."""
    asked = {"prompt": "Once", "max_tokens": 8, "ignore_eos": True, "seed": 5, "logprobs": 0, "return_token_ids": True}
    post = lambda path, **fields: pool.gateways[0].call("POST", path, json=asked | fields)
    eventually(lambda: post("/v1/completions") and pool.get("/v1/status").get("auditing"), "both stages serve, and are audited")
    answer = from_volunteers(lambda: post("/v1/completions").json(), lambda it: it["hearthmesh"])
    [choice] = answer["choices"]
    assert answer["hearthmesh"]["exact"]
    kept = {"token_ids": choice["token_ids"], "logprobs": choice["logprobs"]["token_logprobs"]} | more
    assert post("/v1/comparisons", answer=kept).json().get("status") == "matches"
    kept["logprobs"][3] -= 0.001
    found = post("/v1/comparisons", answer=kept).json()
    assert (found["status"], found["first_difference"], found["tolerance"]) == ("differs", 3, 0)
    assert post("/v1/comparisons", answer=kept | {"exact": False}).json()["status"] == "matches"


def test_an_exact_pool_compares_bit_for_bit_unasked(pool):
    assert_compared_bit_for_bit(pool)


def test_an_answer_that_says_exact_is_compared_bit_for_bit(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        for stage in (1, 2):
            pool.volunteer(f"stage-{stage}", pool.invite(stage), "--class", "exact").says("Joined")
        assert_compared_bit_for_bit(pool, exact=True)


def test_coarse_volunteers_serve_exact_too_and_outlive_their_backends_and_say_so(tmp_path):
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        stage, is_dead = Llama(pool, 1), False
        backend = pool.backend(with_sessions(lambda x, _: None if is_dead else stage(x)))
        first = pool.volunteer("stage-1", pool.invite(1), "--backend", backend, "--class", "fp16", "--test-rows", 64)
        first.says("Joined", within_s=180)
        pool.volunteer("stage-2", pool.invite(2), "--class", "q8").says("Joined")
        is_dead = True
        assert not checked_answer(pool, exact=False)["hearthmesh"].get("exact")
        assert checked_answer(pool)["hearthmesh"]["exact"]
        assert checked_answer(pool, exact=True)["hearthmesh"]["exact"]
        first.says("signed the reference in place of the backend's result: the backend failed")
