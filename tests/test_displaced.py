"""Auditors compute the answers that canaries displace, and volunteers finish those whose auditor fails."""

import json
import signal
from collections.abc import Iterator
from typing import Any

import pytest
import requests
from common import eventually
from pool import Pool
from test_canaries import assert_displaced, await_volunteers, complete, is_up, restart, tokens

ASKED = {"prompt": tokens(30), "seed": 5, "max_tokens": 1500, "ignore_eos": True, "return_token_ids": True}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    options = ["--model", "tiny", "--stages", 2]
    with Pool.by_hand(tmp_path_factory.mktemp("displaced"), options=options) as pool:
        restart(pool, 0, "--canary-share", "1")
        for stage in (1, 2):
            pool.volunteer(f"stage-{stage}", pool.invite(stage), "--class", "exact").says("Joined")
        yield pool


def await_canaries(pool: Pool) -> None:
    await_volunteers(pool)
    eventually(lambda: "served_by" in complete(pool.gateways[0], prompt=tokens(9))["hearthmesh"], "canaries are sent")


def stream(pool: Pool) -> Iterator[Any]:
    headers = {"Authorization": f"Bearer {pool.token}"}
    url, asked = pool.url + "/v1/completions", ASKED | {"stream": True}
    with requests.post(url, json=asked, headers=headers, stream=True, timeout=60) as response:
        yield from (json.loads(line[5:]) for line in response.iter_lines() if line.startswith(b"data: {"))


def test_a_later_turn_says_how_much_of_it_was_cached(pool: Pool) -> None:
    await_canaries(pool)

    def reuses_a_turn() -> bool:
        prompt = tokens(100)
        first, second = (complete(pool.gateways[0], prompt=it, user="ada") for it in (prompt, prompt + prompt))
        cached = [it["usage"]["prompt_tokens_details"]["cached_tokens"] for it in (first, second)]
        return "served_by" in second["hearthmesh"] and cached[0] == 0 and cached[1] >= len(prompt)

    eventually(reuses_a_turn, "a displaced turn tells of its cache")


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "freezes"])
def test_an_answer_is_the_same_if_its_auditor_fails_in_the_middle(pool: Pool, how: int) -> None:
    await_canaries(pool)
    whole = complete(pool.gateways[0], **ASKED)
    assert_displaced(pool.gateways[0], whole["hearthmesh"])

    chunks = []
    for chunk in stream(pool):
        chunks.append(chunk)
        if len(chunks) == 10:
            pool.signal("auditor:0", how)
    choices, about = [it for chunk in chunks for it in chunk["choices"]], chunks[-1]["hearthmesh"]
    assert [token for it in choices for token in it["token_ids"]] == whole["choices"][0]["token_ids"]
    assert "".join(it["text"] for it in choices) == whole["choices"][0]["text"]
    assert (about["served_by"], about["route"], about["integrity"]) == ("gateway", "s1-0,s2-0", "unverified")

    eventually(lambda: not is_up(pool.gateways[0], "auditing"), "the loss is noticed")
    assert "served_by" not in complete(pool.gateways[0], prompt=tokens(9))["hearthmesh"]
    pool.kill("auditor:0")
    pool.restart("auditor:0")
    await_canaries(pool)
    assert pool.ledger() == []
