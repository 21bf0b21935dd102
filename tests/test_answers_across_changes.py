"""What a user is told and charged when an answer meets another gateway, a stop, an outage or a new model."""

import os
import signal
import subprocess
import time
from pathlib import Path

import requests
from common import BINARY, eventually, get
from pool import Pool
from test_moved_turns import ask, cached, words

SCENARIO = """
[pool]
model = "tiny"
stages = 2
pipelines = 1
spares = 0
verifiers = 1
auditors = 1
gateways = 2
classes = { exact = 1 }
"""
HELLO = [{"role": "user", "content": "Hello"}]


def test_a_short_question_and_its_answer_are_reused_at_another_gateway(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SCENARIO) as pool:

        def is_reused() -> bool:
            question = words(20)
            answer = ask(pool.gateways[0], question, max_tokens=40)["choices"][0]["token_ids"]
            return cached(ask(pool.gateways[1], question + answer + words(3))) >= 50

        eventually(is_reused, "the other gateway reuses a turn")


def test_ctrl_c_lets_an_answer_in_json_end(tmp_path: Path) -> None:
    schema = {"const": list(range(100))}
    form = {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}}
    with Pool.up(tmp_path, SCENARIO) as pool:
        gateway = pool.gateways[0]
        pool.kill("gateway:0")
        with subprocess.Popen(pool.nodes["gateway:0"]["command"], start_new_session=True) as process:
            try:
                eventually(lambda: get(pool.url + "/v1/status"), "the gateway is back", 60)
                plain = {"messages": HELLO, "max_tokens": 1}
                eventually(lambda: gateway.call("POST", "/v1/chat/completions", json=plain).ok, "it serves", 60)
                stream = requests.post(
                    pool.url + "/v1/chat/completions",
                    headers={"Authorization": f"Bearer {pool.token}"},
                    json={"messages": HELLO, "response_format": form, "stream": True, "hearthmesh": {"coerce": True}},
                    stream=True,
                    timeout=60,
                )
                events = (line for line in stream.iter_lines() if line.startswith(b"data:"))
                next(events)
                os.killpg(process.pid, signal.SIGINT)
                assert list(events)[-1] == b"data: [DONE]"
            finally:
                process.kill()


def test_a_check_that_no_auditor_takes_is_not_charged(tmp_path: Path) -> None:
    with Pool.up(tmp_path, SCENARIO) as pool:
        token = pool.command("token", "ada", "--budget", 1000).strip()
        pool.kill("auditor:0")
        gateway = pool.gateways[0]
        eventually(lambda: ask(gateway, words(5))["hearthmesh"]["integrity"] == "unverified", "the loss is noticed")
        asked = {"prompt": words(80), "max_tokens": 20, "ignore_eos": True, "hearthmesh": {"check": True}}
        got = gateway.call("POST", "/v1/completions", token, json=asked)
        assert "no auditor" in got.json()["hearthmesh"]["check"]["reason"]
        assert got.headers["hearthmesh-budget-remaining"] == "800"


def test_an_answer_of_an_earlier_model_is_not_said_to_differ(tmp_path: Path) -> None:
    with Pool.by_hand(tmp_path, options=["--model", "tiny", "--stages", 2]) as pool:
        for stage in (1, 2):
            pool.run(f"stage-{stage}", BINARY, "volunteer", "--join", pool.url, "--invitation", pool.invite(stage))
        gateway = pool.gateways[0]
        asked = {"prompt": "Hello", "max_tokens": 30, "seed": 1, "ignore_eos": True, "hearthmesh": {"exact": True}}
        eventually(lambda: gateway.call("POST", "/v1/completions", json=asked).ok, "the pool serves", 60)
        got = gateway.call("POST", "/v1/completions", json=asked | {"return_token_ids": True, "logprobs": 0}).json()
        [choice] = got["choices"]
        answer = {"token_ids": choice["token_ids"], "logprobs": choice["logprobs"]["token_logprobs"]}
        eventually(lambda: time.time() > got["created"] + 1, "the answer's second is over")

        pool.command("change-model", "tiny", "--weights", "original", "--max-rows", 1000)
        eventually(lambda: (get(pool.url + "/v1/status") or {}).get("max_rows") == 1000, "the gateway follows", 60)

        def outcome(created: int) -> str | None:
            reply = gateway.call("POST", "/v1/comparisons", json=asked | {"answer": answer | {"created": created}})
            if reply.status_code == 503:
                return None
            return str(reply.json()["status"] if reply.ok else reply.json()["error"]["code"])

        assert eventually(lambda: outcome(got["created"]), "an auditor has the new model", 60) == "model_changed"
        assert eventually(lambda: outcome(int(time.time())), "it compares again") == "differs"
