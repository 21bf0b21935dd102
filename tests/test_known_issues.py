"""Known issues that have no file of their own. Each test asserts what is promised, and is expected to fail."""

import signal
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from common import normal
from pool import Pool, ailments
from pool.gateway import Gateway, all_from_volunteers
from test_kept_responses import respond
from test_lists import current_list

TINY = "pool = { model = 'tiny', stages = 2, pipelines = 1, spares = 0, gateways = 2, verifiers = 1, auditors = 1 }"


def test_whoever_shares_a_token_learns_nothing_of_its_prompts(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TINY) as pool:
        asked = {"prompt": list(range(40, 240)), "max_tokens": 1}
        clients = [Gateway(pool.url, pool.token) for _ in range(2)]
        answers = all_from_volunteers(
            lambda: [it.call("POST", "/v1/completions", json=asked).json() for it in clients],
            lambda it: it["hearthmesh"],
        )
        assert answers[1]["usage"]["prompt_tokens_details"]["cached_tokens"] == 0


@pytest.mark.no_canaries("it counts cached tokens")
@pytest.mark.xfail(strict=True, reason="the rest of K47: whoever guesses the answer too passes for its asker")
def test_nor_does_one_who_can_work_out_the_answer_to_a_guess(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TINY) as pool:

        def ask(prompt: list[int], **more: str) -> dict[str, Any]:
            asked = {"prompt": prompt, "max_tokens": 4, "temperature": 0, "return_token_ids": True}
            # Otherwise the two answers may differ.
            asked["hearthmesh"] = {"exact": True}
            return pool.gateways[0].call("POST", "/v1/completions", json=asked | more).json()

        ask(guess := list(range(40, 240)))
        answer = ask(guess, user="eve")["choices"][0]["token_ids"]
        assert ask(guess + answer)["hearthmesh"]["cached_tokens"] == 0


class StillOpen(Exception):
    """Only this counts as the expected failure, so a test that fails on its way there is seen."""


@pytest.mark.xfail(strict=True, raises=StillOpen, reason="3103: each start of a gateway counts as a loss")
def test_a_list_is_still_complete_after_a_gateway_has_stopped_cleanly(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TINY) as pool:
        assert respond(pool.gateways[0], input="Hi").ok
        from_ms = current_list(pool.gateways[0], pool.token)["complete_from_ms"]
        pool.signal("gateway:1", signal.SIGTERM)
        assert pool.has_ended("gateway:1", 60)
        pool.restart("gateway:1")
        if not current_list(pool.gateways[0], pool.token, from_ms)["complete"]:
            raise StillOpen


@pytest.mark.xfail(reason="K88: gateways that cannot reach each other each spend all that is left")
def test_a_budget_is_spent_once(tmp_path: Path) -> None:
    with Pool.up(tmp_path, TINY) as pool:
        token, asked = pool.command("token", "cy", "--budget", 12), {"prompt": [50] * 10, "max_tokens": 2}
        statuses = []
        for gateway, other in zip(pool.gateways, ["gateway:1", "gateway:0"], strict=True):
            pool.signal(other, signal.SIGSTOP)
            pool.signal("gateway:0" if other == "gateway:1" else "gateway:1", signal.SIGCONT)
            statuses.append(gateway.call("POST", "/v1/completions", token, json=asked).status_code)
        assert statuses == [200, 429]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K93: after 14 s a stream has had its 200")
def test_a_stream_that_is_refused_late_gets_a_status_that_sdks_try_again(tmp_path: Path) -> None:
    def slow_upload() -> Iterator[bytes]:
        for byte in b'{"prompt": "Hi", "stream": true}':
            time.sleep(0.3)
            yield bytes([byte])

    with Pool.up(tmp_path, TINY) as pool:
        pool.signal(pool.named("volunteer")[0], signal.SIGSTOP)
        reply = pool.gateways[0].call("POST", "/v1/completions", data=slow_upload())
        assert reply.status_code == 503


@pytest.mark.no_canaries("the auditor is to have no work")
@pytest.mark.xfail(strict=False, reason="3382: a hang shows only once there is work")
def test_the_first_answer_after_an_idle_auditor_has_hung_is_not_audited(tmp_path: Path) -> None:
    with Pool.up(tmp_path, "pool = { stages = 2, pipelines = 1, verifiers = 1, gateways = 1, auditors = 1 }") as pool:
        ailments.restart_hung(pool, "auditor:0")
        time.sleep(6)
        if pool.infer(normal(256))[1]["integrity"] == "audited":
            raise StillOpen
